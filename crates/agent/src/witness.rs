//! Keeps the newest committed entry that this agent has seen of each epoch of a shard across a restart, so that
//! the agent still notices a shard that has lost it.
//!
//! Invariant: a job's terminal state leaves the agent only after the file durably names an entry that
//! covers it, unless the file cannot be written.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::Duration,
};

use bulwark_messages::ledger_api::{BankResponse, CommittedEntry, JobState, LedgerResponse};
use bulwark_node::log_limit::LogLimit;
use bulwark_storage::{decode_frame, encode_frame, sync_directory};
use bulwark_transport::LedgerClient;
use bulwark_types::ids::ShardId;
use tokio::sync::{Mutex, watch};

const FRAME_SALT: u32 = 1;
/// The interval between the writes for which no terminal state waits.
const STORE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
enum Durability {
    Buffered,
    Synced,
}

/// Stores the entries that one [`LedgerClient`] has seen.
#[derive(Clone)]
pub struct Witness {
    seen_entries: watch::Receiver<Vec<CommittedEntry>>,
    file: Arc<Mutex<EntryFile>>,
}

struct EntryFile {
    directory: PathBuf,
    path: PathBuf,
    /// The entries of this process's last `Synced` write.
    synced_entries: Vec<CommittedEntry>,
}

impl Witness {
    /// Makes `client` continue from the entries of `shard` in `data_directory`.
    pub fn open(client: &LedgerClient, shard: ShardId, data_directory: &Path) -> Self {
        let path = data_directory.join(format!("seen-entry-{shard}.v1"));
        let content = fs::read(&path).unwrap_or_default();
        let (entries, _): (Vec<_>, _) = decode_frame(FRAME_SALT, &content).unwrap_or_default();
        for entry in entries {
            client.record_seen_entry(entry);
        }
        let file = EntryFile {
            directory: data_directory.into(),
            path,
            synced_entries: Vec::new(),
        };
        let witness = Self {
            seen_entries: client.watch_seen_entries(),
            file: Arc::new(file.into()),
        };
        tokio::spawn(witness.clone().store_periodically());
        witness
    }

    /// Makes the seen entries durable if `response` can have a terminal state. Concurrent calls share an fsync.
    pub async fn persist_entries_for(&self, response: &LedgerResponse) {
        let has_terminal_state = match response {
            LedgerResponse::Bank(BankResponse::Job(record)) => {
                !matches!(record.state, JobState::Queued | JobState::Leased)
            }
            LedgerResponse::Bank(BankResponse::JobBatch(batch)) => !batch.jobs.is_empty(),
            LedgerResponse::Bank(BankResponse::Callbacks(page)) => !page.callbacks.is_empty(),
            _ => false,
        };
        if has_terminal_state {
            self.store_entries(Durability::Synced).await;
        }
    }

    /// Ends with the client.
    async fn store_periodically(mut self) {
        while self.seen_entries.changed().await.is_ok() {
            self.store_entries(Durability::Buffered).await;
            tokio::time::sleep(STORE_INTERVAL).await;
        }
    }

    async fn store_entries(&self, durability: Durability) {
        let required_entries = self.seen_entries.borrow().clone();
        let mut file = self.file.clone().lock_owned().await;
        if required_entries.iter().all(|entry| file.has_synced(entry)) {
            return;
        }
        let entries = self.seen_entries.borrow().clone();
        let write = move || file.write_entries(entries, durability);
        static LOG_LIMIT: LazyLock<LogLimit> = LazyLock::new(LogLimit::default);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await
            && LOG_LIMIT.try_acquire()
        {
            tracing::warn!(%error, "cannot store the newest entry that this agent has seen");
        }
    }
}

impl EntryFile {
    fn has_synced(&self, entry: &CommittedEntry) -> bool {
        (self.synced_entries.iter())
            .any(|synced| synced.position.epoch == entry.position.epoch && synced >= entry)
    }

    fn write_entries(
        &mut self,
        entries: Vec<CommittedEntry>,
        durability: Durability,
    ) -> io::Result<()> {
        let file =
            (fs::File::options().write(true).create(true).truncate(false)).open(&self.path)?;
        file.write_all_at(&encode_frame(FRAME_SALT, &entries), 0)?;
        if durability == Durability::Synced {
            file.sync_data()?;
            if self.synced_entries.is_empty() {
                sync_directory(&self.directory)?;
            }
            self.synced_entries = entries;
        }
        Ok(())
    }
}
