//! Decides which of a shard's callbacks to attempt next. No I/O and no clock.
//!
//! First attempts never wait for retries. While the endpoint fails everything, one retry at a time
//! probes it; its first success releases the whole backlog. A callback that keeps failing while
//! others succeed backs off alone.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

/// Callbacks in one read of the outbox.
pub const PAGE_SIZE: usize = 256;
/// Concurrent first attempts.
const MAX_FIRST_ATTEMPT_COUNT: usize = 48;
/// Concurrent retries.
const MAX_RETRY_COUNT: usize = 16;
/// Failed callbacks kept in memory. Others are read from the outbox again.
const MAX_WAITING_COUNT: usize = 16_384;
/// Consecutive failures that indicate an outage.
const OUTAGE_FAILURE_COUNT: u32 = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

/// One entry of the outbox.
pub struct Callback<T> {
    pub sequence: u64,
    pub payload: T,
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

/// The callbacks that one agent holds for one shard.
pub struct Schedule<T> {
    cursor: u64,
    /// Sequence numbers that are queued, in flight, waiting or not yet acknowledged.
    held: BTreeSet<u64>,
    queued: VecDeque<Callback<T>>,
    waiting: BTreeMap<(Instant, u64), Callback<T>>,
    first_attempt_count: usize,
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
            cursor: 0,
            held: BTreeSet::new(),
            queued: VecDeque::new(),
            waiting: BTreeMap::new(),
            first_attempt_count: 0,
            retry_count: 0,
            success_count: 0,
            consecutive_failure_count: 0,
            next_probe_at: now,
            overflowed_at: None,
        }
    }

    /// Returns the `after_sequence` of the next read of the outbox, or `None` if enough is held.
    /// The caller passes the result of each read to [`Self::handle_page`] before it asks again.
    pub fn poll_read(&mut self, now: Instant) -> Option<u64> {
        if self.queued.len() >= PAGE_SIZE || self.held.len() >= 2 * MAX_WAITING_COUNT {
            return None;
        }
        let has_room = self.waiting.len() < MAX_WAITING_COUNT / 2;
        let is_rescan_due = |at: &mut Instant| has_room || now >= *at + MAX_RETRY_DELAY;
        if self.overflowed_at.take_if(is_rescan_due).is_some() {
            self.cursor = 0;
        }
        Some(self.cursor)
    }

    pub fn handle_page(&mut self, page: impl IntoIterator<Item = (u64, T)>) {
        for (sequence, payload) in page {
            self.cursor = self.cursor.max(sequence);
            if self.held.insert(sequence) {
                self.queued.push_back(Callback {
                    sequence,
                    payload,
                    failure_count: 0,
                    isolated_failure_count: 0,
                    observed_success_count: 0,
                });
            }
        }
    }

    /// Returns a callback to attempt now.
    pub fn poll_attempt(&mut self, now: Instant) -> Option<Callback<T>> {
        if self.first_attempt_count < MAX_FIRST_ATTEMPT_COUNT
            && let Some(callback) = self.queued.pop_front()
        {
            self.first_attempt_count += 1;
            return Some(callback);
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
            0 => self.first_attempt_count -= 1,
            _ => self.retry_count -= 1,
        }
    }

    pub fn handle_success(&mut self, callback: &Callback<T>) {
        self.finish_attempt(callback);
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
        if self.waiting.len() < MAX_WAITING_COUNT {
            let due_at = now + callback.get_retry_delay();
            self.waiting.insert((due_at, callback.sequence), callback);
        } else {
            self.held.remove(&callback.sequence);
            self.overflowed_at.get_or_insert(now);
        }
    }

    /// Forgets callbacks that the ledger has removed from the outbox.
    pub fn handle_acknowledged(&mut self, sequences: &[u64]) {
        for sequence in sequences {
            self.held.remove(sequence);
        }
    }

    /// Returns the number of failed callbacks in memory.
    pub fn count_waiting(&self) -> usize {
        self.waiting.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// An outbox and an endpoint in virtual time. Each attempt takes one step.
    struct Simulation {
        schedule: Schedule<()>,
        now: Instant,
        outbox: BTreeSet<u64>,
        last_sequence: u64,
        attempt_counts: BTreeMap<u64, u32>,
    }

    impl Simulation {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                schedule: Schedule::new(now),
                now,
                outbox: BTreeSet::new(),
                last_sequence: 0,
                attempt_counts: BTreeMap::new(),
            }
        }

        fn run_steps(&mut self, step_count: u32, arrivals: u64, is_accepted: impl Fn(u64) -> bool) {
            for _ in 0..step_count {
                self.outbox
                    .extend((1..=arrivals).map(|n| self.last_sequence + n));
                self.last_sequence += arrivals;
                if let Some(cursor) = self.schedule.poll_read(self.now) {
                    let page = self.outbox.range(cursor + 1..).take(PAGE_SIZE);
                    self.schedule
                        .handle_page(page.map(|&sequence| (sequence, ())));
                }
                let attempts: Vec<_> =
                    std::iter::from_fn(|| self.schedule.poll_attempt(self.now)).collect();
                self.now += STEP;
                for callback in attempts {
                    *self.attempt_counts.entry(callback.sequence).or_default() += 1;
                    if is_accepted(callback.sequence) {
                        assert!(self.outbox.remove(&callback.sequence), "delivered twice");
                        self.schedule.handle_success(&callback);
                        self.schedule.handle_acknowledged(&[callback.sequence]);
                    } else {
                        self.schedule.handle_failure(callback, self.now);
                    }
                }
            }
        }
    }

    #[test]
    fn rejected_callbacks_back_off_and_delay_no_other() {
        let mut simulation = Simulation::new();
        simulation.run_steps(6000, 1, |sequence| sequence > 500);
        assert!(simulation.outbox.iter().copied().eq(1..=500));
        assert!((simulation.attempt_counts.range(501..)).all(|(_, &count)| count == 1));
        assert!(simulation.attempt_counts.values().all(|&count| count < 20));
    }

    #[test]
    fn outage_is_probed_slowly_and_its_backlog_drains_without_new_traffic() {
        let mut simulation = Simulation::new();
        simulation.run_steps(1000, 1, |_| false);
        simulation.run_steps(60_000, 0, |_| false);
        let attempt_count: u32 = simulation.attempt_counts.values().sum();
        assert!(attempt_count < 1000 + 6200, "{attempt_count}");
        simulation.run_steps(100, 0, |_| true);
        assert_eq!(simulation.outbox.len(), 0);
    }

    #[test]
    fn backlog_larger_than_memory_is_read_again() {
        let mut simulation = Simulation::new();
        simulation.run_steps(1000, 40, |_| false);
        assert_eq!(simulation.outbox.len(), 40_000);
        assert!(simulation.schedule.held.len() <= MAX_WAITING_COUNT + 2 * PAGE_SIZE);
        simulation.run_steps(2000, 0, |_| true);
        assert_eq!(simulation.outbox.len(), 0);
    }
}
