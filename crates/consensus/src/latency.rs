//! The measured round trips and losses to the peers, which set the timeouts and show which replica is slow.
//! No sample includes a wait for a disk. See `journal/consensus-slow-leader.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::recent_peak::RecentPeak;
use crate::{Config, ReplicaIndex, SegmentCounts};

/// The window of the minimum round trip, and so the lifetime of a sample.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// The window of a replica's [`Health`]. It spans two rounds of probes.
const HEALTH_WINDOW: Duration = Duration::from_millis(1200);
/// The window of the leader's latency. One stall, however long, makes it slow for only this long.
pub(crate) const LATENCY_WINDOW: Duration = Duration::from_millis(400);
/// The longest round trip that timeouts follow.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A replica is never slow for exceeding its peers' latency by less than this.
const MIN_LATENCY_MARGIN: Duration = Duration::from_millis(15);
/// The weight of a replica's queueing delay in its `latency_limit`. Where all latencies vary, as on
/// a saturated host, a difference between two replicas means little.
const QUEUEING_WEIGHT: u32 = 3;
/// A replica is never slow for losing fewer segments than this, per thousand or in all.
const MIN_LOSS_LIMIT_PERMILLE: u64 = 25;
const MIN_LOST_COUNT: u64 = 3;
/// A replica is slow for losing this many times the share that its peers lose.
const LOSS_FACTOR: u64 = 3;
/// How long a replica counts as slow after it has handed leadership over for that reason. It may
/// seem healthy without a leader's load.
const DEMOTION_DURATION: Duration = Duration::from_secs(60);

/// What a replica tells its peers about its latency to a majority.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Health {
    /// The latency above which another replica is slow in comparison with this one.
    latency_limit: Option<Duration>,
    /// The same for the lost segments per thousand.
    loss_limit_permille: u64,
    /// It should lead only if no other replica can.
    is_slow: bool,
    /// Its latency as a leader, during its demotion.
    demotion_latency: Option<Duration>,
    /// Its last round trip, and the duration of its log writes.
    round_trip: Option<Duration>,
    write_duration: Duration,
}

struct Sample {
    received_at: Instant,
    round_trip: Duration,
    segments: SegmentCounts,
}

pub(crate) struct Latencies {
    /// The number of peers that a majority needs.
    needed_count: usize,
    /// Each peer's samples, oldest first.
    samples: BTreeMap<ReplicaIndex, VecDeque<Sample>>,
    /// The followers whose next entry or heartbeat is a sample, and how late that was requested.
    pub due_samples: BTreeMap<ReplicaIndex, Duration>,
    round_trip: Duration,
    /// By how much a leader's latency exceeds `round_trip`, as of its last check. Zero for a follower.
    pub queueing_delay: Duration,
    /// How late this replica's own timers are.
    pub timer_lateness: RecentPeak<{ SAMPLE_LIFETIME.as_secs() }>,
    peer_health: BTreeMap<ReplicaIndex, (Instant, Health)>,
    demotion: Option<(Instant, Duration)>,
}

fn compute_mean(values: &[Duration]) -> Option<Duration> {
    (values.iter().sum::<Duration>()).checked_div(values.len() as u32)
}

fn compute_median(values: &[Duration]) -> Option<Duration> {
    let mut values = values.to_vec();
    values.sort();
    values.get(values.len().checked_sub(1)? / 2).copied()
}

fn compute_minimum(values: &[Duration]) -> Option<Duration> {
    values.iter().copied().min()
}

fn compute_loss_permille(segments: SegmentCounts) -> u64 {
    segments.lost_count * 1000 / segments.sent_count.max(1)
}

impl Latencies {
    pub fn new(config: &Config) -> Self {
        Self {
            needed_count: config.get_majority() - 1,
            samples: BTreeMap::new(),
            due_samples: BTreeMap::new(),
            round_trip: Duration::ZERO,
            queueing_delay: Duration::ZERO,
            timer_lateness: RecentPeak::default(),
            peer_health: BTreeMap::new(),
            demotion: None,
        }
    }

    pub fn record_health(&mut self, index: ReplicaIndex, health: Health) {
        self.peer_health.insert(index, (Instant::now(), health));
    }

