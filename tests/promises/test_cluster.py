"""Short runs on a real cluster."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from pathlib import Path

import pytest

from . import scenarios
from .checks import find_violations
from .history import History
from .run import DEFAULT_QUERY_BUDGET, Options, Run, record_run


def test_short_run_with_random_faults_keeps_promises(tmp_path: Path) -> None:
    options = Options(Path(os.environ["BULWARK_BINARY"]), tmp_path, seed=1, duration=25, rate=5)
    history = History(asyncio.run(record_run(options, Run.run_all_phases)))
    # P8 measures speed, which depends on the machine. The full-length command checks it.
    assert find_violations(history).keys() <= {"P8"}, find_violations(history)
    assert any(result.document["state"] == "succeeded" for _, result in history.list_results())


def test_query_budgets_hold_while_agents_restart(tmp_path: Path) -> None:
    binary = Path(os.environ["BULWARK_BINARY"])
    options = Options(binary, tmp_path, 1, duration=8, rate=10, query_budget=DEFAULT_QUERY_BUDGET)
    record = asyncio.run(record_run(options, Run.run_budget_probes))
    assert find_violations(History(record)) == {}
    assert any(exchange.is_over_budget for exchange in record.exchanges)


def record_short_run(
    directory: Path, scenario: Callable[[Run], Awaitable[None]], duration: float
) -> History:
    """Fails on any violation but those that depend on the machine's speed."""
    binary = Path(os.environ["BULWARK_BINARY"])
    options = Options(binary, directory, 1, duration, rate=5, max_audit_round_count=2)
    history = History(asyncio.run(record_run(options, scenario)))
    assert find_violations(history).keys() <= {"P8"}, find_violations(history)
    return history


@pytest.mark.parametrize(
    "scenario", [scenarios.run_with_absent_replica, scenarios.run_forced_recovery]
)
def test_shard_recovery_keeps_promises(
    tmp_path: Path, scenario: Callable[[Run], Awaitable[None]]
) -> None:
    history = record_short_run(tmp_path, scenario, duration=8)
    assert any(result.document["state"] == "succeeded" for _, result in history.list_results())


def test_verdicts_come_from_current_books(tmp_path: Path) -> None:
    history = record_short_run(tmp_path, scenarios.run_with_book_changes, duration=12)
    assert any(change.book is None for change in history.record.book_changes)
    assert any(result.document["state"] == "succeeded" for _, result in history.list_results())


def test_replica_that_lost_its_job_index_denies_no_job(tmp_path: Path) -> None:
    """The storage library opens a tree without a `current` file as a new, empty tree."""

    async def delete_job_index(run: Run) -> None:
        await run.delete_after_snapshot("terminal/keyspaces/3/current")

    options = Options(Path(os.environ["BULWARK_BINARY"]), tmp_path, seed=1, duration=0, rate=2)
    record = asyncio.run(record_run(options, delete_job_index))
    assert find_violations(History(record)) == {}
    assert {"ledger:0:3", "ledger:0:4"} & {e.detail for e in record.events if e.kind == "leader"}
