//! Notices that a running process's epoch has ended.
//!
//! The consents to a recovery verify only while the topology lists the founders' keys. The replicas that have
//! entered the new epoch are evidence for as long as it lasts.
//!
//! Invariant: a process gives up its epoch only on the word of three replicas, under the keys that its operator has installed.

use std::{io, path::Path, sync::Arc, time::Duration};

use anyhow::anyhow;
use bulwark_consensus::{FileDisk, Identity, Network, StoredIdentity};
use bulwark_types::{
    REPLICA_COUNT,
    ids::ShardId,
    record::{FOUNDER_COUNT, SignedRecord},
    topology::Topology,
};
use futures::future::join_all;
use tokio::{sync::watch, time::sleep};

use crate::{
    ShardEpochs,
    peer::{PeerRequest, PeerResponse, call_peer},
};

/// Also the timeout of each poll.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// An empty replica enters a declared epoch unchecked. Only a verified restore, or a copy of one, makes it intact.
async fn is_held_by_majority(network: &dyn Network, identity: Identity) -> bool {
    let calls = (0..REPLICA_COUNT as u8).map(|index| {
        call_peer(
            network,
            index,
            PeerRequest::GetIntactIdentity,
            POLL_INTERVAL,
        )
    });
    let is_holder = |response: &PeerResponse| matches!(response, PeerResponse::IntactIdentity(Some(other)) if *other == identity);
    join_all(calls).await.into_iter().filter(is_holder).count() >= FOUNDER_COUNT
}

/// Waits until a recovery has ended the epoch of `identity`, and returns the error with which the process exits.
pub(crate) async fn wait_for_epoch_end(
    identity: Identity,
    network: &dyn Network,
    data_directory: &Path,
    mut records: watch::Receiver<SignedRecord>,
    mut topologies: watch::Receiver<Arc<Topology>>,
) -> anyhow::Error {
    let epoch = identity.epoch;
    loop {
        let epochs = ShardEpochs {
            shard: ShardId(identity.shard),
            record: &records.borrow_and_update().clone(),
            topology: &topologies.borrow_and_update().clone(),
        };
        if epochs.has_ended(epoch) {
            break;
        }
        let poll_replicas = async {
            while !is_held_by_majority(network, epochs.build_identity(epochs.get_epoch())).await {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = poll_replicas, if epoch < epochs.get_epoch() => match record_departure(identity, data_directory).await {
                Ok(()) => break,
                Err(error) => return error.into(),
            },
            Ok(()) = records.changed() => {}
            Ok(()) = topologies.changed() => {}
            else => std::future::pending().await,
        }
    }
    anyhow!("a recovery has ended epoch {epoch}; start the process again to join the next one")
}

/// Makes the next start in `data_directory` enter the declared epoch without its consents.
async fn record_departure(identity: Identity, data_directory: &Path) -> io::Result<()> {
    let stored = StoredIdentity {
        identity,
        has_left: true,
    };
    (stored.write_to(&FileDisk::open_unlocked(data_directory)?)).await
}
