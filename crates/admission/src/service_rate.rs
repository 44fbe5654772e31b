//! The rate at which a shard finishes work while it has some.

use bulwark_types::time::Timestamp;

use crate::{SMOOTHING_MS, average::compute_decay};

/// The recent results over the time for which they were live. Unlike a throughput, it is not lowered by
/// the idle time before a burst, nor raised by slow jobs that finish together.
#[derive(Default)]
pub struct ServiceRate {
    cost: f64,
    busy_ms: f64,
    last_result_at: Timestamp,
}

impl ServiceRate {
    /// Records a job of `cost` that finished at `now`, after `duration_ms` in the ledger.
    pub fn record_result(&mut self, cost: u32, duration_ms: u64, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.last_result_at, now));
        let decay = compute_decay(elapsed_ms as f64, SMOOTHING_MS);
        self.cost = decay * self.cost + f64::from(cost);
        self.busy_ms = decay * self.busy_ms + duration_ms.min(elapsed_ms) as f64;
    }

    /// Returns the cost per millisecond. The time since the last result may be a stall, and so counts.
    pub fn compute_rate(&self, now: Timestamp) -> f64 {
        let elapsed_ms = now.get_ms_since(self.last_result_at) as f64;
        let decay = compute_decay(elapsed_ms, SMOOTHING_MS);
        decay * self.cost / (decay * self.busy_ms + elapsed_ms).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_that_finish_together_prove_their_cost_over_their_duration() {
        for duration_ms in [50, 2000] {
            let (mut rate, now) = (ServiceRate::default(), Timestamp(60_000));
            (0..8).for_each(|_| rate.record_result(100, duration_ms, now));
            assert_eq!(rate.compute_rate(now), 800.0 / duration_ms as f64);
            assert!(rate.compute_rate(now.add_ms(1000)) < rate.compute_rate(now) / 2.0);
        }
    }
}
