//! Calls to the replicas of one shard, over the process's transport.

use std::{sync::Arc, time::Duration};

use bulwark_consensus::{Membership, NetworkError, ReplicaIndex, SegmentCounts};
use bulwark_node::NodeContext;
use bulwark_transport::{Channel, Network};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    topology::Topology,
};
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use tokio::sync::watch;

pub(crate) struct ShardNetwork {
    network: Network,
    shard: ShardId,
    channel: Channel,
    topology: watch::Receiver<Arc<Topology>>,
}

impl ShardNetwork {
    pub fn new(context: &NodeContext, shard: ShardId, channel: Channel) -> Arc<Self> {
        Arc::new(Self {
            network: context.network.clone(),
            shard,
            channel,
            topology: context.topology.clone(),
        })
    }

    fn get_peer(&self, replica: ReplicaIndex) -> NodeId {
        let shard = self.shard;
        NodeId::Ledger(ReplicaId { shard, replica })
    }
}

impl bulwark_consensus::Network for ShardNetwork {
    fn get_membership(&self) -> Membership {
        let topology = self.topology.borrow();
        let list_keys = |replica| {
            let mut keys = (topology.list_tls_key_digests(self.get_peer(replica)))
                .filter_map(|digest| digest.0.first_chunk().copied());
            let current = keys.next().unwrap_or_default();
            [current, keys.next().unwrap_or(current)]
        };
        Membership {
            revision: topology.revision,
            keys: (0..REPLICA_COUNT as u8).map(list_keys).collect(),
        }
    }

    fn count_sent_bytes(&self) -> u64 {
        self.network.count_sent_bytes()
    }

    fn count_segments(&self, replica: ReplicaIndex) -> SegmentCounts {
        let (sent_count, lost_count) =
            (self.network).get_segment_counts(self.get_peer(replica), self.channel);
        SegmentCounts {
            sent_count,
            lost_count,
        }
    }

    fn call(
        &self,
        replica: ReplicaIndex,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let peer = self.get_peer(replica);
        (self.network.call(peer, self.channel, request, timeout))
            .map_err(|error| NetworkError(error.to_string()))
            .boxed()
    }
}
