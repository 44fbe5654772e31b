//! Heartbeats, and the suspicion of silent members.

use std::{cmp::Reverse, time::Duration};

use bulwark_types::{GROUP_QUORUM, GROUP_SIZE, ids::EpochId, job::BlockRange};

use crate::{
    MemberSet, Message,
    context::Context,
    incarnations::Incarnations,
    link::{Link, encode_timestamp},
    message::{Heartbeat, Holding, Measurements, MemberState, Retention},
};

/// A peer is suspected no sooner than this many of its announced intervals.
const MISSED_HEARTBEAT_COUNT: u32 = 3;
/// The most that false suspicions and stalls add to the timeout. A takeover must still fit into a lease.
const MAX_EXTRA_TIMEOUT: Duration = Duration::from_millis(300);
/// What a false suspicion adds.
const EXTRA_TIMEOUT_STEP: Duration = Duration::from_millis(100);
/// The addition is at least this many times the longest recent stall of this process.
const STALL_FACTOR: u32 = 4;
const EXTRA_TIMEOUT_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Peer {
    /// The newest heartbeat. It stays while the peer is suspected.
    heartbeat: Heartbeat,
    heartbeat_time: Duration,
    /// When the newest message of any kind arrived.
    heard_time: Duration,
    /// Whether a heartbeat has arrived since the last suspicion.
    is_heard: bool,
    /// When this incarnation was last suspected.
    suspicion_time: Option<Duration>,
    next_send_time: Duration,
    link: Link,
    incarnations: Incarnations,
}

/// This member's view of the other members.
#[derive(Default)]
pub(crate) struct Liveness {
    peers: [Peer; GROUP_SIZE],
    heard_members: MemberSet,
    live_members: MemberSet,
    extra_timeout: Duration,
    extra_timeout_end: Duration,
    sent_state: MemberState,
    sequence: u64,
}

impl Liveness {
    /// Returns the members that this one hears, and itself.
    pub(crate) fn get_heard_members(&self) -> MemberSet {
        self.heard_members
    }

    /// Returns the members that this one hears and that hear it, and itself.
    pub(crate) fn get_live_members(&self) -> MemberSet {
        self.live_members
    }

    /// Returns the time for which `member` has been silent beyond its heartbeat interval.
    pub(crate) fn get_overdue_time(&self, context: &Context, member: u8) -> Duration {
        let peer = &self.peers[usize::from(member)];
        let interval = Duration::from_millis(peer.heartbeat.interval_ms.into());
        match member == context.id.member {
            true => Duration::ZERO,
            false => context.get_now().saturating_sub(peer.heard_time + interval),
        }
    }

    /// Returns the index after the last block of `epoch` that `member` has confirmed.
    pub(crate) fn get_held_end(&self, member: u8, epoch: EpochId) -> u64 {
        let stock = &self.get_heartbeat(member).stock;
        (stock.iter().find(|entry| entry.range.epoch == epoch)).map_or(0, |entry| entry.range.end)
    }

    /// Returns whether `finders`, which have found an error in a row's inputs, leave fewer than three live
    /// members that have confirmed its `blocks`. Coordinator and signers decide a rejection by this one rule.
    pub(crate) fn is_rejection_due(&self, finders: MemberSet, blocks: BlockRange) -> bool {
        let holds_blocks = |member| self.get_held_end(member, blocks.epoch) >= blocks.end;
        !finders.is_empty()
            && !(self.live_members - finders)
                .filter(holds_blocks)
                .is_quorum()
    }

    /// Returns the live members that are not shutting down.
    pub(crate) fn get_staying_members(&self) -> MemberSet {
        self.live_members
            .filter(|member| !self.get_heartbeat(member).state.is_leaving)
    }

    /// Returns the members that were suspected within `readmission_delay`, and have not restarted.
    pub(crate) fn get_recent_suspects(&self, context: &Context) -> MemberSet {
        MemberSet::ALL.filter(|member| {
            (self.peers[usize::from(member)].suspicion_time)
                .is_some_and(|time| context.get_now() < time + context.config.readmission_delay)
        })
    }

