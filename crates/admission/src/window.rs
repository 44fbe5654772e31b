//! The limit on the work in flight.
//!
//! By Little's law, work in flight is throughput times delay. So the window is the highest recent
//! throughput times the target delay. A headroom on top lets it start from zero and grow. The longer
//! an unloaded job takes, the slower the window grows, so the headroom is proportional to that delay.

use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;

use crate::{MEMORY_MS, SMOOTHING_MS, TARGET_DELAY_MS, average::compute_decay};

/// The time constant of the throughput. Results leave a queue in bursts, faster than it is served.
const THROUGHPUT_SMOOTHING_MS: f64 = 2.0 * SMOOTHING_MS;
/// The headroom of each group over the shortest delay: two thirds of the design's peak rate. With
/// less, a cold shard on a slow network refuses the peak. With more, a small cold one expires jobs.
const HEADROOM_JOBS_PER_SECOND: f64 = 17.0;
/// The rate of each group that needs no evidence.
const MIN_JOBS_PER_SECOND: f64 = 1.0;
/// The shortest delay that is assumed before the first result, and after an idle period.
const MAX_HEADROOM_MS: f64 = 800.0;

/// Returns how long a job of `delay_ms` counts against the credits, which a heartbeat returns.
pub fn compute_credit_time_ms(delay_ms: f64) -> f64 {
    delay_ms + HEARTBEAT_INTERVAL_MS as f64 / 2.0
}

pub struct Window {
    /// In cost per millisecond.
    throughput: f64,
    peak_throughput: f64,
    /// The shortest recent credit time.
    headroom_ms: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            throughput: 0.0,
            peak_throughput: 0.0,
            headroom_ms: MAX_HEADROOM_MS,
        }
    }
}

impl Window {
    /// Records finished work of `cost`, at a time when the mean delay is `delay_ms`.
    pub fn record_result(&mut self, cost: u32, delay_ms: f64) {
        self.throughput += f64::from(cost) / THROUGHPUT_SMOOTHING_MS;
        self.peak_throughput = self.peak_throughput.max(self.throughput);
        self.headroom_ms = self.headroom_ms.min(compute_credit_time_ms(delay_ms));
    }

    /// Ages the estimates. The shortest delay is kept while `may_have_queue`, which would inflate it.
    pub fn advance_time(&mut self, elapsed_ms: f64, may_have_queue: bool) {
        self.throughput *= compute_decay(elapsed_ms, THROUGHPUT_SMOOTHING_MS);
        self.peak_throughput *= compute_decay(elapsed_ms, MEMORY_MS);
        if !may_have_queue {
            let increase_ms = MAX_HEADROOM_MS * elapsed_ms / MEMORY_MS;
            self.headroom_ms = MAX_HEADROOM_MS.min(self.headroom_ms + increase_ms);
        }
    }

    /// Reduces the headroom to its minimum of one job for each group.
    pub fn remove_headroom(&mut self) {
        self.headroom_ms = 0.0;
    }

    /// Returns the cost that `group_count` groups may have in flight, with jobs of `job_cost`.
    pub fn compute_size(&self, group_count: u32, job_cost: f64) -> f64 {
        let headroom_job_count = f64::from(group_count)
            * (HEADROOM_JOBS_PER_SECOND * self.headroom_ms / 1000.0).max(1.0);
        self.peak_throughput * TARGET_DELAY_MS + headroom_job_count * job_cost
    }

    /// Returns the cost that `group_count` groups are expected to finish in `time_ms`, with jobs of
    /// `job_cost`: at the highest recent throughput, or at the rate that the headroom assumes.
    pub fn predict_finished_cost(&self, group_count: u32, job_cost: f64, time_ms: f64) -> f64 {
        let assumed_rate = f64::from(group_count) * HEADROOM_JOBS_PER_SECOND * job_cost;
        self.get_cost_per_second().max(assumed_rate) * time_ms / 1000.0
    }

    /// Returns the live cost that the results prove `group_count` groups to finish in `time_ms`, with jobs
    /// of `job_cost`. The headroom for `network_delay_ms` is in no queue, and so needs no proof.
    ///
    /// Below overload, the peak throughput and `service_rate` are lower bounds on the capacity. If the shard
    /// `is_overloaded`, the peak may be outdated, or a burst of results.
    pub fn compute_proven_cost(
        &self,
        group_count: u32,
        job_cost: f64,
        time_ms: f64,
        network_delay_ms: f64,
        is_overloaded: bool,
        service_rate: f64,
    ) -> f64 {
        let unit_rate = f64::from(group_count) * job_cost / 1000.0;
        let throughput = match is_overloaded {
            true => service_rate,
            false => service_rate.max(self.peak_throughput),
        };
        let headroom_ms = (self.headroom_ms).min(compute_credit_time_ms(network_delay_ms));
        throughput.max(MIN_JOBS_PER_SECOND * unit_rate) * time_ms
            + HEADROOM_JOBS_PER_SECOND * unit_rate * headroom_ms
    }

    /// Returns the highest recent throughput.
    pub fn get_cost_per_second(&self) -> f64 {
        self.peak_throughput * 1000.0
    }
}
