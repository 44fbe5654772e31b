//! The coordinator's side of one batch lease. It normally only watches the leader's first plan.
//!
//! Rows can fail for different reasons, and none may delay another. So rows with the same abstentions
//! form a *partition*, which gets its own plans, rejection or release.
//!
//! Invariant: each live row is in one partition, or in one release.

use std::{sync::Arc, time::Duration};

use bulwark_messages::{lease_api::BatchReport, ledger_api::ReleaseReason};
use bulwark_types::{
    batch::{BatchLease, CommittedLease, RowSet},
    ids::PublicKey,
    job::BlockRange,
};

use super::{
    plan_schedule::{PlanSchedule, is_last_attempt},
    planner::Planner,
    row_releases::RowReleases,
    row_signatures::RowSignatures,
};
use crate::{
    LedgerCall, MemberSet,
    context::Context,
    liveness::Liveness,
    message::{Abstention, BatchMessage, BatchPlan, LeaseId, PlanId, RowAnswer},
};

struct Partition {
    rows: RowSet,
    schedule: PlanSchedule,
}

pub(super) struct BatchRun {
    id: LeaseId,
    lease: Arc<BatchLease>,
    /// The rows for which the ledger may still need a result.
    live_rows: RowSet,
    partitions: Vec<Partition>,
    /// The members of the leader's plan, until its timeout has been set.
    first_members: Option<MemberSet>,
    /// When that timeout started, and the group's blocks in evaluation then. `None` once other members have signed.
    first_start: Option<(Duration, u64)>,
    next_plan: PlanId,
    signatures: RowSignatures,
    /// The rows that were still live at a report which followed their signature.
    overdue_rows: RowSet,
    releases: RowReleases,
    /// Whether a row was released because a member lacks its blocks.
    has_lost_triples: bool,
}

impl BatchRun {
    /// A lease that `is_inherited` from an earlier term gets a plan at once.
    pub(super) fn new(term: u64, committed: CommittedLease, is_inherited: bool) -> Self {
        let CommittedLease {
            lease,
            admitted_rows,
        } = committed;
        let live_rows = admitted_rows & RowSet::from_count(lease.header.rows.len());
        let mut last_attempt_rows = RowSet::default();
        for row_index in live_rows.iter() {
            let row = &lease.header.rows[row_index];
            tracing::debug!(target: "timeline", job = %row.job_id, "lease received");
            if is_last_attempt(row.attempt) {
                last_attempt_rows.insert(row_index);
            }
        }
        let partitions = [
            (live_rows - last_attempt_rows, false),
            (last_attempt_rows, true),
        ];
        let partitions = (partitions.into_iter().filter(|entry| !entry.0.is_empty())).map(
            |(rows, is_last_attempt)| Partition {
                rows,
                schedule: PlanSchedule::new(lease.blocks, is_last_attempt),
            },
        );
        Self {
            id: LeaseId::new(&lease),
            live_rows,
            partitions: partitions.collect(),
            first_members: (!is_inherited).then(|| MemberSet::from_mask(lease.member_mask)),
            first_start: None,
            next_plan: PlanId { term, sequence: 0 },
            signatures: RowSignatures::default(),
            overdue_rows: RowSet::default(),
            releases: RowReleases::default(),
            has_lost_triples: false,
            lease,
        }
    }

    pub(super) fn get_id(&self) -> LeaseId {
        self.id
    }

    pub(super) fn get_blocks(&self) -> BlockRange {
        self.lease.blocks
    }

    pub(super) fn has_ended(&self) -> bool {
        self.live_rows.is_empty()
    }

    pub(super) fn has_lost_triples(&self) -> bool {
        self.has_lost_triples
    }

    /// Adds the unsigned rows to the load of their active members.
    pub(super) fn add_load(&self, planner: &mut Planner) {
        for partition in &self.partitions {
            let row_count = (partition.rows - self.signatures.get_signed_rows()).len();
            planner.add_rows(partition.schedule.get_active_members(), row_count);
        }
    }

    /// Returns about how many blocks the rows use that still need a signature.
    pub(super) fn count_unsigned_blocks(&self) -> u64 {
        let row_count: usize = (self.partitions.iter())
            .map(|partition| (partition.rows - self.signatures.get_signed_rows()).len())
            .sum();
        let BlockRange { start, end, .. } = self.lease.blocks;
        end.saturating_sub(start) / self.lease.rows.len().max(1) as u64 * row_count as u64
    }

    pub(super) fn record_answer(&mut self, context: &mut Context, member: u8, answer: RowAnswer) {
        match answer {
            RowAnswer::Signed(shares) => {
                for share in shares {
                    let (row_index, call) = (usize::from(share.row_index), context.get_next_call());
                    if (self.live_rows - self.signatures.get_signed_rows()).contains(row_index)
                        && let Some(signers) =
                            (self.signatures).record_share(&self.lease, member, share, call)
                    {
                        (self.first_start).take_if(|_| signers.to_mask() != self.lease.member_mask);
                        let job = self.lease.header.rows[row_index].job_id;
                        tracing::debug!(target: "timeline", %job, "lease concluded");
                        context.counters.completed_lease_count += 1;
                    }
                }
            }
            RowAnswer::Abstained(rows, reason) => self.record_abstention(member, rows, reason),
            RowAnswer::Abandoned {
                rows,
                unopened_rows,
            } => self.releases.record_answer(member, rows, unopened_rows),
        }
    }

