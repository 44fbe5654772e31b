//! Checks that a replica could start from a directory, and serve every job in it.

use std::path::Path;

use anyhow::Result;
use bulwark_consensus::{FileDisk, StoredLog, read_stored_log};
use bulwark_types::{REPLICA_COUNT, time::Timestamp};

use crate::{
    command::Command,
    data_directory::block_on,
    epoch::{compute_complete_before, decode_snapshot},
    store::{DiskStore, TerminalStore},
};

/// Reads the log in `directory`, in which no replica runs.
pub(crate) fn read_log(directory: &Path) -> Result<StoredLog> {
    block_on(read_stored_log(
        &FileDisk::open_unlocked(directory)?,
        REPLICA_COUNT as u8,
    ))
}

/// Opens `directory` as a boot does, and reads every terminal job. Returns the ledger time before
/// which it has every decision of its shard.
pub(crate) fn verify_directory(directory: &Path) -> Result<Timestamp> {
    let log = read_log(directory)?;
    let state = decode_snapshot(&log)?;
    let mut retained = state.get_retained_sequences();
    let store = DiskStore::open(directory)?;
    store.check_end(retained.clone())?;
    for bytes in &log.commands {
        if let Command::Prune { first_sequence, .. } | Command::MoveEntries { first_sequence, .. } =
            Command::decode(bytes)?
        {
            retained.start = retained.start.max(first_sequence);
        }
    }
    store.verify_entries(retained)?;
    Ok(compute_complete_before(&state, &log)?)
}
