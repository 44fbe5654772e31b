//! What all batches know of each agent: whom to ask first, by which path, and how often.
//!
//! Invariant: an agent that fails or is down gets calls at a fixed rate, however many batches wait for it.

use std::collections::BTreeMap;

use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;
use bulwark_types::{book::BookRecord, hold_table::AgentEpochs, ids::BankId, time::Timestamp};

use crate::{
    backlog::Backlog,
    timing::{
        DOWN_MS, HEDGE_LATENCY_FACTOR, LATE_RESPONSE_MS, LATENCY_LIFETIME_MS, MAX_OPEN_CALL_COUNT,
        MAX_UNANSWERED_CALL_COUNT, MIN_HEDGE_DELAY_MS, RETRY_DELAY_MS, SILENCE_MS,
        USUAL_LATENCY_FACTOR,
    },
    view::{AgentStatus, BankView},
};

/// That of a bank which the view lacks.
const DOWN_STATUS: AgentStatus = AgentStatus {
    delay_ms: u32::MAX - 1,
    is_saturated: false,
};

/// How a call reaches its agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// From the leader.
    Direct,
    /// Through a follower. The number, modulo the count of followers, selects it.
    Relayed(usize),
}

/// Indexes what is kept for each kind of [`Route`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Path {
    Direct,
    Relayed,
}

#[derive(Default)]
struct Link {
    open_call_count: usize,
    called_at: Timestamp,
    responded_at: Timestamp,
    /// The first call after the last response, while any call is open.
    unanswered_since: Option<Timestamp>,
    /// The last failure of a call after the last response.
    failed_at: Option<Timestamp>,
}

impl Link {
    fn is_failing(&self, now: Timestamp) -> bool {
        (self.failed_at).is_some_and(|time| now < time.add_ms(SILENCE_MS))
    }

    fn is_silent(&self, now: Timestamp) -> bool {
        (self.unanswered_since).is_some_and(|time| now >= time.add_ms(SILENCE_MS))
    }

    /// Returns whether the link gets only probes. A call that is held back from a slow agent would make it miss its time.
    fn is_probing(&self, path: Path, now: Timestamp) -> bool {
        let is_down = (self.unanswered_since).is_some_and(|time| now >= time.add_ms(DOWN_MS));
        let max_count = match path {
            // A paused agent would get each call twice.
            Path::Relayed if now >= self.responded_at.add_ms(SILENCE_MS) => 1,
            _ if is_down => MAX_UNANSWERED_CALL_COUNT,
            _ => MAX_OPEN_CALL_COUNT,
        };
        self.open_call_count >= max_count
    }

    fn get_next_call_time(&self, path: Path, now: Timestamp) -> Timestamp {
        if self.is_probing(path, now) {
            self.called_at.add_ms(SILENCE_MS)
        } else if self.is_failing(now) {
            self.called_at.add_ms(RETRY_DELAY_MS)
        } else {
            now
        }
    }
}

#[derive(Default)]
pub(crate) struct Agent {
    pub status: AgentStatus,
    links: [Link; 2],
    /// Of the last relayed call.
    follower_number: usize,
    /// Of the last relayed response.
    proven_route: Option<Route>,
    /// Of the calls for positions without `may_wait`.
    pub backlog: Backlog,
    /// When the call of the last such direct vote was sent.
    answered_call_time: Timestamp,
    /// The latency of that vote.
    direct_latency_ms: u64,
    /// The arrival and the latency of the last such vote through a follower, if direct ones were much slower then.
    fast_relayed_vote: Option<(Timestamp, u64)>,
    /// The highest delay that the heartbeats have shown since the call of the last vote, and when.
    peak_delay: (u64, Timestamp),
    /// The first and the last call without `may_wait` after the last response, by any path.
    unanswered_call_times: Option<(Timestamp, Timestamp)>,
    /// The arrival and the latency of the last positions.
    last_contribution: Option<(Timestamp, u64)>,
    /// When a sibling has last voted in its place. Its own next input resets that.
    bypassed_at: Option<Timestamp>,
}

impl Agent {
    fn get_link(&self, path: Path) -> &Link {
        &self.links[path as usize]
    }

    pub fn is_late(&self) -> bool {
        self.status.delay_ms > 0
    }

    /// Returns for how long the agent has answered none of its calls. Heartbeats can pass a link that calls do not.
    pub fn measure_silence_ms(&self, now: Timestamp) -> u64 {
        (self.unanswered_call_times)
            .filter(|(_, last_time)| now < last_time.add_ms(LATE_RESPONSE_MS))
            .map_or(0, |(first_time, _)| now.get_ms_since(first_time))
    }

