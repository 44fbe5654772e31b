//! Records to which cluster and shard a data directory belongs. A backup includes the record.
//!
//! A cluster has no permanent name, and any one key can be replaced. So the record lists public keys,
//! and belongs to the cluster whose topology still has one of them.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use bulwark_consensus::{STORAGE_DIRECTORY, decode_frame, encode_frame, read_snapshot};
use bulwark_types::{ids::ShardId, topology::Topology};
use serde::{Deserialize, Serialize};

use crate::state::LedgerState;

const IDENTITY_FILE: &str = "identity.v1";
const FRAME_SALT: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Identity {
    shard: u16,
    public_keys: Vec<[u8; 32]>,
}

/// Returns the keys of the banks, and of the replicas and members of `shard`.
fn list_public_keys(shard: ShardId, topology: &Topology) -> Vec<[u8; 32]> {
    let replicas = topology.shards.get(&shard).into_iter().flatten();
    let members = (topology.list_shard_groups(shard)).flat_map(|(_, group)| &group.members);
    (topology.banks.values().map(|bank| bank.verifying_key.0))
        .chain(replicas.map(|replica| replica.tls_key_digest.0))
        .chain(members.map(|member| member.sealing_key.0))
        .collect()
}

/// Atomically records that `data_directory` belongs to `shard` of `topology`.
pub(crate) fn write_identity(
    data_directory: &Path,
    shard: ShardId,
    topology: &Topology,
) -> Result<()> {
    let identity = Identity {
        shard: shard.0,
        public_keys: list_public_keys(shard, topology),
    };
    let directory = data_directory.join(STORAGE_DIRECTORY);
    let path = directory.join(IDENTITY_FILE);
    let replace_file = || {
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&encode_frame(FRAME_SALT, &identity))?;
        file.sync_all()?;
        fs::rename(temporary_path, &path)?;
        File::open(&directory)?.sync_all()
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Fails if `directory`, a data directory or a backup, belongs to another cluster than `topology` or
/// to another shard than `shard`. Without a readable record, the groups in its snapshot decide.
pub fn check_identity(directory: &Path, shard: ShardId, topology: &Topology) -> Result<()> {
    let name = directory.display();
    let data = fs::read(directory.join(STORAGE_DIRECTORY).join(IDENTITY_FILE));
    let owners = match decode_frame::<Identity>(FRAME_SALT, &data.unwrap_or_default()) {
        Some((identity, _)) => {
            let public_keys = list_public_keys(shard, topology);
            ensure!(
                (identity.public_keys.iter()).any(|key| public_keys.contains(key)),
                "{name} holds the data of another cluster: the topology has none of the keys in its {IDENTITY_FILE}"
            );
            vec![ShardId(identity.shard)]
        }
        None => list_group_shards(directory, topology).unwrap_or_default(),
    };
    if let Some(owner) = owners.first().filter(|_| !owners.contains(&shard)) {
        bail!("{name} holds the data of shard {owner}, and the replica belongs to shard {shard}");
    }
    Ok(())
}

/// Returns the shard of each group in the snapshot. Opening the storage reports an unreadable one.
fn list_group_shards(directory: &Path, topology: &Topology) -> Option<Vec<ShardId>> {
    let state = LedgerState::decode(&read_snapshot(directory)?).ok()?;
    let groups = (state.groups.keys()).filter_map(|group| topology.groups.get(group));
    Some(groups.map(|group| group.shard).collect())
}
