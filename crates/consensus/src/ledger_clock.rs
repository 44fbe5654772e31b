//! Ledger time, against which deadlines are decided.
//!
//! Any two replicas' clocks may be wrong, this replica's included. Three running replicas with one
//! wrong clock look like three with two, so no rule can both serve and be right while they disagree.
//!
//! **Invariant:** a replica has ledger time only while a majority of recently sampled wall clocks
//! agree. Every majority has a correct clock, so ledger time lags by at most `clock_skew_bound`.
//!
//! A sample is an offset from the local monotonic clock, and is only as good as that clock has been
//! since. So samples expire, and any sign of a pause or a step suspends all of them at once.
//! `docs/internals/replication.md` has the error bounds.
//!
//! If a majority of clocks steps back, ledger time cannot follow. It then runs by the monotonic clock,
//! slightly slower, until they have caught up.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::recent_peak::RecentPeak;
use crate::{Clock, Config, ReplicaIndex};

/// How long a peer counts as running after its answer to a probe.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(1250);
/// Additional probes start this long before the samples of an agreement expire.
const REFRESH_MARGIN: Duration = Duration::from_millis(500);
/// A longer time between two readings is a gap: a pause or a step, which only peers can tell apart.
pub(crate) const MAX_READING_INTERVAL: Duration = Duration::from_millis(50);
/// How often a task that waits for ledger time checks for it.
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
}

/// A reading of ledger time.
#[derive(Clone, Copy, Debug)]
pub struct LedgerTime {
    /// Milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// From this ledger time on, it has not advanced faster than this replica's monotonic clock.
    pub steady_since_ms: u64,
    /// By how much `time_ms` is ahead of the clocks, after those have stepped back.
    pub lead_ms: u64,
}

/// A ledger time, and when it was read.
#[derive(Clone, Copy)]
struct Anchor {
    time_ms: u64,
    instant: Instant,
}

impl Anchor {
    /// Returns the lowest and the highest time that drift permits at `instant`.
    fn extrapolate_time(self, instant: Instant) -> (u64, u64) {
        let elapsed = instant - self.instant;
        let add_duration = |duration: Duration| self.time_ms + duration.as_millis() as u64;
        let drift = elapsed / DRIFT_DIVISOR;
        (add_duration(elapsed - drift), add_duration(elapsed + drift))
    }
}

/// The state of a peer's clocks when it sent a message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MessageTime {
    wall_time_ms: u64,
    has_ledger_time: bool,
}

/// Bounds on what a replica's wall clock showed at `LedgerClock::origin`.
#[derive(Clone, Copy)]
struct OffsetInterval {
    lower: Duration,
    upper: Duration,
    /// The start of the newest sample's exchange.
    sent_at: Instant,
    /// The end of the newest sample's exchange.
    received_at: Instant,
    /// The number of intersected samples that do not overlap in time. One pause delays all that do.
    sample_count: u32,
    /// The end of the exchange of the last sample in `sample_count`.
    counted_at: Instant,
}

impl OffsetInterval {
    fn get_midpoint(&self) -> Duration {
        self.lower + (self.upper - self.lower) / 2
    }

    /// Returns the offsets that also fit `previous`, if there are any.
    fn intersect_with(self, previous: &Self) -> Option<Self> {
        let drift = (self.received_at - previous.sent_at) / DRIFT_DIVISOR;
        let lower = self.lower.max(previous.lower.saturating_sub(drift));
        let upper = self.upper.min(previous.upper.saturating_add(drift));
        let (sample_count, counted_at) = if self.sent_at >= previous.counted_at {
            (previous.sample_count.saturating_add(1), self.received_at)
        } else {
            (previous.sample_count, previous.counted_at)
        };
        (lower <= upper).then_some(Self {
            lower,
            upper,
            sent_at: self.sent_at.max(previous.sent_at),
            received_at: self.received_at,
            sample_count,
            counted_at,
        })
    }
}

/// What a peer's messages have shown of its clocks.
#[derive(Default)]
struct PeerMessages {
    /// A lower bound on the offset of the peer's wall clock.
    offset: RecentPeak<1>,
    /// The arrival of the last message, if its sender had ledger time.
    had_ledger_time_at: Option<Instant>,
}

pub(crate) struct LedgerClock {
    config: Config,
    origin: Instant,
    last_reading: ClockReading,
    samples: BTreeMap<ReplicaIndex, OffsetInterval>,
    messages: BTreeMap<ReplicaIndex, PeerMessages>,
    /// Only exchanges that began at or after this time count.
    gap_ended_at: Instant,
    /// The offset on which a majority agreed at `last_reading`.
    offset: Option<Duration>,
    /// The last reading at which a majority agreed.
    agreed_at: Option<Instant>,
    /// When [`Self::poll_probes`] last returned `true`.
    probed_at: Instant,
    /// The time of the last applied entry.
    applied_ms: u64,
    /// Ledger time continues from it while the clocks are far behind the log.
    lower_anchor: Option<Anchor>,
    /// The first ledger time after the last forward step, and the reading that bounds later ones most tightly.
    steady_run: Option<(u64, Anchor)>,
}

