//! Calls to an agent on behalf of a process that cannot reach it.

use std::time::Duration;

use bulwark_messages::{
    batch_api::{CollectionRequest, CollectionResponse},
    ledger_api::LEASE_DURATION_MS,
};
use bulwark_types::{
    batch::BatchInput,
    ids::{AgentId, Digest},
    wire,
};
use bytes::Bytes;

use super::Ledger;

const FETCH_TIMEOUT: Duration = Duration::from_millis(2 * LEASE_DURATION_MS);

impl Ledger {
    /// Returns the input with `digest`, if `agent` answers and still has it. Only its members can read it.
    pub(super) async fn fetch_input(&self, agent: AgentId, digest: Digest) -> Option<BatchInput> {
        let request = [
            Bytes::new(),
            wire::encode(&CollectionRequest::FetchInput(digest)),
        ];
        let response = self.batch_network.call_agent(agent, request, FETCH_TIMEOUT);
        match wire::decode(&response.await.ok()?).ok()? {
            CollectionResponse::Input(input) => {
                input.filter(|input| input.compute_digest() == digest)
            }
            _ => None,
        }
    }
}
