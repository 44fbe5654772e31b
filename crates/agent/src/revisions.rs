//! Whether this agent's revision of the topology lets it run checks in a shard.
//!
//! Banks exchange no messages. A handshake between two agents shows that each has the other's keys.
//! A bank counts as connected until an attempt to connect to it fails.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;
use bulwark_node::Readiness;
use bulwark_transport::Channel;
use bulwark_types::{
    MAX_COLLUDING_COUNT,
    ids::{BankId, NodeId},
    outage::MIN_DOWN_DELAY,
};
use tokio::time::{Instant, sleep};

use crate::{
    agent::Agent,
    shard::{Shard, ShardView},
};

/// Names a member bank of `shard` that this agent's topology lacks, and without which the ledger
/// would admit no consortium-wide check.
pub fn describe_unreachable_bank(agent: &Agent, shard: &Shard, view: &ShardView) -> Option<String> {
    let (topology, settings) = (agent.get_topology(), &view.configuration.settings);
    let bank = settings.banks.iter().find(|&&bank| {
        !topology.banks.contains_key(&bank)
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

/// Names a group that the agent's topology lacks, if every other group that gets jobs has a member of its bank.
fn describe_unknown_group(agent: &Agent, view: &ShardView) -> Option<String> {
    let readers = agent.find_readers(view);
    let entries = &readers.topology.groups;
    let (known_groups, unknown_groups): (Vec<_>, Vec<_>) = (view.groups.iter())
        .filter(|status| status.is_available && !readers.is_draining(status.group))
        .map(|status| status.group)
        .partition(|group| entries.contains_key(group));
    let group = unknown_groups.first()?;
    let is_required = (known_groups.iter())
        .all(|group| (entries[group].members.iter()).any(|member| member.operator == agent.bank));
    is_required.then(|| {
        format!(
            "this bank must use group {group}, which is not in this agent's revision {}",
            readers.topology.revision
        )
    })
}

/// The agent's connections to the other banks at one time.
struct ConnectionSample {
    /// The revision of the agent's topology.
    revision: u64,
    /// Whether a shard applies a later revision.
    is_outdated: bool,
    connected_banks: Vec<BankId>,
    /// The remaining banks whose absence a shard would not confirm.
    disconnected_banks: Vec<BankId>,
}

fn sample_connections(agent: &Agent) -> ConnectionSample {
    let topology = agent.get_topology();
    let is_connected =
        |peer| (agent.network).has_confirmed_keys(NodeId::Agent(peer), Channel::Agent);
    let get_configuration = |shard: &Shard| Some(shard.get_newest_view()?.configuration.clone());
    let is_required = |shard: &Shard, bank| {
        shard.is_ready()
            && get_configuration(shard)
                .is_some_and(|configuration| configuration.settings.banks.contains(&bank))
            && (topology.list_bank_agents(bank))
                .any(|peer| shard.late_agents.get_agent_delay(peer).is_zero())
    };
    let (connected_banks, mut disconnected_banks): (Vec<_>, Vec<_>) =
        (topology.banks.keys().copied())
            .filter(|&bank| bank != agent.bank)
            .partition(|&bank| topology.list_bank_agents(bank).any(is_connected));
    disconnected_banks
        .retain(|&bank| (agent.shards.list_used()).any(|shard| is_required(shard, bank)));
    ConnectionSample {
        revision: topology.revision,
        is_outdated: (agent.shards.list_used().filter_map(get_configuration))
            .any(|configuration| configuration.settings.revision > topology.revision),
        connected_banks,
        disconnected_banks,
    }
}

#[derive(Default)]
struct ConnectionHistory {
    /// The agent's revision at its last connection to each bank.
    connected_revisions: BTreeMap<BankId, u64>,
    disconnected_at: BTreeMap<BankId, Instant>,
}

impl ConnectionHistory {
    /// Records `sample`, and returns a bank whose disconnection can be this agent's fault. It is not if the
    /// agent's revision is current, has reached that bank before, and still reaches half of the banks.
    fn find_own_fault(&mut self, sample: ConnectionSample, now: Instant) -> Option<BankId> {
        let is_isolated = sample.connected_banks.len() < sample.disconnected_banks.len();
        (self.connected_revisions).extend(
            sample
                .connected_banks
                .iter()
                .map(|&bank| (bank, sample.revision)),
        );
        self.disconnected_at = (sample.disconnected_banks.iter())
            .map(|&bank| (bank, *self.disconnected_at.get(&bank).unwrap_or(&now)))
            .collect();
        // Within `MIN_DOWN_DELAY`, the ledger lists a bank that no other one reaches as late.
        (sample.disconnected_banks.into_iter())
            .filter(|bank| now >= self.disconnected_at[bank] + MIN_DOWN_DELAY)
            .find(|bank| {
                sample.is_outdated
                    || is_isolated
                    || self.connected_revisions.get(bank) != Some(&sample.revision)
            })
    }

    /// Returns whether the banks that have stayed disconnected outnumber `connected_count`, and those that may collude.
    /// A bank with an inbound connection counts as connected, since it has this agent's keys.
    fn is_isolated(
        &self,
        connected_count: usize,
        has_inbound_connection: impl Fn(BankId) -> bool,
        now: Instant,
    ) -> bool {
        let (inbound_banks, other_banks): (Vec<BankId>, Vec<_>) =
            (self.disconnected_at.keys()).partition(|&&bank| has_inbound_connection(bank));
        let disconnected_count = (other_banks.iter())
            .filter(|&bank| now >= self.disconnected_at[bank] + MIN_DOWN_DELAY)
            .count();
        disconnected_count > (connected_count + inbound_banks.len()).max(MAX_COLLUDING_COUNT)
    }
}

/// Makes the agent not ready while its revision or its network keeps it from connecting to a running bank,
/// and records whether it is isolated.
pub async fn report_disconnected_banks_forever(agent: Arc<Agent>, readiness: Readiness) {
    let mut history = ConnectionHistory::default();
    loop {
        sleep(Duration::from_millis(HEARTBEAT_INTERVAL_MS)).await;
        let (sample, now) = (sample_connections(&agent), Instant::now());
        let connected_count = sample.connected_banks.len();
        let bank = history.find_own_fault(sample, now);
        let topology = agent.get_topology();
        let has_inbound_connection = |bank| {
            topology.list_bank_agents(bank).any(|peer| {
                (agent.network).has_inbound_connection(NodeId::Agent(peer), Channel::Agent)
            })
        };
        let is_isolated = history.is_isolated(connected_count, has_inbound_connection, now);
        agent.is_isolated.store(is_isolated, Ordering::Relaxed);
        let cause = bank.map(|bank| {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn isolation_needs_a_majority_of_more_banks_than_may_collude() {
        for (connected_count, bank_count, is_expected) in
            [(1, 4, true), (3, 6, false), (0, 2, false)]
        {
            let sample = ConnectionSample {
                revision: 1,
                is_outdated: false,
                connected_banks: (0..connected_count).map(BankId).collect(),
                disconnected_banks: (connected_count..bank_count).map(BankId).collect(),
            };
            let (mut history, now) = (ConnectionHistory::default(), Instant::now());
            history.find_own_fault(sample, now);
            let results = [now, now + MIN_DOWN_DELAY]
                .map(|time| history.is_isolated(connected_count.into(), |_| false, time));
            assert_eq!(results, [false, is_expected]);
        }
    }

    #[test]
    fn agent_with_inbound_connections_from_half_of_the_banks_is_not_isolated() {
        let now = Instant::now();
        let history = ConnectionHistory {
            disconnected_at: (0..6).map(|bank| (BankId(bank), now)).collect(),
            ..Default::default()
        };
        let results = [2, 3, 6].map(|inbound_count| {
            history.is_isolated(0, |bank| bank.0 < inbound_count, now + MIN_DOWN_DELAY)
        });
        assert_eq!(results, [true, false, false]);
    }

    #[test]
    fn the_loss_of_one_bank_is_no_fault_of_a_current_agent() {
        for (revision, is_outdated, connected_count, expected_bank) in [
            (1, false, 3, None),
            (1, true, 3, Some(BankId(3))),
            (2, false, 3, Some(BankId(3))),
            (1, false, 1, Some(BankId(1))),
        ] {
            let build_sample = |revision, connected_count| ConnectionSample {
                revision,
                is_outdated,
                connected_banks: (0..connected_count).map(BankId).collect(),
                disconnected_banks: (connected_count..4).map(BankId).collect(),
            };
            let (mut history, now) = (ConnectionHistory::default(), Instant::now());
            assert_eq!(history.find_own_fault(build_sample(1, 4), now), None);
            let banks = [now, now + MIN_DOWN_DELAY]
                .map(|time| history.find_own_fault(build_sample(revision, connected_count), time));
            assert_eq!(banks, [None, expected_bank]);
        }
    }
}
