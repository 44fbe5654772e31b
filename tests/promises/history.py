"""Groups a record's traffic by job."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, field, replace
from datetime import datetime

import jwt

from .record import (
    DEFAULT_TIMEOUT_MS,
    ERASED_PHASE,
    MAX_TIMEOUT_MS,
    Callback,
    Exchange,
    Json,
    Record,
)

STATE_RANKS = {"queued": 0, "leased": 1, "succeeded": 2, "failed": 2, "expired": 2}
TERMINAL_RANK = 2
MAX_ATTEMPT = 2
CLOCK_SKEW_SECONDS = 0.1
PAGE_ROUTES = ("find_key", "find_reference", "list")
# By this long after a deadline, a shard with a leader has committed a later entry.
REFUND_DELAY_SECONDS = 2


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def get_attempt(document: Json) -> int | None:
    """Returns the `attempt` in the receipt of `document`. Another check verifies its signature."""
    try:
        payload = jwt.decode(document.get("receipt", ""), options={"verify_signature": False})
    except jwt.PyJWTError:
        return None
    return int(payload["attempt"])


def canonicalize_request(request: Json | None) -> str:
    """Returns the part of `request` that an idempotency key binds."""
    assert request is not None
    contributors = sorted(request.get("contributors", []))
    bound = [request["borrower_id"], contributors, request["application"]]
    return json.dumps(bound, sort_keys=True)


def list_asked_banks(record: Record, request: Json) -> list[str]:
    """A request without `contributors` asks every bank."""
    return sorted(request.get("contributors", record.books))


def list_documents(exchange: Exchange) -> list[Json]:
    """Returns the job documents in the successful response of `exchange`."""
    if exchange.route in PAGE_ROUTES:
        return list(exchange.response["jobs"])
    return exchange.response if exchange.route == "export" else [exchange.response]


def _remove_erased_jobs(record: Record) -> Record:
    """Removes the requests of `ERASED_PHASE`, and the callbacks of the jobs that they saved."""
    erased = [item for item in record.exchanges if item.phase == ERASED_PHASE]
    kept = [item for item in record.exchanges if item.phase != ERASED_PHASE]
    kept_job_ids = {item.response["job_id"] for item in kept if item.status == 202}

    def is_erased(callback: Callback) -> bool:
        # A request with an unknown outcome names no job ID, so the deadline identifies the phase.
        document = json.loads(callback.body)
        arrival_time = parse_time(document["deadline"]) - DEFAULT_TIMEOUT_MS / 1000
        return document["job_id"] not in kept_job_ids and any(
            x.started_at - CLOCK_SKEW_SECONDS <= arrival_time <= x.ended_at + CLOCK_SKEW_SECONDS
            for x in erased
        )

    callbacks = [callback for callback in record.callbacks if not is_erased(callback)]
    return replace(record, exchanges=kept, callbacks=callbacks)


def _split_lost_jobs(record: Record) -> tuple[Record, Record]:
    """Returns the traffic without the jobs that a 410 names, and the traffic of those jobs."""
    job_ids = {item.response["job_id"] for item in record.exchanges if item.status == 410}
    submissions = [
        item
        for item in record.exchanges
        if item.route == "submit"
        and item.status in (202, 410)
        and item.response["job_id"] in job_ids
    ]
    subjects = {(x.bank, name) for x in submissions for name in (x.subject, x.response["job_id"])}

    def is_lost(item: Exchange) -> bool:
        names_job = item.route in ("submit", "read", "redeliver", "find_key")
        return item.status == 410 or (names_job and (item.bank, item.subject) in subjects)

    lost = [item for item in record.exchanges if is_lost(item)]
    recovery_times = [event.time for event in record.events if event.kind == "recovery"]

    def may_count_lost_job(exchange: Exchange) -> bool:
        since = max((time for time in recovery_times if time < exchange.started_at), default=0)
        return exchange.route in ("account", "statement") and any(
            since < item.started_at < exchange.ended_at
            and item.route == "submit"
            and item.status != 410
            and any(exchange.started_at < time for time in recovery_times)
            for item in lost
        )

    def remove_documents(exchange: Exchange) -> Exchange:
        """A page from after a job's recovery keeps it, so that the job shows as unacknowledged."""
        if exchange.route not in PAGE_ROUTES or exchange.status != 200:
            return exchange
        jobs = [
            job
            for job in exchange.response["jobs"]
            if job["job_id"] not in job_ids
            or not any(
                0 < time - exchange.started_at < MAX_TIMEOUT_MS / 1000 for time in recovery_times
            )
        ]
        return replace(exchange, response={**exchange.response, "jobs": jobs})

    kept = [
        remove_documents(item)
        for item in record.exchanges
        if not is_lost(item) and not may_count_lost_job(item)
    ]
    callbacks: dict[bool, list[Callback]] = {False: [], True: []}
    for callback in record.callbacks:
        callbacks[json.loads(callback.body)["job_id"] in job_ids].append(callback)
    return (
        replace(record, exchanges=kept, callbacks=callbacks[False]),
        replace(record, exchanges=lost, callbacks=callbacks[True]),
    )


