//! How long leases take to commit, which shows a queue on the leader's link or disk.
//!
//! Invariant: a queue delays even the shortest commits. Single slow commits, as on a busy host, count only until
//! the others have had time to show one.

use bulwark_types::time::Timestamp;

use crate::{
    constants::{
        BASE_DELAY_DRIFT, COMMIT_QUEUE_MEMORY_MS, MARGIN_FACTOR, MEMORY_MS, MIN_COMMIT_QUEUE_MS,
        SATURATION_MS, SUPPLY_SMOOTHING_MS,
    },
    estimates::{RecentMinimum, compute_decay},
};

pub struct CommitDelays {
    pub recent: RecentMinimum,
    /// The longest recent commit, with exponential decay.
    pub peak_ms: f64,
    /// The shortest commit, with a slow increase.
    base_ms: f64,
    /// The first and the last time of the present period with slow commits.
    slow_period: Option<(Timestamp, Timestamp)>,
    queue_end: Timestamp,
}

impl Default for CommitDelays {
    fn default() -> Self {
        Self {
            recent: RecentMinimum::default(),
            peak_ms: 0.0,
            base_ms: f64::INFINITY,
            slow_period: None,
            queue_end: Timestamp::default(),
        }
    }
}

impl CommitDelays {
    pub fn advance_time(&mut self, elapsed_ms: u64, now: Timestamp) {
        self.peak_ms *= compute_decay(elapsed_ms, SUPPLY_SMOOTHING_MS);
        self.base_ms += BASE_DELAY_DRIFT * elapsed_ms as f64;
        self.update_slow_period(now);
    }

    pub fn add_sample(&mut self, duration_ms: u64, now: Timestamp) {
        self.recent.add_sample(duration_ms, now);
        self.base_ms = self.base_ms.min(duration_ms as f64);
        self.peak_ms = self.peak_ms.max(duration_ms as f64);
        self.update_slow_period(now);
        if self.is_slow(self.recent.get_delay_ms(now)) {
            self.queue_end = now.add_ms(COMMIT_QUEUE_MEMORY_MS);
        }
    }

    fn is_slow(&self, duration_ms: f64) -> bool {
        duration_ms > MARGIN_FACTOR * self.base_ms + MIN_COMMIT_QUEUE_MS
    }

    fn update_slow_period(&mut self, now: Timestamp) {
        self.slow_period
            .take_if(|(_, end)| now.get_ms_since(*end) as f64 > MEMORY_MS);
        if self.is_slow(self.peak_ms) {
            self.slow_period.get_or_insert((now, now)).1 = now;
        }
    }

    /// Records that the slow commits so far were those of a stall.
    pub fn clear_queue(&mut self) {
        self.queue_end = Timestamp::default();
    }

    /// Returns whether even the shortest commits have recently been slow.
    pub fn has_standing_queue(&self, now: Timestamp) -> bool {
        now < self.queue_end
    }

    /// Returns whether commits wait in a queue, or may have begun to.
    pub fn has_queue(&self, now: Timestamp) -> bool {
        let is_new = (self.slow_period).is_some_and(|(start, _)| now < start.add_ms(SATURATION_MS));
        self.is_slow(self.peak_ms) && (is_new || self.has_standing_queue(now))
    }
}
