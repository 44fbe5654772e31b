//! Repeats a lookup or a health check that has no answer.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

/// Longer than an attempt's own timeouts, whose errors name the cause.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(1600);
pub const ATTEMPT_INTERVAL: Duration = Duration::from_millis(300);
const MAX_ATTEMPT_COUNT: u32 = 4;

/// Calls `attempt` with the next index at each [`ATTEMPT_INTERVAL`], and returns the first success, or
/// else the first error. Once all started attempts have failed, it continues only if `should_continue`.
///
/// Until an attempt fails, the intervals start after `expected_duration`: repeating an attempt that is
/// only as slow as all others would multiply the load of a slow server. `get_extension` returns the time
/// by which an attempt's progress has postponed both the intervals and the timeout.
pub async fn run_attempts<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn(usize) -> F,
    should_continue: impl Fn() -> bool,
    expected_duration: Duration,
    get_extension: impl Fn() -> Duration,
) -> Result<T> {
    let started_at = Instant::now();
    let get_start = || started_at + get_extension();
    let mut attempts = FuturesUnordered::from_iter([attempt(0)]);
    let (mut started_count, mut first_error) = (1, None);
    while !attempts.is_empty() || (started_count < MAX_ATTEMPT_COUNT && should_continue()) {
        let start = get_start();
        let delay = match first_error {
            None => expected_duration,
            Some(_) => Duration::ZERO,
        };
        tokio::select! {
            biased;
            Some(result) = attempts.next() => match result {
                Ok(value) => return Ok(value),
                Err(error) => first_error = first_error.or(Some(error)),
            },
            () = sleep_until(start + LOOKUP_TIMEOUT) => if start == get_start() {
                break;
            },
            () = sleep_until(start + delay + ATTEMPT_INTERVAL * started_count), if started_count < MAX_ATTEMPT_COUNT => if start == get_start() {
                attempts.push(attempt(started_count as usize));
                started_count += 1;
            }
        }
    }
    Err(first_error.unwrap_or_else(|| anyhow!("no answer within {LOOKUP_TIMEOUT:?}")))
}
