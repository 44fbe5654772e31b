//! The requests of a shard's archives.
//!
//! Invariant: an archive only reads the log and the terminal jobs. None of its messages reaches replication.

use bulwark_consensus::ArchiveRefusal;
use bulwark_types::wire;
use bytes::Bytes;

use super::Ledger;
use crate::peer::{PEER_REQUEST_TAG, PeerRequest, PeerResponse};

impl Ledger {
    /// Answers a request of an authenticated archive of this shard.
    pub async fn handle_archive_request(&self, request: &[u8]) -> Bytes {
        let response = match request.strip_prefix(&[PEER_REQUEST_TAG]).map(wire::decode) {
            Some(Ok(request)) => self.answer_log_reader(request).await,
            _ => PeerResponse::Failed("the request is malformed".into()),
        };
        wire::encode(&response)
    }

    pub(super) async fn answer_log_reader(&self, request: PeerRequest) -> PeerResponse {
        match request {
            PeerRequest::FetchEntries(sequences) => self.serve_fetch(sequences).await,
            PeerRequest::GetIntactIdentity => PeerResponse::IntactIdentity(
                self.replica.is_intact().then_some(self.config.identity),
            ),
            PeerRequest::FetchArchivePage {
                request,
                last_entry: (index, time),
            } => match self.replica.read_archive_page(&request).await {
                // A rolled-back shard can give the position of a lost entry to another.
                Ok(Ok(_)) if self.shared.core.lock().state.has_skipped_entry(index, time) => {
                    PeerResponse::ArchivePage(Err(ArchiveRefusal::LostEntry))
                }
                Ok(result) => PeerResponse::ArchivePage(result),
                Err(error) => PeerResponse::Failed(error.to_string()),
            },
            _ => PeerResponse::Failed("an archive is not authorized for this request".into()),
        }
    }
}
