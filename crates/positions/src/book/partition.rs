//! A vector whose resident memory is that of its entries, and which zeroizes them, since they have amounts.
//!
//! A large one has its own mapping. Its unused capacity is then never touched, and dropping it returns
//! it to the kernel, whereas an allocator keeps what a load has freed (journal/book-contract.md).

use std::ops::{Deref, DerefMut, Range};

use bytemuck::Pod;
use memmap2::{Advice, MmapMut};

use crate::contract::BookError;

const MIN_MAPPED_BYTES: usize = 32 << 10;

enum Storage<T> {
    Heap(Vec<T>),
    Mapped(MmapMut),
}

impl<T: Pod> Storage<T> {
    fn allocate(capacity: usize) -> Result<Self, BookError> {
        let byte_count = capacity.saturating_mul(size_of::<T>());
        if byte_count < MIN_MAPPED_BYTES {
            return Ok(Self::Heap(vec![T::zeroed(); capacity]));
        }
        let mapping =
            MmapMut::map_anon(byte_count).map_err(|error| BookError::Memory(error.kind()))?;
        // A huge page would make unused capacity resident. This fails on a kernel that has none.
        mapping.advise(Advice::NoHugePage).ok();
        Ok(Self::Mapped(mapping))
    }

    #[inline]
    fn as_slice(&self) -> &[T] {
        match self {
            Self::Heap(entries) => entries,
            Self::Mapped(bytes) => bytemuck::cast_slice(bytes),
        }
    }

    #[inline]
    fn as_mut_slice(&mut self) -> &mut [T] {
        match self {
            Self::Heap(entries) => entries,
            Self::Mapped(bytes) => bytemuck::cast_slice_mut(bytes),
        }
    }
}

pub struct Partition<T: Pod> {
    storage: Storage<T>,
    length: usize,
}

impl<T: Pod> Default for Partition<T> {
    fn default() -> Self {
        Self {
            storage: Storage::Heap(Vec::new()),
            length: 0,
        }
    }
}

impl<T: Pod> Partition<T> {
    /// Ensures that `added_count` entries can be added without an allocation.
    #[inline]
    pub fn reserve(&mut self, added_count: usize) -> Result<(), BookError> {
        let required_count = self.length + added_count;
        match required_count > self.storage.as_slice().len() {
            true => self.reallocate(required_count + required_count / 2),
            false => Ok(()),
        }
    }

    #[cold]
    fn reallocate(&mut self, capacity: usize) -> Result<(), BookError> {
        let (mut storage, length) = (Storage::allocate(capacity)?, self.length);
        storage.as_mut_slice()[..length].copy_from_slice(self);
        *self = Self { storage, length };
        Ok(())
    }

    #[inline]
    pub fn append_entries(&mut self, entries: &[T]) -> Result<(), BookError> {
        self.reserve(entries.len())?;
        self.storage.as_mut_slice()[self.length..][..entries.len()].copy_from_slice(entries);
        self.length += entries.len();
        Ok(())
    }

    /// Replaces `range` with `entries`, for which the capacity must be reserved.
    pub fn replace_range(&mut self, range: Range<usize>, entries: &[T]) {
        let (slots, end) = (self.storage.as_mut_slice(), range.start + entries.len());
        let length = end + self.length - range.end;
        if end != range.end {
            slots.copy_within(range.end..self.length, end);
        }
        slots[range.start..end].copy_from_slice(entries);
        zeroize_entries(&mut slots[length..self.length.max(length)]);
        self.length = length;
    }

    pub fn clear(&mut self) {
        zeroize_entries(self);
        self.length = 0;
    }

    /// Returns the range of the entries with `key`. The entries must be sorted by `get_key`.
    pub fn find_range<K: Ord>(&self, key: K, get_key: impl Fn(&T) -> K) -> Range<usize> {
        let start = self.partition_point(|entry| get_key(entry) < key);
        let matches = (self[start..].iter()).take_while(|entry| get_key(entry) == key);
        start..start + matches.count()
    }

    /// Returns the entries with `key`. The entries must be sorted by `get_key`. It is fastest if keys are uniform,
    /// and `rank` is the fraction of them below `key`, in units of 2^-64.
    pub fn find_entries<K: Ord>(&self, key: K, rank: u64, get_key: impl Fn(&T) -> K) -> &[T] {
        // The estimate's standard error is at most half the square root of the length. So the search stays
        // within one or two pages, whereas each step of a whole binary search misses the cache.
        let estimate = ((u128::from(rank) * self.length as u128) >> 64) as usize;
        let step = self.length.isqrt() / 2 + 1;
        let (mut low, mut high) = (estimate, estimate);
        while low > 0 && get_key(&self[low - 1]) >= key {
            (low, high) = (low.saturating_sub(step), low);
        }
        while high < self.length && get_key(&self[high]) < key {
            (low, high) = (high, (high + step).min(self.length));
        }
        let start = low
            + self[low..high]
                .iter()
                .filter(|entry| get_key(entry) < key)
                .count();
        let matches = (self[start..].iter()).take_while(|entry| get_key(entry) == key);
        &self[start..start + matches.count()]
    }
}

/// A volatile write of each byte would take a second for a large book.
fn zeroize_entries<T: Pod>(entries: &mut [T]) {
    bytemuck::fill_zeroes(entries);
    zeroize::optimization_barrier(entries);
}

impl<T: Pod> Deref for Partition<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.storage.as_slice()[..self.length]
    }
}

impl<T: Pod> DerefMut for Partition<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.storage.as_mut_slice()[..self.length]
    }
}

impl<T: Pod> Drop for Partition<T> {
    fn drop(&mut self) {
        self.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_found_from_any_rank() {
        for length in [0, 1, 2, 7, 100] {
            let mut partition = Partition::default();
            (partition.append_entries(&Vec::from_iter(
                (0..length).map(|index: u32| index / 3 * 2 + 1),
            )))
            .expect("the allocation is small");
            for key in 0..length + 3 {
                let expected = &partition[partition.find_range(key, |&entry| entry)];
                for rank in [0, u64::MAX / 3, u64::MAX] {
                    assert_eq!(partition.find_entries(key, rank, |&entry| entry), expected);
                }
            }
        }
    }
}
