//! The channels, their size limits and the roles that may use them.

use bulwark_types::{ids::NodeId, topology::Topology};

const MIB: usize = 1 << 20;

/// A class of traffic. Each has its own connections, so that bulk data never delays small messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// Between the replicas of one shard, and to them from its archives.
    Raft,
    /// From any bank or replica, or a worker of the shard, to a replica.
    Ledger,
    /// Between the replicas of one shard: the calls that a follower relays between the leader and a client.
    Inputs,
    /// Small messages between the workers of one shard, such as heartbeats.
    Worker,
    /// The shares and inputs of leases, between the members of one group.
    WorkerRounds,
    /// Large messages between the workers of one shard.
    WorkerBulk,
    /// Between banks.
    Agent,
    /// From a replica to any agent or a member of a group of its shard, and from an agent to any member.
    Batch,
}

impl Channel {
    /// Every channel.
    pub const ALL: [Self; 8] = [
        Self::Raft,
        Self::Ledger,
        Self::Inputs,
        Self::Worker,
        Self::WorkerRounds,
        Self::WorkerBulk,
        Self::Agent,
        Self::Batch,
    ];

    /// Returns the channel's name in ALPN, logs and metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Raft => "raft",
            Self::Ledger => "ledger",
            Self::Inputs => "inputs",
            Self::Worker => "worker",
            Self::WorkerRounds => "worker_rounds",
            Self::WorkerBulk => "worker_bulk",
            Self::Agent => "agent",
            Self::Batch => "batch",
        }
    }

    /// Returns the largest payload of a message or request, in bytes.
    pub fn get_max_request_length(self) -> usize {
        match self {
            Self::Raft | Self::WorkerBulk => 8 * MIB,
            Self::Worker | Self::WorkerRounds | Self::Inputs | Self::Batch => 4 * MIB,
            Self::Ledger | Self::Agent => MIB,
        }
    }

    /// Returns the largest payload of a response, in bytes.
    pub fn get_max_response_length(self) -> usize {
        match self {
            Self::Ledger | Self::Inputs => 8 * MIB,
            _ => self.get_max_request_length(),
        }
    }

    /// Returns whether `client` may open this channel to `server`.
    pub fn is_allowed(self, topology: &Topology, client: NodeId, server: NodeId) -> bool {
        use NodeId::{Agent, Archive, Ledger, Worker};
        let get_shard = |node| match node {
            Agent(_) => None,
            Ledger(id) | Archive(id) => Some(id.shard),
            Worker(id) => topology.get_worker_shard(id),
        };
        let is_role_allowed = match (self, client, server) {
            (Self::Batch, _, Worker(worker)) if worker.is_spare() => false,
            (Self::Ledger, Agent(_) | Ledger(_), Ledger(_))
            | (Self::Agent, Agent(_), Agent(_))
            | (Self::Batch, Ledger(_), Agent(_))
            | (Self::Batch, Agent(_), Worker(_)) => true,
            (Self::Raft | Self::Inputs, Ledger(_), Ledger(_))
            | (Self::Ledger, Worker(_), Ledger(_))
            | (Self::Raft | Self::Ledger, Archive(_), Ledger(_))
            | (Self::Batch, Ledger(_), Worker(_))
            | (Self::Worker | Self::WorkerBulk, Worker(_), Worker(_)) => {
                get_shard(client) == get_shard(server)
            }
            (Self::WorkerRounds, Worker(client), Worker(server)) => {
                client.group == server.group && !client.is_spare()
            }
            _ => false,
        };
        is_role_allowed
            && topology.get_endpoint(client).is_some()
            && topology.get_endpoint(server).is_some()
    }

    /// Returns whether both peers send messages on the connection that the lower node ID opened, so that
    /// TCP acknowledgements travel with data. See `journal/transport-connections.md`.
    pub(crate) fn is_shared(self) -> bool {
        matches!(self, Self::Worker | Self::WorkerRounds)
    }

    /// Returns whether the thread that queues a frame also writes it. That saves wake-ups, but frames
    /// that are queued together share no write, so it suits only single frames to many peers.
    pub(crate) fn is_written_inline(self) -> bool {
        self == Self::Batch
    }
}
