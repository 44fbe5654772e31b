//! The bank's own positions. A source that fails is an error, never zero debt.

mod amount;
mod csv_book;
mod csv_file;
mod postgresql;

use std::path::Path;

use bulwark_protocol::{MAX_AMOUNT_CENTS, sealing::VALUE_COUNT};
use zeroize::ZeroizeOnDrop;

pub use self::{
    csv_book::{Book, CsvError},
    postgresql::PostgresqlError,
};
use self::{csv_file::CsvFile, postgresql::PostgresqlSource};
use crate::config::PositionSourceConfig;

/// The names of a position's amounts, in the order in which they are sealed.
pub const AMOUNT_COLUMNS: [&str; VALUE_COUNT] = [
    "balance_cents",
    "variable_rate_balance_cents",
    "monthly_payment_cents",
];

/// The sums of a borrower's rows.
#[derive(Clone, Default, ZeroizeOnDrop)]
pub struct Position([u64; VALUE_COUNT]);

impl Position {
    /// Adds one row. A sum above the maximum stays one cent above it, so that it cannot wrap around
    /// the field and the circuit reports `input_out_of_range`.
    fn add_row(&mut self, amounts: [u64; VALUE_COUNT]) {
        for (sum, amount) in self.0.iter_mut().zip(amounts) {
            *sum = sum.saturating_add(amount).min(MAX_AMOUNT_CENTS + 1);
        }
    }

    /// Returns the sums, in the order of [`AMOUNT_COLUMNS`].
    pub fn get_amounts(&self) -> [u64; VALUE_COUNT] {
        self.0
    }
}

/// A position source cannot be read. The message has no amount and no borrower ID.
#[derive(Debug, thiserror::Error)]
pub enum PositionError {
    /// The CSV file is missing or malformed.
    #[error(transparent)]
    Csv(#[from] CsvError),
    /// The server is unreachable, or the query fails.
    #[error(transparent)]
    Postgresql(#[from] PostgresqlError),
}

enum Backend {
    Empty,
    Csv(CsvFile),
    Postgresql(PostgresqlSource),
}

/// Looks up a borrower's position.
pub struct PositionSource(Backend);

impl PositionSource {
    /// Opens the source, resolving relative paths against `base_directory`. A CSV file is read at
    /// once; a PostgreSQL server is not contacted before the first lookup.
    pub async fn open(
        config: &PositionSourceConfig,
        base_directory: &Path,
    ) -> Result<Self, PositionError> {
        Ok(Self(match config {
            PositionSourceConfig::None => Backend::Empty,
            PositionSourceConfig::Csv { path } => {
                Backend::Csv(CsvFile::open(base_directory.join(path)).await?)
            }
            PositionSourceConfig::Postgresql {
                connection,
                query,
                ca_file,
            } => {
                let ca_file = ca_file.as_ref().map(|path| base_directory.join(path));
                let source = PostgresqlSource::new(connection.expose(), query, ca_file.as_deref());
                Backend::Postgresql(source?)
            }
        }))
    }

    /// Returns the position of `borrower_id`, which is zero if the bank has no record.
    pub async fn get_position(&self, borrower_id: &str) -> Result<Position, PositionError> {
        Ok(match &self.0 {
            Backend::Empty => Position::default(),
            Backend::Csv(file) => file.get_book().await?.get_position(borrower_id),
            Backend::Postgresql(source) => source.get_position(borrower_id).await?,
        })
    }
}
