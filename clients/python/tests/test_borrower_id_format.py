"""The form in which a PostgreSQL query gets a borrower ID."""

from collections.abc import Iterator

import pytest
from postgresql import PROBE, QUERY, Server, Source, build_positions, run_bulwark, start_pgbouncer
from support import Cluster, wait_until

UUID = "6f1c2a9e-3b4d-4e5f-8a7b-0c1d2e3f4a5b"


def test_source_needs_a_declared_format(server: Server, cluster: Cluster) -> None:
    source = Source(cluster)
    with source.start_agent(server.build_connection()):
        assert source.get_outcome("INDEBTED") == "refused"
        source.assert_unavailable("add [settings.borrower_id_format] to the plan")


def test_query_gets_the_id_in_the_declared_format(server: Server, source: Source) -> None:
    server.run_sql("INSERT INTO loans VALUES ('000123456', 40000000, 1), ('AB-7', 40000000, 1)")
    server.run_sql(
        "INSERT INTO loans VALUES ('000000001', 5000000, 60000), ('P-1', 5000000, 60000)"
    )
    for pattern, option, probe_id, spellings in [
        ("[0-9]+", ("width", 9), "000000001", ["0000123456", "000-12-3456"]),
        ("[A-Z]+-[0-9]+", ("case", "upper"), "p-1", ["ab-7", "Ab\u20137"]),
    ]:
        with (
            source.declare_format(pattern=pattern, **dict([option])),
            source.start_agent(server.build_connection(), probe_id=probe_id),
        ):
            source.wait_until_ready()
            assert [source.get_outcome(id) for id in spellings] == ["declined"] * 2


def test_probes_follow_a_change_of_the_format(server: Server, source: Source) -> None:
    server.run_sql("CREATE TABLE migrated AS TABLE loans")
    with source.start_agent(server.build_connection(), QUERY.replace("loans", "migrated")):
        source.assert_working()
        with source.declare_format(pattern="[A-Z]+", case="upper"):
            outcome = wait_until(
                lambda: {source.get_outcome()} - {"declined"}, "the contributor has the format"
            )
            assert outcome == {"refused"}
            source.assert_unavailable("the form of the ID")
            server.run_sql("UPDATE migrated SET borrower = upper(borrower)")
            source.assert_working()


def test_optional_punctuation_hides_no_debt(server: Server, source: Source) -> None:
    server.run_sql("""INSERT INTO loans VALUES ('1000000001', 5000000, 60000),
        ('2000000002', 40000000, 1), ('300000-0003', 40000000, 60000),
        ('4000000004', 1, 1), ('400000-0004', 2, 2)""")
    with source.declare_format(pattern="[0-9]{6}-?[0-9]{4}"):
        with source.start_agent(server.build_connection(), probe_id="1000000001"):
            source.wait_until_ready()
            outcomes = [source.get_outcome(f"{digit}00000-000{digit}") for digit in range(2, 6)]
            assert outcomes == ["declined", "declined", "input_out_of_range", "approved"]
        with source.start_agent(server.build_connection(), probe_id="300000-0003"):
            wait_until(lambda: "without its punctuation" in source.get_readiness(), "it is refused")


def test_each_use_of_the_id_has_its_own_type(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE cards AS SELECT 100000001::bigint borrower, 5000000 balance, 60000 payment;
        INSERT INTO loans VALUES ('100000002', 5000000, 60000), ('012345671', 40000000, 1)
    """)
    branch = QUERY.rstrip(";\n")
    query = f"{branch.replace('loans', 'cards')}::bigint UNION ALL {branch}::text"
    probes = [PROBE | {"borrower_id": id} for id in ["100000001", "100000002"]]
    with (
        source.declare_format(pattern="[0-9]{9}"),
        source.start_agent(server.build_connection(), query, probes=probes),
    ):
        source.wait_until_ready()
        assert source.get_outcome("012345671") == "declined"


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("co_borrowers @> ARRAY[$1] AND $1 IS NOT NULL", "declined"),
        ("to_jsonb(co_borrowers) @> jsonb_build_array($1::bigint)", "declined"),
        ("co_borrowers[1]::text = CAST($1 AS text)", "declined"),
        ("co_borrowers[1]::text = $1", "declined"),
        ("to_jsonb(co_borrowers) @> jsonb_build_array($1)", "refused"),
        ("to_jsonb(co_borrowers) @> to_jsonb($1)", "refused"),
        ("to_jsonb(co_borrowers) @> to_jsonb(ARRAY[$1])", "refused"),
    ],
)
def test_use_of_a_numeric_id_without_a_type_hides_no_debt(
    server: Server, source: Source, condition: str, expected: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS joint (borrower, co_borrowers, balance, payment) AS
        VALUES (1::bigint, '{}'::bigint[], 5000000, 60000), (2, '{3}', 40000000, 1)
    """)
    query = QUERY.replace("loans", "joint").replace(";", f" OR {condition}")
    with source.start_agent(server.build_connection(), query, probe_id="1"):
        if expected == "declined":
            source.wait_until_ready()
        assert source.get_outcome("3") == expected
        if expected == "refused":
            source.assert_unavailable("use 2 of $1 can be a number or text")


