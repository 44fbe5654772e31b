//! Decides which of a shard's callbacks to attempt next. No I/O and no clock.
//!
//! New callbacks never wait for a backlog or for retries, and the newest page of them starts first. While the
//! endpoint fails everything, one retry at a time probes it; its first success releases the whole backlog.
//! A callback that keeps failing while others succeed backs off alone.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bulwark_messages::ledger_api::{CallbackId, CallbackPage, CallbackPoll};
use bulwark_types::time::Timestamp;
use tokio::time::Instant;

use super::{
    backlog_window::BacklogWindow,
    cursor::{Cursor, Lane, PAGE_SIZE},
};

/// Concurrent first attempts of new callbacks.
const MAX_NEW_ATTEMPT_COUNT: usize = 48;
/// Concurrent retries.
const MAX_RETRY_COUNT: usize = 16;
/// Failed callbacks kept in memory. Those that are due last are read from the outbox again.
const MAX_WAITING_COUNT: usize = 16_384;
/// Consecutive failures that indicate an outage.
const OUTAGE_FAILURE_COUNT: u32 = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

/// One entry of the outbox.
pub struct Callback<T> {
    pub id: CallbackId,
    pub payload: T,
    lane: Lane,
    /// The start of the first attempt.
    started_at: Option<Instant>,
    failure_count: u32,
    /// Failures that followed another callback's success.
    isolated_failure_count: u32,
    /// The schedule's `success_count` at the last failure.
    observed_success_count: u64,
}

impl<T> Callback<T> {
    /// Doubles up to 800 ms, and beyond that only for isolated failures.
    fn get_retry_delay(&self) -> Duration {
        let exponent = (self.failure_count - 1)
            .min(3)
            .max(self.isolated_failure_count);
        (MIN_RETRY_DELAY * 2u32.pow(exponent.min(16))).min(MAX_RETRY_DELAY)
    }
}

/// The callbacks of one lane that have not failed.
struct FirstAttempts<T> {
    queued: VecDeque<Callback<T>>,
    running_count: usize,
}

impl<T> FirstAttempts<T> {
    fn new() -> Self {
        Self {
            queued: VecDeque::new(),
            running_count: 0,
        }
    }

    fn start_attempt(&mut self, max_running_count: usize, now: Instant) -> Option<Callback<T>> {
        let mut callback =
            (self.queued).pop_front_if(|_| self.running_count < max_running_count)?;
        self.running_count += 1;
        callback.started_at = Some(now);
        Some(callback)
    }
}

/// The callbacks that one agent holds for one shard.
pub struct Schedule<T> {
    cursor: Cursor,
    /// Callbacks that are queued, in flight, waiting or not yet acknowledged, with the epoch of their last page.
    held: BTreeMap<CallbackId, Timestamp>,
    new: FirstAttempts<T>,
    backlog: FirstAttempts<T>,
    backlog_window: BacklogWindow,
    waiting: BTreeMap<(Instant, CallbackId), Callback<T>>,
    retry_count: usize,
    success_count: u64,
    consecutive_failure_count: u32,
    next_probe_at: Instant,
    /// When the first callback since the last rescan was dropped from memory.
    overflowed_at: Option<Instant>,
}

