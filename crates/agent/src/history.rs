//! Pages through a bank's terminal jobs, merging the shards by time of decision.

use std::{collections::VecDeque, fmt, ops::Range, str::FromStr};

use bulwark_messages::ledger_api::{JobBatch, JobRecord, JobScan, JobState};
use bulwark_types::{ids::Digest, time::Timestamp};
use futures::future::try_join_all;

use crate::{agent::Agent, ledger::LedgerError, shard::Shard};

const CURSOR_PREFIX: &str = "v1";

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The last returned sequence number of each shard, in shard order. Missing elements are 0.
    sequences: Vec<u64>,
    /// A shard that loses jobs gives their sequence numbers to new ones, which the cursor would skip.
    /// The first cursor has none, and one of a release without restores has 0.
    recovery_id: Option<u64>,
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(CURSOR_PREFIX)?;
        (self.sequences.iter()).try_for_each(|sequence| write!(formatter, "-{sequence}"))?;
        (self.recovery_id.iter()).try_for_each(|id| write!(formatter, ".{id:016x}"))
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const ERROR: &str = "expected the next_cursor of an earlier page";
        let (text, recovery_id) = match text.split_once('.') {
            Some((text, id)) if id.len() == 16 => {
                (text, Some(u64::from_str_radix(id, 16).map_err(|_| ERROR)?))
            }
            _ => (text, None),
        };
        let mut parts = text.split('-');
        (parts.next().filter(|&prefix| prefix == CURSOR_PREFIX))
            .and_then(|_| parts.map(|part| part.parse().ok()).collect())
            .map(|sequences: Vec<u64>| Self {
                recovery_id: recovery_id.or((!sequences.is_empty()).then_some(0)),
                sequences,
            })
            .ok_or(ERROR)
    }
}

/// Consecutive terminal jobs.
pub struct Page {
    pub records: Vec<JobRecord>,
    pub next_cursor: Cursor,
    /// False if no shard had another job when it was read.
    pub has_more: bool,
}

fn get_decided_at(record: &JobRecord) -> Option<Timestamp> {
    match record.state {
        JobState::Completed { decided_at, .. } | JobState::Expired { decided_at } => {
            Some(decided_at)
        }
        JobState::Queued | JobState::Leased => None,
    }
}

/// Reads up to `limit` jobs after `cursor` that were decided during `period`, and that have any given reference.
pub async fn read_page(
    agent: &Agent,
    cursor: Cursor,
    period: &Range<Timestamp>,
    reference_digest: Option<Digest>,
    limit: usize,
) -> Result<Page, LedgerError> {
    loop {
        let read = try_read_page(agent, cursor.clone(), period, reference_digest, limit);
        if let Some(page) = read.await? {
            return Ok(page);
        }
    }
}

/// Returns `None` if a shard's recovery ID has changed during the read.
async fn try_read_page(
    agent: &Agent,
    mut cursor: Cursor,
    period: &Range<Timestamp>,
    reference_digest: Option<Digest>,
    limit: usize,
) -> Result<Option<Page>, LedgerError> {
    let (used_shards, recovery_ids) = agent.shards.fetch_used().await?;
    let shards = Vec::from_iter(agent.shards.values());
    let combine_ids = |shard_count| {
        let ids = (shards.iter().take(shard_count)).filter_map(|shard| recovery_ids.get(&shard.id));
        ids.fold(0, |sum, id| sum ^ id)
    };
    if (cursor.recovery_id).is_some_and(|id| id != combine_ids(cursor.sequences.len())) {
        return Err(LedgerError::HistoryChanged);
    }
    // The cursor ends at the last used shard, so the first use of a later one leaves it valid.
    let last_used = (shards.iter()).rposition(|shard| recovery_ids.contains_key(&shard.id));
    cursor
        .sequences
        .resize(last_used.map_or(0, |index| index + 1), 0);
    cursor.recovery_id = Some(combine_ids(cursor.sequences.len()));
    let read_batch = async |(shard, sequence): (&Shard, u64)| match used_shards
        .iter()
        .any(|used| used.id == shard.id)
    {
        true => {
            let scan = JobScan {
                after_sequence: sequence,
                decided_from: period.start,
                reference_digest,
                max_count: limit as u32 + 1,
            };
            scan_shard(shard, scan, period.end).await
        }
        false => Ok(JobBatch::default()),
    };
    let reads = Vec::from_iter(
        shards
            .into_iter()
            .zip(cursor.sequences.clone())
            .map(read_batch),
    );
    let batches = try_join_all(reads).await?;
    let is_confirmed = agent.shards.confirm_recovery_ids(&recovery_ids).await?;
    Ok(is_confirmed.then(|| merge_batches(batches, cursor, period.end, limit)))
}

/// Continues `scan` until it has `max_count` jobs, or all that were decided before `decided_before`.
async fn scan_shard(
    shard: &Shard,
    mut scan: JobScan,
    decided_before: Timestamp,
) -> Result<JobBatch, LedgerError> {
    let mut jobs = Vec::new();
    loop {
        let batch = shard.ledger.scan_jobs(scan).await?;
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
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_cursor_adopts_any_recovery_id() {
        for (text, expected) in [
            ("v1", None),
            ("v1-25", Some(0)),
            ("v1-25.0000000000000007", Some(7)),
        ] {
            assert_eq!(text.parse::<Cursor>().unwrap().recovery_id, expected);
        }
    }
}
