//! The read barrier that all checks share.
//!
//! Invariant: in the mode `follow`, a check uses the book only after a read that began after its arrival
//! has been applied. So whatever was committed before the check counts.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use bulwark_types::book::BookVersion;
use tokio::{
    sync::{Notify, RwLock, RwLockReadGuard, watch},
    time::{Instant, timeout_at},
};

use super::{PostgresqlError, control::Expiry, timing::LOOKUP_TIMEOUT};
use crate::{Book, BookRules, config::PostgresqlMode};

pub struct ActiveBook {
    pub book: Book,
    /// Set in the mode `snapshots`.
    pub date: Option<(BookVersion, Expiry)>,
    /// Of a followed book, unless its `as_of` is the server's clock.
    pub stored_as_of: Option<bulwark_types::time::Timestamp>,
    pub origin: bulwark_types::book::BookOrigin,
}

/// Why no read completes.
#[derive(Clone)]
pub struct Fault {
    pub error: PostgresqlError,
    /// Until then, a check waits for the fault to end.
    pub deadline: Instant,
}

pub struct Progress {
    /// The number of the latest read whose result the book has. A snapshot is a read too.
    pub completed_read: u64,
    pub fault: Option<Fault>,
}

pub struct Barrier {
    mode: PostgresqlMode,
    started_read: AtomicU64,
    /// Asks for a read.
    pub demand: Notify,
    /// Another agent of the bank has a newer book.
    pub is_superseded: AtomicBool,
    pub progress: watch::Sender<Progress>,
    pub book: Arc<RwLock<Option<ActiveBook>>>,
}

impl Barrier {
    pub fn new(mode: PostgresqlMode) -> Self {
        let fault = Fault {
            error: PostgresqlError("the first snapshot is being loaded".into()),
            deadline: Instant::now() + LOOKUP_TIMEOUT,
        };
        Self {
            mode,
            started_read: AtomicU64::new(0),
            demand: Notify::new(),
            is_superseded: AtomicBool::new(false),
            progress: watch::Sender::new(Progress {
                completed_read: 0,
                fault: Some(fault),
            }),
            book: Arc::default(),
        }
    }

    /// Returns the number of a read that has not been sent yet.
    pub fn start_read(&self) -> u64 {
        self.started_read.fetch_add(1, Ordering::SeqCst) + 1
    }

    pub fn complete_read(&self, completed_read: u64) {
        self.progress.send_replace(Progress {
            completed_read,
            fault: None,
        });
    }

    /// Waits until the book is current and validated by `rules`. The wait is the same for every borrower.
    pub async fn wait_for_book(
        &self,
        rules: &BookRules,
    ) -> Result<RwLockReadGuard<'_, ActiveBook>, PostgresqlError> {
        let required_read = match self.mode {
            PostgresqlMode::Follow => self.started_read.load(Ordering::SeqCst) + 1,
            PostgresqlMode::Snapshots => 1,
        };
        let deadline = Instant::now() + LOOKUP_TIMEOUT;
        let build_timeout_error = || {
            PostgresqlError(format!(
                "no read of the changes has ended within {LOOKUP_TIMEOUT:?}"
            ))
        };
        let mut receiver = self.progress.subscribe();
        loop {
            let (completed_read, fault) = {
                let progress = receiver.borrow_and_update();
                (progress.completed_read, progress.fault.clone())
            };
            if completed_read >= required_read {
                let guard = (timeout_at(deadline, self.book.read()).await)
                    .map_err(|_| build_timeout_error())?;
                let result = RwLockReadGuard::try_map(guard, |active| {
                    active
                        .as_ref()
                        .filter(|active| active.book.get_rules() == rules)
                });
                if let Ok(active) = result {
                    return match (active.date.iter()).try_for_each(|(_, expiry)| expiry.check_age())
                    {
                        Ok(()) => Ok(active),
                        Err(error) => Err(fault.map_or_else(|| error.into(), |fault| fault.error)),
                    };
                }
            }
            if completed_read >= required_read
                || self.started_read.load(Ordering::SeqCst) < required_read
            {
                self.demand.notify_one();
            }
            let deadline = fault
                .as_ref()
                .map_or(deadline, |fault| fault.deadline.min(deadline));
            if deadline <= Instant::now() || timeout_at(deadline, receiver.changed()).await.is_err()
            {
                return Err(fault.map_or_else(build_timeout_error, |fault| fault.error));
            }
        }
    }
}
