//! Starts to forward idempotency keys to a later shard once every agent can use that shard.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::{BankResponse, MAX_BATCH_COUNT};
use bulwark_types::ids::{AgentId, ShardId};
use tokio::time::Instant;

use super::{Ledger, RequestError, history::Lookup, validation::check_count};
use crate::{state::JobKey, store::StoreError};

/// The newest report of each agent. Only the leader has them, in memory.
pub(super) type ShardReports = BTreeMap<AgentId, Vec<ShardId>>;

impl Ledger {
    /// An agent that is down is not awaited. It learns the rule from the directory.
    pub(super) async fn handle_shard_report(
        &self,
        agent: AgentId,
        ready_shards: Vec<ShardId>,
    ) -> Result<(), RequestError> {
        check_count("ReportReadyShards", ready_shards.len(), MAX_BATCH_COUNT)?;
        let topology = (self.get_view)().topology;
        let mut targets = Vec::from_iter(topology.list_later_shards(self.shard));
        targets.retain(|target| ready_shards.contains(target));
        self.shard_reports.lock().insert(agent, targets.clone());
        for target in targets {
            let is_awaited = |agent| {
                let reports = self.shard_reports.lock();
                !(reports.get(&agent)).is_some_and(|shards| shards.contains(&target))
                    && !self.lock_probes().is_down(agent, Instant::now())
            };
            let is_logged = self.shared.core.lock().state.is_forwarding_to(target);
            if !is_logged && !topology.list_agents().any(is_awaited) {
                (self.log_forwarding_rule(topology.build_forwarding_rule(target))).await?;
            }
        }
        Ok(())
    }

    /// Returns the target of `key` if this shard has no such job and never will. The lookup follows the
    /// applied rule, so it finds every job that the rule left here, and needs no proof of leadership.
    pub(super) async fn find_forwarding_target(
        &self,
        key: JobKey,
    ) -> Result<Option<ShardId>, StoreError> {
        let target = (self.shared.core.lock().state).get_forwarding_target(key.job_id);
        if target.is_some() && matches!(self.look_up_job(key).await?, Lookup::Absent { .. }) {
            return Ok(target);
        }
        Ok(None)
    }

    /// Answers with `Job`, `Forwarded` or `NotFound`.
    pub(super) async fn locate_submission(
        &self,
        key: JobKey,
    ) -> Result<BankResponse, RequestError> {
        loop {
            if let Some(target) = self.find_forwarding_target(key).await? {
                return Ok(BankResponse::Forwarded(target));
            }
            if let Some(record) = self.read_job(key, 0).await? {
                return Ok(BankResponse::Job(record));
            }
            // The read may have waited for the rule, or the job may just have been pruned.
            if (self
                .shared
                .core
                .lock()
                .state
                .get_forwarding_target(key.job_id))
            .is_none()
            {
                return Ok(BankResponse::NotFound);
            }
        }
    }
}
