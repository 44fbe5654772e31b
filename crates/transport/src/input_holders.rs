//! Chooses the replicas to which a client sends a job's sealed inputs, or from which it fetches them.
//!
//! The leader has no special role in either. `docs/ledger.md` describes the whole path.

use std::{
    pin::pin,
    sync::atomic::{AtomicU8, Ordering},
    time::Duration,
};

use bulwark_messages::ledger_api::{BankResponse, LedgerResponse};
use bulwark_types::{INPUT_COPY_COUNT, REPLICA_COUNT};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::tcp_state::MIN_RTO;

/// The wait before a call that has failed is repeated to the same replica.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Sends a request to one replica, once. `None` is a failure of the transport.
pub type ReplicaCall<'a> = &'a (dyn Fn(u8) -> BoxFuture<'a, Option<LedgerResponse>> + Sync);

#[derive(Clone, Copy, Default)]
struct CallCounts {
    pending_count: u32,
    /// The calls that have failed or were given up since the replica's last response.
    lost_count: u32,
}

/// One client's view of a shard's replicas. It prefers those with the fewest unanswered calls.
pub struct HolderSelector {
    offset: usize,
    counts: Mutex<[CallCounts; REPLICA_COUNT]>,
    /// How long the last successful fetch took.
    fetch_duration: Mutex<Duration>,
}

/// Calls replicas until enough have succeeded, and one more for each that refuses, fails or lags.
struct HedgedCalls<'a> {
    selector: &'a HolderSelector,
    call: ReplicaCall<'a>,
    /// The replicas to use last, by descending importance.
    avoided_masks: [u8; 2],
    calls: FuturesUnordered<BoxFuture<'a, (u8, Option<LedgerResponse>)>>,
    called_mask: u8,
    failed_mask: u8,
    succeeded_mask: u8,
    /// The replicas that have succeeded, or have a call that does not lag.
    counted_mask: u8,
    /// `None` until a successful call gives the measure.
    lag_timeout: Option<Duration>,
    last_called_at: Instant,
}

/// Returns when a call lags, given the `duration` of a successful one. One lost segment is no lag.
fn compute_lag_timeout(duration: Duration) -> Duration {
    duration * 2 + MIN_RTO
}

impl HolderSelector {
    /// Idle clients with different values of `offset` prefer different replicas.
    pub fn new(offset: usize) -> Self {
        Self {
            offset,
            counts: Mutex::default(),
            fetch_duration: Mutex::new(MIN_RTO),
        }
    }

    /// Records that `replica` has answered any request.
    pub fn record_response(&self, replica: u8) {
        self.counts.lock()[usize::from(replica)].lost_count = 0;
    }

    /// Stores a job's inputs on a majority with `store_copy`, and returns the leader's final response to
    /// `submit`, which runs meanwhile. `stored_mask` has the replicas that have confirmed their copies.
    ///
    /// `outdated_mask` has the replicas that have not named the newest leader, and so may be down.
    pub async fn submit_job<'a, E, F: Future<Output = Result<LedgerResponse, E>>>(
        &'a self,
        outdated_mask: u8,
        store_copy: ReplicaCall<'a>,
        stored_mask: &AtomicU8,
        submit: impl Fn() -> F,
    ) -> Result<LedgerResponse, E> {
        let started_at = Instant::now();
        let mut copies = HedgedCalls::new(self, store_copy, [0, outdated_mask]);
        let (mut submission, mut submitted_at) = (pin!(submit()), started_at);
        let mut confirmations = Vec::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = copies.wait_for_success(INPUT_COPY_COUNT) => {
                    (copies.lag_timeout).get_or_insert(compute_lag_timeout(started_at.elapsed()));
                    stored_mask.store(copies.succeeded_mask, Ordering::Relaxed);
                    confirmations.push((Instant::now(), copies.succeeded_mask));
                }
                response = &mut submission => {
                    let Ok(LedgerResponse::Bank(BankResponse::MissingCopies { holder_mask })) = response
                    else {
                        return response;
                    };
                    // The announcement of a later copy may still be in the queue of the leader's link. The
                    // holder of an earlier one does not reach the leader, or has lost its disk.
                    let midpoint = submitted_at + submitted_at.elapsed() / 2;
                    if let Some((_, mask)) = confirmations.iter().rfind(|(time, _)| *time <= midpoint) {
                        copies.counted_mask &= holder_mask | !mask;
                    }
                    submitted_at = Instant::now();
                    submission.set(submit());
                }
            }
        }
    }

    /// Returns the first response to `fetch_copy` that has the inputs, or `None` if no replica has them.
    pub async fn fetch_inputs<'a>(
        &'a self,
        outdated_mask: u8,
        holder_mask: u8,
        fetch_copy: ReplicaCall<'a>,
    ) -> Option<LedgerResponse> {
        let mut fetches = HedgedCalls::new(self, fetch_copy, [!holder_mask, outdated_mask]);
        fetches.lag_timeout = Some(compute_lag_timeout(*self.fetch_duration.lock()));
        let started_at = Instant::now();
        let response = fetches.wait_for_success(1).await?;
        *self.fetch_duration.lock() = started_at.elapsed();
        Some(response)
    }
}

