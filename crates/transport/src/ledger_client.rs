//! A client of one ledger shard that follows its leader.

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{
    BankRequest, CommittedEntry, GroupRequest, LeaderHint, LedgerRequest, LedgerResponse,
    SeenEntries,
};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    wire,
};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    CallError, Channel, Network, SendError,
    link::Call,
    relay::{encode_relay_request, select_relays},
};

/// The wait before a call that has failed is repeated to the same replica.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const WATCH_WAIT_MS: u32 = 10_000;
const WATCH_TIMEOUT: Duration = Duration::from_millis(WATCH_WAIT_MS as u64 + 2_000);
const WATCH_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The leader's response to a request.
#[derive(Debug)]
pub struct LedgerReply {
    /// Never `NotLeader`, `RecordMismatch` or `OutcomeUnknown`.
    pub response: LedgerResponse,
    /// Whether an earlier attempt may have taken effect, or may still do so.
    pub had_unknown_outcome: bool,
}

/// No leader answered a request.
#[derive(Debug, Clone, thiserror::Error)]
#[error("ledger shard {shard} did not answer: {reason}")]
pub struct LedgerError {
    /// The shard.
    pub shard: ShardId,
    /// Why the last attempt failed.
    pub reason: String,
    /// Whether any attempt may have taken effect, or may still do so.
    pub had_unknown_outcome: bool,
}

/// Sends requests to the leader of one shard. Cheap to clone.
///
/// A `WatchLeader` long poll at every replica reports a new leader at once, so a request never
/// waits out its timeout at a paused or isolated one. While the link to a running leader fails, the requests
/// of an agent or a worker go through a follower.
#[derive(Clone)]
pub struct LedgerClient {
    tracker: Arc<LeaderTracker>,
    watch_tasks: Arc<Mutex<JoinSet<()>>>,
}

struct LeaderTracker {
    network: Network,
    shard: ShardId,
    /// The last leader that each replica named. Keeping them apart lets the term decrease after
    /// the disks of a majority were rolled back.
    hints: Mutex<[Option<LeaderHint>; REPLICA_COUNT]>,
    leader: watch::Sender<Option<LeaderHint>>,
    /// For each replica, the follower through which it is called.
    relays: Mutex<[Option<u8>; REPLICA_COUNT]>,
    /// The newest entry that a response has named of each epoch, in order.
    seen_entries: watch::Sender<Vec<CommittedEntry>>,
    started_at: Instant,
    /// Changes when a replica stops answering.
    replica_failures: watch::Sender<()>,
}

impl LeaderTracker {
    fn get_replica_node(&self, replica: u8) -> NodeId {
        NodeId::Ledger(ReplicaId {
            shard: self.shard,
            replica,
        })
    }

    /// Returns whether this process's record has a later epoch of the shard than `epoch`.
    fn has_epoch_ended(&self, epoch: u32) -> bool {
        epoch < (self.network.get_records().get_record()).get_epoch(self.shard)
    }

    fn record_hint(&self, replica: u8, hint: LeaderHint) {
        if usize::from(hint.replica) >= REPLICA_COUNT {
            return;
        }
        let mut hints = self.hints.lock();
        hints[usize::from(replica)] = Some(hint);
        let newest = hints
            .iter()
            .flatten()
            .copied()
            .max_by_key(|hint| (hint.epoch, hint.term));
        self.leader
            .send_if_modified(|leader| std::mem::replace(leader, newest) != newest);
    }

    fn set_relay(&self, replica: u8, relay: Option<u8>) {
        let previous = std::mem::replace(&mut self.relays.lock()[usize::from(replica)], relay);
        if relay.is_some() && relay != previous {
            // The attempts in progress start again.
            self.leader.send_modify(|_| ());
        }
    }

    async fn maintain_relays(self: Arc<Self>) {
        let mut hints = self.leader.subscribe();
        while let Ok(Some(LeaderHint { replica, .. })) =
            hints.wait_for(Option::is_some).await.map(|hint| *hint)
        {
            let (shard, set_relay) = (self.shard, |relay| self.set_relay(replica, relay));
            let has_moved = hints.wait_for(|hint| hint.is_none_or(|hint| hint.replica != replica));
            tokio::select! {
                biased;
                () = has_moved.map(drop) => self.set_relay(replica, None),
                never = select_relays(&self.network, ReplicaId { shard, replica }, set_relay) => match never {},
            }
        }
    }

    fn get_newest_entry(&self) -> Option<CommittedEntry> {
        self.seen_entries.borrow().last().copied()
    }

    /// Waits until a replica fails while this client has a newer entry than `named_entry`. That replica can return
    /// without the entry, and one that has never had it can then lead at once.
    async fn wait_for_unnamed_entry(&self, named_entry: Option<CommittedEntry>) {
        let mut failures = self.replica_failures.subscribe();
        while failures.changed().await.is_ok() && self.get_newest_entry() == named_entry {}
    }

