"""Submission, idempotency, verification and access control."""

import json
import signal
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

import httpx
import jwt
import pytest
from certificates import write_certificate
from support import APPLICATION, Bank, Cluster, generate_id, run_check, submit_check

from bulwark_client import ApiError, Client, Verdict, VerificationError, verify_job

VALID_BODY = {"borrower_id": "b-1", "contributors": ["bank-00"], "application": asdict(APPLICATION)}


def test_verdicts_follow_the_contributors_books_and_verify(bank: Bank) -> None:
    for borrower_id, expected in [
        ("b-123", Verdict(approved=True, dti_ok=True, exposure_ok=True, stress_ok=True)),
        ("b-456", Verdict(approved=False, dti_ok=False, exposure_ok=True, stress_ok=False)),
    ]:
        job = run_check(bank.client, "bank-02", "bank-01", "bank-04", borrower_id=borrower_id)
        assert (job.state, job.fee, job.verdict) == ("succeeded", "charged", expected)
        payload = verify_job(job, bank.client.get_jwks())
        assert payload["contributors"] == ["bank-01", "bank-02", "bank-04"]


def test_stock_pyjwt_verifies_the_receipt_with_the_public_key_set(bank: Bank) -> None:
    job = run_check(bank.client, "bank-01")
    assert job.receipt is not None
    jwks = httpx.get(f"{bank.entry['url']}/.well-known/jwks.json", trust_env=False).json()
    key = jwt.PyJWKSet.from_dict(jwks)[jwt.get_unverified_header(job.receipt)["kid"]]
    payload = jwt.decode(job.receipt, key, algorithms=["EdDSA"])
    assert (payload["job_id"], payload["state"]) == (job.job_id, "succeeded")
    assert payload["policy_digest"] == bank.http.get("/v1/policies/default").json()["digest"]


def test_altered_job_does_not_verify(bank: Bank) -> None:
    job, other = run_check(bank.client, "bank-01"), run_check(bank.client, "bank-01")
    assert job.verdict and job.receipt and other.receipt
    other_signature = other.receipt.rpartition(".")[2]
    for altered in [
        replace(job, verdict=replace(job.verdict, approved=False)),
        replace(job, verdict_key=other.verdict_key),
        replace(job, verdict_key=None),
        replace(job, receipt=other.receipt, verdict_key=other.verdict_key),
        replace(job, receipt=f"{job.receipt.rpartition('.')[0]}.{other_signature}"),
        replace(job, fee="refunded"),
    ]:
        with pytest.raises(VerificationError):
            verify_job(altered, bank.client.get_jwks())


def test_concurrent_repeats_make_one_job_and_another_body_conflicts(bank: Bank) -> None:
    request = {"idempotency_key": generate_id(), "borrower_id": generate_id()}
    before = bank.client.get_account()
    with ThreadPoolExecutor(16) as pool:
        jobs = list(pool.map(lambda _: submit_check(bank.client, "bank-01", **request), range(64)))
    assert len({(job.job_id, job.deadline) for job in jobs}) == 1
    job = bank.client.wait_for_job(jobs[0].job_id)
    assert submit_check(bank.client, "bank-01", timeout_ms=200, **request) == job
    with pytest.raises(ApiError) as raised:
        submit_check(bank.client, "bank-02", **request)
    assert (raised.value.status, raised.value.field) == (422, "Idempotency-Key")
    after = bank.client.get_account()
    assert after.charged_count + after.held_count == before.charged_count + before.held_count + 1


def test_bank_cannot_read_or_redeliver_the_job_of_another(cluster: Cluster) -> None:
    owner, other = cluster.banks[:2]
    key = generate_id()
    job = run_check(owner.client, other.id, idempotency_key=key)
    assert other.http.get(f"/v1/checks/{job.job_id}").status_code == 404
    assert other.http.post(f"/v1/checks/{job.job_id}/redeliver").status_code == 404
    assert run_check(other.client, other.id, idempotency_key=key).job_id != job.job_id
    assert job.job_id not in other.http.get("/v1/export").text
    for authorization in [other.http.headers["Authorization"], "Bearer", ""]:
        headers = {"Authorization": authorization}
        assert owner.http.get(f"/v1/checks/{job.job_id}", headers=headers).status_code == 401


