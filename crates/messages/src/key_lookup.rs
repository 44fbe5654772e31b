//! Combines the answers of an idempotency key's owners to `FindSubmission`.
//!
//! Several owners have a job only after a recovery, which can bring back a job that retention had deleted
//! or that was never committed. Invariant: such a job hides no job that a client can have been given since.

use bulwark_types::time::Timestamp;

use crate::ledger_api::BankResponse;

/// Returns the answer for the key as a whole, given the `responses` of all owners of one route.
pub fn merge_lookups(responses: impl IntoIterator<Item = BankResponse>) -> BankResponse {
    let compute_priority = |response: &BankResponse| match response {
        BankResponse::NotFound => (0, Timestamp(0)),
        BankResponse::OutcomeLost(_) => (1, Timestamp(0)),
        BankResponse::Job(record) => (2, record.header.deadline),
        // The route is outdated, so it may lack an owner.
        _ => (3, Timestamp(0)),
    };
    (responses.into_iter().max_by_key(compute_priority)).unwrap_or(BankResponse::NotFound)
}
