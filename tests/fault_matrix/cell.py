"""Runs one role under one fault on a new cluster, and judges the record."""

import asyncio
from collections import Counter
from dataclasses import dataclass, field
from functools import partial

from promises.checks import MIN_ON_TIME_FRACTION, find_violations, measure_timeliness
from promises.cluster import Process
from promises.history import History
from promises.run import Options, Run, record_run

from .faults import FAULTS, Target, prepare_processes, stall_calls
from .readiness import APPLIED_GAUGE, Sample, find_failures_while_ready, sample_readiness
from .synced_files import SYNCED_FILES, SyncedFile

WARM_UP_SECONDS = 5
# The judged load starts this long before the fault, so that jobs in flight count.
FAULT_DELAY_SECONDS = 1
# Checks may be refused for this long after a fault's start, and after readiness has returned.
GRACE_SECONDS = 5
# A process may stay ready for this long after a fault's start. An agent that loses only large
# packets learns of that once its connections to all five replicas have timed out, one by one.
READINESS_GRACE_SECONDS = 8
RECOVERED_SECONDS = 5
READ_INTERVAL_SECONDS = 0.2
SNAPSHOT_GAUGE = "bulwark_ledger_snapshot_index"
# Maps each role to the roles at the other ends of the links that are cut or slow.
PEER_ROLES = {
    "leader": ("coordinator", "agent"),
    "follower": ("leader",),
    "coordinator": ("member", "follower"),
    "member": ("member",),
    "agent": ("leader", "member", "agent"),
}
# These links carry no part of a check, so they can be cut, and no rate limit delays them.
IDLE_LINKS = (("agent", "agent"), ("coordinator", "follower"))
# A check of this policy takes a small part of the default one's triples.
SMALL_POLICY = {
    "format_version": 1,
    "name": "small",
    "version": 1,
    "rules": {
        "max_dti_bps": 4300,
        "max_exposure_months": 60,
        "min_passed_scenarios": 1,
        "scenarios": [{"rate_shock_bps": 100, "max_dti_bps": 4500}],
    },
}


@dataclass(frozen=True)
class Cell:
    role: str
    fault: str = ""
    peer_role: str = ""
    file_name: str = ""

    @property
    def name(self) -> str:
        return ".".join(filter(None, (self.role, self.fault, self.peer_role, self.file_name)))

    @property
    def synced_file(self) -> SyncedFile:
        return SYNCED_FILES[self.role][self.file_name] if self.file_name else SyncedFile("")


CONTROL = Cell("control")
CELLS = [CONTROL] + [
    Cell(role, fault, peer_role)
    for role, peer_roles in PEER_ROLES.items()
    for fault in FAULTS
    for peer_role in (peer_roles if fault.endswith("-link") else ("",))
    if fault != "slow-link" or (role, peer_role) not in IDLE_LINKS
]
CELLS.append(Cell("group", "two-policies"))
CELLS += [
    Cell(role, "hung-sync", file_name=name)
    for role, files in SYNCED_FILES.items()
    for name in files
]


@dataclass
class Result:
    evidence: str | None = None
    faulty_process: str = ""
    faulty_bank: str = ""
    samples: list[Sample] = field(default_factory=list)
    # Maps each requirement to the number of checks that met it, and the number that it covers.
    counts: dict[str, tuple[int, int]] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)


async def list_role_processes(run: Run, role: str) -> list[Process]:
    if role == "agent":
        return run.cluster.list_processes("bank:")
    prefix, gauge = "worker:0:", "bulwark_worker_is_coordinator"
    if role in ("leader", "follower"):
        prefix, gauge = "ledger:", "bulwark_ledger_is_leader"
    processes = run.cluster.list_processes(prefix)
    if not (elected := await run.cluster.find_process(processes, gauge)):
        raise RuntimeError(f"no process {prefix}* reports {gauge} 1")
    return [x for x in processes if (x is elected) == (role in ("leader", "coordinator"))]


async def select_target(run: Run, cell: Cell) -> Target:
    process = run.random.choice(await list_role_processes(run, cell.role))
    if cell.role == "group":
        return Target(process, group=run.cluster.list_processes("worker:0:"))
    if not cell.peer_role:
        return Target(process)
    peers = [x for x in await list_role_processes(run, cell.peer_role) if x is not process]
    return Target(process, run.random.choice(peers))


async def generate_load(run: Run, *phases: tuple[str, float]) -> None:
    """Offers checks without a pause through `phases`, each a name and a duration in seconds."""
    async with asyncio.TaskGroup() as tasks:
        total_seconds = sum(duration for _, duration in phases)
        load = run.clients.generate_load(run.options.rate, total_seconds, is_varied=False)
        tasks.create_task(load)
        for name, duration in phases:
            run.start_phase(name)
            await asyncio.sleep(duration)


