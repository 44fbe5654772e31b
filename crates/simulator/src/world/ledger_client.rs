//! A model of the transport's ledger client.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering},
    },
    time::Duration,
};

use bulwark_consensus::ReplicaIndex;
use bulwark_messages::batch_api::CheckSubmission;
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, GroupRequest, LedgerRequest, LedgerResponse,
};
use bulwark_simulation_runtime::{ProcessIndex, sleep_ms};
use bulwark_transport::{HolderSelector, RecordStore};
use bulwark_types::{REPLICA_COUNT, ids::NodeId, job::Job, wire};
use bytes::Bytes;
use futures::FutureExt;
use tokio::time::{Instant, timeout_at};

use crate::{world::World, world::network::LinkFault, world::workload::Submission};

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL_MS: u64 = 20;

#[derive(Clone)]
pub struct LedgerClient {
    pub world: Arc<World>,
    pub node: NodeId,
    pub process: ProcessIndex,
    pub holders: Arc<HolderSelector>,
    pub records: RecordStore,
}

impl LedgerClient {
    /// Returns the newest leader that a replica can name to this client.
    fn find_leader(&self) -> Option<ReplicaIndex> {
        let world = &self.world;
        let is_reachable = |&replica: &u8| {
            !world.scheduler.is_paused(replica)
                && !matches!(
                    world.get_link_fault(replica, self.process),
                    Some((LinkFault::Drop | LinkFault::Hold, _))
                )
        };
        let get_hint = |replica| {
            let status = world.get_replica_status(replica)?;
            Some((
                (world.get_replica_epoch(replica), status.term),
                status.leader?,
            ))
        };
        let hints = (0..REPLICA_COUNT as u8)
            .filter(is_reachable)
            .filter_map(get_hint);
        hints.max().map(|(_, leader)| leader)
    }

    /// Returns the mask of the replicas that have not learned of the newest leader.
    fn get_outdated_mask(&self) -> u8 {
        let get_term = |replica| {
            let status = self.world.get_replica_status(replica)?;
            status
                .leader
                .and(Some((self.world.get_replica_epoch(replica), status.term)))
        };
        let replicas = 0..REPLICA_COUNT as u8;
        let newest_term = replicas.clone().filter_map(get_term).max();
        (replicas.filter(|&replica| get_term(replica) < newest_term))
            .map(|replica| 1 << replica)
            .sum()
    }

    /// Sends `request` to `replica` once.
    pub async fn call_replica(
        &self,
        replica: ReplicaIndex,
        request: &LedgerRequest,
    ) -> Option<LedgerResponse> {
        let node = self.node;
        let request = wire::encode(request);
        if let (Some(corrupted), Some(ledger)) = (
            self.world.corrupt_message(&request),
            self.world.get_ledger(replica),
        ) {
            self.world.scheduler.spawn_task(Some(replica), async move {
                drop(ledger.handle_request(node, corrupted).await)
            });
        }
        let handle = move |ledger: Arc<bulwark_ledger::Ledger>, request: Bytes| {
            let request = wire::decode(&request).expect("a request decodes");
            async move { wire::encode(&ledger.handle_request(node, request).await) }.boxed()
        };
        let response = self
            .world
            .call_replica(self.process, replica, request, handle)
            .await?;
        Some(wire::decode(&response).expect("a response decodes"))
    }

    /// Gives the newer of their records to this client and to `replica`.
    pub async fn exchange_records(&self, replica: ReplicaIndex) {
        let call = |request| async move { self.call_replica(replica, &request).await };
        let exchange = self.records.exchange_records(call);
        timeout_at(Instant::now() + EXCHANGE_TIMEOUT, exchange)
            .await
            .ok();
    }

    /// Repeats `request` until the leader or a holder answers, or `timeout_ms` elapses. Also returns whether any
    /// attempt had an unknown outcome.
    pub async fn request(
        &self,
        request: LedgerRequest,
        timeout_ms: u64,
    ) -> (Option<LedgerResponse>, bool) {
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        let LedgerRequest::Group(GroupRequest::FetchInputs(inputs)) = &request else {
            return self.repeat_request(|| request.clone(), deadline).await;
        };
        let fetch_copy = |replica| self.call_replica(replica, &request).boxed();
        let fetch =
            (self.holders).fetch_inputs(self.get_outdated_mask(), inputs.holder_mask, &fetch_copy);
        (timeout_at(deadline, fetch).await.ok().flatten(), false)
    }

