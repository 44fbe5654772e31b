"""A `bulwark up` cluster, and a client that counts the answers that it receives."""

import json
import os
import select
import signal
import subprocess
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import httpx
from promises.cluster import is_stopped

BINARY = os.environ["BULWARK_BINARY"]
TIMEOUT_SECONDS = 60
APPLICATION = {
    "monthly_income_cents": 650_000,
    "requested_amount_cents": 2_500_000,
    "monthly_payment_cents": 48_000,
}
REFUSALS = {424: "contributor_failed", 429: "overloaded", 503: "unknown"}

T = TypeVar("T")


class KnownBugError(Exception):
    """The only failure that the test of an open bug expects."""


def wait_until(get_value: Callable[[], T], describe_state: Callable[[], object] = str) -> T:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out: {describe_state()}"
        time.sleep(0.02)
    return value


@contextmanager
def pause_process(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(partial(is_stopped, pid))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@contextmanager
def run_command(*arguments: str) -> Iterator[str]:
    """Runs a bulwark command, and yields the dashboard URL that it prints."""
    with subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield next(line.split()[1] for line in process.stdout if line.startswith("dashboard:"))
        finally:
            process.terminate()


class Cluster:
    def __init__(self, directory: Path, dashboard_url: str, stack: ExitStack) -> None:
        self.directory = directory
        self.dashboard_url = dashboard_url
        self.manifest = json.loads((directory / "cluster.json").read_text())
        self.received: Counter[str] = Counter()
        self._used_keys: set[str | None] = set()
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=0)
        # Otherwise httpcore can close an idle connection that another thread has just taken.
        headers = {"Connection": "close"}
        client = httpx.Client(
            trust_env=False, timeout=TIMEOUT_SECONDS, limits=limits, headers=headers
        )
        self.http = stack.enter_context(client)
        self._stack = stack

    def get_process(self, name: str) -> Any:
        return next(process for process in self.manifest["processes"] if process["name"] == name)

    def kill_processes(self, *names: str) -> None:
        for name in names:
            os.kill(self.get_process(name)["pid"], signal.SIGKILL)

    @contextmanager
    def pause_workers(self) -> Iterator[None]:
        processes = self.manifest["processes"]
        with ExitStack() as stack:
            for process in processes:
                if process["name"].startswith("worker:"):
                    stack.enter_context(pause_process(process["pid"]))
            yield

    def get_supervisor_pid(self) -> int:
        """Returns the ID of the `bulwark up` process, which serves the dashboard."""
        status = Path(f"/proc/{self.get_process('worker:0:0')['pid']}/status").read_text()
        return int(status.split("PPid:")[1].split()[0])

    def start_processes(self, *names: str) -> None:
        for entry in map(self.get_process, names):
            process = self._stack.enter_context(subprocess.Popen(entry["command"]))
            self._stack.callback(process.kill)
            entry["pid"] = process.pid

    def stop_process(self, name: str) -> None:
        entry = self.get_process(name)
        with open(os.pidfd_open(entry["pid"])) as pidfd:
            os.kill(entry["pid"], signal.SIGTERM)
            assert select.select([pidfd], [], [], TIMEOUT_SECONDS)[0], f"{name} still runs"

    def restart_process(self, name: str, *wrapper: str) -> None:
        """Restarts `name` cleanly under the command `wrapper`, and waits until it is ready."""
        self.stop_process(name)
        entry = self.get_process(name)
        entry["command"] = [*wrapper, *entry["command"]]
        self.start_processes(name)

        def is_ready() -> bool:
            with suppress(httpx.TransportError):
                return self.http.get(entry["admin_url"] + "/readyz").is_success
            return False

        wait_until(is_ready)

    def run_checks(
        self, count: int, bank: int = 0, *, key: str | None = None, **members: object
    ) -> Counter[str]:
        """Submits `count` checks at once, and counts their outcomes. `received` omits retries."""
        entry = self.manifest["banks"][bank]
        url = entry["url"] + "/v1/checks"

        def run_check(key: str) -> list[str]:
            headers = {"Authorization": f"Bearer {entry['api_token']}", "Idempotency-Key": key}
            body = {"borrower_id": key, "application": APPLICATION, "timeout_ms": 20_000, **members}
            response = self.http.post(url, headers=headers, json=body)
            if response.status_code != 202:
                return [REFUSALS[response.status_code]]
            job_url = f"{url}/{response.json()['job_id']}?wait_ms=30000"
            job = self.http.get(job_url, headers=headers).raise_for_status().json()
            return [job["state"], *(["incomplete"] if job.get("missing_contributors") else [])]

        with ThreadPoolExecutor(count) as executor:
            results = executor.map(run_check, [key or uuid.uuid4().hex for _ in range(count)])
            outcomes = Counter(outcome for result in results for outcome in result)
        if key is None or key not in self._used_keys:
            self.received += outcomes
            self._used_keys.add(key)
        return outcomes


@contextmanager
def run_cluster(directory: Path, *options: str) -> Iterator[Cluster]:
    with ExitStack() as stack:
        command = run_command("up", "--directory", str(directory), "--banks", "3", *options)
        yield Cluster(directory, stack.enter_context(command), stack)
    for path in directory.glob("*/node.log"):
        assert b'"target":"panic"' not in path.read_bytes(), f"{path} has a panic"
