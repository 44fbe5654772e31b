"""Scenarios in which each bank has two agents."""

import asyncio
import signal
from random import Random

from .book_checks import REJOIN_SECONDS
from .cluster import Process, stop_processes
from .faults import FAULT_DURATIONS_SECONDS, shuffle_forever
from .links import Link, block_links, install_links
from .run import Run
from .scenarios import run_after_recovery

AGENT_ACTIONS = ("pause", "kill", "terminate", "isolate")


async def restart_agents_with_links(run: Run) -> list[Link]:
    """Also restarts the replicas, which connect to the agents."""
    agents, replicas = map(run.cluster.list_processes, ["bank:", "ledger:"])
    await stop_processes(agents, signal.SIGTERM)
    await stop_processes(replicas, signal.SIGTERM)
    links = await install_links(run.cluster)
    for process in replicas + agents:
        process.restart()
    await run.faults.wait_for_recovery(run.cluster.processes)
    return links


async def fail_agent(
    run: Run, links: list[Link], agent: Process, action: str, duration: float
) -> None:
    """Applies one of `AGENT_ACTIONS`, and returns when `agent` is ready again."""
    name = agent.name.removeprefix("bank:")
    run.recorder.add_event("outage_start", name)
    if action == "isolate":
        run.recorder.add_event("fault", f"isolate {agent.name} for {duration:.2f} s")
        async with block_links(x for x in links if agent in (x.source, x.destination)):
            await asyncio.sleep(duration)
    else:
        await run.faults.inject_fault(action, [agent], [], run.random, duration)
    await run.faults.wait_for_recovery([agent])
    run.recorder.add_event("outage_end", name)


async def fail_agents_in_turn(
    run: Run, links: list[Link], agents: list[Process], random: Random, duration: float
) -> None:
    """Fails one of `agents` at a time, for `duration` seconds."""
    end_time = run.recorder.get_time() + duration
    for action in shuffle_forever(random, AGENT_ACTIONS):
        await asyncio.sleep(REJOIN_SECONDS + random.uniform(0, 1))
        if run.recorder.get_time() > end_time:
            return
        downtime = random.choice(FAULT_DURATIONS_SECONDS)
        await fail_agent(run, links, random.choice(agents), action, downtime)


async def fail_one_agent_per_bank(run: Run, links: list[Link], duration: float) -> None:
    async with asyncio.TaskGroup() as tasks:
        for bank in run.workload.banks:
            agents, random = run.cluster.list_processes(f"bank:{bank}"), Random(run.random.random())
            tasks.create_task(fail_agents_in_turn(run, links, agents, random, duration))


async def fail_agents_independently(run: Run, links: list[Link], duration: float) -> None:
    """Also fails ledger leaders. At times both agents of a bank are down."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(run.faults.fail_leaders(Random(run.random.random()), duration))
        for agent in run.cluster.list_processes("bank:"):
            random = Random(run.random.random())
            tasks.create_task(fail_agents_in_turn(run, links, [agent], random, duration))


async def run_with_agent_faults(run: Run) -> None:
    """Fails one agent of each bank at a time, restarts all in turn, and then fails any of them."""
    links, duration = await restart_agents_with_links(run), run.options.duration
    run.workload.consortium_wide_fraction = 0.7
    run.start_phase("one_agent_down")
    await asyncio.gather(
        fail_one_agent_per_bank(run, links, 0.4 * duration), run.generate_plain_load(0.45)
    )

    async def restart_in_turn() -> None:
        """Follows the manual: the next restart waits only for /readyz."""
        agents = run.cluster.list_processes("bank:")
        for index in 0, 1, 0, 1:
            await asyncio.gather(
                *(fail_agent(run, links, agent, "terminate", 0.1) for agent in agents[index::2])
            )

    run.start_phase("rolling_restart")
    await asyncio.gather(restart_in_turn(), run.generate_plain_load(0.15))
    await run.run_with_faults(
        "agent_faults", lambda _, duration: fail_agents_independently(run, links, duration), 0.4
    )
    await run_after_recovery(run)


async def run_budget_probes(run: Run) -> None:
    """Exceeds budgets without faults, then with one agent per bank down, then with any."""
    links, options = await restart_agents_with_links(run), run.options
    run.start_phase("query_budget")
    await run.clients.probe_budgets(options.rate, 0.2 * options.duration)
    for inject_faults in fail_one_agent_per_bank, fail_agents_independently:
        duration = 0.4 * options.duration
        await asyncio.gather(
            inject_faults(run, links, duration), run.clients.probe_budgets(options.rate, duration)
        )
    await run.drain()
