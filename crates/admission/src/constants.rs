//! The scheduler's constants. `journal/admission-latency-and-queue.md` has how they were chosen.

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

/// The same where a smaller error is enough.
pub const RATE_MARGIN_FACTOR: f64 = 1.25;
/// The time constant of a delay.
pub const DELAY_SMOOTHING_MS: f64 = 100.0;

/// The window allows this multiple of the latency, and so grows by at least this factor in each round.
pub const GROWTH_FACTOR: f64 = 2.0;
/// The queue that it allows on top of that, as a fraction of the shortest recent timeout and within this range.
pub const QUEUE_TIMEOUT_FRACTION: f64 = 0.08;
pub const QUEUE_RANGE_MS: Range<f64> = 30.0..230.0;
/// The multiples of that queue which it allows in any case under a steady load, and at most for the slowest bank.
pub const STEADY_QUEUE_FACTOR: f64 = 3.5;
pub const BANK_QUEUE_FACTOR: f64 = 2.4;
/// The most that it allows, apart from the network and the wait for that bank and for slow disks. No shortest delay
/// above it refuses a row.
pub const MAX_TARGET_MS: f64 = 1000.0;
/// The load grows if an earlier sample had under this fraction of it, and the rate exceeds its peak by this factor.
pub const GROWTH_LOAD_RATIO: f64 = 0.72;
pub const GROWTH_RATE_FACTOR: f64 = 1.2;
/// The time constant with which a latency is forgotten while there is a queue.
pub const LATENCY_MEMORY_MS: f64 = 2000.0;
/// The rate is then at least that of the last sample, divided by this.
pub const MIN_RATE_DIVISOR: f64 = 1.33;
/// A sudden rise of the votes' or the commits' time is latency after three such periods.
pub const STEP_PERIOD_MS: u64 = 150;
/// The fsyncs that a flight's two commits can wait for.
pub const FSYNC_COUNT: f64 = 3.0;
/// The round trips from the start of a collection to the commit of its results.
pub const ROUND_TRIP_COUNT: f64 = 6.0;
/// A delay above this fraction of the target shows a queue, for [`QUEUE_MEMORY_MS`].
pub const QUEUE_FRACTION: f64 = 0.7;
pub const QUEUE_MEMORY_MS: f64 = 1200.0;
/// So does this further time until half of the banks have voted.
pub const SHARED_QUEUE_MS: f64 = 100.0;
/// No batch starts behind one that has waited this much further for that.
pub const MAX_SHARED_QUEUE_MS: f64 = 270.0;
/// A longer time without a result is a stall, if [`MIN_STALL_ROW_COUNT`] rows could have finished in it.
pub const MIN_STALL_MS: f64 = 400.0;
pub const MIN_STALL_ROW_COUNT: f64 = 10.0;
/// Until there is a queue, a group may have the rows whose triples it makes in this time, within this range.
pub const INITIAL_PRODUCTION_MS: f64 = 115.0;
pub const INITIAL_ROW_COUNTS: Range<f64> = 2.0..10.0;
/// The end of that range while the shard's first rows are a probe: see `Measurements::is_probing`.
pub const PROBE_ROW_COUNT: f64 = 3.0;
/// Arrivals below this multiple of the proven rate are no increase of the load.
pub const STEADY_LOAD_FACTOR: f64 = 1.35;
/// A backlog has waited for triples only if the groups lack this fraction of their stock.
pub const SHORT_STOCK_FRACTION: f64 = 0.5;
/// The fraction of the margin that a row needs when it has not waited, and at its lease under a steady load.
pub const NEW_ROW_MARGIN_FRACTION: f64 = 0.4;
pub const STEADY_MARGIN_FRACTION: f64 = 0.1;
/// The fraction of their reported production that the groups are assumed to reach.
pub const SUPPLY_FRACTION: f64 = 0.2;

/// What each called bank adds to the interval between batches: 8 ms for 60 banks.
pub const INTERVAL_MS_PER_BANK: f64 = 8.0 / 60.0;
/// The longest interval that the number of banks causes.
pub const BASE_INTERVAL_MS: f64 = 8.0;
/// The interval between partial batches of a shard whose window is nearly full.
pub const MAX_INTERVAL_MS: f64 = 100.0;
/// While there is a queue, rows wait for a full batch as long as the shard takes for one, within this range.
pub const SATURATED_INTERVALS_MS: Range<f64> = 150.0..170.0;
/// While triples are short, each group gets a batch in this time. Stock that waits for a batch shortens no queue.
pub const ROTATION_MS: f64 = 700.0;
/// The partial batches that start within one collection time.
pub const CONCURRENT_BATCH_COUNT: f64 = 3.0;
/// The fraction of a limit that one batch may take. That of a group rises to the end with a shared queue.
pub const BATCH_FRACTIONS: Range<f64> = 0.55..0.9;
/// That of the shard's limit on a full link, which two larger batches leave idle while both are evaluated.
pub const FULL_LINK_BATCH_FRACTION: f64 = 0.4;
/// The most of its spare time that a row waits for its batch to fill.
pub const INTERVAL_FRACTION: f64 = 0.125;

/// The batches of a bank that has been silent are leased this many times faster than they were formed.
pub const RESUMPTION_SPEED_FACTOR: u64 = 4;

/// While no batch can start, the queue is looked at no more often than this.
pub const ATTEMPT_INTERVAL_MS: u64 = 4;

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
pub const MAX_WAIT_FRACTION: f64 = 0.8;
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

/// Background rows may raise the delay to [`MARGIN_FACTOR`] times the base delay, plus this.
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
    // A backlog is observed over more than one batch.
    assert!(2.0 * MAX_INTERVAL_MS <= REVIEW_MS as f64);
    // A prediction that is a third too low causes no late refusal.
    assert!(MARGIN_FACTOR * PREDICTED_WAIT_FRACTION <= MAX_WAIT_FRACTION);
};
