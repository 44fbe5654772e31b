//! The coordinator of one term: it polls leases, plans their evaluation and reports to the ledger.

mod assessment;
mod batch_leases;
mod batch_run;
mod committee;
mod epoch;
mod evaluation_rate;
mod guests;
mod ledger_probes;
mod pacer;
mod plan_schedule;
mod planner;
mod polls;
mod row_releases;
mod row_signatures;
mod slow_members;
mod stock;

use std::time::Duration;

use bulwark_messages::ledger_api::{
    GroupHealth, GroupRecord, GroupReport, GroupRequest, Offer, PolledLeases,
};
use bulwark_types::{
    batch::RowSet,
    ids::{EpochId, FencingToken, WorkerId},
    job::BlockRange,
};

use self::{
    batch_leases::BatchLeases,
    committee::Committee,
    ledger_probes::LedgerProbes,
    planner::Planner,
    polls::{Polls, count_extra_polls},
    slow_members::SlowMembers,
    stock::Stock,
};
use crate::{
    LedgerCall, MemberSet,
    context::Context,
    liveness::Liveness,
    message::{GuestStatus, LeaseId, MemberState, Retention, RowAnswer},
};

/// The interval of reading the group's record, which shows leases that ended before they were polled.
const RECORD_INTERVAL: Duration = Duration::from_secs(2);
/// What a ledger failover adds to `ledger_timeout`: two rounds of votes, a commit and the request.
const FAILOVER_ROUND_TRIP_COUNT: u32 = 4;

pub(crate) struct Coordinator {
    term: u64,
    leases: BatchLeases,
    polls: Polls,
    probes: LedgerProbes,
    /// In monotonic time, since leases expire while this process is starved.
    next_renewal_time: Duration,
    next_record_time: Duration,
    ledger_response_time: Duration,
    report_sequence: u64,
    reported_offer: Offer,
    /// The first report that offered a full pool, or any stock once leases were granted.
    stocked_report: Option<LedgerCall>,
    is_stocked: bool,
    can_restart_member: bool,
    stock: Stock,
    committee: Committee,
}

impl Coordinator {
    pub(crate) fn new(context: &Context, term: u64, liveness: &Liveness) -> Self {
        let now = context.get_now();
        Self {
            term,
            leases: BatchLeases::default(),
            polls: Polls::default(),
            probes: LedgerProbes::default(),
            next_renewal_time: Duration::ZERO,
            next_record_time: now + RECORD_INTERVAL,
            ledger_response_time: now,
            report_sequence: 0,
            reported_offer: Offer::default(),
            stocked_report: None,
            is_stocked: false,
            can_restart_member: false,
            stock: Stock::default(),
            committee: Committee::new(term, SlowMembers::new(now, liveness)),
        }
    }

    /// Returns whether the coordinator reaches the ledger and two other members, and is not slow.
    pub(crate) fn is_healthy(&self, context: &mut Context, liveness: &Liveness) -> bool {
        let timeout = context.config.ledger_timeout
            + liveness.get_extra_timeout()
            + liveness.get_quorum_round_trip() * FAILOVER_ROUND_TRIP_COUNT;
        liveness.get_live_members().is_quorum()
            && !liveness.get_slow_members().contains(context.id.member)
            && !self.probes.is_coordinator_late()
            && !(context.clock).check_timer(self.ledger_response_time + timeout)
    }

    /// Returns for how long the group has had no committee, or only stalled ones, beyond the network's delay.
    pub(crate) fn measure_generation_outage(&self, now: Duration, liveness: &Liveness) -> Duration {
        self.committee.measure_outage(now, liveness)
    }

    /// Takes the `call` of every response of the ledger.
    pub(crate) fn record_ledger_response(&mut self, call: LedgerCall) {
        self.probes.record_ledger_response(call);
    }

    pub(crate) fn handle_probe_response(&mut self, context: &Context, member: u8, id: u64) {
        self.probes
            .record_member_response(context.get_now(), member, id);
    }

