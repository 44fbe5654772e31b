//! Tells the `book` commands what the running agent has found about its books, through a file in its
//! data directory. The next run of the agent reads only the books that were refused for a future `as_of`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bulwark_storage::{FileFormat, ReadError};
use bulwark_types::{
    book::{
        BookAgreement, BookRefusal, BookStatus, BookVersion, BookVersions, FutureBooks,
        PendingSwitch,
    },
    ids::ShardId,
    keys::RootSecret,
};
use serde::{Deserialize, Serialize};

use crate::agent::Agent;

const FILE_NAME: &str = "book-status";
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"BLWKBOOK",
    version: 2,
};
/// Its findings start with the same `future_books`.
const FORMER_FILE_FORMAT: FileFormat = FileFormat {
    version: 1,
    ..FILE_FORMAT
};
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Why a book is not, or not yet, the only one in use.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BookStatusError {
    #[error(transparent)]
    Refused(#[from] BookRefusal),
    #[error(
        "the agent has not compared the book with the bank's newest within {0:?}; check that it is running and reaches the ledger"
    )]
    Unchecked(Duration),
    #[error(
        "this agent uses the new book, but after {0:?} a check can still use the former one: {1}"
    )]
    Pending(Duration, PendingSwitch),
    #[error("cannot read {FILE_NAME} in the agent's data directory: {0}")]
    Unreadable(#[from] ReadError),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Findings {
    future_books: FutureBooks,
    statuses: Vec<(ShardId, BookStatus)>,
    active: Option<(BookVersion, Result<(), PendingSwitch>)>,
    staged: Option<(BookVersion, Result<(), BookRefusal>)>,
}

impl Findings {
    fn build(agreement: &BookAgreement, versions: BookVersions) -> Self {
        let future_books = agreement.get_future_books().clone();
        if agreement.list_used_shards().is_empty() {
            return Self {
                future_books,
                ..Self::default()
            };
        }
        Self {
            future_books,
            statuses: Vec::from_iter(
                (agreement.list_statuses()).map(|(shard, status)| (shard, status.clone())),
            ),
            active: (versions.active).map(|book| (book, agreement.check_exclusive(book))),
            staged: (versions.staged).map(|book| (book, agreement.check_book(book).map(drop))),
        }
    }

    fn read(data_directory: &Path) -> Result<Self, ReadError> {
        let path = data_directory.join(FILE_NAME);
        match FILE_FORMAT.read(&path) {
            Err(ReadError::UnknownVersion { version: 1, .. }) => Ok(Self {
                future_books: FORMER_FILE_FORMAT.read(&path)?.unwrap_or_default(),
                ..Self::default()
            }),
            result => Ok(result?.unwrap_or_default()),
        }
    }

    /// Returns `None` unless the agent has checked `version`.
    fn find_result(&self, version: BookVersion) -> Option<Result<(), BookRefusal>> {
        let active = self.active.map(|(book, result)| match result {
            Err(PendingSwitch::Refused(refusal)) => (book, Err(refusal)),
            _ => (book, Ok(())),
        });
        Some(
            (active.into_iter().chain(self.staged))
                .find(|(book, _)| *book == version)?
                .1,
        )
    }
}

/// Returns the books that earlier runs have refused. Without them, a file's own times still refuse it.
pub(crate) fn read_future_books(data_directory: &Path) -> FutureBooks {
    Findings::read(data_directory)
        .inspect_err(|error| tracing::warn!(%error, "cannot read {FILE_NAME}"))
        .unwrap_or_default()
        .future_books
}

