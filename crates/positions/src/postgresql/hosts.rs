//! The hosts of a connection string.

use std::{path::Path, pin::pin};

use anyhow::{Context, Result, ensure};
use futures::future::{Either, select};
use rand::seq::SliceRandom;
use tokio::time::sleep;
use tokio_postgres::{Config, SimpleQueryRow};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    connection::{Connection, ServerState},
    connection_string::{ConnectionOptions, HostAddress},
    error::is_connection_lost,
    timing::{HEDGE_DELAY, READ_TIMEOUT},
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
            config,
            tls: tls.build_connector(ssl_mode)?,
        })
    }

    pub async fn open_connection(&self) -> Result<Connection> {
        Connection::open(&self.config, self.tls.clone()).await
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