    /// Returns a state with the parts that only the coordinator decides.
    pub(crate) fn build_state(&self) -> MemberState {
        MemberState {
            slow_members: self.committee.slow_members.get_members(),
            is_stocked: self.is_stocked && self.can_restart_member,
            ..MemberState::default()
        }
    }

    pub(crate) fn check_topology(&mut self, context: &Context) {
        self.committee.check_topology(context);
    }

    pub(crate) fn handle_guest_status(
        &mut self,
        context: &Context,
        worker: WorkerId,
        status: GuestStatus,
    ) {
        self.committee.guests.record_status(context, worker, status);
    }

    pub(crate) fn handle_row_answer(
        &mut self,
        context: &mut Context,
        member: u8,
        id: LeaseId,
        answer: RowAnswer,
    ) {
        self.leases.record_answer(context, member, id, answer);
    }

    /// Takes a message of the generator of `epoch` as a sign that its batches are moving.
    pub(crate) fn record_generation(
        &mut self,
        context: &Context,
        sender: WorkerId,
        epoch: EpochId,
    ) {
        self.committee.record_activity(context, sender, epoch);
    }

    pub(crate) fn handle_record(&mut self, record: GroupRecord) {
        self.stock.record_group(&record);
        self.leases.record_group(&record);
    }

    /// Accepts the `polled` leases unless the previous response is missing.
    pub(crate) fn handle_leases(
        &mut self,
        context: &mut Context,
        call: LedgerCall,
        polled: PolledLeases,
    ) {
        if !self.polls.record_response(call) {
            return;
        }
        self.ledger_response_time = context.get_now();
        for committed in (self.polls).order_leases(call, polled, self.leases.get_last_token()) {
            let (blocks, policies) = (committed.lease.blocks, &committed.lease.header.policies);
            let block_count = policies.iter().map(|policy| policy.block_count).min();
            self.stock.record_lease(blocks, block_count.unwrap_or(1));
            self.committee.pacer.record_lease(context.get_now(), blocks);
            self.leases.insert_lease(context, self.term, committed);
        }
    }

    pub(crate) fn handle_reported(
        &mut self,
        context: &Context,
        call: LedgerCall,
        live_rows: &[(FencingToken, RowSet)],
    ) {
        self.ledger_response_time = context.get_now();
        self.is_stocked |= self.stocked_report.is_some_and(|report| call >= report);
        self.probes.record_acknowledgement(call);
        self.leases.record_live_rows(call, live_rows);
    }

    pub(crate) fn build_retention(&self, now: Duration) -> Retention {
        Retention {
            // A floor would drop the blocks of the missing leases, which lie below those of later ones.
            floors: match self.polls.has_missing_leases() {
                true => Vec::new(),
                false => self.stock.list_floors(now, self.leases.list_ranges()),
            },
            first_epochs: self.committee.list_first_epochs(),
            tokens: self.leases.list_live_tokens(),
        }
    }

    pub(crate) fn update_group(&mut self, context: &mut Context, liveness: &Liveness) {
        let signers = liveness
            .get_staying_members()
            .filter(|member| liveness.get_heartbeat(member).state.has_key);
        self.leases.update_plans(context, liveness);
        (self.leases.list_lost_epochs()).for_each(|epoch| self.stock.record_lost_lease(epoch));
        let round_trip = liveness.get_quorum_round_trip();
        let min_round_trip = liveness.get_min_round_trip();
        self.probes.update_probe(context, liveness);
        self.polls.send_polls(
            context,
            self.term,
            self.leases.get_last_token(),
            count_extra_polls(self.leases.count_leases(), min_round_trip),
            round_trip,
        );
        if context
            .clock
            .check_interval(&mut self.next_record_time, RECORD_INTERVAL)
        {
            context.call_ledger(GroupRequest::GetGroup);
        }
        self.committee.update_epochs(context, liveness);
        let assessment = self.stock.assess(context, liveness, &self.committee);
        let (block_count, pool_size) = (assessment.count_blocks(), context.config.pool_block_count);
        // Under overload the pool never fills.
        self.can_restart_member = assessment.is_redundant
            && (block_count >= pool_size * 3 / 4
                || self.committee.count_finished_blocks() >= pool_size);
        let unsigned_count =
            self.leases.count_unsigned_blocks() + self.stock.count_uncommitted_blocks();
        (self.committee).start_batches(context, &assessment, unsigned_count);

        let can_evaluate = liveness.has_connected_quorum(signers);
        let offer = Offer {
            member_masks: self.suggest_members(context, liveness, &assessment.ranges),
            ranges: assessment.ranges,
            max_lease_count: context.config.max_lease_count * u32::from(can_evaluate),
            // A batch starts while one block is missing.
            max_pool_block_count: pool_size + u64::from(context.config.batch_block_count),
        };
        let last_token = self.leases.get_last_token();
        let is_stocked = can_evaluate
            && !offer.ranges.is_empty()
            && (assessment.missing_block_count == 0 || last_token > FencingToken::default());
        if is_stocked && self.stocked_report.is_none() {
            (self.stocked_report, self.next_renewal_time) =
                (Some(context.get_next_call()), Duration::ZERO);
        }
        self.send_report(context, liveness, offer);
    }

