//! What a bank's agents do to share one query budget. No contribution depends on another agent's answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bulwark_messages::{
    agent_api::{AgentRequest, ChargeAdoption},
    ledger_api::{ContributionSpan, ContributionUse},
};
use bulwark_transport::Channel;
use bulwark_types::{
    ids::{AgentId, NodeId},
    wire,
};
use futures::future::join_all;

use super::uses::fetch_uses;
use crate::{
    agent::Agent,
    config::QueryBudgetConfig,
    contributor::budget::{BucketKey, RefundableCharge, Uptime, get_submitter},
};

/// Delays only the answer to a submitter that has no unit left at this agent.
const ADOPTION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Adoption {
    pub spans: Vec<ContributionSpan>,
    /// Whether every agent with a lower index has answered.
    pub is_complete: bool,
}

/// Returns those of `spans` that an agent with a lower index has charged too, and now answers for.
/// A unit only ever moves to a lower index, so one agent always keeps it.
pub async fn find_adopted_spans(
    agent: &Agent,
    key: &BucketKey,
    spans: &[ContributionSpan],
) -> Adoption {
    let Some(Ok(shard)) = spans.first().map(|span| agent.find_job_shard(span.job_id)) else {
        return Adoption::default();
    };
    let ask_sibling = async |sibling| {
        let request = wire::encode(&AgentRequest::AdoptCharges(ChargeAdoption {
            bucket_key: *key,
            spans: spans.to_vec(),
        }));
        let call = (agent.network).call(
            NodeId::Agent(sibling),
            Channel::Agent,
            request,
            ADOPTION_TIMEOUT,
        );
        wire::decode::<Vec<ContributionSpan>>(&call.await.ok()?).ok()
    };
    let siblings = (0..agent.id.index)
        .map(|index| AgentId { index, ..agent.id })
        .filter(|&sibling| shard.late_agents.get_agent_delay(sibling) < ADOPTION_TIMEOUT);
    let answers = Vec::from_iter(
        join_all(siblings.map(ask_sibling))
            .await
            .into_iter()
            .flatten(),
    );
    Adoption {
        spans: answers.concat(),
        is_complete: answers.len() == usize::from(agent.id.index),
    }
}

/// Answers the `request` of the authenticated `sender` with the spans that this agent adopts.
/// Returns `None` if the ledger or the store fails, since the sender takes any answer as final.
pub async fn adopt_charges(
    agent: &Agent,
    sender: AgentId,
    request: &ChargeAdoption,
) -> Option<Vec<ContributionSpan>> {
    if sender.bank != agent.bank || sender.index <= agent.id.index {
        return Some(Vec::new());
    }
    let topology = agent.get_topology();
    let get_shard_id = |span: &ContributionSpan| topology.get_job_shard(span.job_id);
    let fetch_history = async |shard_id| {
        let history = agent.shards.get(shard_id).ok()?.ledger.get_history_bounds();
        Some((shard_id, history.await.ok()?))
    };
    let shard_ids = BTreeSet::from_iter(request.spans.iter().map(get_shard_id));
    let histories: BTreeMap<_, _> = (join_all(shard_ids.into_iter().map(fetch_history)).await)
        .into_iter()
        .collect::<Option<_>>()?;
    let spans =
        Vec::from_iter((request.spans.iter()).map(|span| (*span, histories[&get_shard_id(span)])));
    let budget = &agent.contributor.budget;
    let mut adopted_spans = (budget
        .adopt_charges(&request.bucket_key, &spans, Uptime::now())
        .await)
        .ok()?;
    adopted_spans.extend(
        find_repeated_failures(agent, request)
            .await
            .into_iter()
            .flatten(),
    );
    Some(adopted_spans)
}

/// Returns the spans of `request` that ended in `input_out_of_range`, if this agent keeps the unit of such a job.
async fn find_repeated_failures(
    agent: &Agent,
    request: &ChargeAdoption,
) -> Option<Vec<ContributionSpan>> {
    let find_failures = async |charges: Vec<RefundableCharge>| {
        let (uses, _) = fetch_uses(agent, get_submitter(&request.bucket_key), &charges).await;
        let failures =
            (charges.iter().zip(uses)).filter(|&(_, usage)| usage == ContributionUse::OutOfRange);
        Some(Vec::from_iter(failures.map(|(charge, _)| charge.span)))
            .filter(|spans| !spans.is_empty())
    };
    let charges = (request.spans.iter()).map(|&span| RefundableCharge {
        span,
        first_deadline: span.since,
    });
    let spans = find_failures(charges.collect()).await?;
    let own_charges =
        (agent.contributor.budget).list_refundable_charges(&request.bucket_key, Uptime::now());
    find_failures(own_charges.await.ok()?)
        .await
        .and(Some(spans))
}

/// Reduces this agent's share of `budget` whenever its bank has more agents than `agent_count`.
pub async fn update_budget_share_forever(
    agent: Arc<Agent>,
    budget: QueryBudgetConfig,
    mut agent_count: u8,
) {
    loop {
        agent_count = agent.wait_for_agent_count_above(agent_count).await;
        let share = budget.compute_share(agent.id.index, agent_count);
        tracing::info!(
            agent_count,
            share.max_query_count,
            "the share of the query budget has changed"
        );
        if let Err(error) = agent
            .contributor
            .budget
            .change_config(share, Uptime::now())
            .await
        {
            tracing::error!(%error, "cannot reopen the query budget");
        }
    }
}
