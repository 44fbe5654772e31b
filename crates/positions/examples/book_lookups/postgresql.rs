//! The benchmark of a PostgreSQL relation, on a server that it starts, while other loans are booked.

#[allow(dead_code, clippy::unwrap_used, reason = "it belongs to the tests")]
#[path = "../../tests/postgresql/support/mod.rs"]
mod support;

use std::{
    fmt::Write,
    fs,
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use futures::SinkExt;
use tokio::time::sleep_until;
use tokio_postgres::{Client, NoTls};

use self::support::{Server, build_runtime};
use crate::{
    measurement::{describe_memory, measure_lookups, read_memory_bytes},
    workload::{Workload, compute_amounts, format_borrower_id, list_holders},
};

const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
/// Longer than a snapshot.
const SNAPSHOT_RUN_SECONDS: u64 = 30;
/// The backend of a snapshot has ended after this time.
const SETTLING_SECONDS: u64 = 3;
const VIEWS: &str = "
    CREATE VIEW bulwark_loans AS SELECT id AS loan_id, borrower AS borrower_id, co_borrower, balance AS balance_cents,
        variable AS variable_rate_balance_cents, payment AS monthly_payment_cents FROM loans;
    CREATE VIEW bulwark_control AS SELECT id AS loan_id, now() AS as_of, 1 AS row_count, balance AS balance_cents,
        variable AS variable_rate_balance_cents, payment AS monthly_payment_cents FROM loans";

#[derive(Clone, Copy, clap::Args)]
pub struct Options {
    /// Transactions per second, each of which inserts, updates or deletes one loan.
    #[arg(long, default_value_t = 1000)]
    commit_rate: u32,
    /// Hash partitions of the table.
    #[arg(long, default_value_t = 0)]
    partition_count: u32,
    /// Ends with an update of every loan, which takes minutes.
    #[arg(long)]
    bulk_update: bool,
}

async fn open_client(connection: &str) -> Result<Client> {
    let (client, driver) = tokio_postgres::connect(connection, NoTls).await?;
    tokio::spawn(driver);
    Ok(client)
}

async fn create_book(server: &Server, workload: Workload, partition_count: u32) -> Result<()> {
    let mut schema = String::from(
        "CREATE TABLE loans (id text, borrower text, co_borrower text, balance bigint, variable bigint, payment bigint, revision int)",
    );
    if partition_count > 0 {
        schema += " PARTITION BY HASH (id)";
    }
    for index in 0..partition_count {
        write!(
            schema,
            "; CREATE TABLE loans_{index} PARTITION OF loans FOR VALUES WITH (MODULUS {partition_count}, REMAINDER {index})"
        )?;
    }
    server.run_sql(&format!("{schema}; {VIEWS}"));
    let client = open_client(&server.get_owner_connection()).await?;
    let mut sink = pin!(client.copy_in("COPY loans FROM STDIN (FORMAT csv)").await?);
    for loan in 0..workload.loan_count {
        let [first, second] =
            list_holders(loan).map(|holder| holder.map(format_borrower_id).unwrap_or_default());
        let [balance, variable, payment] = compute_amounts(loan, 0);
        sink.feed(Bytes::from(format!(
            "LN-{loan:010},{first},{second},{balance},{variable},{payment},0\n"
        )))
        .await?;
    }
    sink.finish().await?;
    server.run_sql("ALTER TABLE loans ADD PRIMARY KEY (id)");
    server.run_sql("VACUUM ANALYZE");
    Ok(())
}

/// Changes no position that a lookup asks for. `tests/postgresql/load.rs` looks up changed ones.
async fn run_writer(
    connection: String,
    workload: Workload,
    commit_rate: u32,
    seconds: u64,
) -> Result<f64> {
    let (client, start) = (open_client(&connection).await?, Instant::now());
    let commit_count = commit_rate * seconds as u32 / 3 * 3;
    for index in 0..commit_count {
        sleep_until((start + Duration::from_secs(1) * index / commit_rate).into()).await;
        let (new, existing) = (
            workload.loan_count + u64::from(index / 3),
            rand::random_range(..workload.loan_count),
        );
        let statement = match index % 3 {
            0 => format!(
                "INSERT INTO loans VALUES ('LN-{new:010}', '{}', NULL, 700, 0, 7)",
                format_borrower_id(new)
            ),
            1 => format!("UPDATE loans SET revision = revision + 1 WHERE id = 'LN-{existing:010}'"),
            _ => format!("DELETE FROM loans WHERE id = 'LN-{new:010}'"),
        };
        client.batch_execute(&statement).await?;
    }
    Ok(f64::from(commit_count) / start.elapsed().as_secs_f64())
}

/// Returns the CPU time of the backend that reads the changes.
fn read_database_seconds(server: &Server) -> Result<f64> {
    let pid = server.run_sql("SELECT pid FROM pg_stat_activity WHERE usename = 'bulwark' AND query ~ 'read_changes' ORDER BY backend_start LIMIT 1");
    let status = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let ticks = status.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / CLOCK_TICKS_PER_SECOND)
}

