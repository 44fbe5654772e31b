//! Messages between the replicas of a shard. The first byte selects replication or a [`PeerRequest`].

use std::{ops::Range, sync::Arc, time::Duration};

use bulwark_consensus::{Network, NetworkError, ReplicaIndex};
use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::{
    format::{decode_versioned, encode_versioned},
    store::TerminalEntry,
};

/// Starts a replication message. A [`PeerRequest`] starts with its format version, which is not 0.
pub(crate) const REPLICATION_TAG: u8 = 0;
/// The most entries in one response: at most 2 MB.
pub(crate) const MAX_FETCH_COUNT: usize = 4096;
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Asks for the first retained entries of the range.
    FetchEntries(Range<u64>),
    /// Asks whether the replica is a caught-up voter.
    GetVoterStatus,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerResponse {
    Entries(Vec<Arc<TerminalEntry>>),
    VoterStatus(bool),
    Failed(String),
}

/// The replication messages' share of a network.
pub(crate) struct ReplicationNetwork(pub Arc<dyn Network>);

impl Network for ReplicationNetwork {
    fn call(
        &self,
        replica_index: ReplicaIndex,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let request = [&[REPLICATION_TAG], &request[..]].concat();
        self.0.call(replica_index, request.into(), timeout)
    }
}

/// Sends `request`, and converts any failure to [`PeerResponse::Failed`].
pub(crate) async fn call_peer(
    network: &dyn Network,
    replica_index: ReplicaIndex,
    request: PeerRequest,
    timeout: Duration,
) -> PeerResponse {
    let response = network.call(replica_index, encode_versioned(&request), timeout);
    (response.await.map_err(|error| error.to_string()))
        .and_then(|bytes| decode_versioned(&bytes).map_err(|error| error.to_string()))
        .unwrap_or_else(PeerResponse::Failed)
}

/// Returns at least one entry of `sequences`. The peer omits those whose retention has ended.
pub(crate) async fn fetch_entries(
    network: &dyn Network,
    replica_index: ReplicaIndex,
    sequences: Range<u64>,
) -> Result<Vec<Arc<TerminalEntry>>, String> {
    let request = PeerRequest::FetchEntries(sequences.clone());
    match call_peer(network, replica_index, request, FETCH_TIMEOUT).await {
        PeerResponse::Entries(entries) if !entries.is_empty() => Ok(entries),
        PeerResponse::Failed(reason) => Err(reason),
        _ => Err(format!(
            "replica {replica_index} has no entry in {sequences:?}"
        )),
    }
}
