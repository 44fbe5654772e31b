//! Remembers the newest stored `as_of` of a followed book, which has no version that the shards could compare.
//!
//! Invariant: a followed book is not used while its stored `as_of` is over [`MAX_AS_OF_SKEW_MS`] before one that it has had.
//! The tolerance is for bookings that each store their own `now()`, and commit in another order.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bulwark_storage::FileFormat;
use bulwark_types::{book::MAX_AS_OF_SKEW_MS, time::Timestamp};
use parking_lot::Mutex;

/// In the agent's data directory.
const FILE_NAME: &str = "postgresql-newest-as-of";
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"BWPGASOF",
    version: 1,
};

/// A later read can succeed without a snapshot.
#[derive(Debug, thiserror::Error)]
#[error(
    "the book's as_of is {as_of}, but it has been {newest_as_of}; load the newest export, or give a correction a later as_of"
)]
pub struct EarlierAsOf {
    as_of: Timestamp,
    newest_as_of: Timestamp,
}

pub struct NewestAsOfFile {
    path: PathBuf,
    newest: Mutex<Timestamp>,
    /// It is at most [`MAX_AS_OF_SKEW_MS`] behind `newest`, so that not every booking costs a write.
    stored: tokio::sync::Mutex<Timestamp>,
}

impl NewestAsOfFile {
    pub fn open(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let stored = (FILE_FORMAT.read(&path)).with_context(|| {
            format!("cannot read {FILE_NAME} in the agent's data directory; check that the database has the newest export, and delete the file")
        })?;
        let stored: Timestamp = stored.unwrap_or_default();
        Ok(Self {
            path,
            newest: stored.into(),
            stored: stored.into(),
        })
    }

    /// Returns the newest `as_of` so far. A transaction that begins after this call must not have an earlier one.
    pub fn get_newest(&self) -> Timestamp {
        *self.newest.lock()
    }

    /// Records the `as_of` of a book that is about to be used.
    pub async fn record_as_of(&self, as_of: Timestamp) -> Result<()> {
        let mut stored = self.stored.lock().await;
        if as_of > stored.add_ms(MAX_AS_OF_SKEW_MS) {
            let path = self.path.clone();
            (tokio::task::spawn_blocking(move || FILE_FORMAT.write(&path, &as_of)).await?)
                .context(FILE_NAME)?;
            *stored = as_of;
        }
        let mut newest = self.newest.lock();
        *newest = as_of.max(*newest);
        Ok(())
    }
}

pub fn check_order(as_of: Timestamp, newest_as_of: Timestamp) -> Result<(), EarlierAsOf> {
    match as_of.add_ms(MAX_AS_OF_SKEW_MS) >= newest_as_of {
        true => Ok(()),
        false => Err(EarlierAsOf {
            as_of,
            newest_as_of,
        }),
    }
}
