"""Saves released clusters with an added shard, with recoveries, and with a declared ID format.

README.md in this directory has the command and describes the output.
"""

import json
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from create_cluster import (
    Cluster,
    Webhook,
    apply_arguments,
    archive_cluster,
    configure_cluster,
    record_answers,
    wait_until,
)

REPLICAS = [f"ledger-0-{index}" for index in range(5)]
ID_FORMAT = '[settings]\nborrower_id_format = { pattern = "[0-9]{3}-?[0-9]{2}-?[0-9]{4}" }\n'
FORMATTED_QUERY_COUNTS = {"078-05-1120": 5, "219099999": 2, "001-01-0001": 1}
Answers = dict[str, Any]


@contextmanager
def run_cluster(binary: Path, directory: Path, jobs: list[Any], *options: str) -> Iterator[Cluster]:
    cluster = Cluster(binary, directory, Webhook(), *options)
    cluster.jobs = jobs
    try:
        yield cluster
    finally:
        cluster.stop()


@contextmanager
def run_nodes(cluster: Cluster, names: list[str]) -> Iterator[None]:
    with ExitStack() as stack:
        for name in names:
            command = [str(cluster.binary), "node", "--config", f"{name}/node.toml"]
            process = subprocess.Popen(command, cwd=cluster.directory, stderr=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.terminate)
        yield


def run_checks(cluster: Cluster, prefix: str, count: int) -> None:
    for index in range(count):
        key, bank = f"{prefix}-{index}", f"bank-0{index % 2}"
        cluster.finish_job(cluster.submit_check(key, key, bank, timeout_ms=20_000))


def add_shard(cluster: Cluster) -> None:
    """Adds shard 1 with group 2 to a stopped cluster."""
    names = [f"{role}:{index}" for role in ["ledger:1", "worker:2"] for index in range(5)]
    manifest = cluster.manifest
    text = json.dumps([manifest["processes"], [bank["url"] for bank in manifest["banks"]]])
    last_port = max(map(int, re.findall(r"127\.0\.0\.1:(\d+)", text)))
    plan = ""
    for index, name in enumerate(names):
        address, admin = (f"127.0.0.1:{last_port + 2 * index + offset}" for offset in [1, 2])
        plan += f'[[process]]\nname = "{name}"\naddress = "{address}"\n'
        plan += f'listen_address = "{address}"\nadmin_address = "{admin}"\n'
        plan += f'operator = "bank-1{index % 5}"\nshard = 1\n'
    (cluster.directory / "shard.toml").write_text(plan)
    for name in names:
        cluster.run_command(f"keygen --plan shard.toml --process {name} --directory .")
    cluster.publish_revision(
        "add " + " ".join(f"requests/{n}.json" for n in names).replace(":", "-")
    )
    for index in range(5):
        cluster.run_command(f"ledger init --config ledger-1-{index}/node.toml")


def create_grown_cluster(binary: Path, directory: Path) -> Answers:
    jobs: list[Any] = []
    with run_cluster(binary, directory, jobs) as cluster:
        run_checks(cluster, "before-growth", 24)
    cluster.run_command("ledger backup --config ledger-0-0/node.toml --output ../backup")
    add_shard(cluster)
    with run_cluster(binary, directory, jobs) as cluster:
        wait_until(
            "shard 0 forwards keys",
            lambda: cluster.call_agent("bank-00", "/v1/cluster")["shards"]["0"]["forwardings"],
        )
        run_checks(cluster, "after-growth", 24)
        shards = cluster.call_agent("bank-00", "/v1/cluster")["shards"]
        assert shards["1"]["totals"]["succeeded_count"] > 0
        return record_answers(cluster, {}) | {"forwardings": shards["0"]["forwardings"]}


