//! Seeded mutation fuzzing of the peer protocol, with corrupted copies of real messages.
//!
//! No history is checked: Raft assumes that replicas do not lie. A run fails if a replica panics,
//! loops, stops, no longer answers or allocates without bound.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::Role;
use bytes::Bytes;

use bulwark_simulation_runtime::{Files, sleep_ms};

use crate::random_faults::read_seed_range;
use crate::world::{ALL, World, simulate};

const MAX_ALLOCATED_BYTES: u64 = 64 << 20;
/// The wire version, `replica_count`, and a probe's variant, `boot_id` and `is_recovered`.
const PROBE_REQUEST: [u8; 6] = [2, 5, 0, 0, 1, 0];

/// Provokes every kind of message, and returns the number of corrupted ones.
async fn run_corrupted_shard(world: Arc<World>) -> u64 {
    world.config.lock().snapshot_interval = Duration::from_millis(100);
    let (leader, [wiped, ..]) = world.converge_shard().await;
    world.conditions.lock().corruption_probability = world.random.pick_from(&[0.02, 0.2]);
    world.start_load(20);
    sleep_ms(400).await;
    world.restart_with_files(wiped, Files::new());
    sleep_ms(400).await;
    let replica = world.get_replica(leader).expect("a running replica");
    let shutdown = async move { replica.shutdown().await };
    world.scheduler.run_on(leader, shutdown).await;
    world.restart_replica(leader);
    sleep_ms(200).await;
    world.restart_replica(world.find_leader().unwrap_or(leader));
    sleep_ms(600).await;
    for index in ALL {
        let status = world.get_status(index).expect("a running replica");
        assert_ne!(status.role, Role::Stopped, "{status:?}");
        let (replica, probe) = (
            world.get_replica(index).expect("a running replica"),
            // Zeros are a trailer with the default identity.
            Bytes::from([&PROBE_REQUEST[..], &[0; 64]].concat()),
        );
        let call = async move { replica.handle_peer_request((index + 1) % 5, probe).await };
        let response = world
            .scheduler
            .run_on(index, call)
            .await
            .expect("a running replica");
        assert_eq!(
            response[..4],
            [2, 5, 0, index],
            "the response is not a report"
        );
    }
    world.conditions.lock().corrupted_count
}

#[test]
fn replicas_survive_corrupted_messages() {
    let mut corrupted_count = 0;
    for seed in read_seed_range() {
        let allocations =
            allocation_counter::measure(|| corrupted_count += simulate(seed, run_corrupted_shard));
        assert!(
            allocations.bytes_max < MAX_ALLOCATED_BYTES,
            "seed {seed}: {allocations:?}"
        );
    }
    println!("{corrupted_count} corrupted messages");
    assert!(corrupted_count > 0);
}
