//! The client of one job: submission with retries, status reads, and the wait for the callback.

use std::{
    sync::{OnceLock, atomic::Ordering},
    time::Duration,
};

use bulwark_messages::{document::DocumentState, issued_key::IssuedKey};
use bulwark_types::{ids::JobId, time::Timestamp, topology::ClusterSettings};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::Load;
use crate::{
    history::{Exchange, Operation, Response, format_idempotency_key},
    trace::TraceEntry,
};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(160);
/// Reads are sent this long before and after the cut-off, and after the deadline.
const DEADLINE_MARGIN_MS: u64 = 2;

/// The members of a job document that steer the client. The checker parses all of it later.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct JobStatus {
    pub job_id: JobId,
    state: DocumentState,
    deadline: Timestamp,
}

/// One entry of the trace, and its requests so far.
pub(super) struct JobSlot {
    pub entry: TraceEntry,
    pub exchanges: Mutex<Vec<Exchange>>,
    /// It is never replaced.
    pub issued_key: OnceLock<String>,
    /// The first acknowledgement.
    pub status: OnceLock<JobStatus>,
}

/// Acts for one job.
#[derive(Clone, Copy)]
pub(super) struct JobClient<'a> {
    load: &'a Load,
    job_index: usize,
    pub slot: &'a JobSlot,
}

/// What the client learns from one request.
pub(super) struct Reply {
    status: Option<JobStatus>,
    is_retryable: bool,
}

/// Calls `send_request` until its reply is not retryable, or a retry would start after `end_time`.
pub(super) async fn retry_request<F: Future<Output = Reply>>(
    end_time: Instant,
    send_request: impl Fn() -> F,
) {
    let mut delay = FIRST_RETRY_DELAY;
    while send_request().await.is_retryable && Instant::now() + delay < end_time {
        sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(delay * 2);
    }
}

impl<'a> JobClient<'a> {
    pub fn new(load: &'a Load, job_index: usize) -> Self {
        Self {
            load,
            job_index,
            slot: &load.jobs[job_index],
        }
    }

    /// Returns whether the job is in the sample that gets status reads.
    pub fn is_sampled(self) -> bool {
        (self.job_index as u64 * u64::from(self.load.read_percent)) % 100
            < self.load.read_percent.into()
    }

    /// Submits the job, and returns once it is refused or its callback has arrived.
    pub async fn run_job(self) {
        let (load, entry) = (self.load, &self.slot.entry);
        load.counters.offered_count.fetch_add(1, Ordering::Relaxed);
        let due_time = load.clock.start + Duration::from_micros(entry.get_due_us());
        if load.uses_issued_keys {
            retry_request(due_time, || self.fetch_key()).await;
            if self.slot.issued_key.get().is_none() {
                return;
            }
        }
        join_all((0..=entry.repeat).map(|_| retry_request(due_time, || self.submit_check()))).await;
        let Some(&status) = self.slot.status.get() else {
            return;
        };
        load.counters.admitted_count.fetch_add(1, Ordering::Relaxed);
        load.audit_end
            .run_until_cancelled(self.follow_job(status))
            .await;
    }

    async fn follow_job(self, status: JobStatus) {
        let delivery = self.load.webhook.watch_delivery(status.job_id);
        // A wrong deadline must not delay the reads by more than the job's timeout.
        let timeout_ms = self.slot.entry.timeout_ms.into();
        let deadline = status
            .deadline
            .min(self.load.clock.get_timestamp().add_ms(timeout_ms));
        let wait_for_callback = async {
            delivery.cancelled().await;
            self.load
                .counters
                .delivered_count
                .fetch_add(1, Ordering::Relaxed);
            if self.is_sampled() {
                tokio::join!(self.read_job(0), self.submit_check());
            }
        };
        tokio::join!(
            wait_for_callback,
            self.read_at(deadline.add_ms(DEADLINE_MARGIN_MS), &delivery),
            async {
                if self.is_sampled() {
                    Box::pin(self.read_while_live(deadline, &delivery)).await;
                }
            },
        );
    }

    /// Long-polls and polls the job, and reads it on either side of its cut-off.
    async fn read_while_live(self, deadline: Timestamp, delivery: &CancellationToken) {
        let cutoff = deadline.subtract_ms(ClusterSettings::default().clock_skew_bound_ms);
        let poll_job = || async {
            let is_terminal = self
                .read_job(0)
                .await
                .status
                .is_some_and(|status| status.state.is_terminal());
            Reply {
                status: None,
                is_retryable: !is_terminal,
            }
        };
        tokio::join!(
            self.read_job(self.slot.entry.timeout_ms),
            retry_request(self.load.clock.convert_to_instant(cutoff), poll_job),
            self.read_at(cutoff.subtract_ms(DEADLINE_MARGIN_MS), delivery),
            self.read_at(cutoff.add_ms(DEADLINE_MARGIN_MS), delivery),
        );
    }

    /// Reads the job at `time`, unless its callback arrives earlier.
    async fn read_at(self, time: Timestamp, delivery: &CancellationToken) {
        let timer = sleep_until(self.load.clock.convert_to_instant(time));
        if delivery.run_until_cancelled(timer).await.is_some() {
            self.read_job(0).await;
        }
    }

    /// Asks for an idempotency key once.
    async fn fetch_key(self) -> Reply {
        let request = async {
            let response = self.load.client.issue_key(self.slot.entry.submitter).await;
            if let Some(Ok(IssuedKey { idempotency_key })) =
                (response.get_success_body()).map(|body| serde_json::from_slice(body))
            {
                self.slot.issued_key.get_or_init(|| idempotency_key);
            }
            response
        };
        (self.record_exchange(Operation::IssueKey, Box::pin(request))).await
    }

    /// Sends the submission once.
    pub async fn submit_check(self) -> Reply {
        let entry = &self.slot.entry;
        let key = (self.slot.issued_key.get().cloned())
            .unwrap_or_else(|| format_idempotency_key(self.load.clock.start_time, self.job_index));
        let body = serde_json::to_vec(&entry.build_request()).expect("a request has string keys");
        let request = self
            .load
            .client
            .submit_check(entry.submitter, &key, Bytes::from(body));
        let reply = self
            .record_exchange(Operation::Submit, Box::pin(request))
            .await;
        if let Some(status) = reply.status {
            self.slot.status.get_or_init(|| status);
        }
        reply
    }

    /// Reads the job once. It must have been acknowledged.
    pub async fn read_job(self, wait_ms: u32) -> Reply {
        let job_id = self
            .slot
            .status
            .get()
            .expect("the job was acknowledged")
            .job_id;
        let operation = if wait_ms > 0 {
            Operation::LongPoll
        } else {
            Operation::Read
        };
        let request = self
            .load
            .client
            .read_job(self.slot.entry.submitter, job_id, wait_ms);
        self.record_exchange(operation, Box::pin(request)).await
    }

    async fn record_exchange(
        self,
        operation: Operation,
        request: impl Future<Output = Response>,
    ) -> Reply {
        let sent_us = self.load.clock.get_time_us();
        let response = request.await;
        let received_us = self.load.clock.get_time_us();
        let reply = Reply {
            status: response
                .get_success_body()
                .and_then(|body| serde_json::from_slice(body).ok()),
            is_retryable: response.is_retryable(),
        };
        let mut exchanges = self.slot.exchanges.lock();
        exchanges.reserve_exact(1);
        exchanges.push(Exchange {
            operation,
            sent_us,
            received_us,
            response,
        });
        reply
    }
}
