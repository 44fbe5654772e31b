//! Retention while replicas catch up and a shard is retired. The banks' webhooks are down, so new jobs must stay.

use std::sync::{Arc, atomic::Ordering};

use bulwark_messages::ledger_api::{BankRequest, BankResponse};
use bulwark_simulation_runtime::sleep_ms;
use bulwark_types::{
    REPLICA_COUNT,
    ids::JobId,
    record::{ClusterRecord, Retirement},
};
use futures::future::join_all;
use rand::seq::SliceRandom;

use super::{Cluster, authority::rebalance_slots};
use crate::{
    agents::Agent,
    scenario::DEFAULT_TIMEOUT_MS,
    world::{World, network::CatchUpLimit},
};

pub(super) const RETENTION_SECONDS: u64 = 1;
/// Exceeds a job's timeout, the retention and the interval at which a leader enforces it.
const DELETION_TIME_MS: u64 = DEFAULT_TIMEOUT_MS + 7000;
/// A fetch without an answer fails after this time.
const FETCH_TIMEOUT_MS: u64 = 10_000;

/// The roles of one shard's replicas.
struct CatchUp<'a> {
    world: &'a Arc<World>,
    follower: u8,
    /// Keeps the log from the follower's last entry on.
    log_sender: u8,
    /// Compacts its log often, and so can send only its snapshot.
    snapshot_sender: u8,
}

impl<'a> CatchUp<'a> {
    /// Cuts a random replica from its peers.
    async fn start(world: &'a Arc<World>) -> Self {
        let mut replicas = Vec::from_iter(0..REPLICA_COUNT as u8);
        replicas.shuffle(&mut *world.random.lock_rng());
        let catch_up = Self {
            world,
            follower: replicas[0],
            log_sender: replicas[1],
            snapshot_sender: replicas[2],
        };
        for (replica, interval_ms) in [
            (catch_up.log_sender, 3_600_000),
            (catch_up.snapshot_sender, 300),
        ] {
            (world.conditions.lock().snapshot_intervals_ms).insert(replica, interval_ms);
            world.crash_process(replica);
            world.start_process(replica);
            (world.wait_until("a sender restarts", || world.is_voter(replica))).await;
        }
        sleep_ms(DEFAULT_TIMEOUT_MS).await;
        catch_up.set_limit(0);
        sleep_ms(1000).await;
        catch_up
    }

    fn set_limit(&self, remaining_count: u64) {
        let mut conditions = self.world.conditions.lock();
        conditions.restart_message_limit();
        conditions.catch_up_limit = Some(CatchUpLimit {
            replica: self.follower,
            remaining_count,
        });
    }

    /// Pauses each other leader until `replica` is elected.
    async fn move_leadership(&self, replica: u8) {
        let world = self.world;
        for _ in 0..200 {
            match world.find_leader() {
                Some(leader) if leader == replica => return,
                Some(leader) => {
                    world.scheduler.set_paused(leader, true);
                    sleep_ms(500).await;
                    world.scheduler.set_paused(leader, false);
                }
                None => {}
            }
            sleep_ms(200).await;
        }
        panic!("liveness: replica {replica} was never elected");
    }

    /// Interrupts a transfer and a replay, and then lets the follower catch up and lead.
    async fn run_interrupted_steps(&self) {
        let (world, random) = (self.world, &self.world.random);
        for (sender, count, delay_ms) in [
            (
                self.snapshot_sender,
                random.draw_in(1..=2),
                FETCH_TIMEOUT_MS,
            ),
            (self.log_sender, random.pick_from(&[1, 1, 2]), 0),
            (self.snapshot_sender, u64::MAX, 0),
        ] {
            self.move_leadership(sender).await;
            self.set_limit(count);
            sleep_ms(2000).await;
            self.set_limit(0);
            sleep_ms(delay_ms).await;
        }
        world.conditions.lock().catch_up_limit = None;
        sleep_ms(1000).await;
        self.move_leadership(self.follower).await;
    }
}

