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

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends `queued_length` bytes in steps of 5 ms, and returns the duration and the largest burst.
    fn drain_queue(
        pacer: &mut Pacer,
        start: Instant,
        mut queued_length: usize,
    ) -> (Duration, usize) {
        let (mut duration, mut max_burst_length) = (Duration::ZERO, 0);
        loop {
            let length = queued_length.min(pacer.update_allowance(start + duration, queued_length));
            queued_length -= length;
            max_burst_length = max_burst_length.max(length);
            pacer.record_send(length, queued_length);
            if queued_length == 0 {
                return (duration, max_burst_length);
            }
            duration += Duration::from_millis(5);
        }
    }

    #[test]
    fn the_rate_follows_the_queue_length() {
        let mut now = Instant::now();
        let mut pacer = Pacer::new(now);
        for queued_length in [20_000_000, 600_000] {
            now += Duration::from_secs(1);
            let (duration, burst_length) = drain_queue(&mut pacer, now, queued_length);
            assert!(
                (DRAIN_TIME / 2..=DRAIN_TIME).contains(&duration),
                "{duration:?}"
            );
            assert!(burst_length <= queued_length / 4, "{burst_length}");
        }
        now += Duration::from_secs(1);
        assert_eq!(
            drain_queue(&mut pacer, now, 40_000),
            (Duration::ZERO, 40_000)
        );
    }
}
