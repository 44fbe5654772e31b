//! A bank's answer to a batch: which rows it contributes to, what that costs their submitters, and the sealed input.
//!
//! Invariant: a row counts only after its audit line and its charge are durable, and the bank's other agents
//! have the charge or the shards have excused them. No failure depends on whether the bank knows the borrower.
//!
//! All I/O is the [`Host`]'s, so the agent and the simulator run the same code.

mod borrower_hasher;
mod contribution_metrics;
mod contributor;
mod delay;
mod former_format;
mod host;
mod input_store;
mod refusal;
mod refused_budgets;
pub mod timing;

pub use borrower_hasher::BorrowerHasher;
pub use contributor::{Contributor, KeyCache};
pub use former_format::FormerFormat;
pub use host::{GroupReaders, Host, Positions};
pub use refusal::{JournalUnavailable, Refusal, group_failures};