    async fn watch_replica(self: Arc<Self>, replica: u8) {
        let (node, mut known_term, mut has_failed) = (self.get_replica_node(replica), 0, false);
        loop {
            let seen_entry = self.get_newest_entry();
            let request = wire::encode(&LedgerRequest::WatchLeader {
                known_term,
                wait_ms: WATCH_WAIT_MS,
                seen_entry,
            });
            let not_before = sleep(WATCH_RETRY_INTERVAL);
            let result = tokio::select! {
                biased;
                result = self.network.call(node, Channel::Ledger, request, WATCH_TIMEOUT) => result,
                () = self.wait_for_unnamed_entry(seen_entry) => continue,
            };
            if !std::mem::replace(&mut has_failed, result.is_err()) && has_failed {
                self.replica_failures.send_replace(());
            }
            let previous_term = known_term;
            known_term = match result.map(|bytes| wire::decode(&bytes)) {
                Ok(Ok(LedgerResponse::Leader(Some(hint)))) => {
                    self.record_hint(replica, hint);
                    hint.term
                }
                _ => 0,
            };
            if known_term <= previous_term {
                not_before.await;
            }
        }
    }
}

/// Why one attempt did not end its request.
#[derive(Debug, thiserror::Error)]
enum AttemptError {
    #[error("no leader is known")]
    NoLeader,
    /// The call's response can still show that it had no effect.
    #[error("the leader changed during the request")]
    Superseded,
    #[error("the replica lost its leadership during the request")]
    LeadershipLost,
    #[error("its leader does not accept this process's cluster record")]
    RecordMismatch,
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Decode(#[from] wire::DecodeError),
}

/// Ends `calls`, and returns whether any has another result than a redirect, or none yet.
fn may_take_effect(mut calls: Vec<Call>) -> bool {
    calls.iter_mut().any(|call| {
        let response = call.cancel().map(|bytes| wire::decode(&bytes));
        !matches!(response, Ok(Ok(LedgerResponse::NotLeader(_))))
    })
}

impl LedgerClient {
    /// Starts to follow the leader of `shard`, on the current Tokio runtime.
    pub fn new(network: Network, shard: ShardId) -> Self {
        let tracker = Arc::new(LeaderTracker {
            network,
            shard,
            hints: Mutex::default(),
            relays: Mutex::default(),
            seen_entries: watch::Sender::default(),
            leader: watch::Sender::new(None),
            started_at: Instant::now(),
            replica_failures: watch::Sender::default(),
        });
        let mut tasks: JoinSet<()> = (0..REPLICA_COUNT as u8)
            .map(|replica| tracker.clone().watch_replica(replica))
            .collect();
        tasks.spawn(tracker.clone().maintain_relays());
        Self {
            tracker,
            watch_tasks: Arc::new(Mutex::new(tasks)),
        }
    }

    /// Stops following the leader, for all clones.
    pub fn stop_watching(&self) {
        self.watch_tasks.lock().abort_all();
    }

    /// Returns the newest leader that any replica has named.
    pub fn watch_leader(&self) -> watch::Receiver<Option<LeaderHint>> {
        self.tracker.leader.subscribe()
    }

    /// Takes the cluster record of the newest leader, or gives it a newer one.
    pub async fn exchange_records(&self) {
        let (shard, leader) = (self.tracker.shard, *self.tracker.leader.borrow());
        if let Some(LeaderHint { replica, .. }) = leader {
            let leader = ReplicaId { shard, replica };
            self.tracker.network.exchange_records(leader).await;
        }
    }

    /// Returns a receiver of the newest committed entry that this client has seen of each epoch, in order.
    pub fn watch_seen_entries(&self) -> watch::Receiver<Vec<CommittedEntry>> {
        self.tracker.seen_entries.subscribe()
    }

    /// Makes the shard check for `entry` before it answers any later request of a bank.
    pub fn record_seen_entry(&self, entry: CommittedEntry) {
        self.tracker.seen_entries.send_if_modified(|entries| {
            match entries.binary_search_by_key(&entry.position.epoch, |seen| seen.position.epoch) {
                Ok(index) if entries[index] >= entry => return false,
                Ok(index) => entries[index] = entry,
                Err(index) => entries.insert(index, entry),
            }
            true
        });
    }

    fn build_bank_request(&self, request: BankRequest) -> LedgerRequest {
        let seen = SeenEntries {
            newest_entries: self.tracker.seen_entries.borrow().clone(),
            uptime_ms: self.tracker.started_at.elapsed().as_millis() as u64,
        };
        LedgerRequest::Witnessed(seen, self.tracker.network.get_records().get_id(), request)
    }

    /// Like [`Self::request`]. The leader answers once it has logged this process's cluster record.
    pub async fn request_as_bank(
        &self,
        request: BankRequest,
        timeout: Duration,
    ) -> Result<LedgerReply, LedgerError> {
        let build_payload = || wire::encode(&self.build_bank_request(request.clone()));
        self.repeat_request(build_payload, Instant::now() + timeout)
            .await
    }

