//! Charges one request to the query budget, with the ledger's word on retries and refunds.

use std::{collections::BTreeMap, time::Duration};

use bulwark_protocol::{
    borrower_id::{BorrowerId, BorrowerIdFormat, IdKey, canonicalize_id},
    ids::ShardId,
    job::JobHeader,
    ledger_api::{ContributionSpan, ContributionUse},
    time::Timestamp,
};
use futures::future::join_all;
use xxhash_rust::xxh3::xxh3_64;
use zeroize::Zeroizing;

use super::{digests::derive_key_digest, siblings::find_adopted_spans};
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

/// Removes what one format can require and another ignore: punctuation, and the leading zeros of the
/// first number. The query budget stores a hash of the result.
fn reduce_search_key(search_key: &[u8]) -> Zeroizing<Vec<u8>> {
    let (mut reduced, mut has_digit) = (Zeroizing::new(search_key.to_vec()), false);
    reduced.retain(|&byte| {
        has_digit |= matches!(byte, b'1'..=b'9');
        !byte.is_ascii_punctuation() && (has_digit || byte != b'0')
    });
    reduced
}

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
        if reduced_id != formatted_id && reduced_id.contains(|c: char| c.is_ascii_punctuation()) {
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
            reduced_key: build_key(&reduce_search_key(search_key)),
            format_hash: xxh3_64(&serde_json::to_vec(&format).expect("a format is serializable")),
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

    /// Returns whether the submitter may measure the duration of this request's lookup, and counts that.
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

    /// Asks about the deadlines of each charge's own contributions, since a job with the same ID and an
    /// earlier deadline is another request's. The history must be complete from the charge's `since`.
    async fn check_charges(
        &self,
        shard_id: ShardId,
        charges: &[RefundableCharge],
    ) -> Result<Vec<ContributionUse>, LedgerError> {
        let ledger = &self.agent.shards[&shard_id].ledger;
        let spans = Vec::from_iter(charges.iter().map(|charge| ContributionSpan {
            since: charge.first_deadline,
            ..charge.span
        }));
        let mut uses = (ledger.check_contributions(self.header.submitter, &spans)).await?;
        if uses.contains(&ContributionUse::Unused) {
            let complete_since = ledger.get_history_bounds().await?.complete_since;
            for (usage, charge) in uses.iter_mut().zip(charges) {
                if *usage == ContributionUse::Unused && complete_since > charge.span.since {
                    *usage = ContributionUse::PossiblyUsed;
                }
            }
        }
        Ok(uses)
    }

    /// Asks the bank's other agents about `charges`, and the shards about the rest that have ended
    /// or can have been forwarded. Returns the refusal if that frees no unit.
    async fn refund_unused_charges(
        &self,
        charges: Vec<RefundableCharge>,
    ) -> Result<Refusal, Refusal> {
        let (agent, topology) = (self.agent, self.agent.get_topology());
        let spans = Vec::from_iter(charges.iter().map(|charge| charge.span));
        let adoption = find_adopted_spans(agent, &self.query.key, &spans).await;
        let (mut answers, mut shard_charges) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for charge in charges {
            if adoption.spans.contains(&charge.span) {
                answers.push((charge, true));
            } else if let Ok(shard) = agent.find_job_shard(charge.span.job_id)
                && ((shard.get_ledger_time()).is_none_or(|time| time > charge.span.last_deadline)
                    || topology.list_later_shards(shard.id).next().is_some())
            {
                shard_charges.entry(shard.id).or_default().push(charge);
            }
        }
        let responses = join_all(
            (shard_charges.iter())
                .map(|(&shard_id, charges)| self.check_charges(shard_id, charges)),
        );
        // A charge stays refundable while an agent that has not answered may still adopt it.
        let is_final = |usage| {
            usage == ContributionUse::Unused
                || (usage == ContributionUse::PossiblyUsed && adoption.is_complete)
        };
        let mut refusal = Refusal::BudgetExhausted;
        for (charges, response) in shard_charges.values().zip(responses.await) {
            match response {
                Ok(uses) => answers.extend(
                    (charges.iter().zip(uses))
                        .filter(|&(_, usage)| is_final(usage))
                        .map(|(&charge, usage)| (charge, usage == ContributionUse::Unused)),
                ),
                Err(error) => refusal = self.log_ledger_error(error),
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
