//! Keeps a CSV file's book in memory, and reloads it when the file changes.
//!
//! Two threads make the file system calls, so that a mount that hangs blocks no task: one for the
//! current book, and one for the staged book, which a rename then puts in force without a load. Only
//! an unchanged file on a local file system needs neither.

mod guard;
mod local_book;
mod newest_book;
mod version;
mod write_watch;

use std::{
    fs,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use bulwark_types::{
    book_stamp::BookStamp,
    topology::{ClusterSettings, Topology},
};
use metrics::{Gauge, gauge};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::timeout,
};

pub use self::{
    guard::{Announcement, BookGuard, get_staged_path},
    newest_book::BOOK_STAMP_LEASE,
};
use self::{
    guard::{
        Baseline, StagingReport, check_no_unaccepted_successor, read_json_file, write_json_file,
    },
    local_book::LocalBook,
    newest_book::NewestBook,
    version::{FileVersion, check_not_mounted, get_directory, hash_file},
    write_watch::WriteWatch,
};
use super::{
    BookError, BookRules, BookStatistics, CsvBook, CsvError, CsvStatistics,
    csv_book::{BookProfile, Control, build_rules},
};
use crate::config::CsvConfig;

/// No submitter waits longer for a contribution.
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the staged file is examined, and an unchanged file is read again after an I/O error.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const QUEUE_CAPACITY: usize = 1024;

type LoadResult = Result<Arc<CsvBook>, CsvError>;

/// The result of reading one version of a file.
struct Loaded {
    version: FileVersion,
    rules: Result<BookRules, BookError>,
    result: LoadResult,
    finished_at: Instant,
    /// Whether the guard has accepted the book and saved it as its baseline.
    is_accepted: bool,
    /// Of a staged file's bytes.
    file_hash: Option<u128>,
}

impl Loaded {
    /// Reads the file at `path`, which had `version` just before.
    fn read(
        path: &Path,
        version: FileVersion,
        config: &CsvConfig,
        settings: &ClusterSettings,
    ) -> Self {
        let started_at = Instant::now();
        let result =
            CsvBook::read(path, config, settings).and_then(|book| match FileVersion::read(path)? {
                next_version if next_version == version => Ok(Arc::new(book)),
                _ => Err(CsvError::new(path, "the file changed while it was read")),
            });
        let (path, duration_ms) = (path.display(), started_at.elapsed().as_millis() as u64);
        match result.as_ref().map(|book| book.get_statistics()) {
            Ok(CsvStatistics {
                counts: book,
                has_totals,
                ..
            }) if book.unusable_borrower_count + book.unattributed_loan_count == 0 => {
                tracing::info!(%path, duration_ms, book.row_count, book.has_totals = has_totals, "read a positions file");
            }
            Ok(CsvStatistics {
                counts: book,
                first_bad_amount,
                ..
            }) => tracing::warn!(
                %path,
                duration_ms,
                book.row_count,
                book.unusable_borrower_count,
                book.conflicting_borrower_count,
                book.unattributed_loan_count,
                book.first_bad_amount = first_bad_amount,
                "read a positions file in which some borrowers are unusable"
            ),
            Err(error) => tracing::warn!(%error, "refused a positions file"),
        }
        Self {
            version,
            rules: build_rules(config, settings),
            result,
            finished_at: Instant::now(),
            is_accepted: false,
            file_hash: None,
        }
    }

    fn is_current(&self, version: FileVersion, rules: &Result<BookRules, BookError>) -> bool {
        let is_transient = self.result.as_ref().is_err_and(|error| error.is_transient);
        self.version == version
            && self.rules == *rules
            && !(is_transient && self.finished_at.elapsed() >= POLL_INTERVAL)
    }
}

/// What the threads and the lookups share.
struct Source {
    guard: BookGuard,
    topology: watch::Receiver<Arc<Topology>>,
    staged: Mutex<Option<Loaded>>,
    /// Held during an update of `staged`.
    staging_lock: Mutex<()>,
    newest: NewestBook,
    /// The stamp of this agent's unfinished file, unless it has replaced that of another unaccepted one.
    unfinished_stamp: Mutex<Option<BookStamp>>,
    local_book: RwLock<Option<LocalBook>>,
}

impl Source {
    /// Returns the accepted book if its file is local and unchanged.
    fn find_local_book(&self) -> Option<Arc<CsvBook>> {
        let topology = self.topology.borrow().clone();
        let rules = &build_rules(&self.guard.config, &topology.settings).ok()?;
        (self.local_book.read().as_ref()?).get_if_current(
            &self.guard,
            rules,
            self.newest.get_stamps().latest,
        )
    }

