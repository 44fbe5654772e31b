//! Ties a book, or its refusal, to the version of the file and the rules from which it came.

use std::{path::Path, sync::Arc, time::Instant};

use bulwark_types::topology::ClusterSettings;

use super::{timing::POLL_INTERVAL, version::FileVersion};
use crate::{
    BookError, BookRules, CsvBook, CsvError, CsvStatistics, config::CsvConfig,
    csv_book::build_rules,
};

pub type LoadResult = Result<Arc<CsvBook>, CsvError>;

/// The result of reading one version of a file.
pub struct Loaded {
    pub version: FileVersion,
    pub rules: Result<BookRules, BookError>,
    pub result: LoadResult,
    pub finished_at: Instant,
    /// Whether the guard has accepted the book and saved it as its baseline.
    pub is_accepted: bool,
    /// Of a staged file's bytes.
    pub file_hash: Option<u128>,
}

impl Loaded {
    /// Reads the file at `path`, which had `version` just before.
    pub fn read(
        path: &Path,
        version: FileVersion,
        config: &CsvConfig,
        settings: &ClusterSettings,
    ) -> Self {
        let started_at = Instant::now();
        let result =
            CsvBook::read(path, config, settings).and_then(|book| match FileVersion::read(path)? {
                next_version if next_version == version => Ok(Arc::new(book)),
                _ => Err(CsvError::new(path, "the file changed while it was read")),
            });
        let (path, duration_ms) = (path.display(), started_at.elapsed().as_millis() as u64);
        match result.as_ref().map(|book| book.get_statistics()) {
            Ok(CsvStatistics {
                counts: book,
                has_totals,
                ..
            }) if book.unusable_borrower_count + book.unattributed_loan_count == 0 => {
                tracing::info!(%path, duration_ms, book.row_count, book.has_totals = has_totals, "read a positions file");
            }
            Ok(CsvStatistics {
                counts: book,
                first_bad_amount,
                ..
            }) => tracing::warn!(
                %path,
                duration_ms,
                book.row_count,
                book.unusable_borrower_count,
                book.conflicting_borrower_count,
                book.unattributed_loan_count,
                book.first_bad_amount = first_bad_amount,
                "read a positions file in which some borrowers are unusable or some loans are unattributed"
            ),
            Err(error) => tracing::warn!(%error, "refused a positions file"),
        }
        Self {
            version,
            rules: build_rules(config, settings),
            result,
            finished_at: Instant::now(),
            is_accepted: false,
            file_hash: None,
        }
    }

    pub fn is_current(&self, version: FileVersion, rules: &Result<BookRules, BookError>) -> bool {
        let is_transient = self.result.as_ref().is_err_and(|error| error.is_transient);
        self.version == version
            && self.rules == *rules
            && !(is_transient && self.finished_at.elapsed() >= POLL_INTERVAL)
    }
}
