//! The collection of one batch. Its rows end independently of each other.
//!
//! Invariant: a row leaves `open_rows` once, and no vote changes its inputs afterwards.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_messages::batch_api::{ApplicationRequest, CollectionRequest, PositionRequest, Vote};
use bulwark_types::{
    batch::{
        ApplicationFacts, BatchHeader, BatchId, BatchPolicy, BatchRow, InputKind, InputReference,
        RowSet,
    },
    book::BookClaim,
    ids::{BankId, GroupId},
    time::Timestamp,
    wire,
};
use bytes::Bytes;

use crate::{
    agents::{Agent, Banks},
    groups::{ALL_MEMBERS_MASK, Exclusion, Groups},
    readiness::{OpenRow, Outcome, Progress, Wait},
    row::Row,
    sequencer_metrics::Metrics,
    source::{Call, CallConditions, Source},
    timing::{LATE_RESPONSE_MS, LEASE_DELAY_MS, RECHECK_INTERVAL_MS},
    vote::list_failed_rows,
};

/// What the batches of one leader share.
pub(crate) struct Context {
    pub banks: Banks,
    pub groups: Groups,
    pub metrics: Metrics,
    pub history_complete_since: Timestamp,
    pub retention_ms: Option<u64>,
    pub is_overloaded: bool,
    /// The time before its cut-off that a ready row needs.
    pub lease_ms: u64,
    /// Until then the leader reads the votes that arrived during its pause.
    pub resumption_end: Timestamp,
}

/// What one poll of a batch has found. Rows are named by their indexes.
#[derive(Default)]
pub(crate) struct Changes {
    pub calls: Vec<Call>,
    pub outcomes: Vec<(usize, Outcome)>,
    pub stalled_rows: RowSet,
    /// An open row, if half of the banks have voted.
    pub majority_row: Option<usize>,
    /// `None` if no row collects any more.
    pub next_poll_time: Option<Timestamp>,
}

struct Entry {
    row: Arc<Row>,
    wait: Wait,
    /// The members that can read each counted input.
    reader_mask: u8,
    application: Option<ApplicationFacts>,
}

pub(crate) struct Batch {
    pub header: BatchHeader,
    pub member_mask: u8,
    pub inputs: Vec<(InputReference, Option<BookClaim>)>,
    pub formed_at: Timestamp,
    entries: Vec<Entry>,
    /// Those that an open row lacks.
    sources: BTreeMap<(BankId, InputKind), Source>,
    asked_bank_count: usize,
    /// For how long most of them have been silent.
    shared_silence_ms: u64,
    /// When each source was complete, in ms after `formed_at`. Empty unless `batch_timeline` is logged.
    vote_times_ms: Vec<u64>,
    max_hedge_delay_ms: u64,
    open_rows: RowSet,
    saved_rows: RowSet,
    stalled_rows: RowSet,
    /// Ready rows that wait for the others, with the end of that wait.
    held_rows: Option<(RowSet, Timestamp)>,
    /// The encoded requests for positions, by their rows and `may_wait`.
    frames: BTreeMap<(RowSet, bool), Bytes>,
}

fn build_header(id: BatchId, group: GroupId, rows: &[Arc<Row>]) -> BatchHeader {
    let (mut lenders, mut policies) = (Vec::new(), Vec::new());
    let build_row = |row: &Arc<Row>| {
        let header = row.get_header();
        let subject = header.subject.as_ref().expect("a row is validated");
        if subject.consortium_wide && lenders.is_empty() {
            lenders.clone_from(&header.contributors);
        }
        let is_row_policy = |policy: &BatchPolicy| policy.digest == header.policy_digest;
        let policy_index = policies.iter().position(is_row_policy).unwrap_or_else(|| {
            policies.push(BatchPolicy {
                id: subject.policy.clone(),
                digest: header.policy_digest,
                block_count: row.block_count,
            });
            policies.len() - 1
        });
        BatchRow {
            job_id: header.job_id,
            submitter: header.submitter,
            request_digest: header.request_digest,
            deadline: header.deadline,
            borrower_commitment: subject.borrower_commitment,
            policy_index: policy_index as u8,
            named_contributors: (!subject.consortium_wide).then(|| header.contributors.clone()),
            attempt: row.saved_job.as_ref().map_or(0, |job| job.attempt),
        }
    };
    let rows = rows.iter().map(build_row).collect();
    BatchHeader {
        id,
        group,
        lenders,
        policies,
        rows,
    }
}

