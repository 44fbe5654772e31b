//! A bank's holds: applications that it adds to its own position, so that every other check counts them.
//!
//! Invariant: from the moment at which a claim's check is submitted, every vote of the bank that a shard
//! admits has counted the claim, unless that check is never admitted. So of two racing checks, at least
//! one sees the other. `membership` has the argument.
//!
//! The shards store every admitted claim, and each agent has all claims in memory and in a file. Both
//! copies are encrypted. All I/O is the [`Host`]'s, so the agent and the model test run the same code.

mod ages;
mod applicant;
mod borrower_index;
mod cipher;
mod claim;
mod claim_store;
mod expiry;
mod file;
mod format_v1;
mod held_claims;
mod host;
mod keeper;
mod membership;
mod pending_entries;
pub mod timing;

pub use ages::BootTime;
pub use claim::{Amounts, ClaimId, Funding, Hold, HoldState};
pub use file::{FILE_NAME, FileWrite, count_file_holds};
pub use held_claims::{BookedLoans, EarlierBook, FundedLoan, HeldClaims};
pub use host::{Host, JobOutcome};
pub use keeper::{HoldError, HoldKeeper, NewClaim};
