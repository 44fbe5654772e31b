//! One connection to a server.
//!
//! A pooler in transaction mode gives each transaction another backend, so every setting is local
//! to a transaction and no named statement outlives one. After an error, drop the connection.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};
use tokio_postgres::{
    Client, Config, CopyOutStream, Row, SimpleQueryMessage, SimpleQueryRow,
    types::{ToSql, Type},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    error::QueryError,
    timing::{
        CLOSE_TIMEOUT, CONNECT_TIMEOUT, LOCK_TIMEOUT, READ_TIMEOUT, RESPONSE_MARGIN,
        SNAPSHOT_TIMEOUT,
    },
};

const MIN_SERVER_VERSION: i64 = 150_000;
/// Starts statements outside a transaction block. A standby refuses them if the default level is `SERIALIZABLE`.
pub const READ_COMMITTED: &str = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY;";
/// Returns the fields of [`ServerState`]. The instances of Amazon Aurora share their storage, and have
/// no WAL files. A standby's control file shows a new timeline by its next restartpoint.
pub const SERVER_STATE_QUERY: &str = "
    SELECT pg_is_in_recovery(), current_setting('default_transaction_read_only')::bool,
        (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
        (pg_control_system()).system_identifier,
        CASE WHEN to_regproc('aurora_version') IS NOT NULL THEN 1
            WHEN pg_is_in_recovery() THEN greatest((pg_control_checkpoint()).timeline_id,
                (pg_control_recovery()).min_recovery_end_timeline)
            ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int END,
        current_setting('server_version_num')";

/// Lifts the role's `transaction_timeout`, which version 17 has added. `statement_timeout` still applies.
pub const DISABLE_TRANSACTION_TIMEOUT: &str = "SELECT set_config('transaction_timeout', '0', true) WHERE current_setting('transaction_timeout', true) IS NOT NULL";

/// What a primary shares with its physical standbys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatabaseId {
    pub system_identifier: i64,
    /// Each promotion starts a higher one.
    pub timeline: u32,
}

/// What a server reports about itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ServerState {
    pub is_standby: bool,
    pub is_read_only: bool,
    /// Tells two servers from two addresses of one.
    pub start_time_us: i64,
    pub database: DatabaseId,
}

/// Dropping it closes the socket, also during a statement.
pub struct Connection {
    client: Client,
    _drop_signal: oneshot::Sender<()>,
    pub opened_at: Instant,
}

impl Connection {
    pub async fn open(config: &Config, tls: MakeRustlsConnect) -> Result<Self> {
        let (client, driver) = wait_for_response(CONNECT_TIMEOUT, config.connect(tls)).await?;
        let (drop_signal, dropped) = oneshot::channel();
        tokio::spawn(async move {
            let mut driver = std::pin::pin!(driver);
            tokio::select! {
                _ = &mut driver => {}
                // An idle connection ends with a Terminate message, so that the server logs no error.
                _ = dropped => drop(timeout(CLOSE_TIMEOUT, driver).await),
            }
        });
        Ok(Self {
            client,
            _drop_signal: drop_signal,
            opened_at: Instant::now(),
        })
    }

    /// Runs `statements` in one round trip, and returns the rows of all of them.
    pub async fn run_statements(
        &self,
        statements: &str,
        statement_timeout: Duration,
    ) -> Result<Vec<SimpleQueryRow>> {
        let request = self.client.simple_query(statements);
        let messages = wait_for_response(statement_timeout + RESPONSE_MARGIN, request).await?;
        let find_row = |message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        };
        Ok(messages.into_iter().filter_map(find_row).collect())
    }

    /// Runs `statements`, which must return one row in all.
    pub async fn query_row(&self, statements: &str) -> Result<SimpleQueryRow> {
        let [row] = <[_; 1]>::try_from(self.run_statements(statements, READ_TIMEOUT).await?)
            .map_err(|rows| anyhow!("the server returned {} rows, expected 1", rows.len()))?;
        Ok(row)
    }

    /// Runs an unnamed `statement` whose `parameters` are text.
    pub async fn query_rows(&self, statement: &str, parameters: &[&str]) -> Result<Vec<Row>> {
        let parameters = Vec::from_iter(
            (parameters.iter()).map(|text| (text as &(dyn ToSql + Sync), Type::TEXT)),
        );
        wait_for_response(
            READ_TIMEOUT,
            self.client.query_typed(statement, &parameters),
        )
        .await
    }

    /// Starts to copy the result of `query`. Each item of the stream is one line. Needs a transaction.
    pub async fn start_copy(&self, query: &str) -> Result<CopyOutStream> {
        let statement = format!("COPY ({query}) TO STDOUT");
        wait_for_response(SNAPSHOT_TIMEOUT, self.client.copy_out(&statement)).await
    }
}

impl ServerState {
    /// Parses the result of [`SERVER_STATE_QUERY`].
    pub fn parse(row: &SimpleQueryRow) -> Result<Self> {
        let [is_standby, is_read_only] = [0, 1].map(|index| row.get(index) == Some("t"));
        let parse_integer = |index| {
            (row.get(index).and_then(|text| text.parse::<i64>().ok())).context(
                "the server does not report its start time, system identifier and timeline",
            )
        };
        let version = parse_integer(5)?;
        ensure!(
            version >= MIN_SERVER_VERSION,
            "server_version_num is {version}, expected {MIN_SERVER_VERSION} or more"
        );
        Ok(Self {
            is_standby,
            is_read_only: is_standby || is_read_only,
            start_time_us: parse_integer(2)?,
            database: DatabaseId {
                system_identifier: parse_integer(3)?,
                timeline: parse_integer(4)?.try_into()?,
            },
        })
    }
}

async fn wait_for_response<T>(
    limit: Duration,
    request: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T> {
    let response = timeout(limit, request)
        .await
        .map_err(|_| QueryError::NoResponse(limit))?;
    Ok(response.map_err(QueryError::from)?)
}

/// Returns the statements that configure a transaction. With `row_security` off, a query that a policy
/// would filter fails. With `jit`, a query of many partitions is compiled for about a second.
/// A snapshot's transaction is idle while the agent sorts the book.
pub fn format_settings(statement_timeout: Duration) -> String {
    format!(
        "SET LOCAL row_security = off; SET LOCAL jit = off; SET LOCAL statement_timeout = {0}; SET LOCAL idle_in_transaction_session_timeout = {0}; SET LOCAL lock_timeout = {1}",
        statement_timeout.as_millis(),
        LOCK_TIMEOUT.as_millis()
    )
}
