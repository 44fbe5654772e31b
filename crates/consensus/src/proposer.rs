//! Batches commands into stamped log entries, and returns each command's response.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::ClientWriteError;
use openraft::raft::ClientWriteResult;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use crate::commit_delay::CommitDelay;
use crate::exclusion::get_planned_exclusion;
use crate::shared::Shared;
use crate::types::{Ballot, Batch, Raft, Types, WriteCallback, measure_command};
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
struct Queue<R> {
    commands: VecDeque<(Bytes, Responder<R>)>,
    byte_count: usize,
    is_tick_requested: bool,
    /// Set while every queued command is deferrable, to the time at which the oldest is due.
    deferred_until: Option<Instant>,
    /// The ballot whose leadership is being handed over.
    closed_ballot: Option<Ballot>,
    /// The batches passed to Raft and not yet applied, oldest first.
    appended: VecDeque<AppendedBatch<R>>,
}

struct AppendedBatch<R> {
    seed: [u8; 32],
    byte_count: usize,
    responders: Vec<Responder<R>>,
}

impl<R> Queue<R> {
    fn is_window_full(&self) -> bool {
        let byte_count: usize = self.appended.iter().map(|batch| batch.byte_count).sum();
        self.appended.len() >= MAX_APPENDED_BATCHES || byte_count >= MAX_APPENDED_BYTES
    }

    /// Returns when the queue needs an entry, or `None` if it is empty or the window is full.
    fn get_due_time(&self) -> Option<Instant> {
        let has_work = self.is_tick_requested || !self.commands.is_empty();
        let is_urgent = self.is_tick_requested || self.byte_count >= MAX_BATCH_BYTES;
        let deferred_until = self.deferred_until.filter(|_| !is_urgent);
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
            byte_count: batch_bytes,
            responders,
        });
        commands
    }
}

pub(crate) struct Proposer<R> {
    shared: Arc<Shared>,
    queue: Mutex<Queue<R>>,
    wake_up: Notify,
    /// Ends the entry interval early.
    batch_filled: Notify,
    commit_delay: Mutex<CommitDelay>,
}