    /// Keeps the bank's other agents from using a book that is older than the file with `version`.
    fn announce_unaccepted_file(&self, version: FileVersion, is_finished: bool) {
        let mut stamp = version.build_unaccepted_stamp();
        let (mut unfinished_stamp, stamps) =
            (self.unfinished_stamp.lock(), self.newest.get_stamps());
        let own_latest = (unfinished_stamp.take()).filter(|own| stamps.latest == Some(*own));
        if !is_finished {
            // A writer such as `cp -p` ends by setting an earlier modification time. So the stamp
            // exceeds that of the newest book only by its change time.
            let Some(newest) = stamps.accepted else {
                return;
            };
            // Another agent's new copy of that book can have a later change time than this file.
            let [modified_at, (seconds, nanoseconds)] = newest.times;
            let changed_at = version.get_times()[1].max((seconds, nanoseconds + 1));
            stamp.times = stamp.times.min([modified_at, changed_at]);
            *unfinished_stamp =
                (own_latest.is_some() || stamps.latest == stamps.accepted).then_some(stamp);
        } else if let (Some(own), Some(newest)) = (own_latest, stamps.accepted)
            && (stamp.times[0] < newest.times[0] || version.get_times() < own.times)
        {
            // The finished file is no successor. A stamp never decreases, so the newest book gets a higher one.
            stamp = BookStamp {
                times: own.times,
                ..newest
            };
        }
        if !stamp.is_in_future(SystemTime::now()) {
            self.newest.merge_stamp(stamp);
        }
    }

    /// Returns the staged book if it is the `newest`, to which another agent has switched first.
    fn find_staged_book(&self, newest: BookStamp) -> Option<Arc<CsvBook>> {
        self.update_staged_book();
        let (version, result) =
            (self.staged.lock().as_ref()).map(|staged| (staged.version, staged.result.clone()))?;
        let path = get_staged_path(&self.guard.config.path);
        result.ok().filter(|book| {
            book.profile.digest == newest.digest
                && (self
                    .guard
                    .check_profile(&path, version, &book.profile, None))
                .is_ok()
        })
    }

    /// Loads the staged file if it has changed, and reports on it for `bulwark book switch`.
    fn update_staged_book(&self) {
        let _staging = self.staging_lock.lock();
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
        let Some(version) = version else { return };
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
        let result = result.and_then(|book| {
            let stamps = self.newest.get_stamps();
            (self.guard).check_profile(&path, version, &book.profile, stamps.accepted)?;
            check_no_unaccepted_successor(&path, version, stamps.latest)?;
            Ok(book.profile.clone())
        });
        let report = StagingReport {
            version,
            confirmation_version,
            result: result.map_err(|error| error.to_string()),
        };
        if let Err(error) = write_json_file(&self.guard.report_path, &report) {
            tracing::warn!(%error, "cannot report on the staged book");
        }
    }
}

/// Follows the current book.
struct Loader {
    source: Arc<Source>,
    watch: WriteWatch,
    current: Option<Loaded>,
    /// Of the last book that this process accepted.
    accepted_trailers: Option<Vec<Control>>,
    /// Whether no book has been read since the start, before which the file was not watched.
    is_starting: bool,
    age_gauge: Gauge,
}

impl Loader {
    fn new(guard: BookGuard, topology: watch::Receiver<Arc<Topology>>) -> Self {
        // The report of an earlier process describes a book that is no longer in memory.
        fs::remove_file(&guard.report_path).ok();
        Self {
            watch: WriteWatch::new(&guard.config.path),
            source: Arc::new(Source {
                newest: NewestBook::load(&guard),
                guard,
                topology,
                staged: Mutex::default(),
                staging_lock: Mutex::default(),
                unfinished_stamp: Mutex::default(),
                local_book: RwLock::default(),
            }),
            current: None,
            accepted_trailers: None,
            is_starting: true,
            age_gauge: gauge!("bulwark_agent_book_age_seconds"),
        }
    }

    /// Returns the book that the file has now. There is no fallback to the previous book, which lacks
    /// the debt that was added since.
    fn get_book(&mut self) -> LoadResult {
        let mut last_version = None;
        let result = self.load_book(&mut last_version);
        if let (Err(_), Some((version, is_finished))) = (&result, last_version) {
            self.source.announce_unaccepted_file(version, is_finished);
        }
        result
    }

