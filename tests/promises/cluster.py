"""Starts `bulwark up`, and controls its processes through cluster.json."""

import asyncio
import json
import os
import re
import select
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import aiohttp

from .record import Json

START_TIMEOUT_SECONDS = 180
RECOVERY_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.05
GAUGE_LAG_SECONDS = 0.6
ADMIN_TIMEOUT = aiohttp.ClientTimeout(total=1)


def is_stopped(pid: int) -> bool:
    """Returns whether SIGSTOP, which is asynchronous, has reached every thread of `pid`."""
    with suppress(FileNotFoundError, ProcessLookupError):
        threads = Path(f"/proc/{pid}/task").glob("*/stat")
        return all(path.read_text().rpartition(") ")[2][0] in "TZ" for path in threads)
    return False


class Process:
    """One node. Signals go through a pidfd, so they cannot reach a process that reuses the ID."""

    def __init__(self, entry: Json) -> None:
        self.name: str = entry["name"]
        self.data_directory = Path(entry["data_directory"])
        self.config_file = Path(entry["config_file"])
        self.log_file = Path(entry["log_file"])
        self.address: str = entry["address"]
        self.admin_url: str = entry["admin_url"]
        self.topology_file = self.config_file.with_name("topology.json")
        self.should_run = True
        self.restart_count = 0
        # These apply from the next restart.
        self.environment = dict(os.environ)
        self.group_id: int | None = None
        self._command: list[str] = entry["command"]
        self._child: subprocess.Popen[bytes] | None = None
        # An entry without a `pid` is a process that has not run yet.
        self._pid: int = entry["pid"] if "pid" in entry else self._spawn_child()
        self._pidfd = os.pidfd_open(self._pid)

    def _spawn_child(self) -> int:
        with self.log_file.open("ab") as log:
            self._child = subprocess.Popen(
                self._command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.environment,
                group=self.group_id,
            )
        return self._child.pid

    def send_signal(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd, number)

    async def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)
        async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
            while not is_stopped(self._pid):
                await asyncio.sleep(0.001)

    def has_exited(self) -> bool:
        poller = select.poll()
        poller.register(self._pidfd, select.POLLIN)
        return bool(poller.poll(0))

    def describe_exit(self) -> str:
        """Returns how the exited process ended. `bulwark up` logs that for its own children."""
        if not self._child:
            return "a status that is in up.log"
        status = self._child.wait()
        return signal.Signals(-status).name if status < 0 else f"status {status}"

    async def run_command(self, *arguments: str) -> str | None:
        """Runs `bulwark ARGUMENTS` with this node's configuration. Returns its error, if any."""
        command = [self._command[0], *arguments, f"--config={self.config_file}"]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        return result.stderr if result.returncode else None

    async def compute_book_fingerprint(self, path: Path) -> str:
        """Returns the line that confirms the book at `path`, or an empty one if it is malformed."""
        command = [self._command[0], "book", "check", str(path)]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        return str(json.loads(result.stdout)["fingerprint"]) if result.stdout else ""

    async def run_journal_command(self, name: str) -> bytes:
        """Returns the output of `bulwark journal NAME` for this agent, even if it fails."""
        command = [self._command[0], "journal", name, str(self.data_directory)]
        return (await asyncio.to_thread(subprocess.run, command, capture_output=True)).stdout

    def replace_topology(self, content: str) -> None:
        """Renames a new file over the old one, which `bulwark up` links into every directory."""
        self.topology_file.with_suffix(".next").write_text(content)
        self.topology_file.with_suffix(".next").rename(self.topology_file)

    def restart(self) -> None:
        """Runs the process's command. The previous process must have exited."""
        if self._child:
            self._child.wait()
        os.close(self._pidfd)
        self._pid = self._spawn_child()
        self._pidfd = os.pidfd_open(self._pid)
        self.should_run = True
        self.restart_count += 1


def count_restarts(processes: Iterable[Process]) -> int:
    return sum(process.restart_count for process in processes)


async def stop_processes(
    processes: Iterable[Process], number: signal.Signals = signal.SIGKILL
) -> None:
    """Signals all `processes` at once, and waits for them to exit."""
    processes = list(processes)
    for process in processes:
        process.should_run = False
        process.send_signal(number)
    while not all(process.has_exited() for process in processes):
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def wait_until(condition: Callable[[], Awaitable[bool]], description: str) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not await condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {RECOVERY_TIMEOUT_SECONDS} s: {description}")
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


