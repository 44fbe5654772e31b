//! Admission control: refuses what cannot finish in time, and the heaviest banks' excess first.
//!
//! Its estimates are local to a replica and never affect the replicated state. Every replica keeps
//! the group estimates current, so a new leader starts with them. See `journal/ledger-admission.md`.

mod commit_latency;
mod congestion;
mod estimator;
mod fairness;
mod saturation;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use bulwark_protocol::{ids::GroupId, job::JobHeader, time::Timestamp};

use self::{
    commit_latency::{CommitLatency, MAX_NETWORK_MS},
    congestion::{CongestionDetector, TARGET_WAIT_MS},
    estimator::{Forecast, GroupEstimator},
    fairness::FairShares,
    saturation::SaturationEstimator,
};
use crate::state::{Event, LedgerState};

/// The part of a job's slack that its predicted wait may use. The rest absorbs errors and faults.
const MAX_SLACK_FRACTION: f64 = 0.6;
/// The same for a bank above its fair share, so that the others still have room at a burst's start.
const HEAVY_SLACK_FRACTION: f64 = 0.3;
/// The same while the demand is sustainable and little queues, so that the delay is the network's.
const SUSTAINABLE_SLACK_FRACTION: f64 = 0.5;
/// The range of that part for a heavy bank's deferrable jobs. While a burst is being collected,
/// the queue drains more slowly than it will afterwards.
const DEFERRED_SLACK_FRACTIONS: (f64, f64) = (0.5, 0.55);
/// An evaluation that takes longer than this, and than the network explains, queues inside its group.
const MAX_UNLOADED_SERVICE_MS: f64 = 500.0;
const MAX_LIVE_BYTES: u64 = 256 << 20;
const MAX_BANK_LIVE_BYTES: u64 = 64 << 20;
const RETRY_AFTER_RANGE_MS: (f64, f64) = (100.0, 2000.0);

/// A job that asks for admission.
#[derive(Clone, Copy)]
pub(crate) struct Applicant<'a> {
    pub header: &'a JobHeader,
    pub block_count: u64,
    pub cutoff: Timestamp,
}

/// A refusal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Refusal {
    /// The label of the refusal in metrics.
    pub reason: &'static str,
    pub retry_after_ms: u32,
}

impl Refusal {
    pub fn new(reason: &'static str, wait_ms: f64) -> Self {
        let (min_ms, max_ms) = RETRY_AFTER_RANGE_MS;
        Self {
            reason,
            retry_after_ms: wait_ms.clamp(min_ms, max_ms) as u32,
        }
    }
}

/// What admitted submissions will add to the state once the log has applied them.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Reservation {
    group: GroupId,
    block_count: u64,
    byte_count: u64,
    is_deferrable: bool,
}

#[derive(Default)]
pub(crate) struct Admission {
    groups: BTreeMap<GroupId, GroupEstimator>,
    shares: FairShares,
    congestion: CongestionDetector,
    saturation: SaturationEstimator,
    commit_latency: CommitLatency,
    /// Without deferrable jobs, which will queue and not add to the running leases.
    reserved_count: usize,
    reserved_bytes: u64,
    pub refused_count: u64,
}

impl Admission {
    /// Updates the estimates from the `events` of the entry that `state` applied last.
    pub fn observe_events(&mut self, state: &LedgerState, events: &[Event]) {
        for event in events {
            match *event {
                Event::Leased {
                    group, block_count, ..
                } => {
                    (self.groups.entry(group).or_default()).observe_lease(block_count);
                    self.shares.record_lease(block_count, state.get_time());
                    self.saturation.observe_request(state.get_time());
                }
                Event::Evaluated { group, duration_ms }
                    if !state.has_resumed_within(duration_ms) =>
                {
                    let (duration_ms, now) = (duration_ms as f64, state.get_time());
                    let estimator = self.groups.entry(group).or_default();
                    estimator.observe_result(duration_ms);
                    let unloaded_ms = estimator.update_unloaded_ms(duration_ms, now);
                    (self.saturation).observe_result(duration_ms, unloaded_ms, now);
                    if duration_ms <= MAX_NETWORK_MS && self.saturation.is_excess_persistent(now) {
                        self.saturation.reset_excess();
                        (self.groups.values_mut()).for_each(GroupEstimator::reset_unloaded_time);
                    }
                }
                Event::Offered(group) => (self.groups.entry(group).or_default())
                    .observe_offer(&state.measure_group_load(group)),
                _ => {}
            }
        }
    }

    /// Records the time from a submission's proposal to its application.
    pub fn observe_commit(&mut self, duration: Duration, now: Timestamp) {
        self.commit_latency
            .observe_commit(duration.as_secs_f64() * 1000.0, now);
    }

    /// Returns the candidate that is expected to take `applicant`, or the reason to refuse it.
    pub fn check_applicant(
        &mut self,
        state: &LedgerState,
        applicant: Applicant<'_>,
        now: Timestamp,
    ) -> Result<GroupId, Refusal> {
        let decision = self.decide_admission(state, applicant, now);
        if decision.is_err() {
            self.refused_count += 1;
            self.saturation.observe_request(now);
            (self.shares).record_request(
                applicant.header.submitter,
                applicant.block_count,
                false,
                now,
            );
        }
        decision
    }

