"""A random sequence of fault rounds and recoveries on one cluster, while its clocks step."""

import asyncio
import ctypes
import mmap
import shutil
import signal
import subprocess
from functools import partial
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

from .cluster import Process, stop_processes
from .faults import FAULT_DURATIONS_SECONDS, shuffle_forever
from .run import Run
from .scenarios import (
    BACKUP,
    back_up_longest_log,
    recover_intact_majority,
    run_forced_recovery,
    run_restore,
    run_with_absent_replica,
    wait_for_gauge,
)

SHIM_DIRECTORY = Path(__file__).parents[2] / "crates/harness/src/faults"
ROUND_SECONDS = 20
CLOCK_PAUSE_MS = 3000
MAX_CORRECT_OFFSET_MS = 20
# Each is too far from a correct clock to move ledger time within the skew bound.
WRONG_OFFSETS_MS = (-600_000, -2000, -400, 400, 2000, 600_000)
SHIM_FAULTS = (
    ("is_isolated", 1),
    ("is_disk_stalled", 1),
    ("fsync_delay_ms", 300),
    ("network_delay_ms", 40),
    ("network_bytes_per_second", 100_000),
)


class ShimControl(ctypes.Structure):
    """`struct control` of shim.h."""

    _fields_ = tuple(
        (name, ctypes.c_int64)
        for name in (
            "is_isolated",
            "is_disk_full",
            "is_disk_stalled",
            "clock_offset_ms",
            "fsync_delay_ms",
            "network_delay_ms",
            "network_bytes_per_second",
            "admin_port",
            "first_client_port",
            "second_client_port",
            "monotonic_offset_ms",
        )
    )


Controls = dict[Process, ShimControl]


async def load_shim(run: Run) -> Controls:
    """Restarts every process with the fault shim of `bulwark bench`."""
    library = run.options.directory / "shim.so"
    command = ["cc", "-O2", "-fPIC", "-shared", "shim.c", "shim_network.c", "-ldl", f"-o{library}"]
    await asyncio.to_thread(subprocess.run, command, cwd=SHIM_DIRECTORY, check=True)
    controls = {}
    for process in run.cluster.processes:
        path = process.config_file.with_name("fault-control")
        with path.open("w+b") as file:
            file.truncate(mmap.PAGESIZE)
            controls[process] = ShimControl.from_buffer(mmap.mmap(file.fileno(), 0))
        controls[process].admin_port = urlsplit(process.admin_url).port
        process.environment |= {"LD_PRELOAD": str(library), "BULWARK_FAULT_CONTROL": str(path)}
    await run.faults.inject_fault("terminate", list(controls), [], run.random, 0)
    await run.faults.wait_for_recovery(run.cluster.processes)
    return controls


async def step_clocks_forever(run: Run, controls: Controls, random: Random) -> None:
    """Two replicas and three workers at a time have wrong wall clocks."""
    replicas, workers = map(run.cluster.list_processes, ["ledger:", "worker:"])
    try:
        while True:
            for control in controls.values():
                offset_ms = random.randint(-MAX_CORRECT_OFFSET_MS, MAX_CORRECT_OFFSET_MS)
                control.clock_offset_ms = offset_ms
            # A replica counts its sample of a silent peer's clock for 5 s.
            await asyncio.sleep(6)
            targets = random.sample(replicas, 2) + random.sample(workers, 3)
            for offset_ms in random.sample(WRONG_OFFSETS_MS, 4):
                names = ", ".join(process.name for process in targets)
                run.recorder.add_event("fault", f"clock_offset_ms {offset_ms} at {names}")
                for process in targets:
                    controls[process].clock_offset_ms = offset_ms
                await asyncio.sleep(random.uniform(0.1, 4))
    finally:
        for control in controls.values():
            control.clock_offset_ms = 0


async def inject_shim_faults(run: Run, controls: Controls, random: Random, duration: float) -> None:
    """Adds faults of the network and the disks to those of phase `random_faults`."""
    async with asyncio.TaskGroup() as tasks:
        other_faults = tasks.create_task(
            run.faults.inject_faults(Random(random.random()), duration)
        )
        for name, value in shuffle_forever(random, SHIM_FAULTS):
            await asyncio.sleep(random.uniform(0, 2))
            if other_faults.done():
                return
            targets = random.sample(
                [item for item in controls if not item.name.startswith("bank:")], 2
            )
            targets[0] = await run.cluster.find_leader() or targets[0]
            names = ", ".join(process.name for process in targets)
            run.recorder.add_event("fault", f"{name} {value} at {names}")
            for process in targets:
                setattr(controls[process], name, value)
            await asyncio.sleep(random.choice(FAULT_DURATIONS_SECONDS))
            for process in targets:
                setattr(controls[process], name, 0)


async def pause_clocks(process: Process, control: ShimControl, *, stops_wall_clock: bool) -> None:
    """Pauses `process` like a suspended host, or with `stops_wall_clock` like a hypervisor."""
    process.send_signal(signal.SIGSTOP)
    # The signal must take effect within the margin, or the monotonic clock would decrease.
    await asyncio.sleep(CLOCK_PAUSE_MS / 1000 + 0.02)
    control.monotonic_offset_ms -= CLOCK_PAUSE_MS
    control.clock_offset_ms -= CLOCK_PAUSE_MS * stops_wall_clock
    process.send_signal(signal.SIGCONT)


async def abandon_recovery(run: Run, random: Random, _duration: float) -> None:
    """One replica consents alone, and returns empty after the others have restarted."""
    consenting, *others = random.sample(run.cluster.list_processes("ledger:"), 5)
    await stop_processes([consenting])
    await wait_for_gauge(run, others, "bulwark_ledger_has_excluded_replica", 1)
    await stop_processes(others)
    await back_up_longest_log(run, [consenting, *others[:2]])
    arguments = f"--backup={BACKUP}", f"--output={BACKUP}/consent.json", "--accept-data-loss"
    await run.run_command("ledger", "consent", f"--config={consenting.config_file}", *arguments)
    shutil.rmtree(run.options.directory / "cluster" / BACKUP)
    for replica in others:
        replica.restart()
    await run.faults.wait_for_recovery(others)
    await run.faults.damage_disk(random, "wipe", consenting)
    consenting.restart()


async def run_random_rounds(run: Run) -> None:
    """Starts rounds for `--duration` seconds. Each kind runs once before any repeats."""
    end_time = run.recorder.get_time() + run.options.duration
    run.options.duration = ROUND_SECONDS
    controls = await load_shim(run)
    rounds = (
        *[
            partial(
                run.run_with_faults, "random_faults", partial(inject_shim_faults, run, controls), 1
            )
        ]
        * 2,
        partial(run.run_with_faults, "forced_majority", partial(recover_intact_majority, run), 1),
        partial(run.run_with_faults, "abandoned_force", partial(abandon_recovery, run), 1.2),
        partial(run_with_absent_replica, run),
        partial(run_forced_recovery, run),
        partial(run_restore, run),
    )
    async with asyncio.TaskGroup() as tasks:
        clocks = tasks.create_task(step_clocks_forever(run, controls, Random(run.random.random())))
        for run_round in shuffle_forever(Random(run.random.random()), rounds):
            await run_round()
            await run.faults.replace_corrupt_disks(run.random)
            # A copy from a former epoch would only be set aside.
            await run.faults.back_up_all()
            if run.recorder.get_time() > end_time:
                break
        clocks.cancel()
    await run.drain()
