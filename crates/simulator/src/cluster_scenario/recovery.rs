//! Backups, and declared recoveries that interrupt other faults. The steps are those of `docs/operators/recovery.md`.

use std::sync::Arc;

use bulwark_ledger::ShardEpochs;
use bulwark_messages::ledger_api::BankRequest;
use bulwark_simulation_runtime::{SimulatedDisk, sleep_ms};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{Digest, ReplicaId},
    record::{ClusterRecord, ConsentDetails, FOUNDER_COUNT, ShardCopy, SignedRecord},
    testing::derive_tls_key,
    time::Timestamp,
    topology::Topology,
};
use futures::future::join;
use parking_lot::Mutex;
use rand::{Rng, seq::SliceRandom};

use super::Cluster;
use crate::{
    agents::Agent,
    faults::FaultInjector,
    world::{World, replicas::DiskImage},
};

const ROUND_COUNT: u64 = 3;

/// One shard's operators.
pub(super) struct Operators<'a> {
    pub cluster: &'a Cluster,
    pub world: &'a Arc<World>,
    /// The authority's, with the keys of `tls_keys`.
    pub topology: Topology,
    /// The key of each replica's newest machine.
    pub tls_keys: Vec<Vec<u8>>,
    /// Of every epoch and timeline.
    backups: Mutex<Vec<(ShardCopy, DiskImage)>>,
}

impl<'a> Operators<'a> {
    pub fn new(cluster: &'a Cluster, world: &'a Arc<World>) -> Self {
        let backups = Mutex::default();
        let derive_key = |replica| {
            derive_tls_key(ReplicaId {
                shard: world.shard,
                replica,
            })
        };
        Self {
            cluster,
            world,
            topology: Topology::clone(&world.topology),
            tls_keys: Vec::from_iter((0..REPLICA_COUNT as u8).map(derive_key)),
            backups,
        }
    }

    fn build_epochs<'b>(&'b self, record: &'b ClusterRecord) -> ShardEpochs<'b> {
        ShardEpochs {
            shard: self.world.shard,
            record,
            topology: &self.topology,
        }
    }

    pub fn shuffle_replicas(&self) -> Vec<u8> {
        let mut replicas = Vec::from_iter(0..REPLICA_COUNT as u8);
        replicas.shuffle(&mut *self.world.random.lock_rng());
        replicas
    }

    /// Returns the disks of those `replicas` that are not damaged.
    fn copy_intact_disks(&self, replicas: &[u8]) -> Vec<DiskImage> {
        let voters = replicas
            .iter()
            .filter(|&&replica| self.world.is_voter(replica));
        Vec::from_iter(voters.map(|&replica| self.world.copy_disk(replica).into_backup()))
    }

    pub async fn store_backup(&self, image: DiskImage) -> ShardCopy {
        let (random, record) = (&self.world.random, self.cluster.get_newest_record());
        let (disk, digest) = (
            SimulatedDisk::new(random.clone()),
            Digest(random.lock_rng().random()),
        );
        disk.state.lock().files = image.log_files.clone();
        let copy = self
            .build_epochs(&record)
            .describe_copy(&disk, digest)
            .await;
        let copy = copy.expect("a voter's disk is readable");
        self.backups.lock().push((copy.clone(), image));
        copy
    }

    async fn back_up_random_replica(&self) {
        if let Some(image) = self.copy_intact_disks(&self.shuffle_replicas()).pop() {
            self.store_backup(image).await;
        }
    }

    /// Injects faults for about `duration_ms`, in rounds of which some end in a recovery.
    pub async fn inject_faults(&self, duration_ms: u64) {
        let (world, random, round_ms) = (self.world, &self.world.random, duration_ms / ROUND_COUNT);
        let recovery_probability = random.pick_from(&[0.0, 0.4, 0.9]);
        for _ in 0..ROUND_COUNT {
            let injector = FaultInjector::new(world.clone());
            let faults = injector.inject_arbitrary_faults(round_ms / 2);
            let backups = async {
                for _ in 0..3 {
                    self.back_up_random_replica().await;
                    sleep_ms(random.draw_in(0..=round_ms / 3)).await;
                }
            };
            if random.draw_bool(recovery_probability) {
                let has_faults = random.draw_bool(0.5);
                tokio::select! {
                    biased;
                    () = backups => {}
                    _ = join(faults, std::future::pending::<()>()), if has_faults => {}
                }
                self.recover_shard(&injector).await;
            } else {
                join(backups, faults).await;
            }
            let is_recovered =
                || (0..world.count_servers()).all(|index| injector.is_recovered(index));
            world
                .wait_until("every process recovers", is_recovered)
                .await;
        }
    }

