//! Asks the shards what became of the contributions that a budget has charged, and refunds the unused ones.

use std::collections::BTreeMap;

use bulwark_journal::{BucketKey, Charge};
use bulwark_messages::ledger_api::{ContributionUse, MAX_CONTRIBUTION_SPAN_COUNT};
use bulwark_types::ids::BankId;
use futures::future::{join_all, try_join_all};

use crate::{agent::Agent, contributor::Refusal, ledger::LedgerError, shard::Shard};

/// Asks about the deadlines of each charge's own contributions, since a job with the same ID and another
/// deadline is another request's. The history must be complete from the charge's `since`.
async fn fetch_shard_uses(
    shard: &Shard,
    submitter: BankId,
    charges: Vec<&Charge>,
) -> Result<Vec<ContributionUse>, LedgerError> {
    use ContributionUse::{OutOfRange, Pending, PossiblyUsed, Unused};
    let spans = Vec::from_iter(charges.iter().flat_map(|charge| charge.list_spans()));
    let requests = Vec::from_iter(
        (spans.chunks(MAX_CONTRIBUTION_SPAN_COUNT))
            .map(|spans| shard.ledger.check_contributions(submitter, spans)),
    );
    let mut span_uses = try_join_all(requests).await?.concat().into_iter();
    let mut uses = Vec::from_iter(charges.iter().map(|charge| {
        let uses = Vec::from_iter(
            charge
                .list_spans()
                .map(|_| span_uses.next().unwrap_or(Pending)),
        );
        ([PossiblyUsed, Pending, OutOfRange].into_iter())
            .find(|usage| uses.contains(usage))
            .unwrap_or(Unused)
    }));
    let has_no_verdict = |usage: &ContributionUse| matches!(usage, Unused | OutOfRange);
    if uses.iter().any(has_no_verdict) {
        let complete_since = shard.ledger.get_history_bounds().await?.complete_since;
        for (usage, charge) in uses.iter_mut().zip(charges) {
            if has_no_verdict(usage) && complete_since > charge.since {
                *usage = PossiblyUsed;
            }
        }
    }
    Ok(uses)
}

/// Returns the use of each of `charges`, and the error of a shard whose charges are therefore pending.
/// Asks only about those that have ended or whose keys can have moved.
async fn fetch_uses(
    agent: &Agent,
    submitter: BankId,
    charges: &[Charge],
) -> (Vec<ContributionUse>, Option<LedgerError>) {
    let (topology, mut shard_indexes) = (agent.get_topology(), BTreeMap::<_, Vec<_>>::new());
    // The submitter can have the record of a move before this agent has.
    let has_added_shard = (topology.shards.keys()).any(|id| !topology.shard_table.contains(id));
    for (index, charge) in charges.iter().enumerate() {
        if let Ok(shard) = agent.find_job_shard(charge.job_id)
            && ((shard.get_ledger_time()).is_none_or(|time| time > charge.get_last_deadline())
                || has_added_shard)
        {
            shard_indexes.entry(shard.id).or_default().push(index);
        }
    }
    let responses = join_all(shard_indexes.iter().map(|(shard_id, indexes)| {
        let charges = indexes.iter().map(|&index| &charges[index]).collect();
        fetch_shard_uses(&agent.shards[shard_id], submitter, charges)
    }));
    let (mut uses, mut last_error) = (vec![ContributionUse::Pending; charges.len()], None);
    for (indexes, response) in shard_indexes.values().zip(responses.await) {
        match response {
            Ok(shard_uses) => {
                for (&index, usage) in indexes.iter().zip(shard_uses) {
                    uses[index] = usage;
                }
            }
            Err(error) => last_error = Some(error),
        }
    }
    (uses, last_error)
}

/// Asks the shards about `charges`. Returns the refusal if that frees no unit.
pub async fn refund_unused_charges(
    agent: &Agent,
    submitter: BankId,
    key: BucketKey,
    charges: Vec<Charge>,
) -> Result<Refusal, Refusal> {
    let (uses, error) = fetch_uses(agent, submitter, &charges).await;
    // `input_out_of_range` shows that a contributor knows the borrower, and a repeat shows nothing
    // more. So the last such job keeps its unit, until a later one replaces it.
    let kept_index = (uses.iter()).rposition(|&usage| usage == ContributionUse::OutOfRange);
    let answers = Vec::from_iter(
        (charges.into_iter().zip(uses).enumerate())
            .filter(|&(index, (_, usage))| {
                Some(index) != kept_index && usage != ContributionUse::Pending
            })
            .map(|(_, (charge, usage))| (charge, usage != ContributionUse::PossiblyUsed)),
    );
    let settlement = (agent.contributor.journal)
        .run_without_sync(move |journal| journal.settle_charges(&key, answers));
    (agent.metrics.refunded_queries).increment(settlement.await? as u64);
    Ok(error.map_or(Refusal::BudgetExhausted, |error| {
        log_ledger_error(agent, error)
    }))
}

pub fn log_ledger_error(agent: &Agent, error: LedgerError) -> Refusal {
    (agent.contributor).log_error(error, Refusal::LedgerUnavailable)
}
