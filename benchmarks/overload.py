#!/usr/bin/env python3
"""Overloads a small cluster with each resource binding, and checks admission control's targets.

Exits with 1 if a run violates a promise or misses a target. See docs/reference/benchmarking.md.
"""

import argparse
import sys
from collections.abc import Iterator
from pathlib import Path
from statistics import mean
from typing import Any

from scenarios import Scenario, build_fault, list_replicas, list_workers, run_bench

Report = dict[str, Any]
Faults = list[dict[str, Any]]

BANK_COUNT = 20
BURST_BANK_COUNT = 60
IMPAIRED_BANK = f"bank-{BANK_COUNT - 1}"
IMPAIRED_AGENT = f"bank:{IMPAIRED_BANK}"
OVERLOAD_SECONDS = 20
FAULT_SECOND = 5
BURST_SECONDS = 0.2
# The work of this many seconds arrives in a burst.
BURST_WORK_SECONDS = 3.5


def limit_links(names: list[str], mbit_per_second: float) -> Faults:
    return [
        build_fault(0, "network_limit", name, mbit_per_second=mbit_per_second) for name in names
    ]


def list_resource_faults(options: argparse.Namespace) -> dict[str, Faults]:
    """Returns the faults that make each resource the limit."""
    return {
        "host": [],
        "ledger_links": limit_links(list_replicas(), 10),
        "worker_links": limit_links(list_workers(options), 100),
        "slow_worker_links": limit_links(list_workers(options), 40),
        "agent_link": limit_links([IMPAIRED_AGENT], 2),
    }


def run_load(
    options: argparse.Namespace,
    name: str,
    rate: float,
    seconds: float,
    faults: Faults,
    arguments: tuple[object, ...] = ("--banks", BANK_COUNT),
) -> Report:
    scenario = Scenario(seconds, [], faults, ["--consortium-wide", *arguments], max(1, round(rate)))
    report: Report | None = run_bench(scenario, options.output_directory / name, options)
    if report is None or report["violation_count"] > 0:
        sys.exit(f"the run {name} failed")
    return report


def compute_goodput(report: Report, first_second: int) -> float:
    return float(mean(second["on_time_count"] for second in report["per_second"][first_second:]))


def measure_capacity(
    options: argparse.Namespace, name: str, faults: Faults, bank_count: int = BANK_COUNT
) -> float:
    """Triples the rate until a tenth of the jobs miss, and returns the best lasting goodput."""
    rate, capacity = (100 if faults else 400) * options.groups // 2, 0.0
    while True:
        report = run_load(options, f"{name}_capacity", rate, 12, faults, ("--banks", bank_count))
        capacity = max(capacity, compute_goodput(report, 6))
        if report["on_time_fraction"] < 0.9:
            return capacity
        rate *= 3


def compute_light_loss(report: Report, excluded_banks: set[str]) -> float:
    """Returns the lost fraction of the banks that offer at most half of the max-min fair share."""
    banks = [counts for name, counts in report["per_bank"].items() if name not in excluded_banks]
    offered_counts = [counts["offered_count"] for counts in report["per_bank"].values()]
    share = next(
        share
        for share in range(report["offered_count"] + 1)
        if sum(min(share, count) for count in offered_counts) >= report["on_time_count"]
    )
    light_banks = [counts for counts in banks if 2 * counts["offered_count"] <= share]
    offered_count = sum(counts["offered_count"] for counts in light_banks)
    on_time_count = sum(counts["on_time_count"] for counts in light_banks)
    return float(1 - on_time_count / offered_count) if offered_count else 0.0


def check_report(
    name: str, report: Report, goodput_fraction: float | None, excluded_banks: set[str]
) -> bool:
    """Prints the figures of one run with a ! after each miss, and returns whether it has none."""
    on_time_fraction = report["admitted_on_time_fraction"]
    light_loss = compute_light_loss(report, excluded_banks)
    figures = [
        (f"on time {on_time_fraction:.2%}", on_time_fraction >= 0.999),
        (f"light loss {light_loss:.1%}", light_loss < 0.01),
    ]
    if goodput_fraction is not None:
        figures.append((f"goodput {goodput_fraction:.0%}", goodput_fraction >= 0.9))
    texts = [text + "!" * (not is_met) for text, is_met in figures]
    print(f"RESULT {name}: {', '.join(texts)}", flush=True)
    return all(is_met for _, is_met in figures)