    /// Returns the live members that hold the group back, and should have no role. The other live
    /// members are a quorum, or else the set is empty.
    pub(crate) fn get_slow_members(&self) -> MemberSet {
        let slow_members = self.sent_state.slow_members & self.live_members;
        match (self.live_members - slow_members).is_quorum() {
            true => slow_members,
            false => MemberSet::default(),
        }
    }

    /// Returns the recent round trip to `member`, with both ends' queueing. It is zero for this
    /// member, and until three heartbeats have been echoed.
    pub(crate) fn get_round_trip(&self, member: u8) -> Duration {
        self.peers[usize::from(member)].link.get_round_trip()
    }

    /// Like [`Self::get_round_trip`], without queueing.
    pub(crate) fn get_min_round_trip_to(&self, member: u8) -> Duration {
        self.peers[usize::from(member)].link.get_min_round_trip()
    }

    /// Returns the round trip within which this member reaches two other live members, or else zero.
    pub(crate) fn get_quorum_round_trip(&self) -> Duration {
        self.find_round_trip(Link::get_round_trip)
    }

    /// Like [`Self::get_quorum_round_trip`], without queueing.
    pub(crate) fn get_min_round_trip(&self) -> Duration {
        self.find_round_trip(Link::get_min_round_trip)
    }

    fn find_round_trip(&self, get_round_trip: fn(&Link) -> Duration) -> Duration {
        let mut round_trips = [Duration::ZERO; GROUP_SIZE];
        for (index, member) in self.live_members.iter().enumerate() {
            round_trips[index] = get_round_trip(&self.peers[usize::from(member)].link);
        }
        round_trips[..self.live_members.len()].sort_unstable();
        round_trips[GROUP_QUORUM - 1]
    }

    /// Returns the time for which generation can queue at the links of at least two live members.
    pub(crate) fn find_shared_queue_time(&self) -> Duration {
        let get_time_ms = |member| self.get_heartbeat(member).measurements.queue_time_ms;
        let mut times_ms = Vec::from_iter(self.live_members.iter().map(get_time_ms));
        times_ms.sort_unstable();
        Duration::from_millis(times_ms.iter().nth_back(1).map_or(0, |&time| time.into()))
    }

    /// Returns the newest heartbeat of `member`, which may be this member.
    pub(crate) fn get_heartbeat(&self, member: u8) -> &Heartbeat {
        &self.peers[usize::from(member)].heartbeat
    }

    /// Returns whether `members` are staying, and all hear each other.
    pub(crate) fn is_clique(&self, members: MemberSet) -> bool {
        (members - self.get_staying_members()).is_empty()
            && members
                .iter()
                .all(|member| self.is_heard_by(members, member))
    }

    /// Returns whether three of `members` all hear each other, as the members of a plan must.
    pub(crate) fn has_connected_quorum(&self, members: MemberSet) -> bool {
        (members.list_subsets())
            .any(|set| set.is_quorum() && set.iter().all(|member| self.is_heard_by(set, member)))
    }

    /// Returns whether all `listeners` report that they hear `member`.
    pub(crate) fn is_heard_by(&self, listeners: MemberSet, member: u8) -> bool {
        (listeners.iter()).all(|listener| {
            self.get_heartbeat(listener)
                .state
                .heard_members
                .contains(member)
        })
    }

    /// Returns the largest clique of `own_member` and any of `members`, and of two such the nearer.
    pub(crate) fn find_clique(&self, own_member: u8, members: MemberSet) -> MemberSet {
        let sum_round_trips = |set: MemberSet| -> Duration {
            set.iter().map(|member| self.get_round_trip(member)).sum()
        };
        (members.list_subsets())
            .map(|set| set | MemberSet::from_member(own_member))
            .filter(|&set| self.is_clique(set))
            .max_by_key(|&set| (set.len(), Reverse(sum_round_trips(set))))
            .unwrap_or_default()
    }

    /// Returns the current suspicion timeout.
    pub(crate) fn get_timeout(&self, context: &Context) -> Duration {
        context.config.suspicion_timeout + self.extra_timeout
    }

    /// Returns what false suspicions and stalls of this process currently add to timeouts.
    pub(crate) fn get_extra_timeout(&self) -> Duration {
        self.extra_timeout
    }

