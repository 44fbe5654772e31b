#!/usr/bin/env python3
"""Measures what each kind of fault costs the offered checks, on real processes under load.

Needs root and nftables. Exits with 1 after a violation or a missed target.
See docs/operators/outages.md.
"""

import argparse
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from fnmatch import fnmatch
from pathlib import Path
from typing import Any
from urllib.request import urlopen

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from fault_matrix import packet_filter
from scenarios import GROUP_SIZE, LEADER, build_fault, list_replicas, list_workers

Json = dict[str, Any]

ROUND_TRIP_MS = 20
TIMEOUT_SECONDS = 3
FAULT_START_SECONDS = 10
FAULT_SECONDS = 12
RECOVERY_SECONDS = 5
WINDOW_SECONDS = 5
# `bulwark bench` prints its first progress line this long after the start of the load.
FIRST_PROGRESS_SECONDS = 5
TCP_ESTABLISHED = "01"
NAMESPACE_COMMAND = ("unshare", "--net", "--pid", "--mount-proc", "--kill-child")
# Names the case of a child process that runs under `NAMESPACE_COMMAND`.
CASE_VARIABLE = "BULWARK_OUTAGE_CASE"


class Cluster:
    """The processes of a running cluster."""

    def __init__(self, manifest_file: Path) -> None:
        self.processes: list[Json] = json.loads(manifest_file.read_text())["processes"]

    def select_processes(self, *patterns: str) -> list[Json]:
        """Returns the processes whose names match a glob of `patterns`."""
        globs = [self.find_leader() if pattern == LEADER else pattern for pattern in patterns]
        return [item for item in self.processes if any(fnmatch(item["name"], x) for x in globs)]

    def list_ports(self, *patterns: str) -> list[int]:
        return [parse_port(item["address"]) for item in self.select_processes(*patterns)]

    def find_leader(self) -> str:
        while True:
            for item in self.processes:
                if item["name"].startswith("ledger:"):
                    with urlopen(f"{item['admin_url']}/metrics") as response:
                        if b"\nbulwark_ledger_is_leader 1" in response.read():
                            return str(item["name"])

    def match_established_connections(self) -> list[str]:
        ports = set(self.list_ports("*"))
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
        pairs = (
            [parse_port(address, 16) for address in row[1:3]]
            for row in rows
            if row[3] == TCP_ESTABLISHED
        )
        elements = {f"{pair[0]} . {pair[1]}" for pair in pairs if ports.intersection(pair)}
        return [f"tcp sport . tcp dport {{ {', '.join(elements)} }}"]


@dataclass
class Check:
    arrival_seconds: float
    # To the first callback.
    latency_seconds: float = math.inf
    outcome: str = "unanswered"


@dataclass
class Case:
    """One fault, and the upper bounds on the figures of `compute_figures`."""

    bounds: dict[str, float]
    schedule: list[Json] = field(default_factory=list)
    # Returns the nftables matches of the packets that are dropped.
    match_packets: Callable[[Cluster], list[str]] | None = None
    # The globs of the processes that are stopped meanwhile, as if their machines had lost power.
    paused_names: list[str] = field(default_factory=list)
    load_fraction: float = 0.5


def parse_port(address: str, base: int = 10) -> int:
    return int(address.rsplit(":", 1)[1], base)


def schedule_fault(action: str, names: list[str], **members: int) -> list[Json]:
    return [build_fault(FAULT_START_SECONDS, action, x, FAULT_SECONDS, **members) for x in names]


def match_cut(names: list[str], peer_names: list[str]) -> Callable[[Cluster], list[str]]:
    return lambda cluster: packet_filter.match_links(
        cluster.list_ports(*names), cluster.list_ports(*peer_names)
    )