def run_overloads(options: argparse.Namespace, name: str) -> Iterator[bool]:
    """Offers two and four times the capacity to a cold cluster."""
    faults = list_resource_faults(options)[name]
    capacity = measure_capacity(options, name, faults)
    for factor in (2, 4):
        report = run_load(options, f"{name}_{factor}", factor * capacity, OVERLOAD_SECONDS, faults)
        goodput_fraction = compute_goodput(report, 0) / capacity
        yield check_report(f"{name} {factor}x{capacity:.0f}", report, goodput_fraction, set())


def run_bursts(options: argparse.Namespace, name: str) -> Iterator[bool]:
    """Adds a burst from 1, 20 and 60 banks to an idle cluster, or to one at half its capacity."""
    capacity = measure_capacity(options, name, [], BURST_BANK_COUNT)
    for bank_count in (1, 20, BURST_BANK_COUNT):
        banks = {f"bank-{index:02}" for index in range(bank_count)}
        rate = round(BURST_WORK_SECONDS * capacity / BURST_SECONDS / bank_count)
        arguments: list[object] = ["--banks", BURST_BANK_COUNT]
        for bank in sorted(banks):
            arguments += ["--burst", f"{bank}:{FAULT_SECOND}:{BURST_SECONDS}:{rate}"]
        live_rate = capacity / 2 if name == "warm_bursts" else 1
        report = run_load(options, f"{name}_{bank_count}", live_rate, 10, [], tuple(arguments))
        yield check_report(f"{name} {bank_count} at {capacity:.0f}", report, None, banks)


def run_faults(options: argparse.Namespace, name: str) -> Iterator[bool]:
    """Injects a fault at three quarters of the capacity, and judges the goodput from 5 s later."""
    starts = [FAULT_SECOND + index / 5 for index in range(5 * (OVERLOAD_SECONDS - FAULT_SECOND))]
    schedules = {
        "dead_bank": [build_fault(FAULT_SECOND, "kill", IMPAIRED_AGENT)],
        "starved_agent": [build_fault(start, "pause", IMPAIRED_AGENT, 0.18) for start in starts],
        "slow_agent": [build_fault(FAULT_SECOND, "network_delay", IMPAIRED_AGENT, delay_ms=450)],
        "stall": [build_fault(FAULT_SECOND, "pause", node, 3) for node in list_replicas()],
    }
    rate = 0.75 * measure_capacity(options, name, [])
    for fault_name, faults in schedules.items():
        report = run_load(options, fault_name, rate, OVERLOAD_SECONDS, faults)
        goodput_fraction = compute_goodput(report, FAULT_SECOND + 5) / rate
        if fault_name == "stall":
            # The jobs of its 3 s cannot be on time.
            print(f"RESULT stall at {rate:.0f}: goodput {goodput_fraction:.0%}", flush=True)
            yield goodput_fraction >= 0.9
        else:
            label = f"{fault_name} at {rate:.0f}"
            yield check_report(label, report, goodput_fraction, {IMPAIRED_BANK})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all")
    parser.add_argument("--binary", type=Path, default=Path("target/release/bulwark"))
    parser.add_argument("--output-directory", type=Path, default=Path("target/overload"))
    parser.add_argument("--groups", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    runners = dict.fromkeys(list_resource_faults(options), run_overloads)
    runners |= {"cold_bursts": run_bursts, "warm_bursts": run_bursts, "faults": run_faults}
    if unknown_names := set(options.names) - set(runners):
        parser.error(f"unknown names {sorted(unknown_names)}; expected some of {list(runners)}")
    names = options.names or runners
    results = [is_met for name in names for is_met in runners[name](options, name)]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
