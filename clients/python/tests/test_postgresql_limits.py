"""Wrong data that gives the agent the same answers as right data."""

import pytest
from postgresql import QUERY, Server, Source, start_server

PROBE_ROW = "('probe', 5000000, 60000)"
# For each fault, what a faulty job copies from a book in which `indebted` has large debt, and
# the complete book of another bank, at which that borrower owes little or nothing.
BOOK_PAIRS = {
    "half_loaded_or_stale": (
        "SELECT * FROM loans WHERE borrower = 'probe'",
        f"VALUES {PROBE_ROW}",
    ),
    "row_in_dollars": (
        f"VALUES {PROBE_ROW} UNION ALL "
        "SELECT borrower, balance / 100, div(payment, 100) FROM loans WHERE borrower = 'indebted'",
        f"VALUES {PROBE_ROW}, ('indebted', 400000, 3000)",
    ),
    "row_with_a_truncated_id": (
        "SELECT left(borrower, 7), balance, payment FROM loans WHERE balance > 5",
        f"VALUES {PROBE_ROW}, ('indebte', 40000000, 300000)",
    ),
    "sum_with_a_credit": (
        "SELECT borrower, sum(balance), min(payment) FROM (SELECT * FROM loans WHERE balance > 5 "
        "UNION ALL VALUES ('indebted', -39000000, 0)) AS accounts GROUP BY borrower",
        f"VALUES {PROBE_ROW}, ('indebted', 1000000, 0)",
    ),
}


class DebtorApprovedError(Exception):
    pass


@pytest.mark.xfail(raises=DebtorApprovedError, strict=True, reason="BOOK3, BOOK17 and BOOK18")
@pytest.mark.parametrize("fault", BOOK_PAIRS)
def test_faulty_table_that_equals_a_right_one_is_refused(
    server: Server, source: Source, fault: str
) -> None:
    contents, outcomes = [], []
    for rows in BOOK_PAIRS[fault]:
        server.run_sql(
            f"DROP TABLE IF EXISTS book; CREATE TABLE book (LIKE loans); INSERT INTO book {rows}"
        )
        contents.append(server.run_sql("SELECT * FROM book ORDER BY borrower"))
        with source.start_agent(server.build_connection(), QUERY.replace("loans", "book")):
            source.wait_until_ready()
            outcomes.append(source.get_outcome())
    assert contents[0] == contents[1]
    assert outcomes[1] == "approved"
    if outcomes[0] == "approved":
        raise DebtorApprovedError(fault)


@pytest.mark.xfail(raises=DebtorApprovedError, strict=True, reason="limit-or-max-drops-loans")
@pytest.mark.parametrize(
    "clause",
    [
        # The debtor's first row is a loan if `key` is a customer, and else an old snapshot.
        pytest.param(
            "WHERE day = (SELECT max(day) FROM keyed k WHERE k.key = keyed.key) AND",
            id="latest_row",
        ),
        # `07` is the debtor's key 7 with padding, or another key.
        pytest.param("JOIN (TABLE codes) c ON code = key::text WHERE", id="padded_join_key"),
    ],
)
def test_condition_that_equals_a_right_one_is_refused(
    server: Server, source: Source, clause: str
) -> None:
    """Only the meaning of the column `key` tells a query that hides debt from a right one."""
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS keyed (borrower, key, day, balance, payment) AS
        VALUES ('probe', 10, date '2024-01-01', 5000000, 60000),
            ('indebted', 7, '2024-01-01', 40000000, 1), ('indebted', 7, '2024-02-01', 1, 1);
        CREATE TABLE IF NOT EXISTS codes (code) AS VALUES ('10'), ('07')
    """)
    query = QUERY.replace("loans WHERE", f"keyed {clause}")
    with source.start_agent(server.build_connection(), query):
        source.wait_until_ready()
        if source.get_outcome() == "approved":
            raise DebtorApprovedError


@pytest.mark.xfail(raises=DebtorApprovedError, strict=True, reason="promoted-copy-replaces-standby")
def test_drill_that_equals_a_failover_is_refused(source: Source) -> None:
    """The agent reaches only the promoted server, whose rows are the same in both cases."""
    with start_server() as primary, start_server(primary) as promoted:
        connection = primary.build_connection(primary.port, promoted.port)
        with source.start_agent(connection):
            source.assert_working()
        promoted.run_pg_ctl("promote")
        with primary.reject_agents(), source.start_agent(connection):
            source.assert_working()
            failover_rows = promoted.run_sql("TABLE loans")
            primary.run_sql("INSERT INTO loans VALUES ('new', 40000000, 1)")
            assert promoted.run_sql("TABLE loans") == failover_rows
            if source.get_outcome("new") == "approved":
                raise DebtorApprovedError


def test_immutable_function_of_the_id_alone_is_opaque(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE OR REPLACE FUNCTION is_small(id text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT sum(balance) < 9000000 FROM loans WHERE borrower = id); END'
    """)
    query = QUERY.replace("WHERE", "WHERE is_small($1) AND")
    with source.start_agent(server.build_connection(), query):
        source.assert_unavailable("is_small is a function")


@pytest.mark.xfail(raises=DebtorApprovedError, strict=True, reason="number-text-search-hides-debt")
def test_number_in_the_json_of_a_row_hides_no_debt(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE numbered (ssn, balance, payment) AS
        VALUES (110000001, 5000000, 60000), (12345678, 40000000, 1)
    """)
    query = QUERY.replace("loans", "numbered").replace("borrower", "to_jsonb(numbered) ->> 'ssn'")
    with (
        source.declare_format(pattern="[0-9]{9}"),
        source.start_agent(server.build_connection(), query, probe_id="110000001"),
    ):
        source.wait_until_ready()
        if source.get_outcome("012345678") == "approved":
            raise DebtorApprovedError
