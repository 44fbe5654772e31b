"""Records a run and checks it. Exits with 1 on a violation, and then keeps the run's files."""

import argparse
import asyncio
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from . import scenarios
from .checks import CHECKS, find_violations, measure_outage, measure_timeliness
from .history import History
from .record import UNLIMITED_QUERY_BUDGET, Record
from .run import DEFAULT_QUERY_BUDGET, Options, Run, record_run

MAX_PRINTED_COUNT = 5
# Maps a scenario's name to its phases and the agents' query budget.
SCENARIOS = {
    "faults": (Run.run_all_phases, UNLIMITED_QUERY_BUDGET),
    "failover": (Run.run_failovers, UNLIMITED_QUERY_BUDGET),
    "budget": (Run.run_budget_probes, DEFAULT_QUERY_BUDGET),
    "refunds": (scenarios.run_refund_probes, DEFAULT_QUERY_BUDGET),
    "slow": (scenarios.run_with_slow_nodes, UNLIMITED_QUERY_BUDGET),
    "exclusion": (scenarios.run_with_absent_replica, UNLIMITED_QUERY_BUDGET),
    "forced-recovery": (scenarios.run_forced_recovery, UNLIMITED_QUERY_BUDGET),
    "retention": (scenarios.run_with_retention, UNLIMITED_QUERY_BUDGET),
    "books": (scenarios.run_with_book_changes, UNLIMITED_QUERY_BUDGET),
    "consortium": (scenarios.run_with_missing_banks, UNLIMITED_QUERY_BUDGET),
}


def print_summary(history: History) -> None:
    record = history.record
    statuses = Counter(exchange.status for exchange in history.list_exchanges("submit"))
    states = Counter(result.document["state"] for _, result in history.list_results())
    print(f"{len(record.exchanges)} requests, {len(record.callbacks)} callbacks")
    print(f"{sum(event.kind == 'fault' for event in record.events)} fault events")
    print(f"submissions by status: {dict(statuses)}")
    print(f"{len(history.jobs)} jobs: {dict(states)}")
    for phase, load in record.load_per_core.items():
        if (counts := measure_timeliness(history, phase)).offered_count:
            note = ", too high to judge timing" * (not history.is_timing_judged(phase))
            print(f"{phase}: {counts}, load average per core {load:.2f}{note}")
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
    scenario, query_budget = SCENARIOS[arguments.scenario]
    options = Options(
        binary, directory, arguments.seed, arguments.duration, arguments.rate, query_budget
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    record = asyncio.run(record_run(options, scenario))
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
