//! Identifies the content of a file by its metadata.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use crate::positions::CsvError;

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
    pub fn read(path: &Path) -> Result<Self, CsvError> {
        let metadata = fs::metadata(path).map_err(|error| CsvError::new(path, error))?;
        Ok(Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            created_at: metadata.created().ok(),
            length: metadata.len(),
            modified_at: (metadata.mtime(), metadata.mtime_nsec()),
            changed_at: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }

    pub fn is_same_file(self, other: Self) -> bool {
        (self.device, self.inode, self.created_at) == (other.device, other.inode, other.created_at)
    }

    /// Returns whether the versions differ at most by a rename, which sets the change time.
    pub fn has_same_content(self, other: Self) -> bool {
        self.is_same_file(other)
            && (self.length, self.modified_at) == (other.length, other.modified_at)
    }

    pub fn is_older_than(self, other: Self) -> bool {
        self.modified_at < other.modified_at
    }

    /// Returns the time since the last write. The change time bounds a modification time that
    /// another machine's clock has put in the future.
    pub fn get_age(self) -> Duration {
        let (seconds, nanoseconds) = self.modified_at.min(self.changed_at);
        let written_at = UNIX_EPOCH + Duration::new(seconds.max(0) as u64, nanoseconds as u32);
        SystemTime::now()
            .duration_since(written_at)
            .unwrap_or_default()
    }
}
