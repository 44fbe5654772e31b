//! One bank's positions, or its applications, for one batch: which agents are asked, and what they have answered.
//!
//! Invariant: each row counts the first usable vote of the bank, and no other.

use bulwark_messages::batch_api::{RowFailure, Vote};
use bulwark_types::{
    batch::{InputKind, RowSet},
    ids::{AgentId, BankId},
    time::Timestamp,
};

use crate::{
    agents::{Agent, Bank, Path, Route},
    timing::{RETRY_DELAY_MS, SILENCE_MS},
    vote::{get_precedence, is_lateness, list_failed_rows},
};

/// A request to one agent for some rows.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Call {
    pub agent: AgentId,
    pub kind: InputKind,
    pub route: Route,
    pub rows: RowSet,
    pub may_wait: bool,
    pub sent_at: Timestamp,
}

impl Call {
    /// Returns whether its latency shows the agent's backlog.
    pub fn is_measured(&self) -> bool {
        self.kind == InputKind::Positions && !self.may_wait
    }
}

/// The state of a batch, as far as it decides whom to ask.
pub(crate) struct CallConditions {
    /// The rows that still collect.
    pub open_rows: RowSet,
    /// The rows whose failures are retried.
    pub saved_rows: RowSet,
    /// Half of the shortest collection time.
    pub max_hedge_delay_ms: u64,
    /// Of the median bank's votes.
    pub median_latency_ms: f64,
    /// Whether most banks are slow or have not answered. The cause is then the leader or an overload, to which further calls would add.
    pub is_delay_shared: bool,
    pub now: Timestamp,
}

/// Why one row has no input from a source. A delay is the least of those agents that have not reported an outage.
pub(crate) struct Absence<'a> {
    pub bank: BankId,
    pub kind: InputKind,
    /// The one that stands for the bank.
    pub failure: Option<&'a RowFailure>,
    pub has_all_answers: bool,
    pub has_outdated_book: bool,
    /// When the batch was formed.
    pub known_delay_ms: u64,
    /// By the newest heartbeats.
    pub delay_ms: u64,
    /// For how long the leader's own calls have had no answer.
    pub silence_ms: u64,
    /// Whether each agent that lacks the submitter's key reports that it is isolated.
    pub is_isolated: bool,
    /// Whether less load would bring an answer.
    pub is_busy: bool,
    /// Whether an agent without an answer has kept voting on earlier calls.
    pub is_working: bool,
    /// Whether such an agent has lately had a queue. A full link stalls and resets the connections of the votes, so
    /// only the heartbeats then confirm an outage.
    pub has_recent_queue: bool,
    /// Whether each agent without an answer is late, unreachable or silent.
    pub is_stalled: bool,
    /// Whether each of them is unreachable.
    pub is_unreachable: bool,
}

/// The exchange with one agent. Arrays are by [`Path`].
#[derive(Default)]
struct Exchange {
    agent_index: u8,
    known_delay_ms: u64,
    asked_at: Option<Timestamp>,
    called_rows: [RowSet; 2],
    retry_times: [Timestamp; 2],
    /// The route and the time of the last call through a follower.
    relayed_call: Option<(Route, Timestamp)>,
    deferred_rows: RowSet,
    failures: Vec<(RowSet, RowFailure)>,
    voted_at: Option<Timestamp>,
    outdated_book_count: u64,
    /// Whether the next agent is asked for all rows, and not only for those that this one has failed.
    is_hedged: bool,
}

impl Exchange {
    fn find_failure(&self, row_index: usize) -> Option<&RowFailure> {
        let entry = self
            .failures
            .iter()
            .find(|(rows, _)| rows.contains(row_index));
        entry.map(|(_, failure)| failure)
    }

    /// Returns for how long `agent` has been asked without any vote. That is 0 while it works on earlier calls.
    fn measure_silence_ms(&self, agent: &Agent, now: Timestamp) -> u64 {
        (self.asked_at)
            .filter(|&time| !agent.is_working_towards(time, now))
            .filter(|_| self.voted_at.is_none() && self.outdated_book_count == 0)
            .map_or(0, |asked_at| now.get_ms_since(asked_at))
    }

