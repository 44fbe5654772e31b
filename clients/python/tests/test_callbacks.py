"""Signed callbacks, their retries, and the bank's history."""

import json
import ssl
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from certificates import write_certificate
from standardwebhooks.webhooks import Webhook
from support import Bank, Cluster, WebhookReceiver, run_check, wait_until

from bulwark_client import Job, VerificationError, verify_job, verify_webhook


def test_stock_standard_webhooks_verifies_the_callback(
    cluster: Cluster, bank: Bank, receiver: WebhookReceiver
) -> None:
    job = run_check(bank.client, "bank-01")
    callback = receiver.wait_for_callbacks(job.job_id)[0]
    secret = bank.entry["webhook_secret"]
    document = Webhook(secret).verify(callback.body, callback.headers)
    assert document == bank.http.get(f"/v1/checks/{job.job_id}").json()
    assert verify_webhook(callback.body, callback.headers, secret) == job
    with pytest.raises(VerificationError):
        verify_webhook(callback.body.replace(b"true", b"false"), callback.headers, secret)
    with pytest.raises(VerificationError):
        verify_webhook(callback.body, callback.headers, cluster.banks[1].entry["webhook_secret"])


def test_callback_outlasts_an_outage_and_an_agent_crash(
    bank: Bank, receiver: WebhookReceiver
) -> None:
    receiver.get_status = lambda _: 503
    job = run_check(bank.client, "bank-01")
    first_attempt = receiver.wait_for_callbacks(job.job_id, status=503, count=2)[0]
    bank.stop_agent()
    receiver.get_status = lambda _: 204
    bank.start_agent()
    assert receiver.wait_for_callbacks(job.job_id)[0].body == first_attempt.body


def test_redirected_callback_is_retried_and_blocks_no_other(
    bank: Bank, receiver: WebhookReceiver
) -> None:
    receiver.get_status = lambda _: 307
    rejected = run_check(bank.client, "bank-01")
    receiver.get_status = lambda job_id: 307 if job_id == rejected.job_id else 204
    for _ in range(6):
        receiver.wait_for_callbacks(run_check(bank.client, "bank-01").job_id)
    receiver.wait_for_callbacks(rejected.job_id, status=307, count=2)
    assert {callback.path for callback in receiver.callbacks} == {"/callbacks"}


def build_server_context(certificate_file: Path, key_file: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file, key_file)
    return context


@pytest.mark.parametrize(
    ("rejected_name", "expected_cause"),
    [("unknown", "UnknownIssuer"), ("other-host", "not valid for name")],
)
def test_https_callback_waits_for_a_trusted_certificate(
    cluster: Cluster, tmp_path: Path, rejected_name: str, expected_cause: str
) -> None:
    bank = cluster.banks[5]
    certificates = {
        "trusted": write_certificate(tmp_path, "trusted"),
        "unknown": write_certificate(tmp_path, "unknown"),
        "other-host": write_certificate(tmp_path, "other-host", host="127.0.0.2"),
    }
    ca_file = tmp_path / "ca.pem"
    ca_file.write_text("".join(certificates[n][0].read_text() for n in ["trusted", "other-host"]))
    with WebhookReceiver(build_server_context(*certificates[rejected_name])) as receiver:
        url = f"https://127.0.0.1:{receiver.server_port}/callbacks"
        with bank.stop_with_settings(callback_url=url, callback_ca_file=str(ca_file)):
            bank.start_agent()
            job = run_check(bank.client, "bank-01")
            wait_until(lambda: len(receiver.handshake_errors) >= 3, "the agent has retried")
            assert receiver.callbacks == []
            assert expected_cause in bank.read_log()

            receiver.ssl_context = build_server_context(*certificates["trusted"])
            callback = receiver.wait_for_callbacks(job.job_id)[0]
            secret = bank.entry["webhook_secret"]
            assert verify_webhook(callback.body, callback.headers, secret) == job
        receiver.shutdown()


def test_https_callback_without_a_ca_file_rejects_a_self_signed_certificate(
    cluster: Cluster, tmp_path: Path
) -> None:
    bank = cluster.banks[5]
    with WebhookReceiver(build_server_context(*write_certificate(tmp_path, "bank"))) as receiver:
        with bank.stop_with_settings(callback_url=f"https://127.0.0.1:{receiver.server_port}/"):
            bank.start_agent()
            run_check(bank.client, "bank-01")
            wait_until(lambda: len(receiver.handshake_errors) >= 3, "the agent has retried")
            assert receiver.callbacks == []
        receiver.shutdown()


def test_redelivery_has_an_identical_body(bank: Bank, receiver: WebhookReceiver) -> None:
    job = run_check(bank.client, "bank-01")
    receiver.wait_for_callbacks(job.job_id)
    assert bank.client.redeliver_callback(job.job_id) == job
    first, second, *_ = receiver.wait_for_callbacks(job.job_id, count=2)
    assert first.body == second.body


def test_listing_export_and_statement_agree_across_shards(cluster: Cluster) -> None:
    bank = cluster.banks[2]
    jobs = {job.job_id: job for job in (run_check(bank.client, "bank-01") for _ in range(20))}
    listed: list[Job] = []
    page: dict[str, Any] = {"has_more": True, "next_cursor": "v1"}
    while page["has_more"]:
        page = bank.http.get(f"/v1/checks?limit=3&cursor={page['next_cursor']}").json()
        listed += map(Job.from_document, page["jobs"])
    assert sorted(job.job_id for job in listed) == sorted(jobs)
    assert listed == [jobs[job.job_id] for job in listed] == list(bank.client.list_jobs())
    times = [job.decided_at for job in listed if job.decided_at]
    assert times == sorted(times)

    exported = [Job.from_document(json.loads(x)) for x in bank.http.get("/v1/export").iter_lines()]
    assert exported == listed
    for job in exported:
        verify_job(job, bank.client.get_jwks())

    start, end = times[5], times[15] + timedelta(milliseconds=1)
    expected = [job for job, time in zip(listed, times, strict=True) if start <= time < end]
    assert list(bank.client.list_jobs(decided_from=start, decided_before=end)) == expected
    period = {"decided_from": start.isoformat(), "decided_before": end.isoformat()}
    statement = bank.http.get("/v1/statement", params=period).json()
    assert statement["total"]["charged_cents"] == sum(job.fee_cents for job in expected) > 0
    assert sum(day["charged_count"] for day in statement["days"].values()) == len(expected)
    assert bank.client.get_account().charged_count == len(jobs)
