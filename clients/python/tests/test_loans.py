"""Refinances, joint checks, holds and the grid, on a cluster whose books have those loans."""

import json
import os
import subprocess
from collections.abc import Iterator
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

import httpx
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

from bulwark_client import (
    ApiError,
    Application,
    HoldRequest,
    InvalidArgumentError,
    Job,
    PolicyId,
    Verdict,
    verify_job,
)

QUERY_COUNT = 4
WINDOW_SECONDS = 30 * 24 * 3600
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
BOOKS = {
    "bank-01": [
        "L-1,owner,32000000,8000000,240000",
        "L-2,anna,20000000,0,200000",
        "L-2,ben,20000000,0,200000",
        "L-3,anna,1000000,0,50000",
        "L-4,carla,100,0,100001",
    ],
    "bank-02": ["L-1,ben,1500000,0,60000", "L-2,carla,100,0,1"],
}
MORTGAGE_POLICY_FILE = Path(__file__).parents[3] / "deploy/policies/mortgage-v1.json"


@pytest.fixture(scope="module")
def cluster(
    tmp_path_factory: pytest.TempPathFactory, shared_receiver: WebhookReceiver
) -> Iterator[Cluster]:
    directory, positions = tmp_path_factory.mktemp("loans"), tmp_path_factory.mktemp("positions")
    for bank_id, rows in BOOKS.items():
        (positions / f"{bank_id}.csv").write_text(f"loan_id,{CSV_HEADER}" + "\n".join(rows) + "\n")
    port = shared_receiver.server_port
    options: dict[str, Any] = {
        "shards": 1,
        "query-budget": QUERY_COUNT,
        "approve-policy": MORTGAGE_POLICY_FILE,
    }
    with start_cluster(directory / "cluster", positions, port, **options) as cluster:
        yield cluster


def run_request(bank: Bank, **request: Any) -> Job:
    return bank.client.submit_check(timeout_ms=JOB_TIMEOUT_MS, wait=True, **request)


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


def build_application(income_cents: int, payment_cents: int) -> Application:
    return Application(
        monthly_income_cents=income_cents,
        requested_amount_cents=100_000,
        monthly_payment_cents=payment_cents,
    )


def test_household_counts_its_shared_mortgage_once(cluster: Cluster, tmp_path: Path) -> None:
    """The household pays $3,100, and 43% of its income is $3,870."""
    for bank in cluster.banks[:2]:
        for payment_cents, is_ok in [(77_000, True), (77_001, False)]:
            application = build_application(900_000, payment_cents)
            request: Json = {"borrower_id": "anna", "co_borrower_ids": ["ben"]}
            job = run_request(bank, application=application, **request)
            assert job.verdict is not None and job.verdict.dti_ok == is_ok
    auditor, document = Auditor(tmp_path, bank.client.get_jwks()), fetch_document(bank, job)
    request["application"] = application.to_document()
    assert auditor.list_unsigned_members(document, request) == {"decided_at", "fee_cents"}
    changes: list[Json] = [
        {"co_borrower_ids": []},
        {"co_borrower_ids": ["ben", "carla"]},
        {"borrower_id": "ben", "co_borrower_ids": ["anna"]},
    ]
    for change in changes:
        auditor.assert_refused("borrower_id", document, request | change)


def test_joint_check_costs_each_applicant_or_none(cluster: Cluster, bank: Bank) -> None:
    target, partner = generate_id(), generate_id()
    for _ in range(QUERY_COUNT):
        ids = {"borrower_id": generate_id(), "co_borrower_ids": [target]}
        job = run_request(bank, application=NEW_MORTGAGE, **ids)
    with pytest.raises(ApiError) as error:
        run_request(bank, borrower_id=partner, co_borrower_ids=[target], application=NEW_MORTGAGE)
    assert (error.value.status, error.value.reason) == (424, "budget_exhausted")
    for _ in range(QUERY_COUNT):
        assert run_request(bank, borrower_id=partner, application=NEW_MORTGAGE).verdict == APPROVED

    contributor = cluster.banks[2]
    command = [os.environ["BULWARK_BINARY"], "journal", "export", str(contributor.data_directory)]
    lines = map(json.loads, subprocess.check_output(command).splitlines())
    digests = [line["borrower_digest"] for line in lines if line["job_id"] == job.job_id]
    response = contributor.http.post("/v1/borrower-digest", json={"borrower_id": target})
    assert [digest in response.json()["digests"] for digest in digests] == [False, True]


def test_each_bank_rounds_its_own_position_up(bank: Bank, tmp_path: Path) -> None:
    """Payments of $1,000.01 and $0.01 count as $1,050 and $50. The limit is $4,300."""
    for policy, payment_cents, is_ok in [
        ("mortgage", 320_000, True),
        ("mortgage", 320_001, False),
        ("default", 329_998, True),
    ]:
        application = build_application(1_000_000, payment_cents)
        job = run_request(bank, borrower_id="carla", application=application, policy=policy)
        assert job.verdict is not None and job.verdict.dti_ok == is_ok
    job = run_request(bank, borrower_id="owner", application=REFINANCE, policy="mortgage")
    request = {"borrower_id": "owner", "application": REFINANCE.to_document(), "policy": "mortgage"}
    auditor = Auditor(
        tmp_path, bank.client.get_jwks(), json.loads(MORTGAGE_POLICY_FILE.read_text())
    )
    assert job.verdict == APPROVED
    assert auditor.list_unsigned_members(fetch_document(bank, job), request)


