//! Recoveries that leave a replica with a former history: the survivor of a silent rollback, and a replaced machine.
//! The banks' webhooks are down, so no job may be deleted.

use std::sync::{Arc, atomic::Ordering};

use bulwark_simulation_runtime::{SimulatedDisk, sleep_ms};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{JobId, ReplicaId, ShardId},
    record::FOUNDER_COUNT,
    testing::{compute_tls_key_digest, derive_tls_key},
};
use futures::future::join_all;

use super::{Cluster, recovery::Operators};
use crate::{
    faults::FaultInjector,
    scenario::DEFAULT_TIMEOUT_MS,
    world::{FIRST_WORKER_INDEX, replicas::DiskImage},
};

/// Exceeds the time until a replica is excluded, and until every client has repeated a request.
const SETTLING_TIME_MS: u64 = 2500;

impl Cluster {
    /// Runs both recoveries in one of the shards that are not retired. Each submits half of `key_ids`.
    pub(super) async fn recover_beside_survivors(&self, key_ids: &[JobId]) {
        (self.worlds.iter()).for_each(|world| world.conditions.lock().restart_message_limit());
        self.is_healthy.store(false, Ordering::Relaxed);
        self.set_webhooks_down(true);
        let mut operators = Operators::new(self, &self.worlds[self.random.pick_from(&[0, 1])]);
        let (earlier_ids, later_ids) = key_ids.split_at(key_ids.len() / 2);
        operators.recover_from_rollback(earlier_ids).await;
        operators.recover_with_replaced_founder(later_ids).await;
        self.submit_keys(key_ids).await;
        sleep_ms(DEFAULT_TIMEOUT_MS).await;
        join_all(key_ids.iter().map(|&key_id| self.check_key(key_id))).await;
        self.set_webhooks_down(false);
    }
}

impl Operators<'_> {
    async fn start_replicas(&self, replicas: &[u8]) {
        let world = self.world;
        (replicas.iter()).for_each(|&replica| world.start_process(replica));
        let are_voters = || replicas.iter().all(|&replica| world.is_voter(replica));
        world.wait_until("the replicas restart", are_voters).await;
    }

    /// Four disks lose the jobs of `key_ids`. No client may get an answer that lacks them, and the fifth must keep them.
    async fn recover_from_rollback(&self, key_ids: &[JobId]) {
        let (world, random, replicas) = (self.world, &self.world.random, self.shuffle_replicas());
        let (survivor, others) = (replicas[0], &replicas[1..]);
        // Without a later snapshot, only the survivor's entries show their commit.
        let interval_ms = random.pick_from(&[300, 3_600_000, 3_600_000, 3_600_000]);
        for &replica in &replicas {
            (world.conditions.lock().snapshot_intervals_ms).insert(replica, interval_ms);
            world.crash_process(replica);
            self.start_replicas(&[replica]).await;
        }
        // The four can restart only without an excluded replica.
        world.crash_process(survivor);
        sleep_ms(SETTLING_TIME_MS).await;
        let images = Vec::from_iter(others.iter().map(|&replica| world.copy_disk(replica)));
        self.start_replicas(&[survivor]).await;
        self.cluster.submit_keys(key_ids).await;
        sleep_ms(DEFAULT_TIMEOUT_MS + 1000).await;

        let complete_before = world.get_true_time().subtract_ms(1000);
        match random.draw_bool(0.75) {
            true => world.crash_process(survivor),
            false => world.scheduler.set_paused(survivor, true),
        }
        world.witnesses.lock().permits_loss = true;
        for (&replica, image) in others.iter().zip(images) {
            world.crash_process(replica);
            world.restore_disk(replica, image);
        }
        // Either the workers or the agents are the only witnesses.
        let has_agents = random.draw_bool(0.5);
        for worker in (FIRST_WORKER_INDEX..world.count_servers()).filter(|_| has_agents) {
            world.crash_process(worker);
            world.start_process(worker);
        }
        sleep_ms(random.draw_in(100..=2000)).await;
        if !has_agents {
            world.witnesses.lock().erase_agents();
        }
        self.start_replicas(others).await;
        sleep_ms(SETTLING_TIME_MS).await;
        world.scheduler.set_paused(survivor, false);
        world.start_process(survivor);
        self.cluster.submit_keys(key_ids).await;
        sleep_ms(SETTLING_TIME_MS).await;

        self.begin_recovery();
        (replicas.iter()).for_each(|&replica| world.crash_process(replica));
        (others.iter()).for_each(|&replica| world.restore_disk(replica, DiskImage::default()));
        let copy = (self.store_backup(world.copy_disk(survivor).into_backup())).await;
        let founders = self.list_disks(&replicas[..FOUNDER_COUNT]);
        let record = self.declare_recovery(&founders, &copy).await;
        // An overwritten survivor would announce the rollback, and so excuse the loss.
        (world.jobs.lock()).announce_loss(complete_before, world.get_true_time());
        (replicas.iter()).for_each(|&replica| world.install_record(replica, record.clone()));
        (self.start_epoch(
            &replicas,
            &copy,
            &record,
            &FaultInjector::new(world.clone()),
        ))
        .await;
        world.witnesses.lock().permits_loss = false;
    }

    /// A founder replaces a machine that still runs, so the former epoch keeps a majority, which cannot verify
    /// the consents. It must acknowledge none of `key_ids`.
    async fn recover_with_replaced_founder(&mut self, key_ids: &[JobId]) {
        let (world, shard, replicas) = (self.world, self.world.shard, self.shuffle_replicas());
        let (stopped_founders, former_majority) = replicas.split_at(FOUNDER_COUNT - 1);
        let replaced = former_majority[0];
        let key = derive_tls_key(ReplicaId {
            shard: ShardId(u16::MAX),
            replica: replaced,
        });
        let endpoints = self
            .topology
            .shards
            .get_mut(&shard)
            .expect("the shard is listed");
        endpoints[usize::from(replaced)].tls_key_digest = compute_tls_key_digest(&key);
        self.tls_keys[usize::from(replaced)] = key;

        sleep_ms(world.random.draw_in(0..=1000)).await;
        self.begin_recovery();
        (stopped_founders.iter()).for_each(|&replica| world.crash_process(replica));
        let mut copies = Vec::new();
        for &replica in stopped_founders {
            copies.push((self.store_backup(world.copy_disk(replica).into_backup())).await);
        }
        let copy = (copies.into_iter().max_by_key(|copy| copy.position)).expect("two copies");
        let (new_disk, mut founders) = (
            SimulatedDisk::new(world.random.clone()),
            self.list_disks(stopped_founders),
        );
        founders.push((replaced, &new_disk));
        let record = self.declare_recovery(&founders, &copy).await;
        (former_majority.iter()).for_each(|&replica| world.install_record(replica, record.clone()));
        (world.jobs.lock()).announce_loss(copy.complete_before, world.get_true_time());
        self.cluster.submit_keys(key_ids).await;

        for replica in 0..REPLICA_COUNT as u8 {
            world.crash_process(replica);
            let mut installation = world.installations[usize::from(replica)].lock();
            Arc::make_mut(&mut installation.topology).shards = self.topology.shards.clone();
        }
        (self.start_epoch(
            &replicas,
            &copy,
            &record,
            &FaultInjector::new(world.clone()),
        ))
        .await;
    }
}
