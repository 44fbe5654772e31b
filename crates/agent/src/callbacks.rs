//! Moves callbacks from a shard's outbox to the bank's webhook, at least once.

mod backlog_window;
mod cursor;
mod holds;
mod lease;
mod pause_file;
mod resolver;
mod schedule;
mod setting;
mod webhook;

use std::{collections::BTreeSet, time::Duration};

use bulwark_messages::{
    agent_api::CallbackHold,
    ledger_api::{CallbackId, CallbackPage, CallbackPoll, JobRecord},
};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use self::{
    holds::send_hold,
    lease::Lease,
    schedule::{Callback, Schedule},
};
pub use self::{pause_file::restore_pause, setting::report_webhook_forever, webhook::Webhook};
use crate::{agent::Agent, ledger::LedgerError, log_limit::LogLimit, shard::Shard};

const LEDGER_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Each acknowledgement is a ledger write. After a crash or a pause, the callbacks of this interval repeat.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(5);
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 1024;
/// Bounds each step of a stop: the attempts in progress, each acknowledgement, and the release of the lease.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after the signal attempts continue, if a sibling has the lease. A process has 10 s to stop.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(9500);
/// Outlasts the process, so that no sibling reads a callback whose acknowledgement is in flight.
const RESERVATION_DURATION: Duration = Duration::from_secs(10);

enum Event {
    Read(CallbackPoll, Result<CallbackPage, LedgerError>),
    Attempted(Box<Callback<JobRecord>>, anyhow::Result<()>),
    Acknowledged(Vec<CallbackId>, Result<(), LedgerError>),
    ReservationCancelled(CallbackId),
}

/// Delivers the callbacks of `shard` whenever no other agent of the bank does, until the shutdown.
pub async fn deliver_callbacks(agent: &Agent, shard: &Shard, webhook: &Webhook) {
    let (lease, shutdown) = (Lease::new(agent, shard), &agent.shutdown);
    while (shutdown.run_until_cancelled(lease.wait_for_grant()).await).is_some() {
        let mut dispatcher = Dispatcher::new(agent, shard, webhook, &lease);
        tokio::select! {
            () = dispatcher.dispatch_forever() => {}
            () = lease.wait_for_revocation() => {}
            () = shutdown.cancelled() => {}
        }
        if !shutdown.is_cancelled() {
            dispatcher.finish_attempts(STOP_TIMEOUT).await;
            continue;
        }
        let drain_deadline = Instant::now() + DRAIN_TIMEOUT;
        // If the lease lapsed before the last acknowledgement, another agent would repeat the callbacks.
        let renew_lease = lease
            .wait_for_revocation()
            .then(|()| std::future::pending());
        let prepare_release = async {
            dispatcher.reserve_attempts().await;
            let duration = match dispatcher.has_reservation {
                true => Duration::ZERO,
                false => STOP_TIMEOUT,
            };
            dispatcher.finish_attempts(duration).await;
        };
        tokio::select! {
            () = prepare_release => {}
            () = renew_lease => {}
        }
        if dispatcher.has_reservation {
            let release = timeout(STOP_TIMEOUT, lease.release());
            let drain = timeout_at(drain_deadline, dispatcher.drain_attempts());
            let (_, _) = tokio::join!(release, drain);
            return;
        }
    }
    drop(timeout(STOP_TIMEOUT, lease.release()).await);
}

/// Delivers the callbacks of one shard for one term of the lease.
struct Dispatcher<'a> {
    agent: &'a Agent,
    shard: &'a Shard,
    webhook: &'a Webhook,
    lease: &'a Lease<'a>,
    schedule: Schedule<JobRecord>,
    operations: FuturesUnordered<BoxFuture<'a, Event>>,
    running_attempts: BTreeSet<CallbackId>,
    /// Whether a sibling has agreed not to repeat `running_attempts`.
    has_reservation: bool,
    /// When the last reservation ends for which a callback was left in the outbox.
    rescan_at: Option<Instant>,
    is_acknowledging: bool,
    /// Delivered, and not yet acknowledged.
    delivered: Vec<CallbackId>,
    acknowledge_at: Instant,
    waiting_gauge: metrics::Gauge,
    failure_log: LogLimit,
}

impl<'a> Dispatcher<'a> {
    fn new(agent: &'a Agent, shard: &'a Shard, webhook: &'a Webhook, lease: &'a Lease<'a>) -> Self {
        let now = Instant::now();
        Self {
            agent,
            shard,
            webhook,
            lease,
            schedule: Schedule::new(now),
            operations: FuturesUnordered::new(),
            running_attempts: BTreeSet::new(),
            has_reservation: false,
            rescan_at: None,
            is_acknowledging: false,
            delivered: Vec::new(),
            acknowledge_at: now,
            waiting_gauge: metrics::gauge!("bulwark_agent_waiting_callbacks", "shard" => shard.id.to_string()),
            failure_log: LogLimit::default(),
        }
    }

