//! The files with the worker's key share and seed tables.

use std::{fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use bulwark_signing::check_key_file_version;
use bulwark_storage::replace_private_file;
use zeroize::Zeroizing;

const FILE_NAME: &str = "key-share";
const SEED_FILE_NAME: &str = "seed-tables";

/// Returns the file's content, or `None` if `data_directory` has no such file. A file of an
/// unknown format version is an error.
pub(super) fn load_key(data_directory: &Path) -> Result<Option<Zeroizing<Vec<u8>>>> {
    let path = data_directory.join(FILE_NAME);
    let file = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => {
            Zeroizing::new(result.with_context(|| format!("cannot read {}", path.display()))?)
        }
    };
    check_key_file_version(&file).with_context(|| {
        format!(
            "cannot use {}; run the release that wrote it, or delete it to have the share repaired",
            path.display()
        )
    })?;
    Ok(Some(file))
}

/// Replaces the key file.
pub(super) fn store_key(data_directory: &Path, content: &[u8]) -> Result<()> {
    replace_file(data_directory, FILE_NAME, content)
}

/// Returns the file of seed tables, if it is readable. The other members can replace it.
pub(super) fn load_seed_tables(data_directory: &Path) -> Option<Vec<u8>> {
    fs::read(data_directory.join(SEED_FILE_NAME)).ok()
}

/// Replaces the file of seed tables.
pub(super) fn store_seed_tables(data_directory: &Path, content: &[u8]) -> Result<()> {
    replace_file(data_directory, SEED_FILE_NAME, content)
}

/// Replaces the file atomically and durably. Only the owner can read it.
pub(super) fn replace_file(data_directory: &Path, file_name: &str, content: &[u8]) -> Result<()> {
    let path = data_directory.join(file_name);
    replace_private_file(&path, content).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn stored_key_is_private_and_replaces_the_previous_one() -> Result<()> {
        let directory = tempfile::tempdir()?;
        assert!(load_key(directory.path())?.is_none());
        store_key(directory.path(), b"first share")?;
        store_key(directory.path(), b"second")?;
        assert_eq!(
            load_key(directory.path())?.as_deref(),
            Some(&b"second".to_vec())
        );
        assert_eq!(
            fs::metadata(directory.path().join(FILE_NAME))?
                .permissions()
                .mode()
                & 0o777,
            0o600
        );
        Ok(())
    }
}