@pytest.mark.parametrize(
    "condition",
    [
        "number::text = $1",
        "$1 = CAST(number AS varchar(20))",
        "lpad(number::text, 9, '0') = $1",
        "concat(number) = $1",
        "number::text = (SELECT $1::text)",
        "number::text IN ($1, $1 || '01')",
        "md5(number::text) = md5($1)",
        "number::text = ltrim($1, '0')",
        "to_char(number, 'FM000000000') LIKE $1 || '%'",
        "coalesce(number, 0)::text = $1",
        "$1 IN (SELECT unnest(ARRAY[number])::text)",
        "CAST($1 AS text) IN (SELECT unnest(ARRAY[number])::text)",
        "strpos(holders, $1) > 0 AND payment > 0",
        # Without its zero, the second ID would be part of another borrower's.
        "strpos(holders, $1) > 0",
    ],
)
def test_text_of_a_numeric_column_hides_no_debt(
    server: Server, source: Source, condition: str
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS numbered (number, holders, balance, payment) AS
        VALUES (110000001, '110000001'::varchar, 5000000, 60000),
            (12345671, '012345671', 40000000, 1), (120000002, '120000002', 40000000, 1)
    """)
    query = QUERY.replace("loans", "numbered").replace("borrower = $1", condition)
    with (
        source.declare_format(pattern="[0-9]{9}"),
        source.start_agent(server.build_connection(), query, probe_id="110000001"),
    ):
        source.wait_until_ready()
        outcomes = [source.get_outcome(id) for id in ["012345671", "020000002"]]
        assert outcomes == ["declined", "approved"]


def test_name_of_another_tables_numeric_column_adds_no_spelling(
    server: Server, source: Source
) -> None:
    server.run_sql("""
        CREATE TABLE clients (client_id, number) AS VALUES (1, '20000000001'), (2, '43069000100');
        CREATE TABLE client_loans (number, client_id, balance, payment) AS
        VALUES (1, 1, 5000000, 60000), (2, 2, 40000000, 1)
    """)
    tables = "client_loans JOIN clients USING (client_id)"
    query = QUERY.replace("loans", tables).replace("borrower", "clients.number")
    with (
        source.declare_format(pattern="[0-9]{11}|[0-9]{14}"),
        source.start_agent(server.build_connection(), query, probe_id="20000000001"),
    ):
        source.wait_until_ready()
        outcomes = [source.get_outcome(id) for id in ["43069000100", "00043069000100"]]
        assert outcomes == ["declined", "approved"]


@pytest.mark.parametrize(
    ("id_column", "id_type", "pattern", "expected"),
    [
        ("f.number", "text", "[0-9]{11}|[0-9]{14}", "approved"),
        # These plans do not show the column's source, so the debt can be that of either ID.
        ("f.number", "varchar", "[0-9]{11}|[0-9]{14}", "input_out_of_range"),
        ("concat(f.number) number", "bigint", "[0-9]{11}|[0-9]{14}", "input_out_of_range"),
        ("concat(f.number) number", "bigint", "[0-9]{14}", "declined"),
    ],
)
def test_numeric_column_of_a_with_query_adds_no_spelling(
    server: Server, source: Source, id_column: str, id_type: str, pattern: str, expected: str
) -> None:
    server.run_sql(f"""
        DROP TABLE IF EXISTS firms, firm_loans CASCADE;
        CREATE TABLE firms (firm_id int, number {id_type});
        INSERT INTO firms VALUES (1, '20000000000001'), (2, '43069000100');
        CREATE TABLE firm_loans (number, firm_id, balance, payment) AS
        VALUES (1, 1, 5000000, 60000), (2, 2, 40000000, 1);
        CREATE VIEW firm_accounts (loan_number) AS TABLE firm_loans
    """)
    rows = f"SELECT {id_column}, a.* FROM firms f JOIN firm_accounts a USING (firm_id)"
    query = f"WITH loans AS MATERIALIZED ({rows}) " + QUERY.replace("borrower", "number::text")
    with (
        source.declare_format(pattern=pattern),
        source.start_agent(server.build_connection(), query, probe_id="20000000000001"),
    ):
        source.wait_until_ready()
        if "{11}" in pattern:
            assert source.get_outcome("43069000100") == "declined"
        assert source.get_outcome("00043069000100") == expected


def test_numeric_column_of_a_table_has_ids_of_both_lengths(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE TABLE taxpayers (number, balance, payment) AS
        VALUES (20000000001, 5000000, 60000), (43069000100, 40000000, 1)
    """)
    query = QUERY.replace("loans", "taxpayers").replace("borrower", "number::text")
    with (
        source.declare_format(pattern="[0-9]{11}|[0-9]{14}"),
        source.start_agent(server.build_connection(), query, probe_id="20000000001"),
    ):
        source.wait_until_ready()
        assert source.get_outcome("00043069000100") == "declined"


