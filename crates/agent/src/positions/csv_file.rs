//! Keeps a CSV file's book in memory, and reloads it when the file changes.

mod guard;
mod staging;
mod version;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use bulwark_protocol::{borrower_id::BorrowerIdFormat, topology::Topology};
use metrics::gauge;
use parking_lot::Mutex;
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

pub use self::staging::{get_staged_path, switch_to_staged_book};
use self::{
    guard::{Guard, write_json_file},
    staging::{REPORT_FILE, StagingReport},
    version::FileVersion,
};
use super::{Book, CsvError};
use crate::config::CsvConfig;

/// No submitter waits longer for a contribution.
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long, an unchanged file that failed with an I/O error is read again.
const ERROR_LIFETIME: Duration = Duration::from_secs(2);
/// A file that is written in place is read only after this long without a write.
const WRITE_SETTLE_TIME: Duration = Duration::from_millis(500);

type LoadResult = Result<Arc<Book>, CsvError>;

/// The result of reading one version of a file.
#[derive(Clone)]
struct Loaded {
    version: FileVersion,
    format: Option<Arc<BorrowerIdFormat>>,
    result: LoadResult,
    finished_at: Instant,
    /// Whether the guard has accepted the book and saved it as its baseline.
    is_accepted: bool,
}

impl Loaded {
    /// Reads the file at `path`, which had `version` just before.
    fn read(path: &Path, version: FileVersion, format: Option<&BorrowerIdFormat>) -> Self {
        let started_at = Instant::now();
        let result = Book::read(path, format).and_then(|book| match FileVersion::read(path)? {
            next_version if next_version == version => Ok(Arc::new(book)),
            _ => Err(CsvError::new(path, "the file changed while it was read")),
        });
        let (path, duration_ms) = (path.display(), started_at.elapsed().as_millis() as u64);
        match result.as_ref().map(|book| book.get_statistics()) {
            Ok(book) if book.unusable_borrower_count == 0 => {
                tracing::info!(%path, duration_ms, book.row_count, book.has_totals, "read a positions file");
            }
            Ok(book) => tracing::warn!(
                %path,
                duration_ms,
                book.row_count,
                book.unusable_borrower_count,
                book.conflicting_borrower_count,
                book.first_bad_amount,
                "read a positions file in which some borrowers are unusable"
            ),
            Err(error) => tracing::warn!(%error, "refused a positions file"),
        }
        Self {
            version,
            format: format.cloned().map(Arc::new),
            result,
            finished_at: Instant::now(),
            is_accepted: false,
        }
    }

    fn is_current(&self, version: FileVersion, format: Option<&BorrowerIdFormat>) -> bool {
        let is_transient = self.result.as_ref().is_err_and(|error| error.is_transient);
        self.version == version
            && self.format.as_deref() == format
            && !(is_transient && self.finished_at.elapsed() >= ERROR_LIFETIME)
    }
}

pub struct CsvFile {
    guard: Guard,
    report_path: PathBuf,
    topology: watch::Receiver<Arc<Topology>>,
    current: Mutex<Option<Loaded>>,
    staged: Mutex<Option<Loaded>>,
    /// Held while `current` is updated. Lookups that find it outdated queue here.
    current_update: Arc<tokio::sync::Mutex<()>>,
    /// Held while `staged` is updated.
    staged_update: Arc<tokio::sync::Mutex<()>>,
}

impl CsvFile {
    /// Fails if the file cannot be opened. Any fault of its content only fails the lookups.
    pub fn open(
        config: CsvConfig,
        data_directory: &Path,
        topology: watch::Receiver<Arc<Topology>>,
    ) -> Result<Arc<Self>, CsvError> {
        fs::File::open(&config.path).map_err(|error| CsvError::new(&config.path, error))?;
        let report_path = data_directory.join(REPORT_FILE);
        // The report of an earlier process describes a book that is no longer in memory.
        fs::remove_file(&report_path).ok();
        gauge!("bulwark_agent_book_max_age_seconds").set(config.get_max_age_seconds() as f64);
        Ok(Arc::new(Self {
            guard: Guard::new(config, data_directory),
            report_path,
            topology,
            current: Mutex::default(),
            staged: Mutex::default(),
            current_update: Arc::default(),
            staged_update: Arc::default(),
        }))
    }

    /// Returns the book that the file has now, or a later one. There is no fallback to the previous
    /// book, which lacks the debt that was added since.
    pub async fn get_book(self: &Arc<Self>) -> LoadResult {
        if let Some(result) = self.find_current_book() {
            return result;
        }
        let update = async {
            let lock = self.current_update.clone().lock_owned().await;
            if let Some(result) = self.find_current_book() {
                return result;
            }
            let file = self.clone();
            let task = spawn_blocking(move || (file.update_current_book(), lock).0);
            task.await.map_err(|error| self.build_error(error))?
        };
        (timeout(LOAD_TIMEOUT, update).await)
            .map_err(|_| self.build_error("the file is still being loaded"))?
    }

