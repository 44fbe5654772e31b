"""What a submitter's free retries can do to another bank's PostgreSQL source."""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from postgresql import COLUMNS, Server, Source
from support import generate_id, run_check, submit_check

from bulwark_client import ApiError, OutcomeUnknownError


def build_slow_query(row_seconds: float) -> str:
    """Returns a query in which each row that is found takes `row_seconds`, as in a costly join."""
    delay = f"(SELECT count(pg_sleep({row_seconds})) WHERE balance IS NOT NULL)"
    return f"SELECT {COLUMNS} FROM loans WHERE CASE WHEN borrower = $1 THEN {delay} > 0 END"


def test_response_time_of_a_retry_shows_no_customer(server: Server, source: Source) -> None:
    def measure_retry_ms(borrower_id: str) -> float:
        arguments = {"borrower_id": borrower_id, "idempotency_key": generate_id()}
        run_check(source.submitter.client, source.contributor.id, **arguments)
        durations_ms = []
        for _ in range(11):
            start_time = time.monotonic()
            submit_check(source.submitter.client, source.contributor.id, **arguments)
            durations_ms.append(1000 * (time.monotonic() - start_time))
        return statistics.median(durations_ms)

    with source.start_agent(server.build_connection(), build_slow_query(0.03)):
        source.assert_working()
        customer_ms, other_ms = map(measure_retry_ms, ["indebted", "unknown"])
    assert customer_ms <= other_ms + 15


def test_retries_of_one_bank_fail_no_check_of_another(server: Server, source: Source) -> None:
    thread_count, is_finished = 100, threading.Event()

    def repeat_check() -> None:
        key = generate_id()
        while not is_finished.is_set():
            with suppress(ApiError, OutcomeUnknownError):
                submit_check(
                    source.submitter.client,
                    source.contributor.id,
                    idempotency_key=key,
                    borrower_id=key,
                )

    with (
        source.start_agent(server.build_connection(), build_slow_query(0.15)),
        ThreadPoolExecutor(thread_count) as executor,
    ):
        source.assert_working()
        assert run_check(source.other_submitter.client, source.contributor.id).verdict
        for _ in range(thread_count):
            executor.submit(repeat_check)
        deadline = time.monotonic() + 8
        try:
            while time.monotonic() < deadline:
                submit_check(source.other_submitter.client, source.contributor.id, timeout_ms=3000)
        finally:
            is_finished.set()
