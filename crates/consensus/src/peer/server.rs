//! Handles the requests of peers, and withholds them from Raft while recovery forbids them.

use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, poll};
use openraft::LogIdOptionExt;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::fencing::{build_trailer, check_collector, record_trailer};
use super::message::{
    AppendReply, Refusal, Report, Request, Trailer, VoteReply, decode_message, encode_message,
};
use super::pre_vote::answer_pre_vote;
use super::probe::{build_report, spawn_probe};
use super::sequencer::Sequencer;
use super::snapshot_receiver::SnapshotReceiver;
use super::transfer_test::run_transfer_test;
use super::validation::merge_commits;
use crate::ReplicaIndex;
use crate::applier::{Machine, Raft};
use crate::shared::Shared;
use crate::types::Types;

pub(crate) struct Server {
    shared: Arc<Shared>,
    /// Set when recovery has raised the vote. Until then the replica answers only probes.
    pub raft: OnceLock<Raft>,
    sequencer: Sequencer,
    snapshots: Arc<SnapshotReceiver>,
}

impl Server {
    pub fn new(shared: Arc<Shared>, machine: Weak<Mutex<Machine>>) -> Self {
        let snapshots = SnapshotReceiver {
            shared: shared.clone(),
            machine,
            incoming: Default::default(),
        };
        Self {
            shared,
            raft: OnceLock::new(),
            sequencer: Sequencer::default(),
            snapshots: Arc::new(snapshots),
        }
    }

