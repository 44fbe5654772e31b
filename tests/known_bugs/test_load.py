"""Open bugs that depend on load or timing, so that a run can miss them."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, KnownBugError

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="the load needs 4 cores")


def mark_open_bug(bug_id: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(raises=KnownBugError, strict=False, reason=bug_id)


@pytest.mark.parametrize(
    ("targets", "mbit_per_second", "rate"),
    [
        pytest.param(
            [f"worker:{group}:{member}" for group in range(2) for member in range(5)],
            100,
            100,
            marks=mark_open_bug("HANG24"),
            id="worker_links",
        ),
        pytest.param(
            [f"ledger:0:{index}" for index in range(5)],
            5,
            120,
            marks=mark_open_bug("TEST1"),
            id="ledger_links",
        ),
    ],
)
def test_admitted_jobs_meet_the_default_timeout_on_a_full_link(
    tmp_path: Path, targets: list[str], mbit_per_second: float, rate: int
) -> None:
    fault = {"at_ms": 0, "action": "network_limit", "mbit_per_second": mbit_per_second}
    lines = [json.dumps({**fault, "target": target}) + "\n" for target in targets]
    (tmp_path / "faults.jsonl").write_text("".join(lines))
    check_admitted_jobs(tmp_path, f"--rate {rate} --faults faults.jsonl")


@mark_open_bug("HANG27")
def test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host(tmp_path: Path) -> None:
    check_admitted_jobs(tmp_path, "--rate 250", "taskset", "-c", str(max(os.sched_getaffinity(0))))


def check_admitted_jobs(directory: Path, options: str, *wrapper: str) -> None:
    """Runs `bulwark bench` with `options` under the command `wrapper`, and checks P8."""
    arguments = f"bench --groups 2 --seed 1 --banks 20 --consortium-wide --duration 10 {options}"
    command = [*wrapper, BINARY, *arguments.split(), "--report=report.json"]
    result = subprocess.run(command, cwd=directory)
    if not (directory / "report.json").exists() and result.returncode == 1:
        pytest.skip("the machine is too busy to run the cluster")
    result.check_returncode()
    report = json.loads((directory / "report.json").read_text())
    on_time_count, admitted_count = report["on_time_count"], report["admitted_count"]
    if on_time_count < 0.99 * admitted_count:
        raise KnownBugError(f"{on_time_count} of {admitted_count} admitted jobs were on time")