    /// Finishes the attempts in progress within `duration`, and acknowledges what is delivered, so that
    /// none of it repeats.
    async fn finish_attempts(&mut self, duration: Duration) {
        let finish_attempts = async {
            while !self.running_attempts.is_empty()
                && let Some(event) = self.operations.next().await
            {
                self.handle_event(event);
            }
        };
        drop(timeout(duration, finish_attempts).await);
        self.waiting_gauge.set(0);
        for batch in self.delivered.chunks(MAX_ACKNOWLEDGEMENT_COUNT) {
            let acknowledgement = self.shard.ledger.acknowledge_callbacks(batch);
            if !matches!(timeout(STOP_TIMEOUT, acknowledgement).await, Ok(Ok(()))) {
                return tracing::warn!("delivered callbacks are unacknowledged, and will repeat");
            }
        }
    }

    /// Finishes the attempts in progress, and acknowledges each as soon as it has succeeded.
    async fn drain_attempts(&mut self) {
        while !self.running_attempts.is_empty()
            && let Some(event) = self.operations.next().await
        {
            self.handle_event(event);
            if self.get_acknowledgement_time().is_some() {
                self.start_acknowledgement();
            }
        }
        self.finish_attempts(Duration::ZERO).await;
    }

    /// Asks the siblings not to repeat the attempts in progress.
    async fn reserve_attempts(&mut self) {
        let callbacks = Vec::from_iter(self.running_attempts.iter().copied());
        let hold = CallbackHold::new(RESERVATION_DURATION, Some((self.shard.id, callbacks)));
        self.has_reservation =
            !self.running_attempts.is_empty() && send_hold(self.agent, hold).await;
    }

    /// Lets the siblings retry the callback `id`, whose attempt counts as running until they have answered.
    fn cancel_reservation(&mut self, id: CallbackId) {
        let hold = CallbackHold::new(Duration::ZERO, Some((self.shard.id, vec![id])));
        let cancellation =
            send_hold(self.agent, hold).map(move |_| Event::ReservationCancelled(id));
        self.running_attempts.insert(id);
        self.operations.push(cancellation.boxed());
    }

    async fn dispatch_forever(&mut self) {
        let mut cancellations = self.agent.callback_holds.watch_cancellations();
        let witness = &self.shard.ledger.witness;
        loop {
            let now = Instant::now();
            if self.rescan_at.take_if(|time| *time <= now).is_some() {
                self.schedule.rescan_outbox();
            }
            let pause_end = self.agent.callback_holds.get_pause_end(now);
            match pause_end {
                Some(_) => self.schedule.defer_new_callbacks(),
                None => self.start_attempts(now),
            }
            self.start_ledger_requests(now);
            let wake_times = [
                pause_end.or(self.schedule.get_next_retry_time()),
                self.rescan_at,
                self.get_acknowledgement_time(),
            ];
            let timer = OptionFuture::from(wake_times.into_iter().flatten().min().map(sleep_until));
            tokio::select! {
                biased;
                Some(event) = self.operations.next() => self.handle_event(event),
                Some(()) = timer => {}
                // The acknowledgements become urgent.
                () = witness.wait_for_impairment(), if !witness.is_impaired() => {}
                Ok(()) = cancellations.changed(), if self.rescan_at.is_some() => self.schedule.rescan_outbox(),
            }
        }
    }

    fn get_acknowledgement_time(&self) -> Option<Instant> {
        (!self.is_acknowledging && !self.delivered.is_empty()).then_some(self.acknowledge_at)
    }

    fn start_attempts(&mut self, now: Instant) {
        let (agent, webhook) = (self.agent, self.webhook);
        while let Some(callback) = self.schedule.poll_attempt(now) {
            self.running_attempts.insert(callback.id);
            let attempt = async move {
                tracing::debug!(target: "timeline", job = %callback.payload.header.job_id, "callback started");
                let result = deliver_callback(agent, webhook, &callback.payload).await;
                Event::Attempted(callback.into(), result)
            };
            self.operations.push(attempt.boxed());
        }
    }

    fn start_ledger_requests(&mut self, now: Instant) {
        let (lease, shard) = (self.lease, self.shard);
        while let Some(poll) = self.schedule.poll_read(now) {
            let read = async move {
                let result = delay_failure(read_page(shard, lease, poll.clone())).await;
                Event::Read(poll, result)
            };
            self.operations.push(read.boxed());
        }
        let is_urgent = self.delivered.len() >= MAX_ACKNOWLEDGEMENT_COUNT
            || (lease.is_failing() && self.agent.has_sibling());
        if (self.get_acknowledgement_time()).is_some_and(|time| is_urgent || time <= now) {
            self.start_acknowledgement();
        }
    }

