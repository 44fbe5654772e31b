"""An agent's query budget and audit log under faults of its host."""

import os
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import run_cluster, wait_until


def test_restart_into_a_higher_uptime_restores_no_query(tmp_path: Path) -> None:
    wrapper = ["unshare", "--time", "--kill-child", f"--boottime={31 * 86400}"]
    if subprocess.run([*wrapper, "true"]).returncode:
        pytest.skip("a time namespace needs root with CAP_SYS_ADMIN and CAP_SYS_TIME")
    with run_cluster(tmp_path, "--query-budget", "1") as cluster:

        def run_check() -> list[str]:
            return list(cluster.run_checks(1, borrower_id="b-1", contributors=["bank-01"]))

        assert run_check() + run_check() == ["succeeded", "contributor_failed"]
        cluster.restart_process("bank:bank-01", *wrapper)
        assert run_check() == ["contributor_failed"]


def test_blocked_audit_write_does_not_block_the_api(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        directory = Path(cluster.get_process("bank:bank-01")["data_directory"], "audit")
        directory.mkdir(exist_ok=True)
        # A write to a full pipe blocks, as one to a stalled disk does.
        os.mkfifo(path := directory / time.strftime("%F.jsonl", time.gmtime()))
        with open(os.open(path, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as pipe:
            pipe.write(bytes(2**20))
            bank = cluster.manifest["banks"][1]
            url, headers = (
                bank["url"] + "/v1/account",
                {"Authorization": f"Bearer {bank['api_token']}"},
            )
            cluster.http.get(url, headers=headers).raise_for_status()
            cluster.run_checks(10, contributors=["bank-01"], timeout_ms=2000)
            try:
                cluster.http.get(url, headers=headers, timeout=5).raise_for_status()
            finally:
                cluster.kill_processes("bank:bank-01")


def test_blocked_budget_write_does_not_block_the_api(tmp_path: Path) -> None:
    library, source = tmp_path / "journal.so", Path(__file__).with_name("blocking_journal.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    with run_cluster(tmp_path / "cluster") as cluster:
        environment = [f"LD_PRELOAD={library}", f"STALL_FILE={tmp_path / 'stall'}"]
        cluster.restart_process("bank:bank-01", "env", *environment)
        bank = cluster.manifest["banks"][1]
        url, headers = bank["url"] + "/v1/account", {"Authorization": f"Bearer {bank['api_token']}"}
        cluster.http.get(url, headers=headers).raise_for_status()
        readiness_url = cluster.get_process("bank:bank-01")["admin_url"] + "/readyz"
        (tmp_path / "stall").touch()

        # The journal's buffer is full after about 64 charges.
        def has_stalled() -> bool:
            cluster.run_checks(20, contributors=["bank-01"], timeout_ms=3000)
            cluster.http.get(url, headers=headers, timeout=5).raise_for_status()
            return "query budget: its disk" in cluster.http.get(readiness_url, timeout=5).text

        try:
            wait_until(has_stalled)
        finally:
            cluster.kill_processes("bank:bank-01")