    async fn repeat_request(
        &self,
        build_request: impl Fn() -> LedgerRequest,
        deadline: Instant,
    ) -> (Option<LedgerResponse>, bool) {
        let mut unknown_count = 0;
        let attempts = async {
            loop {
                if let Some(leader) = self.find_leader() {
                    unknown_count += 1;
                    let request = build_request();
                    let response = tokio::select! {
                        biased;
                        response = self.call_replica(leader, &request) => response,
                        () = self.wait_for_other_leader(leader) => None,
                    };
                    match response {
                        None | Some(LedgerResponse::OutcomeUnknown) => {}
                        Some(LedgerResponse::NotLeader(_)) => unknown_count -= 1,
                        Some(LedgerResponse::RecordMismatch) => {
                            unknown_count -= 1;
                            self.exchange_records(leader).await;
                        }
                        Some(response) => {
                            unknown_count -= 1;
                            if matches!(response, LedgerResponse::Bank(BankResponse::Moved)) {
                                self.exchange_records(leader).await;
                            }
                            return response;
                        }
                    }
                }
                sleep_ms(RETRY_INTERVAL_MS).await;
            }
        };
        let response = timeout_at(deadline, attempts).await.ok();
        (response, unknown_count > 0)
    }

    /// Like [`Self::request`] for a submission.
    pub async fn send_submission(
        &self,
        submission: &Submission,
        route_revision: u64,
        timeout_ms: u64,
    ) -> (Option<LedgerResponse>, bool) {
        let check = match submission {
            Submission::Job(job) => return self.submit_job(job, route_revision, timeout_ms).await,
            Submission::Check(check) => Arc::new(CheckSubmission {
                route_revision,
                ..(**check).clone()
            }),
        };
        // The leader holds the request during the collection.
        let deadline =
            Instant::now() + Duration::from_millis(timeout_ms + u64::from(check.timeout_ms));
        let build_request = || {
            LedgerRequest::Bank(
                self.records.get_id(),
                BankRequest::SubmitCheck(check.clone()),
            )
        };
        self.repeat_request(build_request, deadline).await
    }

    /// Applies the production rule for the copies of the job's inputs.
    async fn submit_job(
        &self,
        job: &Arc<Job>,
        route_revision: u64,
        timeout_ms: u64,
    ) -> (Option<LedgerResponse>, bool) {
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        let manifest = Arc::new(job.build_manifest());
        (self.world.leases.lock().jobs).insert(manifest.compute_digest(), job.clone());
        let (stored_mask, had_unknown_outcome) = (AtomicU8::new(0), AtomicBool::new(false));
        let build_request = || {
            LedgerRequest::Bank(
                self.records.get_id(),
                BankRequest::Submit {
                    job: manifest.clone(),
                    route_revision,
                    stored_mask: stored_mask.load(Ordering::Relaxed),
                    statements: Default::default(),
                },
            )
        };
        let submit = || async {
            let (response, is_unknown) = self.repeat_request(build_request, deadline).await;
            had_unknown_outcome.fetch_or(is_unknown, Ordering::Relaxed);
            response.ok_or(())
        };
        let copy = LedgerRequest::StoreInputs(job.clone());
        let store_copy = |replica| self.call_replica(replica, &copy).boxed();
        let response = (self.holders)
            .submit_job(self.get_outdated_mask(), &store_copy, &stored_mask, submit)
            .await;
        (response.ok(), had_unknown_outcome.load(Ordering::Relaxed))
    }

    async fn wait_for_other_leader(&self, leader: ReplicaIndex) {
        while self.find_leader().is_none_or(|current| current == leader) {
            sleep_ms(2 * RETRY_INTERVAL_MS).await;
        }
    }
}
