//! The round trip to one peer, measured by timestamps that heartbeats echo.

use std::time::Duration;

/// The median of this many samples ignores one pause of the peer, or two retransmissions.
const SAMPLE_COUNT: usize = 5;
/// A longer sample is a negative one that has wrapped around, or echoes an earlier boot.
const MAX_SAMPLE: Duration = Duration::from_secs(10);

/// Returns `time` in microseconds, modulo 2^32.
pub(crate) fn encode_timestamp(time: Duration) -> u32 {
    time.as_micros() as u32
}

#[derive(Default)]
pub(crate) struct RoundTrip {
    /// The peer's newest timestamp less this member's time of its arrival.
    clock_offset_us: Option<u32>,
    /// The newest sample first.
    samples: [Duration; SAMPLE_COUNT],
    median: Duration,
}

impl RoundTrip {
    /// Returns the median of the newest samples, or zero before the third.
    pub(crate) fn get_median(&self) -> Duration {
        self.median
    }

    /// Returns the peer's newest timestamp plus the time since its arrival.
    pub(crate) fn build_echo(&self, now: Duration) -> Option<u32> {
        Some(encode_timestamp(now).wrapping_add(self.clock_offset_us?))
    }

    pub(crate) fn record_heartbeat(&mut self, now: Duration, time_us: u32, echo_us: Option<u32>) {
        let now_us = encode_timestamp(now);
        self.clock_offset_us = Some(time_us.wrapping_sub(now_us));
        let sample = echo_us.map(|echo| Duration::from_micros(now_us.wrapping_sub(echo).into()));
        let Some(sample) = sample.filter(|&sample| sample <= MAX_SAMPLE) else {
            return;
        };
        self.samples.rotate_right(1);
        self.samples[0] = sample;
        let mut sorted = self.samples;
        sorted.sort_unstable();
        self.median = sorted[SAMPLE_COUNT / 2];
    }
}
