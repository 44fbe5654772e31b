//! Decides how many connections carry a link's frames.
//!
//! Frames wait for a congestion window both under random loss and at a full bottleneck. More
//! connections help only in the first case. In the second they lengthen the bottleneck's queue, so
//! a bulk link's count grows only while the round-trip time is near its minimum, and falls when it
//! is not. The other channels ignore the queue: their volume is small, and jobs wait for them.

use std::time::Duration;

use tokio::time::Instant;

use crate::Channel;

/// The round-trip time above 5/4 of the minimum at which growth stops. At twice this, the count falls.
const QUEUE_DELAY_MARGIN: Duration = Duration::from_millis(12);
/// The margin on a lossy link. Its small windows need the connections most while a busy host delays
/// acknowledgements, and that delay does not fall with the count.
const LOSSY_QUEUE_DELAY_MARGIN: Duration = Duration::from_millis(100);
/// A link is lossy if it lost 0.4% of its last sample, which has at least this many segments.
const LOSS_SAMPLE_SEGMENT_COUNT: u32 = 1000;
const MAX_SEGMENTS_PER_LOSS: u32 = 250;
/// The count falls by one after each such interval in which no frame needed it.
const SHRINK_INTERVAL: Duration = Duration::from_secs(5);
/// A delay that lasts this long with one connection and a small window is taken for a longer route.
/// The interval doubles each time, because a slow bottleneck that stays full looks the same.
const MIN_REBASE_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_REBASE_INTERVAL: Duration = Duration::from_secs(60);
/// Loss of 0.05% or more keeps a window below this. A larger one may itself be the queue.
const MAX_REBASE_WINDOW: u32 = 64;

/// How long frames wait for a congestion window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Demand {
    /// So briefly that fewer connections would do.
    Low,
    Met,
    /// Too long.
    Unmet,
}

pub(crate) struct PoolSize {
    count: u8,
    channel: Channel,
    base_rtt: Duration,
    queue_delay_margin: Duration,
    /// The totals of the sent and of the lost segments when the current loss sample began.
    sample_start_counts: (u32, u32),
    /// The count changes at most once in a round trip.
    next_change_time: Instant,
    next_shrink_time: Instant,
    /// When the link last had several connections, a large window or no queue.
    rebase_start_time: Instant,
    last_rebase_time: Instant,
    rebase_interval: Duration,
}

impl PoolSize {
    pub(crate) fn new(now: Instant, channel: Channel) -> Self {
        Self {
            count: 1,
            channel,
            base_rtt: Duration::MAX,
            queue_delay_margin: QUEUE_DELAY_MARGIN,
            sample_start_counts: (0, 0),
            next_change_time: now,
            next_shrink_time: now,
            rebase_start_time: now,
            last_rebase_time: now,
            rebase_interval: MIN_REBASE_INTERVAL,
        }
    }

    pub(crate) fn get_count(&self) -> usize {
        self.count.into()
    }

    /// Takes the primary connection's totals of the sent and of the lost segments.
    pub(crate) fn record_segment_counts(&mut self, sent_total: u32, lost_total: u32) {
        let sent_count = sent_total.wrapping_sub(self.sample_start_counts.0);
        let lost_count = lost_total.saturating_sub(self.sample_start_counts.1);
        if sent_count >= LOSS_SAMPLE_SEGMENT_COUNT {
            self.sample_start_counts = (sent_total, lost_total);
            self.queue_delay_margin = match lost_count >= sent_count / MAX_SEGMENTS_PER_LOSS {
                true => LOSSY_QUEUE_DELAY_MARGIN,
                false => QUEUE_DELAY_MARGIN,
            };
        }
    }

    /// Takes the current `rtt` and `demand`, and the primary connection's congestion `window` in segments.
    pub(crate) fn update_count(
        &mut self,
        now: Instant,
        rtt: Duration,
        window: u32,
        demand: Demand,
    ) {
        self.base_rtt = self.base_rtt.min(rtt);
        let queue_delay = match self.channel {
            Channel::WorkerBulk => rtt.saturating_sub(self.base_rtt * 5 / 4),
            _ => Duration::ZERO,
        };
        let has_queue = queue_delay > self.queue_delay_margin;
        if !has_queue || self.count > 1 || window > MAX_REBASE_WINDOW {
            self.rebase_start_time = now;
        } else if now >= self.rebase_start_time + self.rebase_interval {
            self.rebase(now, rtt);
        }
        if demand != Demand::Low {
            self.next_shrink_time = now + SHRINK_INTERVAL;
        }
        if now < self.next_change_time {
            return;
        }
        let count = if queue_delay > 2 * self.queue_delay_margin {
            self.count - self.count.div_ceil(4)
        } else if demand == Demand::Unmet && !has_queue {
            self.count + self.count.div_ceil(2)
        } else if now >= self.next_shrink_time {
            self.count - 1
        } else {
            return;
        };
        self.count = count.clamp(1, self.channel.get_max_connection_count());
        self.next_change_time = now + rtt;
        self.next_shrink_time = now + SHRINK_INTERVAL;
    }

