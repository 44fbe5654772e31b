"""Short runs on a real cluster. Each must pass every check, P8 included."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest
from local_cluster import KnownBugError

from . import agent_scenarios, input_scenarios, scenarios, soak
from .checks import find_violations, measure_timeliness
from .cluster import stop_processes
from .history import History, parse_time
from .run import DEFAULT_QUERY_BUDGET, Options, Run, record_run

# With this timeout, P8 depends on progress during a fault, and not on the machine's speed.
TIMEOUT_MS = 30_000


def record_short_run(
    directory: Path,
    scenario: Callable[[Run], Awaitable[None]],
    duration: float,
    rate: float = 5,
    **settings: Any,
) -> History:
    """Fails on any violation, and on a run in which no job succeeds."""
    binary = Path(os.environ["BULWARK_BINARY"])
    options = Options(binary, directory, 1, duration, rate, timeout_ms=TIMEOUT_MS, **settings)
    history = History(asyncio.run(record_run(options, scenario)))
    assert find_violations(history) == {}
    assert any(result.document["state"] == "succeeded" for _, result in history.list_results())
    return history


def test_short_run_with_random_faults_keeps_promises(tmp_path: Path) -> None:
    history = record_short_run(tmp_path, Run.run_all_phases, duration=25)
    for phase in "one_down", "two_down", "recovered", "burst":
        assert measure_timeliness(history, phase).on_time_count > 0


def test_query_budgets_hold_while_agents_restart(tmp_path: Path) -> None:
    history = record_short_run(
        tmp_path, Run.run_budget_probes, duration=8, rate=10, query_budget=DEFAULT_QUERY_BUDGET
    )
    assert any(exchange.is_over_budget for exchange in history.record.exchanges)


@pytest.mark.parametrize(
    "scenario",
    [
        scenarios.run_with_absent_replica,
        scenarios.run_forced_recovery,
        scenarios.run_recovery_under_load,
    ],
)
def test_shard_recovery_keeps_promises(
    tmp_path: Path, scenario: Callable[[Run], Awaitable[None]]
) -> None:
    record_short_run(tmp_path, scenario, duration=8)


def test_leader_whose_clocks_stopped_extends_no_deadline(tmp_path: Path) -> None:
    async def pause_leader(run: Run) -> None:
        controls = await soak.load_shim(run)
        # The two others can then elect no leader, and no three clocks agree.
        await run.cluster.wait_for_replication()
        absent = run.cluster.list_processes("ledger:")[:2]
        await stop_processes(absent)
        await run.generate_plain_load(0.5)
        leader = await scenarios.find_role_holder(run, "ledger:", "bulwark_ledger_is_leader")
        await soak.pause_clocks(leader, controls[leader], stops_wall_clock=True)
        await run.generate_plain_load(0.5)
        for replica in absent:
            replica.restart()
        await run.faults.wait_for_recovery(absent)
        await run.drain()

    binary = Path(os.environ["BULWARK_BINARY"])
    options = Options(binary, tmp_path, 1, 4, 5, timeout_ms=TIMEOUT_MS, max_audit_round_count=1)
    history = History(asyncio.run(record_run(options, pause_leader)))
    assert not find_violations(history)
    lag_seconds = max(
        job.submitted_at - parse_time(result.document["decided_at"])
        for job, result in history.list_results()
    )
    assert lag_seconds < soak.CLOCK_PAUSE_MS / 2000


@pytest.mark.parametrize(
    ("stops_wall_clock", "delay_seconds"),
    [
        (False, 0),
        (True, 0.5),
        pytest.param(
            True,
            0,
            marks=pytest.mark.xfail(
                raises=KnownBugError,
                strict=False,
                reason="journal/bugs/suspended-agent-shortens-deadlines.md",
            ),
        ),
    ],
)
def test_suspended_agent_shortens_no_deadline(
    tmp_path: Path, delay_seconds: float, *, stops_wall_clock: bool
) -> None:
    async def suspend_agents(run: Run) -> None:
        controls, agents = await soak.load_shim(run), run.cluster.list_processes("bank:")
        run.workload.consortium_wide_fraction = 0
        await asyncio.gather(
            *(
                soak.pause_clocks(item, controls[item], stops_wall_clock=stops_wall_clock)
                for item in agents
            )
        )
        await asyncio.sleep(delay_seconds)
        await run.generate_plain_load(1)
        await run.drain()

    history = record_short_run(
        tmp_path, suspend_agents, duration=1, rate=30, max_audit_round_count=1
    )
    for job in history.jobs.values():
        timeout_ms = 1000 * (job.deadline - job.submitted_at)
        if timeout_ms < TIMEOUT_MS - soak.CLOCK_PAUSE_MS / 2:
            raise KnownBugError(f"job {job.job_id} has {timeout_ms:.0f} ms, expected {TIMEOUT_MS}")


@pytest.mark.xfail(
    raises=KnownBugError, reason="journal/bugs/lagging-ledger-time-expires-checks.md"
)
def test_checks_succeed_after_the_stop_of_a_shard_whose_clocks_stepped_back(tmp_path: Path) -> None:
    timeout_ms = 5000

    async def stop_shard(run: Run) -> None:
        controls, replicas = await soak.load_shim(run), run.cluster.list_processes("ledger:")
        for replica in replicas:
            controls[replica].clock_offset_ms = -120_000
        await asyncio.sleep(3)
        await stop_processes(replicas)
        await asyncio.sleep(2 * timeout_ms / 1000)
        for replica in replicas:
            replica.restart()
        await run.faults.wait_for_recovery(run.cluster.processes)
        await run.generate_plain_load(1)
        await run.drain()

    binary = Path(os.environ["BULWARK_BINARY"])
    options = Options(binary, tmp_path, 1, 2, 5, timeout_ms=timeout_ms, max_audit_round_count=1)
    history = History(asyncio.run(record_run(options, stop_shard)))
    results = [(job, result.document) for job, result in history.list_results()]
    assert results
    if all(
        document["state"] == "expired" and job.deadline < job.submitted_at
        for job, document in results
    ):
        message = f"all {len(results)} checks have expired, with deadlines before their submissions"
        raise KnownBugError(message)
    assert any(document["state"] == "succeeded" for _, document in results)


def test_verdicts_come_from_current_books(tmp_path: Path) -> None:
    history = record_short_run(
        tmp_path, scenarios.run_with_book_changes, duration=12, max_audit_round_count=2
    )
    assert any(change.book is None for change in history.record.book_changes)


def test_inputs_of_a_retried_job_survive_the_loss_of_two_replicas(tmp_path: Path) -> None:
    async def lose_inputs(run: Run) -> None:
        links = await agent_scenarios.restart_agents_with_links(run)
        # A slow machine may kill the agent before it has submitted a job.
        for _ in range(5):
            if await input_scenarios.run_input_loss(run, links, "leader", "two_down"):
                return

    history = record_short_run(
        tmp_path, lose_inputs, duration=0, agents_per_bank=2, max_audit_round_count=1
    )
    assert any(job.submissions[0].status is None for job in history.jobs.values())
    # A replica's log has the encrypted requests.
    assert history.record.scanned_bytes["raft"] > 0
    assert history.record.scanned_bytes["seed-tables"] > 0


def test_agents_of_one_bank_keep_promises(tmp_path: Path) -> None:
    history = record_short_run(
        tmp_path,
        agent_scenarios.run_with_agent_faults,
        duration=6,
        agents_per_bank=2,
        max_audit_round_count=1,
    )
    for phase in "one_agent_down", "rolling_restart":
        assert measure_timeliness(history, phase).on_time_count > 0


def test_replica_that_lost_its_job_index_denies_no_job(tmp_path: Path) -> None:
    """The storage library opens a tree without a `current` file as a new, empty tree."""

    async def delete_job_index(run: Run) -> None:
        await run.delete_after_snapshot("terminal/keyspaces/3/current")

    options = Options(Path(os.environ["BULWARK_BINARY"]), tmp_path, seed=1, duration=0, rate=2)
    record = asyncio.run(record_run(options, delete_job_index))
    assert find_violations(History(record)) == {}
    assert {"ledger:0:3", "ledger:0:4"} & {e.detail for e in record.events if e.kind == "leader"}
