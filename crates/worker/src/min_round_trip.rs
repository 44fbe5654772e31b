//! The shortest recent round trip of a link, which is the network's part of it. On a saturated host
//! the median is tens of milliseconds of CPU queueing. See `journal/host-saturation.md`.

use std::time::Duration;

/// A sample counts for one to two such intervals.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct MinRoundTrip {
    interval_end: Duration,
    current: Option<Duration>,
    previous: Option<Duration>,
}

impl MinRoundTrip {
    pub(crate) fn record_sample(&mut self, now: Duration, sample: Duration) {
        if now >= self.interval_end {
            (self.previous, self.interval_end) = (self.current.take(), now + INTERVAL);
        }
        self.current = Some(self.current.map_or(sample, |current| current.min(sample)));
    }

    /// Returns zero before the first sample.
    pub(crate) fn get_value(&self) -> Duration {
        let minima = self.current.into_iter().chain(self.previous);
        minima.min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_sample_hides_queueing_and_expires_within_two_intervals() {
        let mut minimum = MinRoundTrip::default();
        for index in 0..=40 {
            let sample = Duration::from_millis(if index == 5 { 1 } else { 50 });
            minimum.record_sample(Duration::from_millis(index * 50), sample);
            let expected_ms = if (5..40).contains(&index) { 1 } else { 50 };
            assert_eq!(minimum.get_value(), Duration::from_millis(expected_ms));
        }
    }
}
