//! Prepares a run on a new local cluster, or on a running one.

use std::{
    collections::BTreeSet,
    fs::File,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bulwark_deploy::{ClusterManifest, ClusterOptions, Launcher, LocalCluster};
use bulwark_types::{
    ids::{BankId, NodeId},
    time::Timestamp,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::net::{TcpListener, TcpSocket};

use crate::{
    arguments::BenchArguments,
    faults::{
        Injector,
        schedule::{Fault, generate_pauses, read_schedule},
    },
    input::RunInput,
    load::format_callback_url,
    report::RunPart,
    run::Run,
    usage::UsageMonitor,
};

const READY_TIMEOUT: Duration = Duration::from_secs(180);
const LISTEN_BACKLOG: u32 = 4096;

fn bind_webhook_port(port: u16) -> Result<TcpListener> {
    let bind_socket = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port)))?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind_socket().with_context(|| format!("cannot listen for callbacks on port {port}"))
}

fn build_faults(
    arguments: &BenchArguments,
    manifest: &ClusterManifest,
    seed: u64,
    duration_seconds: f64,
) -> Result<Vec<Fault>> {
    let nodes = BTreeSet::from_iter(manifest.processes.iter().map(|process| process.name));
    let mut faults = match &arguments.faults {
        Some(path) => read_schedule(path, &nodes)?,
        None => Vec::new(),
    };
    if let Some(plan) = arguments.pauses.build_plan(duration_seconds) {
        let targets = Vec::from_iter(nodes.into_iter().filter(|node| match node {
            NodeId::Worker(_) => true,
            NodeId::Agent(_) => arguments.pauses.pause_agents,
            NodeId::Ledger(_) | NodeId::Archive(_) => false,
        }));
        faults.extend(generate_pauses(
            &plan,
            &targets,
            &mut ChaCha8Rng::seed_from_u64(!seed),
        ));
        faults.sort_by(|left, right| left.at_ms.total_cmp(&right.at_ms));
    }
    Ok(faults)
}

/// Starts a cluster in `directory`, runs the benchmark on it, and kills it.
pub(crate) async fn run_on_new_cluster(
    arguments: &BenchArguments,
    directory: &Path,
    history_file: Option<File>,
) -> Result<RunPart> {
    // 32 bits survive every JSON reader.
    let seed = arguments
        .seed
        .unwrap_or_else(|| rand::random::<u32>().into());
    let input = RunInput::load(arguments, arguments.banks, seed, 0)?;
    let positions_directory = directory.join("positions");
    input
        .books
        .write_files(&positions_directory, arguments.banks)?;
    let webhook_listener = bind_webhook_port(0)?;
    let webhook_port = webhook_listener.local_addr()?.port();
    let banks = (0..arguments.banks).map(BankId);
    let options = ClusterOptions {
        group_count: arguments.groups,
        shard_count: arguments.shards,
        has_archives: arguments.archives,
        bank_count: arguments.banks,
        agents_per_bank: arguments.agents_per_bank,
        positions_directory: Some(positions_directory),
        callback_urls: banks
            .map(|bank| (bank, format_callback_url(webhook_port, bank)))
            .collect(),
        policy_file: arguments.policy_file.clone(),
        max_query_count: Some(u32::MAX),
        ..ClusterOptions::default()
    };
    let cluster = Arc::new(LocalCluster::create(&directory.join("cluster"), &options)?);
    let manifest = cluster.get_manifest();
    let faults = build_faults(arguments, &manifest, seed, input.duration_seconds)?;
    let (job_count, fault_count, process_count) =
        (input.entries.len(), faults.len(), manifest.processes.len());
    eprintln!(
        "seed {seed}: {job_count} jobs, {fault_count} faults; starting {process_count} processes"
    );

    let mut launcher = Launcher::new(std::env::current_exe()?);
    let injector = Injector::new(cluster.clone(), faults, webhook_port, &mut launcher)?;
    cluster.start(launcher, READY_TIMEOUT).await?;
    injector.take_backups().await?;
    cluster.wait_until_ready(READY_TIMEOUT).await?;
    let run = Run {
        banks: manifest.banks.clone(),
        usage: UsageMonitor::new(&manifest.processes, Some(cluster))?,
        manifest,
        input,
        seed,
        start_time: None,
        read_percent: arguments.read_percent,
        uses_issued_keys: arguments.issued_keys,
        webhook_listener,
        injector: Some(injector),
        history_file,
    };
    run.execute().await
}

/// Runs this machine's share of the benchmark on the cluster that `manifest_path` describes.
pub(crate) async fn run_on_running_cluster(
    arguments: &BenchArguments,
    manifest_path: &Path,
    history_file: Option<File>,
) -> Result<RunPart> {
    let remote = &arguments.remote;
    let manifest = ClusterManifest::load(manifest_path)?;
    let banks = Vec::from_iter(
        manifest
            .banks
            .iter()
            .filter(|bank| remote.is_submitter(bank.id))
            .cloned(),
    );
    ensure!(
        !banks.is_empty(),
        "--submitters selects no bank of {}",
        manifest_path.display()
    );
    ensure!(
        arguments.seed.is_some() || arguments.trace.is_some(),
        "--cluster needs the --seed with which `bench positions` wrote the banks' books"
    );
    let seed = arguments.seed.unwrap_or_default();
    // Every run gets new arrivals and applications, over the same books.
    let trace_index = remote.start_at.unwrap_or_else(rand::random);
    let input = RunInput::load(
        arguments,
        manifest.banks.len().try_into()?,
        seed,
        trace_index.into(),
    )?;
    eprintln!(
        "seed {seed}: {} jobs of {} banks",
        input.entries.len(),
        banks.len()
    );
    // One load machine samples all processes: the one with the last, least busy bank.
    let is_sampler = banks.last().map(|bank| bank.id) == manifest.banks.last().map(|bank| bank.id);
    let run = Run {
        usage: UsageMonitor::new(if is_sampler { &manifest.processes } else { &[] }, None)?,
        manifest,
        banks,
        input,
        seed,
        start_time: remote
            .start_at
            .map(|seconds| Timestamp(u64::from(seconds) * 1000)),
        read_percent: arguments.read_percent,
        uses_issued_keys: arguments.issued_keys,
        webhook_listener: bind_webhook_port(
            remote
                .webhook_port
                .context("--cluster needs --webhook-port")?,
        )?,
        injector: None,
        history_file,
    };
    run.execute().await
}
