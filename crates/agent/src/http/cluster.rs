//! The cluster's status, for monitoring.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{Json, extract::State};
use bulwark_messages::{
    document::{AgentView, ClusterStatus, GroupPlacement},
    heartbeat::AgentReport,
    ledger_api::{Directory, LedgerRequest, LedgerResponse},
};
use bulwark_mpc::BLOCK_TRIPLE_COUNT;
use bulwark_transport::Channel;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    outage::get_max_missing_count,
    policy::DEFAULT_POLICY_NAME,
    record::MemberRole,
    wire,
};
use futures::future::join_all;

use crate::agent::Agent;

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns each shard's leader, totals and groups, and the late agents. It is not a stable interface.
#[utoipa::path(
    get,
    path = "/v1/cluster",
    tag = "consortium",
    responses((status = 200, body = ClusterStatus, description = "The status."))
)]
pub async fn get_cluster(State(agent): State<Arc<Agent>>) -> Json<ClusterStatus> {
    let requests = (agent.shards.values())
        .map(|shard| async { (shard.id, shard.ledger.get_directory_with_reports().await) });
    let (mut shards, mut agent_reports) = (BTreeMap::new(), BTreeMap::new());
    for (shard_id, response) in join_all(requests).await {
        let (directory, reports) = response.ok().unzip();
        shards.insert(shard_id, directory);
        if let Some(reports) = reports {
            let reports = (reports.into_iter()).map(|(id, report)| (NodeId::Agent(id), report));
            agent_reports.insert(shard_id, reports.collect());
        }
    }
    Json(ClusterStatus {
        block_triple_count: BLOCK_TRIPLE_COUNT,
        agent_view: build_agent_view(&agent, &shards, agent_reports).await,
        shards,
    })
}

async fn build_agent_view(
    agent: &Agent,
    directories: &BTreeMap<ShardId, Option<Directory>>,
    agent_reports: BTreeMap<ShardId, BTreeMap<NodeId, AgentReport>>,
) -> AgentView {
    let (led_shards, leaderless_shards): (Vec<_>, Vec<_>) =
        (agent.shards.values()).partition(|shard| directories[&shard.id].is_some());
    let probes = (leaderless_shards.iter()).map(|shard| probe_replicas(agent, shard.id));
    let (reachable_replicas, recovering_replicas): (_, Vec<_>) =
        join_all(probes).await.into_iter().unzip();
    let (topology, record) = (agent.get_topology(), agent.get_record());
    let views = Vec::from_iter(
        led_shards
            .iter()
            .filter_map(|shard| shard.get_newest_view()),
    );
    // A shard asks a former lender until it has reported the end of its holds.
    let (lenders, unasked_banks): (Vec<_>, _) =
        (topology.banks.keys().copied()).partition(|bank| {
            *record.get_role(*bank) == MemberRole::Lender
                || (views.iter()).any(|view| view.configuration.settings.banks.contains(bank))
        });
    let agent_delays_ms = topology.list_agents().map(|id| {
        let delays = (led_shards.iter()).map(|shard| shard.late_agents.get_agent_delay(id));
        let delay_ms = delays.max().unwrap_or_default().as_millis() as u64;
        (NodeId::Agent(id), delay_ms)
    });
    let groups = topology.groups.iter().map(|(&group, entry)| {
        let (shard, is_draining) = (entry.shard, record.draining_groups.contains(&group));
        (group, GroupPlacement { shard, is_draining })
    });
    let policy = agent.select_policy(DEFAULT_POLICY_NAME).ok();
    AgentView {
        name: Some(NodeId::Agent(agent.id)),
        agent_delays_ms: agent_delays_ms.collect(),
        max_missing_count: get_max_missing_count(lenders.len()),
        unasked_banks,
        groups: groups.collect(),
        spares: Vec::from_iter(topology.list_spares().map(|(id, _)| NodeId::Worker(id))),
        reachable_replicas,
        recovering_replicas: recovering_replicas.concat(),
        agent_reports,
        check_block_count: policy.map(|policy| policy.count_blocks()),
    }
}

/// Returns which replicas of `shard` answer, which each does without a leader, and those that recover.
async fn probe_replicas(agent: &Agent, shard: ShardId) -> ((ShardId, Vec<bool>), Vec<NodeId>) {
    let nodes =
        (0..REPLICA_COUNT as u8).map(|replica| NodeId::Ledger(ReplicaId { shard, replica }));
    let calls = nodes.clone().map(|node| {
        let request = LedgerRequest::GetVoterStatus;
        (agent.network).call(node, Channel::Ledger, wire::encode(&request), PROBE_TIMEOUT)
    });
    let results = join_all(calls).await;
    let recovering_replicas = nodes.zip(&results).filter_map(|(node, result)| {
        let response = wire::decode(result.as_ref().ok()?);
        matches!(response, Ok(LedgerResponse::VoterStatus(false))).then_some(node)
    });
    (
        (shard, results.iter().map(Result::is_ok).collect()),
        recovering_replicas.collect(),
    )
}
