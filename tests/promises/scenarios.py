"""Scenarios that each replace the default phases of a run."""

import asyncio
import re
import shutil
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from random import Random

from .books import INVALID_CHANGES, VALID_CHANGES, BookWriter
from .checks import OVERLOADING_BANK
from .cluster import RECOVERY_TIMEOUT_SECONDS, Process, stop_processes, wait_until
from .faults import FAULT_DURATIONS_SECONDS, shuffle_forever
from .record import DEFAULT_TIMEOUT_MS, ERASED_PHASE
from .run import GROUP_COUNT, Run

BACKUP = "../shard-backup"
RETENTION_SECONDS = 1
# An action, the number of the four replicas that it restarts, and the number of disks it damages.
EXCLUSION_FAULTS = (
    ("kill", 4, 0),
    ("terminate", 4, 0),
    ("kill", 2, 0),
    *((action, count, 2) for action in ("wipe", "rollback") for count in (2, 4)),
)
RESTARTS_PER_ABSENCE = 4
OVERLOAD_RATE_FACTOR = 15


async def wait_for_gauge(run: Run, processes: list[Process], gauge: str, value: int) -> None:
    async def has_value() -> bool:
        return set(await run.cluster.read_metric(processes, gauge)) == {value}

    await wait_until(has_value, f"{gauge} is {value} at {[item.name for item in processes]}")


async def find_role_holder(run: Run, name_prefix: str, gauge: str) -> Process:
    processes = run.cluster.list_processes(name_prefix)
    async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
        while not (process := await run.cluster.find_process(processes, gauge)):
            await asyncio.sleep(0.1)
    return process


async def run_after_recovery(run: Run) -> None:
    await run.faults.wait_for_recovery(run.cluster.processes)
    await run.drain()
    run.start_phase("recovered")
    await run.generate_plain_load(0.1)
    await run.drain()


async def run_with_slow_nodes(run: Run) -> None:
    """Throttles the ledger leader, then a member of every group, then every coordinator."""

    async def run_phase(phase: str, processes: list[Process]) -> None:
        run.start_phase(phase)
        throttle = asyncio.create_task(run.faults.throttle_forever(processes))
        await run.generate_plain_load(0.3)
        throttle.cancel()
        # A group with a member that is still unseated would have two faults in the next phase.
        await wait_for_gauge(run, workers, "bulwark_worker_slow_members", 0)

    workers = run.cluster.list_processes("worker:")
    prefixes = [f"worker:{group}:" for group in range(GROUP_COUNT)]
    await run.faults.wait_for_recovery(run.cluster.processes)
    await run_phase(
        "slow_leader", [await find_role_holder(run, "ledger:", "bulwark_ledger_is_leader")]
    )
    await run_phase(
        "slow_member", [run.random.choice(run.cluster.list_processes(x)) for x in prefixes]
    )
    gauge = "bulwark_worker_is_coordinator"
    await run_phase("slow_member", [await find_role_holder(run, x, gauge) for x in prefixes])
    await run_after_recovery(run)


async def run_with_overload(run: Run) -> None:
    """Overloads a cold cluster from all banks, then from one, then while ledger leaders fail."""
    run.workload.consortium_wide_fraction = 0.7
    banks, options = run.workload.banks, run.options

    async def generate_flood(banks: list[str]) -> None:
        rate, duration = OVERLOAD_RATE_FACTOR * options.rate, 0.3 * options.duration
        await run.clients.generate_flood(banks, rate, duration, options.timeout_ms)

    await run.faults.wait_for_recovery(run.cluster.processes)
    run.start_phase("overload")
    await generate_flood(banks)
    await run.wait_for_callbacks()
    run.start_phase("overload_by_one_bank")
    other_banks = [bank for bank in banks if bank != OVERLOADING_BANK]
    await asyncio.gather(
        generate_flood([OVERLOADING_BANK]),
        run.clients.generate_flood(
            other_banks, options.rate / 2, 0.3 * options.duration, options.timeout_ms
        ),
    )
    await run.wait_for_callbacks()
    run.start_phase("overload_and_failover")
    random = Random(run.random.random())
    await asyncio.gather(
        generate_flood(banks), run.faults.fail_leaders(random, 0.3 * options.duration)
    )
    await run_after_recovery(run)


