//! A bank's holds: applications that it adds to its own position, so that every other check counts them.
//!
//! Invariant: from the moment at which a claim's check is submitted, every vote of the bank that a shard
//! admits has counted the claim, unless that check is never admitted. So of two racing checks, at least
//! one sees the other. `membership` has the argument.
//!
//! The shards store every admitted claim, and each agent has all claims in memory and in a file. Both
//! copies are encrypted. All I/O is the [`Host`]'s, so the agent and the model test run the same code.

mod cipher;
mod claim;
mod claim_store;
mod file;
mod host;
mod keeper;
mod membership;
pub mod timing;

pub use claim::{Amounts, ClaimId, Funding, Hold, HoldState};
pub use claim_store::HeldClaims;
pub use file::FileWrite;
pub use host::{Host, JobOutcome};
pub use keeper::{HoldError, HoldKeeper, NewClaim};