@pytest.mark.parametrize(("policy", "count"), [("default", 4), ("mortgage", 32)])
def test_exhausted_budget_says_when_to_retry(bank: Bank, policy: str, count: int) -> None:
    request: Json = {"borrower_id": generate_id(), "policy": policy}
    for _ in range(count):
        assert run_request(bank, application=NEW_MORTGAGE, **request).verdict == APPROVED
    body = request | {"application": NEW_MORTGAGE.to_document()}
    response = bank.http.post("/v1/checks", json=body, headers={"Idempotency-Key": generate_id()})
    assert (response.status_code, response.json()["reason"]) == (424, "budget_exhausted")
    delay_seconds = int(response.headers["Retry-After"])
    assert response.json()["retry_after_ms"] == 1000 * delay_seconds
    assert delay_seconds == pytest.approx(WINDOW_SECONDS / count, abs=600)


def test_joint_hold_counts_for_each_applicant_until_it_is_deleted(
    cluster: Cluster, tmp_path: Path
) -> None:
    lender, rival = cluster.banks[3:5]
    first_id, second_id = generate_id(), generate_id()
    hold = HoldRequest(id="loan/8841 ü?#%", ttl_seconds=3600)
    request: Json = {"borrower_id": first_id, "co_borrower_ids": [second_id]}
    job = run_request(lender, application=REFINANCE, hold=hold, **request)
    assert job.verdict == APPROVED and job.policy is not None
    assert run_request(rival, borrower_id=second_id, application=NEW_MORTGAGE).verdict != APPROVED
    [listed] = lender.client.list_holds()
    assert listed == lender.client.find_hold(hold.id)
    assert (listed.state, listed.borrower_ids) == ("approved", (first_id, second_id))
    assert (listed.balance_cents, listed.job_ids) == (32_000_000, (job.job_id,))
    assert first_id not in repr(listed)

    auditor = Auditor(tmp_path, lender.client.get_jwks(), lender.client.get_policy_file(job.policy))
    document, request["application"] = fetch_document(lender, job), REFINANCE.to_document()
    assert auditor.list_unsigned_members(document, request | {"hold": asdict(hold)})
    for other in [None, asdict(replace(hold, id="other")), asdict(replace(hold, ttl_seconds=1))]:
        auditor.assert_refused("hold", document, request | {"hold": other})

    assert lender.client.fund_hold(hold.id, loan_id="M-1").loan_id == "M-1"
    with pytest.raises(ApiError) as error:
        lender.client.delete_hold(hold.id)
    assert error.value.code == "hold_funded"
    lender.client.delete_hold(hold.id, force=True)
    assert lender.client.find_hold(hold.id) is None
    assert run_request(rival, borrower_id=second_id, application=NEW_MORTGAGE).verdict == APPROVED
    with pytest.raises(InvalidArgumentError):
        lender.client.delete_hold("..")


def test_deletion_whose_response_is_lost_leaves_the_next_hold(
    bank: Bank, monkeypatch: pytest.MonkeyPatch
) -> None:
    hold = HoldRequest(id=generate_id(), ttl_seconds=600)
    request = {"borrower_id": generate_id(), "application": NEW_MORTGAGE, "hold": hold}
    send_request = httpx.Client.send

    def lose_response(client: httpx.Client, sent: httpx.Request, **options: Any) -> Any:
        response = send_request(client, sent, **options)
        if sent.method != "DELETE":
            return response
        monkeypatch.undo()
        assert run_request(bank, **request).verdict == APPROVED
        raise httpx.ReadError("the gateway has closed the connection")

    assert run_request(bank, **request).verdict == APPROVED
    monkeypatch.setattr(httpx.Client, "send", lose_response)
    bank.client.delete_hold(hold.id)
    assert bank.client.find_hold(hold.id) is not None
    bank.client.delete_hold(hold.id)


def test_delayed_copy_of_a_deletion_leaves_the_next_hold(
    bank: Bank, monkeypatch: pytest.MonkeyPatch
) -> None:
    requests, send_request = [], httpx.Client.send

    def record_request(client: httpx.Client, request: httpx.Request, **options: Any) -> Any:
        requests.append(request)
        return send_request(client, request, **options)

    hold = HoldRequest(id=generate_id(), ttl_seconds=600)
    request = {"borrower_id": generate_id(), "application": NEW_MORTGAGE, "hold": hold}
    assert run_request(bank, **request).verdict == APPROVED
    with monkeypatch.context() as patch:
        patch.setattr(httpx.Client, "send", record_request)
        bank.client.delete_hold(hold.id)
    assert run_request(bank, **request).verdict == APPROVED
    assert bank.http.send(requests[-1]).json()["code"] == "hold_changed"
    assert bank.client.find_hold(hold.id) is not None
    bank.client.delete_hold(hold.id)
