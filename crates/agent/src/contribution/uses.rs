//! Asks the shards what became of the contributions that a budget has charged.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::{ContributionSpan, ContributionUse};
use bulwark_types::ids::BankId;
use futures::future::join_all;

use crate::{
    agent::Agent, contributor::budget::RefundableCharge, ledger::LedgerError, shard::Shard,
};

/// Asks about the deadlines of each charge's own contributions, since a job with the same ID and an
/// earlier deadline is another request's. The history must be complete from the charge's `since`.
async fn fetch_shard_uses(
    shard: &Shard,
    submitter: BankId,
    charges: Vec<RefundableCharge>,
) -> Result<Vec<ContributionUse>, LedgerError> {
    let spans = Vec::from_iter(charges.iter().map(|charge| ContributionSpan {
        since: charge.first_deadline,
        ..charge.span
    }));
    let mut uses = shard.ledger.check_contributions(submitter, &spans).await?;
    let has_no_verdict = |usage: &ContributionUse| {
        matches!(usage, ContributionUse::Unused | ContributionUse::OutOfRange)
    };
    if uses.iter().any(has_no_verdict) {
        let complete_since = shard.ledger.get_history_bounds().await?.complete_since;
        for (usage, charge) in uses.iter_mut().zip(charges) {
            if has_no_verdict(usage) && complete_since > charge.span.since {
                *usage = ContributionUse::PossiblyUsed;
            }
        }
    }
    Ok(uses)
}

/// Returns the use of each of `charges`, and the error of a shard whose charges are therefore pending.
/// Asks only about those that have ended or whose keys can have moved.
pub async fn fetch_uses(
    agent: &Agent,
    submitter: BankId,
    charges: &[RefundableCharge],
) -> (Vec<ContributionUse>, Option<LedgerError>) {
    let (topology, mut shard_indexes) = (agent.get_topology(), BTreeMap::<_, Vec<_>>::new());
    // The submitter can have the record of a move before this agent has.
    let has_added_shard = (topology.shards.keys()).any(|id| !topology.shard_table.contains(id));
    for (index, charge) in charges.iter().enumerate() {
        if let Ok(shard) = agent.find_job_shard(charge.span.job_id)
            && ((shard.get_ledger_time()).is_none_or(|time| time > charge.span.last_deadline)
                || has_added_shard)
        {
            shard_indexes.entry(shard.id).or_default().push(index);
        }
    }
    let responses = join_all(shard_indexes.iter().map(|(shard_id, indexes)| {
        let charges = indexes.iter().map(|&index| charges[index]).collect();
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