    /// Sets `last_version` to the version of the file that the result is about, if there is a file,
    /// and to whether its writer has finished.
    fn load_book(&mut self, last_version: &mut Option<(FileVersion, bool)>) -> LoadResult {
        let Source {
            guard,
            topology,
            staged,
            newest,
            local_book,
            ..
        } = &*self.source;
        // They are read first, since another agent can follow the same file.
        let (has_lease, stamps) = (newest.has_lease(), newest.get_stamps());
        let (path, topology) = (&guard.config.path, topology.borrow().clone());
        let rules = &build_rules(&guard.config, &topology.settings);
        let is_starting = std::mem::take(&mut self.is_starting);
        check_not_mounted(path)?;
        let (loaded, is_finished) = loop {
            let (version, is_finished) = (self.watch.read_version()).inspect_err(|_| {
                *last_version = FileVersion::find(path)
                    .map(|version| (version, version.is_changed_after_write()))
            })?;
            *last_version = Some((version, is_finished));
            self.age_gauge.set(version.get_age().unwrap_or_default());
            guard.check_age(path, version)?;
            if let Some(loaded) = self
                .current
                .take_if(|loaded| loaded.is_current(version, rules))
            {
                break (self.current.insert(loaded), is_finished);
            }
            // Zeroizing and freeing a large book takes long, so no lookup waits for it.
            if let Some(outdated) = self.current.take() {
                thread::spawn(move || drop(outdated));
            }
            let renamed = staged.lock().take_if(|staged| {
                staged.version.has_same_content(version)
                    && staged.result.is_ok()
                    && staged.is_current(staged.version, rules)
            });
            let loaded = match renamed {
                Some(staged)
                    if hash_file(path).is_ok_and(|hash| staged.file_hash == Some(hash)) =>
                {
                    Loaded { version, ..staged }
                }
                _ => {
                    self.source.announce_unaccepted_file(version, is_finished);
                    Loaded::read(path, version, &guard.config, &topology.settings)
                }
            };
            // A rename during the read is no fault of either file.
            if FileVersion::read(path)?.is_same_file(version) {
                break (self.current.insert(loaded), is_finished);
            }
        };
        let book = loaded.result.clone()?;
        let stamp = loaded.version.build_stamp(&book.profile);
        let successor_check = check_no_unaccepted_successor(path, loaded.version, stamps.latest);
        if let Some(newest) = stamps
            .accepted
            .filter(|newest| stamp.is_superseded_by(newest))
        {
            if let Some(book) = self.source.find_staged_book(newest) {
                return successor_check.map(|()| book);
            }
        } else if loaded.is_accepted {
            return successor_check.map(|()| book);
        }
        let has_new_trailer = (self.accepted_trailers.as_ref()).is_some_and(|former| {
            book.trailers
                .iter()
                .any(|trailer| !former.contains(trailer))
        });
        if book.profile.has_control
            && !(is_finished || has_new_trailer)
            && may_be_partly_overwritten(guard, loaded.version, &book.profile)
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
        guard.check_profile(path, loaded.version, &book.profile, stamps.accepted)?;
        successor_check?;
        // Another agent may have replaced these rows, so a new copy of them is not announced as the
        // newest book yet. No lookup uses it without a lease.
        if !has_lease
            && (stamps.accepted).is_some_and(|known| known.digest == stamp.digest && known < stamp)
        {
            return Ok(book);
        }
        newest.accept_stamp(stamp)?;
        let baseline = Baseline {
            profile: book.profile.clone(),
            version: Some(loaded.version),
        };
        write_json_file(&guard.baseline_path, &baseline)?;
        self.accepted_trailers = Some(book.trailers.clone());
        loaded.is_accepted = true;
        let accepted = LocalBook::new(path, loaded.version, &book);
        *local_book.write() = accepted;
        Ok(book)
    }
}

/// Returns whether a file can have the start of a new book and the end of the last accepted one.
/// Matching controls do not rule that out: they can be the former book's, and cover no ID.
fn may_be_partly_overwritten(
    guard: &BookGuard,
    version: FileVersion,
    profile: &BookProfile,
) -> bool {
    read_json_file::<Baseline>(&guard.baseline_path).is_ok_and(|baseline| {
        baseline.profile.digest != profile.digest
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

/// A CSV file whose current book is kept in memory.
pub struct CsvFile {
    source: Arc<Source>,
    requests: mpsc::Sender<oneshot::Sender<LoadResult>>,
}

impl CsvFile {
    /// Fails if the file cannot be opened. Any fault of its content only fails the lookups.
    pub fn open(
        config: CsvConfig,
        data_directory: &Path,
        topology: watch::Receiver<Arc<Topology>>,
    ) -> Result<Arc<Self>, CsvError> {
        FileVersion::read(&config.path)?;
        gauge!("bulwark_agent_book_max_age_seconds").set(config.get_max_age_seconds() as f64);
        let mut loader = Loader::new(BookGuard::new(config, data_directory), topology);
        let (source, weak_source) = (loader.source.clone(), Arc::downgrade(&loader.source));
        thread::spawn(move || {
            while let Some(()) = weak_source
                .upgrade()
                .map(|source| source.update_staged_book())
            {
                thread::sleep(POLL_INTERVAL);
            }
        });
        let (requests, mut receiver) = mpsc::channel::<oneshot::Sender<_>>(QUEUE_CAPACITY);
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
        Ok(Arc::new(Self { source, requests }))
    }

    /// Fails if another agent of the bank may have a newer book that this one has not heard of.
    pub async fn wait_for_lease(&self) -> Result<(), CsvError> {
        let cause =
            "neither the ledger nor the bank's other agents answer, so a newer book may be in use";
        match self.source.newest.wait_for_lease().await {
            true => Ok(()),
            false => Err(CsvError::new(&self.source.guard.config.path, cause)),
        }
    }

    /// Returns what the agent knows of the newest book of its bank.
    pub fn get_newest_book(&self) -> &NewestBook {
        &self.source.newest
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
