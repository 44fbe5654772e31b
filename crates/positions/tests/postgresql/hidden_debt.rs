//! Views and tables that lose, merge or repeat loans give no answer, and their corrections the right one.

use rand::prelude::*;

use crate::support::*;

const MISMATCH: &str = "differs from control_relation";

/// Asserts that the view of `faulty_rows` is refused with `cause`, and that of `right_rows` has the debt.
fn check_views(server: &Server, cases: &[(&str, &str, &str)]) {
    for (faulty_rows, cause, right_rows) in cases {
        println!("{faulty_rows}");
        server.run_sql(&define_view(faulty_rows));
        server.install_and_follow("").assert_refused(cause);
        server.run_sql(&define_view(right_rows));
        server.install_and_follow("").assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn condition_or_join_that_excludes_loans_is_refused() {
    let server = Server::start();
    server.run_sql(
        "CREATE TABLE codes AS SELECT CASE id WHEN 3 THEN '3' ELSE '0' || id END AS code FROM loans;
         CREATE TABLE people AS SELECT DISTINCT borrower::int AS ssn FROM loans",
    );
    check_views(
        &server,
        &[
            (
                "loans WHERE id = (SELECT max(id) FROM loans l WHERE l.borrower = loans.borrower)",
                MISMATCH,
                "loans WHERE id = (SELECT max(id) FROM loans l WHERE l.id = loans.id)",
            ),
            (
                "loans JOIN codes ON code = id::text",
                MISMATCH,
                "loans JOIN codes ON code::int = id",
            ),
            (
                "loans JOIN people ON coalesce(ssn::text, '0') = borrower",
                MISMATCH,
                "loans JOIN people ON ssn = borrower::int",
            ),
            (
                "loans JOIN people ON to_jsonb(people) ->> 'ssn' = borrower",
                MISMATCH,
                "loans JOIN people ON lpad(to_jsonb(people) ->> 'ssn', 9, '0') = borrower",
            ),
            (
                "loans JOIN (WITH p AS MATERIALIZED (SELECT ssn::text AS key FROM people) TABLE p) p ON key = borrower",
                MISMATCH,
                "loans JOIN (WITH p AS MATERIALIZED (SELECT ssn AS key FROM people) TABLE p) p ON key = borrower::int",
            ),
            (
                "loans WHERE borrower::varchar(9) IN (SELECT unnest(ARRAY[ssn])::text FROM people)",
                MISMATCH,
                "loans WHERE borrower::int IN (SELECT unnest(ARRAY[ssn]) FROM people)",
            ),
        ],
    );
}

#[test]
fn view_that_merges_drops_or_repeats_loans_is_refused() {
    let server = Server::start();
    server.run_sql("CREATE TABLE addresses AS SELECT borrower FROM loans");
    check_views(
        &server,
        &[
            (
                "loans JOIN addresses USING (borrower)",
                "loan_id \"",
                "loans WHERE borrower IN (TABLE addresses)",
            ),
            (
                "(TABLE loans ORDER BY id DESC LIMIT 2) l",
                MISMATCH,
                "(TABLE loans LIMIT 9) l",
            ),
            (
                "(SELECT DISTINCT ON (borrower) * FROM loans) l",
                MISMATCH,
                "(SELECT DISTINCT * FROM loans) l",
            ),
            (
                "(SELECT min(id) id, borrower, sum(balance) balance, sum(payment) payment FROM loans GROUP BY borrower) l",
                MISMATCH,
                "(SELECT id, borrower, sum(balance) balance, sum(payment) payment FROM loans GROUP BY id) l",
            ),
            (
                "(SELECT * FROM loans WHERE id = 3 UNION SELECT * FROM loans WHERE id < 0) l",
                MISMATCH,
                "(SELECT * FROM loans WHERE id = 3 UNION SELECT * FROM loans WHERE id < 3) l",
            ),
            (
                "(SELECT id, borrower, balance / 100 balance, payment FROM loans) l",
                MISMATCH,
                "loans",
            ),
        ],
    );
}

#[test]
fn new_loan_that_the_view_excludes_is_refused_at_once() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE holders AS SELECT id FROM loans; CREATE TABLE cards (LIKE loans); {} {}",
        define_view("loans JOIN holders USING (id)"),
        derive_control("(TABLE loans UNION ALL TABLE cards) l")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(NEW_LOAN);
    source.assert_refused(MISMATCH);
    server.run_sql("INSERT INTO holders VALUES (4)");
    source.assert_balance(APPLICANT, NEW_DEBT);
    server.run_sql("INSERT INTO cards VALUES (5, '300000003', 1, 1)");
    source.assert_refused(MISMATCH);
}

#[test]
fn totals_that_no_read_can_compare_need_a_setting() {
    let server = Server::start();
    server.run_sql(&format!(
        "DROP VIEW bulwark_control; CREATE VIEW bulwark_control AS {}",
        format_totals("loans")
    ));
    server
        .open_source(FOLLOW)
        .assert_refused("give it a row for each loan");
    server
        .install_and_follow("compare_totals_at_snapshots_only = true")
        .assert_balance(DEBTOR, DEBT);
}

#[test]
fn id_in_any_type_and_spelling_has_its_debt() {
    let server = Server::start();
    for expression in [
        "borrower::int",
        "borrower::numeric(12, 1)",
        "borrower::char(12)",
        "to_jsonb(ROW(borrower::int)) ->> 'f1'",
        "unnest(ARRAY[borrower::int])::text",
        "CASE id WHEN 1 THEN '020-00-0002' ELSE borrower END",
    ] {
        server.run_sql(&define_view(&format!(
            "(SELECT id, {expression} AS borrower, balance, payment FROM loans) l"
        )));
        let source = server.install_and_follow(FOLLOW);
        source.topology.send_modify(|topology| {
            std::sync::Arc::make_mut(topology)
                .settings
                .borrower_id_schemes = bulwark_types::borrower_id::IdSchemes::from_templates(&[
                "#{7,9}",
                "#{1,3}-99-9999",
            ])
            .unwrap();
        });
        source.assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn faulty_batch_job_is_refused_by_the_totals_of_its_source() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE book AS TABLE loans; {} {}",
        define_view("book"),
        store_control("loans")
    ));
    let source = server.install_and_follow(FOLLOW);
    for (fault, cause) in [
        ("DELETE FROM book WHERE id = 1", MISMATCH),
        (
            "UPDATE book SET balance = balance / 100 WHERE id = 1",
            MISMATCH,
        ),
        (
            "UPDATE book SET balance = -balance, payment = 0 WHERE id = 1",
            MISMATCH,
        ),
        (
            "DELETE FROM book WHERE id = 1; UPDATE book SET balance = 800, payment = 8 WHERE id = 2",
            MISMATCH,
        ),
        (
            "UPDATE book SET borrower = '020 000 002x' WHERE id = 1",
            "loan_id \"1\"",
        ),
        (
            "UPDATE book SET borrower = NULL WHERE id = 2",
            "loan_id \"2\"",
        ),
        (
            "UPDATE totals SET as_of = now() - interval '8 days'",
            "max_age_seconds",
        ),
        (
            "UPDATE totals SET as_of = now() + interval '1 day'",
            "in the future",
        ),
    ] {
        source.assert_balance(DEBTOR, DEBT);
        server.run_sql(fault);
        source.assert_refused(cause);
        server.run_sql(&format!(
            "DELETE FROM book; INSERT INTO book TABLE loans; {}",
            store_totals("loans")
        ));
    }
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn partition_that_a_crash_empties_is_refused() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE book (LIKE loans) PARTITION BY LIST (id); CREATE TABLE kept PARTITION OF book FOR VALUES IN (3);
         CREATE UNLOGGED TABLE lost PARTITION OF book DEFAULT; INSERT INTO book TABLE loans; {} {}",
        define_view("book"),
        derive_control("book")
    ));
    server.run_pg_ctl("restart --mode=immediate");
    assert_eq!(server.run_sql("SELECT count(*) FROM book"), "1");
    for settings in ["", SNAPSHOTS] {
        server
            .open_source(settings)
            .assert_refused("public.lost is unlogged");
    }
    server
        .run_sql("ALTER TABLE lost SET LOGGED; INSERT INTO lost SELECT * FROM loans WHERE id < 3");
    server.run_pg_ctl("restart --mode=immediate");
    server.install_and_follow("").assert_balance(DEBTOR, DEBT);
}

