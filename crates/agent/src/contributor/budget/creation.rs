//! Creates a missing store from the audit log, so that deleting a store restores no budget.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

use bulwark_types::ids::Digest;

use super::{
    BudgetError,
    annotations::PeakLevel,
    bucket::Level,
    build_bucket_key,
    chain::{ChainedBuckets, EmptyBucketFilter, open_database},
    checkpoint::Checkpoint,
    clock::{BudgetClock, Uptime},
};
use crate::{
    agent_metrics::CONTRIBUTED_OUTCOME,
    config::QueryBudgetConfig,
    contributor::audit::{
        IndexEntry, QueryRecord, RecordFiles, create_missing_index, list_record_paths, read_entries,
    },
};

/// Requests wait for the replay of a log up to this size, which takes less than a second.
pub const MAX_INLINE_REPLAY_BYTES: u64 = 1 << 20;

/// What shows the queries from before a new store.
#[derive(Clone)]
pub struct QueryHistory {
    pub audit_directory: PathBuf,
    /// The path of the [`super::checkpoint::WatermarkFile`].
    pub watermark_path: PathBuf,
    /// An agent that was added to a running bank cannot know who had used up their budgets.
    pub is_added_agent: bool,
}

fn has_files(directory: &Path) -> Result<bool, BudgetError> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        entries => Ok(entries?.next().is_some()),
    }
}

fn measure_log(audit_directory: &Path) -> Result<u64, BudgetError> {
    (list_record_paths(audit_directory)?.iter())
        .map(|path| Ok(fs::metadata(path)?.len()))
        .sum()
}

/// Replays a large audit log on a thread of its own, since that can take hours.
#[derive(Default)]
pub struct StoreBuilder(Option<JoinHandle<Result<(), BudgetError>>>);

impl StoreBuilder {
    /// Creates a missing store in `directory`. Fails with [`BudgetError::Rebuilding`] until it is complete.
    pub fn ensure_store(
        &mut self,
        directory: &Path,
        config: QueryBudgetConfig,
        history: &QueryHistory,
    ) -> Result<(), BudgetError> {
        if let Some(thread) = self.0.take_if(|thread| thread.is_finished()) {
            return thread.join().unwrap_or(Err(BudgetError::Closed));
        }
        if self.0.is_none() {
            if has_files(directory)?
                || measure_log(&history.audit_directory)? <= MAX_INLINE_REPLAY_BYTES
            {
                return create_missing_store(directory, config, history);
            }
            let (directory, history) = (directory.to_owned(), history.clone());
            self.0 = Some(thread::Builder::new().spawn(move || {
                create_missing_store(&directory, config, &history)
                    .inspect_err(|error| tracing::error!(%error, "cannot rebuild the query budget"))
            })?);
        }
        Err(BudgetError::Rebuilding)
    }
}

/// Unless `directory` has a store, builds one beside it and renames it, so that no crash leaves half of one.
pub fn create_missing_store(
    directory: &Path,
    config: QueryBudgetConfig,
    history: &QueryHistory,
) -> Result<(), BudgetError> {
    if has_files(directory)? {
        return Ok(());
    }
    let temporary_directory = directory.with_extension("new");
    if temporary_directory.try_exists()? {
        fs::remove_dir_all(&temporary_directory)?;
    }
    let database = open_database(&temporary_directory, EmptyBucketFilter::new(config))?;
    let mut buckets = ChainedBuckets::open(database)?;
    if !history.is_added_agent {
        create_missing_index(&history.audit_directory)?;
    }
    let mut checkpoint = replay_audit_log(&history.audit_directory, &mut buckets, config)?;
    buckets.sync_to_disk()?;
    checkpoint.commit_count = buckets.get_commit_count();
    drop(buckets);
    checkpoint.create_file(&temporary_directory)?;
    if fs::metadata(&history.watermark_path).is_ok_and(|metadata| metadata.len() > 0) {
        File::create(&history.watermark_path)?.sync_all()?;
    }
    fs::rename(temporary_directory, directory)?;
    Ok(File::open(directory.join(".."))?.sync_all()?)
}