    /// Returns whether the agent is silent or has an outage. A refusal concerns one row.
    fn is_impaired(&self) -> bool {
        self.voted_at.is_none()
            || self.outdated_book_count > 0
            || (self.failures.iter()).any(|(_, failure)| {
                is_lateness(failure) || matches!(failure, RowFailure::Unavailable(_))
            })
    }
}

pub(crate) struct Source {
    pub bank: BankId,
    pub kind: InputKind,
    /// The rows that ask the bank, and count none of its votes.
    pub uncounted_rows: RowSet,
    /// Whether any call has ended, even by a failure.
    pub has_result: bool,
    /// In the order in which the agents are asked.
    exchanges: Vec<Exchange>,
}

impl Source {
    /// `first_index` names an agent that has just proven to run.
    pub fn new(
        (bank_id, kind): (BankId, InputKind),
        rows: RowSet,
        first_index: Option<u8>,
        bank: &Bank,
        now: Timestamp,
    ) -> Self {
        let mut exchanges =
            Vec::from_iter(
                (0..)
                    .zip(&bank.agents)
                    .map(|(agent_index, agent)| Exchange {
                        agent_index,
                        known_delay_ms: agent.get_known_delay_ms(now),
                        ..Exchange::default()
                    }),
            );
        exchanges.sort_by_key(|&Exchange { agent_index, .. }| {
            (
                Some(agent_index) != first_index,
                bank.rank_agent(agent_index),
            )
        });
        Self {
            bank: bank_id,
            kind,
            uncounted_rows: rows,
            has_result: false,
            exchanges,
        }
    }

    /// Appends the calls that are due, and returns when the next one can be.
    pub fn start_calls(
        &mut self,
        bank: &mut Bank,
        conditions: &CallConditions,
        calls: &mut Vec<Call>,
    ) -> Timestamp {
        let (now, mut next_time) = (conditions.now, Timestamp(u64::MAX));
        let mut is_due = |time: Timestamp| {
            if time > now {
                next_time = next_time.min(time);
            }
            time <= now
        };
        let mut rows = self.uncounted_rows & conditions.open_rows;
        for position in 0..self.exchanges.len() {
            if rows.is_empty() {
                break;
            }
            let hedge_delay_ms = (self.exchanges.get(position + 1)).map(|next| {
                bank.agents[usize::from(next.agent_index)]
                    .get_hedge_delay_ms(conditions.median_latency_ms, now)
            });
            let exchange = &mut self.exchanges[position];
            let agent = &mut bank.agents[usize::from(exchange.agent_index)];
            let asked_at = *exchange.asked_at.get_or_insert(now);
            let failed_rows = rows & list_failed_rows(&exchange.failures);
            let mut pending_rows = rows - failed_rows;
            let retried_rows = failed_rows & conditions.saved_rows;
            if !retried_rows.is_empty()
                && exchange
                    .voted_at
                    .is_some_and(|time| is_due(time.add_ms(SILENCE_MS)))
            {
                pending_rows = pending_rows | retried_rows;
            }
            let last_hedge_time = asked_at.add_ms(conditions.max_hedge_delay_ms);
            let relay_time =
                agent.get_relay_time(asked_at, last_hedge_time, conditions.is_delay_shared, now);
            // The follower can be cut off too, and the next call goes through another.
            if let Some((route, sent_at)) = exchange.relayed_call
                && !agent.has_responded_through(route, sent_at)
                && is_due(sent_at.add_ms(SILENCE_MS.max(sent_at.get_ms_since(asked_at) / 2)))
            {
                (
                    exchange.relayed_call,
                    exchange.called_rows[Path::Relayed as usize],
                ) = (None, RowSet::default());
            }
            for (path, start_time) in [(Path::Direct, Some(now)), (Path::Relayed, relay_time)] {
                let called_rows = &mut exchange.called_rows[path as usize];
                let new_rows = pending_rows - *called_rows;
                let allowed_at =
                    exchange.retry_times[path as usize].max(agent.get_next_call_time(path, now));
                if new_rows.is_empty()
                    || !start_time.is_some_and(|time| is_due(time.max(allowed_at)))
                {
                    continue;
                }
                *called_rows = *called_rows | new_rows;
                let deferred_rows = new_rows & exchange.deferred_rows;
                for (rows, may_wait) in [(new_rows - deferred_rows, false), (deferred_rows, true)] {
                    if rows.is_empty() {
                        continue;
                    }
                    let route = agent.start_call(path, may_wait, now);
                    if path == Path::Relayed {
                        exchange.relayed_call = Some((route, now));
                    }
                    let call = Call {
                        agent: AgentId {
                            bank: self.bank,
                            index: exchange.agent_index,
                        },
                        kind: self.kind,
                        route,
                        rows,
                        may_wait,
                        sent_at: now,
                    };
                    if call.is_measured() {
                        agent.backlog.start_call(now);
                    }
                    calls.push(call);
                }
            }
            let Some(hedge_delay_ms) = hedge_delay_ms else {
                break;
            };
            let hedge_time = match conditions.is_delay_shared {
                true => last_hedge_time,
                // A sibling is asked before a follower, however slow it has been.
                false => asked_at
                    .add_ms(hedge_delay_ms)
                    .min(relay_time.unwrap_or(last_hedge_time))
                    .min(last_hedge_time),
            };
            exchange.is_hedged =
                exchange.is_hedged || agent.is_unreachable(now) || is_due(hedge_time);
            if !exchange.is_hedged {
                rows = failed_rows;
            }
        }
        next_time
    }

