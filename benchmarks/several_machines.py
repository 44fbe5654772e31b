#!/usr/bin/env python3
"""Measures a new cluster on several machines, with 60 banks.

`prepare` writes every process's directory once for each build. `run` is then started on all
machines with the same arguments but --host-index: it starts that machine's processes, submits its
banks' load at --start-at, and stops them. `bulwark bench merge` checks the parts.
The hosts with the lowest indexes have the agents, the next ones a replica each, and the others
a worker each.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

BANK_COUNT = 60
GROUP_SIZE = 5
REPLICA_COUNT = 5
GROUPS_PER_SHARD = 20
SEED_OPTION = "--seed=7"
FIRST_PORT = 7000
FIRST_WEBHOOK_PORT = 6900


def list_banks(host_index: int, agent_host_count: int) -> range:
    return range(host_index, BANK_COUNT if host_index < agent_host_count else 0, agent_host_count)


def list_processes(
    group_count: int, agent_host_count: int, agents_per_bank: int
) -> list[tuple[int, str, str]]:
    """Returns each process's host index, name and further lines of the plan."""
    processes = [
        (
            host_index,
            f"bank:bank-{bank:02}" + (f":{agent_index}" if agent_index else ""),
            'agent.positions = { source = "csv", path = "book.csv", require_totals = false }\n'
            f'agent.callback_url = "http://127.0.0.1:{FIRST_WEBHOOK_PORT + host_index}/{{bank}}"\n'
            "agent.query_budget.max_query_count = 4294967295",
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
    plan += 'borrower_id_format = { pattern = "borrower-[0-9]{6}" }\n'
    for index, (host_index, name, lines) in enumerate(processes):
        host, port = options.host_template.format(host_index), FIRST_PORT + 3 * index
        plan += f'[[process]]\nname = "{name}"\naddress = "{host}:{port}"\n'
        plan += f'admin_address = "0.0.0.0:{port + 1}"\n{lines}\n'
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


def run_host(options: argparse.Namespace) -> None:
    binary, cluster_directory = options.directory / "bulwark", options.directory / "cluster"
    layout = json.loads((options.directory / "layout.json").read_text())
    _, agent_host_count, _ = layout
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        state_directory = stack.enter_context(tempfile.TemporaryDirectory())
        for host_index, name, _ in list_processes(*layout):
            if host_index == options.host_index:
                stem = name.removeprefix("bank:").replace(":", "-")
                copy = Path(state_directory, stem)
                shutil.copytree(cluster_directory / stem, copy, copy_function=shutil.copy)
                log = stack.enter_context((options.output_directory / f"{stem}.log").open("w"))
                config_option = f"--config={copy / 'node.toml'}"
                if name.startswith("ledger:"):
                    subprocess.run(
                        [binary, "ledger", "init", config_option], stdout=log, check=True
                    )
                command = [binary, "node", config_option]
                process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
                stack.callback(process.kill)
        end_time = options.start_at + options.duration + options.drain_seconds
        if banks := list_banks(options.host_index, agent_host_count):
            command = [binary, "bench", f"--cluster={cluster_directory / 'cluster.json'}"]
            command += [SEED_OPTION, f"--start-at={options.start_at}", *options.bench_options]
            command += [f"--duration={options.duration}"]
            command += [f"--submitters={','.join(map(str, banks))}"]
            command += [f"--webhook-port={FIRST_WEBHOOK_PORT + options.host_index}"]
            command += [f"--part={options.output_directory / f'{options.host_index}.part'}"]
            subprocess.run(command, check=False, timeout=end_time - time.time())
        time.sleep(max(0, end_time - time.time()))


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
    run.add_argument("bench_options", nargs="+", help="such as: -- --rate=500 --consortium-wide")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
