//! The scheduler's constants. `journal/admission-scheduler.md` has what each one gains.

use std::ops::Range;

/// The time constant of a bank's usage and arrivals, and of a group's rate.
pub const SMOOTHING_MS: f64 = 500.0;
/// The time constant of the rates that predict a wait.
pub const SUPPLY_SMOOTHING_MS: f64 = 1000.0;
/// The time constant with which a refused bank's queue shrinks.
pub const REFUSAL_SMOOTHING_MS: f64 = 1500.0;
/// The time constant of all that must outlast a failover.
pub const MEMORY_MS: f64 = 3000.0;
/// The time constant with which a proven throughput is forgotten.
pub const PROOF_MS: f64 = 10_000.0;
/// A delay or a rate can exceed its estimate by this factor.
pub const MARGIN_FACTOR: f64 = 1.5;

/// A window allows this multiple of the base delay, and so grows by at least this factor in each round.
pub const BASE_DELAY_FACTOR: f64 = 2.0;
/// What a window allows on top of that.
pub const QUEUE_MS: f64 = 350.0;
/// What it allows further while the groups generate, which delays a lease however few rows are in flight.
pub const GENERATION_MS: f64 = 500.0;
/// The groups generate without a pause if they lack this fraction of their stock.
pub const GENERATION_STOCK_FRACTION: f64 = 0.2;
/// A delay above this multiple of the base delay plus [`MIN_QUEUE_MS`] shows a queue.
pub const QUEUE_DELAY_FACTOR: f64 = 1.6;
pub const MIN_QUEUE_MS: f64 = 150.0;
/// The fraction of the allowance for generation that is no queue either.
pub const GENERATION_QUEUE_FRACTION: f64 = 0.5;
/// A commit above [`MARGIN_FACTOR`] times the shortest one plus this time shows a queue on the leader's link or disk.
pub const MIN_COMMIT_QUEUE_MS: f64 = 30.0;
/// What the shortest commit or collection is assumed to grow by in each millisecond, so that a lasting change is no queue.
pub const BASE_DELAY_DRIFT: f64 = 0.002;
/// What a window allows beyond the base delay while commits or collections have a queue. A longer queue causes elections.
pub const CONGESTED_QUEUE_MS: f64 = 400.0;
/// Meanwhile, a batch has the rows that finish in this time. Its calls take the link from the log and the callbacks.
pub const CONGESTED_BATCH_MS: f64 = 250.0;
/// Meanwhile, a row keeps this further time for its callback.
pub const CONGESTED_DELIVERY_MS: f64 = 300.0;
/// The most that a window allows, apart from the wait for slow disks.
pub const MAX_TARGET_MS: f64 = 1700.0;
/// A longer delay is never taken for the base delay.
pub const MAX_BASE_DELAY_MS: f64 = MAX_TARGET_MS / MARGIN_FACTOR;
/// A steady shard may have in flight what it has lately finished in this time.
pub const STALL_MS: f64 = 800.0;
/// The round trips from the start of a collection to the commit of its results, with a margin.
pub const ROUND_TRIP_COUNT: f64 = 8.0;
/// The fsyncs that a row's two commits can wait for.
pub const FSYNC_COUNT: f64 = 4.0;
/// The rows that a group gets before it has proven a rate.
pub const INITIAL_GROUP_ROW_COUNT: f64 = 3.0;
/// Arrivals below this multiple of the proven throughput are no increase of the load.
pub const STEADY_LOAD_FACTOR: f64 = 1.35;
/// The longest outage whose backlog is no increase of the load.
pub const OUTAGE_MS: u64 = 2500;
/// A new leader's load is not steady if its banks offer this multiple of the proven throughput.
pub const TAKEOVER_LOAD_FACTOR: f64 = 1.8;
/// If its commits have a queue too, a row needs this much time. The rows of the former leader arrive at once.
pub const TAKEOVER_REQUIRED_MS: f64 = 1700.0;
/// What a row needs at its lease in any case, since that leader has few samples of its commits.
pub const TAKEOVER_LEASE_MS: f64 = 800.0;

