//! Reads what a stopped replica or a backup of an earlier release has logged about its cluster.

use std::path::Path;

use anyhow::Result;
use bulwark_consensus::{lock_intact_storage, read_stored_log};
use bulwark_types::{record::LoggedFacts, time::Timestamp};
use tokio::runtime::Builder;

use crate::{command::Command, state::LedgerState};

/// Returns the ledger time of the last committed entry in `directory`, and the facts of all its entries.
pub fn read_logged_facts(directory: &Path) -> Result<(Timestamp, LoggedFacts)> {
    // Reading would wait for a running replica's lock.
    drop(lock_intact_storage(directory)?);
    let log = (Builder::new_current_thread().build()?).block_on(read_stored_log(directory))?;
    let snapshot = log.snapshot.as_deref().map(LedgerState::decode);
    let commands = log.commands.iter().map(|bytes| Command::decode(bytes));
    let facts = (snapshot.transpose()?.unwrap_or_default())
        .replay_logged_facts(commands.collect::<Result<_, _>>()?);
    Ok((Timestamp(log.committed_time_ms), facts))
}
