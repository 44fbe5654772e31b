//! Ledger time: the local monotonic clock, plus an offset on which a majority's wall clocks agree.
//! `docs/replication.md` has the error bounds.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::recent_peak::RecentPeak;
use crate::{Clock, Config, ReplicaIndex};

/// The age at which the samples of a silent replica stop counting.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);
/// A longer time between two readings is a gap: a pause or a step, which only peers can tell apart.
pub(crate) const MAX_READING_INTERVAL: Duration = Duration::from_millis(50);
/// How often a task that needs ledger time checks whether a gap is still unconfirmed.
pub(crate) const GAP_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// An interval wider than half the skew bound counts after this many sequential samples, which show that
/// the width is the link's round trip and not the delay of one message.
const MIN_SLOW_SAMPLE_COUNT: u32 = 4;
/// Two clocks drift apart by at most the elapsed time divided by this. NTP slews each by 500 ppm.
const DRIFT_DIVISOR: u32 = 1000;
const WALL_CLOCK_RESOLUTION: Duration = Duration::from_millis(1);

/// Simultaneous values of this replica's clocks.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading {
    pub instant: Instant,
    pub wall_time: Duration,
}

impl ClockReading {
    pub fn new(clock: &dyn Clock) -> Self {
        Self {
            instant: Instant::now(),
            wall_time: clock.get_wall_time(),
        }
    }

    /// Returns the larger advance, since the monotonic clock stops while the host is suspended.
    fn measure_since(&self, previous: Self) -> Duration {
        (self.instant - previous.instant).max(self.wall_time.saturating_sub(previous.wall_time))
    }
}

/// The time at which a peer sent a message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MessageTime {
    /// The earlier of the sender's wall clock and its anchored time, if it has one.
    time_ms: u64,
    /// The part of `time_ms` that may be steps of the sender's clocks: all of it without an anchor.
    unconfirmed_ms: u64,
}

/// Bounds on what a replica's wall clock showed at `LedgerClock::origin`.
#[derive(Clone, Copy)]
struct OffsetInterval {
    lower: Duration,
    upper: Duration,
    /// The start of the newest sample's exchange.
    sent_at: Instant,
    /// The number of intersected samples that do not overlap in time. One pause delays all that do.
    sample_count: u32,
    /// The end of the exchange of the last sample in `sample_count`.
    counted_at: Instant,
    /// The clock advanced as far as the local monotonic clock during the last gap.
    confirms_gap: bool,
}

impl OffsetInterval {
    fn get_midpoint(&self) -> Duration {
        self.lower + (self.upper - self.lower) / 2
    }

    /// Returns the offsets that also fit `previous`, if there are any.
    fn intersect_with(self, previous: &Self, now: Instant) -> Option<Self> {
        let drift = (now - previous.sent_at) / DRIFT_DIVISOR;
        let lower = self.lower.max(previous.lower.saturating_sub(drift));
        let upper = self.upper.min(previous.upper.saturating_add(drift));
        let (sample_count, counted_at) = match self.sent_at >= previous.counted_at {
            true => (previous.sample_count.saturating_add(1), now),
            false => (previous.sample_count, previous.counted_at),
        };
        (lower <= upper).then_some(Self {
            lower,
            upper,
            sent_at: self.sent_at.max(previous.sent_at),
            sample_count,
            counted_at,
            confirms_gap: previous.confirms_gap,
        })
    }
}

pub(crate) struct LedgerClock {
    config: Config,
    origin: Instant,
    last_reading: ClockReading,
    peers: BTreeMap<ReplicaIndex, OffsetInterval>,
    offset: Option<Duration>,
    /// The offsets from each peer's messages. Only they show at once that both of this replica's
    /// clocks have stopped, as in a paused virtual machine.
    message_offsets: BTreeMap<ReplicaIndex, RecentPeak<1>>,
    /// The same for all peers, less each message's [`MessageTime::unconfirmed_ms`].
    confirmed_message_offset: RecentPeak<1>,
    /// When a peer's message time jumped ahead of ledger time, until a majority has answered later probes.
    peer_jumped_at: Option<Instant>,
    /// Only exchanges that began at or after this time count.
    gap_ended_at: Instant,
    is_gap_unconfirmed: bool,
    /// See [`Self::is_contradicted_by`].
    is_ahead_of_all_peers: bool,
    /// The total advance of the clocks in unconfirmed gaps, all of which may have been steps.
    gap_duration: Duration,
    /// The time of the last applied entry.
    applied_ms: u64,
}

