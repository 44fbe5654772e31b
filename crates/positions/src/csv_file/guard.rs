//! The one rule by which a well-formed book may replace the previous one, and the files that it uses.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use bulwark_types::book_stamp::BookStamp;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::version::{FileVersion, check_not_mounted, get_directory};
use crate::{
    CsvBook, CsvError,
    config::CsvConfig,
    csv_book::{BookProfile, MIN_COMPARED_ROW_COUNT},
};

/// Of every file that describes a book. Version 1 of the baseline lacks `contents`.
const FORMAT_VERSION: u32 = 2;
const SUPERSEDED_CAUSE: &str = "the file is older than another book that one of the bank's agents has had; give the newest book to every agent, or touch this file if it is the current one";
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
    pub result: Result<BookProfile, String>,
}

/// The last book that the agent accepted.
#[derive(Serialize, Deserialize)]
pub struct Baseline {
    #[serde(flatten)]
    pub profile: BookProfile,
    /// Absent in a file of release b509b2b or earlier.
    pub version: Option<FileVersion>,
}

/// The books that any of the bank's agents has accepted.
#[derive(Serialize, Deserialize)]
pub struct BookHistory {
    #[serde(flatten)]
    newest: BookStamp,
    /// From the latest to the earliest.
    #[serde(default)]
    replaced_digests: Vec<[u8; 16]>,
}

impl BookHistory {
    pub fn new(newest: BookStamp, previous: Option<Self>) -> Self {
        let replaced_digests = (previous.into_iter())
            .flat_map(|previous| [vec![previous.newest.digest], previous.replaced_digests].concat())
            .filter(|&digest| digest != newest.digest)
            .take(MAX_REPLACED_BOOK_COUNT)
            .collect();
        Self {
            newest,
            replaced_digests,
        }
    }
}

/// What the agent has last told the bank's other agents.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    /// Of the latest file.
    pub stamp: Option<BookStamp>,
    /// The names of the agents that did not answer.
    pub unreached_agents: Vec<String>,
    /// Whether those find the stamp in the ledger.
    pub is_in_ledger: bool,
}