impl<R: Send + 'static> Proposer<R> {
    pub fn new(shared: Arc<Shared>) -> Self {
        let queue = Queue {
            commands: VecDeque::new(),
            byte_count: 0,
            is_tick_requested: false,
            deferred_until: None,
            closed_ballot: None,
            appended: VecDeque::new(),
        };
        Self {
            shared,
            queue: Mutex::new(queue),
            wake_up: Notify::new(),
            batch_filled: Notify::new(),
            commit_delay: Mutex::default(),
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
        let mut queue = self.queue.lock();
        // Checked under the lock, so that `fail_pending` sees every command that passes.
        if queue.closed_ballot == Some(self.shared.get_serving_ballot()?) {
            return Err(crate::NotLeader { leader_hint: None }.into());
        }
        if queue.byte_count >= MAX_QUEUED_BYTES || queue.commands.len() >= MAX_QUEUED_COMMANDS {
            return Err(ProposeError::Overloaded);
        }
        let (responder, receiver) = oneshot::channel();
        queue.byte_count += measure_command(&command);
        let is_first = queue.commands.is_empty();
        queue.commands.push_back((command, responder));
        let is_full = queue.byte_count >= MAX_BATCH_BYTES;
        let mut should_wake = is_first || is_full;
        match urgency {
            Urgency::Immediate => should_wake |= queue.deferred_until.take().is_some(),
            Urgency::Deferrable if is_first => {
                queue.deferred_until =
                    Some(Instant::now() + self.shared.config.get_command_deferral());
            }
            Urgency::Deferrable => {}
        }
        drop(queue);
        if should_wake {
            self.wake_up.notify_one();
        }
        if is_full {
            self.batch_filled.notify_one();
        }
        Ok(receiver)
    }

    pub fn request_tick(&self) {
        if !std::mem::replace(&mut self.queue.lock().is_tick_requested, true) {
            self.wake_up.notify_one();
        }
    }

    /// Refuses further commands under `ballot`, and returns whether all earlier ones have been answered.
    pub fn close_queue(&self, ballot: Ballot) -> bool {
        let mut queue = self.queue.lock();
        queue.closed_ballot = Some(ballot);
        queue.commands.is_empty()
            && queue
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
        let mut queue = self.queue.lock();
        let was_window_full = queue.is_window_full();
        let position = queue.appended.iter().position(|batch| batch.seed == *seed);
        let Some(batch) = position.and_then(|index| queue.appended.remove(index)) else {
            return;
        };
        drop(queue);
        for (responder, result) in batch.responders.into_iter().zip(results) {
            responder.send(result).ok();
        }
        if was_window_full {
            self.wake_up.notify_one();
        }
    }

    /// Serves each term of leadership, until the task is cancelled.
    pub async fn run(self: Arc<Self>) {
        let _guard = FailOnDrop(&self);
        let mut status = self.shared.status.subscribe();
        loop {
            status.mark_unchanged();
            if let (Ok(ballot), Some(raft)) =
                (self.shared.get_serving_ballot(), self.shared.raft.get())
            {
                tokio::select! {
                    biased;
                    () = self.shared.wait_for_step_down(ballot) => {}
                    () = self.append_batches(raft, ballot) => {}
                }
            }
            self.fail_pending();
            status.changed().await.ok();
        }
    }

    fn fail_pending(&self) {
        let mut queue = self.queue.lock();
        queue.appended.clear();
        queue.byte_count = 0;
        queue.deferred_until = None;
        for (_, responder) in queue.commands.drain(..) {
            responder
                .send(Err(self.shared.build_not_leader().into()))
                .ok();
        }
    }

    async fn append_batches(self: &Arc<Self>, raft: &Raft, ballot: Ballot) {
        self.request_tick();
        let mut earliest = Instant::now();
        loop {
            self.wait_for_batch(earliest).await;
            let created_at = Instant::now();
            earliest = created_at + self.compute_interval();
            let Some(batch) = self.build_batch(ballot) else {
                return;
            };
            let (proposer, seed) = (self.clone(), batch.seed);
            let callback = WriteCallback(Box::new(move |result| {
                (proposer.commit_delay.lock()).record_latency(created_at.elapsed());
                proposer.handle_result(seed, result);
            }));
            if raft
                .write(batch)
                .with_leader(ballot)
                .responder(callback)
                .await
                .is_err()
            {
                return;
            }
        }
    }

    /// While entries queue for a CPU or a disk, more of them would only lengthen that queue.
    fn compute_interval(&self) -> Duration {
        let (config, command_count) = (&self.shared.config, self.queue.lock().commands.len());
        let round_trip = self.shared.get_round_trip();
        let queueing_delay = self.commit_delay.lock().get_queueing_delay(round_trip);
        (config.compute_entry_interval(command_count))
            .max(queueing_delay.min(config.get_deferral()))
    }

    /// Until `earliest`, only a full batch wakes this task. Commands arrive on another thread, so
    /// each wake-up costs a context switch.
    async fn wait_for_batch(&self, earliest: Instant) {
        while self.queue.lock().byte_count < MAX_BATCH_BYTES
            && timeout_at(earliest, self.batch_filled.notified())
                .await
                .is_ok()
        {}
        loop {
            let due_at = self.queue.lock().get_due_time();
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

    /// The order matters: the commands, then the commit index, then the time.
    fn build_batch(&self, ballot: Ballot) -> Option<Batch> {
        let exclusion = get_planned_exclusion(&self.shared, ballot);
        let seed = self.shared.draw_random();
        let commands = self.queue.lock().take_batch(seed);
        let commit_index = self.shared.applied_index.load(Ordering::SeqCst);
        let time_ms = self
            .shared
            .ledger_clock
            .lock()
            .read_time_ms(Instant::now())?;
        Some(Batch {
            time_ms,
            commit_index,
            seed,
            encoded_commands: Batch::encode_commands(exclusion, &commands),
        })
    }

    /// A batch that was applied has already been answered by the applier.
    fn handle_result(&self, seed: [u8; 32], result: ClientWriteResult<Types>) {
        let error = match result {
            Ok(_) => return,
            Err(ClientWriteError::ForwardToLeader(_)) => self.shared.build_not_leader().into(),
            Err(_) => ProposeError::OutcomeUnknown,
        };
        self.complete_batch(&seed, std::iter::repeat_with(|| Err(error)));
        // The batch may have carried a tick, whose caller does not retry.
        self.request_tick();
    }
}

struct FailOnDrop<'a, R: Send + 'static>(&'a Proposer<R>);

impl<R: Send + 'static> Drop for FailOnDrop<'_, R> {
    fn drop(&mut self) {
        self.0.fail_pending();
    }
}
