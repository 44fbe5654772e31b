//! In the mode `follow`, a lookup has every change that was committed before it.

use crate::support::*;

#[test]
fn insert_update_and_delete_count_at_once_and_the_server_sees_no_borrower() {
    let server = start_logging_server();
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    for (statements, debtor_balance, applicant_balance) in [
        (NEW_LOAN, 800, 700),
        ("UPDATE loans SET balance = 450 WHERE id = 1", 850, 700),
        (
            "UPDATE loans SET borrower = '300-00-0003' WHERE id = 2",
            450,
            1100,
        ),
        ("UPDATE loans SET id = 9 WHERE id = 1", 450, 1100),
        ("DELETE FROM loans WHERE id = 4", 450, 400),
        ("BEGIN; DELETE FROM loans; ROLLBACK", 450, 400),
        (
            "BEGIN; SAVEPOINT a; DELETE FROM loans; ROLLBACK TO a; UPDATE loans SET balance = 1; COMMIT",
            1,
            1,
        ),
        (
            "SET session_replication_role = replica; UPDATE loans SET balance = 2",
            2,
            2,
        ),
        (
            "MERGE INTO loans USING (SELECT 9 AS key) AS s ON id = key WHEN MATCHED THEN DELETE",
            0,
            2,
        ),
        (
            "CREATE ROLE clerk; GRANT ALL ON loans TO clerk; SET ROLE clerk; UPDATE loans SET balance = 3",
            0,
            3,
        ),
        ("VACUUM (FREEZE, ANALYZE)", 0, 3),
    ] {
        server.run_sql(statements);
        source.assert_balance(DEBTOR, debtor_balance);
        source.assert_balance(APPLICANT, applicant_balance);
    }
    assert_eq!(count_snapshots(&server), 1);
    assert!(!server.read_log().contains(APPLICANT));
}