def build_cases(options: argparse.Namespace) -> dict[str, Case]:
    """`bank-00` submits most, and the leader asks each bank's first agent."""
    first_agents = [f"bank:bank-{index:02}" for index in range(5)]
    banks = [f"{name}*" for name in first_agents]
    members = [f"worker:{group}:0" for group in range(options.groups)]
    group = [f"worker:0:{member}" for member in range(GROUP_SIZE)]
    site = [LEADER, *members, *first_agents[:4]]
    latency, no_failure = {"window_p99_seconds": 1.0}, {"failed_count": 0.0}
    return {
        "control": Case(latency | no_failure),
        "leader_lost": Case(latency, schedule_fault("kill", [LEADER])),
        "agent_lost": Case(latency, schedule_fault("kill", first_agents[:1])),
        "site_lost": Case(latency, [], match_cut(site, []), site),
        "group_lost": Case({"expired_count": 0}, schedule_fault("kill", group), load_fraction=0.9),
        "leader_cut_from_workers": Case(
            {"outage_seconds": 1.5}, [], match_cut([LEADER], ["worker:*"])
        ),
        "leader_cut_from_banks": Case({"outage_seconds": 1.5}, [], match_cut([LEADER], banks[:4])),
        "connections_dropped": Case(
            {"outage_seconds": 3}, [], Cluster.match_established_connections
        ),
        "bank_cut_from_banks": Case(no_failure, [], match_cut(banks[:1], banks[1:5])),
        "bank_cut_from_workers": Case(no_failure, [], match_cut(banks[:1], [*group, *members])),
        "slow_fsync": Case(
            {"failed_percent": 1}, schedule_fault("disk_delay", list_replicas(), delay_ms=300)
        ),
    }


def read_checks(history_file: Path) -> list[Check]:
    """Returns the offered checks in the order of their arrival. Only `on_time` is no failure."""
    checks: dict[int, Check] = {}
    checks_by_job_id: dict[str, Check] = {}
    for event in map(json.loads, history_file.read_text().splitlines()):
        if event["type"] == "submit":
            check = checks.setdefault(event["job_index"], Check(event["scheduled_ms"] / 1000))
            if event.get("status") in (200, 202):
                checks_by_job_id[event["response"]["job_id"]] = check
            elif check.outcome == "unanswered" and "status" in event:
                check.outcome = str(event["status"])
        elif event["type"] == "callback":
            job = json.loads(event["body"])
            check = checks_by_job_id.pop(job["job_id"], Check(0))
            check.latency_seconds = event["received_ms"] / 1000 - check.arrival_seconds
            if job["state"] != "succeeded":
                check.outcome = job["state"]
            elif job.get("missing_contributors"):
                check.outcome = "incomplete"
            else:
                check.outcome = "on_time" if check.latency_seconds <= TIMEOUT_SECONDS else "late"
    return sorted(checks.values(), key=lambda check: check.arrival_seconds)


def compute_p99(checks: list[Check]) -> float:
    """A failed check has an infinite latency."""
    values = sorted(x.latency_seconds if x.outcome == "on_time" else math.inf for x in checks)
    return values[math.ceil(0.99 * len(values)) - 1] if values else 0


def compute_figures(checks: list[Check]) -> dict[str, float]:
    failure_times = [check.arrival_seconds for check in checks if check.outcome != "on_time"]
    windows = (
        [check for check in checks if 0 <= check.arrival_seconds - start < WINDOW_SECONDS]
        for start in range(int(checks[0].arrival_seconds), int(checks[-1].arrival_seconds) - 3)
    )
    return {
        "offered_count": len(checks),
        "failed_count": len(failure_times),
        "failed_percent": 100 * len(failure_times) / len(checks),
        "expired_count": sum(check.outcome == "expired" for check in checks),
        "outage_seconds": failure_times[-1] - failure_times[0] if failure_times else 0,
        "window_p99_seconds": max(map(compute_p99, windows)),
        "max_latency_seconds": max(
            (check.latency_seconds for check in checks if check.outcome == "on_time"), default=0
        ),
    }


def drop_packets(
    match_packets: Callable[[Cluster], list[str]], paused_names: list[str], cluster: Cluster
) -> None:
    """Starts at the first progress line, and returns at the end of the fault."""
    time.sleep(FAULT_START_SECONDS - FIRST_PROGRESS_SECONDS)
    pids = [item["pid"] for item in cluster.select_processes(*paused_names)]
    packet_filter.add_rules("input", match_packets(cluster), "drop")
    for number, seconds in (signal.SIGSTOP, FAULT_SECONDS), (signal.SIGCONT, 0):
        for pid in pids:
            os.kill(pid, number)
        time.sleep(seconds)
    if not packet_filter.remove_rules("input"):
        raise RuntimeError("the fault dropped no packet")


