//! The link to one peer: its round trip, from timestamps that heartbeats echo, and its packet loss.

use std::time::Duration;

/// The median of this many samples ignores one pause of the peer, or two retransmissions.
const SAMPLE_COUNT: usize = 5;
/// A longer sample is a negative one that has wrapped around, or echoes an earlier boot.
const MAX_SAMPLE: Duration = Duration::from_secs(10);

/// A link is impaired if its round trip, or its loss, exceeds twice the typical one by this margin.
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(40);
const LOSS_MARGIN_PERMILLE: u32 = 25;
/// How long that must last, and the longest interruption that does not restart it.
const MIN_IMPAIRED_DURATION: Duration = Duration::from_millis(200);
const MAX_IMPAIRED_GAP: Duration = Duration::from_millis(100);
/// From this typical loss on, retransmissions delay heartbeats on every link.
pub(crate) const LOSSY_NETWORK_PERMILLE: u16 = 4;
/// There the round trip's margin grows by Linux's minimum retransmission timeout,
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// and an impairment must outlast two successive timeouts, of which the second is doubled.
const MIN_LOSSY_IMPAIRED_DURATION: Duration = Duration::from_millis(800);
/// The time constant of the loss.
const LOSS_SECONDS: f64 = 0.7;
/// Fewer recent segments count as this many, so that a few losses on an idle link are no rate.
const MIN_SEGMENT_COUNT: f64 = 500.0;

/// A round trip and a loss.
#[derive(Clone, Copy)]
pub(crate) struct LinkFigures {
    pub(crate) round_trip: Duration,
    pub(crate) loss_permille: u16,
}

/// Returns `time` in microseconds, modulo 2^32.
pub(crate) fn encode_timestamp(time: Duration) -> u32 {
    time.as_micros() as u32
}

#[derive(Default)]
pub(crate) struct LinkQuality {
    /// The peer's newest timestamp less this member's time of its arrival.
    clock_offset_us: Option<u32>,
    /// The newest sample first.
    samples: [Duration; SAMPLE_COUNT],
    median: Duration,
    /// The previous reading of the transport: its time, and the sent and the lost segments.
    segment_reading: (Duration, [u64; 2]),
    /// The sent and the lost segments, with exponential decay.
    recent_segment_counts: [f64; 2],
    /// The first and the last time of the current impairment.
    impaired_times: Option<(Duration, Duration)>,
}

impl LinkQuality {
    /// Returns the median of the newest samples, or zero before the third.
    pub(crate) fn get_round_trip(&self) -> Duration {
        self.median
    }

    /// Returns the median, or the newest sample if that is longer. Links with few heartbeats then
    /// show a delay of the whole network before it makes the coordinator's link look impaired.
    pub(crate) fn get_rising_round_trip(&self) -> Duration {
        self.median.max(self.samples[0])
    }

    /// Returns the recent loss of what this member sends.
    pub(crate) fn get_loss_permille(&self) -> u16 {
        let [sent_count, lost_count] = self.recent_segment_counts;
        (1000.0 * lost_count / sent_count.max(MIN_SEGMENT_COUNT)) as u16
    }

    /// Takes the totals of the sent and of the lost segments.
    pub(crate) fn record_segment_counts(&mut self, now: Duration, counts: [u64; 2]) {
        let (time, old_counts) = std::mem::replace(&mut self.segment_reading, (now, counts));
        let decay = (-(now - time).as_secs_f64() / LOSS_SECONDS).exp();
        for (index, sum) in self.recent_segment_counts.iter_mut().enumerate() {
            *sum = *sum * decay + counts[index].saturating_sub(old_counts[index]) as f64;
        }
    }

    /// Returns whether the link has for a while been much worse than the `typical` one, whose round
    /// trip is zero if unknown. `inbound` has lower bounds from what the peer sends.
    pub(crate) fn check_impairment(
        &mut self,
        now: Duration,
        inbound: LinkFigures,
        typical: LinkFigures,
    ) -> bool {
        (self.impaired_times).take_if(|(_, last_time)| now > *last_time + MAX_IMPAIRED_GAP);
        let (margin, min_duration) = match typical.loss_permille >= LOSSY_NETWORK_PERMILLE {
            true => (
                ROUND_TRIP_MARGIN + RETRANSMISSION_TIMEOUT,
                MIN_LOSSY_IMPAIRED_DURATION,
            ),
            false => (ROUND_TRIP_MARGIN, MIN_IMPAIRED_DURATION),
        };
        let is_distant = self.median.max(inbound.round_trip) > typical.round_trip * 2 + margin;
        let is_lossy = u32::from(self.get_loss_permille().max(inbound.loss_permille))
            > u32::from(typical.loss_permille) * 2 + LOSS_MARGIN_PERMILLE;
        if !typical.round_trip.is_zero() && (is_distant || is_lossy) {
            self.impaired_times.get_or_insert((now, now)).1 = now;
        }
        (self.impaired_times).is_some_and(|(first, last)| last >= first + min_duration)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when a link whose inbound figures are `round_trip_ms` and `loss_permille` is first
    /// impaired, among 20 ms links that lose `typical_loss_permille`. It gives up after 5 s.
    fn find_impairment_ms(
        typical_loss_permille: u16,
        round_trip_ms: u64,
        loss_permille: u16,
    ) -> Option<u64> {
        let typical = LinkFigures {
            round_trip: Duration::from_millis(20),
            loss_permille: typical_loss_permille,
        };
        let inbound = LinkFigures {
            round_trip: Duration::from_millis(round_trip_ms),
            loss_permille,
        };
        let mut link = LinkQuality::default();
        (0..5000)
            .step_by(50)
            .find(|&now_ms| link.check_impairment(Duration::from_millis(now_ms), inbound, typical))
    }

    #[test]
    fn delay_of_one_retransmission_timeout_is_an_impairment_only_without_uniform_loss() {
        assert_eq!(find_impairment_ms(1, 120, 1), Some(200));
        assert_eq!(find_impairment_ms(10, 240, 10), None);
        assert_eq!(find_impairment_ms(10, 400, 10), Some(800));
    }

    #[test]
    fn loss_of_five_percent_is_an_impairment_also_under_uniform_loss() {
        assert_eq!(find_impairment_ms(0, 20, 50), Some(200));
        assert_eq!(find_impairment_ms(10, 20, 60), Some(800));
    }
}
