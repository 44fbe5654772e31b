//! Measures the PostgreSQL source against a server that it starts: the load, the memory, and lookups beside
//! commits, during a periodic snapshot and after a bulk update. Every answer is checked.
//!
//! Usage: `postgresql_rate [LOAN_COUNT [LOOKUPS_PER_SECOND [COMMITS_PER_SECOND [PARTITION_COUNT]]]]`

#![allow(clippy::unwrap_used)]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/postgresql/support/mod.rs"]
mod support;

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use support::*;
use tokio::{task::JoinSet, time::sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PHASE_DURATION: Duration = Duration::from_secs(30);
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(70);
const FIRST_BORROWER: u64 = 400_000_000;
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

fn read_resident_bytes() -> u64 {
    let text = fs::read_to_string("/proc/self/statm").unwrap();
    text.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

/// Returns the CPU time of the agent's backends, and of all backends that have ended.
fn read_database_seconds(server: &Server) -> f64 {
    let read_ticks = |pid: &str, first_field: usize| {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        text.split(' ')
            .skip(first_field)
            .take(2)
            .map(|field| field.parse::<f64>().unwrap())
            .sum::<f64>()
    };
    let pid_file = fs::read_to_string(server.get_directory().join("data/postmaster.pid")).unwrap();
    let backend_ticks: f64 = (server.list_agent_backends().iter())
        .map(|pid| read_ticks(&pid.as_raw_nonzero().to_string(), 13))
        .sum();
    (backend_ticks + read_ticks(pid_file.lines().next().unwrap(), 15)) / CLOCK_TICKS_PER_SECOND
}

/// Offers lookups on a schedule, half of them for ten borrowers. Returns the latencies of the answered ones.
async fn run_lookups(source: &Source, loan_count: u64, rate: u64) -> Vec<Duration> {
    let (started_at, mut tasks, mut latencies) = (Instant::now(), JoinSet::new(), Vec::new());
    for index in 0..rate * PHASE_DURATION.as_secs() {
        let scheduled_at = started_at + Duration::from_secs_f64(index as f64 / rate as f64);
        if scheduled_at > Instant::now() {
            sleep_until(scheduled_at.into()).await;
        }
        let number = rand::random_range(0..if index % 2 == 0 { 10 } else { 2 * loan_count });
        let (inner, id) = (
            source.inner.clone(),
            source.parse_id(&(FIRST_BORROWER + number).to_string()),
        );
        tasks.spawn(async move {
            let balance = inner.get_position(&id).await.ok()?.position.get_amounts()[0];
            assert_eq!(
                balance,
                if number < loan_count {
                    10_000_000 + number
                } else {
                    0
                }
            );
            Some(scheduled_at.elapsed())
        });
        latencies.extend(std::iter::from_fn(|| tasks.try_join_next()).flat_map(Result::unwrap));
    }
    latencies.extend(tasks.join_all().await.into_iter().flatten());
    latencies
}

/// Books, changes and deletes loans in turn, and returns the number of commits.
async fn run_writer(server: &Server, loan_count: u64, rate: u64, is_stopped: &AtomicBool) -> u64 {
    let (client, driver) =
        tokio_postgres::connect(&server.get_owner_connection(), tokio_postgres::NoTls)
            .await
            .unwrap();
    tokio::spawn(driver);
    let (started_at, mut count) = (Instant::now(), 0);
    while !is_stopped.load(Ordering::Relaxed) || count % 3 != 0 {
        sleep_until((started_at + Duration::from_secs_f64(count as f64 / rate as f64)).into())
            .await;
        let statement = match count % 3 {
            0 => format!(
                "INSERT INTO loans VALUES ({}, {}, 700, 7)",
                loan_count + count,
                100_000_000 + count
            ),
            1 => format!(
                "UPDATE loans SET payment = payment + 1 WHERE id = {}",
                rand::random_range(0..loan_count)
            ),
            _ => format!("DELETE FROM loans WHERE id = {}", loan_count + count - 2),
        };
        client.batch_execute(&statement).await.unwrap();
        count += 1;
    }
    count
}

fn main() {
    let mut arguments = std::env::args()
        .skip(1)
        .map(|text| text.parse::<u64>().unwrap());
    let [loan_count, lookup_rate, commit_rate, partition_count] =
        [20_000_000, 50_000, 1000, 0].map(|default| arguments.next().unwrap_or(default));
    let server = Server::start_empty();
    server.configure("shared_buffers = 1GB\nmax_wal_size = 2GB");
    server.run_pg_ctl("restart");
    let partitions = (0..partition_count).map(|index| {
        format!("CREATE TABLE loans_{index} PARTITION OF loans FOR VALUES WITH (MODULUS {partition_count}, REMAINDER {index});")
    });
    server.run_sql(&format!(
        "CREATE TABLE loans (id bigint, borrower text, balance bigint, payment bigint) {}; {}
         INSERT INTO loans SELECT id, {FIRST_BORROWER} + id, 10000000 + id, 120000 FROM (SELECT generate_series(0, {loan_count} - 1)) AS ids (id);
         ALTER TABLE loans ADD PRIMARY KEY (id); {} {}",
        if partition_count > 0 { "PARTITION BY HASH (id)" } else { "" },
        String::from_iter(partitions),
        define_view("loans"),
        derive_control("loans")
    ));
    server.run_sql("VACUUM ANALYZE");
    println!(
        "PostgreSQL {}, {loan_count} loans",
        server.run_sql("SHOW server_version")
    );

    let settings = format!(
        "{FOLLOW}snapshot_interval_seconds = {}\nmax_row_count = {}",
        SNAPSHOT_INTERVAL.as_secs(),
        2 * loan_count
    );
    server.install_change_log(&settings).unwrap();
    let (started_at, idle_bytes) = (Instant::now(), read_resident_bytes());
    let source = server.open_source(&settings);
    source.assert_balance(APPLICANT, 0);
    println!("load: {:.1?}", started_at.elapsed());

    let run_phase = |name: &str| {
        let (is_stopped, database_seconds) =
            (AtomicBool::new(false), read_database_seconds(&server));
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                build_runtime().block_on(run_writer(&server, loan_count, commit_rate, &is_stopped))
            });
            let mut latencies =
                source
                    .runtime
                    .block_on(run_lookups(&source, loan_count, lookup_rate));
            let database_cores =
                (read_database_seconds(&server) - database_seconds) / PHASE_DURATION.as_secs_f64();
            is_stopped.store(true, Ordering::Relaxed);
            latencies.sort_unstable();
            let [median, p99, max] =
                [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
            println!(
                "{name}: {lookup_rate} lookups/s, {} failed, p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}; {} commits/s; {database_cores:.2} database cores",
                lookup_rate * PHASE_DURATION.as_secs() - latencies.len() as u64,
                writer.join().unwrap() / PHASE_DURATION.as_secs()
            );
        });
        println!(
            "resident memory: {:.1} bytes for each loan",
            (read_resident_bytes() - idle_bytes) as f64 / loan_count as f64
        );
    };
    run_phase("between snapshots");
    std::thread::sleep(
        SNAPSHOT_INTERVAL.saturating_sub(started_at.elapsed() + Duration::from_secs(1)),
    );
    run_phase("with a periodic snapshot");

    let started_at = Instant::now();
    server.run_sql("UPDATE loans SET balance = balance + 1");
    let (update_duration, committed_at) = (started_at.elapsed(), Instant::now());
    source.assert_balance(&FIRST_BORROWER.to_string(), 10_000_001);
    println!(
        "update of every loan: {update_duration:.1?}, then missing for {:.1?}",
        committed_at.elapsed()
    );
}