class Cluster:
    """A running cluster, which starts with one shard."""

    def __init__(self, manifest: Json, session: aiohttp.ClientSession) -> None:
        self.banks: dict[str, Json] = {bank["id"]: bank for bank in manifest["banks"]}
        self.processes = [Process(entry) for entry in manifest["processes"]]
        self.shard_count = 1
        self._session = session

    def list_processes(self, name_prefix: str) -> list[Process]:
        return [process for process in self.processes if process.name.startswith(name_prefix)]

    async def find_leader(self, shard: int = 0) -> Process | None:
        """Returns the running replica that most recently reported itself as the leader."""
        replicas = self.list_processes(f"ledger:{shard}:")
        return await self.find_process(replicas, "bulwark_ledger_is_leader")

    async def wait_for_leader(self, replicas: list[Process]) -> Process | None:
        """Returns the one of `replicas` that has just answered as the leader. Its gauge may lag."""
        deadline = time.monotonic() + GAUGE_LAG_SECONDS
        while True:
            leader = await self.find_process(replicas, "bulwark_ledger_is_leader")
            if leader or time.monotonic() > deadline:
                return leader
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def find_process(self, processes: list[Process], gauge: str) -> Process | None:
        """Returns the first of `processes` whose `gauge` is 1."""
        values = await self.read_metric(processes, gauge)
        return next((x for x, value in zip(processes, values, strict=True) if value == 1), None)

    async def read_metric(self, processes: list[Process], name: str) -> list[float | None]:
        """Returns the metric `name` of each of `processes`, or None if it does not report one."""
        pages = await asyncio.gather(*(self._get_page(item, "metrics") for item in processes))
        matches = [re.search(rf"^{name} (\S+)$", page or "", re.MULTILINE) for page in pages]
        return [float(match[1]) if match else None for match in matches]

    async def wait_for_replication(self, shard: int = 0) -> None:
        """Waits until every replica has applied what any has now. An excluded one gets no entry."""
        await asyncio.sleep(GAUGE_LAG_SECONDS)
        replicas, gauge = self.list_processes(f"ledger:{shard}:"), "bulwark_ledger_applied_index"
        last_index = max(index or 0 for index in await self.read_metric(replicas, gauge))

        async def has_applied() -> bool:
            return all((x or 0) >= last_index for x in await self.read_metric(replicas, gauge))

        await wait_until(has_applied, f"every replica has applied entry {last_index}")

    async def wait_until_ready(self, processes: list[Process], timeout: float) -> list[Process]:
        """Returns those of `processes` whose /readyz has not succeeded within `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while True:
            pages = await asyncio.gather(*(self._get_page(item, "readyz") for item in processes))
            processes = [item for item, page in zip(processes, pages, strict=True) if page is None]
            if not processes or time.monotonic() > deadline:
                return processes
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _get_page(self, process: Process, name: str) -> str | None:
        url = f"{process.admin_url.rstrip('/')}/{name}"
        try:
            async with self._session.get(url, timeout=ADMIN_TIMEOUT) as response:
                return await response.text() if response.ok else None
        except (aiohttp.ClientError, TimeoutError):
            return None


@asynccontextmanager
async def start_cluster(
    binary: Path, directory: Path, options: list[str], session: aiohttp.ClientSession
) -> AsyncIterator[Cluster]:
    """Runs `bulwark up` with `options`, and kills every node at exit."""
    log_file = directory / "up.log"
    with log_file.open("wb") as log:
        command = [str(binary), "up", "--directory", str(directory / "cluster"), *options]
        launcher = subprocess.Popen(command, stdout=log, stderr=log)
    cluster = None
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while "\nready" not in (output := log_file.read_text()):
            if launcher.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"bulwark up did not print ready:\n{output}")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        cluster = Cluster(json.loads((directory / "cluster/cluster.json").read_text()), session)
        yield cluster
    finally:
        await stop_processes(cluster.processes if cluster else [])
        launcher.terminate()
        launcher.wait()