    /// Returns whether the agent has a delay that no overload explains. A starved host can hold back all its votes
    /// for seconds, in its journal or by retransmissions.
    pub fn has_fault(&self, now: Timestamp) -> bool {
        self.get_known_delay_ms(now) >= 2 * DOWN_MS
    }

    fn set_status(&mut self, status: AgentStatus, now: Timestamp) {
        self.peak_delay = self.peak_delay.max((status.delay_ms.into(), now));
        if self.is_late() && status.delay_ms == 0 {
            self.unanswered_call_times = None;
        }
        self.status = status;
        self.backlog.own_delay_ms = self.backlog.own_delay_ms.min(self.get_max_own_delay_ms());
    }

    pub fn is_unreachable(&self, now: Timestamp) -> bool {
        self.get_link(Path::Direct).is_failing(now)
    }

    /// Returns from when an agent that was asked at `asked_at` is silent, unless it responds to any call.
    fn get_silence_time(&self, asked_at: Timestamp) -> Timestamp {
        let link = self.get_link(Path::Direct);
        let since = asked_at.max(link.responded_at);
        (link.unanswered_since.map_or(since, |time| time.min(since))).add_ms(SILENCE_MS)
    }

    /// A vote on a later call is no progress towards the one from `asked_at`.
    pub fn is_silent(&self, asked_at: Timestamp, now: Timestamp) -> bool {
        now >= self.get_silence_time(asked_at)
            || (self.answered_call_time > asked_at && now >= asked_at.add_ms(SILENCE_MS))
    }

    /// Returns the part of the agent's latency that no load causes: a pause, a slow disk or a slow link. Both the
    /// votes and the heartbeats must show it, since either can also wait for a CPU.
    pub fn measure_own_delay_ms(&self, now: Timestamp) -> u64 {
        (self.backlog.own_delay_ms.max(self.measure_silence_ms(now)))
            .min(self.get_max_own_delay_ms())
    }

    /// Returns what the heartbeats allow for, whose figure is up to two intervals old.
    fn get_max_own_delay_ms(&self) -> u64 {
        u64::from(self.is_late()) * (u64::from(self.status.delay_ms) + 2 * HEARTBEAT_INTERVAL_MS)
    }

    /// Returns whether the votes through a follower show that the agent's delay is on the direct link alone.
    fn is_relay_faster(&self, now: Timestamp) -> bool {
        (self.fast_relayed_vote).is_some_and(|(time, _)| now < time.add_ms(LATENCY_LIFETIME_MS))
    }

    /// Returns whether a call from `asked_at` waits in a queue, which less load would shorten.
    pub fn has_queue(&self, asked_at: Timestamp, now: Timestamp) -> bool {
        let (length_ms, silence_ms) = (self.backlog.length_ms, self.measure_silence_ms(now));
        if self.status.is_saturated {
            // No queue stops both the heartbeats and the votes for longer than its length.
            let latency_ms = self.backlog.mean_latency_ms.unwrap_or(0.0) as u64;
            return silence_ms.min(self.status.delay_ms.into()) <= length_ms.max(latency_ms);
        }
        length_ms > self.measure_own_delay_ms(now) + SILENCE_MS
            && silence_ms < length_ms + DOWN_MS
            && !self.has_skipped_call(asked_at, now)
            && !self.is_relay_faster(now)
    }

    /// Returns whether the agent has answered a much later call than the one from `asked_at`, which no queue does.
    /// The votes of one burst can have any order.
    pub fn has_skipped_call(&self, asked_at: Timestamp, now: Timestamp) -> bool {
        let is_in_burst = now < self.backlog.voted_at.add_ms(SILENCE_MS);
        let margin_ms = SILENCE_MS.max(self.backlog.length_ms * u64::from(is_in_burst));
        self.answered_call_time > asked_at.add_ms(margin_ms)
    }

    /// Returns whether the agent has kept voting since `asked_at`, and so may have yet to reach the call of that time.
    /// One with a slow disk does too, but its heartbeats show that.
    pub fn is_working_towards(&self, asked_at: Timestamp, now: Timestamp) -> bool {
        self.backlog.voted_at > asked_at
            && !self.has_skipped_call(asked_at, now)
            && self.peak_delay.0 < DOWN_MS
    }

