//! Selects the follower that carries a client's requests while its own link to the leader fails.
//!
//! Invariant: a follower is selected only after the leader has answered through it, so a dead leader gets no relay.

use std::{convert::Infallible, future::pending, time::Duration};

use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId},
    wire,
};
use bytes::Bytes;
use futures::{FutureExt, future::select_ok};
use tokio::time::sleep;

use crate::{Channel, Network};

/// Covers two round trips. Half of it is the interval between probes.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Wraps the encoded `request` for a follower of the replica `leader`.
pub(crate) fn encode_relay_request(leader: u8, request: Bytes, timeout: Duration) -> Bytes {
    wire::encode(&LedgerRequest::Relay {
        leader,
        request,
        timeout_ms: timeout.as_millis().try_into().unwrap_or(u32::MAX),
    })
}

/// Calls `set_relay` with each follower to use for `leader`, and with `None` when the direct link works again.
pub(crate) async fn select_relays(
    network: &Network,
    leader: ReplicaId,
    set_relay: impl Fn(Option<u8>),
) -> Infallible {
    if let NodeId::Agent(_) | NodeId::Worker(_) = network.get_node()
        && let Ok(mut is_failing) = network.watch_link(NodeId::Ledger(leader), Channel::Ledger)
    {
        while is_failing.wait_for(|&value| value).await.is_ok() {
            tokio::select! {
                biased;
                () = is_failing.wait_for(|&value| !value).map(drop) => set_relay(None),
                never = probe_followers(network, leader, &set_relay) => match never {},
            }
        }
    }
    pending().await
}

/// Takes the first follower through which `leader` answers, and keeps it for as long as it does.
async fn probe_followers(
    network: &Network,
    leader: ReplicaId,
    set_relay: impl Fn(Option<u8>),
) -> Infallible {
    loop {
        let not_before = sleep(PROBE_TIMEOUT / 2);
        let probes = (0..REPLICA_COUNT as u8)
            .filter(|&follower| follower != leader.replica)
            .map(|follower| probe_follower(network, leader, follower).boxed());
        if let Ok(follower) = select_ok(probes).await.map(|(follower, _)| follower) {
            tracing::info!(?leader, follower, "calling the leader through a follower");
            set_relay(Some(follower));
            while probe_follower(network, leader, follower).await.is_ok() {
                sleep(PROBE_TIMEOUT / 2).await;
            }
        }
        not_before.await;
    }
}

/// Returns `follower` if `leader` answers through it.
async fn probe_follower(network: &Network, leader: ReplicaId, follower: u8) -> Result<u8, ()> {
    let probe = wire::encode(&LedgerRequest::GetVoterStatus);
    let request = encode_relay_request(leader.replica, probe, PROBE_TIMEOUT);
    let node = NodeId::Ledger(ReplicaId {
        replica: follower,
        ..leader
    });
    let response = network.call(node, Channel::Ledger, request, PROBE_TIMEOUT);
    match wire::decode(&response.await.map_err(drop)?) {
        Ok(LedgerResponse::VoterStatus(_)) => Ok(follower),
        _ => Err(()),
    }
}
