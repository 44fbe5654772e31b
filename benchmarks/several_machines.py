#!/usr/bin/env python3
"""Measures a new cluster on several machines, with 60 banks.

`prepare` writes every process's directory once for each build. `run` is then started on all
machines with the same arguments but --host-index: it starts that machine's processes, submits its
banks' load at --start-at, and stops them. `time_breakdown.py` checks and summarizes the outputs.
The hosts with the lowest indexes have the agents, the next ones a replica each, and the others
a worker each.
"""

import argparse
import gzip
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from dropped_connections import drop_connections
from host_samples import SAMPLE_INTERVAL_SECONDS, read_counters, read_events, sample_host
from throttle import throttle_host, throttle_processes

BANK_COUNT = 60
GROUP_SIZE = 5
REPLICA_COUNT = 5
GROUPS_PER_SHARD = 20
SEED_OPTION = "--seed=90127"
PAUSE_SECONDS = 4
FIRST_PORT = 7000
FIRST_WEBHOOK_PORT = 6900


def list_banks(host_index: int, agent_host_count: int) -> list[int]:
    """Returns a host's banks. The busiest banks of the Zipf load share theirs with the fewest."""
    loads, banks = [0.0] * agent_host_count, []
    for bank in range(BANK_COUNT):
        assigned_index = loads.index(min(loads))
        loads[assigned_index] += 0.25 + 1 / (bank + 1)
        if assigned_index == host_index:
            banks.append(bank)
    return banks


