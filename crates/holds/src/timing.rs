//! The intervals and timeouts of holds.

use std::time::Duration;

/// How often an agent reads each shard, looks up booked loans, and writes its file.
pub const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// An outcome that an agent has lacked for one or two of these intervals is looked up in each.
pub const LOOKUP_INTERVAL: Duration = Duration::from_millis(500);
/// A shard that takes longer counts as down, until it answers.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// A sibling that takes longer to store a claim is fenced.
pub const FENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a claim or a change waits for the file, the siblings and any fence.
pub const REPLICATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a request waits for an agent that is catching up.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay after a failed request to a sibling or a shard.
pub const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How often a fenced agent decides whether to join again.
pub const JOIN_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) const DAY_MS: u64 = 86_400_000;
/// How long a claim is kept after it can count, since the shards' clocks differ.
pub(crate) const REMOVAL_DELAY_MS: u64 = 60_000;
/// How long a closed claim is kept once every agent and shard has it. An older backup can bring back its funding.
pub(crate) const CLOSED_RETENTION_MS: u64 = 7 * DAY_MS;

const _: () = {
    // A claim outlasts the wait for a sibling, a read of all shards and a write to them.
    assert!(
        FENCE_TIMEOUT.as_millis() + 2 * SILENCE_TIMEOUT.as_millis()
            < REPLICATION_TIMEOUT.as_millis()
    );
    // A sibling that cannot be fenced reads an outcome before its desk gets it.
    assert!(2 * LOOKUP_INTERVAL.as_millis() < REPLICATION_TIMEOUT.as_millis());
    // A vote outlasts the start of an agent during a shard's outage.
    assert!(SILENCE_TIMEOUT.as_millis() < CATCH_UP_TIMEOUT.as_millis());
};
