//! In the mode `snapshots`, a standby or a copy is used only while it shows that it is whole and recent.

use crate::support::*;

const HEARTBEAT: &str = "SELECT pg_logical_emit_message(true, 'heartbeat', '')";
const SHORT_MAX_AGE: &str = "mode = 'snapshots'\nmax_age_seconds = 3\n";

fn wait_with_heartbeats(primary: &Server, source: &Source) -> u64 {
    wait_until(|| {
        primary
            .try_sql(HEARTBEAT)
            .and_then(|_| source.read_balance(APPLICANT))
    })
}

#[test]
fn agents_get_one_version_for_one_book() {
    let server = Server::start();
    server.run_sql(&store_control("loans"));
    let get_version = |source: &Source| wait_until(|| source.look_up(DEBTOR)).version.unwrap();
    let source = server.open_source("mode = 'snapshots'\nmax_age_seconds = 3600");
    let first = get_version(&source);
    server.run_sql("UPDATE loans SET id = id WHERE id = 1");
    assert_eq!(get_version(&server.open_source(SNAPSHOTS)), first);
    server.run_sql(&format!("{NEW_LOAN}; {}", store_totals("loans")));
    source.inner.request_snapshot();
    source.wait_for_balance(APPLICANT, NEW_DEBT);
    let second = get_version(&source);
    assert!(second.as_of > first.as_of && second.digest != first.digest);
    assert_eq!(
        source.inner.subscribe_versions().borrow().active,
        Some(second)
    );
}

#[test]
fn book_outlasts_its_server_until_its_maximum_age() {
    let server = Server::start();
    let sources = [SNAPSHOTS, SHORT_MAX_AGE].map(|settings| server.open_source(settings));
    sources
        .iter()
        .for_each(|source| source.assert_balance(DEBTOR, DEBT));
    server.run_pg_ctl("stop");
    sources[1].wait_until_refused("the connection failed");
    assert_eq!(sources[0].read_balance(DEBTOR), Ok(DEBT));
}

#[test]
fn disconnected_standby_expires_although_its_upstream_streams() {
    let primary = Server::start_followed();
    let upstream = primary.start_standby();
    let standby = upstream.start_standby();
    standby
        .open_source(FOLLOW)
        .assert_refused("a standby can lack committed loans");
    let sources = [&upstream, &standby].map(|server| server.open_source(SHORT_MAX_AGE));
    sources
        .iter()
        .for_each(|source| assert_eq!(wait_with_heartbeats(&primary, source), 0));
    upstream.run_sql("ALTER SYSTEM SET primary_conninfo = ''");
    upstream.run_pg_ctl("reload");
    upstream.wait_until_true("SELECT NOT EXISTS (TABLE pg_stat_wal_receiver) AND pg_last_wal_replay_lsn() >= pg_last_wal_receive_lsn()");
    primary.run_sql(NEW_LOAN);
    for source in &sources {
        source.wait_until_refused("the standby's last commit");
        source.assert_refused("max_age_seconds");
    }
    assert_eq!(
        standby.run_sql("SELECT status FROM pg_stat_wal_receiver"),
        "streaming"
    );
    let connection = build_connection(&[standby.get_directory(), primary.get_directory()]);
    Source::open(&connection, SHORT_MAX_AGE).assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn stored_as_of_replaces_the_replay_time() {
    let primary = Server::start();
    primary.run_sql("REVOKE EXECUTE ON FUNCTION pg_last_xact_replay_timestamp FROM PUBLIC");
    let standby = primary.start_standby();
    let source = standby.open_source(SNAPSHOTS);
    source.assert_refused("its lag is unknown");
    primary.run_sql(&store_control("loans"));
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn materialized_view_needs_a_stored_as_of() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE MATERIALIZED VIEW copied AS SELECT *, now() AS refreshed_at FROM bulwark_loans; {}",
        derive_control("copied AS c (id, borrower, balance, variable, payment)")
    ));
    let relation = "relation = 'copied'\nignored_columns = ['refreshed_at']";
    server
        .open_source(relation)
        .assert_refused("copied is a materialized view");
    let source = server.open_source(&format!("{SHORT_MAX_AGE}{relation}"));
    source.assert_refused("store as_of with the copy");
    server.run_sql(
        &derive_control("copied AS c (id, borrower, balance, variable, payment)")
            .replace("now()", "refreshed_at"),
    );
    source.wait_until_refused("max_age_seconds");
    server.run_sql(NEW_LOAN);
    let refresh = || {
        server
            .try_sql("REFRESH MATERIALIZED VIEW copied")
            .and_then(|_| source.read_balance(APPLICANT))
    };
    assert_eq!(wait_until(refresh), NEW_DEBT);
}

