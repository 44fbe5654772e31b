//! The bank's own positions. A source that fails is an error, never zero debt.

mod amount;
mod csv_book;
mod csv_file;
mod postgresql;

use std::{sync::Arc, time::Duration};

use bulwark_node::{NodeContext, Readiness};
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{MAX_AMOUNT_CENTS, borrower_id::BorrowerId};
use zeroize::ZeroizeOnDrop;

pub(crate) use self::csv_file::CsvFile;
pub use self::{
    csv_book::{Book, BookStatistics, CsvError},
    csv_file::{Announcement, BOOK_STAMP_LEASE, BookGuard, get_staged_path},
    postgresql::{PostgresqlError, PostgresqlSource},
};
use crate::config::PositionSourceConfig;

/// The names of a position's amounts, in the order in which they are sealed.
pub const AMOUNT_COLUMNS: [&str; VALUE_COUNT] = [
    "balance_cents",
    "variable_rate_balance_cents",
    "monthly_payment_cents",
];

const AMBIGUOUS_ID_CAUSE: &str = "the source has debt under an ID that can be another spelling or another borrower; have borrower_id_format.pattern allow only one spelling of each ID";
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The sums of a borrower's rows.
#[derive(Clone, Default, ZeroizeOnDrop)]
pub struct Position([u64; VALUE_COUNT]);

impl Position {
    /// The position of a borrower whose rows cannot be used, such as one with a malformed amount.
    /// It is sealed and charged like any other, so only the signed failure `input_out_of_range`
    /// shows it, and that names no bank.
    pub const UNUSABLE: Self = Self([MAX_AMOUNT_CENTS + 1; VALUE_COUNT]);

    /// Returns whether the circuit accepts the amounts.
    pub fn is_usable(&self) -> bool {
        self.0.iter().all(|&cents| cents <= MAX_AMOUNT_CENTS)
    }

    /// Returns the position of one row. A credit balance is zero debt, so that it offsets no other
    /// row. A negative payment has no such meaning, nor has a negative amount beside a positive one,
    /// which may be debt with a reversed sign. Both are unusable.
    fn from_row(amounts: [i64; VALUE_COUNT]) -> Self {
        let has_sign = |sign| amounts.iter().any(|cents| cents.signum() == sign);
        match amounts {
            [_, _, payment] if payment < 0 || (has_sign(-1) && has_sign(1)) => Self::UNUSABLE,
            _ => Self(amounts.map(|cents| (cents.max(0) as u64).min(MAX_AMOUNT_CENTS + 1))),
        }
    }

    /// Adds `other`. A sum above the maximum stays one cent above it, so that it cannot wrap around
    /// the field and the circuit reports `input_out_of_range`.
    fn add_position(&mut self, other: &Self) {
        for (sum, amount) in self.0.iter_mut().zip(other.0) {
            *sum = sum.saturating_add(amount).min(MAX_AMOUNT_CENTS + 1);
        }
    }

    /// Returns the sums, in the order of [`AMOUNT_COLUMNS`].
    pub fn get_amounts(&self) -> [u64; VALUE_COUNT] {
        self.0
    }
}

/// A position source cannot be read, whoever the borrower is: the submitter learns of this error at
/// no cost. The message has no amount and no borrower ID.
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
    Csv(Arc<CsvFile>),
    Postgresql(Box<PostgresqlSource>),
}

/// Looks up a borrower's position.
pub struct PositionSource(Backend);

impl PositionSource {
    /// Opens the source, resolving relative paths against the configuration directory. It reports its
    /// health at once, so that the agent never becomes ready with a source that fails.
    pub async fn open(
        config: &PositionSourceConfig,
        context: &NodeContext,
    ) -> Result<Self, PositionError> {
        let base_directory = &context.config_directory;
        let source = Self(match config {
            PositionSourceConfig::None {} => Backend::Empty,
            PositionSourceConfig::Csv(config) => {
                let mut config = config.clone();
                config.path = base_directory.join(&config.path);
                let data_directory = &context.config.data_directory;
                Backend::Csv(CsvFile::open(
                    config,
                    data_directory,
                    context.topology.clone(),
                )?)
            }
            PositionSourceConfig::Postgresql(config) => {
                Backend::Postgresql(Box::new(PostgresqlSource::new(
                    config,
                    base_directory,
                    &context.config.data_directory,
                    context.topology.clone(),
                )?))
            }
        });
        source.report_health(&context.readiness).await;
        Ok(source)
    }

    /// Returns the position of `borrower_id`, which is zero if the bank has no record, and
    /// [`Position::UNUSABLE`] after any fault that depends on the borrower.
    pub async fn get_position(&self, borrower_id: &BorrowerId) -> Result<Position, PositionError> {
        Ok(match &self.0 {
            Backend::Empty => Position::default(),
            Backend::Csv(file) => {
                file.wait_for_lease().await?;
                file.get_book().await?.get_position(borrower_id)
            }
            Backend::Postgresql(source) => source.get_position(borrower_id).await?,
        })
    }

    /// Returns the source if it is a CSV file.
    pub(crate) fn get_csv_file(&self) -> Option<&Arc<CsvFile>> {
        match &self.0 {
            Backend::Csv(file) => Some(file),
            _ => None,
        }
    }

    /// Returns the error that a lookup would get now, if any.
    async fn check_health(&self) -> Result<(), PositionError> {
        match &self.0 {
            Backend::Empty => {}
            Backend::Csv(file) => file.check_health().await?,
            Backend::Postgresql(source) => source.check_health().await?,
        }
        Ok(())
    }

    async fn report_health(&self, readiness: &Readiness) {
        let result = self.check_health().await;
        readiness.set_fault("positions", result.err().map(|error| error.to_string()));
    }

    /// Keeps `/readyz` failing, with the cause, for as long as lookups fail.
    pub async fn report_health_forever(self: Arc<Self>, readiness: Readiness) {
        loop {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            self.report_health(&readiness).await;
        }
    }
}
