"""Queries that find the probe's debt, but can drop that of another borrower."""

import tomllib
from collections.abc import Callable, Iterator
from typing import Any

import pytest
import tomli_w
from postgresql import (
    COLUMNS,
    PROBE,
    Server,
    Source,
    build_positions,
    build_query,
    create_foreign_table,
    run_bulwark,
)
from support import wait_until

QueryCheck = Callable[..., str]
DROPS_LOANS = "keeps only some of a borrower's rows"
USABLE = ": usable"
# `history` has two snapshots of `book`. The debtor's loans are too large only together.
SCHEMA = """
    CREATE TABLE book (id, customer_id, borrower, opened, balance, payment) AS
    VALUES (1, 1, 'probe'::varchar, date '2020-01-01', 5000000, 60000),
        (2, 2, 'indebted', '2020-01-01', 20000000, 1),
        (3, 2, 'indebted', '2021-01-01', 20000001, 1);
    CREATE TABLE customers AS SELECT DISTINCT customer_id id, borrower ssn FROM book;
    CREATE TABLE history (LIKE book, batch int, as_of date) PARTITION BY RANGE (batch);
    CREATE TABLE history_old PARTITION OF history FOR VALUES FROM (0) TO (2);
    CREATE TABLE history_new PARTITION OF history DEFAULT;
    INSERT INTO history SELECT book.*, n, date '2024-01-01' + n FROM book, generate_series(1, 2) n;
    CREATE TABLE batches AS SELECT DISTINCT batch, as_of, 'done'::text status, 1 rate FROM history;
    CREATE VIEW first_loan AS SELECT * FROM book LIMIT 1000;
    CREATE INDEX ON book (borrower, balance); CREATE INDEX ON book (customer_id, id);
    CREATE INDEX ON history (id, as_of); CREATE INDEX ON history (as_of);
    CREATE INDEX ON history (borrower, as_of);
    CREATE VIEW debts AS TABLE book;
    CREATE FUNCTION sum_debt(id text) RETURNS numeric IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT sum(balance) FROM public.Debts WHERE borrower = $1); END'
"""
# With the second, the planner turns `max()` into a `LIMIT`, and joins by nested loops.
PLANNER_OPTIONS = ["", "-c enable_seqscan=off -c enable_hashjoin=off -c enable_hashagg=off"]


def build_aggregate(name: str) -> str:
    return COLUMNS.replace("balance ", f"coalesce({name}balance), 0) ").replace(
        "payment ", f"coalesce({name}payment), 0) "
    )


def filter_history(condition: str) -> str:
    return build_query("history h", f"borrower = $1 AND {condition}")


@pytest.fixture(scope="module")
def tables(server: Server) -> None:
    server.run_sql(SCHEMA)
    create_foreign_table(server, "book")


@pytest.fixture(scope="module")
def check_query(server: Server, source: Source, tables: None) -> Iterator[QueryCheck]:
    """Returns the output of `book check-database`, which needs no restart of an agent."""
    config_file = source.contributor.config_file.with_name("inspected.toml")

    def run_check(query: str, planner_options: str = "", **settings: Any) -> str:
        connection = server.build_connection(options=f"options='-c jit=off {planner_options}'")
        config = tomllib.loads(source.contributor.config_file.read_text())
        config["agent"]["positions"] = build_positions(connection, query, **settings)
        config_file.write_text(tomli_w.dumps(config))
        result = run_bulwark("book", "check-database", "--config", config_file)
        return result.stdout + result.stderr

    yield run_check
    config_file.unlink(missing_ok=True)


@pytest.mark.usefixtures("tables")
@pytest.mark.parametrize(
    "query",
    [build_query("book") + " LIMIT 1", build_query("book", columns=build_aggregate("max("))],
)
def test_query_that_keeps_one_loan_approves_no_debtor(
    server: Server, source: Source, query: str
) -> None:
    with source.start_agent(server.build_connection(), query):
        wait_until(lambda: "not been checked" not in source.get_readiness(), "a check has ended")
        assert source.get_outcome() == "refused"
        source.assert_unavailable(DROPS_LOANS)


