"""The phases of one run."""

import asyncio
import json
import os
import signal
import socket
import subprocess
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random

import aiohttp
from aiohttp import web

from .clients import Clients
from .cluster import Cluster, Process, count_restarts, start_cluster, stop_processes, wait_until
from .faults import FaultInjector
from .leaks import build_patterns, find_shared_seeds
from .record import DEFAULT_TIMEOUT_MS, UNLIMITED_QUERY_BUDGET, Json, Record
from .recorder import Recorder
from .workload import BORROWER_PREFIX, REFERENCE_PREFIX, Workload

GROUP_COUNT = 2
BANK_COUNT = 6
BURST_COUNT = 400
CALLBACK_TIMEOUT_SECONDS = 70
AUDITED_JOB_COUNT = 100
AUDITED_LOOKUP_COUNT = 5
DEFAULT_QUERY_BUDGET = 3


@dataclass
class Options:
    binary: Path
    directory: Path
    seed: int
    duration: float
    rate: float
    query_budget: int = UNLIMITED_QUERY_BUDGET
    agents_per_bank: int = 1
    # The timeout of the checks whose timeliness is judged.
    timeout_ms: int = DEFAULT_TIMEOUT_MS
    max_audit_round_count: int = 8
    # The files of further policies, by name.
    policies: dict[str, Json] = field(default_factory=dict)


async def record_run(options: Options, scenario: Callable[["Run"], Awaitable[None]]) -> Record:
    """Runs `scenario` on a new cluster, reads the history back, and returns what happened."""
    random = Random(options.seed)
    workload = Workload(random, BANK_COUNT)
    workload.write_books(options.directory / "positions")
    record = Record(
        dict(workload.books),
        query_budget=options.query_budget,
        agents_per_bank=options.agents_per_bank,
    )
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        recorder = Recorder(record, session, Random(options.seed))
        application = web.Application()
        application.router.add_post("/{bank}", recorder.handle_callback)
        server = web.AppRunner(application, access_log=None)
        await server.setup()
        listener = socket.create_server(("127.0.0.1", 0))
        await web.SockSite(server, listener, backlog=1024).start()
        arguments = [
            f"--groups={GROUP_COUNT}",
            f"--banks={BANK_COUNT}",
            f"--agents-per-bank={options.agents_per_bank}",
            f"--positions={options.directory / 'positions'}",
            f"--callback-url=http://127.0.0.1:{listener.getsockname()[1]}/{{bank}}",
            f"--query-budget={options.query_budget}",
        ]
        for name, policy in options.policies.items():
            (options.directory / f"{name}.json").write_text(json.dumps(policy))
            arguments.append(f"--approve-policy={options.directory / name}.json")
        async with start_cluster(options.binary, options.directory, arguments, session) as cluster:
            await recorder.register_banks(cluster.banks)
            for name in options.policies:
                record.named_policies[name] = await recorder.fetch_policy(name)
            await Run(options, random, workload, cluster, recorder).run_scenario(scenario)
        await server.cleanup()
    return record


