//! A multimap without overhead for each entry: sorted vectors, partitioned by a hash.
//!
//! Threads sort the partitions independently and within the processor's cache, and an insertion moves
//! the entries of only one partition. Memory is zeroized before it is freed, since entries have amounts.

use std::{collections::TryReserveError, ops::Range};

use parking_lot::Mutex;
use zeroize::{DefaultIsZeroes, Zeroize};

pub const PARTITION_COUNT: usize = 1024;
/// A full partition grows by this fraction of its length, which bounds its unused capacity.
const GROWTH_DIVISOR: usize = 64;

fn select_partition(hash: u64) -> usize {
    hash as usize % PARTITION_COUNT
}

#[derive(Default)]
pub struct Partition<T: DefaultIsZeroes>(pub Vec<T>);

impl<T: DefaultIsZeroes> Partition<T> {
    /// Makes room for `added_count` entries, and for `spare_count` more if that takes an allocation.
    fn reserve(&mut self, added_count: usize, spare_count: usize) -> Result<(), TryReserveError> {
        let required_count = self.0.len() + added_count;
        match required_count > self.0.capacity() {
            true => self.reallocate(required_count + spare_count),
            false => Ok(()),
        }
    }

    /// Moves the entries to an allocation of exactly `capacity` entries.
    pub fn reallocate(&mut self, capacity: usize) -> Result<(), TryReserveError> {
        let mut entries = Vec::new();
        entries.try_reserve_exact(capacity)?;
        entries.extend_from_slice(&self.0);
        *self = Self(entries);
        Ok(())
    }

    /// Returns the range of the entries with `key`. The entries must be sorted by `get_key`.
    pub fn find_range<K: Ord>(&self, key: K, get_key: impl Fn(&T) -> K) -> Range<usize> {
        let start = self.0.partition_point(|entry| get_key(entry) < key);
        let matches = (self.0[start..].iter()).take_while(|entry| get_key(entry) == key);
        start..start + matches.count()
    }

    pub fn find_entries<K: Ord>(&self, key: K, get_key: impl Fn(&T) -> K) -> &[T] {
        &self.0[self.find_range(key, get_key)]
    }

    /// Ensures that [`Self::replace_range`] can add `added_count` entries without an allocation.
    pub fn prepare_insertion(&mut self, added_count: usize) -> Result<(), TryReserveError> {
        self.reserve(added_count, self.0.len() / GROWTH_DIVISOR)
    }

    pub fn replace_range(&mut self, range: Range<usize>, entries: &[T]) {
        let former_length = self.0.len();
        self.0.splice(range, entries.iter().copied());
        // A removal leaves copies of the last entries beyond the new length.
        let length = self.0.len();
        self.0.resize(length.max(former_length), T::default());
        self.0[length..].zeroize();
        self.0.truncate(length);
    }
}

impl<T: DefaultIsZeroes> Drop for Partition<T> {
    fn drop(&mut self) {
        self.0.as_mut_slice().zeroize();
    }
}

pub struct Table<T: DefaultIsZeroes>(pub Vec<Partition<T>>);

impl<T: DefaultIsZeroes> Default for Table<T> {
    fn default() -> Self {
        Self((0..PARTITION_COUNT).map(|_| Partition::default()).collect())
    }
}

impl<T: DefaultIsZeroes> Table<T> {
    pub fn get_partition(&self, hash: u64) -> &Partition<T> {
        &self.0[select_partition(hash)]
    }

    pub fn get_partition_mut(&mut self, hash: u64) -> &mut Partition<T> {
        &mut self.0[select_partition(hash)]
    }

    /// Appends `entry` to its partition, which is then unsorted.
    pub fn push_entry(&mut self, hash: u64, entry: T) -> Result<(), TryReserveError> {
        let partition = self.get_partition_mut(hash);
        partition.reserve(1, partition.0.len())?;
        partition.0.push(entry);
        Ok(())
    }

    pub fn get_memory_bytes(&self) -> usize {
        let capacity: usize = self.0.iter().map(|partition| partition.0.capacity()).sum();
        capacity * size_of::<T>()
    }
}

/// A table that several threads fill and sort.
pub struct SharedTable<T: DefaultIsZeroes>(pub Vec<Mutex<Partition<T>>>);

impl<T: DefaultIsZeroes> Default for SharedTable<T> {
    fn default() -> Self {
        Self((0..PARTITION_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl<T: DefaultIsZeroes> SharedTable<T> {
    /// Moves all entries of `batch` into this table.
    pub fn append_batch(&self, batch: &mut Table<T>) -> Result<(), TryReserveError> {
        for (partition, Partition(entries)) in self.0.iter().zip(&mut batch.0) {
            if !entries.is_empty() {
                let mut partition = partition.lock();
                let spare_count = partition.0.len();
                partition.reserve(entries.len(), spare_count)?;
                partition.0.extend_from_slice(entries);
                entries.as_mut_slice().zeroize();
                entries.clear();
            }
        }
        Ok(())
    }

    pub fn into_table(self) -> Table<T> {
        Table(self.0.into_iter().map(Mutex::into_inner).collect())
    }
}