async def run_with_absent_replica(run: Run) -> None:
    """Restarts up to four replicas, with up to two damaged disks, while the fifth stays down."""
    replicas = run.cluster.list_processes("ledger:")
    gauge = "bulwark_ledger_has_excluded_replica"

    async def inject_faults(random: Random, duration: float) -> None:
        end_time = run.recorder.get_time() + duration
        faults = shuffle_forever(random, EXCLUSION_FAULTS)
        while run.recorder.get_time() < end_time:
            absent, *others = random.sample(replicas, len(replicas))
            run.recorder.add_event("fault", f"kill {absent.name} until further notice")
            await stop_processes([absent])
            for _ in range(RESTARTS_PER_ABSENCE):
                await wait_for_gauge(run, others, gauge, 1)
                await asyncio.sleep(random.uniform(0, 1.5))
                action, count, damaged_count = next(faults)
                targets = random.sample(others, count)
                downtime = random.choice(FAULT_DURATIONS_SECONDS[:-1])
                damaged = targets[:damaged_count]
                await run.faults.inject_fault(action, targets, damaged, random, downtime)
                await run.faults.wait_for_recovery(others)
            # The replica returns with the disk that it had, or with an empty or older one.
            action = random.choice(["kill", "wipe", "rollback"])
            await run.faults.inject_fault(
                action, [absent], [absent] * (action != "kill"), random, 0
            )
            await run.faults.wait_for_recovery(replicas)
            await wait_for_gauge(run, replicas, gauge, 0)

    await run.run_with_faults("exclusion", inject_faults, 0.9)
    await run_after_recovery(run)


async def generate_undelivered_load(run: Run, phase: str, duration_fraction: float) -> None:
    """Returns when every job has ended. Half of the webhooks keep failing."""
    run.start_phase(phase)
    for bank in run.workload.banks[::2]:
        run.recorder.add_event("fault", f"webhook error at {bank}")
        run.recorder.webhook_faults[bank] = "error"
    duration = run.options.duration * duration_fraction
    await run.clients.generate_load(run.options.rate, duration, is_varied=False)
    await run.clients.resolve_unanswered()
    await asyncio.sleep(DEFAULT_TIMEOUT_MS / 1000)
    await wait_for_gauge(run, run.cluster.list_processes("ledger:"), "bulwark_ledger_live_jobs", 0)


async def back_up_longest_log(run: Run, replicas: list[Process]) -> None:
    """Backs up the one of the stopped `replicas` whose last entry is the latest."""
    positions = []
    for replica in replicas:
        output = await run.run_command("ledger", "inspect", f"--config={replica.config_file}")
        positions.append([int(text) for text in re.findall(r"(?:epoch|term|index) (\d+)", output)])
    source = replicas[positions.index(max(positions))]
    await run.run_command(
        "ledger", "backup", f"--config={source.config_file}", f"--output={BACKUP}"
    )


async def declare_recovery(run: Run, founders: list[Process]) -> None:
    """Restores the stopped `founders` from the backup, in a new epoch, and deletes the backup."""
    consents = [f"{BACKUP}/consent-{index}.json" for index in range(len(founders))]
    for replica, consent in zip(founders, consents, strict=True):
        replica.data_directory.mkdir(exist_ok=True)
        arguments = f"--config={replica.config_file}", f"--backup={BACKUP}", f"--output={consent}"
        await run.run_command("ledger", "consent", *arguments, "--accept-data-loss")
    await run.run_command("authority", "recover-shard", "--directory=authority", "0", *consents)
    await run.install_revision(run.cluster.processes)
    for replica in founders:
        await run.run_command(
            "ledger", "restore", f"--config={replica.config_file}", f"--backup={BACKUP}"
        )
    shutil.rmtree(run.options.directory / "cluster" / BACKUP)


