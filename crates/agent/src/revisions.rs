//! Whether this agent's revision of the topology lets it run checks in a shard.

use bulwark_node::Readiness;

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
    });
    readiness.set_fault("topology", cause);
}
