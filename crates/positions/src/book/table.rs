//! A multimap without overhead for each entry: sorted vectors, partitioned by a hash.
//!
//! Threads sort the partitions independently and within the processor's cache, and an insertion moves
//! the entries of only one partition.

use bytemuck::Pod;
use parking_lot::Mutex;

use super::partition::Partition;
use crate::contract::BookError;

pub const PARTITION_COUNT: usize = 1024;

pub struct Table<T: Pod>(pub Vec<Partition<T>>);

impl<T: Pod> Default for Table<T> {
    fn default() -> Self {
        Self((0..PARTITION_COUNT).map(|_| Partition::default()).collect())
    }
}

impl<T: Pod> Table<T> {
    pub fn get_partition(&self, hash: u64) -> &Partition<T> {
        &self.0[hash as usize % PARTITION_COUNT]
    }

    pub fn get_partition_mut(&mut self, hash: u64) -> &mut Partition<T> {
        &mut self.0[hash as usize % PARTITION_COUNT]
    }

    /// Appends `entry` to its partition, which is then unsorted.
    pub fn push_entry(&mut self, hash: u64, entry: T) -> Result<(), BookError> {
        self.get_partition_mut(hash).append_entries(&[entry])
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.iter().map(|entries| size_of_val(&entries[..])).sum()
    }
}

/// A table that several threads fill and sort.
pub struct SharedTable<T: Pod>(pub Vec<Mutex<Partition<T>>>);

impl<T: Pod> Default for SharedTable<T> {
    fn default() -> Self {
        Self((0..PARTITION_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl<T: Pod> SharedTable<T> {
    pub fn reserve_entries(&self, entry_count: usize) -> Result<(), BookError> {
        (self.0.iter())
            .try_for_each(|partition| partition.lock().reserve(entry_count / PARTITION_COUNT))
    }

    /// Moves all entries of `batch` into this table.
    pub fn append_batch(&self, batch: &mut Table<T>) -> Result<(), BookError> {
        for (partition, entries) in self.0.iter().zip(&mut batch.0) {
            if !entries.is_empty() {
                partition.lock().append_entries(entries)?;
                entries.clear();
            }
        }
        Ok(())
    }

    pub fn into_table(self) -> Table<T> {
        Table(self.0.into_iter().map(Mutex::into_inner).collect())
    }
}
