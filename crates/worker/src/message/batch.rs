//! Messages between the members of a group about one batch lease.

use bulwark_messages::batch_api::RowShare;
use bulwark_sealing::RoundMessage;
use bulwark_signing::BatchCommitment;
use bulwark_types::{
    batch::{BatchInput, BatchLease, CommittedLease, InputReference, RowSet},
    ids::{Digest, FencingToken},
    job::BlockRange,
};
use serde::{Deserialize, Serialize};

use super::{Abstention, PlanId};
use crate::MemberSet;

/// Identifies a batch lease, whether or not it commits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseId {
    /// Orders the leases. An uncommitted lease can have the token of another.
    pub token: FencingToken,
    /// Fixes the blocks and every input.
    pub digest: Digest,
}

impl LeaseId {
    /// Hashes `lease`.
    pub fn new(lease: &BatchLease) -> Self {
        Self {
            token: lease.token,
            digest: lease.compute_digest(),
        }
    }
}

/// A message about one lease.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum BatchMessage {
    /// From the coordinator to each member of a further plan, which covers `admitted_rows`.
    Plan(CommittedLease, BatchPlan),
    /// With a `Plan`, to the other members of the earlier plans that may only have lost a message. They
    /// repeat all that they have sent for `admitted_rows`.
    Resume(CommittedLease),
    /// From the coordinator, before it releases `admitted_rows`. Answered with [`RowAnswer::Abandoned`].
    Abandon(CommittedLease),
    /// Between the members of a plan.
    Rounds(PeerRounds),
    /// To the coordinator. A finding against the inputs goes to all members.
    Answer(RowAnswer),
    /// From a member that lacks these inputs. Answered with one or more `Inputs`.
    FetchInputs(Vec<InputReference>),
    /// Some of the requested inputs.
    Inputs {
        /// The recipient identifies them by their digests.
        inputs: Vec<BatchInput>,
        /// In the last message, the requested inputs that the sender lacks too.
        absent_digests: Vec<Digest>,
    },
}

/// One try to finish some rows of a lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPlan {
    /// Its identity.
    pub id: PlanId,
    /// The three active members, which exchange their shares of every round and then sign.
    pub members: MemberSet,
    /// Whether they sign the failure `input_invalid` instead, which needs no blocks.
    pub is_rejection: bool,
}

/// What an active member has not yet sent to another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerRounds {
    /// The lease's blocks, which the recipient must remember even if the lease never reaches it.
    pub blocks: BlockRange,
    /// The sender's commitments to its nonces for the rows of each plan.
    pub commitments: Vec<(PlanId, BatchCommitment)>,
    /// Its shares.
    pub rounds: RoundMessage,
}

/// How a member's part in some rows ends.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum RowAnswer {
    /// It has signed them for one plan.
    Signed(Vec<RowShare>),
    /// It cannot finish them.
    Abstained(RowSet, Abstention),
    /// It has stopped them for all plans.
    Abandoned {
        /// Those of the request.
        rows: RowSet,
        /// Those for which it holds the blocks, and has never produced a share of the validity.
        unopened_rows: RowSet,
    },
}
