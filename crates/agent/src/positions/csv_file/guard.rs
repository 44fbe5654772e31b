//! Decides whether a well-formed book may be used: it must be recent, and plausible after the last.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::version::FileVersion;
use crate::{
    config::CsvConfig,
    positions::{BookStatistics, CsvError},
};

const BASELINE_FILE: &str = "book-baseline.json";
const BASELINE_FORMAT_VERSION: u32 = 1;
/// Smaller changes are ordinary in a book that is edited manually.
const MIN_GUARDED_ROW_COUNT: usize = 1000;

/// The stored description of the last book that was used.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Baseline {
    format_version: u32,
    row_count: usize,
    has_totals: bool,
}

pub struct Guard {
    pub config: CsvConfig,
    baseline_path: PathBuf,
}

impl Guard {
    pub fn new(config: CsvConfig, data_directory: &Path) -> Self {
        let baseline_path = data_directory.join(BASELINE_FILE);
        Self {
            config,
            baseline_path,
        }
    }

    pub fn check_age(&self, version: FileVersion) -> Result<(), String> {
        let max_age_seconds = self.config.get_max_age_seconds();
        if version.get_age().as_secs() > max_age_seconds {
            return Err(format!(
                "the file is older than max_age_seconds, which is {max_age_seconds}; export a current book"
            ));
        }
        Ok(())
    }

    /// Checks that nothing suggests that the book in the file of `version` lacks rows.
    pub fn check_completeness(
        &self,
        book: &BookStatistics,
        version: FileVersion,
    ) -> Result<(), String> {
        let row_count = book.row_count;
        if book.has_totals {
            return Ok(());
        }
        if self.config.require_totals {
            return Err(
                "the file has no Total row with all three sums, but require_totals is set".into(),
            );
        }
        let is_guarded = |count| count >= MIN_GUARDED_ROW_COUNT;
        let cause = match self.read_baseline() {
            Err(error) => format!("{} is unreadable: {error}", self.baseline_path.display()),
            Ok(Some(last)) if last.has_totals && is_guarded(last.row_count) => {
                "the previous book had control totals, but this one has none".into()
            }
            Ok(Some(last))
                if row_count * 2 < last.row_count && is_guarded(last.row_count - row_count) =>
            {
                format!(
                    "the book shrank from {} to {row_count} rows",
                    last.row_count
                )
            }
            Ok(_) => return Ok(()),
        };
        // A confirmation that predates the file was written for another one.
        let path = self.config.path.with_added_extension("confirm");
        let is_confirmed = FileVersion::read(&path).is_ok_and(|own| !own.is_older_than(version))
            && fs::read_to_string(&path).is_ok_and(|text| text.trim().parse() == Ok(row_count));
        if is_confirmed {
            return Ok(());
        }
        Err(format!(
            "{cause}; if the book is whole, add a Total row, or write {row_count} to {}",
            path.display()
        ))
    }

    /// Durably makes `book` the one with which the next is compared.
    pub fn save_baseline(&self, book: &BookStatistics) -> Result<(), CsvError> {
        let baseline = Baseline {
            format_version: BASELINE_FORMAT_VERSION,
            row_count: book.row_count,
            has_totals: book.has_totals,
        };
        if self
            .read_baseline()
            .is_ok_and(|last| last.as_ref() == Some(&baseline))
        {
            return Ok(());
        }
        write_json_file(&self.baseline_path, &baseline).map_err(|error| {
            let cause = format!("cannot write {}: {error}", self.baseline_path.display());
            CsvError::new(&self.config.path, cause)
        })
    }

    fn read_baseline(&self) -> io::Result<Option<Baseline>> {
        let baseline: Baseline = match fs::read(&self.baseline_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => serde_json::from_slice(&result?)?,
        };
        match baseline.format_version {
            BASELINE_FORMAT_VERSION => Ok(Some(baseline)),
            version => Err(io::Error::other(format!(
                "format_version is {version}, expected {BASELINE_FORMAT_VERSION}"
            ))),
        }
    }
}

/// Replaces the file at `path` atomically and durably.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let temporary_path = path.with_added_extension("new");
    let mut file = fs::File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    fs::File::open(path.parent().unwrap_or(path))?.sync_all()
}
