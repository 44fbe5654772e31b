//! Maps borrower IDs to positions, in 32 bytes per row whatever the length of the IDs.
//!
//! Entries hold seeded hashes instead of IDs. They are partitioned by hash, so that threads sort
//! the partitions independently, in place and within the processor's cache.

use std::collections::TryReserveError;

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{MAX_AMOUNT_CENTS, borrower_id::IdKey};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};
use zeroize::DefaultIsZeroes;

use super::profile::Contents;
use crate::Position;

const PARTITION_COUNT: usize = 256;
const AMOUNT_BITS: usize = 40;
const _: () = assert!(MAX_AMOUNT_CENTS + 1 < 1 << AMOUNT_BITS);

#[derive(Clone, Copy, Default)]
struct Entry {
    /// With the partition, 72 bits of the hash of the ID's search key.
    key: u64,
    distinct_form_hash: u32,
    spelling_hash: u32,
    /// The amounts, and in the top byte the assumptions under which they were parsed. After the merge
    /// that byte is 1 if the ID has several spellings.
    packed: u128,
}

impl DefaultIsZeroes for Entry {}

impl Entry {
    fn set_position(&mut self, position: &Position, assumptions: u8) {
        self.packed = (position.0.iter().rev()).fold(assumptions.into(), |packed, &cents| {
            packed << AMOUNT_BITS | u128::from(cents)
        });
    }

    fn get_position(&self) -> Position {
        let get_amount = |index| (self.packed >> (index * AMOUNT_BITS)) as u64 % (1 << AMOUNT_BITS);
        Position(std::array::from_fn(get_amount))
    }

    fn get_assumptions(&self) -> u8 {
        (self.packed >> (VALUE_COUNT * AMOUNT_BITS)) as u8
    }
}

#[derive(Clone, Copy)]
struct Hasher {
    seed: u64,
}

impl Hasher {
    /// Returns the partition and the key.
    fn hash_search_key(self, id: &IdKey, buffer: &mut Vec<u8>) -> (usize, u64) {
        let hash = xxh3_128_with_seed(id.build_search_key(buffer), self.seed);
        ((hash >> 64) as usize % PARTITION_COUNT, hash as u64)
    }

    fn hash_text(self, text: &str) -> u32 {
        xxh3_64_with_seed(text.as_bytes(), self.seed) as u32
    }
}

/// Collects the rows of all threads.
pub struct IndexBuilder {
    hasher: Hasher,
    partitions: Vec<Mutex<Vec<Entry>>>,
}

/// One thread's rows since its last [`IndexBuilder::append_batch`].
pub struct RowBatch {
    hasher: Hasher,
    partitions: Vec<Vec<Entry>>,
    key_buffer: Vec<u8>,
}

impl RowBatch {
    /// Adds a row. `assumptions` is a bit set, which [`IndexBuilder::finish`] checks.
    pub fn add_row(&mut self, spelling: &str, id: &IdKey, position: &Position, assumptions: u8) {
        let (partition, key) = self.hasher.hash_search_key(id, &mut self.key_buffer);
        let mut entry = Entry {
            key,
            distinct_form_hash: self.hasher.hash_text(id.get_distinct_form()),
            spelling_hash: self.hasher.hash_text(spelling),
            packed: 0,
        };
        entry.set_position(position, assumptions);
        self.partitions[partition].push(entry);
    }
}

impl IndexBuilder {
    pub fn new(estimated_row_count: usize) -> Self {
        let capacity = estimated_row_count / PARTITION_COUNT * 11 / 10;
        let create_partition = |_| Mutex::new(Vec::with_capacity(capacity));
        Self {
            hasher: Hasher {
                seed: rand::random(),
            },
            partitions: (0..PARTITION_COUNT).map(create_partition).collect(),
        }
    }

    pub fn create_batch(&self) -> RowBatch {
        RowBatch {
            hasher: self.hasher,
            partitions: vec![Vec::new(); PARTITION_COUNT],
            key_buffer: Vec::new(),
        }
    }

