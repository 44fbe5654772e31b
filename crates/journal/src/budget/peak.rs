//! Carries budgets across a change of the ID schemes, which can give a borrower another key.

use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BucketKey, BudgetKeys,
    level::{Capacity, Level},
};

/// Bounds the size of a [`KeyGroup`]. Only the peak accounts for older keys.
const MAX_KEY_COUNT: usize = 8;

/// What is stored under one reduced key.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct KeyGroup {
    pub peak: Peak,
    /// The keys that have been charged, each with the hash of its schemes, from the oldest.
    #[serde(deserialize_with = "deserialize_keys")]
    keys: Vec<(BucketKey, Option<u32>)>,
}

/// An entry of 28eb9ef9 ends after its peak.
fn deserialize_keys<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(BucketKey, Option<u32>)>, D::Error> {
    Ok(Vec::deserialize(deserializer).unwrap_or_default())
}

impl KeyGroup {
    pub fn record_key(&mut self, keys: &BudgetKeys) {
        let entry = (keys.key, keys.format_hash);
        self.keys.retain(|other| *other != entry);
        self.keys.push(entry);
        self.keys
            .drain(..self.keys.len().saturating_sub(MAX_KEY_COUNT));
    }

    /// Lists the keys of `groups` that the borrower of `keys` has under other schemes. Two keys under the same
    /// schemes are those of two borrowers, which no digest tells apart. Then only the peaks apply.
    pub fn list_aliases<'a>(
        groups: impl Iterator<Item = &'a Self>,
        keys: &BudgetKeys,
    ) -> Vec<BucketKey> {
        let mut entries = Vec::from_iter(groups.flat_map(|group| group.keys.iter().copied()));
        entries.retain(|&entry| entry != (keys.key, keys.format_hash));
        let has_two_borrowers = (entries.iter().chain([&(keys.key, keys.format_hash)]))
            .cartesian_product(&entries)
            .any(|(left, right)| left.0 != right.0 && left.1 == right.1);
        let aliases = entries.iter().map(|&(key, _)| key);
        (aliases.filter(|&key| key != keys.key && !has_two_borrowers)).collect()
    }
}

/// The highest level that a charge has given to any bucket with one reduced key. When the schemes
/// change, that becomes the floor of the others, since they can be the same borrower's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Peak {
    pub level: Level,
    /// Of the key of the bucket that reached the level.
    pub key_hash: u64,
    /// Of the newest charge.
    pub format_hash: Option<u32>,
    /// `key_hash` and `level` at the last change of the schemes.
    pub former_peak: Option<(u64, Level)>,
}

impl Peak {
    pub fn change_format(&mut self, format_hash: Option<u32>) {
        if self.format_hash != format_hash {
            self.format_hash = format_hash;
            self.make_former();
        }
    }

    /// Makes `level` the floor of the other buckets.
    pub fn make_former(&mut self) {
        self.former_peak = (self.level.query_count > 0.0).then_some((self.key_hash, self.level));
    }

    /// The bucket that reached the level inherits nothing, so that its charges stay refundable.
    pub fn get_inherited_level(&self, key: &BucketKey) -> Level {
        match self.former_peak {
            Some((key_hash, level)) if key_hash != xxh3_64(key) => level,
            _ => Level::default(),
        }
    }

    pub fn record_level(&mut self, key: &BucketKey, level: Level, capacity: Capacity) {
        if level.query_count >= self.level.drain_until(level.time, capacity).query_count {
            (self.level, self.key_hash) = (level, xxh3_64(key));
        }
    }

    /// Converts the peak to a budget clock that is `offset_ms` ahead.
    pub fn shift_time(&mut self, offset_ms: i64) {
        self.level.shift_time(offset_ms);
        if let Some((_, level)) = &mut self.former_peak {
            level.shift_time(offset_ms);
        }
    }
}
