//! Batches commands into stamped log entries, and returns each command's response.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use crate::exclusion::Exclusion;
use crate::recent_peak::RecentPeak;
use crate::shared::Shared;
use crate::types::{Ballot, Batch, measure_command};
use crate::{MAX_COMMAND_BYTES, ProposeError};

/// The size of a batch, unless it is a single larger command.
const MAX_BATCH_BYTES: usize = 1 << 20;
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_QUEUED_COMMANDS: usize = 1 << 17;
/// With `min_entry_interval` between them, this many entries span a round trip of 500 ms.
const MAX_APPENDED_BATCHES: usize = 256;
const MAX_APPENDED_BYTES: usize = 32 << 20;

/// How soon a command needs an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// As soon as the entry interval permits.
    Immediate,
    /// With the next entry, and at the latest after a sixth of `election_timeout`.
    Deferrable,
}

type Responder<R> = oneshot::Sender<Result<R, ProposeError>>;

/// Dropping a responder reports [`ProposeError::OutcomeUnknown`].
struct State<R> {
    commands: VecDeque<(Bytes, Responder<R>)>,
    byte_count: usize,
    is_tick_requested: bool,
    /// Set while every queued command is deferrable, to the time at which the oldest is due.
    deferred_until: Option<Instant>,
    /// The ballot whose leadership is being handed over.
    closed_ballot: Option<Ballot>,
    /// The last step of the exclusion that this replica has taken as a leader, and its ballot.
    planned_exclusion: Option<(Ballot, Exclusion)>,
    /// The batches passed to Raft and not yet applied, oldest first.
    appended: VecDeque<AppendedBatch<R>>,
    commit_duration: RecentPeak<1>,
}

struct AppendedBatch<R> {
    seed: [u8; 32],
    created_at: Instant,
    byte_count: usize,
    responders: Vec<Responder<R>>,
}

impl<R> State<R> {
    fn is_window_full(&self) -> bool {
        let byte_count: usize = self.appended.iter().map(|batch| batch.byte_count).sum();
        self.appended.len() >= MAX_APPENDED_BATCHES || byte_count >= MAX_APPENDED_BYTES
    }

    /// Returns when the queue needs an entry, or `None` if it is empty or the window is full.
    fn get_due_time(&self) -> Option<Instant> {
        let has_work = self.is_tick_requested || !self.commands.is_empty();
        let deferred_until = self.deferred_until.filter(|_| !self.is_tick_requested);
        (has_work && !self.is_window_full()).then(|| deferred_until.unwrap_or_else(Instant::now))
    }

    fn take_batch(&mut self, seed: [u8; 32]) -> Vec<Bytes> {
        let (mut commands, mut responders, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((command, responder)) = self.commands.pop_front_if(|(command, _)| {
            batch_bytes == 0 || batch_bytes + measure_command(command) <= MAX_BATCH_BYTES
        }) {
            batch_bytes += measure_command(&command);
            commands.push(command);
            responders.push(responder);
        }
        self.byte_count -= batch_bytes;
        self.is_tick_requested = false;
        self.deferred_until = None;
        self.appended.push_back(AppendedBatch {
            seed,
            created_at: Instant::now(),
            byte_count: batch_bytes,
            responders,
        });
        commands
    }
}

pub(crate) struct CommandQueue<R> {
    shared: Arc<Shared>,
    state: Mutex<State<R>>,
    wake_up: Notify,
}

impl<R: Send + 'static> CommandQueue<R> {
    pub fn new(shared: Arc<Shared>) -> Self {
        let state = State {
            commands: VecDeque::new(),
            byte_count: 0,
            is_tick_requested: false,
            deferred_until: None,
            closed_ballot: None,
            planned_exclusion: None,
            appended: VecDeque::new(),
            commit_duration: RecentPeak::default(),
        };
        Self {
            shared,
            state: Mutex::new(state),
            wake_up: Notify::new(),
        }
    }