@pytest.mark.parametrize(
    "query",
    [
        build_query("book") + " ORDER BY opened DESC FETCH FIRST 5 ROWS WITH TIES",
        build_query("book", columns=build_aggregate("max(")),
        build_query("book", columns=build_aggregate("avg(")),
        build_query("book", columns=build_aggregate("sum(DISTINCT ")),
        build_query("book", "md5(borrower) = md5($1) LIMIT 1"),
        build_query("book", "hashtext(borrower) = hashtext($1) LIMIT 1"),
        build_query("book", "borrower = ANY (ARRAY[$1]) LIMIT 1"),
        "SELECT coalesce(max(balance) FILTER (WHERE borrower = $1), 0) balance_cents, 0 "
        "variable_rate_balance_cents, 60000 * count($1) / 3 monthly_payment_cents FROM book",
        build_query("first_loan"),
        build_query("book TABLESAMPLE BERNOULLI (99.99) REPEATABLE (1)"),
        build_query("foreign_book") + " LIMIT 1",
        build_query("foreign_book", columns=build_aggregate("max(")),
        f"WITH rows AS MATERIALIZED ({build_query('book')}) TABLE rows LIMIT 1",
        f"WITH rows AS MATERIALIZED ({build_query('book')} LIMIT 1) TABLE rows",
        f"{build_query('book')} UNION ALL ({build_query('loans')} LIMIT 1)",
        f"SELECT 0 balance_cents, 0 variable_rate_balance_cents, 0 monthly_payment_cents "
        f"UNION ALL {build_query('book')} ORDER BY 1 DESC LIMIT 1",
        build_query("book", "customer_id = (SELECT id FROM customers WHERE ssn = $1) LIMIT 1"),
        build_query(
            "customers, LATERAL (SELECT * FROM book WHERE borrower = ssn LIMIT 1) AS one",
            "ssn = $1",
        ),
        build_query(
            "(SELECT borrower, max(balance) balance, max(payment) payment, count(*) "
            "FROM book GROUP BY borrower) AS largest"
        ),
        "SELECT coalesce((SELECT max(balance) FROM book WHERE borrower = $1), 0) balance_cents, "
        "0 variable_rate_balance_cents, 60000 monthly_payment_cents WHERE $1 IS NOT NULL",
    ],
)
def test_no_setting_accepts_a_query_that_drops_loans(check_query: QueryCheck, query: str) -> None:
    names = ["allow_sum_within_loan", "allow_distinct_by_loan", "allow_opaque_sources"]
    for options in PLANNER_OPTIONS:
        assert DROPS_LOANS in check_query(query, options, **dict.fromkeys(names, True))


@pytest.mark.parametrize(
    "query",
    [
        build_query("book", "customer_id = (SELECT id FROM customers WHERE ssn = $1 LIMIT 1)"),
        build_query("book", "id = (SELECT max(id) FROM book WHERE borrower = $1)"),
        build_query(
            "book", "borrower = $1 AND id IN (SELECT max(id) FROM book GROUP BY customer_id)"
        ),
        build_query(
            "book", "id IN (SELECT DISTINCT ON (borrower) id FROM book WHERE borrower = $1)"
        ),
        filter_history("as_of = (SELECT max(as_of) FROM history WHERE borrower = $1)"),
        filter_history("as_of = (SELECT max(as_of) FROM history WHERE borrower = h.borrower)"),
        build_query(
            "(SELECT *, row_number() OVER (PARTITION BY id ORDER BY as_of DESC) n FROM history) h",
            "borrower = $1 AND n = 1",
        ),
        build_query(
            "(SELECT id, borrower FROM book) b, LATERAL (SELECT balance, payment FROM history "
            "WHERE id = b.id ORDER BY as_of DESC LIMIT 1) AS latest"
        ),
        build_query("history", columns=build_aggregate("max(")) + " GROUP BY id",
    ],
)
def test_selection_of_rows_needs_a_declaration(check_query: QueryCheck, query: str) -> None:
    for options in PLANNER_OPTIONS:
        assert "set allow_distinct_by_loan" in check_query(query, options)
        assert USABLE in check_query(query, options, allow_distinct_by_loan=True)


@pytest.mark.parametrize(
    "query",
    [
        filter_history("as_of = (SELECT max(as_of) FROM history)"),
        filter_history(
            "as_of = (SELECT max(as_of) FROM batches WHERE status IN ('done', 'sent') "
            "AND as_of BETWEEN '2020-01-01' AND now() - interval '12 hours' AND batch > 0)"
        ),
        filter_history("batch IN (SELECT max(batch) FROM batches WHERE status = 'done')"),
        filter_history("batch = (SELECT batch FROM batches ORDER BY as_of DESC LIMIT 1)"),
        filter_history(
            "batch = (SELECT batch FROM batches WHERE as_of < as_of + interval '100 weeks' "
            "ORDER BY as_of DESC LIMIT 1)"
        ),
        filter_history("batch = (SELECT max(batch) FROM history JOIN batches USING (batch))"),
        filter_history("as_of = (SELECT max(as_of) FROM history WHERE id = h.id)"),
        filter_history("(id, as_of) IN (SELECT id, max(as_of) FROM history GROUP BY id)"),
        filter_history("EXISTS (SELECT 1 FROM batches WHERE batch = h.batch LIMIT 1)"),
        build_query("history JOIN (SELECT max(batch) batch FROM batches) b USING (batch)"),
        build_query(
            "history JOIN (SELECT id, max(as_of) as_of FROM history GROUP BY 1) l USING (id, as_of)"
        ),
        "WITH latest AS MATERIALIZED (SELECT max(as_of) FROM history) "
        + filter_history("as_of = (TABLE latest)"),
        build_query("book").replace(
            "balance ", "balance * (SELECT rate FROM batches ORDER BY as_of DESC LIMIT 1) "
        ),
        build_query("book") + " ORDER BY opened OFFSET 0",
    ],
)
def test_latest_snapshot_needs_no_declaration(check_query: QueryCheck, query: str) -> None:
    for options in PLANNER_OPTIONS:
        assert USABLE in check_query(query, options)


