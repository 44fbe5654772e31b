"""P8 on real processes at the default timeout. No other test may run at the same time."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, KnownBugError

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="the load needs 4 cores")


WORKERS = [f"worker:{group}:{member}" for group in range(2) for member in range(5)]
REPLICAS = [f"ledger:0:{index}" for index in range(5)]


@pytest.mark.parametrize(
    "fault",
    [{"action": "kill"}, {"action": "network_limit", "mbit_per_second": 10}],
    ids=["dead", "slow"],
)
def test_offered_jobs_are_on_time_with_a_faulty_member_in_each_group(
    tmp_path: Path, fault: dict[str, object]
) -> None:
    faults = [{**fault, "at_ms": 2000, "target": name} for name in ["worker:0:0", "worker:1:3"]]
    report = run_bench(tmp_path, 20, faults)
    assert report["on_time_count"] >= 0.99 * report["offered_count"] > 0


@pytest.mark.xfail(
    raises=KnownBugError, strict=False, reason="journal/bugs/full-ledger-links-expire-checks.md"
)
def test_admitted_jobs_meet_the_default_timeout_on_full_ledger_links(tmp_path: Path) -> None:
    report = run_bench(tmp_path, 120, build_link_limits(REPLICAS, 5))
    assert report["overloaded_count"] > 0
    check_admitted_jobs(report, 200)


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="HANG24")
def test_admitted_jobs_meet_the_default_timeout_on_full_worker_links(tmp_path: Path) -> None:
    check_admitted_jobs(run_bench(tmp_path, 100, build_link_limits(WORKERS, 100)), 100)


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="HANG27")
def test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host(tmp_path: Path) -> None:
    report = run_bench(tmp_path, 250, [], "taskset", "-c", str(max(os.sched_getaffinity(0))))
    check_admitted_jobs(report, 50)


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="LOAD3")
def test_starved_agent_causes_no_refusal(tmp_path: Path) -> None:
    pause = {"action": "pause", "target": "bank:bank-19", "duration_ms": 2200}
    check_refusals(run_bench(tmp_path, 100, [{**pause, "at_ms": 2500 * n} for n in range(4)]), 0.1)


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="LOAD10")
def test_idle_shard_admits_checks_with_a_short_timeout(tmp_path: Path) -> None:
    check_refusals(run_bench(tmp_path, 2, [], options="--groups 6 --timeout-ms 250"), 0)


def check_refusals(report: dict[str, int], max_fraction: float) -> None:
    if report["overloaded_count"] > max_fraction * report["offered_count"]:
        raise KnownBugError(f"{report['overloaded_count']} of {report['offered_count']} got 429")


def build_link_limits(targets: list[str], mbit_per_second: float) -> list[dict[str, object]]:
    fault = {"at_ms": 0, "action": "network_limit", "mbit_per_second": mbit_per_second}
    return [{**fault, "target": target} for target in targets]


def check_admitted_jobs(report: dict[str, int], min_count: int) -> None:
    """Requires P8 for over `min_count` jobs. No known bug leaves under 90% on time."""
    on_time_count, admitted_count = report["on_time_count"], report["admitted_count"]
    assert 0.99 * admitted_count > min_count
    assert on_time_count >= 0.9 * admitted_count
    if on_time_count < 0.99 * admitted_count:
        raise KnownBugError(f"{on_time_count} of {admitted_count} admitted jobs were on time")


def run_bench(
    directory: Path,
    rate: int,
    faults: list[dict[str, object]],
    *wrapper: str,
    options: str = "--groups 2",
) -> dict[str, int]:
    """Runs `bulwark bench` under the command `wrapper`, and returns the counts of its report."""
    (directory / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    arguments = f"bench {options} --seed 1 --banks 20 --consortium-wide --duration 10 --rate {rate}"
    command = [
        *wrapper,
        BINARY,
        *arguments.split(),
        "--faults=faults.jsonl",
        "--report=report.json",
    ]
    subprocess.run(command, cwd=directory, check=True)
    report = json.loads((directory / "report.json").read_text())
    return {name: value for name, value in report.items() if name.endswith("_count")}
