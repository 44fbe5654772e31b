//! The scheduler of batches, mostly against a queueing model in virtual time. `--nocapture` prints each run, and
//! `ADMISSION_SEED` selects other arrivals and delays.

mod background;
mod below_capacity;
mod changing_loads;
mod decisions;
mod known_misses;
mod model;
mod other_seeds;
mod overload;
mod recovery;
mod small_shard;

use std::ops::Range;

use self::known_misses::KNOWN_MISSES;
use self::model::{Bottleneck, Job, Load, Outcome, Scenario};

const DURATION_MS: u64 = 30_000;
/// The design's peak for a shard of 20 groups, and a capacity that leaves little reserve.
const PEAK_RATE: f64 = 500.0;
const CAPACITY: f64 = 700.0;
/// The capacity for which batches are designed.
const HIGH_CAPACITY: f64 = 3000.0;
const BOTTLENECKS: [Bottleneck; 5] = [
    Bottleneck::Triples,
    Bottleneck::Workers,
    Bottleneck::AgentCpu,
    Bottleneck::LeaderLink,
    Bottleneck::SharedHost,
];

fn build_load(jobs_per_second: f64, timeout_ms: u64) -> Load {
    Load {
        jobs_per_second,
        timeout_ms,
        bank: None,
        period_ms: 0..DURATION_MS,
    }
}

fn build_bank_load(
    bank: usize,
    jobs_per_second: f64,
    timeout_ms: u64,
    period_ms: Range<u64>,
) -> Load {
    Load {
        jobs_per_second,
        timeout_ms,
        bank: Some(bank),
        period_ms,
    }
}

fn build_peak_scenario(round_trip_ms: u64) -> Scenario {
    Scenario {
        seed: std::env::var("ADMISSION_SEED")
            .map_or(1, |text| text.parse().expect("ADMISSION_SEED is a number")),
        group_count: 20,
        agents_per_bank: 1,
        pool_row_count: 64,
        bottleneck: Bottleneck::SharedHost,
        capacity: CAPACITY,
        round_trip_ms,
        jitter_ms: 0.0,
        loads: vec![build_load(PEAK_RATE, 3000)],
        fault: None,
    }
}

#[derive(Debug)]
struct Summary {
    offered_count: usize,
    on_time_count: usize,
    late_count: usize,
    /// Refused after its banks were asked.
    discarded_count: usize,
    /// The median and the 99th percentile.
    latencies_ms: [u64; 2],
    refusal_latencies_ms: [u64; 2],
    batch_count: usize,
    /// The admitted rows that waited between their collection and their lease, in percent.
    delayed_lease_percent: f64,
}

fn summarize_jobs<'a>(jobs: impl Iterator<Item = &'a Job> + Clone) -> Summary {
    let select_jobs = |outcome| jobs.clone().filter(move |job| job.outcome == outcome);
    let compute_percentiles = |outcome| {
        let mut values = Vec::from_iter(select_jobs(outcome).map(|job| job.latency_ms));
        values.sort_unstable();
        [50, 99].map(|percent| *values.get(values.len() * percent / 100).unwrap_or(&0))
    };
    let row_counts = (jobs.clone().map(|job| job.batch_row_count)).filter(|&count| count > 0);
    assert!(jobs.clone().count() > 0);
    Summary {
        offered_count: jobs.clone().count(),
        on_time_count: select_jobs(Outcome::OnTime).count(),
        late_count: select_jobs(Outcome::Late).count(),
        discarded_count: select_jobs(Outcome::Refused)
            .filter(|job| job.batch_row_count > 0)
            .count(),
        latencies_ms: compute_percentiles(Outcome::OnTime),
        refusal_latencies_ms: compute_percentiles(Outcome::Refused),
        delayed_lease_percent: compute_percent(
            select_jobs(Outcome::OnTime)
                .filter(|job| job.lease_wait_ms > 0)
                .count(),
            select_jobs(Outcome::OnTime).count(),
        ),
        batch_count: row_counts
            .map(|count| 1.0 / count as f64)
            .sum::<f64>()
            .round() as usize,
    }
}

fn compute_percent(count: usize, total_count: usize) -> f64 {
    100.0 * count as f64 / total_count.max(1) as f64
}

/// Collects the unmet requirements of many runs, and fails with all of them when it is dropped.
#[derive(Default)]
struct Requirements {
    misses: Vec<String>,
    /// Those of [`KNOWN_MISSES`]. They fail with their own message, so a test's mark hides no other miss.
    known_misses: Vec<String>,
}

impl Requirements {
    fn require_at_most(&mut self, name: String, value: f64, limit: f64) {
        let known_miss = KNOWN_MISSES.iter().find(|entry| entry.0 == name);
        let miss = format!("{name} is {value:.3}, and the limit is {limit}");
        if value > limit {
            println!("missed: {miss}");
        }
        match (value > limit, known_miss) {
            (true, Some(&(_, bound))) if value <= bound => self.known_misses.push(miss),
            (true, Some((_, bound))) => (self.misses).push(format!("{miss}; its bound is {bound}")),
            (true, None) => self.misses.push(miss),
            (false, Some(_)) => (self.misses).push(format!("{miss}; remove it from KNOWN_MISSES")),
            (false, None) => {}
        }
    }

    fn require_all_on_time<'a>(&mut self, name: &str, jobs: impl Iterator<Item = &'a Job> + Clone) {
        let summary = summarize_jobs(jobs);
        println!("{name}: {summary:?}");
        let percent = compute_percent(
            summary.offered_count - summary.on_time_count,
            summary.offered_count,
        );
        self.require_at_most(format!("{name}: percent refused or late"), percent, 0.0);
    }
}

impl Drop for Requirements {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            assert!(self.misses.is_empty(), "{:#?}", self.misses);
            let misses = &self.known_misses;
            assert!(misses.is_empty(), "only known misses: {misses:#?}");
        }
    }
}
