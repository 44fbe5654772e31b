//! The authority's random revisions, and the operators who install them at their own pace.

use std::collections::BTreeMap;

use bulwark_simulation_runtime::sleep_ms;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{BankId, ShardId},
    policy::DEFAULT_POLICY_NAME,
    record::{ActivePolicy, ClusterRecord, MemberRole, SignedRecord},
    testing::revise_record,
};

use super::{Changes, Cluster, SHARD_COUNT};
use crate::world::workload::POLICY_VERSIONS;

/// The banks that leave and return. They operate no worker, and submit no job.
const CHANGING_BANKS: [BankId; 2] = [BankId(5), BankId(6)];

pub(super) fn get_policy_version(record: &ClusterRecord) -> u32 {
    record.policies[DEFAULT_POLICY_NAME].version
}

pub(super) fn rebalance_slots(record: &mut ClusterRecord, weights: [usize; SHARD_COUNT as usize]) {
    let weights = BTreeMap::from_iter((0..).map(ShardId).zip(weights));
    let targets = weights.keys().copied().collect();
    (record
        .slots
        .rebalance_slots(&weights, &targets, record.revision))
    .expect("a shard has a weight");
}

impl Cluster {
    pub(super) fn get_newest_record(&self) -> SignedRecord {
        self.records
            .lock()
            .last()
            .expect("the first record exists")
            .0
            .clone()
    }

    /// Returns the record of some agent: the newest, or any other.
    pub(super) fn draw_record(&self) -> SignedRecord {
        let records = self.records.lock();
        let last_index = records.len() as u64 - 1;
        let indexes = [last_index, self.random.draw_in(0..=last_index)];
        records[self.random.pick_from(&indexes) as usize].0.clone()
    }

    /// Publishes the next revision. Some operators install it soon, and the others wait for a later one.
    pub(super) fn publish_record(&self, change: impl FnOnce(&mut ClusterRecord)) -> SignedRecord {
        let previous = self.get_newest_record();
        let record = revise_record(&previous, change);
        (record.check_successor(&previous)).expect("the authority only appends");
        tracing::info!(record.revision, "publishing");
        (self.records.lock()).push((record.clone(), self.worlds[0].get_true_time()));
        for world in &self.worlds {
            for replica in (0..REPLICA_COUNT as u8).filter(|_| self.random.draw_bool(0.6)) {
                let (host, record) = (world.clone(), record.clone());
                let delay_ms = self.random.draw_in(0..=3000);
                world.scheduler.spawn_task(None, async move {
                    sleep_ms(delay_ms).await;
                    host.install_record(replica, record);
                });
            }
        }
        record
    }

    fn apply_random_change(&self, record: &mut ClusterRecord) {
        let random = &self.random;
        match random.draw_in(0..=3) {
            0 => {
                let bank = random.pick_from(&CHANGING_BANKS);
                let role = match record.get_role(bank) {
                    MemberRole::Lender => MemberRole::Inactive,
                    _ => MemberRole::Lender,
                };
                record.set_role(bank, role);
            }
            1 if get_policy_version(record) < *POLICY_VERSIONS.end() => {
                let (version, revision) = (get_policy_version(record) + 1, record.revision);
                let policy = ActivePolicy { version, revision };
                record.policies.insert(DEFAULT_POLICY_NAME.into(), policy);
            }
            _ => {
                let mut weights = [0; SHARD_COUNT as usize].map(|_| random.pick_from(&[0, 1, 2]));
                weights[random.pick_from(&[0, 1, 2])] += 1;
                rebalance_slots(record, weights);
            }
        }
    }

    /// Publishes changes during the fault phase. The last one gives each shard a third of the slots.
    pub(super) async fn publish_changes(&self) {
        let random = &self.random;
        let change_count = match self.changes {
            Changes::Growth => 2,
            Changes::Mixed | Changes::Retention => random.draw_in(3..=12),
        };
        for remaining_count in (0..change_count).rev() {
            sleep_ms(random.draw_in(0..=2 * self.fault_phase_ms / (change_count + 1))).await;
            self.publish_record(|record| match self.changes {
                _ if remaining_count == 0 => rebalance_slots(record, [1; _]),
                Changes::Growth => {
                    rebalance_slots(record, random.pick_from(&[[1, 1, 0], [1, 0, 1]]))
                }
                Changes::Mixed | Changes::Retention => self.apply_random_change(record),
            });
        }
    }
}
