//! The timeouts and intervals of the PostgreSQL source.

use std::time::Duration;

/// Bounds an agent's load on the database at 200 reads per second, whatever the rate of checks.
pub const MIN_READ_INTERVAL: Duration = Duration::from_millis(5);
/// The interval of reads while no check waits, and of the hosts' health checks.
pub const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A read without an answer is repeated on a second connection after this time.
pub const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// How long a check waits for a read or a reload. It fits the default `timeout_ms`.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_millis(1600);
/// How long a statement waits for a lock.
pub const LOCK_TIMEOUT: Duration = Duration::from_millis(700);
/// For a host's health check, including a new connection.
pub const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
/// A connection outlasts a change of DNS or of a load balancer, so the health check replaces its own.
pub const MAX_HEALTH_CONNECTION_AGE: Duration = Duration::from_secs(5);
/// For name resolution, and again for TCP, TLS and authentication.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a dropped connection may take to close in order.
pub const CLOSE_TIMEOUT: Duration = Duration::from_millis(100);
/// The `statement_timeout` of a read of changes. A snapshot is faster than a longer read.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The `statement_timeout` of a snapshot.
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(600);
/// A server that is silent for this long after `statement_timeout` has not applied it.
pub const RESPONSE_MARGIN: Duration = Duration::from_millis(500);
/// The least time between a failure and the next attempt.
pub const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The default of `snapshot_interval_seconds`.
pub const DEFAULT_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(300);
/// The least time for which the change log keeps a change.
pub const CHANGE_RETENTION: Duration = Duration::from_secs(900);

// A check that waits for a locked table or a stalled connection gets the cause, or the second answer.
const _: () =
    assert!(HEDGE_DELAY.as_millis() + LOCK_TIMEOUT.as_millis() < LOOKUP_TIMEOUT.as_millis());
// The changes that were committed during a snapshot are still there after it.
const _: () = assert!(SNAPSHOT_TIMEOUT.as_secs() < CHANGE_RETENTION.as_secs());
