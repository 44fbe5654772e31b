"""Verdicts of a cluster from a PostgreSQL source. `crates/positions` tests the source itself."""

import base64
import json
import os
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import httpx
import pytest
from postgresql import (
    DEBTOR,
    SETTINGS,
    UNKNOWN,
    Server,
    Source,
    build_positions,
    read_manual_example,
    start_pgbouncer,
    start_server,
)
from support import (
    CSV_HEADER,
    WebhookReceiver,
    read_files,
    replace_file,
    start_cluster,
    submit_check,
    wait_until,
)

from bulwark_client import ApiError

# The least number of verdicts in the last test.
VERDICT_COUNT = int(os.environ.get("BULWARK_POSTGRESQL_VERDICT_COUNT", "120"))
# That test then bypasses PgBouncer.
IS_DIRECT = "BULWARK_POSTGRESQL_IS_DIRECT" in os.environ
BORROWERS_PER_COMMIT = 4
PARTITIONED_SCHEMA = """
    SET ROLE lender; CREATE TEMP TABLE saved AS TABLE loans; DROP TABLE loans CASCADE;
    CREATE TABLE loans (
        borrower text, balance numeric, payment numeric, is_variable bool, id serial PRIMARY KEY
    ) PARTITION BY HASH (id);
    CREATE TABLE loans_0 PARTITION OF loans FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE loans_1 PARTITION OF loans FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO loans (borrower, balance, payment) SELECT borrower, balance, payment FROM saved;
"""
# Each runs in one transaction, and keeps every position.
RELOADS = [
    "UPDATE loans SET id = -id",
    "CREATE TEMP TABLE saved AS TABLE loans; DELETE FROM loans; INSERT INTO loans TABLE saved",
    "CREATE TEMP TABLE saved AS TABLE loans; TRUNCATE loans; INSERT INTO loans TABLE saved",
    "CREATE TABLE successor (LIKE loans); INSERT INTO successor TABLE loans_1; DROP TABLE loans_1; "
    "ALTER TABLE successor RENAME TO loans_1; "
    "ALTER TABLE loans ATTACH PARTITION loans_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
]


def read_metrics(source: Source) -> str:
    return httpx.get(f"{source.contributor.process['admin_url']}/metrics", trust_env=False).text


def test_commands_lead_from_a_query_to_a_usable_source(server: Server, source: Source) -> None:
    connection = server.build_connection()
    former = {"source": "postgresql", "connection": connection, "query": "SELECT", "probes": []}
    with source.contributor.stop_with_settings(positions=former):
        result = source.run_book_command("check")
        assert result.returncode == 1 and "Create the view bulwark_loans" in result.stderr
    with source.contributor.stop_with_settings(positions=build_positions(connection)):
        result = source.run_book_command("check-database")
        assert result.returncode == 1 and "bulwark book print-sql" in result.stderr
        source.install_change_log(server)
        result = source.run_book_command("check-database")
        assert result.returncode == 0 and f"127.0.0.1:{server.port}: usable" in result.stdout


def test_verdict_follows_each_commit_and_an_outage(server: Server, source: Source) -> None:
    with source.start_agent(server.build_connection()):
        source.assert_unavailable("has no change log")
        source.install_change_log(server)
        source.assert_working()
        for statement, expected in [
            (f"INSERT INTO loans VALUES ('{UNKNOWN}', 5, 2000), ('{UNKNOWN}', 5, 315)", "approved"),
            ("UPDATE loans SET payment = 315.01 WHERE payment = 315", "declined"),
            ("UPDATE loans SET balance = NULL WHERE payment = 2000", "input_out_of_range"),
            ("DELETE FROM loans WHERE payment = 2000", "approved"),
        ]:
            server.run_sql(statement)
            assert source.get_outcome(UNKNOWN) == expected
        server.run_pg_ctl("stop")
        source.assert_unavailable("Connection refused")
        server.run_pg_ctl("start")
        source.assert_working()


