//! The life of a process: logs, runtime, signals and shutdown.

use std::time::Duration;

use anyhow::{Context, Result};
use bulwark_types::{ids::NodeId, wire::WIRE_VERSION};
use tokio::{
    runtime::Builder,
    signal::unix::{SignalKind, signal},
};

use crate::{
    ConfigFile, NodeContext, admin,
    agent_threads::AgentThreads,
    context::bind_listener,
    logger::Logger,
    records::{exchange_records_forever, store_record},
};

/// How long a role may take to return after SIGINT or SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the process that `file` describes, until `run_role` returns. Call it once, outside
/// any Tokio runtime: it installs the process-wide logger, panic hook and metrics recorder.
pub fn run_node<F>(file: ConfigFile, run_role: impl FnOnce(NodeContext) -> F) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let logger = Logger::install()?;
    // A second thread costs more in wake-ups than it gains. A ledger replica adds some for its clients.
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let agent_threads = match file.config.node {
        NodeId::Agent(_) => AgentThreads::start()?,
        _ => AgentThreads::default(),
    };
    let result = runtime.block_on(supervise_role(file, &logger, |mut context| {
        agent_threads.configure_context(&mut context);
        run_role(context)
    }));
    drop(agent_threads);
    runtime.shutdown_timeout(Duration::from_secs(1));
    result.inspect_err(|error| tracing::error!(error = format!("{error:#}"), "stopped"))
}

/// No task runs before `run_role` has been called.
async fn supervise_role<F>(
    file: ConfigFile,
    logger: &Logger,
    run_role: impl FnOnce(NodeContext) -> F,
) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    // Files are reloaded without a signal. Unhandled, it would end the process, and systemd counts that as a clean exit.
    let _hangup = signal(SignalKind::hangup())?;
    let metrics = admin::install_recorder()?;
    let context = NodeContext::open(file)?;
    let shutdown = context.shutdown.clone();
    let listener = bind_listener(context.config.admin_address).context("invalid admin_address")?;
    admin::spawn_server(listener, metrics, logger.dropped_lines.clone(), &context);
    tracing::info!(node = %context.config.node, version = env!("CARGO_PKG_VERSION"), wire_version = WIRE_VERSION, "started");
    tokio::spawn(exchange_records_forever(
        context.network.clone(),
        context.topology.clone(),
    ));
    let (data_directory, records) = (
        context.config.data_directory.clone(),
        context.records.clone(),
    );
    let mut role = tokio::spawn(run_role(context));
    tokio::select! {
        result = &mut role => {
            // A role ends when a record declares a recovery, and its next start needs that record.
            store_record(&data_directory, &records);
            return result?;
        }
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    tracing::info!("shutting down");
    shutdown.cancel();
    let result = tokio::time::timeout(SHUTDOWN_TIMEOUT, role).await;
    result.with_context(|| format!("shutdown took longer than {SHUTDOWN_TIMEOUT:?}"))??
}
