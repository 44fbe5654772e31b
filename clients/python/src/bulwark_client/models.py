"""The documents of the HTTP API. Amounts are integer cents."""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from datetime import datetime
from typing import Any, Literal, Self

JobState = Literal["queued", "leased", "succeeded", "failed", "expired"]
FeeState = Literal["held", "charged", "refunded"]


@dataclass(frozen=True, kw_only=True, repr=False)
class Application:
    """A loan application. Its `repr` has no amounts, so that logs have none."""

    monthly_income_cents: int
    requested_amount_cents: int
    monthly_payment_cents: int


@dataclass(frozen=True, kw_only=True)
class Verdict:
    """The answer to a loan check."""

    approved: bool
    dti_ok: bool
    exposure_ok: bool
    stress_ok: bool


@dataclass(frozen=True, kw_only=True)
class Account:
    """A bank's fee totals."""

    held_count: int
    charged_count: int
    refunded_count: int
    held_cents: int
    charged_cents: int
    refunded_cents: int


def select_fields(model: type[Verdict | Account], document: Mapping[str, Any]) -> dict[str, Any]:
    """Returns the members of `document` that `model` has. A newer agent may send more."""
    return {member.name: document[member.name] for member in fields(model)}


@dataclass(frozen=True, kw_only=True)
class Job:
    """A job document."""

    job_id: str
    state: JobState
    deadline: datetime
    decided_at: datetime | None
    fee: FeeState
    fee_cents: int
    verdict: Verdict | None
    verdict_key: str | None = field(repr=False)
    error: str | None
    receipt: str | None = field(repr=False)

    @classmethod
    def from_document(cls, document: Mapping[str, Any]) -> Self:
        """Converts the parsed JSON of a job document."""
        decided_at = document.get("decided_at")
        verdict = document.get("verdict")
        return cls(
            job_id=document["job_id"],
            state=document["state"],
            deadline=datetime.fromisoformat(document["deadline"]),
            decided_at=datetime.fromisoformat(decided_at) if decided_at else None,
            fee=document["fee"],
            fee_cents=document["fee_cents"],
            verdict=Verdict(**select_fields(Verdict, verdict)) if verdict else None,
            verdict_key=document.get("verdict_key"),
            error=document.get("error"),
            receipt=document.get("receipt"),
        )

    @property
    def is_terminal(self) -> bool:
        """Whether the state is final."""
        return self.state not in ("queued", "leased")
