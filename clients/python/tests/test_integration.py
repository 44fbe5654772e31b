"""What an integrator uses besides checks: waiting, tokens, request IDs and the webhook's schema."""

import json
import os
import re
import signal
import threading
import tomllib
from collections.abc import Iterator

import httpx
import jsonschema_rs
import pytest
import tomli_w
from support import (
    APPLICATION,
    JOB_TIMEOUT_MS,
    Bank,
    Cluster,
    WebhookReceiver,
    generate_id,
    pause_process,
    replace_file,
    run_check,
    wait_until,
)

SCOPES = ["checks", "holds", "history", "audit"]


def post_check(bank: Bank, headers: dict[str, str], **parameters: int) -> httpx.Response:
    body = {
        "borrower_id": headers["Idempotency-Key"],
        "contributors": ["bank-01", "bank-04"],
        "application": APPLICATION.to_document(),
        "timeout_ms": JOB_TIMEOUT_MS,
    }
    return bank.http.post("/v1/checks", json=body, headers=headers, params=parameters)


def find_log_line(bank: Bank, text: str) -> str:
    lines = (line for line in bank.read_log().splitlines() if text in line)
    return next(lines, "").replace('"', "")


def test_submission_that_waits_returns_the_terminal_job(bank: Bank) -> None:
    headers = {"Idempotency-Key": generate_id()}
    response = post_check(bank, headers, wait_ms=JOB_TIMEOUT_MS)
    document = response.json()
    assert (response.status_code, document["verdict"]["approved"]) == (202, True)
    assert bank.http.get(response.headers["Location"]).json() == document
    assert post_check(bank, headers, wait_ms=JOB_TIMEOUT_MS).json() == document
    headers = {"Idempotency-Key": generate_id()}
    assert post_check(bank, headers, wait_ms=-1).status_code == 400
    assert bank.client.find_job(headers["Idempotency-Key"]) is None


def test_every_response_has_a_request_id(bank: Bank) -> None:
    for headers, pattern in [
        ({}, "[0-9a-f]{16}"),
        ({"Request-Id": "desk-1.a_b"}, r"desk-1\.a_b"),
        ({"X-Request-Id": "proxy-7"}, "proxy-7"),
        ({"Request-Id": 'a" token=b'}, "[0-9a-f]{16}"),
        ({"Authorization": ""}, "[0-9a-f]{16}"),
    ]:
        for path in ["/v1/banks", "/unknown"]:
            assert re.fullmatch(pattern, bank.http.get(path, headers=headers).headers["Request-Id"])


def test_slow_check_is_logged_with_the_bank_that_it_waited_for(cluster: Cluster) -> None:
    bank, slow_pid = cluster.banks[0], cluster.banks[4].pid
    assert slow_pid is not None
    headers = {"Idempotency-Key": generate_id(), "Request-Id": generate_id()}
    pause_process(slow_pid)
    threading.Timer(1.5, os.kill, [slow_pid, signal.SIGCONT]).start()
    document = post_check(bank, headers, wait_ms=JOB_TIMEOUT_MS).json()
    line = wait_until(lambda: find_log_line(bank, headers["Request-Id"]), "the check is logged")
    fields = dict(re.findall(r"(\w+)[=:] ?([\w-]+)", line))
    assert (fields["job_id"], fields["last_bank"]) == (document["job_id"], "bank-04"), line
    assert 500 <= int(fields["collection_ms"]) <= int(fields["total_ms"]), line


def build_token(scope: str) -> str:
    return f"secret-of-the-{scope}-system"


@pytest.fixture
def scoped_bank(bank: Bank) -> Iterator[Bank]:
    """The running agent gets a token for each scope, and loses them afterwards."""
    original_text = bank.config_file.read_text()
    config = tomllib.loads(original_text)
    config["agent"]["tokens"] = [
        {"name": f"{scope}-system", "token": build_token(scope), "scopes": [scope]}
        for scope in SCOPES
    ]
    headers = {"Authorization": f"Bearer {build_token('audit')}"}
    replace_file(bank.config_file, tomli_w.dumps(config))
    wait_until(lambda: bank.http.get("/v1/banks", headers=headers).is_success, "tokens are added")
    yield bank
    replace_file(bank.config_file, original_text)
    wait_until(lambda: bank.http.get("/v1/banks", headers=headers).is_error, "tokens are revoked")


def test_token_reaches_exactly_the_routes_of_its_scope(scoped_bank: Bank) -> None:
    expected_scopes = {
        "checks": {"post /v1/checks", "get /v1/checks/{job_id}", "post /v1/idempotency-keys"},
        "holds": {
            "get /v1/holds",
            "delete /v1/holds/{id}",
            "post /v1/holds/{id}/fund",
            "delete /v1/lost-holds",
        },
        "history": {"get /v1/checks", "get /v1/export", "get /v1/statement", "get /v1/account"},
        "audit": {"post /v1/borrower-digest"},
    }
    for template, operations in scoped_bank.http.get("/openapi.json").json()["paths"].items():
        for method, operation in operations.items():
            required = [
                name
                for entry in operation.get("security", [])
                for name in entry.get("api_token", [])
            ]
            path = re.sub(r"\{\w+\}", "0" * 32, template)
            for scope in SCOPES:
                headers = {"Authorization": f"Bearer {build_token(scope)}"}
                response = scoped_bank.http.request(method, path, headers=headers)
                assert (response.status_code == 403) == (required not in ([], [scope])), path
                if required == [scope]:
                    expected_scopes[scope].discard(f"{method} {template}")
    assert not any(expected_scopes.values()), expected_scopes


def test_digest_lookup_is_logged_with_its_token_and_without_the_id(scoped_bank: Bank) -> None:
    borrower_id = generate_id()
    headers = {"Authorization": f"Bearer {build_token('audit')}"}
    body = {"borrower_id": borrower_id}
    response = scoped_bank.http.post("/v1/borrower-digest", json=body, headers=headers)
    request_id = response.headers["Request-Id"]
    line = wait_until(lambda: find_log_line(scoped_bank, request_id), "the lookup is logged")
    assert "audit-system" in line and response.json()["borrower_digest"] in line
    assert borrower_id not in scoped_bank.read_log()
    assert build_token("audit") not in scoped_bank.read_log()


def test_callback_matches_its_description(bank: Bank, receiver: WebhookReceiver) -> None:
    document = bank.http.get("/openapi.json").json()
    operation = document["webhooks"]["job_finished"]["post"]
    [callback, *_] = receiver.wait_for_callbacks(run_check(bank.client, "bank-01").job_id)
    names = {parameter["name"] for parameter in operation["parameters"]}
    assert names == {name for name in callback.headers if name.startswith("webhook-")}
    schema = operation["requestBody"]["content"]["application/json"]["schema"]
    validator = jsonschema_rs.validator_for(schema | {"components": document["components"]})
    assert validator.is_valid(json.loads(callback.body)) and not validator.is_valid({})
