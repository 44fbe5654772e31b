//! Shows the operator's commands the data directory of a process that runs with `--data-directory`.
//!
//! Invariant: [`DATA_LINK`] exists exactly if the process's last start had that option, and then points to its value.

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

/// A symbolic link beside `node.toml`. The systemd unit creates it too, since its process cannot write there.
pub const DATA_LINK: &str = "data-override";

/// Returns the data directory of the last start of the process in `config_directory`, whose configuration has
/// `data_directory`.
pub fn find_data_directory(config_directory: &Path, data_directory: &Path) -> PathBuf {
    let target = fs::read_link(config_directory.join(DATA_LINK));
    config_directory.join(target.as_deref().unwrap_or(data_directory))
}

/// Records a start with the absolute `data_override`, or without any. A failure is only logged, since
/// `config_directory` may be read-only.
pub fn update_data_link(config_directory: &Path, data_override: Option<&Path>) {
    let link = config_directory.join(DATA_LINK);
    if fs::read_link(&link).ok().as_deref() != data_override
        && let Err(error) = replace_link(config_directory, data_override)
    {
        tracing::warn!(?link, ?data_override, %error, "cannot update the link through which other commands find the data directory");
    }
}

fn replace_link(config_directory: &Path, data_override: Option<&Path>) -> io::Result<()> {
    let link = config_directory.join(DATA_LINK);
    match fs::remove_file(&link) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => data_override.map_or(Ok(()), |target| symlink(target, &link))?,
    }
    bulwark_storage::sync_directory(config_directory)
}
