"""Scenarios that destroy what the evaluation of a saved job needs: its inputs and seed tables."""

import asyncio
import itertools
import json
import shutil
from random import Random

from .agent_scenarios import restart_agents_with_links
from .cluster import Process, stop_processes
from .faults import FAULT_DURATIONS_SECONDS, shuffle_forever
from .links import Link, block_links
from .record import MAX_TIMEOUT_MS
from .run import GROUP_COUNT, Run
from .scenarios import find_role_holder, run_after_recovery, wait_for_gauge

JOBS_PER_ROUND = 8
# The time from the start of a submission to the kill of its agent.
INTERRUPTION_SECONDS = 0.4
# The replicas that a submission reaches before its agent is killed. None is an intact submission.
REACHED_REPLICAS = ("leader", None, "leader_and_follower", "followers")
LOSSES = ("two_down", "two_wiped_and_all_killed", "all_killed", "two_wiped", "two_others_down")
# Only the leader has seen the submission. It is wiped before the retry, which must not need it.
ONLY_COPY_LOSS = "only_copy_wiped"
BURST_JOB_COUNT = 24
SEED_TABLE_FAULTS = (
    ("wipe", 2),
    ("replace", 1),
    ("delete_table", 2),
    ("delete_table", 4),
    ("wipe", 1),
    ("rollback", 2),
    ("kill", 5),
)


async def pause_workers(run: Run) -> None:
    """The ledger admits jobs until it notices that the workers are silent."""
    for worker in run.cluster.list_processes("worker:"):
        await worker.pause()


async def wait_for_full_shard(run: Run) -> None:
    """Waits until the shard counts all five replicas, so that it tolerates the loss of any two."""
    await run.cluster.wait_for_replication()
    replicas = run.cluster.list_processes("ledger:")
    await wait_for_gauge(run, replicas, "bulwark_ledger_has_excluded_replica", 0)


async def interrupt_submissions(
    run: Run, links: list[Link], leader: Process, reached: str | None, loss: str
) -> None:
    """Submits one bank's jobs. With `reached`, kills their agent, and retries at the other."""
    bank, agent_index = run.random.choice(run.workload.banks), run.random.randrange(2)
    submissions = [
        run.clients.draw_submission(run.random, MAX_TIMEOUT_MS)[1:] for _ in range(JOBS_PER_ROUND)
    ]
    submissions[0][1].update(run.workload.build_canary_request())
    followers = [item for item in run.cluster.list_processes("ledger:") if item is not leader]
    run.random.shuffle(followers)
    blocked = {"leader": followers, "leader_and_follower": followers[1:], "followers": [leader]}

    async def submit_all(index: int) -> None:
        await asyncio.gather(*(run.clients.submit(bank, *item, index) for item in submissions))

    if loss != ONLY_COPY_LOSS:
        await pause_workers(run)
    if reached:
        agent = run.cluster.list_processes(f"bank:{bank}")[agent_index]
        blocked_links = [
            x for x in links if x.source is agent and x.destination in blocked[reached]
        ]
        async with block_links(blocked_links):
            attempts = asyncio.create_task(submit_all(agent_index))
            await asyncio.sleep(INTERRUPTION_SECONDS)
            run.recorder.add_event("fault", f"kill {agent.name}, which reached only {reached}")
            await stop_processes([agent])
            for link in blocked_links:
                link.close_connections()
            await attempts
    if loss == ONLY_COPY_LOSS:
        await run.faults.inject_fault("wipe", [leader], [leader], run.random, 0)
        await run.faults.wait_for_recovery([leader])
        await wait_for_full_shard(run)
        await pause_workers(run)
    await submit_all(1 - agent_index)


async def lose_replicas(run: Run, replicas: list[Process], loss: str) -> None:
    """Applies one of `LOSSES` to `replicas`, whose first replicas are lost first.

    Also kills every worker and agent, which have the only copies of the inputs. Returns once
    the jobs have ended, and every process has recovered.
    """
    wiped = {"all_killed": [], "two_others_down": replicas[1:3]}.get(loss, replicas[:2])
    survivors = [] if loss.endswith("killed") else [x for x in replicas if x not in wiped]
    targets = [process for process in run.cluster.processes if process not in survivors]
    run.recorder.add_event("fault", f"{loss}: wipe {[process.name for process in wiped]}")
    await stop_processes(targets)
    for replica in wiped:
        await run.faults.damage_disk(run.random, "wipe", replica)
    absent = wiped if loss.endswith("down") else []
    for process in targets:
        if process not in absent:
            process.restart()
    await run.wait_for_callbacks()
    for replica in absent:
        replica.restart()
    await run.faults.wait_for_recovery(run.cluster.processes)
    await run.clients.resolve_unanswered()
    await run.wait_for_callbacks()


async def run_input_loss(run: Run, links: list[Link], reached: str | None, loss: str) -> int:
    """Acknowledges jobs that no worker evaluates, and destroys copies. Returns their number."""
    replicas = run.cluster.list_processes("ledger:")
    await wait_for_full_shard(run)
    leader = await find_role_holder(run, "ledger:", "bulwark_ledger_is_leader")
    run.start_phase("inputs")
    await interrupt_submissions(run, links, leader, reached, loss)
    live_count = len(run.clients.submitters.keys() - run.recorder.delivered_job_ids)
    print(f"{live_count} acknowledged jobs are live", flush=True)
    followers = run.random.sample([x for x in replicas if x is not leader], len(replicas) - 1)
    replicas = [leader, *followers]
    await lose_replicas(run, replicas, "two_down" if loss == ONLY_COPY_LOSS else loss)
    return live_count


