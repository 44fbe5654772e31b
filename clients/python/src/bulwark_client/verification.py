"""Offline verification of receipts, verdicts and webhooks."""

from collections.abc import Mapping
from contextlib import suppress
from datetime import datetime
from typing import Any

import jwt
from standardwebhooks.webhooks import Webhook, WebhookVerificationError

from .commitments import MODULUS, derive_mask
from .errors import InvalidArgumentError, VerificationError, reject_malformed_members
from .models import Job, PolicyId, Verdict, select_fields
from .request_verification import verify_request

_RECEIPT_VERSION = 1
_KEY_LENGTH = 32
_INCOMPLETE_OFFSET = 8


class VerifiedReceipt(dict[str, Any]):
    """A receipt's payload. `unsigned_members` names the job's members that it does not prove."""

    unsigned_members: tuple[str, ...] = ("decided_at", "fee_cents")


@reject_malformed_members("the job, the key set, the request or the policy")
def verify_job(
    job: Job,
    jwks: Mapping[str, Any],
    *,
    request: Mapping[str, Any] | None = None,
    policy: Mapping[str, Any] | None = None,
) -> VerifiedReceipt:
    """Verifies that `job` follows from its receipt, and returns the receipt's payload.

    With `request`, the body of `POST /v1/checks`, also verifies that the receipt is about it.
    Its `application` may be an `Application`, and its `hold` a `HoldRequest`. A request with a
    payoff also needs `policy`, the parsed file of the job's policy.

    Raises `VerificationError` otherwise. An expired job has no receipt, so it does not verify.
    """
    if job.receipt is None:
        raise VerificationError(f"job {job.job_id} is {job.state}, and has no receipt")
    payload = VerifiedReceipt(_decode_receipt(job.receipt, jwks))
    is_success = payload["state"] == "succeeded"
    signed_values = {
        "job_id": payload["job_id"],
        "state": payload["state"],
        "deadline": datetime.fromisoformat(payload["deadline"]),
        "fee": "charged" if is_success else "refunded",
        "error": payload.get("error"),
        "missing_contributors": tuple(payload.get("missing_contributors", ())),
        "verdict": _unmask_verdict(payload, job.verdict_key) if is_success else None,
        "verdict_key": job.verdict_key if is_success else None,
    }
    # Earlier clients save a job without these members.
    if job.consortium_wide is not None:
        signed_values["consortium_wide"] = payload.get("consortium_wide", False)
    if job.contributors is not None:
        signed_values["contributors"] = tuple(payload["contributors"])
    if job.policy is not None:
        policy_id = payload.get("policy")
        signed_values["policy"] = policy_id and PolicyId(**select_fields(PolicyId, policy_id))
    for name, signed_value in signed_values.items():
        if getattr(job, name) != signed_value:
            raise VerificationError(f"the job's {name} contradicts its receipt")
    if job.decided_at is None or job.decided_at.tzinfo is None:
        raise VerificationError("the job has no decided_at with a time zone")
    if job.decided_at > job.deadline:
        raise VerificationError(
            f"the job's decided_at {job.decided_at} is past its deadline {job.deadline}"
        )
    if request is not None:
        if "revision" not in payload:
            raise VerificationError(
                "the receipt is from release 0.1, and binds no borrower or application"
            )
        verify_request(payload, _decode_key("request_key", job.request_key), request, policy)
    elif job.request_key is not None:
        payload.unsigned_members += ("request_key",)
    if job.reference is not None:
        payload.unsigned_members += ("reference",)
    if job.unreadable:
        payload.unsigned_members += ("unreadable",)
    payload.unsigned_members += job.unknown_members
    return payload


def verify_webhook(body: bytes, headers: Mapping[str, str], webhook_secret: str) -> Job:
    """Verifies a callback's signature and timestamp, and returns its job.

    `body` must be the bytes as received. Raises `VerificationError` on any mismatch.
    """
    webhook = _build_webhook(webhook_secret)
    try:
        document = webhook.verify(body, dict(headers))
    except (WebhookVerificationError, ValueError) as error:
        raise VerificationError(f"the webhook does not verify: {error}") from error
    return Job.from_document(document)


def _build_webhook(webhook_secret: str) -> Webhook:
    # The decoder's exceptions hold the secret, so none is kept as a context.
    with suppress(Exception):
        return Webhook(webhook_secret)
    raise InvalidArgumentError("webhook_secret must be whsec_ followed by base64")


def _decode_receipt(receipt: str, jwks: Mapping[str, Any]) -> dict[str, Any]:
    try:
        key_id = jwt.get_unverified_header(receipt)["kid"]
        key = jwt.PyJWKSet.from_dict(dict(jwks))[key_id]
        payload: dict[str, Any] = jwt.decode(receipt, key, algorithms=["EdDSA"])
    except (jwt.PyJWTError, KeyError) as error:
        raise VerificationError(f"the receipt does not verify: {error}") from error
    if payload.get("version") != _RECEIPT_VERSION or key_id != f"group-{payload.get('group')}":
        raise VerificationError("the receipt has an unsupported version or another group's kid")
    return payload


def _decode_key(name: str, text: str | None) -> bytes:
    with suppress(ValueError):
        if len(key := bytes.fromhex(text or "")) == _KEY_LENGTH:
            return key
    raise VerificationError(f"the job has no {name} of {2 * _KEY_LENGTH} hexadecimal digits")


def _unmask_verdict(payload: Mapping[str, Any], verdict_key: str | None) -> Verdict:
    """Derives the mask from `verdict_key`, checks it against the commitment, and removes it."""
    key = _decode_key("verdict_key", verdict_key)
    mask, commitment = derive_mask(key, payload["group"], payload["attempt"])
    if commitment != payload["mask_commitment"]:
        raise VerificationError("verdict_key does not match the receipt's mask_commitment")
    is_complete = not payload.get("missing_contributors")
    value = (int(payload["masked_verdict"], 16) - mask) % MODULUS
    bits = value if is_complete else value - _INCOMPLETE_OFFSET
    if not 0 <= bits <= 0b111:
        raise VerificationError("the receipt's masked_verdict does not unmask to a verdict")
    return Verdict(
        approved=value == 0b111,
        complete=is_complete,
        dti_ok=bool(bits & 0b001),
        exposure_ok=bool(bits & 0b010),
        stress_ok=bool(bits & 0b100),
    )
