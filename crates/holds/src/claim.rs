//! One submission's part of a hold. The order of the fields and variants is the stored format.
//!
//! Invariant: a claim changes only to a higher version, or to a later state of its version, and its `copy_shard`
//! only to `None`. So copies merge in any order.

use std::{collections::BTreeSet, sync::Arc};

use aws_lc_rs::digest::{SHA256, digest};
use bulwark_types::{
    ids::{JobId, ShardId},
    time::Timestamp,
    wire,
};
use serde::{Deserialize, Serialize};

use crate::{
    ages::ProcessTime,
    applicant::Applicant,
    timing::{CLOSED_RETENTION_MS, REMOVAL_DELAY_MS},
};

pub(crate) const NEVER: Timestamp = Timestamp(u64::MAX);

/// The versions of one decision: a deletion, a funding, that funding's booking, and the confirmation of a closure.
const VERSIONS_PER_DECISION: u64 = 4;
/// Further decisions within one generation of the register take the versions of later generations.
const DECISIONS_PER_GENERATION: u64 = 64;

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

/// The first book that has had a funded claim's loan.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Booking {
    /// The claim still counts beside an earlier book that lacks the loan.
    pub as_of: Timestamp,
    /// Of that book's database.
    pub timeline: u32,
    /// A ledger time that follows the loan's commit.
    pub seen_at: Timestamp,
    pub funding: Funding,
}

/// The end of an extended or funded claim.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Closure {
    /// The ledger time at which every agent and shard had the closure.
    pub confirmed_at: Option<Timestamp>,
    /// `None` after a deletion.
    pub booking: Option<Booking>,
}

/// In the order in which one state replaces another with the same version.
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
    /// The first step of a funding. It counts like an approved claim, until it is funded or closed.
    Extended,
    Deleted,
    Funded(Funding),
    Closed(Closure),
}

/// Gives each amount eight bytes, so that the length of a ciphertext does not depend on them.
mod fixed_width {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Amounts;

