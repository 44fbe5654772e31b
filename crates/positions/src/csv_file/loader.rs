//! Follows the file at a source's path. There is no fallback to the previous book, which lacks the debt
//! that was added since.

use std::{fs, sync::Arc, thread, time::SystemTime};

use bulwark_types::{book::BookVersion, time::Timestamp, topology::Topology};
use metrics::{Gauge, gauge};
use tokio::sync::watch;

use super::{
    guard::{Baseline, BookGuard, read_json_file},
    loaded::{LoadResult, Loaded},
    local_book::LocalBook,
    shared::Source,
    version::{FileVersion, check_not_mounted, get_directory, hash_file},
    write_watch::WriteWatch,
};
use crate::{
    CsvBook, CsvError,
    csv_book::{BookProfile, Control, build_rules},
};

/// A staged book that is in use before its rename, since another agent of the bank has switched to it.
struct Activation {
    book: Arc<CsvBook>,
    /// Of the file that it supersedes. A change of that file ends the activation.
    superseded_file: Option<FileVersion>,
}

pub struct Loader {
    pub source: Arc<Source>,
    pub watch: WriteWatch,
    current: Option<Loaded>,
    /// Of the file that the last call of `load_book` was about, even if it could not be read.
    last_file: Option<FileVersion>,
    activation: Option<Activation>,
    /// The book that `current` has replaced. It stays out of use if the `as_of` of `current` is refused.
    predecessor: Option<BookVersion>,
    /// Of the last book that this process accepted.
    accepted_trailers: Option<Vec<Control>>,
    /// Whether no book has been read since the start, before which the file was not watched.
    is_starting: bool,
    age_gauge: Gauge,
}

impl Loader {
    pub fn new(guard: BookGuard, topology: watch::Receiver<Arc<Topology>>) -> Self {
        // The report of an earlier process describes a book that is no longer in memory.
        fs::remove_file(&guard.report_path).ok();
        if let Err(error) = guard.migrate_baseline() {
            tracing::warn!(%error, "cannot migrate the baseline");
        }
        Self {
            watch: WriteWatch::new(&guard.config.path),
            source: Arc::new(Source::new(guard, topology)),
            current: None,
            last_file: None,
            activation: None,
            predecessor: None,
            accepted_trailers: None,
            is_starting: true,
            age_gauge: gauge!("bulwark_agent_book_age_seconds"),
        }
    }

    /// Returns the book to answer from now, and publishes its version.
    pub fn get_book(&mut self) -> LoadResult {
        let was_requested = self.start_requested_activation();
        let result = (self.find_activated_book()).map_or_else(|| self.load_book(), Ok);
        let active = result.as_ref().ok().map(|book| book.get_version());
        // Any other file than the last accepted one replaces that book, whatever keeps it from being used.
        let replaced = (self.last_file.filter(|_| active.is_none()))
            .and_then(|file| self.find_replaced_version(file))
            .or(active.and(self.predecessor));
        let loaded_book = (self.current.as_ref()).and_then(|loaded| loaded.result.as_ref().ok());
        if let Some(book) = result.as_ref().ok().or(loaded_book) {
            let age_ms = Timestamp::from(SystemTime::now()).get_ms_since(book.get_as_of());
            self.age_gauge.set(age_ms as f64 / 1000.0);
        }
        self.source.versions.send_if_modified(|versions| {
            let former = *versions;
            (versions.active, versions.replaced) = (active, replaced);
            // The agent repeats a request that has failed, if it still applies.
            *versions != former || (was_requested && self.activation.is_none())
        });
        result
    }

    /// Returns whether an activation was requested.
    fn start_requested_activation(&mut self) -> bool {
        let requested_version = (self.source.requested_version.lock().take())
            .inspect(|_| *self.source.local_book.write() = None);
        if let Some(version) = requested_version
            && let Some(book) = self.source.update_staged_book()
            && book.get_version() == version
        {
            let superseded_file = self.last_file;
            self.activation = Some(Activation {
                book,
                superseded_file,
            });
        }
        requested_version.is_some()
    }

    fn find_activated_book(&mut self) -> Option<Arc<CsvBook>> {
        let Source {
            guard, topology, ..
        } = &*self.source;
        self.activation.take_if(
            |Activation {
                 book,
                 superseded_file,
             }| {
                let (path, rules) = (
                    &guard.config.path,
                    build_rules(&guard.config, &topology.borrow().settings),
                );
                FileVersion::find(path).is_some_and(|file| Some(file) != *superseded_file)
                    || rules.as_ref() != Ok(book.get_rules())
                    || guard.check_as_of(path, book.get_as_of()).is_err()
            },
        );
        Some(self.activation.as_ref()?.book.clone())
    }

    /// Returns the version of the last accepted book, unless `file` is its own.
    fn find_replaced_version(&self, file: FileVersion) -> Option<BookVersion> {
        let baseline = read_json_file::<Baseline>(&self.source.guard.baseline_path).ok()?;
        let is_same_file = baseline.version?.has_same_content(file);
        baseline.book_version.filter(|_| !is_same_file)
    }

