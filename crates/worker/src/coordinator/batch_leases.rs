//! The coordinator's batch leases, from their poll until the ledger needs nothing more of them.

use std::collections::{BTreeMap, VecDeque};

use bulwark_messages::{lease_api::BatchReport, ledger_api::GroupRecord};
use bulwark_types::{
    batch::{CommittedLease, RowSet},
    ids::{EpochId, FencingToken, PublicKey},
    job::BlockRange,
};

use super::{
    batch_run::BatchRun, evaluation_rate::EvaluationRate, plan_schedule::ROUND_TRIPS_PER_PLAN,
    planner::Planner,
};
use crate::{
    LedgerCall,
    context::Context,
    liveness::Liveness,
    message::{LeaseId, LiveTokens, RowAnswer},
};

/// The oldest of the answers that precede their lease are dropped beyond this count, which costs a plan timeout.
const MAX_EARLY_ANSWER_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct BatchLeases {
    runs: BTreeMap<FencingToken, BatchRun>,
    /// The highest token that a poll has returned.
    last_token: FencingToken,
    /// The highest token in the first group record of this term.
    inherited_token: Option<FencingToken>,
    /// The live leases of the newest group record. Those above `last_token` still need their blocks.
    recorded_leases: Vec<(FencingToken, BlockRange)>,
    /// The members answer the leader's plan, which can precede the commit and so the poll.
    early_answers: VecDeque<(u8, LeaseId, RowAnswer)>,
    group_key: Option<PublicKey>,
    evaluation_rate: EvaluationRate,
}

impl BatchLeases {
    pub(super) fn get_last_token(&self) -> FencingToken {
        self.last_token
    }

    pub(super) fn count_leases(&self) -> usize {
        self.runs.len()
    }

    pub(super) fn count_unsigned_blocks(&self) -> u64 {
        self.runs
            .values()
            .map(BatchRun::count_unsigned_blocks)
            .sum()
    }

    pub(super) fn record_group(&mut self, record: &GroupRecord) {
        self.recorded_leases.clone_from(&record.live_batch_leases);
        let tokens = self.recorded_leases.iter().map(|entry| entry.0);
        (self.inherited_token).get_or_insert(tokens.max().unwrap_or_default());
        self.group_key = (record.key.as_ref().map(|key| key.public_key)).or(self.group_key);
    }

    /// Takes the polled leases in token order.
    pub(super) fn insert_lease(&mut self, context: &mut Context, term: u64, lease: CommittedLease) {
        self.last_token = lease.lease.token;
        let is_inherited = Some(self.last_token) <= self.inherited_token;
        (self.runs).insert(self.last_token, BatchRun::new(term, lease, is_inherited));
        for (member, id, answer) in std::mem::take(&mut self.early_answers) {
            self.record_answer(context, member, id, answer);
        }
    }

    pub(super) fn record_answer(
        &mut self,
        context: &mut Context,
        member: u8,
        id: LeaseId,
        answer: RowAnswer,
    ) {
        if id.token > self.last_token {
            if self.early_answers.len() == MAX_EARLY_ANSWER_COUNT {
                self.early_answers.pop_front();
            }
            self.early_answers.push_back((member, id, answer));
        } else if let Some(run) = self
            .runs
            .get_mut(&id.token)
            .filter(|run| run.get_id() == id)
        {
            run.record_answer(context, member, answer);
        }
    }

    /// Takes the `live_rows` of the response to the report `call`.
    pub(super) fn record_live_rows(
        &mut self,
        call: LedgerCall,
        live_rows: &[(FencingToken, RowSet)],
    ) {
        for (token, rows) in live_rows {
            if let Some(run) = self.runs.get_mut(token) {
                run.record_live_rows(call, *rows);
            }
        }
        self.runs.retain(|_, run| !run.has_ended());
    }

    pub(super) fn list_live_tokens(&self) -> LiveTokens {
        LiveTokens {
            last_token: self.last_token,
            tokens: self.runs.keys().copied().collect(),
        }
    }

    /// Iterates over the blocks of the leases that may be live.
    pub(super) fn list_ranges(&self) -> impl Iterator<Item = BlockRange> + Clone {
        (self.recorded_leases.iter())
            .filter_map(|&(token, blocks)| (token > self.last_token).then_some(blocks))
            .chain(self.runs.values().map(BatchRun::get_blocks))
    }

    /// Iterates over the epochs of the rows that are being released for lack of members with their blocks.
    pub(super) fn list_lost_epochs(&self) -> impl Iterator<Item = EpochId> {
        (self.runs.values().filter(|run| run.has_lost_triples())).map(|run| run.get_blocks().epoch)
    }

    /// Issues the plans that are due, and releases the rows that the group cannot finish.
    pub(super) fn update_plans(&mut self, context: &mut Context, liveness: &Liveness) {
        let Some(key) = &self.group_key else {
            return;
        };
        let mut planner = Planner::new(context, liveness);
        self.runs
            .values()
            .for_each(|run| run.add_load(&mut planner));
        let network_time = liveness.get_min_round_trip() * ROUND_TRIPS_PER_PLAN / 2;
        for (time, block_count) in self
            .runs
            .values_mut()
            .filter_map(BatchRun::take_finished_start)
        {
            let duration = (context.get_now() - time).saturating_sub(network_time);
            self.evaluation_rate.record_lease(duration, block_count);
        }
        let block_count = self.count_unsigned_blocks();
        let evaluation_time = self.evaluation_rate.compute_timeout(block_count);
        for run in self.runs.values_mut() {
            run.update_plans(context, &mut planner, key, evaluation_time, block_count);
        }
    }

    pub(super) fn has_unreported_conclusion(&self) -> bool {
        self.runs.values().any(BatchRun::has_unreported_conclusion)
    }

    /// Returns the new conclusions. A periodic report repeats the earlier ones, and names every lease, so
    /// that its response shows which have ended. Without a quorum it renews no row, so that another group gets them.
    pub(super) fn build_report(&mut self, is_periodic: bool, has_quorum: bool) -> BatchReport {
        let mut report = BatchReport::default();
        for (&token, run) in &mut self.runs {
            run.add_conclusions(&mut report, is_periodic);
            if is_periodic {
                let rows = has_quorum.then(|| run.list_renewed_rows());
                report.renewals.push((token, rows.unwrap_or_default()));
            }
        }
        report
    }
}