#[test]
fn foreign_table_needs_the_totals_of_its_original() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE EXTENSION postgres_fdw; CREATE SERVER original FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{}', dbname 'postgres');
         CREATE USER MAPPING FOR owner SERVER original OPTIONS (user 'bulwark');
         CREATE FOREIGN TABLE remote (id bigint, borrower text, balance bigint, payment numeric) SERVER original OPTIONS (table_name 'loans');
         ALTER TABLE loans ENABLE ROW LEVEL SECURITY; CREATE POLICY only_one ON loans USING (id = 3); {} {}",
        server.get_directory().display(),
        define_view("remote"),
        derive_control("remote")
    ));
    server
        .open_source("")
        .assert_refused("remote is a foreign table; connect to its server");
    let source = server.open_source(SNAPSHOTS);
    source.assert_refused("remote is a foreign table");
    server.run_sql(&store_control("loans"));
    source.assert_refused("differs from control_relation");
    server.run_sql("ALTER ROLE bulwark BYPASSRLS");
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn unsubscribed_partition_of_a_logical_replica_is_refused() {
    let [publisher, subscriber] = [Server::start(), Server::start()];
    publisher.configure("wal_level = logical");
    publisher.run_pg_ctl("restart");
    subscriber.configure("wal_retrieve_retry_interval = 100");
    subscriber.run_pg_ctl("reload");
    let schema = format!(
        "CREATE TABLE book (LIKE loans) PARTITION BY RANGE (id); CREATE TABLE first PARTITION OF book FOR VALUES FROM (0) TO (4);
         ALTER TABLE totals REPLICA IDENTITY FULL; {}",
        define_view("book")
    );
    publisher.run_sql(&format!(
        "{schema} INSERT INTO book TABLE loans; CREATE PUBLICATION book FOR TABLE book, totals"
    ));
    subscriber.run_sql(&format!(
        "{schema} DELETE FROM totals; {}",
        derive_control("book").replace("now()", "(SELECT as_of FROM totals)")
    ));
    subscriber.run_sql(&format!(
        "CREATE SUBSCRIPTION book CONNECTION '{}' PUBLICATION book",
        publisher.get_owner_connection()
    ));
    subscriber
        .open_source("")
        .assert_refused("first is a logical replica");
    let source = subscriber.open_source(SNAPSHOTS);
    // A replicated heartbeat does not show that every table is replicated.
    source.assert_refused("store the totals of the original");
    subscriber.run_sql(USE_STORED_TOTALS);
    source.assert_balance(DEBTOR, DEBT);
    for server in [&subscriber, &publisher] {
        server.run_sql("CREATE TABLE second PARTITION OF book DEFAULT");
    }
    publisher.run_sql(&format!(
        "{}; {}",
        NEW_LOAN.replace("loans", "book"),
        store_totals("book")
    ));
    source.wait_until_refused("differs from control_relation");
    subscriber.run_sql("ALTER SUBSCRIPTION book REFRESH PUBLICATION");
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn unrelated_servers_need_snapshots_with_a_stored_as_of() {
    let servers = [Server::start_followed(), Server::start_followed()];
    let connection = build_connection(&servers.each_ref().map(Server::get_directory));
    let follower = Source::open(&connection, FOLLOW);
    follower.assert_refused("two primaries");
    let source = Source::open(&connection, SNAPSHOTS);
    source.assert_refused("store as_of with the loans");
    servers[1].run_sql(&store_control("loans"));
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn target_session_attrs_selects_the_host() {
    let primary = Server::start();
    let rows = "(SELECT id, borrower, balance + pg_is_in_recovery()::int AS balance, payment FROM loans) l";
    primary.run_sql(&(define_view(rows) + &derive_control(rows)));
    let standby = primary.start_standby();
    primary.run_sql(HEARTBEAT);
    standby.wait_until_true("SELECT pg_last_xact_replay_timestamp() IS NOT NULL");
    for (target, is_standby) in [
        ("prefer-standby", true),
        ("standby", true),
        ("read-only", true),
        ("primary", false),
        ("read-write", false),
    ] {
        let mut directories = [standby.get_directory(), primary.get_directory()];
        directories.rotate_left(is_standby.into());
        let connection = format!(
            "{} target_session_attrs={target}",
            build_connection(&directories)
        );
        Source::open(&connection, SNAPSHOTS).assert_balance(CUSTOMER, 500 + u64::from(is_standby));
    }
    let _paused = standby.pause();
    let connection = build_connection(&[standby.get_directory(), primary.get_directory()]);
    Source::open(
        &(connection + " target_session_attrs=prefer-standby"),
        SNAPSHOTS,
    )
    .assert_balance(CUSTOMER, 500);
}

#[test]
fn future_as_of_stays_refused_after_that_time_and_on_a_standby() {
    let primary = Server::start();
    primary.run_sql(&store_control("loans"));
    let standby = primary.start_standby();
    let servers = [&primary, &standby];
    let sources = servers.map(|server| server.open_source(SNAPSHOTS));
    for source in &sources {
        source.assert_balance(DEBTOR, DEBT);
    }
    // A lead of 60 s is allowed.
    primary.run_sql("UPDATE totals SET as_of = now() + interval '65 seconds'");
    for source in &sources {
        source.wait_until_refused("in the future");
    }
    primary.wait_until_true("SELECT as_of < now() + interval '59 seconds' FROM totals");
    primary.run_sql(HEARTBEAT);
    let sources = Vec::from_iter(
        (sources.into_iter().zip(servers))
            .map(|(source, server)| source.restart(&server.get_connection(), SNAPSHOTS)),
    );
    for source in &sources {
        source.assert_refused("in the future");
        assert_eq!(source.inner.subscribe_versions().borrow().active, None);
    }
    primary.run_sql(&store_totals("loans"));
    for source in &sources {
        source.assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn serializable_default_does_not_bar_a_standby() {
    let primary = Server::start();
    primary.run_sql("ALTER ROLE bulwark SET default_transaction_isolation = serializable");
    let standby = primary.start_standby();
    assert_eq!(
        wait_with_heartbeats(&primary, &standby.open_source(SNAPSHOTS)),
        0
    );
}

#[test]
fn lagging_standby_displaces_no_newer_book() {
    let primary = Server::start();
    let standby = primary.start_standby();
    primary.run_sql(HEARTBEAT);
    standby.wait_until_true("SELECT pg_last_xact_replay_timestamp() IS NOT NULL");
    standby.run_sql("SELECT pg_wal_replay_pause()");
    standby.wait_until_true("SELECT pg_get_wal_replay_pause_state() = 'paused'");
    primary.run_sql(NEW_LOAN);
    let connection = build_connection(&[standby.get_directory(), primary.get_directory()]);

    // Another agent has the primary's book.
    let source = Source::open(&connection, "mode = 'snapshots'\nmax_age_seconds = 3600");
    source.assert_balance(APPLICANT, 0);
    source.inner.request_snapshot();
    source.wait_for_balance(APPLICANT, NEW_DEBT);

    standby.set_agent_access(false);
    let source = Source::open(&connection, SNAPSHOTS);
    source.assert_balance(APPLICANT, NEW_DEBT);
    standby.set_agent_access(true);
    standby.wait_until_true("SELECT count(*) > 0 FROM pg_stat_activity WHERE usename = 'bulwark'");
    for balance in 1..4 {
        primary.run_sql(&format!(
            "UPDATE loans SET balance = {balance} WHERE id = 3"
        ));
        source.wait_for_balance(CUSTOMER, balance);
    }
}