pub fn run_benchmark(workload: Workload, options: Options) -> Result<()> {
    let (server, writer_runtime) = (Server::start_empty(), build_runtime());
    server.configure("shared_buffers = 1GB\nmax_wal_size = 2GB");
    server.run_pg_ctl("restart");
    println!("PostgreSQL {}", server.run_sql("SHOW server_version"));
    writer_runtime.block_on(create_book(&server, workload, options.partition_count))?;
    let interval_seconds = SNAPSHOT_RUN_SECONDS + workload.seconds;
    let settings = format!(
        "co_borrower_columns = ['co_borrower']\nsnapshot_interval_seconds = {interval_seconds}\nmax_row_count = {}",
        2 * workload.loan_count
    );
    server
        .install_change_log(&settings)
        .map_err(anyhow::Error::msg)?;

    let (idle_bytes, start) = (read_memory_bytes("VmRSS")?, Instant::now());
    let source = server.open_source(&settings);
    let wait_for_generation = |generation| {
        let lookup = support::wait_until(|| source.look_up(&format_borrower_id(0)));
        assert_eq!(
            lookup.positions[0].get_amounts(),
            workload.compute_position(0, generation)
        );
    };
    wait_for_generation(0);
    println!("load: {:.2?}", start.elapsed());

    let run_lookups = |name: &str, seconds: u64| {
        let get_position = |id| {
            let source = source.inner.clone();
            async move {
                let request = bulwark_positions::LookupRequest {
                    applicants: &[&[&id]],
                    funded_loans: &[],
                };
                Ok(source.read_book(request).await?.positions.remove(0))
            }
        };
        let writer = writer_runtime.spawn(run_writer(
            server.get_owner_connection(),
            workload,
            options.commit_rate,
            seconds,
        ));
        let database_seconds = read_database_seconds(&server)?;
        let lookups = measure_lookups(
            workload,
            get_position,
            || 0..=0,
            |elapsed| elapsed.as_secs() >= seconds,
        );
        let report = source.runtime.block_on(lookups)?;
        let core_count = (read_database_seconds(&server)? - database_seconds) / seconds as f64;
        println!(
            "{name}: {report}; {:.0} commits/s; reads take {core_count:.2} database cores",
            writer_runtime.block_on(writer)??
        );
        println!("memory: {}", describe_memory(workload, idle_bytes)?);
        anyhow::Ok(())
    };
    std::thread::sleep(Duration::from_secs(SETTLING_SECONDS));
    run_lookups("steady", workload.seconds)?;
    std::thread::sleep(Duration::from_secs(interval_seconds - 1).saturating_sub(start.elapsed()));
    run_lookups("with a snapshot", SNAPSHOT_RUN_SECONDS)?;

    if options.bulk_update {
        server.run_sql("UPDATE loans SET payment = payment + 1");
        let start = Instant::now();
        wait_for_generation(1);
        println!("missing after a bulk update: {:.2?}", start.elapsed());
    }
    Ok(())
}
