"""Cells whose jobs are at risk only at the fault's start, which a longer run would dilute.

Like the matrix, they need root and idle cores.
"""

import os
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "scripts/test-fault-matrix"

pytestmark = pytest.mark.skipif(
    "BULWARK_FAULT_MATRIX" not in os.environ, reason="needs root and BULWARK_FAULT_MATRIX=1"
)


def test_admitted_jobs_are_on_time_when_the_leader_becomes_unreachable() -> None:
    command: list[str | Path] = [SCRIPT, "--duration=10", "leader.inbound"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
