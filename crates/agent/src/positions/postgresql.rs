//! Reads positions from the bank's PostgreSQL server.

use std::{path::Path, time::Duration};

use bulwark_protocol::borrower_id::BorrowerId;
use deadpool_postgres::{Manager, Object, Pool};
use tokio::time::{Instant, timeout_at};
use tokio_postgres::{
    Config, Row,
    config::{Host, SslMode},
    types::Type,
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{AMOUNT_COLUMNS, Position, amount::parse_digits};
use crate::tls::{build_client_config, is_loopback_host};

const MAX_CONNECTION_COUNT: usize = 16;
const MAX_ROW_COUNT: usize = 10_000;
/// Covers the wait for a connection and the query.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(1500);

/// A PostgreSQL source is misconfigured or unavailable.
#[derive(Debug, thiserror::Error)]
#[error("PostgreSQL position source: {0}")]
pub struct PostgresqlError(String);

fn describe_error(context: &str, error: impl Into<anyhow::Error>) -> PostgresqlError {
    PostgresqlError(format!("{context}: {:#}", error.into()))
}

pub struct PostgresqlSource {
    pool: Pool,
    statement: String,
}

impl PostgresqlSource {
    pub fn new(
        connection: &str,
        query: &str,
        ca_file: Option<&Path>,
    ) -> Result<Self, PostgresqlError> {
        let config = parse_connection(connection)?;
        let tls = build_client_config(ca_file).map_err(|error| describe_error("ca_file", error))?;
        let pool = Pool::builder(Manager::new(config, MakeRustlsConnect::new(tls)))
            .max_size(MAX_CONNECTION_COUNT)
            .build()
            .map_err(|error| describe_error("connection pool", error))?;
        // A cast to text accepts every integer type and `numeric`, and rounds nothing.
        let columns = AMOUNT_COLUMNS.map(|column| format!("{column}::text"));
        let statement = format!(
            "SELECT {} FROM ({}\n) AS positions LIMIT {}",
            columns.join(", "),
            query.trim_end().trim_end_matches(';'),
            MAX_ROW_COUNT + 1
        );
        Ok(Self { pool, statement })
    }

    pub async fn get_position(
        &self,
        borrower_id: &BorrowerId,
    ) -> Result<Position, PostgresqlError> {
        self.query_position(borrower_id.as_formatted()).await
    }

    /// Runs the query for an ID that no borrower has.
    pub async fn check_health(&self) -> Result<(), PostgresqlError> {
        self.query_position("0").await.map(drop)
    }

    async fn query_position(&self, borrower_id: &str) -> Result<Position, PostgresqlError> {
        let deadline = Instant::now() + LOOKUP_TIMEOUT;
        let client = (timeout_at(deadline, self.pool.get()).await)
            .map_err(|error| describe_error("no connection", error))?
            .map_err(|error| describe_error("no connection", error))?;
        match timeout_at(deadline, self.query_rows(&client, borrower_id)).await {
            Ok(rows) => sum_rows(&rows?),
            Err(error) => {
                // The connection is still busy, so it does not return to the pool.
                drop(Object::take(client));
                Err(describe_error("the query timed out", error))
            }
        }
    }

    async fn query_rows(
        &self,
        client: &Object,
        borrower_id: &str,
    ) -> Result<Vec<Row>, PostgresqlError> {
        let statement = (client.prepare_typed_cached(&self.statement, &[Type::TEXT]))
            .await
            .map_err(|error| describe_error("cannot prepare the query", error))?;
        // The server's message can quote the borrower ID or an amount, so only its code is kept.
        (client.query(&statement, &[&borrower_id]).await).map_err(|error| {
            PostgresqlError(match error.code() {
                Some(state) => format!("the query failed with SQLSTATE {}", state.code()),
                None => "the connection failed during the query".to_owned(),
            })
        })
    }
}

/// Parses `connection`. Off this machine, the default `sslmode=prefer` becomes `require`.
fn parse_connection(connection: &str) -> Result<Config, PostgresqlError> {
    let mut config: Config = (connection.parse())
        .map_err(|error: tokio_postgres::Error| describe_error("connection", error))?;
    let is_remote_host = |host: &Host| matches!(host, Host::Tcp(name) if !is_loopback_host(name));
    let is_remote = config.get_hosts().iter().any(is_remote_host)
        || (config.get_hostaddrs().iter()).any(|address| !address.is_loopback());
    if is_remote && config.get_ssl_mode() == SslMode::Prefer {
        config.ssl_mode(SslMode::Require);
    }
    Ok(config)
}

fn sum_rows(rows: &[Row]) -> Result<Position, PostgresqlError> {
    if rows.len() > MAX_ROW_COUNT {
        return Err(PostgresqlError(format!(
            "the query returned more than {MAX_ROW_COUNT} rows for one borrower"
        )));
    }
    let mut position = Position::default();
    for row in rows {
        let [balance, variable_rate_balance, payment] = AMOUNT_COLUMNS.map(|column| {
            match row.try_get::<_, &str>(column) {
                Ok(text) => parse_digits(text).map_err(|error| error.to_string()),
                Err(_) => Err("the amount is NULL; use COALESCE where NULL means no debt".into()),
            }
            .map_err(|cause| PostgresqlError(format!("column {column}: {cause}")))
        });
        position.add_position(&Position::from_row(
            [balance?, variable_rate_balance?, payment?].map(|cents| cents as i64),
        ));
    }
    Ok(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_servers_require_tls_unless_it_is_disabled() {
        for (connection, expected) in [
            ("host=127.0.0.1", SslMode::Prefer),
            ("host=/run/postgresql", SslMode::Prefer),
            ("postgresql://db.bank.example/loans", SslMode::Require),
            ("host=db.bank.example sslmode=disable", SslMode::Disable),
        ] {
            assert_eq!(
                parse_connection(connection).unwrap().get_ssl_mode(),
                expected
            );
        }
    }
}
