//! Checks in a saved `GET /v1/cluster` that the cluster is ready for a change that cannot be taken back.
//!
//! A premature change fails checks, and gives no wrong answer. Only those that concern an import can lose jobs.

use std::{
    collections::BTreeSet,
    fmt::Display,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use bulwark_deploy::files;
use bulwark_messages::{document::ClusterStatus, heartbeat::AgentReport, ledger_api::Directory};
use bulwark_types::{
    ids::{BankId, Digest, NodeId, ShardId},
    policy::Policy,
    record::{ClusterRecord, MemberRole},
    subject::PolicyId,
    topology::Topology,
};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct StatusArguments {
    /// A recent response of any agent to GET /v1/cluster, which must show that the cluster is ready.
    #[arg(long, value_name = "STATUS.json")]
    status: Option<PathBuf>,
    /// Skip that check. Checks fail wherever a process is not ready.
    #[arg(long)]
    pub force: bool,
}

impl StatusArguments {
    /// Runs `check` on the status file, unless the check is skipped.
    pub fn check_status(
        &self,
        check: impl FnOnce(&ClusterStatus) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Some(path) = &self.status else {
            return Ok(());
        };
        let status =
            files::read_json(path).context("--status is no response to GET /v1/cluster")?;
        check(&status).with_context(|| {
            format!(
                "nothing was published, since {} shows that the cluster is not ready; save it again later, or pass --force",
                path.display()
            )
        })
    }
}

fn get_directory(status: &ClusterStatus, shard: ShardId) -> anyhow::Result<&Directory> {
    (status.shards.get(&shard).and_then(Option::as_ref))
        .with_context(|| format!("shard {shard} has not answered the agent"))
}

/// Like [`get_directory`], and fails if `shard` has been recovered since.
fn get_current_directory<'a>(
    status: &'a ClusterStatus,
    record: &ClusterRecord,
    shard: ShardId,
) -> anyhow::Result<&'a Directory> {
    let directory = get_directory(status, shard)?;
    let (actual, expected) = (directory.leader.epoch, record.get_epoch(shard));
    ensure!(
        actual == expected,
        "shard {shard} has answered in epoch {actual}, expected epoch {expected}"
    );
    Ok(directory)
}

/// Fails with `items` and `predicate` as its message, unless there is no item.
fn require_none(items: impl Iterator<Item = impl Display>, predicate: &str) -> anyhow::Result<()> {
    let names = Vec::from_iter(items.map(|item| item.to_string()));
    ensure!(names.is_empty(), "{predicate}: {}", names.join(", "));
    Ok(())
}

/// Returns the report of `agent` to `shard`, unless that shard no longer hears from it.
fn find_current_report(
    status: &ClusterStatus,
    shard: ShardId,
    agent: NodeId,
) -> Option<&AgentReport> {
    let report = status.agent_view.agent_reports.get(&shard)?.get(&agent);
    report.filter(|report| !report.is_down)
}

/// Returns each version in force of which a serving shard has the file. The record also lists retired policies.
fn list_policies_in_use(status: &ClusterStatus, record: &ClusterRecord) -> Vec<(PolicyId, Digest)> {
    let directories =
        (record.list_serving_shards().into_iter()).flat_map(|shard| get_directory(status, shard));
    (directories.flat_map(|directory| &directory.policies))
        .filter_map(|(name, policy)| {
            let version =
                (record.policies.get(name)).map_or(policy.version, |active| active.version);
            let name = name.clone();
            Some((PolicyId { name, version }, *policy.digests.get(&version)?))
        })
        .collect()
}

/// Checks that the leader and the running workers of `shard` have the file with `digest` as policy `id`.
fn check_shard_policy(
    status: &ClusterStatus,
    shard: ShardId,
    id: &PolicyId,
    digest: Digest,
) -> anyhow::Result<()> {
    let policy = (get_directory(status, shard)?.policies.get(&id.name))
        .filter(|policy| policy.digests.get(&id.version) == Some(&digest))
        .with_context(|| format!("the leader of shard {shard} lacks this file of policy {id}"))?;
    let workers = policy
        .awaited_workers
        .get(&id.version)
        .into_iter()
        .flatten();
    require_none(workers, &format!("these workers lack policy {id}"))
}

