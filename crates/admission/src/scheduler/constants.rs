//! The scheduler's constants. `journal/admission-scheduler.md` has what each one gains.

/// The time constant of the rates and durations.
pub const SMOOTHING_MS: f64 = 500.0;
/// The time constant of all that must outlast a failover.
pub const MEMORY_MS: f64 = 3000.0;
/// A delay or a rate can exceed its estimate by this factor.
pub const MARGIN_FACTOR: f64 = 1.5;

/// The queueing time that a window allows, beyond the base delay.
pub const QUEUE_MS: f64 = 400.0;
/// A longer round trip is taken for a queue. It is above that of every supported network.
pub const MAX_ROUND_TRIP_MS: f64 = 80.0;
/// A longer fsync is taken for a queue.
pub const MAX_FSYNC_MS: f64 = 300.0;
/// The round trips from the start of a collection to the commit of its results.
pub const ROUND_TRIP_COUNT: f64 = 7.0;

/// A shard without a queue is assumed to have this multiple of its throughput as capacity.
pub const MAX_GROWTH_FACTOR: f64 = 2.5;
/// Arrivals below this multiple of the lasting throughput are no increase of the load.
pub const STEADY_LOAD_FACTOR: f64 = 1.35;
/// The rows that a group gets before it has proven a rate.
pub const INITIAL_GROUP_ROW_COUNT: f64 = 2.0;
/// The rate at which an unproven group gets further rows during the base delay: the design's peak.
pub const ASSUMED_GROUP_ROWS_PER_MS: f64 = 0.025;

/// What each called bank adds to the interval between batches: 8 ms for 60 banks.
pub const INTERVAL_MS_PER_BANK: f64 = 8.0 / 60.0;
/// The longest interval that the number of banks causes.
pub const BASE_INTERVAL_MS: f64 = 8.0;
/// The interval between partial batches of a saturated shard.
pub const MAX_INTERVAL_MS: f64 = 100.0;
/// The partial batches that start within one collection time.
pub const CONCURRENT_BATCH_COUNT: f64 = 4.0;

/// How long a backlog lasts before its drain rate is used to refuse rows. Windows grow more slowly on a
/// slow network, which gets the longer time.
pub const MIN_OBSERVATION_MS: f64 = 200.0;
pub const MAX_OBSERVATION_MS: f64 = 700.0;
/// The fraction of its remaining time for which a new row may be predicted to wait.
pub const PREDICTED_WAIT_FRACTION: f64 = 0.5;
/// The same for a bank that has been refused for some seconds, whose queue only adds latency.
pub const OVERLOAD_WAIT_FRACTION: f64 = 0.15;
/// The fraction for which it may actually wait.
pub const MAX_WAIT_FRACTION: f64 = 0.75;
/// A bank's share shrinks in proportion while its first row has between these times left. So a burst with a long
/// timeout yields to other banks, and still gets its full share before its cut-off.
pub const FULL_SHARE_MS: u64 = 3000;
pub const MIN_SHARE_MS: u64 = 12_000;
/// A bank's first rows are not refused by prediction: this many, and one under a lasting overload.
pub const MIN_BANK_QUEUE_LENGTH: f64 = 4.0;
/// The same for a bank within its share, whose arrivals are random.
pub const SMALL_BANK_QUEUE_LENGTH: usize = 12;
/// Bounds the pending rows, of about 2 kB each. A bank may have as many as remain free.
pub const MAX_PENDING_ROW_COUNT: usize = 1 << 16;

/// A bank that has sent no vote for this long is not a bottleneck. See [`crate::Scheduler::suspend_row`].
pub const SILENT_BANK_MS: u64 = 250;

const _: () = {
    // A silent bank is detected before it has filled a window.
    assert!(1.5 * SILENT_BANK_MS as f64 <= QUEUE_MS);
    // A backlog is observed over more than one batch.
    assert!(2.0 * MAX_INTERVAL_MS <= MIN_OBSERVATION_MS);
    // A prediction that is a quarter too low causes no late refusal.
    assert!(PREDICTED_WAIT_FRACTION <= 0.75 * MAX_WAIT_FRACTION);
};
