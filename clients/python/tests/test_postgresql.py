"""Queries, amounts and row security of a PostgreSQL position source."""

import base64
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import httpx
import pytest
from postgresql import (
    COLUMNS,
    PROBE,
    QUERY,
    Server,
    Source,
    build_positions,
    build_query,
    create_foreign_table,
    run_bulwark,
    start_pgbouncer,
)
from support import submit_check, wait_until

from bulwark_client import ApiError

UNUSABLE = "input_out_of_range"
SUM_QUERY = QUERY.replace("balance ", "COALESCE(SUM(balance), 0) ").replace(
    "payment ", "COALESCE(SUM(payment), 0)::float8 "
)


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
        INSERT INTO faults VALUES ('absent', NULL, 1), ('fraction', 1, 2315.01),
            ('invalid', 1, 'NaN'),
            ('huge', 1, 1e30), ('negative', 1, -1), ('divides', 1, 1), ('raises', 1, 1),
            ('denied', 1, 1), ('slow', 1, 1);
        INSERT INTO faults SELECT 'many', 0, 0 FROM generate_series(0, 10000);
        CREATE FUNCTION get_zero(borrower text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            IF borrower = 'raises' THEN RAISE 'account 7654321 is frozen'; END IF;
            IF borrower = 'denied' THEN PERFORM FROM pg_authid; END IF;
            IF borrower = 'slow' THEN PERFORM pg_sleep(60); END IF;
            RETURN 0 / (borrower IS DISTINCT FROM 'divides')::int;
        END $$
    """)
    query = build_query("faults", columns=COLUMNS.replace(" 0 ", " get_zero(borrower) "))
    with source.start_agent(server.build_connection(), query, allow_opaque_sources=True):
        source.assert_working()
        faulty_ids = "absent raises fraction invalid huge negative many divides denied slow"
        for borrower_id in faulty_ids.split():
            assert source.get_outcome(borrower_id) == UNUSABLE, borrower_id
        source.assert_working()
    log = source.contributor.read_log()
    assert "column balance_cents: the amount is NULL" in log
    assert "7654321" not in log and "2315.01" not in log


def test_unusable_position_costs_budget(server: Server, source: Source) -> None:
    server.run_sql("INSERT INTO loans VALUES ('null-budget', NULL, 1)")
    positions = build_positions(server.build_connection())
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
        (build_query("loans", "borrower = '$1'"), "$1 has no quotes"),
        (f"SELECT {COLUMNS} FROM loans -- WHERE borrower = $1", "must filter by $1"),
        (build_query("loans", "borrower = $1 OR balance > 0"), "must filter by $1"),
        (build_query("laons"), 'relation "laons" does not exist'),
        (build_query("loans", "borrower IN ($1, $2)"), "requires 2"),
        (build_query("loans", columns="balance balance_cents"), "variable_rate_balance_cents"),
        (QUERY.replace("payment ", "payment::money "), "has another type"),
        (QUERY.replace(" 0 ", " 1 / 0 "), "SQLSTATE 22012"),
        (
            QUERY.replace("balance ", "SUM(balance) ").replace("payment ", "SUM(payment) "),
            "one row for each loan",
        ),
        (SUM_QUERY, "the query has a SUM"),
        (
            build_query(
                "(SELECT borrower, SUM(balance) balance, SUM(payment) payment "
                "FROM loans GROUP BY borrower) AS sums"
            ),
            "the query has a SUM",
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
        QUERY.replace("payment ", "payment::float8 "),
        build_query("loans", "borrower IN (SELECT max(borrower) FROM loans WHERE borrower = $1)"),
        build_query("loans JOIN (SELECT DISTINCT borrower FROM loans) AS ids USING (borrower)"),
        "SELECT (ARRAY[5000000, 40000000])[id] balance_cents, 0 variable_rate_balance_cents, "
        "60000 monthly_payment_cents "
        "FROM (SELECT DISTINCT length(borrower) / 4 id FROM loans WHERE borrower = $1) AS ids",
        f"WITH rows AS ({QUERY.rstrip().rstrip(';')}) TABLE rows -- a comment",
    ],
)
def test_valid_query_is_accepted(server: Server, source: Source, query: str) -> None:
    with source.start_agent(server.build_connection(), query):
        source.assert_working()


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"probes": None}, "missing field `probes`"),
        ({"probes": []}, "at least one borrower"),
        ({"probes": [{"borrower_id": "probe", "min_balance_cents": 1}]}, "min_monthly_payment"),
        ({"amount_unit": None}, "missing field `amount_unit`"),
    ],
)
def test_agent_does_not_start_without_a_probe_and_a_unit(
    server: Server, source: Source, changes: dict[str, Any], cause: str
) -> None:
    positions = build_positions(server.build_connection(), **changes)
    positions = {name: value for name, value in positions.items() if value is not None}
    with source.contributor.stop_with_settings(positions=positions):
        command = source.contributor.process["command"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1 and cause in result.stderr


@pytest.fixture(scope="module")
def dollar_tables(server: Server) -> None:
    server.run_sql("""
        CREATE TABLE dollars (borrower text, balance numeric(14, 2), payment numeric(14, 2));
        INSERT INTO dollars VALUES ('indebted', 400000, 3000), ('probe', 50000, 600),
            ('at', 0, 2315), ('up', 0, 2315.01);
        CREATE MATERIALIZED VIEW converted AS
            SELECT borrower, balance * 100 balance, payment * 100 payment FROM dollars;
        CREATE FUNCTION convert_loans(id text) RETURNS SETOF converted LANGUAGE plpgsql AS $$ BEGIN
            RETURN QUERY SELECT borrower, balance * 100, payment * 100 FROM dollars
                WHERE borrower = id;
        END $$
    """)


@pytest.mark.usefixtures("dollar_tables")
@pytest.mark.parametrize(
    ("table", "unit"),
    [("dollars", "dollars"), ("converted", "cents"), ("convert_loans($1)", "cents")],
)
def test_decimal_amounts_are_read_in_the_declared_unit(
    server: Server, source: Source, table: str, unit: str
) -> None:
    query = build_query(table, columns=COLUMNS.replace("cents", unit))
    with source.start_agent(
        server.build_connection(),
        query,
        amount_unit=unit,
        lag_query="SELECT 0",
        allow_opaque_sources=True,
    ):
        source.assert_working()
        assert (source.get_outcome("at"), source.get_outcome("up")) == ("approved", "declined")


@pytest.mark.usefixtures("dollar_tables")
@pytest.mark.parametrize(
    ("balance", "variable", "payment", "cause"),
    [
        ("balance", "0", "payment", "below min_balance_cents"),
        ("balance * 1.0", "0", "payment * 100", "below min_balance_cents"),
        ("COALESCE(SUM(balance * 100), 0)", "0", "COALESCE(SUM(payment), 0)", "below min_monthly"),
        ("balance * 10000", "0", "payment * 100", "100 times min_balance_cents"),
        ("balance * 100", "balance", "payment * 100", "100 times min_variable_rate_balance_cents"),
    ],
)
def test_probe_confirms_the_scale_of_every_column(
    server: Server, source: Source, balance: str, variable: str, payment: str, cause: str
) -> None:
    columns = (
        f"{balance} balance_cents, {variable} variable_rate_balance_cents, "
        f"{payment} monthly_payment_cents"
    )
    with source.start_agent(server.build_connection(), build_query("dollars", columns=columns)):
        source.assert_unavailable(cause)


@pytest.mark.usefixtures("dollar_tables")
def test_probe_of_each_branch_confirms_its_scale(server: Server, source: Source) -> None:
    server.run_sql("CREATE TABLE cards AS SELECT 'card' borrower, 50000.00 balance, 600.00 payment")
    query = f"{build_query('converted')} UNION ALL {build_query('cards')}"
    probes = [PROBE, PROBE | {"borrower_id": "card"}]
    with source.start_agent(server.build_connection(), query, probes=probes):
        source.assert_unavailable("probes[1]: an amount is below min_balance_cents")


@pytest.mark.parametrize("id_type", ["smallint", "integer", "bigint"])
def test_number_that_the_column_cannot_hold_is_no_customer(
    server: Server, source: Source, id_type: str
) -> None:
    table = f"numbered_{id_type}"
    server.run_sql(f"""
        CREATE TABLE {table} (borrower {id_type}, balance bigint, payment bigint);
        INSERT INTO {table} VALUES (1, 5000000, 60000), (2, 40000000, 300000);
        CREATE TABLE wide_{table} AS SELECT 7000000001 borrower, 40000000 balance, 300000 payment;
        INSERT INTO wide_{table} VALUES (3, 5000000, 60000)
    """)
    query = f"{build_query(table)} UNION ALL {build_query(f'wide_{table}')}"
    probes = [PROBE | {"borrower_id": id} for id in ["1", "3"]]
    with source.start_agent(server.build_connection(), query, probes=probes):
        ids = ["2", "7000000001", "40000", "7000000002", "9" * 22]
        assert [source.get_outcome(id) for id in ids] == ["declined"] * 2 + ["approved"] * 3


@pytest.mark.parametrize("id_type", ["char(12)", "varchar(12)", "bigint", "uuid"])
def test_lookup_uses_the_index(server: Server, source: Source, id_type: str) -> None:
    table = f"indexed_{id_type[:4]}"
    id_expression = "md5(n::text)::uuid" if id_type == "uuid" else "n"
    server.run_sql(f"""
        CREATE TABLE {table} (borrower {id_type} PRIMARY KEY, balance bigint, payment bigint);
        INSERT INTO {table} SELECT {id_expression}, 40000000, 60000
            FROM generate_series(1, 20000) n;
        ANALYZE {table}
    """)
    borrower_id = server.run_sql(f"SELECT {id_expression} FROM (SELECT 77 AS n) AS row")
    with source.start_agent(server.build_connection(), build_query(table), probe_id=borrower_id):
        assert source.get_outcome(borrower_id) == "declined"
    wait_until(lambda: server.count_backends() == 0, "the backends have reported their statistics")
    statistics = (
        f"SELECT seq_tup_read, idx_tup_fetch > 0 FROM pg_stat_user_tables WHERE relname = '{table}'"
    )
    assert server.run_sql(statistics) == "0|t"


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
    with source.start_agent(connection, query):
        source.assert_working()
        server.run_sql("TRUNCATE probed")
        assert source.get_outcome("above'limit") == "refused"
        source.assert_unavailable("probes[0]: the query finds no debt")
        server.run_sql("INSERT INTO probed SELECT borrower, balance / 100, payment FROM loans")
        source.assert_unavailable("below min_balance_cents")
    with source.start_agent(
        connection, build_query("loans", "upper(borrower) = $1"), probe_id="indebted"
    ):
        source.assert_unavailable("the form of the ID")
    assert "indebted" not in source.contributor.read_log().lower()


def test_row_security_that_the_server_does_not_report_hides_the_probe(
    server: Server, source: Source
) -> None:
    server.run_sql("""
        CREATE TABLE hidden AS TABLE loans; ALTER TABLE hidden ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION list_hidden() RETURNS SETOF hidden LANGUAGE sql SET row_security = on
            AS 'TABLE hidden'
    """)
    for table in ["list_hidden()", create_foreign_table(server, "hidden")]:
        with source.start_agent(server.build_connection(), build_query(table)):
            source.assert_unavailable("finds no debt")


@pytest.mark.parametrize(
    "access", ["table", "function", "foreign_table", "partition", "foreign_partition"]
)
def test_table_that_is_refilled_during_a_lookup_is_not_empty(
    server: Server, source: Source, access: str
) -> None:
    table = f"refilled_{access}"
    server.run_sql(f"""
        CREATE TABLE {table} (LIKE loans) PARTITION BY LIST (borrower);
        CREATE TABLE {table}_probe PARTITION OF {table} FOR VALUES IN ('probe');
        CREATE TABLE {table}_rest PARTITION OF {table} DEFAULT;
        INSERT INTO {table} TABLE loans;
        CREATE FUNCTION list_{table}(id text) RETURNS SETOF {table} LANGUAGE plpgsql STABLE AS $$
            BEGIN RETURN QUERY EXECUTE 'SELECT * FROM {table} WHERE borrower = $1' USING id; END $$
    """)
    foreign_table = create_foreign_table(server, table)
    relation = {"table": table, "foreign_table": foreign_table, "foreign_partition": foreign_table}
    query = build_query(relation.get(access, f"list_{table}($1)"))
    reload = f"TRUNCATE {table}; INSERT INTO {table} TABLE loans"
    expected = {"declined", "refused"}
    if access.endswith("partition"):
        reload = f"TRUNCATE {table}_rest; INSERT INTO {table} VALUES ('indebted', 40000000, 300000)"
        expected = {"declined", UNUSABLE}
    options = r"options='-c default_transaction_isolation=serializable'"
    with (
        source.start_agent(
            server.build_connection(options=options), query, allow_opaque_sources=True
        ),
        ThreadPoolExecutor() as executor,
    ):
        source.assert_working()
        with server.hold_transaction(reload):
            outcomes = [executor.submit(source.get_outcome) for _ in range(4)]
            wait_until(
                lambda: (
                    server.count_backends("wait_event_type = 'Lock'") >= 2 or outcomes[0].done()
                ),
                "a lookup waits for the lock",
            )
        assert {outcome.result() for outcome in outcomes} <= expected


@pytest.mark.parametrize("slow_id", ["indebted", "unknown", "probe"])
def test_overdue_lookup_is_repeated(server: Server, source: Source, slow_id: str) -> None:
    # A statement sleeps if it gets one of three locks, so a lookup's fourth attempt never does.
    server.run_sql(f"""
        CREATE OR REPLACE FUNCTION delay_lookup(id text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            IF id = '{slow_id}' THEN
                FOR lock_id IN 1..3 LOOP
                    IF pg_try_advisory_xact_lock(lock_id) THEN PERFORM pg_sleep(2); END IF;
                END LOOP;
            END IF;
            RETURN true;
        END $$
    """)
    query = build_query("loans", "(SELECT delay_lookup($1)) AND borrower = $1")
    with (
        source.start_agent(server.build_connection(), query, allow_opaque_sources=True),
        ThreadPoolExecutor(4) as executor,
    ):
        source.assert_working()
        outcomes = list(executor.map(source.get_outcome, ["indebted", "unknown"] * 70))
    assert outcomes == ["declined", "approved"] * 70


def test_query_that_is_slow_for_everyone_costs_no_budget(server: Server, source: Source) -> None:
    query = build_query("loans", "(SELECT pg_sleep(0.9) IS NOT NULL) AND borrower = $1")
    with source.start_agent(server.build_connection(), query):
        source.assert_unavailable("is the borrower column indexed")


@pytest.mark.parametrize("query_seconds", [0.3, 0.6])
def test_overloaded_source_blames_no_borrower(
    server: Server, source: Source, query_seconds: float
) -> None:
    delay = f"(SELECT count(pg_sleep({query_seconds})) WHERE $1 IS NOT NULL) > 0"
    query = build_query("loans", f"{delay} AND borrower = $1")
    with source.start_agent(server.build_connection(), query), ThreadPoolExecutor(16) as executor:
        outcomes = []
        for _ in range(30):
            outcomes.append(executor.submit(source.get_outcome, "unknown"))
            time.sleep(0.2)
        assert {outcome.result() for outcome in outcomes} <= {"approved", "refused"}


def test_lookup_that_is_as_slow_as_the_probes_is_not_repeated(
    server: Server, source: Source
) -> None:
    delay = "(SELECT count(pg_sleep(0.22)) WHERE $1 IS NOT NULL) > 0"
    query = build_query("loans", f"{delay} AND borrower = $1")
    borrower_ids = ["countedfirst", "countedsecond", "countedthird"]
    server.run_sql("GRANT SET ON PARAMETER log_statement TO bulwark")
    connection = server.build_connection(options="options='-c log_statement=all'")
    with source.start_agent(connection, query):
        source.wait_until_ready()
        assert [source.get_outcome(id) for id in borrower_ids] == ["approved"] * 3
    lines = (server.directory / "server.log").read_text().splitlines()
    # One attempt has two statements. A loaded host can make a single lookup overdue.
    assert min(sum(id in line for line in lines) for id in borrower_ids) == 2


def test_sum_within_a_loan_can_be_allowed(server: Server, source: Source) -> None:
    with source.start_agent(server.build_connection(), SUM_QUERY, allow_sum_within_loan=True):
        source.assert_working()


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT DISTINCT {{key}} {COLUMNS} FROM twins WHERE borrower = $1",
        f"SELECT DISTINCT {{key}} borrower, {COLUMNS} FROM twins WHERE borrower = $1",
        " UNION ".join([build_query("twins", columns=f"{{key}} {COLUMNS}")] * 2),
        build_query("twins", "borrower = $1 GROUP BY {key} balance, payment"),
        build_query("(SELECT DISTINCT {key} borrower, balance, payment FROM twins) AS book"),
        build_query(
            "(SELECT {key} borrower, balance, payment FROM twins "
            "UNION SELECT {key} borrower, balance, payment FROM twins) AS book"
        ),
        f"{build_query('twins', 'borrower = $1 AND payment > 1')} UNION ALL "
        f"SELECT DISTINCT {COLUMNS} FROM twins WHERE borrower = $1 AND payment = 1".replace(
            "DISTINCT", "DISTINCT ON ({key} balance, payment)"
        ),
    ],
)
@pytest.mark.parametrize("planner_setting", ["enable_sort", "enable_hashagg", "enable_seqscan"])
def test_query_that_merges_equal_loans_needs_their_id(
    server: Server, source: Source, query: str, planner_setting: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS twins (id, borrower, balance, payment) AS
        VALUES (1, 'probe'::varchar, 5000000, 60000), (2, 'indebted', 20000000, 1),
            (3, 'indebted', 20000000, 1);
        ALTER TABLE twins ADD IF NOT EXISTS product text DEFAULT 'mortgage';
        CREATE INDEX IF NOT EXISTS twins_borrower ON twins (borrower)
    """)
    # A disabled node that the plan still needs has a cost that starts JIT compilation.
    connection = server.build_connection(options=f"options='-c {planner_setting}=off -c jit=off'")
    with source.start_agent(connection, query.format(key="")):
        assert source.get_outcome() == "refused"
        source.assert_unavailable("two loans with equal amounts")
    with source.start_agent(connection, query.format(key="product,")):
        assert source.get_outcome() == "refused"
        source.assert_unavailable("set allow_distinct_by_loan = true")
    with source.start_agent(connection, query.format(key="id,"), allow_distinct_by_loan=True):
        source.assert_working()


def test_except_without_all_is_refused(server: Server, source: Source) -> None:
    query = f"{build_query('loans')} EXCEPT {build_query('loans', 'balance = 5')}"
    with source.start_agent(server.build_connection(), query):
        assert source.get_outcome() == "refused"
        source.assert_unavailable("set allow_distinct_by_loan = true")


def test_distinct_in_a_materialized_view_is_refused(server: Server, source: Source) -> None:
    server.run_sql("CREATE MATERIALIZED VIEW merged AS SELECT DISTINCT * FROM loans")
    with source.start_agent(server.build_connection(), build_query("merged"), lag_query="SELECT 0"):
        assert source.get_outcome() == "refused"
        source.assert_unavailable("set allow_opaque_sources = true")
    server.run_sql("DROP MATERIALIZED VIEW merged")


def test_distinct_in_a_materialized_with_query_is_refused(server: Server, source: Source) -> None:
    query = f"WITH book AS MATERIALIZED (SELECT DISTINCT * FROM loans) {build_query('book')}"
    with source.start_agent(server.build_connection(), query):
        assert source.get_outcome() == "refused"
        source.assert_unavailable("set allow_distinct_by_loan = true")


def test_sum_in_a_function_or_behind_a_foreign_table_is_refused(
    server: Server, source: Source
) -> None:
    server.run_sql("""
        CREATE TABLE entries AS TABLE loans UNION ALL VALUES ('indebted', -39000000, -300000);
        CREATE VIEW summed AS
            SELECT borrower, sum(balance) balance, sum(payment) payment FROM entries GROUP BY 1;
        CREATE FUNCTION list_summed() RETURNS SETOF summed LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY TABLE summed; END';
        CREATE FUNCTION "Find Sum"(id text) RETURNS summed LANGUAGE sql STABLE
            AS 'SELECT * FROM summed WHERE borrower = id'
    """)
    for name, relation in [
        ("list_summed", "list_summed()"),
        ("Find Sum", 'unnest(ARRAY["Find Sum"($1)])'),
        ("Find Sum", '(SELECT ("Find Sum"($1)).*) AS book'),
        ("foreign_summed", create_foreign_table(server, "summed")),
    ]:
        with source.start_agent(server.build_connection(), build_query(relation)):
            assert source.get_outcome() == "refused"
            source.assert_unavailable(f"{name} is a function or a foreign table")


def test_one_loan_probes_each_union_branch_of_its_sum(server: Server, source: Source) -> None:
    server.run_sql("CREATE TABLE repayments (LIKE loans)")
    sums = """(SELECT borrower, sum(balance) balance, sum(payment) payment
        FROM (TABLE loans UNION ALL TABLE repayments) AS entries GROUP BY borrower) AS book"""
    with source.start_agent(
        server.build_connection(), build_query(sums), allow_sum_within_loan=True
    ):
        source.assert_unavailable("UNION branch that reads repayments")
        server.run_sql("INSERT INTO repayments VALUES ('probe', -1000, 0)")
        source.assert_working()


def test_each_union_branch_needs_a_probe(server: Server, source: Source) -> None:
    server.run_sql("CREATE TABLE leases AS SELECT 'lessee' borrower, 400000 balance, 3000 payment")
    query = f"{build_query('loans')} UNION ALL {build_query('leases')}"
    with source.start_agent(server.build_connection(), query):
        assert source.get_outcome("lessee") == "refused"
        source.assert_unavailable("no probe has a row in the UNION branch that reads leases")


def test_unprobed_union_branch_below_a_join_is_refused(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE mortgages AS TABLE loans; CREATE TABLE rentals (LIKE loans);
        INSERT INTO rentals VALUES ('lessee', 400000, 3000);
        CREATE TABLE customers (id, borrower) AS VALUES ('probe', 'probe'), ('lessee', 'lessee')
    """)
    join = "customers JOIN (TABLE mortgages UNION ALL TABLE rentals) AS book USING (borrower)"
    query = build_query(join, "id = $1")
    with source.start_agent(server.build_connection(), query):
        assert source.get_outcome("lessee") == "refused"
        source.assert_unavailable("that reads rentals")
    # The planner still reads these small tables whole.
    server.run_sql("""
        UPDATE rentals SET balance = 40000000, payment = 300000;
        CREATE INDEX ON mortgages (borrower); CREATE INDEX ON rentals (borrower);
        ANALYZE mortgages, rentals, customers
    """)
    with source.start_agent(server.build_connection(), query):
        source.assert_unavailable("no probe has a row in the UNION branch that reads rentals, or")
    probes = [PROBE, PROBE | {"borrower_id": "lessee"}]
    with source.start_agent(server.build_connection(), query, probes=probes):
        source.wait_until_ready()
        assert source.get_outcome("lessee") == "declined"


def test_empty_partition_and_join_need_no_probe(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE ranged (LIKE loans) PARTITION BY RANGE (balance);
        CREATE TABLE ranged_credits PARTITION OF ranged FOR VALUES FROM (MINVALUE) TO (0);
        CREATE TABLE ranged_debts PARTITION OF ranged DEFAULT;
        INSERT INTO ranged TABLE loans;
        CREATE TABLE closed (id text); CREATE TABLE sold (id text)
    """)
    condition = "borrower = $1 AND borrower NOT IN (TABLE closed UNION ALL TABLE sold)"
    with source.start_agent(server.build_connection(), build_query("ranged", condition)):
        source.assert_working()


@pytest.mark.parametrize(
    "exclusion",
    [
        "AND NOT EXISTS (SELECT FROM (TABLE repaid UNION ALL TABLE waived) AS excluded "
        "WHERE excluded.balance = loans.balance)",
        f"EXCEPT ALL {build_query('waived')}",
        "AND balance NOT IN (SELECT balance FROM repaid UNION ALL SELECT balance FROM waived)",
        "AND balance <> ALL (SELECT balance FROM repaid UNION ALL SELECT balance FROM waived)",
        "AND balance <> ALL (ARRAY(SELECT balance FROM repaid UNION ALL SELECT 1 FROM waived))",
    ],
)
def test_table_that_only_excludes_loans_needs_no_probe(
    server: Server, source: Source, exclusion: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS repaid AS SELECT * FROM loans WHERE borrower = 'at-limit';
        CREATE TABLE IF NOT EXISTS waived (LIKE loans)
    """)
    with source.start_agent(server.build_connection(), f"{build_query('loans')} {exclusion}"):
        source.assert_working()


def test_variable_rate_balance_of_an_unconfirmed_unit_is_not_used(
    server: Server, source: Source
) -> None:
    server.run_sql("""
        CREATE TABLE rates AS SELECT *, 0 variable FROM loans;
        INSERT INTO rates VALUES ('hundredth', 5000000, 60000, 50000),
            ('whole', 5000000, 60000, 5000000)
    """)
    query = build_query("rates", columns=COLUMNS.replace(" 0 ", " variable "))
    probe = PROBE | {"borrower_id": "whole", "min_variable_rate_balance_cents": 4_000_000}
    for probes, expected in [([PROBE], UNUSABLE), ([probe], "approved")]:
        with source.start_agent(server.build_connection(), query, probes=probes):
            source.wait_until_ready()
            assert [source.get_outcome(id) for id in ["hundredth", "whole"]] == [
                expected,
                "approved",
            ]


def test_function_that_hides_only_other_rows_is_refused(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE filtered AS TABLE loans; ALTER TABLE filtered ENABLE ROW LEVEL SECURITY;
        CREATE POLICY only_probe ON filtered USING (borrower = 'probe');
        CREATE FUNCTION list_filtered() RETURNS SETOF filtered LANGUAGE sql SET row_security = on
            AS 'TABLE filtered'
    """)
    with source.start_agent(server.build_connection(), build_query("list_filtered()")):
        assert source.get_outcome() == "refused"
        source.assert_unavailable("SET row_security = on")


@pytest.mark.parametrize(
    ("balance", "payment", "expected"),
    [
        # The limit is 36,500,000 cents.
        ("36500040::real", "1", "declined"),
        ("1", "2100.30::float8 * 100", "approved"),
        ("1", "2100.305::float8 * 100", UNUSABLE),
    ],
)
@pytest.mark.parametrize("digit_count", [0, 1])
def test_float_is_read_with_the_precision_of_its_type(
    server: Server, source: Source, balance: str, payment: str, expected: str, digit_count: int
) -> None:
    server.run_sql(f"""
        DROP TABLE IF EXISTS floats;
        CREATE TABLE floats AS SELECT 'indebted' borrower, {balance} balance, {payment} payment;
        INSERT INTO floats VALUES ('probe', 5000000, 60000)
    """)
    connection = server.build_connection(options=f"options='-c extra_float_digits={digit_count}'")
    with source.start_agent(connection, build_query("floats")):
        source.wait_until_ready()
        assert source.get_outcome() == expected


@pytest.mark.parametrize(
    ("level", "condition", "lag_query"),
    [
        ("WARNING", "true", "SELECT 0"),
        ("INFO", "true", "SELECT 0"),
        ("EXCEPTION", "id = 'probe'", "SELECT 0"),
        ("EXCEPTION", "id IS NULL", "SELECT 0"),
        ("EXCEPTION", "id = 'lag'", "SELECT count(*) FROM list_noisily('lag')"),
        ("INFO", "false", "SELECT (borrower || ' owes 8765' || 4321)::int FROM loans"),
    ],
)
def test_text_of_the_server_reaches_no_log_and_no_readiness(
    server: Server,
    source: Source,
    monkeypatch: pytest.MonkeyPatch,
    level: str,
    condition: str,
    lag_query: str,
) -> None:
    server.run_sql(f"""
        CREATE OR REPLACE FUNCTION list_noisily(id text) RETURNS SETOF loans LANGUAGE plpgsql AS $$
        BEGIN
            IF {condition} THEN
                RAISE {level} '% owes 87654321', id USING ERRCODE = '42501', DETAIL = '87654321';
            END IF;
            RETURN QUERY SELECT * FROM loans WHERE borrower = id;
        END $$
    """)
    log_offset = len(source.contributor.read_log())
    query = build_query("list_noisily($1)", "true")
    monkeypatch.setenv("BULWARK_LOG", "trace,tokio_postgres::connection=trace")
    with source.start_agent(
        server.build_connection(), query, lag_query=lag_query, allow_opaque_sources=True
    ):
        monkeypatch.undo()
        source.assert_working() if condition == "true" else source.assert_unavailable(
            "cannot read" if "FROM" in lag_query else "42501"
        )
        metrics = httpx.get(f"{source.contributor.process['admin_url']}/metrics", trust_env=False)
        outputs = [source.get_readiness().encode(), metrics.content]
        paths = source.contributor.data_directory.rglob("*")
        for path in paths:
            # The agent replaces files while it runs.
            with suppress(FileNotFoundError, IsADirectoryError):
                outputs.append(path.read_bytes().rstrip(b"\0"))
    log = source.contributor.read_log()[log_offset:]
    marker = b"owes 87654321"
    patterns = [marker, marker.hex().encode(), ", ".join(map(str, marker)).encode()]
    patterns += [base64.b64encode(marker[offset : offset + 9]) for offset in range(3)]
    output = b"\n".join([*outputs, log.encode()])
    assert [pattern for pattern in patterns if pattern in output] == []
    assert [text for text in ["owes 87654321", "DETAIL", "indebted"] if text in log] == []


def test_check_database_reports_what_an_agent_would(server: Server, source: Source) -> None:
    contributor = source.contributor
    timelines_file = contributor.data_directory / "postgresql-timelines.json"
    for query, exit_code, expected in [
        (QUERY, 0, f"127.0.0.1:{server.port}"),
        (SUM_QUERY, 1, "allow_sum_within_loan"),
    ]:
        positions = build_positions(server.build_connection(), query)
        with contributor.stop_with_settings(positions=positions):
            timelines_file.unlink(missing_ok=True)
            result = run_bulwark("book", "check-database", "--config", contributor.config_file)
            assert result.returncode == exit_code and expected in result.stdout + result.stderr
            assert not timelines_file.exists()


@pytest.mark.parametrize("volatility", ["STABLE", "IMMUTABLE"])
def test_function_that_reads_a_table_in_a_condition_is_opaque(
    server: Server, source: Source, volatility: str
) -> None:
    server.run_sql(f"""
        CREATE OR REPLACE FUNCTION has_net_debt(id text) RETURNS bool {volatility} LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT sum(balance) > 0 FROM loans WHERE borrower = id); END'
    """)
    query = QUERY.replace("WHERE", "WHERE has_net_debt(borrower) AND")
    with source.start_agent(server.build_connection(), query):
        assert source.get_outcome() == "refused"
        source.assert_unavailable("has_net_debt is a function")
    with source.start_agent(server.build_connection(), query, allow_opaque_sources=True):
        source.assert_working()
