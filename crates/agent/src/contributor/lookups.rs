//! Keeps a submitter from taking a database's connections, and from timing its lookups.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_protocol::ids::BankId;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

/// The concurrent lookups that each submitter can always start.
const RESERVED_LOOKUP_COUNT: usize = 4;
/// Further ones, for any submitter. One submitter thus leaves 4 of a host's 16 connections to the others.
const SHARED_LOOKUP_COUNT: usize = 8;
/// A healthy database answers sooner: after this time, a lookup is repeated on another connection.
const PADDING_INTERVAL: Duration = Duration::from_millis(300);

/// Limits each submitter's concurrent lookups.
pub struct LookupLimiter {
    reserved: Mutex<BTreeMap<BankId, Arc<Semaphore>>>,
    shared: Arc<Semaphore>,
}

impl Default for LookupLimiter {
    fn default() -> Self {
        Self {
            reserved: Mutex::default(),
            shared: Semaphore::new(SHARED_LOOKUP_COUNT).into(),
        }
    }
}

impl LookupLimiter {
    pub async fn acquire_permit(&self, submitter: BankId) -> OwnedSemaphorePermit {
        let create_semaphore = || Semaphore::new(RESERVED_LOOKUP_COUNT).into();
        let reserved =
            Arc::clone((self.reserved.lock().entry(submitter)).or_insert_with(create_semaphore));
        tokio::select! {
            biased;
            permit = reserved.acquire_owned() => permit,
            permit = self.shared.clone().acquire_owned() => permit,
        }
        .expect("the semaphores are never closed")
    }
}

/// Waits until the time since `started_at` is a multiple of [`PADDING_INTERVAL`].
pub async fn pad_duration(started_at: Instant) {
    let interval_count = started_at.elapsed().div_duration_f64(PADDING_INTERVAL) as u32;
    sleep_until(started_at + PADDING_INTERVAL * (interval_count + 1)).await;
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn busy_submitter_uses_idle_connections_and_blocks_no_other() {
        let limiter = LookupLimiter::default();
        let acquire_permits = |bank| {
            Vec::from_iter(
                (0..20).filter_map(|_| limiter.acquire_permit(BankId(bank)).now_or_never()),
            )
        };
        assert_eq!(
            [0, 1, 2].map(acquire_permits).map(|permits| permits.len()),
            [12, 4, 4]
        );
        assert_eq!(acquire_permits(1).len(), 12);
    }

    #[tokio::test(start_paused = true)]
    async fn padded_duration_is_a_multiple_of_the_interval() {
        for (lookup_ms, expected_ms) in [(0, 300), (1, 300), (299, 300), (301, 600)] {
            let started_at = Instant::now();
            tokio::time::sleep(Duration::from_millis(lookup_ms)).await;
            pad_duration(started_at).await;
            assert_eq!(started_at.elapsed().as_millis(), expected_ms);
        }
    }
}