class Run:
    def __init__(
        self,
        options: Options,
        random: Random,
        workload: Workload,
        cluster: Cluster,
        recorder: Recorder,
    ) -> None:
        self.options = options
        self.random = random
        self.workload = workload
        self.cluster = cluster
        self.recorder = recorder
        self.clients = Clients(recorder, workload, Random(random.random()))
        patterns = build_patterns(workload.canary_amounts, BORROWER_PREFIX)
        patterns[REFERENCE_PREFIX.encode()] = "a reference"
        self.faults = FaultInjector(cluster, recorder, options.directory, patterns)

    async def run_scenario(self, scenario: Callable[["Run"], Awaitable[None]]) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                monitor = tasks.create_task(self.faults.restart_exited_forever())
                await self.clients.retry_request("jwks", next(iter(self.cluster.banks)))
                await self.faults.back_up_all()
                await scenario(self)
                for shard in range(self.cluster.shard_count):
                    await self._audit_each_leader(shard)
                monitor.cancel()
        except* TimeoutError as errors:
            self.recorder.add_event("not_ready", f"the run ended early: {errors.exceptions}")
        await stop_processes(self.cluster.processes)
        await asyncio.gather(*map(self.faults.scan_files, self.cluster.processes))
        for leak in find_shared_seeds(list(self.options.directory.glob("cluster/*/*/seed-tables"))):
            self.recorder.add_event("leak", leak)

    async def run_all_phases(self) -> None:
        """At the default duration, no replica restarts before it has taken its first snapshot."""
        await self._run_with_members_down()
        await self.run_with_faults("elections", self.faults.pause_leaders, 0.15)
        await self.run_with_faults("random_faults", self.faults.inject_faults, 0.55)
        await self._run_without_faults()

    async def run_failovers(self) -> None:
        """Kills, pauses and terminates leaders under plain load."""
        await self.faults.wait_for_recovery(self.cluster.processes)
        self.start_phase("failover")
        random = Random(self.random.random())
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.faults.fail_leaders(random, self.options.duration))
            await self.generate_plain_load(1)
        await self.drain()

    async def run_budget_probes(self) -> None:
        """Exceeds one query budget after another while agents restart with intact disks."""
        self.start_phase("query_budget")
        random, duration = Random(self.random.random()), self.options.duration
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.faults.restart_agents(random, duration))
            tasks.create_task(self.clients.probe_out_of_range_refunds())
            await self.clients.probe_budgets(self.options.rate, duration)
        await self.drain()

    async def delete_after_snapshot(self, pattern: str) -> None:
        """Deletes the files that match `pattern` on two replicas, once they have snapshots.

        Elections prefer the highest index, so these replicas lead during the audit.
        """
        self.start_phase("deletion")
        replicas = self.cluster.list_processes("ledger:")[-2:]
        while not all(any(item.data_directory.rglob("snapshot.v1")) for item in replicas):
            await self.clients.generate_load(self.options.rate, 1, is_varied=False)
        await self.clients.resolve_unanswered()
        await self.wait_for_callbacks()
        await self.faults.delete_files(replicas, pattern)

    def start_phase(self, name: str) -> None:
        self.recorder.phase = name
        print(f"phase {name}, load average {os.getloadavg()[0]:.0f}", flush=True)

    async def generate_plain_load(self, duration_fraction: float) -> None:
        duration = self.options.duration * duration_fraction
        await self.clients.generate_load(
            self.options.rate, duration, is_varied=False, timeout_ms=self.options.timeout_ms
        )
        await self.wait_for_callbacks()

    async def _run_with_members_down(self) -> None:
        """Kills one member of every group under load, then a second one."""
        groups = [
            self.random.sample(self.cluster.list_processes(f"worker:{group}:"), 2)
            for group in range(GROUP_COUNT)
        ]
        await self.faults.wait_for_recovery(self.cluster.processes)
        for index, (phase, duration_fraction) in enumerate([("one_down", 0.2), ("two_down", 0.05)]):
            self.start_phase(phase)
            load = asyncio.create_task(self.generate_plain_load(duration_fraction))
            await asyncio.sleep(0.5)
            targets = [members[index] for members in groups]
            self.recorder.add_event("fault", f"kill {', '.join(item.name for item in targets)}")
            await stop_processes(targets)
            await load
        for members in groups:
            for member in members:
                member.restart()
        await self.faults.wait_for_recovery(self.cluster.processes)

    async def run_with_faults(
        self,
        phase: str,
        inject_faults: Callable[[Random, float], Coroutine[None, None, None]],
        duration_fraction: float,
    ) -> None:
        self.start_phase(phase)
        duration = self.options.duration * duration_fraction
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(inject_faults(Random(self.random.random()), duration))
            await self.clients.generate_load(self.options.rate, duration, is_varied=True)
        await self.faults.wait_for_recovery(self.cluster.processes)
        await self.clients.resolve_unanswered()
        await self.wait_for_callbacks()

    async def _run_without_faults(self) -> None:
        self.start_phase("recovered")
        await self.generate_plain_load(0.05)
        self.start_phase("burst")
        await self.clients.send_burst(BURST_COUNT, self.options.timeout_ms)
        await self.drain()

    async def run_command(self, *arguments: str) -> str:
        """Runs `bulwark ARGUMENTS` in the cluster's directory, and returns its standard output."""
        result = await asyncio.to_thread(
            subprocess.run,
            [str(self.options.binary), *arguments],
            cwd=self.options.directory / "cluster",
            capture_output=True,
            text=True,
        )
        if result.returncode:
            self.recorder.add_event("exit", f"bulwark {arguments} failed: {result.stderr}")
        return result.stdout.strip()

    async def install_revision(self, processes: list[Process], max_delay: float = 0) -> None:
        """Installs the authority's bundle in random order, up to `max_delay` seconds apart."""
        for process in self.random.sample(processes, len(processes)):
            directory = str(process.config_file.parent)
            await self.run_command("install", "--bundle=authority/public", directory)
            await asyncio.sleep(max_delay and self.random.uniform(0, max_delay))

    async def drain(self) -> None:
        self.start_phase("drain")
        await self.clients.resolve_unanswered()
        await self.wait_for_callbacks()

    async def wait_for_callbacks(self) -> None:
        """Returns at a timeout too, since the checker reports each missing callback."""
        deadline = self.recorder.get_time() + CALLBACK_TIMEOUT_SECONDS
        while self.recorder.get_time() < deadline:
            if self.clients.submitters.keys() <= self.recorder.delivered_job_ids:
                return
            await asyncio.sleep(0.1)

    async def _audit_each_leader(self, shard: int) -> None:
        """Reads the history under different leaders, since only the leader's copy is visible."""
        self.start_phase("audit")
        replicas = self.cluster.list_processes(f"ledger:{shard}:")
        audited: list[Process] = []
        for _ in range(self.options.max_audit_round_count):
            # A replica that was paused may be excluded, and then completes no majority.
            await self.cluster.wait_for_replication(shard)
            paused = audited[-1:] + self.random.sample(audited[:-1], min(1, len(audited[:-1])))
            for replica in paused:
                await replica.pause()
            restart_count = count_restarts(replicas)
            reading = asyncio.create_task(self._read_history())
            # A replica that finds a corrupt file restarts, and then needs the paused replicas.
            while not reading.done() and count_restarts(replicas) == restart_count:
                await asyncio.wait([reading], timeout=0.1)
            running = [replica for replica in replicas if replica not in paused]
            leader = await self.cluster.wait_for_leader(running) if reading.done() else None
            for replica in paused:
                replica.send_signal(signal.SIGCONT)
            await reading
            await self.faults.wait_for_recovery(replicas)
            if leader:
                self.recorder.add_event("leader", leader.name)
                audited = [replica for replica in audited if replica is not leader] + [leader]
            if len(audited) == len(replicas):
                return

    async def _read_history(self) -> None:
        retry_request = self.clients.retry_request
        jobs = list(self.clients.submitters.items())
        sample = self.random.sample(jobs, min(len(jobs), AUDITED_JOB_COUNT))
        async with asyncio.TaskGroup() as tasks:
            for job_id, bank in sample:
                tasks.create_task(retry_request("read", bank, job_id))
            for _ in range(AUDITED_LOOKUP_COUNT):
                for lookup in self.clients.draw_lookups(self.random):
                    tasks.create_task(retry_request(*lookup))
            for bank in self.cluster.banks:
                read_feed = partial(self.clients.read_feed, bank)
                tasks.create_task(wait_until(read_feed, f"the listing of {bank} has ended"))
                for route in "export", "statement", "account", "jwks":
                    tasks.create_task(retry_request(route, bank))