    /// Splits each partition that has both `rows` and others.
    fn record_abstention(&mut self, member: u8, rows: RowSet, reason: Abstention) {
        let mut new_partitions = Vec::new();
        self.partitions.retain_mut(|partition| {
            if !(partition.rows & rows).is_empty() {
                let mut schedule = partition.schedule.clone();
                schedule.record_abstention(member, reason);
                let rows = partition.rows & rows;
                new_partitions.push(Partition { rows, schedule });
            }
            partition.rows = partition.rows - rows;
            !partition.rows.is_empty()
        });
        self.partitions.extend(new_partitions);
    }

    /// Takes the `rows` that needed a result after the report `call`.
    pub(super) fn record_live_rows(&mut self, call: LedgerCall, rows: RowSet) {
        self.live_rows = self.live_rows & rows;
        self.overdue_rows = self.overdue_rows | self.signatures.list_rows_signed_before(call);
        self.releases.retain_rows(rows);
        for partition in &mut self.partitions {
            partition.rows = partition.rows & rows;
        }
    }

    /// Returns `first_start`, once, if the first plan's members have signed all live rows.
    pub(super) fn take_finished_start(&mut self) -> Option<(Duration, u64)> {
        let is_signed = (self.live_rows - self.signatures.get_signed_rows()).is_empty();
        self.first_start.take_if(|_| is_signed)
    }

    /// Issues the plans that are due, and releases the rows that the group cannot finish. The members
    /// get `evaluation_time` for the `block_count` blocks of all rows that are running.
    pub(super) fn update_plans(
        &mut self,
        context: &mut Context,
        planner: &mut Planner,
        key: &PublicKey,
        evaluation_time: Duration,
        block_count: u64,
    ) {
        if self.first_members.is_some() {
            self.first_start = Some((context.get_now(), block_count));
        }
        // A lease that has needed a further plan has no time to spare.
        let due_rows = match self.next_plan.sequence {
            0 => self.live_rows & self.overdue_rows,
            _ => self.live_rows,
        };
        self.signatures.verify_rows(&self.lease, key, due_rows);
        let (first_members, mut partitions) = (
            self.first_members.take(),
            std::mem::take(&mut self.partitions),
        );
        partitions.retain_mut(|Partition { rows, schedule }| {
            if let Some(members) = first_members {
                schedule.adopt_plan(context, planner, members, evaluation_time);
            }
            let unsigned_rows = *rows - self.signatures.get_signed_rows();
            if !unsigned_rows.is_empty() {
                match schedule.choose_plan(context, planner, evaluation_time) {
                    Ok(None) => {}
                    Ok(Some(members)) => {
                        planner.add_rows(members, unsigned_rows.len());
                        self.issue_plan(context, members, schedule.is_rejected(), unsigned_rows);
                        for member in (schedule.list_resumable_members(planner) - members).iter() {
                            let message = BatchMessage::Resume(self.select_rows(unsigned_rows));
                            context.send_about_lease(member, self.id, message);
                        }
                    }
                    Err(reason) => {
                        self.has_lost_triples |=
                            reason == ReleaseReason::TriplesLost && schedule.lacks_only_blocks();
                        self.release_rows(context, planner.liveness, unsigned_rows, reason);
                        *rows = *rows - unsigned_rows;
                    }
                }
            }
            !rows.is_empty()
        });
        self.partitions = partitions;
        (self.releases).check_answers(context, planner.liveness.get_live_members());
    }

    fn select_rows(&self, admitted_rows: RowSet) -> CommittedLease {
        let lease = self.lease.clone();
        CommittedLease {
            lease,
            admitted_rows,
        }
    }

    fn issue_plan(
        &mut self,
        context: &mut Context,
        members: MemberSet,
        is_rejection: bool,
        rows: RowSet,
    ) {
        tracing::debug!(token = %self.id.token, ?members, row_count = rows.len(), "issued a plan");
        let id = self.next_plan;
        self.next_plan.sequence += 1;
        let plan = BatchPlan {
            id,
            members,
            is_rejection,
        };
        for member in members.iter() {
            let message = BatchMessage::Plan(self.select_rows(rows), plan);
            context.send_about_lease(member, self.id, message);
        }
    }

    fn release_rows(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        rows: RowSet,
        reason: ReleaseReason,
    ) {
        tracing::warn!(token = %self.id.token, ?reason, row_count = rows.len(), "released a lease");
        context.counters.released_lease_count += rows.len() as u64;
        for member in liveness.get_live_members().iter() {
            context.send_about_lease(
                member,
                self.id,
                BatchMessage::Abandon(self.select_rows(rows)),
            );
        }
        let timeout = context.config.plan_timeout + liveness.get_quorum_round_trip();
        (self.releases).insert_rows(rows, reason, context.get_now() + timeout);
    }

    pub(super) fn has_unreported_conclusion(&self) -> bool {
        self.signatures.has_unreported_result(self.live_rows)
            || self.releases.has_unreported_release()
    }

    /// Returns the live rows, less those that must lapse since they need a member that is down.
    pub(super) fn list_renewed_rows(&self) -> RowSet {
        (self.partitions.iter())
            .filter(|partition| !partition.schedule.needs_renewal())
            .fold(self.live_rows, |rows, partition| rows - partition.rows)
    }

    /// Adds the new conclusions to `report`, and the earlier ones of live rows if `repeats`.
    pub(super) fn add_conclusions(&mut self, report: &mut BatchReport, repeats: bool) {
        (report.completions).extend(self.signatures.take_completions(self.live_rows, repeats));
        (report.releases).extend(self.releases.take_releases(self.id.token, repeats));
    }
}
