"""A process's log."""

import fcntl
import os
import subprocess
from contextlib import suppress
from pathlib import Path

import httpx
from local_cluster import run_cluster, wait_until


def test_process_serves_while_the_reader_of_its_log_stalls(tmp_path: Path) -> None:
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    with (
        run_cluster(tmp_path) as cluster,
        open(read_descriptor),
        open(write_descriptor, "w") as pipe,
    ):
        cluster.stop_process("bank:bank-00")
        entry = cluster.get_process("bank:bank-00")

        def is_ready() -> bool:
            with suppress(httpx.TransportError):
                return cluster.http.get(entry["admin_url"] + "/readyz", timeout=5).is_success
            return False

        with subprocess.Popen(entry["command"], stderr=pipe) as agent:
            try:
                wait_until(is_ready)
                assert cluster.run_checks(1, contributors=["bank-01"]) == {"succeeded": 1}
                metrics = cluster.http.get(entry["admin_url"] + "/metrics").text
                assert "bulwark_dropped_log_lines_total" in metrics
                agent.terminate()
                assert agent.wait(30) == 0
            finally:
                agent.kill()
