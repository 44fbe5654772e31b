//! The handshake by which a new book is loaded before it replaces the current one.
//!
//! The agent loads `PATH.next` and reports the result in its data directory. A rename to `PATH` then
//! takes effect without a load.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::version::FileVersion;
use crate::positions::CsvError;

pub const REPORT_FILE: &str = "staged-book.json";

/// The agent's validation of one version of the staged file.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct StagingReport {
    pub version: FileVersion,
    pub error: Option<String>,
}

impl StagingReport {
    pub fn read(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }
}

/// Returns the path at which the agent looks for the successor of the book at `path`.
pub fn get_staged_path(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

/// Renames the staged book to `path` if the agent of `data_directory` has validated it.
///
/// Returns `false` if the agent has not reported on the staged file's current version yet.
pub fn switch_to_staged_book(path: &Path, data_directory: &Path) -> anyhow::Result<bool> {
    let staged_path = get_staged_path(path);
    let version = FileVersion::read(&staged_path)?;
    match StagingReport::read(&data_directory.join(REPORT_FILE)) {
        Some(report) if report.version == version => {
            if let Some(error) = report.error {
                anyhow::bail!(error);
            }
            fs::rename(&staged_path, path).map_err(|error| CsvError::new(path, error))?;
            Ok(true)
        }
        _ => Ok(false),
    }
}
