//! Runs a range of simulator seeds on several threads.

use std::{
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    time::Instant,
};

use bulwark_simulator::{
    Changes, OverloadConditions, SlowConditions, Summary, fuzz_seed, run_cluster_seed,
    run_durability_seed, run_failover_seed, run_outage_seed, run_overload_seed, run_pause_seed,
    run_seed, run_slow_seed,
};
use clap::Parser;
use parking_lot::Mutex;

/// Runs seeds of the deterministic simulator. Set RUST_LOG=debug to log a run.
#[derive(Parser, Clone, Copy)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Continue after a seed fails.
    #[arg(long)]
    keep_going: bool,
    /// Deliver corrupted messages and look for panics, instead of checking promises under faults.
    #[arg(long, group = "scenario")]
    fuzz: bool,
    /// Check consortium-wide jobs while one bank is down.
    #[arg(long, group = "scenario")]
    outages: bool,
    /// Check that saved jobs survive the loss of a group, of two replicas, or a restart of everything.
    #[arg(long, group = "scenario")]
    durability: bool,
    /// Check that a paused leader, coordinator or member wastes at most 2% of the triples.
    #[arg(long, group = "scenario")]
    pauses: bool,
    /// Check P8 with slow links and slow members, instead of the promises under faults.
    #[arg(long, group = "scenario")]
    slow: bool,
    /// Check P8 at two and four times the capacity, instead of the promises under faults.
    #[arg(long, group = "scenario")]
    overload: bool,
    /// Add two shards under load and faults, and check that no idempotency key gets a second job.
    #[arg(long, group = "scenario")]
    growth: bool,
    /// Mix recoveries, slot moves, membership changes, policy rollouts and outdated records in three shards.
    #[arg(long, group = "scenario")]
    mixed: bool,
    /// Like --mixed, with retention, witnesses, interrupted catch-ups, an import, a rollback and a replaced founder.
    #[arg(long, group = "scenario")]
    retention: bool,
    /// Print the latencies of a shard of this many groups that loses its leader and coordinators at the peak.
    #[arg(long, value_name = "GROUPS", value_parser = clap::value_parser!(u16).range(2..=20), group = "scenario")]
    failover: Option<u16>,
}

#[derive(Default)]
struct Totals {
    summary: Summary,
    passed_count: u64,
    failed_count: u64,
}

fn run_scenario(arguments: Arguments, seed: u64) -> Summary {
    match arguments {
        Arguments { fuzz: true, .. } => Summary {
            message_count: fuzz_seed(seed),
            ..Summary::default()
        },
        Arguments { outages: true, .. } => run_outage_seed(seed),
        Arguments {
            durability: true, ..
        } => run_durability_seed(seed),
        Arguments { pauses: true, .. } => run_pause_seed(seed),
        Arguments { slow: true, .. } => run_slow_seed(seed, SlowConditions::select(seed)),
        Arguments { overload: true, .. } => {
            run_overload_seed(seed, OverloadConditions::select(seed))
        }
        Arguments { growth: true, .. } => run_cluster_seed(seed, Changes::Growth),
        Arguments { mixed: true, .. } => run_cluster_seed(seed, Changes::Mixed),
        Arguments {
            retention: true, ..
        } => run_cluster_seed(seed, Changes::Retention),
        Arguments {
            failover: Some(group_count),
            ..
        } => {
            let report = run_failover_seed(seed, group_count);
            println!("seed {seed}: {report:?}");
            report.summary
        }
        _ => run_seed(seed),
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let (next_index, totals, started_at) = (
        AtomicU64::new(0),
        Mutex::new(Totals::default()),
        Instant::now(),
    );
    let run_seeds = || {
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < arguments.count
            && (arguments.keep_going || totals.lock().failed_count == 0)
        {
            let seed = arguments.seed.wrapping_add(index);
            // The panic message names the thread, and so the seed.
            let thread = std::thread::Builder::new()
                .name(format!("seed {seed}"))
                .spawn(move || run_scenario(arguments, seed));
            let result = thread.expect("a thread can be started").join();
            let mut totals = totals.lock();
            match result {
                Ok(summary) => {
                    totals.summary += summary;
                    totals.passed_count += 1;
                }
                Err(_) => totals.failed_count += 1,
            }
            if (index + 1) % 500 == 0 {
                eprintln!(
                    "{} of {} seeds, {} failed",
                    index + 1,
                    arguments.count,
                    totals.failed_count
                );
            }
        }
    };
    std::thread::scope(|scope| (0..arguments.threads).for_each(|_| _ = scope.spawn(run_seeds)));
    let Totals {
        summary,
        passed_count,
        failed_count,
    } = totals.into_inner();
    println!(
        "{passed_count} seeds passed and {failed_count} failed in {:.1?}: {summary:?}",
        started_at.elapsed()
    );
    ExitCode::from(u8::from(failed_count > 0))
}
