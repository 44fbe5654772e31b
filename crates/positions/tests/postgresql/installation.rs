//! The installed SQL: who can run it again, what it does to the bank's replication, and its pruning.

use crate::support::*;

const COUNT_CHANGES: &str = "SELECT count(*) FROM bulwark.loan_changes";

/// Prunes as if the retention had passed since the previous call.
fn prune_changes(server: &Server) {
    server.run_sql("UPDATE bulwark.change_log_state SET next_horizon_at = '2000-01-01'; SELECT bulwark.prune_changes()");
}

#[test]
fn change_log_of_another_release_is_refused_with_its_remedy() {
    let server = Server::start_followed();
    server.run_sql(r#"UPDATE bulwark.change_log_state SET definition = '{"format_version": 2}'"#);
    let source = server.open_source(FOLLOW);
    assert_contains(
        &source.assert_refused("its format_version is 2, expected 4"),
        "bulwark book print-sql",
    );
    server.install_change_log(FOLLOW).unwrap();
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn superuser_can_run_the_owners_script_again() {
    let server = Server::start();
    server.run_sql("CREATE ROLE bank; GRANT CREATE ON DATABASE postgres TO bank; ALTER TABLE loans OWNER TO bank");
    let script = build_runtime()
        .block_on(
            server
                .build_commands(FOLLOW)
                .unwrap()
                .build_install_script(),
        )
        .unwrap();
    for role in ["bank", "owner", "bank"] {
        server.run_sql(&format!("SET ROLE {role}; {script}"));
        server.check_database(FOLLOW).unwrap();
    }
}

#[test]
fn logical_replica_prunes_by_an_index_and_adds_no_changes_of_its_own() {
    let [publisher, subscriber] = [Server::start_followed(), Server::start_followed()];
    publisher.configure("wal_level = logical");
    publisher.run_pg_ctl("restart");
    publisher.run_sql("CREATE PUBLICATION everything FOR ALL TABLES");
    subscriber.configure("wal_retrieve_retry_interval = 100");
    subscriber.run_pg_ctl("reload");
    subscriber.run_sql(&format!(
        "CREATE SUBSCRIPTION copy CONNECTION '{}' PUBLICATION everything WITH (copy_data = false)",
        publisher.get_owner_connection()
    ));
    for id in 10..20 {
        publisher.run_sql(&format!(
            "INSERT INTO loans SELECT generate_series({id}00, {id}99), '{CUSTOMER}', 1, 1"
        ));
    }
    prune_changes(&publisher);
    prune_changes(&publisher);
    publisher.run_sql(NEW_LOAN);
    subscriber.wait_until_true("SELECT count(*) = 1 FROM loans WHERE id = 4");
    // The new loan's change, and the subscriber's own entry.
    assert_eq!(subscriber.run_sql(COUNT_CHANGES), "2");
    subscriber.run_sql("ALTER SUBSCRIPTION copy DISABLE");
    subscriber.wait_until_true(
        "SELECT n_tup_del >= 1000 FROM pg_stat_user_tables WHERE relname = 'loan_changes'",
    );
    let query =
        "SELECT seq_tup_read < 50000 FROM pg_stat_user_tables WHERE relname = 'loan_changes'";
    assert_eq!(subscriber.run_sql(query), "t");
}

#[test]
fn key_that_exceeds_an_index_entry_fails_no_statement_of_the_bank() {
    let server = Server::start();
    server.run_sql(&format!(
        "ALTER TABLE loans ADD note text DEFAULT ''; {}",
        define_views("(SELECT note || id AS id, borrower, balance, payment FROM loans) l")
    ));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE loans SET balance = 1, note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 200) AS n)");
    source.assert_balance(DEBTOR, 2);
}

#[test]
fn open_transaction_stops_no_pruning_and_its_changes_count() {
    let server = start_logging_server();
    let source = server.install_and_follow(FOLLOW);
    let transaction = server.begin_transaction(NEW_LOAN);
    server.run_sql("UPDATE loans SET balance = 1 WHERE id = 3");
    source.assert_balance(CUSTOMER, 1);
    for _ in 0..2 {
        prune_changes(&server);
        source.assert_balance(APPLICANT, 0);
    }
    assert_eq!(
        (&*server.run_sql(COUNT_CHANGES), count_snapshots(&server)),
        ("0", 1)
    );
    server.set_agent_access(false);
    transaction.commit();
    prune_changes(&server);
    assert_eq!(server.run_sql(COUNT_CHANGES), "0");
    server.set_agent_access(true);
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn refused_book_stops_no_pruning() {
    let server = Server::start_followed();
    server.run_sql("UPDATE loans SET borrower = NULL");
    let source = server.open_source("snapshot_interval_seconds = 1");
    source.assert_refused("loan_id");
    server.wait_until_true(&format!("UPDATE bulwark.change_log_state SET next_horizon_at = '2000-01-01'; SELECT ({COUNT_CHANGES}) = 0"));
}

#[test]
fn cursor_ahead_of_the_server_needs_a_snapshot() {
    let server = Server::start_followed();
    assert_eq!(
        server.run_sql("SELECT kind FROM bulwark.read_changes('900000:900000:')"),
        "reload"
    );
}
