//! The process's log, and its end after a panic.
//!
//! Invariant: only the log's own thread waits for standard error. A line that finds the queue full is dropped.

use std::{panic, process, sync::mpsc, thread, time::Duration};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{
    EnvFilter, filter::filter_fn, layer::SubscriberExt, util::SubscriberInitExt,
};

/// The environment variable with the log filter, such as `debug` or `info,bulwark_transport=debug`.
const LOG_FILTER_VARIABLE: &str = "BULWARK_LOG";
/// The storage libraries log a dozen routine lines at each start. openraft logs every snapshot, purge
/// and failed request; a replica logs its own changes of role, absent peers and failures.
const DEFAULT_LOG_FILTER: &str = "info,fjall=warn,lsm_tree=error,openraft=off";
/// Never logged, whatever the filter says: the PostgreSQL driver logs the server's notices
/// and errors, which can quote borrower IDs and amounts.
const CONFIDENTIAL_TARGET_PREFIXES: [&str; 1] = ["tokio_postgres"];
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
/// How long an ending process waits for its queued lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Writes the queued lines when it is dropped.
pub(crate) struct Logger {
    pub dropped_lines: ErrorCounter,
}

impl Logger {
    /// Installs the logger, and makes a panic of any thread abort the process in every build profile.
    pub fn install() -> Result<Self> {
        let directives =
            std::env::var(LOG_FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
        let filter = EnvFilter::try_new(directives)
            .with_context(|| format!("invalid {LOG_FILTER_VARIABLE}"))?;
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
            .thread_name("log")
            .finish(std::io::stderr());
        *WRITER_GUARD.lock() = Some(guard);
        let dropped_lines = writer.error_counter();
        tracing_subscriber::fmt()
            .json()
            .flatten_event(true)
            .with_span_list(false)
            .with_env_filter(filter.add_directive("panic=error".parse()?))
            .with_writer(writer)
            // It would write to standard error from the calling thread.
            .log_internal_errors(false)
            .finish()
            .with(filter_fn(|metadata| {
                !(CONFIDENTIAL_TARGET_PREFIXES.iter())
                    .any(|prefix| metadata.target().starts_with(prefix))
            }))
            .try_init()
            .map_err(|error| anyhow!(error))?;
        panic::set_hook(Box::new(|information| {
            let backtrace = std::backtrace::Backtrace::capture();
            tracing::error!(target: "panic", %backtrace, "{information}");
            flush_lines();
            process::abort();
        }));
        Ok(Self { dropped_lines })
    }
}

impl Drop for Logger {
    fn drop(&mut self) {
        flush_lines();
    }
}

/// Ends the log. Another thread drops the guard, which prints to standard output if the queue is full.
fn flush_lines() {
    let mut guard = WRITER_GUARD.lock();
    let (sender, receiver) = mpsc::channel::<()>();
    let resources = (guard.take(), sender);
    thread::Builder::new().spawn(|| drop(resources)).ok();
    receiver.recv_timeout(FLUSH_TIMEOUT).ok();
}

#[cfg(test)]
mod tests {
    use std::{
        env,
        os::unix::process::ExitStatusExt,
        process::{Command, Stdio},
    };

    use super::*;

    const CHILD_VARIABLE: &str = "BULWARK_TEST_IS_CHILD";
    const SIGABRT: i32 = 6;

    #[test]
    fn lines_beyond_the_queue_are_dropped_and_counted() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            let logger = Logger::install().unwrap();
            (0..2 * MAX_QUEUED_LINE_COUNT).for_each(|index| tracing::info!(index));
            return assert!(logger.dropped_lines.dropped_lines() > 0);
        }
        let mut child = Command::new(env::current_exe().unwrap())
            .arg("lines_beyond_the_queue")
            .envs([(CHILD_VARIABLE, "1"), (LOG_FILTER_VARIABLE, "info")])
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        assert!(child.wait().unwrap().success());
    }

    #[test]
    fn panic_of_any_thread_is_logged_and_aborts_the_process() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            let _logger = Logger::install().unwrap();
            return drop(thread::spawn(|| panic!("planted")).join());
        }
        let output = Command::new(env::current_exe().unwrap())
            .arg("panic_of_any_thread")
            .envs([(CHILD_VARIABLE, "1"), (LOG_FILTER_VARIABLE, "off")])
            .output()
            .unwrap();
        assert_eq!(output.status.signal(), Some(SIGABRT));
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(
            log.contains("panicked at") && log.contains("planted"),
            "{log}"
        );
    }
}
