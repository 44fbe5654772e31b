//! Decides which hosts may be read. No host is usable while two servers may both book loans.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::timeout,
};

use super::{
    PostgresqlError, SourceContext,
    connection::{Connection, READ_COMMITTED, SERVER_STATE_QUERY, ServerState},
    error::{QueryError, is_server_stopped},
    timelines::{self, Timelines},
    timing::{HEALTH_CHECK_TIMEOUT, HEDGE_DELAY, MAX_HEALTH_CONNECTION_AGE},
};
use crate::config::PostgresqlMode;

/// Returns a standby's WAL position in bytes, or NULL if it is not connected to an upstream server.
const STREAMED_POSITION_QUERY: &str =
    "SELECT (SELECT pg_last_wal_replay_lsn() - '0/0' FROM pg_stat_wal_receiver)";

/// A host that has passed a health check.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HealthyHost {
    /// In [`super::hosts::Hosts`].
    pub index: usize,
    pub server: ServerState,
    /// Another listed host is an unrelated primary, so either can be an outdated copy of the other.
    pub may_be_copy: bool,
}

/// The result of the last health check. The list is empty only before the first.
pub type HostList = Result<Vec<HealthyHost>, PostgresqlError>;

pub struct HealthChecker {
    context: Arc<SourceContext>,
    probes: Vec<Probe>,
    /// Of the system of the last hosts that have answered.
    pub newest_timeline: Option<bulwark_types::book::Timeline>,
}

/// The health check of one host.
#[derive(Default)]
struct Probe {
    connection: Option<Connection>,
    /// At most one lookup of the host's name, which can outlast a health check.
    resolution: JoinSet<Result<()>>,
}

impl HealthChecker {
    pub fn new(context: Arc<SourceContext>) -> Self {
        let probes = context
            .hosts
            .list
            .iter()
            .map(|_| Probe::default())
            .collect();
        Self {
            context,
            probes,
            newest_timeline: None,
        }
    }

    fn get_label(&self, index: usize) -> &str {
        &self.context.hosts.list[index].label
    }

    /// Returns at least one healthy host, in the order of preference, and the error of each other host.
    pub async fn check_hosts(&mut self) -> Result<(Vec<HealthyHost>, Vec<String>)> {
        let hosts = &self.context.hosts;
        let checks = (self.probes.iter_mut().enumerate())
            .map(|(index, probe)| probe.check_host(&self.context, index));
        let mut results = join_all(checks).await;
        // The answers are not simultaneous, so a primary can have stopped between its own and a promotion.
        let states = Vec::from_iter(results.iter().flatten().copied());
        for (index, result) in results.iter_mut().enumerate() {
            if let Ok(server) = *result
                && !server.is_standby
                && states
                    .iter()
                    .any(|other| has_earlier_timeline(server, *other))
            {
                match self.probes[index].check_host(&self.context, index).await {
                    // It may still book loans, so its first answer counts.
                    Err(error) if !is_server_stopped(&error) => {}
                    second_result => *result = second_result,
                }
            }
        }
        let servers = Vec::from_iter(results.iter().map(|result| result.as_ref().ok().copied()));
        let timelines =
            (self.update_timelines(servers.clone()).await).context(timelines::FILE_NAME)?;
        let newest = (servers.iter().flatten()).map(|server| timelines.get_newest(server.database));
        self.newest_timeline = newest.max().or(self.newest_timeline);
        let (mut healthy_hosts, mut errors) = (Vec::new(), Vec::new());
        for (index, result) in results.into_iter().enumerate() {
            let check_server = |server: ServerState| {
                timelines.check_database(server.database)?;
                hosts.check_server(server)?;
                let may_be_copy = (servers.iter().flatten()).any(|other| {
                    other.database.system_identifier != server.database.system_identifier
                });
                Ok(HealthyHost {
                    index,
                    server,
                    may_be_copy,
                })
            };
            match result.and_then(check_server) {
                Ok(host) => healthy_hosts.push(host),
                Err(error) => errors.push(format!("{}: {error:#}", self.get_label(index))),
            }
        }
        ensure!(!healthy_hosts.is_empty(), "{}", errors.join("; "));
        self.check_single_primary(&servers)?;
        for primary in healthy_hosts.iter().filter(|host| !host.server.is_standby) {
            for (index, server) in servers.iter().enumerate() {
                if server.is_some_and(|server| is_earlier_standby(server, primary.server)) {
                    self.check_upstream(index, primary.index).await?;
                }
            }
        }
        healthy_hosts.sort_by_key(|host| !hosts.is_preferred(host.server));
        Ok((healthy_hosts, errors))
    }

