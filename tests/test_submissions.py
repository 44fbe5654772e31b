"""Submissions while a bank is slow or a shard is down."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import httpx
from local_cluster import APPLICATION, pause_process, run_cluster, wait_until


def test_repeat_gets_its_own_time_for_a_slow_bank(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster, ThreadPoolExecutor(2) as executor:

        def run_check() -> list[str]:
            outcomes = cluster.run_checks(1, key="key", contributors=["bank-01"], timeout_ms=9000)
            return list(outcomes)

        # The bank has 6 s for each request.
        with pause_process(cluster.get_process("bank:bank-01")["pid"]):
            executor.submit(run_check)
            time.sleep(5)
            repeat = executor.submit(run_check)
            time.sleep(3)
        assert repeat.result() == ["succeeded"]


def test_agent_that_starts_during_an_outage_counts_its_refusals(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        cluster.kill_processes("ledger:0:0", "ledger:0:1", "ledger:0:2")
        cluster.stop_process("bank:bank-00")
        cluster.start_processes("bank:bank-00")
        bank, agent = cluster.manifest["banks"][0], cluster.get_process("bank:bank-00")
        headers = {"Authorization": f"Bearer {bank['api_token']}", "Idempotency-Key": "key"}
        body = {"borrower_id": "b-1", "application": APPLICATION}

        def submit_check() -> int | None:
            with suppress(httpx.ConnectError):
                url = bank["url"] + "/v1/checks"
                return cluster.http.post(url, headers=headers, json=body).status_code
            return None

        assert wait_until(submit_check) == 503
        metrics = cluster.http.get(agent["admin_url"] + "/metrics").text
        assert re.search(r'submissions_total\{outcome="unknown"\} 1$', metrics, re.MULTILINE)