def run_bench(case: Case, rate: float, directory: Path, options: argparse.Namespace) -> list[Check]:
    """Runs `case` with its files in `directory`, and returns the checks after the warm-up."""
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    agents = [f"bank:bank-{x:02}{suffix}" for x in range(options.banks) for suffix in ("", ":1")]
    delays = [
        build_fault(0, "network_delay", name, delay_ms=ROUND_TRIP_MS // 2)
        for name in list_workers(options) + list_replicas() + agents
    ]
    schedule_file, history_file = directory / "faults.jsonl", directory / "history.jsonl"
    schedule_file.write_text("".join(json.dumps(x) + "\n" for x in delays + case.schedule))
    command = [options.binary, "bench", "--groups", options.groups, "--banks", options.banks]
    command += ["--agents-per-bank", 2, "--consortium-wide", "--seed", options.seed, "--rate", rate]
    command += ["--duration", FAULT_START_SECONDS + FAULT_SECONDS + RECOVERY_SECONDS]
    command += ["--faults", schedule_file, "--history", history_file]
    command += ["--report", directory / "report.json", "--directory", directory / "run"]
    with subprocess.Popen(
        list(map(str, command)),
        env=os.environ | {"BULWARK_FAULT_SET_GROUP_ID": "1"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as bench:
        output = ""
        while bench.stdout and (line := bench.stdout.readline()):
            output += line
            if case.match_packets and " offered" in line:
                cluster = Cluster(directory / "run/cluster/cluster.json")
                packet_filter.create_chains(
                    {
                        parse_port(x["admin_address"]): parse_port(x["address"])
                        for x in cluster.processes
                    }
                )
                drop_packets(case.match_packets, case.paused_names, cluster)
                break
        output += bench.stdout.read() if bench.stdout else ""
    if bench.returncode:
        sys.exit(f"{output}bulwark bench exited with {bench.returncode}; see {directory}")
    return [
        x
        for x in read_checks(history_file)
        if x.arrival_seconds >= FAULT_START_SECONDS - TIMEOUT_SECONDS
    ]


def measure_capacity(options: argparse.Namespace) -> float:
    """Raises the rate by half until 1% of the checks fail, and returns the best goodput."""
    rate, capacity = 25.0 * options.groups, 0.0
    while True:
        checks = run_bench(Case({}), rate, options.output_directory / "capacity", options)
        failed_percent = compute_figures(checks)["failed_percent"]
        capacity = max(capacity, rate * (1 - failed_percent / 100))
        if failed_percent > 1:
            return capacity
        rate *= 1.5


def report_case(name: str, case: Case, options: argparse.Namespace) -> bool:
    """Runs `case` in the current namespaces, prints its figures, and returns whether it passed."""
    packet_filter.run_command("ip link set lo up")
    directory, rate = options.output_directory / name, options.capacity * case.load_fraction
    checks = run_bench(case, rate, directory, options)
    figures = compute_figures(checks)
    is_met = all(figures[figure] <= bound for figure, bound in case.bounds.items())
    failures = Counter(check.outcome for check in checks if check.outcome != "on_time")
    print(
        "met " if is_met else "MISS",
        f"{name} at {rate:.0f}/s, load average {os.getloadavg()[0]:.0f}:",
        ", ".join(f"{figure} {value:.4g}" for figure, value in figures.items()),
        f"{dict(failures)}; at most {case.bounds}",
        flush=True,
    )
    if is_met:
        shutil.rmtree(directory / "run")
    return is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all cases")
    parser.add_argument("--binary", type=Path, default=Path("target/release/bulwark"))
    parser.add_argument("--output-directory", type=Path, default=Path("target/outages"))
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--banks", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--capacity", type=float, help="in checks/s; default: measured first")
    options = parser.parse_args()
    cases = build_cases(options)
    if name := os.environ.get(CASE_VARIABLE):
        return not report_case(name, cases[name], options)

    if not set(options.names) <= set(cases):
        parser.error(f"each NAME must be one of {', '.join(cases)}")
    if options.groups < 2 or options.banks < 10:
        parser.error("--groups must be at least 2, and --banks at least 10")
    if not options.binary.is_file():
        parser.error(f"--binary {options.binary} does not exist; run `cargo build --release`")
    capacity = options.capacity or measure_capacity(options)
    command = [*NAMESPACE_COMMAND, *sys.orig_argv, "--capacity", str(capacity)]
    exit_codes = [
        subprocess.run(command, env=os.environ | {CASE_VARIABLE: name}).returncode
        for name in options.names or cases
    ]
    return any(exit_codes)


if __name__ == "__main__":
    sys.exit(main())
