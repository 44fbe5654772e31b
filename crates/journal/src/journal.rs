//! Joins the budget rules with the log and the index. Every function can block on the disk.

mod decisions;
mod exchange;
mod import;
mod memory;
mod sync;

use std::{
    collections::BTreeMap,
    fs,
    mem::take,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use bulwark_storage::replace_file;
use bulwark_types::{ids::Digest, time::Timestamp};

pub use self::{
    exchange::{ExchangeMessage, PendingExchange},
    memory::{MemoryJournal, MemoryTable},
    sync::{CompletedSync, PendingSync},
};
use self::{import::remove_imported_store, sync::SyncingFrame};
use crate::{
    budget::{BucketKey, BudgetRecord, Denial, Entry, Level, Limits, Query, Table},
    clock::{BudgetClock, HostTime},
    error::{Result, WithPath},
    index::{Index, Snapshot},
    log::{
        Event, Head, JOURNAL_DIRECTORY, LogWriter, describe_missing_segments, ignore_absence,
        read_log,
    },
    position::{Cursor, Position},
    record::{AuditRow, Record, State},
    siblings::{Siblings, Ticket},
    timing::{ATTACHMENT_TIMEOUT, CLOCK_SAVE_INTERVAL, FLUSH_INTERVAL},
};

const INDEX_DIRECTORY: &str = "index";
const ACCEPTANCE_FILE: &str = "accept-loss";

/// How an agent uses its journal.
#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// The size of each budget.
    pub limits: Limits,
    /// Whether the agent was added to a running bank, so that its siblings have charges from before it.
    pub is_added_agent: bool,
    /// Identifies the secret of the borrower digests. Under another secret, no stored budget can be found.
    pub key_fingerprint: u64,
    /// How many dates the log keeps before its newest one. `None` keeps all.
    pub retention_days: Option<NonZeroUsize>,
}

/// One applicant of a request, and the answer.
#[derive(Debug, Clone)]
pub struct Row {
    /// The digest of the job's policy.
    pub policy_digest: Digest,
    /// The audit line.
    pub audit: AuditRow,
    /// The row is recorded only if this budget has a unit. A contribution uses that unit.
    pub query: Option<Query>,
}

/// Asks the journal in `data_directory`, now or at its next start, to stop counting lost records as queries.
/// Returns the path of a file that exists until it has.
pub fn request_loss_acceptance(data_directory: &Path) -> Result<PathBuf> {
    let path = data_directory.join(JOURNAL_DIRECTORY).join(ACCEPTANCE_FILE);
    replace_file(&path, &[]).with_path(&path)?;
    Ok(path)
}

fn log_cleanup_error(result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot rename or remove a file that the journal no longer needs");
    }
}

/// The storage of an agent's journal.
pub struct Files {
    // Dropped before `log`, which holds the lock.
    index: Index,
    log: LogWriter,
}

impl Table for Files {
    fn read_entry<T: Entry>(&self, key: &BucketKey) -> Result<Option<T>> {
        self.index.read_entry(key)
    }

    fn write_entry<T: Entry>(&mut self, key: &BucketKey, entry: &T) {
        self.index.write_entry(key, entry);
    }
}

/// An open journal. After any error it must be dropped, since its memory may be ahead of its files.
pub struct Journal<S = Files> {
    storage: S,
    limits: Limits,
    is_added_agent: bool,
    retention_days: Option<NonZeroUsize>,
    wall_time: Timestamp,
    clock: BudgetClock,
    sequence: u64,
    synced_sequence: u64,
    /// Before this start, a sibling can have got a charge with a sequence number up to this, which the log lacks.
    reserved_sequence: u64,
    /// Until this budget time, or the first attachment, the agent is not ready while it is detached.
    attachment_deadline: Option<Timestamp>,
    state: State,
    /// Whether the next sync must write `state`.
    has_state_changed: bool,
    /// Whether the next frame should have `state`.
    has_cursor_changed: bool,
    staged_requests: Vec<Record>,
    staged_budget_records: Vec<BudgetRecord>,
    /// Whether a staged record changes an earlier charge of this agent.
    has_staged_retry: bool,
    /// From [`Self::start_sync`] to [`Self::finish_sync`].
    syncing_frame: Option<SyncingFrame>,
    siblings: Siblings,
    /// How much of this journal each sibling last reported to have.
    sibling_cursors: BTreeMap<u8, Option<Cursor>>,
    /// The segments before this one have been closed.
    first_open_segment: Option<u64>,
}

