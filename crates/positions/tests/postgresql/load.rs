//! Writers look up each of their commits at once, through reloads, crashes and failovers. None may be missed.
//!
//! `BULWARK_POSTGRESQL_CHECK_COUNT` sets the least number of such lookups, and the number of other loans.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_postgres::{Client, NoTls};

use crate::support::*;

const WRITER_COUNT: u64 = 8;
const LOANS_PER_WRITER: usize = 16;
const SETTINGS: &str = "snapshot_interval_seconds = 1";
const TABLE: &str = "
    CREATE TABLE loans (id bigint PRIMARY KEY, borrower text, balance bigint, payment numeric) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF loans FOR VALUES FROM (0) TO (1000); CREATE TABLE high PARTITION OF loans DEFAULT;";
const SAVE: &str =
    "CREATE TEMP TABLE saved AS TABLE loans; UPDATE saved SET balance = balance + 1 WHERE id = 3;";
const INCREMENT: &str = "UPDATE low SET balance = balance + 1 WHERE id = 3;";

struct Workload {
    source: Source,
    /// Leads to whichever server is the primary.
    writer_connection: String,
    check_count: AtomicUsize,
    /// The lookups that got an error before their answer.
    retried_count: AtomicUsize,
    is_stopped: AtomicBool,
}

/// Stops the workload when its thread ends, also by a panic.
struct StopGuard<'a>(&'a Workload);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, SeqCst);
    }
}

impl Workload {
    /// Repeats the idempotent `statements` until their commit is confirmed.
    fn commit(&self, client: &mut Option<Client>, statements: &str) {
        let mut run_statements = async || {
            let current = match client.take() {
                Some(current) => current,
                None => {
                    let (current, driver) =
                        tokio_postgres::connect(&self.writer_connection, NoTls).await?;
                    tokio::spawn(driver);
                    current
                }
            };
            current
                .batch_execute(statements)
                .await
                .map(|()| *client = Some(current))
        };
        wait_until(|| {
            self.source
                .runtime
                .block_on(run_statements())
                .map_err(|error| format!("{error:?}"))
        });
    }

    /// Books, changes, moves and deletes the loans of two borrowers.
    fn run_writer(&self, writer_index: u64) {
        let _guard = StopGuard(self);
        let (mut random, mut client) = (ChaCha8Rng::seed_from_u64(writer_index), None);
        let mut loans = [(400_000_000 + 2 * writer_index, 0); LOANS_PER_WRITER];
        while !self.is_stopped.load(SeqCst) {
            let index = random.random_range(0..LOANS_PER_WRITER);
            let id = 100 + writer_index as usize * LOANS_PER_WRITER + index;
            let (borrower, balance) = &mut loans[index];
            let mut statements = if *balance > 0 && random.random_ratio(1, 3) {
                *balance = 0;
                format!("DELETE FROM loans WHERE id = {id};")
            } else {
                (*borrower, *balance) = (
                    *borrower ^ random.random_range(0..2),
                    random.random_range(1..1_000_000),
                );
                format!(
                    "INSERT INTO loans VALUES ({id}, {borrower}, {balance}, 1) ON CONFLICT (id) DO UPDATE SET borrower = {borrower}, balance = {balance};"
                )
            };
            // Such a transaction commits after later ones.
            if random.random_ratio(1, 10) {
                statements += "SELECT pg_sleep(0.02)";
            }
            self.commit(&mut client, &statements);
            let borrower = *borrower;
            let expected = loans
                .iter()
                .filter(|loan| loan.0 == borrower)
                .map(|loan| loan.1)
                .sum();
            match self.source.read_balance(&borrower.to_string()) {
                Ok(balance) => assert_eq!(balance, expected, "{statements}"),
                Err(_) => {
                    self.retried_count.fetch_add(1, SeqCst);
                    self.source.assert_balance(&borrower.to_string(), expected);
                }
            }
            self.check_count.fetch_add(1, SeqCst);
        }
    }

