//! The leases of single jobs, whose inputs the ledger stores. This directory shares no code with the other tests.

mod dishonest_peers;
mod dropouts;
mod forgotten_leases;
mod inputs;
mod lease_attempts;
mod plans;
mod progress;
mod revisions;
mod seed_tables;
mod single_use;
mod support;
