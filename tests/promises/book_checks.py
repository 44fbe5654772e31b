"""Checks that each result is computed from the current book of every bank that was asked."""

import itertools
import math
from collections.abc import Iterator

from .history import History, Job, canonicalize_request, get_attempt, list_asked_banks, parse_time
from .oracle import compute_verdict
from .record import Book, Event, Exchange, Json, Record, format_agent_name

# A bank that has just returned may still be known as down.
REJOIN_SECONDS = 1
# The faults of webhooks, books and agents, which affect no worker and no replica.
BANK_FAULT_PREFIXES = ("webhook", "book of", "isolate bank:", "kill bank:", "pause bank:")
# Phases in which every ledger replica runs, and every timeout is at least the default.
BLAMELESS_PHASES = (
    "burst",
    "overload",
    "overload_by_one_bank",
    "one_agent_down",
    "rolling_restart",
)


def list_current_books(
    record: Record, bank: str, start_time: float, end_time: float
) -> list[Book | None]:
    """Returns each book that `bank` may have had in a period. None is a file to be refused."""
    changes = [change for change in record.book_changes if change.bank == bank]
    books = [record.books[bank], *(change.book for change in changes)]
    valid_from = [-math.inf, *(change.started_at for change in changes)]
    valid_until = [*(change.ended_at for change in changes), math.inf]
    return [
        book
        for book, first_time, last_time in zip(books, valid_from, valid_until, strict=True)
        if first_time <= end_time and start_time <= last_time
    ]


def _has_single_collection(record: Record, submission: Exchange, result: Json) -> bool:
    """Returns whether the audit logs show only one contribution of each other bank."""
    documents = result, submission.response if submission.status == 202 else {}
    missing = [bank for document in documents for bank in document.get("missing_contributors", [])]
    banks = set(list_asked_banks(record, submission.request or {})) - {submission.bank, *missing}
    job = f"{submission.bank} {result['job_id']}"
    return {len(record.audited_contributions.get(bank, {}).get(job, ())) for bank in banks} == {1}


def _compute_collection_end(record: Record, submission: Exchange, result: Json) -> float:
    """Returns the time by which the banks had contributed to `result`.

    That is the end of `submission`, unless the job was collected again. The receipt's `attempt`
    shows that, except after a group has released a lease unopened, which takes a fault, and
    adds a contribution to the audit logs.
    """
    decided_at = parse_time(result["decided_at"])

    def may_release_lease(event: Event) -> bool:
        if event.kind == "outage_start":
            # An agent can stop after its vote, and before its input has left.
            return submission.started_at <= event.time
        is_fault = event.kind == "fault" and not event.detail.startswith(BANK_FAULT_PREFIXES)
        return is_fault or event.kind == "change"

    events = (event for event in record.events if event.time < decided_at)
    if get_attempt(result) or (
        not _has_single_collection(record, submission, result)
        and any(map(may_release_lease, events))
    ):
        return max(submission.ended_at, decided_at)
    return submission.ended_at


def _list_allowed_results(record: Record, submission: Exchange, result: Json) -> list[Json | str]:
    missing = result.get("missing_contributors", [])
    request = submission.request or {}
    banks = [bank for bank in list_asked_banks(record, request) if bank not in missing]
    period = submission.started_at, _compute_collection_end(record, submission, result)
    choices = [
        [book for book in list_current_books(record, bank, *period) if book is not None]
        for bank in banks
    ]
    results: list[Json | str] = []
    for books in itertools.product(*choices):
        verdict = compute_verdict(
            record.get_policy(request),
            dict(zip(banks, books, strict=True)),
            request | {"contributors": banks},
        )
        if verdict and missing:
            verdict |= {"approved": False, "complete": False}
        results.append(verdict or "input_out_of_range")
    return results


def _list_possible_origins(job: Job) -> list[Exchange]:
    """Returns the submissions that may have collected the contributions of `job`."""
    first = job.acknowledgement
    return [
        item
        for item in job.submissions
        if item.status in (None, 202, 503)
        and item.started_at < first.ended_at
        and canonicalize_request(item.request) == canonicalize_request(first.request)
    ]