impl LedgerClock {
    pub fn new(config: &Config, reading: ClockReading) -> Self {
        Self {
            config: config.clone(),
            origin: reading.instant,
            last_reading: reading,
            samples: BTreeMap::new(),
            messages: BTreeMap::new(),
            gap_ended_at: reading.instant,
            offset: None,
            agreed_at: None,
            probed_at: reading.instant,
            applied_ms: 0,
            lower_anchor: None,
            steady_run: None,
        }
    }

    /// Returns `None` unless a majority of clocks agree at `reading`.
    pub fn read_time(&mut self, reading: ClockReading) -> Option<LedgerTime> {
        self.update_offset(reading);
        let instant = reading.instant;
        let estimate_ms = (self.offset?.saturating_add(instant - self.origin)).as_millis() as u64;
        let running_ms = self.continue_time(estimate_ms, instant);
        let time_ms = running_ms.max(self.applied_ms);
        Some(LedgerTime {
            time_ms,
            steady_since_ms: self.find_steady_start(time_ms, instant),
            lead_ms: running_ms - estimate_ms,
        })
    }

    /// Returns `estimate_ms`, unless the log has been further ahead of it than correct clocks permit.
    /// For a smaller difference, ledger time stands still.
    fn continue_time(&mut self, estimate_ms: u64, instant: Instant) -> u64 {
        let max_wait = self.config.clock_skew_bound + self.config.get_stall_timeout();
        let lower_ms = (self.lower_anchor).map(|anchor| anchor.extrapolate_time(instant).0);
        let lower_ms = lower_ms.filter(|&time_ms| time_ms > estimate_ms);
        let time_ms = self.applied_ms;
        if time_ms > lower_ms.unwrap_or(estimate_ms + max_wait.as_millis() as u64) {
            self.lower_anchor = Some(Anchor { time_ms, instant });
            return time_ms;
        }
        self.lower_anchor = self.lower_anchor.filter(|_| lower_ms.is_some());
        lower_ms.unwrap_or(estimate_ms)
    }

    /// Returns [`LedgerTime::steady_since_ms`]. Correct clocks can move ledger time by twice the skew bound.
    fn find_steady_start(&mut self, time_ms: u64, instant: Instant) -> u64 {
        let new_anchor = Anchor { time_ms, instant };
        let (start_ms, anchor) = self.steady_run.get_or_insert((time_ms, new_anchor));
        let (_, upper_ms) = anchor.extrapolate_time(instant);
        if time_ms > upper_ms + 2 * self.config.clock_skew_bound.as_millis() as u64 {
            (*start_ms, *anchor) = (time_ms, new_anchor);
        } else if time_ms < upper_ms {
            *anchor = new_anchor;
        }
        *start_ms
    }

    /// Keeps later readings at or above the time of an applied entry.
    pub fn observe_time(&mut self, time_ms: u64) {
        self.applied_ms = self.applied_ms.max(time_ms);
    }

    /// Returns how long ago ledger time ceased. It is `None` while there is one, and before the first.
    pub fn measure_outage(&mut self, reading: ClockReading) -> Option<Duration> {
        self.update_offset(reading);
        let agreed_at = self.agreed_at.filter(|_| self.offset.is_none())?;
        Some(reading.instant - agreed_at.max(self.gap_ended_at))
    }

    /// Returns whether to probe all peers now, because ledger time has ceased or is about to.
    pub fn poll_probes(&mut self, reading: ClockReading) -> bool {
        self.update_offset(reading);
        let is_due = self.agreed_at.is_some()
            && (self.probed_at < self.gap_ended_at
                || reading.instant - self.probed_at >= MAX_READING_INTERVAL)
            && self
                .compute_offset(reading, SAMPLE_LIFETIME - REFRESH_MARGIN)
                .is_none();
        if is_due {
            self.probed_at = reading.instant;
        }
        is_due
    }

    /// Returns a bit for each running peer that has ledger time.
    pub fn find_peers_with_time(&self, reading: ClockReading) -> u8 {
        let is_recent = |time: Instant| reading.instant - time <= SAMPLE_LIFETIME;
        self.messages
            .iter()
            .filter(|(_, peer)| peer.had_ledger_time_at.is_some_and(is_recent))
            .fold(0, |mask, (index, _)| mask | 1 << index)
    }

    /// Records that the clock of peer `index` showed `wall_time` between `sent_at` and `reading`.
    pub fn add_sample(
        &mut self,
        index: ReplicaIndex,
        wall_time: Duration,
        sent_at: Instant,
        reading: ClockReading,
    ) {
        self.update_offset(reading);
        if sent_at < self.gap_ended_at {
            return;
        }
        let interval = self.build_interval(wall_time, sent_at, reading.instant);
        let previous = self.samples.get(&index);
        let intersection = previous.and_then(|previous| interval.intersect_with(previous));
        self.samples.insert(index, intersection.unwrap_or(interval));
        self.update_offset(reading);
    }

