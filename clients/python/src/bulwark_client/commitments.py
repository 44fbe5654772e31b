"""The commitments of a receipt, as docs/reference/receipts.md defines them."""

import hashlib
import hmac
from collections.abc import Sequence

MODULUS = 2**61 - 1
_POINTS = range(1, 6)
_FIRST_COEFFICIENT_BLOCK = 6
_LOAN_AMOUNT_COUNT = 4


def derive_mask(verdict_key: bytes, group: int, attempt: int) -> tuple[int, str]:
    """Returns the verdict mask of one lease, and its `mask_commitment`."""
    prefix = b"bulwark v1 verdict mask" + group.to_bytes(2, "big") + bytes([attempt])
    polynomial = _read_elements(_derive_block(verdict_key, prefix, 0), 3)
    digests = _hash_shares(verdict_key, prefix, [polynomial])
    return polynomial[0], hashlib.sha256(digests).hexdigest()


def commit_to_applicants(request_key: bytes, ids: Sequence[str], hold_id: str | None) -> str:
    """Returns the `borrower_commitment` of a borrower and its co-borrowers, as submitted."""
    label = b"bulwark v2 borrower salt"
    if hold_id is not None:
        label = b"bulwark v3 borrower salt" + hold_id.encode()
    salt = hmac.digest(request_key, label, "sha256")
    return hashlib.sha256(salt + b"\xff".join(text.encode() for text in ids)).hexdigest()


def commit_to_options(
    request_key: bytes, is_background: bool, has_callback: bool, ttl_seconds: int, hold_id: str
) -> str:
    """Returns the `options_commitment`. Without a hold, its two arguments are 0 and ""."""
    options = bytes([is_background, has_callback]) + ttl_seconds.to_bytes(4, "big")
    message = b"bulwark v3 options" + options + hold_id.encode()
    return hmac.digest(request_key, message, "sha256").hex()


def commit_to_application(
    request_key: bytes, amounts: Sequence[int], candidates: Sequence[int]
) -> str:
    """Returns the `application_commitment` of the seven `amounts`."""
    if not any(amounts[_LOAN_AMOUNT_COUNT:]):
        amounts = amounts[:_LOAN_AMOUNT_COUNT]
    commitment = hashlib.sha256()
    for group in candidates:
        prefix = b"bulwark v2 application" + group.to_bytes(2, "big")
        polynomials = [
            [amount, *_read_elements(_derive_block(request_key, prefix, index), 2)]
            for index, amount in enumerate(amounts, _FIRST_COEFFICIENT_BLOCK)
        ]
        commitment.update(_hash_shares(request_key, prefix, polynomials))
    return commitment.hexdigest()


def _derive_block(key: bytes, prefix: bytes, index: int) -> bytes:
    return hmac.digest(key, prefix + bytes([index]), "sha256")


def _read_elements(block: bytes, count: int) -> list[int]:
    return [int.from_bytes(block[8 * index :][:8], "little") & MODULUS for index in range(count)]


def _hash_shares(key: bytes, prefix: bytes, polynomials: Sequence[Sequence[int]]) -> bytes:
    """Returns the five members' digests of their salt and their shares of `polynomials`."""
    digests = b""
    for point in _POINTS:
        digest = hashlib.sha256(_derive_block(key, prefix, point)[:16])
        for value, linear, quadratic in polynomials:
            share = (value + linear * point + quadratic * point**2) % MODULUS
            digest.update(share.to_bytes(8, "little"))
        digests += digest.digest()
    return digests
