//! Decides which hosts lookups may use.

use std::{
    path::PathBuf,
    sync::OnceLock,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::{
    attempts::run_attempts,
    hosts::Hosts,
    inspection::{QueryProperties, inspect_query},
    probe::Probes,
    query::ValidatedQuery,
    timelines::{self, Timelines},
    transaction::ServerState,
};
use crate::config::PostgresqlConfig;

/// Returns a standby's WAL position in bytes, or NULL if it is not connected to an upstream server.
const STREAMED_POSITION_QUERY: &str =
    "SELECT (SELECT pg_last_wal_replay_lsn() - '0/0' FROM pg_stat_wal_receiver)";

/// How often one check can run the query for every probe, with the inspection of a joined `UNION`.
const MAX_PROBE_ROUND_COUNT: u32 = 6;

/// A host that has passed a health check.
pub struct HealthyHost {
    /// In [`Hosts`].
    pub index: usize,
    pub server: ServerState,
    pub query: ValidatedQuery,
    pub properties: QueryProperties,
    /// What the two statements of a lookup take for a probe.
    pub lookup_duration: Duration,
}

pub struct HealthCheck<'a> {
    pub config: &'a PostgresqlConfig,
    pub hosts: &'a Hosts,
    pub probes: Probes<'a>,
    /// Those that passed the last check.
    pub previous_hosts: &'a [HealthyHost],
    pub data_directory: PathBuf,
    /// Leaves `data_directory` unchanged.
    pub is_dry_run: bool,
}

