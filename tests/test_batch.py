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


def test_rerun_pays_nothing_while_a_running_bank_has_no_book(tmp_path: Path) -> None:
    path, book_path = tmp_path / "checks.jsonl", tmp_path / "books" / "bank-02.csv"
    request = {"borrower_id": "b-1", "application": APPLICATION, "timeout_ms": 9000}
    path.write_text(json.dumps(request | {"priority": "live"}) + "\n")
    book_path.parent.mkdir()
    book_path.write_text(
        "loan_id,borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents\n"
        "L-1,b-2,100000,0,1000\n"
    )
    with run_cluster(tmp_path / "cluster", "--positions", str(book_path.parent)) as cluster:
        bank = cluster.manifest["banks"][0]
        headers = {"Authorization": f"Bearer {bank['api_token']}"}

        def has_reported_fault() -> bool:
            status = cluster.http.get(bank["url"] + "/v1/cluster", headers=headers).json()
            (reports,) = status["agent_view"]["agent_reports"].values()
            return bool(reports["bank:bank-02"]["has_fault"])

        book_path.unlink()
        wait_until(has_reported_fault)
        command = [BINARY, "batch", str(path), "--directory", str(cluster.directory)]
        assert [subprocess.run(command, timeout=60).returncode for _ in range(2)] == [3, 3]
        account = cluster.http.get(bank["url"] + "/v1/account", headers=headers).json()
        assert account["charged_count"] == 1