def test_maximum_within_a_summed_loan_needs_one_declaration(check_query: QueryCheck) -> None:
    columns = build_aggregate("sum(").replace("sum(payment", "max(payment")
    query = build_query("history", columns=columns)
    assert USABLE in check_query(f"{query} GROUP BY id", allow_sum_within_loan=True)
    assert DROPS_LOANS in check_query(query, allow_sum_within_loan=True)


def test_sum_in_a_having_clause_is_refused(check_query: QueryCheck) -> None:
    subquery = "SELECT borrower FROM book GROUP BY borrower HAVING sum(balance) > 0"
    query = build_query("book", f"borrower = $1 AND borrower IN ({subquery})")
    assert "the query has a SUM" in check_query(query)


@pytest.mark.parametrize(
    ("definition", "is_opaque"),
    [
        ("STABLE RETURN (SELECT sum(balance) > 0 FROM book WHERE borrower = $1)", True),
        (
            "IMMUTABLE BEGIN ATOMIC SELECT sum(balance) > 0 FROM debts WHERE borrower = $1; END",
            True,
        ),
        ("IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN sum_debt ($1) > 0; END'", True),
        ("STABLE LANGUAGE sql AS 'SELECT count(*) > 0 FROM generate_series(1, 1), \"book\"'", True),
        (
            "STABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'TABLE bo' || 'ok'; RETURN true; END $$",
            True,
        ),
        (
            "IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN -- the ID from book\n"
            "RETURN book <> substring(book FROM 2) /* join book */; END $$",
            False,
        ),
    ],
)
def test_function_in_a_condition_is_opaque_if_it_reads_a_relation(
    server: Server, check_query: QueryCheck, definition: str, is_opaque: bool
) -> None:
    server.run_sql(f"""
        CREATE OR REPLACE FUNCTION is_open(book text) RETURNS bool {definition};
        CREATE OR REPLACE VIEW open_loans AS SELECT * FROM book WHERE is_open('probe')
    """)
    for query in [
        build_query("book", "borrower = $1 AND is_open(borrower)"),
        build_query("book", "borrower = $1 AND IS_OPEN($1)"),
        build_query("open_loans"),
    ]:
        assert ("is a function" if is_opaque else USABLE) in check_query(query)


def test_function_that_is_inlined_or_unused_is_not_opaque(
    server: Server, check_query: QueryCheck
) -> None:
    server.run_sql("""
        CREATE FUNCTION count_loans() RETURNS bigint STABLE RETURN (SELECT count(*) FROM book);
        CREATE VIEW counted AS SELECT *, count_loans() FROM book;
        CREATE FUNCTION list_loans(id text) RETURNS SETOF counted STABLE LANGUAGE sql
            AS 'SELECT * FROM counted WHERE borrower = $1'
    """)
    assert USABLE in check_query(build_query("list_loans($1)"))


@pytest.mark.parametrize("schema", ["reports", "public"])
def test_unused_overload_of_a_built_in_function_is_not_opaque(
    server: Server, check_query: QueryCheck, schema: str
) -> None:
    server.run_sql(f"""
        CREATE SCHEMA IF NOT EXISTS {schema}; GRANT USAGE ON SCHEMA {schema} TO bulwark;
        CREATE FUNCTION {schema}.round(float8, int) RETURNS numeric LANGUAGE plpgsql
            AS 'BEGIN RETURN round($1::numeric, $2); END'
    """)
    query = build_query("book", columns=COLUMNS.replace("balance ", "round(balance * 1.0, 0) "))
    assert USABLE in check_query(query)
    query = query.replace("round(balance * 1.0", f"{schema}.round(balance::float8")
    assert "round is a function" in check_query(query)


def test_union_of_balances_alone_is_refused(check_query: QueryCheck) -> None:
    branch = build_query("book", columns="balance")
    columns = COLUMNS.replace("payment ", "balance / 50 ", 1)
    query = f"SELECT {columns} FROM ({branch} UNION {branch}) AS debts"
    assert "set allow_distinct_by_loan" in check_query(query)


