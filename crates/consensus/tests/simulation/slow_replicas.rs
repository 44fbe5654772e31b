//! Long and lossy links, and replicas that are slow instead of dead.

use std::sync::Arc;

use bulwark_consensus::{ReplicaIndex, Role};
use futures::future::join_all;
use tokio::time::{Instant, sleep_until};

use bulwark_simulation_runtime::sleep_ms;

use crate::leadership::{count_terms, measure_worst_of};
use crate::links::Interface;
use crate::network::{Action, Kind};
use crate::random_faults::read_seed_range_or;
use crate::scenarios::{measure_outage_ms, start_loaded_shard};
use crate::world::{ALL, World, simulate};

const SEED_COUNT: u64 = 3;

fn measure_worst<F: Future<Output = u64> + Send + 'static>(
    name: &str,
    scenario: impl Fn(Arc<World>) -> F,
) -> u64 {
    measure_worst_of(SEED_COUNT, name, scenario)
}

pub fn change_interface(world: &World, index: ReplicaIndex, change: impl FnOnce(&mut Interface)) {
    let mut conditions = world.conditions.lock();
    change(&mut conditions.links.get_or_insert_default().interfaces[usize::from(index)]);
}

fn set_network(world: &World, round_trip_ms: u64, loss_probability: f64) {
    for index in ALL {
        change_interface(world, index, |interface| {
            (interface.delay_ms, interface.loss_probability) =
                (round_trip_ms / 2, loss_probability);
        });
    }
}

#[derive(Clone, Copy, Debug)]
enum Slowness {
    /// Below what a leader sends under `start_loaded_shard`, and above what a follower sends.
    Bandwidth,
    Delay,
    Loss,
    /// A tenth of each 100 ms, like a cgroup quota.
    Cpu,
}

const SLOWNESSES: [Slowness; 4] = [
    Slowness::Bandwidth,
    Slowness::Delay,
    Slowness::Loss,
    Slowness::Cpu,
];

fn slow_down_replica(world: &Arc<World>, index: ReplicaIndex, slowness: Slowness) {
    change_interface(world, index, |interface| match slowness {
        Slowness::Bandwidth => interface.bytes_per_second = Some(150_000),
        Slowness::Delay => interface.delay_ms += 100,
        Slowness::Loss => interface.loss_probability = 0.05,
        Slowness::Cpu => {
            let scheduler = world.scheduler.clone();
            world.scheduler.spawn_task(None, async move {
                for (is_paused, duration_ms) in [(true, 90), (false, 10)].into_iter().cycle() {
                    scheduler.set_paused(index, is_paused);
                    sleep_ms(duration_ms).await;
                }
            });
        }
    });
}

/// Starts a loaded shard, and lets each replica measure the network.
async fn start_shard(world: &Arc<World>, round_trip_ms: u64) -> (ReplicaIndex, [ReplicaIndex; 4]) {
    set_network(world, round_trip_ms, 0.0);
    let roles = start_loaded_shard(world).await;
    sleep_ms(1000).await;
    roles
}

/// The load of `measure_latency_ms` would lengthen the entry interval, which has its own test.
fn disable_entry_growth(world: &World) {
    let mut config = world.config.lock();
    config.max_entry_interval = config.min_entry_interval;
}

/// Starts one operation each millisecond for 300 ms, and returns the longest latency.
async fn measure_latency_ms<F: Future>(world: &World, operate: impl Fn() -> F) -> u64 {
    let operate = &operate;
    let latencies_ms = join_all((0..300).map(|offset_ms| async move {
        sleep_ms(offset_ms).await;
        let start_ms = world.get_time_ms();
        operate().await;
        world.get_time_ms() - start_ms
    }));
    latencies_ms.await.into_iter().max().expect("300 latencies")
}

#[test]
fn every_write_and_read_takes_one_round_trip() {
    for round_trip_ms in [20, 70, 200] {
        let worst_ms = measure_worst("latency, ms", |world| async move {
            disable_entry_growth(&world);
            // The network was faster when the leader saw its shortest commit.
            let (leader, _) = start_shard(&world, 10).await;
            set_network(&world, round_trip_ms, 0.0);
            sleep_ms(3500).await;
            let write = || async { assert!(world.write_to(leader).await) };
            let write_ms = measure_latency_ms(&world, write).await;
            let read_ms = measure_latency_ms(&world, || world.read_from(leader)).await;
            // A read is confirmed by the next entry or heartbeat.
            assert!(read_ms <= round_trip_ms + 30, "{read_ms} ms");
            write_ms
        });
        // The entry interval, and up to two fsyncs of 2 ms.
        assert!(worst_ms <= round_trip_ms + 8);
    }
}

