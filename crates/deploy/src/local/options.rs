//! The shape of a cluster on one machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use bulwark_node::agent_config::{
    AgentConfig, CsvConfig, PositionSourceConfig, parse_callback_url,
};
use bulwark_types::{
    GROUP_SIZE, MAX_AGENT_COUNT, REPLICA_COUNT,
    ids::{AgentId, BankId, GroupId, NodeId, ReplicaId, ShardId, WorkerId},
    topology::ClusterSettings,
};

use super::{
    ports::PortReservation,
    positions_directory::{check_file_names, find_book},
};
use crate::{DeployError, Plan, ProcessPlan, plan::expand_callback_url};

const MAX_PROCESS_COUNT: usize = 5000;
const GROUPS_PER_SHARD: u16 = 20;
/// Adjacent groups then have no operator in common, so either can lend the other any guest.
const MIN_OPERATOR_COUNT: usize = 2 * GROUP_SIZE;

/// Enough for a group with two members down, or with one member and one spare.
const SPARE_COUNT: u8 = 2;

/// The settings of a new [`LocalCluster`](super::LocalCluster).
#[derive(Debug, Clone)]
pub struct ClusterOptions {
    /// Groups of five workers.
    pub group_count: u16,
    /// Ledger shards. `None` is one for every 20 groups.
    pub shard_count: Option<u16>,
    /// Whether each shard has an archive.
    pub has_archives: bool,
    /// Banks with an agent. Below 10, further banks operate workers but run no agent.
    pub bank_count: u16,
    /// The agents of each bank.
    pub agents_per_bank: u8,
    /// Holds `bank-NN.csv` files. A bank that has never had a file has no positions.
    pub positions_directory: Option<PathBuf>,
    /// The callback URL of each bank that has one.
    pub callback_urls: BTreeMap<BankId, String>,
    /// The query budget per submitter and borrower. `None` keeps the default or the current one.
    pub max_query_count: Option<u32>,
    /// The initial policy. `None` is the built-in one.
    pub policy_file: Option<PathBuf>,
    /// Settings on which all processes must agree.
    pub settings: ClusterSettings,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            group_count: 2,
            shard_count: None,
            has_archives: false,
            bank_count: 10,
            agents_per_bank: 1,
            positions_directory: None,
            callback_urls: BTreeMap::new(),
            max_query_count: None,
            policy_file: None,
            settings: ClusterSettings::default(),
        }
    }
}

impl ClusterOptions {
    /// Returns `shard_count` or its default.
    pub fn get_shard_count(&self) -> u16 {
        self.shard_count
            .unwrap_or(self.group_count.div_ceil(GROUPS_PER_SHARD))
    }

    /// Registers `url` as the callback URL of every bank, with `{bank}` replaced by the bank's ID.
    pub fn set_callback_url(&mut self, url: &str) {
        self.callback_urls = (0..self.bank_count)
            .map(|bank| (BankId(bank), url.to_owned()))
            .collect();
    }

    pub(super) fn validate(&self) -> Result<(), DeployError> {
        let (group_count, shard_count) = (self.group_count, self.get_shard_count());
        if group_count == 0 || self.bank_count == 0 {
            return Err(DeployError::Invalid(
                "a cluster needs at least 1 group and 1 bank".into(),
            ));
        }
        if !(1..=group_count).contains(&shard_count) {
            return Err(DeployError::Invalid(format!(
                "the shard count is {shard_count}, expected 1 to the group count ({group_count})"
            )));
        }
        if !(1..=MAX_AGENT_COUNT).contains(&self.agents_per_bank) {
            return Err(DeployError::Invalid(format!(
                "the agent count of a bank is {}, expected 1 to {MAX_AGENT_COUNT}",
                self.agents_per_bank
            )));
        }
        let process_count = GROUP_SIZE * usize::from(group_count)
            + (REPLICA_COUNT + usize::from(self.has_archives)) * usize::from(shard_count)
            + usize::from(self.bank_count) * usize::from(self.agents_per_bank);
        if process_count > MAX_PROCESS_COUNT {
            return Err(DeployError::Invalid(format!(
                "the cluster has {process_count} processes, but one machine has ports for {MAX_PROCESS_COUNT}"
            )));
        }
        if let Some(directory) = &self.positions_directory {
            check_file_names(directory, self.bank_count)?;
        }
        for (&bank, url) in &self.callback_urls {
            parse_callback_url(&expand_callback_url(url, bank))
                .map_err(|error| DeployError::Invalid(format!("{error:#}")))?;
        }
        Ok(())
    }

