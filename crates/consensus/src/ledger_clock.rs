//! Ledger time: the local monotonic clock, plus an offset on which a majority's wall clocks agree.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Config, ReplicaIndex};

/// The age at which a sample of a silent replica stops counting.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);

struct Sample {
    taken_at: Instant,
    /// What the replica's wall clock showed at `LedgerClock::origin`.
    offset: Duration,
}

pub(crate) struct LedgerClock {
    origin: Instant,
    skew_bound: Duration,
    majority: usize,
    samples: BTreeMap<ReplicaIndex, Sample>,
    offset: Option<Duration>,
    /// The highest time returned or applied.
    latest_ms: u64,
}

impl LedgerClock {
    pub fn new(config: &Config, origin: Instant) -> Self {
        Self {
            origin,
            skew_bound: config.clock_skew_bound,
            majority: config.get_majority(),
            samples: BTreeMap::new(),
            offset: None,
            latest_ms: 0,
        }
    }

    /// Records that the clock of `replica_index` showed `wall_time` between `sent_at` and
    /// `received_at`. The error is half that interval, so a slow exchange is ignored.
    pub fn add_sample(
        &mut self,
        replica_index: ReplicaIndex,
        wall_time: Duration,
        sent_at: Instant,
        received_at: Instant,
    ) {
        let round_trip = received_at - sent_at;
        if round_trip <= self.skew_bound {
            let offset = wall_time.saturating_sub(sent_at + round_trip / 2 - self.origin);
            self.samples.insert(
                replica_index,
                Sample {
                    taken_at: received_at,
                    offset,
                },
            );
        }
    }

    /// Adopts the median of the majority of clocks that are closest together, if they are within
    /// the skew bound. Otherwise the previous offset stays, and the result is `false`.
    pub fn update_offset(&mut self, now: Instant) -> bool {
        self.samples
            .retain(|_, sample| now - sample.taken_at <= SAMPLE_LIFETIME);
        let mut offsets: Vec<_> = self.samples.values().map(|sample| sample.offset).collect();
        offsets.sort();
        let measure_spread = |window: &&[Duration]| window[window.len() - 1] - window[0];
        let agreed = offsets
            .windows(self.majority)
            .min_by_key(measure_spread)
            .filter(|window| measure_spread(window) <= self.skew_bound)
            .map(|window| window[window.len() / 2]);
        self.offset = agreed.or(self.offset);
        agreed.is_some()
    }

    /// Keeps later readings at or above the time of an applied entry.
    pub fn observe_time(&mut self, time_ms: u64) {
        self.latest_ms = self.latest_ms.max(time_ms);
    }

    pub fn read_time_ms(&mut self, now: Instant) -> Option<u64> {
        let estimate = self.offset?.saturating_add(now - self.origin);
        self.observe_time(estimate.as_millis() as u64);
        Some(self.latest_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_000_000;

    fn sample_clocks(clock: &mut LedgerClock, now: Instant, errors_ms: &[i64]) -> Option<i64> {
        let true_ms = TRUE_MS as i64 + (now - clock.origin).as_millis() as i64;
        for (index, error_ms) in errors_ms.iter().enumerate() {
            let wall_time = Duration::from_millis((true_ms + error_ms) as u64);
            clock.add_sample(index as u8, wall_time, now, now);
        }
        clock.update_offset(now);
        clock
            .read_time_ms(now)
            .map(|time_ms| time_ms as i64 - true_ms)
    }

    fn create_clock() -> (LedgerClock, Instant) {
        let now = Instant::now();
        (LedgerClock::new(&Config::new(0, 5), now), now)
    }

    #[test]
    fn two_wrong_clocks_do_not_move_ledger_time() {
        for errors_ms in [
            [9000, 9000, -3, 0, 4],
            [-9000, -9000, -3, 0, 4],
            [9000, -9000, -3, 0, 4],
        ] {
            let (mut clock, now) = create_clock();
            assert_eq!(sample_clocks(&mut clock, now, &errors_ms), Some(0));
        }
    }

    #[test]
    fn no_time_exists_until_a_majority_agrees() {
        let (mut clock, now) = create_clock();
        assert_eq!(sample_clocks(&mut clock, now, &[9000, 9000, 0, 0]), None);
    }

    #[test]
    fn the_offset_survives_disagreement() {
        let (mut clock, now) = create_clock();
        sample_clocks(&mut clock, now, &[0, 0, 0]);
        let later = now + Duration::from_secs(60);
        assert_eq!(sample_clocks(&mut clock, later, &[9000, 9000, 0]), Some(0));
    }

    #[test]
    fn time_does_not_decrease_when_all_clocks_step_back() {
        let (mut clock, now) = create_clock();
        sample_clocks(&mut clock, now, &[0; 5]);
        assert_eq!(sample_clocks(&mut clock, now, &[-9000; 5]), Some(0));
    }

    #[test]
    fn a_slow_exchange_gives_no_sample() {
        let (mut clock, now) = create_clock();
        let later = now + Duration::from_millis(101);
        for index in 0..5 {
            clock.add_sample(index, Duration::from_millis(TRUE_MS), now, later);
        }
        assert!(!clock.update_offset(later));
    }
}
