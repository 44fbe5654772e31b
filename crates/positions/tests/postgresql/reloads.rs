//! No reload hides debt, although most fire no trigger.

use crate::support::*;

const PARTITIONS: &str = "
    ALTER TABLE loans RENAME TO original; CREATE TABLE loans (LIKE original) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF loans FOR VALUES FROM (0) TO (3); CREATE TABLE high PARTITION OF loans FOR VALUES FROM (3) TO (9);
    INSERT INTO loans TABLE original;";
const RENAME: &str = "
    CREATE TABLE loans_next AS TABLE loans; INSERT INTO loans_next VALUES (4, '300000003', 700, 7);
    ALTER TABLE loans RENAME TO loans_previous; ALTER TABLE loans_next RENAME TO loans;";

fn start_partitioned_server() -> Server {
    let server = Server::start();
    server.run_sql(&format!(
        "{PARTITIONS} {} {}",
        define_view("loans"),
        derive_control("loans")
    ));
    server
}

#[test]
fn change_without_a_trigger_counts_at_once() {
    let server = start_partitioned_server();
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    for (statements, expected) in [
        ("TRUNCATE low", 0),
        ("TRUNCATE loans; INSERT INTO loans TABLE original", 800),
        (
            "ALTER TABLE loans DETACH PARTITION low; UPDATE low SET balance = 1; ALTER TABLE loans ATTACH PARTITION low FOR VALUES FROM (0) TO (3)",
            2,
        ),
        ("ALTER TABLE loans DETACH PARTITION low CONCURRENTLY", 0),
        (
            "ALTER TABLE loans ATTACH PARTITION low FOR VALUES FROM (0) TO (3)",
            2,
        ),
        (
            "ALTER TABLE low DISABLE TRIGGER ALL; UPDATE low SET balance = 2; CALL bulwark.install_triggers()",
            4,
        ),
        ("CREATE TABLE rest PARTITION OF loans DEFAULT", 4),
        ("INSERT INTO rest VALUES (20, '020000002', 10, 1)", 14),
        (
            "UPDATE rest SET balance = 20; TRUNCATE bulwark.loan_changes",
            24,
        ),
    ] {
        server.run_sql(statements);
        source.assert_balance(DEBTOR, expected);
    }
}

#[test]
fn reset_of_the_archivers_statistics_costs_one_snapshot() {
    let server = start_logging_server();
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    let snapshot_count = count_snapshots(&server);
    server.run_sql("SELECT pg_stat_reset_shared('archiver')");
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
    assert_eq!(count_snapshots(&server), snapshot_count + 1);
}

#[test]
fn missing_trigger_refuses_the_book() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    for statements in [
        "ALTER TABLE loans DISABLE TRIGGER ALL",
        "ALTER TABLE loans ENABLE TRIGGER ALL",
        "DROP TRIGGER bulwark_record_change_0 ON loans",
        "CREATE TABLE child () INHERITS (loans)",
    ] {
        source.assert_balance(DEBTOR, DEBT);
        server.run_sql(statements);
        source.assert_refused("CALL bulwark.install_triggers()");
        server.run_sql("CALL bulwark.install_triggers()");
    }
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&NEW_LOAN.replace("loans", "child"));
    source.assert_balance(APPLICANT, NEW_DEBT);
    server.run_sql("DROP SCHEMA bulwark CASCADE; DELETE FROM child");
    source.assert_refused("has no change log");
}

#[test]
fn view_of_a_renamed_table_is_refused() {
    let server = Server::start();
    for (settings, repair) in [(FOLLOW, "CALL bulwark.install_triggers()"), (SNAPSHOTS, "")] {
        server.reset_book();
        if settings != SNAPSHOTS {
            server.install_change_log(settings).unwrap();
        }
        let source = server.open_source(settings);
        source.assert_balance(APPLICANT, 0);
        server.run_sql(RENAME);
        if settings != SNAPSHOTS {
            source.assert_refused("replace the view");
        }
        let source = source.restart(&server.get_connection(), settings);
        source.assert_refused("replace the view");
        server.run_sql(&format!(
            "{} {} {repair}",
            define_view("loans"),
            derive_control("loans")
        ));
        source.assert_balance(APPLICANT, NEW_DEBT);
    }
}

#[test]
fn view_of_a_renamed_column_view_or_function_is_refused() {
    let server = Server::start();
    let rows = "(SELECT id, borrower, balance * get_rate() AS balance, payment FROM listed) l";
    let views = define_view(rows) + &derive_control(rows);
    let inner_view =
        "CREATE VIEW listed AS SELECT id, borrower, balance AS balance, payment FROM loans;";
    let function = "CREATE FUNCTION get_rate() RETURNS int RETURN 1;";
    for settings in [FOLLOW, SNAPSHOTS] {
        for (migration, repair) in [
            (
                "ALTER TABLE loans ADD next bigint; UPDATE loans SET next = 2 * balance;
                 ALTER TABLE loans RENAME balance TO former; ALTER TABLE loans RENAME next TO balance".into(),
                format!("DROP VIEW listed CASCADE; {inner_view}"),
            ),
            (format!("ALTER VIEW listed RENAME TO former; {}", inner_view.replace("balance AS", "2 * balance AS")), String::new()),
            (format!("ALTER FUNCTION get_rate RENAME TO former; {}", function.replace('1', "2")), String::new()),
        ] {
            server.reset_book();
            server.run_sql(&format!("{inner_view} {function} {views}"));
            server.install_change_log(FOLLOW).unwrap();
            let source = server.open_source(settings);
            source.assert_balance(DEBTOR, DEBT);
            server.run_sql(&migration);
            if settings == FOLLOW {
                source.assert_refused("former, which was named");
                server.open_source(settings).assert_refused("installed for used_names");
            } else {
                source.wait_until_refused("former, which was named");
            }
            server.run_sql(&(repair + &views));
            source.assert_balance(DEBTOR, 2 * DEBT);
        }
    }
}

