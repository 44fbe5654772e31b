//! Moves callbacks from a shard's outbox to the bank's webhook, at least once.

mod backlog_window;
mod cursor;
mod lease;
mod schedule;
mod setting;
mod webhook;

use std::time::Duration;

use bulwark_protocol::ledger_api::{CallbackId, CallbackPage, CallbackPoll, JobRecord};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::{
    lease::Lease,
    schedule::{Callback, Schedule},
};
pub use self::{setting::report_webhook_forever, webhook::Webhook};
use crate::{agent::Agent, ledger::LedgerError, log_limit::LogLimit, shard::Shard};

const LEDGER_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Each acknowledgement is a ledger write. After a crash or a pause, the callbacks of this interval repeat.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(5);
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 1024;
/// Bounds each step of a stop: the attempts in progress, each acknowledgement, and the release of the lease.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

enum Event {
    Read(CallbackPoll, Result<CallbackPage, LedgerError>),
    Attempted(Box<Callback<JobRecord>>, anyhow::Result<()>),
    Acknowledged(Vec<CallbackId>, Result<(), LedgerError>),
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
        // If the lease lapsed before the last acknowledgement, another agent would repeat the callbacks.
        let renew_lease = lease
            .wait_for_revocation()
            .then(|()| std::future::pending());
        tokio::select! {
            () = dispatcher.stop() => {}
            () = renew_lease, if shutdown.is_cancelled() => {}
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
    attempt_count: usize,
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
            attempt_count: 0,
            is_acknowledging: false,
            delivered: Vec::new(),
            acknowledge_at: now,
            waiting_gauge: metrics::gauge!("bulwark_agent_waiting_callbacks", "shard" => shard.id.to_string()),
            failure_log: LogLimit::default(),
        }
    }

    /// Finishes the attempts in progress and acknowledges what is delivered, so that none of it repeats.
    async fn stop(mut self) {
        let finish_attempts = async {
            while self.attempt_count > 0
                && let Some(event) = self.operations.next().await
            {
                self.handle_event(event);
            }
        };
        drop(timeout(STOP_TIMEOUT, finish_attempts).await);
        self.waiting_gauge.set(0);
        for batch in self.delivered.chunks(MAX_ACKNOWLEDGEMENT_COUNT) {
            let acknowledgement = self.shard.ledger.acknowledge_callbacks(batch);
            if !matches!(timeout(STOP_TIMEOUT, acknowledgement).await, Ok(Ok(()))) {
                return tracing::warn!("delivered callbacks are unacknowledged, and will repeat");
            }
        }
    }

    async fn dispatch_forever(&mut self) {
        loop {
            self.start_operations(Instant::now());
            let wake_times = [
                self.schedule.get_next_retry_time(),
                self.get_acknowledgement_time(),
            ];
            let timer = OptionFuture::from(wake_times.into_iter().flatten().min().map(sleep_until));
            tokio::select! {
                biased;
                Some(event) = self.operations.next() => self.handle_event(event),
                Some(()) = timer => {}
            }
        }
    }

    fn get_acknowledgement_time(&self) -> Option<Instant> {
        (!self.is_acknowledging && !self.delivered.is_empty()).then_some(self.acknowledge_at)
    }

    fn start_operations(&mut self, now: Instant) {
        let (agent, webhook, ledger) = (self.agent, self.webhook, &self.shard.ledger);
        while let Some(callback) = self.schedule.poll_attempt(now) {
            let attempt = async move {
                tracing::debug!(target: "timeline", job = %callback.payload.header.job_id, "callback started");
                let result = deliver_callback(agent, webhook, &callback.payload).await;
                Event::Attempted(callback.into(), result)
            };
            self.attempt_count += 1;
            self.operations.push(attempt.boxed());
        }
        while let Some(poll) = self.schedule.poll_read(now) {
            let read = delay_failure(ledger.poll_callbacks(poll.clone()));
            (self.operations).push(read.map(|result| Event::Read(poll, result)).boxed());
        }
        let is_full = self.delivered.len() >= MAX_ACKNOWLEDGEMENT_COUNT;
        if (self.get_acknowledgement_time()).is_some_and(|time| is_full || time <= now) {
            self.is_acknowledging = true;
            let batch =
                self.delivered[..self.delivered.len().min(MAX_ACKNOWLEDGEMENT_COUNT)].to_vec();
            let acknowledgement = async move {
                let result = delay_failure(ledger.acknowledge_callbacks(&batch)).await;
                Event::Acknowledged(batch, result)
            };
            self.operations.push(acknowledgement.boxed());
        }
    }

    fn handle_event(&mut self, event: Event) {
        let now = Instant::now();
        match event {
            Event::Read(poll, result) => self.schedule.handle_page(&poll, result.ok()),
            Event::Attempted(callback, result) => self.handle_attempt(*callback, result, now),
            Event::Acknowledged(batch, result) => {
                self.is_acknowledging = false;
                if result.is_ok() {
                    self.schedule.handle_acknowledged(&batch);
                    self.delivered.drain(..batch.len());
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
        self.attempt_count -= 1;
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
                self.schedule.handle_failure(callback, now);
            }
        }
        self.waiting_gauge.set(self.schedule.count_waiting() as f64);
    }
}

async fn deliver_callback(
    agent: &Agent,
    webhook: &Webhook,
    record: &JobRecord,
) -> anyhow::Result<()> {
    let document = agent.build_document(record)?;
    // An earlier attempt may have delivered the whole body, which must not change.
    if document.unreadable {
        tracing::error!(job_id = %document.job_id, "dropping the callback of a job whose root secret is lost");
        return Ok(());
    }
    webhook.post_document(&document).await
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