    /// Returns the `member_masks` of an offer of `ranges`.
    fn suggest_members(
        &self,
        context: &Context,
        liveness: &Liveness,
        ranges: &[BlockRange],
    ) -> Vec<u8> {
        // Each seated member gets all blocks of a running epoch, though not at the same instant.
        let required_ranges =
            Vec::from_iter(ranges.iter().map(
                |&range| match self.committee.is_running(range.epoch) {
                    true => BlockRange {
                        start: 0,
                        end: 1,
                        ..range
                    },
                    false => range,
                },
            ));
        let sets = Planner::new(context, liveness).suggest_members(&required_ranges);
        sets.into_iter().map(MemberSet::to_mask).collect()
    }

    /// Returns whether the ledger should learn of `offer` before the next periodic report.
    fn is_offer_urgent(&self, context: &Context, offer: &Offer) -> bool {
        let (old_ranges, new_ranges) = (&self.reported_offer.ranges, &offer.ranges);
        let count_unleased = |ranges: &[BlockRange]| -> u64 {
            ranges
                .iter()
                .map(|range| {
                    range
                        .end
                        .saturating_sub(self.stock.get_leased_end(range.epoch))
                })
                .sum()
        };
        let old_count = count_unleased(old_ranges);
        !old_ranges
            .iter()
            .map(|range| range.epoch)
            .eq(new_ranges.iter().map(|range| range.epoch))
            || offer.member_masks != self.reported_offer.member_masks
            || offer.max_lease_count != self.reported_offer.max_lease_count
            || (old_count < context.config.pool_block_count / 2
                && count_unleased(new_ranges) > old_count)
    }

    /// Reports new conclusions at once. The periodic report also renews leases and repeats conclusions.
    fn send_report(&mut self, context: &mut Context, liveness: &Liveness, offer: Offer) {
        let is_periodic = context
            .clock
            .check_monotonic_interval(&mut self.next_renewal_time, context.config.renewal_interval);
        if !is_periodic
            && !self.leases.has_unreported_conclusion()
            && !self.is_offer_urgent(context, &offer)
        {
            return;
        }
        let live_members = liveness.get_live_members();
        self.report_sequence += 1;
        self.reported_offer = offer.clone();
        let get_table_id = |member| liveness.get_heartbeat(member).state.seed_table_id;
        let health = GroupHealth {
            live_members: std::array::from_fn(|member| live_members.contains(member as u8)),
            guests: self.committee.list_guests(),
            production_blocks_per_second: self.committee.get_blocks_per_second(context.get_now()),
            discarded_block_count: self.stock.discarded_block_count,
            seed_table_id: get_table_id(context.id.member).filter(|&id| {
                live_members
                    .iter()
                    .all(|member| get_table_id(member) == Some(id))
            }),
        };
        let report = GroupReport {
            term: self.term,
            sequence: self.report_sequence,
            batches: self
                .leases
                .build_report(is_periodic, live_members.is_quorum()),
            offer,
            health,
        };
        let call = context.call_ledger(GroupRequest::Report(report));
        self.probes.record_report(call, context.get_now());
    }
}