#[test]
fn the_fsync_of_the_leader_overlaps_replication() {
    let worst_ms = measure_worst("latency, ms", |world| async move {
        set_network(&world, 20, 0.0);
        let (leader, _) = world.converge_shard().await;
        world.get_disk(leader).state.lock().max_latency_ms = 20;
        sleep_ms(500).await;
        let start_ms = world.get_time_ms();
        assert!(world.write_to(leader).await);
        world.get_time_ms() - start_ms
    });
    assert!(worst_ms <= 25);
}

#[test]
fn a_network_that_is_slow_for_all_causes_no_election() {
    for (round_trip_ms, loss_probability) in
        [(20, 0.001), (20, 0.01), (70, 0.01), (20, 0.05), (220, 0.0)]
    {
        let name = format!("elections at {round_trip_ms} ms and a loss of {loss_probability}");
        let worst_count = measure_worst(&name, |world| {
            count_elections(world, round_trip_ms, loss_probability)
        });
        assert_eq!(worst_count, 0);
    }
}

async fn count_elections(world: Arc<World>, round_trip_ms: u64, loss_probability: f64) -> u64 {
    start_shard(&world, 20).await;
    let term_count = count_terms(&world);
    set_network(&world, round_trip_ms, loss_probability);
    sleep_ms(10_000).await;
    count_terms(&world) - term_count
}

/// These seeds first showed the two fixed causes of TEST4.
#[test]
fn packet_loss_is_attributed_to_the_right_replica() {
    assert_eq!(simulate(10, |world| count_elections(world, 20, 0.05)), 0);
    simulate(46, |world| measure_handover_ms(world, Slowness::Loss));
}

/// A failing seed comes first. The range follows, since other code gives other runs.
#[test]
#[should_panic(expected = "TEST4: a uniform loss has caused an election")]
fn a_uniform_loss_causes_no_election_with_any_seed() {
    for seed in [309].into_iter().chain(read_seed_range_or(85..1000)) {
        let election_count = simulate(seed, |world| count_elections(world, 20, 0.05));
        assert!(
            election_count == 0,
            "TEST4: a uniform loss has caused an election with seed {seed}"
        );
    }
}

/// With seeds 351 and 601, an election deposes the leader 0.5 s after its loss has begun.
#[test]
fn a_lossy_leader_does_not_return_with_any_seed() {
    for seed in [351, 601, 1030]
        .into_iter()
        .chain(read_seed_range_or(174..180))
    {
        println!("seed {seed}");
        simulate(seed, |world| measure_handover_ms(world, Slowness::Loss));
    }
}

/// Late requests give the healthy followers longer timeouts than the demoted replica has.
#[test]
fn a_demoted_replica_does_not_lead_before_followers_with_longer_timeouts() {
    simulate(0, |world| async move {
        let (slow, followers) = start_shard(&world, 20).await;
        slow_down_replica(&world, slow, Slowness::Delay);
        let find_successor = || world.find_leader().filter(|index| *index != slow);
        (world.wait_until("another replica leads", || find_successor().is_some())).await;
        set_network(&world, 20, 0.0);
        let leader = find_successor().expect("a leader");
        for follower in followers
            .repeat(9)
            .into_iter()
            .filter(|index| *index != leader)
        {
            world.set_filter(move |_, to, kind| match kind {
                Kind::Replication if to == follower => Action::Hold,
                _ => Action::Deliver,
            });
            sleep_ms(160).await;
            world.heal_links();
            sleep_ms(40).await;
        }
        world.crash_replica(find_successor().expect("a leader"));
        (world.wait_until("a leader exists", || world.find_leader().is_some())).await;
        assert!(find_successor().is_some(), "the slow replica leads again");
    });
}

#[test]
fn a_slow_leader_is_replaced_within_2500_ms_and_does_not_return() {
    for slowness in SLOWNESSES {
        let worst_ms = measure_worst(&format!("{slowness:?}, ms"), |world| {
            measure_handover_ms(world, slowness)
        });
        assert!(worst_ms <= 2500, "{slowness:?}");
    }
}

