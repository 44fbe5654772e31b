"""Scenarios that change a cluster by its manual, under load and the faults that P8 tolerates."""

import asyncio
import json
import os
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from random import Random

from .agent_scenarios import fail_agent
from .book_checks import REJOIN_SECONDS
from .cluster import Process, stop_processes, wait_until
from .faults import FAULT_DURATIONS_SECONDS, shuffle_forever
from .record import SecretRotation
from .run import GROUP_COUNT, Run
from .scenarios import run_after_recovery, wait_for_gauge

STOP_ACTIONS = ("kill", "pause", "terminate")
MAX_INSTALL_DELAY_SECONDS = 0.1
# An agent reloads its secrets within a second, unless a fault has paused it.
RELOAD_SECONDS = 2 + max(FAULT_DURATIONS_SECONDS)
# The timeout of a submission that `resolve_unanswered` repeats, which is the longest here.
LONGEST_TIMEOUT_SECONDS = 10
ADDED_SHARD_COUNT = 2


class Background:
    """Offers load, follows each bank's listing, and fails one process of each set at a time."""

    def __init__(self, run: Run, tasks: asyncio.TaskGroup) -> None:
        self._run = run
        self._tasks = tasks
        self._is_stopped = asyncio.Event()

    def start(self, failing_banks: list[str]) -> None:
        self._tasks.create_task(self._generate_load())
        for bank in self._run.workload.banks:
            self._tasks.create_task(self._follow_feed(bank))
        for bank in failing_banks:
            self.start_faults(f"bank:{bank}")
        self.start_shard_faults(0)

    def start_shard_faults(self, shard: int) -> None:
        self.start_faults(f"ledger:{shard}:")
        for group in list_groups(shard):
            self.start_faults(f"worker:{group}:")

    def start_faults(self, prefix: str) -> None:
        self._tasks.create_task(self._inject_faults(prefix, Random(self._run.random.random())))

    def stop(self) -> None:
        self._is_stopped.set()

    async def _sleep_unless_stopped(self, seconds: float) -> bool:
        """Returns False once stopped."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._is_stopped.wait(), seconds)
        return not self._is_stopped.is_set()

    async def _generate_load(self) -> None:
        clients, options = self._run.clients, self._run.options
        while not self._is_stopped.is_set():
            self._tasks.create_task(
                clients.generate_repeated_load(options.rate, 1, options.timeout_ms)
            )
            await asyncio.sleep(1)

    async def _follow_feed(self, bank: str) -> None:
        while await self._sleep_unless_stopped(0.5):
            await self._run.clients.read_feed(bank)

    async def _inject_faults(self, prefix: str, random: Random) -> None:
        run, processes = self._run, self._run.cluster.list_processes(prefix)
        for action in shuffle_forever(random, STOP_ACTIONS):
            if not await self._sleep_unless_stopped(REJOIN_SECONDS + random.uniform(1, 6)):
                return
            target, downtime = random.choice(processes), random.choice(FAULT_DURATIONS_SECONDS)
            if prefix.startswith("bank:"):
                await fail_agent(run, [], target, action, downtime)
                continue
            if prefix.startswith("ledger:"):
                target = await run.cluster.find_leader(int(prefix.split(":")[1])) or target
            await run.faults.inject_fault(action, [target], [], random, downtime)
            await run.faults.wait_for_recovery(processes)


def list_groups(shard: int) -> range:
    return range(GROUP_COUNT * shard, GROUP_COUNT * (shard + 1))


async def run_change(
    run: Run,
    phase: str,
    failing_banks: list[str],
    change: Callable[[Background], Coroutine[None, None, None]],
) -> None:
    run.workload.consortium_wide_fraction = 0.7
    await run.faults.wait_for_recovery(run.cluster.processes)
    run.start_phase(phase)
    async with asyncio.TaskGroup() as tasks:
        background = Background(run, tasks)
        background.start(failing_banks)
        await asyncio.sleep(0.1 * run.options.duration)
        await change(background)
        await asyncio.sleep(0.1 * run.options.duration)
        background.stop()
    await run_after_recovery(run)


async def restart_everything(run: Run, action: str, damaged: list[Process]) -> None:
    await run.faults.inject_fault(action, run.cluster.processes, damaged, run.random, 0)
    await run_after_recovery(run)


async def add_shard(run: Run, shard: int, informed: list[Process]) -> list[Process]:
    """Installs the revision with `shard` at `informed`, and starts the shard's processes."""
    root = run.options.directory / "cluster"
    names = [f"ledger:{shard}:{index}" for index in range(5)]
    names += [f"worker:{group}:{index}" for group in list_groups(shard) for index in range(5)]
    # Loopback addresses of this run alone, so that no other cluster has their ports.
    host = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}.{shard}"
    ports = {name: 7000 + 2 * index for index, name in enumerate(names)}
    (root / "plan.toml").write_text(
        "".join(
            f'[[process]]\nname = "{name}"\naddress = "{host}:{port}"\n'
            f'admin_address = "{host}:{port + 1}"\n'
            + f'operator = "bank-{index % 10:02}"\nshard = {shard}\n'
            * name.startswith("worker:")
            for index, (name, port) in enumerate(ports.items())
        )
    )
    directories = {name: root / name.replace(":", "-") for name in names}
    run.recorder.add_event("change", f"add shard {shard}")
    run.recorder.record.added_groups += list_groups(shard)
    arguments = [f"--process={name}" for name in names]
    await run.run_command("keygen", "--plan=plan.toml", "--directory=.", *arguments)
    requests = [f"requests/{directory.name}.json" for directory in directories.values()]
    await run.run_command("authority", "add", "--directory=authority", *requests)
    await run.install_revision(informed, MAX_INSTALL_DELAY_SECONDS)
    processes = []
    for name in run.random.sample(names, len(names)):
        config_file = str(directories[name] / "node.toml")
        await run.run_command("install", "--bundle=authority/public", str(directories[name]))
        if name.startswith("ledger:"):
            await run.run_command("ledger", "init", f"--config={config_file}")
        # As the manual says for workers that share a host with agents and replicas.
        prefix = ["nice", "-n5"] * name.startswith("worker:")
        entry = {
            "name": name,
            "command": [*prefix, str(run.options.binary), "node", "--config", config_file],
            "config_file": config_file,
            "data_directory": directories[name] / "data",
            "log_file": directories[name] / "node.log",
            "address": f"{host}:{ports[name]}",
            "admin_url": f"http://{host}:{ports[name] + 1}",
        }
        processes.append(Process(entry))
        run.cluster.processes.append(processes[-1])
    run.cluster.shard_count += 1
    return processes


