//! Records who asked this bank to contribute: JSON Lines, in one open file per UTC date.

mod archive;
mod index;
mod link;
mod reader;
#[cfg(test)]
pub mod tests;
mod writer;

use std::{
    io,
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bulwark_types::{
    ids::{BankId, Digest, JobId},
    time::Timestamp,
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    sync::{Notify, mpsc, oneshot},
    task::spawn_blocking,
};

use self::{archive::maintain_files, writer::Writer};
pub use self::{
    index::{IndexEntry, create_missing_index, read_entries},
    reader::{QueryRecord, RecordFiles, list_record_paths},
};

pub const AUDIT_FORMAT_VERSION: u32 = 2;
/// Batches that wait for the writer, and so share its next sync.
const MAX_QUEUED_COUNT: usize = 4096;

/// One request. It has no amount, and does not tell whether the bank knows the borrower.
#[derive(Serialize)]
pub struct AuditRecord {
    pub version: u32,
    pub time: Timestamp,
    /// A hash of the boot, and the milliseconds since it, by which a rebuild restores budgets.
    pub uptime: (u32, u64),
    pub submitter: BankId,
    pub job_id: JobId,
    /// A keyed hash of the canonical borrower ID. In version 1, of the ID as submitted.
    pub borrower_digest: Digest,
    /// The same hash of the ID as submitted, if that is not the canonical ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spelling_digest: Option<Digest>,
    /// The same hash of the ID's search key, which all IDs with one query budget share.
    pub search_digest: Digest,
    /// The same hash of the search key without punctuation and leading zeros, if that differs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reduced_digest: Option<Digest>,
    /// Identifies the declared ID format, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub format_hash: Option<u32>,
    pub policy_digest: Digest,
    pub outcome: &'static str,
}

/// Returns the UTC date of `time`, such as `2027-01-31`.
pub fn format_date(time: Timestamp) -> String {
    (time.to_string().chars().take_while(|&c| c != 'T')).collect()
}

type Batch = (Vec<AuditRecord>, oneshot::Sender<Result<(), String>>);

pub struct AuditLog {
    directory: PathBuf,
    retention_days: Option<NonZeroUsize>,
    queue: mpsc::Sender<Batch>,
    file_opened: Arc<Notify>,
    write_started_at: Arc<Mutex<Option<Instant>>>,
}

impl AuditLog {
    /// Starts the writer on its own thread, so that a stalled disk blocks only the requests that it records.
    pub fn start(directory: PathBuf, retention_days: Option<NonZeroUsize>) -> io::Result<Self> {
        let mut writer = Writer::new(directory.clone(), retention_days);
        let (queue, mut receiver) = mpsc::channel(MAX_QUEUED_COUNT);
        let log = Self {
            directory,
            retention_days,
            queue,
            file_opened: writer.file_opened.clone(),
            write_started_at: Arc::default(),
        };
        let write_started_at = log.write_started_at.clone();
        thread::Builder::new()
            .name("audit-log".into())
            .spawn(move || {
                let mut batches = Vec::new();
                while receiver.blocking_recv_many(&mut batches, MAX_QUEUED_COUNT) > 0 {
                    let (records, senders): (Vec<_>, Vec<_>) = batches.drain(..).unzip();
                    *write_started_at.lock() = Some(Instant::now());
                    let result =
                        writer.append_records(&Vec::from_iter(records.into_iter().flatten()));
                    *write_started_at.lock() = None;
                    let result = result.map_err(|error| error.to_string());
                    for sender in senders {
                        drop(sender.send(result.clone()));
                    }
                }
            })?;
        Ok(log)
    }

    /// Returns once `records` would outlast a power loss, or with the cause of the failure.
    pub async fn append_records(&self, records: Vec<AuditRecord>) -> Result<(), String> {
        let (sender, receiver) = oneshot::channel();
        drop(self.queue.send((records, sender)).await);
        (receiver.await).unwrap_or_else(|_| Err("the writer thread has panicked".into()))
    }

    /// Returns the age of the write in progress.
    pub fn get_write_delay(&self) -> Duration {
        (self.write_started_at.lock()).map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Compresses the closed files, and applies `retention_days`, whenever a file has been opened.
    pub async fn maintain_files_forever(&self) {
        loop {
            self.file_opened.notified().await;
            let (directory, retention_days) = (self.directory.clone(), self.retention_days);
            let task = spawn_blocking(move || maintain_files(&directory, retention_days));
            if let Err(error) = task.await.unwrap_or_else(|error| Err(error.into())) {
                tracing::warn!(%error, "cannot compress or remove a file of the audit log");
            }
        }
    }
}
