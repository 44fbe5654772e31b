//! Batch leases in the state machine, and the leader's choices about them.
#![allow(clippy::unwrap_used)]

mod admission;
mod attempts;
mod blocks;
mod holds;
mod imports;
mod random_logs;
mod results;
mod sibling_registers;
mod support;
