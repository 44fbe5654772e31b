"""Finds a process that stays ready while its own fault keeps it from doing its work."""

import asyncio
import json
from collections.abc import Iterator
from dataclasses import dataclass

from promises.cluster import Process
from promises.history import History
from promises.run import Run

SAMPLE_INTERVAL_SECONDS = 0.25
# A process stays ready at a time if no sample within this long of it finds it unready.
WINDOW_SECONDS = 2
APPLIED_GAUGE = "bulwark_ledger_applied_index"
LIVE_MEMBERS_GAUGE = "bulwark_worker_live_members"


@dataclass
class Sample:
    time: float
    is_ready: bool
    # A replica's or worker's gauge, and the highest one of the others in its shard or group.
    own_value: float
    peer_value: float


async def sample_readiness(run: Run, process: Process, samples: list[Sample]) -> None:
    """Appends to `samples` for the duration of the fault."""
    prefix = process.name.rsplit(":", 1)[0] + ":"
    gauge = APPLIED_GAUGE if prefix.startswith("ledger:") else LIVE_MEMBERS_GAUGE
    peers = [x for x in run.cluster.list_processes(prefix) if x is not process]

    async def append_sample() -> None:
        time = run.recorder.get_time()
        unready, values = await asyncio.gather(
            run.cluster.wait_until_ready([process], 0),
            run.cluster.read_metric([] if prefix == "bank:" else [process, *peers], gauge),
        )
        own_value, *peer_values = [value or 0 for value in values] or [0, 0]
        samples.append(Sample(time, not unready, own_value, max(peer_values)))

    async with asyncio.TaskGroup() as tasks:
        for _ in range(int(run.options.duration / SAMPLE_INTERVAL_SECONDS)):
            tasks.create_task(append_sample())
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
    samples.sort(key=lambda sample: sample.time)


def list_window(samples: list[Sample], time: float) -> list[Sample]:
    return [sample for sample in samples if abs(sample.time - time) <= WINDOW_SECONDS]


def list_agent_failures(history: History, bank: str) -> Iterator[tuple[float, str]]:
    """Yields the start of each request that the agent of `bank` has failed, and a description."""
    for item in history.list_exchanges("submit", "read"):
        if item.bank == bank and item.status not in (200, 202):
            yield item.started_at, f"a {item.route} got {item.status} {item.response}"
    for job in history.jobs.values():
        callback = min(job.callbacks, key=lambda item: item.received_at, default=None)
        document = json.loads(callback.body) if callback else {}
        is_on_time = callback and callback.received_at < job.deadline and "receipt" in document
        if bank in document.get("missing_contributors", ()):
            yield job.submitted_at, f"job {job.job_id} lacks its contribution"
        elif job.bank == bank and not is_on_time:
            yield job.submitted_at, f"its job {job.job_id} had no verdict by the deadline"


def list_failures(
    history: History, name: str, samples: list[Sample]
) -> Iterator[tuple[float, str]]:
    if name.startswith("bank:"):
        yield from list_agent_failures(history, name.removeprefix("bank:"))
        return
    for sample in samples:
        window = list_window(samples, sample.time)
        if name.startswith("ledger:") and window[-1].own_value < window[0].peer_value:
            yield sample.time, f"it has not applied entry {window[0].peer_value:.0f}"
        if name.startswith("worker:") and all(item.peer_value < 5 for item in window):
            yield sample.time, "no other member finds it live"


def find_failures_while_ready(
    history: History, name: str, samples: list[Sample], start_time: float
) -> list[str]:
    """Describes the failures of the process `name` while it stayed ready, from `start_time`."""
    return [
        description
        for time, description in list_failures(history, name, samples)
        if start_time <= time <= samples[-1].time - WINDOW_SECONDS
        and all(sample.is_ready for sample in list_window(samples, time))
    ]
