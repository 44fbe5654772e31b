//! The coordinator's verdicts on slow members, and the readmission of unseated ones.
//!
//! Every verdict compares one member with the others, and needs most of them as witnesses. So a
//! network that is slow everywhere, one bad link or one member's own slowness evicts nobody else.

use std::time::Duration;

use bulwark_protocol::GROUP_SIZE;

use super::pipeline::Pipeline;
use crate::{
    MemberSet, context::Context, link_quality::LOSSY_NETWORK_PERMILLE, liveness::Liveness,
};

/// The wait before a slow member's first test. Each further verdict doubles it, up to 16 s.
const INITIAL_BACKOFF: Duration = Duration::from_secs(4);
const MAX_BACKOFF_DOUBLING_COUNT: u32 = 2;
/// A verdict this long after the previous one restarts the backoff.
const BACKOFF_LIFETIME: Duration = Duration::from_secs(60);
/// How long a test waits for the stock to recover.
const MAX_PROBE_DEFERRAL: Duration = Duration::from_secs(10);
/// A test lasts this many times the allowed lag, so it fails at 3/4 of the probes' throughput.
const PROBE_LAG_COUNT: u32 = 4;

#[derive(Default)]
struct Record {
    verdict_count: u32,
    verdict_time: Duration,
    next_probe_time: Duration,
    /// In the past once the member has passed its test, until it is seated.
    probe_end_time: Option<Duration>,
}

pub(super) struct SlowMembers {
    members: MemberSet,
    records: [Record; GROUP_SIZE],
}

impl SlowMembers {
    /// Continues the verdicts of the previous coordinator on `members`.
    pub(super) fn new(now: Duration, members: MemberSet) -> Self {
        let mut slow_members = Self {
            members: MemberSet::default(),
            records: Default::default(),
        };
        for member in members.iter() {
            slow_members.record_verdict(now, member);
        }
        slow_members
    }

    pub(super) fn get_members(&self) -> MemberSet {
        self.members
    }

    /// Returns the members whose test is running.
    pub(super) fn get_probed(&self, now: Duration) -> MemberSet {
        self.select_tested(|end_time| now < end_time)
    }

    /// Returns the unseated members that have passed their test.
    pub(super) fn get_readmitted(&self, now: Duration) -> MemberSet {
        self.select_tested(|end_time| now >= end_time)
    }

    fn select_tested(&self, predicate: impl Fn(Duration) -> bool) -> MemberSet {
        MemberSet::ALL.filter(|member| {
            (self.records[usize::from(member)].probe_end_time).is_some_and(&predicate)
        })
    }

    fn record_verdict(&mut self, now: Duration, member: u8) {
        let record = &mut self.records[usize::from(member)];
        if now >= record.verdict_time + BACKOFF_LIFETIME {
            record.verdict_count = 0;
        }
        let doubling_count = record.verdict_count.min(MAX_BACKOFF_DOUBLING_COUNT);
        record.next_probe_time = now + INITIAL_BACKOFF * (1 << doubling_count);
        record.verdict_count += 1;
        (record.verdict_time, record.probe_end_time) = (now, None);
        self.members.insert(member);
    }

    /// Finds slow members, and tests the slow and the unseated ones.
    ///
    /// `stragglers` are the `seated_members` that keep the production below the demand.
    pub(super) fn update_verdicts(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        seated_members: MemberSet,
        stragglers: MemberSet,
        pipeline: &Pipeline,
    ) {
        // Probes take bandwidth and CPU time from the refill that follows an eviction.
        let probe_deferral = match pipeline.is_refilling(&context.config) {
            true => MAX_PROBE_DEFERRAL,
            false => Duration::ZERO,
        };
        let now = context.get_now();
        let staying_members = liveness.get_staying_members();
        // Under uniform loss some seat is always the last, and a new epoch with a guest produces
        // less for seconds. So a straggler keeps its seat for as long as the stock lasts.
        let lossy_members = staying_members.filter(|member| {
            liveness.get_heartbeat(member).measurements.loss_permille >= LOSSY_NETWORK_PERMILLE
        });
        let stragglers = stragglers
            .filter(|_| !lossy_members.is_quorum() || pipeline.is_stock_low(&context.config));
        for member in MemberSet::ALL.iter() {
            let witnesses = staying_members - self.members - MemberSet::from_member(member);
            let is_slow = self.members.contains(member);
            let record = &mut self.records[usize::from(member)];
            if !staying_members.contains(member) {
                record.probe_end_time = None;
                continue;
            }
            let is_probed = record.probe_end_time.is_some();
            let reason = if stragglers.contains(member) {
                Some("batches wait for it")
            } else if liveness.is_reported(witnesses, member, |report| report.impaired_members) {
                Some("its links are slow or lossy")
            } else if is_probed
                && liveness.is_reported(witnesses, member, |report| report.lagging_members)
            {
                Some("it lags behind its probes")
            } else {
                None
            };
            match reason {
                Some(reason) if is_probed || (!is_slow && witnesses.is_quorum()) => {
                    tracing::info!(member, reason, "member is slow");
                    context.counters.slow_verdict_count += 1;
                    self.record_verdict(now, member);
                }
                Some(_) => {}
                None if !is_slow && seated_members.contains(member) => record.probe_end_time = None,
                None if is_probed || now >= record.next_probe_time + probe_deferral => {
                    let duration = (pipeline.get_max_probe_lag() * PROBE_LAG_COUNT)
                        .max(context.config.readmission_delay);
                    let end_time = *record.probe_end_time.get_or_insert(now + duration);
                    if context.clock.check_timer(end_time) && is_slow {
                        tracing::info!(member, "member has recovered");
                        self.members = self.members - MemberSet::from_member(member);
                    }
                }
                None => {}
            }
        }
    }
}
