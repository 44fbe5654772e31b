//! Makes the creation of an authority repeatable.
//!
//! Invariant: [`MARKER_FILE`] exists from before the first write until after the last, and no command uses a directory
//! that has it. So the key that a repeat deletes has signed nothing that a command has reported as published.

use std::{
    fs::{self, File},
    path::Path,
};

use super::{
    PUBLIC_DIRECTORY,
    transaction::{AuthorityLock, lock_directory},
};
use crate::{DeployError, error::WithPath, files};

const MARKER_FILE: &str = "creation-in-progress";

/// A locked directory with the marker, and no bundle.
pub(super) struct Creation<'a> {
    directory: &'a Path,
    _lock: AuthorityLock,
}

impl<'a> Creation<'a> {
    pub fn begin(directory: &'a Path) -> Result<Self, DeployError> {
        bulwark_storage::create_missing_directories(directory, 0o777).with_path(directory)?;
        let _lock = lock_directory(directory)?;
        let (marker, bundle) = (
            directory.join(MARKER_FILE),
            directory.join(PUBLIC_DIRECTORY),
        );
        if !marker.try_exists().with_path(&marker)? {
            files::create_empty_directory(directory)?;
            File::create(&marker).with_path(&marker)?;
            bulwark_storage::sync_directory(directory).with_path(directory)?;
        } else if bundle.try_exists().with_path(&bundle)? {
            fs::remove_dir_all(&bundle).with_path(&bundle)?;
        }
        Ok(Self { directory, _lock })
    }

    pub fn finish(self) -> Result<(), DeployError> {
        let marker = self.directory.join(MARKER_FILE);
        fs::remove_file(&marker).with_path(&marker)?;
        bulwark_storage::sync_directory(self.directory).with_path(self.directory)
    }
}

/// Fails if the creation of `directory` has begun, and not finished.
pub(super) fn check_finished(directory: &Path) -> Result<(), DeployError> {
    match directory.join(MARKER_FILE).exists() {
        true => {
            Err("`bulwark authority create` has not finished; run it again").with_path(directory)
        }
        false => Ok(()),
    }
}