    /// Returns the longest log of the `founders`, or with their disks erased any backup that the record permits.
    async fn stop_founders(&self, founders: &[u8]) -> ShardCopy {
        let (world, random) = (self.world, &self.world.random);
        let survival_probability = random.pick_from(&[0.0, 0.0, 0.5, 1.0]);
        let mut images = Vec::new();
        for &replica in founders {
            let is_intact = world.is_voter(replica) && random.draw_bool(survival_probability);
            world.crash_process(replica);
            match is_intact {
                true => images.push(world.copy_disk(replica).into_backup()),
                false => world.restore_disk(replica, DiskImage::default()),
            }
        }
        let mut copies = Vec::new();
        for image in images {
            copies.push(self.store_backup(image).await);
        }
        (copies.into_iter().max_by_key(|copy| copy.position)).unwrap_or_else(|| {
            let record = self.cluster.get_newest_record();
            let mut copies =
                Vec::from_iter(self.backups.lock().iter().map(|backup| backup.0.clone()));
            copies.retain(|copy| record.check_copy(world.shard, copy).is_ok());
            let indexes = Vec::from_iter(0..copies.len());
            copies.swap_remove(random.pick_from(&indexes))
        })
    }

    async fn recover_shard(&self, injector: &FaultInjector) {
        let replicas = self.shuffle_replicas();
        let founders = &replicas[..FOUNDER_COUNT];
        self.begin_recovery();
        let copy = self.stop_founders(founders).await;
        let record = self
            .declare_recovery(&self.list_disks(founders), &copy)
            .await;
        (self.world.jobs.lock()).announce_loss(copy.complete_before, self.world.get_true_time());
        self.start_epoch(&replicas, &copy, &record, injector).await;
    }

    pub fn begin_recovery(&self) {
        (self.cluster.recovery_ends.lock()).insert(self.world.shard, Timestamp(u64::MAX));
    }

    pub fn list_disks(&self, replicas: &[u8]) -> Vec<(u8, &SimulatedDisk)> {
        Vec::from_iter(
            (replicas.iter()).map(|&replica| (replica, &self.world.disks[usize::from(replica)])),
        )
    }

    /// Collects the consents of the stopped `founders` to `copy`, and publishes them.
    pub async fn declare_recovery(
        &self,
        founders: &[(u8, &SimulatedDisk)],
        copy: &ShardCopy,
    ) -> SignedRecord {
        let (world, shard) = (self.world, self.world.shard);
        let indexes = Vec::from_iter(founders.iter().map(|founder| founder.0));
        tracing::info!(%shard, founders = ?indexes, ?copy, "declaring a recovery");
        let (record, mut consents) = (self.cluster.get_newest_record(), Vec::new());
        let has_witnesses = world.witnesses.lock().is_enabled;
        let details = ConsentDetails {
            has_intact_log: true,
            is_not_rolled_back: !has_witnesses || world.random.draw_bool(0.5),
            ..Default::default()
        };
        for &(replica, disk) in founders {
            let keys = [&self.tls_keys[usize::from(replica)]];
            let consent = (self.build_epochs(&record)).leave_epoch(
                disk,
                replica,
                copy,
                details.clone(),
                &keys,
            );
            consents.push(consent.await.expect("no founder has a longer log"));
        }
        self.cluster.publish_record(|record| {
            (record.declare_recovery(shard, &consents, &self.topology))
                .expect("the consents are valid");
        })
    }

    /// Restores `copy` at the founders, which are the first of `replicas`, and waits until all serve under `record`.
    pub async fn start_epoch(
        &self,
        replicas: &[u8],
        copy: &ShardCopy,
        record: &SignedRecord,
        injector: &FaultInjector,
    ) {
        let (world, random, shard) = (self.world, &self.world.random, self.world.shard);
        let (founders, other_replicas) = replicas.split_at(FOUNDER_COUNT);
        for &replica in founders {
            let image = self
                .backups
                .lock()
                .iter()
                .find(|backup| backup.0 == *copy)
                .map(|backup| backup.1.clone());
            world.restore_disk(replica, image.expect("the copy is a backup"));
            world.install_record(replica, record.clone());
            let start = self
                .build_epochs(record)
                .start_epoch(&world.disks[usize::from(replica)]);
            start.await.expect("the disk has the declared copy");
        }
        // The other two replicas run in the former epoch until they get the record.
        injector.end_faults();
        for &replica in other_replicas {
            sleep_ms(random.draw_in(0..=1000)).await;
            world.install_record(replica, record.clone());
        }
        let has_entered = |&replica: &u8| {
            world.get_replica_epoch(replica) == record.get_epoch(shard) && world.is_voter(replica)
        };
        (world.wait_until("every replica votes in the epoch", || {
            replicas.iter().all(has_entered)
        }))
        .await;
        // The leader logs its record before it answers.
        while Agent::new(world, 0)
            .request(BankRequest::GetDirectory)
            .await
            .is_none()
        {}
        self.cluster
            .recovery_ends
            .lock()
            .insert(shard, world.get_true_time());
    }
}