/// Reads the findings until `is_final` holds or `timeout` has passed, and returns the last.
fn poll_findings(
    data_directory: &Path,
    timeout: Duration,
    is_final: impl Fn(&Findings) -> bool,
) -> Result<Findings, ReadError> {
    let deadline = Instant::now() + timeout;
    loop {
        let findings = Findings::read(data_directory)?;
        if is_final(&findings) || Instant::now() >= deadline {
            return Ok(findings);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Fails if the agent with `secret` and `agent_index` would refuse `version`, after the shards' last answers to it.
pub fn check_acceptable(
    data_directory: &Path,
    secret: &RootSecret,
    agent_index: u8,
    version: BookVersion,
) -> Result<(), BookStatusError> {
    let findings = Findings::read(data_directory)?;
    let mut agreement = BookAgreement::new(secret, agent_index, findings.future_books);
    agreement.update_own_books(BookVersions::default(), Some(SystemTime::now().into()));
    for (shard, status) in findings.statuses {
        agreement.finish_exchange(agreement.begin_exchange(shard), status);
    }
    agreement.check_book(version)?;
    Ok(())
}

/// Waits until the agent has compared the staged `version` with the bank's newest book.
pub fn wait_until_acceptable(
    data_directory: &Path,
    version: BookVersion,
    timeout: Duration,
) -> Result<(), BookStatusError> {
    let findings = poll_findings(data_directory, timeout, |findings| {
        findings.find_result(version).is_some()
    })?;
    Ok((findings.find_result(version)).ok_or(BookStatusError::Unchecked(timeout))??)
}

/// Waits until no check in any shard can use an earlier book than `version`.
pub fn wait_until_exclusive(
    data_directory: &Path,
    version: BookVersion,
    timeout: Duration,
) -> Result<(), BookStatusError> {
    let find_result =
        |findings: &Findings| Some(findings.active.filter(|(book, _)| *book == version)?.1);
    let is_final = |findings: &Findings| {
        matches!(
            find_result(findings),
            Some(Ok(()) | Err(PendingSwitch::Refused(_)))
        )
    };
    match find_result(&poll_findings(data_directory, timeout, is_final)?) {
        Some(Ok(())) => Ok(()),
        Some(Err(PendingSwitch::Refused(refusal))) => Err(refusal.into()),
        Some(Err(cause)) => Err(BookStatusError::Pending(timeout, cause)),
        None => Err(BookStatusError::Unchecked(timeout)),
    }
}

/// Keeps the file and `/readyz` current.
pub(crate) async fn report_findings_forever(agent: Arc<Agent>, data_directory: PathBuf) {
    let mut versions = agent.contributor.positions.subscribe_versions();
    let (mut agreement, mut saved_findings) = (agent.book_agreement.subscribe(), None);
    loop {
        versions.mark_unchanged();
        agent.update_book_agreement();
        let books = agent.get_own_books();
        let findings = Findings::build(&agreement.borrow_and_update(), books);
        let refusal = books
            .active
            .and_then(|book| agreement.borrow().find_refusal_of_all_shards(book))
            .or_else(|| agreement.borrow().check_timeline().err());
        (agent.readiness).set_fault("book", refusal.map(|refusal| refusal.to_string()));
        if saved_findings.as_ref() != Some(&findings) {
            let path = data_directory.join(FILE_NAME);
            let write = move || FILE_FORMAT.write(&path, &findings).map(|()| findings);
            match tokio::task::spawn_blocking(write).await {
                Ok(Ok(findings)) => saved_findings = Some(findings),
                Ok(Err(error)) => tracing::warn!(%error, "cannot write {FILE_NAME}"),
                Err(_) => return,
            }
        }
        tokio::select! {
            Ok(()) = versions.changed() => {}
            _ = agreement.changed() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::time::Timestamp;

    use super::*;

    #[test]
    fn future_books_of_format_version_1_stay_refused() {
        let directory = tempfile::tempdir().unwrap();
        let future_books = FutureBooks::from([(Timestamp(7), [1; 16])]);
        let findings = (&future_books, Some(Timestamp(5)), None::<()>, None::<()>);
        (FORMER_FILE_FORMAT.write(&directory.path().join(FILE_NAME), &findings)).unwrap();
        assert_eq!(read_future_books(directory.path()), future_books);
    }
}