async def run_with_lost_inputs(run: Run) -> None:
    """Combines each kind of interrupted submission with each kind of loss, in random order."""
    links = await restart_agents_with_links(run)
    run.workload.consortium_wide_fraction = 0.5
    end_time = run.recorder.get_time() + run.options.duration
    for faults in shuffle_forever(run.random, tuple(itertools.product(REACHED_REPLICAS, LOSSES))):
        await run_input_loss(run, links, *faults)
        if run.recorder.get_time() > end_time:
            break
    await run_input_loss(run, links, "leader", ONLY_COPY_LOSS)
    await run_after_recovery(run)


async def run_with_lost_pairs(run: Run) -> None:
    """Wipes each pair of replicas at a 202, while other submissions are in progress."""
    run.workload.consortium_wide_fraction = 0.5
    replicas = run.cluster.list_processes("ledger:")
    for pair, loss in itertools.product(
        itertools.combinations(replicas, 2), ["two_wiped_and_all_killed", "two_down"]
    ):
        await wait_for_full_shard(run)
        run.start_phase("inputs")
        submissions = [
            run.clients.draw_submission(run.random, MAX_TIMEOUT_MS) for _ in range(BURST_JOB_COUNT)
        ]
        remaining_count = run.random.randint(1, BURST_JOB_COUNT)
        await pause_workers(run)
        async with asyncio.TaskGroup() as tasks:
            attempts = [tasks.create_task(run.clients.submit(*item)) for item in submissions]
            for attempt in asyncio.as_completed(attempts):
                remaining_count -= (await attempt).status == 202
                if not remaining_count:
                    break
            await lose_replicas(run, [*pair, *(x for x in replicas if x not in pair)], loss)
    await run_after_recovery(run)


async def run_with_stalled_jobs(run: Run) -> None:
    """A few jobs wait out an outage of all workers, and then end just before plain load starts."""
    await run.faults.wait_for_recovery(run.cluster.processes)
    run.start_phase("inputs")
    submissions = [
        run.clients.draw_submission(run.random, MAX_TIMEOUT_MS) for _ in range(JOBS_PER_ROUND)
    ]
    await pause_workers(run)
    await asyncio.gather(*(run.clients.submit(*item) for item in submissions))
    workers = run.cluster.list_processes("worker:")
    await run.faults.inject_fault("kill", workers, [], run.random, run.options.duration)
    await run_after_recovery(run)


async def replace_worker(run: Run, worker: Process) -> None:
    """Gives `worker` new keys and an empty disk, and installs the revision in random order."""
    directory = worker.config_file.parent
    root, (_, group, member) = directory.parent, worker.name.split(":")
    entry = json.loads(worker.topology_file.read_text())["groups"][group]["members"][int(member)]
    run.recorder.add_event("fault", f"replace {worker.name}")
    await stop_processes([worker])
    await run.faults.scan_files(worker)
    shutil.rmtree(directory)
    (root / "plan.toml").write_text(
        f'[[process]]\nname = "{worker.name}"\naddress = "{worker.address}"\n'
        f'operator = "{entry["operator"]}"\nshard = 0\n'
    )
    await run.run_command("keygen", "--plan=plan.toml", "--directory=.", f"--process={worker.name}")
    await run.run_command(
        "authority", "replace", "--directory=authority", f"requests/{directory.name}.json"
    )
    await run.install_revision(run.cluster.processes)
    worker.data_directory.mkdir(exist_ok=True)
    await run.faults.back_up(worker)
    worker.restart()


async def run_with_lost_seed_tables(run: Run) -> None:
    """Destroys seed tables, and up to two key shares per group at a time, while agents restart."""
    run.workload.consortium_wide_fraction = 0.5
    duration, replacement_lock = run.options.duration, asyncio.Lock()
    end_time = run.recorder.get_time() + duration

    async def damage_members(members: list[Process], random: Random) -> None:
        for action, count in shuffle_forever(random, SEED_TABLE_FAULTS):
            # Without a delay, the next fault waits only for /readyz.
            await asyncio.sleep(random.choice([0, 0, 0.5, 1.5]))
            if run.recorder.get_time() > end_time:
                return
            targets = random.sample(members, count)
            if action == "replace":
                async with replacement_lock:
                    await replace_worker(run, targets[0])
            elif action == "delete_table":
                run.recorder.add_event("fault", f"{action} {[item.name for item in targets]}")
                await stop_processes(targets)
                for target in targets:
                    (target.data_directory / "seed-tables").unlink(missing_ok=True)
                    target.restart()
            else:
                downtime = random.choice(FAULT_DURATIONS_SECONDS[:-1])
                damaged = targets * (action != "kill")
                await run.faults.inject_fault(action, targets, damaged, random, downtime)
            await run.faults.wait_for_recovery(members)

    await run.faults.wait_for_recovery(run.cluster.processes)
    run.start_phase("seed_tables")
    async with asyncio.TaskGroup() as tasks:
        for group in range(GROUP_COUNT):
            members = run.cluster.list_processes(f"worker:{group}:")
            tasks.create_task(damage_members(members, Random(run.random.random())))
        tasks.create_task(run.faults.restart_agents(Random(run.random.random()), duration))
        await run.clients.generate_load(
            run.options.rate, duration, is_varied=False, timeout_ms=MAX_TIMEOUT_MS
        )
    await run_after_recovery(run)
