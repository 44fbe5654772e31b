//! Records beside the buckets. They have keys of their own, which release b509b2b never reads, so an
//! agent can still go back to it. They are stored as postcard, so field order is the format.

use bulwark_types::{ids::JobId, time::Timestamp};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BucketKey,
    bucket::{Bucket, ChargeState, JobCharge, Level},
};
use crate::config::QueryBudgetConfig;

pub trait Content: Serialize + DeserializeOwned {
    /// The byte that follows the bucket's key.
    const KEY_SUFFIX: u8;
}

#[derive(Default)]
pub struct Annotation<T> {
    /// A compaction removes the record once this has drained.
    pub level: Level,
    pub content: T,
}

/// The `first_deadline` of each charge of a bucket.
#[derive(Serialize, Deserialize)]
pub struct FirstDeadlines {
    /// Of the encoded bucket, which b509b2b may have changed since.
    bucket_checksum: u64,
    /// From each charge's `since`.
    offsets_ms: Vec<u64>,
}

impl Content for FirstDeadlines {
    const KEY_SUFFIX: u8 = 0;
}

impl FirstDeadlines {
    /// Returns `None` if `bucket` has no refundable charge.
    pub fn build_annotation(bucket: &Bucket, encoded_bucket: &[u8]) -> Option<Annotation<Self>> {
        let newest =
            (bucket.charges.iter()).rfind(|charge| charge.state == ChargeState::Refundable)?;
        let get_offset_ms = |charge: &JobCharge| charge.first_deadline.get_ms_since(charge.since);
        let query_count = newest.floor.query_count + bucket.charges.len() as f64;
        Some(Annotation {
            level: Level {
                query_count,
                ..newest.floor
            },
            content: Self {
                bucket_checksum: xxh3_64(encoded_bucket),
                offsets_ms: bucket.charges.iter().map(get_offset_ms).collect(),
            },
        })
    }

    pub fn apply_to_bucket(&self, bucket: &mut Bucket, encoded_bucket: &[u8]) {
        if self.bucket_checksum == xxh3_64(encoded_bucket) {
            for (charge, &offset_ms) in bucket.charges.iter_mut().zip(&self.offsets_ms) {
                charge.first_deadline = charge.since.add_ms(offset_ms);
            }
        }
    }
}

/// The highest level that a charge has given to any bucket with one [`super::Query::reduced_key`]. When the ID
/// format changes, that becomes the floor of the others, since they can be the same borrower's.
pub type PeakLevel = Annotation<PeakOrigin>;

#[derive(Default, Serialize, Deserialize)]
pub struct PeakOrigin {
    /// Of the key of the bucket that reached the level.
    key_hash: u64,
    /// Of the newest charge.
    format_hash: Option<u32>,
    /// `key_hash` and the level at the last change of the format.
    former_peak: Option<(u64, Level)>,
}

impl Content for PeakOrigin {
    const KEY_SUFFIX: u8 = 1;
}

impl PeakLevel {
    /// Converts a stored record, if there is one, to the format with `format_hash`.
    pub fn from_record(record: Option<Self>, format_hash: Option<u32>) -> Self {
        let mut peak = record.unwrap_or_default();
        if !peak.has_format(format_hash) {
            peak.content.format_hash = format_hash;
            peak.content.former_peak =
                (peak.level.query_count > 0.0).then_some((peak.content.key_hash, peak.level));
        }
        peak
    }

    /// The bucket that reached the level inherits nothing, so that its charges stay refundable.
    pub fn get_inherited_level(&self, key: &BucketKey) -> Level {
        match self.content.former_peak {
            Some((key_hash, level)) if key_hash != xxh3_64(key) => level,
            _ => Level::default(),
        }
    }

    pub fn has_format(&self, format_hash: Option<u32>) -> bool {
        self.content.format_hash == format_hash
    }

    /// Records the `level` that the bucket of `key` reached under a former format.
    pub fn record_former_level(
        &mut self,
        key: &BucketKey,
        level: Level,
        config: QueryBudgetConfig,
    ) {
        self.record_charge(key, level, config);
        self.content.former_peak = Some((self.content.key_hash, self.level));
    }

    pub fn record_charge(&mut self, key: &BucketKey, level: Level, config: QueryBudgetConfig) {
        if level.query_count >= self.level.drain_until(level.time, config).query_count {
            (self.level, self.content.key_hash) = (level, xxh3_64(key));
        }
    }
}

/// The lookups of one budget whose answers had only the short padding. No refund lowers their level.
pub type LookupCount = Annotation<LastLookup>;

#[derive(Serialize, Deserialize)]
pub struct LastLookup {
    job_id: [u8; 16],
}

impl Content for LastLookup {
    const KEY_SUFFIX: u8 = 2;
}

impl LookupCount {
    /// Returns `None` for a retry of the last counted job, and beyond `max_query_count`.
    pub fn add_lookup(
        previous: Option<Self>,
        job_id: JobId,
        time: Timestamp,
        config: QueryBudgetConfig,
    ) -> Option<Self> {
        let mut level = match previous {
            Some(count) if count.content.job_id == job_id.0 => return None,
            count => {
                (count.map_or_else(Level::default, |count| count.level)).drain_until(time, config)
            }
        };
        level.query_count += 1.0;
        let content = LastLookup { job_id: job_id.0 };
        (level.query_count <= f64::from(config.max_query_count)).then_some(Self { level, content })
    }
}
