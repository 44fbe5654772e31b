"""What a receipt proves, to the Python client and to `bulwark verify`."""

import json
import subprocess
import sys
from dataclasses import replace
from datetime import datetime, timedelta
from pathlib import Path

import jwt
import pytest
from auditor import Auditor, Json
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from jwt.algorithms import OKPAlgorithm
from support import APPLICATION, Bank, generate_id, run_check, submit_check

from bulwark_client import ApiError, Job, PolicyId, Verdict, VerificationError, verify_job
from bulwark_client.commitments import MODULUS, derive_mask

RELEASED_ANSWERS_FILE = Path(__file__).parents[3] / "tests/released/a3fc69a/answers.json"


@pytest.fixture
def auditor(bank: Bank, tmp_path: Path) -> Auditor:
    return Auditor(tmp_path, bank.client.get_jwks())


def fetch_signed_document(bank: Bank) -> tuple[Json, Json]:
    """Returns the document of an approved check, and its request."""
    application = replace(APPLICATION, variable_rate_amount_cents=1_000_000)
    borrower_id = f"Müller-{generate_id()}"
    job = run_check(
        bank.client, "bank-02", "bank-01", borrower_id=borrower_id, application=application
    )
    request = {
        "borrower_id": borrower_id,
        "contributors": ["bank-02", "bank-01"],
        "application": application.to_document(),
    }
    return bank.http.get(f"/v1/checks/{job.job_id}").json(), request


def test_receipt_verifies_only_with_its_own_request(bank: Bank, auditor: Auditor) -> None:
    document, request = fetch_signed_document(bank)
    assert auditor.list_unsigned_members(document, request) == {"decided_at", "fee_cents"}
    assert auditor.list_unsigned_members(document) == {"decided_at", "fee_cents", "request_key"}
    # The verifiers of release 0.1 refuse any other version.
    receipt = verify_job(Job.from_document(document), auditor.jwks)
    assert receipt["version"] == 1
    application = request["application"]
    changes = [
        ("borrower_id", "b-123"),
        ("borrower_id", request["borrower_id"].lower()),
        ("contributors", ["bank-01"]),
        ("contributors", None),
        ("policy", "other"),
        *(
            ("application", application | {name: amount + excess})
            for name, amount in application.items()
            for excess in (1, MODULUS)
        ),
    ]
    for name, value in changes:
        auditor.assert_refused(f"the request's {name}", document, request | {name: value})


def test_documented_example_verifies_saved_files(bank: Bank, auditor: Auditor) -> None:
    document, request = fetch_signed_document(bank)
    for name, value in [("job", document), ("jwks", auditor.jwks), ("request", request)]:
        (auditor.directory / f"{name}.json").write_text(json.dumps(value))
    manual = (Path(__file__).parents[3] / "docs/reference/receipts.md").read_text()
    example = manual.partition("```python")[2].partition("```")[0]
    command = [sys.executable, "-c", example]
    output = subprocess.check_output(command, cwd=auditor.directory, text=True)
    assert output == "('decided_at', 'fee_cents')\n"


def test_consortium_wide_receipt_verifies_with_its_request(bank: Bank, auditor: Auditor) -> None:
    borrower_id = generate_id()
    job = bank.client.submit_check(
        idempotency_key=generate_id(),
        borrower_id=borrower_id,
        application=APPLICATION,
        timeout_ms=30_000,
    )
    document = bank.http.get(f"/v1/checks/{job.job_id}", params={"wait_ms": 30_000}).json()
    request = {"borrower_id": borrower_id, "application": APPLICATION.to_document()}
    assert auditor.list_unsigned_members(document, request) == {"decided_at", "fee_cents"}
    auditor.assert_refused("contributors", document, request | {"contributors": ["bank-01"]})


def test_signed_members_and_a_late_decision_are_refused(bank: Bank, auditor: Auditor) -> None:
    document, _ = fetch_signed_document(bank)
    assert Job.from_document(document).policy == PolicyId(name="default", version=2)
    assert (document["missing_contributors"], document["verdict"]["complete"]) == ([], True)
    late_time = datetime.fromisoformat(document["deadline"]) + timedelta(milliseconds=1)
    for name, value in [
        ("policy", {"name": "default", "version": 3}),
        ("missing_contributors", ["bank-01"]),
        ("verdict", document["verdict"] | {"complete": False}),
        ("decided_at", late_time.isoformat(timespec="milliseconds").replace("+00:00", "Z")),
        ("decided_at", None),
    ]:
        auditor.assert_refused(name, document | {name: value})


def test_policy_and_verdict_must_be_objects(bank: Bank, auditor: Auditor) -> None:
    document, _ = fetch_signed_document(bank)
    values: list[object] = [False, 0, "", [], {}, True]
    for name in ["policy", "verdict"]:
        for value in values:
            changed_document = document | {name: value}
            with pytest.raises(VerificationError, match=name):
                verify_job(Job.from_document(changed_document), auditor.jwks)
            assert auditor.run_command(changed_document, None).returncode == 1