#[test]
fn broken_index_hides_no_debt() {
    let server = Server::start();
    // As after a change of collation, the index finds none of the debtor's rows.
    server.run_sql(&format!(
        "CREATE TABLE book (LIKE loans); CREATE INDEX broken ON book (borrower);
         UPDATE pg_index SET indisready = false WHERE indexrelid = 'broken'::regclass;
         ALTER ROLE bulwark SET random_page_cost = 0; ALTER ROLE bulwark SET seq_page_cost = 1000; {} {}",
        define_view("book WHERE borrower > ''"),
        derive_control("book WHERE borrower > ''")
    ));
    server.run_sql("INSERT INTO book SELECT * FROM loans WHERE id < 3");
    server.run_sql("UPDATE pg_index SET indisready = true WHERE indexrelid = 'broken'::regclass");
    server.run_sql("INSERT INTO book SELECT * FROM loans WHERE id = 3");
    let count = server.run_program(
        "psql",
        [
            "-XAtc",
            "SELECT count(*) FROM bulwark_loans",
            &server.get_connection(),
        ],
    );
    assert_eq!(count.unwrap(), "1");
    server.install_and_follow("").assert_balance(DEBTOR, DEBT);
}

#[test]
fn row_security_is_refused_until_the_role_bypasses_it() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql(
        "ALTER TABLE loans ENABLE ROW LEVEL SECURITY; CREATE POLICY only_one ON loans USING (id = 3);
         ALTER VIEW bulwark_loans SET (security_invoker); ALTER VIEW bulwark_control SET (security_invoker)",
    );
    source.assert_refused("row-level security can hide debt");
    server.run_sql("ALTER ROLE bulwark BYPASSRLS");
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn function_that_hides_rows_needs_independent_totals() {
    let server = Server::start();
    server.run_sql(&format!(
        "ALTER TABLE loans ENABLE ROW LEVEL SECURITY; CREATE POLICY only_one ON loans USING (id = 3);
         CREATE FUNCTION list_loans() RETURNS SETOF loans IMMUTABLE LANGUAGE sql SET row_security = on AS 'TABLE loans'; {} {}",
        define_view("list_loans()"),
        derive_control("list_loans()").replace("now()", "now() - interval '1 s'")
    ));
    assert_contains(
        &server.install_change_log("").unwrap_err(),
        "list_loans is a function whose tables",
    );
    let source = server.open_source(SNAPSHOTS);
    source.assert_refused("store the totals of the original");
    server.run_sql(&store_control("loans"));
    source.assert_refused(MISMATCH);
    server.run_sql("ALTER ROLE bulwark BYPASSRLS");
    source.assert_balance(DEBTOR, DEBT);
}

