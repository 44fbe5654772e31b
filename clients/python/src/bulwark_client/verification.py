"""Offline verification of receipts, verdicts and webhooks."""

import hashlib
import hmac
from collections.abc import Mapping
from contextlib import suppress
from datetime import datetime
from typing import Any

import jwt
from standardwebhooks.webhooks import Webhook, WebhookVerificationError

from .errors import InvalidArgumentError, VerificationError
from .models import Job, Verdict

_RECEIPT_VERSION = 1
_MODULUS = 2**61 - 1
_GROUP_SIZE = 5
_MASK_LABEL = b"bulwark v1 verdict mask"


def verify_job(job: Job, jwks: Mapping[str, Any]) -> dict[str, Any]:
    """Verifies that `job` follows from its receipt, and returns the receipt's payload.

    Raises `VerificationError` otherwise. An expired job has no receipt, so it does not verify.
    """
    if job.receipt is None:
        raise VerificationError(f"job {job.job_id} is {job.state}, and has no receipt")
    payload = _decode_receipt(job.receipt, jwks)
    is_success = payload["state"] == "succeeded"
    signed_values = {
        "job_id": payload["job_id"],
        "state": payload["state"],
        "deadline": datetime.fromisoformat(payload["deadline"]),
        "fee": "charged" if is_success else "refunded",
        "error": payload.get("error"),
        "verdict": _unmask_verdict(payload, job.verdict_key) if is_success else None,
    }
    for name, signed_value in signed_values.items():
        if getattr(job, name) != signed_value:
            raise VerificationError(f"the job's {name} contradicts its receipt")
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


def _unmask_verdict(payload: Mapping[str, Any], verdict_key: str | None) -> Verdict:
    """Derives the mask from `verdict_key`, checks it against the commitment, and removes it."""
    try:
        key = bytes.fromhex(verdict_key or "")
    except ValueError as error:
        raise VerificationError("verdict_key is not hexadecimal") from error
    prefix = _MASK_LABEL + payload["group"].to_bytes(2, "big") + bytes([payload["attempt"]])
    blocks = [hmac.digest(key, prefix + bytes([i]), "sha256") for i in range(_GROUP_SIZE + 1)]
    mask, linear, quadratic = (
        int.from_bytes(blocks[0][offset : offset + 8], "little") & _MODULUS for offset in (0, 8, 16)
    )
    commitment = hashlib.sha256()
    for point in range(1, _GROUP_SIZE + 1):
        share = (mask + linear * point + quadratic * point**2) % _MODULUS
        commitment.update(hashlib.sha256(blocks[point][:16] + share.to_bytes(8, "little")).digest())
    if commitment.hexdigest() != payload["mask_commitment"]:
        raise VerificationError("verdict_key does not match the receipt's mask_commitment")
    bits = (int(payload["masked_verdict"], 16) - mask) % _MODULUS
    if bits > 0b111:
        raise VerificationError("the receipt's masked_verdict does not unmask to a verdict")
    return Verdict(
        approved=bits == 0b111,
        dti_ok=bool(bits & 0b001),
        exposure_ok=bool(bits & 0b010),
        stress_ok=bool(bits & 0b100),
    )