    /// Returns how long the agent takes at least. One that has just contributed in less than its
    /// heartbeats' delay is cut off from the leader alone.
    pub fn get_known_delay_ms(&self, now: Timestamp) -> u64 {
        let proven_ms = (self.last_contribution).map_or(u64::MAX, |(time, latency_ms)| {
            latency_ms.max(now.get_ms_since(time))
        });
        proven_ms.min(
            self.measure_silence_ms(now)
                .max(self.status.delay_ms.into()),
        )
    }

    /// Returns when to ask through a follower too, at the latest at `last_hedge_time`. `None` if that
    /// would only add to an overload.
    pub fn get_relay_time(
        &self,
        asked_at: Timestamp,
        last_hedge_time: Timestamp,
        is_delay_shared: bool,
        now: Timestamp,
    ) -> Option<Timestamp> {
        if self.is_unreachable(now) {
            return Some(now);
        }
        if is_delay_shared {
            return None;
        }
        if self.has_queue(asked_at, now) {
            // One call at a time tests whether the queue is on the direct link.
            let link = self.get_link(Path::Relayed);
            return (!self.status.is_saturated && link.open_call_count == 0)
                .then(|| link.called_at.add_ms(SILENCE_MS));
        }
        if self.is_relay_faster(now) {
            return Some(now);
        }
        let silence_time = self.get_silence_time(match self.is_late() {
            true => Timestamp::default(),
            false => asked_at,
        });
        // An agent that is catching up on its calls will reach this one before a copy.
        let is_catching_up = self.get_link(Path::Direct).responded_at > asked_at
            && !self.has_skipped_call(asked_at, now);
        Some(match is_catching_up {
            true => silence_time,
            false => silence_time.min(last_hedge_time),
        })
    }

    pub fn get_next_call_time(&self, path: Path, now: Timestamp) -> Timestamp {
        self.get_link(path).get_next_call_time(path, now)
    }

    pub fn has_responded_through(&self, route: Route, since: Timestamp) -> bool {
        self.proven_route == Some(route) && self.get_link(Path::Relayed).responded_at > since
    }

    /// A follower is used for as long as it brings responses.
    pub fn start_call(&mut self, path: Path, may_wait: bool, now: Timestamp) -> Route {
        if !may_wait {
            self.unanswered_call_times = Some((now.subtract_ms(self.measure_silence_ms(now)), now));
        }
        let link = &mut self.links[path as usize];
        link.open_call_count += 1;
        link.called_at = now;
        link.unanswered_since.get_or_insert(now);
        if path == Path::Direct {
            return Route::Direct;
        }
        if link.failed_at.is_some() || link.is_silent(now) {
            self.follower_number += 1;
        }
        Route::Relayed(self.follower_number)
    }

    pub fn record_failure(&mut self, path: Path, sent_at: Timestamp, now: Timestamp) {
        let link = &mut self.links[path as usize];
        link.open_call_count -= 1;
        if link.open_call_count == 0 {
            link.unanswered_since = None;
        }
        if link.responded_at <= sent_at {
            link.failed_at = Some(now);
        }
    }

    /// Returns whether calls have been held back until this response.
    pub fn record_response(&mut self, route: Route, now: Timestamp) -> bool {
        if let Route::Relayed(number) = route {
            (self.follower_number, self.proven_route) = (number, Some(route));
        }
        self.unanswered_call_times = None;
        let link = &mut self.links[route.get_path() as usize];
        let was_limited = link.get_next_call_time(route.get_path(), now) > now;
        link.open_call_count -= 1;
        (link.responded_at, link.unanswered_since, link.failed_at) = (now, None, None);
        was_limited && link.open_call_count + 1 < MAX_OPEN_CALL_COUNT
    }

    /// Records a vote on positions, for a call without `may_wait`.
    pub fn record_latency(&mut self, route: Route, sent_at: Timestamp, now: Timestamp) {
        let latency_ms = now.get_ms_since(sent_at);
        match route {
            Route::Direct => {
                (self.answered_call_time, self.direct_latency_ms) = (sent_at, latency_ms)
            }
            Route::Relayed(_) => self.fast_relayed_vote = Some((now, latency_ms)),
        }
        (self.fast_relayed_vote).take_if(|vote| vote.1 + SILENCE_MS >= self.direct_latency_ms);
        if self.peak_delay.1 < sent_at {
            self.peak_delay = (self.status.delay_ms.into(), now);
        }
        self.backlog
            .record_vote(sent_at, self.peak_delay.0 == 0, now);
    }

