//! The messages of the agent's and the ledger's services, and the documents of the HTTP API.
//! [`bulwark_types::wire`] has the encoding. Nothing here opens a socket or reads a clock.

pub mod agent_api;
pub mod batch_api;
pub mod callback_cursor;
mod contribution_failure;
pub mod document;
pub mod heartbeat;
pub mod issued_key;
pub mod key_lookup;
pub mod lease_api;
pub mod ledger_api;
pub mod worker_keys;
