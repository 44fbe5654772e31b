//! The PostgreSQL source against real servers, which each test starts.
//!
//! `POSTGRESQL_BINARY_DIRECTORY` selects the server's programs. The default is Debian's newest.

#![allow(clippy::unwrap_used)]

mod changes;
mod connections;
mod contract;
mod failover;
mod hidden_debt;
mod installation;
mod keys;
mod load;
mod migrations;
mod plans;
mod reloads;
mod snapshots;
mod support;
mod tls;
mod units;