/// Returns the rows that need each source.
fn list_source_rows(header: &BatchHeader) -> BTreeMap<(BankId, InputKind), RowSet> {
    let indexed_rows = || header.rows.iter().enumerate();
    let wide_rows = RowSet::from_iter(
        indexed_rows().filter_map(|(index, row)| row.named_contributors.is_none().then_some(index)),
    );
    let mut sources = BTreeMap::from_iter(
        (header.lenders.iter()).map(|&bank| ((bank, InputKind::Positions), wide_rows)),
    );
    for (index, row) in indexed_rows() {
        let positions =
            (row.named_contributors.iter().flatten()).map(|&bank| (bank, InputKind::Positions));
        for key in positions.chain([(row.submitter, InputKind::Applications)]) {
            sources.entry(key).or_default().insert(index);
        }
    }
    sources
}

impl Batch {
    /// The consortium-wide ones of `rows` must ask the same banks.
    pub fn new(
        id: BatchId,
        group: GroupId,
        rows: Vec<Arc<Row>>,
        context: &mut Context,
        now: Timestamp,
    ) -> Self {
        let header = build_header(id, group, &rows);
        let saved_rows =
            RowSet::from_iter((0..rows.len()).filter(|&index| rows[index].saved_job.is_some()));
        let build_source = |(key @ (bank, kind), source_rows): (_, RowSet)| {
            let new_row = (source_rows - saved_rows).iter().next();
            let first_index = (new_row.filter(|_| kind == InputKind::Applications))
                .map(|index| rows[index].agent_index);
            (
                key,
                Source::new(
                    key,
                    source_rows,
                    first_index,
                    context.banks.get_bank(bank),
                    now,
                ),
            )
        };
        let sources = BTreeMap::from_iter(list_source_rows(&header).into_iter().map(build_source));
        let build_entry = |row: Arc<Row>| Entry {
            wait: Wait::new(&row, now),
            row,
            reader_mask: ALL_MEMBERS_MASK,
            application: None,
        };
        let mut batch = Self {
            header,
            member_mask: context.groups.take_member_mask(group),
            inputs: Vec::with_capacity(sources.len()),
            formed_at: now,
            sources,
            asked_bank_count: 0,
            shared_silence_ms: 0,
            vote_times_ms: Vec::new(),
            max_hedge_delay_ms: rows
                .iter()
                .map(|row| row.get_collection_ms() / 2)
                .min()
                .unwrap_or(0),
            open_rows: RowSet::from_count(rows.len()),
            saved_rows,
            stalled_rows: RowSet::default(),
            held_rows: None,
            frames: BTreeMap::new(),
            entries: rows.into_iter().map(build_entry).collect(),
        };
        batch.asked_bank_count = batch.count_silent_banks();
        batch
    }

    fn count_silent_banks(&self) -> usize {
        (self.sources.values())
            .filter(|source| source.kind == InputKind::Positions && !source.has_result)
            .count()
    }

    pub fn get_application(&self, row_index: usize) -> ApplicationFacts {
        self.entries[row_index]
            .application
            .expect("a ready row has an application")
    }

    /// Stops the collection of a row that has no outcome yet.
    pub fn close_row(&mut self, row_index: usize) {
        let row = RowSet::from_iter([row_index]);
        self.open_rows = self.open_rows - row;
        if let Some((rows, _)) = &mut self.held_rows {
            *rows = *rows - row;
        }
    }

    /// Returns the two parts of the request of `call`. The first is encoded once for all banks with the same rows.
    pub fn encode_request(&mut self, call: &Call, context: &Context) -> [Bytes; 2] {
        let submissions = call
            .rows
            .iter()
            .map(|index| &self.entries[index].row.submission);
        if call.kind == InputKind::Applications {
            let request = CollectionRequest::SealApplications(ApplicationRequest {
                header: self.header.select_rows(call.rows),
                member_mask: self.member_mask,
                requests: submissions
                    .map(|submission| submission.request.clone())
                    .collect(),
            });
            return [Bytes::new(), wire::encode(&request)];
        }
        let frame = self
            .frames
            .entry((call.rows, call.may_wait))
            .or_insert_with(|| {
                let request = PositionRequest {
                    header: self.header.select_rows(call.rows),
                    member_mask: self.member_mask,
                    ledger_time: self.formed_at,
                    history_complete_since: context.history_complete_since,
                    retention_ms: context.retention_ms,
                    may_wait: call.may_wait,
                    borrowers: (submissions
                        .clone()
                        .map(|submission| submission.borrower.borrower.clone()))
                    .collect(),
                };
                request.encode_prefix()
            });
        let lender_index = self.header.lenders.binary_search(&call.agent.bank);
        let keys = Vec::from_iter(submissions.map(|submission| {
            let index = match submission.header.is_consortium_wide() {
                true => lender_index,
                false => submission
                    .header
                    .contributors
                    .binary_search(&call.agent.bank),
            };
            submission.borrower.wrapped_keys[index.expect("the row asks the bank")]
        }));
        [frame.clone(), wire::encode(&keys)]
    }

