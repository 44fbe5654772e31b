//! Creates a missing store from the audit log, so that deleting a store restores no budget.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::SystemTime,
};

use bulwark_protocol::time::Timestamp;

use super::{
    BudgetError,
    bucket::Level,
    build_bucket_key,
    chain::{ChainedBuckets, EmptyBucketFilter, open_database},
    checkpoint::Checkpoint,
};
use crate::{
    agent_metrics::CONTRIBUTED_OUTCOME,
    config::QueryBudgetConfig,
    contributor::audit::{create_missing_index, list_indexed_files, open_records},
};

/// What shows the queries from before a new store.
#[derive(Clone)]
pub struct QueryHistory {
    pub audit_directory: PathBuf,
    /// An agent that was added to a running bank cannot know who had used up their budgets.
    pub is_added_agent: bool,
}

fn has_files(directory: &Path) -> Result<bool, BudgetError> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        entries => Ok(entries?.next().is_some()),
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
    fs::rename(temporary_directory, directory)?;
    Ok(File::open(directory.join(".."))?.sync_all()?)
}

/// Counts every contribution, since a record shows neither a retry nor a refund. After a missing file,
/// every budget is exhausted. Budget time continues from the newest record, or from the wall clock if
/// that is earlier.
fn replay_audit_log(
    audit_directory: &Path,
    buckets: &mut ChainedBuckets,
    config: QueryBudgetConfig,
) -> Result<Checkpoint, BudgetError> {
    let (max_count, wall_time) = (
        f64::from(config.max_query_count),
        Timestamp::from(SystemTime::now()),
    );
    let build_exhausted_level = |time| Level {
        query_count: max_count,
        time,
    };
    let (mut floor, mut time) = (Level::default(), Timestamp::default());
    let (mut is_after_gap, mut missing_entry) = (false, None);
    for (entry, paths) in list_indexed_files(audit_directory)? {
        if paths.is_empty() {
            (is_after_gap, missing_entry) = (true, Some(entry));
            floor = build_exhausted_level(time);
        }
        for path in &paths {
            tracing::info!(path = %path.display(), "rebuilding the query budget from the audit log");
            for record in open_records(path)? {
                let record = record?;
                time = time.max(record.time.min(wall_time));
                if std::mem::take(&mut is_after_gap) {
                    floor = build_exhausted_level(time);
                }
                if record.outcome == CONTRIBUTED_OUTCOME {
                    let key = build_bucket_key(record.submitter, record.search_digest);
                    let mut bucket = buckets.read_bucket(&key)?.unwrap_or_default();
                    let floor_count = floor.drain_until(time, config).query_count;
                    let count = bucket.count_queries(time, config).max(floor_count);
                    let query_count = (count + 1.0).min(max_count);
                    bucket.base = Level { query_count, time };
                    buckets.stage_bucket(&key, &bucket)?;
                }
            }
        }
    }
    let query_count = floor.drain_until(time, config).query_count;
    if query_count > 0.0 {
        tracing::warn!(
            query_count,
            first_record_time = missing_entry,
            "this agent was added to a running bank, or the audit file with first_record_time is missing, so every budget of the new store counts at least query_count queries"
        );
    }
    let mut checkpoint = Checkpoint {
        floor,
        ..Checkpoint::default()
    };
    checkpoint.clock.time = time;
    Ok(checkpoint)
}
