//! Limits the contributions that are collected in vain while a shard is overloaded.
//!
//! `CheckAdmission` reserves nothing, so when capacity for one job frees up, every request of a
//! burst passes it, and all but one are refused after their collection. So under overload a
//! collection takes a token, and gets it back only if the ledger does not refuse the job. See
//! journal/agent-overload.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// How long after the last refusal a shard counts as overloaded.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(2);
const MAX_TOKEN_COUNT: f64 = 64.0;
const TOKENS_PER_SECOND: f64 = 10.0;
/// The surplus lets the number of concurrent collections grow while the ledger admits them.
const TOKENS_PER_RETURN: f64 = 1.125;
/// A job waits for a token for a tenth of its timeout beyond this one.
const MAX_URGENT_TIMEOUT: Duration = Duration::from_secs(4);
/// Half of the longest collection time, which the wait shortens.
const MAX_TOKEN_WAIT: Duration = Duration::from_secs(5);
const TOKEN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns whether a job with `timeout` got a token. A job with a long timeout waits for one, so that
/// one refusal does not refuse the rest of a burst for which the ledger has time.
pub async fn wait_for_token(
    throttle: &Mutex<Throttle>,
    arrived_at: Instant,
    timeout: Duration,
) -> bool {
    let deadline = arrived_at + MAX_TOKEN_WAIT.min(timeout.saturating_sub(MAX_URGENT_TIMEOUT) / 10);
    while !throttle.lock().take_token(Instant::now()) {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(TOKEN_POLL_INTERVAL).await;
    }
    true
}

pub struct Throttle {
    refused_at: Option<Instant>,
    token_count: f64,
    refilled_at: Instant,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self {
            refused_at: None,
            token_count: MAX_TOKEN_COUNT,
            refilled_at: now,
        }
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        (self.refused_at).is_some_and(|refused_at| now < refused_at + OVERLOAD_MEMORY)
    }

    pub fn handle_refusal(&mut self, now: Instant) {
        self.refused_at = Some(now);
    }

    /// Returns whether a collection can start under overload.
    pub fn take_token(&mut self, now: Instant) -> bool {
        self.add_tokens((now - self.refilled_at).as_secs_f64() * TOKENS_PER_SECOND);
        self.refilled_at = now;
        let has_token = self.token_count >= 1.0;
        if has_token {
            self.token_count -= 1.0;
        }
        has_token
    }

    /// Ends a collection whose job the ledger did not refuse.
    pub fn return_token(&mut self) {
        self.add_tokens(TOKENS_PER_RETURN);
    }

    fn add_tokens(&mut self, count: f64) {
        self.token_count = (self.token_count + count).min(MAX_TOKEN_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 100 requests in each of 1,000 rounds of 10 ms, of which the ledger admits `capacity`.
    /// Returns the numbers of admitted and of discarded collections.
    fn simulate_burst(
        throttle: &mut Throttle,
        now: &mut Instant,
        capacity: usize,
    ) -> (usize, usize) {
        let (mut admitted_count, mut discarded_count) = (0, 0);
        for _ in 0..1000 {
            *now += Duration::from_millis(10);
            let started_count = (0..100).filter(|_| throttle.take_token(*now)).count();
            (0..started_count.min(capacity)).for_each(|_| throttle.return_token());
            admitted_count += started_count.min(capacity);
            discarded_count += started_count.saturating_sub(capacity);
        }
        (admitted_count, discarded_count)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_job_with_a_long_timeout_waits_for_a_token() {
        let start_time = Instant::now();
        let throttle = Mutex::new(Throttle::new(start_time));
        while throttle.lock().take_token(start_time) {}
        assert!(!wait_for_token(&throttle, start_time, Duration::from_secs(3)).await);
        assert_eq!(Instant::now(), start_time);
        let mut token_count = 0;
        while wait_for_token(&throttle, start_time, Duration::from_secs(60)).await {
            token_count += 1;
        }
        assert!((49..=50).contains(&token_count), "{token_count}");
        assert_eq!(start_time.elapsed(), MAX_TOKEN_WAIT);
    }

    #[test]
    fn burst_fills_the_capacity_with_few_discarded_collections() {
        let mut now = Instant::now();
        let mut throttle = Throttle::new(now);
        for capacity in [10, 0, 40] {
            let (admitted, discarded) = simulate_burst(&mut throttle, &mut now, capacity);
            assert!(admitted >= 970 * capacity, "{admitted}");
            assert!(discarded <= admitted / 8 + 170, "{discarded}");
        }
    }
}
