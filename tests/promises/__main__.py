"""Records a run and checks it. Exits with 1 on a violation, and then keeps the run's files."""

import argparse
import asyncio
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

from . import agent_scenarios, change_scenarios, input_scenarios, scenarios, soak
from .checks import CHECKS, find_violations, measure_outage, measure_timeliness
from .history import History
from .record import DEFAULT_TIMEOUT_MS, UNLIMITED_QUERY_BUDGET, Record
from .run import DEFAULT_QUERY_BUDGET, Options, Run, record_run

MAX_PRINTED_COUNT = 5


class Scenario(NamedTuple):
    run_phases: Callable[[Run], Awaitable[None]]
    query_budget: int = UNLIMITED_QUERY_BUDGET
    agents_per_bank: int = 1


SCENARIOS = {
    "faults": Scenario(Run.run_all_phases),
    "failover": Scenario(Run.run_failovers),
    "budget": Scenario(Run.run_budget_probes, DEFAULT_QUERY_BUDGET),
    "refunds": Scenario(scenarios.run_refund_probes, DEFAULT_QUERY_BUDGET),
    "slow": Scenario(scenarios.run_with_slow_nodes),
    "overload": Scenario(scenarios.run_with_overload),
    "exclusion": Scenario(scenarios.run_with_absent_replica),
    "forced-recovery": Scenario(scenarios.run_forced_recovery),
    "recovery-under-load": Scenario(scenarios.run_recovery_under_load),
    "restore": Scenario(scenarios.run_restore),
    "retention": Scenario(scenarios.run_with_retention),
    "books": Scenario(scenarios.run_with_book_changes),
    "consortium": Scenario(scenarios.run_with_missing_banks),
    "inputs": Scenario(input_scenarios.run_with_lost_inputs, agents_per_bank=2),
    "input-pairs": Scenario(input_scenarios.run_with_lost_pairs),
    "stalled-jobs": Scenario(input_scenarios.run_with_stalled_jobs),
    "seed-tables": Scenario(input_scenarios.run_with_lost_seed_tables),
    "agents": Scenario(agent_scenarios.run_with_agent_faults, agents_per_bank=2),
    "agent-budgets": Scenario(agent_scenarios.run_budget_probes, DEFAULT_QUERY_BUDGET, 2),
    "growth": Scenario(change_scenarios.run_with_added_shards, agents_per_bank=2),
    "rotation": Scenario(change_scenarios.run_with_rotations, agents_per_bank=2),
    "soak": Scenario(soak.run_random_rounds),
}


def print_summary(history: History) -> None:
    record = history.record
    statuses = Counter(exchange.status for exchange in history.list_exchanges("submit"))
    states = Counter(result.document["state"] for _, result in history.list_results())
    print(f"{len(record.exchanges)} requests, {len(record.callbacks)} callbacks")
    print(f"{sum(event.kind == 'fault' for event in record.events)} fault events")
    print(f"submissions by status: {dict(statuses)}")
    print(f"{len(history.jobs)} jobs: {dict(states)}")
    if lost := {x.response["job_id"] for x in history.lost_traffic.exchanges if x.status == 410}:
        print(f"{len(lost)} more jobs lost their outcomes in a recovery")
    for phase in dict.fromkeys(exchange.phase for exchange in history.list_exchanges("submit")):
        if (counts := measure_timeliness(history, phase)).offered_count:
            print(f"{phase}: {counts}")
    scanned = {name: record.scanned_bytes.get(name, 0) for name in ("raft", "seed-tables")}
    print(f"{sum(record.scanned_bytes.values())} bytes of data scanned for leaks, with {scanned}")
    if missing_count := sum(
        bool(result.document.get("missing_contributors")) for _, result in history.list_results()
    ):
        print(f"{missing_count} jobs with a missing contributor")
    if outage := measure_outage(history):
        print(f"longest wait for an acknowledgement: {outage:.3f} s")
    if refusal_count := sum(exchange.is_over_budget for exchange in record.exchanges):
        print(f"{refusal_count} refusals for an exhausted query budget")


def report_violations(record: Record) -> bool:
    """Prints the result of each check, and returns whether there was a violation."""
    history = History(record)
    print_summary(history)
    violations = find_violations(history)
    for name in CHECKS:
        messages = violations.get(name, [])
        print(f"{name}: {len(messages)} violations")
        for message in messages[:MAX_PRINTED_COUNT]:
            print(f"    {message}")
    return bool(violations)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, default="faults", help="(default faults)")
    parser.add_argument("--seed", type=int, default=1, help="selects the workload and the faults")
    parser.add_argument("--duration", type=float, default=90, help="seconds of load (default 90)")
    parser.add_argument("--rate", type=float, default=20, help="checks per second (default 20)")
    parser.add_argument(
        "--timeout-ms",
        type=int,
        default=DEFAULT_TIMEOUT_MS,
        help=f"of the checks whose timeliness is judged (default {DEFAULT_TIMEOUT_MS})",
    )
    parser.add_argument("--record", type=Path, help="checks this record.json, and runs nothing")
    arguments = parser.parse_args()
    if arguments.record:
        return report_violations(Record.load(arguments.record))
    if arguments.duration <= 0 or arguments.rate <= 0:
        parser.error("--duration and --rate must be positive")
    binary = Path(os.environ.get("BULWARK_BINARY", ""))
    if not binary.is_file():
        parser.error("the environment variable BULWARK_BINARY must name the bulwark executable")

    directory = Path(tempfile.mkdtemp(prefix=f"bulwark-promises-{arguments.seed}-"))
    # The copy keeps a rebuild from changing what a restart runs.
    binary = Path(shutil.copy(binary, directory))
    scenario = SCENARIOS[arguments.scenario]
    options = Options(
        binary,
        directory,
        arguments.seed,
        arguments.duration,
        arguments.rate,
        scenario.query_budget,
        scenario.agents_per_bank,
        arguments.timeout_ms,
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    record = asyncio.run(record_run(options, scenario.run_phases))
    binary.unlink()
    record.save(directory / "record.json")
    if report_violations(record):
        print(f"FAILED; record.json, logs and data are in {directory}")
        return 1
    shutil.rmtree(directory)
    print("passed")
    return 0


if __name__ == "__main__":
    sys.exit(main())