async fn measure_handover_ms(world: Arc<World>, slowness: Slowness) -> u64 {
    let (slow, _) = start_shard(&world, 20).await;
    let start_ms = world.get_time_ms();
    slow_down_replica(&world, slow, slowness);
    let find_successor = || world.find_leader().filter(|index| *index != slow);
    (world.wait_until("another replica leads", || find_successor().is_some())).await;
    let (handover_ms, term_count) = (world.get_time_ms() - start_ms, count_terms(&world));
    sleep_ms(3000).await;
    assert_eq!(count_terms(&world), term_count);

    world.crash_replica(find_successor().expect("a leader"));
    (world.wait_until("a leader exists", || world.find_leader().is_some())).await;
    assert!(
        !world.has_role(slow, Role::Leader),
        "the slow replica leads again"
    );
    handover_ms
}

/// Without a distance, only a probe that is sent late shows the wait for a CPU.
#[test]
fn a_leader_without_cpu_is_replaced_on_a_local_network() {
    let worst_ms = measure_worst("handover, ms", |world| async move {
        let (slow, _) = start_shard(&world, 0).await;
        let start_ms = world.get_time_ms();
        slow_down_replica(&world, slow, Slowness::Cpu);
        let has_successor = || world.find_leader().is_some_and(|index| index != slow);
        (world.wait_until("another replica leads", has_successor)).await;
        world.get_time_ms() - start_ms
    });
    assert!(worst_ms <= 2500);
}

#[test]
fn a_slow_follower_delays_no_write() {
    for slowness in SLOWNESSES {
        let worst_ms = measure_worst(&format!("{slowness:?}, ms"), |world| async move {
            disable_entry_growth(&world);
            let (leader, [slow, ..]) = start_shard(&world, 20).await;
            slow_down_replica(&world, slow, slowness);
            sleep_ms(2000).await;
            measure_latency_ms(&world, || async { assert!(world.write_to(leader).await) }).await
        });
        assert!(worst_ms <= 35, "{slowness:?}");
    }
}

#[test]
fn a_load_that_slows_every_leader_moves_leadership_once() {
    let worst_count = measure_worst("elections", |world| async move {
        start_shard(&world, 20).await;
        let term_count = count_terms(&world);
        for _ in 0..200 {
            for index in ALL {
                let delay_ms = if world.has_role(index, Role::Leader) {
                    60
                } else {
                    10
                };
                change_interface(&world, index, |interface| interface.delay_ms = delay_ms);
            }
            sleep_ms(50).await;
        }
        count_terms(&world) - term_count
    });
    assert_eq!(worst_count, 1);
}

/// Caps each replica's link at its entry of `rates`, in bytes per second, beginning with the leader's.
/// Whoever leads sends bursts to its clients, which grow until each fills the first link for 300 ms.
/// Returns the number of elections.
async fn fill_leader_link(world: Arc<World>, rates: [u64; 5]) -> u64 {
    let (leader, followers) = start_shard(&world, 2).await;
    for (index, rate) in [leader].into_iter().chain(followers).zip(rates) {
        change_interface(&world, index, |link| link.bytes_per_second = Some(rate));
    }
    let term_count = count_terms(&world);
    for burst_ms in (1..40).map(|count| (20 * count).min(300)) {
        let byte_count = (rates[0] * burst_ms / 1000) as usize;
        let sender = world.find_leader().unwrap_or(leader);
        let end_time = (world.conditions.lock().links.as_mut())
            .map(|links| links.enqueue_bytes(sender, byte_count));
        tokio::join!(sleep_until(end_time.expect("links")), sleep_ms(burst_ms));
    }
    count_terms(&world) - term_count
}

#[test]
fn a_load_that_fills_any_replicas_link_changes_no_leader() {
    for rate in [1_000_000, 10_000_000] {
        let worst_count = measure_worst("elections", |world| fill_leader_link(world, [rate; 5]));
        assert_eq!(worst_count, 0, "{rate} bytes/s");
    }
}

#[test]
fn a_leader_with_a_full_link_is_replaced_although_one_follower_is_as_slow() {
    for position in 1..5 {
        let mut rates = [3_000_000; 5];
        (rates[0], rates[position]) = (1_000_000, 1_000_000);
        let worst_count = measure_worst("elections", |world| async move {
            let (slow, _) = world.converge_shard().await;
            let election_count = fill_leader_link(world.clone(), rates).await;
            assert!(!world.has_role(slow, Role::Leader));
            election_count
        });
        assert_eq!(worst_count, 1, "follower {position}");
    }
}

