//! Whether this agent's revision of the topology lets it run checks in a shard.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_node::Readiness;
use bulwark_protocol::{
    heartbeat::HEARTBEAT_INTERVAL_MS,
    ids::{BankId, NodeId},
    outage::MIN_DOWN_DELAY,
};
use bulwark_transport::Channel;
use tokio::time::{Instant, sleep};

use crate::{
    agent::Agent,
    shard::{Shard, ShardView},
};

/// Names a member bank of `shard` that this agent's topology lacks, and without which the ledger
/// would admit no consortium-wide check.
pub fn describe_unreachable_bank(agent: &Agent, shard: &Shard, view: &ShardView) -> Option<String> {
    let (topology, settings) = (agent.get_topology(), &view.configuration.as_ref()?.settings);
    let bank = settings.banks.iter().find(|&&bank| {
        !topology.banks.contains_key(&bank)
            && !settings.joining_banks.contains_key(&bank)
            && shard.late_agents.get_agent_delay(bank.into()).is_zero()
    })?;
    Some(format!(
        "{bank} is a member in revision {}, which shard {} applies, and not in this agent's revision {}",
        settings.revision, shard.id, topology.revision
    ))
}

/// Names a group that cannot unseal this agent's inputs, if the agent is the outdated side or has no other group.
fn describe_unusable_group(agent: &Agent, shard: &Shard, view: &ShardView) -> Option<String> {
    let readers = agent.find_readers(view);
    let (usable_groups, unusable_groups): (Vec<_>, Vec<_>) =
        (readers.topology.list_shard_groups(shard.id))
            .map(|(group, _)| group)
            .filter(|&group| !readers.is_draining(group))
            .partition(|&group| readers.find_contribution_mask(group).is_some());
    let group = (unusable_groups.into_iter())
        .find(|&group| usable_groups.is_empty() || readers.has_newer_keys(group))?;
    Some(format!(
        "the members of group {group} have other keys than this agent's revision {}; install the newest revision on both sides",
        readers.topology.revision
    ))
}

/// Names a group that gets the shard's jobs, and that this agent's topology lacks.
fn describe_unknown_group(agent: &Agent, view: &ShardView) -> Option<String> {
    let readers = agent.find_readers(view);
    let status = view.groups.iter().find(|status| {
        status.is_available
            && !readers.is_draining(status.group)
            && !readers.topology.groups.contains_key(&status.group)
    })?;
    Some(format!(
        "group {} gets jobs, and is not in this agent's revision {}",
        status.group, readers.topology.revision
    ))
}

/// Returns the banks that this agent cannot connect to, and whose absence a shard would not confirm.
fn list_disconnected_banks(agent: &Agent) -> Vec<BankId> {
    let topology = agent.get_topology();
    let is_connected =
        |peer| (agent.network).has_outbound_connection(NodeId::Agent(peer), Channel::Agent);
    let is_required = |shard: &Shard, bank| {
        let configuration = (shard.get_newest_view()).and_then(|view| view.configuration.clone());
        shard.is_ready()
            && configuration
                .is_some_and(|configuration| configuration.settings.banks.contains(&bank))
            && (topology.list_bank_agents(bank))
                .any(|peer| shard.late_agents.get_agent_delay(peer).is_zero())
    };
    (topology.banks.keys().copied())
        .filter(|&bank| bank != agent.bank && !topology.list_bank_agents(bank).any(is_connected))
        .filter(|&bank| {
            agent
                .shards
                .list_used()
                .any(|shard| is_required(shard, bank))
        })
        .collect()
}

/// Makes the agent not ready while it cannot connect to a running bank, as when one of the two lacks the
/// other's revision. Within `MIN_DOWN_DELAY`, the ledger lists a bank that is itself at fault as late.
pub async fn report_disconnected_banks_forever(agent: Arc<Agent>, readiness: Readiness) {
    let mut disconnected_at = BTreeMap::<BankId, Instant>::new();
    loop {
        sleep(Duration::from_millis(HEARTBEAT_INTERVAL_MS)).await;
        let now = Instant::now();
        disconnected_at = (list_disconnected_banks(&agent).into_iter())
            .map(|bank| (bank, disconnected_at.get(&bank).copied().unwrap_or(now)))
            .collect();
        let entry = (disconnected_at.iter()).find(|&(_, &time)| now >= time + MIN_DOWN_DELAY);
        let cause = entry.map(|(bank, _)| {
            format!("this agent cannot connect to {bank}, which runs; install the newest revision on both sides, and check the firewall")
        });
        readiness.set_fault("connections", cause);
    }
}

/// Makes the agent not ready while its revision keeps it from a used shard's checks.
pub fn update_topology_fault(agent: &Agent, readiness: &Readiness) {
    let cause = agent.shards.list_used_ids().into_iter().find_map(|id| {
        let shard = match agent.shards.get(id) {
            Ok(shard) => shard,
            Err(error) => return Some(error.to_string()),
        };
        let view = shard.get_newest_view()?;
        describe_unreachable_bank(agent, shard, &view)
            .or_else(|| describe_unusable_group(agent, shard, &view))
            .or_else(|| describe_unknown_group(agent, &view))
    });
    readiness.set_fault("topology", cause);
}
