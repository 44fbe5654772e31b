//! Measures one ledger shard alone: five `bulwark node` processes, with TLS and fsync, under 60
//! synthetic banks and 20 synthetic groups. Every check asks all banks, and has a real Ed25519
//! signature, which the leader verifies. The `bulwark` binary is taken from `PATH`.

#[path = "../../tests/shard/support/banks.rs"]
mod banks;
mod groups;
mod load;
mod measure;
mod nodes;
mod prefill;
#[path = "../../tests/shard/support/signer.rs"]
mod signer;

use std::{
    cell::Cell,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use bulwark_deploy::{ClusterOptions, LocalCluster};
use bulwark_node::{ConfigFile, load_records};
use bulwark_types::REPLICA_COUNT;
use clap::Parser;

use crate::{
    groups::GROUP_COUNT,
    load::{BANK_COUNT, Load, Phase},
    measure::{list_replicas, measure_operations, print_idle_cost, print_memory},
    nodes::wait_for_task_error,
};

const REBUILD_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Parser)]
struct Arguments {
    /// Jobs in each timed phase.
    #[arg(long, default_value_t = 100_000)]
    job_count: u64,
    /// Offered jobs per second. Without it, the load is closed loop.
    #[arg(long)]
    rate: Option<f64>,
    /// The most jobs between submission and callback.
    #[arg(long, default_value_t = 1024)]
    concurrency: usize,
    /// Terminal jobs that the shard has at the start.
    #[arg(long, default_value_t = 0)]
    retained: u64,
    /// Keeps the store of `--retained` jobs for later runs. It must be on the file system of `TMPDIR`.
    #[arg(long)]
    history_directory: Option<PathBuf>,
    /// Also measures long polls, status reads, statements, a callback backlog and a restart.
    #[arg(long)]
    all: bool,
    /// Also restarts a follower, and then rebuilds it from an empty directory, at this many jobs per second.
    #[arg(long)]
    rebuild_rate: Option<f64>,
}

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<()> {
    tokio::select! {
        result = run_benchmark(Arguments::parse()) => result,
        error = wait_for_task_error() => bail!("a bank or a group has failed: {error:#}"),
    }
}

async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions {
        group_count: GROUP_COUNT,
        bank_count: BANK_COUNT,
        ..ClusterOptions::default()
    };
    let cluster = LocalCluster::create(directory.path(), &options)?;
    let processes = list_replicas().map(|node| Ok(cluster.get_process(node)?.data_directory));
    let data_directories = processes.collect::<Result<Vec<_>>>()?;
    let history_directory = (arguments.history_directory.as_deref()).unwrap_or(directory.path());
    let config_file = ConfigFile::load(&cluster.get_manifest().processes[0].config_file)?;
    let cluster_id = load_records(&config_file.config)?.get_record().cluster_id;
    let start = Instant::now();
    prefill::prefill_shard(
        &data_directories,
        cluster_id,
        history_directory,
        arguments.retained,
    )
    .await?;
    println!("prefill: {:.1?}", start.elapsed());
    start_replicas(&cluster).await?;
    let load = Load::start(&cluster, arguments.retained).await?;
    let phase = Phase {
        job_count: arguments.job_count,
        rate: arguments.rate,
        concurrency: arguments.concurrency,
        uses_long_poll: false,
    };
    load.run_jobs(Phase {
        job_count: 2000,
        rate: None,
        ..phase
    })
    .await?;
    for _ in 0..3 {
        measure_operations(&cluster, "life cycle", load.run_jobs(phase)).await?;
    }
    println!("Raft term: {}", load.get_term());
    print_memory(&cluster)?;
    print_idle_cost(&cluster).await?;
    if let Some(rate) = arguments.rebuild_rate {
        measure_follower_return(&cluster, &load, rate, false).await?;
        measure_follower_return(&cluster, &load, rate, true).await?;
        print_memory(&cluster)?;
    }
    if arguments.all {
        measure_other_operations(&cluster, &load, phase).await?;
    }
    load.check_accounts().await?;
    ensure!(
        cluster.reap_exited_processes().is_empty(),
        "a replica exited"
    );
    Ok(())
}

/// Kills a follower, and runs jobs at `rate` until it is ready again. A job that expires is an error.
async fn measure_follower_return(
    cluster: &LocalCluster,
    load: &Arc<Load>,
    rate: f64,
    has_lost_disk: bool,
) -> Result<()> {
    let follower = list_replicas().nth((load.get_leader_index() + 1) % REPLICA_COUNT);
    let follower = follower.expect("the index is below REPLICA_COUNT");
    cluster.kill_process(follower)?;
    if has_lost_disk {
        fs::remove_dir_all(cluster.get_process(follower)?.data_directory)?;
    }
    let name = if has_lost_disk { "rebuild" } else { "restart" };
    let (start, is_ready) = (Instant::now(), Cell::new(false));
    cluster.spawn_process(follower)?;
    let wait_until_ready = async {
        (cluster.wait_until_process_ready(follower, REBUILD_TIMEOUT)).await?;
        println!("{name} of a follower: {:.2?}", start.elapsed());
        is_ready.set(true);
        Ok(())
    };
    // Five seconds of jobs, which may all be in flight during the last three.
    let phase = Phase {
        job_count: 5 * rate as u64,
        rate: Some(rate),
        concurrency: 3 * rate as usize,
        uses_long_poll: false,
    };
    let run_jobs = async {
        let mut latencies = Vec::new();
        while !is_ready.get() {
            latencies.extend(load.run_jobs(phase).await?);
        }
        Ok(latencies)
    };
    let measurement = measure_operations(cluster, "life cycle meanwhile", run_jobs);
    tokio::try_join!(wait_until_ready, measurement).map(drop)
}

async fn measure_other_operations(
    cluster: &LocalCluster,
    load: &Arc<Load>,
    phase: Phase,
) -> Result<()> {
    let polling = Phase {
        uses_long_poll: true,
        ..phase
    };
    measure_operations(
        cluster,
        "life cycle with a long poll",
        load.run_jobs(polling),
    )
    .await?;
    for (name, is_saved) in [
        ("read of a terminal job", true),
        ("read of an absent job", false),
    ] {
        for (concurrency, read_count) in [(1, 1000), (phase.concurrency, phase.job_count)] {
            let name = format!("{name}, {concurrency} at once");
            measure_operations(
                cluster,
                &name,
                load.read_jobs(read_count, concurrency, is_saved),
            )
            .await?;
        }
    }
    measure_operations(cluster, "statement of 30 days", load.read_statements()).await?;
    load.build_backlog(phase).await?;
    measure_operations(
        cluster,
        "callback of one bank's backlog",
        load.drain_backlog(),
    )
    .await?;
    for _ in 0..3 {
        list_replicas().try_for_each(|node| cluster.kill_process(node))?;
        let start = Instant::now();
        start_replicas(cluster).await?;
        println!(
            "restart of all replicas after SIGKILL: {:.2?}",
            start.elapsed()
        );
    }
    Ok(())
}

async fn start_replicas(cluster: &LocalCluster) -> Result<()> {
    list_replicas().try_for_each(|node| cluster.spawn_process(node).map(drop))?;
    for node in list_replicas() {
        cluster
            .wait_until_process_ready(node, Duration::from_secs(120))
            .await?;
    }
    Ok(())
}
