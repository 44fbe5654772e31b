//! Moves leadership from a replica whose log commits, but which cannot serve its clients.

use std::{convert::Infallible, sync::atomic::Ordering, time::Duration};

use bulwark_consensus::{Lag, ReplicaIndex};
use bulwark_types::ids::NodeId;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Ledger;
use crate::peer::{PeerRequest, PeerResponse, ServiceHealth, call_peer};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A follower takes over if it could serve better in this many consecutive checks.
const CHECK_COUNT: usize = 4;
/// A follower with any further client takes over after this many consecutive checks, which outlast a reconnection.
const PARTIAL_CUT_CHECK_COUNT: usize = 10;
/// A client can choose its connections, so a replica hands over at most once in this time to a follower that could relay instead.
const PARTIAL_CUT_HANDOVER_INTERVAL: Duration = Duration::from_secs(600);
/// The age at which a read of the terminal store counts as stalled.
const READ_TIMEOUT: Duration = Duration::from_millis(750);

impl ServiceHealth {
    /// A job needs an agent and a worker at the same replica.
    fn count_served_pairs(self) -> u64 {
        u64::from(self.agent_count) * u64::from(self.worker_count)
    }

    fn has_more_clients(self, leader: Self) -> bool {
        !self.is_store_stalled && self.count_served_pairs() > leader.count_served_pairs()
    }

    /// The factor of two keeps a few clients from choosing the leader by their connections.
    fn is_better_than(self, leader: Self) -> bool {
        let (own_count, leader_count) = (self.count_served_pairs(), leader.count_served_pairs());
        !self.is_store_stalled
            && (leader.is_store_stalled || own_count > leader_count.saturating_mul(2))
    }
}

impl Ledger {
    /// Records the processes that have a working connection for requests to this replica.
    pub fn record_clients(&self, clients: impl Iterator<Item = NodeId>) {
        let mut counts = ServiceHealth::default();
        for client in clients {
            counts.agent_count += u32::from(matches!(client, NodeId::Agent(_)));
            counts.worker_count += u32::from(matches!(client, NodeId::Worker(_)));
        }
        *self.client_counts.lock() = (counts.agent_count, counts.worker_count);
    }

    /// Each follower that can connect to this replica probes it twice a second.
    pub(super) fn record_peer_call(&self, from_index: ReplicaIndex) {
        let bit = 1_u8.checked_shl(from_index.into()).unwrap_or(0);
        self.caller_mask.fetch_or(bit, Ordering::Relaxed);
    }

    pub(super) fn measure_health(&self) -> ServiceHealth {
        let (agent_count, worker_count) = *self.client_counts.lock();
        ServiceHealth {
            agent_count,
            worker_count,
            is_store_stalled: self.shared.store.measure_oldest_read() > READ_TIMEOUT,
        }
    }

    /// Returns the line of `/readyz` that says why the shard cannot rely on this replica, if it cannot.
    pub fn find_unready_cause(&self) -> Option<&'static str> {
        Some(match self.replica.check_lag() {
            Some(Lag::Recovering) => "replication: the replica has not recovered from its peers",
            Some(Lag::NoLeader) => "replication: no leader answers the replica",
            Some(Lag::Excluded) => {
                "replication: the replica is excluded; its readmission needs three other replicas"
            }
            Some(Lag::Behind) => {
                "replication: the replica lacks entries or a snapshot of the leader"
            }
            Some(Lag::DiskStalled) => "replication: a write to the log has stalled",
            None if self.measure_health().is_store_stalled => "terminal store: a read has stalled",
            None => return None,
        })
    }

    /// While this replica leads, hands over to a follower that could serve the clients much better.
    pub(super) async fn monitor_health(&self) -> Infallible {
        let mut successor_masks = [0; CHECK_COUNT];
        loop {
            let interval = sleep(CHECK_INTERVAL);
            let health = self.measure_health();
            successor_masks.rotate_right(1);
            successor_masks[0] = match self.require_leadership() {
                Ok(()) => {
                    self.select_followers(|peer| peer.is_better_than(health))
                        .await
                }
                Err(_) => 0,
            };
            let successor_mask = (successor_masks.iter()).fold(u8::MAX, |all, mask| all & mask);
            if health.is_store_stalled || successor_mask != 0 {
                self.replica.record_demotion();
            }
            if successor_mask != 0 {
                tracing::warn!(
                    ?health,
                    "this leader cannot serve most clients; handing leadership over"
                );
                self.replica.hand_over_leadership(successor_mask).await;
            }
            interval.await;
        }
    }

    /// While this replica leads, hands over to a follower that has the same files and more clients.
    pub(super) async fn monitor_partial_cuts(&self) -> Infallible {
        let mut successor_masks = [0; PARTIAL_CUT_CHECK_COUNT];
        let mut caller_masks = [0; PARTIAL_CUT_CHECK_COUNT];
        let (mut last_handover, mut limit_end) = (None, Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            let health = self.measure_health();
            // Until its clients return, this replica hands over after each of its elections.
            if let Some((time, _)) =
                last_handover.take_if(|(_, cut_health)| health.has_more_clients(*cut_health))
            {
                limit_end = time + PARTIAL_CUT_HANDOVER_INTERVAL;
            }
            caller_masks.rotate_right(1);
            caller_masks[0] = self.caller_mask.swap(0, Ordering::Relaxed);
            successor_masks.rotate_right(1);
            successor_masks[0] = match self.require_leadership() {
                Ok(()) => {
                    self.select_followers(|peer| peer.has_more_clients(health))
                        .await
                }
                Err(_) => 0,
            };
            let mut successor_mask = (successor_masks.iter()).fold(u8::MAX, |all, mask| all & mask);
            if Instant::now() < limit_end {
                successor_mask &= !(caller_masks.iter()).fold(0, |any, mask| any | mask);
            }
            if successor_mask != 0 {
                // An outdated follower also counts the processes that have been removed.
                successor_mask &= self.select_equally_installed_peers().await;
            }
            if successor_mask != 0 {
                tracing::warn!(
                    ?health,
                    "some clients cannot reach this leader; handing leadership over"
                );
                self.replica.record_demotion();
                self.replica.hand_over_leadership(successor_mask).await;
                successor_masks.fill(0);
                if self.require_leadership().is_err() {
                    last_handover = Some((Instant::now(), health));
                }
            }
        }
    }

    /// Returns the mask of the followers whose health `is_selected`.
    async fn select_followers(&self, is_selected: impl Fn(ServiceHealth) -> bool) -> u8 {
        let is_selected = &is_selected;
        let comparisons = self.list_peers().map(|index| async move {
            let request = PeerRequest::GetServiceHealth;
            match call_peer(&*self.network, index, request, CHECK_INTERVAL * 2).await {
                PeerResponse::ServiceHealth(peer) if is_selected(peer) => 1 << index,
                _ => 0,
            }
        });
        join_all(comparisons).await.into_iter().sum()
    }
}
