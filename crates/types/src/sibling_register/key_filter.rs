//! A Bloom filter of budgets' keys, and the ID formats under which they were derived. Its length is fixed, and it reveals no key.

use serde::{Deserialize, Serialize};

use crate::ids::compute_sha256;

const BYTE_COUNT: usize = 2048;
/// A filter of release 28eb9ef9 has this many bytes, and no formats.
const FORMER_BYTE_COUNT: usize = BYTE_COUNT / 2;
const HASH_COUNT: usize = 4;
/// About 1,180 keys set this many bits in each byte on average, and 0.4% of the other keys then match.
const MAX_SET_BITS_PER_BYTE: usize = 2;

/// A set of keys that can have further ones. Without bytes it is empty. With any other length than its own,
/// it has every key and every format.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFilter(pub Vec<u8>);

/// Lists the byte index and the mask of each bit of `key`, among `byte_count` bytes.
fn list_bits(key: &[u8], byte_count: usize) -> [(usize, u8); HASH_COUNT] {
    let digest = compute_sha256(key).0;
    std::array::from_fn(|index| {
        let bit_index = usize::from(u16::from_le_bytes(digest.as_chunks().0[index]));
        (bit_index / 8 % byte_count, 1 << (bit_index % 8))
    })
}

/// Returns `format_hash` beside its complement, so that no format's bits are a subset of another's.
fn encode_format(format_hash: u32) -> u64 {
    u64::from(format_hash) << 32 | u64::from(!format_hash)
}

impl KeyFilter {
    /// Most bytes of a filter: those of the keys, and then the union of the formats' bits.
    pub const MAX_LENGTH: usize = BYTE_COUNT + size_of::<u64>();

    /// Returns the filter that has every key.
    pub fn create_saturated() -> Self {
        Self(vec![u8::MAX])
    }

    /// Returns whether the filter has every key, which is so once false matches would be frequent.
    pub fn is_saturated(&self) -> bool {
        !matches!(self.0.len(), 0 | FORMER_BYTE_COUNT | Self::MAX_LENGTH)
    }

    fn get_key_bytes(&self) -> &[u8] {
        &self.0[..self.0.len().min(BYTE_COUNT)]
    }

    fn get_format_bits(&self) -> u64 {
        let bytes = &self.0[self.get_key_bytes().len()..];
        match self.is_saturated() {
            true => u64::MAX,
            false => bytes.try_into().map_or(0, u64::from_le_bytes),
        }
    }

    /// Returns true for each inserted key.
    pub fn contains(&self, key: &[u8]) -> bool {
        let bytes = self.get_key_bytes();
        self.is_saturated()
            || !bytes.is_empty()
                && (list_bits(key, bytes.len()).iter())
                    .all(|&(index, mask)| bytes[index] & mask != 0)
    }

    /// Returns true if a key was inserted under `format_hash`. [`Self::has_other_format`] is then true for every other one.
    pub fn has_format(&self, format_hash: u32) -> bool {
        encode_format(format_hash) & !self.get_format_bits() == 0
    }

    /// Returns whether a key was inserted under another format than `format_hash`.
    pub fn has_other_format(&self, format_hash: u32) -> bool {
        self.get_format_bits() & !encode_format(format_hash) != 0
    }

    /// Adds `key`, which was derived under the format with `format_hash`.
    pub fn insert(&mut self, key: &[u8], format_hash: u32) {
        let mut bytes = vec![0; BYTE_COUNT];
        (list_bits(key, BYTE_COUNT).iter()).for_each(|&(index, mask)| bytes[index] |= mask);
        bytes.extend(encode_format(format_hash).to_le_bytes());
        self.add_filter(&Self(bytes));
    }

    /// Returns the bytes of an unsaturated filter with the same content and `length`, which is at least its own.
    fn extend_bytes(&self, length: usize) -> Vec<u8> {
        let mut bytes = self.0.repeat(2);
        bytes.resize(length, 0);
        bytes
    }

    /// Adds the keys and the formats of `other`.
    pub fn add_filter(&mut self, other: &Self) {
        if self.is_saturated() || other.is_saturated() {
            *self = Self::create_saturated();
            return;
        }
        let length = self.0.len().max(other.0.len());
        self.0 = self.extend_bytes(length);
        (self.0.iter_mut().zip(other.extend_bytes(length)))
            .for_each(|(byte, other)| *byte |= other);
        let bytes = self.get_key_bytes();
        let set_bit_count: usize = bytes.iter().map(|byte| byte.count_ones() as usize).sum();
        if set_bit_count > MAX_SET_BITS_PER_BYTE * bytes.len() {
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
        for (key_count, expected_counts) in [(0, 0..=0), (1000, 0..=40), (1400, 10_000..=10_000)] {
            (0..key_count).for_each(|key: u32| filter.insert(&key.to_le_bytes(), 0));
            assert_eq!(count_matches(&filter, 0..key_count), key_count as usize);
            assert!(expected_counts.contains(&count_matches(&filter, 10_000..20_000)));
            assert_eq!(filter.is_saturated(), key_count == 1400);
        }
    }

    #[test]
    fn filter_shows_each_format_that_differs_from_the_callers() {
        let mut filter = KeyFilter::default();
        assert!(!filter.has_format(0) && !filter.has_other_format(0));
        filter.insert(b"a", 1);
        for format_hash in [0, 1, 3, u32::MAX] {
            assert_eq!(filter.has_format(format_hash), format_hash == 1);
            assert_eq!(filter.has_other_format(format_hash), format_hash != 1);
        }
        filter.insert(b"b", 3);
        assert!(
            [1, 3]
                .into_iter()
                .all(|hash| filter.has_format(hash) && filter.has_other_format(hash))
        );
    }

    #[test]
    fn filter_of_release_28eb9ef9_keeps_its_keys_in_a_union() {
        let mut former = KeyFilter(vec![0; 1024]);
        for key in 0..500_u32 {
            let digest = compute_sha256(&key.to_le_bytes()).0;
            for &bytes in &digest.as_chunks().0[..4] {
                let bit_index = usize::from(u16::from_le_bytes(bytes));
                former.0[bit_index / 8 % 1024] |= 1 << (bit_index % 8);
            }
        }
        let (mut copy, mut extended, mut union) =
            (KeyFilter::default(), former.clone(), KeyFilter::default());
        copy.add_filter(&former);
        assert_eq!(copy, former);
        extended.insert(b"a", 1);
        union.insert(b"a", 1);
        union.add_filter(&former);
        assert_eq!(union, extended);
        assert!(union.contains(b"a") && !union.has_other_format(1));
        for filter in [former, union] {
            let count = (0..10_000_u32)
                .filter(|key| filter.contains(&key.to_le_bytes()))
                .count();
            assert!((0..500_u32).all(|key| filter.contains(&key.to_le_bytes())) && count < 550);
        }
    }
}
