"""The matrix's faults. Each lasts `duration` seconds, and returns the evidence of its effect."""

import asyncio
import re
import subprocess
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from promises.cluster import Process
from promises.run import Run

from . import packet_filter
from .packet_filter import match_connections, run_command
from .synced_files import Trigger, refresh_shares

MAX_PACKET_LENGTH = 1400
SLOW_LINK_RATE = "256kbit"
# An agent's links, and a worker's to a replica, carry too little for `SLOW_LINK_RATE`.
SLOW_QUIET_LINK_RATE = "32kbit"
UPTIMES_SECONDS = (0.3, 0.6, 1.0, 2.0)
DOWNTIME_SECONDS = 0.3
PAUSES_SECONDS = (0.3, 1.0, 3.0, 7.0)


@dataclass
class Target:
    """The faulty process and, for a fault of one link, the process at the link's other end."""

    process: Process
    peer: Process | None = None
    # All members, if the fault is that of the whole group of `process`.
    group: list[Process] | None = None


def get_port(process: Process) -> int:
    return int(process.address.rsplit(":", 1)[1])


def list_ports(*processes: Process | None) -> list[int]:
    return [get_port(process) for process in processes if process]


async def prepare_processes(run: Run, synced_pattern: str) -> None:
    """Restarts every process with disk_stall.c, and marks connections with their dialer's port.

    `synced_pattern` is the glob, within a data directory, of the files whose syncs can hang.
    """
    library = run.options.directory / "disk_stall.so"
    source = Path(__file__).with_name("disk_stall.c")
    subprocess.run(["cc", "-O2", "-fPIC", "-shared", source, "-o", library], check=True)
    processes = run.cluster.processes
    for process in processes:
        process.group_id = get_port(process)
        process.environment["LD_PRELOAD"] = str(library)
        process.environment["STALLED_SYNCS_PATTERN"] = f"*/data/{synced_pattern}"
        for kind in "READS", "WRITES", "SYNCS", "LOG":
            variable = f"STALLED_{kind}_FILE"
            process.environment[variable] = str(process.config_file.with_name(variable))
    packet_filter.create_chains({port: port for port in list_ports(*processes)})
    await run.faults.inject_fault("terminate", processes, [], run.random, 0)
    await run.faults.wait_for_recovery(processes)


def match_links(target: Target) -> list[str]:
    """Without a `target.peer`, matches every link of `target.process`."""
    return packet_filter.match_links(list_ports(target.process), list_ports(target.peer))


async def apply_rules(chain: str, matches: list[str], action: str, duration: float) -> int:
    """Returns the number of packets to which `action` was applied."""
    await asyncio.to_thread(packet_filter.add_rules, chain, matches, action)
    await asyncio.sleep(duration)
    return await asyncio.to_thread(packet_filter.remove_rules, chain)


async def drop_packets(matches: list[str], duration: float) -> str | None:
    # A drop in the output chain would report an error to the sender.
    packet_count = await apply_rules("input", matches, "drop", duration)
    return f"{packet_count} packets dropped" if packet_count else None


async def block_inbound(run: Run, target: Target, duration: float) -> str | None:
    return await drop_packets(match_connections([], list_ports(target.process)), duration)


async def block_outbound(run: Run, target: Target, duration: float) -> str | None:
    return await drop_packets(match_connections(list_ports(target.process), []), duration)


async def cut_link(run: Run, target: Target, duration: float) -> str | None:
    return await drop_packets(match_links(target), duration)


async def drop_large_packets(run: Run, target: Target, duration: float) -> str | None:
    matches = match_links(target)
    return await drop_packets([f"{x} meta length > {MAX_PACKET_LENGTH}" for x in matches], duration)


async def throttle_link(run: Run, target: Target, duration: float) -> str | None:
    kinds = [item.name.split(":")[0] for item in (target.process, target.peer) if item]
    is_quiet = kinds[0] == "bank" or set(kinds) == {"worker", "ledger"}
    rate = SLOW_QUIET_LINK_RATE if is_quiet else SLOW_LINK_RATE
    commands = f"""qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500\n"""
    await asyncio.to_thread(run_command, "tc -batch -", commands)
    await apply_rules("output", match_links(target), "meta priority set 1:1", duration)
    statistics = await asyncio.to_thread(run_command, "tc -s class show dev lo")
    delay_count = sum(map(int, re.findall(r"overlimits (\d+)", statistics)))
    return f"{delay_count} packets over the rate" if delay_count else None


async def crash_repeatedly(run: Run, target: Target, duration: float) -> str | None:
    end_time, kill_count = run.recorder.get_time() + duration, 0
    while run.recorder.get_time() < end_time:
        kill_count += not target.process.has_exited()
        await run.faults.inject_fault("kill", [target.process], [], run.random, DOWNTIME_SECONDS)
        await asyncio.sleep(run.random.choice(UPTIMES_SECONDS))
    return f"{kill_count} kills" if kill_count > 1 else None


async def pause_repeatedly(run: Run, target: Target, duration: float) -> str | None:
    end_time, pause_count = run.recorder.get_time() + duration, 0
    while (remaining_seconds := end_time - run.recorder.get_time()) > 0:
        pause_seconds = min(run.random.choice(PAUSES_SECONDS), remaining_seconds)
        processes = target.group or [target.process]
        await run.faults.inject_fault("pause", processes, [], run.random, pause_seconds)
        pause_count += 1
        await asyncio.sleep(run.random.choice(UPTIMES_SECONDS))
    return f"{pause_count} pauses"


async def stall_calls(
    kind: str, trigger: Trigger, run: Run, target: Target, duration: float
) -> str | None:
    """Blocks the calls of `kind` in disk_stall.c, which `trigger` provokes."""
    control_file = Path(target.process.environment[f"STALLED_{kind}_FILE"])
    control_file.touch()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(trigger(run, target.process))
        await asyncio.sleep(duration)
        names = sorted({Path(line).name for line in control_file.read_text().splitlines()})
        control_file.unlink()
    return f"blocked on {', '.join(names)}" if names else None


# A result of None means that the fault had no effect.
FAULTS: dict[str, Callable[[Run, Target, float], Awaitable[str | None]]] = {
    "inbound": block_inbound,
    "outbound": block_outbound,
    "cut-link": cut_link,
    "slow-link": throttle_link,
    "large-packets": drop_large_packets,
    "crash-loop": crash_repeatedly,
    # A process reads and logs a new revision, and a worker writes little but its key share.
    "stalled-reads": partial(stall_calls, "READS", refresh_shares),
    "stalled-writes": partial(stall_calls, "WRITES", refresh_shares),
    "stalled-log": partial(stall_calls, "LOG", refresh_shares),
    "two-policies": pause_repeatedly,
}