    /// Returns the position of the exchange of `call`, whose rows may then be asked for again.
    fn end_call(&mut self, call: &Call) -> usize {
        self.has_result = true;
        let position = (self.exchanges.iter())
            .position(|exchange| exchange.agent_index == call.agent.index)
            .expect("an exchange has started the call");
        let called_rows = &mut self.exchanges[position].called_rows[call.route.get_path() as usize];
        *called_rows = *called_rows - call.rows;
        position
    }

    pub fn record_failed_call(&mut self, call: &Call, now: Timestamp) {
        let position = self.end_call(call);
        let exchange = &mut self.exchanges[position];
        exchange.retry_times[call.route.get_path() as usize] = now.add_ms(RETRY_DELAY_MS);
        exchange.is_hedged = true;
    }

    /// The agent learns of a newer book at about the same time as the leader, so it is asked again.
    pub fn record_outdated_book(&mut self, call: &Call, now: Timestamp) {
        let position = self.end_call(call);
        let exchange = &mut self.exchanges[position];
        exchange.retry_times = [now.add_ms(RETRY_DELAY_MS * exchange.outdated_book_count); 2];
        exchange.outdated_book_count += 1;
        exchange.is_hedged = true;
    }

    /// Returns those of `open_rows` in which `vote` counts.
    pub fn record_vote(
        &mut self,
        call: &Call,
        vote: &Vote,
        open_rows: RowSet,
        now: Timestamp,
    ) -> RowSet {
        let position = self.end_call(call);
        let exchange = &mut self.exchanges[position];
        exchange.voted_at = Some(now);
        exchange.failures.retain_mut(|(rows, _)| {
            *rows = *rows - call.rows;
            !rows.is_empty()
        });
        for (rows, failure) in &vote.failures {
            if *failure != RowFailure::Deferred {
                exchange.failures.push((*rows, failure.clone()));
                continue;
            }
            exchange.deferred_rows = exchange.deferred_rows | *rows;
            if call.may_wait && *rows == call.rows {
                exchange.retry_times = [now.add_ms(RETRY_DELAY_MS); 2];
            }
        }
        let counted_rows =
            (call.rows - list_failed_rows(&vote.failures)) & self.uncounted_rows & open_rows;
        self.uncounted_rows = self.uncounted_rows - counted_rows;
        counted_rows
    }