    pub fn serialize<S: Serializer>(amounts: &Amounts, serializer: S) -> Result<S::Ok, S::Error> {
        amounts.map(u64::to_le_bytes).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Amounts, D::Error> {
        Ok(<[[u8; 8]; 3]>::deserialize(deserializer)?.map(u64::from_le_bytes))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub id: ClaimId,
    /// Equal for all submissions of one idempotency key and body.
    pub request_id: Option<u64>,
    pub hold_id: String,
    pub applicants: Vec<Applicant>,
    #[serde(with = "fixed_width")]
    pub amounts: Amounts,
    pub shard: ShardId,
    /// Only this history of `shard` admits the claim.
    pub recovery_id: u64,
    /// Has the claim before its submission. It becomes `None` if that fails, and every other shard then gets it.
    pub copy_shard: Option<ShardId>,
    pub deadline: Timestamp,
    /// The time to live has started at most this long before `deadline`.
    pub timeout_ms: u32,
    pub expires_at: Timestamp,
    /// Follows the start of the time to live. Format version 1 lacks it.
    pub created_at: Option<ProcessTime>,
    /// By how much the start of the time to live precedes `created_at`.
    pub initial_age_ms: u32,
    /// The `lost_ms` of the clock of `shard` at that time.
    pub lost_ms: u64,
    /// Orders the changes. It is 0 while the state follows from the job.
    pub version: u64,
    pub state: ClaimState,
}

impl Claim {
    fn with_version(&self, version: u64, state: ClaimState) -> Arc<Self> {
        Arc::new(Self {
            version,
            state,
            ..self.clone()
        })
    }

    /// Returns the claim in a `state` that follows from its job.
    pub fn with_state(&self, state: ClaimState) -> Arc<Self> {
        self.with_version(0, state)
    }

    /// Returns the claim in the state that follows from its job. A changed claim no longer has that state, and gives
    /// `Approved`, which its change replaces wherever it is read.
    pub fn without_change(&self) -> Arc<Self> {
        self.with_state(match self.is_changed() {
            true => ClaimState::Approved,
            false => self.state.clone(),
        })
    }

    /// Returns the claim in a `state` that a request has decided, at an agent whose register has `generation`.
    pub fn with_change(&self, state: ClaimState, generation: u64) -> Arc<Self> {
        let number = (generation.saturating_mul(DECISIONS_PER_GENERATION))
            .max(self.version / VERSIONS_PER_DECISION + 1);
        let offset = u64::from(state != ClaimState::Deleted);
        let version = number.saturating_mul(VERSIONS_PER_DECISION);
        self.with_version(version.saturating_add(offset), state)
    }

    /// Returns the claim in a `state` that replaces its present one, and no later decision.
    pub fn with_successor(&self, state: ClaimState) -> Arc<Self> {
        self.with_version(self.version.saturating_add(1), state)
    }

    /// Returns whether this copy of a claim replaces `other`.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.version, &self.state) > (other.version, &other.state)
    }

    /// Returns whether `other` adds nothing to a hold with this claim.
    pub fn covers_claim(&self, other: &Self) -> bool {
        let has_applicant = |other: &Applicant| {
            (self.applicants.iter()).any(|own| own.submitted == other.submitted)
        };
        other.applicants.iter().all(has_applicant)
            && (self.amounts.iter().zip(other.amounts)).all(|(&own, other)| own >= other)
    }

    pub fn without_copy_shard(&self) -> Arc<Self> {
        Arc::new(Self {
            copy_shard: None,
            ..self.clone()
        })
    }

    /// Returns a ledger time that does not follow the start of the time to live.
    pub fn get_start_time(&self) -> Timestamp {
        self.deadline.subtract_ms(self.timeout_ms.into())
    }

    pub fn is_released(&self) -> bool {
        use ClaimState::{Closed, Declined, Deleted, Withdrawn};
        matches!(self.state, Withdrawn | Declined | Deleted | Closed(_))
    }

    /// Returns whether the claim counts at `time`, which is from [`crate::expiry::ExpiryClocks::get_time`].
    pub fn is_active(&self, time: Timestamp) -> bool {
        !self.is_released() && (time <= self.expires_at || self.is_changed())
    }

    pub fn is_unsettled(&self) -> bool {
        matches!(self.state, ClaimState::Submitted | ClaimState::Admitted)
    }

    pub fn has_outcome(&self) -> bool {
        matches!(self.state, ClaimState::Approved | ClaimState::Declined)
    }

    /// Returns whether the state does not follow from the job, so that every shard must store it.
    pub fn is_changed(&self) -> bool {
        self.state >= ClaimState::Extended
    }

    pub fn get_funding(&self) -> Option<&Funding> {
        match &self.state {
            ClaimState::Funded(funding) => Some(funding),
            _ => None,
        }
    }

    pub fn get_booking(&self) -> Option<&Booking> {
        match &self.state {
            ClaimState::Closed(closure) => closure.booking.as_ref(),
            _ => None,
        }
    }

    /// Returns the funding of a claim that is funded or booked.
    pub fn get_last_funding(&self) -> Option<&Funding> {
        (self.get_funding()).or(self.get_booking().map(|booking| &booking.funding))
    }

    /// Returns whether the claim can count: with an earlier book, or until its deletion is committed.
    pub fn is_countable(&self) -> bool {
        !self.is_released() || self.is_changed()
    }

    pub fn is_unconfirmed_closure(&self) -> bool {
        matches!(&self.state, ClaimState::Closed(closure) if closure.confirmed_at.is_none())
    }

    /// Returns the ledger time after which no copy in an earlier state counts or arrives.
    pub fn get_removal_time(&self) -> Timestamp {
        let time = match self.state {
            ClaimState::Withdrawn => self.deadline,
            ClaimState::Closed(Closure {
                confirmed_at: Some(time),
                ..
            }) => self.expires_at.max(time.add_ms(CLOSED_RETENTION_MS)),
            ClaimState::Extended | ClaimState::Funded(_) | ClaimState::Closed(_) => return NEVER,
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
    /// Changes whenever a claim is added, changed or released.
    pub revision: String,
}

/// Returns the revision of a hold with the active `claims`.
pub(crate) fn compute_revision(claims: &[Arc<Claim>]) -> String {
    // An extension is within a funding, which must still find the revision that it names.
    let get_version = |claim: &Claim| claim.get_funding().map_or(0, |_| claim.version);
    let versions = BTreeSet::from_iter(
        claims
            .iter()
            .map(|claim| (claim.id.job_id, get_version(claim))),
    );
    let hash = digest(&SHA256, &wire::encode(&versions));
    String::from_iter(hash.as_ref()[..8].iter().map(|byte| format!("{byte:02x}")))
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
            ClaimState::Approved | ClaimState::Extended => HoldState::Approved,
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
            revision: compute_revision(&claims),
            state,
        };
        hold.job_ids.dedup();
        for Applicant { submitted: id, .. } in claims.iter().flat_map(|claim| &claim.applicants) {
            if !hold.borrower_ids.contains(id) {
                hold.borrower_ids.push(id.clone());
            }
        }
        Some(hold)
    }
}
