//! The one rule by which a well-formed book may replace the previous one, and the files that it uses.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use bulwark_storage::sync_directory;
use bulwark_types::{book::BookVersion, keys::RootSecret, time::Timestamp};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::version::{FileVersion, check_not_mounted, get_directory};
use crate::{
    CsvBook, CsvError, check_age,
    config::CsvConfig,
    csv_book::{BookProfile, MIN_COMPARED_ROW_COUNT, SketchKey},
};

/// Of every file that describes a book. Version 1 of the baseline lacks `contents`, and version 2 has
/// a sketch without a key.
const FORMAT_VERSION: u32 = 3;
const MAX_REPLACED_BOOK_COUNT: usize = 1000;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    value: T,
}

/// What the agent found in one version of the staged file, which it holds in memory.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct StagingReport {
    pub version: FileVersion,
    /// Of `PATH.confirm`, before the agent decided.
    pub confirmation_version: Option<FileVersion>,
    /// With the time from which the age counts.
    pub result: Result<(BookProfile, BookVersion, Timestamp), String>,
}

/// A switch that has begun its renames, and whose command has not ended.
#[derive(Serialize, Deserialize)]
struct PendingSwitch {
    version: FileVersion,
    book_version: BookVersion,
}

/// The last book that the agent accepted.
#[derive(Serialize, Deserialize)]
pub struct Baseline {
    #[serde(flatten)]
    pub profile: BookProfile,
    /// Absent in a file of release b509b2b or earlier.
    pub version: Option<FileVersion>,
    /// Absent in a file of release 1ae7cd0 or earlier.
    pub book_version: Option<BookVersion>,
    /// Whether the book is older than the one before it. A `touch` then makes it the newest.
    #[serde(default)]
    pub is_rollback: bool,
}

/// The digests of the books that the agent has accepted. Each is that of a [`BookVersion`], which covers only
/// the loans. Format version 2 had that of the [`BookProfile`], and those entries stay.
#[derive(Serialize, Deserialize)]
struct BookHistory {
    digest: [u8; 16],
    /// From the latest to the earliest.
    #[serde(default)]
    replaced_digests: Vec<[u8; 16]>,
}

impl BookHistory {
    fn new(digest: [u8; 16], previous: Option<Self>) -> Self {
        let replaced_digests = (previous.into_iter())
            .flat_map(|previous| [vec![previous.digest], previous.replaced_digests].concat())
            .filter(|&replaced| replaced != digest)
            .take(MAX_REPLACED_BOOK_COUNT)
            .collect();
        Self {
            digest,
            replaced_digests,
        }
    }
}

