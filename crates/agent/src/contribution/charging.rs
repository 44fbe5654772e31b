//! Charges one request to the query budget, with the ledger's word on retries and refunds.

use std::time::Duration;

use bulwark_messages::ledger_api::ContributionUse;
use bulwark_types::{
    borrower_id::{BorrowerId, IdSchemes},
    job::JobHeader,
    time::Timestamp,
};

use super::{budget_keys::derive_budget_keys, siblings::find_adopted_spans, uses::fetch_uses};
use crate::{
    agent::Agent,
    contributor::{
        Refusal,
        budget::{
            BudgetError, Denial, JobRequest, Query, RefundableCharge, UnsyncedCharge, Uptime,
        },
    },
    ledger::LedgerError,
};

pub struct BudgetRequest<'a> {
    agent: &'a Agent,
    header: &'a JobHeader,
    query: Query,
}

impl<'a> BudgetRequest<'a> {
    /// `ledger_time` is a lower bound on the time of the job's shard.
    pub fn new(
        agent: &'a Agent,
        header: &'a JobHeader,
        borrower_id: &BorrowerId,
        schemes: &IdSchemes,
        ledger_time: Timestamp,
    ) -> Self {
        let keys = derive_budget_keys(agent, header.submitter, borrower_id, schemes);
        // Retries are free only under an ID for which the shard admits at most one job.
        let job_id = header.get_submission_id();
        let query = Query {
            key: keys.key,
            inherited_keys: keys.inherited_keys,
            spelled_keys: keys.spelled_keys,
            former_keys: keys.former_keys,
            ambiguous_keys: Vec::new(),
            reduced_key: keys.reduced_key,
            format_hash: keys.format_hash,
            request: JobRequest {
                job_id,
                deadline: header.deadline,
                since: ledger_time,
                history: None,
            },
        };
        Self {
            agent,
            header,
            query,
        }
    }

    /// Fails unless the budget covers the job, and counts nothing.
    pub async fn check_budget(&mut self, storage_time: &mut Duration) -> Result<(), Refusal> {
        self.resolve_query(false, storage_time).await.map(drop)
    }

    /// Returns whether the answer may have only the short padding, and counts that.
    pub async fn count_lookup(&self, storage_time: &mut Duration) -> Result<bool, Refusal> {
        let contributor = &self.agent.contributor;
        let access = contributor.budget.count_lookup(&self.query, Uptime::now());
        (contributor
            .delay_meter
            .measure_wait(storage_time, access)
            .await)
            .map_err(|error| self.log_budget_error(error))
    }

    /// Counts the job. Returns `None` if the reservation covers the charge.
    pub async fn charge_budget(
        &mut self,
        storage_time: &mut Duration,
    ) -> Result<Option<UnsyncedCharge>, Refusal> {
        self.resolve_query(true, storage_time).await
    }

    async fn resolve_query(
        &mut self,
        is_committed: bool,
        storage_time: &mut Duration,
    ) -> Result<Option<UnsyncedCharge>, Refusal> {
        let budget = &self.agent.contributor.budget;
        let mut final_refusal = None;
        loop {
            let access = async {
                match is_committed {
                    true => budget.stage_charge(&self.query, Uptime::now()).await,
                    false => (budget.check_query(&self.query, Uptime::now()).await)
                        .map(|result| result.map(|_| None)),
                }
            };
            let result = (self.agent.contributor.delay_meter)
                .measure_wait(storage_time, access)
                .await;
            match result.map_err(|error| self.log_budget_error(error))? {
                Ok(charge) => return Ok(charge),
                Err(Denial::NeedsHistory) => {
                    let ledger = &self.agent.get_job_shard(self.header.job_id).ledger;
                    let history = ledger.get_history_bounds().await;
                    self.query.request.history =
                        Some(history.map_err(|error| self.log_ledger_error(error))?);
                }
                Err(Denial::NoShare) => return Err(Refusal::NoBudgetShare),
                Err(Denial::Exhausted(charges)) => match final_refusal {
                    Some(refusal) => return Err(refusal),
                    None => final_refusal = Some(self.refund_unused_charges(charges).await?),
                },
            }
        }
    }

    /// Asks the bank's other agents about `charges`, and the shards about the rest. Returns the refusal
    /// if that frees no unit.
    async fn refund_unused_charges(
        &self,
        charges: Vec<RefundableCharge>,
    ) -> Result<Refusal, Refusal> {
        let agent = self.agent;
        let spans = Vec::from_iter(charges.iter().map(|charge| charge.span));
        let adoption = find_adopted_spans(agent, &self.query.key, &spans).await;
        let (adopted_charges, charges): (Vec<_>, Vec<_>) =
            (charges.into_iter()).partition(|charge| adoption.spans.contains(&charge.span));
        let mut answers = Vec::from_iter(adopted_charges.into_iter().map(|charge| (charge, true)));
        let (uses, error) = fetch_uses(agent, self.header.submitter, &charges).await;
        let refusal = error.map_or(Refusal::BudgetExhausted, |error| {
            self.log_ledger_error(error)
        });
        // `input_out_of_range` shows that a contributor knows the borrower, and a repeat shows nothing
        // more. So the last such job keeps its unit, until a later one replaces it.
        let kept_index = uses
            .iter()
            .rposition(|&usage| usage == ContributionUse::OutOfRange);
        for (index, (charge, usage)) in charges.into_iter().zip(uses).enumerate() {
            match usage {
                _ if Some(index) == kept_index => {}
                ContributionUse::Unused | ContributionUse::OutOfRange => {
                    answers.push((charge, true))
                }
                // A charge stays refundable while an agent that has not answered may still adopt it.
                ContributionUse::PossiblyUsed if adoption.is_complete => {
                    answers.push((charge, false))
                }
                ContributionUse::PossiblyUsed | ContributionUse::Pending => {}
            }
        }
        if !answers.is_empty() {
            let budget = &agent.contributor.budget;
            let refunded_count = (budget.settle_charges(&self.query.key, &answers, Uptime::now()))
                .await
                .map_err(|error| self.log_budget_error(error))?;
            (agent.metrics.refunded_queries).increment(refunded_count as u64);
        }
        Ok(refusal)
    }

    fn log_budget_error(&self, error: BudgetError) -> Refusal {
        self.agent.contributor.log_budget_error(error)
    }

    fn log_ledger_error(&self, error: LedgerError) -> Refusal {
        (self.agent.contributor).log_error(error, Refusal::LedgerUnavailable)
    }
}
