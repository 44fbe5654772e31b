"""An agent's query budget and audit log under faults of its host."""

import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, run_cluster, wait_until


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


def test_blocked_journal_write_does_not_block_the_api(tmp_path: Path) -> None:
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

        def has_stalled() -> bool:
            cluster.run_checks(20, contributors=["bank-01"], timeout_ms=3000)
            cluster.http.get(url, headers=headers, timeout=5).raise_for_status()
            return "journal: its disk" in cluster.http.get(readiness_url, timeout=5).text

        try:
            wait_until(has_stalled)
        finally:
            cluster.kill_processes("bank:bank-01")


def test_unreadable_block_of_a_segment_counts_as_damage(tmp_path: Path) -> None:
    library, source = tmp_path / "blocks.so", Path(__file__).with_name("unreadable_blocks.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)

    def build_wrapper(start_kib: int, end_kib: int) -> list[str]:
        bad_bytes = [f"FIRST_BAD_BYTE={start_kib << 10}", f"LAST_BAD_BYTE={(end_kib << 10) - 1}"]
        return ["env", f"LD_PRELOAD={library}", *bad_bytes]

    with run_cluster(tmp_path / "cluster", "--groups", "1", "--query-budget", "2") as cluster:
        agent = cluster.get_process("bank:bank-01")

        def run_check() -> list[str]:
            return list(cluster.run_checks(1, borrower_id="b-1", contributors=["bank-01"]))

        def export_lines(start_kib: int, end_kib: int) -> tuple[int, int]:
            command = [BINARY, "journal", "export", agent["data_directory"]]
            result = subprocess.run(
                [*build_wrapper(start_kib, end_kib), *command], capture_output=True, check=False
            )
            return result.returncode, result.stdout.count(b'"contributed"')

        assert run_check() == ["succeeded"]
        cluster.kill_processes("bank:bank-01")
        # The slots start at 4 KiB, and the frames at 2,052 KiB.
        assert export_lines(4, 2052) == (0, 1)
        assert export_lines(2052, 2056)[1] == 1
        assert export_lines(4, 2056) == (1, 0)
        agent["command"] = [*build_wrapper(4, 8), *agent["command"]]
        cluster.start_processes("bank:bank-01")
        wait_until(lambda: run_check() == ["succeeded"])
        assert run_check() == ["contributor_failed"]