/// Adds the query of `record` to the budget with `search_digest`, at the time of the store's `floor`.
fn count_query(
    buckets: &mut ChainedBuckets,
    record: &QueryRecord,
    search_digest: Digest,
    floor: Level,
    config: QueryBudgetConfig,
) -> Result<(), BudgetError> {
    let [key, reduced_key] = [
        search_digest,
        record.reduced_digest.unwrap_or(search_digest),
    ]
    .map(|digest| build_bucket_key(record.submitter, digest));
    let mut bucket = buckets.read_bucket(&key)?.unwrap_or_default();
    let mut peak =
        PeakLevel::from_record(buckets.read_annotation(&reduced_key)?, record.format_hash);
    let earlier_count = [bucket.base, peak.get_inherited_level(&key)]
        .map(|level| level.drain_until(floor.time, config).query_count)
        .into_iter()
        .fold(floor.query_count, f64::max);
    let query_count = (earlier_count + 1.0).min(config.max_query_count.into());
    bucket.base = Level {
        query_count,
        ..floor
    };
    peak.record_charge(&key, bucket.base, config);
    buckets.stage_bucket(&key, &bucket)?;
    buckets.stage_annotation(&reduced_key, &peak)
}

/// Counts every contribution, since a record shows neither a retry nor a refund. After missing records,
/// or one without its budget's key, every budget is exhausted. Budget time starts at the time of the
/// first record, and runs with the records' uptime.
fn replay_audit_log(
    audit_directory: &Path,
    buckets: &mut ChainedBuckets,
    config: QueryBudgetConfig,
) -> Result<Checkpoint, BudgetError> {
    let max_count = f64::from(config.max_query_count);
    let build_exhausted_level = |time| Level {
        query_count: max_count,
        time,
    };
    let (mut floor, mut clock) = (Level::default(), BudgetClock::default());
    let (mut is_after_gap, mut missing_time) = (false, None);
    let mut entries = read_entries(audit_directory)?;
    let mut files = RecordFiles::scan_directory(audit_directory)?;
    // The files from a rollback are not in the index. The newest one outweighs the others.
    let first_time = files.newest_legacy_time;
    if first_time.is_some() && entries.iter().all(|entry| entry.first_time != first_time) {
        let index = (entries
            .iter()
            .position(|entry| entry.first_time > first_time))
        .unwrap_or(entries.len());
        entries.insert(
            index,
            IndexEntry {
                first_time,
                last_time: None,
            },
        );
    }
    for entry in entries {
        let records = entry.first_time.map(|time| files.open_file(time));
        let mut is_complete = false;
        for record in records.transpose()?.flatten().into_iter().flatten() {
            let record = record?;
            if clock == BudgetClock::default() {
                clock.time = record.time;
            }
            let (boot_id, elapsed_ms) = (record.uptime.0.into(), record.uptime.1);
            let time = clock.advance_to(Uptime {
                boot_id,
                elapsed_ms,
            });
            is_complete |= entry.last_time.is_none_or(|time| time == record.time);
            if std::mem::take(&mut is_after_gap) || record.search_digest.is_none() {
                floor = build_exhausted_level(time);
            }
            if let Some(digest) = record.search_digest
                && record.outcome == CONTRIBUTED_OUTCOME
            {
                let floor = floor.drain_until(time, config);
                count_query(buckets, &record, digest, floor, config)?;
            }
        }
        if !is_complete {
            (is_after_gap, missing_time) = (true, entry.first_time);
            floor = build_exhausted_level(clock.time);
        }
    }
    let query_count = floor.drain_until(clock.time, config).query_count;
    if query_count > 0.0 {
        tracing::warn!(
            query_count,
            first_record_time = missing_time.map(tracing::field::display),
            "this agent was added to a running bank or has run an earlier release, or the audit file with first_record_time is missing or incomplete, so every budget of the new store counts at least query_count queries"
        );
    }
    let mut checkpoint = Checkpoint {
        floor,
        ..Checkpoint::default()
    };
    checkpoint.clock.time = clock.time;
    Ok(checkpoint)
}
