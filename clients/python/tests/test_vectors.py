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


@pytest.mark.parametrize("value", [None, 1, "x", ["00"], {"a": 1}], ids=repr)
def test_altered_member_raises_no_other_error(value: object) -> None:
    case = next(case for case in VECTORS["cases"] if case["is_valid"] and "request" in case)
    rejected_count = 0
    for part in "job", "request":
        for name in [*case[part], "contributors"]:
            members = case[part] | {name: value}
            altered = case | {
                part: {key: item for key, item in members.items() if item is not None}
            }
            try:
                job = Job.from_document(altered["job"])
                verify_job(job, VECTORS["jwks"], request=altered["request"])
            except VerificationError:
                rejected_count += 1
    assert rejected_count >= 8
