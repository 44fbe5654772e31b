//! Replaces a small file so that a power loss leaves either its old or its new content.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Durably replaces the content of the file at `path` with `bytes`.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_added_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
