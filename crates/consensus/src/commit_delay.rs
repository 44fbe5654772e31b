//! How much longer commits take than they can. See `journal/consensus-batching.md`.

use std::time::Duration;

/// The weight of a new latency in the mean is one in this many.
const SMOOTHING_DIVISOR: u32 = 8;
/// The minimum rises this slowly, so that it follows a lasting change of network or disks.
const MINIMUM_DRIFT_DIVISOR: u32 = 4096;

/// The latencies of a leader's entries, from their creation to their application.
#[derive(Default)]
pub(crate) struct CommitDelay {
    mean: Duration,
    minimum: Option<Duration>,
}

impl CommitDelay {
    pub fn record_latency(&mut self, latency: Duration) {
        self.mean = (self.mean * (SMOOTHING_DIVISOR - 1) + latency) / SMOOTHING_DIVISOR;
        let minimum = self.minimum.unwrap_or(latency).min(latency);
        self.minimum = Some(minimum + (latency - minimum) / MINIMUM_DRIFT_DIVISOR);
    }

    /// Returns the time that entries wait for a CPU or a disk. Distance does not count, even if
    /// `round_trip` has grown since the minimum was seen.
    pub fn get_queueing_delay(&self, round_trip: Duration) -> Duration {
        (self.mean).saturating_sub(self.minimum.unwrap_or_default().max(round_trip))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_delay_ms(latencies_ms: &[u64]) -> u128 {
        let mut delay = CommitDelay::default();
        for &latency_ms in latencies_ms {
            (0..100).for_each(|_| delay.record_latency(Duration::from_millis(latency_ms)));
        }
        delay.get_queueing_delay(Duration::ZERO).as_millis()
    }

    #[test]
    fn only_latency_above_the_minimum_counts() {
        assert_eq!(measure_delay_ms(&[22]), 0);
        assert_eq!(measure_delay_ms(&[2, 22]), 19);
        assert_eq!(measure_delay_ms(&[2, 22, 2]), 0);
    }
}
