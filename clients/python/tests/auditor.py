"""The Python verifier and `bulwark verify`, which must agree."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from bulwark_client import Job, VerificationError, verify_job

Json = dict[str, Any]


@dataclass
class Auditor:
    """Runs both verifiers on the same documents."""

    directory: Path
    jwks: Json
    policy: Json | None = None

    def run_command(self, document: Json, request: Json | None) -> subprocess.CompletedProcess[str]:
        files = {"job": document, "jwks": self.jwks, "request": request, "policy": self.policy}
        for name, value in files.items():
            (self.directory / name).write_text(json.dumps(value))
        command = [os.environ["BULWARK_BINARY"], "verify", "--jwks", "jwks", "job"]
        command += ["--request", "request"] if request else []
        command += ["--policy", "policy"] if request and self.policy else []
        return subprocess.run(command, cwd=self.directory, capture_output=True, text=True)

    def list_unsigned_members(self, document: Json, request: Json | None = None) -> set[str]:
        receipt = verify_job(
            Job.from_document(document), self.jwks, request=request, policy=self.policy
        )
        result = self.run_command(document, request)
        assert result.returncode == 0, result.stderr
        members = set(result.stdout.rpartition("unsigned: ")[2].strip().split(", "))
        assert members == set(receipt.unsigned_members)
        return members

    def assert_refused(self, cause: str, document: Json, request: Json | None = None) -> None:
        with pytest.raises(VerificationError, match=cause):
            verify_job(Job.from_document(document), self.jwks, request=request, policy=self.policy)
        result = self.run_command(document, request)
        assert (result.returncode, result.stdout) == (1, "")
        assert cause in result.stderr
