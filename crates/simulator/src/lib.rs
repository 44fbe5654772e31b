//! A seeded, deterministic simulation of one shard, or of three. `docs/internals/testing.md` describes its use.
//!
//! The five ledger replicas (Raft, storage, the sequencer, request handling), the workers (triple generation,
//! evaluation, FROST) and the agents' contributors, submitters and budgets are the production code.
//! The network, disks, clocks and loan desks are models.
//! A violated promise is a panic whose message starts with the promise's number.

mod agents;
mod cluster_scenario;
mod corruption;
mod deposed_leader_scenario;
mod durability_scenario;
mod failover_scenario;
mod faults;
mod outage_scenario;
mod overload_scenario;
mod pause_scenario;
mod scenario;
mod slow_scenario;
mod summary;
mod world;

pub use cluster_scenario::{Changes, run_cluster_seed};
pub use corruption::{build_sample_check, fuzz_seed};
pub use deposed_leader_scenario::run_deposed_leader_seed;
pub use durability_scenario::run_durability_seed;
pub use failover_scenario::{FailoverReport, run_failover_seed};
pub use outage_scenario::run_outage_seed;
pub use overload_scenario::{
    Bottleneck, OverloadConditions, run_overload_seed, run_uniform_overload_seed,
};
pub use pause_scenario::run_pause_seed;
pub use scenario::run_seed;
pub use slow_scenario::{SlowConditions, Target, run_slow_seed};
pub use summary::Summary;
pub use world::performance::Impairment;
