//! Joins the budget rules with the log and the index. Every function can block on the disk.

mod exchange;
mod import;

use std::{
    collections::BTreeMap,
    fs,
    mem::take,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use bulwark_storage::replace_file;
use bulwark_types::{
    ids::{Digest, ShardId},
    sibling_register::{SiblingRegister, SiblingWrite},
    time::Timestamp,
};

pub use self::exchange::{ExchangeMessage, PendingExchange};
use self::import::remove_imported_store;
use crate::{
    budget::{
        Bucket, BucketKey, BudgetRecord, Budgets, Charge, Denial, Level, Limits, Query, Table,
    },
    clock::{BudgetClock, HostTime},
    error::{Result, WithPath},
    index::{Index, Snapshot},
    log::{Event, Head, JOURNAL_DIRECTORY, LogWriter, ignore_absence, read_log},
    position::{Cursor, Position},
    record::{AuditRow, Frame, Outcome, Record, State},
    siblings::{Release, Siblings, Ticket},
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

/// One request and its answer.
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

/// An open journal. After any error it must be dropped, since its memory may be ahead of its files.
pub struct Journal {
    // Dropped before `log`, which holds the lock.
    index: Index,
    log: LogWriter,
    limits: Limits,
    is_added_agent: bool,
    retention_days: Option<NonZeroUsize>,
    wall_time: Timestamp,
    clock: BudgetClock,
    sequence: u64,
    synced_sequence: u64,
    /// Until this budget time, or the first attachment, the agent is not ready while it is detached.
    attachment_deadline: Option<Timestamp>,
    state: State,
    /// Whether the next sync must write `state`.
    has_state_changed: bool,
    /// Whether the next frame should have `state`.
    has_cursor_changed: bool,
    staged_requests: Vec<Record>,
    staged_budget_records: Vec<BudgetRecord>,
    siblings: Siblings,
    /// How much of this journal each sibling last reported to have.
    sibling_cursors: BTreeMap<u8, Option<Cursor>>,
    /// The segments before this one have been closed.
    first_open_segment: Option<u64>,
}

impl Journal {
    /// Opens or creates the journal in `data_directory`, and replays what the index lacks. A new journal
    /// imports the budgets of an earlier release.
    pub fn open(data_directory: &Path, settings: Settings, now: HostTime) -> Result<Self> {
        let log = LogWriter::lock(data_directory)?;
        let index = Index::open(&log.directory.join(INDEX_DIRECTORY))?;
        let Snapshot {
            clock,
            sequence,
            state,
            ..
        } = index.snapshot.clone();
        let mut journal = Self {
            index,
            log,
            limits: settings.limits,
            is_added_agent: settings.is_added_agent,
            retention_days: settings.retention_days,
            wall_time: now.wall_time,
            clock,
            sequence,
            synced_sequence: 0,
            attachment_deadline: None,
            state,
            has_state_changed: true,
            has_cursor_changed: false,
            staged_requests: Vec::new(),
            staged_budget_records: Vec::new(),
            siblings: Siblings::new(settings.limits, 0),
            sibling_cursors: BTreeMap::new(),
            first_open_segment: None,
        };
        let ends_with_gap = journal.replay_log(data_directory)?;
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
        journal
            .siblings
            .add_siblings(settings.limits, journal.sequence);
        journal.try_finish_catch_up();
        // The snapshot moves past a gap only together with the state that accounts for it.
        journal.flush_index()?;
        journal.index.finish_flush()?;
        log_cleanup_error(remove_imported_store(data_directory));
        journal.maintain_files()?;
        Ok(journal)
    }

    fn build_exhausted_level(&self) -> Level {
        Level {
            query_count: self.limits.get_capacity().query_count,
            time: self.clock.time,
        }
    }

    /// Accounts for lost records from before the current budget time.
    fn record_gap(&mut self) {
        self.state.pending_floor = Some(self.build_exhausted_level());
        (self.state.siblings.values_mut()).for_each(|sibling| sibling.cursor = None);
    }

    /// Returns whether the newest records are lost.
    fn replay_log(&mut self, data_directory: &Path) -> Result<bool> {
        let (head, start) = (Head::read(data_directory)?, self.index.snapshot.clone());
        let (mut is_after_gap, mut gap_floor) = (false, None);
        let end = read_log(data_directory, head, start.position, |event| {
            let frame = match event {
                Event::Frame(frame) => frame,
                Event::Gap(cause) => {
                    tracing::error!(
                        cause,
                        "the journal lacks records, which count as if they had exhausted every budget"
                    );
                    is_after_gap = true;
                    return Ok(());
                }
            };
            (self.clock, self.sequence) = (frame.clock, frame.sequence);
            if take(&mut is_after_gap) {
                gap_floor = Some(self.build_exhausted_level());
            }
            for record in frame.records {
                match record {
                    Record::Requests(..) => {}
                    Record::State(state) => self.state = state,
                    Record::Budgets(records) => {
                        let mut budgets = self.get_budgets();
                        (records.into_iter())
                            .try_for_each(|record| budgets.apply_record(record))?;
                        self.staged_budget_records.clear();
                    }
                }
            }
            // Records can be applied twice, so an interrupted replay starts again and finds the same gaps.
            if self.index.is_memory_table_full() {
                self.index.start_flush(start.clone())?;
                self.maintain_runs()?;
            }
            Ok(())
        })?;
        self.log.recover_log(head, end)?;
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

    fn try_finish_catch_up(&mut self) {
        let is_ready = |floor: &Level| {
            self.siblings.has_exchanged_with_all()
                || (floor.query_count == 0.0
                    && !self.is_added_agent
                    && self.siblings.is_first_start())
        };
        let Some(floor) = self.state.pending_floor.filter(is_ready) else {
            return;
        };
        match (floor.query_count > 0.0).then(|| self.siblings.was_replicated()) {
            Some(None) => return,
            Some(Some(false)) => {
                self.state.floor = self.state.floor.raise_to(floor, self.limits.get_capacity())
            }
            Some(Some(true)) | None => {}
        }
        self.siblings.record_catch_up(self.sequence);
        (self.state.pending_floor, self.has_state_changed) = (None, true);
    }

    /// Sets the time of the following operations.
    pub fn set_time(&mut self, now: HostTime) {
        self.wall_time = now.wall_time;
        self.clock.advance_to(now.uptime);
    }

    /// Returns the budget time, and the queries that every budget counts at least.
    fn get_floor(&self) -> Level {
        let (time, capacity) = (self.clock.time, self.limits.get_capacity());
        let floors = self.state.siblings.values().map(|sibling| sibling.floor);
        let counts = (floors.chain([self.state.floor]))
            .map(|floor| floor.drain_until(time, capacity).query_count);
        Level {
            query_count: counts.fold(0.0, f64::max),
            time,
        }
    }

    fn get_budgets(&mut self) -> Budgets<'_, Index> {
        Budgets {
            floor: self.get_floor(),
            limits: self.limits,
            table: &mut self.index,
            records: &mut self.staged_budget_records,
        }
    }

    /// Decides on `row`, and records it unless it is denied. Its answer must wait for [`Self::sync_rows`],
    /// and then for the release of the ticket, if there is one.
    pub fn stage_row(&mut self, row: &Row) -> Result<Result<Option<Ticket>, Denial>> {
        let mut ticket = None;
        if let Some(query) = &row.query {
            if self.describe_catch_up(false).is_some() {
                return Ok(Err(Denial::CatchingUp));
            }
            let (sequence, is_committed) =
                (self.sequence + 1, row.audit.outcome == Outcome::Contributed);
            let charge_sequence =
                match self
                    .get_budgets()
                    .charge_query(query, sequence, is_committed)?
                {
                    Ok(sequence) => sequence,
                    Err(denial) => return Ok(Err(denial)),
                };
            if is_committed {
                self.sequence = sequence;
                ticket = (self.limits.agent_count > 1).then_some(Ticket {
                    key: query.keys.key,
                    sequence,
                    is_retry: charge_sequence != sequence,
                });
            }
        }
        match self.staged_requests.last_mut() {
            Some(Record::Requests(digest, rows)) if *digest == row.policy_digest => {
                rows.push(row.audit.clone())
            }
            _ => (self.staged_requests)
                .push(Record::Requests(row.policy_digest, vec![row.audit.clone()])),
        }
        Ok(Ok(ticket))
    }

    /// Returns once everything staged would outlast a power loss. That takes one write and one sync.
    pub fn sync_rows(&mut self) -> Result<()> {
        let mut records = take(&mut self.staged_requests);
        if !self.staged_budget_records.is_empty() {
            records.push(Record::Budgets(take(&mut self.staged_budget_records)));
        }
        if records.is_empty() && !self.has_state_changed {
            return Ok(());
        }
        let is_truncated = self.log.is_segment_truncated()?;
        if is_truncated {
            tracing::error!(
                "the journal's open segment has been truncated, so its audit lines are lost"
            );
            self.log.seal_segment()?;
        }
        let mut frame = Frame {
            wall_time: self.wall_time,
            clock: self.clock,
            sequence: self.sequence,
            records,
        };
        let has_changed = take(&mut self.has_state_changed) | take(&mut self.has_cursor_changed);
        if has_changed || self.log.starts_segment(&frame) {
            frame.records.push(Record::State(self.state.clone()));
        }
        self.log.append_frame(&frame)?;
        self.synced_sequence = self.sequence;
        if is_truncated || self.index.is_memory_table_full() {
            self.index
                .start_flush(self.build_snapshot(self.log.get_end()))?;
            self.maintain_runs()?;
        }
        if is_truncated {
            self.index.finish_flush()?;
        }
        Ok(())
    }

    /// Stages `rows` in order, and syncs once. A denied row does not affect the others.
    pub fn append_rows(&mut self, rows: &[Row]) -> Result<Vec<Result<Option<Ticket>, Denial>>> {
        let decisions = rows
            .iter()
            .map(|row| self.stage_row(row))
            .collect::<Result<_>>()?;
        self.sync_rows()?;
        Ok(decisions)
    }

    /// Applies the ledger's `answers`, which say whether each charge of a [`Denial::Exhausted`] is unused,
    /// to the budget of `key`. Returns the number of refunded charges.
    pub fn settle_charges(
        &mut self,
        key: &BucketKey,
        answers: Vec<(Charge, bool)>,
    ) -> Result<usize> {
        self.get_budgets().settle_charges(key, answers)
    }

    fn build_snapshot(&self, position: Position) -> Snapshot {
        Snapshot {
            position,
            clock: self.clock,
            sequence: self.sequence,
            state: self.state.clone(),
        }
    }

    fn flush_index(&mut self) -> Result<()> {
        self.has_state_changed = true;
        self.sync_rows()?;
        self.index
            .start_flush(self.build_snapshot(self.log.get_end()))
    }

    fn maintain_runs(&mut self) -> Result<()> {
        // After a power loss, budget time continues from the saved one.
        let (time, limits) = (self.index.snapshot.clock.time, self.limits);
        self.index.maintain_runs(move |(key, value)| {
            BudgetRecord::from_entry(key.kind, key.bucket_key, value)
                .is_none_or(|record| record.is_live(time, limits))
        })
    }

    /// Saves the index and the budget time when they are due, merges runs, closes segments, and applies
    /// retention and [`request_loss_acceptance`].
    pub fn maintain_files(&mut self) -> Result<()> {
        self.log.restore_segment()?;
        let acceptance_path = self.log.directory.join(ACCEPTANCE_FILE);
        if acceptance_path.exists() {
            tracing::warn!("the operator has accepted the loss of the journal's records");
            (self.state.floor, self.state.pending_floor) = (Level::default(), None);
            (self.state.siblings.values_mut()).for_each(|sibling| sibling.floor = Level::default());
            self.flush_index()?;
            ignore_absence(fs::remove_file(&acceptance_path)).with_path(&acceptance_path)?;
        }
        let Snapshot {
            position, clock, ..
        } = self.index.snapshot;
        let interval = match self.index.has_unflushed_entries() {
            true => FLUSH_INTERVAL,
            false => CLOCK_SAVE_INTERVAL,
        };
        let is_due = position.segment < self.log.get_end().segment
            || u128::from(self.clock.time.get_ms_since(clock.time)) >= interval.as_millis();
        if self.log.is_segment_truncated()? {
            self.flush_index()?;
        } else if is_due && !self.index.is_flushing() {
            self.sync_rows()?;
            self.index
                .start_flush(self.build_snapshot(self.log.get_end()))?;
        }
        self.maintain_runs()?;
        let first_open_segment = self.index.snapshot.position.segment;
        if self.first_open_segment.replace(first_open_segment) != Some(first_open_segment) {
            log_cleanup_error(
                self.log
                    .close_segments(first_open_segment, self.retention_days),
            );
        }
        self.log.sync_head()
    }

    /// Closes the open segment and saves the index, so that the next start reads no segment.
    pub fn close(mut self) -> Result<()> {
        self.sync_rows()?;
        self.log.seal_segment()?;
        let end = self.log.get_end();
        self.index.start_flush(self.build_snapshot(end))?;
        self.index.finish_flush()?;
        log_cleanup_error(self.log.close_segments(end.segment, self.retention_days));
        self.log.sync_head()
    }

    fn describe_catch_up(&self, includes_responsive: bool) -> Option<String> {
        if self.state.pending_floor.is_some() {
            return Some("the journal is new, outdated or damaged, so the agent must catch up from all of the bank's other agents".into());
        }
        if !self.siblings.is_verified() {
            return Some("neither a shard nor all of the bank's other agents have answered".into());
        }
        (self.siblings.find_fencing_sibling(includes_responsive))
            .map(|index| format!("the bank's agent with index {index} has fenced this one, which must catch up from it"))
    }

    /// Returns why no query can be charged, or none could if the siblings stopped.
    pub fn describe_fault(&mut self) -> Option<String> {
        let (floor, capacity) = (self.get_floor().query_count, self.limits.get_capacity());
        let is_attached = self.siblings.has_read_all_shards() && self.siblings.is_attached();
        (self.attachment_deadline).take_if(|deadline| is_attached || self.clock.time >= *deadline);
        if let Some(cause) = self.describe_catch_up(true) {
            Some(cause)
        } else if floor > 0.0 && !capacity.can_hold(floor + 1.0) {
            Some("lost records count as if they had exhausted every budget; wait, or run `bulwark journal accept-loss`".into())
        } else if self.attachment_deadline.is_some() && self.siblings.are_all_responsive() {
            Some(
                "the shards have yet to record that the bank's agents have the same charges".into(),
            )
        } else {
            None
        }
    }

    /// Applies a topology in which the bank has `agent_count` agents, and the ledger has `shards`.
    pub fn set_topology(&mut self, agent_count: u8, shards: impl IntoIterator<Item = ShardId>) {
        self.limits.agent_count = self.limits.agent_count.max(agent_count);
        self.siblings.add_siblings(self.limits, self.sequence);
        (shards.into_iter()).for_each(|shard| self.siblings.add_shard(shard));
    }

    /// Decides whether the contribution of `ticket` may leave.
    pub fn decide_release(&mut self, ticket: Ticket) -> Result<Release> {
        let bucket: Bucket = self.index.read_entry(&ticket.key)?.unwrap_or_default();
        let floor = self.get_floor();
        Ok(self
            .siblings
            .decide_release(ticket, &bucket, floor, self.limits))
    }

    /// Lists the charges of the budget of `key` that the ledger can still prove unused.
    pub fn list_refundable_charges(&self, key: &BucketKey) -> Result<Vec<Charge>> {
        Ok(self
            .index
            .read_entry::<Bucket>(key)?
            .unwrap_or_default()
            .list_refundable_charges())
    }

    /// Refunds the charge of `ticket`, whose contribution will not leave, unless it pays for another request too.
    pub fn withdraw_charge(&mut self, ticket: Ticket) -> Result<()> {
        let id = (self.limits.agent_index, ticket.sequence, 1);
        let answers = (self.list_refundable_charges(&ticket.key)?.into_iter())
            .filter(|charge| (charge.origin, charge.sequence, charge.request_count) == id)
            .map(|charge| (charge, true));
        self.settle_charges(&ticket.key, answers.collect())
            .map(drop)
    }

    /// Records whether a sibling completes exchanges within [`crate::timing::DETACHMENT_TIMEOUT`].
    /// Returns whether that is a change.
    pub fn set_responsive(&mut self, sibling_index: u8, is_responsive: bool) -> bool {
        self.siblings.set_responsive(sibling_index, is_responsive)
    }

    /// Returns whether this agent and each sibling could use the whole budget if the other stopped.
    pub fn is_attached(&self) -> bool {
        self.siblings.is_attached()
    }

    /// Returns the write that the register of `shard` needs, if any. With `records_sequence`, a new sequence
    /// number suffices. Only one request for each shard may be in progress.
    pub fn plan_register_write(
        &mut self,
        shard: ShardId,
        records_sequence: bool,
    ) -> Option<SiblingWrite> {
        match self.state.pending_floor {
            Some(_) => None,
            None => self
                .siblings
                .plan_write(shard, self.synced_sequence, records_sequence),
        }
    }

    /// Records that a request for the register of `shard` has failed.
    pub fn record_shard_failure(&mut self, shard: ShardId) {
        self.siblings.record_shard_failure(shard);
    }

    /// Records the `register` that `shard` had after the last planned write.
    pub fn record_register(&mut self, shard: ShardId, register: SiblingRegister) {
        if self.siblings.record_register(shard, register) {
            tracing::warn!(%shard, "the journal is older than the shard's register shows");
            self.state.pending_floor.get_or_insert_default();
            self.has_state_changed = true;
        }
        self.try_finish_catch_up();
    }
}
