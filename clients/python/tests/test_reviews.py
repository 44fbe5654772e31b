"""Background checks and `bulwark batch`."""

import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest
from support import APPLICATION, Bank, Cluster, WebhookReceiver, generate_id, run_check, wait_until

from bulwark_client import Job, verify_job

HEADER = "borrower_id;monthly_income_cents;requested_amount_cents;monthly_payment_cents\r\n"


def write_portfolio(path: Path, row_count: int) -> list[str]:
    """Every second borrower is declined."""
    borrower_ids = [generate_id() for _ in range(row_count)]
    rows = (f"{id_};650000;0;{index % 2 * 600_000}\r\n" for index, id_ in enumerate(borrower_ids))
    path.write_bytes((HEADER + "".join(rows)).encode("utf-8-sig"))
    return borrower_ids


def build_command(cluster: Cluster, path: Path, *options: str) -> list[str]:
    directory = f"--directory={cluster.manifest_file.parent}"
    return [os.environ["BULWARK_BINARY"], "batch", str(path), directory, *options]


def run_command(command: list[str]) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def read_lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def count_charged_jobs(bank: Bank) -> int:
    return int(bank.http.get("/v1/account").json()["charged_count"])


def test_job_without_a_callback_is_posted_only_on_redelivery(
    bank: Bank, receiver: WebhookReceiver
) -> None:
    request: dict[str, Any] = {
        "borrower_id": generate_id(),
        "application": APPLICATION,
        "priority": "background",
        "callback": False,
    }
    job = bank.client.submit_check(timeout_ms=30_000, wait=True, **request)
    assert job.verdict is not None and job.verdict.approved
    later_jobs = [run_check(bank.client, "bank-01") for _ in range(8)]
    for later_job in later_jobs:
        receiver.wait_for_callbacks(later_job.job_id)
    assert job.job_id not in {callback.headers["webhook-id"] for callback in receiver.callbacks}
    assert bank.http.post(f"/v1/checks/{job.job_id}/redeliver").is_success
    receiver.wait_for_callbacks(job.job_id)


def test_review_resumes_after_crashes_with_one_fee_for_each_check(
    cluster: Cluster, receiver: WebhookReceiver, tmp_path: Path
) -> None:
    bank, path = cluster.banks[0], tmp_path / "portfolio.csv"
    results = tmp_path / "portfolio.csv.results/results.jsonl"
    borrower_ids, initial_count = write_portfolio(path, 400), count_charged_jobs(bank)
    command = build_command(cluster, path, "--concurrency=4")
    for signal_number in signal.SIGKILL, signal.SIGINT, signal.SIGKILL:
        size = results.stat().st_size + 20_000 if results.exists() else 20_000
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            wait_until(
                lambda size=size: results.exists() and results.stat().st_size > size,  # type: ignore[misc]
                "the review has new results",
            )
            process.send_signal(signal.SIGSTOP)
            assert "another `bulwark batch` is using it" in run_command(command).stderr
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            message = process.communicate()[1]
            assert ("to resume" in message) == (signal_number == signal.SIGINT)
    # A power loss drops unsynced results, and can leave zeros.
    results.write_bytes(results.read_bytes()[:-10_000] + bytes(100))
    # Sorting the file, or repeating a row, changes no key.
    lines = path.read_text(encoding="utf-8-sig").splitlines(keepends=True)
    path.write_text("".join([lines[0], *sorted(lines[1:]), lines[1]]))
    with subprocess.Popen(
        build_command(cluster, path, "--concurrency=32"), stdout=subprocess.PIPE, text=True
    ) as process:
        size = results.stat().st_size
        wait_until(lambda: results.stat().st_size > size, "the review has resumed")
        bank.restart_agent()
        assert process.communicate()[0].startswith("200 approved, 200 declined\n")
    assert process.returncode == 0
    documents = read_lines(results)
    assert sorted(item["request"]["borrower_id"] for item in documents) == sorted(borrower_ids)
    assert count_charged_jobs(bank) == initial_count + 400
    jwks = bank.client.get_jwks()
    for item in documents:
        assert item["verdict"]["approved"] == (
            borrower_ids.index(item["request"]["borrower_id"]) % 2 == 0
        )
        verify_job(Job.from_document(item), jwks, request=item["request"])
    posted_ids = {callback.headers["webhook-id"] for callback in receiver.callbacks}
    assert posted_ids.isdisjoint(item["job_id"] for item in documents)
    (tmp_path / "jwks.json").write_text(json.dumps(jwks))
    verification = [command[0], "verify", f"--jwks={tmp_path / 'jwks.json'}", str(results)]
    assert run_command(verification).stdout.count("valid: group") == 400
    assert "already has a result" in run_command(command).stderr
    assert count_charged_jobs(bank) == initial_count + 400


