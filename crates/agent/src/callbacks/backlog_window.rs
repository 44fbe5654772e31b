//! Limits the concurrent attempts of a backlog, so that it builds no queue inside the endpoint.
//!
//! New callbacks would wait in that queue, whatever their priority in the agent.

use std::time::Duration;

const INITIAL_SIZE: usize = 4;
const MAX_SIZE: usize = 48;
/// The time by which an attempt may exceed the shortest one before the window shrinks.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

pub struct BacklogWindow {
    size: usize,
    min_duration: Duration,
}

impl Default for BacklogWindow {
    fn default() -> Self {
        Self {
            size: INITIAL_SIZE,
            min_duration: Duration::MAX,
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
        self.size = match duration - self.min_duration > MAX_QUEUE_DELAY {
            true => self.size - 1,
            false => MAX_SIZE.min(self.size + 1),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See `journal/bugs/variable-latency-throttles-backlog.md`.
    #[test]
    #[should_panic(expected = "variable-latency-throttles-backlog: the window is small")]
    fn variable_latency_does_not_shrink_the_window() {
        let mut window = BacklogWindow::default();
        for duration_ms in [50, 200, 300, 250].repeat(MAX_SIZE) {
            window.record_success(Duration::from_millis(duration_ms));
        }
        assert!(
            window.get_size() > MAX_SIZE / 2,
            "variable-latency-throttles-backlog: the window is small"
        );
    }
}
