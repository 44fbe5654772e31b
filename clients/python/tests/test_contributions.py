"""What a bank contributes, and when it refuses."""

import json
import os
import signal
import subprocess
from contextlib import suppress
from typing import Any

import pytest
from support import (
    CSV_HEADER,
    Bank,
    Cluster,
    generate_id,
    read_files,
    replace_file,
    run_check,
    submit_check,
    wait_until,
)

from bulwark_client import ApiError, BulwarkError, verify_job

MAX_AMOUNT_CENTS = 2**34 - 1


def assert_refused(bank: Bank, contributor: Bank, cause: str, **overrides: Any) -> None:
    with pytest.raises(ApiError, match=cause) as raised:
        submit_check(bank.client, contributor.id, **overrides)
    assert (raised.value.status, raised.value.bank) == (424, contributor.id)


def test_replaced_csv_is_used_at_once_and_a_malformed_one_is_not_zero_debt(
    cluster: Cluster, bank: Bank
) -> None:
    path = cluster.positions_directory / "bank-03.csv"
    # 43% of the income is 279,500 cents, of which the new loan takes 48,000.
    for payment, expected in [(231_500, True), (231_501, False)]:
        replace_file(path, f"{CSV_HEADER}b-7,0,0,{payment}\n")
        verdict = run_check(bank.client, "bank-03", borrower_id="b-7").verdict
        assert verdict and verdict.dti_ok == expected
    replace_file(path, f"{CSV_HEADER}b-7,0,0,2315,01\n")
    assert_refused(bank, cluster.banks[3], "position source is unavailable")
    log = cluster.banks[3].read_log()
    assert "bank-03.csv: row 2: the row has 5 fields, but the header has 4" in log
    assert "2315,01" not in log
    replace_file(path, f"{CSV_HEADER}Total,0,0,0\n")


def test_sum_above_the_maximum_is_a_signed_failure(cluster: Cluster, bank: Bank) -> None:
    rows = f"b-8,{MAX_AMOUNT_CENTS},0,0\nb-8,1,0,0\n"
    replace_file(cluster.positions_directory / "bank-03.csv", CSV_HEADER + rows)
    job = run_check(bank.client, "bank-03", borrower_id="b-8")
    assert (job.state, job.error, job.fee) == ("failed", "input_out_of_range", "refunded")
    verify_job(job, bank.client.get_jwks())


def test_query_budget_survives_a_crash_and_is_audited(cluster: Cluster, bank: Bank) -> None:
    contributor, borrower_id = cluster.banks[4], generate_id()
    keys = [generate_id() for _ in range(20)]
    for key in keys + keys:
        job = run_check(bank.client, contributor.id, borrower_id=borrower_id, idempotency_key=key)
    contributor.restart_agent()
    assert_refused(bank, contributor, "query budget", borrower_id=borrower_id)
    retry = {"borrower_id": borrower_id, "idempotency_key": keys[-1]}
    assert submit_check(bank.client, contributor.id, **retry) == job
    assert run_check(cluster.banks[1].client, contributor.id, borrower_id=borrower_id).verdict

    response = contributor.http.post("/v1/borrower-digest", json={"borrower_id": borrower_id})
    command = [os.environ["BULWARK_BINARY"], "journal", "export", str(contributor.data_directory)]
    lines = subprocess.check_output(command, text=True).splitlines()
    records = [json.loads(line) for line in lines if response.json()["borrower_digest"] in line]
    outcomes = {(record["submitter"], record["outcome"]) for record in records}
    # The refused request has this line too if it has waited for a possible refund.
    assert outcomes - {("bank-00", "deferred")} == {
        ("bank-00", "contributed"),
        ("bank-00", "budget_exhausted"),
        ("bank-01", "contributed"),
    }
    contents = read_files(contributor.data_directory)
    assert contents and not any(borrower_id.encode() in content for content in contents)


def test_neither_a_crash_nor_a_graceful_stop_charges_a_query(cluster: Cluster, bank: Bank) -> None:
    contributor = cluster.banks[5]

    def assert_budget(expected_count: int) -> None:
        borrower_id = generate_id()
        for _ in range(expected_count):
            submit_check(bank.client, contributor.id, borrower_id=borrower_id)
        assert_refused(bank, contributor, "query budget", borrower_id=borrower_id)

    with contributor.stop_with_settings(query_budget={"max_query_count": 5}):
        for signal_number in signal.SIGTERM, signal.SIGKILL:
            contributor.stop_agent(signal_number)
            contributor.start_agent()
            assert_budget(5)


def test_second_policy_runs_once_the_contributor_has_approved_it(
    cluster: Cluster, bank: Bank
) -> None:
    rules = {
        "max_dti_bps": 500,
        "max_exposure_months": 60,
        "min_passed_scenarios": 1,
        "scenarios": [{"rate_shock_bps": 100, "max_dti_bps": 5000}],
    }
    policy = json.dumps({"format_version": 1, "name": "strict", "version": 1, "rules": rules})
    contributor = cluster.banks[4]
    contributor_file = contributor.config_file.parent / "policies/strict.json"
    for directory in cluster.manifest_file.parent.rglob("policies"):
        if directory != contributor_file.parent:
            replace_file(directory / "strict.json", policy)
    wait_until(lambda: bank.http.get("/v1/policies/strict").is_success, "the policy is loaded")

    def is_admitted() -> bool:
        with suppress(BulwarkError):
            return bool(submit_check(bank.client, bank.id, policy="strict"))
        return False

    # Until the workers have the file a check gets 503, after which no refusal is definite.
    wait_until(is_admitted, "the workers have the policy")
    assert_refused(bank, contributor, "has not approved the policy", policy="strict")

    replace_file(contributor_file, policy)
    wait_until(lambda: contributor.http.get("/v1/policies/strict").is_success, "it is approved")
    verdict = wait_until(
        lambda: run_check(bank.client, contributor.id, policy="strict", timeout_ms=3000).verdict,
        "the workers evaluate the policy",
    )
    assert (verdict.dti_ok, verdict.stress_ok) == (False, True)
    default, strict = bank.http.get("/v1/policies").json()["policies"]
    assert strict["triple_count"] < 50_000 < default["triple_count"]