/// Returns the path at which the agent looks for the successor of the book at `path`.
pub fn get_staged_path(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

/// Fails if `latest` is of a later file than `version`, and no agent knows its rows.
pub fn check_no_unaccepted_successor(
    path: &Path,
    version: FileVersion,
    latest: Option<BookStamp>,
) -> Result<(), CsvError> {
    let cause = "one of the bank's agents is loading a newer book, or has refused one; give a valid current book to every agent, or touch this file if it is the current one";
    match latest.is_some_and(|latest| !latest.is_accepted() && version.get_times() < latest.times) {
        true => Err(CsvError::new(path, cause)),
        false => Ok(()),
    }
}

/// Decides whether an agent may use a book.
#[derive(Clone)]
pub struct BookGuard {
    pub(super) config: CsvConfig,
    /// Has the profile of the last book that was used.
    pub(super) baseline_path: PathBuf,
    pub(super) report_path: PathBuf,
    /// Has the stamp of the newest book that any of the bank's agents has used.
    pub(super) newest_path: PathBuf,
    pub(super) announcement_path: PathBuf,
    pub(super) confirmation_path: PathBuf,
    /// Has the staged book during a switch, where no export replaces it.
    pub(super) switching_path: PathBuf,
}

impl BookGuard {
    /// Returns the guard of the agent that has `config` and `data_directory`.
    pub fn new(config: CsvConfig, data_directory: &Path) -> Self {
        Self {
            confirmation_path: config.path.with_added_extension("confirm"),
            switching_path: config.path.with_added_extension("switching"),
            config,
            newest_path: data_directory.join("newest-book.json"),
            announcement_path: data_directory.join("announced-book.json"),
            baseline_path: data_directory.join("book-baseline.json"),
            report_path: data_directory.join("staged-book.json"),
        }
    }

    /// Checks that the agent would use `book` if the file at `path` were renamed over its own.
    pub fn check_book(&self, path: &Path, book: &CsvBook) -> Result<(), CsvError> {
        check_not_mounted(&self.config.path)?;
        let version = FileVersion::read(path)?;
        self.check_profile(path, version, &book.profile, self.read_newest_stamp())?;
        let announcement = read_json_file::<Announcement>(&self.announcement_path).ok();
        check_no_unaccepted_successor(path, version, announcement.and_then(|last| last.stamp))
    }

    /// Returns the path of the file that describes the previous book.
    pub fn get_baseline_path(&self) -> &Path {
        &self.baseline_path
    }

    /// Returns the bank's other agents that have not heard of the current book, or `None` until the
    /// agent has told all of them or the ledger.
    pub fn find_unreached_agents(&self) -> Option<Vec<String>> {
        let announcement: Announcement = read_json_file(&self.announcement_path).ok()?;
        let times = FileVersion::find(&self.config.path)?.get_times();
        let is_published = announcement.is_in_ledger || announcement.unreached_agents.is_empty();
        (is_published && announcement.stamp?.times >= times)
            .then_some(announcement.unreached_agents)
    }

    pub(super) fn read_newest_stamp(&self) -> Option<BookStamp> {
        read_json_file(&self.newest_path).ok()
    }

    /// Renames the staged book over the current one, if the agent has loaded it and would use it.
    ///
    /// Returns `false` if the agent has not reported on the staged file's current version yet.
    pub fn switch_to_staged_book(&self) -> anyhow::Result<bool> {
        let path = get_staged_path(&self.config.path);
        let version = FileVersion::read(&path)?;
        let report = read_json_file::<StagingReport>(&self.report_path).ok();
        let confirmation_version = FileVersion::find(&self.confirmation_path);
        let Some(report) = report.filter(|report| {
            report.version == version
                && (report.result.is_ok() || report.confirmation_version == confirmation_version)
        }) else {
            return Ok(false);
        };
        let profile = report.result.map_err(anyhow::Error::msg)?;
        self.check_profile(&path, version, &profile, self.read_newest_stamp())?;
        let current_version = FileVersion::find(&self.config.path);
        // The agent may not have read the current file yet, or may have refused it.
        let is_unread = |current: FileVersion| {
            (self.read_newest_stamp()).is_none_or(|newest| newest.times < current.get_times())
        };
        if current_version.is_some_and(|current| {
            version.is_older_than(current) && current.get_age().is_some() && is_unread(current)
        }) {
            return Err(CsvError::new(&path, SUPERSEDED_CAUSE).into());
        }
        Ok((self.rename_staged_file(version)).map_err(|error| CsvError::new(&path, error))?)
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
        if self.switching_path.exists() && !staged_path.exists() {
            fs::rename(&self.switching_path, &staged_path)?;
        }
        result?;
        fs::File::open(get_directory(&staged_path))?.sync_all()?;
        Ok(is_unchanged)
    }

    pub(super) fn check_age(&self, path: &Path, version: FileVersion) -> Result<(), CsvError> {
        let max_age_seconds = self.config.get_max_age_seconds();
        let cause = match version.get_age() {
            Some(age) if age.as_secs() <= max_age_seconds => return Ok(()),
            Some(_) => format!("the file is older than max_age_seconds, which is {max_age_seconds}; export a current book"),
            None => "the file's modification time is in the future, so its age is unknown; correct the clock that set it".into(),
        };
        Err(CsvError::new(path, cause))
    }

    pub(super) fn check_profile(
        &self,
        path: &Path,
        version: FileVersion,
        profile: &BookProfile,
        newest: Option<BookStamp>,
    ) -> Result<(), CsvError> {
        self.check_age(path, version)?;
        let mut changes = self.list_changes(version, profile, newest);
        match newest.filter(|newest| version.build_stamp(profile).is_superseded_by(newest)) {
            Some(newest) if newest.is_in_future(SystemTime::now()) => {
                changes.push("the previous modification time is in the future".into());
            }
            Some(_) => return Err(CsvError::new(path, SUPERSEDED_CAUSE)),
            None => {}
        }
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
        newest: Option<BookStamp>,
    ) -> Vec<String> {
        let baseline = read_json_file::<BookProfile>(&self.baseline_path);
        let mut changes = Vec::new();
        if let Ok(baseline) = &baseline {
            changes = profile.list_changes(baseline);
            // A file that predates the baseline is the book that it describes.
            if baseline.lacks_contents()
                && FileVersion::find(&self.baseline_path)
                    .is_some_and(|own| own.get_times()[0] < version.get_times()[1])
            {
                changes.push("an earlier release stored no sums to compare it with".into());
            }
        }
        // A repeated download gives a replaced export a new modification time. A small book can also
        // return to former rows by an ordinary edit, but not at an agent that has had no other since.
        let history = read_json_file::<BookHistory>(&self.newest_path);
        if (baseline.as_ref()).is_ok_and(|baseline| baseline.digest == profile.digest) {
            if newest.is_some_and(|newest| newest.digest != profile.digest) {
                changes.push("it has the rows of a book that another agent has replaced".into());
            }
        } else if profile.row_count >= MIN_COMPARED_ROW_COUNT
            && (history.as_ref())
                .is_ok_and(|books| books.replaced_digests.contains(&profile.digest))
        {
            changes.push("it has the rows of an earlier book that has been replaced".into());
        }
        for (path, error) in [
            (&self.baseline_path, baseline.err()),
            (&self.newest_path, history.err()),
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
        bulwark_node::durable_file::replace_file(path, &bytes)
    };
    write_file().map_err(|error| CsvError::new(path, format!("cannot write the file: {error}")))
}
