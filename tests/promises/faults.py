"""Injects faults within the documented limits: two damaged disks per shard and per group."""

import asyncio
import itertools
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import AsyncExitStack
from pathlib import Path
from random import Random
from typing import TypeVar, get_args

from .cluster import (
    RECOVERY_TIMEOUT_SECONDS,
    Cluster,
    Process,
    stop_processes,
)
from .leaks import find_leaks, list_contributions, measure_bytes
from .record import EventKind
from .recorder import Recorder, WebhookFault

Fault = TypeVar("Fault")

MAX_DAMAGED_COUNT = 2
FAULT_DURATIONS_SECONDS = (0.05, 0.15, 0.3, 0.6, 1.5, 3.5)
DAMAGING_ACTIONS = ("wipe", "rollback", "corrupt")
# An action, the number of processes that it stops or pauses, and the number of disks it damages.
QUORUM_FAULTS = (
    *(("pause", count, 0) for count in (1, 1, 2, 3)),
    *(("kill", count, 0) for count in (1, 2, 3)),
    ("terminate", 1, 0),
    *((action, *counts) for action in DAMAGING_ACTIONS for counts in ((2, 2), (5, 2))),
)
AGENT_FAULTS = (
    *((action, 1, 0) for action in ("pause", "kill", "terminate")),
    *((action, 1, 1) for action in DAMAGING_ACTIONS),
)


def shuffle_forever(random: Random, faults: tuple[Fault, ...]) -> Iterator[Fault]:
    """Yields every fault once before it repeats any."""
    while True:
        yield from random.sample(faults, len(faults))


def corrupt_file(random: Random, directory: Path) -> str:
    """Flips a bit in, truncates or deletes one file under `directory`, and describes that."""
    paths = sorted(path for path in directory.rglob("*") if path.is_file() and path.stat().st_size)
    paths = [path for path in paths if not any("damaged" in part for part in path.parts)]
    if not paths:
        return "no file"
    path, action = random.choice(paths), random.choice(["flip", "flip", "truncate", "delete"])
    offset = random.randrange(max(1, len(path.read_bytes().rstrip(b"\0"))))
    if action == "delete":
        path.unlink()
    else:
        with path.open("r+b") as file:
            file.seek(offset)
            flipped_byte = file.read(1)[0] ^ 1 << random.randrange(8)
            file.seek(offset)
            _ = file.truncate() if action == "truncate" else file.write(bytes([flipped_byte]))
    return f"{action} {path.relative_to(directory)} at byte {offset}"


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


