//! What a [`Worker`](crate::Worker) takes from its environment and gives to it.

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{GroupKey, GroupRequest};
use bulwark_types::{
    ids::{AgentId, Digest, WorkerId},
    keys::RootSecret,
    policy::PolicySet,
    time::Timestamp,
    topology::Topology,
};
use zeroize::Zeroizing;

use crate::{MemberSet, Message, WorkerConfig};

/// One reading of both clocks.
#[derive(Debug, Clone, Copy)]
pub struct Now {
    /// Monotonic time since any fixed origin.
    pub monotonic: Duration,
    /// Wall-clock time, used only to refuse signing a success after its deadline.
    pub wall: Timestamp,
}

/// Everything that a worker needs at boot.
pub struct WorkerSetup {
    /// The worker's identity.
    pub id: WorkerId,
    /// The tunable parameters.
    pub config: WorkerConfig,
    /// The cluster.
    pub topology: Arc<Topology>,
    /// The policies that the worker evaluates.
    pub policies: Arc<PolicySet>,
    /// The secret from which the sealing key derives.
    pub secret: RootSecret,
    /// The content of the last [`Output::StoreKey`], if the disk has it.
    pub key_file: Option<Zeroizing<Vec<u8>>>,
    /// The key of the last [`Output::StoreRegisteredKey`], if the disk has it.
    pub registered_key: Option<GroupKey>,
    /// The content of the last [`Output::StoreSeedTables`], if the disk has it.
    pub seed_file: Option<Vec<u8>>,
    /// Seeds all randomness. It must be secret, and different for each boot.
    pub seed: [u8; 32],
}

/// Identifies a ledger request. The environment returns it with the response.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LedgerCall(pub(crate) u64);

/// What the environment must do for a worker, in order.
pub enum Output {
    /// Send the message to this worker, which is never the sender itself. It may be lost.
    Send(WorkerId, Message),
    /// Send the request to the shard's leader. It may be lost or fail: the worker repeats what it needs.
    CallLedger(LedgerCall, GroupRequest),
    /// Ask a replica for an input, and pass its response to [`Worker::handle_fetched_input`](crate::Worker::handle_fetched_input).
    FetchInput {
        /// The agent that sealed it.
        agent: AgentId,
        /// Its digest.
        digest: Digest,
    },
    /// Replace the key file atomically and durably, before any later output.
    StoreKey(Zeroizing<Vec<u8>>),
    /// Likewise for the file of seed tables, which is encrypted.
    StoreSeedTables(Vec<u8>),
    /// Likewise for the group's key, which the ledger has registered.
    StoreRegisteredKey(GroupKey),
}

/// Counts of events since boot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counters {
    /// Peers that became suspected.
    pub suspicion_count: u64,
    /// Terms that this worker coordinated.
    pub term_count: u64,
    /// Epochs that it started as coordinator.
    pub epoch_count: u64,
    /// Epochs that it ended because a batch stalled.
    pub stalled_epoch_count: u64,
    /// Members and guests that it found slow as coordinator.
    pub slow_detection_count: u64,
    /// Blocks that it generated as a member.
    pub generated_block_count: u64,
    /// Blocks that it helped to generate as a guest.
    pub guest_block_count: u64,
    /// Unused blocks that it dropped as coordinator.
    pub discarded_block_count: u64,
    /// Leased jobs that it completed as coordinator.
    pub completed_lease_count: u64,
    /// Leased jobs that it gave back.
    pub released_lease_count: u64,
    /// Plans that it issued for a lease beyond the first.
    pub repeated_plan_count: u64,
    /// Inputs for which it asked a peer or the ledger.
    pub input_fetch_count: u64,
}

/// A snapshot of a worker's state.
#[derive(Debug, Clone, Copy)]
pub struct WorkerStatus {
    /// Whether it belongs to no group, and only serves as a guest.
    pub is_spare: bool,
    /// Whether the worker has its key share.
    pub has_key: bool,
    /// Whether it lacks a seed table that the live members can send it.
    pub is_seed_table_missing: bool,
    /// The generation of that share.
    pub key_generation: u32,
    /// Whether the topology requires a higher one.
    pub is_key_refresh_pending: bool,
    /// The blocks that it holds and that no ended lease has used.
    pub stock_block_count: u64,
    /// Whether it coordinates.
    pub is_coordinator: bool,
    /// The members with which it exchanges heartbeats, and itself.
    pub live_members: MemberSet,
    /// The members that the coordinator has found slow.
    pub slow_members: MemberSet,
    /// Whether it is one of them.
    pub is_slow: bool,
    /// The round trip within which it reaches two other members.
    pub round_trip: Duration,
    /// The recent fraction of the time for which it was not idle.
    pub utilization: f64,
    /// Whether, since its boot, it has held blocks while the coordinator announced `is_stocked`.
    pub was_stocked: bool,
    /// The groups that it serves as a guest.
    pub guest_seat_count: usize,
    /// The leases whose inputs it holds.
    pub session_count: usize,
    /// The size of the inputs that wait for a lease.
    pub unleased_input_byte_count: usize,
    /// Counts of events since boot.
    pub counters: Counters,
}

impl WorkerStatus {
    /// Returns whether the worker can take part in a job, its group can serve its full rate, and the
    /// next member may restart. A spare is always ready.
    pub fn is_ready(&self) -> bool {
        self.find_unready_cause().is_none()
    }

    /// Returns why the worker is not ready, as `COMPONENT: CAUSE`.
    pub fn find_unready_cause(&self) -> Option<&'static str> {
        if self.is_spare {
            None
        } else if !self.has_key {
            Some(
                "key share: waiting for the ledger's record, or for generation or repair by the members",
            )
        } else if self.is_seed_table_missing {
            Some("seed table: waiting for the other members to send it")
        } else if !self.live_members.is_quorum() {
            Some("members: this member exchanges heartbeats with fewer than two others")
        } else if self.stock_block_count == 0 && self.is_slow {
            Some("stock: this member has no seat, since it is much slower than three others")
        } else if self.stock_block_count == 0 {
            Some("stock: this member holds no blocks")
        } else if !self.was_stocked {
            Some("stock: the group is filling its pool")
        } else {
            None
        }
    }
}