#[test]
fn transaction_that_commits_after_later_ones_counts() {
    let server = Server::start_followed();
    server.configure("max_prepared_transactions = 1");
    server.run_pg_ctl("restart");
    server.run_sql("BEGIN; UPDATE loans SET balance = 1 WHERE id = 1; PREPARE TRANSACTION 'a'");
    let transaction = server.begin_transaction(NEW_LOAN);
    let source = server.open_source(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.run_sql("UPDATE loans SET balance = 501 WHERE id = 3");
    source.assert_balance(CUSTOMER, 501);
    transaction.commit();
    source.assert_balance(APPLICANT, NEW_DEBT);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("COMMIT PREPARED 'a'");
    source.assert_balance(DEBTOR, 401);
}

#[test]
fn joined_and_united_tables_are_followed_by_their_keys() {
    let server = start_logging_server();
    server.run_sql(&format!(
        "CREATE TABLE customers (id int PRIMARY KEY, ssn text); CREATE TABLE holders (loan bigint, customer int);
         CREATE TABLE \"Cards\" (LIKE loans);
         INSERT INTO customers VALUES (1, '{DEBTOR}'), (2, '{CUSTOMER}'); INSERT INTO holders VALUES (1, 1), (2, 1), (3, 2); {} {}",
        define_view(
            "(SELECT 'L' || loans.id AS id, ssn AS borrower, balance, payment FROM loans JOIN holders ON loan = loans.id
                JOIN customers ON customers.id = customer
              UNION ALL SELECT 'C' || id, borrower, balance, payment FROM \"Cards\") AS united"
        ),
        derive_control(
            "(SELECT 'L' || id AS id, greatest((SELECT count(*) FROM holders WHERE loan = id), 1) AS holder_count, balance, payment FROM loans
              UNION ALL SELECT 'C' || id, 1, balance, payment FROM \"Cards\") AS united"
        ).replace("1 AS row_count", "holder_count AS row_count")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql(
        "INSERT INTO holders VALUES (3, 1); INSERT INTO \"Cards\" VALUES (1, '200000001', 30, 1)",
    );
    source.assert_balance(DEBTOR, 1300);
    source.assert_balance(CUSTOMER, 530);
    // The correction cannot see the loan that is booked before it commits.
    let correction = server.begin_transaction(&format!(
        "UPDATE customers SET ssn = '{APPLICANT}' WHERE id = 1"
    ));
    server.run_sql("INSERT INTO loans VALUES (5, NULL, 50, 1); INSERT INTO holders VALUES (5, 1)");
    source.assert_balance(DEBTOR, 1350);
    correction.commit();
    source.assert_balance(APPLICANT, 1350);
    source.assert_balance(DEBTOR, 0);
    assert_eq!(count_snapshots(&server), 1);
}

#[test]
fn table_without_a_key_is_followed_by_snapshots() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE rates AS SELECT 1 AS rate; CREATE FUNCTION get_rate() RETURNS int STABLE RETURN (TABLE rates);
         CREATE VIEW converted AS SELECT id, borrower, balance * get_rate() AS balance, payment FROM loans; {} {}",
        define_view("converted"),
        derive_control("converted")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE rates SET rate = 2");
    source.assert_balance(DEBTOR, 2 * DEBT);
}

#[test]
fn loan_ids_are_compared_as_their_type_compares_them() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE EXTENSION citext; CREATE TABLE named AS SELECT (E'a\\t\\\\' || id)::citext AS id, borrower, balance, payment FROM loans; {} {}",
        define_view("named"),
        derive_control("named")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE named SET id = upper(id)");
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("INSERT INTO named SELECT id || ' ', borrower, 1, 1 FROM named");
    source.assert_balance(DEBTOR, DEBT + 2);
}

#[test]
fn change_log_with_the_key_of_a_former_view_is_refused() {
    let server = Server::start();
    let source = server.open_source(FOLLOW);
    source.assert_refused("bulwark book print-sql");
    let define_views = |prefix: &str| {
        let rows =
            format!("(SELECT '{prefix}' || id AS id, borrower, balance, payment FROM loans) l");
        server.run_sql(&(define_view(&rows) + &derive_control(&rows)));
    };
    define_views("A");
    server.install_change_log(FOLLOW).unwrap();
    source.assert_balance(DEBTOR, DEBT);
    define_views("B");
    source.assert_refused("the change log was installed for tables");
    server.install_change_log(FOLLOW).unwrap();
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn renamed_key_column_fails_no_statement_of_the_bank() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!(
        "ALTER TABLE loans RENAME id TO number; {NEW_LOAN}"
    ));
    source.assert_refused(r#"now [{"keys":[{"expressions":["number"]"#);
    server
        .install_and_follow(FOLLOW)
        .assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn key_has_the_same_text_under_any_settings_of_the_writer() {
    let server = Server::start();
    for expression in ["id || '/' || opened_on", "opened_at"] {
        server.reset_book();
        let rows = format!("(SELECT {expression} AS id, borrower, balance, payment FROM loans) l");
        server.run_sql(&format!(
            "ALTER TABLE loans ADD opened_on date DEFAULT now(), ADD opened_at timestamptz; UPDATE loans SET opened_at = to_timestamp(id); {} {}",
            define_view(&rows),
            derive_control(&rows)
        ));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        for (setting, balance) in [
            ("DateStyle = German", 1),
            ("TimeZone = 'Pacific/Chatham'", 2),
        ] {
            server.run_sql(&format!(
                "SET {setting}; UPDATE loans SET balance = {balance}"
            ));
            source.assert_balance(CUSTOMER, balance);
        }
        // Snapshots would give the same balances.
        let query = "SELECT bool_and(key_number > 0) FROM bulwark.loan_changes";
        assert_eq!(server.run_sql(query), "t", "{expression}");
    }
}

/// Version 18 has virtual generated columns.
#[test]
fn generated_key_is_followed() {
    let server = Server::start();
    let addition = "ALTER TABLE loans ADD code bigint GENERATED ALWAYS AS (id + 100)";
    if server.try_sql(addition).is_err() {
        server.run_sql(&format!("{addition} STORED"));
    }
    let rows = "(SELECT code AS id, borrower, balance, payment FROM loans) l";
    server.run_sql(&(define_view(rows) + &derive_control(rows)));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn bulk_transaction_logs_a_bounded_number_of_changes() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!("INSERT INTO loans SELECT id, 400000000 + id, 1, 1 FROM generate_series(10, 101000) AS id; {NEW_LOAN}"));
    source.assert_balance(APPLICANT, NEW_DEBT);
    assert_eq!(
        server.run_sql("SELECT count(*) FROM bulwark.loan_changes"),
        "100001"
    );
}

#[test]
fn pruned_change_needs_a_snapshot() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.set_agent_access(false);
    server.run_sql(NEW_LOAN);
    for expected_count in ["1", "0"] {
        server.run_sql("UPDATE bulwark.change_log_state SET next_horizon_at = '2000-01-01'");
        server.run_sql("SET ROLE bulwark; SELECT bulwark.prune_changes()");
        assert_eq!(
            server.run_sql("SELECT count(*) FROM bulwark.loan_changes"),
            expected_count
        );
    }
    server.set_agent_access(true);
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn periodic_snapshots_refuse_no_bookings_and_prune_the_log() {
    let server = start_logging_server();
    let source = server.install_and_follow(&format!("{FOLLOW}snapshot_interval_seconds = 1"));
    source.assert_balance(CUSTOMER, 500);
    server.run_sql("UPDATE bulwark.change_log_state SET next_horizon_at = '2000-01-01'");
    for balance in (501..).take_while(|_| count_snapshots(&server) < 4) {
        server.run_sql("UPDATE loans SET balance = balance + 1 WHERE id = 3");
        assert_eq!(source.read_balance(CUSTOMER), Ok(balance));
    }
    server.wait_until_true("SELECT next_horizon > '0' FROM bulwark.change_log_state");
}

/// Runs `statement` so that `index` gets no entry for its rows.
fn write_past_index(server: &Server, index: &str, statement: &str) {
    let format_update = |is_ready| {
        format!(
            "UPDATE pg_index SET indisready = {is_ready} WHERE indexrelid = '{index}'::regclass"
        )
    };
    server.run_sql(&format!(
        "{}; {statement}; {}",
        format_update(false),
        format_update(true)
    ));
}

#[test]
fn loan_that_a_damaged_index_lacks_counts_at_once() {
    let server = start_logging_server();
    for (loan_id, index) in [("id", "loans_pkey"), ("'L' || id", "by_code")] {
        server.reset_book();
        let rows = format!("(SELECT {loan_id} AS id, borrower, balance, payment FROM loans) l");
        server.run_sql(&format!(
            "CREATE INDEX by_code ON loans (('L' || id)); {}",
            define_views(&rows)
        ));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(APPLICANT, 0);
        let snapshot_count = count_snapshots(&server);
        server.run_sql(&format!(
            "{NEW_LOAN}; DELETE FROM loans WHERE id = 4; UPDATE loans SET id = 9 WHERE id = 3"
        ));
        source.assert_balance(CUSTOMER, 500);
        assert_eq!(count_snapshots(&server), snapshot_count);
        write_past_index(&server, index, NEW_LOAN);
        source.assert_balance(APPLICANT, NEW_DEBT);
        server.run_sql(&format!(
            "UPDATE loans SET balance = 1 WHERE borrower = '{APPLICANT}'"
        ));
        source.assert_balance(APPLICANT, 1);
    }
}

#[test]
fn damaged_index_is_found_however_the_server_spells_its_expression() {
    let server = Server::start();
    for loan_id in [
        r"'M\' || id",
        r"id || 'E\''::a (' || borrower",
        r#"'"' || "it's" || '"'"#,
        r#"'L' || "it's"::code"#,
        r#"'L' || "it's" COLLATE "default""#,
    ] {
        server.reset_book();
        server.run_sql(&format!(
            r#"CREATE DOMAIN code AS text; ALTER TABLE loans ADD "it's" text GENERATED ALWAYS AS (id::text) STORED;
             CREATE INDEX by_code ON loans (({loan_id})); {}"#,
            define_views(&format!("(SELECT {loan_id} AS id, borrower, balance, payment FROM loans) l"))
        ));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(APPLICANT, 0);
        write_past_index(&server, "by_code", NEW_LOAN);
        let balance = wait_until(|| source.read_balance(APPLICANT));
        assert_eq!(balance, NEW_DEBT, "{loan_id}");
    }
}

/// Returns a server whose loans have their balances in the table `entries`, which has `index`.
fn start_joined_server(index: &str) -> Server {
    let server = start_logging_server();
    server.run_sql(&format!(
        "CREATE EXTENSION citext;
         CREATE TABLE entries AS SELECT id AS loan, balance AS amount, 'a'::citext AS kind, '1' AS code FROM loans;
         CREATE INDEX by_loan ON entries {index}; {}",
        define_views(
            "(SELECT id, borrower, (SELECT sum(amount) FROM entries WHERE loan = id AND amount > 0 AND kind = 'A') AS balance, payment FROM loans) l"
        )
    ));
    server
}

#[test]
fn row_that_a_damaged_index_of_a_joined_table_lacks_counts_at_once() {
    for index in [
        "(loan)",
        "USING hash (loan)",
        "(loan) WHERE amount > 0",
        "(kind, loan DESC) INCLUDE (amount)",
        "(loan, code COLLATE \"C\" text_pattern_ops, (code::int)) WHERE amount > 0",
    ] {
        let server = start_joined_server(index);
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(CUSTOMER, 500);
        let snapshot_count = count_snapshots(&server);
        // No index needs a row with a NULL or outside its predicate.
        server.run_sql("INSERT INTO entries VALUES (3, 1, 'A', '1'), (3, 0, 'a', 'x'), (NULL, 5, 'a', '1'), (3, 7, NULL, NULL)");
        source.assert_balance(CUSTOMER, 501);
        assert_eq!(count_snapshots(&server), snapshot_count, "{index}");
        write_past_index(
            &server,
            "by_loan",
            "INSERT INTO entries VALUES (3, 20, 'a', '1')",
        );
        source.assert_balance(CUSTOMER, 521);
    }
}

#[test]
fn index_whose_function_needs_a_search_path_causes_no_snapshot() {
    let server = start_logging_server();
    server.run_sql(
        "TRUNCATE loans; CREATE FUNCTION get_zero() RETURNS int IMMUTABLE RETURN 0;
         CREATE FUNCTION shift_id(bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + get_zero(); END';
         CREATE INDEX ON loans (shift_id(id)); INSERT INTO loans VALUES (1, '200000001', 1, 1)",
    );
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    let snapshot_count = count_snapshots(&server);
    server.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
    assert_eq!(count_snapshots(&server), snapshot_count);
}

#[test]
fn index_on_a_part_of_a_key_is_not_searched() {
    let server = Server::start();
    server.run_sql("CREATE INDEX by_sign ON loans (sign(id))");
    server.install_change_log(FOLLOW).unwrap();
    let cursor = server.run_sql("SELECT pg_current_snapshot()");
    server.run_sql(NEW_LOAN);
    let scan_counts = server.run_sql(&format!(
        "SET enable_seqscan = off; SELECT bulwark.find_damaged_index('{cursor}');
         SELECT pg_stat_get_xact_numscans('loans_pkey'::regclass), pg_stat_get_xact_numscans('by_sign'::regclass)"
    ));
    assert_eq!(scan_counts, "1|0");
}

/// Returns a server with two entries of [`NEW_LOAN`], of which the index lacks that of 700.
fn start_server_with_damaged_index() -> Server {
    let server = start_joined_server("(loan)");
    write_past_index(
        &server,
        "by_loan",
        "INSERT INTO entries VALUES (4, 700, 'a', '1')",
    );
    server.run_sql("INSERT INTO entries VALUES (4, 1, 'a', '1')");
    server
}

#[test]
#[should_panic(expected = "KW6: a damaged index has hidden an unchanged row")]
fn unchanged_row_that_a_damaged_index_lacks_counts_at_once() {
    let server = start_server_with_damaged_index();
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(NEW_LOAN);
    let balance = wait_until(|| source.read_balance(APPLICANT));
    assert_ne!(
        balance, 1,
        "KW6: a damaged index has hidden an unchanged row"
    );
    assert_eq!(balance, 701);
}

#[test]
fn periodic_snapshot_corrects_what_a_damaged_index_hides() {
    let server = start_server_with_damaged_index();
    let source = server.install_and_follow("snapshot_interval_seconds = 1");
    source.assert_balance(APPLICANT, 0);
    let cursor = server.run_sql("SELECT pg_current_snapshot()");
    server.run_sql(NEW_LOAN);
    let query = format!(
        "SELECT kind, cell_1 FROM bulwark.read_changes('{cursor}') WHERE kind <> 'subtotal'"
    );
    assert_eq!(server.run_sql(&query), "loan|1");
    source.wait_for_balance(APPLICANT, 701);
}

#[test]
fn loan_that_a_damaged_partial_index_lacks_counts_at_once() {
    let server = Server::start();
    for statement in ["SELECT", "ALTER TABLE loans DROP CONSTRAINT loans_pkey"] {
        server.reset_book();
        server.run_sql(&format!(
            "{statement}; CREATE INDEX open_loans ON loans (id) WHERE balance > 0; {}",
            define_views("loans WHERE balance > 0")
        ));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(APPLICANT, 0);
        write_past_index(&server, "open_loans", NEW_LOAN);
        source.assert_balance(APPLICANT, NEW_DEBT);
    }
}

#[test]
fn index_with_an_outdated_collation_is_not_followed() {
    let server = Server::start();
    server.run_sql(
        "CREATE COLLATION sorted (provider = icu, locale = 'en', version = '0.1');
         CREATE INDEX by_borrower ON loans (borrower COLLATE sorted)",
    );
    let source = server.install_and_follow(FOLLOW);
    source.assert_refused("by_borrower has an outdated collation version");
    server.open_source(SNAPSHOTS).assert_balance(DEBTOR, DEBT);
    server.run_sql("REINDEX TABLE loans; ALTER COLLATION sorted REFRESH VERSION");
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn commit_that_a_crash_loses_is_undone() {
    let server = Server::start_followed();
    server.configure("autovacuum = off");
    server.run_pg_ctl("restart");
    let pooler = Pooler::start(&server);
    let source = Source::open(&build_connection(&[pooler.get_directory()]), FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    let pid = server.run_sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'");
    let _paused = PausedProcesses::new(vec![parse_pid(&pid)]);
    server.run_sql("SET synchronous_commit = off; DELETE FROM loans WHERE id < 3");
    source.assert_balance(DEBTOR, 0);
    server.crash_child_process();
    assert_eq!(server.run_sql("SELECT count(*) FROM loans"), "3");
    source.assert_balance(DEBTOR, DEBT);
}