class FaultInjector:
    """Runs one sequence of faults for the shard, each group, the agents and the webhooks."""

    def __init__(
        self, cluster: Cluster, recorder: Recorder, directory: Path, patterns: dict[bytes, str]
    ) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._positions_directory = directory / "positions"
        self._backup_directory = directory / "backups"
        self._backup_directory.mkdir()
        self._patterns = patterns
        prefixes = {process.name.rsplit(":", 1)[0] + ":" for process in cluster.processes}
        self._locks = {prefix: asyncio.Lock() for prefix in sorted(prefixes)}
        # A corrupt file may be detected much later, so it counts as damage until it is replaced.
        self._corrupted: set[Process] = set()

    async def back_up_all(self) -> None:
        """Takes the copies that a rollback restores. The cluster must be idle."""
        for process in self._cluster.processes:
            process.send_signal(signal.SIGSTOP)
            await self.back_up(process)
            process.send_signal(signal.SIGCONT)

    async def inject_faults(self, random: Random, duration: float) -> None:
        """Starts faults for `duration` seconds, and returns when each has ended."""
        end_time = self._recorder.get_time() + duration
        await asyncio.gather(
            *(self._fail_nodes(Random(random.random()), name, end_time) for name in self._locks),
            self._fail_webhooks(Random(random.random()), end_time),
            self._kill_all(duration * random.uniform(0.5, 0.7)),
        )

    async def pause_leaders(self, random: Random, duration: float) -> None:
        """Forces one election after another for `duration` seconds."""
        end_time = self._recorder.get_time() + duration
        replicas = self._cluster.list_processes("ledger:")
        while self._recorder.get_time() < end_time:
            if leader := await self._cluster.find_leader():
                targets = list({leader, random.choice(replicas)})
                await self.inject_fault("pause", targets, [], random, random.uniform(0.2, 0.6))
            await asyncio.sleep(random.uniform(0, 0.3))

    async def fail_leaders(self, random: Random, duration: float) -> None:
        """Stops one leader at a time, for longer than a failover, for `duration` seconds."""
        end_time = self._recorder.get_time() + duration
        for action in itertools.cycle(["kill", "pause", "terminate"]):
            await asyncio.sleep(random.uniform(1, 2))
            if self._recorder.get_time() > end_time:
                return
            if leader := await self._cluster.find_leader():
                await self.inject_fault(action, [leader], [], random, 1.5)
                await self.wait_for_recovery([leader])

    async def restart_agents(self, random: Random, duration: float) -> None:
        """Kills or terminates one running agent at a time, for `duration` seconds."""
        agents = [agent for agent in self._cluster.list_processes("bank:") if agent.should_run]
        end_time = self._recorder.get_time() + duration
        while self._recorder.get_time() < end_time:
            await asyncio.sleep(random.uniform(0, 0.5))
            agent = random.choice(agents)
            action = random.choice(["kill", "kill", "terminate"])
            await self.inject_fault(action, [agent], [], random, 0.05)
            await self.wait_for_recovery([agent])

    async def throttle_forever(self, processes: list[Process]) -> None:
        """Lets `processes` run for a tenth of every 100 ms, as a CPU quota does."""
        self._recorder.add_event("fault", f"throttle {', '.join(x.name for x in processes)}")
        try:
            while True:
                for number, delay in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
                    for process in processes:
                        process.send_signal(number)
                    await asyncio.sleep(delay)
        finally:
            for process in processes:
                process.send_signal(signal.SIGCONT)

    async def restart_exited_forever(self) -> None:
        """Acts as the service manager. Only a process with a corrupt file may exit by itself."""
        while True:
            await asyncio.sleep(1)
            for process in self._cluster.processes:
                if process.should_run and process.has_exited():
                    last_line = process.log_file.read_text(errors="replace").splitlines()[-1:]
                    cause = process.describe_exit()
                    kind: EventKind = "fault" if process in self._corrupted else "exit"
                    self._recorder.add_event(
                        kind, f"{process.name} exited with {cause}: {last_line!s:.300}"
                    )
                    process.restart()

    async def delete_files(self, processes: list[Process], pattern: str) -> None:
        """Restarts `processes` without the files in their data directories that match `pattern`."""
        await stop_processes(processes)
        for process in processes:
            paths = list(process.data_directory.glob(pattern))
            if not paths:
                raise FileNotFoundError(f"{process.data_directory} has no file {pattern}")
            for path in paths:
                path.unlink()
            self._recorder.add_event("fault", f"{process.name}: delete {pattern}")
            self._corrupted.add(process)
            process.restart()
        await self.wait_for_recovery(processes)

    async def replace_corrupt_disks(self, random: Random) -> None:
        """Afterwards, no disk counts as damaged."""
        for process in sorted(self._corrupted, key=lambda item: item.name):
            await self.inject_fault("wipe", [process], [process], random, 0)
            await self.wait_for_recovery([process])

    async def wait_for_recovery(self, processes: list[Process]) -> None:
        if unready := await self._cluster.wait_until_ready(processes, RECOVERY_TIMEOUT_SECONDS):
            names = ", ".join(process.name for process in unready)
            raise TimeoutError(f"{names} not ready after {RECOVERY_TIMEOUT_SECONDS} s")

    async def scan_files(self, process: Process) -> None:
        """Records the leaks and the audit log of `process`, which must be stopped."""
        record = self._recorder.record
        for path in process.data_directory.iterdir():
            byte_count = record.scanned_bytes.get(path.name, 0) + measure_bytes(path)
            record.scanned_bytes[path.name] = byte_count
        if process.name.startswith("bank:"):
            jobs = record.audited_contributions.setdefault(process.name.split(":")[1], {})
            for job, time in list_contributions(await process.run_journal_command("export")):
                jobs[job] = sorted({time, *jobs.get(job, ())})
        for root in process.data_directory, process.log_file:
            for leak in await asyncio.to_thread(list, find_leaks(root, self._patterns)):
                self._recorder.add_event("leak", leak)

    async def _fail_nodes(self, random: Random, prefix: str, end_time: float) -> None:
        processes = self._cluster.list_processes(prefix)
        faults = AGENT_FAULTS if prefix == "bank:" else QUORUM_FAULTS
        for action, count, damaged_count in shuffle_forever(random, faults):
            await asyncio.sleep(random.uniform(0.5, 3.0) * (2 if prefix == "bank:" else 1))
            async with self._locks[prefix]:
                if self._recorder.get_time() > end_time:
                    return
                targets = random.sample(processes, len(processes))
                if random.random() < 0.7 and prefix.startswith("ledger:"):
                    leader = await self._cluster.find_leader()
                    targets.sort(key=lambda process: process is not leader)
                damaged = self._select_damaged(targets, damaged_count)
                targets = (damaged + [item for item in targets if item not in damaged])[:count]
                duration = random.choice(FAULT_DURATIONS_SECONDS)
                is_corrupt_agent = action == "corrupt" and prefix == "bank:"
                bank = targets[0].name.removeprefix("bank:")
                if is_corrupt_agent:
                    self._recorder.add_event("outage_start", bank)
                await self.inject_fault(action, targets, damaged, Random(random.random()), duration)
                if is_corrupt_agent:
                    await self._confirm_book(targets[0], bank)
                    await damaged[0].run_journal_command("accept-loss")
                    await self.wait_for_recovery(processes)
                    self._corrupted.discard(damaged[0])
                    self._recorder.add_event("outage_end", bank)
                else:
                    await self.wait_for_recovery(processes)

    async def _confirm_book(self, agent: Process, bank: str) -> None:
        """Acts as the bank's operator. With a corrupt book-baseline.json, an agent needs this."""
        path = self._positions_directory / f"{bank}.csv"
        Path(f"{path}.confirm").write_text(await agent.compute_book_fingerprint(path))

    def _select_damaged(self, processes: list[Process], count: int) -> list[Process]:
        corrupted = [process for process in processes if process in self._corrupted]
        others = [process for process in processes if process not in self._corrupted]
        return (others[: MAX_DAMAGED_COUNT - len(corrupted)] + corrupted)[:count]

    async def inject_fault(
        self,
        action: str,
        targets: list[Process],
        damaged: list[Process],
        random: Random,
        duration: float,
    ) -> None:
        names = [f"{item.name}{' (damaged)' * (item in damaged)}" for item in targets]
        self._recorder.add_event("fault", f"{action} {', '.join(names)} for {duration:.2f} s")
        if action == "pause":
            for number, delay in (signal.SIGSTOP, duration), (signal.SIGCONT, 0):
                for process in targets:
                    process.send_signal(number)
                await asyncio.sleep(delay)
            return
        await stop_processes(targets, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
        downtime = asyncio.create_task(asyncio.sleep(duration))
        for process in targets:
            if process in damaged:
                await self.damage_disk(random, action, process)
            elif process not in self._corrupted and random.random() < 0.5:
                await self.back_up(process)
        await downtime
        for process in targets:
            process.restart()

    async def back_up(self, process: Process) -> None:
        backup = self._backup_directory / process.name
        await asyncio.to_thread(copy_directory, process.data_directory, backup)

    async def damage_disk(self, random: Random, action: str, process: Process) -> None:
        await self.scan_files(process)
        self._corrupted.discard(process)
        if action == "wipe":
            shutil.rmtree(process.data_directory)
            process.data_directory.mkdir()
        elif action == "rollback":
            backup = self._backup_directory / process.name
            await asyncio.to_thread(copy_directory, backup, process.data_directory)
        else:
            self._corrupted.add(process)
            description = await asyncio.to_thread(corrupt_file, random, process.data_directory)
            self._recorder.add_event("fault", f"{process.name}: {description}")

    async def _fail_webhooks(self, random: Random, end_time: float) -> None:
        banks, faults = list(self._cluster.banks), self._recorder.webhook_faults
        for fault in itertools.cycle(get_args(WebhookFault)):
            if self._recorder.get_time() > end_time:
                return
            bank, duration = random.choice(banks), random.uniform(0.5, 6)
            self._recorder.add_event("fault", f"webhook {fault} at {bank} for {duration:.1f} s")
            faults[bank] = fault
            await asyncio.sleep(duration)
            del faults[bank]

    async def _kill_all(self, delay: float) -> None:
        await asyncio.sleep(delay)
        async with AsyncExitStack() as stack:
            for lock in self._locks.values():
                await stack.enter_async_context(lock)
            # The pause lets jobs start again after the last recovery.
            await asyncio.sleep(0.5)
            self._recorder.add_event("fault", "kill every process")
            await stop_processes(self._cluster.processes)
            for process in self._cluster.processes:
                process.restart()
            await self.wait_for_recovery(self._cluster.processes)
