//! Sends the contribution requests of a busy consortium in batches.
//!
//! Most pairs of banks have too little traffic to fill a batch. So all submitters send at the same
//! instants, and a contributor wakes about once per interval at any load. A check that follows no other
//! within an interval leaves at once. See `journal/agent-batching.md`.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bulwark_types::job::JobHeader;
use parking_lot::Mutex;
use tokio::time::Instant;

const BATCH_INTERVAL: Duration = Duration::from_millis(16);
/// A job with fewer contributors never waits, and is not counted.
const MIN_CONTRIBUTOR_COUNT: usize = 16;

/// Every bank answers every consortium-wide check, so its own requests show the consortium's load.
#[derive(Default)]
pub struct BatchSchedule {
    last_request_time: Mutex<Option<Instant>>,
    is_reported_busy: AtomicBool,
}

impl BatchSchedule {
    /// Counts a request that this agent has received, and returns [`Self::is_busy`] as of before it.
    pub fn record_request(&self, header: &JobHeader, now: Instant) -> bool {
        let was_busy = self.is_busy(now);
        if header.contributors.len() >= MIN_CONTRIBUTOR_COUNT {
            *self.last_request_time.lock() = Some(now);
        }
        was_busy
    }

    fn is_busy(&self, now: Instant) -> bool {
        (self.last_request_time.lock()).is_some_and(|time| now < time + BATCH_INTERVAL)
    }

    /// Records what another bank's newest reply says of the consortium's load.
    pub fn record_reply(&self, is_busy: bool) {
        self.is_reported_busy.store(is_busy, Ordering::Relaxed);
    }

    /// Returns how long the requests of `header` wait for the next batch. A wrong `wall_time` only
    /// makes the batches smaller.
    pub fn get_send_delay(
        &self,
        header: &JobHeader,
        now: Instant,
        wall_time: SystemTime,
    ) -> Duration {
        let is_busy = self.is_busy(now) || self.is_reported_busy.load(Ordering::Relaxed);
        if !is_busy || header.contributors.len() < MIN_CONTRIBUTOR_COUNT {
            return Duration::ZERO;
        }
        let elapsed = wall_time.duration_since(UNIX_EPOCH).unwrap_or_default();
        BATCH_INTERVAL
            - Duration::from_nanos((elapsed.as_nanos() % BATCH_INTERVAL.as_nanos()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use bulwark_sealing::testing::TestCluster;
    use bulwark_types::{
        ids::JobId,
        policy::{Policy, PolicyFile},
        time::Timestamp,
    };
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn only_large_jobs_of_a_busy_consortium_wait_and_all_for_the_same_instant() {
        let cluster = TestCluster::new(5, 1, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let policy = Policy::new(PolicyFile::default()).unwrap();
        let [small, large] =
            [8, 60].map(|count| cluster.build_header(JobId([0; 16]), &policy, Timestamp(0), count));
        let (schedule, start) = (BatchSchedule::default(), Instant::now());
        let record_request = |header, time_ms| {
            schedule.record_request(header, start + Duration::from_millis(time_ms))
        };
        let get_delay_ms = |header, time_ms| {
            let time = Duration::from_millis(time_ms);
            (schedule.get_send_delay(header, start + time, UNIX_EPOCH + time)).as_millis()
        };
        for time_ms in (0..1000).step_by(20) {
            record_request(&small, time_ms);
            assert_eq!(get_delay_ms(&large, time_ms), 0);
            assert!(!record_request(&large, time_ms));
        }
        assert_eq!(
            [1599, 1600].map(|time_ms| record_request(&large, time_ms)),
            [false, true]
        );
        assert_eq!(
            [1601, 1610, 1616].map(|time_ms| get_delay_ms(&large, time_ms)),
            [15, 6, 0]
        );
        assert_eq!(get_delay_ms(&small, 1601), 0);
        for (is_busy, expected) in [(true, 15), (false, 0)] {
            schedule.record_reply(is_busy);
            assert_eq!(get_delay_ms(&large, 3201), expected);
        }
    }
}