async def wait_for_jobs(run: Run, shard: int) -> None:
    replicas = run.cluster.list_processes(f"ledger:{shard}:")

    async def has_jobs() -> bool:
        return any(await run.cluster.read_metric(replicas, "bulwark_ledger_admitted_jobs_total"))

    await wait_until(has_jobs, f"shard {shard} has admitted a job")
    run.recorder.add_event("change", f"shard {shard} has admitted a job")


async def run_with_added_shards(run: Run) -> None:
    """Adds two shards. One agent is down during the second change, and returns without it."""
    *failing_banks, stale_bank = run.workload.banks
    stale_agent = run.random.choice(run.cluster.list_processes(f"bank:{stale_bank}"))
    stale_name = stale_agent.name.removeprefix("bank:")

    async def add_shards(background: Background) -> None:
        for shard in range(1, ADDED_SHARD_COUNT + 1):
            if shard == ADDED_SHARD_COUNT:
                run.recorder.add_event("outage_start", stale_name)
                await stop_processes([stale_agent])
            informed = [x for x in run.cluster.processes if x is not stale_agent or x.should_run]
            await run.faults.wait_for_recovery(await add_shard(run, shard, informed))
            background.start_shard_faults(shard)
            # The stopped agent would fail the check of `--status`.
            await run.run_command("authority", "rebalance", "--directory=authority", "--force")
            await run.install_revision(informed, MAX_INSTALL_DELAY_SECONDS)
            await wait_for_jobs(run, shard)
            await asyncio.sleep(0.25 * run.options.duration)
        run.recorder.add_event("fault", f"start {stale_agent.name} without the revision")
        stale_agent.restart()
        await asyncio.sleep(0.3 * run.options.duration)
        await run.install_revision([stale_agent])
        await run.faults.wait_for_recovery([stale_agent])
        run.recorder.add_event("outage_end", stale_name)

    await run_change(run, "growth", failing_banks, add_shards)
    shards = range(run.cluster.shard_count)
    replicas = [run.cluster.list_processes(f"ledger:{shard}:") for shard in shards]
    await restart_everything(run, "wipe", [x for y in replicas for x in run.random.sample(y, 2)])


