"""The documents of the HTTP API. Amounts are integer cents."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from datetime import date, datetime
from typing import Any, Literal, Self, TypeVar

from .errors import VerificationError, reject_malformed_members

JobState = Literal["queued", "leased", "succeeded", "failed", "expired"]
HoldState = Literal["pending", "approved", "funded"]
Priority = Literal["live", "background"]
FeeState = Literal["held", "charged", "refunded"]


@dataclass(frozen=True, kw_only=True, repr=False)
class Application:
    """A loan application. Its `repr` has no amounts, so that logs have none."""

    monthly_income_cents: int
    requested_amount_cents: int
    monthly_payment_cents: int
    variable_rate_amount_cents: int = 0
    payoff_balance_cents: int = 0
    """The booked balance that the new loan pays off."""
    payoff_monthly_payment_cents: int = 0
    payoff_variable_rate_cents: int = 0

    def to_document(self) -> dict[str, int]:
        """Returns the `application` of a request. It omits each optional amount that is 0."""
        return {
            member.name: amount
            for member in fields(self)
            if (amount := getattr(self, member.name)) != member.default
        }


@dataclass(frozen=True, kw_only=True)
class HoldRequest:
    """Makes every other check count an application. `id` is the loan's future `loan_id`."""

    id: str
    ttl_seconds: int


@dataclass(frozen=True, kw_only=True, repr=False)
class Hold:
    """An application that other checks count. Its `repr` has no amounts and no borrower."""

    id: str
    state: HoldState
    borrower_ids: tuple[str, ...]
    balance_cents: int
    variable_rate_cents: int
    monthly_payment_cents: int
    expires_at: datetime | None
    funded_at: datetime | None
    loan_id: str | None
    job_ids: tuple[str, ...]
    revision: str

    def __repr__(self) -> str:
        return f"Hold(id={self.id!r}, state={self.state!r})"

    @classmethod
    def from_document(cls, document: Mapping[str, Any]) -> Self:
        """Converts the parsed JSON of a hold."""
        members = select_fields(cls, document)
        for name in ("borrower_ids", "job_ids"):
            members[name] = tuple(members[name])
        for name in ("expires_at", "funded_at"):
            members[name] = members[name] and datetime.fromisoformat(members[name])
        return cls(**members)


@dataclass(frozen=True, kw_only=True)
class Verdict:
    """The answer to a loan check. It is `complete` if every bank that was asked contributed."""

    approved: bool
    complete: bool = True
    dti_ok: bool
    exposure_ok: bool
    stress_ok: bool


@dataclass(frozen=True, kw_only=True)
class PolicyId:
    """One version of a policy."""

    name: str
    version: int


@dataclass(frozen=True, kw_only=True)
class Account:
    """A bank's fee totals."""

    held_count: int
    charged_count: int
    refunded_count: int
    held_cents: int
    charged_cents: int
    refunded_cents: int
    recovery_id: str | None = None
    """Appears or changes when a shard is restored or forcibly recovered, and may have lost jobs."""
    missing_shards: Sequence[int] = ()
    """With `allow_partial`, the shards whose fees the totals lack."""


@dataclass(frozen=True, kw_only=True)
class FeeTotals:
    """The fees of some terminal jobs."""

    charged_count: int
    charged_cents: int
    refunded_count: int
    refunded_cents: int


@dataclass(frozen=True, kw_only=True)
class Statement:
    """The fees of a period, in total and for each UTC date that has a job."""

    total: FeeTotals
    days: Mapping[date, FeeTotals]

    @classmethod
    def from_document(cls, document: Mapping[str, Any]) -> Self:
        """Converts the parsed JSON of a statement."""
        return cls(
            total=FeeTotals(**select_fields(FeeTotals, document["total"])),
            days={
                date.fromisoformat(day): FeeTotals(**select_fields(FeeTotals, totals))
                for day, totals in document["days"].items()
            },
        )


def select_fields(
    model: type[Verdict | PolicyId | Account | FeeTotals | Hold], document: Mapping[str, Any]
) -> dict[str, Any]:
    """Returns the members of `document` that `model` has. A newer agent may send more."""
    names = {member.name for member in fields(model)}
    return {name: value for name, value in document.items() if name in names}


@dataclass(frozen=True, kw_only=True)
class Job:
    """A job document. One that an earlier release stored has only that release's members."""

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
    policy: PolicyId | None = None
    consortium_wide: bool | None = None
    contributors: tuple[str, ...] | None = None
    missing_contributors: tuple[str, ...] = ()
    request_key: str | None = field(default=None, repr=False)
    reference: str | None = field(default=None, repr=False)
    unreadable: bool = False
    """Whether the bank has lost the job's root secret, and with it the verdict and reference."""
    unknown_members = tuple[str, ...]()
    """The paths of the document's members that this class lacks. `asdict` omits it."""

    @classmethod
    @reject_malformed_members("the job document")
    def from_document(cls, document: Mapping[str, Any]) -> Self:
        """Converts the parsed JSON of a job document, or raises `VerificationError`."""
        decided_at = document.get("decided_at")
        verdict = document.get("verdict")
        policy = document.get("policy")
        contributors = document.get("contributors")
        job = cls(
            job_id=document["job_id"],
            state=document["state"],
            deadline=datetime.fromisoformat(document["deadline"]),
            decided_at=datetime.fromisoformat(decided_at) if decided_at else None,
            fee=document["fee"],
            fee_cents=document["fee_cents"],
            verdict=_parse_member(Verdict, "verdict", verdict),
            verdict_key=document.get("verdict_key"),
            error=document.get("error"),
            receipt=document.get("receipt"),
            policy=_parse_member(PolicyId, "policy", policy),
            consortium_wide=document.get("consortium_wide"),
            contributors=None if contributors is None else tuple(contributors),
            missing_contributors=tuple(document.get("missing_contributors", ())),
            request_key=document.get("request_key"),
            reference=document.get("reference"),
            unreadable=document.get("unreadable", False),
        )
        unknown_members = (
            *_list_unknown_names(cls, document),
            *(f"policy.{name}" for name in _list_unknown_names(PolicyId, policy or {})),
            *(f"verdict.{name}" for name in _list_unknown_names(Verdict, verdict or {})),
        )
        object.__setattr__(job, "unknown_members", unknown_members)
        return job

    @property
    def is_terminal(self) -> bool:
        """Whether the state is final."""
        return self.state not in ("queued", "leased")


_Member = TypeVar("_Member", Verdict, PolicyId)


def _parse_member(model: type[_Member], name: str, value: Any) -> _Member | None:
    if value is None:
        return None
    try:
        return model(**select_fields(model, value))
    except (AttributeError, TypeError):
        raise VerificationError(f"the job's {name} is not a complete object") from None


def _list_unknown_names(
    model: type[Job | Verdict | PolicyId], document: Mapping[str, Any]
) -> list[str]:
    names = {member.name for member in fields(model)}
    return [name for name in document if name not in names]
