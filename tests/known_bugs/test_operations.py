"""Open bugs that an operator's action or a fault of one host shows."""

import json
import os
import subprocess
import time
from pathlib import Path

import httpx
import pytest
from local_cluster import BINARY, KnownBugError, run_cluster

EXAMPLE_PLAN = Path(__file__).parents[2] / "deploy/plan.toml"


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="CLIENT11")
def test_concurrent_authority_commands_lose_no_revision(tmp_path: Path) -> None:
    subprocess.run([BINARY, "init", "--plan", EXAMPLE_PLAN, "--directory", tmp_path], check=True)
    topology_file = tmp_path / "authority/public/topology.json"
    first_revision = json.loads(topology_file.read_text())["revision"]
    command = [BINARY, "authority", "refresh-shares", f"--directory={tmp_path}/authority"]
    success_count = 0
    for _ in range(10):
        processes = [subprocess.Popen(command) for _ in range(2)]
        success_count += sum(process.wait() == 0 for process in processes)
    assert success_count > 0
    revision_count = json.loads(topology_file.read_text())["revision"] - first_revision
    if revision_count < success_count:
        raise KnownBugError(f"{success_count} commands succeeded, with {revision_count} revisions")


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="container-uptime-restores-budgets")
def test_restart_into_a_higher_uptime_restores_no_query(tmp_path: Path) -> None:
    wrapper = ["unshare", "--time", "--kill-child", f"--boottime={31 * 86400}"]
    if subprocess.run([*wrapper, "true"]).returncode:
        pytest.skip("a time namespace needs root with CAP_SYS_ADMIN and CAP_SYS_TIME")
    with run_cluster(tmp_path, "--query-budget", "1") as cluster:

        def run_check() -> list[str]:
            return list(cluster.run_checks(1, borrower_id="b-1", contributors=["bank-01"]))

        assert run_check() + run_check() == ["succeeded", "contributor_failed"]
        cluster.restart_process("bank:bank-01", *wrapper)
        if "succeeded" in run_check():
            raise KnownBugError("the restart has restored an exhausted budget")


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="HANG4")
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
                cluster.http.get(url, headers=headers, timeout=5)
            except httpx.ReadTimeout as error:
                raise KnownBugError("the agent answers no read within 5 s") from error
            finally:
                cluster.kill_processes("bank:bank-01")