    /// The file is read each time, so that deleting it needs no restart.
    async fn update_timelines(&self, servers: Vec<Option<ServerState>>) -> Result<Timelines> {
        let context = self.context.clone();
        let update_file = move || {
            let addresses =
                Vec::from_iter(context.hosts.list.iter().map(|host| host.address.clone()));
            let stored = Timelines::load_file(&context.data_directory)?;
            let mut timelines = stored.clone();
            timelines.record_servers(
                &servers,
                &addresses,
                context.config.mode == PostgresqlMode::Follow,
            );
            if timelines != stored && !context.is_dry_run {
                timelines.save_file(&context.data_directory)?;
            }
            Ok(timelines)
        };
        spawn_blocking(update_file).await?
    }

    /// Fails if a standby receives WAL that cannot come from the promoted host. Then the former primary
    /// is still running, although it is not listed or the agent cannot reach it.
    async fn check_upstream(&self, standby_index: usize, primary_index: usize) -> Result<()> {
        let [standby, primary] = [standby_index, primary_index].map(|index| {
            self.probes[index]
                .connection
                .as_ref()
                .expect("the host has just answered")
        });
        let row = standby
            .query_row(&format!("{READ_COMMITTED} {STREAMED_POSITION_QUERY}"))
            .await?;
        let Some(position) = row.get(0).map(str::parse::<u64>).transpose()? else {
            return Ok(());
        };
        let query = format!(
            "{READ_COMMITTED} SELECT pg_current_wal_lsn() - '0/0' >= {position} AND EXISTS (TABLE pg_stat_replication)"
        );
        ensure!(
            primary.query_row(&query).await?.get(0) == Some("t"),
            "{} was promoted, but {} follows another primary, so either can be out of date; make both follow one primary, or remove the outdated one from connection",
            self.get_label(primary_index),
            self.get_label(standby_index)
        );
        Ok(())
    }

    /// Loans can be booked on either of two primaries. Snapshots of unrelated ones show by a stored `as_of`
    /// how current they are.
    fn check_single_primary(&self, servers: &[Option<ServerState>]) -> Result<()> {
        let primaries = (servers.iter().enumerate())
            .filter_map(|(index, server)| {
                Some((index, server.filter(|server| !server.is_standby)?))
            })
            .filter(|(_, server)| self.context.hosts.check_server(*server).is_ok());
        for (first_index, first) in primaries.clone() {
            for (second_index, second) in primaries.clone() {
                if first.start_time_us != second.start_time_us
                    && (self.context.config.mode == PostgresqlMode::Follow
                        || first.database.system_identifier == second.database.system_identifier)
                {
                    bail!(
                        "{} and {} are two primaries, so either can be out of date; stop one or remove it from connection",
                        self.get_label(first_index),
                        self.get_label(second_index)
                    );
                }
            }
        }
        Ok(())
    }
}

impl Probe {
    async fn check_host(
        &mut self,
        context: &Arc<SourceContext>,
        index: usize,
    ) -> Result<ServerState> {
        (timeout(HEALTH_CHECK_TIMEOUT, self.read_state(context, index)).await)
            .map_err(|_| QueryError::NoResponse(HEALTH_CHECK_TIMEOUT))?
    }

    async fn read_state(
        &mut self,
        context: &Arc<SourceContext>,
        index: usize,
    ) -> Result<ServerState> {
        let host = &context.hosts.list[index];
        (self.connection)
            .take_if(|connection| connection.opened_at.elapsed() > MAX_HEALTH_CONNECTION_AGE);
        if self.connection.is_none() && self.resolution.is_empty() {
            let context = context.clone();
            (self.resolution).spawn(async move { context.hosts.list[index].resolve_name().await });
        }
        // A slow name server delays only the change to a new address.
        let limit = if host.is_resolved() {
            HEDGE_DELAY
        } else {
            HEALTH_CHECK_TIMEOUT
        };
        if let Ok(Some(result)) = timeout(limit, self.resolution.join_next()).await {
            result??;
        }
        let statements = format!("{READ_COMMITTED} {SERVER_STATE_QUERY}");
        let rows = host.run_hedged(&mut self.connection, &statements).await?;
        ServerState::parse(rows.first().context("the server returned no state")?)
    }
}

/// Such a standby follows either a former primary, or `primary` since after its last restartpoint.
fn is_earlier_standby(server: ServerState, primary: ServerState) -> bool {
    server.is_standby && has_earlier_timeline(server, primary)
}

fn has_earlier_timeline(server: ServerState, other: ServerState) -> bool {
    server.database.system_identifier == other.database.system_identifier
        && server.database.timeline < other.database.timeline
}