    /// Loads a changed file without waiting for a lookup, and updates the metrics.
    pub async fn check_health(self: &Arc<Self>) -> Result<(), CsvError> {
        let result = self.get_book().await;
        if let Ok(lock) = self.staged_update.clone().try_lock_owned() {
            let file = self.clone();
            spawn_blocking(move || (file.update_staged_book(), lock).0);
        }
        if let Ok(version) = FileVersion::read(&self.guard.config.path) {
            gauge!("bulwark_agent_book_age_seconds").set(version.get_age().as_secs_f64());
        }
        let (row_count, unusable_count) = (result.as_ref().map(|book| book.get_statistics()))
            .map_or((0, 0), |book| {
                (book.row_count, book.unusable_borrower_count)
            });
        gauge!("bulwark_agent_book_rows").set(row_count as f64);
        gauge!("bulwark_agent_book_unusable_borrowers").set(unusable_count as f64);
        result.map(drop)
    }

    fn build_error(&self, cause: impl std::fmt::Display) -> CsvError {
        CsvError::new(&self.guard.config.path, cause)
    }

    /// Returns the version of the file, unless it is too old.
    fn read_recent_version(&self) -> Result<FileVersion, CsvError> {
        let version = FileVersion::read(&self.guard.config.path)?;
        (self.guard.check_age(version)).map_err(|cause| self.build_error(cause))?;
        Ok(version)
    }

    /// Returns the result for the file as it is now, or `None` if that needs an update.
    fn find_current_book(&self) -> Option<LoadResult> {
        let version = match self.read_recent_version() {
            Ok(version) => version,
            Err(error) => return Some(Err(error)),
        };
        let topology = self.topology.borrow().clone();
        (self.current.lock().as_ref())
            .filter(|loaded| {
                loaded.is_current(version, topology.settings.borrower_id_format.as_ref())
            })
            .filter(|loaded| loaded.is_accepted || loaded.result.is_err())
            .map(|loaded| loaded.result.clone())
    }

    fn update_current_book(&self) -> LoadResult {
        let mut loaded = self.load_current_version()?;
        let result = loaded.result.clone().and_then(|book| {
            (self
                .guard
                .check_completeness(book.get_statistics(), loaded.version))
            .map_err(|cause| self.build_error(cause))?;
            self.guard.save_baseline(book.get_statistics())?;
            Ok(book)
        });
        loaded.is_accepted = result.is_ok();
        *self.current.lock() = Some(loaded);
        result
    }

    fn load_current_version(&self) -> Result<Loaded, CsvError> {
        let topology = self.topology.borrow().clone();
        let format = topology.settings.borrower_id_format.as_ref();
        let mut previous_version = self.current.lock().as_ref().map(|loaded| loaded.version);
        loop {
            let version = self.read_recent_version()?;
            let previous = self.current.lock().clone();
            if let Some(loaded) = previous.filter(|loaded| loaded.is_current(version, format)) {
                return Ok(loaded);
            }
            let is_renamed = |staged: &mut Loaded| {
                staged.version.has_same_content(version)
                    && staged.result.is_ok()
                    && staged.is_current(staged.version, format)
            };
            let staged = self.staged.lock().take_if(is_renamed);
            if staged.is_none()
                && previous_version.is_some_and(|previous| previous.is_same_file(version))
                && version.get_age() < WRITE_SETTLE_TIME
            {
                std::thread::sleep(WRITE_SETTLE_TIME);
                let next_version = FileVersion::read(&self.guard.config.path)?;
                if !next_version.is_same_file(version) {
                    previous_version = None;
                    continue;
                }
                if next_version != version {
                    return Err(self.build_error("the file is being written in place"));
                }
            }
            // Zeroizing and freeing a large book takes long, so no lookup waits for it.
            let outdated = self.current.lock().take();
            spawn_blocking(move || drop(outdated));
            let loaded = match staged {
                Some(staged) => Loaded { version, ..staged },
                None => Loaded::read(&self.guard.config.path, version, format),
            };
            // A rename during the read is no fault of either file.
            if FileVersion::read(&self.guard.config.path)?.is_same_file(version) {
                return Ok(loaded);
            }
            previous_version = None;
        }
    }

    /// Loads the staged file if it has changed, and reports whether it can replace the current one.
    fn update_staged_book(&self) {
        let path = get_staged_path(&self.guard.config.path);
        let topology = self.topology.borrow().clone();
        let format = topology.settings.borrower_id_format.as_ref();
        let version = FileVersion::read(&path).ok();
        let current_version = FileVersion::read(&self.guard.config.path).ok();
        let is_outdated = |staged: &mut Loaded| match version {
            Some(version) => !staged.is_current(version, format),
            // After its rename, the book is kept for the next lookup.
            None => {
                !current_version.is_some_and(|current| current.has_same_content(staged.version))
            }
        };
        let outdated = self.staged.lock().take_if(is_outdated);
        drop(outdated);
        let Some(version) = version else { return };
        let staged = self.staged.lock().clone();
        let staged = staged.unwrap_or_else(|| {
            let staged = Loaded::read(&path, version, format);
            self.staged.lock().insert(staged).clone()
        });
        let result = staged.result.and_then(|book| {
            (self.guard.check_age(version))
                .and_then(|()| {
                    self.guard
                        .check_completeness(book.get_statistics(), version)
                })
                .map_err(|cause| CsvError::new(&path, cause))
        });
        let report = StagingReport {
            version,
            error: result.err().map(|error| error.to_string()),
        };
        if StagingReport::read(&self.report_path).as_ref() != Some(&report)
            && let Err(error) = write_json_file(&self.report_path, &report)
        {
            tracing::warn!(%error, path = %self.report_path.display(), "cannot report on the staged book");
        }
    }
}

#[cfg(test)]
mod tests;
