//! Keeps a process's data private.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use anyhow::{Context, Result, ensure};

const OTHERS_PERMISSION_MASK: u32 = 0o007;
const STICKY_BIT: u32 = 0o1000;

/// Creates `path` for its owner only. An existing directory keeps the permissions of its owner and group.
pub fn create_data_directory(path: &Path) -> Result<()> {
    let mode = bulwark_storage::create_missing_directories(path, 0o700)
        .and_then(|()| path.metadata())
        .with_context(|| format!("cannot create data_directory {}", path.display()))?
        .mode();
    // A directory such as /tmp must stay open to its other users.
    ensure!(
        mode & STICKY_BIT == 0 || mode & OTHERS_PERMISSION_MASK == 0,
        "data_directory {} is shared by all users; use a subdirectory, or give it mode 0700",
        path.display()
    );
    // Only the owner can change the mode, and a mounted volume may have another owner.
    if mode & OTHERS_PERMISSION_MASK != 0
        && let Err(error) =
            fs::set_permissions(path, Permissions::from_mode(mode & !OTHERS_PERMISSION_MASK))
    {
        tracing::warn!(?path, %error, "cannot remove other users' access to data_directory");
    }
    Ok(())
}