@pytest.mark.parametrize(
    ("change", "status", "field"),
    [
        ({"borrower_id": ""}, 422, "borrower_id"),
        ({"borrower_id": "b-1 "}, 422, "borrower_id"),
        ({"borrower_id": "b" * 20_000_000}, 413, "body"),
        ({"contributors": []}, 422, "contributors"),
        ({"contributors": ["bank-01", "bank-01"]}, 422, "contributors"),
        ({"contributors": ["bank-99"]}, 422, "contributors"),
        ({"contributors": ["bank-01", "acme"]}, 422, "contributors[1]"),
        ({"timeout_ms": 199}, 422, "timeout_ms"),
        ({"timeout_ms": 60_001}, 422, "timeout_ms"),
        ({"timeout": 3000}, 422, "timeout"),
        ({"application": [3, 2, 1]}, 422, "application"),
        ({"policy": "unknown"}, 422, "policy"),
        *(
            (
                {"application": asdict(APPLICATION) | {"monthly_income_cents": amount}},
                422,
                "application.monthly_income_cents",
            )
            for amount in [-1, 2**34, 1.5, "100", None]
        ),
    ],
)
def test_invalid_field_is_named(
    bank: Bank, change: dict[str, Any], status: int, field: str
) -> None:
    headers = {"Idempotency-Key": generate_id()}
    response = bank.http.post("/v1/checks", json=VALID_BODY | change, headers=headers)
    assert response.headers["Content-Type"] == "application/problem+json"
    assert (response.status_code, response.json()["field"]) == (status, field)


def test_malformed_json_and_missing_key_are_400(bank: Bank) -> None:
    headers = {"Idempotency-Key": generate_id()}
    for content in ["", "{", json.dumps(VALID_BODY) + "x"]:
        assert bank.http.post("/v1/checks", content=content, headers=headers).status_code == 400
    response = bank.http.post("/v1/checks", json=VALID_BODY)
    assert (response.status_code, response.json()["field"]) == (400, "Idempotency-Key")


def test_silent_contributor_fails_new_checks_but_not_retries(cluster: Cluster) -> None:
    submitter, silent = cluster.banks[0], cluster.banks[4]
    request = {"idempotency_key": generate_id(), "borrower_id": generate_id()}
    job = run_check(submitter.client, "bank-01", silent.id, **request)
    account = submitter.client.get_account()
    with silent.stop_with_settings():
        with pytest.raises(ApiError) as raised:
            submit_check(submitter.client, "bank-01", silent.id, timeout_ms=3000)
        assert (raised.value.status, raised.value.bank) == (424, silent.id)
        assert submit_check(submitter.client, "bank-01", silent.id, **request) == job
    assert submitter.client.get_account() == account


def test_submission_outlasts_the_restart_of_a_contributor(cluster: Cluster) -> None:
    contributor = cluster.banks[4]
    contributor.restart_agent()
    assert contributor.stop_agent(signal.SIGTERM) == 0
    with ThreadPoolExecutor() as pool:
        job = pool.submit(run_check, cluster.banks[0].client, contributor.id)
        contributor.start_agent()
        assert job.result().state == "succeeded"


def test_api_is_served_over_tls(cluster: Cluster, tmp_path: Path) -> None:
    bank = cluster.banks[5]
    certificate_file, key_file = write_certificate(tmp_path, "agent")
    tls = {"certificate_file": str(certificate_file), "key_file": str(key_file)}
    url = bank.entry["url"].replace("http:", "https:")
    context = ssl.create_default_context(cafile=certificate_file)
    with bank.stop_with_settings(tls=tls):
        bank.start_agent()
        with Client(url, bank.entry["api_token"], ssl_context=context) as client:
            assert run_check(client, "bank-01").state == "succeeded"


def test_agent_takes_its_thread_count_from_the_environment(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    bank = cluster.banks[5]
    with bank.stop_with_settings(), monkeypatch.context() as patch:
        patch.setenv("BULWARK_AGENT_THREAD_COUNT", "0")
        result = subprocess.run(bank.process["command"], capture_output=True, text=True, timeout=60)
        assert 'BULWARK_AGENT_THREAD_COUNT is "0"' in result.stderr
        patch.setenv("BULWARK_AGENT_THREAD_COUNT", "2")
        bank.start_agent()
        assert run_check(bank.client, "bank-01").state == "succeeded"


def test_agent_does_not_start_with_a_missing_positions_file(cluster: Cluster) -> None:
    bank = cluster.banks[5]
    with bank.stop_with_settings(positions={"source": "csv", "path": "missing.csv"}):
        result = subprocess.run(bank.process["command"], capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    assert "missing.csv" in result.stdout + result.stderr
