//! Measures what delays this agent's contributions for every borrower, which its heartbeats report.
//!
//! The time of a successful lookup depends on the borrower, so it never counts.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timing::{MIN_OUTAGE_DELAY, OUTAGE_LIFETIME};

#[derive(Default)]
struct State {
    wait_count: u64,
    /// The start of each wait in progress, minus its request's earlier waits, and its number.
    open_waits: BTreeSet<(Instant, u64)>,
    /// When the newest request ended, if it took long to find an outage.
    failed_at: Option<Instant>,
}

#[derive(Default)]
pub struct DelayMeter(Mutex<State>);

/// Ends the measurement even if the wait is cancelled.
pub struct OpenWait<'a>(&'a DelayMeter, (Instant, u64));

impl Drop for OpenWait<'_> {
    fn drop(&mut self) {
        self.0.0.lock().open_waits.remove(&self.1);
    }
}

impl DelayMeter {
    /// Starts a wait for this agent's query budget, audit log or CSV loader, by a request that has
    /// already waited `storage_time` for them. The sum is the delay while the wait lasts.
    pub fn start_wait(&self, storage_time: Duration) -> OpenWait<'_> {
        let state = &mut *self.0.lock();
        state.wait_count += 1;
        let key = (Instant::now() - storage_time, state.wait_count);
        state.open_waits.insert(key);
        OpenWait(self, key)
    }

    /// Runs `wait` under [`Self::start_wait`], and adds its duration to `storage_time`.
    pub async fn measure_wait<T>(
        &self,
        storage_time: &mut Duration,
        wait: impl Future<Output = T>,
    ) -> T {
        let open_wait = self.start_wait(*storage_time);
        let output = wait.await;
        *storage_time = open_wait.1.0.elapsed();
        output
    }

    /// Records the end of a request. After a slow outage the delay is infinite until the next request
    /// ends, so that no check waits for one. A fast outage delays no check.
    pub fn record_answer(&self, requested_at: Instant, is_outage: bool) {
        let is_slow = is_outage && requested_at.elapsed() >= MIN_OUTAGE_DELAY;
        self.0.lock().failed_at = is_slow.then(Instant::now);
    }

    pub fn get_delay_ms(&self, now: Instant) -> u32 {
        let state = self.0.lock();
        if (state.failed_at).is_some_and(|time| now < time + OUTAGE_LIFETIME) {
            return u32::MAX;
        }
        let age = (state.open_waits.first()).map_or(Duration::ZERO, |&(time, _)| now - time);
        age.as_millis().try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_outage_counts_until_the_next_answer_and_a_slow_lookup_never() {
        let (meter, requested_at) = (DelayMeter::default(), Instant::now());
        let get_delay_ms = || meter.get_delay_ms(Instant::now());
        meter.record_answer(requested_at, true);
        assert_eq!(get_delay_ms(), 0);
        sleep(Duration::from_secs(3)).await;
        meter.record_answer(requested_at, true);
        assert_eq!(get_delay_ms(), u32::MAX);
        assert_eq!(meter.get_delay_ms(Instant::now() + OUTAGE_LIFETIME), 0);
        meter.record_answer(requested_at, false);
        assert_eq!(get_delay_ms(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_write_counts_while_it_lasts() {
        let meter = DelayMeter::default();
        let mut storage_time = Duration::ZERO;
        let write = async || {
            sleep(Duration::from_secs(3)).await;
            meter.get_delay_ms(Instant::now())
        };
        assert_eq!(meter.measure_wait(&mut storage_time, write()).await, 3000);
        assert_eq!(meter.get_delay_ms(Instant::now()), 0);
        // A request's waits add up, without the lookup between them.
        sleep(Duration::from_secs(1)).await;
        assert_eq!(meter.measure_wait(&mut storage_time, write()).await, 6000);
    }
}
