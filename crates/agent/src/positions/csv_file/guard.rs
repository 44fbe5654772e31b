//! The one rule by which a well-formed book may replace the previous one, and the files that it uses.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::version::{FileVersion, get_directory};
use crate::{
    config::CsvConfig,
    positions::{Book, CsvError, csv_book::BookProfile},
};

/// Of the baseline and the staging report. Version 1 of the baseline lacks `contents`.
const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    value: T,
}

/// What the agent found in one version of the staged file, which it holds in memory.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct StagingReport {
    pub version: FileVersion,
    pub result: Result<BookProfile, String>,
}

/// Returns the path at which the agent looks for the successor of the book at `path`.
pub fn get_staged_path(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

/// Decides whether an agent may use a book.
#[derive(Clone)]
pub struct BookGuard {
    pub(super) config: CsvConfig,
    /// Has the profile of the last book that was used.
    pub(super) baseline_path: PathBuf,
    pub(super) report_path: PathBuf,
}

impl BookGuard {
    /// Returns the guard of the agent that has `config` and `data_directory`.
    pub fn new(config: CsvConfig, data_directory: &Path) -> Self {
        Self {
            config,
            baseline_path: data_directory.join("book-baseline.json"),
            report_path: data_directory.join("staged-book.json"),
        }
    }

    /// Checks that the agent would use `book` if the file at `path` were renamed over its own.
    pub fn check_book(&self, path: &Path, book: &Book) -> Result<(), CsvError> {
        book.check_controls(path, &self.config)?;
        self.check_profile(path, FileVersion::read(path)?, &book.profile)
    }

    /// Renames the staged book over the current one, if the agent has loaded it and would use it.
    ///
    /// Returns `false` if the agent has not reported on the staged file's current version yet.
    pub fn switch_to_staged_book(&self) -> anyhow::Result<bool> {
        let path = get_staged_path(&self.config.path);
        let version = FileVersion::read(&path)?;
        let report = read_json_file::<StagingReport>(&self.report_path).ok();
        let Some(report) = report.filter(|report| report.version == version) else {
            return Ok(false);
        };
        self.check_profile(&path, version, &report.result.map_err(anyhow::Error::msg)?)?;
        fs::rename(&path, &self.config.path).map_err(|error| CsvError::new(&path, error))?;
        Ok(true)
    }

    pub(super) fn check_age(&self, path: &Path, version: FileVersion) -> Result<(), CsvError> {
        let max_age_seconds = self.config.get_max_age_seconds();
        let cause = match version.get_age() {
            Some(age) if age.as_secs() <= max_age_seconds => return Ok(()),
            Some(_) => format!("the file is older than max_age_seconds, which is {max_age_seconds}; export a current book"),
            None => "the file's modification time is in the future, so its age is unknown; correct the clock that set it".into(),
        };
        Err(CsvError::new(path, cause))
    }

    pub(super) fn check_profile(
        &self,
        path: &Path,
        version: FileVersion,
        profile: &BookProfile,
    ) -> Result<(), CsvError> {
        self.check_age(path, version)?;
        let changes = match read_json_file(&self.baseline_path) {
            Ok(baseline) => profile.list_changes(&baseline),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) => vec![format!(
                "{} is unreadable: {error}",
                self.baseline_path.display()
            )],
        };
        let (confirmation_path, row_count) = (
            self.config.path.with_added_extension("confirm"),
            profile.row_count,
        );
        // A confirmation that predates the file was written for another one.
        if changes.is_empty()
            || (FileVersion::read(&confirmation_path).is_ok_and(|own| !own.is_older_than(version))
                && fs::read_to_string(&confirmation_path).is_ok_and(|text| {
                    text.lines()
                        .any(|line| line.trim().parse() == Ok(row_count))
                }))
        {
            return Ok(());
        }
        let (changes, confirmation_path) = (changes.join(", "), confirmation_path.display());
        let cause = format!(
            "the book differs from the previous one: {changes}; if it is right, write {row_count} to {confirmation_path}"
        );
        Err(CsvError::new(path, cause))
    }
}

pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let file: Versioned<T> = serde_json::from_slice(&fs::read(path)?)?;
    match file.format_version {
        1..=FORMAT_VERSION => Ok(file.value),
        version => Err(io::Error::other(format!(
            "format_version is {version}, expected at most {FORMAT_VERSION}"
        ))),
    }
}

/// Replaces the file at `path` atomically and durably, unless it has `value` already.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<(), CsvError> {
    let write_file = || {
        let bytes = serde_json::to_vec(&Versioned {
            format_version: FORMAT_VERSION,
            value,
        })?;
        if fs::read(path).is_ok_and(|stored| stored == bytes) {
            return Ok(());
        }
        let temporary_path = path.with_added_extension("new");
        let mut file = fs::File::create(&temporary_path)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        fs::File::open(get_directory(path))?.sync_all()
    };
    write_file().map_err(|error| CsvError::new(path, format!("cannot write the file: {error}")))
}
