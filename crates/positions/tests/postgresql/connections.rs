//! Outages, poolers, and the load that a source puts on its server.

use crate::support::*;

const MAX_CONNECTION_COUNT: usize = 5;

#[test]
fn stopped_server_fails_lookups_until_it_is_back() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_pg_ctl("stop");
    source.assert_refused("the connection failed");
    server.run_pg_ctl("start");
    server.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn closed_or_stalled_connection_fails_no_lookup() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'bulwark'",
    );
    assert_eq!(source.read_balance(DEBTOR), Ok(DEBT));
    let _paused = PausedProcesses::new(server.list_agent_backends());
    server.run_sql(NEW_LOAN);
    assert_eq!(source.read_balance(APPLICANT), Ok(NEW_DEBT));
}

#[test]
fn silent_first_host_is_skipped() {
    let (server, directory) = (Server::start_followed(), create_directory());
    let _listener =
        std::os::unix::net::UnixListener::bind(directory.path().join(".s.PGSQL.5432")).unwrap();
    Source::open(
        &build_connection(&[directory.path(), server.get_directory()]),
        FOLLOW,
    )
    .assert_balance(DEBTOR, DEBT);
}

#[test]
fn pooler_in_transaction_mode_keeps_no_state_and_gets_no_cancel_request() {
    let server = Server::start();
    server.run_sql(&derive_control(
        "loans WHERE current_setting('jit') = 'off' OR current_user = 'owner'",
    ));
    server.install_change_log(FOLLOW).unwrap();
    let pooler = Pooler::start(&server);
    let connection = build_connection(&[pooler.get_directory()]);
    let source = Source::open(&connection, FOLLOW);
    source.assert_balance(APPLICANT, 0);
    let paused = server.pause();
    source.assert_refused("did not answer");
    drop(paused);
    server.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
    let query = "SELECT current_setting('row_security'), current_setting('statement_timeout'), count(*) FROM pg_prepared_statements";
    for _ in 0..4 {
        assert_eq!(
            server
                .run_program("psql", ["-XAtc", query, &connection])
                .unwrap(),
            "on|0|0"
        );
    }
    let log = std::fs::read_to_string(pooler.get_directory().join("pgbouncer.log")).unwrap();
    assert!(!log.contains("cancel request"));
}

#[test]
fn lookups_of_a_locked_table_share_the_connections() {
    let server = Server::start();
    server.run_sql(&store_control("loans"));
    let source = server.install_and_follow(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    let lock = server.begin_transaction("LOCK totals");
    source.assert_refused("a table is locked");
    std::thread::scope(|scope| {
        for _ in 0..40 {
            scope.spawn(|| source.assert_balance(DEBTOR, DEBT));
        }
        let peak_count = (0..50).map(|_| server.list_agent_backends().len()).max();
        lock.commit();
        assert!(peak_count <= Some(MAX_CONNECTION_COUNT), "{peak_count:?}");
    });
}

#[test]
fn abandoned_snapshot_leaves_no_backend() {
    let server = Server::start();
    server.run_sql(&derive_control("loans, pg_sleep(500)"));
    let source = server.open_source(SNAPSHOTS);
    server
        .wait_until_true("SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    source.assert_refused("the first snapshot is being loaded");
    drop(source);
    server.wait_until_true("SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'bulwark'");
}

#[test]
fn password_that_reads_as_a_host_is_not_shown() {
    let directory = create_directory();
    let host = directory
        .path()
        .join("secret-part")
        .display()
        .to_string()
        .replace('/', "%2F");
    let source = Source::open(
        &format!("postgresql://bulwark:x@{host}?user=y@127.0.0.1/loans"),
        FOLLOW,
    );
    assert!(
        !source
            .assert_refused("host 1 (to show its name")
            .contains("secret-part")
    );
}

#[test]
fn timeouts_of_the_role_end_no_snapshot() {
    let server = Server::start();
    server.run_sql(&format!(
        "INSERT INTO loans SELECT id, 400000000 + id, 1, 1 FROM generate_series(10, 100000) AS id; {} {}",
        store_totals("loans"),
        "DROP VIEW bulwark_control; CREATE VIEW bulwark_control AS SELECT totals.* FROM totals, pg_sleep(1.5);
         ALTER ROLE bulwark SET idle_in_transaction_session_timeout = 1"
    ));
    // Version 17 has added it.
    _ = server.try_sql("ALTER ROLE bulwark SET transaction_timeout = '1s'");
    server.open_source(SNAPSHOTS).assert_balance(DEBTOR, DEBT);
}
