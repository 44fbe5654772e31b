//! How a shard's leader takes checks through batches to their leases. `docs/internals/batches.md` describes the protocol.
//!
//! [`Sequencer`] has no I/O and no clock. Its owner passes in ledger time, and carries out its [`Action`]s.

mod agents;
mod backlog;
mod batch;
mod groups;
mod readiness;
mod row;
mod sequencer;
mod sequencer_metrics;
mod source;
pub mod timing;
mod view;
mod vote;

pub use agents::Route;
pub use row::{Row, RowError, SavedJob};
pub use sequencer::{Action, AgentCall, CallId, ReadyRows, Sequencer};
pub use sequencer_metrics::register_metrics;
pub use view::{AgentStatus, BankView, GroupFacts, GroupView, ShardView};
