//! Carries the requests of an agent or a worker that reaches a follower, but not the leader.
//!
//! Invariant: the leader serves such a request only if the follower accepts no key from the client
//! that the leader's topology lacks. An outdated follower still accepts a key that has been revoked.
//! All relayed calls between two replicas share one link, which fewer than 256 clients cannot fill.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bulwark_consensus::ReplicaIndex;
use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_types::{
    ids::{Digest, NodeId},
    wire,
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Ledger;
use crate::peer::{PeerRequest, PeerResponse, call_peer};

/// The most calls of one client that a follower relays at a time: an eighth of those that a link allows.
const MAX_RELAYED_CALL_COUNT: usize = 2048;

/// A client's calls beyond these share half of the link.
const RESERVED_CALL_COUNT: usize = 32;

/// Counts each client's relayed calls.
pub(super) struct RelayedCalls {
    client_permits: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
    shared_permits: Arc<Semaphore>,
}

impl Default for RelayedCalls {
    fn default() -> Self {
        Self {
            client_permits: Mutex::default(),
            shared_permits: Semaphore::new(bulwark_transport::MAX_CALL_COUNT / 2).into(),
        }
    }
}

impl RelayedCalls {
    fn try_acquire_permit(
        &self,
        client: NodeId,
    ) -> Option<(OwnedSemaphorePermit, Option<OwnedSemaphorePermit>)> {
        let mut permits = self.client_permits.lock();
        let permits = (permits.entry(client))
            .or_insert_with(|| Semaphore::new(MAX_RELAYED_CALL_COUNT).into());
        let shared_permit = match MAX_RELAYED_CALL_COUNT - permits.available_permits() {
            ..RESERVED_CALL_COUNT => None,
            _ => Some(self.shared_permits.clone().try_acquire_owned().ok()?),
        };
        Some((permits.clone().try_acquire_owned().ok()?, shared_permit))
    }
}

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
        // The leader's links carry its calls to the agents that it cannot reach.
        let permit = (self.relayed_calls.try_acquire_permit(client))
            .filter(|_| self.require_leadership().is_err());
        let Some(_permit) = permit else {
            return LedgerResponse::NotLeader(None);
        };
        let request = PeerRequest::ServeClient {
            client,
            key_digests: self.list_client_keys(client),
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

    fn list_client_keys(&self, client: NodeId) -> Vec<Digest> {
        Vec::from_iter((self.get_view)().topology.list_tls_key_digests(client))
    }

    /// Answers the encoded `request` that a follower has from `client`, under one of `key_digests`.
    pub(super) async fn serve_relayed_request(
        &self,
        client: NodeId,
        key_digests: &[Digest],
        request: &[u8],
    ) -> PeerResponse {
        let is_current = || {
            let own_digests = self.list_client_keys(client);
            !key_digests.is_empty()
                && key_digests
                    .iter()
                    .all(|digest| own_digests.contains(digest))
        };
        let response = match wire::decode(request) {
            _ if !matches!(client, NodeId::Agent(_) | NodeId::Worker(_)) => {
                LedgerResponse::Rejected(format!("the requests of {client} are not relayed"))
            }
            _ if !is_current() => LedgerResponse::NotLeader(None),
            Ok(LedgerRequest::Relay { .. }) => {
                LedgerResponse::Rejected("a request is relayed at most once".into())
            }
            // The client's key can be revoked during a long poll.
            Ok(request) => Some(self.handle_request(client, request).await)
                .filter(|_| is_current())
                .unwrap_or(LedgerResponse::OutcomeUnknown),
            Err(error) => LedgerResponse::Rejected(error.to_string()),
        };
        PeerResponse::LeaderResponse(wire::encode(&response))
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::ids::BankId;

    use super::*;

    #[test]
    fn many_clients_leave_room_on_the_link_for_another() {
        let calls = RelayedCalls::default();
        let acquire_permits = |bank| {
            let client = NodeId::Agent(BankId(bank).into());
            Vec::from_iter(std::iter::from_fn(|| calls.try_acquire_permit(client)))
        };
        let permits = Vec::from_iter((0..128).map(acquire_permits));
        assert_eq!(permits[0].len(), MAX_RELAYED_CALL_COUNT);
        assert_eq!(permits[127].len(), RESERVED_CALL_COUNT);
        assert!(permits.iter().map(Vec::len).sum::<usize>() < bulwark_transport::MAX_CALL_COUNT);
    }
}
