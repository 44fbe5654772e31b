//! A Bloom filter of budgets' keys. Its length is fixed, and it reveals no key.

use serde::{Deserialize, Serialize};

use crate::ids::compute_sha256;

const BYTE_COUNT: usize = 1024;
const HASH_COUNT: usize = 4;
/// About 590 keys set this many bits, and 0.4% of the other keys then match.
const MAX_SET_BIT_COUNT: u32 = 2048;

/// A set of keys that can have further ones. Without bytes it is empty. With any other length than its own,
/// it has every key.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFilter(pub Vec<u8>);

/// Lists the byte index and the mask of each bit of `key`.
fn list_bits(key: &[u8]) -> [(usize, u8); HASH_COUNT] {
    let digest = compute_sha256(key).0;
    std::array::from_fn(|index| {
        let bit_index = usize::from(u16::from_le_bytes(digest.as_chunks().0[index]));
        (bit_index / 8 % BYTE_COUNT, 1 << (bit_index % 8))
    })
}

impl KeyFilter {
    /// Most bytes of a filter.
    pub const MAX_LENGTH: usize = BYTE_COUNT;

    /// Returns the filter that has every key.
    pub fn create_saturated() -> Self {
        Self(vec![u8::MAX])
    }

    /// Returns whether the filter has every key, which is so once false matches would be frequent.
    pub fn is_saturated(&self) -> bool {
        !matches!(self.0.len(), 0 | BYTE_COUNT)
    }

    /// Returns true for each inserted key.
    pub fn contains(&self, key: &[u8]) -> bool {
        match self.0.len() {
            0 => false,
            BYTE_COUNT => (list_bits(key).iter()).all(|&(index, mask)| self.0[index] & mask != 0),
            _ => true,
        }
    }

    /// Adds `key`.
    pub fn insert(&mut self, key: &[u8]) {
        let mut bytes = vec![0; BYTE_COUNT];
        (list_bits(key).iter()).for_each(|&(index, mask)| bytes[index] |= mask);
        self.add_filter(&Self(bytes));
    }

    /// Adds the keys of `other`.
    pub fn add_filter(&mut self, other: &Self) {
        if self.is_saturated() || other.0.is_empty() {
            return;
        }
        self.0.resize(BYTE_COUNT, 0);
        (self.0.iter_mut().zip(&other.0)).for_each(|(byte, other)| *byte |= other);
        if other.is_saturated()
            || self.0.iter().map(|byte| byte.count_ones()).sum::<u32>() > MAX_SET_BIT_COUNT
        {
            *self = Self::create_saturated();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_its_keys_and_few_others_until_it_has_all() {
        let mut filter = KeyFilter::default();
        let count_matches = |filter: &KeyFilter, keys: std::ops::Range<u32>| {
            keys.filter(|key| filter.contains(&key.to_le_bytes()))
                .count()
        };
        for (key_count, expected_counts) in [(0, 0..=0), (500, 0..=40), (700, 10_000..=10_000)] {
            (0..key_count).for_each(|key: u32| filter.insert(&key.to_le_bytes()));
            assert_eq!(count_matches(&filter, 0..key_count), key_count as usize);
            assert!(expected_counts.contains(&count_matches(&filter, 10_000..20_000)));
            assert_eq!(filter.is_saturated(), key_count == 700);
        }
    }
}
