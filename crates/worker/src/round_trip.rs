//! The round trip to one peer, measured by timestamps that heartbeats echo.

use std::time::Duration;

/// The median of this many samples ignores one pause of the peer, or two retransmissions.
const SAMPLE_COUNT: usize = 5;
/// A longer sample is a negative one that has wrapped around, or echoes an earlier boot.
const MAX_SAMPLE: Duration = Duration::from_secs(10);

/// A peer is distant if its round trip exceeds twice that to the others by this margin.
const DISTANCE_MARGIN: Duration = Duration::from_millis(40);
/// How long that must last, and the longest interruption that does not restart it.
const MIN_DISTANT_DURATION: Duration = Duration::from_millis(200);
const MAX_DISTANT_GAP: Duration = Duration::from_millis(100);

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
    /// The first and the last time of the current period of long round trips.
    distant_times: Option<(Duration, Duration)>,
}

impl RoundTrip {
    /// Returns the median of the newest samples, or zero before the third.
    pub(crate) fn get_median(&self) -> Duration {
        self.median
    }

    /// Returns whether the peer has for a while been much further away than `typical_round_trip`,
    /// which is zero if unknown. `lateness` is the delay of a heartbeat that has not arrived yet.
    pub(crate) fn check_distance(
        &mut self,
        now: Duration,
        lateness: Duration,
        typical_round_trip: Duration,
    ) -> bool {
        (self.distant_times).take_if(|(_, last_time)| now > *last_time + MAX_DISTANT_GAP);
        if !typical_round_trip.is_zero()
            && self.median.max(lateness) > typical_round_trip * 2 + DISTANCE_MARGIN
        {
            self.distant_times.get_or_insert((now, now)).1 = now;
        }
        (self.distant_times).is_some_and(|(first, last)| last >= first + MIN_DISTANT_DURATION)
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
        self.samples[0] = sample.max(Duration::from_micros(1));
        let mut sorted = self.samples;
        sorted.sort_unstable();
        self.median = sorted[SAMPLE_COUNT / 2];
    }
}
