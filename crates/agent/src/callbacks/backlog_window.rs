//! Limits the concurrent attempts of a backlog, so that it builds no queue inside the endpoint.
//!
//! New callbacks would wait in that queue, whatever their priority in the agent.

use std::time::Duration;

const INITIAL_SIZE: usize = 4;
const MAX_SIZE: usize = 48;
/// The time by which an attempt may exceed the shortest one before the window shrinks.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// A queue delays every attempt, so fewer consecutive slow ones are only variance.
const MIN_SLOW_ATTEMPT_COUNT: usize = 8;

pub struct BacklogWindow {
    size: usize,
    min_duration: Duration,
    slow_attempt_count: usize,
}

impl Default for BacklogWindow {
    fn default() -> Self {
        Self {
            size: INITIAL_SIZE,
            min_duration: Duration::MAX,
            slow_attempt_count: 0,
        }
    }
}

impl BacklogWindow {
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Records a successful attempt that took `duration`.
    pub fn record_success(&mut self, duration: Duration) {
        // An attempt that had the window to itself shows an endpoint that has become slower.
        if self.size == 1 || duration < self.min_duration {
            self.min_duration = duration;
        }
        self.slow_attempt_count = match duration - self.min_duration > MAX_QUEUE_DELAY {
            true => self.slow_attempt_count + 1,
            false => 0,
        };
        self.size = match self.slow_attempt_count {
            0 => MAX_SIZE.min(self.size + 1),
            1..MIN_SLOW_ATTEMPT_COUNT => self.size,
            _ => self.size - 1,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variable_latency_does_not_shrink_the_window() {
        let mut window = BacklogWindow::default();
        for duration_ms in [50, 200, 300, 250].repeat(MAX_SIZE) {
            window.record_success(Duration::from_millis(duration_ms));
        }
        assert_eq!(window.get_size(), MAX_SIZE);
    }
}
