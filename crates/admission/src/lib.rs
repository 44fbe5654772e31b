//! Admission control. `docs/admission.md` describes the rule.
//!
//! The [`Scheduler`] admits batches.
//!
//! Without batches, the work in flight is limited to what has recently been finished within the target delay. The
//! leader's [`Allocator`] applies this to its shard, and divides the result into fair credits. Each
//! agent's [`CreditAccount`] spends them. Neither has a socket or a clock; [`CreditPool`] adds the
//! waiting. `journal/admission-one-window.md` has what each constant gains.

mod account;
mod allocator;
mod average;
mod fair_share;
mod pool;
mod scheduler;
mod service_rate;
mod window;

use std::{iter, time::Duration};

use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;

pub use account::{CreditAccount, CreditDecision, Ticket};
pub use allocator::{Allocator, EndedJob, ShardLoad, Supply};
pub use pool::{Credit, CreditPool, NoCredit};
pub use scheduler::{
    Decision, GroupSupply, Refusal, RowClass, RowDemand, SILENT_BANK_MS, Scheduler,
    SchedulerStatus, StageRate,
};

/// The delay at which an overloaded shard is held: 40% of the default timeout. It is above the
/// unloaded delay of every supported network.
const TARGET_DELAY_MS: f64 = 1200.0;
/// The time constant of the delays and the offered rates: two heartbeats.
const SMOOTHING_MS: f64 = 500.0;
/// The time constant of all that must outlast a failover.
const MEMORY_MS: f64 = 5000.0;
/// A delay or a rate exceeds another one by this factor only if the difference is not random.
const MARGIN_FACTOR: f64 = 1.5;

/// When a refused request should be repeated: once the credits reflect it.
pub const RETRY_AFTER_MS: u32 = SMOOTHING_MS as u32;
/// When an agent repeats a job that the leader has refused for its backlog: with the next credits.
pub const BACKLOG_RETRY_DELAY: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
/// The leader's longest wait for a backlog to shrink: all that a job with the default timeout may wait.
const MAX_BACKLOG_WAIT: Duration = Duration::from_millis(TARGET_DELAY_MS as u64);
/// How often the leader checks the backlog again meanwhile.
const BACKLOG_CHECK_COUNT: u32 = 16;

/// Returns the part of a job's `timeout` that it may spend waiting for credits.
pub fn compute_max_wait(timeout: Duration) -> Duration {
    timeout * 2 / 5
}

/// Returns the leader's waits between its checks of a backlog, for a job with `remaining_time`. The first
/// results of a burst often prove the capacity for the rest, which then need not be submitted again.
pub fn list_backlog_waits(remaining_time: Duration) -> impl Iterator<Item = Duration> {
    let total_time = compute_max_wait(remaining_time).min(MAX_BACKLOG_WAIT);
    iter::repeat_n(
        total_time / BACKLOG_CHECK_COUNT,
        BACKLOG_CHECK_COUNT as usize,
    )
}

/// A contributor costs about a sixtieth of the CPU time of a default job's blocks.
const CONTRIBUTOR_COST: u64 = 5;
/// About that of a default check of 60 banks. It is assumed until jobs have been seen.
const DEFAULT_JOB_COST: f64 = 600.0;

/// Returns the weight of a job in credits, whose unit is one block of triples.
pub fn compute_job_cost(block_count: u64, contributor_count: usize) -> u32 {
    convert_to_u32(block_count.saturating_add(CONTRIBUTOR_COST * contributor_count as u64))
}

fn convert_to_u32(value: u64) -> u32 {
    value.try_into().unwrap_or(u32::MAX)
}
