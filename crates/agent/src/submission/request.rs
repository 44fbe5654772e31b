//! Asks one bank for its contribution. Only this module chooses the agent that answers for a bank.

use std::{
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use bulwark_messages::agent_api::{
    AgentRequest, ContributionFailure, ContributionFailureReason, ContributionReply,
    ContributionRequest, ContributionResponse,
};
use bulwark_transport::Channel;
use bulwark_types::{
    ids::{AgentId, BankId, NodeId},
    job::MAX_SEALED_INPUT_BYTES,
    wire,
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{agent::Agent, contribution::answer_request, routing::is_delay_shared};

const RETRY_DELAY: Duration = Duration::from_millis(40);
/// Thousands of requests can wait for one bank, and must leave the CPU to the other jobs.
const LATE_AGENT_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Longer than any collection, which cancels its requests when it ends.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// One agent's failure stands for its bank this long before the collection ends.
const FAILURE_MARGIN: Duration = Duration::from_millis(20);

/// One job's request, which every bank gets.
pub struct SharedRequest {
    request: ContributionRequest,
    payload: Bytes,
    /// The end of the collection. Retries become more frequent as it nears.
    deadline: Instant,
    answered_bank_count: AtomicUsize,
}

impl SharedRequest {
    pub fn new(request: ContributionRequest, deadline: Instant) -> Self {
        Self {
            payload: wire::encode(&AgentRequest::Contribute(request.clone())),
            request,
            deadline,
            answered_bank_count: AtomicUsize::new(0),
        }
    }

    /// Waits for the answer of `bank`, without a timeout.
    pub async fn ask_bank(&self, agent: &Agent, bank: BankId) -> ContributionResponse {
        let agents = Vec::from_iter(agent.get_topology().list_bank_agents(bank));
        let response = match agents.len() {
            0 | 1 => self.ask_until_answered(agent, bank.into()).await,
            _ => self.ask_with_failover(agent, agents).await,
        };
        self.answered_bank_count.fetch_add(1, Ordering::Relaxed);
        response
    }

    fn is_delay_shared(&self) -> bool {
        let answered_count = self.answered_bank_count.load(Ordering::Relaxed);
        is_delay_shared(answered_count, self.request.header.contributors.len())
    }

    /// Repeats the request until `target` answers, which outlasts its restart.
    async fn ask_until_answered(&self, agent: &Agent, target: AgentId) -> ContributionResponse {
        loop {
            if let Some(response) = self.ask_agent(agent, target).await {
                return response;
            }
            sleep(self.get_retry_delay(agent, target)).await;
        }
    }

    /// Asks the next of one bank's `agents` whenever the previous one fails, refuses or takes longer
    /// than the hedge delay. Returns the first contribution. A failure is returned only once every
    /// other agent has failed too, is known to be too late, or has had the whole collection time.
    async fn ask_with_failover(
        &self,
        agent: &Agent,
        mut agents: Vec<AgentId>,
    ) -> ContributionResponse {
        let (router, bank) = (&agent.pending_submissions.router, agents[0].bank);
        let shard = agent.get_job_shard(self.request.header.job_id);
        let started_at = Instant::now();
        agents.sort_by_key(|&target| target != agent.id);
        router.sort_agents(
            &mut agents,
            |target| !shard.late_agents.get_agent_delay(target).is_zero(),
            started_at,
        );
        let collection_time = self.deadline - started_at;
        let hedge_delay = router.get_hedge_delay(bank).min(collection_time / 2);
        let is_too_late =
            |&target: &AgentId| shard.late_agents.get_agent_delay(target) > collection_time;
        let attempt = |position: usize, delay: Option<Duration>| {
            let target = agents[position];
            async move {
                if let Some(delay) = delay {
                    sleep(delay).await;
                }
                let sent_at = Instant::now();
                (position, sent_at, self.ask_agent(agent, target).await)
            }
        };
        let mut attempts = FuturesUnordered::from_iter([attempt(0, None)]);
        let (mut unasked_positions, mut silent_agents) = (1..agents.len(), agents.clone());
        let (mut failure, mut exhausted_agents) = (None, Vec::new());
        let mut timer = pin!(sleep_until(started_at + hedge_delay));
        let last_failure_time = self.deadline - FAILURE_MARGIN;
        loop {
            tokio::select! {
                biased;
                Some((position, sent_at, response)) = attempts.next() => match response {
                    Some(response) if response.get_failure_reason().is_none() => {
                        let now = Instant::now();
                        let bypassed_agents = (agents[..position].iter().copied())
                            .filter(|target| !exhausted_agents.contains(target));
                        router.record_contribution(agents[position], now - sent_at, bypassed_agents, now);
                        return response;
                    }
                    Some(response) => {
                        if response.get_failure_reason() == Some(ContributionFailureReason::BudgetExhausted) {
                            exhausted_agents.push(agents[position]);
                        }
                        silent_agents.retain(|&target| target != agents[position]);
                        let combined = combine_failures(failure.take(), response);
                        if silent_agents.is_empty() {
                            return combined;
                        }
                        failure = Some(combined);
                    }
                    None => {
                        attempts.push(attempt(position, Some(self.get_retry_delay(agent, agents[position]))));
                        if unasked_positions.is_empty() {
                            continue;
                        }
                    }
                },
                () = &mut timer, if failure.is_some() || !unasked_positions.is_empty() => {
                    let last_hedge_time = started_at + collection_time / 2;
                    if failure.is_none() && Instant::now() < last_hedge_time && self.is_delay_shared() {
                        timer.as_mut().reset(last_hedge_time.min(Instant::now() + hedge_delay));
                        continue;
                    }
                    let has_no_chance = Instant::now() >= last_failure_time || silent_agents.iter().all(is_too_late);
                    if let Some(failure) = failure.take_if(|_| unasked_positions.is_empty() && has_no_chance) {
                        return failure;
                    }
                }
            }
            attempts.extend(
                unasked_positions
                    .next()
                    .map(|position| attempt(position, None)),
            );
            timer
                .as_mut()
                .reset(last_failure_time.min(Instant::now() + hedge_delay));
        }
    }

    /// Returns `None` if the connection to `target` fails.
    async fn ask_agent(&self, agent: &Agent, target: AgentId) -> Option<ContributionResponse> {
        if target == agent.id {
            // Boxed, since it is many times the size of a call.
            return Some(Box::pin(answer_request(agent, self.request.clone())).await);
        }
        let (node, payload) = (NodeId::Agent(target), self.payload.clone());
        let call = (agent.network).call(node, Channel::Agent, payload, CALL_TIMEOUT);
        let reply = decode_reply(&call.await.ok()?);
        // A further agent gets few requests, so it cannot count the consortium's load itself.
        if agent.id.index > 0 {
            agent.batch_schedule.record_reply(reply.is_busy);
        }
        Some(reply.response)
    }

    fn get_retry_delay(&self, agent: &Agent, target: AgentId) -> Duration {
        let (shard, now) = (
            agent.get_job_shard(self.request.header.job_id),
            Instant::now(),
        );
        let delay = match shard.late_agents.get_agent_delay(target).is_zero() {
            true => RETRY_DELAY,
            false => LATE_AGENT_RETRY_DELAY,
        };
        delay.min((self.deadline - now) / 2).max(RETRY_DELAY)
    }
}

/// Returns what a bank has answered if one agent gave `previous` and another one `next`. A refusal
/// takes precedence, so that an exhausted budget never reads as an outage.
fn combine_failures(
    previous: Option<ContributionResponse>,
    next: ContributionResponse,
) -> ContributionResponse {
    use ContributionResponse::{Refused, Unavailable};
    let get_precedence = |response: &ContributionResponse| match response {
        Refused(failure) if failure.reason.may_be_lateness() => 0,
        Unavailable(..) => 1,
        Refused(failure) if failure.reason == ContributionFailureReason::BudgetExhausted => 3,
        _ => 2,
    };
    match (previous, next) {
        (Some(Unavailable(failure, statement)), Unavailable(_, other)) => {
            Unavailable(failure, statement.merge(other))
        }
        (Some(previous), next) if get_precedence(&previous) >= get_precedence(&next) => previous,
        (_, next) => next,
    }
}

fn decode_reply(payload: &[u8]) -> ContributionReply {
    let is_valid = |reply: &ContributionReply| match &reply.response {
        ContributionResponse::Sealed(input) | ContributionResponse::PartlyReadable(input, _) => {
            input.0.len() <= MAX_SEALED_INPUT_BYTES
        }
        ContributionResponse::Refused(_) | ContributionResponse::RefusedCandidate(..) => true,
        ContributionResponse::Unavailable(_, statement) => statement.is_well_formed(),
    };
    (wire::decode(payload).ok().filter(is_valid)).unwrap_or_else(|| {
        ContributionResponse::Refused(ContributionFailure {
            reason: ContributionFailureReason::InvalidResponse,
            detail: "its response is malformed".into(),
            retry_delay: None,
        })
        .into()
    })
}
