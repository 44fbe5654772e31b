//! One bank's holds, with the production code of its agents and of the shards' tables, in virtual time.

#![allow(clippy::unwrap_used)]

mod changes;
mod counting;
mod expiries;
mod faults;
mod losses;
mod model;
mod releases;
mod removals;
mod role_change;
mod support;
