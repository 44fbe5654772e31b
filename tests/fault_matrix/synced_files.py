"""The files that each kind of process syncs, and what makes it sync them during a cell."""

import asyncio
import json
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial

from promises.books import BookWriter
from promises.change_scenarios import revise_topology
from promises.cluster import Process, stop_processes
from promises.run import Run
from promises.workload import BORROWER_PREFIX

Trigger = Callable[[Run, Process], Coroutine[None, None, None]]

HOLD_INTERVAL_SECONDS = 0.5
# A replica's first snapshot comes 30 s after its start.
SNAPSHOT_DELAY_SECONDS = 18


async def rely_on_load(run: Run, process: Process) -> None:
    """The cell's checks alone cause the sync."""


async def refresh_shares(run: Run, process: Process) -> None:
    await revise_topology(run, "refresh-shares", "0")


async def publish_record(run: Run, process: Process) -> None:
    """Activates a policy that no check uses, which changes the cluster record."""
    policy = {**run.recorder.record.policy["file"], "name": "unused"}
    for item in run.cluster.processes:
        item.config_file.with_name("policies").joinpath("unused.json").write_text(
            json.dumps(policy)
        )
    path = process.config_file.with_name("policies") / "unused.json"
    await revise_topology(run, "activate-policy", str(path), "--force")


async def restart_peer(run: Run, process: Process) -> None:
    leader = await run.cluster.find_leader()
    followers = [x for x in run.cluster.list_processes("ledger:") if x not in (process, leader)]
    await run.faults.inject_fault("terminate", followers[:1], [], run.random, 0)


async def restart_process(run: Run, process: Process, lost_file: str = "") -> None:
    await stop_processes([process])
    if lost_file:
        (process.data_directory / lost_file).unlink()
    process.restart()


async def replace_book(run: Run, process: Process) -> None:
    writer = BookWriter(process, run.options.directory / "positions", run.workload, run.recorder)
    await writer.change_book(run.random, "rename")


async def place_holds(run: Run, process: Process) -> None:
    """Each hold is for a borrower that no other check names, so it changes no verdict."""
    async with asyncio.TaskGroup() as tasks:
        for index in range(int(run.options.duration / HOLD_INTERVAL_SECONDS)):
            _, key, body = run.clients.draw_submission(run.random)
            body["borrower_id"] = f"{BORROWER_PREFIX}held-{index}"
            body["hold"] = {"id": key, "ttl_seconds": 3600}
            tasks.create_task(run.clients.submit(process.name.removeprefix("bank:"), key, body))
            await asyncio.sleep(HOLD_INTERVAL_SECONDS)


@dataclass(frozen=True)
class SyncedFile:
    # A glob within the data directory, which includes the temporary name of a replacement.
    pattern: str
    trigger: Trigger = rely_on_load
    extra_warm_up_seconds: float = 0


def describe_restored_file(name: str) -> SyncedFile:
    """Returns a file that a process writes once, and again if it starts without it."""
    return SyncedFile(f"{name}*", partial(restart_process, lost_file=name))


RECORD_FILE = SyncedFile("cluster-record.json*", publish_record)
REPLICA_FILES = {
    "log": SyncedFile("raft/log-*"),
    "snapshot": SyncedFile("raft/snapshot*", extra_warm_up_seconds=SNAPSHOT_DELAY_SECONDS),
    "terminal": SyncedFile("terminal/*", extra_warm_up_seconds=SNAPSHOT_DELAY_SECONDS),
    "incarnations": SyncedFile("raft/incarnations*", restart_peer),
    "record": RECORD_FILE,
}
WORKER_FILES = {"key-share": SyncedFile("key-share*", refresh_shares), "record": RECORD_FILE}
# Maps each role to its files, by their names in cells.
SYNCED_FILES = {
    "leader": REPLICA_FILES,
    "follower": REPLICA_FILES,
    "coordinator": WORKER_FILES,
    "member": WORKER_FILES
    | {
        "seed-tables": describe_restored_file("seed-tables"),
        "registration": describe_restored_file("registration.v1"),
    },
    "agent": {
        "journal": SyncedFile("journal/*.open"),
        "journal-head": SyncedFile("journal.head*"),
        "journal-index": SyncedFile(
            "journal/index/*", partial(restart_process, lost_file="journal/index/manifest")
        ),
        "last-segment": describe_restored_file("last-audit-segment"),
        "holds": SyncedFile("holds*", place_holds),
        "seen-entry": SyncedFile("seen-entry-*"),
        "book-baseline": SyncedFile("book-baseline.json*", replace_book),
        "book-status": SyncedFile("book-status*", replace_book),
        "newest-book": SyncedFile("newest-book.json*", replace_book),
        "key-set": describe_restored_file("jwks.json"),
        "record": RECORD_FILE,
    },
}
