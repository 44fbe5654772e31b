//! An agent's journal: one checksummed log of the requests that it has answered, from which both its
//! audit lines and its query budgets are derived.
//!
//! A row is durable before its answer leaves. No crash, damaged file, deleted file or clock step makes a
//! budget lower than the contributions that have left: records that cannot be read count as if they had
//! exhausted every budget, or the agent's share of it, unless a sibling has them. The journal has no borrower ID and no amount.
//!
//! `budget` and `siblings` have the rules, without I/O. `log` and `index` have the files.

mod audit_files;
mod budget;
mod clock;
mod error;
mod export;
mod index;
mod journal;
mod log;
mod position;
mod record;
mod run;
mod segment;
mod siblings;
pub mod timing;

pub use budget::{
    BucketKey, BudgetKeys, Charge, Denial, JobRequest, Limits, Query, Table, build_bucket_key,
};
pub use clock::{HostTime, Uptime, format_date};
pub use error::JournalError;
pub use export::export_audit_lines;
pub use journal::{
    CompletedSync, ExchangeMessage, Files, Journal, MemoryJournal, MemoryTable, PendingExchange,
    PendingSync, Row, Settings, request_loss_acceptance,
};
pub use record::{AuditRow, Outcome};
pub use siblings::{Release, Ticket};
