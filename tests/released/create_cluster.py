"""Runs a released binary, and saves the cluster directory that it wrote with what it answered.

README.md in this directory has the command and describes the output.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

BANKS = ["bank-00", "bank-01", "bank-02"]
CLOCK_OFFSET_DAYS = 730
MAX_QUERY_COUNT = 5
# The longest window restores one query in 27 years, so the budgets stay as they were recorded.
WINDOW_SECONDS = 2**32 - 1
CSV_HEADER = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents\n"
# The checks that bank-00 runs on each borrower. Each has debt at bank-01, and is declined.
QUERY_COUNTS = {
    "b-exhausted": 5,
    "B-UPPER": 5,
    "000123": 5,
    "12-345 678": 5,
    "b-partial": 1,
    "AB-0042": 3,
    "007.654/321": 2,
}
BOOKS = {
    "bank-00": "b-own,100000,0,1000\n",
    "bank-01": "".join(f"{borrower},90000000,0,400000\n" for borrower in QUERY_COUNTS),
    "bank-02": "b-overflow,17179869183,0,1\n" * 2 + "b-variable,20000000,20000000,150000\n",
}
APPLICATION = {
    "monthly_income_cents": 650_000,
    "requested_amount_cents": 2_500_000,
    "monthly_payment_cents": 48_000,
}
PLAN = '[[process]]\nname = "worker:1:0"\naddress = "127.0.0.1:7010"\noperator = "bank-05"\n'


def wait_until(description: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not is_done():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)


class Webhook(ThreadingHTTPServer):
    """Records each callback's body by job ID, and answers with `status`."""

    def __init__(self) -> None:
        self.status = 200
        self.bodies: dict[str, str] = {}
        webhook = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["content-length"]))
                self.send_response(webhook.status)
                self.end_headers()
                webhook.bodies[self.headers["webhook-id"]] = body.decode()

            def log_message(self, *_: object) -> None:
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Cluster:
    """A running `bulwark up`, and the jobs that were submitted to it."""

    def __init__(self, binary: Path, directory: Path, webhook: Webhook, *options: str) -> None:
        url = f"http://127.0.0.1:{webhook.server_port}/{{bank}}"
        arguments = ["--directory", str(directory), "--banks", "3", "--callback-url", url]
        self.process = subprocess.Popen(
            [binary, "up", *arguments, *options], stdout=subprocess.PIPE
        )
        assert any(line.startswith(b"ready") for line in self.process.stdout or [])
        self.manifest = json.loads((directory / "cluster.json").read_text())
        self.binary, self.directory, self.webhook = binary, directory, webhook
        self.jobs: list[dict[str, Any]] = []

    def call_agent(
        self, bank: str, path: str, body: object = None, key: str = "", method: str = "GET"
    ) -> Any:
        entry = self.manifest["banks"][BANKS.index(bank)]
        connection = HTTPConnection(entry["url"].removeprefix("http://"))
        headers = {"Authorization": f"Bearer {entry['api_token']}", "Idempotency-Key": key}
        if body is None:
            connection.request(method, path, headers=headers)
        else:
            connection.request("POST", path, json.dumps(body), headers)
        response = connection.getresponse()
        assert response.status < 300, (path, key, response.read())
        return None if response.status == 204 else json.load(response)

    def submit_check(self, key: str, borrower: str, bank: str = "bank-00", **fields: Any) -> Any:
        request = {"borrower_id": borrower, "contributors": BANKS[1:], "application": APPLICATION}
        request = {name: value for name, value in (request | fields).items() if value is not None}
        job: dict[str, Any] = {"bank": bank, "idempotency_key": key, "request": request}
        job["document"] = self.call_agent(bank, "/v1/checks", job["request"], key)
        job |= {"callback_body": None, "is_delivered": False}
        self.jobs.append(job)
        return job

    def finish_job(self, job: Any, expected_state: str = "succeeded") -> None:
        job_id = job["document"]["job_id"]
        job["document"] = self.call_agent(job["bank"], f"/v1/checks/{job_id}?wait_ms=30000")
        assert job["document"]["state"] == expected_state, job
        wait_until("the callback is sent", lambda: job_id in self.webhook.bodies)
        job["callback_body"] = self.webhook.bodies[job_id]
        job["is_delivered"] = self.webhook.status == 200

    def send_signal(self, name_prefix: str, number: signal.Signals) -> None:
        for process in self.manifest["processes"]:
            if process["name"].startswith(name_prefix):
                os.kill(process["pid"], number)

    def run_command(self, arguments: str) -> None:
        subprocess.run([self.binary, *arguments.split()], cwd=self.directory, check=True)

    def publish_revision(self, arguments: str) -> None:
        """Runs `bulwark authority ARGUMENTS`, and installs the revision at every process."""
        self.run_command(f"authority {arguments} --directory authority")
        names = [path.parent.name for path in self.directory.glob("*/node.toml")]
        if arguments.startswith("remove-shard 1"):
            names = [name for name in names if "-1-" not in name]
        self.run_command(f"install --bundle authority/public {' '.join(names)}")
        time.sleep(4)

    def run_each_outcome(self, prefix: str) -> None:
        self.finish_job(self.submit_check(f"{prefix}-approved", f"{prefix}-no-debt"))
        self.finish_job(self.submit_check(f"{prefix}-variable", "b-variable", "bank-01"))
        self.finish_job(self.submit_check(f"{prefix}-failed", "b-overflow"), "failed")
        application = APPLICATION | {"variable_rate_amount_cents": 1_000_000}
        fields: dict[str, Any] = {"contributors": None, "application": application}
        self.finish_job(self.submit_check(f"{prefix}-all-banks", f"{prefix}-all", **fields))
        self.send_signal("bank:bank-02", signal.SIGSTOP)
        time.sleep(3)
        job = self.submit_check(f"{prefix}-incomplete", f"{prefix}-incomplete", **fields)
        self.finish_job(job)
        assert job["document"]["missing_contributors"] == ["bank-02"], job
        self.send_signal("bank:bank-02", signal.SIGCONT)
        time.sleep(1)
        self.send_signal("worker", signal.SIGSTOP)
        job = self.submit_check(f"{prefix}-expired", f"{prefix}-late", timeout_ms=1000)
        self.finish_job(job, "expired")
        self.send_signal("worker", signal.SIGCONT)
        time.sleep(3)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()


