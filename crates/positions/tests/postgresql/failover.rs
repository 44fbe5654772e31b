//! A former primary, a copy that was promoted in a drill and a server whose address has moved are not used.

use crate::support::*;

const TIMELINES_FILE: &str = "postgresql-timelines.json";
const AMBIGUOUS: &str = "promoted while its primary was running";
const UNLISTED: &str = "its former primary is not in connection";

/// Returns a primary, its standby, a connection string with both, and a source that follows the primary.
fn start_pair() -> (Server, Server, String, Source) {
    let primary = Server::start_followed();
    let standby = primary.start_standby();
    let connection = build_connection(&[primary.get_directory(), standby.get_directory()]);
    let source = Source::open(&connection, FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    (primary, standby, connection, source)
}

#[test]
fn former_primary_is_never_used_again() {
    let (former, promoted, connection, source) = start_pair();
    former.run_pg_ctl("stop");
    source.assert_refused("a standby can lack committed loans");
    promoted.run_pg_ctl("promote");
    promoted.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
    former.run_pg_ctl("start");
    source.wait_until_refused("two primaries");
    promoted.run_pg_ctl("stop");
    let source = source.restart(&connection, FOLLOW);
    source.assert_refused("on timeline 1, but one was promoted to timeline 2");
    source.delete_file(TIMELINES_FILE);
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn promoted_standby_names_the_bookings_that_it_can_lack() {
    let (former, promoted, _, source) = start_pair();
    let read_time = || bulwark_types::time::Timestamp::from(std::time::SystemTime::now());
    let earlier_time = read_time();
    former.run_sql(NEW_LOAN);
    let timeline = source.look_up(APPLICANT).unwrap().origin.timeline;
    former.run_pg_ctl("stop");
    source.assert_refused("a standby can lack committed loans");
    let later_time = read_time();
    promoted.run_pg_ctl("promote");
    source.assert_balance(APPLICANT, NEW_DEBT);
    let origin = source.look_up(APPLICANT).unwrap().origin;
    let can_lack_booking = |time| origin.can_lack_booking(timeline, time);
    assert_eq!(
        [earlier_time, later_time].map(can_lack_booking),
        [false, true]
    );
    assert!(!origin.can_lack_booking(origin.timeline, read_time()));
}

#[test]
#[should_panic(expected = "HOLD6: the standby reports the former timeline")]
fn standby_that_follows_a_promoted_server_names_the_bookings_that_it_can_lack() {
    let former = Server::start();
    let promoted = former.start_standby();
    let follower = promoted.start_standby();
    // A flush of a buffer would update the timeline in the control file.
    follower.configure("bgwriter_lru_maxpages = 0");
    follower.run_pg_ctl("reload");
    former.run_sql("UPDATE loans SET id = id");
    let source = follower.open_source(SNAPSHOTS);
    source.assert_balance(DEBTOR, DEBT);
    let timeline = source.look_up(DEBTOR).unwrap().origin.timeline;
    former.run_pg_ctl("stop --mode=immediate");
    promoted.run_pg_ctl("promote");
    promoted.run_sql(NEW_LOAN);
    source.wait_for_balance(APPLICANT, NEW_DEBT);
    let origin = source.look_up(APPLICANT).unwrap().origin;
    assert!(
        origin.can_lack_booking(timeline, std::time::SystemTime::now().into()),
        "HOLD6: the standby reports the former timeline"
    );
}

#[test]
fn switchover_within_one_health_check_is_not_ambiguous() {
    const LAST_CHECK: &str = "SELECT max(query_start) FROM pg_stat_activity WHERE usename = 'bulwark' AND query LIKE '%pg_control_system%'";
    let (former, promoted, _, source) = start_pair();
    // The standby answers the next health check a second after the primary.
    promoted.configure("pre_auth_delay = 1");
    promoted.run_pg_ctl("reload");
    promoted.run_sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'bulwark'",
    );
    let checked_at = former.run_sql(LAST_CHECK);
    former.wait_until_true(&format!("SELECT ({LAST_CHECK}) > '{checked_at}'"));
    former.run_pg_ctl("stop");
    promoted.run_pg_ctl("promote");
    promoted.configure("pre_auth_delay = 0");
    promoted.run_pg_ctl("reload");
    promoted.run_sql(NEW_LOAN);
    source.wait_for_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn primary_that_fails_only_its_second_health_query_still_counts() {
    let primary = Server::start_followed();
    let promoted = primary.start_standby();
    promoted.run_pg_ctl("promote");
    // The health query calls this function, which succeeds once in each session.
    primary.run_sql(
        "CREATE FUNCTION public.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN
             IF current_setting('test.has_answered', true) = 'on' THEN RAISE out_of_memory; END IF;
             PERFORM set_config('test.has_answered', 'on', false);
             RETURN pg_catalog.pg_postmaster_start_time();
         END $$;
         ALTER ROLE bulwark SET search_path = public, pg_catalog",
    );
    let connection = build_connection(&[primary.get_directory(), promoted.get_directory()]);
    // The error is AMBIGUOUS, or "two primaries" if the first health check has timed out.
    Source::open(&connection, FOLLOW).wait_until_refused("so either can be out of date");
}

#[test]
fn standby_that_is_promoted_beside_its_primary_is_not_used() {
    let (primary, promoted, _, source) = start_pair();
    promoted.run_pg_ctl("promote");
    primary.run_sql(NEW_LOAN);
    source.wait_until_refused(AMBIGUOUS);
    primary.run_pg_ctl("stop");
    assert_contains(&source.assert_refused("the connection failed"), AMBIGUOUS);
    primary.run_pg_ctl("start");
    source
        .restart(&primary.get_connection(), FOLLOW)
        .assert_balance(APPLICANT, NEW_DEBT);
}

/// The limit in docs/banks/postgresql.md: until the primary answers again, the drill equals a failover.
#[test]
fn primary_that_ran_unreachable_throughout_a_promotion_is_not_ignored() {
    let (primary, promoted, _, source) = start_pair();
    primary.set_agent_access(false);
    promoted.run_pg_ctl("promote");
    source.assert_balance(DEBTOR, DEBT);
    let failover_rows = promoted.run_sql("TABLE loans");
    primary.run_sql(NEW_LOAN);
    assert_eq!(promoted.run_sql("TABLE loans"), failover_rows);
    primary.set_agent_access(true);
    source.wait_until_refused(AMBIGUOUS);
}

#[test]
fn as_of_of_the_booking_system_bounds_a_drill() {
    let (primary, promoted, connection, source) = start_pair();
    primary.run_sql(&store_control("loans"));
    primary.install_change_log(FOLLOW).unwrap();
    promoted
        .wait_until_true("SELECT definition ->> 'control' IS NULL FROM bulwark.change_log_state");
    primary.set_agent_access(false);
    promoted.run_pg_ctl("promote");
    let source = source.restart(&connection, &format!("{FOLLOW}max_age_seconds = 2"));
    source.wait_until_refused("older than max_age_seconds");
}

#[test]
#[should_panic(expected = "KW6: a drill has hidden a loan")]
fn standby_that_is_promoted_while_its_unreachable_primary_books_loans_is_not_used() {
    let (primary, promoted, connection, source) = start_pair();
    primary.set_agent_access(false);
    promoted.run_pg_ctl("promote");
    primary.run_sql(NEW_LOAN);
    // Without that loan this is a failover, after which the agent must answer.
    let source = source.restart(&connection, FOLLOW);
    let balance = wait_until(|| source.read_balance(APPLICANT));
    assert_ne!(balance, 0, "KW6: a drill has hidden a loan");
}

#[test]
fn promoted_standby_is_not_used_while_another_follows_the_unlisted_primary() {
    for has_own_standby in [false, true] {
        let primary = Server::start_followed();
        let [standby, promoted] = [primary.start_standby(), primary.start_standby()];
        let _own_standby = has_own_standby.then(|| promoted.start_standby());
        let source = Source::open(
            &build_connection(&[standby.get_directory(), promoted.get_directory()]),
            FOLLOW,
        );
        source.assert_refused("a standby can lack committed loans");
        promoted.run_pg_ctl("promote");
        // Only the WAL positions, or only the absence of a WAL sender, then show the divergence.
        (if has_own_standby { &primary } else { &promoted })
            .run_sql("CREATE TABLE filler AS SELECT generate_series(1, 50000)");
        primary.run_sql(NEW_LOAN);
        standby.wait_until_true("SELECT count(*) = 4 FROM loans");
        source.assert_refused(UNLISTED);
        source.delete_file(TIMELINES_FILE);
        source.assert_refused("follows another primary");
    }
}

#[test]
fn only_listed_standby_is_not_used_after_its_promotion() {
    let primary = Server::start();
    let standby = primary.start_standby();
    primary.run_sql("UPDATE loans SET id = id");
    let source = standby.open_source(SNAPSHOTS);
    source.assert_balance(DEBTOR, DEBT);
    standby.run_pg_ctl("promote");
    let source = source.restart(&standby.get_connection(), SNAPSHOTS);
    source.assert_refused(UNLISTED);
    source.delete_file(TIMELINES_FILE);
    source.assert_balance(DEBTOR, DEBT);
}

#[test]
fn promoted_standby_is_used_beside_the_other_standbys() {
    let former = Server::start_followed();
    let [disconnected, promoted] = [former.start_standby(), former.start_standby()];
    let follower = promoted.start_standby();
    let connection = build_connection(
        &[&disconnected, &follower, &promoted, &former].map(Server::get_directory),
    );
    let source = Source::open(&connection, FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    former.run_pg_ctl("stop");
    promoted.run_pg_ctl("promote");
    promoted.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn silent_primary_fails_over_to_its_promoted_standby() {
    let (primary, promoted, _, source) = start_pair();
    let _paused = primary.pause();
    source.assert_refused("did not answer");
    promoted.run_pg_ctl("promote");
    promoted.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn connections_follow_an_address_that_has_moved() {
    let former = Server::start_followed();
    let successor = former.start_standby();
    let directory = create_directory();
    let [address, next_address] = ["address", "next"].map(|name| directory.path().join(name));
    std::os::unix::fs::symlink(former.get_directory(), &address).unwrap();
    std::os::unix::fs::symlink(successor.get_directory(), &next_address).unwrap();
    let source = Source::open(&build_connection(&[&address]), FOLLOW);
    source.assert_balance(APPLICANT, 0);
    successor.run_pg_ctl("promote");
    successor.run_sql(NEW_LOAN);
    std::fs::rename(next_address, address).unwrap();
    source.wait_for_balance(APPLICANT, NEW_DEBT);
    former.wait_until_true("SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'bulwark'");
}

#[test]
fn host_that_hangs_during_a_snapshot_is_left_for_the_promoted_one() {
    let primary = Server::start();
    let delay = format!(
        "500 * (current_setting('unix_socket_directories') = '{}')::int",
        primary.get_directory().display()
    );
    primary.run_sql("GRANT pg_read_all_settings TO bulwark");
    primary.run_sql(&derive_control(&format!("loans, pg_sleep({delay})")));
    primary.install_change_log(FOLLOW).unwrap();
    let promoted = primary.start_standby();
    let source = Source::open(
        &build_connection(&[primary.get_directory(), promoted.get_directory()]),
        FOLLOW,
    );
    primary
        .wait_until_true("SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    let _paused = primary.pause();
    source.wait_until_refused("did not answer");
    promoted.run_pg_ctl("promote");
    promoted.run_sql(NEW_LOAN);
    source.assert_balance(APPLICANT, NEW_DEBT);
}

#[test]
fn agent_that_first_starts_without_the_primary_follows_the_promoted_standby() {
    let former = Server::start_followed();
    let promoted = former.start_standby();
    former.run_pg_ctl("stop");
    let source = Source::open(
        &build_connection(&[former.get_directory(), promoted.get_directory()]),
        FOLLOW,
    );
    source.assert_refused("a standby can lack committed loans");
    promoted.run_pg_ctl("promote");
    source.assert_balance(DEBTOR, DEBT);
}
