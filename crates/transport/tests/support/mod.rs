//! A loopback cluster of two shards.
#![allow(dead_code, clippy::unwrap_used)]

use std::time::Duration;

use bulwark_sealing::testing::TestCluster;
use bulwark_transport::{CallError, Channel, Inbox, Network, testing::TestNetwork};
use bulwark_types::ids::{GroupId, NodeId, ShardId};
use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Longer than anything that a test expects to happen, even on a loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// Groups 0 and 1 belong to shard 0, and group 2 to shard 1.
pub fn build_network() -> TestNetwork {
    let mut topology = TestCluster::new(5, 3, &mut ChaCha8Rng::seed_from_u64(1)).topology;
    topology
        .shards
        .insert(ShardId(1), topology.shards[&ShardId(0)].clone());
    topology.groups.get_mut(&GroupId(2)).unwrap().shard = ShardId(1);
    TestNetwork::new(topology)
}

pub fn parse_node(name: &str) -> NodeId {
    name.parse().unwrap()
}

/// Answers every request with the name of its sender.
pub fn spawn_name_server(mut inbox: Inbox) {
    tokio::spawn(async move {
        while let Some(incoming) = inbox.recv().await {
            incoming.responder.respond(incoming.from.to_string().into());
        }
    });
}

pub async fn call_peer(
    network: &Network,
    to: NodeId,
    channel: Channel,
) -> Result<Bytes, CallError> {
    network.call(to, channel, Bytes::new(), TIMEOUT).await
}