def configure_cluster(directory: Path, books: dict[str, str]) -> None:
    """Makes an operator's edits: books by relative path, budgets, and a second policy."""
    for path in directory.glob("bank-*/node.toml"):
        book = path.with_name("positions.csv")
        book.write_text(CSV_HEADER + books[path.parent.name[: len("bank-00")]])
        exported_at = time.time() - (CLOCK_OFFSET_DAYS + 1) * 86_400
        os.utime(book, (exported_at, exported_at))
        text = path.read_text().replace('"none"', '"csv"\npath = "positions.csv"')
        text = re.sub(r"max_query_count = \d+", f"max_query_count = {MAX_QUERY_COUNT}", text)
        path.write_text(re.sub(r"window_seconds = \d+", f"window_seconds = {WINDOW_SECONDS}", text))
    for path in directory.glob("*/policies/default.json"):
        policy = json.loads(path.read_text()) | {"name": "strict", "version": 3}
        policy["rules"]["max_dti_bps"] = 500
        path.with_name("strict.json").write_text(json.dumps(policy))


def run_jobs(cluster: Cluster, directory: Path) -> None:
    for borrower, query_count in QUERY_COUNTS.items():
        for index in range(query_count):
            cluster.finish_job(cluster.submit_check(f"budget {borrower} {index}", borrower))
    cluster.finish_job(cluster.submit_check("strict", "b-own", contributors=BANKS, policy="strict"))
    cluster.finish_job(cluster.submit_check('"quoted"', "b-quoted"))
    cluster.finish_job(cluster.submit_check("reference", "b-reference", reference="loan 7"))
    cluster.run_command("rotate root-secret --requests requests bank-00")
    for step in ["begin requests/bank-00.root-secret.json", "switch", "finish"]:
        cluster.publish_revision(f"rotate {step}")
    cluster.run_each_outcome("delivered")
    # An agent acknowledges its callbacks within 5 s.
    time.sleep(6)
    cluster.webhook.status = 503
    cluster.run_each_outcome("stored")

    cluster.send_signal("worker", signal.SIGSTOP)
    job = cluster.submit_check("live-in-snapshot", "b-snapshot", timeout_ms=60_000)
    for path in directory.glob("ledger-*/data/raft/snapshot.v1"):
        job_id = bytes.fromhex(job["document"]["job_id"])
        wait_until("the snapshot has the job", lambda: job_id in path.read_bytes())  # noqa: B023
    cluster.send_signal("worker", signal.SIGCONT)
    cluster.finish_job(job)
    time.sleep(3)

    # The next snapshot is 30 s after that one, so the rest is only in the logs.
    # The other replicas exclude the paused one, and it lacks the remaining entries.
    cluster.send_signal("ledger:0:4", signal.SIGSTOP)
    cluster.run_each_outcome("logged")
    job = cluster.jobs[0]
    cluster.call_agent(job["bank"], f"/v1/checks/{job['document']['job_id']}/redeliver", {})
    job["is_delivered"] = False
    cluster.send_signal("worker", signal.SIGSTOP)
    for index in range(2):
        cluster.submit_check(f"live-{index}", f"b-live-{index}", timeout_ms=60_000)


