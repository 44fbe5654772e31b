//! Moves each row between the scheduler's queue, a batch and its lease.
//!
//! Invariant: a row is in at most one batch, and that batch offers it for at most one lease. A row whose lease
//! fails gets a new batch, and so new inputs and a new verdict mask.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use bulwark_admission::{Decision, GroupSupply, RowClass, RowDemand, Scheduler};
use bulwark_types::{
    batch::{ApplicationFacts, BatchHeader, BatchId, InputKind, InputReference},
    book::BookClaim,
    ids::{AgentId, BankId, GroupId},
    options::Priority,
    time::Timestamp,
};
use bytes::Bytes;

use crate::{
    agents::Route,
    batch::{Batch, Context},
    groups::Exclusion,
    readiness::Outcome,
    row::{Row, RowError},
    sequencer_metrics::Metrics,
    source::Call,
    timing::{MAX_PAUSE_EXTENSION_MS, MIN_PAUSE_MS, SILENCE_MS},
    view::ShardView,
    vote::{list_failed_rows, parse_vote},
};

const STATE_LOG_INTERVAL_MS: u64 = 250;

/// What the owner of a [`Sequencer`] must do.
#[derive(Debug)]
pub enum Action<K> {
    /// Call an agent, and pass the result to [`Sequencer::handle_response`].
    Call(AgentCall),
    /// Propose a lease. Then remove or repeat each of its rows.
    Lease(ReadyRows<K>),
    /// Answer a row, which has been removed.
    Fail(K, RowError),
}

/// A request to an agent.
#[derive(Debug)]
pub struct AgentCall {
    /// Goes back with the result.
    pub id: CallId,
    /// The recipient.
    pub agent: AgentId,
    /// How to reach it.
    pub route: Route,
    /// The parts of an encoded `CollectionRequest`.
    pub request: [Bytes; 2],
    /// After this time the call must fail.
    pub timeout_ms: u64,
    /// The group whose members get the input.
    pub group: GroupId,
    /// Bit `i` is set if member `i` gets it.
    pub member_mask: u8,
}

/// Identifies a call. It cannot be copied, so each call ends once.
#[derive(Debug)]
pub struct CallId {
    batch_sequence: u64,
    call: Call,
}

/// Rows of one batch that have all their inputs.
#[derive(Debug)]
pub struct ReadyRows<K> {
    /// The whole batch.
    pub header: BatchHeader,
    /// Bit `i` is set if the inputs were sent to member `i`.
    pub member_mask: u8,
    /// Each input that counts in any row of the batch, with its book.
    pub inputs: Vec<(InputReference, Option<BookClaim>)>,
    /// Each row's index, key and application, in ascending order.
    pub rows: Vec<(usize, K, ApplicationFacts)>,
}

enum Stage {
    Queued {
        since: Timestamp,
        permitted_groups: Vec<GroupId>,
    },
    InBatch {
        sequence: u64,
        row_index: usize,
    },
}

struct PendingRow {
    row: Arc<Row>,
    exclusions: Vec<Exclusion>,
    stage: Stage,
}

struct PendingBatch<K> {
    batch: Batch,
    keys: Vec<K>,
    /// The rows whose stage names this batch.
    row_count: usize,
    poll_time: Option<Timestamp>,
}

/// The pending rows of one leader's term, by a key `K` of its owner. `now` never decreases.
pub struct Sequencer<K> {
    next_id: BatchId,
    context: Context,
    scheduler: Scheduler<K>,
    /// Whether the scheduler has had an event since its last poll.
    has_scheduler_event: bool,
    rows: BTreeMap<K, PendingRow>,
    batches: BTreeMap<u64, PendingBatch<K>>,
    /// The `poll_time` and the sequence number of each batch that has one.
    poll_times: BTreeSet<(Timestamp, u64)>,
    /// Until then the leader's own pause explains a bank's silence.
    starved_until: Timestamp,
    state_logged_at: Timestamp,
    actions: Vec<Action<K>>,
}