/// Checks that `shards` have the policies in use, that each of their groups has triples, and that every member's
/// agents use those shards.
pub fn check_shards(
    status: &ClusterStatus,
    topology: &Topology,
    record: &ClusterRecord,
    shards: &BTreeSet<ShardId>,
) -> anyhow::Result<()> {
    for &shard in shards {
        let groups = &get_directory(status, shard)?.groups;
        for (id, digest) in list_policies_in_use(status, record) {
            check_shard_policy(status, shard, &id, digest)?;
        }
        let has_stock = |group| {
            (groups.iter()).any(|other| {
                other.group == group && other.is_available && other.stock_block_count > 0
            })
        };
        let empty_groups = (topology.list_shard_groups(shard))
            .filter(|&(group, entry)| !entry.is_draining && !has_stock(group))
            .map(|(group, _)| group);
        require_none(empty_groups, "these groups have no triples")?;
    }
    for &shard in shards {
        let absent_agents = (topology.list_agents())
            .filter(|agent| *record.get_role(agent.bank) != MemberRole::Inactive)
            .map(NodeId::Agent)
            .filter(|&agent| find_current_report(status, shard, agent).is_none());
        require_none(
            absent_agents,
            &format!("these agents are down, or have not reached shard {shard}"),
        )?;
    }
    Ok(())
}

/// Checks that `heir` has imported all of `shard`, in its present epoch under `record`.
pub fn check_import(
    status: &ClusterStatus,
    record: &ClusterRecord,
    shard: ShardId,
    heir: ShardId,
) -> anyhow::Result<()> {
    let import = (get_current_directory(status, record, heir)?
        .imports
        .get(&shard))
    .with_context(|| format!("shard {heir} has not begun to import shard {shard}"))?;
    let epoch = record.get_epoch(shard);
    ensure!(
        import.source_epoch == epoch,
        "shard {heir} has imported epoch {} of shard {shard}, expected epoch {epoch}",
        import.source_epoch
    );
    ensure!(
        import.is_complete,
        "shard {heir} is importing shard {shard}, and has {} of its entries",
        import.entry_count
    );
    Ok(())
}

/// Checks that a recovery of `shard` makes no heir discard a complete import, which may be the last copy of its jobs.
pub fn check_no_import(
    status_path: Option<&Path>,
    record: &ClusterRecord,
    shard: ShardId,
) -> anyhow::Result<()> {
    let Some((_, heir)) = (record.find_open_retirement()).filter(|&(retired, _)| retired == shard)
    else {
        return Ok(());
    };
    let path = status_path.with_context(|| {
        format!(
            "shard {shard} is retired, and its recovery discards what shard {heir} has imported; if that import is complete, \
             run `bulwark authority remove-shard {shard}` instead, and otherwise pass --status"
        )
    })?;
    let status = files::read_json(path).context("--status is no response to GET /v1/cluster")?;
    get_current_directory(&status, record, heir)?;
    ensure!(
        check_import(&status, record, shard, heir).is_err(),
        "shard {heir} has every job of shard {shard}; run `bulwark authority remove-shard {shard}` instead, which loses none"
    );
    Ok(())
}

/// Checks that the leader, the banks and the running workers of every used shard have `policy`.
pub fn check_policy(
    status: &ClusterStatus,
    record: &ClusterRecord,
    policy: &Policy,
) -> anyhow::Result<()> {
    let id = policy.get_id();
    for shard in record.list_serving_shards() {
        let rollout = get_directory(status, shard)?.policies.get(&id.name);
        let banks = rollout.and_then(|rollout| rollout.awaited_banks.get(&id.version));
        require_none(
            banks.into_iter().flatten(),
            &format!("these banks have not reported policy {id}"),
        )?;
        check_shard_policy(status, shard, &id, policy.digest)?;
    }
    Ok(())
}

/// Checks that each agent of `bank` reports no fault to any used shard. That of an inactive bank reports one
/// until every process accepts it, and it has the policies in use.
pub fn check_bank(
    status: &ClusterStatus,
    topology: &Topology,
    record: &ClusterRecord,
    bank: BankId,
) -> anyhow::Result<()> {
    for shard in record.list_serving_shards() {
        let unready_agents =
            (topology.list_bank_agents(bank).map(NodeId::Agent)).filter(|&agent| {
                find_current_report(status, shard, agent).is_none_or(|report| report.has_fault)
            });
        require_none(
            unready_agents,
            "these agents are down, or their /readyz names a fault",
        )?;
    }
    Ok(())
}
