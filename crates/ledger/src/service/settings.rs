//! Follows what the operators of a shard's replicas have installed.
//!
//! Invariant: a leader whose files a majority has replaced hands over to one of that majority.

use std::{convert::Infallible, time::Duration};

use bulwark_consensus::ReplicaIndex;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::sleep;

use super::Ledger;
use crate::peer::{Installation, PeerRequest, PeerResponse, call_peer};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader hands over after this many polls in a row, which outlast its own reload of the same files.
const HANDOVER_POLL_COUNT: u32 = 8;

/// Returns the mask of the peers that should lead instead of the replica with `own` files. A leader
/// cannot reach processes that its topology lacks, nor admit jobs under a policy that it lacks. A further
/// revision or policy counts only once a majority has it, so that a slow replica never holds leadership by it.
fn select_successors(
    own: &Installation,
    peers: &[(ReplicaIndex, Installation)],
    majority: u32,
) -> u8 {
    let select_peers = |min_revision, min_policy_count| {
        (peers.iter())
            .filter(|(_, peer)| {
                peer.has_policies
                    && peer.revision >= min_revision
                    && peer.policy_count >= min_policy_count
            })
            .fold(0u8, |mask, (index, _)| mask | 1 << index)
    };
    if !own.has_policies {
        return select_peers(0, 0);
    }
    let (revision, policy_count) = (own.revision, own.policy_count);
    let masks = [
        select_peers(revision.saturating_add(1), 0),
        select_peers(0, policy_count + 1),
    ];
    let majority_mask = masks.into_iter().find(|mask| mask.count_ones() >= majority);
    // A successor lacks nothing that this replica has, or it would hand back.
    majority_mask.unwrap_or(0) & select_peers(revision, policy_count)
}

impl Ledger {
    /// Returns why this replica cannot admit jobs under a policy of which it has other versions.
    pub fn describe_missing_policy(&self) -> Option<String> {
        ((self.get_view)().policies).describe_missing_version(&self.records.get_record())
    }

    /// Asks peer `index` for its files, and records their revision.
    async fn fetch_installation(
        &self,
        index: ReplicaIndex,
    ) -> Option<(ReplicaIndex, Installation)> {
        let response = call_peer(
            &*self.network,
            index,
            PeerRequest::GetInstallation,
            PEER_TIMEOUT,
        );
        let PeerResponse::Installation(installation) = response.await else {
            return None;
        };
        (self.installed_revisions.lock()).insert(index, installation.revision);
        Some((index, installation))
    }

    async fn fetch_installations(&self) -> Vec<(ReplicaIndex, Installation)> {
        let calls = self
            .list_peers()
            .map(|index| self.fetch_installation(index));
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Like [`Self::fetch_installations`], but waits only until a majority, with this replica, has answered.
    pub(super) async fn fetch_majority_installations(&self) {
        let calls = self
            .list_peers()
            .map(|index| self.fetch_installation(index));
        let responses = FuturesUnordered::from_iter(calls).filter_map(std::future::ready);
        let peer_count = usize::from(self.config.replica_count / 2);
        responses.take(peer_count).count().await;
    }

    /// Returns the mask of the peers that have this replica's revision and policies.
    pub(super) async fn select_equally_installed_peers(&self) -> u8 {
        let own = self.build_installation();
        (self.fetch_installations().await.iter())
            .filter(|(_, peer)| {
                peer.has_policies
                    && peer.revision == own.revision
                    && peer.policy_count >= own.policy_count
            })
            .fold(0, |mask, (index, _)| mask | 1 << index)
    }

    /// While this replica leads, logs each newer revision, and hands over if its own files are outdated.
    pub(super) async fn follow_revisions(&self) -> Infallible {
        let mut outdated_count = 0;
        loop {
            self.wait_for_leadership().await;
            let peers = self.fetch_installations().await;
            if let Ok(record) = self.commit_record().await {
                // A former leader's process may have been the only one with the logged record.
                drop(self.records.offer_record(&record));
            }
            let majority = u32::from(self.config.replica_count) / 2 + 1;
            let successor_mask = (self.select_importers(&peers))
                .unwrap_or_else(|| select_successors(&self.build_installation(), &peers, majority));
            outdated_count = if successor_mask == 0 {
                0
            } else {
                outdated_count + 1
            };
            if outdated_count == HANDOVER_POLL_COUNT {
                tracing::warn!(
                    "this replica's topology or policies are outdated; handing leadership over"
                );
                self.replica.hand_over_leadership(successor_mask).await;
                outdated_count = 0;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) fn build_installation(&self) -> Installation {
        let (view, record) = ((self.get_view)(), self.records.get_record());
        let names =
            (record.policies.keys()).filter(|name| view.policies.get_by_name(name).is_some());
        Installation {
            revision: view.topology.revision,
            has_policies: view.policies.describe_missing_version(&record).is_none(),
            policy_count: names.count() as u32,
        }
    }
}
