//! Why the journal cannot be used.

use std::{
    io,
    path::{Path, PathBuf},
};

/// After any error, the owner drops the [`crate::Journal`] and opens it again.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum JournalError {
    #[error("cannot access {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{} is damaged, so the index will be rebuilt from the segments", .0.display())]
    DamagedIndex(PathBuf),
    #[error("{} has the format of a later release", .0.display())]
    UnknownFormat(PathBuf),
    #[error(
        "cannot import {}: {cause}; delete a damaged store to import the audit log instead, after returning any shipped files to audit/",
        path.display()
    )]
    Import { path: PathBuf, cause: String },
}

pub(crate) type Result<T, E = JournalError> = std::result::Result<T, E>;

pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|error| JournalError::Io {
            path: path.into(),
            error,
        })
    }
}
