//! Reads what a stopped replica or a backup of an earlier release has logged about its cluster.

use std::path::Path;

use anyhow::{Result, ensure};
use bulwark_consensus::{
    STORAGE_DIRECTORY, compute_released_recovery_id, decode_frame, lock_intact_storage,
};
use bulwark_types::{
    REPLICA_COUNT,
    ids::ShardId,
    record::{AdoptedRecovery, LoggedFacts},
    time::Timestamp,
    topology::Topology,
};

use crate::{command::Command, epoch::build_position, state::LedgerState, verification::read_log};

/// Returns the ledger time of the last committed entry in `directory`, and the facts of all its entries.
pub fn read_logged_facts(directory: &Path, shard: ShardId) -> Result<(Timestamp, LoggedFacts)> {
    let _lock = lock_intact_storage(directory)?;
    let log = read_log(directory)?;
    let snapshot = log.snapshot.as_deref().map(LedgerState::decode);
    let commands = log.commands.iter().map(|bytes| Command::decode(bytes));
    let mut facts = (snapshot.transpose()?.unwrap_or_default())
        .replay_logged_facts(commands.collect::<Result<_, _>>()?);
    facts.recoveries = (log.released_recoveries.iter())
        .map(|&[last_kept, next]| AdoptedRecovery {
            last_kept: build_position(0, last_kept),
            next_term: next.term,
        })
        .collect();
    for &[_, next] in &log.released_recoveries {
        let id = compute_released_recovery_id(shard.0, next, REPLICA_COUNT as u8);
        facts.unlocated_recovery_ids.remove(&id);
    }
    Ok((Timestamp(log.committed_time_ms), facts))
}

/// Fails if 1ae7cd0 has listed public keys in `directory`, and `topology` has none of them. Before its
/// adoption a cluster has no ID, so nothing else shows that a copy is another cluster's.
pub fn check_released_identity(directory: &Path, topology: &Topology) -> Result<()> {
    const FRAME_SALT: u32 = 2;
    let data = std::fs::read(directory.join(STORAGE_DIRECTORY).join("identity.v1"));
    let stored = decode_frame::<(u16, Vec<[u8; 32]>)>(FRAME_SALT, &data.unwrap_or_default());
    let members = topology.groups.values().flat_map(|group| &group.members);
    let mut public_keys = (topology.banks.values().map(|bank| bank.verifying_key.0))
        .chain(
            topology
                .shards
                .values()
                .flatten()
                .map(|replica| replica.tls_key_digest.0),
        )
        .chain(members.map(|member| member.sealing_key.0));
    ensure!(
        stored.is_none_or(|((_, keys), _)| public_keys.any(|key| keys.contains(&key))),
        "{} holds the data of another cluster: the topology has none of its keys",
        directory.display()
    );
    Ok(())
}
