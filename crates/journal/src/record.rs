//! What the log stores. The encoding is postcard, so the order of the fields and variants is the format.
//! A new kind of record is a new last variant; a release that cannot decode an intact frame stops.

use std::collections::BTreeMap;

use bulwark_messages::agent_api::ContributionFailureReason;
use bulwark_types::{
    ids::{BankId, Digest, JobId},
    time::Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{
    budget::{BudgetRecord, Level, Losses},
    clock::BudgetClock,
    position::{Cursor, Position},
};

/// The records of one sync. A frame without records ends its segment.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Frame {
    pub wall_time: Timestamp,
    pub clock: BudgetClock,
    /// The highest sequence number that the agent has assigned or seen.
    pub sequence: u64,
    pub records: Vec<Record>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// Requests with one policy digest.
    Requests(Digest, Vec<AuditRow>),
    /// Changes of the query budgets.
    Budgets(Vec<BudgetRecord>),
    /// Replaces the state. The first frame of each segment has one.
    State(State),
    /// A shard has shown that this log is empty or an old copy, and so lacks requests from before this frame.
    Rollback,
}

/// What holds for all budgets.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// Identifies the secret of the borrower digests. `None` until the data of earlier releases is imported.
    pub key_fingerprint: Option<u64>,
    /// A lower bound on every bucket's level, for charges that no agent has any more.
    pub floor: Level,
    /// Set while the agent must catch up from all siblings. What they lack too goes to `floor` or `losses`.
    pub pending_floor: Option<Level>,
    /// Those of all of the bank's agents.
    pub losses: Losses,
    /// By the sibling's index.
    pub siblings: BTreeMap<u8, SiblingState>,
}

/// What this journal has of a sibling's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct SiblingState {
    pub cursor: Option<Cursor>,
    pub floor: Level,
}

impl State {
    /// The cursor of the first agent that is known never to have run. No log has this position.
    const UNSTARTED: Option<Cursor> = Some(Cursor::Log(
        Position {
            segment: 0,
            salt: 0,
            offset: 0,
        },
        0,
    ));

    /// Returns the index from which no agent can have contributed, if this journal knows one.
    pub fn get_started_agent_count(&self) -> Option<u8> {
        (self.siblings.iter())
            .find_map(|(&index, sibling)| (sibling.cursor == Self::UNSTARTED).then_some(index))
    }

    pub fn set_started_agent_count(&mut self, agent_count: u8) {
        (self.siblings).retain(|_, sibling| sibling.cursor != Self::UNSTARTED);
        self.siblings.entry(agent_count).or_default().cursor = Self::UNSTARTED;
    }
}

/// One request. It has no amount, and does not tell whether the bank knows the borrower.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AuditRow {
    /// The authenticated sender.
    pub submitter: BankId,
    /// The job's public ID.
    pub job_id: JobId,
    /// A keyed hash of the canonical borrower ID.
    pub borrower_digest: Digest,
    /// The same hash of the ID as submitted, if that is not the canonical ID.
    pub spelling_digest: Option<Digest>,
    /// The same hash of the borrower's key, if that is not the canonical ID.
    pub search_digest: Option<Digest>,
    /// The same hash of that key without punctuation and leading zeros, if that differs.
    pub reduced_digest: Option<Digest>,
    /// Identifies the declared ID schemes, if there are any.
    pub format_hash: Option<u32>,
    /// The answer.
    pub outcome: Outcome,
}

/// A contribution, or the reason of a refusal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Outcome {
    Contributed,
    BudgetExhausted,
    PolicyNotApproved,
    SourceUnavailable,
    StorageFailed,
    LedgerUnavailable,
    DeadlinePassed,
    InvalidCandidates,
    InvalidRequest,
    /// A recorded contribution has not left, and will be requested again.
    Deferred,
}

impl From<ContributionFailureReason> for Outcome {
    fn from(reason: ContributionFailureReason) -> Self {
        use ContributionFailureReason::*;
        match reason {
            BudgetExhausted => Self::BudgetExhausted,
            PolicyNotApproved => Self::PolicyNotApproved,
            SourceUnavailable => Self::SourceUnavailable,
            StorageFailed => Self::StorageFailed,
            LedgerUnavailable => Self::LedgerUnavailable,
            DeadlinePassed => Self::DeadlinePassed,
            InvalidCandidates => Self::InvalidCandidates,
            // Only a submitter reports the last two.
            InvalidRequest | NoAnswer | InvalidResponse => Self::InvalidRequest,
        }
    }
}