async def recover_intact_majority(run: Run, random: Random, _duration: float) -> None:
    """Three intact logs have every acknowledged job, so only the live ones lose their outcomes."""
    replicas = random.sample(run.cluster.list_processes("ledger:"), 5)
    await asyncio.sleep(random.uniform(1, 3))
    await stop_processes(replicas)
    stopped_at = run.recorder.get_time()
    run.recorder.add_event("recovery", ", ".join(item.name for item in replicas[:3]))
    await back_up_longest_log(run, replicas[:3])
    await declare_recovery(run, replicas[:3])
    for started in replicas[:3], replicas[3:]:
        for replica in started:
            replica.restart()
        await run.faults.wait_for_recovery(started)
    await run.clients.read_recent_jobs(stopped_at)


async def run_recovery_under_load(run: Run) -> None:
    """Declares a recovery from three intact disks while jobs are live."""
    await run.run_with_faults("forced_majority", partial(recover_intact_majority, run), 0.9)
    await run_after_recovery(run)


async def run_forced_recovery(run: Run) -> None:
    """Declares a recovery from two older disks, whose outboxes have undelivered callbacks."""
    replicas = run.random.sample(run.cluster.list_processes("ledger:"), 5)
    older, erased = replicas[:2], replicas[2:]
    await generate_undelivered_load(run, "kept", 0.3)
    await run.cluster.wait_for_replication()
    run.recorder.add_event("fault", f"kill {', '.join(item.name for item in older)}")
    await stop_processes(older)
    run.start_phase(ERASED_PHASE)
    await run.clients.generate_load(run.options.rate, 0.3 * run.options.duration, is_varied=False)
    await stop_processes(erased)
    for replica in erased:
        await run.faults.damage_disk(run.random, "wipe", replica)
    await back_up_longest_log(run, older)
    await declare_recovery(run, replicas[:3])
    for replica in replicas:
        replica.restart()
    await run.faults.wait_for_recovery(replicas)
    run.start_phase("after_forced_recovery")
    # New callbacks reuse the erased jobs' outbox numbers while the old ones are delivered.
    asyncio.get_running_loop().call_later(1, run.recorder.webhook_faults.clear)
    await run.generate_plain_load(0.3)
    await run_after_recovery(run)


async def run_restore(run: Run) -> None:
    """Erases all five disks, and restores a backup whose outbox has undelivered callbacks."""
    replicas, workers = map(run.cluster.list_processes, ["ledger:", "worker:"])
    source = run.random.choice(replicas)
    await generate_undelivered_load(run, "kept", 0.3)
    await run.cluster.wait_for_replication()
    await stop_processes([source], signal.SIGTERM)
    await back_up_longest_log(run, [source])
    source.restart()
    run.start_phase(ERASED_PHASE)
    await run.clients.generate_load(run.options.rate, 0.3 * run.options.duration, is_varied=False)
    run.recorder.add_event("fault", "wipe every replica, and restore the backup")
    await stop_processes(replicas)
    for replica in replicas:
        await run.faults.damage_disk(run.random, "wipe", replica)
    await declare_recovery(run, replicas[:3])
    await stop_processes(workers, signal.SIGTERM)
    for process in workers + replicas:
        process.restart()
    await run.faults.wait_for_recovery(run.cluster.processes)
    run.start_phase("after_restore")
    asyncio.get_running_loop().call_later(1, run.recorder.webhook_faults.clear)
    await run.generate_plain_load(0.3)
    await run_after_recovery(run)


async def run_with_retention(run: Run) -> None:
    """Keeps callbacks undelivered beyond `retention_seconds`, across a restart of every process."""
    run.recorder.record.retention_seconds = RETENTION_SECONDS
    plan = f"process = []\nsettings.retention_seconds = {RETENTION_SECONDS}\n"
    (run.options.directory / "cluster" / "plan.toml").write_text(plan)
    await run.run_command("authority", "configure", "--directory=authority", "--plan=plan.toml")
    await run.install_revision(run.cluster.processes)
    await generate_undelivered_load(run, "retention", 0.9)

    async def has_removed_jobs() -> bool:
        banks = run.workload.banks[1::2]
        exports = [await run.recorder.send_request("export", bank) for bank in banks]
        return all(export.status == 200 and not export.response for export in exports)

    await wait_until(has_removed_jobs, "retention has removed the delivered jobs")
    processes = run.cluster.processes
    damaged = run.random.sample(run.cluster.list_processes("ledger:"), 2)
    await run.faults.inject_fault("wipe", processes, damaged, run.random, 0)
    await run.faults.wait_for_recovery(processes)
    run.recorder.webhook_faults.clear()
    await run.drain()