    /// Reads the file unless `current` is of its present version. Returns whether its writer has finished.
    fn update_current(&mut self) -> Result<bool, CsvError> {
        let (config, topology) = (
            &self.source.guard.config,
            self.source.topology.borrow().clone(),
        );
        let (path, rules) = (&config.path, &build_rules(config, &topology.settings));
        check_not_mounted(path)?;
        loop {
            let (version, is_finished) = self.watch.read_version()?;
            if (self.current.as_ref()).is_some_and(|loaded| loaded.is_current(version, rules)) {
                return Ok(is_finished);
            }
            // Zeroizing and freeing a large book takes long, so no lookup waits for it.
            if let Some(outdated) = self.current.take() {
                thread::spawn(move || drop(outdated));
            }
            let renamed = self.source.staged.lock().take_if(|staged| {
                staged.version.has_same_content(version)
                    && staged.result.is_ok()
                    && staged.rules == *rules
            });
            self.current = Some(match renamed {
                Some(staged)
                    if hash_file(path).is_ok_and(|hash| staged.file_hash == Some(hash)) =>
                {
                    self.predecessor = self.find_replaced_version(version);
                    Loaded { version, ..staged }
                }
                _ => {
                    // The bank's other agents must not use the former book during a long read either.
                    if let Some(replaced) = self.find_replaced_version(version) {
                        (self.source.versions).send_modify(|versions| {
                            self.predecessor = versions.active.take().or(Some(replaced));
                            versions.replaced = self.predecessor;
                        });
                    }
                    Loaded::read(path, version, config, &topology.settings)
                }
            });
            // A rename during the read is no fault of either file.
            if FileVersion::read(path)?.is_same_file(version) {
                return Ok(is_finished);
            }
        }
    }

    fn load_book(&mut self) -> LoadResult {
        let is_starting = std::mem::take(&mut self.is_starting);
        let is_finished = self
            .update_current()
            .inspect_err(|_| self.last_file = FileVersion::find(&self.source.guard.config.path))?;
        let loaded = self.current.as_mut().expect("the file has been read");
        self.last_file = Some(loaded.version);
        let (guard, book) = (&self.source.guard, loaded.result.clone()?);
        let path = &guard.config.path;
        guard.check_age(path, loaded.version, &book)?;
        let is_copy = book.original_as_of.read().is_some();
        if is_copy && guard.find_original_as_of(loaded.version, &book)?.is_none() {
            // The copy has been confirmed since.
            loaded.is_accepted = false;
        }
        if !loaded.is_accepted {
            let has_new_trailer = (self.accepted_trailers.as_ref()).is_some_and(|former| {
                book.trailers
                    .iter()
                    .any(|trailer| !former.contains(trailer))
            });
            if book.profile.has_control
                && !(is_finished || has_new_trailer)
                && may_be_partly_overwritten(guard, loaded.version, &book)
            {
                let cause = "the file was written in place and has the previous book's length, so its end may still be that book's; write a book under another name and rename it, or touch this one when it is complete";
                return Err(CsvError::new(path, cause));
            }
            if is_starting && is_finished_before_start(guard, loaded.version, &book.profile) {
                self.watch.finished_version = Some(loaded.version);
            } else if !(is_finished || book.profile.has_control) {
                let cause = "the file was written in place and has no Total row or row count, so it may be unfinished; write a book under another name and rename it, or touch this one when it is complete";
                return Err(CsvError::new(path, cause));
            }
            guard.check_file(path, loaded.version, &book)?;
            guard.save_baseline(loaded.version, &book)?;
            self.accepted_trailers = Some(book.trailers.clone());
            loaded.is_accepted = true;
            let accepted = LocalBook::new(path, loaded.version, &book);
            *self.source.local_book.write() = accepted;
        }
        Ok(book)
    }
}

/// Returns whether a file can have the start of a new book and the end of the last accepted one.
/// Matching controls do not rule that out: they can be the former book's, and cover no ID.
fn may_be_partly_overwritten(guard: &BookGuard, version: FileVersion, book: &CsvBook) -> bool {
    read_json_file::<Baseline>(&guard.baseline_path).is_ok_and(|baseline| {
        let has_new_as_of =
            (baseline.book_version).is_none_or(|former| former.as_of != book.get_as_of());
        (baseline.profile.digest != book.profile.digest
            || (book.has_leading_as_of && has_new_as_of))
            && (baseline.version).is_some_and(|former| version.may_share_end(former))
    })
}

/// Returns whether a file is the agent's first book, its last one, or was renamed into its directory.
fn is_finished_before_start(
    guard: &BookGuard,
    version: FileVersion,
    profile: &BookProfile,
) -> bool {
    let baseline = read_json_file::<BookProfile>(&guard.baseline_path).ok();
    baseline.is_none_or(|baseline| baseline.row_count == profile.row_count)
        || FileVersion::read(get_directory(&guard.config.path))
            .is_ok_and(|own| !own.is_older_than(version))
}
