//! The newest revision of the slot table that every used shard is known to have logged.
//!
//! A reader of a bank's whole history learns of a new owner from a previous one. An issued key skips the previous
//! owners, so it may name only a move that they have logged.
//!
//! Invariant: the value is a lower bound. Its file only lets an agent that starts during a shard's outage skip that shard.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use bulwark_storage::FileFormat;
use tokio::task::spawn_blocking;

const FILE_NAME: &str = "settled-slot-revision";
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"BLWKSLOT",
    version: 1,
};

pub struct SettledRevision {
    path: PathBuf,
    revision: AtomicU64,
}

impl SettledRevision {
    /// A missing or damaged file counts as 0.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let revision = FILE_FORMAT.read::<u64>(&path).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read {FILE_NAME}, which will be replaced");
            None
        });
        Self {
            path,
            revision: revision.unwrap_or(0).into(),
        }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision.load(Ordering::Relaxed)
    }

    /// Takes `revision` if it is higher, and stores it in the background.
    pub fn raise_revision(&self, revision: u64) {
        if self.revision.fetch_max(revision, Ordering::Relaxed) < revision {
            let path = self.path.clone();
            spawn_blocking(move || {
                if let Err(error) = FILE_FORMAT.write(&path, &revision) {
                    tracing::warn!(%error, "cannot write {FILE_NAME}");
                }
            });
        }
    }
}
