//! The scheduler's constants. `journal/admission-scheduler.md` has what each one gains.

/// The time constant of the rates and durations.
pub const SMOOTHING_MS: f64 = 500.0;
/// The time constant of all that must outlast a failover.
pub const MEMORY_MS: f64 = 2000.0;

/// The queueing time that a group's window allows, beyond the base delay.
pub const GROUP_QUEUE_MS: f64 = 500.0;
/// A longer base delay is taken for a queue. It is above that of every supported network and disk.
pub const MAX_BASE_DELAY_MS: f64 = 1000.0;
/// The collection time that the collection's window allows.
pub const COLLECTION_TARGET_MS: f64 = 700.0;
/// The round trips of an evaluation that do not overlap the commit of its lease.
pub const EVALUATION_ROUND_TRIP_COUNT: f64 = 4.0;

/// The rows that a group gets before it has proven a rate.
pub const INITIAL_GROUP_ROW_COUNT: f64 = 2.0;
/// The rate at which an unproven group gets further rows during the base delay: the design's peak.
pub const ASSUMED_GROUP_ROWS_PER_MS: f64 = 0.025;
/// The contributions that are collected at once before a rate is proven.
pub const INITIAL_CONTRIBUTION_COUNT: f64 = 1000.0;

/// What each called bank adds to the interval between batches: 8 ms for 60 banks.
pub const INTERVAL_MS_PER_BANK: f64 = 8.0 / 60.0;
/// The longest interval that the number of banks causes.
pub const BASE_INTERVAL_MS: f64 = 8.0;
/// The interval between partial batches of a saturated shard.
pub const MAX_INTERVAL_MS: f64 = 100.0;
/// The partial batches that start within one collection time.
pub const CONCURRENT_BATCH_COUNT: f64 = 4.0;

/// How long a backlog lasts before its drain rate is used to refuse rows.
pub const BACKLOG_OBSERVATION_MS: u64 = 200;
/// The fraction of its remaining time for which a new row may be predicted to wait.
pub const PREDICTED_WAIT_FRACTION: f64 = 0.45;
/// The fraction for which it may actually wait.
pub const MAX_WAIT_FRACTION: f64 = 0.75;
/// A bank's first rows are not refused by prediction.
pub const MIN_BANK_QUEUE_LENGTH: usize = 2;
/// Bounds the pending rows, of about 2 kB each. A bank may have as many as remain free.
pub const MAX_PENDING_ROW_COUNT: usize = 1 << 16;

/// A bank that has sent no vote for this long is not a bottleneck. See [`crate::Scheduler::suspend_row`].
pub const SILENT_BANK_MS: u64 = 250;

const _: () = {
    // A silent bank is detected before it has filled a window.
    assert!(2.0 * SILENT_BANK_MS as f64 <= GROUP_QUEUE_MS.min(COLLECTION_TARGET_MS));
    // A backlog is observed over more than one batch.
    assert!(2.0 * MAX_INTERVAL_MS <= BACKLOG_OBSERVATION_MS as f64);
    // A prediction that is a third too low causes no late refusal.
    assert!(1.5 * PREDICTED_WAIT_FRACTION <= MAX_WAIT_FRACTION);
};