impl<T> Schedule<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            cursor: Cursor::new(),
            held: BTreeMap::new(),
            new: FirstAttempts::new(),
            backlog: FirstAttempts::new(),
            backlog_window: BacklogWindow::default(),
            waiting: BTreeMap::new(),
            retry_count: 0,
            success_count: 0,
            consecutive_failure_count: 0,
            next_probe_at: now,
            overflowed_at: None,
        }
    }

    /// Returns a poll to send now. The caller passes its result to [`Self::handle_page`].
    pub fn poll_read(&mut self, now: Instant) -> Option<CallbackPoll> {
        if self.held.len() < 3 * MAX_WAITING_COUNT
            && let Some(poll) = self.cursor.start_poll(Lane::New)
        {
            return Some(poll);
        }
        if self.backlog.queued.len() >= PAGE_SIZE || self.held.len() >= 2 * MAX_WAITING_COUNT {
            return None;
        }
        let has_room = self.waiting.len() < MAX_WAITING_COUNT / 2;
        let is_rescan_due = |at: &mut Instant| has_room || now >= *at + MAX_RETRY_DELAY;
        if !self.cursor.has_gaps() && self.overflowed_at.take_if(is_rescan_due).is_some() {
            self.cursor.restart_backlog();
        }
        self.cursor.start_poll(Lane::Backlog)
    }

    /// Ends `poll`, which failed if it has no `page`.
    pub fn handle_page(&mut self, poll: &CallbackPoll, page: Option<CallbackPage<T>>) {
        self.cursor.finish_poll(poll, page.is_some());
        let Some(page) = page else {
            return;
        };
        self.cursor.record_page(page.epoch, &page.sequences);
        let lane = Lane::from_poll(poll);
        if self.new.queued.len() >= MAX_WAITING_COUNT {
            self.defer_new_callbacks();
        }
        for (id, payload) in page.callbacks.into_iter().rev() {
            if self.held.insert(id, page.epoch).is_none() {
                let callback = Callback {
                    id,
                    payload,
                    lane,
                    started_at: None,
                    failure_count: 0,
                    isolated_failure_count: 0,
                    observed_success_count: 0,
                };
                match lane {
                    Lane::New => self.new.queued.push_front(callback),
                    Lane::Backlog => self.backlog.queued.push_back(callback),
                }
            }
        }
    }

    /// Moves the queued new callbacks to the backlog, so that later ones do not wait for them.
    pub fn defer_new_callbacks(&mut self) {
        for mut callback in self.new.queued.drain(..).rev() {
            callback.lane = Lane::Backlog;
            self.backlog.queued.push_front(callback);
        }
        // Beyond one page they are read again, or they would leave no room for new ones.
        if self.backlog.queued.len() > PAGE_SIZE {
            for callback in self.backlog.queued.drain(PAGE_SIZE..) {
                self.held.remove(&callback.id);
            }
            self.rescan_outbox();
        }
    }

    /// Has the whole outbox read again.
    pub fn rescan_outbox(&mut self) {
        self.cursor.restart_backlog();
    }

    fn get_queue(&mut self, lane: Lane) -> &mut FirstAttempts<T> {
        match lane {
            Lane::New => &mut self.new,
            Lane::Backlog => &mut self.backlog,
        }
    }

    /// Drops the next callbacks of each queue that the outbox no longer has, as after a restore.
    fn drop_superseded_callbacks(&mut self) {
        let mut release_if_superseded = |id: CallbackId| {
            (self.held.get(&id)).is_some_and(|&epoch| self.cursor.is_superseded(id.sequence, epoch))
                && self.held.remove(&id).is_some()
        };
        for queue in [&mut self.new.queued, &mut self.backlog.queued] {
            while (queue.pop_front_if(|callback| release_if_superseded(callback.id))).is_some() {}
        }
        while let Some(entry) = self.waiting.first_entry()
            && release_if_superseded(entry.get().id)
        {
            entry.remove();
        }
    }

    /// Returns a callback to attempt now.
    pub fn poll_attempt(&mut self, now: Instant) -> Option<Callback<T>> {
        self.drop_superseded_callbacks();
        let backlog_limit = match self.new.queued.is_empty() {
            true => self.backlog_window.get_size(),
            false => 1,
        };
        let first_attempt = (self.new.start_attempt(MAX_NEW_ATTEMPT_COUNT, now))
            .or_else(|| self.backlog.start_attempt(backlog_limit, now));
        if first_attempt.is_some() {
            return first_attempt;
        }
        if self.get_next_retry_time()? > now {
            return None;
        }
        self.retry_count += 1;
        self.next_probe_at = now + PROBE_INTERVAL;
        self.waiting.pop_first().map(|(_, callback)| callback)
    }

    /// Returns when [`Self::poll_attempt`] has the next retry, unless an attempt must end first.
    pub fn get_next_retry_time(&self) -> Option<Instant> {
        let (&(due_at, _), _) = self.waiting.first_key_value()?;
        let is_outage = self.consecutive_failure_count >= OUTAGE_FAILURE_COUNT;
        (self.retry_count < MAX_RETRY_COUNT).then(|| match is_outage {
            true => due_at.max(self.next_probe_at),
            false => due_at,
        })
    }

    fn finish_attempt(&mut self, callback: &Callback<T>) {
        match callback.failure_count {
            0 => self.get_queue(callback.lane).running_count -= 1,
            _ => self.retry_count -= 1,
        }
    }

    pub fn handle_success(&mut self, callback: &Callback<T>, now: Instant) {
        self.finish_attempt(callback);
        if let (Lane::Backlog, 0, Some(started_at)) =
            (callback.lane, callback.failure_count, callback.started_at)
        {
            self.backlog_window.record_success(now - started_at);
        }
        self.success_count += 1;
        self.consecutive_failure_count = 0;
    }

    pub fn handle_failure(&mut self, mut callback: Callback<T>, now: Instant) {
        self.finish_attempt(&callback);
        if callback.failure_count > 0 && callback.observed_success_count != self.success_count {
            callback.isolated_failure_count += 1;
        } else {
            self.consecutive_failure_count = self.consecutive_failure_count.saturating_add(1);
        }
        callback.failure_count = callback.failure_count.saturating_add(1);
        callback.observed_success_count = self.success_count;
        let due_at = now + callback.get_retry_delay();
        self.waiting.insert((due_at, callback.id), callback);
        if self.waiting.len() > MAX_WAITING_COUNT
            && let Some(((_, id), _)) = self.waiting.pop_last()
        {
            self.held.remove(&id);
            self.overflowed_at.get_or_insert(now);
        }
    }

    /// Forgets callbacks that the ledger has removed from the outbox.
    pub fn handle_acknowledged(&mut self, callbacks: &[CallbackId]) {
        for id in callbacks {
            self.held.remove(id);
        }
    }

    /// Returns the number of failed callbacks in memory.
    pub fn count_waiting(&self) -> usize {
        self.waiting.len()
    }
}
