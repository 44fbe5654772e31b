//! Terminal jobs: a numbered sequence of entries, indexed by job and by bank.

mod disk;
mod error;
mod lookups;
mod memory;
mod read_tracker;
mod tree;
mod trees;

use std::{ops::Range, sync::Arc, time::Duration};

use bulwark_types::ids::{BankId, Digest};
use futures::future::BoxFuture;

pub(crate) use self::disk::{CORRUPT_MARKER, DAMAGED_DIRECTORY, STORE_DIRECTORY, remove_directory};
pub use self::{disk::DiskStore, error::StoreError, memory::MemoryStore};
use crate::state::JobKey;
pub use crate::state::TerminalEntry;

/// Names one entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntryKey {
    /// The entry with this sequence number.
    Sequence(u64),
    /// A bank's entry with this bank sequence number.
    Bank(BankId, u64),
    /// The newest entry with this job ID or submission ID that is no redelivery.
    Job(JobKey),
    /// The entry with this bank sequence number, if it is no redelivery and its reference has this digest.
    Reference(BankId, Digest, u64),
}

impl TerminalEntry {
    /// Iterates over the keys under which a store indexes this entry.
    pub fn list_keys(&self) -> impl Iterator<Item = EntryKey> + use<> {
        let job = JobKey::from(&self.record.header);
        let keys = [
            EntryKey::Sequence(self.sequence),
            EntryKey::Bank(job.bank, self.bank_sequence),
        ];
        let reference_key = (self.record.header.reference.as_ref())
            .map(|reference| EntryKey::Reference(job.bank, reference.digest, self.bank_sequence));
        let is_original = !self.is_redelivery;
        let job_keys =
            (JobKey::list_keys(&self.record.header).map(EntryKey::Job)).chain(reference_key);
        keys.into_iter()
            .chain(job_keys.filter(move |_| is_original))
    }
}

/// The result of a store operation that may wait for the disk.
pub type StoreFuture<T> = BoxFuture<'static, Result<T, StoreError>>;

/// Holds one replica's terminal entries. The log restores whatever a crash loses after
/// [`TerminalStore::persist_entries`], by appending the same entries again.
pub trait TerminalStore: Send + Sync + 'static {
    /// Makes `entry` readable, replacing any entry with its keys. It does no I/O.
    fn append_entry(&self, entry: Arc<TerminalEntry>);

    /// Returns the entry of `key`. It does not queue behind [`TerminalStore::read_entries`].
    fn read_entry(&self, key: EntryKey) -> StoreFuture<Option<Arc<TerminalEntry>>>;

    /// Returns the entry of each of `keys`.
    fn read_entries(
        self: Arc<Self>,
        keys: Vec<EntryKey>,
    ) -> StoreFuture<Vec<Option<Arc<TerminalEntry>>>>;

    /// Returns the bank sequence numbers of the first `max_count` entries under `keys`, which are
    /// [`EntryKey::Reference`]s of one bank and digest.
    fn find_references(
        self: Arc<Self>,
        keys: Range<EntryKey>,
        max_count: usize,
    ) -> StoreFuture<Vec<u64>>;

    /// Returns for how long the oldest read in progress has waited for the disk.
    fn measure_oldest_read(&self) -> Duration;

    /// Makes all appended entries durable. It may delete entries below `first_sequence`.
    fn persist_entries(self: Arc<Self>, first_sequence: u64) -> StoreFuture<()>;

    /// Returns the sequence number after the newest durable entry.
    fn get_persisted_end(&self) -> Result<u64, StoreError>;

    /// Fails unless the durable entries reach the end of those that a snapshot has `retained`.
    fn check_end(&self, retained: Range<u64>) -> Result<(), StoreError> {
        let stored_end = self.get_persisted_end()?;
        if !retained.is_empty() && stored_end < retained.end {
            return Err(StoreError::Corrupt(format!(
                "it ends at entry {stored_end}, and the snapshot at {}",
                retained.end
            )));
        }
        Ok(())
    }

    /// Durably removes the entries from `start_sequence` on, under all their keys.
    fn discard_entries(self: Arc<Self>, start_sequence: u64) -> StoreFuture<()>;

    /// Removes all entries, and repairs a corrupt store.
    fn clear_entries(self: Arc<Self>) -> StoreFuture<()>;

    /// Records durably that the store lacks an entry, so that the next boot rebuilds it.
    fn mark_corrupt(&self);
}