/// Returns the path at which the agent looks for the successor of the book at `path`.
pub fn get_staged_path(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

/// Decides whether an agent may use a book.
#[derive(Clone)]
pub struct BookGuard {
    pub(super) config: CsvConfig,
    /// Has the profile of the last book that was used.
    pub(super) baseline_path: PathBuf,
    pub(super) report_path: PathBuf,
    history_path: PathBuf,
    pub(super) confirmation_path: PathBuf,
    /// Has the staged book during a switch, where no export replaces it.
    pub(super) switching_path: PathBuf,
    pending_switch_path: PathBuf,
    sketch_key: Option<SketchKey>,
}

impl BookGuard {
    /// Returns the guard of the agent that has `config` and `data_directory`.
    pub fn new(config: CsvConfig, data_directory: &Path) -> Self {
        Self {
            confirmation_path: config.path.with_added_extension("confirm"),
            switching_path: config.path.with_added_extension("switching"),
            pending_switch_path: config.path.with_added_extension("pending"),
            config,
            history_path: data_directory.join("newest-book.json"),
            baseline_path: data_directory.join("book-baseline.json"),
            report_path: data_directory.join("staged-book.json"),
            sketch_key: None,
        }
    }

    /// Lets the guard store a book's borrowers, and compare a file's with those.
    #[must_use]
    pub fn with_secret(self, secret: &RootSecret) -> Self {
        let sketch_key = Some(SketchKey::new(secret));
        Self { sketch_key, ..self }
    }

    /// Returns the profile of `book` as it is stored and compared.
    pub(super) fn build_profile(&self, book: &CsvBook) -> BookProfile {
        book.profile.clone().with_key(self.sketch_key.as_ref())
    }

    /// Replaces the sketch of format version 2, which would otherwise stay until a book is accepted.
    pub(super) fn migrate_baseline(&self) -> Result<(), CsvError> {
        let Ok(mut baseline) = read_json_file::<Baseline>(&self.baseline_path) else {
            return Ok(());
        };
        if (baseline.profile.contents.as_ref()).is_none_or(|own| own.sketch_key_id.is_some()) {
            return Ok(());
        }
        baseline.profile = baseline.profile.with_key(self.sketch_key.as_ref());
        write_json_file(&self.baseline_path, &baseline)
    }

    /// Checks that the agent would use `book` if the file at `path` were renamed over its own.
    pub fn check_book(&self, path: &Path, book: &CsvBook) -> Result<(), CsvError> {
        check_not_mounted(&self.config.path)?;
        self.check_file(path, FileVersion::read(path)?, book)
    }

    /// Returns the path of the file that describes the previous book.
    pub fn get_baseline_path(&self) -> &Path {
        &self.baseline_path
    }

    /// Renames the staged book over the current one if the agent has loaded it and would use it, and
    /// `check_version` accepts it. Returns its version, and without a staged book does so again until [`Self::finish_switch`].
    ///
    /// Returns `None` if the agent has not reported on the staged file's current version yet.
    pub fn switch_to_staged_book(
        &self,
        check_version: impl FnOnce(BookVersion) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<BookVersion>> {
        let path = get_staged_path(&self.config.path);
        (self.undo_incomplete_switch()).map_err(|error| CsvError::new(&path, error))?;
        if !path.exists()
            && let Ok(pending) = read_json_file::<PendingSwitch>(&self.pending_switch_path)
            && FileVersion::find(&self.config.path)
                .is_some_and(|own| own.has_same_content(pending.version))
        {
            sync_directory(get_directory(&path)).map_err(|error| CsvError::new(&path, error))?;
            return Ok(Some(pending.book_version));
        }
        let version = FileVersion::read(&path)?;
        let report = read_json_file::<StagingReport>(&self.report_path).ok();
        let confirmation_version = FileVersion::find(&self.confirmation_path);
        let Some(report) = report.filter(|report| {
            report.version == version
                && (report.result.is_ok() || report.confirmation_version == confirmation_version)
        }) else {
            return Ok(None);
        };
        let (profile, book_version, as_of) = report.result.map_err(anyhow::Error::msg)?;
        check_version(book_version)?;
        self.check_as_of(&path, as_of)?;
        self.check_changes(&path, version, &profile, book_version)?;
        // The `as_of` of a file that the agent is loading or has refused is unknown, and may be later.
        let accepted_file = read_json_file::<Baseline>(&self.baseline_path)
            .ok()
            .and_then(|baseline| baseline.version);
        if let Some(current) = FileVersion::find(&self.config.path)
            && !accepted_file.is_some_and(|accepted| accepted.has_same_content(current))
            && version.is_older_than(current)
            && !current.is_from_future()
        {
            let cause = "the file is older than another book, which the agent is loading or has refused; stage the newest book, or touch this file if it is the newest";
            return Err(CsvError::new(&path, cause).into());
        }
        write_json_file(
            &self.pending_switch_path,
            &PendingSwitch {
                version,
                book_version,
            },
        )?;
        let is_renamed =
            (self.rename_staged_file(version)).map_err(|error| CsvError::new(&path, error))?;
        Ok(is_renamed.then_some(book_version))
    }

    /// Ends a switch, so that the next one fails without a staged book.
    pub fn finish_switch(&self) -> Result<(), CsvError> {
        let path = &self.pending_switch_path;
        match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => (result.and_then(|()| sync_directory(get_directory(path))))
                .map_err(|error| CsvError::new(path, error)),
        }
    }

    /// Stages the file of a switch that has ended after its first rename, unless another one is staged.
    fn undo_incomplete_switch(&self) -> io::Result<()> {
        let staged_path = get_staged_path(&self.config.path);
        match self.switching_path.exists() && !staged_path.exists() {
            true => fs::rename(&self.switching_path, &staged_path),
            false => Ok(()),
        }
    }

    /// Durably renames the staged file over the current one, and returns `true`, if it still has `version`.
    pub(super) fn rename_staged_file(&self, version: FileVersion) -> io::Result<bool> {
        let staged_path = get_staged_path(&self.config.path);
        fs::File::open(&staged_path)?.sync_all()?;
        fs::rename(&staged_path, &self.switching_path)?;
        let is_unchanged = FileVersion::find(&self.switching_path)
            .is_some_and(|own| own.has_same_content(version));
        let result = match is_unchanged {
            true => fs::rename(&self.switching_path, &self.config.path),
            false => Ok(()),
        };
        self.undo_incomplete_switch()?;
        result?;
        fs::File::open(get_directory(&staged_path))?.sync_all()?;
        Ok(is_unchanged)
    }

    /// Durably records that the agent uses `book`, from the file with `version`.
    pub(super) fn save_baseline(
        &self,
        version: FileVersion,
        book: &CsvBook,
    ) -> Result<(), CsvError> {
        let history = BookHistory::new(
            book.get_version().digest,
            read_json_file(&self.history_path).ok(),
        );
        write_json_file(&self.history_path, &history)?;
        let previous = read_json_file::<Baseline>(&self.baseline_path).ok();
        let baseline = Baseline {
            is_rollback: previous.is_some_and(|previous| {
                match previous.profile.digest == book.profile.digest {
                    true => {
                        previous.is_rollback && previous.book_version == Some(book.get_version())
                    }
                    false => previous
                        .book_version
                        .is_some_and(|former| former.as_of > book.get_as_of()),
                }
            }),
            profile: self.build_profile(book),
            version: Some(version),
            book_version: Some(book.get_version()),
        };
        write_json_file(&self.baseline_path, &baseline)
    }

    /// Checks that `book`, from the file at `path` with `version`, may replace the previous one.
    pub(super) fn check_file(
        &self,
        path: &Path,
        version: FileVersion,
        book: &CsvBook,
    ) -> Result<(), CsvError> {
        self.check_age(path, version, book)?;
        self.check_changes(path, version, &self.build_profile(book), book.get_version())?;
        let original_as_of = self.find_original_as_of(version, book)?;
        *book.original_as_of.write() = original_as_of;
        Ok(())
    }

    /// Returns the `as_of` of the last accepted book, if `book` is an unconfirmed copy of it without its own
    /// `as_of`. A repeated download must not supersede a book that only another agent has.
    pub(super) fn find_original_as_of(
        &self,
        version: FileVersion,
        book: &CsvBook,
    ) -> Result<Option<Timestamp>, CsvError> {
        let original_as_of = (read_json_file::<Baseline>(&self.baseline_path).ok())
            .filter(|baseline| {
                baseline.profile.digest == book.profile.digest && !baseline.is_rollback
            })
            .and_then(|baseline| Some(baseline.book_version?.as_of))
            .filter(|&as_of| book.get_statistics().as_of.is_none() && as_of < book.get_as_of());
        let is_confirmed = original_as_of.is_some() && self.is_confirmed(version, &book.profile)?;
        Ok(original_as_of.filter(|_| !is_confirmed))
    }

    pub(super) fn check_age(
        &self,
        path: &Path,
        version: FileVersion,
        book: &CsvBook,
    ) -> Result<(), CsvError> {
        if book.get_statistics().as_of.is_none() && version.is_from_future() {
            let cause = "the file's modification time is in the future, so its age is unknown; correct the clock that set it";
            return Err(CsvError::new(path, cause));
        }
        self.check_as_of(path, book.get_as_of())
    }

    pub(super) fn check_as_of(&self, path: &Path, as_of: Timestamp) -> Result<(), CsvError> {
        let max_age = Duration::from_secs(self.config.get_max_age_seconds());
        check_age(as_of, SystemTime::now().into(), max_age)
            .map_err(|error| CsvError::new(path, error))
    }

    fn check_changes(
        &self,
        path: &Path,
        version: FileVersion,
        profile: &BookProfile,
        book_version: BookVersion,
    ) -> Result<(), CsvError> {
        let changes = self.list_changes(version, profile, book_version);
        if changes.is_empty() || self.is_confirmed(version, profile)? {
            return Ok(());
        }
        let (changes, confirmation_path) = (changes.join(", "), self.confirmation_path.display());
        let cause = format!(
            "the book differs from the previous one: {changes}; if it is right, write {} to {confirmation_path}",
            profile.format_fingerprint()
        );
        Err(CsvError::new(path, cause))
    }

    /// Returns each reason for which a book needs confirmation.
    fn list_changes(
        &self,
        version: FileVersion,
        profile: &BookProfile,
        book_version: BookVersion,
    ) -> Vec<String> {
        let baseline = read_json_file::<Baseline>(&self.baseline_path);
        let mut changes = Vec::new();
        if let Ok(Baseline {
            profile: baseline, ..
        }) = &baseline
        {
            changes = profile.list_changes(&baseline.clone().with_key(self.sketch_key.as_ref()));
            // A file that predates the baseline is the book that it describes.
            if baseline.lacks_contents()
                && FileVersion::find(&self.baseline_path)
                    .is_some_and(|own| own.get_times()[0] < version.get_times()[1])
            {
                changes.push("an earlier release stored no sums to compare it with".into());
            }
        }
        // A repeated export of stale data gets a new time. A small book can also return to former rows
        // by an ordinary edit.
        let history = read_json_file::<BookHistory>(&self.history_path);
        let digests = [profile.digest, book_version.digest];
        let is_current = (baseline.as_ref()).is_ok_and(|baseline| {
            baseline.profile.digest == profile.digest
                || (baseline.book_version).is_some_and(|book| book.digest == book_version.digest)
        });
        if profile.row_count >= MIN_COMPARED_ROW_COUNT
            && !is_current
            && (history.as_ref()).is_ok_and(|books| {
                (books.replaced_digests.iter()).any(|digest| digests.contains(digest))
            })
        {
            changes.push("it has the rows of an earlier book that has been replaced".into());
        }
        for (path, error) in [
            (&self.baseline_path, baseline.err()),
            (&self.history_path, history.err()),
        ] {
            if let Some(error) = error.filter(|error| error.kind() != io::ErrorKind::NotFound) {
                changes.push(format!("{} is unreadable: {error}", path.display()));
            }
        }
        changes
    }

    fn is_confirmed(&self, version: FileVersion, profile: &BookProfile) -> Result<bool, CsvError> {
        let path = &self.confirmation_path;
        // A confirmation that predates the file was written for another one.
        if FileVersion::find(path).is_none_or(|own| own.is_older_than(version)) {
            return Ok(false);
        }
        let text = fs::read_to_string(path).map_err(|error| {
            CsvError::new(path, format!("cannot read this confirmation: {error}"))
        })?;
        let fingerprint = profile.format_fingerprint();
        Ok(text.lines().any(|line| line.trim() == fingerprint))
    }
}

pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let file: Versioned<T> = serde_json::from_slice(&fs::read(path)?)?;
    match file.format_version {
        1..=FORMAT_VERSION => Ok(file.value),
        version => Err(io::Error::other(format!(
            "format_version is {version}, expected at most {FORMAT_VERSION}"
        ))),
    }
}

/// Replaces the file at `path` atomically and durably, unless it has `value` already.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<(), CsvError> {
    let write_file = || {
        let bytes = serde_json::to_vec(&Versioned {
            format_version: FORMAT_VERSION,
            value,
        })?;
        if fs::read(path).is_ok_and(|stored| stored == bytes) {
            return Ok(());
        }
        bulwark_storage::replace_file(path, &bytes)
    };
    write_file().map_err(|error| CsvError::new(path, format!("cannot write the file: {error}")))
}