@dataclass
class Observation:
    """A job document that was current at some time from `started_at` to `ended_at`."""

    bank: str
    started_at: float
    ended_at: float
    document: Json

    @property
    def rank(self) -> int:
        return STATE_RANKS[self.document["state"]]


@dataclass
class Job:
    """An acknowledged job. `acknowledgement` is the earliest 202 that named it."""

    job_id: str
    acknowledgement: Exchange
    # Every submission under the job's idempotency key.
    submissions: list[Exchange]
    observations: list[Observation] = field(default_factory=list)
    callbacks: list[Callback] = field(default_factory=list)

    @property
    def bank(self) -> str:
        return self.acknowledgement.bank

    @property
    def deadline(self) -> float:
        return parse_time(self.acknowledgement.response["deadline"])

    @property
    def submitted_at(self) -> float:
        return min(exchange.started_at for exchange in self.submissions)

    def find_terminal_observation(self) -> Observation | None:
        """Returns the earliest observation of a terminal state."""
        terminal = (item for item in self.observations if item.rank == TERMINAL_RANK)
        return min(terminal, key=lambda item: item.ended_at, default=None)


class History:
    def __init__(self, record: Record) -> None:
        record, self.lost_traffic = _split_lost_jobs(_remove_erased_jobs(record))
        self.record = record
        self.submissions: dict[tuple[str, str], list[Exchange]] = defaultdict(list)
        self.jobs: dict[str, Job] = {}
        # Documents of jobs that no 202 named.
        self.unacknowledged: list[Observation] = []
        for exchange in sorted(self.list_exchanges("submit"), key=lambda item: item.ended_at):
            submissions = self.submissions[exchange.bank, exchange.subject]
            submissions.append(exchange)
            if exchange.status == 202:
                job_id = exchange.response["job_id"]
                self.jobs.setdefault(job_id, Job(job_id, exchange, submissions))
        for exchange in self.list_exchanges("submit", "read", "redeliver", "export", *PAGE_ROUTES):
            if exchange.status in (200, 202):
                for document in list_documents(exchange):
                    self._add_observation(
                        Observation(exchange.bank, exchange.started_at, exchange.ended_at, document)
                    )
        for callback in record.callbacks:
            document = json.loads(callback.body)
            self._add_observation(
                Observation(callback.bank, -math.inf, callback.received_at, document)
            )
            if job := self.jobs.get(document["job_id"]):
                job.callbacks.append(callback)

    def list_exchanges(self, *routes: str) -> list[Exchange]:
        return [exchange for exchange in self.record.exchanges if exchange.route in routes]

    def compute_removal_time(self, job: Job) -> float:
        """Returns the earliest time at which retention may remove `job`."""
        result = job.find_terminal_observation()
        delivery_times = [item.received_at for item in job.callbacks if item.is_accepted]
        if not result or not delivery_times:
            return math.inf
        retained_until = parse_time(result.document["decided_at"]) + self.record.retention_seconds
        return max(min(delivery_times), max(retained_until, job.deadline) - CLOCK_SKEW_SECONDS)

    def list_results(self) -> list[tuple[Job, Observation]]:
        """Returns each terminal job with the earliest observation of its result."""
        results = ((job, job.find_terminal_observation()) for job in self.jobs.values())
        return [(job, result) for job, result in results if result]

    def _add_observation(self, observation: Observation) -> None:
        job = self.jobs.get(observation.document["job_id"])
        (job.observations if job else self.unacknowledged).append(observation)
