"""Everything that the banks sent and received in one run. Times are Unix seconds."""

import json
import math
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal

Json = dict[str, Any]
# Maps a borrower ID to rows of (balance, variable-rate balance, monthly payment).
Book = dict[str, list[list[int]]]
Books = dict[str, Book]
Route = Literal[
    "submit",
    "read",
    "redeliver",
    "account",
    "export",
    "statement",
    "jwks",
    "find_key",
    "find_reference",
    "list",
]
EventKind = Literal[
    "fault",
    "change",
    "exit",
    "not_ready",
    "leak",
    "leader",
    "outage_start",
    "outage_end",
    "recovery",
]

FORMAT_VERSION = 5
DEFAULT_TIMEOUT_MS = 3000
MAX_TIMEOUT_MS = 60_000
UNLIMITED_QUERY_BUDGET = 2**32 - 1
# Every disk that holds a job of this phase is erased before a recovery.
ERASED_PHASE = "erased"


def format_agent_name(bank: str, index: int) -> str:
    return f"{bank}:{index}" if index else bank


@dataclass
class Exchange:
    """One HTTP request and its response. `status` is None if no response arrived."""

    route: Route
    bank: str
    # The idempotency key, job ID, reference or cursor that the request names.
    subject: str
    request: Json | None
    started_at: float
    ended_at: float
    status: int | None
    response: Any
    phase: str
    # The index of the bank's agent that got the request.
    agent: int = 0

    @property
    def timeout_seconds(self) -> float:
        return float((self.request or {}).get("timeout_ms", DEFAULT_TIMEOUT_MS) / 1000)

    @property
    def is_over_budget(self) -> bool:
        return self.status == 424 and "budget for this borrower" in self.response.get("detail", "")


@dataclass
class Callback:
    """One request to a bank's webhook. `is_accepted` is whether the webhook answered 2xx."""

    bank: str
    headers: dict[str, str]
    body: str
    received_at: float
    is_accepted: bool


@dataclass
class Event:
    """A fault, or something that the recorder observed outside the HTTP API.

    The `detail` of an `outage_start` or `outage_end` is the agent that is stopped, isolated or
    damaged, as `format_agent_name` returns it. A `recovery` has the time at which its copy ends.
    """

    time: float
    kind: EventKind
    detail: str


@dataclass
class BookChange:
    """A change of a bank's file, at some time from `started_at` to `ended_at`.

    `book` is None if the agent must refuse the new file.
    """

    bank: str
    started_at: float
    ended_at: float
    book: Book | None


@dataclass
class SecretRotation:
    """The replacement of a bank's webhook secret by `secret`."""

    bank: str
    secret: str
    # Callbacks need the new signature from `switched_at`, and the former one until `finished_at`.
    switched_at: float
    finished_at: float
    # By this time every agent has reloaded its secrets after `finished_at`.
    retired_at: float


@dataclass
class Record:
    """The input of the checker."""

    books: Books
    policy: Json = field(default_factory=dict)
    webhook_secrets: dict[str, str] = field(default_factory=dict)
    exchanges: list[Exchange] = field(default_factory=list)
    callbacks: list[Callback] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    query_budget: int = UNLIMITED_QUERY_BUDGET
    # The changes to `books`, in order.
    book_changes: list[BookChange] = field(default_factory=list)
    retention_seconds: float = math.inf
    agents_per_bank: int = 1
    # By bank and "SUBMITTER JOB_ID", the distinct times of the contributions in its audit logs.
    audited_contributions: dict[str, dict[str, list[str]]] = field(default_factory=dict)
    # Maps an entry of a data directory to the number of its bytes that the leak scans have read.
    scanned_bytes: dict[str, int] = field(default_factory=dict)
    secret_rotations: list[SecretRotation] = field(default_factory=list)
    added_groups: list[int] = field(default_factory=list)
    # The policies beside the default one, by name.
    named_policies: dict[str, Json] = field(default_factory=dict)

    def get_policy(self, request: Json) -> Json:
        return self.named_policies[request["policy"]] if "policy" in request else self.policy

    def save(self, path: Path) -> None:
        path.write_text(json.dumps({"format_version": FORMAT_VERSION, **asdict(self)}))

    @classmethod
    def load(cls, path: Path) -> "Record":
        fields = json.loads(path.read_text())
        if (version := fields.pop("format_version", None)) != FORMAT_VERSION:
            raise ValueError(f"{path} has format_version {version}, expected {FORMAT_VERSION}")
        for name, item_type in (
            ("exchanges", Exchange),
            ("callbacks", Callback),
            ("events", Event),
            ("book_changes", BookChange),
            ("secret_rotations", SecretRotation),
        ):
            fields[name] = [item_type(**item) for item in fields[name]]
        return cls(**fields)
