//! What the two threads of a CSV source and its lookups share, and the staging of the next book.

use std::sync::Arc;

use bulwark_types::{
    book::{BookVersion, BookVersions},
    topology::Topology,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use super::{
    guard::{BookGuard, StagingReport, get_staged_path, write_json_file},
    loaded::Loaded,
    local_book::LocalBook,
    version::{FileVersion, hash_file},
};
use crate::{CsvBook, csv_book::build_rules};

pub struct Source {
    pub guard: BookGuard,
    pub topology: watch::Receiver<Arc<Topology>>,
    pub staged: Mutex<Option<Loaded>>,
    /// Held during an update of `staged`.
    staging_lock: Mutex<()>,
    pub versions: watch::Sender<BookVersions>,
    /// A staged book that the loader is to use from its next call on.
    pub requested_version: Mutex<Option<BookVersion>>,
    pub local_book: RwLock<Option<LocalBook>>,
}

impl Source {
    pub fn new(guard: BookGuard, topology: watch::Receiver<Arc<Topology>>) -> Self {
        Self {
            guard,
            topology,
            staged: Mutex::default(),
            staging_lock: Mutex::default(),
            versions: watch::Sender::default(),
            requested_version: Mutex::default(),
            local_book: RwLock::default(),
        }
    }

    /// Returns the accepted book if its file is local and unchanged.
    pub fn find_local_book(&self) -> Option<Arc<CsvBook>> {
        if self.requested_version.lock().is_some() {
            return None;
        }
        let rules = build_rules(&self.guard.config, &self.topology.borrow().settings).ok()?;
        (self.local_book.read().as_ref()?).get_if_current(&self.guard, &rules)
    }

    /// Loads the staged file if it has changed, publishes its version, and returns its book if that is valid.
    pub fn update_staged_book(&self) -> Option<Arc<CsvBook>> {
        let _staging = self.staging_lock.lock();
        let book = self.validate_staged_file();
        let staged = book.as_ref().map(|book| book.get_version());
        (self.versions)
            .send_if_modified(|versions| std::mem::replace(&mut versions.staged, staged) != staged);
        book
    }

    /// Also writes the report that `bulwark book switch` waits for.
    fn validate_staged_file(&self) -> Option<Arc<CsvBook>> {
        let (config, topology) = (&self.guard.config, self.topology.borrow().clone());
        let (path, rules) = (
            get_staged_path(&config.path),
            &build_rules(config, &topology.settings),
        );
        let [version, renamed_versions @ ..] =
            [&path, &self.guard.switching_path, &config.path].map(|path| FileVersion::find(path));
        let outdated = self.staged.lock().take_if(|staged| match version {
            Some(version) => !staged.is_current(version, rules),
            // After its rename, the book is kept for the next lookup.
            None => !(renamed_versions.iter().flatten())
                .any(|renamed| renamed.has_same_content(staged.version)),
        });
        drop(outdated);
        let version = version?;
        let known = self
            .staged
            .lock()
            .as_ref()
            .map(|staged| staged.result.clone());
        let result = known.unwrap_or_else(|| {
            let file_hash = hash_file(&path).ok();
            let staged = Loaded {
                file_hash,
                ..Loaded::read(&path, version, config, &topology.settings)
            };
            self.staged.lock().insert(staged).result.clone()
        });
        let confirmation_version = FileVersion::find(&self.guard.confirmation_path);
        let result =
            result.and_then(|book| self.guard.check_file(&path, version, &book).map(|()| book));
        let report = StagingReport {
            version,
            confirmation_version,
            result: (result.as_ref().map(|book| {
                (
                    self.guard.build_profile(book),
                    book.get_version(),
                    book.get_as_of(),
                )
            }))
            .map_err(ToString::to_string),
        };
        if let Err(error) = write_json_file(&self.guard.report_path, &report) {
            tracing::warn!(%error, "cannot report on the staged book");
        }
        result.ok()
    }
}
