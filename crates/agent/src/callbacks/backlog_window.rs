//! Limits the concurrent attempts of a backlog, so that it builds no queue inside the endpoint.
//!
//! New callbacks would wait in that queue, whatever their priority in the agent.

use std::time::Duration;

const INITIAL_SIZE: usize = 4;
const MAX_SIZE: usize = 48;
/// The time by which the mean attempt may exceed the lowest mean before the window shrinks.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Ends a round whose mean is still uncertain.
const MAX_SAMPLE_COUNT: usize = 32;

/// The size changes once for each round of attempts, since one slow attempt does not show a queue.
pub struct BacklogWindow {
    size: usize,
    /// The mean duration without a queue.
    base_seconds: Option<f64>,
    /// The durations of the present round.
    sample_seconds: Vec<f64>,
}

impl Default for BacklogWindow {
    fn default() -> Self {
        Self {
            size: INITIAL_SIZE,
            base_seconds: None,
            sample_seconds: Vec::new(),
        }
    }
}

impl BacklogWindow {
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Records a successful attempt that took `duration`.
    pub fn record_success(&mut self, duration: Duration) {
        let (samples, max_delay) = (&mut self.sample_seconds, MAX_QUEUE_DELAY.as_secs_f64());
        samples.push(duration.as_secs_f64());
        let count = samples.len() as f64;
        let mean = samples.iter().sum::<f64>() / count;
        let base = match self.size {
            // Attempts that had the window to themselves show an endpoint that has become slower.
            1 => mean,
            _ => mean.min(*self.base_seconds.get_or_insert(mean)),
        };
        let square_sum: f64 = samples.iter().map(|sample| (sample - mean).powi(2)).sum();
        let standard_error = (square_sum / (count * (count - 1.0))).sqrt();
        let is_uncertain = 4.0 * standard_error > max_delay.max(mean - base);
        if samples.len() < self.size.max(2) || (is_uncertain && samples.len() < MAX_SAMPLE_COUNT) {
            return;
        }
        samples.clear();
        // At an unchanged throughput, this size gives a queue of `MAX_QUEUE_DELAY`.
        let target_size = self.size as f64 * (base + max_delay) / mean;
        let size = match mean - base {
            delay if delay < max_delay / 2.0 => 2 * self.size,
            delay if delay < max_delay => target_size.ceil() as usize,
            _ => target_size as usize,
        };
        (self.size, self.base_seconds) = (size.clamp(1, MAX_SIZE), Some(base));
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
        assert!(window.get_size() > MAX_SIZE / 2, "{}", window.get_size());
    }

    /// See `journal/bugs/variable-latency-throttles-backlog.md`.
    #[test]
    #[should_panic(expected = "variable-latency-throttles-backlog: the window is small")]
    fn widely_variable_latency_does_not_shrink_the_window() {
        use rand::{Rng, SeedableRng, rngs::StdRng};
        let (mut window, mut rng) = (BacklogWindow::default(), StdRng::seed_from_u64(0));
        let sizes = (0..10_000).map(|_| {
            window.record_success(Duration::from_millis(rng.random_range(0..2000)));
            window.get_size()
        });
        assert!(
            sizes.sum::<usize>() / 10_000 > MAX_SIZE / 2,
            "variable-latency-throttles-backlog: the window is small"
        );
    }

    /// The endpoint serves one request in 50 ms, and answers every fifth at once.
    #[test]
    fn fast_responses_hide_no_queue() {
        let mut window = BacklogWindow::default();
        for index in 1..2000 {
            let queue_ms = 50 * window.get_size() as u64;
            assert!(queue_ms <= 400, "{queue_ms} ms at attempt {index}");
            window.record_success(Duration::from_millis(if index % 5 == 0 {
                5
            } else {
                queue_ms
            }));
        }
    }
}
