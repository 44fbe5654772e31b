//! What the commands that run in the foreground share: a runtime, signals and progress output.

use std::time::Duration;

use bulwark_deploy::{Launcher, LocalCluster};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::signal::unix::{SignalKind, signal};

const READY_TIMEOUT: Duration = Duration::from_secs(90);

/// Runs `future` on the calling thread.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(future)
}

/// Installs the handlers now, and returns a future that completes on SIGINT or SIGTERM.
pub fn listen_for_termination() -> anyhow::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Starts `cluster` with this binary and waits until it admits jobs, with a progress bar on a terminal.
pub async fn start_cluster(cluster: &LocalCluster) -> anyhow::Result<()> {
    let progress = ProgressBar::new(cluster.get_topology().list_endpoints().count() as u64)
        .with_style(ProgressStyle::with_template(
            "{spinner} {bar:30} {pos}/{len} processes ready, {elapsed}",
        )?)
        .with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(Duration::from_millis(100));
    let launcher = Launcher::new(std::env::current_exe()?);
    let report_progress = |ready_count| progress.set_position(ready_count as u64);
    Ok(cluster
        .start_with_progress(launcher, READY_TIMEOUT, report_progress)
        .await?)
}

/// Returns a line such as "10 agents, 2 groups of 5 workers, 1 ledger shard of 5 replicas".
pub fn describe_topology(topology: &bulwark_types::topology::Topology) -> String {
    let format_count =
        |count: usize, noun: &str| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
    let spares = match topology.list_spares().count() {
        0 => String::new(),
        count => format!("{}, ", format_count(count, "spare worker")),
    };
    format!(
        "{}, {} of {} workers, {spares}{} of {} replicas",
        format_count(topology.list_agents().count(), "agent"),
        format_count(topology.groups.len(), "group"),
        bulwark_types::GROUP_SIZE,
        format_count(topology.shards.len(), "ledger shard"),
        bulwark_types::REPLICA_COUNT,
    )
}
