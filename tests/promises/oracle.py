"""The loan check in plaintext and the receipt's verdict mask, written from docs/ alone."""

import hashlib
import hmac
import struct

from .record import Books, Json

MAX_AMOUNT = 2**34 - 1
MODULUS = 2**61 - 1


def sum_positions(books: Books, borrower_id: str, banks: list[str]) -> list[list[int]]:
    """Returns the balance, variable-rate balance and monthly payment at each of `banks`."""
    return [
        [sum(row[column] for row in books[bank].get(borrower_id, [])) for column in range(3)]
        for bank in banks
    ]


def compute_verdict(policy: Json, books: Books, request: Json) -> Json | None:
    """Returns the verdict of `request`, or None if a position is out of range."""
    positions = sum_positions(books, request["borrower_id"], request["contributors"])
    if any(amount > MAX_AMOUNT for position in positions for amount in position):
        return None
    balance, variable_balance, payment = map(sum, zip(*positions, strict=True))
    application = request["application"]
    income = application["monthly_income_cents"]
    balance += application["requested_amount_cents"]
    variable_balance += application.get("variable_rate_amount_cents", 0)
    payment += application["monthly_payment_cents"]
    passed_count = sum(
        120000 * payment + scenario["rate_shock_bps"] * variable_balance
        <= 12 * scenario["max_dti_bps"] * income
        for scenario in policy["scenarios"]
    )
    verdict = {
        "dti_ok": 10000 * payment <= policy["max_dti_bps"] * income,
        "exposure_ok": balance <= policy["max_exposure_months"] * income,
        "stress_ok": passed_count >= policy["min_passed_scenarios"],
    }
    return {"approved": all(verdict.values()), "complete": True, **verdict}


def encode_verdict(verdict: Json) -> int:
    """Returns the field element that the workers mask."""
    test_bits = verdict["dti_ok"] + 2 * verdict["exposure_ok"] + 4 * verdict["stress_ok"]
    return int(test_bits + 8 * (not verdict["complete"]))


def derive_mask(verdict_key: str, group: int, attempt: int) -> tuple[int, str]:
    """Returns the mask of one lease and its `mask_commitment`."""

    def derive_block(index: int) -> bytes:
        message = b"bulwark v1 verdict mask" + struct.pack(">HBB", group, attempt, index)
        return hmac.digest(bytes.fromhex(verdict_key), message, "sha256")

    coefficients = [word % 2**61 for word in struct.unpack_from("<3Q", derive_block(0))]
    digests = b""
    for x in range(1, 6):
        share = sum(value * x**power for power, value in enumerate(coefficients)) % MODULUS
        digests += hashlib.sha256(derive_block(x)[:16] + struct.pack("<Q", share)).digest()
    return coefficients[0], hashlib.sha256(digests).hexdigest()


def compute_commitments(request_key: str, request: Json, candidates: list[int]) -> Json:
    """Returns the `borrower_commitment` and `application_commitment` of `request`."""
    key = bytes.fromhex(request_key)
    label = "bulwark v2 borrower salt"
    if hold := request.get("hold"):
        label = f"bulwark v3 borrower salt{hold['id']}"
    salt = hmac.digest(key, label.encode(), "sha256")
    names = ("monthly_income", "requested_amount", "monthly_payment", "variable_rate_amount")
    digests = b""
    for group in candidates:
        messages = [b"bulwark v2 application" + struct.pack(">HB", group, i) for i in range(10)]
        blocks = [hmac.digest(key, message, "sha256") for message in messages]
        for x in range(1, 6):
            encoding = blocks[x][:16]
            for name, block in zip(names, blocks[6:], strict=True):
                a, b = (word % 2**61 for word in struct.unpack_from("<2Q", block))
                amount = request["application"].get(f"{name}_cents", 0)
                encoding += struct.pack("<Q", (amount + a * x + b * x * x) % MODULUS)
            digests += hashlib.sha256(encoding).digest()
    return {
        "borrower_commitment": hashlib.sha256(salt + request["borrower_id"].encode()).hexdigest(),
        "application_commitment": hashlib.sha256(digests).hexdigest(),
    }
