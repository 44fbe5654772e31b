//! The hosts of a connection string.

use std::{net::IpAddr, path::Path, pin::pin};

use anyhow::{Context, Result, ensure};
use futures::{
    StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    net::lookup_host,
    time::{sleep, timeout},
};
use tokio_postgres::{Config, SimpleQueryRow};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    connection::{Connection, ServerState},
    connection_string::{ConnectionOptions, HostAddress},
    error::{QueryError, is_connection_lost},
    timing::{CONNECT_TIMEOUT, HEDGE_DELAY, READ_TIMEOUT},
    tls::TlsOptions,
};
use crate::config::{PostgresqlConfig, PostgresqlMode};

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
const STANDBY_ADVICE: &str = "a standby can lack committed loans; list its primary in connection, or set mode = \"snapshots\" and max_age_seconds";

pub struct Host {
    pub label: String,
    /// The name and the port, which can be part of a password unless a server answers there.
    pub address: String,
    /// Set unless `config` has a Unix socket or `hostaddr`.
    dns_name: Option<String>,
    /// Of `dns_name`, by the last lookup. The first is the last that answered.
    ip_addresses: Mutex<Vec<IpAddr>>,
    config: Config,
    tls: MakeRustlsConnect,
}

impl Host {
    fn new(
        (index, address): &(usize, HostAddress),
        mut config: Config,
        tls: &TlsOptions,
    ) -> Result<Self> {
        let ssl_mode = tls.get_ssl_mode(address);
        config
            .host(&address.name)
            .port(address.port)
            .ssl_mode(ssl_mode);
        if let Some(ip_address) = &address.ip_address {
            config.hostaddr((ip_address.parse()).context("hostaddr is not an IP address")?);
        }
        Ok(Self {
            label: address.build_label(*index),
            address: format!("{}:{}", address.name, address.port),
            dns_name: (address.ip_address.is_none() && !address.name.starts_with('/'))
                .then(|| address.name.clone()),
            ip_addresses: Mutex::default(),
            config,
            tls: tls.build_connector(ssl_mode)?,
        })
    }

    pub fn is_resolved(&self) -> bool {
        self.dns_name.is_none() || !self.ip_addresses.lock().is_empty()
    }

    /// Looks up the addresses that later connections use. After an error the host has none.
    pub async fn resolve_name(&self) -> Result<()> {
        let Some(name) = &self.dns_name else {
            return Ok(());
        };
        let result = timeout(CONNECT_TIMEOUT, lookup_host((name.as_str(), 0))).await;
        let mut ip_addresses = self.ip_addresses.lock();
        let preferred = std::mem::take(&mut *ip_addresses).first().copied();
        let addresses = (result.map_err(|_| QueryError::Unresolved(None))?)
            .map_err(|error| QueryError::Unresolved(Some(error)))?;
        ip_addresses.extend(addresses.map(|address| address.ip()));
        ip_addresses.sort_by_key(|&address| Some(address) != preferred);
        Ok(())
    }

    /// Connects to the first address, and to all others if that fails or is silent for [`HEDGE_DELAY`].
    pub async fn open_connection(&self) -> Result<Connection> {
        if self.dns_name.is_none() {
            return Connection::open(&self.config, self.tls.clone()).await;
        }
        let connect = async |address: IpAddr| {
            let mut config = self.config.clone();
            let connection = Connection::open(config.hostaddr(address), self.tls.clone()).await?;
            self.ip_addresses
                .lock()
                .sort_by_key(|&other| other != address);
            anyhow::Ok(connection)
        };
        let mut addresses = self.ip_addresses.lock().clone().into_iter();
        let mut attempts = FuturesUnordered::from_iter(addresses.next().map(connect));
        let mut errors = Vec::new();
        loop {
            match timeout(HEDGE_DELAY, attempts.next()).await {
                Ok(Some(Ok(connection))) => return Ok(connection),
                Ok(Some(Err(error))) => errors.push(error),
                Ok(None) => break,
                Err(_) => {}
            }
            attempts.extend(addresses.by_ref().map(connect));
        }
        // A server's refusal says more than an address without a server.
        let error = (errors.into_iter())
            .max_by_key(|error| matches!(error.downcast_ref(), Some(QueryError::Server(_))));
        Err(error.unwrap_or_else(|| QueryError::Unresolved(None).into()))
    }