@asynccontextmanager
async def stop_bank(run: Run, bank: str, action: str) -> AsyncIterator[None]:
    """Kills or pauses the agent of `bank`, which must have no undelivered job and submits none."""
    [agent] = run.cluster.list_processes(f"bank:{bank}")
    submitters = run.workload.submitters
    run.workload.submitters = [name for name in submitters if name != bank]
    run.recorder.add_event("fault", f"{action} {agent.name}")
    run.recorder.add_event("outage_start", bank)
    if action == "kill":
        await stop_processes([agent])
    else:
        await agent.pause()
    yield
    if action == "kill":
        agent.restart()
    else:
        agent.send_signal(signal.SIGCONT)
    await run.faults.wait_for_recovery([agent])
    run.recorder.add_event("outage_end", bank)
    run.workload.submitters = submitters


async def run_refund_probes(run: Run) -> None:
    """Spends budgets on checks that a dead bank fails, while agents and ledger leaders restart."""
    run.start_phase("refunds")
    bank, duration = run.random.choice(run.workload.banks), run.options.duration
    async with stop_bank(run, bank, "kill"), asyncio.TaskGroup() as tasks:
        tasks.create_task(run.faults.restart_agents(Random(run.random.random()), duration))
        tasks.create_task(run.faults.fail_leaders(Random(run.random.random()), duration))
        await run.clients.probe_budgets(run.options.rate, duration, bank)
    await run.drain()


async def run_with_missing_banks(run: Run) -> None:
    """Runs consortium-wide checks with a bank dead, with one paused, and with both."""
    run.workload.consortium_wide_fraction = 1
    await run.faults.wait_for_recovery(run.cluster.processes)
    for phase, action in ("bank_dead", "kill"), ("bank_paused", "pause"):
        run.start_phase(phase)
        async with stop_bank(run, run.random.choice(run.workload.banks), action):
            await run.generate_plain_load(0.25)
    run.start_phase("bank_and_leader_down")
    run.workload.consortium_wide_fraction = 0.7
    first_bank, second_bank = run.random.sample(run.workload.banks, 2)
    async with stop_bank(run, first_bank, "pause"):
        random, duration = Random(run.random.random()), 0.3 * run.options.duration
        await asyncio.gather(
            run.faults.fail_leaders(random, duration), run.generate_plain_load(0.3)
        )
        run.start_phase("two_banks_down")
        async with stop_bank(run, second_bank, "kill"):
            await run.generate_plain_load(0.1)
    await run_after_recovery(run)


async def run_with_book_changes(run: Run) -> None:
    """Replaces, truncates, ages and deletes books under load, and restarts their agents."""
    run.workload.consortium_wide_fraction = 0.4
    end_time = run.recorder.get_time() + 0.9 * run.options.duration

    async def change_books(writer: BookWriter, random: Random) -> None:
        await writer.change_book(random, "rename")
        for action in shuffle_forever(random, 4 * VALID_CHANGES + INVALID_CHANGES):
            await asyncio.sleep(random.uniform(0, 1.5))
            if run.recorder.get_time() > end_time:
                return
            await writer.change_book(random, action)
            # An agent does not start without its file.
            if action != "delete" and random.random() < 0.1:
                run.recorder.add_event("outage_start", writer.bank)
                await run.faults.inject_fault("kill", [writer.agent], [], random, 0.05)
                await asyncio.sleep(1)
                await writer.change_book(random, "rename")
                await run.faults.wait_for_recovery([writer.agent])
                run.recorder.add_event("outage_end", writer.bank)
            elif action in INVALID_CHANGES:
                await asyncio.sleep(random.uniform(0.2, 1.5))
                await writer.change_book(random, "rename")

    run.start_phase("book_changes")
    async with asyncio.TaskGroup() as tasks:
        for agent in run.cluster.list_processes("bank:"):
            writer = BookWriter(
                agent, run.options.directory / "positions", run.workload, run.recorder
            )
            tasks.create_task(change_books(writer, Random(run.random.random())))
        await run.generate_plain_load(0.9)
    await run_after_recovery(run)
