//! Whatever a view computes, a followed book equals it after each commit, or the view is refused.

use std::collections::HashMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const TABLES: &str = "
    CREATE TABLE a (id int PRIMARY KEY, x int, y bigint, v int); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE c (LIKE a INCLUDING ALL);
    INSERT INTO a SELECT id, id % 3, id % 2, id FROM generate_series(0, 3) AS id; INSERT INTO b TABLE a; INSERT INTO c TABLE a;
    CREATE VIEW \"b sums\" AS SELECT x, sum(v) AS v FROM b GROUP BY x;
    CREATE FUNCTION sum_b(key int) RETURNS bigint STABLE RETURN (SELECT sum(v) FROM b WHERE x = key)";
/// Each query returns a unique ID and a balance.
const KEYED_QUERIES: &[&str] = &[
    "SELECT a.id, a.v + b.v + c.v FROM a, b, c WHERE b.id = a.x AND c.id = b.y",
    "SELECT b.id, a.v + b.v FROM a RIGHT JOIN b USING (id)",
    "SELECT a.id, b.v FROM a LEFT JOIN b ON b.id::numeric = a.x AND b.v > 20",
    "SELECT 'L''\\' || a.id || '$', sum(b.v) FROM a JOIN b USING (x, y) GROUP BY a.id",
    "SELECT id || '/' || v, (SELECT v FROM b WHERE b.x = a.y ORDER BY id LIMIT 1) FROM a",
    "SELECT id, v FROM a WHERE NOT EXISTS (SELECT FROM a AS later WHERE later.x = a.x AND later.id > a.id)",
    "SELECT id, total FROM a LEFT JOIN (SELECT x, sum(v) AS total FROM b GROUP BY x) s USING (x)",
    "SELECT a.id, s.v FROM a JOIN (SELECT DISTINCT ON (x) * FROM b ORDER BY x, id) s ON s.x = a.id",
    "SELECT a.id, s.v FROM a JOIN (SELECT *, rank() OVER (PARTITION BY x ORDER BY id) FROM b) s ON s.x = a.id AND rank = 1",
    "SELECT id, total FROM a, LATERAL (SELECT sum(v) AS total FROM b WHERE b.x::text = a.y::text) s",
    "WITH u AS (SELECT 'A' || id AS id, x FROM a UNION SELECT 'B' || id, y FROM b) SELECT u.id, v FROM u JOIN c ON c.id = u.x",
    "WITH b AS (SELECT x, sum(v) AS v FROM public.b GROUP BY x) SELECT id, b.v + length('public.b') FROM a JOIN b USING (x)",
    "SELECT a.id, s.v + length('public.b''s') FROM a JOIN \"b sums\" s ON s.x = a.y",
    "SELECT a.id, s.v FROM a JOIN (SELECT id, v, count(*) FROM b GROUP BY id) s ON s.id = a.x",
    "SELECT a.id, sum(u.v) FROM a JOIN (TABLE b UNION ALL TABLE c) u ON u.x = a.id GROUP BY 1",
    "SELECT a.id, c.v FROM a JOIN (SELECT x FROM b EXCEPT SELECT y FROM c) e ON e.x = a.x LEFT JOIN c ON c.id = e.x",
    "WITH w AS MATERIALIZED (TABLE b) SELECT a.id, p.v + q.v FROM a LEFT JOIN (w p JOIN w q ON q.id = p.y) ON p.id = a.x",
    "SELECT id, (SELECT sum(c.v) FROM c WHERE c.x = s.x) FROM a JOIN (SELECT x FROM b GROUP BY x HAVING sum(v) > 20) s USING (x)",
];
/// In each, a row can alter a loan to which no equality leads.
const UNKEYED_QUERIES: &[&str] = &[
    "SELECT id, v FROM a WHERE v < (SELECT max(v) FROM a)",
    "SELECT id, sum(v) OVER (PARTITION BY x) FROM a",
    "SELECT id, v FROM a ORDER BY v, id LIMIT 2",
    "SELECT DISTINCT ON (x) id, v FROM a ORDER BY x, v, id",
    "SELECT a.id, sum(b.v) FROM a JOIN b ON b.x = a.id OR b.y = a.id GROUP BY 1",
    "SELECT a.id, sum(b.v) FROM a JOIN b ON b.x IS NOT DISTINCT FROM a.x GROUP BY 1",
    "SELECT a.id, (SELECT sum(b.v) FROM b LEFT JOIN c ON b.x = a.id AND c.id = b.id) FROM a",
    "SELECT a.id, (SELECT sum(c.v) FROM b FULL JOIN c ON c.x = a.id AND c.id = b.id) FROM a",
    "SELECT a.id, sum(b.v) FROM a, b, LATERAL (SELECT b.x UNION ALL SELECT b.y) s WHERE s.x = a.id GROUP BY 1",
    "SELECT u.id, v FROM (SELECT 'A' || id AS id, x FROM a UNION ALL SELECT 'B' || id, 3 - x FROM b) u JOIN c ON c.id = u.x",
    "SELECT id, sum_b(id) FROM b",
    "SELECT a.id, sum(s.v) FROM a JOIN (SELECT x, sum(v) AS v FROM b GROUP BY ROLLUP (x)) s ON s.x = a.id GROUP BY 1",
    "SELECT id, v FROM a WHERE x NOT IN (SELECT x FROM b WHERE v > 40)",
    "WITH RECURSIVE r AS (SELECT id, v, 0 AS depth FROM a UNION ALL SELECT a.id, r.v, depth + 1 FROM r JOIN a ON a.x = r.id WHERE depth < 2)
     SELECT id, sum(v) FROM r GROUP BY id",
];

