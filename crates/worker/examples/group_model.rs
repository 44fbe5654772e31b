//! Models one group on five one-core machines, with the default policy and five contributors.
//!
//! The workers are the production state machines, and their computation is measured. The network
//! is a model, and the ledger answers at once. Every verdict is checked.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Duration;

use bulwark_types::policy::{Policy, PolicyError, PolicyFile};
use bulwark_worker::{Counters, WorkerConfig};
use clap::Parser;
use rand::Rng;
use support::{
    World, get_member,
    scheduler::{CostModel, Usage},
};

#[derive(Parser)]
struct Arguments {
    /// Jobs per second. Their batches have Poisson arrivals
    #[arg(long, default_value_t = 25.0)]
    rate: f64,
    /// Jobs in one lease
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    row_count: u8,
    /// Virtual seconds of arrivals
    #[arg(long, default_value_t = 10.0)]
    duration: f64,
    /// Network round trip, without CPU time
    #[arg(long, default_value_t = 0.5)]
    round_trip_ms: f64,
    /// CPU time of one write, sender and recipient together
    #[arg(long, default_value_t = 130.0)]
    write_us: f64,
    /// CPU time of one byte, sender and recipient together
    #[arg(long, default_value_t = 5.0)]
    byte_ns: f64,
    /// Pause a random member for this long in every second
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    /// The last member's writes and bytes cost this many times as much
    #[arg(long, default_value_t = 1.0)]
    cost_factor: f64,
    /// Blocks in one batch
    #[arg(long, default_value_t = WorkerConfig::default().batch_block_count)]
    batch_block_count: u32,
    /// The most batches in generation at once
    #[arg(long, default_value_t = WorkerConfig::default().max_batch_count)]
    max_batch_count: u64,
    /// Seed of the arrivals and the pauses
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<(), PolicyError> {
    let arguments = Arguments::parse();
    let mut world = World::start_with(
        arguments.seed,
        1,
        Policy::new(PolicyFile::default())?,
        WorkerConfig {
            batch_block_count: arguments.batch_block_count,
            max_batch_count: arguments.max_batch_count,
            ..WorkerConfig::default()
        },
    );
    let delay = Duration::from_secs_f64(arguments.round_trip_ms / 2e3);
    world.delay = delay..=delay;
    // Nothing refuses an overload here, so jobs queue for long.
    world.job_timeout_ms = 60_000;
    world.cost_model = Some(CostModel {
        write_cost: Duration::from_secs_f64(arguments.write_us / 2e6),
        byte_nanoseconds: arguments.byte_ns / 2.0,
    });
    world
        .nodes
        .values_mut()
        .for_each(|node| node.usage = Usage::default());

    world.get_node(get_member(4)).extra_cost = arguments.cost_factor - 1.0;

    let (start_time, mut next_pause_time) = (world.now, world.now);
    let end_time = start_time + Duration::from_secs_f64(arguments.duration);
    while world.now < end_time {
        if arguments.pause_ms > 0 && world.now >= next_pause_time {
            next_pause_time += Duration::from_secs(1);
            let member = get_member(world.rng.random_range(0..5));
            world.pause_worker(member, Duration::from_millis(arguments.pause_ms));
        }
        let batch = world.build_batch(arguments.row_count.into());
        world.submit_batch(batch);
        let interval = -(1.0 - world.rng.random::<f64>()).ln() * f64::from(arguments.row_count)
            / arguments.rate;
        world.run_for(Duration::from_secs_f64(interval));
    }
    let usages: Vec<Usage> = world.nodes.values().map(|node| node.usage).collect();
    let completed_count = world.ledger.results.len() as f64;
    while world.ledger.log.state.count_live_jobs() > 0 || !world.ledger.queued_batches.is_empty() {
        world.run_for(Duration::from_millis(100));
    }
    world.check_verdicts();

    let mut latencies: Vec<_> = world
        .jobs
        .iter()
        .map(|job| world.ledger.results[&job.check.job_id].1 - job.submission_time)
        .collect();
    latencies.sort_unstable();
    let get_percentile =
        |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    let sum_per_job =
        |get_value: fn(&Usage) -> f64| usages.iter().map(get_value).sum::<f64>() / completed_count;
    let seconds = (world.now.min(end_time) - start_time).as_secs_f64();
    let utilizations: Vec<_> = usages
        .iter()
        .map(|usage| {
            ((usage.computation + usage.communication).as_secs_f64() / seconds * 100.0) as u32
        })
        .collect();
    let sum_counters = |get_count: fn(Counters) -> u64| -> u64 {
        (world.nodes.keys())
            .map(|&id| get_count(world.get_status(id).counters))
            .sum()
    };
    println!(
        "{:.0} jobs/s; p50 {:.1} ms, p99 {:.1} ms; per job: {:.1} ms computation, {:.1} ms communication, {:.1} writes, {:.2} MB; CPU % {utilizations:?}; {:.3} leases per job, {} repeated plans, {} slow members",
        completed_count / seconds,
        get_percentile(50),
        get_percentile(99),
        sum_per_job(|usage| usage.computation.as_secs_f64() * 1e3),
        sum_per_job(|usage| usage.communication.as_secs_f64() * 1e3),
        sum_per_job(|usage| usage.write_count as f64),
        sum_per_job(|usage| usage.byte_count as f64 / 1e6),
        world.ledger.count_leases() as f64 / world.jobs.len() as f64,
        sum_counters(|counters| counters.repeated_plan_count),
        sum_counters(|counters| counters.slow_detection_count),
    );
    Ok(())
}
