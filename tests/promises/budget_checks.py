"""Checks the query budgets. A run is far shorter than their window, so time restores no unit."""

from collections import defaultdict
from collections.abc import Iterator

from .history import DEFAULT_TIMEOUT_MS, REFUND_DELAY_SECONDS, History, list_asked_banks
from .record import Exchange

# A crash may charge this fraction of a budget.
RESERVED_BUDGET_FRACTION = 0.2


def _is_refunded(exchange: Exchange, time: float) -> bool:
    """Returns whether `exchange` saved no job, and its deadline is long enough before `time`."""
    timeout_seconds = (exchange.request or {}).get("timeout_ms", DEFAULT_TIMEOUT_MS) / 1000
    refund_time = exchange.ended_at + timeout_seconds + REFUND_DELAY_SECONDS
    return exchange.status in (424, 429) and refund_time <= time


def _may_be_unleased(history: History, job_id: str) -> bool:
    states = {item.document["state"] for item in history.jobs[job_id].observations}
    return "expired" in states and "leased" not in states


def check_query_budgets(history: History) -> Iterator[str]:
    budget = history.record.query_budget
    min_budget = budget - int(budget * RESERVED_BUDGET_FRACTION)
    queries: dict[tuple[str, str, str], list[Exchange]] = defaultdict(list)
    for exchange in history.list_exchanges("submit"):
        request = exchange.request or {}
        for contributor in list_asked_banks(history.record, request):
            queries[exchange.bank, contributor, request["borrower_id"]].append(exchange)
    for (bank, contributor, borrower_id), exchanges in queries.items():
        prefix = f"{contributor} gave {bank}, for {borrower_id},"
        keys = {
            item.subject
            for item in exchanges
            if item.status == 202 and not _may_be_unleased(history, item.response["job_id"])
        }
        if len(keys) > budget and contributor != bank:
            yield f"{prefix} {len(keys)} contributions, expected at most {budget}"
        for refusal in exchanges:
            if refusal.is_over_budget and refusal.response["bank"] == contributor:
                keys = {
                    item.subject
                    for item in exchanges
                    if item.started_at < refusal.ended_at
                    and not _is_refunded(item, refusal.started_at)
                }
                if len(keys) <= min_budget or contributor == bank:
                    yield f"{prefix} a refusal for its budget after {len(keys) - 1} other checks"
