//! Carries the requests of an agent or a worker that reaches a follower, but not the leader.
//!
//! Invariant: the leader serves such a request only if the follower has authenticated the client under the
//! leader's own topology. An outdated follower still accepts a key that has been revoked.

use std::time::Duration;

use bulwark_consensus::ReplicaIndex;
use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_types::{ids::NodeId, wire};
use bytes::Bytes;

use super::Ledger;
use crate::peer::{PeerRequest, PeerResponse, call_peer};

impl Ledger {
    /// Passes the encoded `request` of `client` to the replica `leader`, and returns its response.
    pub(super) async fn relay_request(
        &self,
        client: NodeId,
        leader: ReplicaIndex,
        request: Bytes,
        timeout_ms: u32,
    ) -> LedgerResponse {
        if !self.list_peers().any(|index| index == leader) {
            return LedgerResponse::Rejected(format!("leader {leader} is no other replica"));
        }
        let request = PeerRequest::ServeClient {
            client,
            revision: (self.get_view)().topology.revision,
            request,
        };
        let timeout = Duration::from_millis(timeout_ms.into());
        match call_peer(&*self.relay_network, leader, request, timeout).await {
            PeerResponse::LeaderResponse(response) => {
                wire::decode(&response).unwrap_or(LedgerResponse::OutcomeUnknown)
            }
            _ => LedgerResponse::OutcomeUnknown,
        }
    }

    /// Answers the encoded `request` that a follower with the topology of `revision` has from `client`.
    pub(super) async fn serve_relayed_request(
        &self,
        client: NodeId,
        revision: u64,
        request: &[u8],
    ) -> PeerResponse {
        let response = match wire::decode(request) {
            _ if revision != (self.get_view)().topology.revision => LedgerResponse::NotLeader(None),
            _ if !matches!(client, NodeId::Agent(_) | NodeId::Worker(_)) => {
                LedgerResponse::Rejected(format!("the requests of {client} are not relayed"))
            }
            Ok(LedgerRequest::Relay { .. }) => {
                LedgerResponse::Rejected("a request is relayed at most once".into())
            }
            Ok(request) => self.handle_request(client, request).await,
            Err(error) => LedgerResponse::Rejected(error.to_string()),
        };
        PeerResponse::LeaderResponse(wire::encode(&response))
    }
}