    /// Admits `applicant` to `group`. The caller releases the reservation when its proposal ends.
    pub fn reserve_capacity(
        &mut self,
        state: &LedgerState,
        applicant: Applicant<'_>,
        group: GroupId,
        byte_count: u64,
        now: Timestamp,
    ) -> Reservation {
        let block_count = applicant.block_count;
        (self.shares).record_request(applicant.header.submitter, block_count, true, now);
        let estimator = self.groups.entry(group).or_default();
        let is_deferrable = state.is_deferrable(applicant.cutoff, now);
        let reserved = &mut estimator.reserved[usize::from(is_deferrable)];
        reserved.job_count += 1;
        reserved.block_count += block_count;
        self.reserved_count += usize::from(!is_deferrable);
        self.reserved_bytes += byte_count;
        Reservation {
            group,
            block_count,
            byte_count,
            is_deferrable,
        }
    }

    pub fn release_reservation(&mut self, reservation: Reservation) {
        let estimator = self.groups.entry(reservation.group).or_default();
        let reserved = &mut estimator.reserved[usize::from(reservation.is_deferrable)];
        reserved.job_count -= 1;
        reserved.block_count -= reservation.block_count;
        self.reserved_count -= usize::from(!reservation.is_deferrable);
        self.reserved_bytes -= reservation.byte_count;
    }

    fn decide_admission(
        &mut self,
        state: &LedgerState,
        applicant: Applicant<'_>,
        now: Timestamp,
    ) -> Result<GroupId, Refusal> {
        let bank = applicant.header.submitter;
        if now >= applicant.cutoff {
            return Err(Refusal::new("past_cutoff", 0.0));
        }
        let (live_bytes, bank_bytes) = state.measure_live_bytes(bank);
        if live_bytes + self.reserved_bytes >= MAX_LIVE_BYTES || bank_bytes >= MAX_BANK_LIVE_BYTES {
            return Err(Refusal::new("memory", 1000.0));
        }
        let Some((group, forecast)) = self.select_candidate(state, applicant, now) else {
            return Err(Refusal::new("no_candidate", 500.0));
        };
        let Forecast {
            wait_ms,
            service_ms,
            unloaded_ms,
            is_idle,
        } = forecast;
        let running_count = state.count_leases() + self.reserved_count;
        let network_ms = self.commit_latency.estimate_network_ms();
        let wait_ms = wait_ms.max(
            self.saturation
                .predict_wait_ms(running_count, network_ms, now),
        );
        // A deferrable job's wait delays no other, so it is no sign of congestion.
        let is_deferrable = state.is_deferrable(applicant.cutoff, now);
        // Packet loss makes waits rise and fall at any load, so with a sustainable demand only
        // refusals start congestion.
        let is_sustainable = self.saturation.is_demand_sustainable(now);
        let is_congested =
            !is_deferrable && self.congestion.observe_wait(wait_ms, is_sustainable, now);
        // An idle group is never refused work, so an outdated service time gets a new sample.
        if is_idle && wait_ms == 0.0 {
            return Ok(group);
        }
        let remaining_ms = applicant.cutoff.get_ms_since(now) as f64;
        let slack_ms = remaining_ms - service_ms;
        if wait_ms > MAX_SLACK_FRACTION * slack_ms {
            return Err(Refusal::new("deadline", wait_ms));
        }
        let max_service_ms = match is_sustainable {
            true => MAX_UNLOADED_SERVICE_MS.max(unloaded_ms.clamp(network_ms, MAX_NETWORK_MS)),
            false => MAX_UNLOADED_SERVICE_MS,
        };
        let excess_ms = (service_ms - max_service_ms).max(0.0);
        let delay_ms = match is_sustainable {
            // The shard's saturation wait and the group's excess measure the same slow evaluations.
            true => wait_ms.max(forecast.wait_ms + excess_ms),
            false => wait_ms + excess_ms,
        };
        if delay_ms > 0.0
            && let Some(share_ratio) = self.shares.compare_with_share(bank, now)
        {
            let mut limit_ms = HEAVY_SLACK_FRACTION * slack_ms;
            // Of several heavy banks, the one that gets less tolerates a longer queue.
            let tolerance = share_ratio.powi(-4);
            if is_deferrable {
                let (min_fraction, max_fraction) = DEFERRED_SLACK_FRACTIONS;
                limit_ms = max_fraction.min(min_fraction * tolerance) * slack_ms;
            } else if is_congested {
                limit_ms = limit_ms.min(TARGET_WAIT_MS * tolerance);
            } else if is_sustainable && forecast.wait_ms < TARGET_WAIT_MS {
                limit_ms = SUSTAINABLE_SLACK_FRACTION * slack_ms;
            }
            if delay_ms > limit_ms {
                if !is_deferrable {
                    self.congestion.observe_refusal();
                }
                return Err(Refusal::new("fair_share", delay_ms));
            }
        }
        Ok(group)
    }

    fn select_candidate(
        &mut self,
        state: &LedgerState,
        applicant: Applicant<'_>,
        now: Timestamp,
    ) -> Option<(GroupId, Forecast)> {
        let is_deferrable = state.is_deferrable(applicant.cutoff, now);
        (applicant.header.candidates.iter())
            .filter_map(|&group| {
                let load = state.measure_load_until(group, applicant.cutoff);
                let overdue_ms = (state.measure_silence_ms(&load, now))
                    .saturating_sub(state.get_parameters().offer_lifetime_ms);
                let estimator = self.groups.entry(group).or_default();
                Some((
                    group,
                    estimator.forecast_job(
                        &load,
                        overdue_ms,
                        applicant.block_count,
                        is_deferrable,
                    )?,
                ))
            })
            .min_by(|(_, left), (_, right)| {
                (left.wait_ms + left.service_ms).total_cmp(&(right.wait_ms + right.service_ms))
            })
    }
}
