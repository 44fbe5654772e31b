//! `bulwark authority adopt`: the first record of a cluster that an earlier release created.

use std::{
    collections::BTreeMap,
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, ensure};
use bulwark_deploy::{Authority, ProcessDirectory};
use bulwark_types::{
    ids::{NodeId, ShardId},
    record::LoggedFacts,
    time::Timestamp,
    topology::Topology,
};

/// A stopped replica's data directory, or a backup.
#[derive(Clone)]
pub struct ShardCopy {
    shard: ShardId,
    directory: PathBuf,
}

impl FromStr for ShardCopy {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_copy = || {
            let (shard, directory) = text.split_once('=')?;
            let (shard, directory) = (ShardId(shard.parse().ok()?), directory.into());
            Some(Self { shard, directory })
        };
        parse_copy().ok_or("expected a shard's number and a directory, as in 0=ledger-0-1/data")
    }
}

/// Returns the data of the replicas in `cluster_directory`, as `init` and `up` lay it out.
fn list_local_copies(
    topology: &Topology,
    cluster_directory: &Path,
) -> anyhow::Result<Vec<ShardCopy>> {
    let mut copies = Vec::new();
    for (node, _) in topology.list_endpoints() {
        let process = ProcessDirectory::new(cluster_directory, node);
        if let NodeId::Ledger(id) = node
            && process.path.exists()
        {
            let directory = process.find_data_directory(&process.read_config()?.node);
            if bulwark_consensus::has_storage(&directory) {
                let shard = id.shard;
                copies.push(ShardCopy { shard, directory });
            }
        }
    }
    Ok(copies)
}

/// The context of an error that is about the copy's files, and not about whose they are.
#[derive(Debug)]
struct UnreadableCopy(PathBuf);

impl fmt::Display for UnreadableCopy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "cannot read {}", self.0.display())
    }
}

/// Returns the time and the facts of the copy of `shard` in `directory`.
pub fn read_copy(
    directory: &Path,
    shard: ShardId,
    topology: &Topology,
) -> anyhow::Result<(Timestamp, LoggedFacts)> {
    let name = directory.display();
    ensure!(
        topology.shards.contains_key(&shard),
        "the topology has no shard {shard}"
    );
    ensure!(
        bulwark_consensus::has_storage(directory),
        "{name} is neither a replica's data directory nor a backup"
    );
    bulwark_ledger::check_released_identity(directory, topology)?;
    let (time, shard_facts) = bulwark_ledger::read_logged_facts(directory, shard)
        .with_context(|| UnreadableCopy(directory.into()))?;
    for group in shard_facts.group_keys.keys() {
        ensure!(
            (topology.groups.get(group)).is_some_and(|entry| entry.shard == shard),
            "{name} has a key of group {group}, which does not belong to shard {shard}"
        );
    }
    Ok((time, shard_facts))
}

/// Has the authority in `directory` adopt the newest of each shard's `copies`. Without any, it uses the
/// replicas beside `directory`.
pub fn adopt_cluster(directory: &Path, mut copies: Vec<ShardCopy>) -> anyhow::Result<()> {
    let authority = Authority::open(directory)?;
    let topology = authority.bundle.read_topology()?;
    if copies.is_empty() {
        copies = list_local_copies(&topology, &directory.join(".."))?;
    }
    let mut facts = BTreeMap::new();
    for ShardCopy { shard, directory } in copies {
        let (time, shard_facts) = match read_copy(&directory, shard, &topology) {
            // A shard tolerates damaged replicas, and the adoption fails if a shard has no other copy.
            Err(error) if error.is::<UnreadableCopy>() => {
                eprintln!("warning: {error:#}");
                continue;
            }
            result => result?,
        };
        facts.insert((shard, time), shard_facts);
    }
    let newest_facts = facts.into_iter().map(|((shard, _), facts)| (shard, facts));
    Ok(authority.adopt_cluster(&newest_facts.collect())?)
}