#[test]
fn table_that_is_the_relation_can_be_swapped() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE book AS TABLE bulwark_loans; {}",
        store_control("loans")
    ));
    let source = server.install_and_follow("relation = 'book'");
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!(
        "{NEW_LOAN}; ALTER TABLE book RENAME TO former; CREATE TABLE book AS TABLE bulwark_loans; {} CALL bulwark.install_triggers()",
        store_totals("loans")
    ));
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn snapshot_that_waits_for_a_truncated_partition_has_its_rows() {
    let server = start_partitioned_server();
    let reload = server
        .begin_transaction("TRUNCATE low; INSERT INTO low SELECT * FROM original WHERE id < 3");
    let source = server.open_source("mode = 'snapshots'\nmax_age_seconds = 3600");
    server.wait_for_blocked_agent();
    reload.commit();
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
#[should_panic(expected = "KH17: the bank is missing during a reload")]
fn bank_contributes_during_a_reload() {
    let server = Server::start();
    // Only a snapshot reads the table of a control relation that is compared at snapshots only.
    server.run_sql(&format!(
        "CREATE TABLE general_ledger AS TABLE loans; DROP VIEW bulwark_control; CREATE VIEW bulwark_control AS {}",
        format_totals("general_ledger")
    ));
    let source = server.install_and_follow("compare_totals_at_snapshots_only = true");
    source.assert_balance(DEBTOR, DEBT);
    let lock = server.begin_transaction("LOCK general_ledger");
    server.run_sql("VACUUM FULL loans");
    server.wait_for_blocked_agent();
    let balance_during_reload = source.read_balance(DEBTOR);
    lock.commit();
    source.assert_balance(DEBTOR, DEBT);
    let balance = balance_during_reload.expect("KH17: the bank is missing during a reload");
    assert_eq!(balance, DEBT);
}

#[test]
fn read_that_waits_for_a_truncated_table_deletes_no_loan() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE notes AS SELECT id, 0 AS note FROM loans; {}",
        define_view("loans JOIN notes USING (id)")
    ));
    server.install_change_log(FOLLOW).unwrap();
    let source = Source::open(
        &(server.get_connection() + " options='-c default_transaction_isolation=serializable'"),
        FOLLOW,
    );
    source.assert_balance(DEBTOR, DEBT);
    let reload = server.begin_transaction(
        "CREATE TEMP TABLE saved AS TABLE loans; TRUNCATE loans; INSERT INTO loans TABLE saved",
    );
    // Without a change, no read needs the locked table.
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE notes SET note = 1 WHERE id < 3");
    std::thread::scope(|scope| {
        scope.spawn(|| source.assert_balance(DEBTOR, DEBT));
        server.wait_for_blocked_agent();
        reload.commit();
    });
}

#[test]
fn half_loaded_table_is_refused_at_once() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE TABLE original AS TABLE loans; {}",
        store_control("loans")
    ));
    let source = server.install_and_follow(FOLLOW);
    for removal in ["DELETE FROM loans", "TRUNCATE loans"] {
        source.assert_balance(DEBTOR, DEBT);
        server.run_sql(&format!(
            "{removal}; INSERT INTO loans SELECT * FROM original WHERE id = 3"
        ));
        source.assert_refused("differs from control_relation");
        server.run_sql("INSERT INTO loans SELECT * FROM original WHERE id < 3");
    }
    server.run_sql(&format!("{NEW_LOAN}; {}", store_totals("loans")));
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn emptied_table_is_refused_with_any_totals() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("DELETE FROM loans");
    source.assert_refused("bulwark_loans: it has no rows");
}

#[test]
fn totals_can_be_compared_at_snapshots_only() {
    let server = Server::start();
    server.run_sql(&store_control("loans"));
    let settings = format!("{FOLLOW}compare_totals_at_snapshots_only = true");
    let source = server.install_and_follow(&settings);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
    source
        .restart(&server.get_connection(), &settings)
        .assert_refused("differs from control_relation");
}

#[test]
fn write_to_a_former_table_needs_no_snapshot() {
    let server = start_logging_server();
    let swap_tables = format!(
        "ALTER TABLE loans RENAME TO former; CREATE TABLE loans (LIKE former INCLUDING ALL);
         INSERT INTO loans TABLE former; {} CALL bulwark.install_triggers()",
        define_views("loans")
    );
    let remove_child = "CREATE TABLE former () INHERITS (loans); CALL bulwark.install_triggers(); ALTER TABLE former NO INHERIT loans";
    for statements in [&swap_tables, remove_child] {
        server.reset_book();
        server.install_change_log(FOLLOW).unwrap();
        server.run_sql(statements);
        let source = server.open_source(FOLLOW);
        source.assert_balance(DEBTOR, DEBT);
        let snapshot_count = count_snapshots(&server);
        server.run_sql(&NEW_LOAN.replace("loans", "former"));
        source.assert_balance(APPLICANT, 0);
        assert_eq!(count_snapshots(&server), snapshot_count);
        server.run_sql(NEW_LOAN);
        source.assert_balance(APPLICANT, NEW_DEBT);
    }
}
