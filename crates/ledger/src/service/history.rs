//! Reads of jobs, live or terminal.

use std::{ops::Range, sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{Account, JobBatch, JobRecord, JobScan, MAX_BATCH_COUNT};
use bulwark_types::{ids::BankId, time::Timestamp};
use tokio::time::Instant;

use super::{Ledger, RequestError, compute_wait_deadline};
use crate::{
    command::Command,
    machine::Topic,
    peer::{MAX_FETCH_COUNT, PeerResponse},
    state::JobKey,
    store::{EntryKey, StoreError, TerminalEntry},
};

/// How often a read after the cut-off checks again, if no entry wakes it.
const CUTOFF_RECHECK_INTERVAL: Duration = Duration::from_millis(100);

/// What this replica has applied of a job.
pub(super) enum Lookup {
    Live {
        record: JobRecord,
        cutoff: Timestamp,
    },
    Terminal(Arc<TerminalEntry>),
    /// A recovery has lost its outcome, so the record's state means nothing.
    Lost(JobRecord),
    /// The job is not live, and has no retained entry below `checked_sequence`.
    Absent {
        checked_sequence: u64,
    },
}

pub(super) fn limit_count(max_count: u32) -> usize {
    (max_count as usize).clamp(1, MAX_BATCH_COUNT)
}

impl Ledger {
    pub(super) async fn look_up_job(&self, key: JobKey) -> Result<Lookup, StoreError> {
        loop {
            let retained = {
                let core = self.shared.core.lock();
                if let Some((record, cutoff)) = core.state.get_live_job(key) {
                    return Ok(Lookup::Live { record, cutoff });
                }
                core.state.get_retained_sequences()
            };
            let entry = (self.shared.store.read_entry(EntryKey::Job(key)).await?)
                .filter(|entry| JobKey::list_keys(&entry.record.header).any(|other| other == key))
                // Another bank's undelivered callback keeps pruned entries in the store.
                .filter(|entry| !self.is_withdrawn(entry));
            match entry {
                Some(entry) if retained.contains(&entry.sequence) => {
                    return Ok(match self.is_lost(&entry) {
                        true => Lookup::Lost(Arc::unwrap_or_clone(entry).record),
                        false => Lookup::Terminal(entry),
                    });
                }
                // The job ended after the state was read.
                Some(entry) if self.get_retained_sequences().contains(&entry.sequence) => {}
                _ => {
                    return Ok(Lookup::Absent {
                        checked_sequence: retained.end,
                    });
                }
            }
        }
    }

    fn is_lost(&self, entry: &TerminalEntry) -> bool {
        self.shared.core.lock().state.is_lost(entry)
    }

    fn is_withdrawn(&self, entry: &TerminalEntry) -> bool {
        self.shared.core.lock().state.is_withdrawn(entry)
    }

    pub(super) fn get_retained_sequences(&self) -> Range<u64> {
        self.shared.core.lock().state.get_retained_sequences()
    }

    /// Like [`Self::read_job`], but finds no job by its submission ID, which may be a former job's ID.
    pub(super) async fn read_job_by_public_id(
        &self,
        key: JobKey,
        wait_ms: u32,
    ) -> Result<Option<JobRecord>, RequestError> {
        match self.read_job(key, wait_ms).await {
            Err(RequestError::OutcomeLost(job_id)) if job_id != key.job_id => Ok(None),
            result => Ok(result?.filter(|record| record.header.job_id == key.job_id)),
        }
    }

    /// Reads job `key` linearizably. It waits up to `wait_ms` for the terminal state, and without
    /// limit once the job's cut-off has passed.
    pub(super) async fn read_job(
        &self,
        key: JobKey,
        wait_ms: u32,
    ) -> Result<Option<JobRecord>, RequestError> {
        let deadline = compute_wait_deadline(wait_ms);
        // A terminal state needs the proof of leadership too, since retention ends it and frees its key.
        self.replica.wait_for_linearizable_read().await?;
        loop {
            let wake_time = match self.look_up_job(key).await? {
                Lookup::Lost(record) => {
                    return Err(RequestError::OutcomeLost(record.header.job_id));
                }
                Lookup::Terminal(entry) => return Ok(Some(Arc::unwrap_or_clone(entry).record)),
                Lookup::Live { .. } if Instant::now() < deadline => deadline,
                Lookup::Absent { .. } => return Ok(None),
                Lookup::Live { record, cutoff } => {
                    if self.wait_for_leader_time().await? < cutoff {
                        return Ok(Some(record));
                    }
                    self.replica.request_tick();
                    Instant::now() + CUTOFF_RECHECK_INTERVAL
                }
            };
            let subscription = {
                let mut core = self.shared.core.lock();
                let live_key =
                    (core.state.get_live_job(key)).map(|(record, _)| JobKey::from(&record.header));
                live_key.map(|key| core.subscribe_topic(Topic::TerminalState(key)))
            };
            if let Some(subscription) = subscription {
                self.wait_for_event(subscription, wake_time).await?;
            }
        }
    }

    /// Returns the entries of `keys`, which the state has applied, less those pruned meanwhile.
    pub(super) async fn read_entries(
        &self,
        keys: Vec<EntryKey>,
    ) -> Result<Vec<Arc<TerminalEntry>>, StoreError> {
        let entries = self.shared.store.clone().read_entries(keys.clone()).await?;
        for (key, _) in (keys.iter().zip(&entries)).filter(|(_, entry)| entry.is_none()) {
            let state = &self.shared.core.lock().state;
            let is_retained = match *key {
                EntryKey::Sequence(sequence) => state.get_retained_sequences().contains(&sequence),
                EntryKey::Bank(bank, sequence) => {
                    (state.get_history_sequences(bank, sequence)).contains(&sequence)
                }
                EntryKey::Job(_) | EntryKey::Reference(..) => false,
            };
            if is_retained {
                return Err(StoreError::Corrupt(format!("entry {key:?} is missing")));
            }
        }
        Ok(entries.into_iter().flatten().collect())
    }

    /// Returns the first of `sequences` whose entry was appended at or after `time`, or their end.
    pub(super) async fn find_first_since(
        &self,
        mut sequences: Range<u64>,
        build_key: impl Fn(u64) -> EntryKey,
        time: Timestamp,
    ) -> Result<u64, StoreError> {
        // The first probe is the start, which settles every page of a listing but the first.
        let mut probe = sequences.start;
        while !sequences.is_empty() {
            match self.read_entries(vec![build_key(probe)]).await?.pop() {
                Some(entry) if entry.appended_at >= time => sequences.end = probe,
                _ => sequences.start = probe + 1,
            }
            probe = sequences.start.midpoint(sequences.end);
        }
        Ok(sequences.end)
    }

    /// Commits an entry without effect. The state then has every decision with an earlier time, which
    /// a linearizable read does not ensure: an entry gets its time before its commit.
    pub(super) async fn commit_current_time(&self) -> Result<(), RequestError> {
        let command = Command::RecordForcedRecoveries(Vec::new());
        self.propose_command(command).await.map(drop)
    }

    /// Returns totals that hold no fee of a job past its cut-off.
    pub(super) async fn read_account(&self, bank: BankId) -> Result<Account, RequestError> {
        let now = self.get_leader_time()?;
        self.replica.wait_for_linearizable_read().await?;
        let tick_time = self.shared.core.lock().state.get_tick_time();
        if tick_time.is_some_and(|time| time <= now) {
            self.commit_current_time().await?;
        }
        Ok(self.shared.core.lock().state.get_account(bank))
    }

    /// Scans the history with `base`, from which the caller's sequence numbers count. Stops after the read that
    /// skips the `MAX_BATCH_COUNT`th entry.
    pub(super) async fn scan_jobs(
        &self,
        bank: BankId,
        base: u64,
        scan: JobScan,
    ) -> Result<JobBatch, RequestError> {
        self.commit_current_time().await?;
        let (reference_digest, max_count) = (scan.reference_digest, limit_count(scan.max_count));
        let build_key = |sequence| EntryKey::Bank(bank, sequence);
        let retained = (self.shared.core.lock().state).get_history_sequences(bank, base);
        let first_sequence = scan.after_sequence.saturating_add(base + 1);
        let sequences = retained.start.max(first_sequence)..retained.end;
        let start = (self.find_first_since(sequences, build_key, scan.decided_from)).await?;
        let mut remaining = start..retained.end;
        // After a forced recovery, the index can have a sequence number that another job now has.
        let is_selected = |entry: &TerminalEntry| {
            let digest = (entry.record.header.reference.as_ref()).map(|reference| reference.digest);
            self.shared.core.lock().state.is_listed(entry)
                && (reference_digest.is_none() || digest == reference_digest)
        };
        let (mut batch, mut skipped_count) = (JobBatch::default(), 0);
        while !remaining.is_empty() {
            if skipped_count >= MAX_BATCH_COUNT {
                return Ok(batch);
            }
            // Each read of a run of redeliveries doubles the next one.
            let count = (max_count - batch.jobs.len() + skipped_count).min(MAX_BATCH_COUNT);
            let sequences = match reference_digest {
                None => remaining.clone().take(count).collect(),
                Some(digest) => {
                    let [start, end] = [remaining.start, remaining.end]
                        .map(|sequence| EntryKey::Reference(bank, digest, sequence));
                    (self.shared.store.clone())
                        .find_references(start..end, count)
                        .await?
                }
            };
            remaining.start = sequences.last().map_or(remaining.end, |last| last + 1);
            let keys = sequences.into_iter().map(build_key);
            for entry in self.read_entries(keys.collect()).await? {
                let sequence = entry.bank_sequence - base;
                (batch.scanned_sequence, batch.next_time) = (sequence, Some(entry.appended_at));
                match is_selected(&entry) {
                    true => batch
                        .jobs
                        .push((sequence, Arc::unwrap_or_clone(entry).record)),
                    false => skipped_count += 1,
                }
                if batch.jobs.len() == max_count {
                    return Ok(batch);
                }
            }
        }
        batch.next_time = None;
        Ok(batch)
    }

    /// Answers a replica that installs a snapshot of this one.
    pub(super) async fn serve_fetch(&self, sequences: Range<u64>) -> PeerResponse {
        let read = async {
            // Until it leads, it may lack entries that a `Prune` in its log removes: releases up to
            // b509b2b did not transfer those.
            let is_leader = self.require_leadership().is_ok();
            let entries = self.shared.read_stored_entries(sequences.clone()).await?;
            if is_leader {
                let start = sequences.start.max(self.get_retained_sequences().start);
                let is_absent = |sequence: &u64| {
                    entries
                        .binary_search_by_key(sequence, |entry| entry.sequence)
                        .is_err()
                };
                let absent = (start..sequences.end)
                    .take(MAX_FETCH_COUNT)
                    .filter(is_absent);
                self.read_entries(absent.map(EntryKey::Sequence).collect())
                    .await?;
            }
            Ok::<_, StoreError>(entries)
        };
        match read.await {
            Ok(entries) => {
                PeerResponse::Entries(entries.iter().map(|entry| entry.encode()).collect())
            }
            Err(error) => {
                self.report_store_failure(error.clone());
                PeerResponse::Failed(error.to_string())
            }
        }
    }
}