async def read_jobs(run: Run, jobs: list[tuple[str, str]]) -> None:
    """Reads random `jobs`, each an ID and a bank, for the duration of the fault."""
    async with asyncio.TaskGroup() as tasks:
        for _ in range(int(run.options.duration / READ_INTERVAL_SECONDS)):
            job_id, bank = run.random.choice(jobs)
            tasks.create_task(run.recorder.send_request("read", bank, job_id))
            await asyncio.sleep(READ_INTERVAL_SECONDS)


async def inject_fault(run: Run, cell: Cell, result: Result) -> None:
    if cell == CONTROL:
        result.evidence = "no fault"
        return
    await asyncio.sleep(FAULT_DELAY_SECONDS)
    target = await select_target(run, cell)
    names = [process.name for process in (target.process, target.peer) if process]
    run.recorder.add_event("fault", f"{cell.fault} at {' and '.join(names)}")
    if cell.role == "agent":
        result.faulty_bank = target.process.name.removeprefix("bank:")
    for name in names:
        if name.startswith("bank:"):
            run.recorder.add_event("outage_start", name.removeprefix("bank:"))
    result.faulty_process = target.process.name
    apply_fault = FAULTS.get(cell.fault, partial(stall_calls, "SYNCS", cell.synced_file.trigger))
    result.evidence, _ = await asyncio.gather(
        apply_fault(run, target, run.options.duration),
        sample_readiness(run, target.process, result.samples),
    )


async def run_phases(run: Run, cell: Cell, result: Result) -> None:
    await prepare_processes(run, cell.synced_file.pattern)
    run.workload.consortium_wide_fraction = 1
    run.workload.out_of_range_weight = 0
    await generate_load(run, ("warm_up", WARM_UP_SECONDS + cell.synced_file.extra_warm_up_seconds))
    old_jobs = list(run.clients.submitters.items())
    if cell.fault == "stalled-reads" and cell.role in ("leader", "follower"):
        # A replica reads a job from its disk only after a snapshot.
        replicas = run.cluster.list_processes("ledger:")
        index = max(filter(None, await run.cluster.read_metric(replicas, APPLIED_GAUGE)))
        while any(
            (x or 0) < index for x in await run.cluster.read_metric(replicas, SNAPSHOT_GAUGE)
        ):
            await generate_load(run, ("warm_up", 1))
    await run.wait_for_callbacks()

    onset = "onset", FAULT_DELAY_SECONDS + GRACE_SECONDS
    await asyncio.gather(
        generate_load(run, onset, ("sustained", run.options.duration - GRACE_SECONDS)),
        inject_fault(run, cell, result),
        read_jobs(run, old_jobs),
    )

    run.workload.submitters = run.workload.banks
    await run.faults.wait_for_recovery(run.cluster.processes)
    await generate_load(run, ("resuming", GRACE_SECONDS), ("resumed", RECOVERED_SECONDS))
    await run.drain()


def judge_history(history: History, result: Result) -> None:
    onset, sustained = (
        measure_timeliness(history, phase, result.faulty_bank) for phase in ("onset", "sustained")
    )
    resumed = measure_timeliness(history, "resumed")
    result.counts = {
        "admitted": (
            onset.on_time_count + sustained.on_time_count,
            onset.admitted_count + sustained.admitted_count,
        ),
        "offered": (sustained.on_time_count, sustained.offered_count),
        "afterwards": (resumed.on_time_count, resumed.offered_count),
    }
    for name, (count, total) in result.counts.items():
        if not total or count < MIN_ON_TIME_FRACTION * total:
            result.failures.append(f"{name}: {count} of {total} checks were on time")
    if result.failures:
        submissions = history.list_exchanges("submit")
        refusals = Counter(f"{x.phase} {x.status}" for x in submissions if x.status != 202)
        result.failures.append(f"refusals: {dict(refusals)}")
    if samples := result.samples:
        result.counts["ready"] = sum(sample.is_ready for sample in samples), len(samples)
        name, start_time = result.faulty_process, samples[0].time + READINESS_GRACE_SECONDS
        if messages := find_failures_while_ready(history, name, samples, start_time):
            result.failures.append(
                f"{name} stayed ready during {len(messages)} failures, such as {messages[0]:.300}"
            )
    for name, messages in find_violations(history).items():
        result.failures.append(f"{name}: {len(messages)} violations, such as {messages[0]:.300}")


async def run_cell(cell: Cell, options: Options) -> Result:
    result = Result()
    if cell.fault == "two-policies":
        options.policies = {"small": SMALL_POLICY}
    record = await record_run(options, lambda run: run_phases(run, cell, result))
    record.save(options.directory / "record.json")
    judge_history(History(record), result)
    return result
