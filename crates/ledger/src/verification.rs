//! Checks that a replica could start from a directory, and serve every job in it.

use std::path::Path;

use anyhow::Result;
use bulwark_consensus::read_stored_log;
use bulwark_types::time::Timestamp;
use tokio::runtime::Builder;

use crate::{
    command::Command,
    state::LedgerState,
    store::{DiskStore, TerminalStore},
};

/// Opens `directory` as a boot does, and reads every terminal job. Returns the ledger time before
/// which it has every decision of its shard.
pub(crate) fn verify_directory(directory: &Path) -> Result<Timestamp> {
    let log = (Builder::new_current_thread().build()?).block_on(read_stored_log(directory))?;
    let state = log
        .snapshot
        .as_deref()
        .map(LedgerState::decode)
        .transpose()?
        .unwrap_or_default();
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
    Ok((state.find_withdrawal_time(log.commit_index)).unwrap_or(Timestamp(log.committed_time_ms)))
}
