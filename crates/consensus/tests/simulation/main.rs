//! A seeded deterministic simulation of one shard, over the production code.
//!
//! `SIMULATION_SEEDS=FIRST..END` selects the seeds of the random and the measuring tests, and
//! `RUST_LOG` shows a replayed seed's events.

mod checker;
mod clients;
mod declared_recovery;
mod exclusion_traces;
mod fuzzing;
mod histories;
mod leadership;
mod ledger_time;
mod links;
mod machine;
mod network;
mod peer_messages;
mod random_faults;
mod readiness;
mod recovery_traces;
mod scenarios;
mod slow_replicas;
mod world;
