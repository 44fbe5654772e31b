//! Keeps the newest committed entry that this agent has seen of each shard across a restart, so that
//! the agent still notices a shard that has lost it.
//!
//! Invariant: a file names an entry that was committed, or is unreadable. An older or missing entry
//! only weakens the check, so no request waits for the file.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use bulwark_messages::ledger_api::CommittedEntry;
use bulwark_storage::{decode_frame, encode_frame};
use bulwark_transport::{LedgerClient, Network};
use bulwark_types::ids::ShardId;
use tokio::sync::watch;

const FRAME_SALT: u32 = 1;
const STORE_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a client of `shard` that continues from the entry in `data_directory`.
pub fn connect_ledger(network: &Network, shard: ShardId, data_directory: &Path) -> LedgerClient {
    let client = LedgerClient::new(network.clone(), shard);
    let path = data_directory.join(format!("seen-entry-{shard}.v1"));
    if let Some((entry, _)) = decode_frame(FRAME_SALT, &fs::read(&path).unwrap_or_default()) {
        client.record_seen_entry(entry);
    }
    tokio::spawn(store_entries(client.watch_seen_entry(), path));
    client
}

/// Ends with the client.
async fn store_entries(mut entries: watch::Receiver<Option<CommittedEntry>>, path: PathBuf) {
    while entries.changed().await.is_ok() {
        let (Some(entry), path) = (*entries.borrow_and_update(), path.clone()) else {
            continue;
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_entry(&path, entry)).await
        {
            tracing::warn!(%error, "cannot store the newest entry that this agent has seen");
        }
        tokio::time::sleep(STORE_INTERVAL).await;
    }
}

fn write_entry(path: &Path, entry: CommittedEntry) -> io::Result<()> {
    let file = (fs::File::options().write(true).create(true).truncate(false)).open(path)?;
    file.write_all_at(&encode_frame(FRAME_SALT, &entry), 0)
}
