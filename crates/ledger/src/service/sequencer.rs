//! Runs the leader's [`Sequencer`]: one task that owns all pending checks, and never waits for one of them.
//!
//! Invariant: a key has at most one pending row, and its request is refused only while no lease of that row is proposed.

mod checks;
mod leases;
mod saved_jobs;
mod slow_rows;
mod view;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    mem,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bulwark_consensus::Role;
use bulwark_messages::{
    batch_api::{BorrowerEnvelope, CheckSubmission},
    ledger_api::JobRecord,
};
use bulwark_sequencer::{Action, AgentCall, CallId, Row, RowError, Sequencer};
use bulwark_types::{batch::BatchId, time::Timestamp};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    time::{Instant, sleep_until},
};

use self::leases::Commit;
use super::{Ledger, RequestError};
use crate::state::{JobKey, LoggedRecord};

/// How a request leaves the sequencer. Its responder is dropped if the outcome of its lease is unknown.
#[derive(Clone)]
enum CheckOutcome {
    Saved(Box<JobRecord>),
    Refused(RowError),
    /// Another request of the key has ended, or the cluster record has changed, so the request starts again.
    Superseded,
    /// The log has refused the row, since the key may have a job or may have moved.
    PossibleDuplicate,
    NotLeader,
}

/// A valid submission whose key had no job.
struct CheckRequest {
    row: Row,
    /// No entry below this sequence number has a key of the job.
    checked_sequence: u64,
    responder: oneshot::Sender<CheckOutcome>,
}

/// Takes requests to the sequencer. Each caller's limit of request bytes bounds it.
pub(super) struct CheckQueue {
    sender: mpsc::UnboundedSender<CheckRequest>,
    receiver: Mutex<mpsc::UnboundedReceiver<CheckRequest>>,
    pub slow_rows: slow_rows::SlowRows,
}

impl Default for CheckQueue {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            sender,
            receiver: receiver.into(),
            slow_rows: Default::default(),
        }
    }
}

/// The requests that wait for one new row.
struct Requests {
    submission: Arc<CheckSubmission>,
    received_at: Timestamp,
    proposed_at: Option<Timestamp>,
    checked_sequence: u64,
    responder: oneshot::Sender<CheckOutcome>,
    /// The later requests of its key.
    repeats: Vec<(oneshot::Sender<CheckOutcome>, Row)>,
}

struct PendingJob {
    /// `None` for a saved job.
    requests: Option<Requests>,
    is_proposed: bool,
}

enum Event {
    Request(CheckRequest),
    Response(CallId, Option<Bytes>),
    Commit(Commit),
    Envelopes(Vec<(JobKey, Option<BorrowerEnvelope>)>),
    StateChange,
    Timeout,
}

/// The sequencer of one period of leadership.
struct Leadership<'a> {
    ledger: &'a Ledger,
    sequencer: Sequencer<JobKey>,
    /// A new job has the key of its submission ID.
    jobs: BTreeMap<JobKey, PendingJob>,
    /// The saved jobs that an [`Event::Envelopes`] will name.
    awaited_envelopes: BTreeSet<JobKey>,
    envelope_request_count: usize,
    /// Includes each saved job of `jobs` that is not proposed.
    collectable_keys: BTreeSet<JobKey>,
    tasks: FuturesUnordered<BoxFuture<'a, Event>>,
    /// Under which the pending rows are valid.
    record: Option<Arc<LoggedRecord>>,
    view_expires_at: Timestamp,
    has_state_changed: bool,
    /// Whether a row may be leased. The scheduler takes the time of its next poll for that of the result.
    awaits_results: bool,
    /// The state's next sequence number when the keys of the waiting rows were last checked.
    checked_sequence: u64,
    /// Read once for each wake-up, since a pause can suspend ledger time at any instant.
    now: Timestamp,
}

impl Ledger {
    pub(crate) async fn run_sequencer(&self) -> Infallible {
        let mut requests = self.check_queue.receiver.lock().await;
        let mut next_id = BatchId {
            shard: self.shard,
            recovery_id: 0,
            term: 0,
            sequence: 0,
        };
        loop {
            tokio::select! {
                biased;
                () = self.wait_for_leadership() => {
                    next_id.term = self.status.borrow().term;
                    next_id = Leadership::new(self, next_id).serve_requests(&mut requests).await;
                }
                Some(request) = requests.recv() => drop(request.responder.send(CheckOutcome::NotLeader)),
            }
        }
    }
}

