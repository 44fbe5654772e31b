//! Measures how long this bank takes to contribute, which its heartbeats report to the ledger.

use std::{collections::BTreeMap, time::Duration};

use bulwark_protocol::outage::MIN_OUTAGE_DELAY_MS;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a finished request is evidence of the delay.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
const MIN_OUTAGE_DELAY: Duration = Duration::from_millis(MIN_OUTAGE_DELAY_MS as u64);

struct Sample {
    finished_at: Instant,
    duration: Duration,
}

#[derive(Default)]
struct State {
    started_count: u64,
    /// The start of each open request that is newer than the request of `sample`, by its number.
    open_requests: BTreeMap<u64, Instant>,
    /// Of the newest request that has finished.
    sample: Option<Sample>,
}

/// A request that finishes supersedes all earlier ones, so one slow lookup among fast ones is no outage.
#[derive(Default)]
pub struct DelayMeter(Mutex<State>);

/// An open request. Dropping it leaves no sample.
pub struct Measurement<'a> {
    meter: &'a DelayMeter,
    number: u64,
}

impl DelayMeter {
    pub fn start_measurement(&self, now: Instant) -> Measurement<'_> {
        let mut state = self.0.lock();
        state.started_count += 1;
        let number = state.started_count;
        state.open_requests.insert(number, now);
        Measurement {
            meter: self,
            number,
        }
    }

    pub fn get_delay_ms(&self, now: Instant) -> u32 {
        let state = self.0.lock();
        let sampled = (state.sample.as_ref())
            .filter(|sample| now < sample.finished_at + SAMPLE_LIFETIME)
            .map(|sample| sample.duration);
        let open = (state.open_requests.values().next()).map(|&started_at| now - started_at);
        (sampled.max(open).unwrap_or_default().as_millis().try_into()).unwrap_or(u32::MAX)
    }
}

impl Measurement<'_> {
    /// A slow failure counts as an infinite delay, so that no later check waits for one. A fast
    /// failure delays no check, and its outage statement covers only its own job.
    pub fn finish(self, has_failed: bool, now: Instant) {
        let mut state = self.meter.0.lock();
        let Some(&started_at) = state.open_requests.get(&self.number) else {
            return;
        };
        while (state.open_requests.pop_first()).is_some_and(|(number, _)| number < self.number) {}
        let duration = match now - started_at {
            duration if has_failed && duration >= MIN_OUTAGE_DELAY => Duration::MAX,
            duration => duration,
        };
        state.sample = Some(Sample {
            finished_at: now,
            duration,
        });
    }
}

impl Drop for Measurement<'_> {
    fn drop(&mut self) {
        self.meter.0.lock().open_requests.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_follows_the_newest_finished_request_and_the_later_open_ones() {
        let (meter, start) = (DelayMeter::default(), Instant::now());
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let [first, second, third] = [0, 100, 200].map(|time| meter.start_measurement(at(time)));
        assert_eq!(meter.get_delay_ms(at(2400)), 2400);
        first.finish(false, at(2500));
        assert_eq!(meter.get_delay_ms(at(2500)), 2500);
        assert_eq!(meter.get_delay_ms(at(2700)), 2600);
        meter.start_measurement(at(2700)).finish(true, at(2703));
        second.finish(false, at(2800));
        assert_eq!(meter.get_delay_ms(at(2900)), 3);
        drop(third);
        meter.start_measurement(at(3000)).finish(true, at(4000));
        assert_eq!(meter.get_delay_ms(at(4000)), u32::MAX);
        drop(meter.start_measurement(at(4000)));
        assert_eq!(meter.get_delay_ms(at(4000) + SAMPLE_LIFETIME), 0);
    }
}
