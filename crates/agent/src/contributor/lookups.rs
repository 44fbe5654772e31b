//! Keeps a submitter from taking a database's connections, and from timing its lookups.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_types::ids::BankId;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout_at},
};

/// The lookups of one submitter that run or wait for a connection.
const MAX_LOOKUP_COUNT: usize = 12;
/// Of a host's 16 connections. Each submitter has one more, so its lookups never wait for each other's connections.
const SHARED_CONNECTION_COUNT: usize = MAX_LOOKUP_COUNT - 1;
/// Leaves most of the collection time of a job with the shortest timeout.
const SHORT_PADDING_INTERVAL: Duration = Duration::from_millis(40);
/// A healthy database answers sooner: after this time, a lookup is repeated on another connection.
const LONG_PADDING_INTERVAL: Duration = Duration::from_millis(300);

/// The interval to whose multiple the duration of a lookup is extended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Padding {
    /// For the bank's own jobs.
    None,
    /// For the lookups that the query budget's store has counted.
    Short,
    /// For all others, which a submitter can repeat without limit.
    Long,
}

struct SubmitterPermits {
    lookups: Semaphore,
    reserved_connection: Semaphore,
}

/// Limits each submitter's concurrent lookups, and pads their durations.
pub struct LookupLimiter {
    submitters: Mutex<BTreeMap<BankId, Arc<SubmitterPermits>>>,
    shared_connections: Semaphore,
}

impl Default for LookupLimiter {
    fn default() -> Self {
        Self {
            submitters: Mutex::default(),
            shared_connections: Semaphore::new(SHARED_CONNECTION_COUNT),
        }
    }
}

impl LookupLimiter {
    fn get_permits(&self, submitter: BankId) -> Arc<SubmitterPermits> {
        let create_permits = || {
            Arc::new(SubmitterPermits {
                lookups: Semaphore::new(MAX_LOOKUP_COUNT),
                reserved_connection: Semaphore::new(1),
            })
        };
        Arc::clone((self.submitters.lock().entry(submitter)).or_insert_with(create_permits))
    }

    /// Returns `None` if `lookup` cannot start before `deadline`. An error is not padded.
    pub async fn run_lookup<T, E>(
        &self,
        submitter: BankId,
        deadline: Instant,
        padding: Padding,
        lookup: impl Future<Output = Result<T, E>>,
    ) -> Option<Result<T, E>> {
        let (permits, requested_at) = (self.get_permits(submitter), Instant::now());
        let lookup_permit = timeout_at(deadline, permits.lookups.acquire()).await.ok()?;
        let connection_permit = tokio::select! {
            biased;
            permit = permits.reserved_connection.acquire() => permit,
            permit = self.shared_connections.acquire() => permit,
            () = sleep_until(deadline) => return None,
        };
        let started_at = Instant::now();
        let output = lookup.await;
        drop(connection_permit);
        let interval = match padding {
            Padding::Short if output.is_ok() => SHORT_PADDING_INTERVAL,
            Padding::Long if output.is_ok() => {
                // The submitter can also time its next request, which waits for `lookup_permit`.
                pad_duration(started_at, SHORT_PADDING_INTERVAL).await;
                LONG_PADDING_INTERVAL
            }
            _ => return Some(output),
        };
        drop(lookup_permit);
        pad_duration(requested_at, interval).await;
        Some(output)
    }
}

/// Waits until the time since `started_at` is a multiple of `interval`.
async fn pad_duration(started_at: Instant, interval: Duration) {
    let interval_count = started_at.elapsed().div_duration_f64(interval) as u32;
    sleep_until(started_at + interval * (interval_count + 1)).await;
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Requests all `lookups`, each a submitter and a duration, at once. Returns when each starts and is answered.
    async fn measure_lookups(lookups: &[(u16, u64)], padding: Padding) -> Vec<[u128; 2]> {
        measure_lookups_at(&LookupLimiter::default(), lookups, padding).await
    }

    async fn measure_lookups_at(
        limiter: &LookupLimiter,
        lookups: &[(u16, u64)],
        padding: Padding,
    ) -> Vec<[u128; 2]> {
        let start = Instant::now();
        let measure_lookup = async |&(bank, duration_ms): &(u16, u64)| {
            let lookup = async {
                let start_ms = start.elapsed().as_millis();
                sleep(Duration::from_millis(duration_ms)).await;
                Ok::<_, ()>(start_ms)
            };
            let deadline = start + Duration::from_secs(60);
            let start_ms = limiter
                .run_lookup(BankId(bank), deadline, padding, lookup)
                .await;
            [start_ms.unwrap().unwrap(), start.elapsed().as_millis()]
        };
        join_all(lookups.iter().map(measure_lookup)).await
    }

    #[tokio::test(start_paused = true)]
    async fn busy_submitter_uses_idle_connections_and_blocks_no_other() {
        let lookups = [0, 1, 2, 3].map(|bank| [(bank, 100); 20]).concat();
        let limiter = LookupLimiter::default();
        let times = measure_lookups_at(&limiter, &lookups, Padding::Short).await;
        let count_immediate_starts =
            |times: &[[u128; 2]]| times.iter().filter(|time| time[0] == 0).count();
        assert_eq!(
            Vec::from_iter(times.chunks(20).map(count_immediate_starts)),
            [12, 1, 1, 1]
        );
        let times = measure_lookups_at(&limiter, &[(1, 100); 20], Padding::Short).await;
        assert_eq!(count_immediate_starts(&times), 12);
    }

    #[tokio::test(start_paused = true)]
    async fn submitter_takes_turns_with_two_that_flood() {
        let lookups = [&[(0, 100); 200][..], &[(1, 100); 200], &[(2, 100); 20]].concat();
        let times = measure_lookups(&lookups, Padding::Short).await;
        // On its reserved connection alone, the last of the 20 would start after 1,900 ms.
        let times = &times[400..];
        assert!(times.iter().all(|time| time[0] <= 600), "{times:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn padded_duration_is_a_multiple_of_the_interval() {
        for (padding, lookup_ms, expected_ms) in [
            (Padding::None, 1, 1),
            (Padding::Short, 0, 40),
            (Padding::Short, 39, 40),
            (Padding::Long, 0, 300),
            (Padding::Long, 1, 300),
            (Padding::Long, 279, 300),
            (Padding::Long, 299, 600),
            (Padding::Long, 301, 600),
        ] {
            assert_eq!(
                measure_lookups(&[(0, lookup_ms)], padding).await,
                [[0, expected_ms]]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wait_for_a_permit_shows_no_duration_of_an_earlier_lookup() {
        assert_eq!(
            measure_lookups(&[(0, 1); 100], Padding::Long).await,
            measure_lookups(&[(0, 30); 100], Padding::Long).await
        );
    }

    #[tokio::test(start_paused = true)]
    async fn short_padding_delays_no_other_lookup() {
        let times = measure_lookups(&[(0, 1); 100], Padding::Short).await;
        assert!(times.iter().all(|time| time[1] == 40), "{times:?}");
    }

    /// See `journal/bug-response-time-reveals-customers.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "LEAK13: the response time shows a slow lookup")]
    async fn first_answers_show_no_lookup_that_outlasts_the_short_padding() {
        assert_eq!(
            measure_lookups(&[(0, 1)], Padding::Short).await,
            measure_lookups(&[(0, 200)], Padding::Short).await,
            "LEAK13: the response time shows a slow lookup"
        );
    }
}
