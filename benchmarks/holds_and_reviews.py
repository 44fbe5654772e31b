#!/usr/bin/env python3
"""Measures what a hold on every check costs, and how much of the spare capacity a review gets.

Each run is `bulwark bench` on a new cluster, with checks of all banks. The review is
`bulwark batch` at the busiest bank, on the part of its file that it finishes during the run.
"""

import argparse
import json
import math
import subprocess
import tempfile
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]

REVIEW_BANK = "bank-00"
REVIEW_CONCURRENCY = 1024
WARM_UP_SECONDS = 5
# `bulwark bench` prints its progress at this interval.
PROGRESS_SECONDS = 5
TIMEOUT_MS = 3000


@dataclass
class Run:
    """The live checks of one run: each one's arrival in Unix seconds, and latency in ms."""

    checks: list[tuple[float, float]]
    start_time: float
    report: Json
    final_accounts: Json

    def list_latencies(self, start_time: float, end_time: float = math.inf) -> list[float]:
        return sorted(ms for time, ms in self.checks if start_time <= time < end_time)

    def list_warm_latencies(self, end_time: float = math.inf) -> list[float]:
        return self.list_latencies(self.start_time + WARM_UP_SECONDS, end_time)


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def get_percentile(latencies: list[float], fraction: float) -> float:
    return latencies[math.ceil(fraction * len(latencies)) - 1]


def count_on_time(latencies: list[float]) -> int:
    return sum(ms <= TIMEOUT_MS for ms in latencies)


def describe_latencies(latencies: list[float]) -> str:
    p50, p99 = (get_percentile(latencies, fraction) for fraction in (0.5, 0.99))
    return (
        f"{count_on_time(latencies)} of {len(latencies)} on time, p50 {p50:.0f}, p99 {p99:.0f} ms"
    )


