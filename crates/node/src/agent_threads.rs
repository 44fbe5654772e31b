//! An agent's threads besides the main one, which answers the leaders' calls for contributions.
//!
//! Invariant: a contribution, for which every bank's checks wait, shares no task queue with work whose rate the
//! bank's own clients choose.
//!
//! Each thread has a runtime and sockets of its own, since a runtime with several threads wakes a second one for
//! most events. See `journal/agent-api-threads.md`.

use std::{io, num::NonZeroUsize};

use anyhow::{Context, Result};
use bulwark_transport::Channel;
use tokio::runtime::{Builder, Runtime};

use crate::NodeContext;

/// The environment variable that overrides an agent's thread count.
pub const AGENT_THREAD_COUNT_VARIABLE: &str = "BULWARK_AGENT_THREAD_COUNT";
/// Further threads cost CPU time, but keep refusals fast during a burst. See `journal/agent-cpu.md`.
const MAX_DEFAULT_THREAD_COUNT: usize = 4;
/// Gives an API thread a third of the weight of a contribution, also of another agent on the machine.
const API_NICENESS: i32 = 5;

/// Dropping it stops the threads without waiting for them.
#[derive(Default)]
pub(crate) struct AgentThreads {
    /// Serves the links to the replicas, and the callbacks.
    ledger_runtime: Option<Runtime>,
    api_runtimes: Vec<Runtime>,
}

fn count_threads() -> Result<usize> {
    match std::env::var(AGENT_THREAD_COUNT_VARIABLE) {
        Ok(text) => (text.parse().map(NonZeroUsize::get)).with_context(|| {
            format!("{AGENT_THREAD_COUNT_VARIABLE} is {text:?}, expected a positive integer")
        }),
        Err(_) => Ok((std::thread::available_parallelism()?.get()).min(MAX_DEFAULT_THREAD_COUNT)),
    }
}

fn start_thread(name: &str, niceness: i32) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name(name)
        // On Linux, that changes only the calling thread.
        .on_thread_start(move || {
            if let Err(error) = rustix::process::nice(niceness) {
                tracing::warn!(%error, niceness, "cannot set a thread's niceness");
            }
        })
        .enable_all()
        .build()
}

impl AgentThreads {
    /// Starts no thread if the thread count is 1.
    pub fn start() -> Result<Self> {
        let thread_count = count_threads()?;
        if thread_count == 1 {
            return Ok(Self::default());
        }
        Ok(Self {
            ledger_runtime: Some(start_thread("ledger", 0)?),
            api_runtimes: (0..thread_count)
                .map(|_| start_thread("api", API_NICENESS))
                .collect::<io::Result<_>>()?,
        })
    }

    /// Gives the threads their work. Call it before the network of `context` has opened a link.
    pub fn configure_context(&self, context: &mut NodeContext) {
        if let Some(runtime) = &self.ledger_runtime {
            // No peer opens this channel to an agent.
            drop((context.network).route_channel(Channel::Ledger, runtime.handle().clone()));
            let handles = self.api_runtimes.iter().map(Runtime::handle);
            context.api_runtimes = handles.cloned().collect();
        }
    }
}

impl Drop for AgentThreads {
    fn drop(&mut self) {
        (self
            .api_runtimes
            .drain(..)
            .chain(self.ledger_runtime.take()))
        .for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn niceness_applies_only_to_the_started_thread() {
        let read_niceness = || rustix::process::getpriority_process(None).unwrap();
        let initial_niceness = read_niceness();
        let runtime = start_thread("api", API_NICENESS).unwrap();
        let task = runtime.spawn(async move { read_niceness() });
        assert_eq!(
            runtime.block_on(task).unwrap(),
            (initial_niceness + API_NICENESS).min(19)
        );
        assert_eq!(read_niceness(), initial_niceness);
    }
}
