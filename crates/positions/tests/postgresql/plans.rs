//! The server's work for a snapshot is linear in the book, and that for a read in the changed loans.

use crate::support::*;

const LOAN_COUNT: u64 = 3000;

fn start_server(rows: &str) -> Server {
    let server = Server::start();
    server.run_sql(&format!(
        "INSERT INTO loans SELECT id, '{CUSTOMER}', 1, 1 FROM generate_series(5, {LOAN_COUNT}) AS id; CREATE INDEX ON loans (('L' || id));
         CREATE TABLE entries AS SELECT id AS loan, balance AS amount FROM loans; CREATE INDEX ON entries (loan); ANALYZE;
         CREATE FUNCTION sum_entries(id bigint) RETURNS numeric STABLE RETURN (SELECT sum(amount) FROM entries WHERE loan = id); {}",
        define_views(rows)
    ));
    server.install_change_log(FOLLOW).unwrap();
    server
}

/// Returns how many rows of `entries` the server has read. A backend reports that when it ends.
fn count_read_entries(server: &Server, source: Source) -> u64 {
    drop(source);
    server.wait_until_true("SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'bulwark'");
    let query =
        "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'entries'";
    server.run_sql(query).parse().unwrap()
}

#[test]
fn snapshot_does_not_scan_a_table_for_each_loan() {
    for balance in [
        "(SELECT amount FROM entries WHERE loan = id)",
        "(SELECT amount FROM entries WHERE loan = id ORDER BY amount LIMIT 1)",
        "sum_entries(id)",
    ] {
        let server = start_server(&format!(
            "(SELECT id, borrower, {balance} AS balance, payment FROM loans) l"
        ));
        let source = server.open_source(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        let row_count = count_read_entries(&server, source);
        assert!(
            (LOAN_COUNT..20 * LOAN_COUNT).contains(&row_count),
            "{balance}: {row_count}"
        );
    }
}

#[test]
fn snapshot_of_partitions_does_not_scan_a_table_for_each_loan() {
    let server = start_server("loans");
    server.run_sql(&format!(
        "CREATE TABLE book (LIKE loans INCLUDING ALL) PARTITION BY HASH (id);
         CREATE TABLE even PARTITION OF book FOR VALUES WITH (MODULUS 2, REMAINDER 0);
         CREATE TABLE odd PARTITION OF book FOR VALUES WITH (MODULUS 2, REMAINDER 1);
         INSERT INTO book TABLE loans; ANALYZE; {}",
        define_views("(SELECT id, borrower, (SELECT amount FROM entries WHERE loan = id) AS balance, payment FROM book) l")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    let row_count = count_read_entries(&server, source);
    assert!(row_count < 20 * LOAN_COUNT, "{row_count}");
}

#[test]
fn snapshot_of_underestimated_loans_does_not_scan_a_table_for_each() {
    let condition = "upper(borrower) = borrower AND coalesce(payment, 0) * 0 = 0";
    for rows in [
        "(SELECT amount FROM entries WHERE loan = id) AS balance FROM loans",
        "amount AS balance FROM loans, LATERAL (SELECT amount FROM entries WHERE loan = id LIMIT 1) e",
        "amount AS balance FROM loans JOIN entries ON loan = id",
    ] {
        let server = start_server(&format!(
            "(SELECT id, borrower, payment, {rows} WHERE {condition}) l"
        ));
        let source = server.open_source(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        let row_count = count_read_entries(&server, source);
        assert!(row_count < 20 * LOAN_COUNT, "{rows}: {row_count}");
    }
}

#[test]
#[should_panic(expected = "a read searches every partition for each loan")]
fn read_searches_only_the_partitions_of_the_changed_loans() {
    const PARTITION_COUNT: u64 = 20;
    let server = Server::start();
    let partitions = (0..PARTITION_COUNT).map(|month| {
        format!("CREATE TABLE month_{month} PARTITION OF book FOR VALUES IN ({month});")
    });
    server.run_sql(&format!(
        "CREATE TABLE book (LIKE loans, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month); {}
         INSERT INTO book SELECT id, '{CUSTOMER}', 1, 1, id % {PARTITION_COUNT} FROM generate_series(1, {LOAN_COUNT}) AS id; ANALYZE; {}",
        String::from_iter(partitions),
        define_views("book")
    ));
    server.install_change_log(FOLLOW).unwrap();
    let cursor = server.run_sql("SELECT pg_current_snapshot()");
    server.run_sql("UPDATE book SET balance = 2 WHERE month = 0");
    let output = server.run_sql(&format!(
        "SELECT count(*) FROM bulwark.read_changes('{cursor}') WHERE kind = 'loan';
         SELECT pg_stat_get_xact_numscans('month_1_pkey'::regclass)"
    ));
    let (loan_count, scan_count) = output.split_once('\n').unwrap();
    assert_eq!(loan_count.parse(), Ok(LOAN_COUNT / PARTITION_COUNT));
    assert!(
        scan_count.parse::<u64>().unwrap() < 10,
        "a read searches every partition for each loan"
    );
}

#[test]
fn snapshot_of_two_underestimated_tables_joins_them_by_an_index() {
    let server = start_server(
        "(SELECT id, borrower, amount AS balance, payment FROM loans JOIN entries ON loan = id
          WHERE upper(borrower) = borrower AND payment * 0 = 0 AND amount * 0 = 0 AND amount * 0 + 1 = 1) l",
    );
    // For two estimated rows in each table, a loop over a materialized table is the cheapest plan without indexes.
    server.run_sql(
        "ALTER ROLE bulwark SET enable_hashjoin = off; ALTER ROLE bulwark SET enable_mergejoin = off;
         UPDATE pg_class SET reltuples = 80000 WHERE relname IN ('loans', 'entries')",
    );
    let source = server.open_source(SNAPSHOTS);
    source.assert_balance(DEBTOR, DEBT);
    count_read_entries(&server, source);
    let query = "SELECT sum(idx_scan) > 1000 FROM pg_stat_user_tables WHERE relname IN ('loans', 'entries')";
    assert_eq!(server.run_sql(query), "t");
}

/// Returns how many rows of `entries` a snapshot reads if `balance` is a subquery over `u`, a `UNION` of that table.
fn count_entries_read_by_unit_check(balance: &str) -> u64 {
    const UNITED: &str = "(SELECT * FROM entries WHERE amount > 1 UNION ALL SELECT * FROM entries WHERE amount <= 1) u";
    const MEANS: &str = "expected_mean_cents = { balance = 2, variable_rate_balance = 1, monthly_payment = 1 }\n\
        expected_mean_cents_by_table.'public.loans#1' = {}";
    let balance = balance.replace("FROM u", &format!("FROM {UNITED}"));
    let server = start_server(&format!(
        "(SELECT id, borrower, {balance} AS balance, payment FROM loans) l"
    ));
    let source = server.open_source(MEANS);
    source.assert_balance(DEBTOR, DEBT);
    count_read_entries(&server, source)
}

#[test]
fn unit_check_keeps_the_index_on_a_key_that_is_also_an_input_of_an_amount() {
    for balance in [
        "balance * (SELECT count(loan) FROM u WHERE loan = id)",
        "coalesce((SELECT (array_agg(amount ORDER BY loan))[1] FROM u WHERE loan = id), balance)",
    ] {
        let row_count = count_entries_read_by_unit_check(balance);
        assert!(row_count < 50 * LOAN_COUNT, "{balance}: {row_count}");
    }
}

#[test]
#[should_panic(expected = "a probe has scanned its operand for each loan")]
fn unit_check_keeps_the_index_on_a_key_from_which_an_amount_is_computed() {
    let row_count = count_entries_read_by_unit_check(
        "coalesce((SELECT sum(amount * sign(loan)::int) FROM u WHERE loan = id), balance)",
    );
    assert!(
        row_count < 50 * LOAN_COUNT,
        "a probe has scanned its operand for each loan: row_count is {row_count}"
    );
}

#[test]
fn column_with_the_qualified_name_of_a_table_is_not_replaced() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE SCHEMA loans; CREATE TABLE loans.borrower AS SELECT DISTINCT borrower AS ssn FROM loans; {}",
        define_views("loans JOIN loans.borrower ON ssn = loans.borrower")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE loans SET balance = 1");
    source.assert_balance(DEBTOR, 2);
}

#[test]
fn read_does_not_group_a_table_for_each_loan() {
    for (loan_id, is_indexed) in [("'L' || id", true), ("id", true), ("'L' || id", false)] {
        let rows = format!(
            "(SELECT {loan_id} AS id, borrower, total AS balance, payment FROM loans
              JOIN (SELECT loan, sum(amount) AS total FROM entries GROUP BY loan) s ON loan = id) l"
        );
        let server = start_server(&rows);
        if !is_indexed {
            // The change log then has the text of a former view.
            server.run_sql(&define_views(&format!("{rows} WHERE payment > 0")));
        }
        let source = server.open_source(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        server.run_sql(&format!(
            "INSERT INTO entries SELECT generate_series({LOAN_COUNT} - 99, {LOAN_COUNT}), 1; DELETE FROM loans WHERE id = 1;
             {NEW_LOAN}; INSERT INTO entries VALUES (4, {NEW_DEBT})"
        ));
        source.assert_balance(CUSTOMER, 500 + LOAN_COUNT - 4 + 100);
        source.assert_balance(DEBTOR, 400);
        source.assert_balance(APPLICANT, NEW_DEBT);
        for balance in 401..410 {
            server.run_sql(&format!("UPDATE entries SET amount = {balance} WHERE loan = 2; UPDATE entries SET amount = amount + 1 WHERE loan = {LOAN_COUNT}"));
            source.assert_balance(DEBTOR, balance);
        }
        let row_count = count_read_entries(&server, source);
        let max_scan_count = if is_indexed { 8 } else { 50 };
        assert!(
            row_count < max_scan_count * LOAN_COUNT,
            "{loan_id}: {row_count}"
        );
        assert_eq!(
            server
                .check_database(FOLLOW)
                .unwrap()
                .contains("waits for a scan"),
            !is_indexed
        );
    }
}

#[test]
fn read_keeps_the_operators_of_an_extension() {
    let server = start_server("loans");
    server.run_sql("CREATE EXTENSION citext; ALTER TABLE loans ADD status citext DEFAULT 'active'");
    for condition in [
        "CASE status WHEN 'active' THEN true END",
        "status IS NOT DISTINCT FROM 'active'",
        "NULLIF(status, 'active') IS NULL",
    ] {
        server.run_sql(&define_views(&format!(
            "(SELECT 'L' || id AS id, borrower, total AS balance, payment FROM loans
              JOIN (SELECT loan, sum(amount) AS total FROM entries GROUP BY loan) s ON loan = id WHERE {condition}) l"
        )));
        server.run_sql("UPDATE loans SET status = 'active' WHERE id = 1");
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        server.run_sql("UPDATE loans SET status = 'Active' WHERE id = 1");
        source.assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn relation_with_a_deeply_nested_plan_is_usable() {
    let server = Server::start();
    let joins = String::from_iter((0..70).map(|index| {
        format!(
            " LEFT JOIN attributes a{index} ON a{index}.loan = id AND a{index}.number = {index}"
        )
    }));
    server.run_sql(&format!(
        "CREATE TABLE attributes (loan bigint, number int); CREATE INDEX ON attributes (loan); {} {}",
        define_view(&format!("loans{joins}")),
        derive_control("loans")
    ));
    server.check_database(SNAPSHOTS).unwrap();
    server.install_change_log(FOLLOW).unwrap();
    server.check_database(FOLLOW).unwrap();
}

#[test]
fn relation_with_a_deeply_nested_definition_is_usable() {
    let server = Server::start();
    let branches = (0..400).map(|index| format!("SELECT * FROM loans WHERE id = {index}"));
    for rows in [
        format!(
            "SELECT id, borrower{} AS borrower, balance, payment FROM loans",
            " || ''".repeat(2000)
        ),
        format!(
            "SELECT id, borrower, balance{} AS balance, payment FROM loans",
            " + 0".repeat(2000)
        ),
        Vec::from_iter(branches).join(" UNION ALL "),
    ] {
        server.run_sql(&(define_view(&format!("({rows}) l")) + &derive_control("loans")));
        server.check_database(SNAPSHOTS).unwrap();
        server.install_change_log(FOLLOW).unwrap();
        server.check_database(FOLLOW).unwrap();
    }
}
