//! Selects the configured source. A source that fails is an error, never zero debt.

use std::{sync::Arc, time::Duration};

use bulwark_node::{NodeContext, Readiness};
use bulwark_types::book::{BookVersion, BookVersions};
use tokio::sync::watch;

use crate::{
    CsvError, CsvFile, Lookup, LookupRequest, Position, PostgresqlError, PostgresqlSource,
    config::PositionSourceConfig,
};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
    Empty(watch::Sender<BookVersions>),
    Csv(Arc<CsvFile>),
    Postgresql(Box<PostgresqlSource>),
}

/// Looks up borrowers' positions.
pub struct PositionSource(Backend);

impl PositionSource {
    /// Opens the source, resolving relative paths against the configuration directory. It reports its
    /// health at once, so that the agent never becomes ready with a source that fails.
    pub async fn open(
        config: &PositionSourceConfig,
        context: &NodeContext,
    ) -> Result<Self, PositionError> {
        crate::postgresql::register_counters();
        let base_directory = &context.config_directory;
        let source = Self(match config {
            PositionSourceConfig::None {} => Backend::Empty(watch::Sender::new(BookVersions {
                active: Some(BookVersion::without_source(
                    crate::book::compute_rows_digest(0),
                )),
                ..BookVersions::default()
            })),
            PositionSourceConfig::Csv(config) => {
                let mut config = config.clone();
                config.path = base_directory.join(&config.path);
                let data_directory = &context.config.data_directory;
                Backend::Csv(CsvFile::open(
                    config,
                    data_directory,
                    &context.root_secret.borrow(),
                    context.topology.clone(),
                )?)
            }
            PositionSourceConfig::Postgresql(config) => {
                Backend::Postgresql(Box::new(PostgresqlSource::start(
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

    /// Answers `request` from one book.
    pub async fn read_book(&self, request: LookupRequest<'_>) -> Result<Lookup, PositionError> {
        Ok(match &self.0 {
            Backend::Empty(versions) => Lookup {
                positions: vec![Position::default(); request.applicants.len()],
                is_booked: vec![false; request.funded_loans.len()],
                version: versions.borrow().active,
                as_of: None,
            },
            Backend::Csv(file) => file.get_book().await?.answer_request(request),
            Backend::Postgresql(source) => source.read_book(request).await?,
        })
    }

    /// Returns the versions of the books that the source has validated.
    pub fn subscribe_versions(&self) -> watch::Receiver<BookVersions> {
        match &self.0 {
            Backend::Csv(file) => file.subscribe_versions(),
            Backend::Postgresql(source) => source.subscribe_versions(),
            Backend::Empty(versions) => versions.subscribe(),
        }
    }

    /// Looks for a staged book at once, since another agent of the bank has switched.
    pub async fn load_staged(&self) {
        match &self.0 {
            Backend::Csv(file) => file.load_staged().await,
            Backend::Postgresql(source) => source.request_snapshot(),
            Backend::Empty(_) => {}
        }
    }

    /// Answers from the staged book with `version`, to which another agent of the bank has switched.
    pub fn activate_staged(&self, version: BookVersion) {
        if let Backend::Csv(file) = &self.0 {
            file.activate_staged(version);
        }
    }

    /// Returns the error that a lookup would get now, if any.
    async fn check_health(&self) -> Result<(), PositionError> {
        match &self.0 {
            Backend::Empty(_) => crate::BookStatistics::default().export_metrics(),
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