    /// Iterates over the agents that were asked before the one with `agent_index`, and are silent or have an outage.
    pub fn list_bypassed_agents(&self, agent_index: u8) -> impl Iterator<Item = u8> {
        (self.exchanges.iter())
            .take_while(move |exchange| exchange.agent_index != agent_index)
            .filter_map(|exchange| exchange.is_impaired().then_some(exchange.agent_index))
    }

    pub fn list_failed_rows(&self) -> RowSet {
        let failed_rows = self
            .exchanges
            .iter()
            .map(|exchange| list_failed_rows(&exchange.failures));
        failed_rows.fold(RowSet::default(), |all, rows| all | rows) & self.uncounted_rows
    }

    /// Returns the rows for which the first agent shows no sign of a fault.
    pub fn list_expected_rows(&self, bank: &Bank, now: Timestamp) -> RowSet {
        let exchange = &self.exchanges[0];
        match self.is_stalled(&bank.agents[usize::from(exchange.agent_index)], now) {
            true => RowSet::default(),
            false => self.uncounted_rows - list_failed_rows(&exchange.failures),
        }
    }

    /// `is_overload_cause` tells whether the shard's overload explains the silence of a connected agent.
    pub fn describe_absence(
        &self,
        row_index: usize,
        bank: &Bank,
        is_overload_cause: impl Fn(&Agent) -> bool,
        now: Timestamp,
    ) -> Absence<'_> {
        let mut absence = Absence {
            bank: self.bank,
            kind: self.kind,
            failure: None,
            has_all_answers: true,
            has_outdated_book: false,
            known_delay_ms: u64::MAX,
            delay_ms: u64::MAX,
            silence_ms: u64::MAX,
            is_isolated: true,
            is_busy: false,
            is_working: false,
            has_recent_queue: false,
            is_stalled: true,
            is_unreachable: true,
        };
        for exchange in &self.exchanges {
            let agent = &bank.agents[usize::from(exchange.agent_index)];
            let failure = exchange.find_failure(row_index);
            if failure.map(get_precedence) > absence.failure.map(get_precedence) {
                absence.failure = failure;
            }
            if let Some(RowFailure::UnknownKey(_)) = failure {
                absence.is_isolated &= agent.status.delay_ms == u32::MAX;
            }
            if failure.is_none_or(is_lateness) {
                absence.known_delay_ms = absence.known_delay_ms.min(exchange.known_delay_ms);
                absence.delay_ms = absence.delay_ms.min(agent.status.delay_ms.into());
                let silence_ms = exchange.measure_silence_ms(agent, now);
                absence.silence_ms =
                    (absence.silence_ms).min(silence_ms.max(agent.measure_silence_ms(now)));
                absence.is_busy |= !agent.is_unreachable(now)
                    && (agent.has_queue(exchange.asked_at.unwrap_or(now), now)
                        || is_overload_cause(agent));
            }
            if failure.is_none() {
                absence.has_all_answers = false;
                absence.is_working |= exchange.voted_at.is_none()
                    && exchange.outdated_book_count == 0
                    && (exchange.asked_at).is_some_and(|time| agent.is_working_towards(time, now));
                absence.has_recent_queue |= exchange.voted_at.is_none()
                    && exchange.outdated_book_count == 0
                    && agent.backlog.has_recent_queue(now);
                absence.has_outdated_book |= exchange.outdated_book_count > 0;
                let is_delayed_by_load = is_overload_cause(agent)
                    && !(agent.is_late() || agent.is_unreachable(now))
                    && !agent.has_skipped_call(exchange.asked_at.unwrap_or(now), now);
                absence.is_stalled &= self.is_stalled(agent, now) && !is_delayed_by_load;
                absence.is_unreachable &= agent.is_unreachable(now);
            }
        }
        absence
    }

    /// Returns whether fewer calls would not make `agent` answer sooner. Its silence counts from the bank's first call.
    fn is_stalled(&self, agent: &Agent, now: Timestamp) -> bool {
        let asked_at = self.exchanges[0].asked_at.unwrap_or(now);
        agent.is_unreachable(now)
            || ((agent.measure_own_delay_ms(now) >= SILENCE_MS || agent.is_silent(asked_at, now))
                && !agent.has_queue(asked_at, now))
    }
}