#[test]
fn path_delays_follow_the_network_and_the_disks_and_no_queue_at_the_leader() {
    measure_worst("round trip, ms", |world| async move {
        let (leader, _) = start_shard(&world, 20).await;
        let measure_delays_ms = || {
            let replica = world.get_replica(leader).expect("the leader runs");
            (replica.measure_path_delays()).map(|delay| delay.as_millis() as u64)
        };
        change_interface(&world, leader, |interface| interface.delay_ms = 100);
        sleep_ms(800).await;
        assert!(world.has_role(leader, Role::Leader));
        let [round_trip_ms, write_ms] = measure_delays_ms();
        assert!(
            round_trip_ms < 30 && write_ms < 5,
            "{round_trip_ms}, {write_ms}"
        );

        set_network(&world, 150, 0.0);
        for index in ALL {
            world.get_disk(index).state.lock().max_latency_ms = 300;
        }
        sleep_ms(1500).await;
        let [round_trip_ms, write_ms] = measure_delays_ms();
        assert!((150..170).contains(&round_trip_ms), "{round_trip_ms}");
        assert!((5..=600).contains(&write_ms), "{write_ms}");
        round_trip_ms
    });
}

/// Caps the leader's link. Traffic to its clients then lengthens its queue by `growth_ms` in each
/// 10 ms, up to 1100 ms, which exceeds the lease. Returns the time until another replica leads.
async fn measure_queued_handover_ms(world: Arc<World>, growth_ms: u64) -> u64 {
    const BYTES_PER_MS: u64 = 1000;
    let (slow, _) = start_shard(&world, 2).await;
    change_interface(&world, slow, |link| {
        link.bytes_per_second = Some(BYTES_PER_MS * 1000);
    });
    let enqueue_bytes = |byte_count: u64| {
        let mut conditions = world.conditions.lock();
        (conditions.links.as_mut().expect("links")).enqueue_bytes(slow, byte_count as usize)
    };
    let start_ms = world.get_time_ms();
    for step in 1..=800 {
        if world.find_leader().is_some_and(|index| index != slow) {
            break;
        }
        let queue_ms = (enqueue_bytes(0) - Instant::now()).as_millis() as u64;
        enqueue_bytes((step * growth_ms).min(1100).saturating_sub(queue_ms) * BYTES_PER_MS);
        sleep_ms(10).await;
    }
    world.get_time_ms() - start_ms
}

#[test]
fn a_leader_whose_queue_exceeds_its_lease_is_replaced() {
    let worst_times_ms = [5, 7, 10, 20].map(|growth_ms| {
        measure_worst("handover, ms", |world| {
            measure_queued_handover_ms(world, growth_ms)
        })
    });
    assert!(
        worst_times_ms.iter().all(|time_ms| *time_ms <= 2500),
        "{worst_times_ms:?} ms"
    );
}

#[test]
fn the_failover_time_follows_the_round_trip() {
    for (round_trip_ms, expected_ms) in [(0, 150), (20, 300), (70, 700)] {
        let worst_ms = measure_worst("outage, ms", |world| async move {
            let (leader, _) = start_shard(&world, round_trip_ms).await;
            let start_ms = world.get_time_ms();
            world.cut_links(move |from, to| from == leader || to == leader);
            sleep_ms(1500).await;
            measure_outage_ms(&world, start_ms)
        });
        assert!(worst_ms <= expected_ms);
    }
}

pub fn stall_disk(world: &World, index: ReplicaIndex) {
    world.get_disk(index).state.lock().max_latency_ms = 1 << 32;
}

#[test]
fn a_leader_does_not_exclude_the_follower_that_its_commits_need() {
    for seed in 0..5 {
        simulate(seed, |world| async move {
            let (_, [a, b, paused, _]) = world.converge_shard().await;
            [a, b]
                .into_iter()
                .for_each(|index| stall_disk(&world, index));
            world.scheduler.set_paused(paused, true);
            sleep_ms(2500).await;
            world.scheduler.set_paused(paused, false);
            assert_writes_resume(&world, 5000).await;
        });
    }
}

#[test]
fn a_leader_that_cannot_commit_hands_over_to_a_better_connected_follower() {
    for seed in 0..6 {
        simulate(seed, |world| async move {
            let (l, [a, b, c, _]) = world.converge_shard().await;
            world.cut_links(move |from, to| {
                [from, to].contains(&l) && [a, b].iter().any(|index| [from, to].contains(index))
            });
            sleep_ms(2000).await;
            stall_disk(&world, if seed % 2 == 0 { l } else { c });
            assert_writes_resume(&world, 1200).await;
        });
    }
}

async fn assert_writes_resume(world: &Arc<World>, timeout_ms: u64) {
    let count_writes = || world.checker.lock().acknowledgement_times_ms.len();
    let earlier_count = count_writes();
    world.start_load(10);
    sleep_ms(timeout_ms).await;
    assert!(
        count_writes() > earlier_count,
        "no write within {timeout_ms} ms"
    );
}
