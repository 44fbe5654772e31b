//! Predicts how long a job waits for one group, and how long the group then takes.

use bulwark_protocol::{ledger_api::REPORT_INTERVAL_MS, time::Timestamp};

use crate::state::GroupLoad;

/// How long after its offer has expired a group is expected to resume.
const MAX_OVERDUE_MS: u64 = 1000;
/// How long a group that reports no production is expected to resume.
const GRACE_PERIOD_MS: u64 = 1500;
/// The production assumed of a group that has not measured its own yet: about 50 default jobs.
const INITIAL_BLOCKS_PER_SECOND: u64 = 15_000;
const INITIAL_SERVICE_MS: f64 = 20.0;
/// The weight of one sample in the mean service time.
const SERVICE_GAIN: f64 = 1.0 / 16.0;
/// How fast the shortest service time is forgotten, so that it follows a network that became slower.
const UNLOADED_DRIFT_MS_PER_MS: f64 = 0.005;
/// The time constant of the measured drain rate.
const DRAIN_WINDOW_MS: f64 = 1000.0;
/// The backlogged time that the measured drain rate needs.
const MIN_BACKLOGGED_MS: f64 = 300.0;

pub(super) struct Forecast {
    /// The time until the lease.
    pub wait_ms: f64,
    /// The time from the lease to the result.
    pub service_ms: f64,
    /// The shortest recent service time.
    pub unloaded_ms: f64,
    pub is_idle: bool,
}

/// Admitted submissions that are still in the log.
#[derive(Default)]
pub(super) struct ReservedWork {
    pub job_count: u64,
    pub block_count: u64,
}

#[derive(Default)]
pub(super) struct GroupEstimator {
    /// Indexed by whether the jobs are deferrable. Those delay only other deferrable jobs.
    pub reserved: [ReservedWork; 2],
    service_ms: Option<f64>,
    /// The shortest recent service time, and the time of its last update.
    unloaded: Option<(f64, Timestamp)>,
    /// The newest positive production rate, and the time of its report.
    production: Option<(u64, Timestamp)>,
    previous_load: GroupLoad,
    /// Blocks leased since `previous_load`.
    leased_block_count: u64,
    /// Decayed sums over the intervals that began and ended with a queue.
    backlogged_ms: f64,
    drained_block_count: f64,
}

impl GroupEstimator {
    pub fn observe_lease(&mut self, block_count: u64) {
        self.leased_block_count += block_count;
    }

    /// A sample counts as at most twice the mean, so the jobs of one pause move the mean little.
    pub fn observe_result(&mut self, duration_ms: f64) {
        let mean_ms = self.service_ms.get_or_insert(INITIAL_SERVICE_MS);
        let sample_ms = duration_ms.min(2.0 * *mean_ms + INITIAL_SERVICE_MS);
        *mean_ms += SERVICE_GAIN * (sample_ms - *mean_ms);
    }

    /// Returns the service time without queueing, which is the shortest recent `duration_ms`.
    pub fn update_unloaded_ms(&mut self, duration_ms: f64, now: Timestamp) -> f64 {
        let (previous_ms, updated_at) = self.unloaded.unwrap_or((duration_ms, now));
        let drift_ms = UNLOADED_DRIFT_MS_PER_MS * now.get_ms_since(updated_at) as f64;
        (self
            .unloaded
            .insert((duration_ms.min(previous_ms + drift_ms), now)))
        .0
    }

    pub fn reset_unloaded_time(&mut self) {
        self.unloaded = None;
    }

    pub fn observe_offer(&mut self, load: &GroupLoad) {
        match load.production_blocks_per_second {
            0 => _ = (self.production).get_or_insert((INITIAL_BLOCKS_PER_SECOND, load.reported_at)),
            rate => self.production = Some((rate, load.reported_at)),
        }
        let interval_ms = (load.reported_at).get_ms_since(self.previous_load.reported_at);
        let decay = (-(interval_ms as f64) / DRAIN_WINDOW_MS).exp();
        self.backlogged_ms *= decay;
        self.drained_block_count *= decay;
        // A longer interval is a pause of the coordinator or of the ledger, not the group's rate.
        let is_regular = interval_ms <= REPORT_INTERVAL_MS * 5 / 4;
        if is_regular && load.queued_count > 0.0 && self.previous_load.queued_count > 0.0 {
            self.backlogged_ms += interval_ms as f64;
            self.drained_block_count += self.leased_block_count as f64;
        }
        (self.previous_load, self.leased_block_count) = (*load, 0);
    }

    /// Returns `None` if the group is not expected to lease a job of `block_count` blocks.
    pub fn forecast_job(
        &self,
        load: &GroupLoad,
        overdue_ms: u64,
        block_count: u64,
        is_deferrable: bool,
    ) -> Option<Forecast> {
        if overdue_ms > MAX_OVERDUE_MS || !load.has_quorum || load.max_lease_count == 0 {
            return None;
        }
        let service_ms = self.service_ms.unwrap_or(INITIAL_SERVICE_MS);
        let (mut waiting_count, mut waiting_blocks) = (load.queued_count, load.queued_block_count);
        for reserved in &self.reserved[..=usize::from(is_deferrable)] {
            waiting_count += reserved.job_count as f64;
            waiting_blocks += reserved.block_count as f64;
        }

        let slot_count = f64::from(load.max_lease_count);
        let missing_slots = waiting_count + f64::from(load.leased_count) + 1.0 - slot_count;
        let slot_wait_ms = missing_slots * service_ms / slot_count;

        let missing_blocks = waiting_blocks + block_count as f64 - load.stock_block_count as f64;
        let stock_wait_ms = if missing_blocks > 0.0 {
            1000.0 * missing_blocks / self.get_production_rate(load)? as f64
        } else {
            0.0
        };

        // The reported rates are upper bounds when generation and evaluation compete for the CPU.
        let measured_wait_ms = if self.backlogged_ms >= MIN_BACKLOGGED_MS {
            load.queued_block_count * self.backlogged_ms / self.drained_block_count.max(1.0)
        } else {
            0.0
        };
        Some(Forecast {
            wait_ms: slot_wait_ms.max(stock_wait_ms).max(measured_wait_ms) + overdue_ms as f64,
            service_ms,
            unloaded_ms: self.unloaded.map_or(0.0, |(unloaded_ms, _)| unloaded_ms),
            is_idle: load.leased_count == 0 && waiting_count == 0.0,
        })
    }

    fn get_production_rate(&self, load: &GroupLoad) -> Option<u64> {
        let (rate, reported_at) = self.production?;
        (load.reported_at.get_ms_since(reported_at) <= GRACE_PERIOD_MS).then_some(rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferrable_jobs_in_the_log_delay_only_deferrable_jobs() {
        let load = GroupLoad {
            has_quorum: true,
            max_lease_count: 32,
            stock_block_count: 1000,
            production_blocks_per_second: 1000,
            ..GroupLoad::default()
        };
        let mut estimator = GroupEstimator::default();
        estimator.observe_offer(&load);
        estimator.reserved[usize::from(true)] = ReservedWork {
            job_count: 500,
            block_count: 5990,
        };
        let waits_ms = [false, true].map(|is_deferrable| {
            let forecast = estimator.forecast_job(&load, 0, 10, is_deferrable);
            forecast.unwrap().wait_ms
        });
        assert_eq!(waits_ms, [0.0, 5000.0]);
    }
}