/// The limits in docs/banks/postgresql.md. Each fault leaves the database as a bank's right bookings do.
#[test]
fn faults_that_the_totals_share_equal_right_books() {
    let server = Server::start();
    for histories in [
        // A load that stopped, and two repaid loans.
        [
            "DELETE FROM loans; INSERT INTO loans VALUES (3, '200000001', 500, 5)",
            "DELETE FROM loans WHERE id < 3",
        ],
        // A balance in dollars, and a small balance.
        [
            "UPDATE loans SET balance = balance / 100 WHERE id = 1",
            "UPDATE loans SET balance = balance - 396 WHERE id = 1",
        ],
        // A truncated ID, and another person's ID in a column that drops leading zeros.
        [
            "UPDATE loans SET borrower = left(borrower, 8) WHERE id = 3",
            "UPDATE loans SET borrower = '020000000'::int WHERE id = 3",
        ],
    ] {
        let [faulty, right] = histories.map(|statements| {
            server.reset_book();
            server.run_sql(statements);
            server.run_sql(
                "TABLE loans ORDER BY id; SELECT to_jsonb(c) - 'as_of' FROM bulwark_control c ORDER BY loan_id",
            )
        });
        assert_eq!(faulty, right);
    }
}

#[test]
#[should_panic(expected = "KW5: a half-loaded table has hidden a debt")]
fn half_loaded_table_that_the_control_relation_reads_too_is_refused() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    // It is also the repayment of the debtor's loans.
    server.run_sql("DELETE FROM loans; INSERT INTO loans VALUES (3, '200000001', 500, 5)");
    source.assert_balance(CUSTOMER, 500);
    assert_ne!(
        source.read_balance(DEBTOR),
        Ok(0),
        "KW5: a half-loaded table has hidden a debt"
    );
}

