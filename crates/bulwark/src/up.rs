//! `bulwark up`: a cluster on this machine.

use std::{
    io::{Write, stderr},
    path::PathBuf,
};

use anyhow::ensure;
use bulwark_deploy::{
    AUTHORITY_DIRECTORY, Authority, ClusterOptions, DeployError, LocalCluster, MANIFEST_FILE, Plan,
    files,
};
use bulwark_node::ConfigFile;
use bulwark_types::policy::{Policy, PolicySet};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};

use crate::{agent_client::AgentClient, dashboard, runtime};

#[derive(clap::Args)]
pub struct UpArguments {
    /// Creates the cluster here on first use, and restarts it with its data afterwards.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Groups of five workers [default: 2].
    #[arg(long, value_name = "N")]
    groups: Option<u16>,
    /// Ledger shards of five replicas [default: one for every 20 groups].
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Gives each shard of a new cluster an archive.
    #[arg(long)]
    archives: bool,
    /// Banks, named bank-00, bank-01 and so on [default: 10].
    #[arg(long, value_name = "N")]
    banks: Option<u16>,
    /// Agents of each bank, all active [default: 1].
    #[arg(long, value_name = "N")]
    agents_per_bank: Option<u8>,
    /// Holds one bank-NN.csv for each bank that has positions.
    #[arg(long, value_name = "DIR")]
    positions: Option<PathBuf>,
    /// Receives every bank's callbacks. {bank} stands for the bank's ID.
    #[arg(long, value_name = "URL")]
    callback_url: Option<String>,
    /// Checks that one bank may run on one borrower in 30 days [default: 3].
    #[arg(long, value_name = "N")]
    query_budget: Option<u32>,
    /// Applies this file's [settings] as a deployment does [default: any ID and any contributors].
    #[arg(long, value_name = "PLAN.toml")]
    settings: Option<PathBuf>,
    /// Gives every process this further policy. Can be repeated.
    #[arg(long, value_name = "POLICY.json")]
    approve_policy: Vec<PathBuf>,
}

pub async fn run_cluster(arguments: UpArguments) -> anyhow::Result<()> {
    let termination = runtime::listen_for_termination()?;
    let policies = (arguments
        .approve_policy
        .iter()
        .map(|path| Policy::load(path)))
    .collect::<Result<Vec<_>, _>>()?;
    let cluster = open_cluster(&arguments).await?;
    policies
        .iter()
        .try_for_each(|policy| approve_policy(&cluster, policy))?;
    let result = tokio::select! {
        result = supervise_cluster(&cluster) => result,
        () = termination => Ok(()),
    };
    cluster.stop().await;
    result
}

/// Writes `policy` to the directory of each process, unless it contradicts a file there.
fn approve_policy(cluster: &LocalCluster, policy: &Policy) -> anyhow::Result<()> {
    for process in cluster.get_manifest().processes {
        let config_file = cluster
            .get_process_directory(process.name)
            .get_config_file();
        let directory = ConfigFile::load(&config_file)?.config.policy_directory;
        PolicySet::load(&directory)?.insert(policy.clone())?;
        let path = directory.join(format!("{}-v{}.json", policy.name, policy.version));
        files::write_json(&path, &policy.build_file(), files::Access::Public)?;
    }
    Ok(())
}

