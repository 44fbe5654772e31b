//! Finds out whether the ledger is slow for the coordinator alone.
//!
//! While a report is overdue, the coordinator and the other members make the same read at
//! the same time. A ledger that is slow or down for all makes nobody late.

use std::{collections::VecDeque, time::Duration};

use bulwark_messages::ledger_api::GroupRequest;

use crate::{
    LedgerCall, MemberSet, Message, context::Context, lateness::is_late, liveness::Liveness,
};

/// A request without a response for this long is overdue.
const MAX_REQUEST_AGE: Duration = Duration::from_millis(200);
/// The margin of [`is_late`] for probes.
const LATENESS_MARGIN: Duration = Duration::from_millis(100);
/// The timeout of a probe, and the time to the next unless it was late. It bounds the load on a slow ledger.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// This many consecutive late probes outlast a retransmission timeout.
const MAX_LATE_PROBE_COUNT: u32 = 3;
const MAX_PENDING_REPORT_COUNT: usize = 64;

/// A read of the coordinator that the ledger has not answered.
struct Probe {
    call: LedgerCall,
    /// The members whose reads it has answered.
    responders: MemberSet,
    /// The time until they were three.
    quorum_delay: Option<Duration>,
}

#[derive(Default)]
pub(super) struct LedgerProbes {
    /// The reports after the newest acknowledged one, each with its send time.
    pending_reports: VecDeque<(LedgerCall, Duration)>,
    running: Option<Probe>,
    /// When the newest probe started.
    start_time: Duration,
    next_probe_time: Duration,
    late_count: u32,
}

impl LedgerProbes {
    /// Returns whether three other members have repeatedly read much faster than the coordinator.
    pub(super) fn is_coordinator_late(&self) -> bool {
        self.late_count >= MAX_LATE_PROBE_COUNT
    }

    pub(super) fn record_report(&mut self, call: LedgerCall, now: Duration) {
        if self.pending_reports.len() < MAX_PENDING_REPORT_COUNT {
            self.pending_reports.push_back((call, now));
        }
    }

    pub(super) fn record_acknowledgement(&mut self, call: LedgerCall) {
        self.pending_reports.retain(|report| report.0 > call);
    }

    pub(super) fn record_ledger_response(&mut self, call: LedgerCall) {
        if self.running.take_if(|probe| probe.call == call).is_some() {
            self.late_count = 0;
        }
    }

    pub(super) fn record_member_response(&mut self, now: Duration, member: u8, id: u64) {
        if let Some(probe) = self.running.as_mut().filter(|probe| probe.call.0 == id) {
            probe.responders.insert(member);
            if probe.responders.is_quorum() {
                probe.quorum_delay.get_or_insert(now - self.start_time);
            }
        }
    }

    /// Judges the running probe, and starts one if a report is overdue.
    pub(super) fn update_probe(&mut self, context: &mut Context, liveness: &Liveness) {
        let now = context.get_now();
        let (age, margin) = (
            now - self.start_time,
            LATENESS_MARGIN + liveness.get_extra_timeout(),
        );
        let quorum_delay = self.running.as_ref().and_then(|probe| probe.quorum_delay);
        if age >= PROBE_INTERVAL {
            (self.running, self.late_count) = (None, 0);
        } else if let Some(quorum_delay) = quorum_delay.filter(|&delay| is_late(age, delay, margin))
        {
            tracing::info!(
                ?age,
                ?quorum_delay,
                "the ledger answers other members sooner"
            );
            (self.running, self.late_count) = (None, self.late_count + 1);
            self.next_probe_time = self.start_time + context.config.slow_heartbeat_interval;
        }
        let report_age =
            (self.pending_reports.front()).map_or(Duration::ZERO, |report| now - report.1);
        if now < self.next_probe_time || report_age < MAX_REQUEST_AGE {
            return;
        }
        tracing::debug!(?report_age, "started a probe");
        let call = context.call_ledger(GroupRequest::GetGroup);
        for member in
            (liveness.get_live_members() - MemberSet::from_member(context.id.member)).iter()
        {
            context.send_to_member(member, Message::ProbeRequest { id: call.0 });
        }
        (self.start_time, self.next_probe_time) = (now, now + PROBE_INTERVAL);
        self.running = Some(Probe {
            call,
            responders: MemberSet::default(),
            quorum_delay: None,
        });
    }
}
