"""The alerting rules under promtool, and the metrics that they read on a real cluster."""

import re
import subprocess
import sys
from pathlib import Path
from typing import Any

import httpx
import pytest
import yaml
from local_cluster import Cluster, run_cluster, wait_until

PROMTOOL = Path(sys.prefix) / "bin" / "promtool"
RULES_FILE = Path(__file__).parents[1] / "deploy" / "alerts.yml"
RULES = yaml.safe_load(RULES_FILE.read_text())["groups"][0]["rules"]
# For each alert: a series, its values in each minute on a healthy process, and on a faulty one.
SERIES = {
    "BulwarkProcessDown": ('up{job="bulwark"}', "1x20", "0x20"),
    "BulwarkNotReady": ("bulwark_is_ready", "1x20", "0x20"),
    "BulwarkShardDown": ('bulwark_agent_is_shard_down{shard="0"}', "0x20", "1x20"),
    "BulwarkReplicaAbsent": ("bulwark_ledger_absent_replicas", "0x20", "1x20"),
    "BulwarkReplicaExcluded": ("bulwark_ledger_has_excluded_replica", "0x20", "1x20"),
    "BulwarkArchiveLags": ("bulwark_archive_lag_seconds", "0.3x17 5 0.3x1", "0.3x10 60+60x9"),
    "BulwarkJobsExpire": (
        'bulwark_ledger_terminal_jobs_total{state="expired"}',
        "7x16 _ 7x2",
        "0x17 1x2",
    ),
    "BulwarkOverload": (
        'bulwark_agent_submissions_total{outcome="overloaded"}',
        "7x17 0x2",
        "0x17 1x2",
    ),
    "BulwarkSubmissionsFail": (
        'bulwark_agent_submissions_total{outcome="unknown"}',
        "7x17 0x2",
        "0x17 1x2",
    ),
    "BulwarkChecksIncomplete": (
        "bulwark_agent_incomplete_submissions_total",
        "7x17 0x2",
        "0x17 1x2",
    ),
    "BulwarkUnusablePosition": (
        "bulwark_agent_unusable_contributions_total",
        "7x17 0x2",
        "0x17 1x2",
    ),
    "BulwarkChangeMissed": (
        "bulwark_agent_postgresql_snapshot_mismatches_total",
        "7x17 0x2",
        "0x17 1x2",
    ),
    "BulwarkUnattributedLoans": ("bulwark_agent_book_unattributed_loans", "0x20", "1x20"),
    "BulwarkCallbacksPending": (
        "bulwark_ledger_pending_callbacks",
        "3 9 4 0 8 3 9 4 0 8 3 9 4 2 8 3 9 4 5 8 9",
        "0+5x20",
    ),
    "BulwarkMemberDown": ("bulwark_worker_live_members", "5x20", "4x20"),
    "BulwarkStockLow": ("bulwark_worker_stock_blocks", "60000x17 0x2", "60x20"),
    "BulwarkListenerFull": ("bulwark_evicted_connections_total", "7x17 0x2", "0x17 1x2"),
    "BulwarkCertificateExpires": (
        'bulwark_certificate_expiry_timestamp_seconds{certificate="node"}',
        f"{61 * 86400}x20",
        f"{59 * 86400}x20",
    ),
    "BulwarkKeyRefreshPending": ("bulwark_worker_is_key_refresh_pending", "0x17 1x2", "1x20"),
    "BulwarkHandshakesFail": ("bulwark_transport_failed_handshakes_total", "0x17 1x2", "0+1x20"),
    "BulwarkRecordRefused": ("bulwark_refused_records_total", "0x17 1x2", "0+1x20"),
}
SUCCEEDED = 'bulwark_ledger_terminal_jobs_total{state="succeeded"}'


@pytest.mark.parametrize("rule", RULES, ids=lambda rule: rule["alert"])
def test_each_alert_fires_only_for_the_faulty_process(rule: dict[str, Any], tmp_path: Path) -> None:
    series, healthy_values, faulty_values = SERIES[rule["alert"]]
    labels = dict(re.findall(r'(\w+)="(\w+)"', series))
    inputs = []
    for instance, values in [("healthy", healthy_values), ("faulty", faulty_values)]:
        selector = ",".join(f'{k}="{v}"' for k, v in {**labels, "instance": instance}.items())
        inputs.append({"series": f"{series.split('{')[0]}{{{selector}}}", "values": values})
        for name in ["bulwark_worker_has_key", "bulwark_worker_is_coordinator"]:
            inputs.append({"series": f"{name}{{{selector}}}", "values": "1x20"})
    alert = {
        "exp_labels": {**labels, **rule["labels"], "instance": "faulty"},
        "exp_annotations": rule["annotations"],
    }
    expectation = {"eval_time": "20m", "alertname": rule["alert"], "exp_alerts": [alert]}
    test = {"interval": "1m", "input_series": inputs, "alert_rule_test": [expectation]}
    test_file = tmp_path / "test.yml"
    test_file.write_text(yaml.safe_dump({"rule_files": [str(RULES_FILE)], "tests": [test]}))
    subprocess.run([PROMTOOL, "test", "rules", test_file], check=True)


def scrape_metrics(cluster: Cluster, name: str) -> dict[str, float]:
    """Returns no series while the process `name` does not listen."""
    try:
        text = cluster.http.get(cluster.get_process(name)["admin_url"] + "/metrics").text
    except httpx.TransportError:
        return {}
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("bulwark_"))
    return {series: float(value) for series, value in samples}


def find_total(cluster: Cluster, replica: str) -> list[float]:
    """Returns the count of succeeded jobs, or nothing while `replica` does not export it."""
    return [value for name, value in scrape_metrics(cluster, replica).items() if name == SUCCEEDED]


def test_counters_exist_from_the_start_and_do_not_dip_after_a_restart(tmp_path: Path) -> None:
    sources = Path(__file__).parents[1].glob("crates/*/src/**/*.rs")
    counters = re.findall(r'"(bulwark_\w+_total)"', "".join(path.read_text() for path in sources))
    expected = {*counters, *re.findall(r"bulwark_\w+", RULES_FILE.read_text())}
    expected |= {series for series, _, _ in SERIES.values() if series.startswith("bulwark_")}
    with run_cluster(tmp_path, "--archives") as cluster:

        def list_missing_series() -> set[str]:
            names = [process["name"] for process in cluster.manifest["processes"]]
            found = {series for name in names for series in scrape_metrics(cluster, name)}
            return expected - found - {series.split("{")[0] for series in found}

        wait_until(lambda: not list_missing_series(), list_missing_series)

        assert cluster.run_checks(5) == {"succeeded": 5}
        replica = "ledger:0:3"
        wait_until(lambda: find_total(cluster, replica) == [5])
        cluster.kill_processes(replica)
        wait_until(lambda: not scrape_metrics(cluster, replica))
        cluster.start_processes(replica)
        assert wait_until(lambda: find_total(cluster, replica)) == [5]
