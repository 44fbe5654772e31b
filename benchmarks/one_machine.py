#!/usr/bin/env python3
"""Times start-up, per-worker overhead, reads, wide jobs and callback backlogs on one machine."""

import argparse
import http.client
import json
import os
import random
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from statistics import mean
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

BANK_IDS = [f"bank-{index:02}" for index in range(60)]
APPLICATION = {
    "monthly_income_cents": 650_000,
    "requested_amount_cents": 2_500_000,
    "monthly_payment_cents": 48_000,
}
SAMPLE_SECONDS = 8
LIGHT_RATE = 50
OUTAGE_SECONDS = 20
TCP_ESTABLISHED = "01"


def format_percentiles(seconds: Iterable[float]) -> str:
    values = sorted(1000 * value for value in seconds)
    p50, p99 = (values[int(len(values) * fraction)] for fraction in (0.5, 0.99))
    return f"p50 {p50:.2f}, p99 {p99:.2f}, max {values[-1]:.2f} ms"


def measure_seconds(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return time.monotonic() - start


def write_json_lines(path: Path, lines: Iterable[Json]) -> Path:
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


class Client:
    """One keep-alive connection to a bank's agent."""

    def __init__(self, bank: Json) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(bank["url"]).netloc, timeout=30)
        self.headers = {
            "Authorization": f"Bearer {bank['api_token']}",
            "Content-Type": "application/json",
        }

    def close(self) -> None:
        self.connection.close()

    def send_request(self, method: str, path: str, body: bytes | None = None) -> Json:
        headers = self.headers | {"Idempotency-Key": uuid.uuid4().hex}
        self.connection.request(method, path, body, headers)
        response = self.connection.getresponse()
        document: Json = json.load(response)
        if response.status not in (200, 202):
            raise RuntimeError(f"{method} {path} returned {response.status}: {document}")
        return document

    def run_check(self) -> str:
        """Submits a check on empty books, long-polls for its approval, and returns its path."""
        body = {
            "borrower_id": uuid.uuid4().hex,
            "contributors": random.sample(BANK_IDS, 5),
            "application": APPLICATION,
        }
        job = self.send_request("POST", "/v1/checks", json.dumps(body).encode())
        path = f"/v1/checks/{job['job_id']}"
        job = self.send_request("GET", f"{path}?wait_ms=5000")
        if job["state"] != "succeeded" or not job["verdict"]["approved"]:
            raise RuntimeError(f"expected an approval, got {job}")
        return path


@contextmanager
def start_cluster(options: argparse.Namespace, directory: Path) -> Iterator[Json]:
    """Runs `bulwark up`, prints the time until `ready`, and yields cluster.json."""
    command = [options.binary, "up", "--directory", directory, "--groups", str(options.groups)]
    command += ["--banks", str(len(BANK_IDS))]
    start = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            if not any(line.startswith("ready") for line in launcher.stdout or ()):
                raise RuntimeError("bulwark up exited without printing ready")
            print(f"{options.groups} groups: ready after {time.monotonic() - start:.2f} s")
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            launcher.terminate()
            launcher.communicate()


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def count_connections(pids: list[int]) -> list[int]:
    """Returns the number of established TCP connections of each process in `pids`.

    Requires root, since the processes are non-dumpable.
    """
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{row[9]}]" for row in rows if row[3] == TCP_ESTABLISHED}
    return [
        sum(Path(os.path.realpath(path)).name in sockets for path in descriptors)
        for descriptors in (Path(f"/proc/{pid}/fd").iterdir() for pid in pids)
    ]


def print_worker_overhead(cluster: Json, label: str, action: Callable[[], object]) -> None:
    """Prints the workers' CPU use during `action`, and their connections after it."""
    pids = [item["pid"] for item in cluster["processes"] if item["name"].startswith("worker:")]
    start_cpu_seconds = mean(map(read_cpu_seconds, pids))
    seconds = measure_seconds(action)
    cpu_ms = 1000 * (mean(map(read_cpu_seconds, pids)) - start_cpu_seconds) / seconds
    counts = count_connections(pids)
    print(f"{label}: {cpu_ms:.2f} CPU-ms/s, {mean(counts):.1f} connections (max {max(counts)})")


