//! Replaces several files of the authority's directory at once.
//!
//! Invariant: no file changes before all new contents are durable in one pending file, and the directory is
//! used only after that file has been applied. So a command takes effect wholly or not at all.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    DeployError,
    error::WithPath,
    files::{self, Access},
};

/// A private file, since it can have the CA's next key.
const PENDING_FILE: &str = "pending-revision.v1.json";

#[derive(Serialize, Deserialize)]
struct FileChange {
    /// Relative to the authority's directory.
    path: PathBuf,
    content: String,
    access: Access,
}

/// New contents. The last one is written last, so that it stands for all in a copy of the directory.
pub(super) struct Transaction<'a> {
    directory: &'a Path,
    changes: Vec<FileChange>,
}

impl<'a> Transaction<'a> {
    pub fn new(directory: &'a Path) -> Self {
        let changes = Vec::new();
        Self { directory, changes }
    }

    /// Adds the `content` of `path`, which is in the directory.
    pub fn add_file(&mut self, path: &Path, content: String, access: Access) {
        let path = path.strip_prefix(self.directory);
        let path = path.expect("path is in the authority's directory").into();
        self.changes.push(FileChange {
            path,
            content,
            access,
        });
    }

    pub fn commit(self) -> Result<(), DeployError> {
        let path = self.directory.join(PENDING_FILE);
        let text = Zeroizing::new(serde_json::to_string(&self.changes).with_path(&path)?);
        files::write_file(&path, &text, Access::Private)?;
        apply_changes(self.directory, &self.changes).map_err(|error| {
            DeployError::Invalid(format!(
                "{error}; the revision is committed, and the next authority command finishes writing it"
            ))
        })
    }
}

fn apply_changes(directory: &Path, changes: &[FileChange]) -> Result<(), DeployError> {
    let write_file = |change: &FileChange| {
        files::write_file(
            &directory.join(&change.path),
            &change.content,
            change.access,
        )
    };
    if let Some((last, others)) = changes.split_last() {
        others.par_iter().try_for_each(write_file)?;
        write_file(last)?;
    }
    let path = directory.join(PENDING_FILE);
    fs::remove_file(&path).with_path(&path)?;
    bulwark_storage::sync_directory(directory).with_path(directory)
}

/// Keeps other processes' commands out of the authority's directory until it is dropped.
pub struct AuthorityLock {
    _directory: File,
    /// Whether an interrupted command had committed a revision, which is now published.
    pub has_finished_revision: bool,
}

/// Waits for the lock of `directory`, and finishes any committed transaction.
pub(super) fn lock_directory(directory: &Path) -> Result<AuthorityLock, DeployError> {
    let file = File::open(directory).with_path(directory)?;
    file.lock().with_path(directory)?;
    let path = directory.join(PENDING_FILE);
    let has_finished_revision = path.try_exists().with_path(&path)?;
    if has_finished_revision {
        apply_changes(directory, &files::read_json::<Vec<FileChange>>(&path)?)?;
    }
    Ok(AuthorityLock {
        _directory: file,
        has_finished_revision,
    })
}