    /// Returns false if `heartbeat` is older than one that was recorded before, or if `member` runs twice.
    pub(crate) fn record_heartbeat(
        &mut self,
        context: &Context,
        member: u8,
        heartbeat: Heartbeat,
    ) -> bool {
        let now = context.get_now();
        let peer = &mut self.peers[usize::from(member)];
        if (peer.incarnations).check_conflict(context, member, heartbeat.incarnation) {
            (peer.is_heard, peer.suspicion_time) = (false, Some(now));
            return false;
        }
        if heartbeat.incarnation != peer.heartbeat.incarnation {
            (peer.suspicion_time, peer.next_send_time) = (None, now);
        } else if heartbeat.sequence <= peer.heartbeat.sequence {
            return false;
        } else if !peer.is_heard
            && !self.sent_state.slow_members.contains(member)
            && now < peer.heard_time + context.config.suspicion_timeout + MAX_EXTRA_TIMEOUT
        {
            self.raise_timeout(now, self.extra_timeout + EXTRA_TIMEOUT_STEP);
        }
        let peer = &mut self.peers[usize::from(member)];
        peer.is_heard = true;
        (peer.link).record_heartbeat(now, heartbeat.time_us, heartbeat.echo_us);
        (peer.heartbeat, peer.heartbeat_time, peer.heard_time) = (heartbeat, now, now);
        true
    }

    /// Makes the extra timeout at least `extra_timeout`. A short stall does not prolong a long one's effect.
    fn raise_timeout(&mut self, now: Duration, extra_timeout: Duration) {
        if extra_timeout * 2 >= self.extra_timeout {
            self.extra_timeout = extra_timeout.max(self.extra_timeout).min(MAX_EXTRA_TIMEOUT);
            self.extra_timeout_end = now + EXTRA_TIMEOUT_LIFETIME;
        }
    }

    /// Counts any other message as a sign of life.
    pub(crate) fn record_activity(&mut self, context: &Context, member: u8) {
        let peer = &mut self.peers[usize::from(member)];
        if peer.is_heard {
            peer.heard_time = context.get_now();
        }
    }

    /// Suspects the silent peers.
    pub(crate) fn update_suspicions(&mut self, context: &mut Context) {
        if context.get_now() >= self.extra_timeout_end {
            self.extra_timeout = Duration::ZERO;
        }
        // Peers may share the host that starves this process.
        let stall = context.clock.take_stall();
        if !stall.is_zero() {
            self.raise_timeout(context.get_now(), stall * STALL_FACTOR);
        }
        let own_member = context.id.member;
        let min_timeout = self.get_timeout(context);
        self.heard_members = MemberSet::from_member(own_member);
        self.live_members = self.heard_members;
        for (member, peer) in (0..).zip(&mut self.peers).filter(|(_, peer)| peer.is_heard) {
            let interval = Duration::from_millis(peer.heartbeat.interval_ms.into());
            if context
                .clock
                .check_timer(peer.heard_time + min_timeout.max(interval * MISSED_HEARTBEAT_COUNT))
            {
                tracing::info!(member, "member is suspected");
                (peer.is_heard, peer.suspicion_time) = (false, Some(context.get_now()));
                context.counters.suspicion_count += 1;
                continue;
            }
            self.heard_members.insert(member);
            if peer.heartbeat.state.heard_members.contains(own_member) {
                self.live_members.insert(member);
            }
        }
    }

    /// Records this member's own state, so that planning treats it like any other member's.
    pub(crate) fn set_own_state(&mut self, context: &Context, state: MemberState) {
        let heartbeat = &mut self.peers[usize::from(context.id.member)].heartbeat;
        (heartbeat.incarnation, heartbeat.state) = (context.incarnation, state);
    }

    pub(crate) fn set_own_measurements(&mut self, context: &Context, measurements: Measurements) {
        let heartbeat = &mut self.peers[usize::from(context.id.member)].heartbeat;
        heartbeat.measurements = measurements;
    }

