//! Reads the claims of format version 1, which release 28eb9ef9 has stored.

use bulwark_types::{TIMEOUT_RANGE_MS, ids::ShardId, time::Timestamp};
use serde::Deserialize;

use crate::{
    applicant::Applicant,
    claim::{Amounts, Claim, ClaimId, ClaimState, Closure, Funding},
};

#[derive(Deserialize)]
enum ClaimStateV1 {
    Submitted,
    Withdrawn,
    Admitted,
    Unknown,
    Approved,
    Declined,
    Deleted,
    Funded(Funding),
    Closed(Timestamp),
}

#[derive(Deserialize)]
pub(crate) struct ClaimV1 {
    id: ClaimId,
    hold_id: String,
    borrower_ids: Vec<String>,
    amounts: Amounts,
    shard: ShardId,
    recovery_id: u64,
    copy_shard: Option<ShardId>,
    deadline: Timestamp,
    expires_at: Timestamp,
    state: ClaimStateV1,
}

impl From<ClaimV1> for Claim {
    fn from(claim: ClaimV1) -> Self {
        // The versions are those of the stored entries.
        let (version, state) = match claim.state {
            ClaimStateV1::Submitted => (0, ClaimState::Submitted),
            ClaimStateV1::Withdrawn => (0, ClaimState::Withdrawn),
            ClaimStateV1::Admitted => (0, ClaimState::Admitted),
            ClaimStateV1::Unknown => (0, ClaimState::Unknown),
            ClaimStateV1::Approved => (0, ClaimState::Approved),
            ClaimStateV1::Declined => (0, ClaimState::Declined),
            ClaimStateV1::Deleted => (1, ClaimState::Deleted),
            ClaimStateV1::Funded(funding) => (2 + funding.funded_at.0, ClaimState::Funded(funding)),
            ClaimStateV1::Closed(time) => {
                let closure = Closure {
                    confirmed_at: Some(time),
                    booking: None,
                };
                (u64::MAX, ClaimState::Closed(closure))
            }
        };
        Self {
            id: claim.id,
            request_id: None,
            hold_id: claim.hold_id,
            applicants: claim
                .borrower_ids
                .into_iter()
                .map(Applicant::from_text)
                .collect(),
            amounts: claim.amounts,
            shard: claim.shard,
            recovery_id: claim.recovery_id,
            copy_shard: claim.copy_shard,
            deadline: claim.deadline,
            timeout_ms: *TIMEOUT_RANGE_MS.end(),
            expires_at: claim.expires_at,
            created_at: None,
            initial_age_ms: 0,
            lost_ms: 0,
            version,
            state,
        }
    }
}