def list_directories(run: Run, prefix: str) -> list[str]:
    return [str(process.config_file.parent) for process in run.cluster.list_processes(prefix)]


async def rotate_bank_secrets(run: Run, bank: str) -> None:
    recorder, directories = run.recorder, list_directories(run, f"bank:{bank}")

    async def wait_for_status(token: str, status: int) -> None:
        async def has_status() -> bool:
            return set(await recorder.list_token_statuses(bank, token)) == {status}

        await wait_until(has_status, f"every agent of {bank} answers a token with {status}")

    former_token = recorder.banks[bank]["api_token"]
    token = await run.run_command("rotate", "api-token", *directories)
    secret = await run.run_command("rotate", "webhook-secret", *directories)
    await asyncio.sleep(RELOAD_SECONDS)
    await wait_for_status(token, 200)
    recorder.banks[bank]["api_token"], switched_at = token, recorder.get_time()
    # A paused agent may still have requests with the former token in its sockets.
    await asyncio.sleep(RELOAD_SECONDS)
    finished_at = recorder.get_time()
    for name in "api-token", "webhook-secret":
        await run.run_command("rotate", name, "--finish", *directories)
    retired_at = recorder.get_time() + RELOAD_SECONDS
    recorder.record.secret_rotations.append(
        SecretRotation(bank, secret, switched_at, finished_at, retired_at)
    )
    await wait_for_status(former_token, 401)


async def revise_topology(run: Run, *arguments: str) -> None:
    """Runs an `authority` command, and waits until every running process has its revision."""
    run.recorder.add_event("change", " ".join(arguments[:2]))
    await run.run_command("authority", *arguments, "--directory=authority")
    await run.install_revision(run.cluster.processes, MAX_INSTALL_DELAY_SECONDS)
    revision = json.loads(run.cluster.processes[0].topology_file.read_text())["revision"]
    pending = list(run.cluster.processes)

    async def has_revision() -> bool:
        values = await run.cluster.read_metric(pending, "bulwark_topology_revision")
        pending[:] = [x for x, value in zip(pending, values, strict=True) if value != revision]
        return not pending

    await wait_until(has_revision, f"every process has revision {revision}")


def read_rotated_files(run: Run) -> dict[Path, bytes]:
    patterns = "*/identity/*.pem", "bank-*/identity/root-secret", "worker-*/data/key-share"
    root = run.options.directory / "cluster"
    return {path: path.read_bytes() for pattern in patterns for path in root.glob(pattern)}


async def rotate_identities(run: Run) -> None:
    """Renews the certificates, and replaces the CA, TLS keys, root secrets and key shares."""
    former_files = read_rotated_files(run)
    await revise_topology(run, "renew")
    await run.run_command("rotate", "tls-key", "--requests=rotation", *list_directories(run, ""))
    for bank in run.workload.banks:
        directories = list_directories(run, f"bank:{bank}")
        await run.run_command("rotate", "root-secret", "--requests=rotation", *directories)
    requests = (run.options.directory / "cluster/rotation").glob("*.json")
    await revise_topology(run, "rotate", "begin", "--ca", *map(str, requests))
    await revise_topology(run, "rotate", "switch")
    await asyncio.sleep(max(LONGEST_TIMEOUT_SECONDS, run.options.timeout_ms / 1000))
    await revise_topology(run, "rotate", "finish")
    for generation in 1, 2:
        await revise_topology(run, "refresh-shares")
        for group in list_groups(0):
            members = run.cluster.list_processes(f"worker:{group}:")
            await wait_for_gauge(run, members, "bulwark_worker_key_generation", generation)
    for path, content in read_rotated_files(run).items():
        if content == former_files.get(path):
            run.recorder.add_event("not_ready", f"{path} is unchanged after its rotation")


async def run_with_rotations(run: Run) -> None:
    """Runs every rotation, and then rolls two members of each group back to their former shares."""

    async def rotate_everything(_: Background) -> None:
        banks = run.workload.banks
        await asyncio.gather(rotate_identities(run), *(rotate_bank_secrets(run, x) for x in banks))

    await run_change(run, "rotation", run.workload.banks, rotate_everything)
    members = [run.cluster.list_processes(f"worker:{group}:") for group in list_groups(0)]
    await restart_everything(run, "rollback", [x for y in members for x in run.random.sample(y, 2)])
