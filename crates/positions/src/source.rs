//! Selects the configured source. A source that fails is an error, never zero debt.

use std::{pin::pin, sync::Arc, time::Duration};

use bulwark_node::{NodeContext, Readiness};
use bulwark_types::{
    book::{BookVersion, BookVersions},
    outage::MIN_DOWN_DELAY,
};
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
        report_health(source.check_health(), false, &context.readiness).await;
        Ok(source)
    }

    /// Returns false for `source = "none"`.
    pub fn has_book(&self) -> bool {
        !matches!(self.0, Backend::Empty(_))
    }

    /// Answers `request` from one book.
    pub async fn read_book(&self, request: LookupRequest<'_>) -> Result<Lookup, PositionError> {
        Ok(match &self.0 {
            Backend::Empty(versions) => Lookup {
                positions: vec![Position::default(); request.applicants.len()],
                is_booked: vec![false; request.funded_loans.len()],
                version: versions.borrow().active,
                as_of: None,
                origin: Default::default(),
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

    /// Keeps `/readyz` failing, with the cause, for as long as lookups fail.
    pub async fn report_health_forever(self: Arc<Self>, readiness: Readiness) {
        let mut is_healthy = false;
        loop {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            is_healthy = report_health(self.check_health(), is_healthy, &readiness).await;
        }
    }
}

/// Returns whether `check` succeeds. A source that `was_healthy` also has a fault while `check` takes
/// longer than a bank is awaited. Any other keeps its cause meanwhile.
async fn report_health(
    check: impl Future<Output = Result<(), PositionError>>,
    was_healthy: bool,
    readiness: &Readiness,
) -> bool {
    let mut check = pin!(check);
    let result = match tokio::time::timeout(MIN_DOWN_DELAY, &mut check).await {
        Ok(result) => result,
        Err(_) => {
            if was_healthy {
                let cause = format!(
                    "the source has not answered for {MIN_DOWN_DELAY:?}: it is loading a book, or a disk or server hangs"
                );
                readiness.set_fault("positions", Some(cause));
            }
            check.await
        }
    };
    readiness.set_fault("positions", result.as_ref().err().map(ToString::to_string));
    result.is_ok()
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn source_has_a_fault_while_it_answers_later_than_a_bank_is_awaited() {
        let readiness = Readiness::default();
        let check = async {
            for expected in [false, true] {
                sleep(MIN_DOWN_DELAY * 3 / 4).await;
                assert_eq!(readiness.has_fault(), expected);
            }
            Ok(())
        };
        assert!(report_health(check, true, &readiness).await);
        assert!(!readiness.has_fault());
    }
}