    pub fn record_sample(
        &mut self,
        index: ReplicaIndex,
        round_trip: Duration,
        segments: SegmentCounts,
    ) {
        let received_at = Instant::now();
        let samples = self.samples.entry(index).or_default();
        samples.retain(|sample| received_at - sample.received_at <= SAMPLE_LIFETIME);
        samples.push_back(Sample {
            received_at,
            round_trip,
            segments,
        });
        if let Some(minimum) = self.summarize_samples(SAMPLE_LIFETIME, compute_minimum) {
            self.round_trip = minimum.min(MAX_ROUND_TRIP);
        }
    }

    pub fn record_demotion(&mut self, latency: Duration) {
        self.demotion = Some((Instant::now(), latency));
    }

    /// Returns the last known round trip to the nearest majority, without queueing.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Sets `queueing_delay` from the samples of the last `window`.
    pub fn update_queueing_delay(&mut self, window: Duration) {
        let latency = self.measure_latency(window).unwrap_or_default();
        self.queueing_delay = latency.min(MAX_ROUND_TRIP).saturating_sub(self.round_trip);
    }

    /// Returns the median round trip to the nearest majority during the last `window`. A lost packet
    /// delays those behind it, so a mean would make a busy leader seem slower than idle followers.
    pub fn measure_latency(&self, window: Duration) -> Option<Duration> {
        self.summarize_samples(window, compute_median)
    }

    /// Returns whether this replica's latency during the last `window`, or its loss during the last
    /// `HEALTH_WINDOW`, exceeds the limits of a majority.
    pub fn exceeds_peer_limits(&self, window: Duration) -> bool {
        let limits = self
            .list_health()
            .filter_map(|(_, peer)| peer.latency_limit);
        let (latency, limit) = (
            self.measure_latency(window),
            self.select_majority_value(limits),
        );
        tracing::trace!(?latency, ?limit, "compared the latency with the peers");
        self.exceeds_loss_limit(HEALTH_WINDOW) || limit.is_some_and(|limit| latency > Some(limit))
    }

    /// Returns whether the loss exceeds the limits of a majority since any sample of the last
    /// `HEALTH_WINDOW`. The whole window would dilute a loss that has just begun.
    pub fn has_recent_loss(&self) -> bool {
        (self.samples.values().flatten())
            .map(|sample| sample.received_at.elapsed())
            .any(|window| window <= HEALTH_WINDOW && self.exceeds_loss_limit(window))
    }

    fn exceeds_loss_limit(&self, window: Duration) -> bool {
        let limits = self.list_health().map(|(_, peer)| peer.loss_limit_permille);
        let (segments, limit) = (
            self.count_segments(window),
            self.select_majority_value(limits),
        );
        tracing::trace!(?segments, limit, "compared the loss with the peers");
        segments.lost_count >= MIN_LOST_COUNT
            && limit.is_some_and(|limit| compute_loss_permille(segments) > limit)
    }

    /// Returns the highest latency with which a peer has recently handed leadership over.
    pub fn find_demotion_latency(&self) -> Option<Duration> {
        (self
            .list_health()
            .filter_map(|(_, peer)| peer.demotion_latency))
        .max()
    }

    pub fn has_answered(&self, index: ReplicaIndex, window: Duration) -> bool {
        (self.samples.get(&index).and_then(VecDeque::back))
            .is_some_and(|sample| sample.received_at.elapsed() <= window)
    }

    pub fn is_peer_healthy(&self, index: ReplicaIndex) -> bool {
        (self.list_health()).any(|(peer_index, peer)| peer_index == index && !peer.is_slow)
    }

    /// Returns whether the last report of peer `index`, however old, called it slow.
    pub fn is_peer_slow(&self, index: ReplicaIndex) -> bool {
        (self.peer_health.get(&index)).is_some_and(|(_, peer)| peer.is_slow)
    }

    pub fn is_slow(&self) -> bool {
        self.build_health(Duration::ZERO).is_slow
    }

