//! A bank's agent: the HTTP API, position sources, contributions and webhooks.

mod config;

pub use config::{AgentConfig, PositionSourceConfig, QueryBudgetConfig, SecretString, TlsConfig};
