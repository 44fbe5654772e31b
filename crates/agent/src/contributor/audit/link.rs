//! A second name of the open file, so that its removal loses no record that the operator's copy lacks.
//!
//! No failure here stops the log, since a file system need not have hard links.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use bulwark_types::time::Timestamp;

use super::{archive::close_file, list_record_paths};

/// The first outlasts the removal of `directory`. The second is for a `directory` on another file system.
fn list_link_paths(directory: &Path) -> [PathBuf; 2] {
    [
        directory.with_added_extension("open"),
        directory.join(".open"),
    ]
}

fn read_first_line(path: &Path) -> Option<Vec<u8>> {
    BufReader::new(File::open(path).ok()?)
        .split(b'\n')
        .next()?
        .ok()
}

/// Returns whether a file beside `open_path` has all records of the one at `link_path`, as after a copy
/// of the data directory that has split the link.
fn has_complete_copy(link_path: &Path, open_path: &Path) -> io::Result<bool> {
    let (length, first_line) = (fs::metadata(link_path)?.len(), read_first_line(link_path));
    let is_complete = |path: &PathBuf| {
        fs::metadata(path).is_ok_and(|metadata| metadata.len() >= length)
            && read_first_line(path) == first_line
    };
    Ok(first_line.is_some()
        && list_record_paths(&open_path.with_file_name("."))?
            .iter()
            .any(is_complete))
}

fn release_link(link_path: &Path, open_path: &Path, time: Timestamp) -> io::Result<()> {
    match fs::metadata(link_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Ok(metadata)
            if metadata.is_file()
                && metadata.nlink() == 1
                && metadata.len() > 0
                && !has_complete_copy(link_path, open_path)? =>
        {
            close_file(link_path, open_path, time)
        }
        _ => fs::remove_file(link_path),
    }
}

/// Removes the link of `directory`. If that is its file's last name, the file returns as a closed one.
pub fn release_links(directory: &Path, open_path: &Path, time: Timestamp) {
    for link_path in list_link_paths(directory) {
        if let Err(error) = release_link(&link_path, open_path, time) {
            tracing::warn!(%error, path = %link_path.display(), "cannot return or remove the link to a former audit file");
        }
    }
}

/// Points the link of `directory` to the file at `open_path`.
pub fn link_open_file(directory: &Path, open_path: &Path, time: Timestamp) {
    release_links(directory, open_path, time);
    let [outer_path, inner_path] = list_link_paths(directory);
    if let Err(error) =
        fs::hard_link(open_path, outer_path).or_else(|_| fs::hard_link(open_path, inner_path))
    {
        tracing::warn!(%error, "cannot create a hard link to the open audit file, so rename that file before copying it");
    }
}