impl LedgerClock {
    pub fn new(config: &Config, reading: ClockReading) -> Self {
        Self {
            config: config.clone(),
            origin: reading.instant,
            last_reading: reading,
            peers: BTreeMap::new(),
            offset: None,
            message_offsets: BTreeMap::new(),
            confirmed_message_offset: RecentPeak::default(),
            peer_jumped_at: None,
            gap_ended_at: reading.instant,
            is_gap_unconfirmed: false,
            is_ahead_of_all_peers: false,
            gap_duration: Duration::ZERO,
            applied_ms: 0,
        }
    }

    /// Returns `gap_duration` as of `reading`.
    fn measure_gaps(&self, reading: ClockReading) -> Duration {
        let elapsed = reading.measure_since(self.last_reading);
        self.gap_duration * u32::from(self.is_gap_unconfirmed)
            + elapsed * u32::from(elapsed > MAX_READING_INTERVAL)
    }

    /// Returns whether `reading` follows a gap, here or in a peer's messages, that is yet to be confirmed or corrected,
    /// or whether all running peers contradict the offset.
    pub fn detect_gap(&mut self, reading: ClockReading) -> bool {
        self.gap_duration = self.measure_gaps(reading);
        let previous = std::mem::replace(&mut self.last_reading, reading);
        // Otherwise a process that is throttled during every probe would never have a time.
        let limit = match self.is_gap_unconfirmed || self.offset.is_none() {
            true => self.config.get_stall_timeout(),
            false => MAX_READING_INTERVAL,
        };
        if reading.measure_since(previous) > limit {
            if self.is_gap_unconfirmed {
                // These intervals may include a step, which the next samples would then confirm.
                (self.peers)
                    .retain(|_, peer| peer.sent_at < self.gap_ended_at || peer.confirms_gap);
            }
            self.gap_ended_at = reading.instant;
            self.message_offsets.clear();
            self.confirmed_message_offset = RecentPeak::default();
            self.is_gap_unconfirmed = self.offset.is_some();
        }
        self.peer_jumped_at.take_if(|time| {
            let answers = (self.peers.values()).filter(|peer| peer.sent_at >= *time);
            1 + answers.count() >= self.config.get_majority()
        });
        self.is_gap_unconfirmed
            || self.peer_jumped_at.is_some()
            || self.is_ahead_of_all_peers
            || self.is_behind_all_peers()
    }

    /// Returns whether unconfirmed gaps put the messages of all running peers ahead of ledger time. Either
    /// their clocks have stepped, or this replica's stopped while they stalled, and no time is safe in both cases.
    fn is_behind_all_peers(&self) -> bool {
        let peer_offsets = (self.message_offsets.values().map(RecentPeak::get_peak))
            .filter(|offset| !offset.is_zero());
        (self.offset.zip(peer_offsets.clone().min())).is_some_and(|(own_offset, peer_offset)| {
            let limit = peer_offset.saturating_sub(self.config.clock_skew_bound / 2);
            own_offset < limit
                && self.compute_min_offset() < limit
                && 1 + peer_offsets.count() >= self.config.get_majority()
        })
    }

    /// See [`Self::is_contradicted_by`].
    pub fn is_ahead_of_all_peers(&self) -> bool {
        self.is_ahead_of_all_peers
    }