impl<'a> HedgedCalls<'a> {
    fn new(selector: &'a HolderSelector, call: ReplicaCall<'a>, avoided_masks: [u8; 2]) -> Self {
        Self {
            selector,
            call,
            avoided_masks,
            calls: FuturesUnordered::new(),
            called_mask: 0,
            failed_mask: 0,
            succeeded_mask: 0,
            counted_mask: 0,
            lag_timeout: None,
            last_called_at: Instant::now(),
        }
    }

    fn select_replica(&self) -> Option<u8> {
        let counts = *self.selector.counts.lock();
        let get_rank = |&index: &usize| {
            let [first_mask, second_mask] = self.avoided_masks;
            (
                [self.failed_mask, first_mask, second_mask].map(|mask| mask >> index & 1),
                counts[index].pending_count + counts[index].lost_count,
            )
        };
        let indexes =
            (0..REPLICA_COUNT).map(|index| (index + self.selector.offset) % REPLICA_COUNT);
        let uncalled = indexes.filter(|index| self.called_mask >> index & 1 == 0);
        uncalled.min_by_key(get_rank).map(|index| index as u8)
    }

    fn start_call(&mut self, replica: u8) {
        let (selector, call, index) = (self.selector, self.call, usize::from(replica));
        let is_repeat = self.failed_mask >> replica & 1 == 1;
        selector.counts.lock()[index].pending_count += 1;
        let guard = scopeguard::guard((), move |()| {
            let counts = &mut selector.counts.lock()[index];
            counts.pending_count -= 1;
            counts.lost_count = counts.lost_count.saturating_add(1);
        });
        let response = async move {
            if is_repeat {
                sleep(RETRY_INTERVAL).await;
            }
            let response = call(replica).await;
            drop(guard);
            (replica, response)
        };
        self.calls.push(response.boxed());
        self.called_mask |= 1 << replica;
        self.counted_mask |= 1 << replica;
        self.last_called_at = Instant::now();
    }

    /// Returns the next successful response, or `None` if no call is left. It can be cancelled.
    async fn wait_for_success(&mut self, required_count: u32) -> Option<LedgerResponse> {
        loop {
            while self.counted_mask.count_ones() < required_count
                && let Some(replica) = self.select_replica()
            {
                self.start_call(replica);
            }
            let lag_timeout =
                (self.lag_timeout).filter(|_| self.counted_mask & !self.succeeded_mask != 0);
            let lag_timer = sleep_until(self.last_called_at + lag_timeout.unwrap_or_default());
            let (replica, response) = tokio::select! {
                biased;
                result = self.calls.next() => result?,
                () = lag_timer, if lag_timeout.is_some() => {
                    metrics::counter!("bulwark_transport_lagging_input_calls_total").increment(1);
                    self.counted_mask &= self.succeeded_mask;
                    continue;
                }
            };
            let mask = 1 << replica;
            self.counted_mask &= !mask;
            match response {
                Some(LedgerResponse::InputsStored | LedgerResponse::Group(_)) => {
                    self.selector.record_response(replica);
                    self.succeeded_mask |= mask;
                    self.counted_mask |= mask;
                    return response;
                }
                None | Some(LedgerResponse::OutcomeUnknown) => {
                    self.called_mask &= !mask;
                    self.failed_mask |= mask;
                }
                Some(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests;
