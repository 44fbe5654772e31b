//! Imports the budgets of 1ae7cd0 and earlier releases.
//!
//! An import numbers its charges in a fixed order, so it can be repeated after a crash. The store is
//! removed only once the journal has all of it.

mod audit;
mod store;

use std::{fs, path::Path};

use crate::{
    clock::HostTime,
    error::{Result, WithPath},
    journal::Journal,
    log::ignore_absence,
    segment::list_paths,
};

const STORE_DIRECTORY: &str = "query-budget";
const WATERMARK_FILE: &str = "query-budget.watermark";
/// The agent's record of the ID format of b509b2b. It is in the store's directory, and stays there.
const FORMER_FORMAT_FILE: &str = "former-format";
/// The records that share a frame.
const IMPORT_BATCH_COUNT: usize = 16_384;

fn list_store_paths(data_directory: &Path) -> Result<Vec<std::path::PathBuf>> {
    let mut paths = list_paths(&data_directory.join(STORE_DIRECTORY))?;
    paths.retain(|path| !path.ends_with(FORMER_FORMAT_FILE));
    Ok(paths)
}

pub fn remove_imported_store(data_directory: &Path) -> Result<()> {
    for path in list_store_paths(data_directory)? {
        let remove_path = if path.is_dir() {
            fs::remove_dir_all
        } else {
            fs::remove_file
        };
        remove_path(&path).with_path(&path)?;
    }
    let (directory, path) = (
        data_directory.join(STORE_DIRECTORY),
        data_directory.join(WATERMARK_FILE),
    );
    if list_paths(&directory)?.is_empty() {
        ignore_absence(fs::remove_dir(&directory)).with_path(&directory)?;
    }
    ignore_absence(fs::remove_file(&path)).with_path(&path)
}

impl Journal {
    /// Imports the budget store in `data_directory` or, without one, counts the queries of the audit files.
    pub(crate) fn import_budgets(&mut self, data_directory: &Path, now: HostTime) -> Result<()> {
        self.sequence = 0;
        if !list_store_paths(data_directory)?.is_empty() {
            return self.import_store(data_directory, now);
        }
        // The directory may have been emptied, or the agent added to a running bank.
        self.state.pending_floor.get_or_insert_default();
        self.import_audit_files(data_directory)
    }

    fn sync_full_batch(&mut self) -> Result<()> {
        match self.staged_budget_records.len() >= IMPORT_BATCH_COUNT {
            true => self.sync_rows(),
            false => Ok(()),
        }
    }
}
