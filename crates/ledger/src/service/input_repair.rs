//! Restores this replica's lost copies of the inputs of live jobs from its peers.

use std::{convert::Infallible, sync::atomic::Ordering, time::Duration};

use bulwark_consensus::ReplicaIndex;
use bulwark_types::ids::Digest;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{sync::watch, time::sleep};

use super::{Ledger, inputs::PEER_TIMEOUT};
use crate::{
    inputs::InputRecord,
    peer::{PeerRequest, PeerResponse, call_peer},
};

const REPAIR_INTERVAL: Duration = Duration::from_millis(250);
/// At most 2 MB of checks of 60 banks are in transit.
const MAX_CONCURRENT_FETCH_COUNT: usize = 32;

impl Ledger {
    /// Returns a receiver of whether this replica has fetched each copy that it lacked at its boot
    /// and that a reachable peer has. Its vote does not wait for that.
    pub fn watch_input_repair(&self) -> watch::Receiver<bool> {
        self.has_repaired_inputs.subscribe()
    }

    /// It continues after the boot, since a holder can return later, and a read can find damage.
    pub(super) async fn repair_inputs(&self) -> Infallible {
        loop {
            sleep(REPAIR_INTERVAL).await;
            if !self.shared.has_replayed_log.load(Ordering::Relaxed) {
                continue;
            }
            for peer in self.list_peers() {
                let digests = self.list_missing_inputs().await;
                if digests.is_empty() {
                    break;
                }
                let fetch_copy = |digest| self.fetch_copy(peer, digest);
                let fetches = (stream::iter(digests).map(Ok))
                    .try_for_each_concurrent(MAX_CONCURRENT_FETCH_COUNT, fetch_copy);
                if let Err(error) = fetches.await {
                    tracing::debug!(peer, error, "cannot fetch lost inputs");
                }
            }
            (self.has_repaired_inputs).send_if_modified(|value| !std::mem::replace(value, true));
        }
    }

    async fn list_missing_inputs(&self) -> Vec<Digest> {
        let own_index = self.config.replica_index;
        let digests = Vec::from_iter(self.shared.core.lock().state.list_held_inputs(own_index));
        let mut missing_digests = Vec::new();
        for digest in digests {
            if !self.inputs.has_record(digest).await {
                missing_digests.push(digest);
            }
        }
        missing_digests
    }

    /// Stores the copy of `peer`, if it has one. Fails if `peer` does not answer.
    async fn fetch_copy(&self, peer: ReplicaIndex, digest: Digest) -> Result<(), String> {
        let request = PeerRequest::FetchInputs(digest);
        match call_peer(&*self.input_network, peer, request, PEER_TIMEOUT).await {
            PeerResponse::Inputs(Some(job)) if job.build_manifest().compute_digest() == digest => {
                if let Ok(write) = self.inputs.write_record(InputRecord::new(&job, digest)) {
                    write.await;
                }
                Ok(())
            }
            PeerResponse::Failed(error) => Err(error),
            _ => Ok(()),
        }
    }
}