    pub(super) fn build_plan(&self, ports: &mut PortReservation) -> Result<Plan, DeployError> {
        let shard_count = self.get_shard_count();
        let mut processes = Vec::new();
        for shard in (0..shard_count).map(ShardId) {
            for replica in 0..REPLICA_COUNT as u8 {
                processes.push(ports.plan_process(NodeId::Ledger(ReplicaId { shard, replica }))?);
            }
        }
        for group in 0..self.group_count {
            let shard = u32::from(group) * u32::from(shard_count) / u32::from(self.group_count);
            processes.extend(plan_group(
                GroupId(group),
                ShardId(shard as u16),
                self.bank_count,
                ports,
            )?);
        }
        for shard in (0..shard_count).map(ShardId) {
            let operators = (processes.iter().filter(|process| process.shard == shard))
                .filter_map(|process| process.operator)
                .collect();
            processes.extend(plan_spares(shard, &operators, ports)?);
        }
        for bank in (0..self.bank_count).map(BankId) {
            for index in 0..self.agents_per_bank {
                processes.push(ProcessPlan {
                    agent: Some(toml::toml! { positions = { source = "none" } }),
                    ..ports.plan_process(NodeId::Agent(AgentId { bank, index }))?
                });
            }
        }
        for shard in (0..shard_count).map(ShardId).filter(|_| self.has_archives) {
            processes.push(ports.plan_process(NodeId::Archive(ReplicaId { shard, replica: 0 }))?);
        }
        Ok(Plan {
            policy_file: self.policy_file.clone(),
            settings: self.settings.clone(),
            processes,
        })
    }

    /// Overwrites those settings of `bank`'s agent that these options set.
    pub(super) fn apply_to_agent(
        &self,
        bank: BankId,
        agent: &mut AgentConfig,
    ) -> Result<(), DeployError> {
        if let Some(directory) = &self.positions_directory {
            match (find_book(directory, bank)?, &mut agent.positions) {
                (Some(path), PositionSourceConfig::Csv(config)) => config.path = path,
                (Some(path), source) => {
                    *source = PositionSourceConfig::Csv(CsvConfig {
                        path,
                        ..CsvConfig::default()
                    });
                }
                (None, PositionSourceConfig::Csv(_)) => {
                    return Err(DeployError::Invalid(format!(
                        "{bank} has had a book, but {} has no {bank}.csv; restore the file, or declare an empty book with the row Total,0,0,0",
                        directory.display()
                    )));
                }
                (None, _) => {}
            }
        }
        // A trial cluster reads plain files, unless its operator has chosen otherwise.
        if let PositionSourceConfig::Csv(config) = &mut agent.positions {
            config.require_totals.get_or_insert(false);
        }
        if let Some(url) = self.callback_urls.get(&bank) {
            agent.callback_url = Some(expand_callback_url(url, bank));
        }
        if let Some(max_query_count) = self.max_query_count {
            agent.query_budget.max_query_count = max_query_count;
        }
        Ok(())
    }
}

/// Plans the members of `group`. The banks operate workers in turn.
pub(super) fn plan_group(
    group: GroupId,
    shard: ShardId,
    bank_count: u16,
    ports: &mut PortReservation,
) -> Result<Vec<ProcessPlan>, DeployError> {
    let operator_count = usize::from(bank_count).max(MIN_OPERATOR_COUNT);
    let plan_member = |member: u8| {
        let worker_index = usize::from(group.0) * GROUP_SIZE + usize::from(member);
        Ok(ProcessPlan {
            operator: Some(BankId((worker_index % operator_count) as u16)),
            shard,
            ..ports.plan_process(NodeId::Worker(WorkerId { group, member }))?
        })
    };
    (0..GROUP_SIZE as u8).map(plan_member).collect()
}

/// Plans spare workers if the `operators` of the workers of `shard` are those of one group.
pub(super) fn plan_spares(
    shard: ShardId,
    operators: &BTreeSet<BankId>,
    ports: &mut PortReservation,
) -> Result<Vec<ProcessPlan>, DeployError> {
    let spare_count = if operators.len() == GROUP_SIZE {
        SPARE_COUNT
    } else {
        0
    };
    let other_operators = (0..).map(BankId).filter(|bank| !operators.contains(bank));
    (0..spare_count)
        .filter_map(|index| WorkerId::new_spare(shard, index))
        .zip(other_operators)
        .map(|(id, operator)| {
            Ok(ProcessPlan {
                operator: Some(operator),
                shard,
                ..ports.plan_process(NodeId::Worker(id))?
            })
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_group_has_distinct_operators_and_guests_in_its_shard() {
        for (group_count, shard_count, bank_count) in [
            (2, None, 1),
            (2, None, 5),
            (4, Some(2), 7),
            (3, None, 11),
            (24, Some(12), 60),
            (41, None, 60),
        ] {
            let options = ClusterOptions {
                group_count,
                shard_count,
                bank_count,
                ..ClusterOptions::default()
            };
            let mut operators = BTreeMap::<_, BTreeMap<_, std::collections::BTreeSet<_>>>::new();
            for process in options
                .build_plan(&mut PortReservation::default())
                .unwrap()
                .processes
            {
                if let NodeId::Worker(worker) = process.name {
                    operators
                        .entry(process.shard)
                        .or_default()
                        .entry(worker.group)
                        .or_default()
                        .insert(process.operator.unwrap());
                }
            }
            assert_eq!(
                operators.len(),
                usize::from(shard_count.unwrap_or(group_count.div_ceil(20)))
            );
            for groups in operators.values() {
                for group in groups.values() {
                    assert_eq!(group.len(), GROUP_SIZE);
                    assert!(
                        groups.values().any(|other| other.is_disjoint(group)),
                        "{options:?}"
                    );
                }
            }
        }
    }
}
