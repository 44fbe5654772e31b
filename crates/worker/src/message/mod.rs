//! Messages between workers. Each may be lost, repeated or reordered.

mod batch;

use std::{fmt, sync::Arc};

use bulwark_sealing::{SeedMessage, UnsealError};
use bulwark_signing::KeyMessage;
use bulwark_types::{
    GROUP_SIZE,
    ids::{EpochId, FencingToken, GroupId, SeedTableId, WorkerId},
    job::BlockRange,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::batch::{BatchMessage, BatchPlan, LeaseId, PeerRounds, RowAnswer};
use crate::MemberSet;

/// A message from one worker to another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// Between members.
    Heartbeat(Heartbeat),
    /// Key generation or repair, between members.
    Key(KeyMessage),
    /// Completes a seed table, between members.
    Seeds(SeedMessage),
    /// From a coordinator to a worker of another group. Repeated for as long as the guest is needed.
    GuestRequest {
        /// Whether the recipient has a seat already. Otherwise this only asks for its load.
        is_seated: bool,
    },
    /// The response to a `GuestRequest`.
    GuestStatus(GuestStatus),
    /// Between the seats of a committee.
    Generation(Generation),
    /// From a coordinator whose ledger request is overdue. It asks a member to read the group's record too.
    ProbeRequest {
        /// Identifies the probe among those of the coordinator's boot.
        id: u64,
    },
    /// The ledger has answered the read of a `ProbeRequest`.
    ProbeResponse {
        /// That of the request.
        id: u64,
    },
    /// Between members.
    Batch(LeaseId, BatchMessage),
}

impl Message {
    /// Returns whether the message is preprocessing traffic, which yields to all other messages.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Generation(_))
    }

    /// Returns whether the message has shares or inputs of a lease, which can take a megabyte.
    pub fn is_evaluation(&self) -> bool {
        matches!(
            self,
            Self::Batch(_, BatchMessage::Rounds(_) | BatchMessage::Inputs { .. })
        )
    }
}

/// The coordinator of one term, as the ledger recorded it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    /// The term; 0 before the first claim.
    pub term: u64,
    /// The coordinator's index in the group.
    pub member: u8,
    /// The boot that made the claim.
    pub incarnation: u64,
}

/// The part of a heartbeat whose changes are announced at once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    /// The members that the sender hears, and the sender itself.
    pub heard_members: MemberSet,
    /// The newest term that the sender knows.
    pub leadership: Leadership,
    /// Whether that term's coordinator, which may be the sender, should be replaced.
    pub needs_coordinator: bool,
    /// Whether the sender has its share of the group's key.
    pub has_key: bool,
    /// The seed table of the sender's topology, once the sender has stored it.
    pub seed_table_id: Option<SeedTableId>,
    /// Whether the sender is shutting down.
    pub is_leaving: bool,
    /// The members that the coordinator has found slow. The others repeat it, for its successor.
    pub slow_members: MemberSet,
    /// Whether the ledger has an offer of a full pool, or has granted leases, in this term, and the
    /// stock would survive the restart of another member.
    pub is_stocked: bool,
}

/// What a member has measured, from which the coordinator finds the slow members and guests.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// The members whose heartbeats are late.
    pub late_links: MemberSet,
    /// For each epoch that has any, the seats that are late in the batches that the sender leads.
    pub late_seats: Vec<(EpochId, MemberSet)>,
    /// The time that the sender's link needs for its group's unfinished batches.
    pub queue_time_ms: u32,
    /// Whether the sender has too little idle time for more work.
    pub is_saturated: bool,
}

/// The periodic message between the members of a group.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Random for each boot of the sender.
    pub incarnation: u64,
    /// Increases within an incarnation.
    pub sequence: u64,
    /// The time until the next heartbeat to this recipient.
    pub interval_ms: u16,
    /// The sender's running time, modulo 2^32.
    pub time_us: u32,
    /// The recipient's newest `time_us`, plus the time since its arrival.
    pub echo_us: Option<u32>,
    /// What the sender has measured.
    pub measurements: Measurements,
    /// The sender's view of the group.
    pub state: MemberState,
    /// For each epoch of which the sender is a holder.
    pub stock: Vec<Holding>,
    /// Present if the sender coordinates.
    pub retention: Option<Retention>,
}

