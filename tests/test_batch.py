"""`bulwark batch` while a bank is down."""

import json
import subprocess
from pathlib import Path

from local_cluster import APPLICATION, BINARY, run_cluster, wait_until


def test_rerun_pays_again_only_once_the_missing_bank_is_back(tmp_path: Path) -> None:
    request = {"application": APPLICATION, "timeout_ms": 9000, "priority": "live"}
    rows: list[dict[str, object]] = [
        {"borrower_id": "b-1"},
        {"borrower_id": "b-2", "contributors": ["bank-02"]},
    ]
    path = tmp_path / "checks.jsonl"
    path.write_text("".join(json.dumps(request | row) + "\n" for row in rows))
    with run_cluster(tmp_path / "cluster") as cluster:
        bank = cluster.manifest["banks"][0]
        headers = {"Authorization": f"Bearer {bank['api_token']}"}

        def run_batch() -> tuple[int, int]:
            command = [BINARY, "batch", str(path), "--directory", str(cluster.directory)]
            status = subprocess.run(command, timeout=60).returncode
            account = cluster.http.get(bank["url"] + "/v1/account", headers=headers).json()
            return status, account["charged_count"]

        cluster.stop_process("bank:bank-02")
        assert [run_batch(), run_batch()] == [(3, 1), (3, 1)]
        cluster.start_processes("bank:bank-02")
        wait_until(lambda: run_batch()[0] == 0)
        assert run_batch()[1] >= 3
