"""Queries, amounts and row security of a PostgreSQL position source."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from postgresql import COLUMNS, QUERY, Server, Source, start_pgbouncer
from support import submit_check, wait_until

from bulwark_client import ApiError

UNUSABLE = "input_out_of_range"


def build_query(table: str, condition: str = "borrower = $1", columns: str = COLUMNS) -> str:
    return f"SELECT {columns} FROM {table} WHERE {condition}"


def test_rows_add_up_and_the_borrower_id_stays_a_parameter(server: Server, source: Source) -> None:
    with source.start_agent(server.build_connection()):
        outcomes = [source.get_outcome(id) for id in ["at-limit", "above'limit", "' OR ''='"]]
        assert outcomes == ["approved", "declined", "approved"]


def test_credit_balance_is_zero_debt_and_offsets_nothing(server: Server, source: Source) -> None:
    server.run_sql("""INSERT INTO loans VALUES ('credit', -1, 0),
        ('offset', 40000000, 1), ('offset', -40000000, 0)""")
    with source.start_agent(server.build_connection()):
        assert [source.get_outcome(id) for id in ["credit", "offset"]] == ["approved", "declined"]


def test_fault_of_one_borrower_fails_only_that_job(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE faults AS TABLE loans;
        INSERT INTO faults VALUES ('null', NULL, 1), ('fraction', 1, 2315.01), ('nan', 1, 'NaN'),
            ('huge', 1, 1e30), ('negative', 1, -1), ('divides', 1, 1), ('raises', 1, 1),
            ('denied', 1, 1), ('slow', 1, 1);
        INSERT INTO faults SELECT 'many', 0, 0 FROM generate_series(0, 10000);
        CREATE FUNCTION get_zero(borrower text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            IF borrower = 'raises' THEN RAISE 'account 7654321 is frozen'; END IF;
            IF borrower = 'denied' THEN PERFORM FROM pg_authid; END IF;
            IF borrower = 'slow' THEN PERFORM pg_sleep(60); END IF;
            RETURN 0 / (borrower <> 'divides')::int;
        END $$
    """)
    query = build_query("faults", columns=COLUMNS.replace(" 0 ", " get_zero(borrower) "))
    with source.start_agent(server.build_connection(), query):
        source.assert_working()
        faulty_ids = "null raises fraction nan huge negative many divides denied slow"
        for borrower_id in faulty_ids.split():
            assert source.get_outcome(borrower_id) == UNUSABLE, borrower_id
        source.assert_working()
    log = source.contributor.read_log()
    assert "column balance_cents: the amount is NULL" in log
    assert "7654321" not in log and "2315.01" not in log


def test_unusable_position_costs_budget(server: Server, source: Source) -> None:
    server.run_sql("INSERT INTO loans VALUES ('null-budget', NULL, 1)")
    positions = {"source": "postgresql", "connection": server.build_connection(), "query": QUERY}
    contributor = source.contributor
    with contributor.stop_with_settings(positions=positions, query_budget={"max_query_count": 10}):
        contributor.start_agent()
        wait_until(lambda: contributor.get_readiness_status() == 200, "the source is ready")
        # The restart has used up a part of every budget.
        outcomes = [source.get_outcome("null-budget") for _ in range(11)]
        assert (outcomes[0], outcomes[-1]) == (UNUSABLE, "refused")
        with pytest.raises(ApiError, match="budget"):
            submit_check(source.submitter.client, contributor.id, borrower_id="null-budget")


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        (build_query("loans", "borrower = '$1'"), "does not use $1"),
        (f"SELECT {COLUMNS} FROM loans -- WHERE borrower = $1", "does not use $1"),
        (build_query("loans", "borrower = $1 OR balance > 0"), "must filter by $1"),
        (build_query("laons"), 'relation "laons" does not exist'),
        (build_query("loans", "borrower IN ($1, $2)"), "requires 2"),
        (build_query("loans", columns="balance balance_cents"), "variable_rate_balance_cents"),
        (QUERY.replace("payment ", "payment::money "), "has the type money"),
        (QUERY.replace(" 0 ", " 1 / 0 "), "SQLSTATE 22012"),
        (
            QUERY.replace("balance ", "SUM(balance) ").replace("payment ", "SUM(payment) "),
            "COALESCE",
        ),
    ],
)
def test_invalid_query_is_refused(server: Server, source: Source, query: str, cause: str) -> None:
    with source.start_agent(server.build_connection(), query):
        source.assert_unavailable(cause)


@pytest.mark.parametrize(
    "query",
    [
        build_query("loans", "$1 IS NOT NULL AND borrower = concat($1, '')"),
        QUERY.replace("balance ", "COALESCE(SUM(balance), 0) ").replace(
            "payment ", "COALESCE(SUM(payment), 0)::float8 "
        ),
        f"WITH rows AS ({QUERY.rstrip().rstrip(';')}) TABLE rows -- a comment",
    ],
)
def test_valid_query_is_accepted(server: Server, source: Source, query: str) -> None:
    with source.start_agent(server.build_connection(), query):
        source.assert_working()