    pub fn enqueue_command(
        &self,
        command: Bytes,
        urgency: Urgency,
    ) -> Result<oneshot::Receiver<Result<R, ProposeError>>, ProposeError> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(ProposeError::TooLarge(command.len()));
        }
        let mut state = self.state.lock();
        // Checked under the lock, so that `fail_pending` sees every command that passes.
        if state.closed_ballot == Some(self.shared.get_serving_ballot()?) {
            return Err(crate::NotLeader { leader_hint: None }.into());
        }
        if state.byte_count >= MAX_QUEUED_BYTES || state.commands.len() >= MAX_QUEUED_COMMANDS {
            return Err(ProposeError::Overloaded);
        }
        let (responder, receiver) = oneshot::channel();
        state.byte_count += measure_command(&command);
        let is_first = state.commands.is_empty();
        state.commands.push_back((command, responder));
        let mut should_wake = is_first;
        match urgency {
            Urgency::Immediate => should_wake |= state.deferred_until.take().is_some(),
            Urgency::Deferrable if is_first => {
                state.deferred_until =
                    Some(Instant::now() + self.shared.config.get_command_deferral());
            }
            Urgency::Deferrable => {}
        }
        drop(state);
        if should_wake {
            self.wake_up.notify_one();
        }
        Ok(receiver)
    }

    pub fn request_tick(&self) {
        if !std::mem::replace(&mut self.state.lock().is_tick_requested, true) {
            self.wake_up.notify_one();
        }
    }

    /// Makes the next entries under `ballot` carry `exclusion`.
    pub fn plan_exclusion(&self, ballot: Ballot, exclusion: Exclusion) {
        self.state.lock().planned_exclusion = Some((ballot, exclusion));
        self.request_tick();
    }

    /// Until the first step under `ballot`, every entry has the exclusion that the term began with.
    pub fn get_planned_exclusion(&self, ballot: Ballot) -> Exclusion {
        let planned =
            (self.state.lock().planned_exclusion).filter(|(planner, _)| *planner == ballot);
        planned.map_or_else(|| self.shared.log.lock().get_exclusion(), |(_, step)| step)
    }

    /// Refuses further commands under `ballot`, and returns whether all earlier ones have been answered.
    pub fn close_queue(&self, ballot: Ballot) -> bool {
        let mut state = self.state.lock();
        state.closed_ballot = Some(ballot);
        state.commands.is_empty()
            && state
                .appended
                .iter()
                .all(|batch| batch.responders.is_empty())
    }

    /// Answers the commands of the batch with `seed`, if this replica proposed it.
    pub fn complete_batch(
        &self,
        seed: &[u8; 32],
        results: impl Iterator<Item = Result<R, ProposeError>>,
    ) {
        let mut state = self.state.lock();
        let was_window_full = state.is_window_full();
        let position = state.appended.iter().position(|batch| batch.seed == *seed);
        let Some(batch) = position.and_then(|index| state.appended.remove(index)) else {
            return;
        };
        (state.commit_duration).record_value(batch.created_at.elapsed());
        drop(state);
        for (responder, result) in batch.responders.into_iter().zip(results) {
            responder.send(result).ok();
        }
        if was_window_full {
            self.wake_up.notify_one();
        }
    }

    pub fn get_commit_duration(&self) -> Duration {
        self.state.lock().commit_duration.get_peak()
    }

    pub fn get_commit_lag(&self) -> Duration {
        (self.state.lock().appended.front())
            .map_or(Duration::ZERO, |batch| batch.created_at.elapsed())
    }

    pub fn fail_pending(&self) {
        let mut state = self.state.lock();
        state.appended.clear();
        state.byte_count = 0;
        state.deferred_until = None;
        for (_, responder) in state.commands.drain(..) {
            responder
                .send(Err(self.shared.build_not_leader().into()))
                .ok();
        }
    }

    pub async fn wait_for_batch(&self) {
        loop {
            let due_at = self.state.lock().get_due_time();
            match due_at {
                None => self.wake_up.notified().await,
                Some(_) if !self.can_append() => {
                    sleep(self.shared.config.get_retry_interval()).await;
                }
                Some(due_at) if due_at <= Instant::now() => return,
                Some(due_at) => drop(timeout_at(due_at, self.wake_up.notified()).await),
            }
        }
    }

    /// Commands wait while no majority answers, since their clients would only send them again to
    /// a leader that is already late.
    fn can_append(&self) -> bool {
        let lease = (self.shared.get_request_timeout()).min(self.shared.config.get_stall_timeout());
        !self.shared.is_log_full()
            && self
                .shared
                .measure_lease_age()
                .is_none_or(|age| age < lease)
    }

    /// The order matters: the lock fixes the commands, then come the commit index and the time.
    /// Without ledger time the commands stay queued.
    pub fn build_batch(&self, ballot: Ballot) -> Option<Batch> {
        let exclusion = self.get_planned_exclusion(ballot);
        let seed = self.shared.draw_random();
        let mut state = self.state.lock();
        let commit_index = self.shared.applied_index.load(Ordering::SeqCst);
        let time_ms = self.shared.read_ledger_time()?;
        let commands = state.take_batch(seed);
        drop(state);
        Some(Batch {
            time_ms,
            commit_index,
            seed,
            encoded_commands: Batch::encode_commands(exclusion, &commands),
        })
    }

    /// Returns the time from the entry that is due now to the next one. While an earlier entry waits
    /// for a link, a CPU or a disk, more of them would only lengthen that queue.
    pub fn compute_interval(&self) -> Duration {
        let (config, round_trip) = (&self.shared.config, self.shared.get_round_trip());
        let state = self.state.lock();
        if state.byte_count >= MAX_BATCH_BYTES {
            return Duration::ZERO;
        }
        let oldest_age = (state.appended.front()).map(|batch| batch.created_at.elapsed());
        let queueing_delay = oldest_age.unwrap_or_default().saturating_sub(round_trip);
        (config.compute_entry_interval(state.commands.len()))
            .max(queueing_delay.min(config.get_heartbeat_interval()))
    }
}
