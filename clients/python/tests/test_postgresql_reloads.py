"""No reload, failover or restart of a PostgreSQL source approves a debtor."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from postgresql import QUERY, Server, Source, start_pgbouncer, start_server
from support import wait_until

# The number of verdicts in the last test. journal/agent-postgresql.md has a run with 10,000.
VERDICT_COUNT = int(os.environ.get("BULWARK_POSTGRESQL_VERDICT_COUNT", "180"))


class DebtorChecks:
    """Checks a debtor from several threads, and asserts at the end that none was approved."""

    def __init__(self, source: Source, thread_count: int = 4) -> None:
        self.source = source
        self.borrower_id = "indebted"
        self.outcomes: list[str | None] = []
        self.is_stopped = False
        self.executor = ThreadPoolExecutor(thread_count)
        self.futures = [self.executor.submit(self.run_checks) for _ in range(thread_count)]

    def run_checks(self) -> None:
        while not self.is_stopped:
            self.outcomes.append(outcome := self.source.get_outcome(self.borrower_id))
            if outcome == "refused":
                time.sleep(0.05)

    def wait_for_verdicts(self, verdict_count: int) -> None:
        def count_verdicts() -> int:
            return self.outcomes.count("declined") + self.outcomes.count("approved")

        def wait_for_more(count: int) -> None:
            wait_until(lambda: count_verdicts() > count, "another check has a verdict")

        expected_count = count_verdicts() + verdict_count
        while (count := count_verdicts()) < expected_count:
            wait_for_more(count)

    def __enter__(self) -> "DebtorChecks":
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped = True
        self.executor.shutdown()
        for future in self.futures:
            future.result()
        print(Counter(self.outcomes))
        assert "approved" not in self.outcomes


def test_table_that_is_emptied_during_a_lookup_is_detected(server: Server, source: Source) -> None:
    server.run_sql("CREATE TABLE emptied AS TABLE loans")
    query = QUERY.replace("loans WHERE", "emptied WHERE (SELECT pg_sleep(0.02) IS NOT NULL) AND")
    reload = "DELETE FROM emptied; COMMIT; PERFORM pg_sleep(0.03); INSERT INTO emptied TABLE loans"
    with (
        source.start_agent(server.build_connection(), query),
        server.repeat_transaction(reload),
        DebtorChecks(source) as checks,
    ):
        checks.wait_for_verdicts(30)


def test_partition_that_is_reloaded_between_snapshot_and_lock_is_not_empty(
    server: Server, source: Source
) -> None:
    server.run_sql("""
        CREATE TABLE parted (LIKE loans) PARTITION BY LIST (borrower);
        CREATE TABLE parted_probe PARTITION OF parted FOR VALUES IN ('probe');
        CREATE TABLE parted_rest PARTITION OF parted DEFAULT;
        INSERT INTO parted TABLE loans;
        CREATE FUNCTION list_parted(id text) RETURNS SETOF parted LANGUAGE plpgsql STABLE AS $$
        BEGIN
            PERFORM pg_sleep(0.15) WHERE id = 'indebted';
            RETURN QUERY EXECUTE 'SELECT * FROM parted WHERE borrower = $1' USING id;
        END $$
    """)
    reload = "TRUNCATE parted_rest; INSERT INTO parted VALUES ('indebted', 40000000, 300000)"
    with (
        source.start_agent(
            server.build_connection(),
            QUERY.replace("loans", "list_parted($1)"),
            allow_opaque_sources=True,
        ),
        server.repeat_transaction(reload),
        DebtorChecks(source) as checks,
    ):
        checks.wait_for_verdicts(8)


def test_partition_that_is_attached_between_plan_and_snapshot_is_read(
    server: Server, source: Source
) -> None:
    # The planner calls an IMMUTABLE function, which blocks the lookup's second run.
    server.run_sql("""
        DROP TABLE IF EXISTS batches;
        CREATE TABLE batches (LIKE loans, batch int) PARTITION BY LIST (batch);
        CREATE TABLE batch_1 PARTITION OF batches FOR VALUES IN (1);
        INSERT INTO batches SELECT *, 1 FROM loans;
        CREATE TABLE batch_2 AS SELECT *, 2 batch FROM loans WHERE borrower = 'indebted';
        CREATE OR REPLACE FUNCTION wait_for_reload(id text) RETURNS bool IMMUTABLE AS $$
        BEGIN
            IF id = 'indebted' THEN
                PERFORM set_config('my.runs', concat(current_setting('my.runs', true), 1), true);
                PERFORM pg_advisory_xact_lock_shared(length(current_setting('my.runs')));
            END IF;
            RETURN true;
        END $$ LANGUAGE plpgsql
    """)
    reload = """
        DO 'BEGIN PERFORM pg_advisory_xact_lock(2); END';
        DELETE FROM batches WHERE borrower = 'indebted';
        ALTER TABLE batches ATTACH PARTITION batch_2 FOR VALUES IN (2)
    """
    query = QUERY.replace("loans WHERE", "batches WHERE wait_for_reload($1) AND")
    with source.start_agent(server.build_connection(), query), ThreadPoolExecutor() as executor:
        source.assert_working()
        with server.hold_transaction(reload):
            outcome = executor.submit(source.get_outcome)
            wait_until(
                lambda: server.count_backends("wait_event = 'advisory'") or outcome.done(),
                "the lookup is being planned",
            )
        assert outcome.result() != "approved"
        source.assert_working()


def test_reloads_a_restart_and_a_failover_behind_pgbouncer(source: Source) -> None:
    reloads = [
        "DELETE FROM book; COMMIT; INSERT INTO book TABLE loans",
        "TRUNCATE book; INSERT INTO book TABLE loans",
        "TRUNCATE book; COMMIT; INSERT INTO book TABLE loans",
        "CREATE TABLE next_book AS TABLE loans; ALTER TABLE book RENAME TO old_book; "
        "ALTER TABLE next_book RENAME TO book; DROP TABLE old_book",
    ]
    verdict_count = -(-VERDICT_COUNT // (len(reloads) + 2))
    with start_server() as primary:
        primary.run_sql("CREATE TABLE book AS TABLE loans")
        with (
            start_server(primary) as standby,
            start_pgbouncer(primary, pool_size=4) as primary_port,
            start_pgbouncer(standby, pool_size=4) as standby_port,
            source.start_agent(
                primary.build_connection(primary_port, standby_port), QUERY.replace("loans", "book")
            ),
            DebtorChecks(source, thread_count=8) as checks,
        ):
            for reload in reloads:
                with primary.repeat_transaction(reload):
                    checks.wait_for_verdicts(verdict_count)
                primary.run_sql("TRUNCATE book; INSERT INTO book TABLE loans")
            primary.run_pg_ctl("restart")
            checks.wait_for_verdicts(verdict_count)

            primary.run_pg_ctl("stop")
            standby.run_pg_ctl("promote")
            standby.run_sql("INSERT INTO book VALUES ('new', 40000000, 1)")
            checks.borrower_id = "new"
            checks.wait_for_verdicts(verdict_count)
            primary.run_pg_ctl("start")
            source.assert_unavailable("two primaries")