impl<K: Copy + Default + Ord> Sequencer<K> {
    /// Creates a sequencer whose first batch has `first_id`, with the recovery ID of its view.
    pub fn new(first_id: BatchId) -> Self {
        Self {
            next_id: first_id,
            context: Context {
                banks: Default::default(),
                groups: Default::default(),
                metrics: Metrics::register(),
                history_complete_since: Timestamp::default(),
                retention_ms: None,
                is_overloaded: false,
                lease_ms: 0,
                resumption_end: Timestamp::default(),
            },
            scheduler: Scheduler::default(),
            has_scheduler_event: false,
            rows: BTreeMap::new(),
            batches: BTreeMap::new(),
            poll_times: BTreeSet::new(),
            starved_until: Timestamp::default(),
            state_logged_at: Timestamp::default(),
            actions: Vec::new(),
        }
    }

    /// Returns the ID of the next batch.
    pub fn get_next_id(&self) -> BatchId {
        self.next_id
    }

    /// Replaces the view.
    pub fn set_view(&mut self, view: ShardView, now: Timestamp) {
        self.next_id.recovery_id = view.recovery_id;
        (self.scheduler).set_environment(view.shard_count, view.path_delays);
        let context = &mut self.context;
        (context.history_complete_since, context.retention_ms) =
            (view.history_complete_since, view.retention_ms);
        context.banks.apply_views(&view.banks, now);
        context.groups.apply_views(view.groups, now);
    }

    /// Returns whether the view has exactly the groups of `supplies`, with their availability.
    pub fn has_groups(&self, supplies: &[GroupSupply]) -> bool {
        (self
            .context
            .groups
            .list_facts()
            .map(|facts| (facts.group, facts.is_available)))
        .eq(supplies
            .iter()
            .map(|supply| (supply.group, supply.is_available)))
    }

    /// Queues a row, which replaces any other of `key`.
    pub fn add_row(&mut self, key: K, row: Row, now: Timestamp) {
        self.remove_row(key);
        let class = match row.submission.priority {
            Priority::Live => RowClass::New,
            Priority::Background => RowClass::Background,
        };
        self.enqueue_row(key, row.into(), Vec::new(), class, now);
    }

    /// Queues a row again whose lease was refused.
    pub fn repeat_row(&mut self, key: K, now: Timestamp) {
        self.requeue_row(key, None, now);
    }

    /// Returns when the present batch of a row was formed, and the last bank whose input counts in the row.
    pub fn describe_batch(&self, key: K) -> Option<(Timestamp, Option<BankId>)> {
        let Stage::InBatch {
            sequence,
            row_index,
        } = self.rows.get(&key)?.stage
        else {
            return None;
        };
        let batch = &self.batches.get(&sequence)?.batch;
        let last_input =
            (batch.inputs.iter()).rfind(|(input, _)| input.used_rows.contains(row_index));
        Some((
            batch.formed_at,
            last_input.map(|(input, _)| input.agent.bank),
        ))
    }

    /// Removes a row without an action, even if it has already failed.
    pub fn remove_row(&mut self, key: K) {
        self.take_row(key);
        (self.actions).retain(|action| !matches!(action, Action::Fail(other, _) if *other == key));
    }

    /// Records that a lease has committed, `duration_ms` after its proposal.
    pub fn record_commit(&mut self, duration_ms: u64, now: Timestamp) {
        self.scheduler.record_commit(duration_ms, now);
        self.context
            .metrics
            .commit_seconds
            .record(duration_ms as f64 / 1000.0);
    }

    /// Ends a call. `response` is `None` if it has failed.
    pub fn handle_response(&mut self, id: CallId, response: Option<&[u8]>, now: Timestamp) {
        let CallId {
            batch_sequence,
            call,
        } = id;
        let vote = response.map(|bytes| parse_vote(bytes, call.kind, call.rows));
        let agent =
            &mut self.context.banks.get_bank(call.agent.bank).agents[usize::from(call.agent.index)];
        let (latency_ms, mut has_recovered) = (now.get_ms_since(call.sent_at), false);
        match &vote {
            None => {
                agent.record_failure(call.route.get_path(), call.sent_at, now);
                if call.is_measured() {
                    agent.backlog.end_call(call.sent_at);
                }
            }
            Some(vote) => {
                has_recovered = agent.record_response(call.route, now);
                if call.is_measured() {
                    agent.record_latency(call.route, call.sent_at, now);
                }
                if call.kind == InputKind::Positions
                    && list_failed_rows(&vote.failures) != call.rows
                {
                    agent.record_contribution(latency_ms, now);
                }
            }
        }
        if let Some(pending) = self.batches.get_mut(&batch_sequence) {
            pending
                .batch
                .record_response(&call, vote, &mut self.context, now);
            self.set_poll_time(batch_sequence, Some(now));
        }
        if has_recovered {
            for (_, sequence) in self.poll_times.clone() {
                self.set_poll_time(sequence, Some(now));
            }
        }
    }

