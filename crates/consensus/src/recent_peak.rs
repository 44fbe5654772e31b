//! The maximum of the durations recorded in a sliding window.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct RecentPeak<const WINDOW_SECONDS: u64> {
    /// The values that no later one exceeds, with their times, oldest first.
    peaks: VecDeque<(Instant, Duration)>,
}

impl<const WINDOW_SECONDS: u64> RecentPeak<WINDOW_SECONDS> {
    pub fn record_value(&mut self, value: Duration) {
        (self.peaks).retain(|(time, peak)| *peak > value && Self::is_recent(*time));
        self.peaks.push_back((Instant::now(), value));
    }

    pub fn get_peak(&self) -> Duration {
        (self.peaks.iter().find(|(time, _)| Self::is_recent(*time)))
            .map_or(Duration::ZERO, |(_, peak)| *peak)
    }

    fn is_recent(time: Instant) -> bool {
        time.elapsed().as_secs() < WINDOW_SECONDS
    }
}
