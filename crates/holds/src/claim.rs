//! One submission's part of a hold. The order of the fields and variants is the stored format.
//!
//! Invariant: a claim's state changes only to a later one, and its `copy_shard` only to `None`.
//! So copies merge in any order.

use std::sync::Arc;

use bulwark_types::{
    ids::{JobId, ShardId},
    time::Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::timing::{CLOSED_RETENTION_MS, REMOVAL_DELAY_MS};

pub(crate) const NEVER: Timestamp = Timestamp(u64::MAX);

/// Cents, in the order of a position's amounts.
pub type Amounts = [u64; 3];

/// Identifies a claim. Two submissions of one request with one deadline have one job ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClaimId {
    pub(crate) job_id: JobId,
    pub(crate) nonce: u64,
}

/// The loan that a hold has become.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Funding {
    /// Only a book from this ledger time on replaces the hold.
    pub funded_at: Timestamp,
    /// The loan's ID in the bank's book.
    pub loan_id: String,
}

/// In the order in which one state replaces another.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ClaimState {
    /// Its job may be admitted.
    Submitted,
    /// Its submission is never admitted.
    Withdrawn,
    /// Its job's outcome is still to be read.
    Admitted,
    /// The ledger no longer has its job's outcome.
    Unknown,
    Approved,
    /// Its job has ended without an approval, or its submission was refused after a recovery.
    Declined,
    Deleted,
    Funded(Funding),
    /// It was funded, and has been booked or deleted at this time.
    Closed(Timestamp),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub id: ClaimId,
    pub hold_id: String,
    /// As they were submitted.
    pub borrower_ids: Vec<String>,
    pub amounts: Amounts,
    pub shard: ShardId,
    /// Only this history of `shard` admits the claim.
    pub recovery_id: u64,
    /// Has the claim before its submission. It becomes `None` if that fails, and every other shard then gets it.
    pub copy_shard: Option<ShardId>,
    pub deadline: Timestamp,
    pub expires_at: Timestamp,
    pub state: ClaimState,
}

impl Claim {
    pub fn with_state(&self, state: ClaimState) -> Arc<Self> {
        Arc::new(Self {
            state,
            ..self.clone()
        })
    }

    pub fn without_copy_shard(&self) -> Arc<Self> {
        Arc::new(Self {
            copy_shard: None,
            ..self.clone()
        })
    }

    pub fn is_released(&self) -> bool {
        use ClaimState::{Closed, Declined, Deleted, Withdrawn};
        matches!(self.state, Withdrawn | Declined | Deleted | Closed(_))
    }

    /// Returns whether the claim counts at ledger time `time`.
    pub fn is_active(&self, time: Timestamp) -> bool {
        !self.is_released() && (time <= self.expires_at || self.get_funding().is_some())
    }

    pub fn is_unsettled(&self) -> bool {
        matches!(self.state, ClaimState::Submitted | ClaimState::Admitted)
    }

    /// Returns whether the state does not follow from the job, so that the shards must store it. No other
    /// state is written to them, since the write would reveal the verdict.
    pub fn is_changed(&self) -> bool {
        self.state >= ClaimState::Deleted
    }

    pub fn get_funding(&self) -> Option<&Funding> {
        match &self.state {
            ClaimState::Funded(funding) => Some(funding),
            _ => None,
        }
    }

    /// Returns the ledger time after which no copy in an earlier state counts or arrives.
    pub fn get_removal_time(&self) -> Timestamp {
        let time = match self.state {
            ClaimState::Withdrawn => self.deadline,
            ClaimState::Funded(_) => return NEVER,
            ClaimState::Closed(time) => self.expires_at.max(time.add_ms(CLOSED_RETENTION_MS)),
            _ => self.expires_at,
        };
        time.add_ms(REMOVAL_DELAY_MS)
    }
}

/// The furthest state of a hold's active claims.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum HoldState {
    /// No check of it is known to be approved.
    Pending,
    /// A check of it is approved.
    Approved,
    /// It counts until the book has its loan.
    Funded(Funding),
}

/// The active claims with one hold ID.
#[derive(Clone, PartialEq, Eq)]
pub struct Hold {
    /// The desk's ID.
    pub id: String,
    /// Its state.
    pub state: HoldState,
    /// The applicants of all claims, as they were submitted.
    pub borrower_ids: Vec<String>,
    /// The largest of each amount.
    pub amounts: Amounts,
    /// `None` if it is funded.
    pub expires_at: Option<Timestamp>,
    /// The jobs of the claims, by their deadlines.
    pub job_ids: Vec<JobId>,
}

pub(crate) fn compute_largest_amounts<'a>(claims: impl Iterator<Item = &'a Arc<Claim>>) -> Amounts {
    claims.fold(Amounts::default(), |largest, claim| {
        std::array::from_fn(|index| largest[index].max(claim.amounts[index]))
    })
}

impl Hold {
    /// Returns `None` without a claim.
    pub(crate) fn from_claims(mut claims: Vec<Arc<Claim>>) -> Option<Self> {
        claims.sort_by_key(|claim| claim.deadline);
        let states = claims.iter().map(|claim| match &claim.state {
            ClaimState::Funded(funding) => HoldState::Funded(funding.clone()),
            ClaimState::Approved => HoldState::Approved,
            _ => HoldState::Pending,
        });
        let state = states.max()?;
        let mut hold = Self {
            id: claims[0].hold_id.clone(),
            borrower_ids: Vec::new(),
            amounts: compute_largest_amounts(claims.iter()),
            expires_at: (claims.iter().map(|claim| claim.expires_at).max())
                .filter(|_| !matches!(state, HoldState::Funded(_))),
            job_ids: claims.iter().map(|claim| claim.id.job_id).collect(),
            state,
        };
        hold.job_ids.dedup();
        for id in claims.iter().flat_map(|claim| &claim.borrower_ids) {
            if !hold.borrower_ids.contains(id) {
                hold.borrower_ids.push(id.clone());
            }
        }
        Some(hold)
    }
}
