//! Keeps a copy of each forwarding rule in its target's log, and reads the copies back after a restore
//! or a forced recovery. Without its rule, a shard would admit keys whose jobs are in the target.

use std::{convert::Infallible, time::Duration};

use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_types::{
    forwarding::{ForwardingRule, RuleCopy, select_lost_rules},
    ids::ShardId,
    job::JobHeader,
    topology::Topology,
};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use super::{Ledger, RequestError, settings::PEER_TIMEOUT, validation::require};
use crate::{
    command::Command,
    peer::{MAX_FETCH_COUNT, PeerRequest, PeerResponse, call_peer},
    store::EntryKey,
};

const RESTORE_INTERVAL: Duration = Duration::from_millis(100);
/// A target lacks the copy of a rule of an earlier release, and can lose one in its own restore.
const REPAIR_INTERVAL: Duration = Duration::from_secs(5);

impl Ledger {
    /// Answers the leader of shard `source`.
    pub(super) async fn sync_rule_copy(
        &self,
        source: ShardId,
        copy: Option<RuleCopy>,
    ) -> Result<Option<RuleCopy>, RequestError> {
        self.get_leader_time()?;
        if let Some(copy) = copy {
            (self.propose_command(Command::StoreRuleCopy { source, copy })).await?;
        }
        self.replica.wait_for_linearizable_read().await?;
        Ok(self
            .shared
            .core
            .lock()
            .state
            .rule_copies
            .get(&source)
            .copied())
    }

    /// Answers the leader of an earlier shard, for which this one has no copy of a rule.
    pub(super) async fn scan_key_share(
        &self,
        first_sequence: u64,
    ) -> Result<LedgerResponse, RequestError> {
        self.get_leader_time()?;
        self.replica.wait_for_linearizable_read().await?;
        let compute_share = |header: &JobHeader| {
            ForwardingRule::compute_min_share_ppm(self.shard, header.get_submission_id())
        };
        let (keys, next_sequence, live_share_ppm) = {
            let state = &self.shared.core.lock().state;
            let retained = state.get_retained_sequences();
            let mut sequences = retained.start.max(first_sequence)..retained.end;
            let keys =
                Vec::from_iter((sequences.by_ref().take(MAX_FETCH_COUNT)).map(EntryKey::Sequence));
            let live_shares = (state.jobs.values()).map(|job| compute_share(&job.job.header));
            let live_share_ppm = sequences.is_empty().then(|| live_shares.max()).flatten();
            (keys, sequences.next(), live_share_ppm)
        };
        let entries = self.read_entries(keys).await?;
        let shares = (entries.iter()).map(|entry| compute_share(&entry.record.header));
        Ok(LedgerResponse::KeyShare {
            share_ppm: shares.chain(live_share_ppm).max().unwrap_or(0),
            next_sequence,
        })
    }

    /// Logs `rule` in its target, and then here. It does nothing while another rule is being logged.
    pub(super) async fn log_forwarding_rule(
        &self,
        rule: ForwardingRule,
    ) -> Result<(), RequestError> {
        let Ok(_guard) = self.forwarding_lock.try_lock() else {
            return Ok(());
        };
        let term = self.status.borrow().term;
        let copy = self.build_rule_copy(rule)?;
        // The index is current only within the term.
        if self.call_target(rule.target, Some(copy)).await? == Some(copy)
            && self.status.borrow().term == term
        {
            tracing::info!(target = %rule.target, rule.share_ppm, "forwarding new keys to a later shard");
            (self.propose_command(Command::AddForwardingRule(copy.rule))).await?;
        }
        Ok(())
    }

    /// Fails while this shard may lack a rule that it has had.
    pub(super) async fn check_forwarding_rules(&self) -> Result<(), RequestError> {
        if self.get_unrestored_recovery_id().is_none() {
            return Ok(());
        }
        let topology = (self.get_view)().topology;
        let targets = self.list_targets_without_rule();
        require!(
            targets.is_empty(),
            "shard {} has been restored or forcibly recovered, and waits for its forwarding rules from shards {:?}",
            self.shard,
            Vec::from_iter(targets.iter().map(|target| target.0))
        );
        let term = self.status.borrow().term;
        let is_polled = *self.shard_poll_term.lock() == Some(term);
        require!(
            is_polled || self.select_peers_with_further_shards(&topology).await.0 == 0,
            "shard {} has been restored or forcibly recovered, and its leader's revision {} lacks a later shard; install the newest revision",
            self.shard,
            topology.revision
        );
        Ok(())
    }

    /// Returns the mask of the peers that have a later shard that `topology` lacks, and whether all answered.
    async fn select_peers_with_further_shards(&self, topology: &Topology) -> (u8, bool) {
        let fetch_bit = async |index| {
            let response = call_peer(
                &*self.network,
                index,
                PeerRequest::GetLaterShards,
                PEER_TIMEOUT,
            );
            let PeerResponse::LaterShards(shards) = response.await else {
                return None;
            };
            let has_further_shard =
                (shards.iter()).any(|shard| !topology.shards.contains_key(shard));
            Some(u8::from(has_further_shard) << index)
        };
        let bits = join_all(self.list_peers().map(fetch_bit)).await;
        (bits.iter().flatten().sum(), !bits.contains(&None))
    }