impl Cluster {
    /// Publishes the next revision, which every operator installs at once.
    fn install_record(&self, change: impl FnOnce(&mut ClusterRecord)) {
        let record = self.publish_record(change);
        for world in &self.worlds {
            (0..REPLICA_COUNT as u8)
                .for_each(|replica| world.install_record(replica, record.clone()));
        }
    }

    fn get_heir_and_source(&self) -> (&Arc<World>, &Arc<World>) {
        (&self.worlds[0], &self.worlds[2])
    }

    /// Call it before the shards boot.
    pub(super) fn enable_retention(&self) {
        for world in &self.worlds {
            world.jobs.lock().has_retention = true;
            world.witnesses.lock().is_enabled = true;
            for installation in &world.installations {
                let mut installation = installation.lock();
                let settings = &mut Arc::make_mut(&mut installation.topology).settings;
                settings.retention_seconds = Some(RETENTION_SECONDS);
            }
        }
        self.install_record(|record| record.settings.retention_seconds = Some(RETENTION_SECONDS));
        let (heir, source) = self.get_heir_and_source();
        heir.source_world.get_or_init(|| source.clone());
    }

    pub(super) fn set_webhooks_down(&self, are_down: bool) {
        for world in &self.worlds {
            world.are_webhooks_down.store(are_down, Ordering::Relaxed);
        }
    }

    pub(super) async fn submit_keys(&self, key_ids: &[JobId]) {
        let submit_later = async |(index, &key_id): (u64, _)| {
            sleep_ms(20 * index).await;
            self.submit_key(key_id).await
        };
        join_all((0_u64..).zip(key_ids).map(submit_later)).await;
    }

    /// Gives each of `reused_ids` two jobs, which one replica of each shard misses. That replica then leads.
    /// The jobs of `other_ids` put the two into different requests of the log, and the second before the last page.
    pub(super) async fn reuse_keys_during_catch_ups(
        &self,
        reused_ids: &[JobId],
        other_ids: &[JobId],
    ) {
        // A replica with an outdated revision would hand its leadership over.
        self.install_record(|_| {});
        let catch_ups = join_all(self.worlds.iter().map(CatchUp::start)).await;
        let (earlier_ids, later_ids) = other_ids.split_at(other_ids.len() * 3 / 4);
        self.submit_keys(&[reused_ids, earlier_ids].concat()).await;
        sleep_ms(DELETION_TIME_MS).await;
        self.set_webhooks_down(true);
        self.submit_keys(&[reused_ids, later_ids].concat()).await;
        join_all(catch_ups.iter().map(CatchUp::run_interrupted_steps)).await;
    }

    /// Retires a shard, and checks that its heir keeps each job whose callback is undelivered.
    pub(super) async fn check_import_of_undelivered_jobs(&self) {
        let (heir, source) = self.get_heir_and_source();
        self.install_record(|record| {
            rebalance_slots(record, [1, 1, 0]);
            let retirement = Retirement {
                heir: heir.shard,
                removed_in: None,
                is_imported: false,
            };
            record.retirements.insert(source.shard, retirement);
        });
        sleep_ms(2 * DELETION_TIME_MS).await;
        let jobs = source.jobs.lock().list_retained_jobs();
        assert!(!jobs.is_empty(), "liveness: the retired shard has no job");
        for (bank, job_id) in jobs {
            let request = BankRequest::GetJob { job_id, wait_ms: 0 };
            match Agent::new(heir, 0)
                .clone_as_bank(bank)
                .request(request)
                .await
            {
                Some(BankResponse::Job(record)) => source.jobs.lock().observe_job(&record),
                response => {
                    panic!("P1: the heir answers {response:?} for the undelivered job {job_id}")
                }
            }
        }
        self.set_webhooks_down(false);
    }
}
