"""Checks the query budgets. A run is far shorter than their window, so time restores no unit."""

from collections import defaultdict
from collections.abc import Iterator

from .book_checks import is_healthy_bank_blamed
from .history import REFUND_DELAY_SECONDS, History, list_asked_banks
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
        for refusal in exchanges:
            # Once the reachable agents' shares are used up, the reason may be `no_answer`.
            is_blamed = record.agents_per_bank > 1 and is_healthy_bank_blamed(record, refusal)
            is_refused = refusal.is_over_budget or (is_blamed and budget < UNLIMITED_QUERY_BUDGET)
            if is_refused and refusal.response["bank"] == contributor:
                keys = {
                    item.subject
                    for item in exchanges
                    if item.started_at < refusal.ended_at
                    and not _is_refunded(history, item, refusal.started_at)
                }
                # The signed failures cost one unit in total.
                failed_keys = [
                    item.subject
                    for item in exchanges
                    if item.status == 202 and _is_refunded(history, item, refusal.started_at)
                ]
                keys.update(failed_keys[-1:])
                min_budget = _compute_min_budget(record, refusal.ended_at)
                if len(keys) <= min_budget or contributor == bank:
                    yield f"{prefix} a refusal for its budget after {len(keys) - 1} other checks"
