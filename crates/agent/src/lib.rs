//! A bank's agent: the HTTP API, position sources, contributions and webhooks.
//!
//! It is the only process that handles the bank's plaintext. It keeps no job state, so it can
//! restart at any time; its data directory holds its journal and a few small records.

mod agent;
mod agent_metrics;
pub mod book_status;
mod books;
mod callback_holds;
mod callbacks;
mod contribution;
mod contributor;
mod contributor_host;
mod credentials;
mod cursor;
mod heartbeats;
mod history;
mod hold_host;
mod http;
mod key_issuer;
mod key_lookup;
mod key_set;
mod late_agents;
mod ledger;
mod ledger_clock;
mod liveness;
mod membership;
mod policies;
mod reachability;
mod readers;
mod revisions;
mod runtime;
mod secret_evidence;
mod secret_scan;
mod settled_revision;
mod shard;
mod shards;
mod submission;
mod submit_error;
mod tls;
mod validation;
mod witness;

use bulwark_node::{agent_config as config, log_limit};
use bulwark_positions as positions;
pub use credentials::is_valid_token;
pub use http::build_openapi;
pub use runtime::{check_config, run};