    /// Returns the members whose heartbeats have been late for a while.
    pub(crate) fn find_late_links(&mut self, context: &Context) -> MemberSet {
        let quorum_round_trip = self.find_round_trip(Link::get_rising_round_trip);
        (self.heard_members - MemberSet::from_member(context.id.member)).filter(|member| {
            let peer = &mut self.peers[usize::from(member)];
            // On a congested link, other connections still deliver while a heartbeat is stuck.
            let interval = Duration::from_millis(peer.heartbeat.interval_ms.into());
            let overdue_time = (peer.heard_time - peer.heartbeat_time).saturating_sub(interval);
            (peer.link).check_lateness(context.get_now(), overdue_time, quorum_round_trip)
        })
    }

    /// Returns whether this member finds the heartbeats of `member` late, and enough others could do without it.
    pub(crate) fn is_replaceable(&self, context: &Context, member: u8) -> bool {
        let measurements = &self.get_heartbeat(context.id.member).measurements;
        let others = self.live_members - self.get_slow_members() - MemberSet::from_member(member);
        measurements.late_links.contains(member) && !measurements.is_saturated && others.is_quorum()
    }

    /// Returns the `witnesses`, other than `seat` itself, that report it in `get_seats`.
    ///
    /// A saturated witness does not count: if all are busy, one of them is still the bottleneck, and
    /// a guest would be a worse one.
    pub(crate) fn list_reporters(
        &self,
        witnesses: MemberSet,
        seat: u8,
        get_seats: impl Fn(&Measurements) -> MemberSet,
    ) -> MemberSet {
        let witnesses = witnesses - MemberSet::from_member(seat);
        witnesses.filter(|member| {
            let measurements = &self.get_heartbeat(member).measurements;
            !measurements.is_saturated && get_seats(measurements).contains(seat)
        })
    }

    /// Records this member's own stock. The coordinator learns of it at once if `is_urgent`.
    pub(crate) fn set_own_stock(
        &mut self,
        context: &Context,
        stock: Vec<Holding>,
        is_urgent: bool,
    ) {
        self.peers[usize::from(context.id.member)].heartbeat.stock = stock;
        if let Some(coordinator) = self
            .peers
            .get_mut(usize::from(self.sent_state.leadership.member))
            .filter(|_| is_urgent)
        {
            coordinator.next_send_time = Duration::ZERO;
        }
    }

    /// Sends the heartbeats that are due.
    pub(crate) fn send_heartbeats(
        &mut self,
        context: &mut Context,
        build_retention: impl Fn() -> Option<Retention>,
    ) {
        let own_member = context.id.member;
        let state = self.get_heartbeat(own_member).state;
        let has_changed = std::mem::replace(&mut self.sent_state, state) != state;
        // Every lease then needs the same three members, so one that turns slow must be found at once.
        let lacks_standby = !state.slow_members.is_empty()
            && (self.live_members - state.slow_members).len() <= GROUP_QUORUM;
        for member in (MemberSet::ALL - MemberSet::from_member(own_member)).iter() {
            let is_fast = state.needs_coordinator
                || lacks_standby
                || [member, own_member].contains(&state.leadership.member);
            let interval = if is_fast {
                context.config.heartbeat_interval
            } else {
                context.config.slow_heartbeat_interval
            };
            let next_send_time = &mut self.peers[usize::from(member)].next_send_time;
            let remaining = next_send_time.saturating_sub(context.get_now());
            // Leaving early with a fast heartbeat saves a wake-up, and with another message a write too.
            if has_changed
                || (!is_fast && remaining < context.config.heartbeat_interval)
                || (remaining < interval * 3 / 4 && context.has_message_for(member))
            {
                *next_send_time = Duration::ZERO;
            }
            if context.clock.check_interval(next_send_time, interval) {
                self.sequence += 1;
                let heartbeat = Heartbeat {
                    sequence: self.sequence,
                    interval_ms: u16::try_from(interval.as_millis()).unwrap_or(u16::MAX),
                    time_us: encode_timestamp(context.get_now()),
                    echo_us: (self.peers[usize::from(member)].link).build_echo(context.get_now()),
                    retention: build_retention(),
                    ..self.get_heartbeat(own_member).clone()
                };
                context.send_to_member(member, Message::Heartbeat(heartbeat));
            }
        }
    }
}
