//! A set of sequence numbers whose size in memory depends on its gaps, not on its length.

use std::{collections::BTreeMap, ops::Range};

/// Disjoint ranges `start..end`, keyed by `start`.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct RangeSet(pub BTreeMap<u64, u64>);

impl RangeSet {
    /// Adds `value`, which is above every member.
    pub fn push_value(&mut self, value: u64, max_range_count: u32) {
        // At the limit, the last gap is closed. That repeats callbacks, and loses none.
        let is_full = self.0.len() >= max_range_count as usize;
        match self.0.values_mut().next_back() {
            Some(end) if *end == value || is_full => *end = value + 1,
            _ => _ = self.0.insert(value, value + 1),
        }
    }

    /// Removes `value`, unless that needs more than `max_range_count` ranges.
    pub fn remove_value(&mut self, value: u64, max_range_count: u32) {
        let Some((&start, &end)) = self.0.range(..=value).next_back() else {
            return;
        };
        let is_split = start < value && value < end - 1;
        if value >= end || (is_split && self.0.len() >= max_range_count as usize) {
            return;
        }
        self.0.remove(&start);
        let parts = [(start, value), (value + 1, end)];
        self.0
            .extend(parts.into_iter().filter(|(start, end)| start < end));
    }

    /// Removes every member below `limit`.
    pub fn remove_below(&mut self, limit: u64) {
        while let Some(first) = self.0.first_entry().filter(|first| *first.key() < limit) {
            let end = first.remove();
            if end > limit {
                self.0.insert(limit, end);
            }
        }
    }

    /// Iterates over the members in `range`, in ascending order.
    pub fn list_within(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = u64> {
        let containing = self.0.range(..range.start).next_back();
        (containing.into_iter())
            .chain(self.0.range(range.start..range.end.max(range.start)))
            .flat_map(move |(&start, &end)| start.max(range.start)..end.min(range.end))
    }

    pub fn intersects_set(&self, other: &Self) -> bool {
        (other.0.iter()).any(|(&start, &end)| self.list_within(start..end).next().is_some())
    }

    pub fn count_values(&self) -> u64 {
        self.0.iter().map(|(start, end)| end - start).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_RANGE_COUNT: u32 = 4096;

    #[test]
    fn range_count_is_bounded_and_no_unremoved_value_is_lost() {
        let mut set = RangeSet::default();
        for value in 1..=20_000 {
            set.push_value(value, MAX_RANGE_COUNT);
            if value % 2 == 0 {
                set.remove_value(value, MAX_RANGE_COUNT);
            }
        }
        assert_eq!(set.0.len(), MAX_RANGE_COUNT as usize);
        assert_eq!(
            set.list_within(1..u64::MAX)
                .filter(|value| value % 2 == 1)
                .count(),
            10_000
        );
        assert_eq!(set.list_within(5..9).collect::<Vec<_>>(), [5, 7]);
        set.remove_below(19_999);
        assert_eq!(set.list_within(1..u64::MAX).collect::<Vec<_>>(), [19_999]);
        set.remove_value(u64::MAX, MAX_RANGE_COUNT);
        assert_eq!(set.list_within(u64::MAX..u64::MAX).count(), 0);
        assert_eq!(set.count_values(), 1);
    }
}