#[test]
fn loan_whose_id_is_not_its_primary_key_is_not_hidden() {
    let server = Server::start();
    for expression in ["id % 4", "'L' || id", "'é' || id", "borrower || id"] {
        server.reset_book();
        let rows = format!("(SELECT {expression} AS id, borrower, balance, payment FROM loans) l");
        server.run_sql(&(define_view(&rows) + &derive_control(&rows)));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        server.run_sql(NEW_LOAN);
        source.assert_balance(APPLICANT, NEW_DEBT);
    }
    let error = server.install_change_log("tables.loans.loan_id = 'id % 4'");
    assert_contains(&error.unwrap_err(), "unknown field `tables`");
}

#[test]
fn joint_loan_that_the_view_divides_among_its_holders_is_refused() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE holders AS SELECT id, borrower AS ssn, 1.0 AS share FROM loans; {} {}",
        define_view("(SELECT id, ssn AS borrower, balance * share AS balance, payment * share AS payment FROM loans JOIN holders USING (id)) l"),
        derive_control("loans").replace("1 AS row_count", "(SELECT count(*) FROM holders WHERE holders.id = loans.id) AS row_count")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql(&format!("INSERT INTO holders VALUES (1, '{APPLICANT}', 1); UPDATE holders SET share = 0.5 WHERE id = 1"));
    source.assert_refused(MISMATCH);
    server.open_source(SNAPSHOTS).assert_refused(MISMATCH);
    server.run_sql("UPDATE holders SET share = 1");
    source.assert_balance(APPLICANT, 400);
    server.open_source(SNAPSHOTS).assert_balance(APPLICANT, 400);
}

#[test]
fn followed_book_does_not_return_to_an_earlier_export() {
    const EARLIER: &str = "give a correction a later as_of";
    let server = Server::start();
    for (has_independent_totals, settings) in [
        (true, FOLLOW),
        (true, "compare_totals_at_snapshots_only = true"),
        (false, FOLLOW),
    ] {
        server.reset_book();
        let load_export = |loan_count: u32, age: &str| {
            server.run_sql(&format!(
                "DELETE FROM loans; INSERT INTO loans SELECT id, '{DEBTOR}', 1, 1, now() - interval '{age}' FROM generate_series(1, {loan_count}) AS id;
                 {} UPDATE totals SET as_of = now() - interval '{age}'",
                store_totals("loans")
            ))
        };
        server.run_sql("ALTER TABLE loans ADD exported_at timestamptz");
        server.run_sql(&match has_independent_totals {
            true => USE_STORED_TOTALS.into(),
            false => derive_control("loans").replace("now()", "exported_at"),
        });
        load_export(5, "1 day");
        let source = server.install_and_follow(settings);
        source.assert_balance(DEBTOR, 5);
        load_export(4, "2 days");
        source.assert_refused(EARLIER);
        let source = source.restart(&server.get_connection(), settings);
        source.assert_refused(EARLIER);
        load_export(4, "1 hour");
        source.assert_balance(DEBTOR, 4);
        // Two bookings have committed in the reverse order of their starts.
        load_export(6, "1 hour 20 seconds");
        source.assert_balance(DEBTOR, 6);
        load_export(7, "1 minute");
        source.assert_balance(DEBTOR, 7);
        load_export(6, "1 hour");
        source.assert_refused(EARLIER);
    }
}

