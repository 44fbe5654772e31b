//! Tests of the `bulwark` binary, on clusters of real processes.

#![allow(clippy::unwrap_used)]

mod activation;
mod adoption;
mod agents;
mod archive;
mod audit;
mod backup;
mod book_agreement;
mod book_contract;
mod books;
mod borrower_ids;
mod budget;
mod callbacks;
mod collecting_again;
mod commands;
mod consortium;
mod declared_recovery;
mod fencing;
mod growth;
mod history;
mod holds;
mod idempotency;
mod known_bugs;
mod layouts;
mod leaks;
mod listeners;
mod membership;
mod mixed_changes;
mod policies;
mod preconditions;
mod provisioning;
mod recovery;
mod released;
mod retention;
mod revisions;
mod rollouts;
mod rotation;
mod secrets;
mod seed_tables;
mod shard_outage;
mod shard_removal;
mod shell;
mod support;
mod up;
mod upgrade;
