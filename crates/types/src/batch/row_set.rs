//! Sets of the rows of one batch.

use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

/// Most rows in one batch.
pub const MAX_ROW_COUNT: usize = u64::BITS as usize;

/// A set of row indexes below [`MAX_ROW_COUNT`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowSet(pub u64);

impl RowSet {
    /// Returns the set of the first `row_count` rows.
    pub fn from_count(row_count: usize) -> Self {
        Self(!u64::MAX.unbounded_shl(row_count.min(MAX_ROW_COUNT) as u32))
    }

    /// Returns whether the set has `row_index`.
    pub fn contains(self, row_index: usize) -> bool {
        row_index < MAX_ROW_COUNT && self.0 >> row_index & 1 == 1
    }

    /// Adds `row_index`.
    ///
    /// # Panics
    /// If `row_index` is not below [`MAX_ROW_COUNT`].
    pub fn insert(&mut self, row_index: usize) {
        assert!(row_index < MAX_ROW_COUNT, "row_index is {row_index}");
        self.0 |= 1 << row_index;
    }

    /// Returns the number of rows.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns the number of rows below `row_index`, which is that row's index in a header of these rows.
    pub fn count_rows_below(self, row_index: usize) -> usize {
        (self & Self::from_count(row_index)).len()
    }

    /// Returns whether the set has no row.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the row indexes in ascending order.
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let row_index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(row_index)
        })
    }
}

impl FromIterator<usize> for RowSet {
    fn from_iter<I: IntoIterator<Item = usize>>(row_indexes: I) -> Self {
        let mut rows = Self::default();
        row_indexes.into_iter().for_each(|index| rows.insert(index));
        rows
    }
}

impl BitAnd for RowSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for RowSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for RowSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