    pub fn compute_timeout_ms(&self, call: &Call) -> u64 {
        let ends = call
            .rows
            .iter()
            .map(|index| self.entries[index].wait.extended_end);
        ends.max().unwrap_or_default().get_ms_since(call.sent_at) + LATE_RESPONSE_MS
    }

    /// Applies the `vote` that answers `call`, or the failure of that call.
    pub fn record_response(
        &mut self,
        call: &Call,
        vote: Option<Vote>,
        context: &mut Context,
        now: Timestamp,
    ) {
        let key = (call.agent.bank, call.kind);
        let Some(source) = self.sources.get_mut(&key) else {
            return;
        };
        let Some(vote) = vote else {
            return source.record_failed_call(call, now);
        };
        let (bank, sealed_rows) = (
            context.banks.get_bank(source.bank),
            call.rows - list_failed_rows(&vote.failures),
        );
        let is_outdated = |claim| !bank.book.admits_claim(claim, self.header.id.recovery_id);
        let is_fenced = call.kind == InputKind::Positions
            && vote.hold_epoch < bank.min_hold_epochs[usize::from(call.agent.index)];
        let has_earlier_timeline = call.kind == InputKind::Positions
            && (bank
                .book
                .followers
                .timelines
                .find_later_agent(call.agent.index))
            .is_some();
        if !sealed_rows.is_empty()
            && (is_fenced || has_earlier_timeline || vote.book_claim.is_some_and(is_outdated))
        {
            context.metrics.outdated_books.increment(1);
            return source.record_outdated_book(call, now);
        }
        let used_rows = source.record_vote(call, &vote, self.open_rows, now);
        let Some(digest) = vote.input_digest.filter(|_| !used_rows.is_empty()) else {
            return;
        };
        let input = InputReference {
            agent: call.agent,
            kind: call.kind,
            sealed_rows: call.rows,
            used_rows,
            digest,
            hold_epoch: vote.hold_epoch,
        };
        self.inputs.push((input, vote.book_claim));
        for index in used_rows.iter() {
            self.entries[index].reader_mask &= vote.reader_mask;
        }
        for (index, facts) in sealed_rows.iter().zip(vote.applications) {
            if used_rows.contains(index) {
                self.entries[index].application = Some(facts);
            }
        }
        if call.kind == InputKind::Positions {
            context
                .groups
                .record_usable_group(self.header.group, source.bank);
            bank.agents[usize::from(call.agent.index)].set_bypassed(false, now);
            for index in source.list_bypassed_agents(call.agent.index) {
                bank.agents[usize::from(index)].set_bypassed(true, now);
                context.metrics.bypassed_agents.increment(1);
            }
        }
        if (source.uncounted_rows & self.open_rows).is_empty() {
            self.sources.remove(&key);
            if self.sources.is_empty() {
                context.metrics.record_last_vote(call.agent.bank);
            }
            if tracing::enabled!(target: "batch_timeline", tracing::Level::DEBUG) {
                self.log_vote(call.agent.bank, now);
            }
        }
    }

    /// Notes that a source of `bank` is complete, and logs the distribution of these times after the last one.
    fn log_vote(&mut self, bank: BankId, now: Timestamp) {
        let last = now.get_ms_since(self.formed_at);
        self.vote_times_ms.push(last);
        if self.sources.is_empty() {
            let times = &self.vote_times_ms;
            let (half, most) = (times[times.len() / 2], times[times.len() * 9 / 10]);
            tracing::debug!(target: "batch_timeline", rows = self.entries.len(), half, most, last, %bank, "votes");
        }
    }