    /// Runs the read-only `statements` on `connection` or a new one, and on another if that is closed or
    /// silent for [`HEDGE_DELAY`]. The first answer counts. `connection` is set only after a success.
    pub async fn run_hedged(
        &self,
        connection: &mut Option<Connection>,
        statements: &str,
    ) -> Result<Vec<SimpleQueryRow>> {
        let run_statements = |connection: Option<Connection>| async move {
            let connection = match connection {
                Some(connection) => connection,
                None => self.open_connection().await?,
            };
            let rows = connection.run_statements(statements, READ_TIMEOUT).await?;
            anyhow::Ok((connection, rows))
        };
        let first = pin!(run_statements(connection.take()));
        let second = pin!(async {
            sleep(HEDGE_DELAY).await;
            run_statements(None).await
        });
        let (winner, rows) = match select(first, second).await {
            Either::Left((Err(error), second)) if is_connection_lost(&error) => second.await,
            Either::Right((Err(_), first)) => first.await,
            Either::Left((result, _)) | Either::Right((result, _)) => result,
        }?;
        *connection = Some(winner);
        Ok(rows)
    }
}

pub struct Hosts {
    pub list: Vec<Host>,
    target: Target,
    mode: PostgresqlMode,
}

impl Hosts {
    pub fn new(settings: &PostgresqlConfig, base_directory: &Path) -> Result<Self> {
        let mut options = ConnectionOptions::parse(settings.connection.expose())?;
        let mut addresses = Vec::from_iter(options.take_hosts()?.into_iter().enumerate());
        let orders = [("disable", false), ("random", true)];
        if options.take_choice("load_balance_hosts", &orders)? == Some(true) {
            addresses.shuffle(&mut rand::rng());
        }
        let target =
            (options.take_choice("target_session_attrs", &TARGETS)?).unwrap_or(Target::Any);
        let mode = settings.mode;
        ensure!(
            (target, mode) != (Target::Standby, PostgresqlMode::Follow),
            "target_session_attrs is standby, but {STANDBY_ADVICE}"
        );
        let tls = TlsOptions::take_from(&mut options, settings.ca_file.as_deref(), base_directory)?;
        let config = options.into_driver_config()?;
        let hosts = (addresses.iter()).map(|address| Host::new(address, config.clone(), &tls));
        Ok(Self {
            list: hosts.collect::<Result<_>>()?,
            target,
            mode,
        })
    }

    pub fn is_preferred(&self, state: ServerState) -> bool {
        self.target != Target::PreferStandby || state.is_standby
    }

    /// Fails unless the server matches `mode` and `target_session_attrs`.
    pub fn check_server(&self, state: ServerState) -> Result<()> {
        ensure!(
            !state.is_standby || self.mode == PostgresqlMode::Snapshots,
            STANDBY_ADVICE
        );
        let is_match = match self.target {
            Target::Any | Target::PreferStandby => true,
            Target::ReadWrite => !state.is_read_only,
            Target::ReadOnly => state.is_read_only,
            Target::Primary => !state.is_standby,
            Target::Standby => state.is_standby,
        };
        ensure!(is_match, "the server does not match target_session_attrs");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::{super::timing::HEALTH_CHECK_TIMEOUT, *};

    /// `AuthenticationOk` and `ReadyForQuery`.
    const GREETING: &[u8] = b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I";

    #[tokio::test]
    async fn silent_first_address_fails_no_health_check() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = server.local_addr().unwrap();
        let silent = TcpListener::bind(("127.0.0.2", address.port()))
            .await
            .unwrap();
        let settings = format!(
            "connection = 'host=db port={} user=u sslmode=disable'",
            address.port()
        );
        let hosts = Hosts::new(&toml::from_str(&settings).unwrap(), Path::new(".")).unwrap();
        let host = &hosts.list[0];
        *host.ip_addresses.lock() = vec![silent.local_addr().unwrap().ip(), address.ip()];
        let accept = async {
            let (mut stream, _) = server.accept().await.unwrap();
            stream.read_u32().await.unwrap();
            stream.write_all(GREETING).await.unwrap();
            stream
        };
        let exchange = async { tokio::join!(host.open_connection(), accept) };
        let (connection, _stream) = timeout(HEALTH_CHECK_TIMEOUT, exchange).await.unwrap();
        connection.unwrap();
        assert_eq!(host.ip_addresses.lock()[0], address.ip());
    }
}
