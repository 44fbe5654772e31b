//! Remembers the newest book that any of the bank's agents has accepted, so that none uses an older one.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use bulwark_protocol::book_stamp::BookStamp;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::guard::{Announcement, BookGuard, write_json_file};
use crate::positions::CsvError;

/// How long after asking the ledger, or all other agents, an agent relies on its stamp of the newest book.
pub const BOOK_STAMP_LEASE: Duration = Duration::from_secs(4);

pub struct NewestBook {
    /// `None` for a bank's only agent, which needs no lease.
    lease_end: watch::Sender<Option<Instant>>,
    stamp: watch::Sender<Option<BookStamp>>,
    /// Locked during a write.
    path: Mutex<PathBuf>,
    announcement_path: PathBuf,
}

impl NewestBook {
    pub(super) fn load(guard: &BookGuard) -> Self {
        Self {
            lease_end: watch::Sender::new(Some(Instant::now())),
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

    /// Keeps `stamp` in memory if it is the newest, and returns whether it is.
    pub fn merge_stamp(&self, stamp: BookStamp) -> bool {
        self.stamp.send_if_modified(|newest| {
            let is_newest = *newest < Some(stamp);
            *newest = Some(stamp).max(*newest);
            is_newest
        })
    }

    /// Stores the `stamp` of a book that this agent has accepted. It replaces one from a wrong clock.
    pub(super) fn accept_stamp(&self, stamp: BookStamp) -> Result<(), CsvError> {
        self.stamp.send_modify(|newest| {
            *newest =
                Some(stamp).max(newest.filter(|newest| !newest.is_in_future(SystemTime::now())));
        });
        self.save_stamp()
    }

    /// Records that no newer book was in use at `asked_at`.
    pub fn renew_lease(&self, asked_at: Instant) {
        (self.lease_end).send_modify(|end| *end = Some(asked_at + BOOK_STAMP_LEASE).max(*end));
    }

    /// Lets lookups proceed without a lease, until the next renewal.
    pub fn disable_lease(&self) {
        self.lease_end.send_replace(None);
    }

    /// Returns whether the agent has a lease, after waiting briefly for one.
    pub(super) async fn wait_for_lease(&self) -> bool {
        let mut lease_end = self.lease_end.subscribe();
        let renewal = lease_end.wait_for(|end| end.is_none_or(|end| Instant::now() < end));
        timeout(BOOK_STAMP_LEASE, renewal).await.is_ok()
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