def list_processes(
    group_count: int, agent_host_count: int, agents_per_bank: int
) -> list[tuple[int, str, str]]:
    """Returns each process's host index, name and further lines of the plan."""
    processes = [
        (
            host_index,
            f"bank:bank-{bank:02}" + (f":{agent_index}" if agent_index else ""),
            'agent.positions = { source = "csv", path = "book.csv", require_totals = false }\n'
            f'agent.callback_url = "http://127.0.0.1:{FIRST_WEBHOOK_PORT + host_index}/{{bank}}"\n',
        )
        for host_index in range(agent_host_count)
        for bank in list_banks(host_index, agent_host_count)
        for agent_index in range(agents_per_bank)
    ]
    shards = range(-(-group_count // GROUPS_PER_SHARD))
    others = [(f"ledger:{shard}:{index}", "") for shard in shards for index in range(REPLICA_COUNT)]
    for index in range(group_count * GROUP_SIZE):
        group, member = divmod(index, GROUP_SIZE)
        lines = f'operator = "bank-{index % BANK_COUNT:02}"\nshard = {group // GROUPS_PER_SHARD}'
        others.append((f"worker:{group}:{member}", lines))
    return processes + [(index, *other) for index, other in enumerate(others, agent_host_count)]


def prepare_cluster(options: argparse.Namespace) -> None:
    directory: Path = options.directory
    directory.mkdir(parents=True)
    shutil.copy(options.binary, directory / "bulwark")
    layout = options.groups, options.agent_hosts, options.agents_per_bank
    processes = list_processes(*layout)
    plan = "[settings]\nrequire_consortium_wide = false\n"
    plan += 'borrower_id_format = { pattern = "(borrower|racer)-[0-9]{6}" }\n'
    for index, (host_index, name, lines) in enumerate(processes):
        host, port = options.host_template.format(host_index), FIRST_PORT + 3 * index
        plan += f'[[process]]\nname = "{name}"\naddress = "{host}:{port}"\n'
        plan += f'admin_address = "0.0.0.0:{port + 1}"\n{lines}\n'
        if name.startswith("bank:"):
            plan += f"agent.query_budget.max_query_count = {options.max_query_count}\n"
    (directory / "plan.toml").write_text(plan)
    for arguments in (
        ["init", "--plan=plan.toml", "--directory=cluster"],
        ["bench", "positions", SEED_OPTION, "--directory=positions"],
    ):
        subprocess.run(["./bulwark", *arguments], cwd=directory, check=True)
    for book in (directory / "positions").glob("*.csv"):
        for agent_directory in (directory / "cluster").glob(f"{book.stem}*"):
            shutil.copy(book, agent_directory / "book.csv")
    shutil.rmtree(directory / "positions")
    (directory / "layout.json").write_text(json.dumps(layout))


def start_process(
    options: argparse.Namespace, name: str, state_directory: Path
) -> subprocess.Popen[bytes]:
    binary = options.directory / "bulwark"
    stem = name.removeprefix("bank:").replace(":", "-")
    copy = state_directory / stem
    shutil.copytree(options.directory / "cluster" / stem, copy, copy_function=shutil.copy)
    config_option = f"--config={copy / 'node.toml'}"
    with (state_directory / f"{name}.log").open("w") as log:
        if name.startswith("ledger:"):
            command = [binary, "ledger", "init", config_option]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        environment = os.environ | {"BULWARK_LOG": options.log}
        return subprocess.Popen([binary, "node", config_option], stderr=log, env=environment)


def start_load(options: argparse.Namespace, banks: list[int]) -> subprocess.Popen[bytes]:
    command = [options.directory / "bulwark", "bench", SEED_OPTION, *options.bench_options]
    command += [f"--cluster={options.directory / 'cluster' / 'cluster.json'}"]
    command += [f"--start-at={options.start_at}", f"--duration={options.duration}"]
    command += [f"--submitters={','.join(map(str, banks))}"]
    command += [f"--webhook-port={FIRST_WEBHOOK_PORT + options.host_index}"]
    command += [f"--part={options.output_directory / f'{options.host_index}.part'}"]
    with (options.output_directory / f"{options.host_index}.txt").open("w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def list_signals(options: argparse.Namespace) -> list[tuple[int, signal.Signals, str]]:
    """Returns the second, the signal and the pattern of process names of each fault."""
    faults = (fault.split("/") for fault in options.fault)
    signals = [(int(second), signal.Signals[f"SIG{name}"], names) for second, name, names in faults]
    generator = random.Random(f"{options.start_at}:{options.host_index}")
    for second in range(options.duration - PAUSE_SECONDS):
        if generator.random() < options.pause_percent_per_minute / 100 / 60:
            signals.append((second, signal.SIGSTOP, "worker:.*"))
            signals.append((second + PAUSE_SECONDS, signal.SIGCONT, "worker:.*"))
    return signals


def observe_load(
    options: argparse.Namespace, pids: dict[str, int], admin_ports: dict[str, int], stack: ExitStack
) -> dict[str, Any]:
    """Injects the host's faults while the load lasts, and returns its samples."""
    signals = list_signals(options)
    samples, counters, sent_signals = [], [], []
    for second in range(options.duration + 1):
        time.sleep(max(0, options.start_at + second - time.time()))
        for name, pid in pids.items():
            for fault_second, number, pattern in signals:
                if fault_second == second and re.fullmatch(pattern, name):
                    os.kill(pid, number)
                    sent_signals.append((second, number.name, name))
        if second == options.drop_connections_at:
            stack.enter_context(drop_connections([port - 1 for port in admin_ports.values()]))
        if second % SAMPLE_INTERVAL_SECONDS == 0:
            samples.append(sample_host(pids.values()))
        if second in (SAMPLE_INTERVAL_SECONDS, options.duration):
            counters.append({name: read_counters(port) for name, port in admin_ports.items()})
    return {"samples": samples, "counters": counters, "signals": sent_signals}


def run_host(options: argparse.Namespace) -> None:
    layout = json.loads((options.directory / "layout.json").read_text())
    _, agent_host_count, _ = layout
    admin_ports = {
        name: FIRST_PORT + 3 * index + 1
        for index, (host_index, name, _) in enumerate(list_processes(*layout))
        if host_index == options.host_index
    }
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as state_directory:
        with ExitStack() as stack:
            processes = {}
            for name in admin_ports:
                process = stack.enter_context(start_process(options, name, Path(state_directory)))
                stack.callback(process.kill)
                processes[name] = process
            load = None
            if banks := list_banks(options.host_index, agent_host_count):
                load = stack.enter_context(start_load(options, banks))
                stack.callback(load.kill)
            pids = {name: process.pid for name, process in processes.items()}
            interval = options.start_at, options.start_at + options.duration
            if options.host_index == options.throttled_host:
                stack.enter_context(throttle_host(*interval))
            throttled_names = filter(re.compile(options.throttled_processes).fullmatch, pids)
            stack.enter_context(throttle_processes([pids[n] for n in throttled_names], *interval))
            result = observe_load(options, pids, admin_ports, stack)
            time.sleep(max(0, interval[1] + options.drain_seconds - time.time()))
            result["exit_codes"] = {name: process.poll() for name, process in processes.items()}
            if load:
                with suppress(subprocess.TimeoutExpired):
                    load.wait(options.drain_seconds)
        result["events"] = {
            name: read_events(Path(state_directory, f"{name}.log")) for name in processes
        }
    result |= {"start_at": options.start_at, "duration": options.duration}
    output = options.output_directory / f"{options.host_index}.json.gz"
    output.write_bytes(gzip.compress(json.dumps(result).encode()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare")
    prepare.set_defaults(function=prepare_cluster)
    prepare.add_argument("--directory", type=Path, required=True)
    prepare.add_argument("--binary", type=Path, required=True)
    prepare.add_argument("--host-template", required=True, help="such as host-{}.example")
    prepare.add_argument("--groups", type=int, default=GROUPS_PER_SHARD)
    prepare.add_argument("--agent-hosts", type=int, default=6)
    prepare.add_argument("--agents-per-bank", type=int, default=1)
    prepare.add_argument("--max-query-count", type=int, default=2**32 - 1, help="shipped: 3")
    run = commands.add_parser("run")
    run.set_defaults(function=run_host)
    run.add_argument("--directory", type=Path, required=True, help="a copy of that of `prepare`")
    run.add_argument("--host-index", type=int, required=True)
    run.add_argument("--start-at", type=int, required=True, help="Unix time, at least 15 s ahead")
    run.add_argument("--duration", type=int, default=20)
    run.add_argument(
        "--drain-seconds",
        type=int,
        default=12,
        help="time after the last arrival in which the load processes check their results",
    )
    run.add_argument("--output-directory", type=Path, required=True)
    run.add_argument(
        "--log",
        default="info,batch_timeline=debug",
        help="BULWARK_LOG. With timeline=debug the summary has each phase, which costs CPU time",
    )
    run.add_argument(
        "--pause-percent-per-minute",
        type=float,
        default=2,
        help=f"of the workers, for {PAUSE_SECONDS} s each",
    )
    run.add_argument(
        "--fault",
        action="append",
        default=[],
        help="SECOND/SIGNAL/PATTERN of process names, such as 30/KILL/worker:.*:0",
    )
    run.add_argument(
        "--drop-connections-at",
        type=int,
        metavar="SECOND",
        help="silently drop all connections between processes; needs root and nftables",
    )
    run.add_argument("--throttled-host", type=int, help="gets a third of its CPU time; needs root")
    run.add_argument(
        "--throttled-processes",
        default="",
        metavar="PATTERN",
        help="these run a third of the time, such as bank:bank-1[0-4]",
    )
    run.add_argument("bench_options", nargs="+", help="such as: -- --rate=500 --consortium-wide")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
