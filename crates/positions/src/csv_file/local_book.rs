//! Confirms the accepted book with one `lstat`, where that is always current and waits for no server.

use std::{
    fs,
    path::{Path, absolute},
    sync::{Arc, Weak},
};

use super::{guard::BookGuard, version::FileVersion};
use crate::{BookRules, CsvBook};

/// The `statfs` types of ext4, XFS, Btrfs, ZFS, tmpfs and OverlayFS.
const LOCAL_FILE_SYSTEM_TYPES: [u32; 6] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0x0102_1994,
    0x794c_7630,
];

fn is_on_local_file_system(path: &Path) -> bool {
    rustix::fs::statfs(path)
        .is_ok_and(|status| LOCAL_FILE_SYSTEM_TYPES.contains(&(status.f_type as u32)))
}

pub struct LocalBook {
    version: FileVersion,
    /// The loader frees a book before it reads the next one.
    book: Weak<CsvBook>,
}

impl LocalBook {
    /// Returns `None` unless `path` and every directory above it are local.
    pub fn new(path: &Path, version: FileVersion, book: &Arc<CsvBook>) -> Option<Self> {
        let is_local = absolute(path)
            .ok()?
            .ancestors()
            .all(is_on_local_file_system);
        is_local.then(|| Self {
            version,
            book: Arc::downgrade(book),
        })
    }

    /// Returns the book if the loader would. A symbolic link can lead to any mount, so it is not
    /// followed, and never matches.
    pub fn get_if_current(&self, guard: &BookGuard, rules: &BookRules) -> Option<Arc<CsvBook>> {
        let path = &guard.config.path;
        let version = FileVersion::from_metadata(&fs::symlink_metadata(path).ok()?);
        let book = (version == self.version).then(|| self.book.upgrade())?;
        book.filter(|book| {
            book.get_rules() == rules && guard.check_age(path, version, book).is_ok()
        })
    }
}
