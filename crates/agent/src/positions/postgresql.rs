//! Reads positions from the bank's PostgreSQL server.

mod connection_string;
mod hosts;
mod query;
mod standby;
mod tls;
mod transaction;

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bulwark_protocol::borrower_id::{BorrowerId, BorrowerIdFormat};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::{
    hosts::Hosts,
    query::{QueryError, ValidatedQuery},
    transaction::{STATEMENT_TIMEOUT, Transaction},
};
use super::Position;
use crate::{config::SecretString, log_limit::LogLimit};

const DEFAULT_MAX_STANDBY_LAG_SECONDS: u32 = 30;

/// The settings of a PostgreSQL position source.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresqlConfig {
    /// A libpq connection string or URL.
    pub connection: SecretString,
    /// Takes the borrower ID as `$1`, and returns any number of rows with the columns
    /// `balance_cents`, `variable_rate_balance_cents` and `monthly_payment_cents`.
    pub query: String,
    /// The CA certificates (PEM) that verify the server, instead of the system's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    /// A borrower with known debt, which every lookup must find.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probe: Option<ProbeConfig>,
    /// A standby that may be further behind its primary is not used. The default is 30.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_standby_lag_seconds: Option<u32>,
}

/// A borrower with known debt.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProbeConfig {
    /// The ID, as a loan desk would submit it.
    pub borrower_id: SecretString,
    /// The least balance that the query must return. A balance of zero always fails.
    #[serde(default)]
    pub min_balance_cents: u64,
}

/// A PostgreSQL source is misconfigured or unavailable.
#[derive(Debug, thiserror::Error)]
#[error("PostgreSQL position source: {0:#}")]
pub struct PostgresqlError(anyhow::Error);

struct Probe {
    borrower_id: BorrowerId,
    min_balance_cents: u64,
}

impl Probe {
    async fn check_debt(&self, query: &ValidatedQuery, transaction: &Transaction) -> Result<()> {
        let rows = (query.fetch_rows(transaction, self.borrower_id.as_formatted())).await?;
        let position = query.sum_rows(&rows)?;
        let [balance_cents, ..] = position.get_amounts();
        ensure!(position.is_usable(), "an amount is out of range");
        ensure!(
            balance_cents > 0,
            "the query finds no debt; check the table, the form of the ID and the sign of the amounts"
        );
        ensure!(
            balance_cents >= self.min_balance_cents,
            "the balance is below min_balance_cents; check that the query returns cents"
        );
        Ok(())
    }
}

pub struct PostgresqlSource {
    hosts: Hosts,
    query_text: String,
    /// `None` at the start and after a failed check, so that no lookup uses an invalid query.
    validated_query: Mutex<Option<Arc<ValidatedQuery>>>,
    probe: Option<Probe>,
    unusable_log: LogLimit,
}

impl PostgresqlSource {
    pub fn new(
        config: &PostgresqlConfig,
        base_directory: &Path,
        id_format: Option<&BorrowerIdFormat>,
    ) -> Result<Self, PostgresqlError> {
        let max_lag_seconds =
            (config.max_standby_lag_seconds).unwrap_or(DEFAULT_MAX_STANDBY_LAG_SECONDS);
        let hosts = Hosts::new(
            config.connection.expose(),
            config.ca_file.as_deref(),
            base_directory,
            Duration::from_secs(max_lag_seconds.into()),
        );
        let probe = config.probe.as_ref().map(|probe| {
            Ok(Probe {
                borrower_id: BorrowerId::parse(probe.borrower_id.expose(), id_format)
                    .context("probe.borrower_id")?,
                min_balance_cents: probe.min_balance_cents,
            })
        });
        Ok(Self {
            hosts: hosts.context("connection").map_err(PostgresqlError)?,
            query_text: config.query.clone(),
            validated_query: Mutex::new(None),
            probe: probe.transpose().map_err(PostgresqlError)?,
            unusable_log: LogLimit::default(),
        })
    }

    pub async fn get_position(
        &self,
        borrower_id: &BorrowerId,
    ) -> Result<Position, PostgresqlError> {
        (self.query_position(borrower_id).await).map_err(PostgresqlError)
    }

    /// Returns the error that every lookup would get now, if any.
    pub async fn check_health(&self) -> Result<(), PostgresqlError> {
        self.hosts.close_idle_connections();
        let result = async {
            let transaction = self.hosts.begin_preferred_transaction().await?;
            let query = self.validate_query(&transaction).await?;
            self.check_probe(&query, &transaction).await
        };
        result.await.map_err(PostgresqlError)
    }

    async fn query_position(&self, borrower_id: &BorrowerId) -> Result<Position> {
        let transaction = self.hosts.begin_transaction().await?;
        let cached_query = self.validated_query.lock().clone();
        let query = match cached_query {
            Some(query) => query,
            None => self.validate_query(&transaction).await?,
        };
        // In the same transaction, whose lock then keeps the table from being truncated.
        self.check_probe(&query, &transaction).await?;
        let result = query
            .fetch_rows(&transaction, borrower_id.as_formatted())
            .await;
        drop(transaction);
        match result {
            Ok(rows) => {
                Ok((query.sum_rows(&rows)).unwrap_or_else(|error| self.log_unusable(error)))
            }
            Err(error) if error.is_transient() => Err(error.into()),
            Err(error) => self.attribute_error(error).await,
        }
    }

    /// An error depends on the borrower if the query succeeds for another ID. The shorter timeout
    /// keeps a query that is slow for everyone from counting as such.
    async fn attribute_error(&self, error: QueryError) -> Result<Position> {
        let transaction = self.hosts.begin_transaction().await?;
        transaction
            .set_statement_timeout(STATEMENT_TIMEOUT / 3)
            .await?;
        self.validate_query(&transaction).await?;
        Ok(self.log_unusable(error))
    }

    /// Runs the query for an absent borrower, after the full validation if the last check failed.
    async fn validate_query(&self, transaction: &Transaction) -> Result<Arc<ValidatedQuery>> {
        let cached_query = self.validated_query.lock().clone();
        let result = match cached_query {
            Some(query) => (query.check_absent_borrower(transaction).await).map(|()| query),
            None => (ValidatedQuery::new(transaction, &self.query_text).await).map(Arc::new),
        };
        *self.validated_query.lock() = result.as_ref().ok().cloned();
        result
    }

    async fn check_probe(&self, query: &ValidatedQuery, transaction: &Transaction) -> Result<()> {
        match &self.probe {
            Some(probe) => (probe.check_debt(query, transaction).await).context("probe borrower"),
            None => Ok(()),
        }
    }

    fn log_unusable(&self, cause: impl Display) -> Position {
        if self.unusable_log.try_acquire() {
            tracing::warn!(%cause, "a borrower's position in PostgreSQL is unusable");
        }
        Position::UNUSABLE
    }
}
