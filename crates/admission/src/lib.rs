//! Admission control: the [`Scheduler`] of a shard's leader. It has no I/O and no clock.
//!
//! `docs/internals/admission.md` describes the rules, and `journal/admission-scheduler.md` what each one gains.

mod background;
mod capacity;
mod commits;
mod constants;
mod estimates;
mod forecast;
mod groups;
mod pipeline;
mod queue;
mod rows;
mod scheduler;
mod vote_latency;

pub use constants::{RETRY_AFTER_MS, SILENT_BANK_MS};
pub use estimates::StageRate;
pub use groups::GroupSupply;
pub use queue::{RowClass, RowDemand};
pub use scheduler::{Decision, Refusal, Scheduler, SchedulerStatus};
