//! Carries budgets across a change of the ID schemes, which can give a borrower another key.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BucketKey,
    level::{Capacity, Level},
};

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
