//! The coordinator's long polls for leases.
//!
//! A lease that is granted while the next poll is on its way would wait for up to a round trip. So
//! several polls wait at a distant ledger, which answers one of them for each new lease.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::ledger_api::{GroupRequest, PolledLeases};
use bulwark_types::{batch::CommittedLease, ids::FencingToken};

use crate::{LedgerCall, context::Context};

const POLL_WAIT_MS: u32 = 300;
/// A poll without a response is replaced after this time and a round trip.
const POLL_TIMEOUT: Duration = Duration::from_millis(400);
/// One more poll can wait for each multiple of this in the round trip.
const ROUND_TRIP_PER_POLL: Duration = Duration::from_millis(4);
const MAX_EXTRA_POLL_COUNT: usize = 7;

/// Returns the polls to keep waiting beside the first. A lease lives for several round trips, so
/// `lease_count` is several times the leases that are expected within one.
pub(super) fn count_extra_polls(lease_count: usize, min_round_trip: Duration) -> usize {
    (min_round_trip.div_duration_f64(ROUND_TRIP_PER_POLL) as usize)
        .min(lease_count + 1)
        .min(MAX_EXTRA_POLL_COUNT)
}

#[derive(Default)]
pub(super) struct Polls {
    first_call: Option<LedgerCall>,
    /// Each unanswered poll with the time at which it is replaced.
    pending: Vec<(LedgerCall, Duration)>,
    has_gap: bool,
    /// The newest poll that asked for a repetition.
    repetition: Option<LedgerCall>,
    /// The leases of the responses that have overtaken another, by `previous_token`.
    early_leases: BTreeMap<FencingToken, Vec<CommittedLease>>,
}

impl Polls {
    /// Returns false for the poll of an earlier term. That had its own `after_token`, so its response
    /// may skip live leases.
    pub(super) fn record_response(&mut self, call: LedgerCall) -> bool {
        self.pending.retain(|entry| entry.0 != call);
        self.first_call.is_some_and(|first_call| call >= first_call)
    }

    /// Takes the response to `call`, and returns the leases that follow `last_token` without a gap.
    pub(super) fn order_leases(
        &mut self,
        call: LedgerCall,
        polled: PolledLeases,
        mut last_token: FencingToken,
    ) -> Vec<CommittedLease> {
        (self.early_leases.entry(polled.previous_token).or_default()).extend(polled.leases);
        let mut leases = Vec::new();
        while let Some(entry) = self.early_leases.first_entry()
            && *entry.key() <= last_token
        {
            for lease in entry.remove() {
                if lease.lease.token > last_token {
                    last_token = lease.lease.token;
                    leases.push(lease);
                }
            }
        }
        // The missing leases may have ended, and then no response closes the gap.
        if self.repetition == Some(call) && !self.early_leases.is_empty() {
            self.early_leases.clear();
            self.record_gap();
        }
        leases
    }

    /// Returns whether a response has shown that the group has leases which the coordinator lacks.
    pub(super) fn has_missing_leases(&self) -> bool {
        self.has_gap || self.is_repetition_pending() || !self.early_leases.is_empty()
    }

    fn is_repetition_pending(&self) -> bool {
        (self.pending.iter()).any(|entry| Some(entry.0) == self.repetition)
    }

    /// Records that a response was lost or overtaken. The next poll asks for a repetition, unless one is pending.
    fn record_gap(&mut self) {
        self.has_gap |= !self.is_repetition_pending();
    }

    /// Sends polls until `extra_count` more than one are pending.
    pub(super) fn send_polls(
        &mut self,
        context: &mut Context,
        term: u64,
        after_token: FencingToken,
        extra_count: usize,
        round_trip: Duration,
    ) {
        (self.pending).retain(|&(_, end_time)| !context.clock.check_timer(end_time));
        if !self.early_leases.is_empty() {
            self.record_gap();
        }
        while self.has_gap || self.pending.len() <= extra_count {
            let is_repetition = std::mem::take(&mut self.has_gap);
            let wait_ms = if is_repetition { 0 } else { POLL_WAIT_MS };
            let call = context.call_ledger(GroupRequest::PollBatchLeases {
                term,
                after_token,
                wait_ms,
            });
            let end_time = context.get_now() + POLL_TIMEOUT + round_trip;
            context.clock.check_timer(end_time);
            self.first_call.get_or_insert(call);
            if is_repetition {
                self.repetition = Some(call);
            }
            self.pending.push((call, end_time));
        }
    }
}
