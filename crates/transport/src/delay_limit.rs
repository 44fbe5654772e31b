//! Limits the bulk bytes in flight to one peer, so that they do not fill a bottleneck's queue.
//!
//! CUBIC sends until that queue overflows, and every small message then waits in it. This limit
//! shrinks while the round-trip time exceeds its minimum by more than a target, as in LEDBAT.

use std::time::Duration;

use tokio::time::Instant;

const MIN_LIMIT: usize = 32 << 10;
const MIN_TARGET_DELAY: Duration = Duration::from_millis(10);
/// A delay that lasts this many round trips at `MIN_LIMIT` is not this sender's queue.
const REBASE_ROUND_COUNT: u32 = 3;

pub(crate) struct DelayLimit {
    limit: usize,
    base_rtt: Duration,
    round_end: Option<Instant>,
    /// The most bytes in flight during this round trip.
    peak_length: usize,
    rounds_at_min_limit: u32,
}

impl DelayLimit {
    pub(crate) fn new() -> Self {
        Self {
            limit: usize::MAX,
            base_rtt: Duration::MAX,
            round_end: None,
            peak_length: 0,
            rounds_at_min_limit: 0,
        }
    }

    /// Takes the current `rtt` and `in_flight_length`, and returns how many more bytes may leave.
    pub(crate) fn update_allowance(
        &mut self,
        now: Instant,
        rtt: Duration,
        in_flight_length: usize,
    ) -> usize {
        self.base_rtt = self.base_rtt.min(rtt);
        self.peak_length = self.peak_length.max(in_flight_length);
        // With nothing in flight, `rtt` dates from the previous burst.
        if in_flight_length > 0 && self.round_end.is_none_or(|end| now >= end) {
            self.finish_round(rtt);
            self.round_end = Some(now + rtt);
            self.peak_length = in_flight_length;
        }
        self.limit.saturating_sub(in_flight_length)
    }

    fn finish_round(&mut self, rtt: Duration) {
        let target_rtt = self.base_rtt + MIN_TARGET_DELAY.max(self.base_rtt / 4);
        let factor = target_rtt.div_duration_f64(rtt).clamp(0.5, 1.5);
        if rtt <= target_rtt {
            self.rounds_at_min_limit = 0;
            if self.peak_length >= self.limit / 2 {
                self.limit = (self.limit as f64 * factor) as usize;
            }
        } else if self.limit > MIN_LIMIT {
            self.limit = MIN_LIMIT.max((self.limit.min(self.peak_length) as f64 * factor) as usize);
        } else {
            self.rounds_at_min_limit += 1;
            if self.rounds_at_min_limit >= REBASE_ROUND_COUNT {
                *self = Self::new();
            }
        }
    }
}