impl<S> Journal<S> {
    fn restore_snapshot(storage: S, settings: Settings, snapshot: Snapshot) -> Self {
        let Snapshot {
            clock,
            sequence,
            state,
            ..
        } = snapshot;
        Self {
            storage,
            limits: settings.limits,
            is_added_agent: settings.is_added_agent,
            retention_days: settings.retention_days,
            wall_time: Timestamp::default(),
            clock,
            sequence,
            synced_sequence: 0,
            reserved_sequence: 0,
            attachment_deadline: None,
            state,
            has_state_changed: true,
            has_cursor_changed: false,
            staged_requests: Vec::new(),
            staged_budget_records: Vec::new(),
            has_staged_retry: false,
            syncing_frame: None,
            siblings: Siblings::new(settings.limits, 0),
            sibling_cursors: BTreeMap::new(),
            first_open_segment: None,
        }
    }
}

impl Journal {
    /// Opens or creates the journal in `data_directory`, and replays what the index lacks. A new journal
    /// imports the budgets of an earlier release.
    pub fn open(data_directory: &Path, settings: Settings, now: HostTime) -> Result<Self> {
        let log = LogWriter::lock(data_directory)?;
        let index = Index::open(&log.directory.join(INDEX_DIRECTORY))?;
        let snapshot = index.snapshot.clone();
        let mut journal = Self::restore_snapshot(Files { index, log }, settings, snapshot);
        journal.wall_time = now.wall_time;
        let ends_with_gap = journal.replay_log(data_directory)?;
        // The registers can still show that the journal predates a sibling's start.
        journal.siblings = Siblings::new(settings.limits, journal.sequence);
        if journal.state.key_fingerprint.is_none() && !ends_with_gap {
            journal.import_budgets(data_directory, now)?;
        }
        journal.clock.time = journal.clock.time.max(crate::clock::START_TIME);
        journal.clock.resume_at(now.uptime);
        journal.attachment_deadline = Some(
            journal
                .clock
                .time
                .add_ms(ATTACHMENT_TIMEOUT.as_millis() as u64),
        );
        if ends_with_gap {
            journal.record_gap();
        }
        let fingerprint = journal
            .state
            .key_fingerprint
            .replace(settings.key_fingerprint);
        if fingerprint.is_some_and(|fingerprint| fingerprint != settings.key_fingerprint) {
            tracing::error!(
                "the journal was written under another root secret, so every budget counts as exhausted"
            );
            journal.state.floor = journal.build_exhausted_level();
        }
        let started_count = journal.state.get_started_agent_count();
        let agent_count = started_count.unwrap_or(settings.limits.agent_count);
        journal.limits.agent_count = 0;
        journal.share_budgets(agent_count.max(settings.limits.agent_index + 1));
        if journal.limits.agent_count > 1 {
            journal.reserved_sequence = journal.sequence + exchange::MAX_UNSYNCED_SEQUENCE_COUNT;
        }
        (journal.state.siblings.keys()).for_each(|&index| journal.siblings.expect_row(index));
        journal.try_finish_catch_up();
        // The snapshot moves past a gap only together with the state that accounts for it.
        journal.flush_index()?;
        journal.storage.index.finish_flush()?;
        log_cleanup_error(remove_imported_store(data_directory));
        journal.maintain_files()?;
        Ok(journal)
    }

    /// Accounts for lost records from before the current budget time.
    fn record_gap(&mut self) {
        self.state.pending_floor = Some(self.build_exhausted_level());
        (self.state.siblings.values_mut()).for_each(|sibling| sibling.cursor = None);
    }

    /// Returns whether the newest records are lost.
    fn replay_log(&mut self, data_directory: &Path) -> Result<bool> {
        let (head, start) = (
            Head::read(data_directory)?,
            self.storage.index.snapshot.clone(),
        );
        let (mut is_after_gap, mut gap_floor) = (false, None);
        let end = read_log(data_directory, head, start.position, |event| {
            let mut report_gap = |cause: String| {
                tracing::error!(
                    cause,
                    "the journal lacks records, which count as if they had exhausted every budget"
                );
                is_after_gap = true;
                Ok(())
            };
            let frame = match event {
                Event::Frame(frame) => frame,
                Event::Gap(cause) => return report_gap(cause),
                Event::MissingSegments(numbers) => {
                    return report_gap(describe_missing_segments(numbers));
                }
            };
            (self.clock, self.sequence) = (frame.clock, frame.sequence);
            if take(&mut is_after_gap) {
                gap_floor = Some(self.build_exhausted_level());
            }
            for record in frame.records {
                match record {
                    Record::Requests(..) | Record::Rollback => {}
                    Record::State(state) => self.state = state,
                    Record::Budgets(records) => {
                        let mut budgets = self.get_budgets();
                        (records.into_iter()).try_for_each(|record| match gap_floor {
                            Some(_) => budgets.apply_record_after_gap(record),
                            None => budgets.apply_record(record),
                        })?;
                        self.staged_budget_records.clear();
                    }
                }
            }
            // Records can be applied twice, so an interrupted replay starts again and finds the same gaps.
            if self.storage.index.is_memory_table_full() {
                self.storage.index.start_flush(start.clone())?;
                self.maintain_runs()?;
            }
            Ok(())
        })?;
        // Each start appends a segment, so an index that cannot be written must fail it before that.
        self.storage.index.start_flush(start)?;
        self.storage.index.finish_flush()?;
        self.storage.log.recover_log(head, end)?;
        let capacity = self.limits.get_capacity();
        if let Some(floor) =
            gap_floor.filter(|floor| floor.drain_until(self.clock.time, capacity).query_count > 0.0)
        {
            let floor = floor.raise_to(self.state.pending_floor.unwrap_or_default(), capacity);
            self.record_gap();
            self.state.pending_floor = Some(floor);
        }
        Ok(is_after_gap)
    }

