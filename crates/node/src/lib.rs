//! What every Bulwark process shares: configuration, identity, reloading, logs, the admin server
//! and signals.

mod admin;
pub mod agent_config;
mod agent_threads;
mod config_file;
mod context;
mod data_directory;
mod data_link;
mod database_files;
mod http;
mod identity;
pub mod log_limit;
mod logger;
mod pem_files;
mod policy_versions;
mod process;
mod readiness;
mod records;
mod reload;
#[cfg(feature = "testing")]
mod testing;
mod toml_file;

pub use agent_threads::AGENT_THREAD_COUNT_VARIABLE;
pub use config_file::{AgentTable, ConfigFile};
pub use context::{NodeContext, bind_listener, check_installed_files};
pub use data_directory::create_data_directory;
pub use data_link::{DATA_LINK, find_data_directory, update_data_link};
pub use database_files::check_database_files;
pub use http::{serve_routes, serve_status_routes};
pub use identity::export_certificate_expiry;
pub use pem_files::{read_certificates, read_private_key, read_trusted_certificates};
pub use process::run_node;
pub use readiness::{FaultReport, Readiness};
pub use records::load_records;
pub use reload::{load_topology, reload_on_change};
pub use toml_file::{convert_toml, list_toml_strings, parse_toml, remove_value};
