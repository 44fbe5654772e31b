//! Estimates a shard's ledger time from the local monotonic clock. The wall clock plays no part.

use std::time::Duration;

use bulwark_types::time::Timestamp;
use tokio::time::Instant;

/// An estimate that is wrong by more than this has missed a suspension of the host or a stop of ledger time.
pub const MAX_ESTIMATE_ERROR: Duration = Duration::from_millis(50);

/// A lower bound on ledger time, so that a deadline derived from it is never too late.
#[derive(Debug, Clone, Copy)]
pub struct LedgerClock {
    ledger_time: Timestamp,
    received_at: Instant,
    /// The shortest round trip of any sample, which bounds the error.
    pub min_round_trip: Duration,
}

impl LedgerClock {
    /// Updates `previous` with a `ledger_time` that was read between `sent_at` and `received_at`.
    ///
    /// An estimate that the sample does not contradict is kept, so a slow response or a pause of
    /// this process does not shorten the next deadlines.
    pub fn update(
        previous: Option<Self>,
        ledger_time: Timestamp,
        sent_at: Instant,
        received_at: Instant,
    ) -> Self {
        let round_trip = received_at - sent_at;
        let mut sample = Self {
            ledger_time,
            received_at,
            min_round_trip: round_trip,
        };
        let Some(previous) = previous else {
            return sample;
        };
        let min_round_trip = previous.min_round_trip.min(round_trip);
        let estimate = previous.get_time_at(received_at);
        let latest_time = ledger_time.add_ms(round_trip.as_millis() as u64);
        if estimate > latest_time.add_ms(MAX_ESTIMATE_ERROR.as_millis() as u64) {
            // Ledger time has stood still, perhaps while the request waited for a leader. Only the sample is a lower bound.
        } else if estimate > latest_time {
            // Rounding, drift or a new leader made the estimate too late. A delayed request would have
            // hidden that, so any delay was the response's.
            let delay = round_trip - min_round_trip;
            sample.ledger_time = ledger_time.add_ms(delay.as_millis() as u64);
        } else if estimate >= ledger_time {
            sample = previous;
        }
        Self {
            min_round_trip,
            ..sample
        }
    }

    /// Makes the estimate at least `ledger_time` at `received_at`.
    pub fn raise_time(&mut self, ledger_time: Timestamp, received_at: Instant) {
        if self.get_time_at(received_at) < ledger_time {
            (self.ledger_time, self.received_at) = (ledger_time, received_at);
        }
    }

    /// Returns the ledger time at `instant`, which can precede the sample.
    pub fn get_time_at(&self, instant: Instant) -> Timestamp {
        let later_ms = (instant - self.received_at).as_millis() as u64;
        let earlier_ms = (self.received_at - instant).as_micros().div_ceil(1000) as u64;
        self.ledger_time.add_ms(later_ms).subtract_ms(earlier_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_response_corrects_a_late_estimate_only_by_its_error() {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let clock = LedgerClock::update(None, Timestamp(50_000), at(0), at(0));
        for error_ms in [1, 40] {
            let ledger_time = Timestamp(52_000 - error_ms);
            let clock = LedgerClock::update(Some(clock), ledger_time, at(2000), at(3000));
            assert_eq!(clock.get_time_at(at(3000)), ledger_time.add_ms(1000));
        }
    }

    /// Ledger time stands still from 2 s to 6 s. Returns the estimate's lead after a read that has waited since `sent_ms`.
    fn measure_lead_after_stop(sent_ms: u64) -> u64 {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let clock = LedgerClock::update(None, Timestamp(50_000), at(0), at(0));
        let clock = LedgerClock::update(Some(clock), Timestamp(52_000), at(sent_ms), at(6000));
        clock.get_time_at(at(6000)).0 - 52_000
    }

    #[test]
    fn read_that_waits_for_the_end_of_a_stop_of_ledger_time_leaves_no_lead() {
        assert_eq!([2100, 5000].map(measure_lead_after_stop), [0, 0]);
    }

    /// See `journal/bugs/restart-with-lead-lengthens-deadlines.md`.
    #[test]
    #[should_panic(
        expected = "restart-with-lead-lengthens-deadlines: the estimate leads by the stop"
    )]
    fn read_that_spans_a_whole_stop_of_ledger_time_leaves_no_lead() {
        let lead_ms = measure_lead_after_stop(2000);
        assert!(
            lead_ms != 4000,
            "restart-with-lead-lengthens-deadlines: the estimate leads by the stop"
        );
        assert_eq!(lead_ms, 0);
    }

    #[test]
    fn estimate_ignores_a_delayed_sample_and_follows_a_contradicting_one() {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let clock = LedgerClock::update(None, Timestamp(50_000), at(98), at(100));
        assert_eq!(clock.get_time_at(at(0)), Timestamp(49_900));
        let clock = LedgerClock::update(Some(clock), Timestamp(50_101), at(200), at(4200));
        assert_eq!(clock.get_time_at(at(4200)), Timestamp(54_100));
        for ledger_time in [Timestamp(54_500), Timestamp(60_000)] {
            let clock = LedgerClock::update(Some(clock), ledger_time, at(5000), at(5002));
            assert_eq!(clock.get_time_at(at(5002)), ledger_time);
        }
    }
}
