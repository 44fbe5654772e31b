//! The life of a process: logs, runtime, signals and shutdown.

use std::{num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result};
use bulwark_types::{ids::NodeId, wire::WIRE_VERSION};
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};

use crate::{
    ConfigFile, NodeContext, admin,
    context::bind_listener,
    logger::Logger,
    records::{exchange_records_forever, store_record},
};

/// The environment variable that overrides an agent's thread count.
pub const AGENT_THREAD_COUNT_VARIABLE: &str = "BULWARK_AGENT_THREAD_COUNT";
/// Further threads cost CPU time, but keep refusals fast during a burst. See `journal/agent-cpu.md`.
const MAX_DEFAULT_AGENT_THREAD_COUNT: usize = 4;
/// How long a role may take to return after SIGINT or SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the process that `file` describes, until `run_role` returns. Call it once, outside
/// any Tokio runtime: it installs the process-wide logger, panic hook and metrics recorder.
pub fn run_node<F>(file: ConfigFile, run_role: impl FnOnce(NodeContext) -> F) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let logger = Logger::install()?;
    let thread_count = count_threads(file.config.node)?;
    let runtime = build_runtime(thread_count)?;
    let api_runtime = (thread_count > 1).then(|| build_api_runtime(thread_count));
    let api_runtime = api_runtime.transpose()?;
    let result = runtime.block_on(supervise_role(file, &logger, |context| {
        run_role(NodeContext {
            api_runtime: api_runtime.as_ref().map(|runtime| runtime.handle().clone()),
            ..context
        })
    }));
    if let Some(runtime) = api_runtime {
        runtime.shutdown_background();
    }
    runtime.shutdown_timeout(Duration::from_secs(1));
    result.inspect_err(|error| tracing::error!(error = format!("{error:#}"), "stopped"))
}

fn count_threads(node: NodeId) -> Result<usize> {
    Ok(match (node, std::env::var(AGENT_THREAD_COUNT_VARIABLE)) {
        (NodeId::Agent(_), Ok(text)) => {
            (text.parse().map(NonZeroUsize::get)).with_context(|| {
                format!("{AGENT_THREAD_COUNT_VARIABLE} is {text:?}, expected a positive integer")
            })?
        }
        (NodeId::Agent(_), Err(_)) => {
            (std::thread::available_parallelism()?.get()).min(MAX_DEFAULT_AGENT_THREAD_COUNT)
        }
        // A second thread costs more in wake-ups than it gains. A ledger replica adds some for its clients.
        _ => 1,
    })
}

fn build_runtime(thread_count: usize) -> std::io::Result<Runtime> {
    let mut builder = match thread_count {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    builder.worker_threads(thread_count).enable_all().build()
}

fn build_api_runtime(thread_count: usize) -> std::io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("api")
        .enable_all()
        .build()
}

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