def test_snapshots_of_a_standby_give_verdicts(server: Server, source: Source) -> None:
    with (
        start_server(server) as standby,
        source.start_agent(
            standby.build_connection(),
            mode="snapshots",
            max_age_seconds=600,
            snapshot_interval_seconds=1,
        ),
    ):
        server.run_sql("UPDATE loans SET is_variable = false")
        source.assert_working()
        server.run_sql(f"INSERT INTO loans VALUES ('{UNKNOWN}', 400000, 3000)")
        wait_until(lambda: source.get_outcome(UNKNOWN) == "declined", "the loan counts")


def test_file_of_a_sibling_is_unused_while_an_agent_follows(
    server: Server, tmp_path: Path, receiver: WebhookReceiver
) -> None:
    path, settings = tmp_path / "positions/bank-05.csv", tmp_path / "settings.toml"
    path.parent.mkdir()
    path.write_text(f"{CSV_HEADER}Total,0,0,0\n")
    settings.write_text(SETTINGS)
    with start_cluster(
        tmp_path / "cluster",
        path.parent,
        receiver.server_port,
        agents_per_bank=2,
        settings=settings,
    ) as cluster:
        source, manifest = Source(cluster), json.loads(cluster.manifest_file.read_text())
        follower = source.contributor
        sibling = next(p for p in manifest["processes"] if p["name"] == f"bank:{follower.id}:1")
        readiness_url = f"{sibling['admin_url']}/readyz"
        with source.start_agent(server.build_connection()):
            source.install_change_log(server)
            source.wait_until_ready()
            assert source.get_outcome() == "declined"
            follower.stop_agent()
            assert source.get_outcome() == "refused"
            assert "follows PostgreSQL" in httpx.get(readiness_url, trust_env=False).text
        source.assert_unavailable("older than another book")
        # The agent's estimate of ledger time can be slightly ahead of the file system's clock.
        as_of = (datetime.now(UTC) + timedelta(seconds=5)).isoformat()
        replace_file(path, f"{CSV_HEADER}{DEBTOR},40000000,0,300000\nas_of,{as_of}\n")
        source.assert_working()


def test_unusable_position_costs_budget(server: Server, source: Source) -> None:
    borrower_id = "400000004"
    server.run_sql(f"INSERT INTO loans VALUES ('{borrower_id}', NULL, 1)")
    with source.start_agent(server.build_connection(), max_query_count=10):
        source.install_change_log(server)
        source.wait_until_ready()
        outcomes = [source.get_outcome(borrower_id) for _ in range(11)]
        assert (outcomes[0], outcomes[-1]) == ("input_out_of_range", "refused")
        with pytest.raises(ApiError, match="budget"):
            submit_check(source.submitter.client, source.contributor.id, borrower_id=borrower_id)


def test_snapshot_reports_a_change_that_the_log_did_not_name(
    server: Server, source: Source
) -> None:
    with source.start_agent(server.build_connection(), snapshot_interval_seconds=1):
        source.install_change_log(server)

        def change_loan() -> bool:
            server.run_sql("UPDATE loans SET balance = balance + 1")
            return int(read_metrics(source).split("postgresql_snapshots_total ")[-1].split()[0]) > 2

        wait_until(change_loan, "two snapshots have been compared")
        assert "postgresql_snapshot_mismatches_total 0" in read_metrics(source)
        server.run_sql("UPDATE loans SET balance = 300000; DELETE FROM bulwark.loan_changes")
        wait_until(lambda: "did not name" in source.contributor.read_log(), "the loan is logged")
        assert '"loan_id":"1"' in source.contributor.read_log()
        assert "postgresql_snapshot_mismatches_total 1" in read_metrics(source)


