#!/usr/bin/env python3
"""Runs `bulwark bench` with several builds alternately, and prints each run's cost per job.

A case is BINARY:WORKLOAD[:OPTION=VALUE...]. The workload `small` has 2 to 8 contributors, `all`
asks all banks, `named` lists all 60 banks and gives each a position, and `wide` is that trace as
consortium-wide checks. The options are those of `bulwark bench`, as in `bulwark:all:shards=10`.
"""

import argparse
import json
import random
import subprocess
import tempfile
from pathlib import Path

BANK_IDS = [f"bank-{index:02}" for index in range(60)]
BORROWER_COUNT = 2000
HAS_TRACE = {"small": False, "all": False, "named": True, "wide": True}
APPLICATION = {
    "monthly_income_cents": 650_000,
    "requested_amount_cents": 2_500_000,
    "monthly_payment_cents": 48_000,
}


def write_trace(path: Path, rate: float, duration_seconds: float, seed: int) -> None:
    """Writes Poisson arrivals from Zipf banks. Every borrower has a position at all 60 banks."""
    generator = random.Random(seed)
    weights = [1 / (index + 1) for index in range(len(BANK_IDS))]
    time_seconds = 0.0
    with path.open("w") as file:
        while (time_seconds := time_seconds + generator.expovariate(rate)) < duration_seconds:
            borrower = generator.randrange(BORROWER_COUNT)
            position = {
                "balance_cents": 400 * borrower,
                "variable_rate_balance_cents": 100 * borrower,
                "monthly_payment_cents": 3 * borrower,
            }
            job = {
                "at_ms": 1000 * time_seconds,
                "submitter": generator.choices(BANK_IDS, weights)[0],
                "borrower_id": f"b-{borrower}",
                "timeout_ms": 3000,
                "application": APPLICATION,
                "positions": dict.fromkeys(BANK_IDS, position),
            }
            print(json.dumps(job), file=file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--rate", type=float, default=100)
    parser.add_argument("--duration", type=float, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        trace_file, report_file = Path(directory, "trace.jsonl"), Path(directory, "report.json")
        generated_options = {"rate": options.rate, "duration": options.duration}
        for seed in range(options.repeats):
            write_trace(trace_file, options.rate, options.duration, seed)
            for case in options.cases:
                binary, workload, *case_options = case.split(":")
                values = {"groups": options.groups, "seed": seed, "report": report_file}
                values |= {"trace": trace_file} if HAS_TRACE[workload] else generated_options
                values |= dict(option.split("=") for option in case_options)
                command = [binary, "bench", *(f"--{name}={v}" for name, v in values.items())]
                command += ["--consortium-wide"] if workload in ("all", "wide") else []
                subprocess.run(command, check=True, capture_output=True)
                report = json.loads(report_file.read_text())
                roles = report["per_role"].items()
                role_costs = ", ".join(f"{name} {u['cpu_ms_per_job']:.2f}" for name, u in roles)
                latency = report["latency_ms"]
                print(
                    f"{case}: {report['on_time_fraction']:.2%} on time,"
                    f" {report['goodput_per_second']:.0f}/s,"
                    f" p50 {latency['p50']:.0f} ms, p99 {latency['p99']:.0f} ms,"
                    f" {report['bytes_per_job'] / 1e6:.2f} MB,"
                    f" {report['cpu_ms_per_job']:.1f} CPU-ms ({role_costs})",
                    flush=True,
                )


if __name__ == "__main__":
    main()