@pytest.mark.parametrize(
    "branch",
    [
        build_query("holders LEFT JOIN cards USING (borrower)", columns=build_aggregate("(")),
        build_query("cards", columns=build_aggregate("sum(")),
        build_query("cards", "borrower = $1 AND $1 LIKE 'card%'"),
    ],
)
def test_branch_needs_a_probe_with_debt_in_it(
    server: Server, check_query: QueryCheck, branch: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS cards (borrower, balance, payment) AS
            VALUES ('cardholder', 5000000, 60000);
        CREATE TABLE IF NOT EXISTS holders (borrower) AS VALUES ('cardholder'), ('probe')
    """)
    query = f"{build_query('book')} UNION ALL {branch}"
    assert "UNION branch that reads cards" in check_query(query, allow_sum_within_loan=True)
    assert "reads cards" in check_query(f"{query} ORDER BY 1", allow_sum_within_loan=True)
    probes = [PROBE, PROBE | {"borrower_id": "cardholder"}]
    assert USABLE in check_query(query, allow_sum_within_loan=True, probes=probes)


def test_branch_of_zeros_needs_no_debt(check_query: QueryCheck) -> None:
    query = f"{build_query('book')} UNION ALL SELECT 0, 0, 0 FROM customers WHERE ssn = $1"
    assert USABLE in check_query(query)
    assert USABLE in check_query(f"{query} ORDER BY 1")


@pytest.mark.parametrize(
    "query",
    [
        build_query("accounts JOIN all_loans USING (id)"),
        build_query("all_loans", "id IN (SELECT id FROM accounts WHERE borrower = $1)"),
    ],
)
def test_probe_can_have_accounts_that_are_no_loans(
    server: Server, check_query: QueryCheck, query: str
) -> None:
    server.run_sql("""
        DROP TABLE IF EXISTS mortgages, leases, accounts CASCADE;
        CREATE TABLE mortgages (id int PRIMARY KEY, balance int, payment int);
        CREATE TABLE leases (LIKE mortgages INCLUDING ALL);
        INSERT INTO mortgages SELECT n, 5000000, 60000 FROM generate_series(1, 2000) n;
        INSERT INTO leases SELECT id + 2000, balance, payment FROM mortgages;
        CREATE VIEW all_loans AS TABLE mortgages UNION ALL TABLE leases;
        CREATE TABLE accounts (borrower, id) AS
            VALUES ('probe', 1), ('probe', 9001), ('probe', 9002), ('lessee', 2001);
        ANALYZE mortgages, leases, accounts
    """)
    assert "UNION branch that reads leases, or" in check_query(query)
    assert USABLE in check_query(query, probes=[PROBE, PROBE | {"borrower_id": "lessee"}])


@pytest.mark.parametrize(
    "query",
    [build_query("owners JOIN products USING (borrower)"), build_query("products") + " ORDER BY 1"],
)
def test_probe_can_have_an_account_without_debt_in_another_branch(
    server: Server, check_query: QueryCheck, query: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS overdrafts (borrower, balance, payment) AS
            VALUES ('probe'::varchar, 0, 0), ('overdrawn', 5000000, 60000);
        CREATE TABLE IF NOT EXISTS owners (borrower) AS VALUES ('probe'::varchar), ('overdrawn');
        CREATE OR REPLACE VIEW products AS
            SELECT borrower, balance, payment FROM book UNION ALL TABLE overdrafts
    """)
    assert "UNION branch that reads overdrafts, or" in check_query(query)
    assert USABLE in check_query(query, probes=[PROBE, PROBE | {"borrower_id": "overdrawn"}])


def test_union_needs_no_lock_on_a_partition_without_a_probe(
    server: Server, check_query: QueryCheck
) -> None:
    server.run_sql("""
        CREATE TABLE parted (LIKE book) PARTITION BY LIST (borrower);
        CREATE TABLE parted_probe PARTITION OF parted FOR VALUES IN ('probe');
        CREATE TABLE parted_other PARTITION OF parted FOR VALUES IN ('indebted');
        INSERT INTO parted TABLE book
    """)
    query = f"{build_query('book')} UNION ALL {build_query('parted')}"
    with server.hold_transaction("LOCK parted_other"):
        assert USABLE in check_query(query, lag_query="SELECT 0 FROM batches LIMIT 1")


@pytest.mark.parametrize(
    ("clause", "expression", "is_opaque"),
    [
        ("", "extract(year FROM batches) > 2000", False),
        ("", "batches IS DISTINCT FROM batches + 1", False),
        ("", "(SELECT true FROM generate_series(1, 1) ORDER BY 1, maturity)", False),
        ("", "(SELECT extract(year FROM batches) > 2000 FROM archive.maturity)", True),
        ("SET search_path = archive", "(SELECT true FROM maturity)", True),
    ],
)
def test_parameter_with_the_name_of_a_relation_is_not_opaque(
    server: Server, check_query: QueryCheck, clause: str, expression: str, is_opaque: bool
) -> None:
    server.run_sql(f"""
        CREATE SCHEMA IF NOT EXISTS archive; GRANT USAGE ON SCHEMA archive TO bulwark;
        CREATE OR REPLACE VIEW archive.maturity AS SELECT 1;
        CREATE OR REPLACE FUNCTION is_recent(batches date, maturity date) RETURNS bool
            IMMUTABLE LANGUAGE sql {clause} AS 'SELECT {expression}'
    """)
    query = build_query("book", "borrower = $1 AND is_recent(opened, opened)")
    assert ("is a function" if is_opaque else USABLE) in check_query(query)