/// A longer time without a collection, a commit or a result is a stall, if [`MIN_STALL_BATCH_COUNT`] batches fit in it.
pub const MIN_STALL_MS: u64 = 650;
pub const MIN_STALL_BATCH_COUNT: f64 = 5.0;
/// Results that have taken this fraction of the target delay show a saturated resource, for [`SATURATION_MS`].
pub const SATURATION_FRACTION: f64 = 0.7;
pub const SATURATION_MS: u64 = 1000;
/// For how long a queue of commits counts. It drains between two cohorts.
pub const COMMIT_QUEUE_MEMORY_MS: u64 = 2000;
/// A slower shard never counts as recovering, since one row is a large part of its window.
pub const MIN_RECOVERY_ROWS_PER_MS: f64 = 0.035;
/// What the window of a recovering shard allows on top of the target, and a row keeps in reserve for that.
pub const RECOVERY_QUEUE_MS: f64 = 150.0;
/// The most by which such a shard's rate may grow in one round.
pub const MAX_GROWTH_FACTOR: f64 = 3.0;
/// The most by which its groups' shares of that rate may exceed what they have proven.
pub const MAX_GROUP_GROWTH_FACTOR: f64 = 4.0;

/// Collections that take at least the start of this range longer than usual are a slow bank's, up to its end, once
/// the throughput is below [`LOW_THROUGHPUT_FRACTION`] of its peak.
pub const VOTE_LATENCY_RANGE_MS: Range<f64> = 250.0..500.0;
pub const LOW_THROUGHPUT_FRACTION: f64 = 0.6;
/// The time constant with which that peak is forgotten.
pub const PEAK_THROUGHPUT_MS: f64 = 60_000.0;
/// A lower peak varies too much by chance.
pub const MIN_VOTE_LATENCY_ROWS_PER_MS: f64 = 0.1;
/// Collections that take this much longer, at this fraction of the peak, show a loss of capacity instead.
pub const LOST_CAPACITY_VOTE_MS: f64 = 750.0;
pub const LOST_CAPACITY_FRACTION: f64 = 0.5;

/// What each called bank adds to the interval between batches: 8 ms for 60 banks.
pub const INTERVAL_MS_PER_BANK: f64 = 8.0 / 60.0;
/// The longest interval that the number of banks causes.
pub const BASE_INTERVAL_MS: f64 = 8.0;
/// The interval between partial batches of a saturated shard.
pub const MAX_INTERVAL_MS: f64 = 100.0;
/// The longest pause between two batches, for a shard whose rows in flight wait in a queue.
pub const MAX_PACING_MS: f64 = 200.0;
/// While triples are short, each group gets a batch in this time. Stock that waits for a batch shortens no queue.
pub const ROTATION_MS: f64 = 700.0;
/// The partial batches that start within one collection time.
pub const CONCURRENT_BATCH_COUNT: f64 = 4.0;
/// The most of its spare time that a row waits for its batch to fill.
pub const INTERVAL_FRACTION: f64 = 0.125;

