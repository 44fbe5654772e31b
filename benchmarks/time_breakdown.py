#!/usr/bin/env python3
"""Checks the outputs of one run of `several_machines.py`, and prints where its time went.

All figures but the outcomes leave out the run's first seconds. The exit code is that of
`bulwark bench merge`, so a violation fails.
"""

import argparse
import gzip
import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from host_samples import SAMPLE_INTERVAL_SECONDS

Host = dict[str, Any]
Event = dict[str, Any]

# The label, the role, and the first and last event. Clocks differ, so both are of one machine.
PHASES = [
    ("request to callback", "bank", "request received", "callback started"),
    ("agent's preparation", "bank", "request received", "check sent"),
    ("leader in all", "ledger", "submission received", "decided"),
    ("leader's queue", "ledger", "submission received", "batch formed"),
    ("collection", "ledger", "batch formed", "contributions collected"),
    ("lease to signature", "ledger", "contributions collected", "result received"),
    ("result's commits", "ledger", "result received", "decided"),
]
COUNTS = ("offered", "on_time", "refused", "unanswered", "expired", "late", "incomplete")


def format_quantiles(values: Iterable[float], fractions: tuple[float, ...]) -> str:
    ordered = sorted(values)
    indexes = (min(int(fraction * len(ordered)), len(ordered) - 1) for fraction in fractions)
    return " / ".join(f"{ordered[index]:.0f}" for index in indexes)


def iterate_events(hosts: list[Host]) -> Iterator[tuple[str, float, Event]]:
    """Yields the process, the second and the content of each event after the load's start."""
    for host in hosts:
        for name, events in host["events"].items():
            for event in events:
                second = 0
                if "timestamp" in event:
                    time = datetime.fromisoformat(event["timestamp"]).timestamp()
                    second = time - host["start_at"]
                if second >= 0:
                    yield name, second, event


