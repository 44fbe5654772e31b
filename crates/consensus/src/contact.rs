//! When this replica last heard from its peers. It tells a slow host from a failed leader, and a
//! leader that cannot receive from one that is merely late. See `journal/consensus-failover.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use crate::recent_peak::RecentPeak;
use crate::types::Vote;
use crate::{Config, ReplicaIndex};

/// How long a late request of the leader counts.
const LATE_REQUEST_LIFETIME: Duration = Duration::from_secs(10);
/// This many late requests add one `election_timeout` to a follower's timeout.
const LATE_REQUESTS_PER_STEP: usize = 3;
const MAX_STEP_COUNT: usize = 3;
/// A follower's timeout is at least this multiple of a recent request's lateness, and of its leader's queueing delay.
const LATENESS_FACTOR: u32 = 4;
/// A follower observes requests for this long before it relies on their regularity.
const OBSERVATION_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Contacts {
    /// For each peer, the time of the first call since its last response.
    unanswered_since: BTreeMap<ReplicaIndex, Instant>,
    /// A bit for each peer that could vote when it last answered a probe.
    voter_mask: u8,
    /// When this leader was last known to be running.
    running_at: Option<Instant>,
    /// Since when this leader has been running without a lease.
    lease_lost_at: Option<Instant>,
    /// The arrival time of this boot's first replication request.
    first_request_at: Option<Instant>,
    /// The sender and the arrival time of the last replication request.
    last_request: Option<(Vote, Instant)>,
    /// The time from that sender's first request to its last.
    leader_age: Duration,
    /// The arrival times of the newest requests that followed half an `election_timeout` of silence.
    late_requests: VecDeque<Instant>,
    lateness: RecentPeak<{ LATE_REQUEST_LIFETIME.as_secs() }>,
    /// The queueing delay that the last replication request reported for its sender.
    leader_queueing_delay: Duration,
}

impl Contacts {
    pub fn record_call(&mut self, index: ReplicaIndex) {
        (self.unanswered_since.entry(index)).or_insert_with(Instant::now);
    }

    pub fn record_response(&mut self, index: ReplicaIndex) {
        self.unanswered_since.remove(&index);
    }

    /// Records whether peer `index` has its floor, without which it refuses to vote.
    pub fn record_voter(&mut self, index: ReplicaIndex, has_floor: bool) {
        self.voter_mask = self.voter_mask & !(1 << index) | u8::from(has_floor) << index;
    }

    pub fn get_voter_mask(&self) -> u8 {
        self.voter_mask
    }

    /// A leader calls this more often than every half `election_timeout`. A longer gap is a stall of
    /// its own, during which it could read no response.
    pub fn record_tick(&mut self, config: &Config, has_lease: bool) {
        if self.has_stalled(config) {
            self.unanswered_since.clear();
            self.lease_lost_at = None;
        }
        self.lease_lost_at = (!has_lease).then(|| self.lease_lost_at.unwrap_or_else(Instant::now));
        self.running_at = Some(Instant::now());
    }

    fn has_stalled(&self, config: &Config) -> bool {
        (self.running_at).is_none_or(|time| time.elapsed() > config.election_timeout / 2)
    }

    /// Returns whether this leader must let its followers' leases expire: if no majority has answered
    /// anything for half an `election_timeout` plus `round_trip`, and in every second stall timeout
    /// without a lease.
    pub fn must_suspend_replication(&self, config: &Config, round_trip: Duration) -> bool {
        let silent_count = (self.unanswered_since.values())
            .filter(|since| since.elapsed() > config.election_timeout / 2 + round_trip)
            .count();
        let has_majority =
            usize::from(config.replica_count) - silent_count >= config.get_majority();
        let period_count = self.lease_lost_at.map_or(0, |time| {
            time.elapsed().as_millis() / config.get_stall_timeout().as_millis()
        });
        (!has_majority || period_count % 2 == 1) && !self.has_stalled(config)
    }

    /// Records a replication request of the leader with `vote` and `queueing_delay`.
    pub fn record_request(&mut self, config: &Config, vote: Vote, queueing_delay: Duration) {
        let now = Instant::now();
        self.leader_queueing_delay = queueing_delay;
        self.first_request_at.get_or_insert(now);
        let previous = self.last_request.replace((vote, now));
        let Some((_, previous_time)) = previous.filter(|(previous, _)| *previous == vote) else {
            self.leader_age = Duration::ZERO;
            return;
        };
        let gap = now - previous_time;
        self.leader_age += gap;
        self.record_lateness(gap.saturating_sub(config.get_heartbeat_interval()));
        if gap > config.election_timeout / 2 {
            self.late_requests.push_front(now);
            (self.late_requests).truncate(LATE_REQUESTS_PER_STEP * MAX_STEP_COUNT);
        }
    }

    pub fn get_leader_age(&self) -> Duration {
        self.leader_age
    }

    /// Records that a request of the leader, or a timer of this replica, came `lateness` after its time.
    pub fn record_lateness(&mut self, lateness: Duration) {
        self.lateness.record_value(lateness);
    }

    /// Returns how long a follower waits for a silent leader.
    pub fn compute_timeout(&self, config: &Config, base_timeout: Duration) -> Duration {
        let timeout = self.extend_timeout(config, base_timeout);
        match self.compute_timeout_factor() {
            1 => timeout,
            factor => timeout.max(config.election_timeout * factor),
        }
    }

    /// Returns how long a follower refuses pre-votes after a request. It is below the timeout,
    /// since the candidate may have had its last request earlier.
    pub fn compute_lease(&self, config: &Config, base_timeout: Duration) -> Duration {
        self.extend_timeout(config, base_timeout) - config.get_heartbeat_interval()
    }

    fn extend_timeout(&self, config: &Config, base_timeout: Duration) -> Duration {
        // The next request waits in the same queue.
        let queue_timeout = self.leader_queueing_delay * LATENESS_FACTOR;
        let base_timeout = base_timeout.max(queue_timeout.min(config.get_stall_timeout()));
        if (self.first_request_at).is_none_or(|time| time.elapsed() < OBSERVATION_DURATION) {
            return base_timeout.max(config.election_timeout);
        }
        let lateness = self.lateness.get_peak();
        base_timeout.max(config.election_timeout.min(lateness * LATENESS_FACTOR))
    }

    /// Returns the multiple of `election_timeout` that a follower waits for a silent leader. It is
    /// above 1 only while leaders are often late and then turn out to be alive.
    fn compute_timeout_factor(&self) -> u32 {
        let late_count = (self.late_requests.iter())
            .filter(|time| time.elapsed() < LATE_REQUEST_LIFETIME)
            .count();
        1 + (late_count / LATE_REQUESTS_PER_STEP) as u32
    }
}
