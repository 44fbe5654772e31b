"""Checks the query budgets. A run is far shorter than their window, so time restores no unit."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .book_checks import is_healthy_bank_blamed
from .history import MAX_ATTEMPT, REFUND_DELAY_SECONDS, History, get_attempt, list_asked_banks
from .record import UNLIMITED_QUERY_BUDGET, Exchange, Record

# A job whose timeout is shorter than a lease cannot outlast its first lease.
LEASE_SECONDS = 0.8


def _is_out_of_range(history: History, exchange: Exchange) -> bool:
    return exchange.status == 202 and any(
        item.document.get("error") == "input_out_of_range"
        for item in history.jobs[exchange.response["job_id"]].observations
    )


def _is_refunded(history: History, exchange: Exchange, time: float) -> bool:
    """Returns whether `exchange` opened no verdict, and its deadline is long before `time`."""
    has_failed = exchange.timeout_seconds < LEASE_SECONDS and _is_out_of_range(history, exchange)
    refund_time = exchange.ended_at + exchange.timeout_seconds + REFUND_DELAY_SECONDS
    return (exchange.status in (424, 429) or has_failed) and refund_time <= time


def _compute_min_budget(record: Record, time: float) -> int:
    """Returns the number of queries that a submitter must get before a refusal at `time`."""
    has_fault = any(event.kind == "fault" and event.time < time for event in record.events)
    # An agent that fails while it is detached leaves its sibling only a fixed share.
    return 1 if has_fault and record.agents_per_bank > 1 else record.query_budget


def _may_be_unleased(history: History, job_id: str) -> bool:
    states = {item.document["state"] for item in history.jobs[job_id].observations}
    return "expired" in states and "leased" not in states


def _find_attempts(
    history: History, exchanges: list[Exchange], time: float
) -> dict[str, int | None]:
    """Maps each key whose job had ended by `time` to its receipt's `attempt`, if it has one."""
    jobs = {x.subject: history.jobs[x.response["job_id"]] for x in exchanges if x.status == 202}
    results = {key: job.find_terminal_observation() for key, job in jobs.items()}
    return {key: get_attempt(x.document) for key, x in results.items() if x and x.ended_at < time}


def _count_max_extra_units(history: History, exchanges: list[Exchange]) -> int:
    """Returns what later attempts can have cost. A lease lapses only after `LEASE_SECONDS`."""
    timeouts = {item.subject: item.timeout_seconds for item in exchanges}
    return sum(
        MAX_ATTEMPT * (timeouts[key] >= LEASE_SECONDS) if attempt is None else attempt
        for key, attempt in _find_attempts(history, exchanges, math.inf).items()
    )


def _count_units_before(history: History, exchanges: list[Exchange], time: float) -> int:
    """Returns the cost of the verdicts before `time` of the checks that name their contributors."""
    named = [
        item
        for item in exchanges
        if "contributors" in (item.request or {}) and not _is_out_of_range(history, item)
    ]
    return sum(x + 1 for x in _find_attempts(history, named, time).values() if x is not None)


def check_query_budgets(history: History) -> Iterator[str]:
    record, budget = history.record, history.record.query_budget
    queries: dict[tuple[str, str, str], list[Exchange]] = defaultdict(list)
    for exchange in history.list_exchanges("submit"):
        request = exchange.request or {}
        for contributor in list_asked_banks(record, request):
            queries[exchange.bank, contributor, request["borrower_id"]].append(exchange)
    for (bank, contributor, borrower_id), exchanges in queries.items():
        prefix = f"{contributor} gave {bank}, for {borrower_id},"
        keys = {
            item.subject
            for item in exchanges
            if item.status == 202
            and not _may_be_unleased(history, item.response["job_id"])
            and not _is_out_of_range(history, item)
        }
        if len(keys) > budget and contributor != bank:
            yield f"{prefix} {len(keys)} contributions, expected at most {budget}"
        if budget < UNLIMITED_QUERY_BUDGET and contributor != bank:
            for key in keys:
                submitted_at = min(item.started_at for item in history.submissions[bank, key])
                if _count_units_before(history, exchanges, submitted_at) >= budget:
                    yield f"{prefix} a contribution after earlier attempts had used its budget"
        for refusal in exchanges:
            # Once the reachable agents' shares are used up, the reason may be `no_answer`.
            is_blamed = record.agents_per_bank > 1 and is_healthy_bank_blamed(record, refusal)
            is_refused = refusal.is_over_budget or (is_blamed and budget < UNLIMITED_QUERY_BUDGET)
            if is_refused and refusal.response["bank"] == contributor:
                charged = [
                    item
                    for item in exchanges
                    if item.started_at < refusal.ended_at
                    and not _is_refunded(history, item, refusal.started_at)
                ]
                keys = {item.subject for item in charged}
                # The signed failures cost one unit in total.
                failed_keys = [
                    item.subject
                    for item in exchanges
                    if item.status == 202 and _is_refunded(history, item, refusal.started_at)
                ]
                keys.update(failed_keys[-1:])
                min_budget = _compute_min_budget(record, refusal.ended_at)
                unit_count = len(keys) + _count_max_extra_units(history, charged)
                if unit_count <= min_budget or contributor == bank:
                    yield f"{prefix} a refusal for its budget after {len(keys) - 1} other checks"