    /// Returns whether a gap has outlasted the stall timeout, although a majority has answered since.
    pub fn is_gap_disputed(&mut self, reading: ClockReading) -> bool {
        let has_gap = self.detect_gap(reading) && self.is_gap_unconfirmed;
        let answers = (self.peers.values()).filter(|peer| peer.sent_at >= self.gap_ended_at);
        has_gap
            && reading.instant - self.gap_ended_at > self.config.get_stall_timeout()
            && 1 + answers.count() >= self.config.get_majority()
    }

    /// Records that the clock of peer `index` showed `wall_time` between `sent_at` and `reading`.
    pub fn add_sample(
        &mut self,
        index: ReplicaIndex,
        wall_time: Duration,
        sent_at: Instant,
        reading: ClockReading,
    ) {
        self.detect_gap(reading);
        if sent_at < self.gap_ended_at {
            return;
        }
        let mut interval = self.build_interval(wall_time, sent_at, reading.instant);
        if let Some(previous) = self.peers.get(&index)
            && let Some(intersection) = interval.intersect_with(previous, reading.instant)
        {
            if previous.sent_at < self.gap_ended_at {
                interval.confirms_gap = true;
            } else {
                interval = intersection;
            }
        }
        self.peers.insert(index, interval);
    }

    fn build_interval(
        &self,
        wall_time: Duration,
        sent_at: Instant,
        received_at: Instant,
    ) -> OffsetInterval {
        OffsetInterval {
            lower: wall_time.saturating_sub(received_at - self.origin),
            upper: (wall_time.saturating_add(WALL_CLOCK_RESOLUTION))
                .saturating_sub(sent_at - self.origin),
            sent_at,
            sample_count: 1,
            counted_at: received_at,
            confirms_gap: false,
        }
    }

    /// Adopts the offset on which a majority agrees. Without one the previous offset stays, unless it
    /// is ahead of every clock, and the result is `false`.
    pub fn update_offset(&mut self, reading: ClockReading) -> bool {
        self.detect_gap(reading);
        let now = reading.instant;
        let mut peers: Vec<_> = (self.peers.values().copied())
            .filter(|peer| peer.sent_at >= self.gap_ended_at)
            .filter(|peer| now - peer.sent_at <= SAMPLE_LIFETIME)
            .collect();
        let confirming_count = 1 + peers.iter().filter(|peer| peer.confirms_gap).count();
        let mut intervals = peers.clone();
        intervals.retain(|peer| {
            peer.upper - peer.lower <= self.config.clock_skew_bound / 2
                || peer.sample_count >= MIN_SLOW_SAMPLE_COUNT
        });
        intervals.push(self.build_interval(reading.wall_time, now, now));
        let agreed = self.compute_offset(&intervals);
        let max_offset = self.compute_max_offset(&intervals);
        self.offset = agreed.or(self.offset.map(|offset| offset.min(max_offset)));
        if agreed.is_some() || confirming_count >= self.config.get_majority() {
            self.is_gap_unconfirmed = false;
        }
        // A silent peer's sample follows this replica's monotonic clock, and so agrees with it.
        peers.retain(|peer| now - peer.sent_at <= self.config.get_stall_timeout());
        if 1 + peers.len() >= self.config.get_majority() {
            self.is_ahead_of_all_peers = self.is_contradicted_by(&peers);
        }
        agreed.is_some()
    }

    /// Returns whether the clocks of all `peers` agree, and lag the offset by more than the skew bound.
    /// Either they are slow, or this replica's run fast, and no time is safe in both cases.
    fn is_contradicted_by(&self, peers: &[OffsetInterval]) -> bool {
        peers.iter().all(|peer| {
            let limit = peer.upper.saturating_add(self.config.clock_skew_bound);
            self.offset > Some(limit) && peers.iter().all(|other| other.lower <= limit)
        })
    }

