"""A power loss of all processes, which drops each unsynced write, creation and rename."""

import os
import re
import select
import shutil
import signal
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import httpx
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, Cluster, run_cluster, wait_until


class DurableState:
    """Reads what `power_loss.c` has recorded in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def _get_state_path(self, path: Path) -> Path:
        return self.directory / f"state-{path.stat().st_ino}"

    def list_entries(self, directory: Path) -> dict[str, tuple[int, bool]]:
        """Returns the inode of each synced entry, and whether it is a directory."""
        path = self._get_state_path(directory)
        lines = path.read_text().splitlines() if path.exists() else []
        fields = (line.split(" ", 2) for line in lines)
        return {
            name: (int(inode), kind == "1")
            for inode, kind, name in fields
            if name not in (".", "..")
        }

    def restore_directory(self, directory: Path) -> None:
        entries = self.list_entries(directory)
        for path in directory.iterdir():
            if entries.get(path.name) != (path.stat().st_ino, path.is_dir()):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        for name, (inode, is_directory) in entries.items():
            path, link = directory / name, self.directory / f"inode-{inode}"
            if is_directory:
                path.mkdir(exist_ok=True)
                self.restore_directory(path)
            # A file without a link was removed during the sync of its directory.
            elif link.exists():
                if not path.exists():
                    path.hardlink_to(link)
                self._restore_file(path)

    def _restore_file(self, path: Path) -> None:
        state_path = self._get_state_path(path)
        os.truncate(path, 0)
        if state_path.exists():
            os.truncate(path, state_path.stat().st_size)
            if state_path.stat().st_blocks > 0:
                path.write_bytes(state_path.read_bytes())


def read_admin_page(cluster: Cluster, process: Any, path: str) -> str:
    """Returns an empty string unless the request succeeds."""
    with suppress(httpx.HTTPError):
        return cluster.http.get(process["admin_url"] + path).raise_for_status().text or "ok"
    return ""


def read_ledger_indexes(cluster: Cluster, name: str) -> list[float]:
    replicas = (entry for entry in cluster.manifest["processes"] if "ledger" in entry["name"])
    pages = "\n".join(read_admin_page(cluster, replica, "/metrics") for replica in replicas)
    pattern = rf"^bulwark_ledger_{name}_index\S* (\S+)$"
    return [float(value) for value in re.findall(pattern, pages, re.MULTILINE)]


def cut_power(cluster: Cluster, state: DurableState) -> None:
    """Kills all processes, drops the unsynced changes of their data, and restarts them."""
    processes = cluster.manifest["processes"]
    with ExitStack() as stack:
        pidfds = [stack.enter_context(open(os.pidfd_open(entry["pid"]))) for entry in processes]
        for entry in processes:
            os.kill(entry["pid"], signal.SIGKILL)
        assert all(select.select([pidfd], [], [], TIMEOUT_SECONDS)[0] for pidfd in pidfds)
    for entry in processes:
        directory = Path(entry["data_directory"])
        for path in (directory, *directory.parents):
            if path.is_relative_to(cluster.directory):
                assert path.name in state.list_entries(path.parent), f"{path} is not durable"
        state.restore_directory(directory)
    cluster.start_processes(*(entry["name"] for entry in processes))

    def list_unready_names() -> list[str]:
        return [p["name"] for p in processes if not read_admin_page(cluster, p, "/readyz")]

    wait_until(lambda: not list_unready_names(), list_unready_names)


def record_syncs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> DurableState:
    """Loads `power_loss.c` into every later process."""
    library, source = tmp_path / "power_loss.so", Path(__file__).with_name("power_loss.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    state = DurableState(tmp_path / "durable")
    state.directory.mkdir()
    monkeypatch.setenv("DURABLE_DIRECTORY", str(state.directory))
    monkeypatch.setenv("LD_PRELOAD", str(library))
    return state


def test_power_loss_keeps_jobs_holds_budgets_and_keys(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    state = record_syncs(tmp_path, monkeypatch)
    with run_cluster(tmp_path / "cluster", "--groups", "1", "--query-budget", "1") as cluster:
        bank = cluster.manifest["banks"][0]
        headers = {"Authorization": f"Bearer {bank['api_token']}"}

        def read_documents() -> list[object]:
            paths = ["/v1/checks", "/v1/holds", "/v1/account", "/.well-known/jwks.json"]
            responses = (cluster.http.get(bank["url"] + path, headers=headers) for path in paths)
            return [response.raise_for_status().json() for response in responses]

        assert cluster.run_checks(5) == {"succeeded": 5}
        hold = {"id": "loan-1", "ttl_seconds": 3600}
        assert cluster.run_checks(1, borrower_id="b-1", hold=hold) == {"succeeded": 1}
        expected_documents = read_documents()
        applied_index = max(read_ledger_indexes(cluster, "applied"))

        cut_power(cluster, state)
        assert read_documents() == expected_documents
        # A boot soon takes a snapshot, after which only the terminal store has the jobs.
        wait_until(lambda: min(read_ledger_indexes(cluster, "snapshot")) > applied_index)
        cut_power(cluster, state)
        assert read_documents() == expected_documents
        assert cluster.run_checks(1, borrower_id="b-1") == {"contributor_failed": 1}
        assert cluster.run_checks(1) == {"succeeded": 1}


def test_damage_to_the_last_answered_frame_loses_no_line_after_a_power_loss(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    state = record_syncs(tmp_path, monkeypatch)
    with run_cluster(tmp_path / "cluster", "--groups", "1") as cluster:
        agent = next(p for p in cluster.manifest["processes"] if p["name"] == "bank:bank-01")
        assert cluster.run_checks(1, contributors=["bank-01"]) == {"succeeded": 1}
        with open(os.pidfd_open(agent["pid"])) as pidfd:
            os.kill(agent["pid"], signal.SIGKILL)
            assert select.select([pidfd], [], [], TIMEOUT_SECONDS)[0]
        directory = Path(agent["data_directory"])
        state.restore_directory(directory)
        segment = max(directory.glob("journal/*.open"))
        content = segment.read_bytes().rstrip(b"\0")
        command = [BINARY, "journal", "export", str(directory)]
        expected_lines = subprocess.run(command, capture_output=True, check=True).stdout
        assert expected_lines.count(b'"contributed"') == 1
        os.truncate(segment, len(content) - 1)
        assert subprocess.run(command, capture_output=True, check=True).stdout == expected_lines