    /// Polls the handler once, which passes entries to Raft in the order of the calls.
    pub fn handle_request(
        self: Arc<Self>,
        from_index: ReplicaIndex,
        request: Bytes,
    ) -> BoxFuture<'static, Bytes> {
        let mut response = async move { self.dispatch_request(from_index, request).await }.boxed();
        match tokio::task::unconstrained(&mut response).now_or_never() {
            Some(response) => ready(response).boxed(),
            None => response,
        }
    }

    async fn dispatch_request(&self, from_index: ReplicaIndex, request: Bytes) -> Bytes {
        let (request, mut trailer) = match self.decode_request(from_index, request) {
            Ok(decoded) => decoded,
            Err(refusal) => return self.encode_response::<()>(Err(refusal)),
        };
        let lineage = trailer.lineage.take().unwrap_or_default();
        // Repeated after the handler, since a replacement may have polled this replica meanwhile.
        let check_sender = || check_collector(&self.shared, from_index, &trailer);
        match request {
            Request::Probe {
                boot_id,
                is_recovered,
                is_relayed,
            } => {
                let has_stored_prober =
                    self.wait_for_stored_incarnation(from_index, &trailer).await;
                let mut report = self.handle_probe(from_index, boot_id, is_recovered, is_relayed);
                report.has_stored_prober = has_stored_prober;
                self.encode_response(Ok(report))
            }
            Request::Append(request) => {
                let received_at = Instant::now();
                let queueing_delay = Duration::from_millis(trailer.queueing_delay_ms.into());
                let reply = self.handle_append(request, queueing_delay).await;
                let reply = reply.map(|reply| (reply, received_at.elapsed()));
                self.encode_response(check_sender().and(self.record_divergence(reply)))
            }
            Request::Vote {
                request,
                is_pre_vote,
            } => {
                let reply = self.handle_vote(request, is_pre_vote).await;
                self.encode_response(check_sender().and(reply))
            }
            Request::Snapshot(chunk) => {
                let reply = (self.get_raft())
                    .and_then(|raft| self.snapshots.handle_chunk(raft, chunk, lineage));
                self.encode_response(check_sender().and(self.record_divergence(reply)))
            }
            Request::TransferLeader(request) => {
                self.encode_response(self.handle_transfer(request).await)
            }
            Request::TestTransfer(test) => {
                self.encode_response(Ok(run_transfer_test(&self.shared, test).await))
            }
            Request::Padding(_) => self.encode_response(Ok(())),
        }
    }

    /// Returns whether the sender's incarnation is on the disk. The wait saves it a round, and ends well before its timeout.
    async fn wait_for_stored_incarnation(
        &self,
        from_index: ReplicaIndex,
        trailer: &Trailer,
    ) -> bool {
        let index = usize::from(from_index);
        let is_stored = |stored: &Vec<u64>| stored.get(index) >= trailer.incarnations.get(index);
        let mut stored = self.shared.stored_incarnations.subscribe();
        let limit = self.shared.config.get_heartbeat_interval();
        timeout(limit, stored.wait_for(is_stored)).await.is_ok()
    }

    fn record_divergence<T>(&self, reply: Result<T, Refusal>) -> Result<T, Refusal> {
        if let Err(Refusal::Diverged) = reply {
            (self.shared).update_leadership(|leadership| leadership.is_diverged = true);
        }
        reply
    }

    fn decode_request(
        &self,
        from_index: ReplicaIndex,
        request: Bytes,
    ) -> Result<(Request, Trailer), Refusal> {
        if self.shared.leadership.lock().is_stopped {
            return Err(Refusal::Stopped);
        }
        if !self
            .shared
            .config
            .list_peers()
            .any(|index| index == from_index)
        {
            return Err(Refusal::Malformed);
        }
        let (request, trailer) = decode_message::<Request>(&self.shared.config, &request)?;
        if !request.is_valid(&self.shared.config, from_index) {
            return Err(Refusal::Malformed);
        }
        record_trailer(&self.shared, from_index, &trailer)?;
        let is_probe = matches!(request, Request::Probe { .. });
        if is_probe {
            // Also a refused one, or two superseded replicas would wait for each other.
            self.shared.incarnations.lock().record_probe(from_index);
        }
        // The probes of a superseded process would keep changing this replica's epoch.
        if (self.shared.incarnations.lock()).is_outdated(&trailer.incarnations, from_index) {
            return Err(Refusal::Recovering);
        }
        if !is_probe {
            check_collector(&self.shared, from_index, &trailer)?;
        }
        Ok((request, trailer))
    }

    fn encode_response<T: Serialize>(&self, response: Result<T, Refusal>) -> Bytes {
        encode_message(&self.shared.config, &response, &build_trailer(&self.shared))
    }

    fn get_raft(&self) -> Result<&Raft, Refusal> {
        self.raft.get().ok_or(Refusal::Recovering)
    }

    /// The epoch changes before the report is built, so a vote under the old epoch is in it.
    fn handle_probe(
        &self,
        from_index: ReplicaIndex,
        boot_id: u64,
        is_recovered: bool,
        is_relayed: bool,
    ) -> Report {
        (self.shared.epochs.lock()).record_probe(from_index, boot_id, is_recovered);
        for index in self.shared.config.list_peers().filter(|_| is_relayed) {
            spawn_probe(&self.shared, index, Some(Instant::now()), false);
        }
        let mut report = build_report(&self.shared);
        report.is_intact &= !self.shared.leadership.lock().is_diverged;
        report
    }

    async fn handle_append(
        &self,
        mut request: AppendEntriesRequest<Types>,
        queueing_delay: Duration,
    ) -> Result<AppendReply, Refusal> {
        let (raft, config) = (self.get_raft()?, &self.shared.config);
        (self
            .sequencer
            .wait_for_turn(&request, self.shared.get_request_timeout()))
        .await;
        if !merge_commits(&request, &mut self.shared.log.lock()) {
            return Err(Refusal::Diverged);
        }
        (self.shared.contacts.lock()).record_request(config, request.vote, queueing_delay);
        // The leader has given up on the earlier requests, which still hold their entries here.
        if !request.entries.is_empty() && self.shared.is_disk_stalled(config.get_disk_timeout()) {
            return Err(Refusal::DiskStalled);
        }
        // A full log can be compacted only once the leader has committed in its own term.
        let can_compact =
            request.leader_commit.map(|log_id| log_id.leader_id) == Some(request.vote.leader_id);
        let last_index = self.shared.log.lock().get_last_log_id().index();
        let grows_log = request.entries.last().map(|entry| entry.log_id.index) > last_index;
        if grows_log && can_compact && self.shared.is_log_full() {
            return Err(Refusal::LogFull);
        }
        // Raft remembers a commit beyond its log, and would apply a wrong one up to its index.
        request.leader_commit = request.leader_commit.min(request.last_log_id());
        let ballot = request.vote.leader_id;
        let end_index = (request.entries.last()).map(|entry| entry.log_id.index + 1);
        // The first poll queues the request, so its successor cannot overtake it.
        let mut response = pin!(raft.append_entries(request));
        let first_poll = poll!(&mut response);
        if let Some(end_index) = end_index {
            self.sequencer.record_submission((ballot, end_index));
        }
        let result = match first_poll {
            Poll::Ready(result) => result,
            Poll::Pending => response.await,
        };
        let result = result.map_err(|_| Refusal::Stopped)?;
        match result {
            Ok(log_id) => {
                let mut log = self.shared.log.lock();
                log.acknowledged = log.acknowledged.max(log_id.map(|log_id| (ballot, log_id)));
                drop(log);
                // This log has an entry of the leader, and so all entries before it.
                let has_matched = log_id.is_some_and(|log_id| log_id.leader_id == ballot);
                if has_matched && self.shared.leadership.lock().is_diverged {
                    (self.shared).update_leadership(|leadership| leadership.is_diverged = false);
                }
            }
            Err(_) => self.sequencer.record_conflict(),
        }
        Ok(result.into())
    }

    async fn handle_vote(
        &self,
        mut request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteReply, Refusal> {
        let raft = self.get_raft()?;
        let candidate = request.vote.leader_id.node_id;
        if request.last_log_id < self.shared.recovery.lock().log_floor {
            return Err(Refusal::Recovering);
        }
        let response = if is_pre_vote {
            answer_pre_vote(&self.shared, raft, request).await?
        } else {
            // The candidate has a majority of pre-votes or its leader's transfer, and will depose
            // that leader in any case. So Raft's lease, on which no read relies, must not refuse it.
            request.leadership_transfer_from = self.shared.log.lock().vote;
            raft.vote(request).await.map_err(|_| Refusal::Stopped)?
        };
        tracing::debug!(candidate, is_pre_vote, %response, "answered a vote request");
        Ok(VoteReply {
            response,
            epoch: self.shared.epochs.lock().own,
        })
    }

    async fn handle_transfer(&self, request: TransferLeaderRequest<Types>) -> Result<(), Refusal> {
        if !self.shared.leadership.lock().is_recovered {
            return Err(Refusal::Recovering);
        }
        self.get_raft()?
            .handle_transfer_leader(request)
            .await
            .map(drop)
            .map_err(|_| Refusal::Stopped)
    }
}