impl<'a> Leadership<'a> {
    fn new(ledger: &'a Ledger, first_id: BatchId) -> Self {
        Self {
            ledger,
            sequencer: Sequencer::new(first_id),
            jobs: BTreeMap::new(),
            awaited_envelopes: BTreeSet::new(),
            envelope_request_count: 0,
            collectable_keys: BTreeSet::new(),
            tasks: FuturesUnordered::new(),
            record: None,
            view_expires_at: Timestamp::default(),
            has_state_changed: true,
            awaits_results: false,
            checked_sequence: 0,
            now: Timestamp::default(),
        }
    }

    /// Returns the next batch ID once this replica no longer leads in the term, or has lost ledger time.
    async fn serve_requests(
        mut self,
        requests: &mut mpsc::UnboundedReceiver<CheckRequest>,
    ) -> BatchId {
        let (mut status, term) = (
            self.ledger.watch_status(),
            self.sequencer.get_next_id().term,
        );
        let has_ended =
            status.wait_for(|status| (status.role, status.term) != (Role::Leader, term));
        tokio::select! {
            biased;
            () = has_ended.map(drop) => {}
            Err(_) = self.handle_events(requests) => {}
        }
        let unproposed_keys = self
            .jobs
            .iter()
            .filter_map(|(&key, job)| (!job.is_proposed).then_some(key));
        for key in Vec::from_iter(unproposed_keys) {
            self.end_job(key, Some(CheckOutcome::NotLeader));
        }
        // This replica can lead again in the same term, where a failed proposal would fill its group's window.
        self.ledger.lease_assigner.lock().end_all_proposals();
        self.sequencer.get_next_id()
    }