def record_answers(cluster: Cluster, query_counts: dict[str, int]) -> dict[str, Any]:
    def fetch_digest(borrower: str) -> Any:
        answer = cluster.call_agent("bank-01", "/v1/borrower-digest", {"borrower_id": borrower})
        return answer["borrower_digest"]

    return {
        "jobs": cluster.jobs,
        "jwks": cluster.call_agent("bank-00", "/.well-known/jwks.json"),
        "accounts": {bank: cluster.call_agent(bank, "/v1/account") for bank in BANKS},
        "policies": cluster.call_agent("bank-00", "/v1/policies"),
        "budgets": [
            {
                "borrower_id": borrower,
                "borrower_digest": fetch_digest(borrower),
                "used_query_count": query_count,
                "remaining_query_count": MAX_QUERY_COUNT - query_count,
            }
            for borrower, query_count in query_counts.items()
        ],
    }


def archive_cluster(binary: Path, directory: Path, archive: Path) -> None:
    """Leaves out the logs, and makes the manifest's paths relative."""
    for path in directory.glob("*/node.log"):
        path.unlink()
    manifest = directory / "cluster.json"
    text = manifest.read_text().replace(str(binary), "bulwark")
    manifest.write_text(text.replace(f"{directory.parent}/", ""))
    options = ["--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
    subprocess.run(["tar", *options, "-czf", archive, "-C", directory.parent, "."], check=True)


def apply_arguments(description: str | None) -> tuple[Path, Path]:
    """Sets the clock of child processes, and returns the binary and the output directory."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary", type=Path)
    parser.add_argument("faketime_library", help="the path of libfaketime.so.1")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    # Ledger time never decreases, so the data must be older than the clock of any machine.
    os.environ.update(
        LD_PRELOAD=arguments.faketime_library,
        FAKETIME=f"-{CLOCK_OFFSET_DAYS}d",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        NO_FAKE_STAT="1",
    )
    arguments.output_directory.mkdir(exist_ok=True)
    return arguments.binary.resolve(), arguments.output_directory


def main() -> None:
    binary, output_directory = apply_arguments(__doc__)
    workspace = Path(tempfile.mkdtemp())
    directory, webhook = workspace / "cluster", Webhook()
    Cluster(binary, directory, webhook).stop()
    configure_cluster(directory, BOOKS)
    cluster = Cluster(binary, directory, webhook)
    try:
        run_jobs(cluster, directory)
        answers = record_answers(cluster, QUERY_COUNTS)
        for name_prefix in ["ledger", "worker", "bank:bank-02"]:
            cluster.send_signal(name_prefix, signal.SIGKILL)
    finally:
        cluster.stop()
    (workspace / "plan.toml").write_text(PLAN)
    keygen = "keygen --plan plan.toml --process worker:1:0 --directory replacement"
    subprocess.run([binary, *keygen.split()], cwd=workspace, check=True)
    backup = "ledger backup --config cluster/ledger-0-0/node.toml --output backup"
    subprocess.run([binary, *backup.split()], cwd=workspace, check=True)
    (output_directory / "answers.json").write_text(json.dumps(answers, indent=1) + "\n")
    archive_cluster(binary, directory, output_directory / "cluster.tar.gz")
    shutil.rmtree(workspace)


if __name__ == "__main__":
    main()