    fn wait_for_checks(&self, count: usize) {
        let expected = self.check_count.load(SeqCst) + count;
        while self.check_count.load(SeqCst) < expected {
            assert!(!self.is_stopped.load(SeqCst), "a writer has failed");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// Each adds one cent to the loan 3.
fn list_reloads() -> Vec<String> {
    let views = define_view("loans") + &derive_control("loans");
    let reloads = [
        format!("{SAVE} DELETE FROM loans; INSERT INTO loans TABLE saved"),
        format!("{SAVE} TRUNCATE loans; INSERT INTO loans TABLE saved"),
        format!("{SAVE} TRUNCATE low; INSERT INTO low SELECT * FROM saved WHERE id < 1000"),
        format!(
            "{SAVE} ALTER TABLE loans RENAME TO former; ALTER TABLE low RENAME TO former_low; ALTER TABLE high RENAME TO former_high;
             {TABLE} INSERT INTO loans TABLE saved; {views} DROP TABLE former; CALL bulwark.install_triggers()"
        ),
        format!("ALTER TABLE loans DETACH PARTITION low; {INCREMENT} ALTER TABLE loans ATTACH PARTITION low FOR VALUES FROM (0) TO (1000)"),
        format!("ALTER TABLE low DISABLE TRIGGER ALL; {INCREMENT} CALL bulwark.install_triggers()"),
    ];
    let updates = ["true", "id % 5 = 0"].map(|condition| {
        format!("UPDATE high SET payment = payment + 1 WHERE {condition}; {INCREMENT}")
    });
    (updates
        .into_iter()
        .chain(reloads.map(|reload| format!("LOCK bulwark_loans, bulwark_control; {reload}"))))
    .collect()
}

fn run_load_test(is_pooled: bool) {
    let min_check_count =
        std::env::var("BULWARK_POSTGRESQL_CHECK_COUNT").map_or(1000, |text| text.parse().unwrap());
    let first = Server::start();
    first.run_sql(&format!(
        "ALTER TABLE loans RENAME TO original; {TABLE} INSERT INTO loans TABLE original;
         INSERT INTO loans SELECT id, 500000000 + id, 1, 1 FROM generate_series(1000, 1000 + {min_check_count}) AS id; {} {}",
        define_view("loans"),
        derive_control("loans")
    ));
    first.install_change_log(SETTINGS).unwrap();
    let second = first.start_standby();
    let mut servers = [&first, &second];
    for server in servers {
        server.configure("synchronous_standby_names = '*'\nwal_retrieve_retry_interval = 100");
        server.run_pg_ctl("reload");
    }
    first.wait_until_true("SELECT sync_state = 'sync' FROM pg_stat_replication");
    let poolers = is_pooled.then(|| servers.map(Pooler::start));
    let directories = servers.map(Server::get_directory);
    let agent_directories = poolers.as_ref().map_or(directories, |poolers| {
        poolers.each_ref().map(Pooler::get_directory)
    });
    let workload = &Workload {
        source: Source::open(&build_connection(&agent_directories), SETTINGS),
        writer_connection: build_connection(&directories)
            + " user=owner target_session_attrs=read-write",
        check_count: 0.into(),
        retried_count: 0.into(),
        is_stopped: false.into(),
    };
    let (started_at, mut fault_count) = (Instant::now(), 0);
    std::thread::scope(|scope| {
        let _guard = StopGuard(workload);
        for writer_index in 0..WRITER_COUNT {
            scope.spawn(move || workload.run_writer(writer_index));
        }
        let mut commit_and_check = |primary: &Server, statements: &str| {
            // A deadlock with a snapshot can abort the transaction.
            wait_until(|| primary.try_sql(statements));
            fault_count += 1;
            workload.source.assert_balance(CUSTOMER, 500 + fault_count);
            workload.wait_for_checks((min_check_count / 100).max(85));
        };
        while workload.check_count.load(SeqCst) < min_check_count {
            let [primary, standby] = servers;
            list_reloads()
                .iter()
                .for_each(|reload| commit_and_check(primary, reload));
            wait_until(|| primary.try_sql("VACUUM FULL loans"));
            commit_and_check(primary, INCREMENT);
            primary.crash_child_process();
            commit_and_check(primary, INCREMENT);
            primary.run_pg_ctl("restart --mode=immediate");
            commit_and_check(primary, INCREMENT);
            primary.run_pg_ctl("stop --mode=immediate");
            standby.run_pg_ctl("promote");
            primary.rebuild_as_standby(standby);
            commit_and_check(standby, INCREMENT);
            servers.reverse();
        }
    });
    println!(
        "PostgreSQL {}, is_pooled = {is_pooled}: {:?} lookups missed no commit, {:?} of them after an error; {fault_count} faults in {:.0?}",
        first.run_sql("SHOW server_version"),
        workload.check_count,
        workload.retried_count,
        started_at.elapsed()
    );
}

#[test]
fn no_commit_is_missed_on_direct_connections() {
    run_load_test(false);
}

#[test]
fn no_commit_is_missed_behind_pgbouncer() {
    run_load_test(true);
}
