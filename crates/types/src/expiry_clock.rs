//! The time by which jobs are deleted and holds expire.
//!
//! Ledger time follows a forward step of the clocks at once, since a success must not be late. An expiry must not be early.
//!
//! Invariant: an interval counts toward an expiry only if a monotonic clock has measured it.

use serde::{Deserialize, Serialize};

use crate::{options::MAX_HOLD_TTL_SECONDS, time::Timestamp};

/// Beyond this count, the two closest gaps are joined. It is part of the ledger's stored format.
const MAX_GAP_COUNT: usize = 64;

/// A ledger time of one shard, with the intervals before it that may not have elapsed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryClock {
    /// The ledger time.
    pub time: Timestamp,
    /// By how much `time` is ahead of the replicas' clocks, after those have stepped back.
    pub lead_ms: u64,
    /// The total of the stops in which `time` has stood still, since it was ahead of those clocks.
    pub lost_ms: u64,
    /// The start and the end of each step of the clocks or stop of the shard, in ascending order.
    pub gaps: Vec<(Timestamp, Timestamp)>,
}

/// An interval of ledger time that one replica's monotonic clock has measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MeasuredInterval {
    /// The replica's boot, or the last forward step of the clocks.
    pub start: Timestamp,
    /// The replica's ledger time.
    pub end: Timestamp,
    /// See [`ExpiryClock::lead_ms`].
    pub lead_ms: u64,
}

impl ExpiryClock {
    /// Returns a clock at `time` without gaps.
    pub fn new(time: Timestamp) -> Self {
        Self {
            time,
            ..Self::default()
        }
    }

    /// Advances to the end of `interval`, and closes the gaps that it covers.
    pub fn add_interval(&mut self, interval: MeasuredInterval) {
        if interval.end < self.time {
            return;
        }
        if interval.start >= self.time {
            self.lost_ms += self.lead_ms.saturating_sub(interval.lead_ms);
        }
        self.gaps.push((self.time, interval.start));
        self.gaps.retain_mut(|(start, end)| {
            *end = interval.start.min(*end);
            start < end
        });
        (self.time, self.lead_ms) = (interval.end, interval.lead_ms);
        let measure_distance =
            |&index: &usize| self.gaps[index].0.get_ms_since(self.gaps[index - 1].1);
        if let Some(index) = (1..self.gaps.len()).min_by_key(measure_distance)
            && self.gaps.len() > MAX_GAP_COUNT
        {
            self.gaps[index - 1].1 = self.gaps.remove(index).1;
        }
    }

    /// Returns the present for something that began at ledger time `start` of this shard: `time` less the later gaps.
    pub fn get_time_since(&self, start: Timestamp) -> Timestamp {
        let lengths = (self.gaps.iter()).map(|gap| gap.1.get_ms_since(gap.0.max(start)));
        self.time.subtract_ms(lengths.sum())
    }

    /// Returns the latest ledger time since which `duration_ms` have elapsed.
    pub fn find_time_before(&self, duration_ms: u64) -> Timestamp {
        (self.gaps.iter().rev()).fold(self.time.subtract_ms(duration_ms), |time, &(start, end)| {
            time.subtract_ms(u64::from(time < end) * end.get_ms_since(start))
        })
    }

    /// Returns a time that is early for no hold, whenever and wherever that was placed. Copies of holds are deleted by it.
    pub fn get_deletion_time(&self) -> Timestamp {
        let start = self.find_time_before(1000 * u64::from(MAX_HOLD_TTL_SECONDS));
        (self.get_time_since(start)).min(self.time.subtract_ms(self.lead_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_interval(clock: &mut ExpiryClock, start_ms: u64, end_ms: u64) {
        clock.add_interval(MeasuredInterval {
            start: Timestamp(start_ms),
            end: Timestamp(end_ms),
            lead_ms: 0,
        });
    }

    #[test]
    fn a_gap_delays_only_what_began_before_its_end() {
        let mut clock = ExpiryClock::new(Timestamp(1000));
        add_interval(&mut clock, 5000, 5100);
        add_interval(&mut clock, 9000, 9010);
        let times = [0, 5050, 9000].map(|start| clock.get_time_since(Timestamp(start)).0);
        assert_eq!(times, [1110, 5110, 9010]);
        let limits = [10, 11, 110, 111].map(|duration_ms| clock.find_time_before(duration_ms).0);
        assert_eq!(limits, [9000, 5099, 5000, 999]);
        assert_eq!(clock.get_deletion_time(), Timestamp(1110));
    }

    #[test]
    fn a_replica_that_ran_across_a_gap_closes_it() {
        let mut clock = ExpiryClock::new(Timestamp(1000));
        add_interval(&mut clock, 5000, 5100);
        add_interval(&mut clock, 2000, 5200);
        assert_eq!(clock.gaps, [(Timestamp(1000), Timestamp(2000))]);
        add_interval(&mut clock, 900, 5300);
        assert_eq!(clock, ExpiryClock::new(Timestamp(5300)));
    }

    #[test]
    fn a_stop_that_reduces_the_lead_is_lost_and_a_correction_of_the_clocks_is_not() {
        let mut clock = ExpiryClock::new(Timestamp(1000));
        for (start_ms, end_ms, lead_ms) in [(0, 2000, 9000), (2000, 3000, 5000), (2000, 4000, 0)] {
            clock.add_interval(MeasuredInterval {
                start: Timestamp(start_ms),
                end: Timestamp(end_ms),
                lead_ms,
            });
        }
        assert_eq!((clock.lost_ms, clock.gaps.len()), (4000, 0));
    }

    #[test]
    fn the_limit_on_gaps_makes_nothing_earlier() {
        let mut clock = ExpiryClock::new(Timestamp(1));
        for step in 1..=200 {
            add_interval(&mut clock, 1000 * step, 1000 * step + 1);
        }
        assert_eq!(clock.gaps.len(), MAX_GAP_COUNT);
        assert!(clock.get_time_since(Timestamp(0)) <= Timestamp(201));
    }

    #[test]
    fn a_shard_that_is_ahead_of_the_clocks_expires_no_other_shards_hold_early() {
        let clock = ExpiryClock {
            lead_ms: 4000,
            ..ExpiryClock::new(Timestamp(9000))
        };
        assert_eq!(clock.get_deletion_time(), Timestamp(5000));
    }
}
