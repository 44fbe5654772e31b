//! The journal's intervals and timeouts.

use std::time::Duration;

/// How often the owner calls [`crate::Journal::maintain_files`].
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// A charge is only in the log, and not yet in the index too, for at most this long.
pub const FLUSH_INTERVAL: Duration = Duration::from_secs(60);
/// A power loss takes at most this much uptime from the restoration of budgets.
pub const CLOCK_SAVE_INTERVAL: Duration = Duration::from_secs(600);
/// How often idle siblings exchange their journals.
pub const EXCHANGE_INTERVAL: Duration = Duration::from_millis(250);
/// An agent detaches from a sibling that takes longer to confirm its charges.
pub const DETACHMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// The timeout of one call to a sibling.
pub const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a contribution waits for its siblings or the shards.
pub const RELEASE_TIMEOUT: Duration = Duration::from_millis(1500);
/// How often an agent reads its bank's register in each shard, and records its sequence number there.
pub const REGISTER_INTERVAL: Duration = Duration::from_secs(1);
/// The delay after a request to a sibling or a shard that has failed or changed nothing.
pub const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How long the readiness of a starting agent waits until it could take over the whole budget.
pub const ATTACHMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a stopping agent tries to leave its siblings the whole budget.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);

const _: () = {
    assert!(MAINTENANCE_INTERVAL.as_millis() < FLUSH_INTERVAL.as_millis());
    assert!(FLUSH_INTERVAL.as_millis() <= CLOCK_SAVE_INTERVAL.as_millis());
    assert!(2 * REGISTER_INTERVAL.as_millis() < ATTACHMENT_TIMEOUT.as_millis());
    // A contribution outlasts the detachment, and two writes to the shards.
    assert!(3 * DETACHMENT_TIMEOUT.as_millis() <= RELEASE_TIMEOUT.as_millis());
    assert!(RELEASE_TIMEOUT.as_millis() < EXCHANGE_TIMEOUT.as_millis());
};
