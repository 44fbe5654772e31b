//! What every Bulwark process shares: configuration, identity, reloading, logs, the admin server
//! and signals.

mod admin;
mod config_file;
mod context;
mod process;
mod reload;

pub use admin::Readiness;
pub use config_file::ConfigFile;
pub use context::{NodeContext, bind_listener};
pub use process::{AGENT_THREAD_COUNT_VARIABLE, run_node};
