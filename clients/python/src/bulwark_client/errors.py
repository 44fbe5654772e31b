"""The exceptions of this package."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any


class BulwarkError(Exception):
    """The base class of this package's exceptions."""

    idempotency_key: str | None = None
    """The key that `submit_check` has sent, if it has sent one. A repeat must pass it."""


class ApiError(BulwarkError):
    """The agent answered with a 4xx status. The request saved and charged nothing."""

    def __init__(self, status: int, problem: Mapping[str, Any]) -> None:
        super().__init__(f"HTTP {status}: {problem.get('detail', 'no problem document')}")
        self.status = status
        self.code: str | None = problem.get("code")
        self.field: str | None = problem.get("field")
        self.bank: str | None = problem.get("bank")
        self.reason: str | None = problem.get("reason")
        self.request_id: str | None = problem.get("request_id")
        self.retry_after_ms: int | None = problem.get("retry_after_ms")


class OutcomeLostError(ApiError):
    """A recovery has lost the outcome of job `job_id`. It is not charged, and keeps its key."""

    def __init__(self, status: int, problem: Mapping[str, Any]) -> None:
        super().__init__(status, problem)
        self.job_id: str | None = problem.get("job_id")


class InvalidArgumentError(BulwarkError, ValueError):
    """An argument is unusable, so nothing was sent. The message never has its value."""


class OutcomeUnknownError(BulwarkError):
    """The request may have taken effect. Repeat it later with the same idempotency key."""


class VerificationError(BulwarkError):
    """A receipt, a verdict or a webhook does not verify."""


@contextmanager
def reject_malformed_members(subject: str) -> Iterator[None]:
    """Turns the error of a missing or mistyped member into `VerificationError`."""
    try:
        yield
    except BulwarkError:
        raise
    except (AttributeError, KeyError, OverflowError, TypeError, ValueError) as error:
        raise VerificationError(f"{subject} is malformed: {error!r}") from error