    /// Returns when to poll again, if no event comes first.
    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let batch_time = self.poll_times.first().map(|&(time, _)| time);
        (batch_time
            .into_iter()
            .chain(self.scheduler.get_next_timeout()))
        .min()
    }

    /// Tells the sequencer that its owner runs again. Call it before the events that have woken the owner.
    pub fn record_wake_up(&mut self, now: Timestamp) {
        let pause_ms = self
            .poll_times
            .first()
            .map_or(0, |&(time, _)| now.get_ms_since(time));
        if pause_ms > MIN_PAUSE_MS {
            self.context.resumption_end = now.add_ms(pause_ms.min(MAX_PAUSE_EXTENSION_MS));
        }
        if pause_ms > SILENCE_MS {
            self.starved_until = now.add_ms(pause_ms.min(4 * SILENCE_MS));
        }
    }

    /// Advances each batch that has had a response or a timeout.
    pub fn poll_batches(&mut self, now: Timestamp) {
        self.context.is_overloaded = self.scheduler.is_overloaded(now) || now < self.starved_until;
        while let Some(&(_, sequence)) = self.poll_times.first().filter(|(time, _)| *time <= now) {
            self.poll_batch(sequence, now);
        }
    }

    /// Returns whether [`Self::schedule_rows`] has work, even if no group has changed.
    pub fn needs_scheduling(&self, now: Timestamp) -> bool {
        self.has_scheduler_event
            || self.context.groups.has_changed
            || self
                .scheduler
                .get_next_timeout()
                .is_some_and(|time| time <= now)
    }

    /// Leases, collects or refuses the rows that are due. The view must have the groups of `supplies`.
    pub fn schedule_rows(&mut self, supplies: &[GroupSupply], now: Timestamp) {
        if mem::take(&mut self.context.groups.has_changed) {
            self.update_permitted_groups();
        }
        let is_permitted = |key, group| matches!(&self.rows[&key].stage, Stage::Queued { permitted_groups, .. } if permitted_groups.contains(&group));
        let decisions = self.scheduler.poll_decisions(supplies, is_permitted, now);
        let status = self.scheduler.get_status();
        self.context.metrics.record_status(status);
        self.context.lease_ms = status.lease_ms as u64;
        if tracing::enabled!(target: "batch_timeline", tracing::Level::DEBUG) {
            self.log_scheduler_state(supplies, now);
        }
        tracing::trace!(
            ?status,
            ?supplies,
            queued_count = self.scheduler.count_queued_rows(),
            decision_count = decisions.len(),
            "scheduled"
        );
        self.has_scheduler_event = false;
        for decision in decisions {
            match decision {
                Decision::Collect { group, rows } => self.form_batches(group, rows, now),
                Decision::Lease { rows, .. } => self.offer_rows(rows),
                Decision::Refuse(key, refusal) => self.fail_row(key, RowError::Overloaded(refusal)),
            }
        }
    }

    /// Returns the actions since the last call.
    pub fn take_actions(&mut self) -> Vec<Action<K>> {
        mem::take(&mut self.actions)
    }

    /// Logs the scheduler's state and the sums of `supplies`, at most once in `STATE_LOG_INTERVAL_MS`.
    fn log_scheduler_state(&mut self, supplies: &[GroupSupply], now: Timestamp) {
        if now.get_ms_since(self.state_logged_at) < STATE_LOG_INTERVAL_MS {
            return;
        }
        self.state_logged_at = now;
        let status = self.scheduler.get_status();
        let sum_supplies = |get: fn(&GroupSupply) -> u64| supplies.iter().map(get).sum::<u64>();
        tracing::debug!(
            target: "batch_timeline",
            window = status.window_row_count as u64,
            delay = status.delay_ms as u64,
            queued = self.scheduler.count_queued_rows(),
            pending = self.rows.len(),
            leased = sum_supplies(|supply| supply.leased_row_count),
            stock = sum_supplies(|supply| supply.stock_block_count),
            peak = sum_supplies(|supply| supply.peak_block_count),
            available = sum_supplies(|supply| supply.is_available.into()),
            overloaded = self.scheduler.is_overloaded(now),
            "scheduler"
        );
    }

    fn enqueue_row(
        &mut self,
        key: K,
        row: Arc<Row>,
        exclusions: Vec<Exclusion>,
        class: RowClass,
        now: Timestamp,
    ) {
        let permitted_groups = match self.context.groups.list_permitted_groups(&row, &exclusions) {
            Ok(groups) => groups,
            Err(error) => return self.fail_row(key, error),
        };
        let demand = RowDemand {
            bank: row.get_header().submitter,
            received_at: row.get_arrival_time(),
            cutoff: row.cutoff,
            block_count: row.block_count,
            contributor_count: row.get_header().contributors.len(),
            class: row.saved_job.as_ref().map_or(class, |_| RowClass::Saved),
        };
        (self.context.metrics.repeated_rows).increment((demand.class < RowClass::New).into());
        self.scheduler.enqueue_row(key, demand, now);
        self.has_scheduler_event = true;
        let stage = Stage::Queued {
            since: now,
            permitted_groups,
        };
        self.rows.insert(
            key,
            PendingRow {
                row,
                exclusions,
                stage,
            },
        );
    }

    fn requeue_row(&mut self, key: K, exclusion: Option<Exclusion>, now: Timestamp) {
        if let Some(mut pending) = self.take_row(key) {
            pending.exclusions.extend(exclusion);
            self.enqueue_row(
                key,
                pending.row,
                pending.exclusions,
                RowClass::Repeated,
                now,
            );
        }
    }

    fn take_row(&mut self, key: K) -> Option<PendingRow> {
        let row = self.rows.remove(&key)?;
        self.scheduler.remove_row(key);
        if let Stage::InBatch {
            sequence,
            row_index,
        } = row.stage
        {
            let pending = self
                .batches
                .get_mut(&sequence)
                .expect("a batch outlasts its rows");
            pending.batch.close_row(row_index);
            pending.row_count -= 1;
            if pending.row_count == 0 {
                self.set_poll_time(sequence, None);
                self.batches.remove(&sequence);
            }
        }
        Some(row)
    }

    fn fail_row(&mut self, key: K, error: RowError) {
        let header = self.rows.get(&key).map(|pending| pending.row.get_header());
        tracing::debug!(
            ?error,
            submitter = ?header.map(|header| header.submitter),
            job = ?header.map(|header| header.job_id.to_string()),
            "refused a row"
        );
        if matches!(error, RowError::Contributor(..)) {
            self.scheduler.finish_refused_row(key);
        }
        self.take_row(key);
        self.actions.push(Action::Fail(key, error));
    }

    fn update_permitted_groups(&mut self) {
        let mut failures = Vec::new();
        for (&key, pending) in &mut self.rows {
            if let Stage::Queued {
                permitted_groups, ..
            } = &mut pending.stage
            {
                match self
                    .context
                    .groups
                    .list_permitted_groups(&pending.row, &pending.exclusions)
                {
                    Ok(groups) => *permitted_groups = groups,
                    Err(error) => failures.push((key, error)),
                }
            }
        }
        (failures.into_iter()).for_each(|(key, error)| self.fail_row(key, error));
    }

    fn set_poll_time(&mut self, sequence: u64, time: Option<Timestamp>) {
        let pending = self
            .batches
            .get_mut(&sequence)
            .expect("the batch is pending");
        if let Some(previous_time) = mem::replace(&mut pending.poll_time, time) {
            self.poll_times.remove(&(previous_time, sequence));
        }
        self.poll_times.extend(time.map(|time| (time, sequence)));
    }

    /// Forms one batch for each set of lenders, since a saved job keeps the banks that it asked.
    fn form_batches(&mut self, group: GroupId, mut keys: Vec<K>, now: Timestamp) {
        while !keys.is_empty() {
            let get_lenders = |key: &K| {
                let header = self.rows[key].row.get_header();
                header.is_consortium_wide().then_some(&header.contributors)
            };
            let lenders = keys.iter().find_map(get_lenders);
            let has_other_lenders =
                |key: &mut K| get_lenders(key).is_some_and(|banks| Some(banks) != lenders);
            let other_keys = keys.extract_if(.., has_other_lenders).collect();
            self.form_batch(group, mem::replace(&mut keys, other_keys), now);
        }
    }

    fn form_batch(&mut self, group: GroupId, keys: Vec<K>, now: Timestamp) {
        let (id, sequence) = (self.next_id, self.next_id.sequence);
        self.next_id.sequence += 1;
        let (mut rows, mut queued_since) = (Vec::with_capacity(keys.len()), now);
        for (row_index, key) in keys.iter().enumerate() {
            let pending = self
                .rows
                .get_mut(key)
                .expect("the scheduler has only pending rows");
            if let Stage::Queued { since, .. } = mem::replace(
                &mut pending.stage,
                Stage::InBatch {
                    sequence,
                    row_index,
                },
            ) {
                queued_since = queued_since.min(since);
            }
            tracing::debug!(target: "timeline", job = %pending.row.get_header().job_id, %group, batch = sequence, "batch formed");
            rows.push(pending.row.clone());
        }
        let metrics = &self.context.metrics;
        metrics.record_batch(rows.len());
        metrics
            .queue_seconds
            .record(now.get_ms_since(queued_since) as f64 / 1000.0);
        let pending = PendingBatch {
            batch: Batch::new(id, group, rows, &mut self.context, now),
            row_count: keys.len(),
            keys,
            poll_time: None,
        };
        self.batches.insert(sequence, pending);
        self.poll_batch(sequence, now);
    }

    fn poll_batch(&mut self, sequence: u64, now: Timestamp) {
        let PendingBatch { batch, keys, .. } = self
            .batches
            .get_mut(&sequence)
            .expect("the batch is pending");
        let changes = batch.poll_changes(&mut self.context, now);
        self.actions.extend(changes.calls.into_iter().map(|call| {
            self.context.metrics.calls[call.route.get_path() as usize].increment(1);
            Action::Call(AgentCall {
                agent: call.agent,
                route: call.route,
                request: batch.encode_request(&call, &self.context),
                timeout_ms: batch.compute_timeout_ms(&call),
                group: batch.header.group,
                member_mask: batch.member_mask,
                id: CallId {
                    batch_sequence: sequence,
                    call,
                },
            })
        }));
        self.has_scheduler_event |=
            !changes.stalled_rows.is_empty() || !changes.outcomes.is_empty();
        if let Some(index) = changes.majority_row {
            self.scheduler.record_majority(keys[index], now);
        }
        for index in changes.stalled_rows.iter() {
            self.scheduler.suspend_row(keys[index], now);
        }
        let outcomes = Vec::from_iter(
            (changes.outcomes.into_iter()).map(|(index, outcome)| (keys[index], outcome)),
        );
        self.set_poll_time(sequence, changes.next_poll_time);
        for (key, outcome) in outcomes {
            match outcome {
                Outcome::Ready => {
                    let get_header = || self.rows[&key].row.get_header();
                    tracing::debug!(target: "timeline", job = %get_header().job_id, submission_id = %get_header().get_submission_id(), "contributions collected");
                    self.scheduler.mark_ready(key, now);
                }
                Outcome::Excluded(exclusion) => self.requeue_row(key, Some(exclusion), now),
                Outcome::Failed(error) => self.fail_row(key, error),
            }
        }
    }

    fn offer_rows(&mut self, keys: Vec<K>) {
        let mut batch_rows = BTreeMap::<u64, BTreeMap<usize, K>>::new();
        for key in keys {
            if let Stage::InBatch {
                sequence,
                row_index,
            } = self.rows[&key].stage
            {
                batch_rows
                    .entry(sequence)
                    .or_default()
                    .insert(row_index, key);
            }
        }
        for (sequence, rows) in batch_rows {
            let batch = &self.batches[&sequence].batch;
            self.actions.push(Action::Lease(ReadyRows {
                header: batch.header.clone(),
                member_mask: batch.member_mask,
                inputs: batch.inputs.clone(),
                rows: (rows
                    .into_iter()
                    .map(|(index, key)| (index, key, batch.get_application(index))))
                .collect(),
            }));
        }
    }
}
