//! The protocol between the replicas of a shard.

mod client;
mod fencing;
mod message;
mod pre_vote;
mod probe;
mod sequencer;
mod server;
mod snapshot_receiver;
mod transfer_test;
mod validation;

pub(crate) use client::ClientFactory;
pub(crate) use message::Report;
pub(crate) use pre_vote::{read_election_state, run_pre_vote};
pub(crate) use probe::{build_report, probe_peers, spawn_probe};
pub(crate) use server::Server;
pub(crate) use transfer_test::request_transfer_test;