    /// Like [`Self::request`]. The leader first checks that it has the newest entry that this worker has seen.
    pub async fn request_as_worker(
        &self,
        request: GroupRequest,
        timeout: Duration,
    ) -> Result<LedgerReply, LedgerError> {
        let build_payload = || {
            let seen_entry = self.tracker.get_newest_entry();
            wire::encode(&LedgerRequest::WitnessedGroup(seen_entry, request.clone()))
        };
        self.repeat_request(build_payload, Instant::now() + timeout)
            .await
    }

    /// Repeats `request` until the leader answers it, or until `timeout` elapses.
    /// For a long poll, `timeout` must exceed its `wait_ms`.
    pub async fn request(
        &self,
        request: LedgerRequest,
        timeout: Duration,
    ) -> Result<LedgerReply, LedgerError> {
        let (deadline, payload) = (Instant::now() + timeout, wire::encode(&request));
        drop(request);
        self.repeat_request(|| payload.clone(), deadline).await
    }

    async fn repeat_request(
        &self,
        build_payload: impl Fn() -> Bytes,
        deadline: Instant,
    ) -> Result<LedgerReply, LedgerError> {
        let mut leader = self.watch_leader();
        let (mut had_unknown_outcome, mut superseded_calls) = (false, Vec::new());
        loop {
            let error = match self
                .attempt_request(
                    build_payload(),
                    &mut leader,
                    &mut superseded_calls,
                    deadline,
                )
                .await
            {
                Ok(response) => {
                    return Ok(LedgerReply {
                        response,
                        had_unknown_outcome: had_unknown_outcome
                            || may_take_effect(superseded_calls),
                    });
                }
                Err(error) => error,
            };
            had_unknown_outcome |= !matches!(
                error,
                AttemptError::NoLeader
                    | AttemptError::Superseded
                    | AttemptError::RecordMismatch
                    | AttemptError::Call(CallError::NotSent(_))
            );
            let is_permanent = matches!(
                error,
                AttemptError::Call(CallError::NotSent(
                    SendError::NotAllowed | SendError::TooLarge { .. }
                ))
            );
            if !is_permanent {
                let _ = timeout_at(
                    deadline.min(Instant::now() + RETRY_INTERVAL),
                    leader.changed(),
                )
                .await;
            }
            if is_permanent || Instant::now() >= deadline {
                return Err(LedgerError {
                    shard: self.tracker.shard,
                    reason: error.to_string(),
                    had_unknown_outcome: had_unknown_outcome || may_take_effect(superseded_calls),
                });
            }
        }
    }

    async fn attempt_request(
        &self,
        payload: Bytes,
        leader: &mut watch::Receiver<Option<LeaderHint>>,
        superseded_calls: &mut Vec<Call>,
        deadline: Instant,
    ) -> Result<LedgerResponse, AttemptError> {
        let LeaderHint { epoch, replica, .. } =
            (leader.borrow_and_update()).ok_or(AttemptError::NoLeader)?;
        if self.tracker.has_epoch_ended(epoch) {
            return Err(AttemptError::NoLeader);
        }
        let relay = self.tracker.relays.lock()[usize::from(replica)];
        let node = self.tracker.get_replica_node(relay.unwrap_or(replica));
        let payload = match relay {
            Some(_) => encode_relay_request(replica, payload, deadline - Instant::now()),
            None => payload,
        };
        let mut call = self
            .tracker
            .network
            .start_call(node, Channel::Ledger, payload)
            .map_err(CallError::from)?;
        let bytes = tokio::select! {
            biased;
            result = call.wait_until(deadline) => result,
            _ = leader.changed() => {
                leader.mark_changed();
                if call.is_in_flight() {
                    superseded_calls.push(call);
                    return Err(AttemptError::Superseded);
                }
                call.cancel()
            }
        }?;
        if self.tracker.has_epoch_ended(epoch) {
            return Err(AttemptError::LeadershipLost);
        }
        match wire::decode(&bytes)? {
            LedgerResponse::NotLeader(hint) => {
                if let Some(hint) = hint {
                    self.tracker.record_hint(replica, hint);
                }
                Err(AttemptError::NoLeader)
            }
            LedgerResponse::RecordMismatch => {
                drop(timeout_at(deadline, self.exchange_records()).await);
                Err(AttemptError::RecordMismatch)
            }
            LedgerResponse::Witnessed(entry, response) => {
                self.record_seen_entry(entry);
                Ok(LedgerResponse::Bank(response))
            }
            LedgerResponse::WitnessedGroup(entry, response) => {
                self.record_seen_entry(entry);
                Ok(LedgerResponse::Group(response))
            }
            LedgerResponse::OutcomeUnknown => Err(AttemptError::LeadershipLost),
            response => Ok(response),
        }
    }
}
