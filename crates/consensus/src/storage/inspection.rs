//! Reads a stopped replica's log and snapshot.

use std::io;
use std::path::Path;

use bytes::Bytes;
use openraft::EntryPayload;

use super::file_disk::FileDisk;
use super::load::{LoadError, load_storage};

/// What a replica would start from.
pub struct StoredLog {
    /// The state machine's snapshot.
    pub snapshot: Option<Bytes>,
    /// The commands of all entries after the snapshot.
    pub commands: Vec<Bytes>,
    /// The highest index that those entries certify.
    pub commit_index: u64,
    /// The ledger time of the last entry that is known to be committed.
    pub committed_time_ms: u64,
}

/// Loads the storage in `data_directory` with all the checks of a boot.
pub async fn read_stored_log(data_directory: &Path) -> io::Result<StoredLog> {
    let loaded = load_storage(&FileDisk::open(data_directory)?).await;
    let loaded = loaded.map_err(|error| match error {
        LoadError::Corrupt(reason) => io::Error::new(io::ErrorKind::InvalidData, reason),
        LoadError::Fatal(error) => io::Error::other(error),
    })?;
    let batches = (loaded.entries.iter()).filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(batch) => Some((entry.log_id.index, batch)),
        _ => None,
    });
    let commit_index = batches.clone().map(|(_, batch)| batch.commit_index).max();
    let mut log = StoredLog {
        commit_index: commit_index.unwrap_or(0),
        committed_time_ms: (loaded.snapshot.as_ref())
            .map_or(0, |snapshot| snapshot.applied.time_ms),
        snapshot: loaded.snapshot.map(|snapshot| snapshot.application_state),
        commands: Vec::new(),
    };
    for (index, batch) in batches {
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