def check_verdicts(history: History) -> Iterator[str]:
    """Each contributor must have read a book that was current during the job's collection."""
    for job, result in history.list_results():
        if result.document["state"] != "expired":
            allowed = [
                allowed_result
                for submission in _list_possible_origins(job)
                for allowed_result in _list_allowed_results(
                    history.record, submission, result.document
                )
            ]
            actual = result.document.get("verdict", result.document.get("error"))
            if actual not in allowed:
                yield f"job {job.job_id} has the result {actual}, expected one of {allowed}"


def _has_agent_outage(record: Record, name: str, start_time: float, end_time: float) -> bool:
    events = [event for event in record.events if event.detail == name]
    start_count = sum(x.kind == "outage_start" and x.time <= end_time for x in events)
    end_count = sum(x.kind == "outage_end" and x.time < start_time for x in events)
    return start_count > end_count


def _has_outage(record: Record, bank: str, start_time: float, end_time: float) -> bool:
    """Returns whether, in a period, the book of `bank` was invalid or each agent had an outage."""
    names = [format_agent_name(bank, index) for index in range(record.agents_per_bank)]
    is_down = all(_has_agent_outage(record, name, start_time, end_time) for name in names)
    return is_down or None in list_current_books(record, bank, start_time, end_time)


def is_healthy_bank_blamed(record: Record, exchange: Exchange) -> bool:
    """Returns whether a healthy agent answered with a 424 that names a healthy bank."""
    if exchange.status != 424:
        return False
    period = exchange.started_at - REJOIN_SECONDS, exchange.ended_at
    submitter = format_agent_name(exchange.bank, exchange.agent)
    return not (
        _has_outage(record, exchange.response["bank"], *period)
        or _has_agent_outage(record, submitter, *period)
    )


def check_blamed_banks(history: History) -> Iterator[str]:
    """Neither overload nor the outage of one of its agents fails a bank's contribution."""
    for exchange in history.list_exchanges("submit"):
        if exchange.phase in BLAMELESS_PHASES and is_healthy_bank_blamed(history.record, exchange):
            yield f"key {exchange.subject} names a bank without an outage: {exchange.response}"


def check_audit_logs(history: History) -> Iterator[str]:
    """Each other bank whose position is in a job has logged that, at one of its agents."""
    record = history.record
    for job in history.jobs.values():
        banks = set(list_asked_banks(record, job.acknowledgement.request or {})) - {job.bank}
        # A bank that was missing at the 202 can count in a later lease.
        missing = [set(x.document.get("missing_contributors", [])) for x in job.observations]
        for bank in banks - set.intersection(*missing):
            if f"{job.bank} {job.job_id}" not in record.audited_contributions.get(bank, ()):
                yield f"no audit log of {bank} has its contribution to job {job.job_id}"


def check_missing_banks(history: History) -> Iterator[str]:
    """Only a consortium-wide check omits banks: at most a tenth, and only those with an outage."""
    record = history.record
    for job, result in history.list_results():
        missing = result.document.get("missing_contributors", [])
        is_consortium_wide = "contributors" not in (job.acknowledgement.request or {})
        max_count = math.ceil(len(record.books) / 10) if is_consortium_wide else 0
        if len(missing) > max_count:
            yield f"job {job.job_id} omits {missing}, expected at most {max_count} banks"
        end_time = _compute_collection_end(record, job.acknowledgement, result.document)
        period = job.submitted_at - REJOIN_SECONDS, end_time
        for bank in missing:
            if not _has_outage(record, bank, *period):
                yield f"job {job.job_id} omits {bank}, which had no outage"


def check_book_refusals(history: History) -> Iterator[str]:
    """A change from one valid book to another fails no check."""
    for exchange in history.list_exchanges("submit"):
        if exchange.status == 424 and exchange.response.get("reason") == "source_unavailable":
            bank, period = exchange.response["bank"], (exchange.started_at, exchange.ended_at)
            if not _has_outage(history.record, bank, *period):
                yield f"{bank} refused key {exchange.subject}, although its book was valid"