def test_incomplete_check_is_never_approved(bank: Bank, tmp_path: Path) -> None:
    """Signs the receipts with a key of this test, since no group signs the wrong ones."""
    document, _ = fetch_signed_document(bank)
    payload = jwt.decode(document["receipt"], options={"verify_signature": False})
    key, key_id = Ed25519PrivateKey.generate(), f"group-{payload['group']}"
    signing_key = jwt.PyJWK(OKPAlgorithm.to_jwk(key, as_dict=True))
    public_key = OKPAlgorithm.to_jwk(key.public_key(), as_dict=True)
    public_key |= {"kid": key_id, "alg": "EdDSA", "use": "sig"}
    auditor = Auditor(tmp_path, {"keys": [public_key]})
    verdict_key = bytes.fromhex(document["verdict_key"])
    mask, _ = derive_mask(verdict_key, payload["group"], payload["attempt"])

    def sign_document(value: int, missing_banks: list[str], approved: bool) -> Json:
        missing = {"missing_contributors": missing_banks}
        signed = payload | missing | {"masked_verdict": f"{(mask + value) % MODULUS:016x}"}
        verdict = document["verdict"] | {"approved": approved, "complete": not missing_banks}
        receipt = jwt.encode(signed, signing_key, "EdDSA", headers={"kid": key_id})
        return document | missing | {"verdict": verdict, "receipt": receipt}

    assert auditor.list_unsigned_members(sign_document(15, ["bank-03"], approved=False))
    auditor.assert_refused("verdict contradicts", sign_document(15, ["bank-03"], approved=True))
    auditor.assert_refused("does not unmask", sign_document(7, ["bank-03"], approved=True))
    auditor.assert_refused("does not unmask", sign_document(15, [], approved=True))


def test_released_receipt_verifies_but_binds_no_request(tmp_path: Path) -> None:
    answers = json.loads(RELEASED_ANSWERS_FILE.read_text())
    auditor = Auditor(tmp_path, answers["jwks"])
    job = next(job for job in answers["jobs"] if "verdict" in job["document"])
    assert auditor.list_unsigned_members(job["document"]) == {"decided_at", "fee_cents"}
    auditor.assert_refused("binds no borrower", job["document"], job["request"])
    auditor.assert_refused("policy", job["document"] | {"policy": {"name": "x", "version": 1}})


def test_variable_rate_amount_is_stress_tested(bank: Bank) -> None:
    loan = replace(APPLICATION, requested_amount_cents=30_000_000, monthly_payment_cents=260_000)
    for amount, is_ok in [(0, True), (30_000_000, False)]:
        application = replace(loan, variable_rate_amount_cents=amount)
        verdict = run_check(bank.client, "bank-01", application=application).verdict
        assert verdict == Verdict(approved=is_ok, dti_ok=True, exposure_ok=True, stress_ok=is_ok)
    with pytest.raises(ApiError) as error:
        application = replace(loan, variable_rate_amount_cents=30_000_001)
        submit_check(bank.client, "bank-01", application=application)
    assert error.value.field == "application.variable_rate_amount_cents"


def test_retry_compares_the_variable_rate_amount(bank: Bank) -> None:
    request = {"borrower_id": generate_id(), "contributors": ["bank-00"], "timeout_ms": 30_000}
    headers = {"Idempotency-Key": generate_id()}
    for member, status in [
        ({}, 202),
        ({"variable_rate_amount_cents": 0}, 202),
        ({"variable_rate_amount_cents": 1}, 422),
    ]:
        body = request | {"application": APPLICATION.to_document() | member}
        assert bank.http.post("/v1/checks", json=body, headers=headers).status_code == status


def test_document_shows_who_was_asked(bank: Bank, auditor: Auditor) -> None:
    document, request = fetch_signed_document(bank)
    job = Job.from_document(document)
    assert (job.consortium_wide, job.contributors) == (False, ("bank-01", "bank-02"))
    assert "contributors: only bank-01, bank-02;" in auditor.run_command(document, None).stdout
    auditor.assert_refused("consortium_wide", document | {"consortium_wide": True})
    auditor.assert_refused("contributors", document | {"contributors": ["bank-01", "bank-03"]})

    request |= {"borrower_id": generate_id(), "contributors": None, "policy": None}
    request["application"]["variable_rate_amount_cents"] = None
    response = bank.http.post(
        "/v1/checks",
        json=request | {"timeout_ms": 30_000},
        headers={"Idempotency-Key": generate_id()},
    )
    job = bank.client.wait_for_job(response.json()["job_id"])
    assert job.consortium_wide and len(job.contributors or ()) == 6
    document = bank.http.get(f"/v1/checks/{job.job_id}").json()
    assert auditor.list_unsigned_members(document, request) == {"decided_at", "fee_cents"}


def test_both_verifiers_name_every_added_member(bank: Bank, auditor: Auditor) -> None:
    document, request = fetch_signed_document(bank)
    altered_document = document | {
        "approved": True,
        "verdict": document["verdict"] | {"Approved": True},
        "policy": document["policy"] | {"max_dti_bps": 9000},
    }
    added_members = {"approved", "verdict.Approved", "policy.max_dti_bps"}
    unsigned_members = auditor.list_unsigned_members(altered_document, request)
    assert unsigned_members == {"decided_at", "fee_cents", *added_members}


def test_job_shows_that_it_is_unreadable() -> None:
    answers = json.loads(RELEASED_ANSWERS_FILE.read_text())
    document = next(job["document"] for job in answers["jobs"] if "verdict" in job["document"])
    assert not Job.from_document(document).unreadable
    job = Job.from_document(document | {"unreadable": True})
    assert job.unreadable
    assert "unreadable" in verify_job(job, answers["jwks"]).unsigned_members
