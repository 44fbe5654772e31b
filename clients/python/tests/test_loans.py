"""Refinances and joint applications, on a cluster whose books have the borrowers' loans."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from auditor import Auditor, Json
from support import (
    CSV_HEADER,
    JOB_TIMEOUT_MS,
    Bank,
    Cluster,
    WebhookReceiver,
    generate_id,
    start_cluster,
)

from bulwark_client import ApiError, Application, Job, PolicyId, Verdict, verify_job

APPROVED = Verdict(approved=True, dti_ok=True, exposure_ok=True, stress_ok=True)
NEW_MORTGAGE = Application(
    monthly_income_cents=800_000, requested_amount_cents=32_000_000, monthly_payment_cents=205_000
)
REFINANCE = replace(
    NEW_MORTGAGE,
    payoff_balance_cents=32_000_000,
    payoff_monthly_payment_cents=240_000,
    payoff_variable_rate_cents=8_000_000,
)


@pytest.fixture(scope="module")
def cluster(
    tmp_path_factory: pytest.TempPathFactory, shared_receiver: WebhookReceiver
) -> Iterator[Cluster]:
    directory, positions = tmp_path_factory.mktemp("loans"), tmp_path_factory.mktemp("positions")
    (positions / "bank-01.csv").write_text(f"{CSV_HEADER}owner,32000000,8000000,240000\n")
    port = shared_receiver.server_port
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("BULWARK_BATCHES", "true")
        with start_cluster(directory / "cluster", positions, port, shards=1) as cluster:
            yield cluster


def run_request(bank: Bank, **request: Any) -> Job:
    job = bank.client.submit_check(
        idempotency_key=generate_id(), timeout_ms=JOB_TIMEOUT_MS, **request
    )
    return bank.client.wait_for_job(job.job_id)


def fetch_document(bank: Bank, job: Job) -> Json:
    return dict(bank.http.get(f"/v1/checks/{job.job_id}").json())


@pytest.mark.parametrize("bank_index", [0, 1], ids=["other bank", "bank with the loan"])
def test_refinance_is_approved_only_with_its_payoff(cluster: Cluster, bank_index: int) -> None:
    bank = cluster.banks[bank_index]
    job = run_request(bank, borrower_id="owner", application=NEW_MORTGAGE)
    assert job.verdict == Verdict(approved=False, dti_ok=False, exposure_ok=False, stress_ok=False)
    assert run_request(bank, borrower_id="owner", application=REFINANCE).verdict == APPROVED


def test_receipt_binds_the_payoff_and_the_options(bank: Bank, tmp_path: Path) -> None:
    job = run_request(bank, borrower_id="owner", application=REFINANCE)
    document, jwks = fetch_document(bank, job), bank.client.get_jwks()
    assert verify_job(job, jwks)["revision"] == 3
    policy = bank.client.get_policy_file(PolicyId(name="default", version=2))
    auditor = Auditor(tmp_path, jwks, policy)
    application = REFINANCE.to_document()
    request = {"borrower_id": "owner", "application": application}
    assert auditor.list_unsigned_members(document, request) == {"decided_at", "fee_cents"}
    defaults = {"priority": "live", "callback": True, "hold": None, "co_borrower_ids": []}
    assert auditor.list_unsigned_members(document, request | defaults)
    changes: list[tuple[str, Json]] = [
        ("application", {"application": NEW_MORTGAGE.to_document()}),
        ("co_borrower_ids", {"co_borrower_ids": ["partner"]}),
        ("hold", {"hold": {"id": "loan-1", "ttl_seconds": 60}}),
        ("hold", {"hold": {"id": "", "ttl_seconds": 0}}),
        ("priority", {"priority": "background"}),
        ("callback", {"callback": False}),
        *(
            ("application", {"application": application | {name: amount + 1}})
            for name, amount in application.items()
        ),
    ]
    for cause, change in changes:
        auditor.assert_refused(cause, document, request | change)
    Auditor(tmp_path, jwks).assert_refused("needs the file of policy", document, request)
    lax_policy = policy | {"rules": policy["rules"] | {"max_dti_bps": 9000}}
    Auditor(tmp_path, jwks, lax_policy).assert_refused("policy_digest", document, request)


@pytest.mark.parametrize(
    ("change", "field", "cause"),
    [
        ({"monthly_payment_cents": 344_001}, "application", "alone fails dti_ok"),
        ({"requested_amount_cents": 48_000_001}, "application", "alone fails exposure_ok"),
        (
            {"variable_rate_amount_cents": 32_000_000, "monthly_payment_cents": 340_000},
            "application",
            "alone fails stress_ok",
        ),
        ({"payoff_balance_cents": 2**34}, "application.payoff_balance_cents", "from 0 to"),
        ({"payoff_balance_cents": 1}, "application.payoff_variable_rate_cents", "at most"),
        (
            {"payoff_monthly_payment_cents": -1},
            "application.payoff_monthly_payment_cents",
            "invalid value",
        ),
    ],
)
def test_invalid_refinance_gets_422(
    bank: Bank, change: dict[str, int], field: str, cause: str
) -> None:
    with pytest.raises(ApiError, match=cause) as error:
        run_request(bank, borrower_id="owner", application=replace(REFINANCE, **change))
    assert (error.value.status, error.value.field) == (422, field)


def test_retry_compares_the_new_fields(bank: Bank) -> None:
    application = NEW_MORTGAGE.to_document()
    request = {"borrower_id": generate_id(), "application": application, "timeout_ms": 30_000}
    headers = {"Idempotency-Key": generate_id()}
    changes: list[tuple[Json, int]] = [
        ({}, 202),
        ({"co_borrower_ids": [], "hold": None, "priority": "live", "callback": True}, 202),
        ({"application": application | {"payoff_balance_cents": 0}}, 202),
        ({"application": application | {"payoff_balance_cents": 1}}, 422),
        ({"co_borrower_ids": ["partner"]}, 422),
        ({"hold": {"id": "loan-1", "ttl_seconds": 60}}, 422),
        ({"priority": "background"}, 422),
        ({"callback": False}, 422),
    ]
    for change, status in changes:
        response = bank.http.post("/v1/checks", json=request | change, headers=headers)
        assert response.status_code == status, change


@pytest.mark.parametrize(
    ("change", "field"),
    [
        ({"co_borrower_ids": ["b", "c", "d", "e"]}, "co_borrower_ids"),
        ({"co_borrower_ids": ["partner", "OWNER"]}, "co_borrower_ids[1]"),
        ({"co_borrower_ids": [""]}, "co_borrower_ids[0]"),
        ({"co_borrower_ids": "partner"}, "co_borrower_ids"),
        ({"co_borrower_ids": ["é" * 128, "ü" * 128]}, "co_borrower_ids"),
        ({"hold": {"id": "..", "ttl_seconds": 60}}, "hold.id"),
        ({"hold": {"id": "loan-1", "ttl_seconds": 0}}, "hold.ttl_seconds"),
        ({"hold": {"id": "loan-1", "ttl_seconds": 60}, "contributors": ["bank-01"]}, "hold"),
        ({"hold": ["loan-1", 60]}, "hold"),
        ({"priority": "urgent"}, "priority"),
    ],
)
def test_invalid_new_field_gets_422(bank: Bank, change: Json, field: str) -> None:
    request = {"borrower_id": "owner", "application": NEW_MORTGAGE.to_document()} | change
    response = bank.http.post("/v1/checks", json=request, headers={"Idempotency-Key": "invalid"})
    assert (response.status_code, response.json()["field"]) == (422, field)
