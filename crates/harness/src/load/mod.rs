//! The open-loop load generator, which records the history of a run.

mod audit;
mod bank_agents;
mod client;
mod job;
mod webhook;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use bulwark_messages::ledger_api::Account;
use bulwark_types::{ids::BankId, time::Timestamp};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout_at},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::job::{JobClient, JobSlot};
pub(crate) use self::{
    audit::read_settled_accounts,
    client::AgentClient,
    webhook::{EndpointMode, Webhook, format_callback_url},
};
use crate::{
    history::{AccountRead, History, JobHistory},
    json_lines::TimedRecord,
    trace::TraceEntry,
};

const ACCOUNT_READ_INTERVAL: Duration = Duration::from_millis(100);
/// The measurement ends at most this long after the last job was due.
const MEASUREMENT_GRACE: Duration = Duration::from_secs(1);

/// Relates the monotonic clock to the start of the run.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RunClock {
    pub start: Instant,
    pub start_time: Timestamp,
}

impl RunClock {
    /// Returns the clock of a run that starts at `start_time`, or `None` if that time has passed.
    pub fn new(start_time: Timestamp) -> Option<Self> {
        let start = SystemTime::UNIX_EPOCH + Duration::from_millis(start_time.0);
        let delay = start.duration_since(SystemTime::now()).ok()?;
        Some(Self {
            start: Instant::now() + delay,
            start_time,
        })
    }

    /// Returns the microseconds since the start, or 0 before it.
    pub fn get_time_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    fn get_timestamp(&self) -> Timestamp {
        self.start_time.add_ms(self.get_time_us() / 1000)
    }

    fn convert_to_instant(&self, time: Timestamp) -> Instant {
        self.start + Duration::from_millis(time.get_ms_since(self.start_time))
    }
}

/// Counts for the progress line.
#[derive(Default)]
struct Counters {
    offered_count: AtomicU64,
    admitted_count: AtomicU64,
    delivered_count: AtomicU64,
}

/// One replay of a trace.
pub(crate) struct Load {
    pub clock: RunClock,
    pub client: AgentClient,
    pub webhook: Arc<Webhook>,
    jobs: Vec<JobSlot>,
    read_percent: u8,
    uses_issued_keys: bool,
    counters: Counters,
    job_tasks: TaskTracker,
    /// Ends the job tasks that still wait for a callback.
    audit_end: CancellationToken,
    settlement_start_us: OnceLock<u64>,
    initial_accounts: BTreeMap<BankId, Account>,
    account_reads: Mutex<Vec<AccountRead>>,
}

impl Load {
    /// Prepares the replay of `entries`, of which `read_percent` percent get status reads.
    pub fn new(
        clock: RunClock,
        client: AgentClient,
        entries: Vec<TraceEntry>,
        read_percent: u8,
        uses_issued_keys: bool,
        initial_accounts: BTreeMap<BankId, Account>,
    ) -> Self {
        let build_slot = |entry| JobSlot {
            entry,
            exchanges: Mutex::default(),
            issued_key: Default::default(),
            status: Default::default(),
        };
        Self {
            clock,
            webhook: Arc::new(Webhook::new(clock, client.list_banks(), entries.len())),
            client,
            jobs: entries.into_iter().map(build_slot).collect(),
            read_percent,
            uses_issued_keys,
            counters: Counters::default(),
            job_tasks: TaskTracker::new(),
            audit_end: CancellationToken::new(),
            settlement_start_us: OnceLock::new(),
            initial_accounts,
            account_reads: Mutex::default(),
        }
    }

    /// Starts each job at its scheduled time, whatever became of the earlier ones. Returns when
    /// every job has ended or is overdue.
    pub async fn replay_trace(self: &Arc<Self>) {
        let (load, runtime) = (self.clone(), Handle::current());
        // A thread sleeps to within microseconds, where the runtime's timers round to milliseconds.
        std::thread::spawn(move || {
            for (job_index, slot) in load.jobs.iter().enumerate() {
                let arrival = load.clock.start + slot.entry.get_offset();
                std::thread::sleep(arrival.saturating_duration_since(Instant::now()));
                let task_load = load.clone();
                let task = async move { JobClient::new(&task_load, job_index).run_job().await };
                load.job_tasks.spawn_on(task, &runtime);
            }
            load.job_tasks.close();
        });
        let last_due_us = self.jobs.iter().map(|slot| slot.entry.get_due_us()).max();
        let last_due_time = self.clock.start + Duration::from_micros(last_due_us.unwrap_or(0));
        timeout_at(last_due_time + MEASUREMENT_GRACE, self.job_tasks.wait())
            .await
            .ok();
    }

    /// Reads the banks' accounts in turn, until the future is dropped.
    pub async fn sample_accounts(&self) {
        for bank in self.client.list_banks().cycle() {
            sleep(ACCOUNT_READ_INTERVAL).await;
            let sent_us = self.clock.get_time_us();
            if let Ok(account) = self.client.fetch_json(bank, audit::ACCOUNT_PATH).await {
                self.account_reads.lock().push(AccountRead {
                    bank,
                    sent_us,
                    account,
                });
            }
        }
    }

    /// Returns one line on the progress of the run.
    pub fn describe_progress(&self) -> String {
        let Counters {
            offered_count,
            admitted_count,
            delivered_count,
        } = &self.counters;
        let [offered, admitted, delivered] = [offered_count, admitted_count, delivered_count]
            .map(|count| count.load(Ordering::Relaxed));
        let (seconds, job_count) = (self.clock.start.elapsed().as_secs(), self.jobs.len());
        format!(
            "{seconds:4} s: {offered} of {job_count} offered, {admitted} admitted, {delivered} called back"
        )
    }

    /// Removes and returns what was recorded.
    pub fn take_history(&self, final_accounts: BTreeMap<BankId, Account>) -> History {
        let take_job = |slot: &JobSlot| JobHistory {
            entry: slot.entry.clone(),
            issued_key: slot.issued_key.get().cloned(),
            exchanges: std::mem::take(&mut slot.exchanges.lock()),
        };
        History {
            start_time: self.clock.start_time,
            settlement_start_us: self.settlement_start_us.get().copied(),
            jobs: self.jobs.iter().map(take_job).collect(),
            callbacks: self.webhook.take_callbacks(),
            initial_accounts: self.initial_accounts.clone(),
            account_reads: std::mem::take(&mut self.account_reads.lock()),
            final_accounts,
        }
    }
}
