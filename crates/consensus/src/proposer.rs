//! Batches commands into stamped log entries, and returns each command's response.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use openraft::errors::ClientWriteError;
use openraft::raft::ClientWriteResult;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::shared::Shared;
use crate::types::{Ballot, Batch, Raft, Types, WriteCallback, measure_command};
use crate::{MAX_COMMAND_BYTES, ProposeError};

/// The size of a batch, unless it is a single larger command.
const MAX_BATCH_BYTES: usize = 1 << 20;
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_QUEUED_COMMANDS: usize = 1 << 17;
const MAX_APPENDED_BATCHES: usize = 32;

type Responder<R> = oneshot::Sender<Result<R, ProposeError>>;

/// Dropping a responder reports [`ProposeError::OutcomeUnknown`].
struct Queue<R> {
    commands: VecDeque<(Bytes, Responder<R>)>,
    byte_count: usize,
    is_tick_requested: bool,
    /// Set before a leadership transfer.
    is_closed: bool,
    /// The batches passed to Raft and not yet applied, each with its seed.
    appended: VecDeque<([u8; 32], Vec<Responder<R>>)>,
}

impl<R> Queue<R> {
    fn has_work(&self) -> bool {
        self.is_tick_requested || !self.commands.is_empty()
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
        self.appended.push_back((seed, responders));
        commands
    }
}

pub(crate) struct Proposer<R> {
    shared: Arc<Shared>,
    queue: Mutex<Queue<R>>,
    wake_up: Notify,
}

impl<R: Send + 'static> Proposer<R> {
    pub fn new(shared: Arc<Shared>) -> Self {
        let queue = Queue {
            commands: VecDeque::new(),
            byte_count: 0,
            is_tick_requested: false,
            is_closed: false,
            appended: VecDeque::new(),
        };
        Self {
            shared,
            queue: Mutex::new(queue),
            wake_up: Notify::new(),
        }
    }

    pub fn enqueue_command(
        &self,
        command: Bytes,
    ) -> Result<oneshot::Receiver<Result<R, ProposeError>>, ProposeError> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(ProposeError::TooLarge(command.len()));
        }
        let mut queue = self.queue.lock();
        // Checked under the lock, so that `fail_pending` sees every command that passes.
        self.shared.get_serving_ballot()?;
        if queue.is_closed {
            return Err(crate::NotLeader { leader_hint: None }.into());
        }
        if queue.byte_count >= MAX_QUEUED_BYTES || queue.commands.len() >= MAX_QUEUED_COMMANDS {
            return Err(ProposeError::Overloaded);
        }
        let (responder, receiver) = oneshot::channel();
        queue.byte_count += measure_command(&command);
        queue.commands.push_back((command, responder));
        let should_wake = queue.commands.len() == 1 || queue.byte_count >= MAX_BATCH_BYTES;
        drop(queue);
        if should_wake {
            self.wake_up.notify_one();
        }
        Ok(receiver)
    }

    pub fn request_tick(&self) {
        if !std::mem::replace(&mut self.queue.lock().is_tick_requested, true) {
            self.wake_up.notify_one();
        }
    }

    /// Refuses further commands, and returns whether all earlier ones have been answered.
    pub fn close_queue(&self) -> bool {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        queue.commands.is_empty() && queue.appended.iter().all(|(_, waiting)| waiting.is_empty())
    }

    /// Answers the commands of the batch with `seed`, if this replica proposed it.
    pub fn complete_batch(
        &self,
        seed: &[u8; 32],
        results: impl Iterator<Item = Result<R, ProposeError>>,
    ) {
        let mut queue = self.queue.lock();
        let was_window_full = queue.appended.len() >= MAX_APPENDED_BATCHES;
        let position = queue
            .appended
            .iter()
            .position(|(candidate, _)| candidate == seed);
        let Some((_, responders)) = position.and_then(|index| queue.appended.remove(index)) else {
            return;
        };
        drop(queue);
        for (responder, result) in responders.into_iter().zip(results) {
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
            let command_count = self.queue.lock().commands.len();
            earliest = Instant::now() + self.shared.config.compute_entry_interval(command_count);
            let Some(batch) = self.build_batch() else {
                return;
            };
            let (proposer, seed) = (self.clone(), batch.seed);
            let callback =
                WriteCallback(Box::new(move |result| proposer.handle_result(seed, result)));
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

    async fn wait_for_batch(&self, earliest: Instant) {
        loop {
            let (is_ready, is_full) = {
                let queue = self.queue.lock();
                let has_window = queue.appended.len() < MAX_APPENDED_BATCHES;
                (
                    queue.has_work() && has_window,
                    queue.byte_count >= MAX_BATCH_BYTES,
                )
            };
            if !is_ready {
                self.wake_up.notified().await;
            } else if self.shared.is_log_full() {
                sleep(self.shared.config.get_heartbeat_interval()).await;
            } else if is_full || Instant::now() >= earliest {
                return;
            } else {
                tokio::select! {
                    biased;
                    () = sleep_until(earliest) => {}
                    () = self.wake_up.notified() => {}
                }
            }
        }
    }

    /// The order matters: the commands, then the commit index, then the time.
    fn build_batch(&self) -> Option<Batch> {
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
            encoded_commands: Batch::encode_commands(&commands),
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