    /// A recovery by an earlier release does not count: it has served since without any copy.
    fn get_unrestored_recovery_id(&self) -> Option<u64> {
        let recovery_id = self.shared.core.lock().state.get_unrestored_recovery_id();
        recovery_id.filter(|_| self.status.borrow().has_recovered_history())
    }

    pub(super) async fn restore_rules_forever(&self) -> Infallible {
        loop {
            self.wait_for_leadership().await;
            if let Err(error) = self.restore_rules().await {
                tracing::warn!(?error, "cannot restore the forwarding rules yet");
            }
            sleep(RESTORE_INTERVAL).await;
        }
    }

    pub(super) async fn repair_rule_copies_forever(&self) -> Infallible {
        loop {
            self.wait_for_leadership().await;
            let statuses = self.shared.core.lock().state.list_forwardings();
            join_all(
                statuses
                    .iter()
                    .map(|status| self.repair_rule_copy(status.rule)),
            )
            .await;
            sleep(REPAIR_INTERVAL).await;
        }
    }

    async fn restore_rules(&self) -> Result<(), RequestError> {
        let recovery_id = self.get_unrestored_recovery_id();
        let Some(recovery_id) = recovery_id else {
            return Ok(());
        };
        // A replica cannot read the copy of a shard that its topology lacks.
        let topology = (self.get_view)().topology;
        let term = self.status.borrow().term;
        let (successor_mask, has_all_responses) =
            self.select_peers_with_further_shards(&topology).await;
        *self.shard_poll_term.lock() = (successor_mask == 0).then_some(term);
        if successor_mask != 0 {
            self.replica.hand_over_leadership(successor_mask).await;
            return Err(RequestError::Rejected(format!(
                "revision {} lacks a later shard that another replica has",
                topology.revision
            )));
        }
        let targets = self.list_targets_without_rule();
        // The shard serves meanwhile. The entry would be final, and a silent peer may have a later shard.
        if targets.is_empty() && !has_all_responses {
            return Ok(());
        }
        let reads = targets.iter().map(|&target| self.call_target(target, None));
        let copies = try_join_all(reads).await?;
        let rule_count = self.shared.core.lock().state.forwardings.len();
        let stored_copies = copies.iter().flatten().copied().collect();
        let mut inferred_rules = Vec::new();
        for (target, copy) in targets.into_iter().zip(copies) {
            if copy.is_none() {
                inferred_rules.extend(self.infer_rule(target).await?);
            }
        }
        let rules = select_lost_rules(stored_copies, inferred_rules, rule_count as u32);
        (self.propose_command(Command::RestoreForwardingRules { recovery_id, rules })).await?;
        Ok(())
    }

    /// Returns a rule that covers every job of `target`, if it has any. Release b509b2b logged no copies.
    async fn infer_rule(&self, target: ShardId) -> Result<Option<ForwardingRule>, RequestError> {
        let (mut sequence, mut min_share_ppm) = (Some(0), 0);
        while let Some(first_sequence) = sequence {
            match (self.call_shard)(target, LedgerRequest::ScanKeyShare(first_sequence)).await {
                Some(LedgerResponse::KeyShare {
                    share_ppm,
                    next_sequence,
                }) => (sequence, min_share_ppm) = (next_sequence, min_share_ppm.max(share_ppm)),
                response => {
                    return Err(RequestError::Rejected(format!(
                        "the response of shard {target} is {response:?}, expected the share of keys that its jobs need"
                    )));
                }
            }
        }
        let mut rule = (self.get_view)().topology.build_forwarding_rule(target);
        rule.share_ppm = rule.share_ppm.max(min_share_ppm);
        Ok((min_share_ppm > 0).then_some(rule))
    }

    async fn repair_rule_copy(&self, rule: ForwardingRule) -> Result<(), RequestError> {
        let copy = self.build_rule_copy(rule)?;
        let stored_copy = self.call_target(rule.target, None).await?;
        if stored_copy.is_none_or(|stored| (stored.rule, stored.index) != (rule, copy.index)) {
            self.call_target(rule.target, Some(copy)).await?;
        }
        Ok(())
    }

    fn list_targets_without_rule(&self) -> Vec<ShardId> {
        let topology = (self.get_view)().topology;
        let state = &self.shared.core.lock().state;
        (topology.list_later_shards(self.shard))
            .filter(|&target| !state.is_forwarding_to(target))
            .collect()
    }

    /// Returns the copy of the logged rule for the target of `rule`, or else of `rule` as the next one.
    fn build_rule_copy(&self, rule: ForwardingRule) -> Result<RuleCopy, RequestError> {
        let term = self.status.borrow().term;
        let sent_at = (term, self.get_leader_time()?);
        let statuses = self.shared.core.lock().state.list_forwardings();
        let index = statuses
            .iter()
            .position(|status| status.rule.target == rule.target);
        Ok(RuleCopy {
            rule: index.map_or(rule, |index| statuses[index].rule),
            index: index.unwrap_or(statuses.len()) as u32,
            sent_at,
        })
    }

    async fn call_target(
        &self,
        target: ShardId,
        copy: Option<RuleCopy>,
    ) -> Result<Option<RuleCopy>, RequestError> {
        match (self.call_shard)(target, LedgerRequest::SyncRuleCopy(copy)).await {
            Some(LedgerResponse::RuleCopy(copy)) => Ok(copy),
            response => Err(RequestError::Rejected(format!(
                "the response of shard {target} is {response:?}, expected its copy of the forwarding rule"
            ))),
        }
    }
}
