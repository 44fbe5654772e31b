//! Takes back the files that a replica has set aside, if they are undamaged.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use bulwark_consensus::{
    INTACT_MARKER, STORAGE_DIRECTORY, is_intact, lock_storage, reinstate_storage,
};
use bulwark_types::time::Timestamp;

use crate::{
    backup::{STAGING_DIRECTORY, copy_directories, sync_path},
    store::{DAMAGED_DIRECTORY, STORE_DIRECTORY, remove_directory},
    verification::verify_directory,
};

/// Gives the stopped replica in `data_directory` its former log and terminal jobs, and returns the
/// ledger time before which they have every decision. It changes nothing unless they pass all checks.
pub fn reinstate_data(data_directory: &Path) -> Result<Timestamp> {
    let _lock = lock_storage(data_directory)?;
    ensure!(
        !is_intact(data_directory),
        "the replica has {STORAGE_DIRECTORY}/{INTACT_MARKER}, so its data is newer than any that it has set aside"
    );
    ensure!(
        data_directory.join(DAMAGED_DIRECTORY).try_exists()?,
        "{DAMAGED_DIRECTORY} does not exist"
    );
    let staging_directory = scopeguard::guard(data_directory.join(STAGING_DIRECTORY), |path| {
        fs::remove_dir_all(path).ok();
    });
    remove_directory(&staging_directory)?;
    copy_directories(
        [DAMAGED_DIRECTORY, STORAGE_DIRECTORY],
        data_directory,
        &staging_directory,
        |_| true,
    )?;
    let staged_store = staging_directory.join(STORE_DIRECTORY);
    fs::rename(staging_directory.join(DAMAGED_DIRECTORY), &staged_store)?;
    reinstate_storage(&staging_directory)?;
    let time = verify_directory(&staging_directory)
        .context("the files that were set aside are damaged")?;

    remove_directory(&data_directory.join(STORE_DIRECTORY))?;
    fs::rename(staged_store, data_directory.join(STORE_DIRECTORY))?;
    sync_path(data_directory)?;
    reinstate_storage(data_directory)?;
    Ok(time)
}
