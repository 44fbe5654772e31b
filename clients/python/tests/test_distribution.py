"""The OpenAPI document and the wheel, as a new user gets them."""

import subprocess
import sys
from pathlib import Path

from support import PROJECT_DIRECTORY, Bank, Cluster

SCHEMATHESIS_CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_schema_conformance",
    "ignored_auth",
]


def test_schemathesis_finds_no_crash_and_no_undocumented_response(
    bank: Bank, tmp_path: Path
) -> None:
    command = [
        str(Path(sys.executable).with_name("schemathesis")),
        "run",
        f"{bank.entry['url']}/openapi.json",
        f"--header=Authorization: Bearer {bank.entry['api_token']}",
        f"--checks={','.join(SCHEMATHESIS_CHECKS)}",
        "--max-examples=50",
        "--seed=1",
        "--request-timeout=90",
    ]
    subprocess.run(command, cwd=tmp_path, check=True)


def test_client_from_its_wheel_runs_the_loan_desk(cluster: Cluster, tmp_path: Path) -> None:
    python = tmp_path / "environment/bin/python"
    build = [sys.executable, "-m", "build", "--wheel", f"--outdir={tmp_path}", PROJECT_DIRECTORY]
    subprocess.run(list(map(str, build)), check=True)
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "environment"], check=True)
    subprocess.run([python, "-m", "pip", "install", "--quiet", *tmp_path.glob("*.whl")], check=True)
    example = PROJECT_DIRECTORY / "examples/loan_desk.py"
    output = subprocess.check_output([python, "-I", example, cluster.manifest_file], text=True)
    decisions = [line.partition(",")[0] for line in output.splitlines()]
    assert decisions == ["b-123: approved", "b-456: declined"]
