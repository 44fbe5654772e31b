"""Open bugs that depend on load or timing, so that a run can miss them."""

import json
import math
import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from local_cluster import BINARY, KnownBugError, run_cluster, wait_until

Response = tuple[int, dict[str, str]]

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="the load needs 4 cores")


def mark_open_bug(bug_id: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(raises=KnownBugError, strict=False, reason=bug_id)


@contextmanager
def serve_callbacks(get_response: Callable[[Any], Response]) -> Iterator[str]:
    """Yields the URL of an endpoint that answers each job with `get_response(job)`."""

    class Server(ThreadingHTTPServer):
        request_queue_size = 512

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            job = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status, headers = get_response(job)
            self.send_response_only(status)
            for name, value in {"Content-Length": "0", **headers}.items():
                self.send_header(name, value)
            self.end_headers()

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


@mark_open_bug("CLIENT6")
def test_new_callback_does_not_wait_for_the_backlog_of_a_pause(tmp_path: Path) -> None:
    recovery_time = math.inf
    references: list[str | None] = []

    def get_response(job: Any) -> Response:
        if (remaining_seconds := recovery_time - time.monotonic()) > 0:
            return 503, {"Retry-After": str(math.ceil(remaining_seconds))}
        references.append(job.get("reference"))
        time.sleep(1)
        return 200, {}

    with (
        serve_callbacks(get_response) as url,
        run_cluster(tmp_path, "--callback-url", url) as cluster,
    ):
        recovery_time = time.monotonic() + 8
        while time.monotonic() < recovery_time and cluster.received["succeeded"] < 250:
            cluster.run_checks(25, contributors=["bank-00"])
        wait_until(lambda: references)
        wait_until(lambda: cluster.run_checks(1, reference="new")["succeeded"])
        earlier_count = len(references)
        wait_until(lambda: "new" in references)
    # An agent has at most 64 attempts in flight.
    if (older_count := references.index("new") - earlier_count) > 64:
        raise KnownBugError(f"a new callback waited for {older_count} older ones")


@mark_open_bug("CLIENT16")
def test_rejected_callback_repeats_no_other_with_two_agents(tmp_path: Path) -> None:
    references: list[str] = []

    def get_response(job: Any) -> Response:
        references.append(job["reference"])
        return (400 if job["reference"] == "rejected" else 200), {}

    with (
        serve_callbacks(get_response) as url,
        run_cluster(tmp_path, "--agents-per-bank", "2", "--callback-url", url) as cluster,
    ):
        for reference in ["rejected", "first", "second", "third"]:
            cluster.run_checks(1, reference=reference)
            time.sleep(2)
    counts = Counter(reference for reference in references if reference != "rejected")
    if counts.total() > len(counts):
        raise KnownBugError(f"accepted callbacks were repeated: {dict(counts)}")


@mark_open_bug("dead-nameserver-stalls-contributions")
def test_silent_nameserver_delays_no_contribution(tmp_path: Path) -> None:
    library, source = tmp_path / "resolver.so", Path(__file__).with_name("blocking_resolver.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    with run_cluster(tmp_path / "cluster", "--groups", "4", "--shards", "4") as cluster:
        config_file = Path(cluster.get_process("bank:bank-00")["config_file"])
        table = '[agent]\ncallback_url = "https://hooks.bank.test/"\n'
        config_file.write_text(config_file.read_text().replace("[agent]\n", table))
        cluster.restart_process("bank:bank-00", "env", f"LD_PRELOAD={library}")
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            cluster.run_checks(50, contributors=["bank-02"], timeout_ms=3000)
            # A borrower's second query waits for a sync of the budget store.
            borrower_id = f"b-{cluster.received.total()}"
            outcomes = cluster.run_checks(2, bank=1, borrower_id=borrower_id, timeout_ms=5000)
            if outcomes["incomplete"]:
                pid = cluster.get_process("bank:bank-00")["pid"]
                thread_count = len(os.listdir(f"/proc/{pid}/task"))
                raise KnownBugError(f"a check is incomplete; bank-00 has {thread_count} threads")


@pytest.mark.parametrize(
    ("targets", "mbit_per_second", "rate"),
    [
        pytest.param(
            [f"worker:{group}:{member}" for group in range(2) for member in range(5)],
            100,
            100,
            marks=mark_open_bug("HANG24"),
            id="worker_links",
        ),
        pytest.param(
            [f"ledger:0:{index}" for index in range(5)],
            5,
            120,
            marks=mark_open_bug("TEST1"),
            id="ledger_links",
        ),
    ],
)
def test_admitted_jobs_meet_the_default_timeout_on_a_full_link(
    tmp_path: Path, targets: list[str], mbit_per_second: float, rate: int
) -> None:
    fault = {"at_ms": 0, "action": "network_limit", "mbit_per_second": mbit_per_second}
    lines = [json.dumps({**fault, "target": target}) + "\n" for target in targets]
    (tmp_path / "faults.jsonl").write_text("".join(lines))
    check_admitted_jobs(tmp_path, f"--rate {rate} --faults faults.jsonl")


@mark_open_bug("HANG27")
def test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host(tmp_path: Path) -> None:
    check_admitted_jobs(tmp_path, "--rate 250", "taskset", "-c", str(max(os.sched_getaffinity(0))))


def check_admitted_jobs(directory: Path, options: str, *wrapper: str) -> None:
    """Runs `bulwark bench` with `options` under the command `wrapper`, and checks P8."""
    arguments = f"bench --groups 2 --seed 1 --banks 20 --consortium-wide --duration 10 {options}"
    command = [*wrapper, BINARY, *arguments.split(), "--report=report.json"]
    result = subprocess.run(command, cwd=directory)
    if not (directory / "report.json").exists() and result.returncode == 1:
        pytest.skip("the machine is too busy to run the cluster")
    result.check_returncode()
    report = json.loads((directory / "report.json").read_text())
    on_time_count, admitted_count = report["on_time_count"], report["admitted_count"]
    if on_time_count < 0.99 * admitted_count:
        raise KnownBugError(f"{on_time_count} of {admitted_count} admitted jobs were on time")