def test_decimal_amounts_must_be_converted_to_cents(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE dollars (borrower text, balance numeric(14, 2), payment numeric(14, 2));
        INSERT INTO dollars VALUES ('indebted', 400000, 3000), ('at', 0, 2315), ('up', 0, 2315.01)
    """)
    with source.start_agent(server.build_connection(), build_query("dollars")):
        source.assert_unavailable("multiply it by 100")
    columns = COLUMNS.replace("balance ", "balance * 100 ").replace("payment ", "payment * 100 ")
    with source.start_agent(server.build_connection(), build_query("dollars", columns=columns)):
        source.assert_working()
        assert (source.get_outcome("at"), source.get_outcome("up")) == ("approved", "declined")


@pytest.mark.parametrize(
    ("table", "balance", "payment", "expected"),
    [
        ("whole", "COALESCE(SUM(balance), 0)", "COALESCE(SUM(payment), 0)", UNUSABLE),
        ("whole", "COALESCE(balance, 0)", "payment * 100", UNUSABLE),
        ("whole", "COALESCE(SUM(balance * 100), 0)", "COALESCE(SUM(payment), 0)", UNUSABLE),
        ("whole", "COALESCE(SUM(balance * 100), 0)", "100 * COALESCE(SUM(payment), 0)", "declined"),
        ("whole_cents", "balance", "payment * 1", "declined"),
        ("whole_cents", "balance", "COALESCE(fee, 0)", "declined"),
    ],
)
def test_whole_dollars_in_an_expression_are_not_read_as_cents(
    server: Server, source: Source, table: str, balance: str, payment: str, expected: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS whole AS SELECT 'indebted' borrower,
            400000::numeric(14, 2) balance, 3000::numeric(14, 2) payment, 0::numeric(14, 2) fee;
        CREATE OR REPLACE VIEW whole_cents AS
            SELECT borrower, SUM(balance) * 100 balance, SUM(payment) payment, SUM(fee) fee
            FROM whole GROUP BY borrower
    """)
    columns = COLUMNS.replace("balance ", f"{balance} ", 1).replace("payment ", f"{payment} ")
    with source.start_agent(server.build_connection(), build_query(table, columns=columns)):
        wait_until(lambda: source.contributor.get_readiness_status() == 200, "the source is ready")
        assert (source.get_outcome(), source.get_outcome("unknown")) == (expected, "approved")


@pytest.mark.parametrize("id_type", ["char(12)", "varchar(12)", "bigint", "uuid"])
def test_lookup_uses_the_index(server: Server, source: Source, id_type: str) -> None:
    table = f"indexed_{id_type[:4]}"
    id_expression = "md5(n::text)::uuid" if id_type == "uuid" else "n"
    server.run_sql(f"""
        CREATE TABLE {table} (borrower {id_type} PRIMARY KEY, balance bigint, payment bigint);
        INSERT INTO {table} SELECT {id_expression}, 40000000, 1 FROM generate_series(1, 20000) n;
        ANALYZE {table}
    """)
    borrower_id = server.run_sql(f"SELECT {id_expression} FROM (SELECT 77 AS n) AS row")
    with source.start_agent(server.build_connection(), build_query(table)):
        assert source.get_outcome(borrower_id) == "declined"
    wait_until(lambda: server.count_backends() == 0, "the backends have reported their statistics")
    statistics = (
        f"SELECT seq_tup_read, idx_tup_fetch FROM pg_stat_user_tables WHERE relname = '{table}'"
    )
    assert server.run_sql(statistics) == "0|1"


def test_row_security_is_refused_until_the_role_bypasses_it(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE secured AS TABLE loans; CREATE ROLE reporter; GRANT ALL ON secured TO reporter;
        CREATE VIEW reported AS TABLE secured; ALTER VIEW reported OWNER TO reporter;
        CREATE VIEW owned AS TABLE secured;
        CREATE FUNCTION list_secured() RETURNS SETOF secured LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY TABLE secured; END'
    """)
    with source.start_agent(server.build_connection(), build_query("secured")):
        source.assert_working()
        server.run_sql("ALTER TABLE secured ENABLE ROW LEVEL SECURITY")
        assert source.get_outcome() == "refused"
        source.assert_unavailable("BYPASSRLS")
        server.run_sql("ALTER ROLE bulwark BYPASSRLS")
        source.assert_working()
        server.run_sql("ALTER ROLE bulwark NOBYPASSRLS")
    with start_pgbouncer(server, pool_size=2) as port:
        for table in ["secured", "reported", "list_secured()"]:
            with source.start_agent(server.build_connection(port), build_query(table)):
                source.assert_unavailable("row-level security")
        with source.start_agent(server.build_connection(port), build_query("owned")):
            source.assert_working()


def test_probe_detects_missing_debt_in_the_same_lookup(server: Server, source: Source) -> None:
    server.run_sql("CREATE TABLE probed AS TABLE loans")
    connection, query = server.build_connection(), build_query("probed")
    probe = {"borrower_id": "indebted", "min_balance_cents": 40_000_000}
    with source.start_agent(connection, query, probe=probe):
        source.assert_working()
        server.run_sql("TRUNCATE probed")
        assert source.get_outcome("above'limit") == "refused"
        source.assert_unavailable("probe borrower: the query finds no debt")
        server.run_sql("INSERT INTO probed SELECT borrower, balance / 100, payment FROM loans")
        source.assert_unavailable("below min_balance_cents")
    with source.start_agent(connection, probe={"borrower_id": "INDEBTED"}):
        source.assert_unavailable("the form of the ID")
    assert "indebted" not in source.contributor.read_log().lower()


def test_table_that_is_refilled_during_a_lookup_is_not_empty(
    server: Server, source: Source
) -> None:
    server.run_sql("CREATE TABLE refilled AS TABLE loans")
    options = r"options='-c default_transaction_isolation=serializable'"
    with (
        source.start_agent(server.build_connection(options=options), build_query("refilled")),
        ThreadPoolExecutor() as executor,
    ):
        source.assert_working()
        with server.hold_transaction("TRUNCATE refilled; INSERT INTO refilled TABLE loans"):
            outcomes = [executor.submit(source.get_outcome) for _ in range(4)]
            wait_until(
                lambda: (
                    server.count_backends("wait_event_type = 'Lock'") >= 2 or outcomes[0].done()
                ),
                "a lookup waits for the lock",
            )
        assert {outcome.result() for outcome in outcomes} <= {"declined", "refused"}
