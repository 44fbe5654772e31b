//! Keeps a CSV file's book in memory, and reloads it when the file changes.
//!
//! Two threads make the file system calls, so that a mount that hangs blocks no task: one for the
//! current book, and one for the staged book, which a rename then puts in force without a load. Only
//! an unchanged file on a local file system needs neither.
//!
//! A source only publishes the versions of its books. The agent decides whether one is its bank's newest.

mod guard;
mod loaded;
mod loader;
mod local_book;
mod replacement_watch;
mod shared;
mod timing;
mod version;
mod write_watch;

use std::{path::Path, sync::Arc, thread};

use bulwark_types::{
    book::{BookVersion, BookVersions},
    keys::RootSecret,
    topology::Topology,
};
use metrics::gauge;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::timeout,
};

pub use self::guard::{BookGuard, get_staged_path};
use self::{
    loaded::LoadResult,
    loader::Loader,
    replacement_watch::watch_replacements,
    shared::Source,
    timing::{LOAD_TIMEOUT, POLL_INTERVAL},
    version::FileVersion,
};
use crate::{BookStatistics, CsvError, config::CsvConfig};

const QUEUE_CAPACITY: usize = 1024;

/// A CSV file whose current book is kept in memory.
pub struct CsvFile {
    source: Arc<Source>,
    requests: mpsc::Sender<oneshot::Sender<LoadResult>>,
    /// Limits [`Self::load_staged`] to one thread.
    staging_lock: Arc<tokio::sync::Mutex<()>>,
}

impl CsvFile {
    /// Fails if there is no such file. Any other fault only fails the lookups, so that the agent reports it.
    pub fn open(
        config: CsvConfig,
        data_directory: &Path,
        secret: &RootSecret,
        topology: watch::Receiver<Arc<Topology>>,
    ) -> Result<Arc<Self>, CsvError> {
        let (path, first_file) = (config.path.clone(), FileVersion::find(&config.path));
        if first_file.is_none() {
            FileVersion::read(&config.path)?;
        }
        gauge!("bulwark_agent_book_max_age_seconds").set(config.get_max_age_seconds() as f64);
        let mut loader = Loader::new(
            BookGuard::new(config, data_directory).with_secret(secret),
            topology,
        );
        let (source, weak_source) = (loader.source.clone(), Arc::downgrade(&loader.source));
        thread::spawn(move || {
            while let Some(()) = weak_source
                .upgrade()
                .map(|source| drop(source.update_staged_book()))
            {
                thread::sleep(POLL_INTERVAL);
            }
        });
        let (requests, mut receiver) = mpsc::channel::<oneshot::Sender<_>>(QUEUE_CAPACITY);
        if let Some(inotify) = loader.watch.clone_inotify() {
            let requests = requests.downgrade();
            let wake_loader = move |is_replaced: bool| {
                let requests = requests.upgrade();
                if let Some(requests) = requests.as_ref().filter(|_| is_replaced) {
                    requests.try_send(oneshot::channel().0).ok();
                }
                requests.is_some()
            };
            thread::spawn(move || {
                if let Err(error) = watch_replacements(inotify, &path, first_file, wake_loader) {
                    tracing::warn!(%error, "cannot watch the positions file for a rename");
                }
            });
        }
        thread::spawn(move || {
            // One look at the file serves every lookup that arrived before it.
            let mut replies = Vec::new();
            while receiver.blocking_recv_many(&mut replies, QUEUE_CAPACITY) > 0 {
                let result = loader.get_book();
                replies
                    .drain(..)
                    .for_each(|reply| _ = reply.send(result.clone()));
            }
        });
        Ok(Arc::new(Self {
            source,
            requests,
            staging_lock: Arc::default(),
        }))
    }

    /// Returns the versions of the books that the source has validated.
    pub fn subscribe_versions(&self) -> watch::Receiver<BookVersions> {
        self.source.versions.subscribe()
    }

    /// Answers from the staged book with `version`, until the current file or the settings change.
    pub fn activate_staged(&self, version: BookVersion) {
        *self.source.requested_version.lock() = Some(version);
        // A full queue wakes the loader too.
        self.requests.try_send(oneshot::channel().0).ok();
    }

    /// Loads the staged file without waiting for the next poll. A long load continues after the return.
    pub async fn load_staged(&self) {
        let load = async {
            let (source, lock) = (
                self.source.clone(),
                self.staging_lock.clone().lock_owned().await,
            );
            tokio::task::spawn_blocking(move || drop((source.update_staged_book(), lock))).await
        };
        drop(timeout(LOAD_TIMEOUT, load).await);
    }

    /// Returns the book that the file has now, or a later one.
    pub async fn get_book(&self) -> LoadResult {
        match self.source.find_local_book() {
            Some(book) => Ok(book),
            None => self.ask_loader().await,
        }
    }

    async fn ask_loader(&self) -> LoadResult {
        let request_book = async {
            let (reply, result) = oneshot::channel();
            self.requests.send(reply).await.ok()?;
            result.await.ok()
        };
        let cause = "the file is still being loaded, or its file system does not answer";
        (timeout(LOAD_TIMEOUT, request_book).await.ok().flatten())
            .ok_or_else(|| CsvError::new(&self.source.guard.config.path, cause))?
    }

    /// Loads a changed file without waiting for a lookup, and updates the metrics.
    pub async fn check_health(&self) -> Result<(), CsvError> {
        let result = self.ask_loader().await;
        let counts = result.as_ref().map(|book| &book.get_statistics().counts);
        counts
            .unwrap_or(&BookStatistics::default())
            .export_metrics();
        result.map(drop)
    }
}

#[cfg(test)]
mod tests;
