//! Remembers the newest book that any of the bank's agents has had, so that none uses an older one.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use bulwark_types::book_stamp::BookStamp;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::guard::{Announcement, BookGuard, BookHistory, read_json_file, write_json_file};
use crate::CsvError;

/// How long after asking the ledger, or all other agents, an agent relies on its stamp of the newest book.
pub const BOOK_STAMP_LEASE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub struct Stamps {
    /// Of the newest book that any of the bank's agents has accepted.
    pub accepted: Option<BookStamp>,
    /// The same, or of a later file that an agent is loading or has refused. The other agents and the
    /// ledger restore it after a restart.
    pub latest: Option<BookStamp>,
}

pub struct NewestBook {
    /// `None` for a bank's only agent, which needs no lease.
    lease_end: watch::Sender<Option<Instant>>,
    stamps: watch::Sender<Stamps>,
    /// Locked during a write.
    path: Mutex<PathBuf>,
    announcement_path: PathBuf,
}

impl NewestBook {
    pub(super) fn load(guard: &BookGuard) -> Self {
        let accepted = guard.read_newest_stamp();
        Self {
            lease_end: watch::Sender::new(Some(Instant::now())),
            stamps: watch::Sender::new(Stamps {
                accepted,
                latest: accepted,
            }),
            path: guard.newest_path.clone().into(),
            announcement_path: guard.announcement_path.clone(),
        }
    }

    pub fn get_stamps(&self) -> Stamps {
        *self.stamps.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<Stamps> {
        self.stamps.subscribe()
    }

    /// Keeps `stamp` in memory, and returns whether it is of a newer accepted book. A bank's only agent
    /// keeps no other stamp, so that it can return from a refused file to the previous one.
    pub fn merge_stamp(&self, stamp: BookStamp) -> bool {
        let mut is_newest = false;
        self.stamps.send_if_modified(|stamps| {
            is_newest = stamp.is_accepted() && stamps.accepted < Some(stamp);
            if is_newest {
                stamps.accepted = Some(stamp);
            }
            let is_latest =
                stamps.latest < Some(stamp) && (is_newest || self.lease_end.borrow().is_some());
            if is_latest {
                stamps.latest = Some(stamp);
            }
            is_latest
        });
        is_newest
    }

    /// Stores the `stamp` of a book that this agent has accepted. It replaces one from a wrong clock.
    pub(super) fn accept_stamp(&self, stamp: BookStamp) -> Result<(), CsvError> {
        self.stamps.send_modify(|stamps| {
            for newest in [&mut stamps.accepted, &mut stamps.latest] {
                *newest = Some(stamp)
                    .max(newest.filter(|newest| !newest.is_in_future(SystemTime::now())));
            }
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
        (self.stamps).send_modify(|stamps| stamps.latest = stamps.accepted);
    }

    pub(super) fn has_lease(&self) -> bool {
        is_lease_valid(&self.lease_end.borrow())
    }

    /// Returns whether the agent has a lease, after waiting briefly for one.
    pub(super) async fn wait_for_lease(&self) -> bool {
        let mut lease_end = self.lease_end.subscribe();
        let renewal = lease_end.wait_for(is_lease_valid);
        timeout(BOOK_STAMP_LEASE, renewal).await.is_ok()
    }

    /// Blocks until the newest stamp is on disk.
    pub fn save_stamp(&self) -> Result<(), CsvError> {
        let path = self.path.lock();
        let Some(stamp) = self.get_stamps().accepted else {
            return Ok(());
        };
        write_json_file(&path, &BookHistory::new(stamp, read_json_file(&path).ok()))
    }

    /// Blocks until `bulwark book switch` can read `announcement`.
    pub fn save_announcement(&self, announcement: &Announcement) -> Result<(), CsvError> {
        write_json_file(&self.announcement_path, announcement)
    }
}

fn is_lease_valid(lease_end: &Option<Instant>) -> bool {
    lease_end.is_none_or(|end| Instant::now() < end)
}