/// An older row is refused only if it has no chance. A backlog is observed for as long before the first refusal.
pub const REVIEW_MS: u64 = 200;
/// The interval between reviews.
pub const REVIEW_INTERVAL_MS: u64 = 25;
/// The ages at which a row without a chance is refused. An earlier forecast is often far too low.
pub const LATE_REVIEW_AGES_MS: Range<u64> = 700..1500;
/// The fraction of its spare time for which a new row may be predicted to wait.
pub const PREDICTED_WAIT_FRACTION: f64 = 0.4;
/// The same under overload, for a bank that has had no refusal lately. So a burst leaves room for it.
pub const UNREFUSED_WAIT_FRACTION: f64 = 0.45;
/// The same for a row that needs no more than its bank's share, however long the other queues are.
pub const FAIR_WAIT_FRACTION: f64 = 0.35;
/// That for a bank that has been refused for some seconds, whose queue only adds latency.
pub const OVERLOAD_WAIT_FRACTION: f64 = 0.2;
/// A row that has waited for this fraction is overdue.
pub const OVERDUE_WAIT_FRACTION: f64 = 0.4;
/// The fraction of its remaining time for which a row may actually wait.
pub const MAX_WAIT_FRACTION: f64 = 0.75;
/// A bank's share shrinks in proportion while its first row has between these times left. So a burst with a long
/// timeout yields to other banks, and still gets its full share before its cut-off.
pub const FULL_SHARE_MS: u64 = 3000;
pub const MIN_SHARE_MS: u64 = 12_000;
/// The first rows of a bank that has had no refusal lately are not refused by prediction.
pub const MIN_BANK_QUEUE_LENGTH: f64 = 4.0;
/// The same for a bank within its share, whose arrivals are random.
pub const SMALL_BANK_QUEUE_LENGTH: usize = 24;
/// A bank is within its share if it offers less than this multiple of an equal share of what is served.
pub const SMALL_BANK_SHARES: f64 = 1.2;
/// Below this multiple, it also goes before other banks' overdue rows.
pub const PRIORITY_SHARES: f64 = 0.6;
/// Bounds the pending rows, of about 2 kB each. A bank may have as many as remain free.
pub const MAX_PENDING_ROW_COUNT: usize = 1 << 16;

/// Background rows may raise the delay to this multiple of the base delay, plus [`BACKGROUND_QUEUE_MS`].
pub const BACKGROUND_DELAY_FACTOR: f64 = 1.4;
pub const BACKGROUND_QUEUE_MS: f64 = 50.0;
/// The same applies to the delay without them, up to this multiple, since that includes the live rows' queue.
pub const MAX_FOREGROUND_DELAY_FACTOR: f64 = 1.6;
/// That delay is the shortest of the last one or two such periods.
pub const BACKGROUND_HISTORY_MS: u64 = 3000;
/// They pause at this interval, and it is then measured for this long.
pub const BACKGROUND_PAUSE_INTERVAL_MS: u64 = 60_000;
pub const BACKGROUND_PAUSE_MS: f64 = 300.0;
/// They may fill a batch to this size, even if that is above one group's share of their window.
pub const MIN_BACKGROUND_BATCH_ROW_COUNT: usize = 3;
/// The fraction of a group's full stock that they may use.
pub const BACKGROUND_STOCK_FRACTION: f64 = 0.25;
/// The fraction of its remaining time for which one waits for spare capacity.
pub const BACKGROUND_WAIT_FRACTION: f64 = 0.5;
/// Bounds the waiting ones, as [`MAX_PENDING_ROW_COUNT`] does the others.
pub const MAX_BACKGROUND_ROW_COUNT: usize = 1 << 13;

/// When a refused request should be repeated: once the queue that refused it has been served.
pub const RETRY_AFTER_MS: u32 = 500;
/// A bank that has sent no vote for this long is not a bottleneck. See [`crate::Scheduler::suspend_row`].
pub const SILENT_BANK_MS: u64 = 250;

const _: () = {
    // A silent bank is detected before it has filled a window.
    assert!(SILENT_BANK_MS as f64 <= QUEUE_MS);
    // A slow bank is silent for less time than a stall.
    assert!(SILENT_BANK_MS < MIN_STALL_MS && VOTE_LATENCY_RANGE_MS.end < LOST_CAPACITY_VOTE_MS);
    // A backlog is observed over more than one batch.
    assert!(2.0 * MAX_INTERVAL_MS <= REVIEW_MS as f64);
    // A prediction that is a third too low causes no late refusal.
    assert!(MARGIN_FACTOR * PREDICTED_WAIT_FRACTION <= MAX_WAIT_FRACTION);
};