/// A member's blocks of one epoch.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Holding {
    /// The consecutive blocks after the last lease that it has heard of. The start can exceed the end.
    pub range: BlockRange,
    /// That of the epoch's plan.
    pub recovery_id: u64,
}

/// What the members may drop.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Retention {
    /// For each epoch, the index of the first block that is still needed; `u64::MAX` if none is.
    pub floors: Vec<(EpochId, u64)>,
    /// For each slot, the first epoch whose unfinished batches are still needed.
    pub first_epochs: [EpochId; 2],
    /// The leases whose sessions are still needed.
    pub tokens: LiveTokens,
}

/// The leases that may still be live.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LiveTokens {
    /// Every lease up to this token has ended, except those in `tokens`.
    pub last_token: FencingToken,
    /// The leases that have not ended.
    pub tokens: Vec<FencingToken>,
}

impl LiveTokens {
    /// Returns false if the lease `token` is known to have ended.
    pub fn is_live(&self, token: FencingToken) -> bool {
        token > self.last_token || self.tokens.contains(&token)
    }
}

/// Identifies a plan among those of one lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlanId {
    /// The term of the coordinator that issued it.
    pub term: u64,
    /// Counts that coordinator's plans for the lease.
    pub sequence: u32,
}

impl PlanId {
    /// The plan of a batch lease that the leader issues. No coordinator has term 0.
    pub const FIRST: Self = Self {
        term: 0,
        sequence: 0,
    };
}

/// Why a member takes no part in a lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Abstention {
    /// It lacks the blocks or its key share, as after a restart, or has bound the blocks to another lease.
    NoBlocks,
    /// It lacks the seed table of a position, until its peers have sent it.
    MissingTable,
    /// It lacks the policy or a bank's key, or the lease's block count does not fit the policy.
    Unsupported,
    /// It cannot decrypt its shares.
    Unreadable,
    /// An input's MAC, commitment or sharing is wrong.
    InvalidInput,
    /// The deadline has passed by its clock, its key share does not match the other signers', or it
    /// sees no cause for the rejection that it is asked to sign.
    CannotSign,
    /// Neither its peers nor the ledger have returned an input that it lacks.
    MissingInput,
}

impl From<UnsealError> for Abstention {
    fn from(error: UnsealError) -> Self {
        match error {
            UnsealError::Invalid(_) => Self::InvalidInput,
            UnsealError::Unreadable(_) => Self::Unreadable,
            UnsealError::MissingKey(_) => Self::Unsupported,
            UnsealError::MissingTable(_) => Self::MissingTable,
        }
    }
}

impl Abstention {
    /// Returns whether the reason lies in the job's inputs.
    pub(crate) fn is_finding(self) -> bool {
        matches!(self, Self::Unreadable | Self::InvalidInput)
    }
}

/// A worker's availability as a guest.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GuestStatus {
    /// Random for each boot of the sender.
    pub incarnation: u64,
    /// The other groups that it serves, plus 1 if it coordinates. `None` declines the request.
    pub load: Option<u8>,
    /// Whether its own group has found it slow.
    pub is_slow: bool,
    /// Whether it has too little idle time for more work.
    pub is_busy: bool,
}

/// One seat of a committee.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The member with the seat's index, or its guest.
    pub worker: WorkerId,
    /// Only this boot of the worker takes the seat, since a restart loses the epoch's keys.
    pub incarnation: u64,
    /// The evaluation point, which every seat checks against its own topology.
    pub point: u64,
}

/// The parameters of one epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochPlan {
    /// The group that gets the blocks.
    pub group: GroupId,
    /// The epoch.
    pub epoch: EpochId,
    /// The ledger's recovery ID when the epoch started.
    pub recovery_id: u64,
    /// The committee.
    pub seats: [Seat; GROUP_SIZE],
    /// The blocks in each batch.
    pub batch_block_count: u32,
}

/// Preprocessing traffic. Each message repeats the plan, so any of them can arrive first.
#[derive(Clone, Serialize, Deserialize)]
pub struct Generation {
    /// The epoch's parameters.
    pub plan: Arc<EpochPlan>,
    /// The number of batches that the coordinator has started.
    pub batch_count: u64,
    /// A message of the generator; empty if the coordinator only starts batches, or if a guest
    /// acknowledges a member's first message.
    pub payload: Bytes,
}

impl fmt::Debug for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Generation({:?}, {} batches, {} bytes)",
            self.plan.epoch,
            self.batch_count,
            self.payload.len()
        )
    }
}
