//! A commit needs only a majority, so the other followers get entries in fewer, larger requests.
//! That saves their fsyncs and messages. See `journal/consensus-batching.md`.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::shared::Shared;
use crate::types::LogId;
use crate::{Config, ReplicaIndex};

/// A deferred follower checks this many times in each deferral whether commits have stalled.
const CHECK_COUNT: u32 = 4;

/// The eager followers, which get each entry at once, and the last entry that each acknowledged.
pub(crate) struct Pacing(watch::Sender<BTreeMap<ReplicaIndex, Option<LogId>>>);

impl Pacing {
    pub fn new(config: &Config) -> Self {
        let eager = config.list_peers().take(config.get_majority() - 1);
        Self(watch::Sender::new(
            eager.map(|index| (index, None)).collect(),
        ))
    }

    /// A deferred follower that overtakes an eager one replaces it.
    pub(super) fn record_match(&self, index: ReplicaIndex, matched: Option<LogId>) {
        self.0.send_if_modified(|eager| {
            if let Some(previous) = eager.get_mut(&index) {
                *previous = matched;
                return false;
            }
            let overtaken = (eager.iter().filter(|(_, other)| **other < matched))
                .min_by_key(|(_, other)| **other)
                .map(|(other_index, _)| *other_index);
            let Some(overtaken) = overtaken else {
                return false;
            };
            eager.remove(&overtaken);
            eager.insert(index, matched);
            true
        });
    }
}

/// Waits until follower `index`, which has just been sent the whole log, needs its next request: at
/// once if it is eager, and otherwise after `deferral` or when the others fail to commit an entry.
pub(super) async fn wait_for_next_request(
    shared: &Shared,
    index: ReplicaIndex,
    deferral: Duration,
) {
    // No entry can be committed before the first check, and a lost packet must not delay it.
    if shared.get_round_trip() >= deferral / CHECK_COUNT {
        return;
    }
    let mut eager = shared.pacing.0.subscribe();
    let mut deadline = Instant::now();
    for _ in 0..CHECK_COUNT {
        let last_index = shared.log.lock().get_last_log_id().index();
        deadline += deferral / CHECK_COUNT;
        let promotion = eager.wait_for(|eager| eager.contains_key(&index));
        if timeout_at(deadline, promotion).await.is_ok()
            || Some(shared.applied_index.load(Ordering::SeqCst)) < last_index
        {
            return;
        }
    }
}
