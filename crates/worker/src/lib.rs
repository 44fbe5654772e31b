//! One member of a worker group. [`Worker`] is the protocol, without sockets, disk or clock.
//!
//! Every member generates blocks and evaluates leases on request. One member also coordinates: it
//! talks to the ledger, plans the stock and names other members for the rows that a first plan leaves unfinished.
//! Safety never depends on there being only one coordinator.
//! `docs/internals/workers.md` describes the protocol.

mod block_store;
mod clock;
mod config;
mod context;
mod coordinator;
mod election;
mod incarnations;
mod io;
mod lateness;
mod link;
mod liveness;
mod member;
mod member_set;
pub mod message;
mod runtime;
mod seats;
mod seeds;
mod spare_batches;
mod timing;
mod utilization;
mod worker;

pub use crate::{
    config::WorkerConfig,
    io::{Counters, LedgerCall, Now, Output, WorkerSetup, WorkerStatus},
    member_set::MemberSet,
    message::Message,
    runtime::{check_data_directory, run},
    worker::Worker,
};