    /// Returns the time that this replica's messages carry.
    pub fn read_message_time(&self, reading: ClockReading) -> MessageTime {
        MessageTime {
            wall_time_ms: reading.wall_time.as_millis() as u64,
            has_ledger_time: self.offset.is_some(),
        }
    }

    /// Records the `time` of a message of peer `index` that arrived before `reading`.
    ///
    /// A pause that stops both local clocks, as a hypervisor's does, shows only as a forward jump of
    /// the peers' clocks. Of the two answers that commit an entry, one has a correct clock.
    pub fn record_message_time(
        &mut self,
        index: ReplicaIndex,
        time: MessageTime,
        reading: ClockReading,
    ) {
        self.update_offset(reading);
        let offset =
            Duration::from_millis(time.wall_time_ms).saturating_sub(reading.instant - self.origin);
        let sampled_offset = self.samples.get(&index).map(OffsetInterval::get_midpoint);
        let peer = self.messages.entry(index).or_default();
        let has_jumped = self.offset.max(sampled_offset).is_some_and(|expected| {
            offset.saturating_sub(expected.max(peer.offset.get_peak())) > MAX_READING_INTERVAL
        });
        peer.offset.record_value(offset);
        peer.had_ledger_time_at = time.has_ledger_time.then_some(reading.instant);
        if has_jumped {
            self.gap_ended_at = reading.instant;
            self.samples.clear();
            self.update_offset(reading);
        }
    }

    fn update_offset(&mut self, reading: ClockReading) {
        self.detect_gap(reading);
        self.offset = self.compute_offset(reading, SAMPLE_LIFETIME);
        if self.offset.is_some() {
            self.agreed_at = Some(reading.instant);
        }
    }

    fn detect_gap(&mut self, reading: ClockReading) {
        let previous = std::mem::replace(&mut self.last_reading, reading);
        let monotonic_advance = reading.instant - previous.instant;
        let wall_advance = reading.wall_time.saturating_sub(previous.wall_time);
        // Otherwise a process that is throttled during every probe would never have a time.
        let limit = match self.offset {
            Some(_) => MAX_READING_INTERVAL,
            None => self.config.get_stall_timeout(),
        };
        // The monotonic clock stops while the host is suspended.
        if monotonic_advance.max(wall_advance) <= limit {
            return;
        }
        self.gap_ended_at = reading.instant;
        // After a plain pause, the former samples still narrow the new ones that overlap them.
        if monotonic_advance.abs_diff(wall_advance) > MAX_READING_INTERVAL {
            self.samples.clear();
        }
    }

    fn build_interval(
        &self,
        wall_time: Duration,
        sent_at: Instant,
        received_at: Instant,
    ) -> OffsetInterval {
        OffsetInterval {
            lower: wall_time.saturating_sub(received_at - self.origin),
            upper: wall_time
                .saturating_add(WALL_CLOCK_RESOLUTION)
                .saturating_sub(sent_at - self.origin),
            sent_at,
            received_at,
            sample_count: 1,
            counted_at: received_at,
        }
    }

    /// Returns the median of the majority of clocks that are closest together, if they are within the
    /// skew bound. It is raised until it cannot lag true time by more than that bound.
    fn compute_offset(&self, reading: ClockReading, max_sample_age: Duration) -> Option<Duration> {
        let (majority, skew_bound) = (self.config.get_majority(), self.config.clock_skew_bound);
        let now = reading.instant;
        let own_interval = self.build_interval(reading.wall_time, now, now);
        let mut intervals: Vec<_> = self
            .samples
            .values()
            .filter(|peer| peer.sent_at >= self.gap_ended_at)
            .filter(|peer| now - peer.received_at <= max_sample_age)
            .filter(|peer| {
                peer.upper - peer.lower <= skew_bound / 2
                    || peer.sample_count >= MIN_SLOW_SAMPLE_COUNT
            })
            .chain([&own_interval])
            .collect();
        intervals.sort_by_key(|interval| interval.get_midpoint());
        let measure_spread = |window: &&[&OffsetInterval]| {
            window[majority - 1].get_midpoint() - window[0].get_midpoint()
        };
        let closest = intervals.windows(majority).min_by_key(measure_spread);
        let median = closest.filter(|window| measure_spread(window) <= skew_bound)?[majority / 2];
        // Every majority has a correct clock, which lags by at most half the bound.
        intervals.sort_by_key(|interval| interval.upper);
        let min_offset = intervals[majority - 1].upper.saturating_sub(skew_bound / 2);
        Some(median.get_midpoint().max(min_offset))
    }
}

#[cfg(test)]
mod tests;
