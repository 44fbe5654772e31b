//! Follows an idempotency key to its shard, and tells the shards which later ones this agent can use.

use std::sync::Arc;

use bulwark_messages::ledger_api::JobRecord;
use bulwark_types::{
    forwarding::follow_forwarding,
    ids::{JobId, ShardId},
};

use crate::{agent::Agent, ledger::LedgerError, shard::Shard};

impl Agent {
    /// Returns the ID under which to submit the key of `job_id`. Its shard may forward it further.
    pub async fn follow_forwarding(&self, job_id: JobId) -> Result<JobId, LedgerError> {
        let topology = self.get_topology();
        let get_status =
            |job_id| (self.shards).get_forwarding(topology.get_job_shard(job_id), job_id);
        let fetch_target = |job_id| async move {
            match self
                .find_job_shard(job_id)?
                .ledger
                .find_submission(job_id)
                .await
            {
                Err(LedgerError::Forwarded(target)) => Ok(Some(target)),
                result => result.map(|_| None),
            }
        };
        let job_id = follow_forwarding(job_id, get_status, fetch_target).await?;
        self.find_job_shard(job_id).map(|_| job_id)
    }

    /// Returns the saved job of the idempotency key from which `job_id` is derived, linearizably.
    pub async fn find_job_by_key(
        &self,
        mut job_id: JobId,
    ) -> Result<Option<JobRecord>, LedgerError> {
        loop {
            match self
                .find_job_shard(job_id)?
                .ledger
                .find_submission(job_id)
                .await
            {
                Err(LedgerError::Forwarded(target)) => job_id = job_id.forward_to(target),
                result => return result,
            }
        }
    }

    /// Returns whether `shard` has the policy versions of the used shards, and stock in every group
    /// that counts toward its part of the keys.
    fn can_use_shard(&self, shard: &Shard) -> bool {
        let has_stock = |group| {
            shard.get_newest_view().is_some_and(|view| {
                (view.groups.iter()).any(|status| {
                    status.group == group && status.is_available && status.stock_block_count > 0
                })
            })
        };
        shard.is_ready()
            && (self.get_topology().list_shard_groups(shard.id))
                .all(|(group, entry)| entry.is_draining || has_stock(group))
            && self.get_policies().iter().all(|policy| {
                shard.get_policy_version(&policy.name) == self.get_version_in_force(&policy.name)
            })
    }
}

/// Reports the usable shards to shard `id` after each of its directories that lacks a rule.
pub async fn report_ready_shards_forever(agent: Arc<Agent>, id: ShardId) {
    let shard = &agent.shards[&id];
    loop {
        let view = shard.wait_for_next_view().await;
        let mut targets = Vec::from_iter(agent.get_topology().list_later_shards(id));
        targets.retain(|&id| (view.forwardings.iter()).all(|status| status.rule.target != id));
        if targets.is_empty() {
            continue;
        }
        targets.retain(|&id| (agent.shards.get(id)).is_ok_and(|shard| agent.can_use_shard(shard)));
        if let Err(error) = shard.ledger.report_ready_shards(targets).await {
            tracing::debug!(%error, "cannot report the ready shards");
        }
    }
}
