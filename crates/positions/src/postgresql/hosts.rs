//! Starts each transaction on the first suitable host that responds.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use deadpool::managed::QueueMode;
use deadpool_postgres::{Manager, Metrics, Object, Pool, PoolError, Runtime};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use tokio_postgres::Config;

use super::{
    connection_string::{ConnectionOptions, HostAddress},
    error::QueryError,
    tls::TlsOptions,
    transaction::{Connector, DatabaseId, ServerState, Transaction},
};
use crate::config::PostgresqlConfig;

/// In each host's pool. Its [`Connector`] can open one more.
const MAX_CONNECTION_COUNT: usize = 15;
/// The time for a host to start a transaction, including the wait for a connection.
const BEGIN_TIMEOUT: Duration = Duration::from_millis(1500);
/// The time after which the next host is tried as well.
const FAILOVER_DELAY: Duration = Duration::from_millis(250);
/// Covers name resolution, TCP, TLS and authentication.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_MAX_LAG_SECONDS: u32 = 30;
/// A WAL receiver proves nothing, since its upstream can be a standby that has lost the primary.
const STANDBY_LAG_QUERY: &str =
    "SELECT extract(epoch FROM clock_timestamp() - pg_last_xact_replay_timestamp())";

/// The value of `target_session_attrs`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Target {
    Any,
    ReadWrite,
    ReadOnly,
    Primary,
    Standby,
    PreferStandby,
}

const TARGETS: [(&str, Target); 6] = [
    ("any", Target::Any),
    ("read-write", Target::ReadWrite),
    ("read-only", Target::ReadOnly),
    ("primary", Target::Primary),
    ("standby", Target::Standby),
    ("prefer-standby", Target::PreferStandby),
];

impl Target {
    fn accepts(self, state: ServerState) -> bool {
        match self {
            Self::Any | Self::PreferStandby => true,
            Self::ReadWrite => !state.is_read_only,
            Self::ReadOnly => state.is_read_only,
            Self::Primary => !state.is_standby,
            Self::Standby => state.is_standby,
        }
    }
}

struct Host {
    label: String,
    /// The name and the port, which can be part of a password unless a server answers there.
    address: String,
    pool: Pool,
    connector: Arc<Connector>,
    /// The database to which the address now leads, and the creation time of the first connection to it.
    destination: Mutex<Option<(DatabaseId, std::time::Instant)>>,
    has_lag_query: bool,
}

impl Host {
    fn new(
        (index, address): &(usize, HostAddress),
        mut config: Config,
        tls: &TlsOptions,
        has_lag_query: bool,
    ) -> Result<Self> {
        let ssl_mode = tls.get_ssl_mode(address);
        config
            .host(&address.name)
            .port(address.port)
            .ssl_mode(ssl_mode);
        if let Some(ip_address) = &address.ip_address {
            config.hostaddr((ip_address.parse()).context("hostaddr is not an IP address")?);
        }
        let tls = tls.build_connector(ssl_mode)?;
        let pool = Pool::builder(Manager::new(config.clone(), tls.clone()))
            .max_size(MAX_CONNECTION_COUNT)
            .queue_mode(QueueMode::Lifo)
            .runtime(Runtime::Tokio1)
            .wait_timeout(Some(BEGIN_TIMEOUT))
            .create_timeout(Some(CONNECT_TIMEOUT))
            .build()?;
        Ok(Self {
            label: address.build_label(*index),
            address: format!("{}:{}", address.name, address.port),
            pool,
            connector: Arc::new(Connector {
                config,
                tls,
                permit: Semaphore::new(1),
            }),
            destination: Mutex::default(),
            has_lag_query,
        })
    }

    /// One address can balance several copies, if each transaction shows by `lag_query` that its copy is current.
    fn is_replaced(&self, expected: DatabaseId, actual: DatabaseId) -> bool {
        let is_other_copy = actual.system_identifier != expected.system_identifier;
        actual != expected && !(is_other_copy && self.has_lag_query)
    }

    /// Returns whether the address may have moved to another server since a connection was opened.
    fn is_expired(&self, metrics: &Metrics, max_age: Duration) -> bool {
        metrics.age() > max_age
            || (self.destination.lock()).is_some_and(|(_, since)| metrics.created < since)
    }

    async fn begin_transaction(&self, max_age: Duration) -> Result<(Transaction, ServerState)> {
        loop {
            // In a task, so that a connection that opens too late for this lookup serves the next.
            let pool = self.pool.clone();
            let connection = match tokio::spawn(async move { pool.get().await }).await? {
                Ok(connection) => connection,
                Err(PoolError::Backend(error)) => bail!(QueryError::from(error)),
                Err(_) => bail!("all {MAX_CONNECTION_COUNT} connections are busy"),
            };
            let metrics = *Object::metrics(&connection);
            if self.is_expired(&metrics, max_age) {
                drop(Object::take(connection));
                continue;
            }
            match Transaction::begin(connection, self.connector.clone()).await {
                Ok((transaction, state)) => {
                    let mut destination = self.destination.lock();
                    if destination.is_none_or(|(database, since)| {
                        self.is_replaced(database, state.database) && metrics.created >= since
                    }) {
                        *destination = Some((state.database, metrics.created));
                    }
                    return Ok((transaction, state));
                }
                // The server, a pooler or a firewall has closed the idle connection.
                Err(error)
                    if metrics.recycled.is_some()
                        && (error.downcast_ref()).is_some_and(QueryError::is_connection_lost) => {}
                Err(error) => return Err(error),
            }
        }
    }
}

/// The hosts of a connection string, each with its own pool.
pub struct Hosts {
    hosts: Vec<Host>,
    target: Target,
    lag_query: Option<String>,
    max_lag_seconds: u32,
    connection_pairs: Semaphore,
}

