//! Whether this agent's bank can take its role in the cluster record.
//!
//! Invariant: the agent of a bank that is no member is ready only if its activation would fail no check.

use bulwark_transport::Channel;
use bulwark_types::{
    ids::{NodeId, WorkerId},
    record::MemberRole,
};

use crate::agent::Agent;

/// The most processes that `/readyz` names.
const MAX_NAMED_COUNT: usize = 8;

/// Returns the processes that a check needs, and that are down or have not installed this agent's keys.
fn list_awaited_processes(agent: &Agent) -> Vec<NodeId> {
    let (topology, record) = (agent.get_topology(), agent.get_record());
    let used_shards = agent.shards.list_used_ids();
    let is_disconnected = |node, channel| !agent.network.has_confirmed_keys(node, channel);
    let is_awaited = |&node: &NodeId| match node {
        NodeId::Agent(id) => {
            *record.get_role(id.bank) != MemberRole::Inactive
                && is_disconnected(node, Channel::Agent)
        }
        NodeId::Ledger(id) => {
            used_shards.contains(&id.shard) && is_disconnected(node, Channel::Ledger)
        }
        NodeId::Worker(_) | NodeId::Archive(_) => false,
    };
    let nodes = topology.list_endpoints().map(|(node, _)| node);
    let mut awaited = Vec::from_iter(nodes.filter(is_awaited));
    for shard in agent.shards.list_used() {
        let view = shard.get_newest_view();
        let readers = view.as_deref().map(|view| agent.find_readers(view));
        for (group, entry) in topology.list_shard_groups(shard.id) {
            let mask = (readers.as_ref()).map_or(0, |readers| readers.compute_reader_mask(group));
            let members = (0..entry.members.len() as u8).filter(|member| {
                mask & 1 << member == 0 && !record.draining_groups.contains(&group)
            });
            awaited.extend(members.map(|member| NodeId::Worker(WorkerId { group, member })));
        }
    }
    awaited
}

/// Names a policy under which checks can run, and whose version in force this agent lacks.
fn describe_missing_policy(agent: &Agent) -> Option<String> {
    let policies = agent.get_policies();
    let (name, _) = (agent.shards.list_used())
        .filter_map(|shard| shard.get_newest_view())
        .flat_map(|view| view.policies_in_use.clone())
        .find(|(_, digest)| policies.iter().all(|policy| policy.digest != *digest))?;
    Some(format!(
        "the bank's activation would fail the checks under policy {name:?}; copy the file of its version in force to policy_directory"
    ))
}

/// Returns why the agent is not ready for its bank's role.
pub fn describe_membership_fault(agent: &Agent) -> Option<String> {
    match agent.get_record().get_role(agent.bank) {
        MemberRole::Lender => None,
        MemberRole::InquiryOnly(_) => (agent.contributor.positions.has_book() || agent.holds.has_holds(agent)).then(|| {
            "this bank has a book or a hold, and is inquiry-only; have the authority activate it as a lender".into()
        }),
        MemberRole::Inactive => {
            let awaited = list_awaited_processes(agent);
            let names = Vec::from_iter(awaited.iter().take(MAX_NAMED_COUNT).map(NodeId::to_string));
            let fault = (!names.is_empty()).then(|| {
                format!(
                    "the bank's activation must wait for {} processes that are down or lack its revision: {}",
                    awaited.len(),
                    names.join(", ")
                )
            });
            fault.or_else(|| describe_missing_policy(agent))
        }
    }
}
