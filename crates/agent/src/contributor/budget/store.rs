//! The buckets on disk, and the reservation that covers the charges that are not synced.

use std::path::Path;

use bulwark_messages::ledger_api::{ContributionSpan, HistoryBounds};
use bulwark_types::time::Timestamp;

use super::{
    BucketKey, BudgetError, Charge, Query,
    annotations::{LookupCount, PeakLevel},
    bucket::{Denial, Level, RefundableCharge},
    chain::{ChainedBuckets, EmptyBucketFilter, open_database},
    checkpoint::{Checkpoint, CheckpointFile, WatermarkFile, mark_damaged},
    clock::Uptime,
    migration::{JournalLengths, KEYSPACE_NAME_V1, copy_buckets, delete_keyspace_v1, load_bucket},
};
use crate::config::QueryBudgetConfig;

pub struct Store {
    pub(super) buckets: ChainedBuckets,
    checkpoint: Checkpoint,
    checkpoint_file: CheckpointFile,
    watermark_file: WatermarkFile,
    filter: EmptyBucketFilter,
    config: QueryBudgetConfig,
}

/// Opens or converts the database, and fails unless it has every commit that was synced.
fn open_buckets(
    directory: &Path,
    filter: EmptyBucketFilter,
    now: Uptime,
) -> Result<(ChainedBuckets, Checkpoint), BudgetError> {
    let saved_checkpoint = Checkpoint::read(directory)?;
    let journal_lengths = match saved_checkpoint {
        Some(_) => JournalLengths::default(),
        None => JournalLengths::read(directory)?,
    };
    let database = open_database(directory, filter);
    if journal_lengths.has_truncated_journal() {
        mark_damaged(directory)?;
        return Err(BudgetError::Damaged("a journal has an invalid record"));
    }
    let database = database?;
    let checkpoint = match saved_checkpoint {
        Some(checkpoint) => checkpoint,
        None if database.keyspace_exists(KEYSPACE_NAME_V1) => {
            let mut buckets = ChainedBuckets::open(database.clone())?;
            let checkpoint = copy_buckets(&database, &mut buckets, now)?;
            checkpoint.create_file(directory)?;
            checkpoint
        }
        None => return Err(BudgetError::Damaged("the checkpoint is missing")),
    };
    let buckets = ChainedBuckets::open(database.clone())?;
    if buckets.get_commit_count() < checkpoint.commit_count {
        return Err(BudgetError::Damaged("synced commits are missing"));
    }
    delete_keyspace_v1(&database)?;
    Ok((buckets, checkpoint))
}

impl Store {
    /// Opens the store, charges the previous reservation unless it was released, and syncs a new one.
    pub fn open_existing(
        directory: &Path,
        watermark_path: &Path,
        config: QueryBudgetConfig,
        now: Uptime,
    ) -> Result<Self, BudgetError> {
        let filter = EmptyBucketFilter::new(config);
        let (buckets, mut checkpoint) = open_buckets(directory, filter.clone(), now)?;
        let watermark_file = WatermarkFile::open(watermark_path, &checkpoint)?;
        checkpoint.clock.resume_at(now);
        let mut store = Self {
            buckets,
            checkpoint,
            checkpoint_file: CheckpointFile::open(directory)?,
            watermark_file,
            filter,
            config,
        };
        let floor = store.get_floor(now);
        let query_count = f64::from(checkpoint.reserved_query_count);
        if query_count > floor.query_count {
            tracing::warn!(
                reserved_query_count = query_count,
                "the query budget was not closed, so every budget counts at least reserved_query_count queries"
            );
            store.checkpoint.floor = Level {
                query_count,
                ..floor
            };
        }
        store.checkpoint.reserved_query_count = config.get_reserved_query_count();
        store.sync_to_disk(now)?;
        Ok(store)
    }

    /// Syncs every charge, and releases the reservation.
    pub fn close(mut self, now: Uptime) -> Result<(), BudgetError> {
        self.checkpoint.reserved_query_count = 0;
        self.sync_to_disk(now)
    }

    /// Syncs every charge, and then the checkpoint that requires them.
    pub fn sync_to_disk(&mut self, now: Uptime) -> Result<(), BudgetError> {
        self.get_time(now);
        self.buckets.sync_to_disk()?;
        self.checkpoint.commit_count = self.buckets.get_commit_count();
        self.checkpoint_file.write_and_sync(&self.checkpoint)?;
        self.watermark_file.record_checkpoint(&self.checkpoint)
    }

    fn get_time(&mut self, now: Uptime) -> Timestamp {
        let time = self.checkpoint.clock.advance_to(now);
        self.filter.set_time(time);
        time
    }

    fn get_floor(&mut self, now: Uptime) -> Level {
        let time = self.get_time(now);
        let floor = self.checkpoint.floor.drain_until(time, self.config);
        Level { time, ..floor }
    }