    /// Returns how long a sibling has before this agent is asked too. An agent that is itself slow is rarely asked,
    /// and one without recent votes is expected to take the `median_latency_ms` of all banks.
    pub fn get_hedge_delay_ms(&self, median_latency_ms: f64, now: Timestamp) -> u64 {
        let latency_ms =
            (self.backlog.get_recent_latency_ms(now).unwrap_or(0.0)).max(median_latency_ms);
        MIN_HEDGE_DELAY_MS + (HEDGE_LATENCY_FACTOR * latency_ms) as u64
    }

    pub fn record_contribution(&mut self, latency_ms: u64, now: Timestamp) {
        self.last_contribution = Some((now, latency_ms));
    }

    pub fn set_bypassed(&mut self, is_bypassed: bool, now: Timestamp) {
        self.bypassed_at = is_bypassed.then_some(now);
    }
}

impl Route {
    pub(crate) fn get_path(self) -> Path {
        match self {
            Self::Direct => Path::Direct,
            Self::Relayed(_) => Path::Relayed,
        }
    }
}

pub(crate) struct Bank {
    /// By index. It never shrinks, since open calls refer to its elements.
    pub agents: Vec<Agent>,
    pub book: BookRecord,
    pub min_hold_epochs: AgentEpochs,
}

impl Default for Bank {
    fn default() -> Self {
        Self {
            agents: vec![Agent {
                status: DOWN_STATUS,
                ..Agent::default()
            }],
            book: BookRecord::default(),
            min_hold_epochs: AgentEpochs::default(),
        }
    }
}

impl Bank {
    /// Agents are asked in the order of this key, and then of their indexes. So an agent stays first until a sibling
    /// votes in its place, and a further agent costs no messages meanwhile.
    pub fn rank_agent(&self, index: u8) -> impl Ord + use<> {
        let agent = &self.agents[usize::from(index)];
        (agent.bypassed_at, agent.is_late())
    }

    /// Returns that of the agent that has voted last.
    fn get_mean_latency_ms(&self) -> Option<f64> {
        let backlogs = self.agents.iter().map(|agent| &agent.backlog);
        backlogs
            .max_by_key(|backlog| backlog.voted_at)?
            .mean_latency_ms
    }
}

#[derive(Default)]
pub(crate) struct Banks {
    banks: BTreeMap<BankId, Bank>,
    /// Whether half of the banks are late, which shows a slow leader or a shared bottleneck.
    pub is_lateness_widespread: bool,
    /// The median of the banks' mean latencies.
    pub median_latency_ms: f64,
}

impl Banks {
    pub fn get_bank(&mut self, bank: BankId) -> &mut Bank {
        self.banks.entry(bank).or_default()
    }

    pub fn count_banks(&self) -> usize {
        self.banks.len()
    }

    pub fn apply_views(&mut self, views: &BTreeMap<BankId, BankView>, now: Timestamp) {
        for (_, bank) in (self.banks.iter_mut()).filter(|(id, _)| !views.contains_key(id)) {
            (bank.agents.iter_mut()).for_each(|agent| agent.set_status(DOWN_STATUS, now));
        }
        let mut late_count = 0;
        for (&id, view) in views {
            let bank = self.get_bank(id);
            (bank.book, bank.min_hold_epochs) = (view.book, view.min_hold_epochs);
            let agent_count = bank.agents.len().max(view.agents.len());
            bank.agents.resize_with(agent_count, Agent::default);
            for (index, agent) in bank.agents.iter_mut().enumerate() {
                agent.set_status(view.agents.get(index).copied().unwrap_or(DOWN_STATUS), now);
            }
            late_count += usize::from(bank.agents.iter().all(Agent::is_late));
        }
        self.is_lateness_widespread = 2 * late_count >= views.len();
        let mut latencies =
            Vec::from_iter(self.banks.values().filter_map(Bank::get_mean_latency_ms));
        latencies.sort_by(f64::total_cmp);
        self.median_latency_ms = match latencies.len() {
            0..3 => 0.0,
            count => latencies[(count - 1) / 2],
        };
    }

    /// Returns the delay below which a bank is as slow as all others, so that the cause is the leader or its link.
    /// It is 0 while the banks are prompt. `shared_silence_ms` is for how long most of them have left a batch unanswered.
    pub fn get_usual_silence_ms(&self, shared_silence_ms: u64) -> u64 {
        let usual_ms =
            (USUAL_LATENCY_FACTOR * self.median_latency_ms.max(shared_silence_ms as f64)) as u64;
        if usual_ms > SILENCE_MS { usual_ms } else { 0 }
    }
}