    /// Returns the round trip and the duration of a log write that a leader's load does not lengthen. Its own samples
    /// can wait on its link and its followers' are older, so the shorter one counts.
    pub fn measure_path_delays(&self) -> [Duration; 2] {
        let list_health = || self.list_health().map(|(_, peer)| peer);
        let round_trip =
            self.select_majority_value(list_health().filter_map(|peer| peer.round_trip));
        let write_duration =
            self.select_majority_value(list_health().map(|peer| peer.write_duration));
        let own_round_trip =
            (self.summarize_samples(LATENCY_WINDOW, compute_minimum)).unwrap_or(MAX_ROUND_TRIP);
        [
            round_trip.unwrap_or_default().min(own_round_trip),
            write_duration.unwrap_or_default().min(MAX_ROUND_TRIP),
        ]
    }

    pub fn build_health(&self, write_duration: Duration) -> Health {
        let latency = self.summarize_samples(HEALTH_WINDOW, compute_mean);
        let demotion_latency = (self.demotion)
            .filter(|(time, _)| time.elapsed() < DEMOTION_DURATION)
            .map(|(_, latency)| latency);
        // A follower sends so few segments that `HEALTH_WINDOW` alone often misses a steady loss.
        let measure_loss = |window| compute_loss_permille(self.count_segments(window));
        let loss_permille = measure_loss(HEALTH_WINDOW).max(measure_loss(SAMPLE_LIFETIME));
        Health {
            latency_limit: latency.map(|mean| {
                let queueing_delay =
                    (mean.saturating_sub(self.round_trip)).max(self.timer_lateness.get_peak());
                mean + queueing_delay * QUEUEING_WEIGHT + MIN_LATENCY_MARGIN.max(mean / 2)
            }),
            loss_limit_permille: MIN_LOSS_LIMIT_PERMILLE.max(loss_permille * LOSS_FACTOR),
            is_slow: self.exceeds_peer_limits(HEALTH_WINDOW) || demotion_latency.is_some(),
            demotion_latency,
            round_trip: self.summarize_samples(HEALTH_WINDOW, |values| values.last().copied()),
            write_duration,
        }
    }

    fn list_health(&self) -> impl Iterator<Item = (ReplicaIndex, Health)> {
        (self.peer_health.iter())
            .filter(|(_, (time, _))| time.elapsed() <= HEALTH_WINDOW)
            .map(|(index, (_, health))| (*index, *health))
    }

    /// Returns the segments of the last `window`, without those to the peer with the highest
    /// loss, which may be that peer's fault.
    fn count_segments(&self, window: Duration) -> SegmentCounts {
        let now = Instant::now();
        let mut links: Vec<_> = (self.samples.values())
            .filter_map(|samples| {
                let first = samples
                    .iter()
                    .find(|sample| now - sample.received_at <= window);
                let (first, last) = (first?.segments, samples.back()?.segments);
                Some(SegmentCounts {
                    sent_count: last.sent_count.checked_sub(first.sent_count)?,
                    lost_count: last.lost_count.checked_sub(first.lost_count)?,
                })
            })
            .collect();
        links.sort_by_key(|segments| compute_loss_permille(*segments));
        links.pop();
        SegmentCounts {
            sent_count: links.iter().map(|segments| segments.sent_count).sum(),
            lost_count: links.iter().map(|segments| segments.lost_count).sum(),
        }
    }

    /// Applies `summarize` to each peer's round trips of the last `window`, and returns the result
    /// for the slowest peer of the nearest majority.
    fn summarize_samples(
        &self,
        window: Duration,
        summarize: fn(&[Duration]) -> Option<Duration>,
    ) -> Option<Duration> {
        let now = Instant::now();
        self.select_majority_value(self.samples.values().filter_map(|samples| {
            let recent = (samples.iter()).filter(|sample| now - sample.received_at <= window);
            summarize(&recent.map(|sample| sample.round_trip).collect::<Vec<_>>())
        }))
    }

    fn select_majority_value<T: Copy + Ord>(&self, values: impl Iterator<Item = T>) -> Option<T> {
        let mut values: Vec<_> = values.collect();
        values.sort();
        values.get(self.needed_count.checked_sub(1)?).copied()
    }
}