impl Hosts {
    pub fn new(settings: &PostgresqlConfig, base_directory: &Path) -> Result<Self> {
        let mut options = ConnectionOptions::parse(settings.connection.expose())?;
        let mut addresses = Vec::from_iter(options.take_hosts()?.into_iter().enumerate());
        let orders = [("disable", false), ("random", true)];
        if options.take_choice("load_balance_hosts", &orders)? == Some(true) {
            addresses.shuffle(&mut rand::rng());
        }
        let target = options.take_choice("target_session_attrs", &TARGETS)?;
        let tls = TlsOptions::take_from(&mut options, settings.ca_file.as_deref(), base_directory)?;
        let config = options.into_driver_config()?;
        let build_host =
            |address| Host::new(address, config.clone(), &tls, settings.lag_query.is_some());
        Ok(Self {
            hosts: addresses.iter().map(build_host).collect::<Result<_>>()?,
            target: target.unwrap_or(Target::Any),
            lag_query: settings.lag_query.clone(),
            max_lag_seconds: settings
                .max_standby_lag_seconds
                .unwrap_or(DEFAULT_MAX_LAG_SECONDS),
            connection_pairs: Semaphore::new(MAX_CONNECTION_COUNT / 2),
        })
    }

    pub fn get_count(&self) -> usize {
        self.hosts.len()
    }

    pub fn get_label(&self, index: usize) -> &str {
        &self.hosts[index].label
    }

    pub fn get_address(&self, index: usize) -> &str {
        &self.hosts[index].address
    }

    pub fn is_preferred(&self, state: ServerState) -> bool {
        self.target != Target::PreferStandby || state.is_standby
    }

    /// A connection outlasts a change of DNS or of a load balancer, so its age counts as lag.
    fn get_max_connection_age(&self) -> Duration {
        Duration::from_secs(
            self.max_lag_seconds
                .clamp(1, DEFAULT_MAX_LAG_SECONDS)
                .into(),
        )
    }

    pub fn close_expired_connections(&self) {
        let max_age = self.get_max_connection_age();
        for host in &self.hosts {
            (host.pool).retain(|_, metrics| !host.is_expired(&metrics, max_age));
        }
    }

    /// Keeps lookups that need two connections from filling a pool with their first ones.
    pub async fn reserve_connection_pair(&self) -> Result<SemaphorePermit<'_>> {
        Ok(self.connection_pairs.acquire().await?)
    }

    /// Starts a transaction on the host `index`, whatever its state.
    pub async fn begin_transaction(&self, index: usize) -> Result<(Transaction, ServerState)> {
        let attempt = self.hosts[index].begin_transaction(self.get_max_connection_age());
        let build_error = |_| anyhow!("no connection within {BEGIN_TIMEOUT:?}");
        timeout(BEGIN_TIMEOUT, attempt).await.map_err(build_error)?
    }

    /// Fails unless the server matches `target_session_attrs` and shows that it is current.
    pub async fn check_server(&self, transaction: &Transaction, state: ServerState) -> Result<()> {
        ensure!(
            self.target.accepts(state),
            "the server does not match target_session_attrs"
        );
        let default_query = state.is_standby.then_some(STANDBY_LAG_QUERY);
        if let Some(query) = self.lag_query.as_deref().or(default_query) {
            let row = (transaction.query_row(query).await)
                .context("cannot read the server's lag; set or correct lag_query")?;
            ensure!(
                row.len() == 1,
                "lag_query returns {} columns, expected 1",
                row.len()
            );
            let lag_seconds = row.try_get(0)?.and_then(|text| text.parse::<f64>().ok());
            ensure!(
                lag_seconds.is_some_and(|seconds| seconds.abs() <= self.max_lag_seconds.into()),
                "the server shows no commit within max_standby_lag_seconds ({}); also list its primary, commit a heartbeat there, or refresh the copy that lag_query describes",
                self.max_lag_seconds
            );
        }
        Ok(())
    }

    /// Starts a transaction on the host `index`, if that is suitable and still has `database`.
    async fn begin_suitable_transaction(
        &self,
        index: usize,
        database: DatabaseId,
    ) -> Result<Transaction> {
        let (transaction, state) = self.begin_transaction(index).await?;
        ensure!(
            !self.hosts[index].is_replaced(database, state.database),
            "the server was promoted or replaced after the last health check; an address that balances several databases needs lag_query"
        );
        self.check_server(&transaction, state).await?;
        Ok(transaction)
    }

    /// Tries one more of `candidates` after each failure and each [`FAILOVER_DELAY`]. Each is the index
    /// of a host and its expected database. Returns the first success, and its index in `candidates`.
    pub async fn select_host(
        &self,
        candidates: &[(usize, DatabaseId)],
    ) -> Result<(usize, Transaction)> {
        let mut indexes = 0..candidates.len();
        let mut attempts = FuturesUnordered::new();
        let mut errors = Vec::new();
        loop {
            if let Some(index) = indexes.next() {
                let (host_index, database) = candidates[index];
                let attempt = self.begin_suitable_transaction(host_index, database);
                attempts.push(async move { (index, attempt.await) });
            }
            match timeout(FAILOVER_DELAY, attempts.next()).await {
                Ok(Some((index, Ok(transaction)))) => return Ok((index, transaction)),
                Ok(Some((index, Err(error)))) => {
                    errors.push(format!(
                        "{}: {error:#}",
                        self.get_label(candidates[index].0)
                    ));
                }
                Ok(None) => bail!("{}", errors.join("; ")),
                Err(_) => {}
            }
        }
    }
}
