//! Identifies the content of a file by its metadata.

use std::{
    fs,
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;
use zeroize::Zeroizing;

use super::timing::MAX_CLOCK_SKEW;
use crate::CsvError;

/// Each reading of an unlinked file takes a concurrent rename, unless a mount keeps the file.
const MAX_UNLINKED_READ_COUNT: usize = 100;
const HASH_BUFFER_BYTES: usize = 1 << 18;

fn convert_time((seconds, nanoseconds): (i64, i64)) -> SystemTime {
    UNIX_EPOCH + Duration::new(seconds.max(0) as u64, nanoseconds as u32)
}

/// Refuses a bind mount of one file, which keeps that file when its source is replaced.
pub fn check_not_mounted(path: &Path) -> Result<(), CsvError> {
    let is_mounted = statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
    let cause = "the file is a mount point, so a new book would not replace it; mount its directory instead";
    match is_mounted {
        true => Err(CsvError::new(path, cause)),
        false => Ok(()),
    }
}

/// Identifies the content of a file across a rename, which hides earlier changes of its change time.
pub fn hash_file(path: &Path) -> io::Result<u128> {
    let (mut file, mut hasher) = (fs::File::open(path)?, Xxh3::new());
    let mut buffer = Zeroizing::new(vec![0; HASH_BUFFER_BYTES]);
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(hasher.digest128()),
            length => hasher.update(&buffer[..length]),
        }
    }
}

pub fn get_directory(path: &Path) -> &Path {
    (path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty()))
    .unwrap_or(Path::new("."))
}

/// Returns once a rename to `path` that is in progress has ended, since it holds the directory's lock.
pub fn wait_for_rename(path: &Path) {
    let _entry = fs::read_dir(get_directory(path)).map(|mut entries| entries.next());
}

/// Changes whenever the file is replaced, written or renamed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    device: u64,
    inode: u64,
    /// Tells apart files that get the same inode in turn. Not every file system records it.
    created_at: Option<SystemTime>,
    length: u64,
    modified_at: (i64, i64),
    changed_at: (i64, i64),
}

impl FileVersion {
    /// Opens the directory and the file, since an NFS client then asks its server. It answers `stat`
    /// from a cache.
    pub fn read(path: &Path) -> Result<Self, CsvError> {
        let _directory = fs::File::open(get_directory(path));
        for _ in 0..MAX_UNLINKED_READ_COUNT {
            let metadata = (fs::File::open(path).and_then(|file| file.metadata()))
                .map_err(|error| CsvError::new(path, error))?;
            // A rename unlinks the file that it replaces, which sets the change time, before the path
            // leads to the successor.
            if metadata.nlink() > 0 {
                return Ok(Self::from_metadata(&metadata));
            }
            wait_for_rename(path);
        }
        let cause = "the file has been replaced or deleted, but a mount still shows it; mount its directory instead";
        Err(CsvError::new(path, cause))
    }

    /// Returns the version of an existing file, even without the permission to open it.
    pub fn find(path: &Path) -> Option<Self> {
        (Self::read(path).ok()).or_else(|| Some(Self::from_metadata(&fs::metadata(path).ok()?)))
    }

    pub fn get_times(self) -> [(i64, i64); 2] {
        [self.modified_at, self.changed_at]
    }

    pub fn from_metadata(metadata: &fs::Metadata) -> Self {
        Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            created_at: metadata.created().ok(),
            length: metadata.len(),
            modified_at: (metadata.mtime(), metadata.mtime_nsec()),
            changed_at: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }

    pub fn is_same_file(self, other: Self) -> bool {
        (self.device, self.inode, self.created_at) == (other.device, other.inode, other.created_at)
    }

    /// Returns whether a write without truncation can have left the end of `former` in this version.
    pub fn may_share_end(self, former: Self) -> bool {
        self.is_same_file(former) && self.length == former.length
    }

    /// Returns whether the versions differ at most in the change time, which a rename sets.
    pub fn has_same_content(self, other: Self) -> bool {
        self.may_share_end(other) && self.modified_at == other.modified_at
    }

    pub fn is_older_than(self, other: Self) -> bool {
        self.modified_at < other.modified_at
    }

    /// Returns whether a rename or a change of attributes followed the last write, which sets both times.
    pub fn is_changed_after_write(self) -> bool {
        self.changed_at != self.modified_at
    }

    /// Returns whether the modification time is in the future, or was when it was set.
    pub fn is_from_future(self) -> bool {
        let [modified_at, changed_at] = self.get_times().map(convert_time);
        modified_at > SystemTime::now().min(changed_at) + MAX_CLOCK_SKEW
    }
}
