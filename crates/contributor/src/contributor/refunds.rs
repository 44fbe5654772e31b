//! Asks the shards what became of the contributions that a budget has charged, and refunds the unused ones.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_journal::{BucketKey, Charge};
use bulwark_messages::ledger_api::{ContributionUse, MAX_CONTRIBUTION_SPAN_COUNT};
use bulwark_types::{
    ids::{BankId, ShardId},
    time::Timestamp,
    topology::Topology,
};
use futures::future::{join_all, try_join_all};

use super::Contributor;
use crate::{host::Host, refusal::Refusal};

/// The ledger time of each shard, as the agent knew it at one instant.
pub struct LedgerTimes {
    topology: Arc<Topology>,
    times: BTreeMap<ShardId, Option<Timestamp>>,
}

impl LedgerTimes {
    pub fn new(host: &impl Host) -> Self {
        let topology = host.get_topology();
        let times = (topology.shards.keys().chain(topology.removed_shards.keys()))
            .map(|&id| (id, host.get_ledger_time(id)))
            .collect();
        Self { topology, times }
    }

    /// Returns the shard to ask about `charge`, if its deadlines have passed or its key can have moved.
    pub fn find_deciding_shard(&self, charge: &Charge) -> Option<ShardId> {
        let shard = self.topology.get_job_shard(charge.job_id);
        let has_ended =
            (self.times.get(&shard)?).is_none_or(|time| time > charge.get_last_deadline());
        // The submitter can have the record of a move or a retirement before this agent has.
        (has_ended || self.times.len() > 1).then_some(shard)
    }
}

/// Asks about the deadlines of each charge's own contributions, since a job with the same ID and another
/// deadline is another request's. The history must be complete from the charge's `since`.
async fn fetch_shard_uses(
    host: &impl Host,
    shard: ShardId,
    submitter: BankId,
    charges: Vec<&Charge>,
) -> Result<Vec<ContributionUse>, Refusal> {
    use ContributionUse::{OutOfRange, Pending, PossiblyUsed, Unused};
    let spans = Vec::from_iter(charges.iter().flat_map(|charge| charge.list_spans()));
    let requests = Vec::from_iter(
        (spans.chunks(MAX_CONTRIBUTION_SPAN_COUNT))
            .map(|spans| host.check_contributions(shard, submitter, spans)),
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
        let complete_since = host.get_history_bounds(shard).await?.complete_since;
        for (usage, charge) in uses.iter_mut().zip(charges) {
            if has_no_verdict(usage) && complete_since > charge.since {
                *usage = PossiblyUsed;
            }
        }
    }
    Ok(uses)
}

/// Returns the use of each of `charges`, and the error of a shard whose charges are therefore pending.
async fn fetch_uses(
    host: &impl Host,
    submitter: BankId,
    charges: &[Charge],
) -> (Vec<ContributionUse>, Option<Refusal>) {
    let (times, mut shard_indexes) = (LedgerTimes::new(host), BTreeMap::<_, Vec<_>>::new());
    for (index, charge) in charges.iter().enumerate() {
        if let Some(shard) = times.find_deciding_shard(charge) {
            shard_indexes.entry(shard).or_default().push(index);
        }
    }
    let responses = join_all(shard_indexes.iter().map(|(&shard, indexes)| {
        let charges = indexes.iter().map(|&index| &charges[index]).collect();
        fetch_shard_uses(host, shard, submitter, charges)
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

impl Contributor {
    /// Asks the shards about `charges`. Returns the refusal if that frees no unit.
    pub(super) async fn refund_unused_charges(
        &self,
        host: &impl Host,
        submitter: BankId,
        key: BucketKey,
        charges: Vec<Charge>,
    ) -> Refusal {
        let (uses, error) = fetch_uses(host, submitter, &charges).await;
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
        match (host.run_journal(move |journal| journal.settle_charges(&key, answers))).await {
            Ok((count, _)) => {
                self.metrics.refunded_queries.increment(count as u64);
                error.unwrap_or(Refusal::BudgetExhausted)
            }
            Err(error) => error.into(),
        }
    }
}
