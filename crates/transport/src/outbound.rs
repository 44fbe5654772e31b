//! The client end of a link: connects on demand, and reconnects.

use std::{io, sync::Arc, time::Duration};

use bulwark_types::ids::NodeId;
use tokio::time::{Instant, sleep_until};

use crate::{
    Channel,
    handshake_pacer::IDLE_RECONNECT_INTERVAL,
    inbound::Server,
    link::Link,
    session::Session,
    tls::{ConnectionId, Peer},
};

const MIN_RECONNECT_INTERVAL: Duration = Duration::from_millis(5);
const MAX_RECONNECT_INTERVAL: Duration = Duration::from_millis(80);

/// Serves `link` until the future is dropped.
pub(crate) async fn run_link(
    server: &Arc<Server>,
    node: NodeId,
    channel: Channel,
    link: &Arc<Link>,
) {
    let mut reconnect_interval = MIN_RECONNECT_INTERVAL;
    let mut logged_failure = None;
    let mut idle_retry_time = Instant::now();
    // No peer opens `Batch` in the opposite direction, but each connects to the replicas at its start.
    let start_channel = match channel {
        Channel::Batch => Channel::Ledger,
        _ => channel,
    };
    loop {
        tokio::select! {
            () = link.wait_for_demand(idle_retry_time) => {}
            // The peer has started, so a link that is kept open need not wait for its retry time.
            () = server.wait_for_client(node, start_channel), if link.is_kept_open() => {}
        }
        let connect = async {
            let id = ConnectionId::create_primary();
            (Instant::now(), server.connect(node, channel, id).await)
        };
        // An agent's idle links are most of a cluster's. The next batch needs almost all of a replica's.
        let (started_at, result) = match server.identity.get_node() {
            NodeId::Agent(_) => {
                (server.handshake_pacer)
                    .pace_connect(link.wait_for_frames(), connect)
                    .await
            }
            _ => connect.await,
        };
        idle_retry_time = started_at + IDLE_RECONNECT_INTERVAL;
        link.record_attempt(result.is_ok());
        match result {
            Ok((stream, peer)) => {
                link.drop_stale_messages();
                let (session, events) = Session::new(server.clone(), link.clone(), peer, true);
                let error = Box::pin(session.run(stream, events)).await;
                tracing::debug!(peer = %node, channel = channel.get_name(), %error, "outbound connection closed");
                link.fail_sent_calls();
                reconnect_interval = MIN_RECONNECT_INTERVAL;
                logged_failure = None;
                defer_key_confirmation(server, peer, link).await;
            }
            Err(error) => {
                // A peer that was down can come back without a common wire version.
                let is_incompatible = error.kind() == io::ErrorKind::Unsupported;
                if logged_failure.replace(is_incompatible) != Some(is_incompatible) {
                    tracing::info!(peer = %node, channel = channel.get_name(), %error, "cannot connect");
                }
                link.fail_all();
                reconnect_interval = MAX_RECONNECT_INTERVAL.min(reconnect_interval * 2);
            }
        }
        sleep_until(started_at + reconnect_interval).await;
    }
}

/// Delays the next handshake with another bank's agent. That link carries no frames, and only shows that both have
/// each other's keys, which the end of a connection does not refute. Returns early if the topology refutes it.
async fn defer_key_confirmation(server: &Server, peer: Peer, link: &Link) {
    match (server.identity.get_node(), peer.node) {
        (NodeId::Agent(own_id), NodeId::Agent(peer_id)) if own_id.bank != peer_id.bank => {}
        _ => return,
    }
    let mut topology = server.topology.clone();
    tokio::select! {
        () = server.handshake_pacer.pace_key_confirmation() => {}
        () = link.wait_for_frames() => {}
        Ok(_) = topology.wait_for(|topology| !peer.is_pinned(topology)) => {}
    }
}
