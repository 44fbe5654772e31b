"""Open bugs that an operator's action or a fault of one host shows."""

import json
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, KnownBugError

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
