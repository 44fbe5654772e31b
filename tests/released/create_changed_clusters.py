"""Saves released clusters with an added shard, a removed shard, a recovery, and holds.

README.md in this directory has the command and describes the output.
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from create_cluster import (
    APPLICATION,
    CLOCK_OFFSET_DAYS,
    CSV_HEADER,
    Cluster,
    Webhook,
    apply_arguments,
    archive_cluster,
    configure_cluster,
    record_answers,
    wait_until,
)

REPLICAS = [f"ledger-0-{index}" for index in range(5)]
ID_SCHEMES = '[settings.borrower_id_schemes]\nperson = { templates = ["9{9}", "999-99-9999"] }\n'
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


def publish_with_status(cluster: Cluster, arguments: str) -> None:
    """Repeats an authority command until the cluster's status satisfies it, and installs it."""

    def try_publish() -> bool:
        status = cluster.call_agent("bank-00", "/v1/cluster")
        (cluster.directory / "status.json").write_text(json.dumps(status))
        try:
            cluster.publish_revision(f"{arguments} --status status.json")
        except subprocess.CalledProcessError:
            time.sleep(1)
            return False
        return True

    wait_until(f"{arguments} is accepted", try_publish)


def place_holds(cluster: Cluster) -> Answers:
    """Leaves a hold of bank-02 in each state, and returns each one's borrower."""
    holds: Answers = {}
    for index, name in enumerate(["approved", "declined", "deleted", "funded", "joint", "booked"]):
        fields: Answers = {"contributors": None, "hold": {"id": name, "ttl_seconds": 180 * 86_400}}
        for amount_cents in [2_000_000, 2_500_000] if name == "funded" else [2_500_000]:
            fields["application"] = APPLICATION | {"requested_amount_cents": amount_cents}
            if name == "declined":
                fields["application"] = APPLICATION | {"monthly_payment_cents": 600_000}
            if name == "joint":
                fields["co_borrower_ids"] = ["500-00-0099"]
            key, borrower = f"hold {name} {amount_cents}", f"500-00-000{index + 1}"
            job = cluster.submit_check(key, borrower, "bank-02", timeout_ms=20_000, **fields)
            cluster.finish_job(job)
            assert job["document"]["verdict"]["approved"] == (name != "declined"), job
        holds[name] = {"borrower_id": borrower}
    cluster.call_agent("bank-02", "/v1/holds/deleted", method="DELETE")
    for name in ["funded", "joint", "booked"]:
        cluster.call_agent("bank-02", f"/v1/holds/{name}/fund", {"loan_id": f"L-{name}"})
    return holds


def create_grown_cluster(binary: Path, directory: Path) -> Answers:
    jobs: list[Any] = []
    with run_cluster(binary, directory, jobs) as cluster:
        run_checks(cluster, "before-growth", 24)
    cluster.run_command("ledger backup --config ledger-0-0/node.toml --output ../backup")
    add_shard(cluster)
    with run_cluster(binary, directory, jobs) as cluster:
        publish_with_status(cluster, "rebalance")
        run_checks(cluster, "after-growth", 24)
        shards = cluster.call_agent("bank-00", "/v1/cluster")["shards"]
        assert shards["1"]["totals"]["succeeded_count"] > 0
        time.sleep(6)
        return record_answers(cluster, {})


def create_shrunk_cluster(binary: Path, directory: Path) -> Answers:
    with run_cluster(binary, directory, [], "--shards", "2") as cluster:
        run_checks(cluster, "before-removal", 24)
        time.sleep(6)
        cluster.webhook.status = 503
        run_checks(cluster, "undelivered", 8)
        publish_with_status(cluster, "retire-shard 1")
        publish_with_status(cluster, "remove-shard 1")
        run_checks(cluster, "after-removal", 6)
        return record_answers(cluster, {})


def create_recovered_cluster(binary: Path, directory: Path) -> Answers:
    jobs: list[Any] = []
    lost_jobs: list[Any] = []
    with run_cluster(binary, directory, jobs, "--archives") as cluster:
        run_checks(cluster, "before-backup", 6)
        time.sleep(6)
        cluster.run_command("ledger backup --config archive-0-0/node.toml --output ../backup")
    with run_cluster(binary, directory, lost_jobs) as cluster:
        run_checks(cluster, "lost", 4)
    cluster.run_command("ledger backup --config ledger-0-0/node.toml --output ../backup-abandoned")
    for name in REPLICAS[:3]:
        shutil.rmtree(directory / name / "data")
        (directory / name / "data").mkdir()
        options = f"--config {name}/node.toml --backup ../backup --output {name}.json"
        cluster.run_command(f"ledger consent {options} --accept-data-loss")
    consents = " ".join(f"{name}.json" for name in REPLICAS[:3])
    cluster.publish_revision(f"recover-shard 0 {consents} --key-set bank-00/data/jwks.json")
    for name in REPLICAS[:3]:
        cluster.run_command(f"ledger restore --config {name}/node.toml --backup ../backup")
    with run_cluster(binary, directory, jobs) as cluster:
        run_checks(cluster, "after-recovery", 6)
        time.sleep(6)
        return record_answers(cluster, {}) | {"lost_jobs": lost_jobs}


def create_held_cluster(binary: Path, directory: Path) -> Answers:
    settings = directory.with_name("settings.toml")
    settings.write_text(f"[settings]\nrequire_consortium_wide = false\n{ID_SCHEMES}")
    options = ["--shards", "2", "--agents-per-bank", "2", "--settings", str(settings)]
    Cluster(binary, directory, Webhook(), *options).stop()
    rows = "".join(f"{borrower},90000000,0,400000\n" for borrower in FORMATTED_QUERY_COUNTS)
    other_rows = "457-55-5462,100000,0,1000\n"
    configure_cluster(directory, {"bank-00": other_rows, "bank-01": rows, "bank-02": other_rows})
    with run_cluster(binary, directory, [], *options) as cluster:
        for borrower, query_count in FORMATTED_QUERY_COUNTS.items():
            for index in range(query_count):
                cluster.finish_job(cluster.submit_check(f"budget {borrower} {index}", borrower))
        holds = place_holds(cluster)
        time.sleep(2)
        rows = f"L-1,{other_rows}L-booked,{holds['booked']['borrower_id']},2500000,0,48000\n"
        exported_at = time.time() - CLOCK_OFFSET_DAYS * 86_400
        for book in directory.glob("bank-02*/positions.csv"):
            next_book = book.with_name("next.csv")
            next_book.write_text(f"loan_id,{CSV_HEADER}{rows}")
            os.utime(next_book, (exported_at, exported_at))
            next_book.rename(book)

        def list_holds() -> Any:
            return cluster.call_agent("bank-02", "/v1/holds")["holds"]

        wait_until("the book has replaced its hold", lambda: len(list_holds()) == 3)
        time.sleep(6)
        return record_answers(cluster, FORMATTED_QUERY_COUNTS) | {"holds": list_holds()}


def main() -> None:
    binary, output_directory = apply_arguments(__doc__)
    creators: dict[str, Callable[[Path, Path], Answers]] = {
        "grown": create_grown_cluster,
        "shrunk": create_shrunk_cluster,
        "recovered": create_recovered_cluster,
        "held": create_held_cluster,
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
