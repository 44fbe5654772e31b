//! Pings, which refresh latencies and epochs without waiting for a round of probes.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::client::call_peer;
use super::message::{PingReply, Request};
use crate::shared::Shared;

const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// Pings each peer in the background, and counts the round trips from `due_at`. With `is_relayed`,
/// each peer pings its own peers too, so that all latencies are equally recent.
pub(crate) fn ping_peers(shared: &Arc<Shared>, due_at: Instant, is_relayed: bool) {
    let boot_id = shared.epochs.lock().own.boot_id;
    let is_recovered = shared.leadership.lock().is_recovered;
    for index in shared.config.list_peers() {
        let pinger = shared.clone();
        shared.tasks.spawn_task(async move {
            let request = Request::Ping {
                boot_id,
                is_recovered,
                is_relayed,
            };
            if let Ok(PingReply { health, epoch }) =
                call_peer(&pinger, index, &request, PING_TIMEOUT).await
            {
                pinger.record_health(index, due_at, health);
                pinger.epochs.lock().known.insert(index, epoch);
            }
        });
    }
}
