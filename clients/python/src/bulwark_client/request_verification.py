"""Verifies that a receipt is about one request, and that an agent must have accepted it."""

import hashlib
import json
from collections.abc import Mapping
from dataclasses import astuple
from typing import Any, TypeVar

from .commitments import commit_to_applicants, commit_to_application, commit_to_options
from .errors import VerificationError
from .models import Application, HoldRequest

_MAX_AMOUNT_CENTS = 2**34 - 1
_MAX_TTL_SECONDS = 180 * 24 * 3600
_REQUEST_MEMBERS = {
    "borrower_id",
    "co_borrower_ids",
    "contributors",
    "timeout_ms",
    "policy",
    "reference",
    "application",
    "hold",
    "priority",
    "callback",
}
# The members of a policy's file, in the order that its digest covers.
_POLICY_MEMBERS = (
    "format_version",
    "name",
    "version",
    "rules",
    "position_grid",
    "balance_cents",
    "monthly_payment_cents",
    "rate_shock_bps",
    "max_dti_bps",
    "max_exposure_months",
    "min_passed_scenarios",
    "scenarios",
)

_Model = TypeVar("_Model", Application, HoldRequest)


def verify_request(
    payload: Mapping[str, Any],
    key: bytes,
    request: Mapping[str, Any],
    policy: Mapping[str, Any] | None,
) -> None:
    """Raises `VerificationError` unless the signed `payload` commits to `request` under `key`."""
    if unknown_names := sorted(request.keys() - _REQUEST_MEMBERS):
        raise VerificationError(f"the request has the unknown field {unknown_names[0]!r}")
    request = {name: value for name, value in request.items() if value is not None}
    application = _parse_application(request.get("application", {}))
    _verify_payoff(payload, application, policy)
    hold = _parse_hold(request["hold"]) if "hold" in request else None
    co_borrower_ids = request.get("co_borrower_ids", ())
    if not isinstance(co_borrower_ids, list | tuple):
        raise VerificationError("the request's co_borrower_ids must be a list")
    ids: list[Any] = [request.get("borrower_id"), *co_borrower_ids]
    id_fields = "borrower_id or co_borrower_ids" if co_borrower_ids else "borrower_id"
    if "contributors" in request:
        is_complete = not payload["missing_contributors"]
        named_banks = set(request["contributors"])
        has_same_contributors = is_complete and named_banks == set(payload["contributors"])
    else:
        has_same_contributors = payload.get("consortium_wide") is True
    comparisons = {
        "hold, priority or callback": _has_same_options(payload, key, request, hold),
        id_fields: all(isinstance(text, str) for text in ids)
        and commit_to_applicants(key, ids, hold.id if hold else None)
        == payload["borrower_commitment"],
        "application": commit_to_application(key, astuple(application), payload["candidates"])
        == payload["application_commitment"],
        "contributors": has_same_contributors,
        "policy": request.get("policy", "default") == payload["policy"]["name"],
    }
    for name, is_equal in comparisons.items():
        if not is_equal:
            raise VerificationError(f"the request's {name} contradicts the receipt")


def _parse_object(model: type[_Model], name: str, value: Any) -> _Model:
    if isinstance(value, model):
        return value
    try:
        return model(**{member: item for member, item in value.items() if item is not None})
    except (AttributeError, TypeError) as error:
        raise VerificationError(f"the request's {name} is malformed: {error}") from None


def _parse_application(value: Any) -> Application:
    application = _parse_object(Application, "application", value)
    # Amounts that differ by the field's modulus have the same shares.
    amounts = astuple(application)
    if not all(type(amount) is int and 0 <= amount <= _MAX_AMOUNT_CENTS for amount in amounts):
        raise VerificationError(
            f"the request's application must have integers from 0 to {_MAX_AMOUNT_CENTS}"
        )
    return application


def _parse_hold(value: Any) -> HoldRequest:
    hold = _parse_object(HoldRequest, "hold", value)
    has_ttl = type(hold.ttl_seconds) is int and 1 <= hold.ttl_seconds <= _MAX_TTL_SECONDS
    if not (has_ttl and isinstance(hold.id, str) and hold.id):
        raise VerificationError(
            f"the request's hold must have an id, and ttl_seconds from 1 to {_MAX_TTL_SECONDS}"
        )
    return hold


def _has_same_options(
    payload: Mapping[str, Any], key: bytes, request: Mapping[str, Any], hold: HoldRequest | None
) -> bool:
    priority, has_callback = request.get("priority", "live"), request.get("callback", True)
    if priority not in ("live", "background") or not isinstance(has_callback, bool):
        return False
    if "options_commitment" not in payload:
        return hold is None and priority == "live" and has_callback
    ttl_seconds, hold_id = (hold.ttl_seconds, hold.id) if hold else (0, "")
    commitment = commit_to_options(
        key, priority == "background", has_callback, ttl_seconds, hold_id
    )
    return bool(commitment == payload["options_commitment"])


def _sort_policy_members(value: Any) -> Any:
    if isinstance(value, Mapping):
        names = sorted(value, key=_POLICY_MEMBERS.index)
        return {
            name: _sort_policy_members(value[name]) for name in names if value[name] is not None
        }
    return list(map(_sort_policy_members, value)) if isinstance(value, list) else value


def _verify_payoff(
    payload: Mapping[str, Any], application: Application, policy: Mapping[str, Any] | None
) -> None:
    """The circuit does not clamp, so a payoff above the booked debt would offset the new loan."""
    has_payoff = any(astuple(application)[4:])
    policy_name = '"{name}" version {version}'.format_map(payload["policy"])
    if policy is None:
        if has_payoff:
            raise VerificationError(
                "the request has a payoff,"
                f" so its verification needs the file of policy {policy_name}"
            )
        return
    try:
        text = json.dumps(_sort_policy_members(policy), separators=(",", ":"))
    except ValueError:
        raise VerificationError("the policy file has an unknown member") from None
    if hashlib.sha256(text.encode()).hexdigest() != payload["policy_digest"]:
        raise VerificationError(
            f"the policy file does not have the receipt's policy_digest, of policy {policy_name}"
        )
    if has_payoff and (test := _find_failed_test(policy["rules"], application)):
        raise VerificationError(
            f"the request's application has a payoff, and its new loan alone fails {test}"
        )


def _find_failed_test(rules: Mapping[str, Any], application: Application) -> str | None:
    income, balance, payment, variable_rate_balance = astuple(application)[:4]
    passed_count = sum(
        120_000 * payment + scenario["rate_shock_bps"] * variable_rate_balance
        <= 12 * scenario["max_dti_bps"] * income
        for scenario in rules["scenarios"]
    )
    results = {
        "dti_ok": 10_000 * payment <= rules["max_dti_bps"] * income,
        "exposure_ok": balance <= rules["max_exposure_months"] * income,
        "stress_ok": passed_count >= rules["min_passed_scenarios"],
    }
    return next((name for name, is_ok in results.items() if not is_ok), None)