    fn start_acknowledgement(&mut self) {
        self.is_acknowledging = true;
        let ledger = &self.shard.ledger;
        let batch = self.delivered[..self.delivered.len().min(MAX_ACKNOWLEDGEMENT_COUNT)].to_vec();
        let acknowledgement = async move {
            let result = delay_failure(ledger.acknowledge_callbacks(&batch)).await;
            Event::Acknowledged(batch, result)
        };
        self.operations.push(acknowledgement.boxed());
    }

    fn handle_event(&mut self, event: Event) {
        let now = Instant::now();
        match event {
            Event::Read(poll, mut result) => {
                if let Ok(page) = &mut result {
                    let holds = &self.agent.callback_holds;
                    page.callbacks.retain(|&(id, _)| {
                        let end = holds.get_reservation_end(self.shard.id, id, now);
                        self.rescan_at = self.rescan_at.max(end);
                        end.is_none()
                    });
                }
                self.schedule.handle_page(&poll, result.ok());
            }
            Event::Attempted(callback, result) => self.handle_attempt(*callback, result, now),
            Event::ReservationCancelled(id) => _ = self.running_attempts.remove(&id),
            Event::Acknowledged(batch, result) => {
                self.is_acknowledging = false;
                if result.is_ok() {
                    self.schedule.handle_acknowledged(&batch);
                    self.delivered.drain(..batch.len());
                    if self.delivered.is_empty() {
                        self.lease.record_acknowledgement();
                    }
                    self.acknowledge_at = now + ACKNOWLEDGEMENT_DELAY;
                }
            }
        }
    }

    fn handle_attempt(
        &mut self,
        callback: Callback<JobRecord>,
        result: anyhow::Result<()>,
        now: Instant,
    ) {
        self.running_attempts.remove(&callback.id);
        self.lease.record_attempt(result.is_ok());
        match result {
            Ok(()) => {
                self.agent.metrics.delivered_callbacks.increment(1);
                self.schedule.handle_success(&callback, now);
                if self.delivered.is_empty() {
                    self.acknowledge_at = now + ACKNOWLEDGEMENT_DELAY;
                }
                self.delivered.push(callback.id);
            }
            Err(error) => {
                self.agent.metrics.failed_callbacks.increment(1);
                if self.failure_log.try_acquire() {
                    let job_id = callback.payload.header.job_id;
                    tracing::warn!(%job_id, error = format!("{error:#}"), "callback failed, and will be retried");
                }
                if self.has_reservation {
                    self.cancel_reservation(callback.id);
                }
                self.schedule.handle_failure(callback, now);
            }
        }
        self.waiting_gauge.set(self.schedule.count_waiting() as f64);
    }
}

/// Reads a page of the outbox. A fallback agent gets only those callbacks that the holder leaves there.
async fn read_page(
    shard: &Shard,
    lease: &Lease<'_>,
    poll: CallbackPoll,
) -> Result<CallbackPage, LedgerError> {
    let page = shard.ledger.poll_callbacks(poll.clone()).await?;
    if page.callbacks.is_empty() || !lease.yield_to_holder().await {
        return Ok(page);
    }
    let repeated_poll = CallbackPoll {
        sequences: page.sequences,
        wait_ms: 0,
        number: None,
        ..poll
    };
    shard.ledger.poll_callbacks(repeated_poll).await
}

async fn deliver_callback(
    agent: &Agent,
    webhook: &Webhook,
    record: &JobRecord,
) -> anyhow::Result<()> {
    agent.wait_for_verified_secret(record.header.job_id).await?;
    let document = agent.build_document(record)?;
    // An earlier attempt may have delivered the whole body, which must not change.
    if document.unreadable {
        tracing::error!(job_id = %document.job_id, "dropping the callback of a job whose root secret is lost");
        return Ok(());
    }
    agent.settle_claims(std::slice::from_ref(&document)).await;
    webhook.post_document(agent, &document).await
}

/// Delays a failure, so that a ledger that rejects every request is not asked in a busy loop.
async fn delay_failure<T>(
    request: impl Future<Output = Result<T, LedgerError>>,
) -> Result<T, LedgerError> {
    let result = request.await;
    if let Err(error) = &result {
        tracing::debug!(%error, "outbox request failed");
        sleep(LEDGER_RETRY_DELAY).await;
    }
    result
}
