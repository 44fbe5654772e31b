//! A replica's calls to agents: its own, and those for a leader or a member that cannot reach the agent.

use std::{sync::atomic::Ordering, time::Duration};

use bulwark_sequencer::Route;
use bulwark_types::ids::AgentId;
use bytes::Bytes;
use futures::FutureExt;

use super::{Ledger, MAX_WAIT_MS};
use crate::peer::{PeerRequest, PeerResponse, call_peer};

impl Ledger {
    /// Returns the future of the response to the parts of `request`, which is `None` after any failure.
    pub(super) fn call_agent(
        &self,
        agent: AgentId,
        route: Route,
        request: [Bytes; 2],
        timeout: Duration,
    ) -> impl Future<Output = Option<Bytes>> + Send + use<'_> {
        let Route::Relayed(number) = route else {
            return self
                .batch_network
                .call_agent(agent, request, timeout)
                .map(Result::ok)
                .left_future();
        };
        let call = async move {
            // The mask is 0 until a new leader has asked its peers.
            let voter_mask = self.voter_mask.load(Ordering::Relaxed);
            let followers = Vec::from_iter(
                self.list_peers()
                    .filter(|index| voter_mask == 0 || voter_mask >> index & 1 == 1),
            );
            let follower = followers[number.checked_rem(followers.len())?];
            let request = PeerRequest::CallAgent {
                agent,
                request: request.concat().into(),
                timeout_ms: timeout.as_millis() as u32,
            };
            match call_peer(&*self.relay_network, follower, request, timeout).await {
                PeerResponse::AgentResponse(response) => Some(response),
                _ => None,
            }
        };
        call.boxed().right_future()
    }

    pub(super) async fn relay_call(
        &self,
        agent: AgentId,
        request: Bytes,
        timeout_ms: u32,
    ) -> PeerResponse {
        let timeout = Duration::from_millis(timeout_ms.min(MAX_WAIT_MS).into());
        match self
            .batch_network
            .call_agent(agent, [Bytes::new(), request], timeout)
            .await
        {
            Ok(response) => PeerResponse::AgentResponse(response),
            Err(error) => PeerResponse::Failed(error.to_string()),
        }
    }
}
