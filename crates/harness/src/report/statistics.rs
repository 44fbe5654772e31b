//! Counts and latency percentiles of a set of jobs.

use serde::{Deserialize, Serialize};

use super::{JobOutcome, JobSummary};

/// Nearest-rank percentiles in milliseconds. All are 0 without samples.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Percentiles {
    /// Computes the percentiles of `samples_us`.
    pub fn from_microseconds(samples_us: impl Iterator<Item = u64>) -> Self {
        let mut samples_us = Vec::from_iter(samples_us);
        samples_us.sort_unstable();
        let get_ms = |permille: usize| {
            let rank = (samples_us.len() * permille).div_ceil(1000);
            rank.checked_sub(1)
                .map_or(0.0, |index| samples_us[index] as f64 / 1e3)
        };
        Self {
            p50: get_ms(500),
            p99: get_ms(990),
            p999: get_ms(999),
            max: get_ms(1000),
        }
    }
}

/// Jobs by outcome. `offered = admitted + refused + unanswered`, and
/// `admitted = on_time + late + failed + expired + unfinished`.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub(crate) struct Counts {
    pub offered_count: u64,
    pub admitted_count: u64,
    pub refused_count: u64,
    /// The refusals with status 429.
    pub overloaded_count: u64,
    pub unanswered_count: u64,
    pub on_time_count: u64,
    pub late_count: u64,
    pub failed_count: u64,
    pub expired_count: u64,
    pub unfinished_count: u64,
    pub approved_count: u64,
    /// The jobs with a missing contributor.
    pub incomplete_count: u64,
    /// The successes decided at most 50 ms before their cut-off.
    pub near_cutoff_count: u64,
}

impl Counts {
    /// Counts `jobs`.
    pub fn from_jobs<'a>(jobs: impl Iterator<Item = &'a JobSummary>) -> Self {
        let mut counts = Self::default();
        for job in jobs {
            counts.offered_count += 1;
            counts.admitted_count += u64::from(job.is_admitted());
            counts.overloaded_count += u64::from(job.outcome == JobOutcome::Overloaded);
            counts.approved_count += u64::from(job.is_approved);
            counts.incomplete_count += u64::from(!job.missing_banks.is_empty());
            counts.near_cutoff_count += u64::from(job.is_near_cutoff);
            *match job.outcome {
                JobOutcome::OnTime => &mut counts.on_time_count,
                JobOutcome::Late => &mut counts.late_count,
                JobOutcome::Failed => &mut counts.failed_count,
                JobOutcome::Expired => &mut counts.expired_count,
                JobOutcome::Unfinished => &mut counts.unfinished_count,
                JobOutcome::Overloaded | JobOutcome::Rejected => &mut counts.refused_count,
                JobOutcome::Unanswered => &mut counts.unanswered_count,
            } += 1;
        }
        counts
    }
}

impl JobSummary {
    pub(super) fn is_admitted(&self) -> bool {
        self.job_id_suffix.is_some()
    }
}

/// The counts and the latency of a set of jobs.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct JobStatistics {
    #[serde(flatten)]
    pub counts: Counts,
    /// From the scheduled arrival to the first callback, of every job that had one.
    pub latency_ms: Percentiles,
}

impl JobStatistics {
    pub(super) fn from_jobs(jobs: &[&JobSummary]) -> Self {
        Self {
            counts: Counts::from_jobs(jobs.iter().copied()),
            latency_ms: Percentiles::from_microseconds(
                jobs.iter().filter_map(|job| job.callback_delay_us),
            ),
        }
    }
}

/// Returns the longest time from an arrival to the next acknowledgement of that job or, if it had
/// none, of any later job. `jobs` are in order of arrival.
pub(super) fn find_longest_write_outage_us(jobs: &[&JobSummary]) -> u64 {
    let mut next_acknowledgement_us = None;
    let mut longest_us = 0;
    for job in jobs.iter().rev() {
        let delay_us = job.response_delay_us.filter(|_| job.is_admitted());
        let own_us = delay_us.map(|delay_us| job.arrival_us + delay_us);
        next_acknowledgement_us = next_acknowledgement_us.into_iter().chain(own_us).min();
        if let Some(time_us) = own_us.or(next_acknowledgement_us) {
            longest_us = longest_us.max(time_us - job.arrival_us);
        }
    }
    longest_us
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let percentiles = Percentiles::from_microseconds((1..=1000).rev().map(|ms| ms * 1000));
        assert_eq!(
            percentiles,
            Percentiles {
                p50: 500.0,
                p99: 990.0,
                p999: 999.0,
                max: 1000.0
            }
        );
        assert_eq!(
            Percentiles::from_microseconds([].into_iter()),
            Percentiles::default()
        );
    }
}