def print_outcomes(binary: Path, parts: list[Path], report_path: Path) -> int:
    command = [str(binary), "bench", "merge", f"--report={report_path}", *map(str, parts)]
    exit_code = subprocess.run(command, check=False).returncode
    if not report_path.exists():
        return exit_code
    report = json.loads(report_path.read_text())
    seconds = report["per_second"]
    for name in COUNTS:
        if any(counts := [second.get(f"{name}_count", 0) for second in seconds]):
            print(f"{name} by second: {counts}")
    for name in ("p50", "p99"):
        latencies = [round((second.get("latency_ms") or {}).get(name, 0)) for second in seconds]
        print(f"{name} by second: {latencies}")
    stocks = [second.get("triple_stock") or 0 for second in seconds]
    print("stock by second, % of its peak:", [100 * stock // max(1, *stocks) for stock in stocks])
    return exit_code


def print_phases(hosts: list[Host]) -> None:
    jobs: dict[str, dict[str, dict[str, float]]] = defaultdict(lambda: defaultdict(dict))
    for name, second, event in iterate_events(hosts):
        if "level" not in event:
            # A bank's agents share one machine.
            process = name.split(":")[1] if name.startswith("bank") else name
            jobs[event["job"]][process].setdefault(event["message"], second)
    rows = []
    for processes in jobs.values():
        row = {
            label: 1000 * (times[last] - times[first])
            for label, role, first, last in PHASES
            for name, times in processes.items()
            if name.startswith(role) and times.get(first, 0) >= SAMPLE_INTERVAL_SECONDS
            if last in times
        }
        if len(row) == len(PHASES):
            total, preparation, leader, *_ = row.values()
            rows.append(row | {"to and from the leader": total - preparation - leader})
    if not rows:
        return
    rows.sort(key=lambda row: row[PHASES[0][0]])
    slowest_rows = rows[-max(1, len(rows) // 100) :]
    print(f"{len(rows)} sampled jobs: ms at p50 / p90 / p99, and the mean in the slowest 1%")
    for label in rows[0]:
        quantiles = format_quantiles((row[label] for row in rows), (0.5, 0.9, 0.99))
        mean = sum(row[label] for row in slowest_rows) / len(slowest_rows)
        print(f"  {label:24} {quantiles:20} {mean:.0f}")


def print_batches(hosts: list[Host]) -> None:
    votes = []
    states: dict[int, dict[str, Event]] = defaultdict(dict)
    for name, second, event in iterate_events(hosts):
        if event.get("message") == "votes" and second >= SAMPLE_INTERVAL_SECONDS:
            votes.append(event)
        elif event.get("message") == "scheduler" and second < hosts[0]["duration"]:
            states[int(second)][name.split(":")[1]] = event
    for field in ("rows", "half", "most", "last") if votes else ():
        quantiles = format_quantiles((vote[field] for vote in votes), (0.5, 0.9, 0.99))
        print(f"votes, {field}, at p50 / p90 / p99: {quantiles}")
    for field in ("window", "leased", "queued", "delay") if states else ():
        combine = max if field == "delay" else sum
        values = [combine(s[field] for s in states[second].values()) for second in sorted(states)]
        print(f"{field} by second: {values}")


def compute_shares(host: Host) -> dict[str, float]:
    """Returns percentages of the host's CPU time, two of its wall time, and its memory."""
    first, last = host["samples"][1], host["samples"][-1]
    ticks = [
        end - start for start, end in zip(first["host_ticks"], last["host_ticks"], strict=True)
    ]
    *_, idle, io_wait, _, _, withheld = ticks
    user, kernel = (last[key] - first[key] for key in ("user_ticks", "system_ticks"))
    parts = {"computing": user, "kernel": kernel, "withheld": withheld, "disk wait": io_wait}
    parts |= {"idle": idle}
    parts |= {"other": sum(ticks) - sum(parts.values())}
    shares = {name: 100 * count / sum(ticks) for name, count in parts.items()}
    seconds = last["time"] - first["time"]
    shares["runnable"] = (last["run_queue_ns"] - first["run_queue_ns"]) / seconds / 1e7
    shares["disk busy"] = (last["disk_busy_ms"] - first["disk_busy_ms"]) / seconds / 10
    return shares | {"MiB": last["resident_pages"] / 256}


def count_increases(hosts: list[Host]) -> Counter[str]:
    increases: Counter[str] = Counter()
    for host in hosts:
        first, last = host["counters"]
        for name, counters in last.items():
            increases.update({k: int(v - first[name].get(k, 0)) for k, v in counters.items()})
    return +increases


def print_roles(hosts: list[Host]) -> None:
    roles = defaultdict(list)
    for host in hosts:
        is_leader = "ledger_batch_rows_total" in count_increases([host])
        roles["leader" if is_leader else next(iter(host["events"])).split(":")[0]].append(host)
    for role, role_hosts in sorted(roles.items()):
        shares = list(map(compute_shares, role_hosts))
        print(f"{role}: {len(role_hosts)} hosts, % at the minimum / p50 / p90 / the maximum")
        for name in shares[0]:
            print(f"  {name:10}", format_quantiles((s[name] for s in shares), (0, 0.5, 0.9, 1)))
        increases = count_increases(role_hosts)
        print("  counters:", {k: v for k, v in sorted(increases.items()) if "last_votes" not in k})


def print_last_voters(hosts: list[Host]) -> None:
    counts = {k: v for k, v in count_increases(hosts).items() if "last_votes" in k}
    host_counts: Counter[int] = Counter()
    for index, host in enumerate(hosts):
        for bank in {name.split(":")[1] for name in host["events"] if name.startswith("bank")}:
            host_counts[index] += sum(count for key, count in counts.items() if bank in key)
    for index, count in (+host_counts).most_common(3):
        shares = {name: round(share) for name, share in compute_shares(hosts[index]).items()}
        names = list(hosts[index]["events"])
        print(f"last vote of {count / host_counts.total():.0%} of the batches: {names} {shares}")


def print_incidents(hosts: list[Host]) -> None:
    signals = Counter((second, name) for host in hosts for second, name, _ in host["signals"])
    print("signals by second:", dict(sorted(signals.items())))
    codes = {
        n: code for host in hosts for n, code in host["exit_codes"].items() if code is not None
    }
    print("exit codes:", dict(Counter(codes.values())))
    warnings = Counter(
        f"{name.split(':')[0]}: {event.get('message', '')[:90]}"
        for name, second, event in iterate_events(hosts)
        if event.get("level") in ("WARN", "ERROR") and second <= hosts[0]["duration"]
    )
    print("warnings:", warnings.most_common(8))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the build of the run")
    parser.add_argument("--report", type=Path, help="keep the report of `bulwark bench merge` here")
    parser.add_argument("directories", type=Path, nargs="+", help="each host's output directory")
    options = parser.parse_args()
    paths = [path for directory in options.directories for path in directory.iterdir()]
    hosts = [json.loads(gzip.decompress(p.read_bytes())) for p in paths if p.suffix == ".gz"]
    parts = [path for path in paths if path.suffix == ".part"]
    with tempfile.TemporaryDirectory() as directory:
        report_path = options.report or Path(directory, "report.json")
        exit_code = print_outcomes(options.binary, parts, report_path)
    for print_section in (print_phases, print_batches, print_last_voters, print_roles):
        print_section(hosts)
    print_incidents(hosts)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
