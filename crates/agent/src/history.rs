//! Pages through a bank's terminal jobs, merging the shards by time of decision, and sums their fees.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bulwark_messages::ledger_api::{Account, FeeQuery, JobBatch, JobRecord, JobScan, JobState};
use bulwark_types::{
    ids::{Digest, ShardId},
    time::Timestamp,
};
use futures::future::try_join_all;

use crate::{
    agent::Agent,
    cursor::{Cursor, CursorError, ShardHistory},
    ledger::{History, LedgerError},
};

/// Selects the jobs of a page.
pub struct PageQuery {
    /// When they were decided.
    pub period: Range<Timestamp>,
    pub reference_digest: Option<Digest>,
    pub limit: usize,
    /// Whether the page may omit the shards that do not answer.
    pub allows_partial: bool,
}

/// Consecutive terminal jobs.
pub struct Page {
    pub records: Vec<JobRecord>,
    pub next_cursor: Cursor,
    /// False if no shard had another job when it was read.
    pub has_more: bool,
    /// `next_cursor` has not advanced in these.
    pub missing_shards: Vec<ShardId>,
}

fn get_decided_at(record: &JobRecord) -> Option<Timestamp> {
    match record.state {
        JobState::Completed { decided_at, .. } | JobState::Expired { decided_at } => {
            Some(decided_at)
        }
        JobState::Queued | JobState::Leased => None,
    }
}

/// Reads the jobs of `query` after `cursor`.
pub async fn read_page(
    agent: &Agent,
    cursor: Cursor,
    query: &PageQuery,
) -> Result<Page, LedgerError> {
    loop {
        if let Some(page) = try_read_page(agent, cursor.clone(), query).await? {
            return Ok(page);
        }
    }
}

/// Returns `None` if a shard's recovery ID has changed during the read.
async fn try_read_page(
    agent: &Agent,
    mut cursor: Cursor,
    query: &PageQuery,
) -> Result<Option<Page>, LedgerError> {
    let used = agent.shards.fetch_used(query.allows_partial).await?;
    let ids = Vec::from_iter(agent.shards.list_all_ids());
    let get_history = |id: &ShardId| match used.recovery_ids.get(id) {
        Some(&recovery_id) => ShardHistory::Known(recovery_id),
        None if used.errors.contains_key(id) => ShardHistory::Missing,
        None => ShardHistory::Unused,
    };
    let histories = Vec::from_iter(ids.iter().map(get_history));
    (cursor.adopt_histories(&histories)).map_err(|error| match error {
        CursorError::HistoryChanged => LedgerError::HistoryChanged,
        CursorError::MissingShard(index) => used.errors[&ids[index]].clone(),
    })?;
    let read_batch = async |(id, after_sequence): (ShardId, u64)| {
        let scan = JobScan {
            after_sequence,
            decided_from: query.period.start,
            reference_digest: query.reference_digest,
            max_count: query.limit as u32 + 1,
        };
        match used.recovery_ids.contains_key(&id) {
            true => scan_shard(agent.shards.get_history(id)?, scan, query.period.end).await,
            false => Ok(JobBatch::default()),
        }
    };
    let positions = ids.into_iter().zip(cursor.sequences.clone());
    let batches = try_join_all(Vec::from_iter(positions.map(read_batch))).await?;
    let is_confirmed = (agent.shards.confirm_recovery_ids(&used.recovery_ids)).await?;
    Ok(is_confirmed.then(|| Page {
        missing_shards: used.list_missing_ids(),
        ..merge_batches(batches, cursor, query.period.end, query.limit)
    }))
}

/// The fees of a period.
#[derive(Default)]
pub struct DailyFees {
    /// By the start of each UTC day that has a job.
    pub days: BTreeMap<Timestamp, Account>,
    pub missing_shards: Vec<ShardId>,
}

/// Sums the fees of the jobs that were decided in `period`.
pub async fn sum_fees(
    agent: &Agent,
    period: Range<Timestamp>,
    allows_partial: bool,
) -> Result<DailyFees, LedgerError> {
    let sum_shard_fees = async |id: ShardId| {
        let (mut days, mut next_sequence) = (Vec::new(), Some(0));
        while let Some(first_sequence) = next_sequence {
            let query = FeeQuery {
                period: period.clone(),
                first_sequence,
            };
            let sums = agent.shards.get_history(id)?.sum_fees(query).await?;
            days.extend(sums.days);
            next_sequence = sums.next_sequence;
        }
        Ok::<_, LedgerError>(days)
    };
    loop {
        let used = agent.shards.fetch_used(allows_partial).await?;
        let reads = Vec::from_iter(used.recovery_ids.keys().copied().map(sum_shard_fees));
        let mut fees = DailyFees {
            missing_shards: used.list_missing_ids(),
            ..DailyFees::default()
        };
        for (day_start, sum) in try_join_all(reads).await?.into_iter().flatten() {
            *fees.days.entry(day_start).or_default() += sum;
        }
        if (agent.shards.confirm_recovery_ids(&used.recovery_ids)).await? {
            return Ok(fees);
        }
    }
}

/// Continues `scan` until it has `max_count` jobs, or all that were decided before `decided_before`.
async fn scan_shard(
    history: History<'_>,
    mut scan: JobScan,
    decided_before: Timestamp,
) -> Result<JobBatch, LedgerError> {
    let mut jobs = Vec::new();
    loop {
        let batch = history.scan_jobs(scan).await?;
        scan.after_sequence = batch.scanned_sequence;
        scan.max_count = scan.max_count.saturating_sub(batch.jobs.len() as u32);
        jobs.extend(batch.jobs);
        if scan.max_count == 0 || batch.next_time.is_none_or(|time| time >= decided_before) {
            return Ok(JobBatch { jobs, ..batch });
        }
    }
}

/// Merges one batch of each shard. A batch has more than `limit` jobs unless its shard has no more.
fn merge_batches(
    batches: Vec<JobBatch>,
    mut cursor: Cursor,
    decided_before: Timestamp,
    limit: usize,
) -> Page {
    let scanned_sequences = Vec::from_iter(batches.iter().map(|batch| batch.scanned_sequence));
    let mut batches = Vec::from_iter(batches.into_iter().map(|batch| VecDeque::from(batch.jobs)));
    let mut records = Vec::new();
    loop {
        let earliest = (batches.iter().enumerate())
            .filter_map(|(index, batch)| Some((get_decided_at(&batch.front()?.1)?, index)))
            .filter(|&(decided_at, _)| decided_at < decided_before)
            .min();
        if let Some((_, index)) = earliest
            && records.len() < limit
            && let Some((sequence, record)) = batches[index].pop_front()
        {
            cursor.sequences[index] = sequence;
            records.push(record);
        } else {
            // The next page need not scan the redeliveries after a shard's last job again.
            for index in (0..batches.len()).filter(|&index| batches[index].is_empty()) {
                cursor.sequences[index] = cursor.sequences[index].max(scanned_sequences[index]);
            }
            return Page {
                records,
                next_cursor: cursor,
                has_more: earliest.is_some(),
                missing_shards: Vec::new(),
            };
        }
    }
}
