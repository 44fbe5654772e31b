"""Cells that show an open bug. Like the matrix, they need root and idle cores."""

import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import KnownBugError

SCRIPT = Path(__file__).parents[2] / "scripts/test-fault-matrix"

pytestmark = pytest.mark.skipif(
    "BULWARK_FAULT_MATRIX" not in os.environ, reason="needs root and BULWARK_FAULT_MATRIX=1"
)


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="unreachable-leader-expires-jobs")
def test_admitted_jobs_are_on_time_when_the_leader_becomes_unreachable() -> None:
    command: list[str | Path] = [SCRIPT, "--duration=10", "leader.inbound"]
    result = subprocess.run(command, capture_output=True, text=True)
    if "\n    admitted: " in result.stdout:
        raise KnownBugError(result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr
