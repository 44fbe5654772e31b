//! The store's formats on disk: postcard, so field order and variant order are the format. A released
//! variant never changes; a new format is a new variant.

use bulwark_types::{
    TIMEOUT_RANGE_MS,
    ids::JobId,
    time::Timestamp,
    wire::{self, DecodeError},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    annotations::{Annotation, Content},
    bucket::{Bucket, ChargeState, JobCharge, Level, LevelV2},
    clock::{BudgetClock, Uptime},
};

/// A bucket of keyspace `buckets-v1`, which has no version tag. `updated_at_ms` is wall-clock time.
#[derive(Deserialize)]
struct BucketV1 {
    level: f64,
    updated_at_ms: u64,
    /// The newest first, each with the deadline of its first request.
    recent_jobs: Vec<([u8; 16], u64)>,
}

#[derive(Serialize, Deserialize)]
enum StoredBucket {
    V2 {
        base: LevelV2,
        charges: Vec<ChargeV2>,
    },
}

#[derive(Serialize, Deserialize)]
struct ChargeV2 {
    job_id: [u8; 16],
    since_ms: u64,
    /// The time from `since_ms` to the last deadline.
    span_ms: u64,
    floor: LevelV2,
    state: ChargeStateV2,
}

#[derive(Serialize, Deserialize)]
enum ChargeStateV2 {
    Refundable,
    Final,
    InBase,
}

#[derive(Serialize, Deserialize)]
enum StoredCheckpoint {
    V2 {
        commit_count: u64,
        time_ms: u64,
        boot_id: u128,
        uptime_ms: u64,
        floor: LevelV2,
        reserved_query_count: u32,
        has_spelled_keys: bool,
    },
}

/// Version 1 did not record a job's last deadline, so none of its charges is refundable.
pub fn decode_bucket_v1(bytes: &[u8]) -> Result<Bucket, DecodeError> {
    let bucket: BucketV1 = wire::decode(bytes)?;
    let get_since =
        |deadline_ms| Timestamp(deadline_ms).subtract_ms((*TIMEOUT_RANGE_MS.end()).into());
    let build_charge = |(job_id, deadline_ms)| JobCharge {
        job_id: JobId(job_id),
        since: get_since(deadline_ms),
        first_deadline: get_since(deadline_ms),
        last_deadline: Timestamp(deadline_ms),
        floor: Level::default(),
        state: ChargeState::InBase,
    };
    Ok(Bucket {
        base: Level {
            query_count: bucket.level,
            time: Timestamp(bucket.updated_at_ms),
        },
        charges: (bucket.recent_jobs.into_iter().rev().map(build_charge)).collect(),
    })
}

pub fn encode_bucket(bucket: &Bucket) -> Bytes {
    let encode_charge = |charge: &JobCharge| ChargeV2 {
        job_id: charge.job_id.0,
        since_ms: charge.since.0,
        span_ms: charge.last_deadline.get_ms_since(charge.since),
        floor: charge.floor.into(),
        state: match charge.state {
            ChargeState::Refundable => ChargeStateV2::Refundable,
            ChargeState::Final => ChargeStateV2::Final,
            ChargeState::InBase => ChargeStateV2::InBase,
        },
    };
    wire::encode(&StoredBucket::V2 {
        base: bucket.base.into(),
        charges: bucket.charges.iter().map(encode_charge).collect(),
    })
}

pub fn decode_bucket(bytes: &[u8]) -> Result<Bucket, DecodeError> {
    let StoredBucket::V2 { base, charges } = wire::decode(bytes)?;
    let decode_charge = |charge: ChargeV2| JobCharge {
        job_id: JobId(charge.job_id),
        since: Timestamp(charge.since_ms),
        first_deadline: Timestamp(charge.since_ms),
        last_deadline: Timestamp(charge.since_ms).add_ms(charge.span_ms),
        floor: charge.floor.into(),
        state: match charge.state {
            ChargeStateV2::Refundable => ChargeState::Refundable,
            ChargeStateV2::Final => ChargeState::Final,
            ChargeStateV2::InBase => ChargeState::InBase,
        },
    };
    Ok(Bucket {
        base: base.into(),
        charges: charges.into_iter().map(decode_charge).collect(),
    })
}

/// No variant of [`StoredBucket`], so that the compactions of release b509b2b keep the record.
const ANNOTATION_TAG: u8 = 127;

pub fn encode_annotation(annotation: &Annotation<impl Content>) -> Bytes {
    wire::encode(&(
        ANNOTATION_TAG,
        annotation.level,
        wire::encode(&annotation.content),
    ))
}

/// Leaves the content encoded.
pub fn decode_annotation(bytes: &[u8]) -> Result<Annotation<Vec<u8>>, DecodeError> {
    let (_, level, content): (u8, _, _) = wire::decode(bytes)?;
    Ok(Annotation { level, content })
}

pub fn encode_checkpoint(checkpoint: &Checkpoint) -> Bytes {
    wire::encode(&StoredCheckpoint::V2 {
        commit_count: checkpoint.commit_count,
        time_ms: checkpoint.clock.time.0,
        boot_id: checkpoint.clock.uptime.boot_id,
        uptime_ms: checkpoint.clock.uptime.elapsed_ms,
        floor: checkpoint.floor.into(),
        reserved_query_count: checkpoint.reserved_query_count,
        has_spelled_keys: checkpoint.has_spelled_keys,
    })
}

pub fn decode_checkpoint(bytes: &[u8]) -> Result<Checkpoint, DecodeError> {
    let StoredCheckpoint::V2 {
        commit_count,
        time_ms,
        boot_id,
        uptime_ms,
        floor,
        reserved_query_count,
        has_spelled_keys,
    } = wire::decode(bytes)?;
    Ok(Checkpoint {
        commit_count,
        clock: BudgetClock {
            time: Timestamp(time_ms),
            uptime: Uptime {
                boot_id,
                elapsed_ms: uptime_ms,
            },
        },
        floor: floor.into(),
        reserved_query_count,
        has_spelled_keys,
    })
}

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Checkpoint {
    /// The commits that were synced before this checkpoint was written.
    pub commit_count: u64,
    pub clock: BudgetClock,
    /// A lower bound on every bucket's level: the last reservation that was not released.
    pub floor: Level,
    /// The highest level that an unsynced charge can reach. It is 0 in a closed store.
    pub reserved_query_count: u32,
    /// Whether a bucket's key can be the digest of a borrower ID that is not canonical.
    pub has_spelled_keys: bool,
}
