"""A client of a Bulwark agent's HTTP API."""

from .client import Client
from .errors import (
    ApiError,
    BulwarkError,
    InvalidArgumentError,
    OutcomeLostError,
    OutcomeUnknownError,
    VerificationError,
)
from .models import (
    Account,
    Application,
    FeeTotals,
    Hold,
    HoldRequest,
    Job,
    PolicyId,
    Statement,
    Verdict,
)
from .verification import VerifiedReceipt, verify_job, verify_webhook

__all__ = [
    "Account",
    "ApiError",
    "Application",
    "BulwarkError",
    "Client",
    "FeeTotals",
    "Hold",
    "HoldRequest",
    "InvalidArgumentError",
    "Job",
    "OutcomeLostError",
    "OutcomeUnknownError",
    "PolicyId",
    "Statement",
    "Verdict",
    "VerificationError",
    "VerifiedReceipt",
    "verify_job",
    "verify_webhook",
]