    async fn handle_events(
        &mut self,
        requests: &mut mpsc::UnboundedReceiver<CheckRequest>,
    ) -> Result<Infallible, RequestError> {
        let mut state_changes = self.ledger.watch_groups();
        let (mut timer, mut timer_time) = (pin!(sleep_until(Instant::now())), None);
        loop {
            let event = tokio::select! {
                biased;
                Some(event) = self.tasks.next() => event,
                Some(request) = requests.recv() => Event::Request(request),
                Ok(()) = state_changes.changed() => Event::StateChange,
                () = &mut timer, if timer_time.is_some() => {
                    timer_time = None;
                    Event::Timeout
                }
            };
            self.now = self.now.max(self.ledger.wait_for_leader_time().await?);
            self.sequencer.record_wake_up(self.now);
            self.handle_event(event);
            while let Some(Some(event)) = self.tasks.next().now_or_never() {
                self.handle_event(event);
            }
            for request in (0..requests.len()).map_while(|_| requests.try_recv().ok()) {
                self.add_request(request);
            }
            self.has_state_changed |= state_changes.borrow_and_update().has_changed();
            self.advance_rows()?;
            let next_time = match self.jobs.is_empty() {
                true => None,
                false if self.sequencer.needs_scheduling(self.now) => Some(self.now),
                false => self.sequencer.get_next_timeout(),
            };
            // A timer that fires early costs less than moving it after each event.
            if let Some(time) =
                next_time.filter(|&time| timer_time.is_none_or(|other| time < other))
            {
                timer
                    .as_mut()
                    .reset(Instant::now() + Duration::from_millis(time.get_ms_since(self.now)));
                timer_time = Some(time);
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Request(request) => self.add_request(request),
            Event::Response(id, response) => {
                self.sequencer
                    .handle_response(id, response.as_deref(), self.now)
            }
            Event::Commit(commit) => self.handle_commit(commit),
            Event::Envelopes(envelopes) => self.add_saved_jobs(envelopes),
            Event::StateChange => self.has_state_changed = true,
            Event::Timeout => {}
        }
    }

    fn add_request(&mut self, request: CheckRequest) {
        let CheckRequest {
            row,
            checked_sequence,
            responder,
        } = request;
        let key = JobKey::from_submission(&row.submission.header);
        if let Some(PendingJob {
            requests: Some(requests),
            ..
        }) = self.jobs.get_mut(&key)
        {
            return requests.repeats.push((responder, row));
        }
        // An earlier request of the key can have been saved since the lookup.
        if self.jobs.contains_key(&key)
            || !self
                .ledger
                .shared
                .core
                .lock()
                .state
                .is_absent_since(key, checked_sequence)
        {
            return drop(responder.send(CheckOutcome::PossibleDuplicate));
        }
        let requests = Some(Requests {
            submission: row.submission.clone(),
            received_at: self.now,
            proposed_at: None,
            checked_sequence,
            responder,
            repeats: Vec::new(),
        });
        self.jobs.insert(
            key,
            PendingJob {
                requests,
                is_proposed: false,
            },
        );
        self.sequencer.add_row(key, row, self.now);
    }

    /// Removes a job and answers its requests. `outcome` is `None` if it is unknown.
    fn end_job(&mut self, key: JobKey, outcome: Option<CheckOutcome>) {
        let requests = self.jobs.remove(&key).and_then(|job| job.requests);
        if let Some(&Requests {
            received_at,
            proposed_at,
            ..
        }) = requests.as_ref()
        {
            let get_batch = || self.sequencer.describe_batch(key);
            (self.ledger.check_queue.slow_rows).record_row(
                key,
                received_at,
                proposed_at,
                self.now,
                get_batch,
            );
        }
        self.sequencer.remove_row(key);
        let Some((requests, outcome)) = requests.zip(outcome) else {
            return;
        };
        for (responder, repeat) in requests.repeats {
            let is_shared = matches!(&outcome, CheckOutcome::Refused(error)
                if repeat.shares_error(&requests.submission.header, error, self.now));
            drop(responder.send(if is_shared {
                outcome.clone()
            } else {
                CheckOutcome::Superseded
            }));
        }
        drop(requests.responder.send(outcome));
    }

    /// Ends the new rows that another cluster record no longer allows, so that none waits for a removed bank.
    fn follow_record(&mut self) {
        let record = self.ledger.shared.core.lock().state.record.clone();
        if record.as_ref().map(Arc::as_ptr) == self.record.as_ref().map(Arc::as_ptr) {
            return;
        }
        (self.record, self.view_expires_at) = (record, self.now);
        let is_invalid = |requests: &Requests| {
            self.ledger
                .check_submission(&requests.submission, self.now)
                .is_err()
        };
        let invalid_keys = (self.jobs.iter())
            .filter(|(_, job)| !job.is_proposed && job.requests.as_ref().is_some_and(is_invalid))
            .map(|(&key, _)| key);
        for key in Vec::from_iter(invalid_keys) {
            self.end_job(key, Some(CheckOutcome::Superseded));
        }
    }

    /// Checks the keys of the waiting rows again, long before the state forgets the keys since their lookups.
    fn check_waiting_keys(&mut self) {
        let state = &self.ledger.shared.core.lock().state;
        let (previous, next) = (self.checked_sequence, state.get_retained_sequences().end);
        if next >= previous + u64::from(state.get_parameters().recent_key_count / 4) {
            self.checked_sequence = next;
            state.advance_checked_sequences(self.jobs.iter_mut().filter_map(|(&key, job)| {
                let sequence = &mut job.requests.as_mut()?.checked_sequence;
                (*sequence <= previous).then_some((key, sequence))
            }));
        }
    }

    fn advance_rows(&mut self) -> Result<(), RequestError> {
        let (now, has_state_changed) = (self.now, mem::take(&mut self.has_state_changed));
        self.follow_record();
        if has_state_changed {
            self.follow_collectable_jobs();
            self.check_waiting_keys();
        }
        if self.jobs.is_empty() && !(self.awaits_results && has_state_changed) {
            return Ok(());
        }
        if now >= self.view_expires_at {
            self.refresh_view(&self.ledger.list_group_supplies(now));
        }
        self.sequencer.poll_batches(now);
        if has_state_changed || self.sequencer.needs_scheduling(now) {
            let supplies = self.ledger.list_group_supplies(now);
            if !self.sequencer.has_groups(&supplies) {
                self.refresh_view(&supplies);
            }
            self.sequencer.schedule_rows(&supplies, now);
            self.awaits_results =
                !self.jobs.is_empty() || supplies.iter().any(|supply| supply.leased_row_count > 0);
        }
        for action in self.sequencer.take_actions() {
            match action {
                Action::Call(call) => self.start_call(call),
                Action::Lease(rows) => self.propose_rows(rows)?,
                Action::Fail(key, error) => {
                    self.postpone_saved_job(key);
                    self.end_job(key, Some(CheckOutcome::Refused(error)));
                }
            }
        }
        Ok(())
    }

    fn start_call(&mut self, call: AgentCall) {
        if self.ledger.is_forwarded(call.agent.bank) {
            let task = self.ledger.call_and_forward(call);
            return (self.tasks).push(
                task.map(|(id, response)| Event::Response(id, response))
                    .boxed(),
            );
        }
        let timeout = Duration::from_millis(call.timeout_ms);
        let response = self
            .ledger
            .call_agent(call.agent, call.route, call.request, timeout);
        self.tasks.push(
            response
                .map(|response| Event::Response(call.id, response))
                .boxed(),
        );
    }
}