impl HealthCheck<'_> {
    /// Returns at least one healthy host, in the order of preference, and the error of each other host.
    pub async fn check_hosts(&self) -> Result<(Vec<HealthyHost>, Vec<String>)> {
        let checks = (0..self.hosts.get_count()).map(|index| self.check_host(index));
        let (servers, results): (Vec<_>, Vec<_>) = join_all(checks).await.into_iter().unzip();
        let timelines =
            (self.update_timelines(servers.clone()).await).context(timelines::FILE_NAME)?;
        let primary_check = self.check_single_primary(&results);
        let (mut healthy_hosts, mut errors) = (Vec::new(), Vec::new());
        for (index, result) in results.into_iter().enumerate() {
            match result.and_then(|host| {
                timelines
                    .check_database(host.server.database)
                    .map(|()| host)
            }) {
                Ok(host) => healthy_hosts.push(host),
                Err(error) => errors.push(format!("{}: {error:#}", self.hosts.get_label(index))),
            }
        }
        ensure!(!healthy_hosts.is_empty(), "{}", errors.join("; "));
        primary_check?;
        for primary in healthy_hosts.iter().filter(|host| !host.server.is_standby) {
            for (index, server) in servers.iter().enumerate() {
                if server.is_some_and(|server| is_earlier_standby(server, primary.server)) {
                    self.check_upstream(index, primary.index).await?;
                }
            }
        }
        healthy_hosts.sort_by_key(|host| !self.hosts.is_preferred(host.server));
        Ok((healthy_hosts, errors))
    }

    /// Also returns the server's state if it has answered, since an unusable one can show a promotion.
    async fn check_host(&self, index: usize) -> (Option<ServerState>, Result<HealthyHost>) {
        let (config, probes) = (self.config, &self.probes);
        let last_state = Mutex::new(None);
        let extension = OnceLock::new();
        let attempt = |_| async {
            let (transaction, server) = self.hosts.begin_transaction(index).await?;
            *last_state.lock() = Some(server);
            self.hosts.check_server(&transaction, server).await?;
            let query =
                ValidatedQuery::new(&transaction, &config.query, config.amount_unit).await?;
            let start = Instant::now();
            probes.check_debts(&query, &transaction).await?;
            let lookup_duration = 2 * start.elapsed();
            extension.get_or_init(|| MAX_PROBE_ROUND_COUNT * start.elapsed());
            // The probes' rows must not depend on the borrower of their statement.
            probes
                .fetch_verified_rows(&query, &transaction, &[])
                .await?;
            let properties = inspect_query(&transaction, &query, probes, config).await?;
            Ok(HealthyHost {
                index,
                server,
                query,
                properties,
                lookup_duration,
            })
        };
        let previous = self.previous_hosts.iter().find(|host| host.index == index);
        let expected_duration = previous.map_or(Duration::ZERO, |host| host.lookup_duration);
        let get_extension = || extension.get().copied().unwrap_or_default();
        let result = run_attempts(attempt, || false, expected_duration, get_extension).await;
        let healthy_state = result.as_ref().ok().map(|host| host.server);
        (healthy_state.or(last_state.into_inner()), result)
    }

    /// The file is read each time, so that deleting it needs no restart.
    async fn update_timelines(&self, servers: Vec<Option<ServerState>>) -> Result<Timelines> {
        let (data_directory, is_dry_run) = (self.data_directory.clone(), self.is_dry_run);
        let labels = Vec::from_iter(
            (0..servers.len()).map(|index| self.hosts.get_address(index).to_owned()),
        );
        let update_file = move || {
            let stored = Timelines::load_file(&data_directory)?;
            let mut timelines = stored.clone();
            timelines.record_servers(&servers, &labels);
            if timelines != stored && !is_dry_run {
                timelines.save_file(&data_directory)?;
            }
            Ok(timelines)
        };
        spawn_blocking(update_file).await?
    }

    /// Fails if a standby receives WAL that cannot come from the promoted host. Then the former primary
    /// is still running, although it is not listed or the agent cannot reach it.
    async fn check_upstream(&self, standby_index: usize, primary_index: usize) -> Result<()> {
        let (standby, _) = self.hosts.begin_transaction(standby_index).await?;
        let row = standby.query_row(STREAMED_POSITION_QUERY).await?;
        let Some(position) = row.get(0).map(str::parse::<u64>).transpose()? else {
            return Ok(());
        };
        let (primary, _) = self.hosts.begin_transaction(primary_index).await?;
        let query = format!(
            "SELECT pg_current_wal_lsn() - '0/0' >= {position} AND EXISTS (TABLE pg_stat_replication)"
        );
        ensure!(
            primary.query_row(&query).await?.get(0) == Some("t"),
            "{} was promoted, but {} follows another primary, so either can be out of date; make both follow one primary, or remove the outdated one from connection",
            self.hosts.get_label(primary_index),
            self.hosts.get_label(standby_index)
        );
        Ok(())
    }

    /// Loans can be booked on either of two primaries, unless `lag_query` shows that both are current.
    /// It cannot show that for a promoted standby, which no longer receives its former primary's loans.
    fn check_single_primary(&self, results: &[Result<HealthyHost>]) -> Result<()> {
        let primaries = (results.iter().flatten()).filter(|host| !host.server.is_standby);
        let mut pairs = (primaries.clone())
            .flat_map(|first| primaries.clone().map(move |second| (first, second)));
        let conflict = pairs.find(|(first, second)| {
            let (database, other) = (first.server.database, second.server.database);
            first.server.start_time_us != second.server.start_time_us
                && (self.config.lag_query.is_none()
                    || (database.system_identifier == other.system_identifier && database != other))
        });
        if let Some((first, second)) = conflict {
            bail!(
                "{} and {} are two primaries, so either can be out of date; stop one or remove it from connection, or if they replicate logically, set lag_query",
                self.hosts.get_label(first.index),
                self.hosts.get_label(second.index)
            );
        }
        Ok(())
    }
}

/// Such a standby follows either a former primary, or `primary` since after its last restartpoint.
fn is_earlier_standby(server: ServerState, primary: ServerState) -> bool {
    server.is_standby
        && server.database.system_identifier == primary.database.system_identifier
        && server.database.timeline < primary.database.timeline
}
