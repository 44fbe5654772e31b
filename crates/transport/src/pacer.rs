//! Spreads bulk data over time, so that small messages do not wait behind a burst in a network queue.
//!
//! The rate follows demand: it is high enough to send everything that is queued within `DRAIN_TIME`.

use std::time::Duration;

use tokio::time::Instant;

pub(crate) const DRAIN_TIME: Duration = Duration::from_millis(60);
/// The most credit that accrues while nothing is sent.
const MAX_BURST_DURATION: Duration = Duration::from_millis(10);
/// A message of this length leaves at once.
const MIN_BURST_LENGTH: f64 = 48e3;

pub(crate) struct Pacer {
    /// The most bytes that were queued since the queue was last empty.
    peak_length: usize,
    credit: f64,
    update_time: Instant,
}

impl Pacer {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            peak_length: 0,
            credit: MIN_BURST_LENGTH,
            update_time: now,
        }
    }

    /// Returns how many of `queued_length` bytes may leave now.
    pub(crate) fn update_allowance(&mut self, now: Instant, queued_length: usize) -> usize {
        self.peak_length = self.peak_length.max(queued_length);
        let min_rate = MIN_BURST_LENGTH / MAX_BURST_DURATION.as_secs_f64();
        let rate = min_rate.max(self.peak_length as f64 / DRAIN_TIME.as_secs_f64());
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.credit = (self.credit + rate * elapsed.as_secs_f64())
            .min(rate * MAX_BURST_DURATION.as_secs_f64());
        self.credit as usize
    }

    /// Records that `sent_length` bytes have left, and that `queued_length` remain.
    pub(crate) fn record_send(&mut self, sent_length: usize, queued_length: usize) {
        self.credit -= sent_length as f64;
        if queued_length == 0 {
            self.peak_length = 0;
        }
    }
}