/// Compares the book with the server's own result after each of a series of random commits.
fn compare_with_server(queries: &[&str], is_keyed: bool) {
    let server = Server::start();
    server.run_sql(TABLES);
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let commit_count = std::env::var("BULWARK_POSTGRESQL_COMMIT_COUNT")
        .map_or(if is_keyed { 20 } else { 3 }, |text| text.parse().unwrap());
    let mut inlined_count = 0;
    for query in queries {
        server.run_sql(&define_views(&format!(
            "(SELECT id::text, CASE v % 2 WHEN 0 THEN '{DEBTOR}' ELSE '{APPLICANT}' END AS borrower, coalesce(v, 1) AS balance, 1 AS payment
              FROM ({query}) AS q (id, v) UNION ALL SELECT 'constant', '{CUSTOMER}', 1, 1) l"
        )));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(CUSTOMER, 1);
        let cursor = server.run_sql("SELECT pg_current_snapshot()");
        for commit_index in 0..commit_count {
            let mut statements = String::new();
            // A key's joins run later, so they must also tolerate changes of the other rows on its path.
            for _ in 0..if commit_index % 2 == 0 { 1 } else { 3 } {
                let table = ["a", "b", "c"][random.random_range(0..3)];
                let [id, x, y, value] = [4, 4, 4, 100].map(|limit| random.random_range(0..limit));
                statements += &format!(
                    "INSERT INTO {table} VALUES ({id}, nullif({x}, 3), {y}, {value}) ON CONFLICT (id) DO UPDATE SET x = excluded.x, y = {y}, v = {value};
                     DELETE FROM {table} WHERE v > 80;"
                );
            }
            statements += "SELECT borrower_id, sum(balance_cents) FROM bulwark_loans GROUP BY 1";
            let output = server.run_sql(&statements);
            let balances: HashMap<_, _> = output
                .lines()
                .filter_map(|line| line.split_once('|'))
                .collect();
            for borrower_id in [DEBTOR, APPLICANT] {
                let expected = balances
                    .get(borrower_id)
                    .map_or(0, |text| text.parse().unwrap());
                assert_eq!(
                    wait_until(|| source.read_balance(borrower_id)),
                    expected,
                    "{query}: {statements}"
                );
            }
        }
        let script = build_runtime().block_on(
            server
                .build_commands(FOLLOW)
                .unwrap()
                .build_install_script(),
        );
        assert_eq!(
            script.unwrap().contains("-- Note: each change"),
            !is_keyed,
            "{query}"
        );
        if is_keyed {
            let read_changes = |strategy: u8| {
                server.run_sql(&format!(
                    "SET jit = off; SELECT * FROM bulwark.read_changes('{cursor}', {strategy}) WHERE cell_1 IS NOT NULL AND kind = 'loan' ORDER BY 2, 4;
                     SELECT cell_1, cell_2, cell_3 FROM bulwark.read_changes('{cursor}', {strategy}) WHERE kind = 'subtotal'"
                ))
            };
            assert_eq!(read_changes(1), read_changes(0), "{query}");
            if server.run_sql("SELECT bulwark.estimate_inlined_read() IS NOT NULL") == "t" {
                assert_eq!(read_changes(2), read_changes(0), "{query}");
                inlined_count += 1;
            }
            assert_eq!(
                server.run_sql("SELECT * FROM bulwark.loan_changes WHERE key_number IN (0, -1)"),
                "",
                "{query}"
            );
        }
    }
    assert!(!is_keyed || inlined_count >= 10, "{inlined_count}");
}

