//! The settings of a PostgreSQL position source.

use std::{
    collections::BTreeMap,
    num::{NonZeroU32, NonZeroU64},
    path::PathBuf,
};

use serde::{Deserialize, Deserializer, Serialize, de::Error};

use super::{DEFAULT_MAX_AGE_SECONDS, SecretString};

const QUERY_REMOVED_MESSAGE: &str = "the agent copies a whole relation, and runs no query for each borrower. \
    (1) Create the view bulwark_loans from the query, without its condition on $1, and with the further columns loan_id and borrower_id. \
    (2) Create the view bulwark_control, with loan_id, as_of, row_count and the three amounts. \
    (3) Remove query, amount_unit, probes, lag_query, max_standby_lag_seconds, allow_sum_within_loan, allow_distinct_by_loan and allow_opaque_sources, and add expected_mean_cents. \
    (4) Run the SQL that `bulwark book print-sql` prints; \
    for a standby or a copy, set mode = \"snapshots\" and max_age_seconds instead. docs/banks/postgresql.md has an example";

/// The settings of a PostgreSQL position source.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresqlConfig {
    /// A libpq connection string or URL.
    pub connection: SecretString,
    /// The view or table with one row for each loan and holder.
    #[serde(default = "get_default_relation")]
    pub relation: String,
    /// The view or table with the control record.
    #[serde(default = "get_default_control_relation")]
    pub control_relation: String,
    /// How the book is kept current.
    #[serde(default)]
    pub mode: PostgresqlMode,
    /// Confirms the unit of each amount. A source does not start without it.
    pub expected_mean_cents: Option<ExpectedMeans>,
    /// Replaces `expected_mean_cents` for the `UNION` branch whose `loan_id` is from a table, named with its schema.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub expected_mean_cents_by_table: BTreeMap<String, ExpectedMeans>,
    /// The schema of the SQL that `bulwark book print-sql` prints.
    #[serde(default = "get_default_change_log_schema")]
    pub change_log_schema: String,
    /// The greatest age of `as_of`. The mode `snapshots` requires it, and otherwise the default is 7 days.
    pub max_age_seconds: Option<NonZeroU64>,
    /// The default is 300, or a quarter of `max_age_seconds` if that is less.
    pub snapshot_interval_seconds: Option<NonZeroU32>,
    /// Does not read an independent control relation with each read of changes. It is off by default because a
    /// half-loaded table then shows only at a snapshot; set it if that relation is slow (journal/postgresql-mirror.md).
    #[serde(default)]
    pub compare_totals_at_snapshots_only: bool,
    /// Counts a negative balance as no debt. It is off by default because debt with a reversed sign looks
    /// the same; set it if the relation has credit balances (journal/postgresql-mirror.md).
    #[serde(default)]
    pub allow_credit_balances: bool,
    /// States that no ID has passed through a numeric type, so that no check fails for a row under its ID
    /// without zeros or rounded. It is off by default because such a row would hide debt; set it if IDs are
    /// text from booking to export (journal/bugs/numeric-type-hides-debt.md).
    #[serde(default)]
    pub has_exact_ids: bool,
    /// Columns with the ID of a further borrower, who owes the row's amounts in full.
    #[serde(default)]
    pub co_borrower_columns: Vec<String>,
    /// Columns that do not count.
    #[serde(default)]
    pub ignored_columns: Vec<String>,
    /// Refuses a relation with more rows. The default is that of a CSV book.
    pub max_row_count: Option<NonZeroU64>,
    /// The CA certificates (PEM) that verify the server, instead of the system's.
    pub ca_file: Option<PathBuf>,
    /// Refuses each setting of a query for one borrower, with the steps that replace it.
    #[serde(default, skip_serializing, deserialize_with = "refuse_query_setting")]
    #[serde(
        alias = "amount_unit",
        alias = "probes",
        alias = "lag_query",
        alias = "max_standby_lag_seconds"
    )]
    #[serde(
        alias = "allow_sum_within_loan",
        alias = "allow_distinct_by_loan",
        alias = "allow_opaque_sources"
    )]
    pub query: (),
}

impl PostgresqlConfig {
    /// Returns `max_age_seconds` or its default.
    pub fn get_max_age_seconds(&self) -> u64 {
        self.max_age_seconds
            .map_or(DEFAULT_MAX_AGE_SECONDS, NonZeroU64::get)
    }
}

/// How an agent keeps its copy of a relation current.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PostgresqlMode {
    /// Each check waits for the primary's changes.
    #[default]
    Follow,
    /// Periodic snapshots alone. They need no triggers, and lack the loans after their `as_of`.
    Snapshots,
}

/// The approximate mean of each amount, over the loans in which it is positive.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[serde(
    expecting = "expected_mean_cents must have the positive integers balance, variable_rate_balance and monthly_payment"
)]
pub enum ExpectedMeans {
    /// A book is refused unless each mean is within a factor of 10.
    Stated {
        /// In cents.
        balance: NonZeroU64,
        /// In cents.
        variable_rate_balance: NonZeroU64,
        /// In cents.
        monthly_payment: NonZeroU64,
    },
    /// For a book that has too few loans for stable means.
    Unchecked {},
}

fn get_default_relation() -> String {
    "bulwark_loans".into()
}

fn get_default_control_relation() -> String {
    "bulwark_control".into()
}

fn get_default_change_log_schema() -> String {
    "bulwark".into()
}

fn refuse_query_setting<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(Error::custom(QUERY_REMOVED_MESSAGE))
}