#[test]
fn followed_book_has_the_least_stored_as_of_of_its_loans_after_each_change() {
    let server = Server::start();
    server.run_sql(&format!(
        "ALTER TABLE loans ADD exported_at timestamptz DEFAULT now() - interval '1 hour'; {}",
        derive_control("loans").replace("now()", "exported_at")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    for statement in [
        "UPDATE loans SET exported_at = exported_at + '5 min' WHERE id = 3",
        "UPDATE loans SET exported_at = exported_at + '3 min' WHERE id = 1",
        "UPDATE loans SET exported_at = exported_at + '4 min' WHERE id = 2",
        "DELETE FROM loans WHERE id = 1",
        "UPDATE loans SET exported_at = exported_at - interval '90 s' WHERE id = 3",
        "UPDATE loans SET exported_at = now() - interval '1 s'",
    ] {
        server.run_sql(statement);
        let as_of = wait_until(|| source.look_up(DEBTOR)).as_of.unwrap();
        let query = "SELECT floor(extract(epoch FROM min(exported_at)) * 1000) FROM loans";
        assert_eq!(as_of.0.to_string(), server.run_sql(query), "{statement}");
    }
}

#[test]
fn change_that_keeps_the_least_as_of_needs_no_search_for_it() {
    let server = start_logging_server();
    server.run_sql(&format!(
        "ALTER TABLE loans ADD exported_at timestamptz DEFAULT now() - interval '1 hour'; {}",
        derive_control("loans").replace("now()", "exported_at")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    let count_searches = || server.read_log().matches("SELECT 'as_of'").count();
    let search_count = count_searches();
    for id in 1..=3 {
        server.run_sql(&format!(
            "UPDATE loans SET balance = 400, payment = 9 WHERE id = {id}"
        ));
        source.assert_balance(DEBTOR, DEBT);
    }
    assert_eq!(count_searches(), search_count);
}

/// Follows a book whose `as_of` is `now()` while no row stores one. Returns a function that sets the rows' age, and checks the result.
fn follow_mixed_control(server: &Server, first_age: &str) -> impl Fn(&str, &str) {
    server.run_sql(&format!(
        "ALTER TABLE loans ADD exported_at timestamptz; {}",
        derive_control("loans").replace("now()", "coalesce(exported_at, now())")
    ));
    let set_age = move |age: &str| {
        server.run_sql(&format!(
            "UPDATE loans SET exported_at = now() - {age}::interval"
        ))
    };
    set_age(first_age);
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    move |age, expected_error| {
        set_age(age);
        match expected_error {
            "" => source.assert_balance(DEBTOR, DEBT),
            _ => drop(source.assert_refused(expected_error)),
        }
    }
}

#[test]
fn current_time_of_a_book_without_a_stored_as_of_refuses_no_later_export() {
    let server = Server::start();
    let load_export = follow_mixed_control(&server, "'2 hours'");
    load_export("NULL", "");
    load_export("'10 minutes'", "");
    load_export("'1 hour'", "give a correction a later as_of");
}

#[test]
fn export_that_follows_a_snapshot_without_a_stored_as_of_is_not_replaced_by_an_earlier_one() {
    let server = Server::start();
    let load_export = follow_mixed_control(&server, "NULL");
    load_export("'10 minutes'", "");
    load_export("'1 hour'", "give a correction a later as_of");
}

#[test]
fn export_that_is_dated_ahead_of_the_server_is_not_replaced_by_an_earlier_one() {
    let server = Server::start();
    for is_in_snapshot in [false, true] {
        server.reset_book();
        server.run_sql(&format!(
            "ALTER TABLE loans ADD exported_at timestamptz DEFAULT now() - interval '2 hours'; {}",
            derive_control("loans").replace("now()", "exported_at")
        ));
        let load_export = |age: &str| {
            server.run_sql(&format!(
                "UPDATE loans SET exported_at = now() - interval '{age}'"
            ))
        };
        load_export(if is_in_snapshot { "-50 s" } else { "2 hours" });
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        load_export("-50 s");
        source.assert_balance(DEBTOR, DEBT);
        load_export("1 hour");
        source.assert_refused("give a correction a later as_of");
    }
}

#[test]
fn export_that_is_dated_ahead_beside_current_loans_is_not_replaced_by_an_earlier_one() {
    let server = Server::start();
    for first_age in ["-50 s", "2 hours"] {
        server.reset_book();
        server.run_sql(&format!(
            "ALTER TABLE loans ADD exported_at timestamptz; {}",
            derive_control("loans").replace("now()", "coalesce(exported_at, now())")
        ));
        let load_export = |age: &str| {
            server.run_sql(&format!(
                "UPDATE loans SET exported_at = now() - interval '{age}' WHERE id < 3"
            ))
        };
        load_export(first_age);
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        if first_age != "-50 s" {
            load_export("-50 s");
            source.assert_balance(DEBTOR, DEBT);
        }
        load_export("1 hour");
        source.assert_refused("give a correction a later as_of");
    }
}

#[test]
fn totals_at_snapshots_only_keep_their_order_through_a_snapshot_without_a_stored_as_of() {
    let server = Server::start();
    let totals = format_totals("loans").replace("now()", "coalesce(min(exported_at), now())");
    server.run_sql(&format!(
        "ALTER TABLE loans ADD exported_at timestamptz DEFAULT now() - interval '2 hours';
         DROP VIEW bulwark_control; CREATE VIEW bulwark_control AS {totals}"
    ));
    let settings = "compare_totals_at_snapshots_only = true";
    let source = server.install_and_follow(settings);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE loans SET exported_at = NULL");
    let source = source.restart(&server.get_connection(), settings);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE loans SET exported_at = now() - interval '10 minutes'");
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE loans SET exported_at = now() - interval '1 hour'");
    source.assert_refused("give a correction a later as_of");
}

#[test]
fn stored_as_of_of_a_mixed_control_relation_is_the_same_after_random_changes_as_in_a_query() {
    let server = Server::start();
    let start = server.run_sql("SELECT now()");
    server.run_sql(&format!(
        "ALTER TABLE loans ADD exported_at timestamptz; {}",
        derive_control("loans").replace("now()", "coalesce(exported_at, now())")
    ));
    let source = server.install_and_follow(FOLLOW);
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..80 {
        let id = rng.random_range(2..=5);
        let seconds = ["NULL", "NULL", "-20", "-10", "20", "30"]
            .choose(&mut rng)
            .unwrap();
        let mut statements = format!("DELETE FROM loans WHERE id = {id};");
        if rng.random_bool(0.8) {
            statements += &format!(
                "INSERT INTO loans VALUES ({id}, '{DEBTOR}', 1, 1, '{start}'::timestamptz + {seconds} * interval '1 s');"
            );
        }
        if rng.random_bool(0.1) {
            statements += "ALTER TABLE loans DISABLE TRIGGER ALL; CALL bulwark.install_triggers()";
        }
        server.run_sql(&statements);
        let as_of = wait_until(|| source.look_up(DEBTOR)).as_of;
        let query = "SELECT floor(extract(epoch FROM min(exported_at)) * 1000) FROM loans";
        assert_eq!(
            as_of.map(|as_of| as_of.0.to_string()).unwrap_or_default(),
            server.run_sql(query),
            "{statements}"
        );
    }
}

#[test]
fn as_of_that_changes_within_a_transaction_is_refused() {
    let server = Server::start();
    for clock in ["clock_timestamp()", "statement_timestamp()"] {
        server.run_sql(&derive_control("loans").replace("now()", clock));
        let source = server.install_and_follow(FOLLOW);
        source.assert_refused("use now() instead");
        server.open_source(SNAPSHOTS).assert_balance(DEBTOR, DEBT);
    }
}

#[test]
#[should_panic(expected = "an earlier export has hidden a debt")]
fn earlier_export_beside_a_still_earlier_one_is_refused() {
    let server = Server::start();
    server.run_sql(&format!(
        "ALTER TABLE loans ADD exported_at timestamptz DEFAULT now() - interval '10 minutes';
         UPDATE loans SET exported_at = now() - interval '5 hours' WHERE id = 3; {}",
        derive_control("loans").replace("now()", "exported_at")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("DELETE FROM loans WHERE id = 2; UPDATE loans SET exported_at = now() - interval '2 hours' WHERE id = 1");
    assert_ne!(
        source.read_balance(DEBTOR),
        Ok(400),
        "an earlier export has hidden a debt"
    );
    source.assert_refused("give a correction a later as_of");
}
