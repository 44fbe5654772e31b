//! Charges one request to the query budget, with the ledger's word on retries and refunds.

use std::time::Duration;

use bulwark_messages::ledger_api::ContributionUse;
use bulwark_types::{
    borrower_id::{BorrowerId, BorrowerIdFormat, IdKey, canonicalize_id},
    job::JobHeader,
    time::Timestamp,
};
use zeroize::Zeroizing;

use super::{
    digests::{derive_key_digest, hash_format, reduce_search_key},
    siblings::find_adopted_spans,
    uses::fetch_uses,
};
use crate::{
    agent::Agent,
    contributor::{
        Refusal,
        budget::{
            BudgetError, Denial, JobRequest, Query, RefundableCharge, UnsyncedCharge, Uptime,
            build_bucket_key,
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
        format: Option<&BorrowerIdFormat>,
        ledger_time: Timestamp,
    ) -> Self {
        let build_key =
            |id: &[u8]| build_bucket_key(header.submitter, derive_key_digest(agent, id));
        let submitted_id = borrower_id.as_submitted();
        let audited_id = canonicalize_id(submitted_id).expect("the ID has been parsed");
        let [mut buffer, mut guess_buffer, mut released_buffer] =
            [(); 3].map(|()| Zeroizing::new(Vec::new()));
        let search_key = borrower_id.get_key().build_search_key(&mut buffer);
        // Under a format neither depends on the spelling, so a submitter cannot choose an empty bucket.
        // The second is that of release 1cbca2c, which kept thousands separators.
        let released_id = canonicalize_id(borrower_id.as_formatted());
        let mut inherited_keys = vec![
            IdKey::guess_search_key(&borrower_id.get_key().canonical, &mut guess_buffer),
            IdKey::guess_search_key(
                released_id.as_ref().unwrap_or(&audited_id),
                &mut released_buffer,
            ),
        ];
        // Beside a required separator, the key of release b509b2b also kept the optional ones.
        let (formatted_id, reduced_id) = (borrower_id.as_formatted(), borrower_id.as_reduced());
        let separated_key = Zeroizing::new(formatted_id.to_lowercase());
        if reduced_id != formatted_id && reduced_id.contains(|c: char| !c.is_alphanumeric()) {
            inherited_keys.insert(0, separated_key.as_bytes());
        }
        inherited_keys.dedup();
        let mut spellings = vec![submitted_id, &audited_id, borrower_id.as_formatted()];
        spellings.dedup();
        // Retries are free only under an ID for which the shard admits at most one job.
        let job_id = match agent.get_job_shard(header.job_id).get_newest_view() {
            Some(view) if view.has_unique_ids => header.get_submission_id(),
            _ => header.job_id,
        };
        let reduced_key = reduce_search_key(search_key);
        let query = Query {
            key: build_key(search_key),
            inherited_keys: (inherited_keys.iter().copied())
                .filter(|&key| key != search_key)
                .map(build_key)
                .collect(),
            spelled_keys: (spellings.into_iter().map(str::as_bytes))
                .filter(|id| !inherited_keys.contains(id))
                .map(build_key)
                .collect(),
            former_keys: (agent.contributor.former_format.iter())
                .flat_map(|former| former.list_former_keys(borrower_id, &reduced_key, format))
                .map(|key| build_key(&key))
                .collect(),
            ambiguous_keys: (borrower_id.list_ambiguous_keys(format).iter())
                .map(|key| build_key(key))
                .collect(),
            reduced_key: build_key(&reduced_key),
            format_hash: format.map(hash_format),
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
