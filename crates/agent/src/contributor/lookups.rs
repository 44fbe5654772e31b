//! Keeps a submitter from taking a database's connections, and from timing its lookups.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_protocol::ids::BankId;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

/// A host has 16 connections, and a slow lookup takes up to four.
const MAX_LOOKUP_COUNT: usize = 4;
/// A healthy database answers sooner: after this time, a lookup is repeated on another connection.
const PADDING_INTERVAL: Duration = Duration::from_millis(300);

/// Limits each submitter's concurrent lookups.
#[derive(Default)]
pub struct LookupLimiter(Mutex<BTreeMap<BankId, Arc<Semaphore>>>);

impl LookupLimiter {
    pub async fn acquire_permit(&self, submitter: BankId) -> OwnedSemaphorePermit {
        let create_semaphore = || Semaphore::new(MAX_LOOKUP_COUNT).into();
        let semaphore = (self
            .0
            .lock()
            .entry(submitter)
            .or_insert_with(create_semaphore))
        .clone();
        (semaphore.acquire_owned().await).expect("the semaphore is never closed")
    }
}

/// Waits until the time since `started_at` is a multiple of [`PADDING_INTERVAL`].
pub async fn pad_duration(started_at: Instant) {
    let interval_count = started_at.elapsed().div_duration_f64(PADDING_INTERVAL) as u32;
    sleep_until(started_at + PADDING_INTERVAL * (interval_count + 1)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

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
