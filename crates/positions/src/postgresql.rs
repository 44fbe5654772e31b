//! Reads positions from the bank's PostgreSQL server, in statements that also find known debt.

mod attempts;
mod connection_string;
mod error;
mod health;
mod hosts;
mod inspection;
mod lookup;
mod parameters;
mod probe;
mod query;
mod timelines;
mod tls;
mod transaction;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use bulwark_node::log_limit::LogLimit;
use bulwark_types::{
    borrower_id::{BorrowerId, BorrowerIdFormat},
    topology::Topology,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::{
    health::{HealthCheck, HealthyHost},
    hosts::Hosts,
    lookup::{Lookup, LookupError},
    probe::Probes,
};
use super::Position;
use crate::config::PostgresqlConfig;

/// A PostgreSQL source is misconfigured or unavailable.
#[derive(Debug, Clone, thiserror::Error)]
#[error("PostgreSQL position source: {0}")]
pub struct PostgresqlError(String);

impl From<anyhow::Error> for PostgresqlError {
    fn from(error: anyhow::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

/// A bank's positions in PostgreSQL.
pub struct PostgresqlSource {
    config: PostgresqlConfig,
    data_directory: PathBuf,
    topology: watch::Receiver<Arc<Topology>>,
    hosts: Hosts,
    /// The result of the last health check. After a failure, lookups fail without waiting.
    healthy_hosts: Mutex<Result<Arc<[HealthyHost]>, PostgresqlError>>,
    unusable_log: LogLimit,
}

impl PostgresqlSource {
    /// Opens no connection. Paths in `config` are relative to `base_directory`.
    pub fn new(
        config: &PostgresqlConfig,
        base_directory: &Path,
        data_directory: &Path,
        topology: watch::Receiver<Arc<Topology>>,
    ) -> Result<Self, PostgresqlError> {
        if config.probes.is_empty() {
            return Err(anyhow!("probes needs at least one borrower with known debt").into());
        }
        Ok(Self {
            config: config.clone(),
            data_directory: data_directory.to_owned(),
            topology,
            hosts: Hosts::new(config, base_directory).context("connection")?,
            healthy_hosts: Mutex::new(Err(anyhow!("it has not been checked yet").into())),
            unusable_log: LogLimit::default(),
        })
    }

    /// Runs a health check that writes no file, and returns a line for each host. Fails if none is usable.
    pub async fn describe_hosts(&self) -> Result<String, PostgresqlError> {
        let (healthy_hosts, errors) = self.run_health_check(true).await?;
        let topology = self.topology.borrow().clone();
        let spellings =
            Probes::new(&self.config.probes, get_id_format(&topology)?)?.list_control_spellings();
        let lines = healthy_hosts.iter().map(|host| {
            let label = self.hosts.get_label(host.index);
            match host.query.count_distinct_ids(&spellings) {
                1 => format!("{label}: usable"),
                count => format!(
                    "{label}: usable, but a lookup runs the query for {count} spellings; for less load, fix the number of digits in borrower_id_format.pattern, or exclude leading zeros"
                ),
            }
        });
        Ok(Vec::from_iter(lines.chain(errors)).join("\n"))
    }

    /// Returns the error that every lookup gets until the next call, if any.
    pub(super) async fn check_health(&self) -> Result<(), PostgresqlError> {
        self.hosts.close_expired_connections();
        let result = (self.run_health_check(false).await).map_err(PostgresqlError::from);
        let mut stored = self.healthy_hosts.lock();
        let (hosts, errors) = result.inspect_err(|error| *stored = Err(error.clone()))?;
        let summarize_hosts = |hosts: &[HealthyHost]| (hosts[0].index, hosts.len());
        let previous = stored
            .as_deref()
            .map_or((0, self.hosts.get_count()), summarize_hosts);
        if summarize_hosts(&hosts) != previous {
            let (host, unusable) = (self.hosts.get_label(hosts[0].index), errors.join("; "));
            tracing::info!(host, unusable, "the usable PostgreSQL hosts have changed");
        }
        *stored = Ok(hosts.into());
        Ok(())
    }

    async fn run_health_check(&self, is_dry_run: bool) -> Result<(Vec<HealthyHost>, Vec<String>)> {
        let topology = self.topology.borrow().clone();
        let previous_hosts = self.healthy_hosts.lock().clone().unwrap_or_default();
        let check = HealthCheck {
            previous_hosts: &previous_hosts,
            config: &self.config,
            hosts: &self.hosts,
            probes: Probes::new(&self.config.probes, get_id_format(&topology)?)?,
            data_directory: self.data_directory.clone(),
            is_dry_run,
        };
        check.check_hosts().await
    }

    pub(super) async fn get_position(
        &self,
        borrower_id: &BorrowerId,
    ) -> Result<Position, PostgresqlError> {
        let healthy_hosts = self.healthy_hosts.lock().clone()?;
        // The probes vouch only for their own format, which may have changed since the request was parsed.
        let topology = self.topology.borrow().clone();
        let id_format = get_id_format(&topology)?;
        let probes = Probes::new(&self.config.probes, id_format)?;
        let borrower_id = BorrowerId::parse(borrower_id.as_submitted(), Some(id_format))
            .context("borrower_id_format has changed")?;
        let spellings = borrower_id.list_spellings(id_format);
        let lookup = Lookup::new(&self.hosts, &healthy_hosts, &probes, &spellings);
        match lookup.read_position().await {
            Ok(position) => Ok(position),
            Err(LookupError::Outage(error)) => Err(error.into()),
            Err(LookupError::Unusable(cause)) => {
                if self.unusable_log.try_acquire() {
                    tracing::warn!(%cause, "a borrower's position in PostgreSQL is unusable");
                }
                Ok(Position::UNUSABLE)
            }
        }
    }
}

fn get_id_format(topology: &Topology) -> Result<&BorrowerIdFormat> {
    topology.settings.borrower_id_format.as_ref().context(
        "the consortium declares no ID format, so another spelling of an ID would find no debt; add [settings.borrower_id_format] to the plan, run `bulwark authority configure`, and install the topology",
    )
}
