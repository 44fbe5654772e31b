//! The sequencer with scripted agents, in virtual time.

#![allow(clippy::unwrap_used)]

mod agents;
mod groups;
mod isolation;
mod missing_banks;
mod random_faults;
mod saved_jobs;
mod slow_banks;
mod world;