def test_corrected_row_is_the_only_new_check(cluster: Cluster, tmp_path: Path) -> None:
    bank, path, output = cluster.banks[0], tmp_path / "checks.jsonl", tmp_path / "out"
    request = {"borrower_id": generate_id(), "application": APPLICATION.to_document()}
    path.write_text(f"{json.dumps(request)}\n{json.dumps(request | {'policy': 'defualt'})}\n")
    initial_count = count_charged_jobs(bank)
    command = build_command(cluster, path, f"--output={output}")
    result = run_command(command)
    assert (result.returncode, result.stdout.splitlines()[0]) == (
        3,
        "1 approved, 0 declined, 1 refused",
    )
    [refusal] = read_lines(output / "refusals.jsonl")
    assert (refusal["line"], refusal["problem"]["field"]) == (2, "policy")
    path.write_text(path.read_text().replace("defualt", "default"))
    assert run_command(command).returncode == 0
    assert read_lines(output / "refusals.jsonl") == []
    assert count_charged_jobs(bank) == initial_count + 2
    (output / "run-id").unlink()
    assert "second fee" in run_command(command).stderr


@pytest.mark.parametrize(
    ("row", "token", "expected"),
    [
        ("b-2;6.500,00;0;0", None, "line 3: monthly_income_cents must be a whole number"),
        ("b-2;650000;0;0", "another-token", "401"),
    ],
)
def test_bad_row_or_token_submits_nothing(
    bank: Bank,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    row: str,
    token: str | None,
    expected: str,
) -> None:
    path, initial_count = tmp_path / "portfolio.csv", count_charged_jobs(bank)
    path.write_text(f"{HEADER}b-1;650000;0;0\n{row}\n")
    monkeypatch.setenv("BULWARK_API_TOKEN", token or bank.entry["api_token"])
    command = [os.environ["BULWARK_BINARY"], "batch", str(path), f"--url={bank.entry['url']}"]
    result = run_command(command)
    assert result.returncode == 1 and expected in result.stderr
    assert count_charged_jobs(bank) == initial_count


def test_rerun_keeps_every_result_and_repeats_an_incomplete_one(
    cluster: Cluster, tmp_path: Path
) -> None:
    bank, path, output = cluster.banks[0], tmp_path / "portfolio.csv", tmp_path / "out"
    write_portfolio(path, 3)
    command, initial_count = (
        build_command(cluster, path, f"--output={output}"),
        count_charged_jobs(bank),
    )
    assert run_command(command).returncode == 0
    first, second, third = (output / "results.jsonl").read_text().splitlines()
    incomplete = first.replace('"complete":true', '"complete":false')
    assert incomplete != first
    (output / "results.jsonl").write_text(f"{incomplete}\n\n{second}\r\nnote\n{third}")

    # The other rows are not in this file, so nothing would fetch their results again.
    lines = path.read_text(encoding="utf-8-sig").splitlines(keepends=True)
    path.write_text(lines[0] + lines[json.loads(first)["line"] - 1])
    assert run_command(command).returncode == 0
    *kept, repeated = (output / "results.jsonl").read_text().splitlines()
    assert kept == [second, third]
    assert json.loads(repeated)["job_id"] != json.loads(first)["job_id"]
    assert (output / "replaced.jsonl").read_text() == f"{incomplete}\nnote\n"

    # A power loss that drops the new result costs no further fee.
    (output / "results.jsonl").write_text(f"{second}\n{third}\n")
    assert run_command(command).returncode == 0
    assert read_lines(output / "results.jsonl")[-1] == json.loads(repeated)
    assert count_charged_jobs(bank) == initial_count + 4


def test_closed_output_pipe_does_not_abort_the_command(cluster: Cluster, tmp_path: Path) -> None:
    write_portfolio(tmp_path / "portfolio.csv", 1)
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as pipe:
        for name, expected in ("portfolio.csv", 0), ("absent.csv", 1):
            command = build_command(cluster, tmp_path / name)
            result = subprocess.run(command, stdout=pipe, stderr=pipe, timeout=120, check=False)
            assert result.returncode == expected