def run_light_load(cluster: Json) -> None:
    def run_check_at(index: int) -> None:
        time.sleep(max(0, start + index / LIGHT_RATE - time.monotonic()))
        with closing(Client(random.choice(cluster["banks"]))) as client:
            client.run_check()

    start = time.monotonic()
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(run_check_at, range(LIGHT_RATE * SAMPLE_SECONDS)))


def measure_scale(options: argparse.Namespace, directory: Path) -> None:
    with start_cluster(options, directory) as cluster:
        wait = partial(time.sleep, SAMPLE_SECONDS)
        wait()  # The groups fill their triple stock after `ready`.
        print_worker_overhead(cluster, "idle", wait)
        print_worker_overhead(cluster, f"{LIGHT_RATE} jobs/s", partial(run_light_load, cluster))


def measure_reads(options: argparse.Namespace, directory: Path) -> None:
    start = time.monotonic()
    with (
        start_cluster(options, directory) as cluster,
        closing(Client(cluster["banks"][0])) as client,
    ):
        path = client.run_check()
        print(f"first verdict after {time.monotonic() - start:.2f} s")
        actions: dict[str, Callable[[], object]] = {
            "submission and long poll": client.run_check,
            "status read": partial(client.send_request, "GET", path),
            "account read": partial(client.send_request, "GET", "/v1/account"),
        }
        for label, action in actions.items():
            print(f"{label}: {format_percentiles(measure_seconds(action) for _ in range(300))}")


def run_bench(options: argparse.Namespace, directory: Path, arguments: list[str | Path]) -> Json:
    """Runs `bulwark bench` with `arguments`, prints a summary, and returns the report."""
    path = directory / "report.json"
    command = [options.binary, "bench", "--groups", str(options.groups), "--report", path]
    subprocess.run(command + arguments, check=True, stdout=subprocess.DEVNULL)
    report: Json = json.loads(path.read_text())
    names = ["offered_count", "on_time_count", "latency_ms", "cpu_ms_per_job", "triples_per_job"]
    print({name: report[name] for name in names})
    return report


def measure_contributors(options: argparse.Namespace, directory: Path) -> None:
    position = {
        "balance_cents": 100_000,
        "variable_rate_balance_cents": 50_000,
        "monthly_payment_cents": 1_000,
    }
    jobs = (
        {
            "at_ms": index * 1000 / LIGHT_RATE,
            "submitter": BANK_IDS[index % len(BANK_IDS)],
            "borrower_id": f"borrower-{index}",
            "timeout_ms": 3000,
            "application": APPLICATION,
            "positions": dict.fromkeys(BANK_IDS, position),
        }
        for index in range(LIGHT_RATE * SAMPLE_SECONDS)
    )
    run_bench(options, directory, ["--trace", write_json_lines(directory / "trace.jsonl", jobs)])


def measure_backlog(options: argparse.Namespace, directory: Path) -> None:
    """Fails every bank's webhook at 200 jobs/s, and times the deliveries after the outage."""
    outage = {"at_ms": 0, "action": "callback_outage", "duration_ms": 1000 * OUTAGE_SECONDS}
    faults = (outage | {"target": f"bank:{bank_id}"} for bank_id in BANK_IDS)
    history_path = directory / "history.jsonl"
    arguments: list[str | Path] = ["--rate", "200", "--duration", str(OUTAGE_SECONDS + 5)]
    arguments += ["--faults", write_json_lines(directory / "faults.jsonl", faults)]
    report = run_bench(options, directory, [*arguments, "--history", history_path])
    end_ms = max(fault["ended_ms"] for fault in report["faults"])
    events = [json.loads(line) for line in history_path.read_text().splitlines()]
    backlog = {
        event["response"]["job_id"]
        for event in events
        if event.get("status") == 202 and event["received_ms"] < end_ms
    }
    delays: dict[str, float] = {}
    for event in events:
        if event.get("is_accepted") and (job_id := json.loads(event["body"])["job_id"]) in backlog:
            delays.setdefault(job_id, (event["received_ms"] - end_ms) / 1000)
    print(f"{len(delays)} of {len(backlog)} delivered: {format_percentiles(delays.values())}")


MEASUREMENTS = {
    "scale": measure_scale,
    "reads": measure_reads,
    "contributors": measure_contributors,
    "backlog": measure_backlog,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=MEASUREMENTS)
    parser.add_argument("--binary", type=Path, default=Path("target/release/bulwark"))
    parser.add_argument("--groups", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        MEASUREMENTS[options.name](options, Path(directory))


if __name__ == "__main__":
    main()