    /// Returns the median of the majority of clocks that are closest together, if they are within the
    /// skew bound. It is raised until it cannot lag true time by more than that bound.
    fn compute_offset(&self, intervals: &[OffsetInterval]) -> Option<Duration> {
        let (majority, skew_bound) = (self.config.get_majority(), self.config.clock_skew_bound);
        let mut midpoints: Vec<_> = intervals.iter().map(OffsetInterval::get_midpoint).collect();
        midpoints.sort();
        let measure_spread = |window: &&[Duration]| window[majority - 1] - window[0];
        let closest = (midpoints.windows(majority).min_by_key(measure_spread))
            .filter(|window| measure_spread(window) <= skew_bound)?;
        // Every majority has a correct clock, which lags by at most half the bound.
        let mut upper_bounds: Vec<_> = intervals.iter().map(|interval| interval.upper).collect();
        upper_bounds.sort();
        Some(closest[majority / 2].max(upper_bounds[majority - 1].saturating_sub(skew_bound / 2)))
    }

    /// Every majority has a correct clock. NTP slews the monotonic clock too, so an offset can pass it.
    fn compute_max_offset(&self, intervals: &[OffsetInterval]) -> Duration {
        (intervals.iter().map(|interval| interval.upper).max())
            .filter(|_| intervals.len() >= self.config.get_majority())
            .unwrap_or(Duration::MAX)
            .saturating_add(self.config.clock_skew_bound / 2)
    }

    /// Returns the offset that the messages of enough peers to commit an entry have reached, and that
    /// one has confirmed. One peer is too few, since a wrong rate advances both of its clocks.
    fn compute_min_offset(&self) -> Duration {
        let mut offsets = Vec::from_iter(self.message_offsets.values().map(RecentPeak::get_peak));
        offsets.sort();
        let ignored_count = self.config.get_majority().saturating_sub(2);
        (offsets.into_iter().nth_back(ignored_count))
            .unwrap_or_default()
            .min(self.confirmed_message_offset.get_peak())
    }

    /// Returns the time that this replica's messages carry. It omits `message_offsets`, which the peers
    /// would otherwise renew for ever.
    pub fn read_message_time(&self, reading: ClockReading) -> MessageTime {
        let estimate =
            (self.offset.unwrap_or(Duration::MAX)).saturating_add(reading.instant - self.origin);
        let time = estimate.min(reading.wall_time);
        let unconfirmed = self.offset.map_or(time, |_| self.measure_gaps(reading));
        MessageTime {
            time_ms: time.as_millis() as u64,
            unconfirmed_ms: unconfirmed.as_millis() as u64,
        }
    }

    /// Records the `time` of a message of peer `index` that arrived before `reading`.
    pub fn record_message_time(
        &mut self,
        index: ReplicaIndex,
        time: MessageTime,
        reading: ClockReading,
    ) {
        let offset =
            Duration::from_millis(time.time_ms).saturating_sub(reading.instant - self.origin);
        let peer_offset = self.message_offsets.entry(index).or_default();
        // After a pause that stopped this replica's clocks, the other peers' answers may precede the pause.
        if let Some(own_offset) = self.offset
            && offset.saturating_sub(own_offset.max(peer_offset.get_peak())) > MAX_READING_INTERVAL
        {
            self.peer_jumped_at.get_or_insert(reading.instant);
        }
        peer_offset.record_value(offset);
        (self.confirmed_message_offset)
            .record_value(offset.saturating_sub(Duration::from_millis(time.unconfirmed_ms)));
    }

    /// Keeps later readings at or above the time of an applied entry.
    pub fn observe_time(&mut self, time_ms: u64) {
        self.applied_ms = self.applied_ms.max(time_ms);
    }

    /// Returns `None` before the first agreement, and while a gap is unconfirmed.
    pub fn read_time_ms(&mut self, reading: ClockReading) -> Option<u64> {
        if self.detect_gap(reading) {
            return None;
        }
        let offset = self.offset?.max(self.compute_min_offset());
        let estimate = offset.saturating_add(reading.instant - self.origin);
        Some(self.applied_ms.max(estimate.as_millis() as u64))
    }
}

#[cfg(test)]
mod tests;