def write_delays(options: argparse.Namespace, path: Path) -> None:
    """Delays what each process sends by half of the round trip, also between a bank's agents."""
    targets = [f"ledger:{shard}:{index}" for shard in range(options.shards) for index in range(5)]
    targets += [f"worker:{group}:{index}" for group in range(options.groups) for index in range(5)]
    targets += [
        f"bank:bank-{bank:02}" + (f":{index}" if index else "")
        for bank in range(options.banks)
        for index in range(options.agents_per_bank)
    ]
    fault = {"at_ms": 0, "action": "network_delay", "delay_ms": options.round_trip_ms // 2}
    path.write_text("".join(json.dumps(fault | {"target": name}) + "\n" for name in targets))


def start_bench(
    options: argparse.Namespace, directory: Path, rate: float, seconds: int, hold_percent: int = 0
) -> subprocess.Popen[str]:
    command = [options.binary, "bench", "--consortium-wide", "--read-percent=0"]
    for name in ("groups", "shards", "banks", "agents_per_bank"):
        command.append(f"--{name.replace('_', '-')}={getattr(options, name)}")
    command += [f"--rate={rate}", f"--duration={seconds}", f"--hold-percent={hold_percent}"]
    command += [f"--{name}={directory / name}" for name in ("directory", "report", "history")]
    if options.round_trip_ms:
        write_delays(options, directory / "faults")
        command.append(f"--faults={directory / 'faults'}")
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


def finish_bench(bench: subprocess.Popen[str], directory: Path) -> Run:
    """Waits for `bench`. A check without a verdict gets an infinite latency."""
    _, log = bench.communicate()
    if not (directory / "report").exists():
        raise RuntimeError(f"bulwark bench wrote no report: {log}")
    arrivals_ms: dict[int, float] = {}
    job_ids: dict[int, str] = {}
    callbacks_ms: dict[str, float] = {}
    with (directory / "history").open() as file:
        header = json.loads(next(file))
        for event in map(json.loads, file):
            if event["type"] == "submit":
                arrivals_ms[event["job_index"]] = event["scheduled_ms"]
                if event.get("status") == 202:
                    job_ids[event["job_index"]] = event["response"]["job_id"]
            elif event["type"] == "callback" and '"verdict"' in event["body"]:
                callbacks_ms.setdefault(event["headers"]["webhook-id"], event["received_ms"])
    start_time = parse_time(header["start_time"])
    checks = [
        (start_time + ms / 1000, callbacks_ms.get(job_ids.get(index, ""), math.inf) - ms)
        for index, ms in arrivals_ms.items()
    ]
    report = json.loads((directory / "report").read_text())
    return Run(checks, start_time, report, header["final_accounts"])


def run_bench(options: argparse.Namespace, rate: float, hold_percent: int) -> Run:
    with tempfile.TemporaryDirectory() as name:
        seconds = WARM_UP_SECONDS + options.seconds
        run = finish_bench(
            start_bench(options, Path(name), rate, seconds, hold_percent), Path(name)
        )
    if run.report["violation_count"]:
        raise RuntimeError(f"bulwark bench found violations: {run.report['violations']}")
    return run


def measure_capacity(options: argparse.Namespace, hold_percent: int) -> float:
    run = run_bench(options, options.overload_rate, hold_percent)
    capacity: float = count_on_time(run.list_warm_latencies()) / options.seconds
    roles = run.report["per_role"].items()
    costs = ", ".join(f"{role} {usage['cpu_ms_per_job']:.1f}" for role, usage in roles)
    print(f"capacity, {hold_percent}% holds: {capacity:.0f}/s; CPU-ms: {costs}", flush=True)
    return capacity


def write_portfolio(path: Path, row_count: int) -> None:
    """Writes borrowers without debt. Each odd one asks for more than any policy approves."""
    with path.open("w") as file:
        file.write(
            "borrower_id,monthly_income_cents,requested_amount_cents,monthly_payment_cents\n"
        )
        file.writelines(f"r-{index},650000,0,{index % 2 * 650000}\n" for index in range(row_count))


def check_review(run: Run, results: list[Json]) -> None:
    """Checks the review's verdicts and fees. `bench` reports its jobs as two violations."""
    for result in results:
        if result["verdict"]["approved"] != (int(result["request"]["borrower_id"][2:]) % 2 == 0):
            raise RuntimeError(f"the review has a wrong verdict: {result}")
    violations = run.report["violations"]
    violation_counts = {rule: entry["count"] for rule, entry in violations.items()}
    is_own_account = f"account of {REVIEW_BANK} " in str(violations.get("correct_fee"))
    if violation_counts != {"correct_fee": 1, "consistent_totals": 1} or not is_own_account:
        raise RuntimeError(f"bulwark bench found violations: {run.report['violations']}")
    counts = run.report["per_bank"][REVIEW_BANK]
    live_count = counts["on_time_count"] + counts["late_count"]
    fee_count = run.final_accounts[REVIEW_BANK]["charged_count"] - live_count
    if not 0 <= fee_count - len(results) <= REVIEW_CONCURRENCY:
        raise RuntimeError(f"the review has {len(results)} results and {fee_count} fees")


def measure_review(options: argparse.Namespace, capacity: float) -> None:
    """Runs the live load alone, and then beside a review."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_portfolio(directory / "portfolio.csv", options.rows)
        phase_count = math.ceil((WARM_UP_SECONDS + options.seconds) / PROGRESS_SECONDS)
        seconds = (2 * phase_count + 1) * PROGRESS_SECONDS + 2
        bench = start_bench(options, directory, options.rate, seconds)
        progress_lines = (line for line in bench.stderr or () if "offered" in line)
        for _ in range(phase_count):
            next(progress_lines)
        command = [options.binary, "batch", directory / "portfolio.csv", f"--bank={REVIEW_BANK}"]
        command.append(f"--directory={directory / 'directory/cluster'}")
        command.append(f"--concurrency={REVIEW_CONCURRENCY}")
        spawn_time = time.time()
        with subprocess.Popen(command) as review:
            for _ in range(phase_count + 1):
                next(progress_lines)
            end_time = time.time()
            review.terminate()
        run = finish_bench(bench, directory)
        with (directory / "portfolio.csv.results/results.jsonl").open() as file:
            results = [json.loads(line) for line in file]
    check_review(run, results)
    times = [parse_time(result["decided_at"]) for result in results]
    # The live checks count from the review's first result, and its rate from a steady state.
    start_time, rate_end_time = min(times) + WARM_UP_SECONDS, end_time - 1
    rate = sum(start_time <= time < rate_end_time for time in times) / (rate_end_time - start_time)
    alone, beside = run.list_warm_latencies(spawn_time), run.list_latencies(min(times), end_time)
    ratio = get_percentile(beside, 0.99) / get_percentile(alone, 0.99)
    print(f"{options.rate}/s alone: {describe_latencies(alone)}")
    print(f"beside a review: {describe_latencies(beside)}, {ratio:.2f} times")
    share = rate / (capacity - options.rate)
    print(f"review: {len(results)} of {options.rows} rows, {rate:.0f}/s, {share:.0%} of the spare")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subjects", nargs="+", choices=["holds", "review"])
    parser.add_argument("--binary", type=Path, default=Path("target/release/bulwark"))
    for name, default, description in [
        ("groups", 16, "worker groups"),
        ("shards", 1, "ledger shards"),
        ("banks", 60, "banks"),
        ("agents-per-bank", 1, "agents of each bank"),
        ("round-trip-ms", 20, "between any two processes"),
        ("rate", 300, "live checks per second"),
        ("overload-rate", 2500, "checks per second that exceed the capacity"),
        ("seconds", 10, "length of each measurement"),
        ("rows", 1_000_000, "borrowers in the review's file"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=description)
    parser.add_argument("--capacity", type=float, help="checks per second, if it is known")
    options = parser.parse_args()
    capacity = options.capacity or measure_capacity(options, 0)
    if "holds" in options.subjects:
        print(f"change of the capacity: {measure_capacity(options, 100) / capacity - 1:+.1%}")
        # The review's run starts with the live load alone.
        for hold_percent in [100] if "review" in options.subjects else [100, 0]:
            latencies = run_bench(options, options.rate, hold_percent).list_warm_latencies()
            print(f"{options.rate}/s, {hold_percent}% holds: {describe_latencies(latencies)}")
    if "review" in options.subjects:
        measure_review(options, capacity)


if __name__ == "__main__":
    main()