@pytest.mark.parametrize("level", ["WARNING", "INFO", "EXCEPTION"])
def test_text_of_the_server_reaches_no_log_and_no_readiness(
    server: Server, source: Source, monkeypatch: pytest.MonkeyPatch, level: str
) -> None:
    server.run_sql(f"""
        CREATE FUNCTION report(id text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            RAISE {level} '% owes 87654321', id USING ERRCODE = '42501', DETAIL = '87654321';
            RETURN true;
        END $$;
        CREATE VIEW noisy AS SELECT * FROM bulwark_loans WHERE report(borrower_id);
        CREATE TABLE totals AS TABLE bulwark_control;
        GRANT SELECT ON noisy, totals TO bulwark
    """)
    log_offset = len(source.contributor.read_log())
    monkeypatch.setenv("BULWARK_LOG", "trace,tokio_postgres::connection=trace")
    with source.start_agent(
        server.build_connection(),
        relation="noisy",
        control_relation="totals",
        mode="snapshots",
        max_age_seconds=600,
    ):
        monkeypatch.undo()
        source.assert_unavailable("42501") if level == "EXCEPTION" else source.assert_working()
        outputs = [source.get_readiness().encode(), read_metrics(source).encode()]
        outputs += [data.rstrip(b"\0") for data in read_files(source.contributor.data_directory)]
    log = source.contributor.read_log()[log_offset:]
    marker = b"owes 87654321"
    patterns = [marker, marker.hex().encode(), ", ".join(map(str, marker)).encode()]
    patterns += [base64.b64encode(marker[offset : offset + 9]) for offset in range(3)]
    output = b"\n".join([*outputs, log.encode()])
    assert [pattern for pattern in patterns if pattern in output] == []
    assert [text for text in ["DETAIL", DEBTOR] if text in log] == []


def test_reloads_a_crash_and_a_failover_behind_pgbouncer(source: Source) -> None:
    outcomes: list[str | None] = []
    is_stopped = threading.Event()
    round_count, writer_count = 1 + VERDICT_COUNT // 2500, 8 if VERDICT_COUNT < 1000 else 32

    def count_verdicts() -> int:
        return len(outcomes) - outcomes.count("refused")

    def commit(statement: str) -> bool:
        with suppress(subprocess.CalledProcessError):
            return primary.run_sql(statement) == ""
        return False

    def check_borrower(borrower_id: str, expected: str) -> bool:
        outcomes.append(outcome := source.get_outcome(borrower_id))
        assert outcome in [expected, "refused"]
        return outcome == expected

    def book_and_check(writer_index: int) -> None:
        ids = [f"5{writer_index:04}{index:04}" for index in range(BORROWERS_PER_COMMIT)]
        array = f"ARRAY{ids}"
        while not is_stopped.is_set():
            for statement, expected in [
                (f"INSERT INTO loans SELECT unnest({array}), 400000, 3000", "declined"),
                (f"DELETE FROM loans WHERE borrower = ANY ({array})", "approved"),
            ]:
                wait_until(partial(commit, statement), "the primary commits")
                for borrower_id in ids:
                    check = partial(check_borrower, borrower_id, expected)
                    wait_until(check, "a check has a verdict")

    def wait_for_verdicts() -> None:
        expected_count = count_verdicts() + VERDICT_COUNT / (round_count * (len(RELOADS) + 1) + 2)
        while count_verdicts() < expected_count:
            for writer in writers:
                assert not writer.done(), writer.result()
            time.sleep(0.1)

    with (
        start_server() as primary,
        start_server(primary) as standby,
        start_pgbouncer(primary, pool_size=4) as primary_port,
        start_pgbouncer(standby, pool_size=4) as standby_port,
        source.start_agent(
            primary.build_connection(
                *([primary.port, standby.port] if IS_DIRECT else [primary_port, standby_port])
            )
        ),
        ThreadPoolExecutor(writer_count) as executor,
    ):
        primary.run_sql(PARTITIONED_SCHEMA + read_manual_example("sql"))
        source.install_change_log(primary)
        primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
        primary.run_pg_ctl("restart")
        writers = [executor.submit(book_and_check, index) for index in range(writer_count)]
        try:
            for _ in range(round_count):
                for reload in RELOADS:
                    wait_for_verdicts()
                    primary.run_sql(f"SET ROLE lender; LOCK loans; {reload}")
                wait_for_verdicts()
                primary.run_pg_ctl("restart", "--mode=immediate")
            wait_for_verdicts()
            primary.run_pg_ctl("stop", "--mode=immediate")
            standby.run_pg_ctl("promote")
            former, primary = primary, standby
            wait_for_verdicts()
        finally:
            is_stopped.set()
        for writer in writers:
            writer.result()
        print(Counter(outcomes))
        former.run_pg_ctl("start")
        source.assert_unavailable("two primaries")
