//! Detects a leader whose network, CPU or disk is much slower than its followers'. See
//! `journal/consensus-slow-leader.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::latency::{LATENCY_WINDOW, Latencies};

/// The time between two checks of a leader.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The leader hands over when it has been slow for this much longer than it has not.
const SLOW_DURATION_LIMIT: Duration = Duration::from_secs(1);

/// The evidence of one term.
pub(crate) struct SlowLeaderDetector {
    checked_at: Instant,
    pub slow_duration: Duration,
    /// The last time at which this leader was slow, or the start of its term.
    slow_at: Instant,
    /// The latency with which a predecessor handed over, or with which no follower had a faster link.
    /// It is `None` once this leader has not been slow for two `SLOW_DURATION_LIMIT`, which shows
    /// that the load alone makes no leader slow.
    inherited_latency: Option<Duration>,
    /// The start of a log write that the followers have overtaken, and when that was first seen.
    overtaken_write: Option<(Instant, Instant)>,
}

impl SlowLeaderDetector {
    pub fn new() -> Self {
        Self {
            checked_at: Instant::now(),
            slow_duration: Duration::ZERO,
            slow_at: Instant::now(),
            inherited_latency: Some(Duration::ZERO),
            overtaken_write: None,
        }
    }

    /// Returns this leader's latency if it must hand over.
    pub fn check_latency(&mut self, latencies: &Latencies) -> Option<Duration> {
        let now = Instant::now();
        let elapsed = (now - std::mem::replace(&mut self.checked_at, now)).min(CHECK_INTERVAL * 2);
        let latency = latencies.measure_latency(LATENCY_WINDOW)?;
        let is_slow = latencies.exceeds_peer_limits(LATENCY_WINDOW);
        if is_slow {
            self.slow_at = now;
        }
        self.inherited_latency = (self.inherited_latency)
            .filter(|_| now - self.slow_at < SLOW_DURATION_LIMIT * 2)
            .map(|inherited| inherited.max(latencies.find_demotion_latency().unwrap_or_default()));
        // If the last handover did not help, a further one would not either.
        self.slow_duration = if is_slow && Some(latency / 2) >= self.inherited_latency {
            self.slow_duration + elapsed
        } else {
            self.slow_duration.saturating_sub(elapsed)
        };
        (self.slow_duration >= SLOW_DURATION_LIMIT).then_some(latency)
    }

    /// Returns whether a handover is likely, so that the followers' links must be tested.
    pub fn is_handover_near(&self) -> bool {
        self.slow_duration >= SLOW_DURATION_LIMIT / 2
    }

    /// Records that any leader would have `latency` under the present load.
    pub fn accept_latency(&mut self, latency: Duration) {
        (self.inherited_latency, self.slow_duration) = (Some(latency), Duration::ZERO);
    }

    /// Returns for how long the followers have been ahead of the log write from `started_at`. Disks
    /// that are all slow, or a starved host, delay the followers too.
    pub fn measure_disk_lag(&mut self, started_at: Option<Instant>) -> Duration {
        let known = (self.overtaken_write).filter(|(previous, _)| Some(*previous) == started_at);
        self.overtaken_write = known.or(started_at.map(|time| (time, Instant::now())));
        known.map_or(Duration::ZERO, |(_, seen_at)| seen_at.elapsed())
    }
}