    /// Stages `rows` in order, and syncs once. A denied row does not affect the others.
    pub fn append_rows(&mut self, rows: &[Row]) -> Result<Vec<Result<Option<Ticket>, Denial>>> {
        let decisions = rows
            .iter()
            .map(|row| {
                let decision = self.stage_check(std::slice::from_ref(row))?;
                Ok(decision
                    .map(|mut tickets| tickets.pop())
                    .map_err(|(_, denial)| denial))
            })
            .collect::<Result<_>>()?;
        self.sync_rows()?;
        Ok(decisions)
    }

    /// Omits each sibling that has had neither a row nor a floor, since a start expects a row of every stored one.
    fn build_stored_state(&self) -> State {
        let mut state = self.state.clone();
        state.siblings.retain(|&index, sibling| {
            !self.siblings.is_awaiting_first_row(index) || sibling.floor.query_count > 0.0
        });
        state
    }

    fn build_snapshot(&self, position: Position) -> Snapshot {
        Snapshot {
            position,
            clock: self.clock,
            sequence: self.sequence,
            state: self.build_stored_state(),
        }
    }

    fn flush_index(&mut self) -> Result<()> {
        self.has_state_changed = true;
        self.sync_rows()?;
        self.storage
            .index
            .start_flush(self.build_snapshot(self.storage.log.get_end()))
    }

    fn maintain_runs(&mut self) -> Result<()> {
        // After a power loss, budget time continues from the saved one.
        let (time, limits) = (self.storage.index.snapshot.clock.time, self.limits);
        self.storage.index.maintain_runs(move |(key, value)| {
            BudgetRecord::from_entry(key.kind, key.bucket_key, value)
                .is_none_or(|record| record.is_live(time, limits))
        })
    }

    /// Saves the index and the budget time when they are due, merges runs, closes segments, and applies
    /// retention and [`request_loss_acceptance`]. No sync may be in progress.
    pub fn maintain_files(&mut self) -> Result<()> {
        self.storage.log.restore_head()?;
        self.storage.log.start_head_sync()?;
        self.storage.log.restore_segment()?;
        let acceptance_path = self.storage.log.directory.join(ACCEPTANCE_FILE);
        if acceptance_path.exists() {
            tracing::warn!("the operator has accepted the loss of the journal's records");
            (self.state.floor, self.state.pending_floor) = (Level::default(), None);
            (self.state.siblings.values_mut()).for_each(|sibling| sibling.floor = Level::default());
            self.state.losses.accept_losses();
            self.flush_index()?;
            ignore_absence(fs::remove_file(&acceptance_path)).with_path(&acceptance_path)?;
        }
        let Snapshot {
            position, clock, ..
        } = self.storage.index.snapshot;
        let interval = match self.storage.index.has_unflushed_entries() {
            true => FLUSH_INTERVAL,
            false => CLOCK_SAVE_INTERVAL,
        };
        let is_due = position.segment < self.storage.log.get_end().segment
            || u128::from(self.clock.time.get_ms_since(clock.time)) >= interval.as_millis();
        if self.storage.log.is_segment_truncated()? {
            self.flush_index()?;
        } else if is_due && !self.storage.index.is_flushing() {
            self.sync_rows()?;
            self.storage
                .index
                .start_flush(self.build_snapshot(self.storage.log.get_end()))?;
        }
        self.maintain_runs()?;
        let first_open_segment = self.storage.index.snapshot.position.segment;
        if self.first_open_segment.replace(first_open_segment) != Some(first_open_segment) {
            log_cleanup_error(
                self.storage
                    .log
                    .close_segments(first_open_segment, self.retention_days),
            );
        }
        Ok(())
    }

    /// Closes the open segment and saves the index, so that the next start reads no segment.
    pub fn close(mut self) -> Result<()> {
        self.sync_rows()?;
        self.storage.log.seal_segment()?;
        let end = self.storage.log.get_end();
        self.storage.index.start_flush(self.build_snapshot(end))?;
        self.storage.index.finish_flush()?;
        log_cleanup_error(
            self.storage
                .log
                .close_segments(end.segment, self.retention_days),
        );
        Ok(())
    }
}
