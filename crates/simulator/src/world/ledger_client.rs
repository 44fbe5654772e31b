//! A model of the transport's ledger client.

use std::{sync::Arc, time::Duration};

use bulwark_consensus::ReplicaIndex;
use bulwark_ledger::ExportSource;
use bulwark_messages::batch_api::CheckSubmission;
use bulwark_messages::ledger_api::{BankRequest, BankResponse, LedgerRequest, LedgerResponse};
use bulwark_simulation_runtime::{ProcessIndex, sleep_ms};
use bulwark_transport::RecordStore;
use bulwark_types::{REPLICA_COUNT, ids::NodeId, wire};
use bytes::Bytes;
use futures::FutureExt;
use tokio::time::{Instant, timeout_at};

use crate::{world::World, world::network::LinkFault};

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL_MS: u64 = 20;

#[derive(Clone)]
pub struct LedgerClient {
    pub world: Arc<World>,
    pub node: NodeId,
    pub process: ProcessIndex,
    pub records: RecordStore,
}

impl ExportSource for LedgerClient {
    async fn send_request(
        &self,
        request: LedgerRequest,
        timeout: Duration,
    ) -> Result<LedgerResponse, String> {
        let (response, _) = self.request(request, timeout.as_millis() as u64).await;
        response.ok_or_else(|| "no leader has answered".into())
    }

    async fn exchange_records(&self) {
        if let Some(leader) = self.find_leader() {
            LedgerClient::exchange_records(self, leader).await;
        }
    }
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

    /// Sends `request` to `replica` once.
    pub async fn call_replica(
        &self,
        replica: ReplicaIndex,
        request: &LedgerRequest,
    ) -> Option<LedgerResponse> {
        let (node, witnesses) = (self.node, &self.world.witnesses);
        let is_witness = witnesses.lock().is_enabled;
        let request = match is_witness {
            true => {
                wire::encode(&(witnesses.lock()).build_request(node, self.process, request.clone()))
            }
            false => wire::encode(request),
        };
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
        let response = wire::decode(&response).expect("a response decodes");
        Some(match is_witness {
            true => witnesses.lock().observe_response(node, response),
            false => response,
        })
    }

    /// Gives the newer of their records to this client and to `replica`.
    pub async fn exchange_records(&self, replica: ReplicaIndex) {
        let call = |request| async move { self.call_replica(replica, &request).await };
        let exchange = self.records.exchange_records(call);
        timeout_at(Instant::now() + EXCHANGE_TIMEOUT, exchange)
            .await
            .ok();
    }

    /// Repeats `request` until the leader answers, or `timeout_ms` elapses. Also returns whether any
    /// attempt had an unknown outcome.
    pub async fn request(
        &self,
        request: LedgerRequest,
        timeout_ms: u64,
    ) -> (Option<LedgerResponse>, bool) {
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        self.repeat_request(|| request.clone(), deadline).await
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
    pub async fn submit_check(
        &self,
        submission: &CheckSubmission,
        route_revision: u64,
        timeout_ms: u64,
    ) -> (Option<LedgerResponse>, bool) {
        let check = Arc::new(CheckSubmission {
            route_revision,
            ..submission.clone()
        });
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

    async fn wait_for_other_leader(&self, leader: ReplicaIndex) {
        while self.find_leader().is_none_or(|current| current == leader) {
            sleep_ms(2 * RETRY_INTERVAL_MS).await;
        }
    }
}
