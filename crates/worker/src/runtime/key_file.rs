//! The file with the worker's key share, which is all that a worker stores.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result};
use bulwark_signing::check_key_file_version;
use zeroize::Zeroizing;

const FILE_NAME: &str = "key-share";

/// Returns the file's content, or `None` if `data_directory` has no such file. A file of an
/// unknown format version is an error.
pub(super) fn load(data_directory: &Path) -> Result<Option<Zeroizing<Vec<u8>>>> {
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

/// Replaces the file atomically and durably. Only the owner can read it.
pub(super) fn store(data_directory: &Path, content: &[u8]) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    let temporary_path = path.with_extension("new");
    let write_file = || {
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&temporary_path)?;
        file.write_all(content)?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path)?;
        File::open(data_directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn stored_key_is_private_and_replaces_the_previous_one() -> Result<()> {
        let directory = tempfile::tempdir()?;
        assert!(load(directory.path())?.is_none());
        store(directory.path(), b"first share")?;
        store(directory.path(), b"second")?;
        assert_eq!(
            load(directory.path())?.as_deref(),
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