    /// Until the first charge under a format, the buckets of `query.former_keys` count towards the level.
    fn load_peak_level(&self, query: &Query, time: Timestamp) -> Result<PeakLevel, BudgetError> {
        let record: Option<PeakLevel> = self.buckets.read_annotation(&query.reduced_key)?;
        let has_format = (record.as_ref()).is_some_and(|peak| peak.has_format(query.format_hash));
        let mut peak = PeakLevel::from_record(record, query.format_hash);
        for key in query.former_keys.iter().filter(|_| !has_format) {
            if let Some(bucket) = self.buckets.read_bucket(key)? {
                let query_count = bucket.count_queries(time, self.config);
                peak.record_former_level(key, Level { query_count, time }, self.config);
            }
        }
        Ok(peak)
    }

    /// Decides on `query`, and with `is_committed` counts it.
    pub fn charge_query(
        &mut self,
        query: &Query,
        is_committed: bool,
        now: Uptime,
    ) -> Result<Result<Charge, Denial>, BudgetError> {
        let floor = self.get_floor(now);
        let mut bucket = load_bucket(
            &mut self.buckets,
            &self.checkpoint,
            self.config,
            query,
            floor.time,
        )?;
        let mut peak = self.load_peak_level(query, floor.time)?;
        let inherited = (peak.get_inherited_level(&query.key)).drain_until(floor.time, self.config);
        let query_count = floor.query_count.max(inherited.query_count);
        let has_share = floor.query_count + 1.0 <= f64::from(self.config.max_query_count);
        let mut ambiguous_count = 0.0;
        for key in &query.ambiguous_keys {
            if let Some(other) = self.buckets.read_bucket(key)? {
                ambiguous_count += other.count_queries(floor.time, self.config);
            }
        }
        let result = match bucket.charge_job(
            &query.request,
            ambiguous_count,
            Level {
                query_count,
                ..floor
            },
            self.config,
        ) {
            // The submitter's own queries must not read as an outage.
            Err(Denial::NoShare) if has_share => Err(Denial::Exhausted(Vec::new())),
            result => result,
        };
        if is_committed && let Ok(query_count) = result {
            self.buckets.stage_bucket(&query.key, &bucket)?;
            peak.record_charge(
                &query.key,
                Level {
                    query_count,
                    ..floor
                },
                self.config,
            );
            self.buckets.stage_annotation(&query.reduced_key, &peak)?;
        }
        // This also holds for a retry, which can extend a deadline or overtake the first request's sync.
        let reserved_count = f64::from(self.checkpoint.reserved_query_count);
        Ok(result.map(
            |query_count| match reserved_count > 0.0 && query_count <= reserved_count {
                true => Charge::WithinReservation,
                false => Charge::AboveReservation,
            },
        ))
    }

    /// Counts a lookup for `query`, unless its answer needs the long padding. Returns whether it was counted.
    pub fn count_lookup(&mut self, query: &Query, now: Uptime) -> Result<bool, BudgetError> {
        let previous = self.buckets.read_annotation(&query.key)?;
        let count = LookupCount::add_lookup(
            previous,
            query.request.job_id,
            self.get_time(now),
            self.config,
        );
        if let Some(count) = &count {
            self.buckets.stage_annotation(&query.key, count)?;
        }
        Ok(count.is_some())
    }

    /// Returns no charge once time has restored the whole budget of `key`.
    pub fn list_refundable_charges(
        &mut self,
        key: &BucketKey,
        now: Uptime,
    ) -> Result<Vec<RefundableCharge>, BudgetError> {
        let time = self.get_time(now);
        let bucket = (self.buckets.read_bucket(key)?)
            .filter(|bucket| bucket.count_queries(time, self.config) > 0.0);
        Ok(bucket.unwrap_or_default().list_refundable_charges())
    }

    /// Returns those of another agent's `spans` that the bucket of `key` covers once it is synced.
    pub fn adopt_charges(
        &mut self,
        key: &BucketKey,
        spans: &[(ContributionSpan, HistoryBounds)],
        now: Uptime,
    ) -> Result<Vec<ContributionSpan>, BudgetError> {
        let mut bucket = self.buckets.read_bucket(key)?.unwrap_or_default();
        let adopted_spans = bucket.adopt_charges(spans, self.get_time(now), self.config);
        if !adopted_spans.is_empty() {
            self.buckets.stage_bucket(key, &bucket)?;
        }
        Ok(adopted_spans)
    }

    /// Applies whether each charge is unused, and returns the number of refunded units. It needs no sync,
    /// since the ledger can be asked again.
    pub fn settle_charges(
        &mut self,
        key: &BucketKey,
        answers: &[(RefundableCharge, bool)],
    ) -> Result<usize, BudgetError> {
        let mut bucket = self.buckets.read_bucket(key)?.unwrap_or_default();
        let refunded_count = (answers.iter())
            .filter(|&&(charge, is_unused)| bucket.settle_charge(charge, is_unused))
            .count();
        self.buckets.commit_buckets([(key, &bucket)], &[])?;
        Ok(refunded_count)
    }
}
