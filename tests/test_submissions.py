"""Submissions while a bank is slow or a shard is down."""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import httpx
import pytest
from local_cluster import APPLICATION, KnownBugError, pause_process, run_cluster, wait_until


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


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="STALL13")
def test_saved_job_is_complete_after_the_loss_of_its_group_and_of_an_agent(tmp_path: Path) -> None:
    with run_cluster(tmp_path, "--groups", "1") as cluster:
        assert cluster.run_checks(1) == {"succeeded": 1}
        bank, workers = cluster.manifest["banks"][0], [f"worker:0:{index}" for index in range(5)]
        url = bank["url"] + "/v1/checks"
        headers = {"Authorization": f"Bearer {bank['api_token']}", "Idempotency-Key": "key"}
        body = {"borrower_id": "b-1", "application": APPLICATION, "timeout_ms": 10_000}
        for name in workers:
            os.kill(cluster.get_process(name)["pid"], signal.SIGSTOP)
        response = cluster.http.post(url, headers=headers, json=body)
        cluster.kill_processes("bank:bank-01", *workers)
        if response.status_code != 202:
            pytest.skip("the leader has noticed the pause before the check")
        time.sleep(0.5)
        cluster.start_processes(*workers)
        job_url = f"{url}/{response.json()['job_id']}?wait_ms=30000"
        job = cluster.http.get(job_url, headers=headers).raise_for_status().json()
        if not (job.get("verdict") or {}).get("complete"):
            raise KnownBugError(f"the job is {job['state']}, without {job['missing_contributors']}")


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
