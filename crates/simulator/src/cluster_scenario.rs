//! Three shards under load and faults, while the authority changes the cluster record and agents with
//! outdated records retry each other's keys.
//!
//! Each shard is a [`World`] of its own. Only agents and records cross between them.

mod authority;
mod desks;
mod recovery;
mod retention;
mod survivors;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bulwark_simulation_runtime::{Random, run_in_virtual_time, sleep_ms};
use bulwark_types::{
    ids::{JobId, ShardId},
    record::SignedRecord,
    time::Timestamp,
};
use futures::future::{join, join_all, join3};
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::Barrier;

use self::{desks::KeyHistory, recovery::Operators};
use crate::{
    Summary,
    faults::FaultInjector,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state, start_agents},
    world::World,
};

const SHARD_COUNT: u16 = 3;
const KEY_COUNT: u64 = 90;

/// What the authority changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Changes {
    /// Two added shards get slots.
    Growth,
    /// Slots move in any direction, members join and leave, policy versions come into force, and shards recover.
    Mixed,
    /// The same under retention, with witnesses. Then keys are reused, a replica's catch-up is interrupted, a shard is
    /// retired, and another recovers from a silent rollback and with a replaced founder.
    Retention,
}

struct Cluster {
    random: Random,
    changes: Changes,
    fault_phase_ms: u64,
    /// Whether every saved job must finish, even during the faults.
    is_tolerated: bool,
    /// Whether the faults have ended, so that every new job must finish.
    is_healthy: AtomicBool,
    worlds: Vec<Arc<World>>,
    /// Every revision, with the time of its publication.
    records: Mutex<Vec<(SignedRecord, Timestamp)>>,
    /// The `min_slot_revision` of some directory of each shard.
    min_slot_revisions: Mutex<BTreeMap<ShardId, u64>>,
    /// When the last recovery of each shard ended. While one is in progress, that is the highest time.
    recovery_ends: Mutex<BTreeMap<ShardId, Timestamp>>,
    keys: Mutex<BTreeMap<JobId, KeyHistory>>,
    /// Separates the phases of the shards and of the clients.
    barrier: Barrier,
}

/// Runs the scenario of `seed` with `changes`.
///
/// # Panics
/// If a promise is violated.
pub fn run_cluster_seed(seed: u64, changes: Changes) -> Summary {
    run_in_virtual_time(async {
        let random = Random::new(seed);
        let (size, fault_phase_ms) = match changes {
            Changes::Growth => (random.pick_from(&[(10, 2), (15, 3)]), 6000),
            Changes::Mixed | Changes::Retention => ((7, 1), 12_000),
        };
        let create_world =
            |shard| World::with_size(random.lock_rng().random(), ShardId(shard), Some(size));
        let worlds = Vec::from_iter((0..SHARD_COUNT).map(create_world).map(Arc::new));
        let cluster = Arc::new(Cluster {
            changes,
            fault_phase_ms,
            is_tolerated: changes == Changes::Growth && random.draw_bool(0.4),
            is_healthy: AtomicBool::new(false),
            records: vec![(worlds[0].first_record.clone(), worlds[0].get_true_time())].into(),
            worlds,
            min_slot_revisions: Mutex::default(),
            recovery_ends: Mutex::default(),
            keys: Mutex::default(),
            barrier: Barrier::new(usize::from(SHARD_COUNT) + 1),
            random,
        });
        if changes == Changes::Retention {
            cluster.enable_retention();
        }
        let clients = cluster.clone().run_clients();
        cluster.worlds[0].scheduler.spawn_task(None, clients);
        let shards = (cluster.worlds.iter())
            .map(|world| world.run_scenario(seed, cluster.clone().run_shard(world.clone())));
        let mut total = Summary::default();
        for summary in join_all(shards).await {
            assert!(summary.succeeded_count > 0, "liveness: a shard had no job");
            total += summary;
        }
        total
    })
}

impl Cluster {
    fn get_job_world(&self, job_id: JobId) -> &Arc<World> {
        &self.worlds[usize::from(self.worlds[0].topology.get_job_shard(job_id).0)]
    }

    async fn run_shard(self: Arc<Self>, world: Arc<World>) -> Summary {
        let agents = start_agents(&world);
        let injector = FaultInjector::new(world.clone());
        let is_recovered = || (0..world.count_servers()).all(|index| injector.is_recovered(index));
        world.wait_until("the shard boots", is_recovered).await;
        sleep_ms(1000).await;
        agents[0].fetch_group_keys().await;
        self.barrier.wait().await;

        (world.scheduler).spawn_task(None, self.clone().poll_shard(world.clone()));
        match self.is_tolerated {
            true => injector.inject_tolerated_faults(self.fault_phase_ms).await,
            false if self.changes != Changes::Growth => {
                Operators::new(&self, &world)
                    .inject_faults(self.fault_phase_ms)
                    .await
            }
            false => injector.inject_arbitrary_faults(self.fault_phase_ms).await,
        }
        (world.wait_until("every process recovers", is_recovered)).await;
        self.barrier.wait().await;
        self.barrier.wait().await;
        check_final_state(&world, &agents).await
    }

    async fn run_clients(self: Arc<Self>) {
        let random = &self.random;
        let draw_keys =
            |count| Vec::from_iter((0..count).map(|_| JobId(random.lock_rng().random())));
        let submit_later = async |key_id, delay_ms| {
            sleep_ms(delay_ms).await;
            self.submit_key(key_id).await
        };
        let submit_three_times = |&key_id| {
            let delay_ms = random.draw_in(0..=self.fault_phase_ms);
            join3(
                submit_later(key_id, delay_ms),
                submit_later(key_id, delay_ms + random.draw_in(0..=50)),
                submit_later(
                    key_id,
                    delay_ms + random.draw_in(0..=self.fault_phase_ms / 2),
                ),
            )
        };
        self.barrier.wait().await;
        let mut key_ids = draw_keys(KEY_COUNT);
        let load = join_all(key_ids.iter().map(submit_three_times));
        join(load, self.publish_changes()).await;
        self.barrier.wait().await;

        if self.changes == Changes::Retention {
            let reused_ids = draw_keys(KEY_COUNT / 3);
            (self.reuse_keys_during_catch_ups(&reused_ids, &draw_keys(KEY_COUNT * 3 / 2))).await;
            key_ids.extend(reused_ids);
        }
        sleep_ms(DEFAULT_TIMEOUT_MS).await;
        self.is_healthy.store(true, Ordering::Relaxed);
        let key_ids = [draw_keys(KEY_COUNT / 2), key_ids].concat();
        let retries = (0..).zip(&key_ids);
        join_all(retries.map(|(index, &key_id)| submit_later(key_id, 20 * index))).await;
        sleep_ms(DEFAULT_TIMEOUT_MS).await;
        join_all(key_ids.iter().map(|&key_id| self.check_key(key_id))).await;
        if self.changes == Changes::Retention {
            self.check_import_of_undelivered_jobs().await;
            self.recover_beside_survivors(&draw_keys(KEY_COUNT / 3))
                .await;
        }
        self.barrier.wait().await;
    }
}
