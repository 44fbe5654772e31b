//! Reads the disk of a stopped replica, and turns a copy of one into the start of a new epoch.

use std::io;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};

use super::frame::encode_frame;
use super::incarnation_file::INCARNATION_FILE;
use super::load::load_storage;
use super::log::find_commit_index;
use super::segment::{Record, Segment};
use crate::exclusion::Exclusion;
use crate::released_recovery::list_recoveries;
use crate::types::{AppliedState, Batch, Entry, LogId, compute_first_ballot, convert_to_term};
use crate::{Disk, Identity, Position, StoredIdentity};

/// What a replica would start from.
pub struct StoredLog {
    /// Whether the replica was initialized or has caught up.
    pub is_intact: bool,
    /// The last entry of the log or the snapshot.
    pub last_position: Option<Position>,
    /// The state machine's snapshot.
    pub snapshot: Option<Bytes>,
    /// The commands of all entries after the snapshot.
    pub commands: Vec<Bytes>,
    /// The highest index that those entries certify.
    pub commit_index: u64,
    /// The ledger time of the last entry that is known to be committed.
    pub committed_time_ms: u64,
    /// For each change of leader after the snapshot, the times of the last batch before it and the first after it.
    pub term_gaps_ms: Vec<(u64, u64)>,
    /// The entries just before and just after each recovery under 1ae7cd0.
    pub released_recoveries: Vec<[Position; 2]>,
}

/// Loads `disk`, of a shard with `replica_count` replicas, with the checksums of a boot. It writes nothing.
pub async fn read_stored_log(disk: &dyn Disk, replica_count: u8) -> io::Result<StoredLog> {
    let loaded = load_storage(disk).await?;
    let batches = (loaded.entries.iter()).filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(batch) => Some((entry.log_id, batch)),
        _ => None,
    });
    let commit_index = find_commit_index(&loaded.entries);
    let mut lineage = (loaded.snapshot.as_ref())
        .map(|snapshot| snapshot.lineage.clone())
        .unwrap_or_default();
    for entry in &loaded.entries {
        lineage.record_entry(entry.log_id);
    }
    let applied = (loaded.snapshot.as_ref()).map(|snapshot| snapshot.applied);
    let AppliedState {
        mut time_ms,
        mut batch_ballot,
        ..
    } = applied.unwrap_or_default();
    let mut log = StoredLog {
        term_gaps_ms: Vec::new(),
        released_recoveries: list_recoveries(&lineage, replica_count),
        is_intact: loaded.is_intact,
        last_position: (loaded.get_last_log_id()).map(|id| Position::new(id, replica_count)),
        commit_index: commit_index.unwrap_or(0),
        committed_time_ms: time_ms,
        snapshot: loaded.snapshot.map(|snapshot| snapshot.application_state),
        commands: Vec::new(),
    };
    for (LogId { leader_id, index }, batch) in batches {
        if (batch_ballot.replace(leader_id)).is_some_and(|ballot| ballot != leader_id) {
            log.term_gaps_ms.push((time_ms, batch.time_ms.max(time_ms)));
        }
        time_ms = time_ms.max(batch.time_ms);
        if Some(index) <= commit_index {
            log.committed_time_ms = log.committed_time_ms.max(batch.time_ms);
        }
        let commands = batch.decode_commands();
        log.commands
            .extend(commands.ok_or_else(|| {
                io::Error::other(format!("entry {index} has malformed commands"))
            })?);
    }
    Ok(log)
}

/// Gives `disk`, a copy from an earlier epoch, the new `identity` and a last entry with `command`. That
/// entry is the same on every such copy. It has the time of its predecessor, certifies nothing and ends
/// any exclusion. It replaces the entries after both the snapshot and `last_kept_index`.
/// After a failure, `disk` must be discarded. Returns [`crate::EpochStart::copy_term`].
pub async fn start_epoch(
    disk: &dyn Disk,
    replica_count: u8,
    identity: Identity,
    command: Bytes,
    last_kept_index: u64,
) -> io::Result<u64> {
    let mut loaded = load_storage(disk).await?;
    loaded.truncate_torn_frame(disk).await?;
    let last_log_id = loaded.get_last_log_id();
    let copy_term = last_log_id.map_or(0, |id| convert_to_term(id.leader_id, replica_count));
    let ballot = compute_first_ballot(copy_term, replica_count);
    (loaded.entries).retain(|entry| entry.log_id.index <= last_kept_index);
    let index = loaded.get_last_log_id().next_index();
    let entry = Entry {
        log_id: LogId::new(ballot, index),
        payload: EntryPayload::Normal(Batch {
            time_ms: 0,
            commit_index: 0,
            seed: [0; 32],
            encoded_commands: Batch::encode_commands(Exclusion::None, &[command]),
        }),
    };
    let segment = (loaded.segments.back()).map_or(Segment::new(0, 0), |last| {
        Segment::new(last.sequence + 1, last.salt)
    });
    let records = vec![
        Record::Ballot(ballot),
        Record::TruncateFrom(index),
        Record::Entry(entry),
    ];
    let frame = encode_frame(segment.salt, &records);
    (disk.write_file(&segment.format_name(), 0, frame.into())).await?;
    disk.remove_file(INCARNATION_FILE).await?;
    StoredIdentity::from(identity).write_to(disk).await?;
    Ok(copy_term)
}
