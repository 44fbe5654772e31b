//! One read-only transaction on a pooled connection.
//!
//! A pooler in transaction mode gives each transaction another backend, so every setting is local
//! to the transaction and no statement has a name.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use deadpool_postgres::Object;
use tokio::{sync::Semaphore, time::timeout};
use tokio_postgres::{
    Client, Config, Row, SimpleQueryMessage, SimpleQueryRow,
    types::{ToSql, Type},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::error::QueryError;

/// The server ends a statement after this time.
pub const STATEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Shorter than the probes' timeout, so that a locked table has an SQLSTATE of its own.
const LOCK_TIMEOUT: Duration = Duration::from_millis(700);
/// A server that is silent for this long has not applied [`STATEMENT_TIMEOUT`].
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(2000);
/// Lets both statements of an abandoned lookup end before its statement is cancelled.
const ROLLBACK_TIMEOUT: Duration = STATEMENT_TIMEOUT.saturating_add(RESPONSE_TIMEOUT);
/// How long a connection whose backend ignores a cancellation keeps its slot in the pool.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// Returns the fields of [`ServerState`] and of [`Canceller`]. The instances of Amazon Aurora share their
/// storage, and have no WAL files. A standby's control file shows a new timeline by its next restartpoint.
const SERVER_STATE_QUERY: &str = "
    SELECT pg_is_in_recovery(), current_setting('default_transaction_read_only')::bool,
        (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
        (pg_control_system()).system_identifier,
        CASE WHEN to_regproc('aurora_version') IS NOT NULL THEN 1
            WHEN pg_is_in_recovery() THEN greatest((pg_control_checkpoint()).timeline_id,
                (pg_control_recovery()).min_recovery_end_timeline)
            ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int END,
        pg_backend_pid(), (extract(epoch FROM now()) * 1000000)::bigint";

/// What a primary shares with its physical standbys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatabaseId {
    pub system_identifier: i64,
    /// Each promotion starts a higher one.
    pub timeline: u32,
}

/// What a transaction has found out about its server.
#[derive(Debug, Clone, Copy)]
pub struct ServerState {
    pub is_standby: bool,
    pub is_read_only: bool,
    /// Tells two servers from two addresses of one.
    pub start_time_us: i64,
    pub database: DatabaseId,
}

/// Opens connections to one host, outside its pool and one at a time.
pub struct Connector {
    pub config: Config,
    pub tls: MakeRustlsConnect,
    pub permit: Semaphore,
}

/// Cancels the statement of one transaction, and of no later one on its backend.
struct Canceller {
    connector: Arc<Connector>,
    backend_pid: i64,
    transaction_start_us: i64,
}

impl Canceller {
    /// The driver's cancel request can crash PgBouncer 1.18 (journal/bug-cancel-crashes-pooler.md).
    async fn cancel_statement(&self) -> Result<(), tokio_postgres::Error> {
        let Connector { config, tls, .. } = &*self.connector;
        let (client, connection) = config.connect(tls.clone()).await?;
        let statement = format!(
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity \
             WHERE pid = {} AND (extract(epoch FROM xact_start) * 1000000)::bigint = {}",
            self.backend_pid, self.transaction_start_us
        );
        let request = async move { client.batch_execute(&statement).await };
        tokio::try_join!(request, connection).map(drop)
    }
}

/// Dropping it, at any await point, rolls back in the background.
pub struct Transaction {
    connection: Option<Object>,
    /// Set once the server has answered `BEGIN`.
    canceller: Option<Canceller>,
}

impl Transaction {
    /// Starts a transaction on `connection`. `connector` is used if its statement must be cancelled.
    pub async fn begin(
        connection: Object,
        connector: Arc<Connector>,
    ) -> Result<(Self, ServerState)> {
        // With a stricter isolation level, a table that is truncated and refilled while the query
        // waits for its lock appears empty. With `row_security` off, a query that a policy would
        // filter fails. With `extra_float_digits` below 1, the text of a float is rounded. With
        // `jit`, a catalog query of a database with many partitions is compiled for about a second.
        let statements = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; SET LOCAL row_security = off; \
             SET LOCAL statement_timeout = {}; SET LOCAL lock_timeout = {}; \
             SET LOCAL extra_float_digits = 3; SET LOCAL jit = off; {SERVER_STATE_QUERY}",
            STATEMENT_TIMEOUT.as_millis(),
            LOCK_TIMEOUT.as_millis()
        );
        let mut transaction = Self {
            connection: Some(connection),
            canceller: None,
        };
        let row =
            (transaction.query_row(&statements).await).context("cannot start a transaction")?;
        let [is_standby, is_read_only] = [0, 1].map(|index| row.get(index) == Some("t"));
        let parse_integer = |index| {
            (row.get(index).and_then(|text| text.parse::<i64>().ok())).context(
                "the server does not report its start time, system identifier and timeline",
            )
        };
        let state = ServerState {
            is_standby,
            is_read_only: is_standby || is_read_only,
            start_time_us: parse_integer(2)?,
            database: DatabaseId {
                system_identifier: parse_integer(3)?,
                timeline: parse_integer(4)?.try_into()?,
            },
        };
        transaction.canceller = Some(Canceller {
            connector,
            backend_pid: parse_integer(5)?,
            transaction_start_us: parse_integer(6)?,
        });
        Ok((transaction, state))
    }

    fn get_client(&self) -> &Client {
        (self.connection.as_ref()).expect("only drop takes the connection")
    }

    /// Makes a later statement fail if it needs a lock that is not free. A timeout of 0 would mean none.
    pub async fn disable_lock_waits(&self) -> Result<()> {
        self.run_commands("SET LOCAL lock_timeout = 1")
            .await
            .map(drop)
    }

    pub async fn run_commands(&self, commands: &str) -> Result<Vec<SimpleQueryMessage>> {
        let response = wait_for_response(self.get_client().simple_query(commands)).await;
        response.map_err(QueryError::add_message)
    }

    /// Sends `statement` when it is first polled, so several calls can share a round trip.
    pub async fn run_statement(
        &self,
        statement: &str,
        parameters: &[(impl ToSql + Sync, Type)],
    ) -> Result<Vec<Row>, QueryError> {
        let parameters: Vec<_> = (parameters.iter())
            .map(|(value, value_type)| (value as &(dyn ToSql + Sync), value_type.clone()))
            .collect();
        wait_for_response(self.get_client().query_typed(statement, &parameters)).await
    }

    /// Runs `statements`, which must return one row in all.
    pub async fn query_row(&self, statements: &str) -> Result<SimpleQueryRow> {
        let messages = self.run_commands(statements).await?;
        let find_row = |message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        };
        let rows = Vec::from_iter(messages.into_iter().filter_map(find_row));
        let [row] = <[_; 1]>::try_from(rows)
            .map_err(|rows| anyhow!("the server returned {} rows, expected 1", rows.len()))?;
        Ok(row)
    }
}

async fn wait_for_response<T>(
    request: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, QueryError> {
    let response = timeout(RESPONSE_TIMEOUT, request).await;
    Ok(response.map_err(|_| QueryError::NoResponse(RESPONSE_TIMEOUT))??)
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if let Some(connection) = self.connection.take() {
            tokio::spawn(release_connection(connection, self.canceller.take()));
        }
    }
}

/// Frees the connection's slot only when its backend is idle. A backend that waits does not notice
/// a closed socket, so replacing its connection at once would add a backend for every timeout.
async fn release_connection(connection: Object, canceller: Option<Canceller>) {
    let is_reusable = {
        let mut rollback = std::pin::pin!(connection.batch_execute("ROLLBACK"));
        match timeout(ROLLBACK_TIMEOUT, &mut rollback).await {
            Ok(result) => result.is_ok(),
            Err(_) => {
                if let Some(canceller) = canceller {
                    let _permit = canceller.connector.permit.acquire().await;
                    _ = timeout(RESPONSE_TIMEOUT, canceller.cancel_statement()).await;
                }
                _ = timeout(UNRESPONSIVE_TIMEOUT, rollback).await;
                false
            }
        }
    };
    if !is_reusable {
        drop(Object::take(connection));
    }
}
