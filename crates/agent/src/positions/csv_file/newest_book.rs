//! Remembers the newest book that any of the bank's agents has accepted, so that none uses an older one.

use std::path::PathBuf;

use bulwark_protocol::agent_api::BookStamp;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    guard::{Announcement, BookGuard, write_json_file},
    version::is_in_future,
};
use crate::positions::CsvError;

pub struct NewestBook {
    stamp: watch::Sender<Option<BookStamp>>,
    /// Locked during a write.
    path: Mutex<PathBuf>,
    announcement_path: PathBuf,
}

impl NewestBook {
    pub(super) fn load(guard: &BookGuard) -> Self {
        Self {
            stamp: watch::Sender::new(guard.read_newest_stamp()),
            path: guard.newest_path.clone().into(),
            announcement_path: guard.announcement_path.clone(),
        }
    }

    pub fn get_stamp(&self) -> Option<BookStamp> {
        *self.stamp.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<BookStamp>> {
        self.stamp.subscribe()
    }

    /// Keeps `stamp` in memory if it is the newest, and returns whether it is. A time in the future
    /// is from a wrong clock, and never wins.
    pub fn merge_stamp(&self, stamp: BookStamp) -> bool {
        self.stamp.send_if_modified(|newest| {
            let is_newest = !is_in_future(&stamp)
                && newest.is_none_or(|newest| newest < stamp || is_in_future(&newest));
            if is_newest {
                *newest = Some(stamp);
            }
            is_newest
        })
    }

    /// Blocks until the newest stamp is on disk.
    pub fn save_stamp(&self) -> Result<(), CsvError> {
        let path = self.path.lock();
        (self.get_stamp()).map_or(Ok(()), |stamp| write_json_file(&path, &stamp))
    }

    /// Blocks until `bulwark book switch` can read `announcement`.
    pub fn save_announcement(&self, announcement: &Announcement) -> Result<(), CsvError> {
        write_json_file(&self.announcement_path, announcement)
    }
}
