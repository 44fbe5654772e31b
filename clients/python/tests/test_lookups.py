"""Finding jobs by idempotency key and by reference, and listing the member banks."""

import pytest
from support import Bank, Cluster, WebhookReceiver, generate_id, read_files, run_check, submit_check

from bulwark_client import ApiError, verify_job


def test_key_finds_the_banks_own_job_and_saves_nothing(cluster: Cluster, bank: Bank) -> None:
    key = f"a+b &é={generate_id()}"
    assert bank.client.find_job(key) is None
    job = run_check(bank.client, "bank-01", idempotency_key=key)
    assert bank.client.find_job(key) == job
    assert cluster.banks[1].client.find_job(key) is None
    quoted_job = run_check(bank.client, "bank-01", idempotency_key=f'"{job.job_id}"')
    assert bank.client.find_job(job.job_id) == bank.client.find_job(f'"{job.job_id}"') == quoted_job
    for parameters in [{"idempotency_key": ""}, {"idempotency_key": key, "limit": "1"}]:
        problem = bank.http.get("/v1/checks", params=parameters).json()
        assert (problem["status"], problem["field"]) == (400, "idempotency_key")


def test_call_without_a_key_gets_one_and_its_error_names_it(bank: Bank) -> None:
    jobs = [run_check(bank.client, "bank-01", idempotency_key=None) for _ in range(2)]
    assert jobs[0].job_id != jobs[1].job_id
    with pytest.raises(ApiError) as raised:
        submit_check(bank.client, "bank-01", idempotency_key=None, policy="unknown")
    key = raised.value.idempotency_key
    assert key is not None
    job = run_check(bank.client, "bank-01", idempotency_key=key)
    assert bank.client.find_job(key) == job
    assert bank.client.get_account(allow_partial=True).missing_shards == ()


def test_reference_finds_its_jobs_and_only_the_submitter_has_it(
    cluster: Cluster, bank: Bank, receiver: WebhookReceiver
) -> None:
    secret_text = generate_id()
    reference = f"Müller & Söhne/{secret_text}"
    first_job = run_check(bank.client, "bank-01", reference=reference)
    run_check(bank.client, "bank-01", reference=f"{reference} ")
    assert run_check(bank.client, "bank-01").reference is None
    other_banks_job = run_check(cluster.banks[1].client, "bank-02", reference=reference)
    bank.client.redeliver_callback(first_job.job_id)
    second_job = run_check(bank.client, "bank-01", reference=reference)

    assert first_job.reference == reference
    assert list(bank.client.list_jobs(reference=reference)) == [first_job, second_job]
    assert list(cluster.banks[1].client.list_jobs(reference=reference)) == [other_banks_job]
    page = bank.http.get("/v1/checks", params={"reference": reference, "limit": 1}).json()
    assert page["has_more"]
    parameters = {"reference": reference, "cursor": page["next_cursor"]}
    page = bank.http.get("/v1/checks", params=parameters).json()
    assert [job["job_id"] for job in page["jobs"]] == [second_job.job_id]
    assert secret_text.encode() in receiver.wait_for_callbacks(second_job.job_id)[0].body
    assert "reference" in verify_job(first_job, bank.client.get_jwks()).unsigned_members
    directories = cluster.manifest_file.parent.glob("ledger-*/data/raft")
    logs = [content for directory in directories for content in read_files(directory)]
    assert any(bytes.fromhex(first_job.job_id) in content for content in logs)
    assert not any(secret_text.encode() in content for content in logs)


def test_reference_is_bounded_and_part_of_the_request(bank: Bank) -> None:
    request = {"idempotency_key": generate_id(), "borrower_id": generate_id()}
    longest = "𝄞" * 128
    assert run_check(bank.client, "bank-01", reference=longest, **request).reference == longest
    for reference, field in [
        ("other", "Idempotency-Key"),
        (None, "Idempotency-Key"),
        ("", "Idempotency-Key"),
        ("a" * 129, "reference"),
    ]:
        with pytest.raises(ApiError) as raised:
            submit_check(bank.client, "bank-01", reference=reference, **request)
        assert (raised.value.status, raised.value.field) == (422, field)


def test_member_banks_are_listed(cluster: Cluster) -> None:
    bank = cluster.banks[1]
    assert bank.client.list_banks() == [member.entry["id"] for member in cluster.banks]
    banks = bank.http.get("/v1/banks").json()["banks"]
    assert [entry["id"] for entry in banks if entry["is_own"]] == ["bank-01"]