#[test]
fn equijoins_are_followed_by_key() {
    compare_with_server(KEYED_QUERIES, true);
}

#[test]
fn other_dependencies_between_rows_are_followed_by_snapshots() {
    compare_with_server(UNKEYED_QUERIES, false);
}

#[test]
fn loan_that_another_loan_alters_is_not_hidden() {
    let server = Server::start();
    server.run_sql(&define_views(
        "(SELECT id, borrower, max(balance) OVER () AS balance, payment FROM loans) l",
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(CUSTOMER, 500);
    server.run_sql(NEW_LOAN);
    source.assert_balance(CUSTOMER, NEW_DEBT);
}

#[test]
fn new_loan_without_a_loan_id_is_refused_at_once() {
    let server = Server::start_followed();
    server.run_sql("ALTER TABLE loans DROP CONSTRAINT loans_pkey, ALTER id DROP NOT NULL");
    let source = server.open_source(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&NEW_LOAN.replace("(4,", "(NULL,"));
    source.assert_refused("loan_id");
}

#[test]
fn view_that_changes_without_a_write_is_not_followed() {
    let server = Server::start();
    server.run_sql("CREATE SEQUENCE counter; GRANT SELECT ON counter TO bulwark; CREATE FUNCTION get_time() RETURNS timestamptz IMMUTABLE RETURN now()");
    server.run_sql(
        "CREATE FUNCTION is_past(start timestamptz, as_of timestamptz DEFAULT now()) RETURNS bool STABLE RETURN start < as_of;
         CREATE FUNCTION get_local_date() RETURNS date STABLE SET TimeZone = 'Asia/Tokyo' RETURN current_date;
         CREATE FUNCTION count_totals() RETURNS bigint IMMUTABLE RETURN (SELECT count(*) FROM totals);
         CREATE TEXT SEARCH CONFIGURATION words (COPY = simple)",
    );
    for (condition, cause) in [
        ("now() > '2000-01-01'", "calls pg_catalog.now"),
        (
            "get_time() > '2000-01-01'",
            "public.get_time: it calls pg_catalog.now",
        ),
        (
            "is_past('2000-01-01')",
            "a default argument of public.is_past: it calls pg_catalog.now",
        ),
        (
            "get_local_date() > '2000-01-01'",
            "public.get_local_date: it sets timezone",
        ),
        ("count_totals() > 0", "declare it STABLE"),
        (
            "length(to_tsvector('words', borrower)) > 0",
            "the text search configuration words",
        ),
        ("id::oid::regclass::text > ''", "the type regclass"),
        ("localtimestamp > '2000-01-01'", "reads the time"),
        (
            "age(timestamp '2000-01-01') > '1 day'",
            "calls pg_catalog.age",
        ),
        (
            "'today'::text::date > '2000-01-01'",
            "calls pg_catalog.date_in",
        ),
        (
            "current_setting('work_mem') > ''",
            "calls pg_catalog.current_setting",
        ),
        ("EXISTS (TABLE pg_class)", "reads a system catalog"),
        ("id >= (SELECT last_value FROM counter)", "or a sequence"),
        ("ctid > '(0,0)'", "reads a system column"),
        (
            "EXISTS (SELECT FROM loans TABLESAMPLE SYSTEM (100))",
            "TABLESAMPLECLAUSE",
        ),
    ] {
        server.run_sql(&define_views(&format!("loans WHERE {condition}")));
        assert_contains(&server.install_change_log(FOLLOW).unwrap_err(), cause);
        assert_contains(
            &server.open_source(FOLLOW).assert_refused(cause),
            "set mode = \"snapshots\"",
        );
        server.open_source(SNAPSHOTS).assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn function_with_an_unused_default_or_a_harmless_setting_is_followed() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE FUNCTION is_past(start timestamptz, as_of timestamptz DEFAULT now()) RETURNS bool STABLE SECURITY DEFINER
         SET search_path = '' SET TimeZone = 'Asia/Tokyo' RETURN start::date < as_of::date; {}",
        define_views("loans WHERE is_past(to_timestamp(id), '2000-01-01')")
    ));
    server
        .install_and_follow(FOLLOW)
        .assert_balance(DEBTOR, DEBT);
}

#[test]
fn row_without_a_loan_id_outside_the_view_needs_no_snapshot() {
    let server = start_logging_server();
    server.run_sql(&format!(
        "ALTER TABLE loans DROP CONSTRAINT loans_pkey, ALTER id DROP NOT NULL; CREATE TABLE people AS SELECT DISTINCT borrower, 0 AS age FROM loans;
         INSERT INTO people VALUES ('{APPLICANT}', 0); {}",
        define_views("loans JOIN people USING (borrower) WHERE balance > 0")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    for (statement, balance) in [
        (
            &*format!(
                "INSERT INTO loans VALUES (NULL, '{APPLICANT}', 0, 0), (NULL, '{CUSTOMER}', 0, 0)"
            ),
            0,
        ),
        ("UPDATE people SET age = 1", 0),
        (
            &format!("UPDATE loans SET id = 4, balance = 7 WHERE borrower = '{APPLICANT}'"),
            7,
        ),
    ] {
        server.run_sql(statement);
        source.assert_balance(APPLICANT, balance);
    }
    assert_eq!(count_snapshots(&server), 1);
    server.run_sql(&format!("DELETE FROM people WHERE borrower = '{CUSTOMER}'; UPDATE loans SET balance = 1 WHERE id IS NULL"));
    source.assert_balance(CUSTOMER, 0);
    server.run_sql(&format!("INSERT INTO people VALUES ('{CUSTOMER}', 0)"));
    source.assert_refused("loan_id");
}

#[test]
fn loan_that_starts_at_midnight_counts_at_once() {
    let server = Server::start();
    let set_time_zone = server.format_imminent_midnight();
    server.run_sql(&format!(
        "ALTER DATABASE postgres {set_time_zone}; {set_time_zone}; {NEW_LOAN}; ALTER TABLE loans ADD start_date date DEFAULT '2000-01-01';
         UPDATE loans SET start_date = now() + interval '1 hour' WHERE id = 4; {}",
        define_views("loans WHERE start_date <= current_date")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.wait_until_true("SELECT count(*) = 4 FROM bulwark_loans");
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn altered_enum_or_row_type_counts_at_once() {
    let server = Server::start();
    for (condition, statement) in [
        (
            "status::text = 'open'",
            "ALTER TYPE status RENAME VALUE 'pending' TO 'open'",
        ),
        (
            "to_jsonb(loans) ? 'is_open'",
            "ALTER TABLE loans ADD is_open bool",
        ),
    ] {
        server.reset_book();
        server.run_sql(&format!(
            "CREATE TYPE status AS ENUM ('pending'); ALTER TABLE loans ADD status status DEFAULT 'pending'; {}",
            define_views(&format!("loans WHERE id = 3 OR {condition}"))
        ));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(DEBTOR, 0);
        server.run_sql(statement);
        source.assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn join_under_a_case_insensitive_comparison_misses_no_change() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE EXTENSION citext; ALTER TABLE loans ADD product citext DEFAULT 'a'; CREATE TABLE rates AS SELECT 'A'::citext AS product, 1 AS rate; {}",
        define_views("(SELECT id, borrower, balance * rate AS balance, payment FROM loans JOIN rates USING (product)) l")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE rates SET rate = 2");
    source.assert_balance(DEBTOR, 2 * DEBT);
}
