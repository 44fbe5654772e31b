"""The matrix's faults. Each lasts `duration` seconds, and returns the evidence of its effect."""

import asyncio
import re
import subprocess
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from promises.change_scenarios import revise_topology
from promises.cluster import Process
from promises.run import Run

MAX_PACKET_LENGTH = 1400
SLOW_LINK_RATE = "256kbit"
# An agent's links, and a worker's to a replica, carry too little for `SLOW_LINK_RATE` to delay them.
SLOW_QUIET_LINK_RATE = "32kbit"
UPTIMES_SECONDS = (0.3, 0.6, 1.0, 2.0)
DOWNTIME_SECONDS = 0.3


@dataclass
class Target:
    """The faulty process and, for a fault of one link, the process at the link's other end."""

    process: Process
    peer: Process | None


def run_command(command: str, standard_input: str = "") -> str:
    return subprocess.check_output(command.split(), input=standard_input, text=True)


def get_port(process: Process) -> int:
    return int(process.address.rsplit(":", 1)[1])


async def prepare_processes(run: Run) -> None:
    """Restarts every process with disk_stall.c, and marks connections with their dialer's port."""
    library = run.options.directory / "disk_stall.so"
    source = Path(__file__).with_name("disk_stall.c")
    subprocess.run(["cc", "-O2", "-fPIC", "-shared", source, "-o", library], check=True)
    processes = run.cluster.processes
    for process in processes:
        # nftables can match a socket's group ID, but not its process ID.
        process.group_id = get_port(process)
        process.environment["LD_PRELOAD"] = str(library)
        for variable in "STALLED_READS_FILE", "STALLED_WRITES_FILE":
            process.environment[variable] = str(process.config_file.with_name(variable))
    ports = [str(get_port(process)) for process in processes]
    marks = ", ".join(f"{port} : {port}" for port in ports)
    rules = f"""table ip faults {{
        chain marks {{
            type filter hook output priority 0
            tcp dport {{ {", ".join(ports)} }} meta mark set meta skgid map {{ {marks} }}
            meta mark != 0 ct mark set meta mark
        }}
        chain output {{ type filter hook output priority 1; }}
        chain input {{ type filter hook input priority 0; }}
    }}
    """
    run_command("nft -f -", rules)
    await run.faults.inject_fault("terminate", processes, [], run.random, 0)
    await run.faults.wait_for_recovery(processes)


def match_connections(dialer: Process | None, listener: Process | None) -> list[str]:
    """Matches both directions of the connections from `dialer` to `listener`. None matches any.

    Only replies to a `dialer` depend on connection tracking, which drops can confuse.
    """
    request = reply = ""
    if dialer:
        request, reply = f"meta mark {get_port(dialer)}", f"ct mark {get_port(dialer)}"
    if listener:
        request += f" tcp dport {get_port(listener)}"
        reply += f" tcp sport {get_port(listener)}"
    return [request, reply]


def match_links(target: Target) -> list[str]:
    """Without a `target.peer`, matches every link of `target.process`."""
    process, peer = target.process, target.peer
    return match_connections(process, peer) + match_connections(peer, process)


async def apply_rules(chain: str, matches: list[str], action: str, duration: float) -> int:
    """Returns the number of packets to which `action` was applied."""
    rules = "".join(f"add rule ip faults {chain} {match} counter {action}\n" for match in matches)
    await asyncio.to_thread(run_command, "nft -f -", rules)
    await asyncio.sleep(duration)
    listing = await asyncio.to_thread(run_command, f"nft list chain ip faults {chain}")
    await asyncio.to_thread(run_command, f"nft flush chain ip faults {chain}")
    return sum(map(int, re.findall(r"packets (\d+)", listing)))


async def drop_packets(matches: list[str], duration: float) -> str | None:
    # A drop in the output chain would report an error to the sender.
    packet_count = await apply_rules("input", matches, "drop", duration)
    return f"{packet_count} packets dropped" if packet_count else None


async def block_inbound(run: Run, target: Target, duration: float) -> str | None:
    return await drop_packets(match_connections(None, target.process), duration)


async def block_outbound(run: Run, target: Target, duration: float) -> str | None:
    return await drop_packets(match_connections(target.process, None), duration)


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


async def stall_disk(variable: str, run: Run, target: Target, duration: float) -> str | None:
    control_file = Path(target.process.environment[variable])
    control_file.touch()
    async with asyncio.TaskGroup() as tasks:
        # A process reads a new revision, and a worker uses its disk for little but its key share.
        tasks.create_task(revise_topology(run, "refresh-shares", "0"))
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
    "stalled-reads": partial(stall_disk, "STALLED_READS_FILE"),
    "stalled-writes": partial(stall_disk, "STALLED_WRITES_FILE"),
}