    fn rebase(&mut self, now: Instant, rtt: Duration) {
        if now > self.last_rebase_time + 2 * MAX_REBASE_INTERVAL {
            self.rebase_interval = MIN_REBASE_INTERVAL;
        }
        self.rebase_interval = MAX_REBASE_INTERVAL.min(self.rebase_interval * 2);
        self.last_rebase_time = now;
        self.base_rtt = rtt;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Updates `size` every 5 ms for `duration_ms`, with the RTT that `get_rtt_ms` gives for its
    /// count. Returns the final count.
    fn run_updates(
        size: &mut PoolSize,
        now: &mut Instant,
        duration_ms: u64,
        demand: Demand,
        get_rtt_ms: impl Fn(u64) -> u64,
    ) -> usize {
        for _ in 0..duration_ms / 5 {
            *now += Duration::from_millis(5);
            let rtt = Duration::from_millis(get_rtt_ms(size.count.into()));
            size.update_count(*now, rtt, 12, demand);
        }
        size.get_count()
    }

    #[test]
    fn the_count_follows_demand() {
        let now = &mut Instant::now();
        let size = &mut PoolSize::new(*now, Channel::WorkerBulk);
        assert_eq!(run_updates(size, now, 1000, Demand::Met, |_| 20), 1);
        assert_eq!(run_updates(size, now, 200, Demand::Unmet, |_| 20), 16);
        assert_eq!(run_updates(size, now, 60_000, Demand::Met, |_| 30), 16);
        assert_eq!(run_updates(size, now, 80_000, Demand::Low, |_| 20), 1);
    }

    #[test]
    fn a_full_bottleneck_keeps_the_count_low() {
        let now = &mut Instant::now();
        let size = &mut PoolSize::new(*now, Channel::WorkerBulk);
        assert_eq!(run_updates(size, now, 200, Demand::Unmet, |_| 20), 16);
        let get_rtt_ms = |count| 20 + 30 * count;
        assert_eq!(run_updates(size, now, 3000, Demand::Unmet, get_rtt_ms), 1);
        assert!(run_updates(size, now, 60_000, Demand::Unmet, get_rtt_ms) <= 2);
    }

    #[test]
    fn a_lossy_link_keeps_its_connections_on_a_busy_host() {
        let now = &mut Instant::now();
        let size = &mut PoolSize::new(*now, Channel::WorkerBulk);
        size.record_segment_counts(1000, 10);
        assert_eq!(run_updates(size, now, 200, Demand::Unmet, |_| 20), 16);
        assert_eq!(run_updates(size, now, 1000, Demand::Unmet, |_| 70), 16);
        let get_rtt_ms = |count| 20 + 30 * count;
        assert!(run_updates(size, now, 3000, Demand::Unmet, get_rtt_ms) <= 6);
        size.record_segment_counts(2000, 11);
        assert_eq!(run_updates(size, now, 1000, Demand::Unmet, get_rtt_ms), 1);
    }

    #[test]
    fn the_channel_of_jobs_grows_despite_a_queue() {
        let now = &mut Instant::now();
        let size = &mut PoolSize::new(*now, Channel::Worker);
        assert_eq!(
            run_updates(size, now, 1000, Demand::Unmet, |count| 30 * count),
            8
        );
    }

    #[test]
    fn a_delay_behind_a_large_window_never_adds_a_connection() {
        let start = Instant::now();
        let mut size = PoolSize::new(start, Channel::WorkerBulk);
        size.update_count(start, Duration::from_millis(20), 10, Demand::Met);
        for second in 1..100 {
            size.update_count(
                start + Duration::from_secs(second),
                Duration::from_millis(90),
                250,
                Demand::Unmet,
            );
            assert_eq!(size.get_count(), 1);
        }
    }

    #[test]
    fn the_count_grows_again_on_a_longer_route() {
        let now = &mut Instant::now();
        let size = &mut PoolSize::new(*now, Channel::WorkerBulk);
        assert_eq!(run_updates(size, now, 200, Demand::Unmet, |_| 20), 16);
        assert_eq!(run_updates(size, now, 3000, Demand::Unmet, |_| 70), 16);
    }
}
