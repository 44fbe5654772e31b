//! Copies the heartbeats, the workers' keys and the replicated state for the sequencer, so that a vote takes no lock.

use std::collections::BTreeMap;

use bulwark_admission::{GroupSupply, PathDelays};
use bulwark_messages::worker_keys::WorkerKeys;
use bulwark_sequencer::{BankView, GroupFacts, GroupView, ShardView, timing::VIEW_LIFETIME_MS};
use bulwark_types::{
    GROUP_SIZE,
    ids::{BankId, WorkerId},
    shard_settings::ShardSettings,
};
use tokio::time::Instant;

use super::Leadership;
use crate::service::ClusterView;

fn build_mask(is_selected: impl Fn(usize) -> bool) -> u8 {
    (0..GROUP_SIZE)
        .map(|index| u8::from(is_selected(index)) << index)
        .sum()
}

impl Leadership<'_> {
    pub(super) fn refresh_view(&mut self, supplies: &[GroupSupply]) {
        let (cluster, settings) = ((self.ledger.get_view)(), self.ledger.get_settings());
        let groups = self.build_group_views(supplies, &cluster, &settings);
        let mut banks = self.build_bank_views(&cluster);
        let record = self.ledger.records.get_record();
        let shard_count = (cluster.topology.shards.keys())
            .filter(|&&shard| !record.is_removed(shard))
            .count();
        let [round_trip_ms, fsync_ms] =
            (self.ledger.replica.measure_path_delays()).map(|delay| delay.as_millis() as f64);
        let view = {
            let state = &self.ledger.shared.core.lock().state;
            for (&bank, view) in &mut banks {
                let agents = state.get_hold_table(bank).register.agents;
                view.min_hold_epochs = agents.map(|agent| agent.min_epoch);
                view.book = state.get_book_record(bank);
            }
            ShardView {
                recovery_id: state.get_recovery_id(),
                history_complete_since: state.complete_since,
                retention_ms: settings
                    .retention_seconds
                    .map(|seconds| seconds.saturating_mul(1000)),
                shard_count,
                path_delays: PathDelays {
                    round_trip_ms,
                    fsync_ms,
                },
                banks,
                groups,
            }
        };
        self.sequencer.set_view(view, self.now);
        self.view_expires_at = self.now.add_ms(VIEW_LIFETIME_MS);
    }

    fn build_bank_views(&self, cluster: &ClusterView) -> BTreeMap<BankId, BankView> {
        let (mut banks, mut probes, now) = (
            BTreeMap::<_, BankView>::new(),
            self.ledger.lock_probes(),
            Instant::now(),
        );
        for agent in cluster.topology.list_agents() {
            banks
                .entry(agent.bank)
                .or_default()
                .agents
                .push(probes.get_status(agent, now));
        }
        banks
    }

    fn build_group_views(
        &self,
        supplies: &[GroupSupply],
        cluster: &ClusterView,
        settings: &ShardSettings,
    ) -> Vec<GroupView> {
        let capacities = self.ledger.list_group_capacities(self.now);
        let statuses = Vec::from_iter(
            self.ledger
                .shared
                .core
                .lock()
                .state
                .list_group_statuses(self.now),
        );
        let build_view = |&GroupSupply {
                              group,
                              is_available,
                              ..
                          }: &GroupSupply| {
            let entry = cluster.topology.groups.get(&group)?;
            let capacity = capacities.iter().find(|capacity| capacity.group == group)?;
            let status = statuses.iter().find(|status| status.group == group)?;
            let reports: [_; GROUP_SIZE] = std::array::from_fn(|index| {
                self.ledger.get_worker_keys(WorkerId {
                    group,
                    member: index as u8,
                })
            });
            // A member without a report is down. It is taken to have this replica's files.
            let select_members = |is_selected: &dyn Fn(&WorkerKeys) -> bool| {
                build_mask(|index| reports[index].as_deref().is_none_or(is_selected))
            };
            let policy_masks = (cluster.policies.iter()).map(|policy| {
                (
                    policy.digest,
                    select_members(&|keys| keys.policy_digests.contains(&policy.digest)),
                )
            });
            let has_all_banks = |keys: &WorkerKeys| {
                // Both are in ascending order.
                let mut known_banks = keys.verifying_keys.keys();
                settings
                    .banks
                    .iter()
                    .all(|bank| known_banks.any(|known| known == bank))
            };
            let facts = GroupFacts {
                group,
                is_available,
                is_draining: settings.draining_groups.contains(&group),
                operators: std::array::from_fn(|index| entry.members[index].operator),
                live_mask: build_mask(|index| status.health.live_members[index]),
                all_banks_mask: select_members(&has_all_banks),
                policy_masks: policy_masks.collect(),
            };
            Some(GroupView {
                facts,
                member_masks: capacity.member_masks.clone(),
            })
        };
        supplies.iter().filter_map(build_view).collect()
    }
}