@pytest.mark.parametrize(
    "people", ["people", "parted_people", "(SELECT * FROM people OFFSET 0)", "listed"]
)
def test_text_column_can_have_the_name_of_a_numeric_one(
    server: Server, check_query: QueryCheck, people: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS people (id) AS VALUES ('probe'::varchar), ('indebted');
        DROP TABLE IF EXISTS parted_people;
        CREATE TABLE parted_people (LIKE people) PARTITION BY LIST (id);
        CREATE TABLE other_people PARTITION OF parted_people DEFAULT;
        INSERT INTO parted_people TABLE people
    """)
    query = build_query(f"book JOIN {people} p ON p.id = borrower", "p.id = $1")
    for options in PLANNER_OPTIONS:
        assert USABLE in check_query(f"WITH listed AS MATERIALIZED (TABLE people) {query}", options)


@pytest.mark.parametrize("function", ["pg_table_is_visible", "pg_function_is_visible"])
def test_concurrent_drop_in_another_schema_causes_no_outage(
    server: Server, check_query: QueryCheck, function: str
) -> None:
    """A mock of `function` returns NULL, as the server does for an object that was just dropped."""
    schema = f"mock_{function}"
    server.run_sql(f"""
        CREATE SCHEMA IF NOT EXISTS dropped; CREATE TABLE IF NOT EXISTS dropped.book ();
        CREATE OR REPLACE FUNCTION dropped.abs(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO bulwark;
        CREATE FUNCTION {schema}.{function}(oid) RETURNS bool LANGUAGE sql
            AS 'SELECT nullif(pg_catalog.{function}($1), false)'
    """)
    query = build_query("book", "borrower = $1 AND abs(id) > 0")
    assert USABLE in check_query(query, f"-c search_path={schema},pg_catalog,public")


@pytest.mark.parametrize(
    ("card_id", "expected"),
    [("number::text", "joins a text column"), ("lpad(number::text, 9, '0')", USABLE)],
)
def test_join_is_checked_for_each_union_branch(
    server: Server, check_query: QueryCheck, card_id: str, expected: str
) -> None:
    server.run_sql(f"""
        DROP TABLE IF EXISTS mortgages, cards, holders CASCADE;
        CREATE TABLE mortgages (ssn, balance, payment) AS
            SELECT (200000000 + n)::text, 5000000, 60000 FROM generate_series(1, 100) n;
        CREATE TABLE cards (number, balance, payment) AS
            SELECT 300000000 + n, 5000000, 60000 FROM generate_series(1, 100) n;
        CREATE INDEX ON mortgages (ssn); CREATE INDEX ON cards (({card_id}));
        CREATE VIEW credits AS
            TABLE mortgages UNION ALL SELECT {card_id}, balance, payment FROM cards;
        CREATE TABLE holders (tax_id) AS
            SELECT ssn FROM credits UNION ALL SELECT generate_series(400000000, 400020000)::text;
        ANALYZE mortgages, cards, holders
    """)
    query = build_query("credits JOIN holders ON tax_id = ssn", "replace(tax_id, '-', '') = $1")
    probes = [PROBE | {"borrower_id": borrower_id} for borrower_id in ["200000001", "300000001"]]
    assert expected in check_query(query, probes=probes)


ZERO_ROW = "SELECT 0 balance_cents, 0 variable_rate_balance_cents, 0 monthly_payment_cents"
GROUPING = "borrower = $1 GROUP BY balance, payment"
RECURSIVE_QUERY = f"""
    WITH RECURSIVE linked AS (
        SELECT customer_id, balance, payment FROM book WHERE borrower = $1 UNION
        SELECT b.customer_id, b.balance, b.payment FROM book b, linked l WHERE id = -l.customer_id
    ) SELECT {COLUMNS} FROM linked"""


@pytest.mark.parametrize(
    "query",
    [
        f"{ZERO_ROW} UNION {build_query('book')}",
        f"{ZERO_ROW.replace('0', '0.0')} UNION {build_query('book')}",
        f"{ZERO_ROW} FROM customers WHERE ssn = $1 UNION ALL "
        + build_query("book", columns=f"DISTINCT {COLUMNS}"),
        "SELECT balance_cents * rate balance_cents, 0 variable_rate_balance_cents, "
        f"monthly_payment_cents FROM ({ZERO_ROW} UNION {build_query('book')}) debts, batches "
        "WHERE batch = 1",
        f"WITH g AS MATERIALIZED ({build_query('book', GROUPING, 'balance, payment, count(*)')})"
        + build_query("g", "true"),
        build_query("book", f"{GROUPING} ORDER BY count(*)"),
        RECURSIVE_QUERY,
        RECURSIVE_QUERY.replace("WHERE", "WHERE $$'$$ <> $$$$ AND"),
        RECURSIVE_QUERY.replace("WHERE", r"WHERE E'\'' <> '' AND"),
        build_query(
            "(SELECT $1::text, 0 balance UNION SELECT borrower, balance FROM book "
            "WHERE borrower = $1) debts, batches",
            "batch = 1",
            COLUMNS.replace("payment ", "balance * rate / 50 ", 1),
        ),
    ],
)
def test_constant_row_count_or_recursion_hides_no_merge(
    check_query: QueryCheck, query: str
) -> None:
    for options in PLANNER_OPTIONS:
        assert "two loans" in check_query(query, options)


@pytest.mark.parametrize(
    ("query", "has_loan_id"),
    [
        (f"{ZERO_ROW} UNION ALL {build_query('book')}", False),
        (
            f"{ZERO_ROW} UNION ALL "
            + build_query("book", "customer_id IN (SELECT id FROM customers WHERE ssn = $1)"),
            False,
        ),
        (RECURSIVE_QUERY.replace("UNION", "UNION ALL"), False),
        (RECURSIVE_QUERY, True),
        (build_query("book", f"{GROUPING}, id ORDER BY count(*)"), True),
        (
            "WITH RECURSIVE ids AS (SELECT id, ssn FROM customers WHERE ssn = $1 UNION TABLE ids) "
            + build_query("book, ids", "customer_id = ids.id"),
            False,
        ),
    ],
)
def test_constant_row_count_or_recursion_without_a_merge_is_accepted(
    check_query: QueryCheck, query: str, has_loan_id: bool
) -> None:
    for options in PLANNER_OPTIONS:
        assert USABLE in check_query(query, options, allow_distinct_by_loan=has_loan_id)


@pytest.mark.parametrize(
    "grouping", ["ROLLUP ((balance, payment))", "GROUPING SETS ((balance, payment), (opened))"]
)
def test_grouping_sets_need_a_declaration(check_query: QueryCheck, grouping: str) -> None:
    query = f"{build_query('book')} GROUP BY {grouping} HAVING balance IS NOT NULL"
    query_by_loan = query.replace("GROUP BY", "GROUP BY id,")
    for options in PLANNER_OPTIONS:
        assert "two loans" in check_query(query, options)
        assert USABLE in check_query(query_by_loan, options, allow_distinct_by_loan=True)


ID_LIST = "SELECT $1::text ssn UNION ALL SELECT ssn FROM customers WHERE ssn <> $1"


@pytest.mark.parametrize(
    "query",
    [
        build_query(
            "large_book",
            "(borrower, customer_id) IN "
            "(SELECT $1::text, 1 UNION ALL SELECT ssn, id FROM customers WHERE ssn <> $1)",
        ),
        f"{ZERO_ROW} UNION ALL " + build_query("large_book", f"borrower IN ({ID_LIST})"),
        f"WITH ids AS MATERIALIZED ({ID_LIST.replace('UNION ALL', 'UNION')}) "
        + build_query("large_book, ids", "borrower = ssn"),
        RECURSIVE_QUERY.replace("UNION", "AND borrower <> 'credit union' UNION ALL"),
    ],
)
def test_list_of_ids_or_keyword_in_a_string_is_no_merge(
    server: Server, check_query: QueryCheck, query: str
) -> None:
    """For an indexed table of this size, the planner deduplicates the subquery of an `IN`."""
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS large_book AS
            SELECT borrower::text, customer_id, balance, payment FROM book
            UNION ALL SELECT 'other' || n, n, 1, 1 FROM generate_series(1, 100000) n;
        CREATE INDEX IF NOT EXISTS large_book_index ON large_book (borrower); ANALYZE large_book
    """)
    for options in PLANNER_OPTIONS:
        assert USABLE in check_query(query, options)


HOLDER = "SELECT * FROM clients WHERE ssn = $1"


@pytest.fixture(scope="module")
def client_tables(server: Server) -> None:
    server.run_sql("""
        CREATE TABLE clients (code, ssn, tax_number) AS VALUES ('7', '110000001', 110000001);
        CREATE TABLE client_cards (client_id, number, label, balance, payment) AS
            VALUES (7, 110000001, '110000001', 5000000, 60000)
    """)


@pytest.mark.usefixtures("client_tables")
@pytest.mark.parametrize(
    ("holder", "condition", "is_refused"),
    [
        (HOLDER, "number::text = ssn", True),
        (HOLDER, "coalesce(number, 0)::text = ssn", True),
        (HOLDER, "to_char(number, 'FM999999999') = ssn", True),
        (HOLDER, "to_char(number, 'FM000000000') = ssn", False),
        (HOLDER.replace("*", "code, ssn renamed"), "number::text = renamed", True),
        (f"WITH nested AS MATERIALIZED ({HOLDER}) TABLE nested", "number::text = ssn", True),
        (
            "SELECT tax_number::text digits FROM clients WHERE tax_number = $1",
            "label = digits",
            True,
        ),
        (HOLDER.replace("*", "tax_number, ssn::varchar tin"), "number::text = tin", True),
        (HOLDER.replace("*", "tax_number, ssn::varchar tin"), "label = tin", False),
        (HOLDER, "number = ssn::int", False),
        (HOLDER, "lpad(number::text, 9, '0') = ssn", False),
        (HOLDER, "client_id::text = code", False),
        (HOLDER.replace("*", "ltrim(ssn, '0') ssn"), "number::text = ssn", False),
    ],
)
def test_join_is_checked_through_a_with_query(
    check_query: QueryCheck, holder: str, condition: str, is_refused: bool
) -> None:
    query = f"WITH holder AS MATERIALIZED ({holder}) " + build_query(
        "client_cards, holder", condition
    )
    expected = "joins a text column" if is_refused else USABLE
    for options in PLANNER_OPTIONS:
        assert expected in check_query(query, options, probe_id="110000001")


def test_union_branches_can_share_a_with_query(server: Server, check_query: QueryCheck) -> None:
    server.run_sql("""
        CREATE TABLE persons (customer_id, ssn) AS VALUES (1, 'probe'), (3, 'cardholder');
        CREATE TABLE holder_cards (customer_id, balance, payment) AS VALUES (3, 5000000, 60000)
    """)
    branches = [
        build_query(f"{table} JOIN holder USING (customer_id)", "true")
        for table in ["book", "holder_cards"]
    ]
    query = f"WITH holder AS (SELECT * FROM persons WHERE ssn = $1) {' UNION ALL '.join(branches)}"
    probes = [PROBE, PROBE | {"borrower_id": "cardholder"}]
    for options in PLANNER_OPTIONS:
        assert USABLE in check_query(query, options, probes=probes)
        assert "UNION branch that reads holder, holder_cards, or" in check_query(query, options)


@pytest.mark.parametrize(
    ("table", "text", "is_refused"),
    [
        ("shares", "array_to_string(numbers, ',')", True),
        ("shares", "concat_ws(',', number, label)", True),
        ("shares", "to_char(number, 'FM999999999')", True),
        ("shares", "coalesce(number, balance)::text", True),
        ("open_shares", "renamed::text", True),
        ("shares", "to_char(number, 'FM000000000')", False),
        ("shares", "concat_ws(',', label, label)", False),
        ("shares", "CASE WHEN balance > 0 THEN label END", False),
    ],
)
def test_search_in_any_text_of_a_number_is_refused(
    server: Server, check_query: QueryCheck, table: str, text: str, is_refused: bool
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS shares (number, numbers, label, balance, payment) AS
            VALUES (110000001, ARRAY[110000001], '110000001'::varchar, 5000000, 60000);
        CREATE OR REPLACE VIEW open_shares WITH (security_barrier) AS
            SELECT number renamed, balance, payment FROM shares WHERE balance > 0
    """)
    query = build_query(table, f"{text} LIKE '%' || $1 || '%'")
    expected = "searches the text of a number" if is_refused else USABLE
    assert expected in check_query(query, probe_id="110000001")


class KnownBugError(Exception):
    pass


def assert_usable(output: str, known_cause: str) -> None:
    """Raises `KnownBugError` if `output` refuses the query with `known_cause`."""
    if known_cause in output:
        raise KnownBugError(output)
    assert USABLE in output


@pytest.mark.usefixtures("client_tables")
@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="with-query-join-hides-debt")
def test_with_query_can_rename_a_key_beside_the_id(check_query: QueryCheck) -> None:
    holder = HOLDER.replace("*", "code client_code, ssn")
    query = build_query("client_cards, holder", "client_id::text = client_code")
    output = check_query(f"WITH holder AS MATERIALIZED ({holder}) {query}", probe_id="110000001")
    assert_usable(output, "joins a text column")


@pytest.mark.usefixtures("client_tables")
@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="with-query-join-hides-debt")
def test_join_key_can_combine_a_number_with_the_id(check_query: QueryCheck) -> None:
    condition = "concat_ws('-', client_id, ssn) = code || '-' || label AND ssn = $1"
    output = check_query(build_query("client_cards, clients", condition), probe_id="110000001")
    assert_usable(output, "joins a text column")


@pytest.mark.usefixtures("client_tables")
@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="with-query-join-hides-debt")
def test_default_of_zero_is_no_padding(check_query: QueryCheck) -> None:
    condition = "coalesce(number::text, '0') = ssn AND ssn = $1"
    output = check_query(build_query("client_cards, clients", condition), probe_id="110000001")
    if USABLE in output:
        raise KnownBugError(output)
    assert "joins a text column" in output


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="id-list-taken-for-merge")
def test_with_query_can_return_the_key_of_a_recursive_union(check_query: QueryCheck) -> None:
    query = f"""
        WITH RECURSIVE ids AS (SELECT id FROM customers WHERE ssn = $1 UNION TABLE ids),
            owed AS MATERIALIZED (
                SELECT ids.id, balance, payment FROM book JOIN ids ON customer_id = ids.id
            ) SELECT {COLUMNS} FROM owed"""
    assert USABLE in check_query(query.replace("SELECT ids.id,", "SELECT"))
    assert_usable(check_query(query), "can count two loans as one")


@pytest.mark.usefixtures("client_tables")
@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="with-query-join-hides-debt")
@pytest.mark.parametrize("columns", ["code client_code, ssn code", "$1::text code"])
def test_join_of_an_id_with_the_name_of_another_column_is_refused(
    check_query: QueryCheck, columns: str
) -> None:
    holder = HOLDER.replace("*", columns)
    query = build_query("client_cards, holder", "number::text = code")
    output = check_query(f"WITH holder AS MATERIALIZED ({holder}) {query}", probe_id="110000001")
    if USABLE in output:
        raise KnownBugError(output)
    assert "joins a text column" in output


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="text-id-join-refused")
def test_conditional_id_beside_a_join_is_accepted(check_query: QueryCheck) -> None:
    tables = "book JOIN customers ON ssn = $1"
    assert USABLE in check_query(build_query(tables, "balance > 0 AND borrower = $1"))
    query = build_query(tables, "CASE WHEN balance > 0 THEN borrower END = $1")
    assert_usable(check_query(query), "joins a text column")


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="unrelated-view-causes-outage")
@pytest.mark.parametrize(
    "statement",
    ["PERFORM FROM generate_series(1, batches)", "RAISE DEBUG ''cannot execute the check''"],
)
def test_function_that_reads_no_table_is_accepted(
    server: Server, check_query: QueryCheck, statement: str
) -> None:
    server.run_sql(f"""
        CREATE OR REPLACE FUNCTION is_booked(batches int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN {statement}; RETURN true; END'
    """)
    query = build_query("book", "borrower = $1 AND is_booked(id)")
    assert_usable(check_query(query), "is_booked is a function")


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="unrelated-view-causes-outage")
def test_function_of_an_unused_column_is_accepted(server: Server, check_query: QueryCheck) -> None:
    server.run_sql("CREATE VIEW summed_book AS SELECT *, sum_debt(borrower) FROM book")
    assert_usable(check_query(build_query("summed_book")), "sum_debt is a function")


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="zero-balance-account-causes-outage")
def test_probe_can_have_an_account_without_debt_in_a_with_query(
    server: Server, check_query: QueryCheck
) -> None:
    server.run_sql("""
        CREATE TABLE credit_lines (borrower, balance, payment) AS
            VALUES ('overdrawn'::varchar, 5000000, 60000)
    """)
    rows = "SELECT borrower, balance, payment FROM book UNION ALL TABLE credit_lines"
    rows = f"SELECT * FROM ({rows}) all_rows WHERE borrower = $1"
    query = f"WITH own_rows AS MATERIALIZED ({rows}) {build_query('own_rows', 'true')}"
    probes = [PROBE, PROBE | {"borrower_id": "overdrawn"}]
    assert USABLE in check_query(query, probes=probes)
    server.run_sql("INSERT INTO credit_lines VALUES ('probe', 0, 0)")
    assert_usable(check_query(query, probes=probes), "UNION branch that reads")


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="locked-partition-causes-outage")
def test_union_with_an_unused_join_needs_no_lock_on_a_partition_without_a_probe(
    server: Server, check_query: QueryCheck
) -> None:
    server.run_sql("""
        CREATE TABLE regional (LIKE book) PARTITION BY LIST (borrower);
        CREATE TABLE regional_probe PARTITION OF regional FOR VALUES IN ('probe');
        CREATE TABLE regional_other PARTITION OF regional FOR VALUES IN ('indebted');
        CREATE TABLE remarks (loan_id int PRIMARY KEY);
        INSERT INTO regional TABLE book
    """)
    branch = build_query("book LEFT JOIN remarks ON loan_id = id")
    query = f"{branch} UNION ALL {build_query('regional')}"
    assert USABLE in check_query(query)
    with server.hold_transaction("LOCK regional_other"):
        assert_usable(check_query(query), "a table is locked")
