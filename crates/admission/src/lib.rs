//! Admission control: the [`Scheduler`] of a shard's leader. It has no I/O and no clock.
//!
//! `docs/internals/admission.md` describes the rules, and `journal/admission-latency-and-queue.md` what each one gains.

mod background;
mod constants;
mod demand;
mod estimates;
mod forecast;
mod groups;
mod measurements;
mod queue;
mod rows;
mod scheduler;
mod supply;
mod window;

pub use constants::{RETRY_AFTER_MS, SILENT_BANK_MS};
pub use demand::{RowClass, RowDemand};
pub use estimates::StageRate;
pub use scheduler::{Decision, Refusal, Scheduler, SchedulerStatus};
pub use supply::{GroupSupply, PathDelays};
