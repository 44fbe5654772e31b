"""Callbacks under load, while the endpoint or its nameserver fails."""

import json
import math
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from local_cluster import pause_process, run_cluster, wait_until

Response = tuple[int, dict[str, str]]

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="the load needs 4 cores")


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
    older_count = references.index("new") - earlier_count
    assert older_count <= 64, f"a new callback waited for {older_count} older ones"


def test_silent_nameserver_blocks_no_thread_for_each_attempt(tmp_path: Path) -> None:
    library, source = tmp_path / "resolver.so", Path(__file__).with_name("blocking_resolver.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    with run_cluster(tmp_path / "cluster") as cluster:
        config_file = Path(cluster.get_process("bank:bank-00")["config_file"])
        table = '[agent]\ncallback_url = "https://hooks.bank.test/"\n'
        config_file.write_text(config_file.read_text().replace("[agent]\n", table))
        cluster.restart_process("bank:bank-00", "env", f"LD_PRELOAD={library}")
        task_directory = f"/proc/{cluster.get_process('bank:bank-00')['pid']}/task"
        cluster.run_checks(1, contributors=["bank-02"])
        initial_count = len(os.listdir(task_directory))
        for _ in range(40):
            wait_until(lambda: cluster.run_checks(1, contributors=["bank-02"])["succeeded"])
        # With a thread for each attempt, the pool that syncs contributions would fill up.
        assert len(os.listdir(task_directory)) - initial_count < 20


def test_sibling_delivers_while_the_holders_disk_hangs(tmp_path: Path) -> None:
    library, source = tmp_path / "sync.so", Path(__file__).with_name("blocking_sync.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    job_ids: list[str] = []

    def get_response(job: Any) -> Response:
        job_ids.append(job["job_id"])
        return 200, {}

    options = ["--agents-per-bank", "2", "--callback-url"]
    with (
        serve_callbacks(get_response) as url,
        run_cluster(tmp_path / "cluster", *options, url) as cluster,
    ):
        # The first agent holds the lease, since it has delivered while its sibling was stopped.
        environment = [f"LD_PRELOAD={library}", f"STALL_FILE={tmp_path / 'stall'}"]
        cluster.restart_process("bank:bank-00", "env", *environment, "STALL_PATTERN=seen-entry")
        bank = cluster.manifest["banks"][0]
        with pause_process(cluster.get_process("bank:bank-00:1")["pid"]):
            cluster.run_checks(1, contributors=["bank-01"])
            wait_until(lambda: job_ids)
        faulty_url, bank["url"] = bank["urls"]
        (tmp_path / "stall").touch()
        try:
            assert cluster.run_checks(3, contributors=["bank-01"]) == {"succeeded": 3}
            wait_until(lambda: len(set(job_ids)) == 4, lambda: job_ids)
            headers = {"Authorization": f"Bearer {bank['api_token']}"}
            job_url = f"{faulty_url}/v1/checks/{job_ids[-1]}"
            assert cluster.http.get(job_url, headers=headers).status_code == 503
            readiness_url = cluster.get_process("bank:bank-00")["admin_url"] + "/readyz"
            wait_until(lambda: "seen entries" in cluster.http.get(readiness_url).text)
        finally:
            (tmp_path / "stall").unlink()
        wait_until(lambda: cluster.http.get(readiness_url).is_success)
        assert cluster.http.get(job_url, headers=headers).is_success
