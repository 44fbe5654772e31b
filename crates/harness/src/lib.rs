//! `bulwark bench`: replays a trace open loop through the agents' HTTP API, injects faults, and
//! checks the client-side history against the service's promises.
//!
//! A run has three phases. The *measurement* replays the trace under the faults. The *audit* ends
//! all faults, waits for the remaining callbacks and reads the jobs and accounts back. The *check*
//! is a pure function of the recorded history, so verification never delays the load.

mod arguments;
mod books;
mod check;
mod command;
mod faults;
mod history;
mod input;
mod json_lines;
mod key_set;
mod ledger_monitor;
mod load;
mod outcome;
mod plaintext;
mod races;
mod report;
mod run;
mod setup;
#[cfg(test)]
mod testing;
mod trace;
mod usage;
mod workload;

pub use arguments::BenchArguments;
pub use command::run_bench;
pub use faults::shim;
