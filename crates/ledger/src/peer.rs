//! Messages between the replicas of a shard. The first byte selects replication or a [`PeerRequest`].

use std::{ops::Range, sync::Arc, time::Duration};

use bulwark_consensus::{
    ArchivePage, ArchiveRefusal, ArchiveRequest, Identity, Network, ReplicaIndex,
};
use bulwark_types::{
    ids::{AgentId, NodeId},
    time::Timestamp,
    wire,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::store::TerminalEntry;

/// Starts a [`PeerRequest`]. A replication message never starts with it.
pub(crate) const PEER_REQUEST_TAG: u8 = 0;
/// The most entries in one response: at most 2 MB.
pub(crate) const MAX_FETCH_COUNT: usize = 4096;
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Asks for the first stored entries of the range.
    FetchEntries(Range<u64>),
    /// Asks whether the replica is a caught-up voter.
    GetVoterStatus,
    /// Asks for the newest version that the replica's build supports.
    GetVersion,
    /// Asks what the replica's operator has installed. Answered with `Installation`.
    GetInstallation,
    /// Asks how well the replica could serve clients. Answered with `ServiceHealth`.
    GetServiceHealth,
    /// Asks a follower to pass an encoded `CollectionRequest` on. Answered with `AgentResponse`.
    CallAgent {
        agent: AgentId,
        request: Bytes,
        timeout_ms: u32,
    },
    /// Asks of which log the replica has an intact copy. Answered with `IntactIdentity`.
    GetIntactIdentity,
    /// Asks the leader for what an archive lacks. Answered with `ArchivePage`.
    FetchArchivePage {
        request: ArchiveRequest,
        /// The index and the time of the archive's state.
        last_entry: (u64, Timestamp),
    },
    /// Passes an encoded `LedgerRequest` on. Answered with `LeaderResponse`.
    ServeClient {
        client: NodeId,
        /// The TLS keys that the caller accepts from `client`.
        key_digests: Vec<bulwark_types::ids::Digest>,
        request: Bytes,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerResponse {
    /// Each entry is in its stored form.
    Entries(Vec<Bytes>),
    VoterStatus(bool),
    Version(u8),
    Failed(String),
    Installation(Installation),
    ServiceHealth(ServiceHealth),
    AgentResponse(Bytes),
    IntactIdentity(Option<Identity>),
    ArchivePage(Result<ArchivePage, ArchiveRefusal>),
    /// An encoded `LedgerResponse`.
    LeaderResponse(Bytes),
}

/// What a replica needs besides its log to serve as the leader.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ServiceHealth {
    /// The agents that have a connection to it. Every client polls every replica.
    pub agent_count: u32,
    /// The same for workers.
    pub worker_count: u32,
    /// A read of its terminal store does not end.
    pub is_store_stalled: bool,
}

/// The state of one replica's files.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Installation {
    /// The revision of its topology.
    pub revision: u64,
    /// Whether it has the version in force of each of its policies.
    pub has_policies: bool,
    /// How many of the policies in force it has any version of.
    pub policy_count: u32,
}

/// Sends `request`, and converts any failure to [`PeerResponse::Failed`].
pub(crate) async fn call_peer(
    network: &dyn Network,
    replica_index: ReplicaIndex,
    request: PeerRequest,
    timeout: Duration,
) -> PeerResponse {
    let request = [&[PEER_REQUEST_TAG], &wire::encode(&request)[..]].concat();
    let response = network.call(replica_index, request.into(), timeout);
    (response.await.map_err(|error| error.to_string()))
        .and_then(|bytes| wire::decode(&bytes).map_err(|error| error.to_string()))
        .unwrap_or_else(PeerResponse::Failed)
}

/// Returns at least one entry of `sequences`. The peer omits the pruned ones that it has deleted.
pub(crate) async fn fetch_entries(
    network: &dyn Network,
    replica_index: ReplicaIndex,
    sequences: Range<u64>,
) -> Result<Vec<Arc<TerminalEntry>>, String> {
    let request = PeerRequest::FetchEntries(sequences.clone());
    match call_peer(network, replica_index, request, FETCH_TIMEOUT).await {
        PeerResponse::Entries(entries) if !entries.is_empty() => (entries.iter())
            .map(|bytes| TerminalEntry::decode(bytes).map(Arc::new))
            .collect::<Result<_, _>>()
            .map_err(|error| error.to_string()),
        PeerResponse::Failed(reason) => Err(reason),
        _ => Err(format!(
            "replica {replica_index} has no entry in {sequences:?}"
        )),
    }
}

#[cfg(test)]
mod tests {
    use bulwark_simulation_runtime::check_golden_messages;

    use super::*;

    #[test]
    fn wire_encodings_are_unchanged() {
        check_golden_messages::<PeerRequest>("replica-request");
        check_golden_messages::<PeerResponse>("replica-response");
    }
}
