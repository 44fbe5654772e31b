//! An agent may answer anything. What leaves this module is a well-formed vote, by the batch's row indexes.

use bulwark_messages::{
    agent_api::{ContributionFailure, ContributionFailureReason},
    batch_api::{CollectionResponse, RowFailure, Vote},
};
use bulwark_types::{
    batch::{InputKind, RowSet},
    wire,
};

use crate::groups::is_quorum;

const MAX_DETAIL_LENGTH: usize = 300;

/// Returns the vote in the `response` to a call for `rows`. A malformed one refuses those rows.
pub(crate) fn parse_vote(response: &[u8], kind: InputKind, rows: RowSet) -> Vote {
    let vote = match wire::decode(response) {
        Ok(CollectionResponse::Vote(vote)) if is_well_formed(&vote, kind, rows.len()) => vote,
        _ => {
            let failure = RowFailure::Refused(ContributionFailure {
                reason: ContributionFailureReason::InvalidResponse,
                detail: "its response is malformed".into(),
                retry_delay: None,
            });
            return Vote {
                input_digest: None,
                reader_mask: 0,
                book_claim: None,
                hold_epoch: 0,
                applications: Vec::new(),
                failures: vec![(rows, failure)],
            };
        }
    };
    let convert_failure = |(indexes, mut failure): (RowSet, RowFailure)| {
        if let RowFailure::Refused(cause)
        | RowFailure::Unavailable(cause)
        | RowFailure::UnusableGroup(cause)
        | RowFailure::UnknownKey(cause) = &mut failure
        {
            cause.detail = cause.detail.chars().take(MAX_DETAIL_LENGTH).collect();
        }
        let selected = rows
            .iter()
            .enumerate()
            .filter(|&(index, _)| indexes.contains(index));
        (selected.map(|(_, row_index)| row_index).collect(), failure)
    };
    let mut failures = Vec::from_iter(vote.failures.into_iter().map(convert_failure));
    let sealed_rows = rows - list_failed_rows(&failures);
    if !is_quorum(vote.reader_mask) && !sealed_rows.is_empty() {
        let failure = RowFailure::UnusableGroup(ContributionFailure {
            reason: ContributionFailureReason::InvalidCandidates,
            detail: "too few members of the group can read its input".into(),
            retry_delay: None,
        });
        failures.push((sealed_rows, failure));
    }
    Vote {
        book_claim: vote.book_claim.filter(|_| kind == InputKind::Positions),
        failures,
        ..vote
    }
}

pub(crate) fn list_failed_rows(failures: &[(RowSet, RowFailure)]) -> RowSet {
    (failures.iter()).fold(RowSet::default(), |all, (rows, _)| all | *rows)
}

fn is_well_formed(vote: &Vote, kind: InputKind, row_count: usize) -> bool {
    let mut sealed_rows = RowSet::from_count(row_count);
    for &(rows, _) in &vote.failures {
        if rows.is_empty() || !(rows - sealed_rows).is_empty() {
            return false;
        }
        sealed_rows = sealed_rows - rows;
    }
    let application_count = match kind {
        InputKind::Positions => 0,
        InputKind::Applications => sealed_rows.len(),
    };
    (vote.input_digest.is_some() || sealed_rows.is_empty())
        && vote.applications.len() == application_count
}

/// Returns whether `failure` counts like silence, since the agent may only be late or cut off.
pub(crate) fn is_lateness(failure: &RowFailure) -> bool {
    matches!(failure, RowFailure::Refused(cause) if cause.reason.may_be_lateness())
}

/// Of its agents' failures, the highest stands for a bank. So an exhausted budget never reads as an outage.
pub(crate) fn get_precedence(failure: &RowFailure) -> u8 {
    match failure {
        RowFailure::Deferred => 0,
        RowFailure::Refused(_) if is_lateness(failure) => 0,
        RowFailure::Unavailable(_) => 1,
        RowFailure::UnknownKey(_) => 2,
        RowFailure::UnusableGroup(_) => 3,
        RowFailure::Refused(cause) => {
            4 + u8::from(cause.reason == ContributionFailureReason::BudgetExhausted)
        }
    }
}