    /// Returns the number of entries that it appended.
    pub fn append_batch(&self, batch: &mut RowBatch) -> Result<usize, TryReserveError> {
        let entry_count = batch.partitions.iter().map(Vec::len).sum();
        for (partition, entries) in self.partitions.iter().zip(&mut batch.partitions) {
            let mut partition = partition.lock();
            partition.try_reserve(entries.len())?;
            partition.append(entries);
        }
        Ok(entry_count)
    }

    /// Sums each borrower's rows. A row with an assumption outside `valid_assumptions` is unusable.
    pub fn finish(self, valid_assumptions: u8, thread_count: usize) -> Index {
        let remaining = Mutex::new(self.partitions.iter());
        let get_next = || remaining.lock().next();
        let totals = Mutex::new((Contents::default(), 0));
        super::run_threads(thread_count, || {
            while let Some(entries) = get_next() {
                let mut entries = entries.lock();
                merge_rows(&mut entries, valid_assumptions);
                let (contents, conflict_count) = &mut *totals.lock();
                contents.borrower_count += entries.len();
                for entry in entries.iter() {
                    *conflict_count += usize::from(entry.get_assumptions());
                    match entry.get_position() {
                        position if position.is_usable() => {
                            contents.sums = std::array::from_fn(|index| {
                                contents.sums[index].saturating_add(position.0[index])
                            });
                        }
                        _ => contents.unusable_count += 1,
                    }
                }
            }
        });
        let (contents, conflict_count) = totals.into_inner();
        Index {
            hasher: self.hasher,
            partitions: self.partitions.into_iter().map(Mutex::into_inner).collect(),
            contents,
            conflict_count,
        }
    }
}

/// Leaves one entry per key.
fn merge_rows(entries: &mut Vec<Entry>, valid_assumptions: u8) {
    entries.sort_unstable_by_key(|entry| entry.key);
    for rows in entries.chunk_by_mut(|a, b| a.key == b.key) {
        let has_conflict = rows
            .iter()
            .any(|row| row.spelling_hash != rows[0].spelling_hash);
        let mut sum = Position::default();
        rows.iter()
            .for_each(|row| sum.add_position(&row.get_position()));
        if has_conflict
            || rows
                .iter()
                .any(|row| row.get_assumptions() & !valid_assumptions != 0)
        {
            sum = Position::UNUSABLE;
        }
        rows[0].set_position(&sum, has_conflict.into());
    }
    entries.dedup_by_key(|entry| entry.key);
}

pub struct Index {
    hasher: Hasher,
    partitions: Vec<Vec<Entry>>,
    /// Its `id_sketch` is empty.
    pub contents: Contents,
    /// Borrowers that have several spellings.
    pub conflict_count: usize,
}

impl Index {
    fn find_entry(&self, id: &IdKey) -> Option<&Entry> {
        let (partition, key) = self.hasher.hash_search_key(id, &mut Vec::new());
        let entries = &self.partitions[partition];
        entries.get(entries.binary_search_by_key(&key, |entry| entry.key).ok()?)
    }

    pub fn find_position(&self, id: &IdKey) -> Option<Position> {
        let entry = self.find_entry(id)?;
        Some(
            match entry.distinct_form_hash == self.hasher.hash_text(id.get_distinct_form()) {
                true => entry.get_position(),
                // The ID is probably a spelling of the row's, but may be another borrower's.
                false => Position::UNUSABLE,
            },
        )
    }

    /// Returns the key that an ID shares with other spellings in the book, if there are any.
    pub fn find_conflict(&self, id: &IdKey) -> Option<u64> {
        let entry = self.find_entry(id)?;
        (entry.get_assumptions() != 0).then_some(entry.key)
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        for entries in &mut self.partitions {
            zeroize::Zeroize::zeroize(entries.as_mut_slice());
        }
    }
}