async fn open_cluster(arguments: &UpArguments) -> anyhow::Result<LocalCluster> {
    let plan = arguments
        .settings
        .as_deref()
        .map(Plan::load_for_new_cluster);
    let settings = plan.transpose()?.map(|plan| plan.settings);
    if !arguments.directory.join(MANIFEST_FILE).exists() {
        let mut options = build_options(arguments, ClusterOptions::default());
        options.settings = settings.unwrap_or(options.settings);
        return Ok(LocalCluster::create(&arguments.directory, &options)?);
    }
    let authority_directory = arguments.directory.join(AUTHORITY_DIRECTORY);
    let authority = Authority::open(&authority_directory)?;
    authority.lock_directory()?;
    if !authority.bundle.has_record() {
        let adopt = move || crate::adopt::adopt_cluster(&authority_directory, Vec::new());
        tokio::task::spawn_blocking(adopt).await??;
    }
    let cluster = LocalCluster::open(&arguments.directory)?;
    let topology = cluster.get_topology();
    for (option, requested_count, count) in [
        ("--groups", arguments.groups, topology.groups.len()),
        ("--shards", arguments.shards, topology.shards.len()),
        ("--banks", arguments.banks, topology.banks.len()),
        (
            "--agents-per-bank",
            arguments.agents_per_bank.map(u16::from),
            topology.list_agents().count() / topology.banks.len(),
        ),
    ] {
        ensure!(
            requested_count.is_none_or(|requested_count| usize::from(requested_count) == count),
            "the cluster in {} has {option} {count}; omit the option or use another directory",
            arguments.directory.display()
        );
    }
    ensure!(
        !(arguments.archives && topology.archives.is_empty()),
        "the cluster in {} has no archives; omit the option or use another directory",
        arguments.directory.display()
    );
    ensure!(
        settings.is_none_or(|settings| settings == topology.settings),
        "the cluster in {} has other --settings; omit the option or use another directory",
        arguments.directory.display()
    );
    let current_options = ClusterOptions {
        group_count: topology.groups.len() as u16,
        // A bank that has left keeps its number.
        bank_count: topology.banks.keys().last().map_or(0, |bank| bank.0 + 1),
        ..ClusterOptions::default()
    };
    cluster.configure_agents(&build_options(arguments, current_options))?;
    Ok(cluster)
}

fn build_options(arguments: &UpArguments, defaults: ClusterOptions) -> ClusterOptions {
    let mut options = ClusterOptions {
        group_count: arguments.groups.unwrap_or(defaults.group_count),
        shard_count: arguments.shards,
        has_archives: arguments.archives,
        bank_count: arguments.banks.unwrap_or(defaults.bank_count),
        agents_per_bank: arguments
            .agents_per_bank
            .unwrap_or(defaults.agents_per_bank),
        positions_directory: arguments.positions.clone(),
        max_query_count: arguments.query_budget,
        ..defaults
    };
    if let Some(url) = &arguments.callback_url {
        options.set_callback_url(url);
    }
    options
}

/// Starts the cluster, serves the dashboard and reports processes that end. Returns only an error.
async fn supervise_cluster(cluster: &LocalCluster) -> anyhow::Result<()> {
    let mut child_signal = signal(SignalKind::child())?;
    println!(
        "starting {}",
        runtime::describe_topology(&cluster.get_topology())
    );
    runtime::start_cluster(cluster).await?;

    let manifest = cluster.get_manifest();
    let clients = manifest
        .banks
        .iter()
        .map(AgentClient::for_bank)
        .collect::<anyhow::Result<_>>()?;
    let listener = cluster.open_listener()?;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    println!(
        "URLs and tokens: {}",
        cluster.get_directory().join(MANIFEST_FILE).display()
    );
    println!("dashboard: http://{}/", listener.local_addr()?);
    tokio::spawn(dashboard::serve_dashboard(listener, clients));
    for (node, fault) in cluster.list_faults().await? {
        println!("warning: {node} refuses every check that names it: {fault}");
    }
    println!(
        "ready: {} takes checks at {}/v1/checks",
        manifest.banks[0].id, manifest.banks[0].url
    );

    while child_signal.recv().await.is_some() {
        for error in cluster.reap_exited_processes() {
            if let DeployError::Exited {
                node,
                status,
                log_file,
                ..
            } = error
            {
                // A closed standard error must not end the cluster.
                let log_file = log_file.display();
                writeln!(
                    stderr(),
                    "warning: {node} ended with {status}; its log is {log_file}"
                )
                .ok();
            }
        }
    }
    Ok(())
}