    /// Decides the rows that can be decided, and starts the calls that the others need.
    pub fn poll_changes(&mut self, context: &mut Context, now: Timestamp) -> Changes {
        let mut changes = Changes::default();
        let mut next_time = now.add_ms(RECHECK_INTERVAL_MS);
        let is_congested = now.get_ms_since(self.formed_at) < context.banks.get_usual_silence_ms(0);
        let is_mostly_silent = 2 * self.count_silent_banks() > self.asked_bank_count + 1;
        if is_mostly_silent {
            self.shared_silence_ms = now.get_ms_since(self.formed_at);
        }
        for index in self.list_decidable_rows(context, now).iter() {
            match self.decide_row(index, context, now) {
                Progress::Ended(outcome) => {
                    self.close_row(index);
                    let Outcome::Ready = outcome else {
                        changes.outcomes.push((index, outcome));
                        continue;
                    };
                    let (rows, _) = self
                        .held_rows
                        .get_or_insert((RowSet::default(), now.add_ms(LEASE_DELAY_MS)));
                    rows.insert(index);
                }
                Progress::Waiting { until, is_stalled } => {
                    next_time = next_time.min(until);
                    if is_stalled && !is_congested && !self.stalled_rows.contains(index) {
                        changes.stalled_rows.insert(index);
                    }
                }
            }
        }
        self.stalled_rows = self.stalled_rows | changes.stalled_rows;
        let has_expected_rows = !(self.open_rows - self.stalled_rows).is_empty();
        if let Some((rows, _)) = self
            .held_rows
            .take_if(|(_, end)| now >= *end || !has_expected_rows)
        {
            (changes.outcomes).extend(rows.iter().map(|index| (index, Outcome::Ready)));
            let duration_ms = now.get_ms_since(self.formed_at);
            context
                .metrics
                .collection_seconds
                .record(duration_ms as f64 / 1000.0);
        }

        (self.sources).retain(|_, source| !(source.uncounted_rows & self.open_rows).is_empty());
        if 2 * self.count_silent_banks() <= self.asked_bank_count {
            changes.majority_row = self.open_rows.iter().next();
        }
        let conditions = CallConditions {
            open_rows: self.open_rows,
            saved_rows: self.saved_rows,
            max_hedge_delay_ms: self.max_hedge_delay_ms,
            median_latency_ms: context.banks.median_latency_ms,
            is_delay_shared: is_congested || is_mostly_silent,
            now,
        };
        for source in self.sources.values_mut() {
            let bank = context.banks.get_bank(source.bank);
            next_time = next_time.min(source.start_calls(bank, &conditions, &mut changes.calls));
        }
        let next_time = self
            .held_rows
            .map_or(next_time, |(_, end)| next_time.min(end));
        changes.next_poll_time = (!self.open_rows.is_empty()).then_some(next_time);
        changes
    }

    /// Omits the rows that only wait for an ordinary vote, so that a vote costs no work for each row.
    fn list_decidable_rows(&self, context: &mut Context, now: Timestamp) -> RowSet {
        let (mut expected_rows, mut failed_rows) = (RowSet::default(), RowSet::default());
        for source in self.sources.values() {
            failed_rows = failed_rows | source.list_failed_rows();
            if !(source.uncounted_rows - expected_rows).is_empty() {
                expected_rows = expected_rows
                    | source.list_expected_rows(context.banks.get_bank(source.bank), now);
            }
        }
        let ordinary_rows = (expected_rows - failed_rows - self.saved_rows).iter();
        self.open_rows
            - ordinary_rows
                .filter(|&index| now < self.entries[index].wait.omission_time)
                .collect()
    }

    fn decide_row(&mut self, index: usize, context: &mut Context, now: Timestamp) -> Progress {
        let (is_overloaded, is_widespread) =
            (context.is_overloaded, context.banks.is_lateness_widespread);
        let usual_silence_ms = context.banks.get_usual_silence_ms(self.shared_silence_ms);
        let is_overload_cause = |agent: &Agent| {
            (is_overloaded && (is_widespread || !agent.has_fault(now)))
                || agent.get_known_delay_ms(now) < usual_silence_ms
        };
        let absences = Vec::from_iter(
            (self.sources.values())
                .filter(|source| source.uncounted_rows.contains(index))
                .map(|source| {
                    source.describe_absence(
                        index,
                        context.banks.get_bank(source.bank),
                        is_overload_cause,
                        now,
                    )
                }),
        );
        let (entry, group) = (&mut self.entries[index], self.header.group);
        let row = OpenRow {
            row: &entry.row,
            group,
            absences: &absences,
            lease_ms: context.lease_ms,
            bank_count: context.banks.count_banks(),
            is_resuming: now < context.resumption_end.min(entry.row.get_header().deadline),
            now,
        };
        match row.decide_progress(&mut entry.wait, &mut context.groups) {
            Progress::Ended(Outcome::Ready)
                if !context.groups.can_evaluate(
                    group,
                    entry.row.get_header(),
                    entry.reader_mask,
                ) =>
            {
                Progress::Ended(Outcome::Excluded(Exclusion { group, bank: None }))
            }
            progress => progress,
        }
    }
}