def create_recovered_cluster(binary: Path, directory: Path) -> Answers:
    jobs: list[Any] = []
    lost_jobs: list[Any] = []
    with run_cluster(binary, directory, jobs) as cluster:
        run_checks(cluster, "before-backup", 6)
    cluster.run_command("ledger backup --config ledger-0-0/node.toml --output ../backup")
    with run_cluster(binary, directory, lost_jobs) as cluster:
        run_checks(cluster, "lost", 4)
    for name in REPLICAS:
        shutil.rmtree(directory / name / "data")
        options = f"--config {name}/node.toml --backup ../backup --accept-data-loss"
        cluster.run_command(f"ledger restore {options}")
    with run_cluster(binary, directory, jobs) as cluster:
        run_checks(cluster, "after-restore", 6)

    # Two intact logs and an empty one recover, and the other two replicas return empty.
    for name in REPLICAS[2:]:
        shutil.rmtree(directory / name / "data")
    with run_nodes(cluster, REPLICAS[:3]):
        time.sleep(12)
        for name in REPLICAS[:3]:
            options = f"--config {name}/node.toml --accept-data-loss"
            cluster.run_command(f"ledger force-recovery {options}")
        time.sleep(15)
        with run_nodes(cluster, REPLICAS[3:]):
            time.sleep(8)
    with run_cluster(binary, directory, jobs) as cluster:
        run_checks(cluster, "after-forced-recovery", 6)
        return record_answers(cluster, {}) | {"lost_jobs": lost_jobs}


def create_abandoned_cluster(binary: Path, directory: Path) -> Answers:
    jobs: list[Any] = []
    for backup in ["kept", "abandoned", "current"]:
        for name in REPLICAS if backup == "current" else []:
            shutil.rmtree(directory / name / "data")
            options = f"--config {name}/node.toml --backup backup-kept --accept-data-loss"
            subprocess.run(
                [binary, "ledger", "restore", *options.split()], cwd=directory, check=True
            )
        with run_cluster(binary, directory, [] if backup == "abandoned" else jobs) as cluster:
            run_checks(cluster, backup, 2)
            answers = record_answers(cluster, {})
        cluster.run_command(f"ledger backup --config ledger-0-0/node.toml --output backup-{backup}")
    return answers


def create_formatted_cluster(binary: Path, directory: Path) -> Answers:
    settings = directory.with_name("settings.toml")
    settings.write_text(ID_FORMAT + "require_consortium_wide = false\n")
    options = ["--agents-per-bank", "2", "--settings", str(settings)]
    Cluster(binary, directory, Webhook(), *options).stop()
    rows = "".join(f"{borrower},90000000,0,400000\n" for borrower in FORMATTED_QUERY_COUNTS)
    other_rows = "457-55-5462,100000,0,1000\n"
    configure_cluster(directory, {"bank-00": other_rows, "bank-01": rows, "bank-02": other_rows})
    with run_cluster(binary, directory, [], *options) as cluster:
        for borrower, query_count in FORMATTED_QUERY_COUNTS.items():
            for index in range(query_count):
                cluster.finish_job(cluster.submit_check(f"budget {borrower} {index}", borrower))
        return record_answers(cluster, FORMATTED_QUERY_COUNTS)


def main() -> None:
    binary, output_directory = apply_arguments(__doc__)
    creators: dict[str, Callable[[Path, Path], Answers]] = {
        "grown": create_grown_cluster,
        "recovered": create_recovered_cluster,
        "abandoned": create_abandoned_cluster,
        "formatted": create_formatted_cluster,
    }
    for name, create_cluster in creators.items():
        if (output_directory / name).exists():
            continue
        directory = Path(tempfile.mkdtemp()) / "cluster"
        answers = create_cluster(binary, directory)
        (output_directory / name).mkdir()
        (output_directory / name / "answers.json").write_text(json.dumps(answers, indent=1) + "\n")
        archive_cluster(binary, directory, output_directory / name / "cluster.tar.gz")
        shutil.rmtree(directory.parent)


if __name__ == "__main__":
    main()