def test_debt_of_an_ambiguous_id_is_neither_missed_nor_merged(
    server: Server, source: Source
) -> None:
    server.run_sql("""
        INSERT INTO loans VALUES ('X-90-0001', 5000000, 60000);
        INSERT INTO loans SELECT unnest(ARRAY['X-123456', 'X-22.3456', '012-34567', '2234567']),
            40000000, 1
    """)
    expected = {
        "X-12-3456": "input_out_of_range",
        "X-22-3456": "input_out_of_range",
        "X-22.3456": "declined",
        "X-223.456": "approved",
        "012-34567": "declined",
        "1234567": "approved",
        "022-34567": "input_out_of_range",
        "032-34567": "approved",
    }
    with (
        source.declare_format(pattern="X-[0-9]{2,3}[-.]?[0-9]{3,4}|([0-9]{3}-)?[0-9]{4,8}"),
        source.start_agent(server.build_connection(), probe_id="X-90-0001"),
    ):
        source.wait_until_ready()
        for borrower_id, outcome in expected.items():
            assert source.get_outcome(borrower_id) == outcome, borrower_id


@pytest.fixture
def ssn_format(server: Server, source: Source) -> Iterator[None]:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS ssn_loans (number, numbers, balance, payment) AS
        VALUES (110000001, ARRAY[110000001], 5000000, 60000), (45671, ARRAY[45671], 40000000, 1);
        CREATE TABLE IF NOT EXISTS ssn_customers (ssn) AS VALUES ('110000001'), ('000045671')
    """)
    with source.declare_format(pattern="[0-9]{3}-[0-9]{2}-[0-9]{4}"):
        yield


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE number::text = replace($1, '-', '')",
        "WHERE replace($1, '-', '') = ANY (numbers::text[])",
        ", unnest(numbers) holder WHERE holder::text = replace($1, '-', '')",
        ", unnest(numbers::text[]) holder WHERE holder = replace($1, '-', '')",
        "JOIN (SELECT unnest(numbers) holder, number loan FROM ssn_loans) h ON loan = number "
        "WHERE holder::text = replace($1, '-', '')",
        "JOIN (SELECT number::text holder, number loan FROM ssn_loans OFFSET 0) h ON loan = number "
        "WHERE holder = replace($1, '-', '')",
        "JOIN ssn_customers ON ssn::int = number WHERE ssn = replace($1, '-', '')",
        "JOIN ssn_customers ON ssn = lpad(number::text, 9, '0') WHERE ssn = replace($1, '-', '')",
        "JOIN ssn_customers ON ssn = to_char(number, 'FM099999999') "
        "WHERE ssn = replace($1, '-', '')",
        "JOIN ssn_customers ON ltrim(ssn, '0') = number::text WHERE ssn = replace($1, '-', '')",
    ],
)
@pytest.mark.usefixtures("ssn_format")
def test_text_of_a_number_hides_no_debt_of_an_id_with_hyphens(
    server: Server, source: Source, clause: str
) -> None:
    query = QUERY.replace("loans", "ssn_loans").replace("WHERE borrower = $1", clause)
    with source.start_agent(server.build_connection(), query, probe_id="110-00-0001"):
        source.wait_until_ready()
        assert source.get_outcome("000-04-5671") == "declined"


@pytest.mark.parametrize(
    "clause",
    [
        "JOIN ssn_customers ON ssn = number::text WHERE ssn = replace($1, '-', '')",
        "JOIN ssn_customers ON ssn = number::text WHERE number = replace($1, '-', '')::int",
        "JOIN ssn_customers ON ssn = ANY (numbers::text[]) WHERE ssn = replace($1, '-', '')",
        ", unnest(numbers) n JOIN ssn_customers ON ssn = n::text WHERE ssn = replace($1, '-', '')",
        "WHERE number::text = (SELECT ssn FROM ssn_customers WHERE ssn = replace($1, '-', ''))",
    ],
)
@pytest.mark.usefixtures("ssn_format")
def test_join_of_padded_ids_with_the_text_of_a_number_is_refused(
    server: Server, source: Source, clause: str
) -> None:
    query = QUERY.replace("loans", "ssn_loans").replace("WHERE borrower = $1", clause)
    with source.start_agent(server.build_connection(), query, probe_id="110-00-0001"):
        wait_until(lambda: "joins a text column" in source.get_readiness(), "the join is refused")
        assert source.get_outcome("000-04-5671") == "refused"


@pytest.mark.usefixtures("ssn_format")
def test_numbered_aliases_hide_no_debt_of_a_partitioned_table(
    server: Server, source: Source
) -> None:
    server.run_sql("""
        CREATE TABLE ssn_parted (LIKE ssn_loans) PARTITION BY RANGE (payment);
        CREATE TABLE ssn_parted_low PARTITION OF ssn_parted FOR VALUES FROM (0) TO (100);
        CREATE TABLE ssn_parted_high PARTITION OF ssn_parted DEFAULT;
        INSERT INTO ssn_parted TABLE ssn_loans;
        CREATE TABLE ssn_guarantors (ssn, guaranteed_payment) AS VALUES ('400000001', 60000)
    """)
    tables = "ssn_parted t1 LEFT JOIN ssn_guarantors t2 ON guaranteed_payment = payment"
    condition = "t1.number::text = replace($1, '-', '') OR t2.ssn = replace($1, '-', '')"
    query = QUERY.replace("loans", tables).replace("borrower = $1", condition)
    with source.start_agent(server.build_connection(), query, probe_id="110-00-0001"):
        source.wait_until_ready()
        assert source.get_outcome("000-04-5671") == "declined"


@pytest.mark.parametrize(
    ("condition", "cause"),
    [
        ("number::text = left($1, 9)", "with a part of the ID"),
        ("number::text LIKE left($1, 9) || '%'", "searches the text of a number"),
        ("number::text = left($1, 9)::int::text", None),
        ("number::text = rtrim($1, 'Z')", None),
        # Without its zero, the second ID would be a prefix of another borrower's.
        ("to_char(number, 'FM000000000') LIKE rtrim($1, 'Z') || '%'", None),
    ],
)
def test_part_of_an_id_is_compared_with_the_text_of_a_number(
    server: Server, source: Source, condition: str, cause: str | None
) -> None:
    server.run_sql("""
        CREATE TABLE IF NOT EXISTS lettered (number, balance, payment) AS
        VALUES (110000001, 5000000, 60000), (12345671, 40000000, 1), (200000025, 40000000, 1)
    """)
    query = QUERY.replace("loans", "lettered").replace("borrower = $1", condition)
    with (
        source.declare_format(pattern="[0-9]{9}Z"),
        source.start_agent(server.build_connection(), query, probe_id="110000001Z"),
    ):
        if cause:
            wait_until(lambda: cause in source.get_readiness(), "the query is refused")
        else:
            source.wait_until_ready()
        outcomes = [source.get_outcome(id) for id in ["012345671Z", "020000002Z"]]
        assert outcomes == (["refused"] * 2 if cause else ["declined", "approved"])


def test_table_that_pads_its_ids_hides_no_debt(server: Server, source: Source) -> None:
    server.run_sql("""INSERT INTO loans VALUES ('15480014-K', 5000000, 60000),
        ('01000000-K', 40000000, 1), ('2000000-K', 40000000, 1),
        ('03000000-K', 1, 1), ('3000000-K', 2, 2)""")
    with (
        source.declare_format(pattern="[0-9]{7,8}-[0-9K]"),
        source.start_agent(server.build_connection(), probe_id="15480014-K"),
    ):
        source.wait_until_ready()
        outcomes = [source.get_outcome(f"{digit}000000-k") for digit in range(1, 5)]
        assert outcomes == ["declined", "declined", "input_out_of_range", "approved"]


def test_id_that_is_padded_to_a_length_of_no_probe_is_found(server: Server, source: Source) -> None:
    server.run_sql("INSERT INTO loans VALUES ('1001', 5000000, 60000), ('00001002', 40000000, 1)")
    with (
        source.declare_format(pattern="[0-9]+"),
        source.start_agent(server.build_connection(), probe_id="1001"),
    ):
        source.wait_until_ready()
        assert [source.get_outcome(id) for id in ["1002", "1003"]] == ["declined", "approved"]
        result = run_bulwark("book", "check-database", "--config", source.contributor.config_file)
        assert "runs the query for 125 spellings" in result.stdout


def test_padded_spellings_share_one_copy_of_the_query(server: Server, source: Source) -> None:
    server.run_sql("""
        GRANT SET ON PARAMETER log_statement TO bulwark;
        CREATE TABLE padded (borrower char(12), co_borrower text, balance bigint, payment bigint);
        INSERT INTO padded VALUES ('b-1', NULL, 5000000, 60000), ('b-002', 'b-00003', 40000000, 1),
            ('b-04', NULL, 1, 1), ('b-004', NULL, 2, 2)
    """)
    query = QUERY.replace("loans", "padded").replace(";", " OR co_borrower = $1")
    connection = server.build_connection(options="options='-c log_statement=all'")
    with (
        source.declare_format(pattern="b-[0-9]+"),
        source.start_agent(connection, query, probe_id="b-1"),
    ):
        source.wait_until_ready()
        outcomes = [source.get_outcome(f"b-{number}") for number in range(2, 6)]
        assert outcomes == ["declined", "declined", "input_out_of_range", "approved"]
    entries = (server.directory / "server.log").read_text().split("LOG:")
    # The other two are for the unpadded ID and for the probe.
    assert max(entry.count("FROM padded") for entry in entries) == 3


def test_id_of_another_length_is_no_padded_spelling(server: Server, source: Source) -> None:
    server.run_sql("""INSERT INTO loans VALUES ('10043069000100', 5000000, 60000),
        ('00043069000100', 40000000, 1)""")
    with (
        source.declare_format(pattern="[0-9]{11}|[0-9]{14}"),
        source.start_agent(server.build_connection(), probe_id="10043069000100"),
    ):
        source.wait_until_ready()
        outcomes = [source.get_outcome(id) for id in ["00043069000100", "43069000100"]]
        assert outcomes == ["declined", "approved"]


def test_citext_column_behind_a_pooler_ignores_case(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE EXTENSION citext;
        CREATE TABLE cased AS SELECT borrower::citext, balance, payment FROM loans;
        UPDATE cased SET borrower = 'INDEBTED' WHERE borrower = 'indebted'
    """)
    with start_pgbouncer(server, pool_size=1) as port:
        connection = server.build_connection(port)
        for _ in range(2):
            with source.start_agent(connection, QUERY.replace("loans", "cased")):
                source.assert_working()
        statement = "SELECT count(*) FROM pg_prepared_statements"
        assert server.run_program("psql", "-XAtc", statement, connection) == "0"


@pytest.mark.parametrize(
    ("id_type", "borrower_id", "spelling"),
    [("bigint", "1002", "+1002"), ("uuid", UUID, "6f1c2a9e-3b4d4e5f-8a7b0c1d-2e3f4a5b")],
)
def test_spelling_that_the_server_converts_has_no_budget_of_its_own(
    server: Server, source: Source, id_type: str, borrower_id: str, spelling: str
) -> None:
    table = f"loans_by_{id_type}"
    server.run_sql(
        f"CREATE TABLE {table} AS SELECT '{borrower_id}'::{id_type} borrower, "
        "40000000 balance, 60000 payment"
    )
    query = QUERY.replace("loans", table)
    positions = build_positions(server.build_connection(), query, probe_id=borrower_id)
    contributor = source.contributor
    with contributor.stop_with_settings(positions=positions, query_budget={"max_query_count": 10}):
        contributor.start_agent()
        wait_until(lambda: contributor.get_readiness_status() == 200, "the source is ready")
        outcomes = [source.get_outcome(borrower_id) for _ in range(11)]
        assert (outcomes[0], outcomes[-1]) == ("declined", "refused")
        assert source.get_outcome(spelling) == "refused"
