"""The published test vectors, which need no cluster."""

import json
from contextlib import nullcontext
from typing import Any

import pytest
from support import PROJECT_DIRECTORY

from bulwark_client import Job, VerificationError, verify_job

VECTORS = json.loads((PROJECT_DIRECTORY.parent / "test-vectors/receipts.json").read_bytes())


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["name"])
def test_vector_verifies_exactly_if_it_is_valid(case: dict[str, Any]) -> None:
    job = Job.from_document(case["job"])
    with nullcontext() if case["is_valid"] else pytest.raises(VerificationError):
        verify_job(job, VECTORS["jwks"], request=case.get("request"), policy=case.get("policy"))
