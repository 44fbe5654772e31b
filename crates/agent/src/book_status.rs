//! Tells the `book` commands what the running agent has found about its books, through a file in its
//! data directory. The next run of the agent reads only the books that were refused for a future `as_of`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use bulwark_storage::{FileFormat, ReadError};
use bulwark_types::{
    book::{BookAgreement, BookRefusal, BookVersion, BookVersions, FutureBooks, PendingSwitch},
    time::Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::agent::Agent;

const FILE_NAME: &str = "book-status";
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"BLWKBOOK",
    version: 1,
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
    newest_as_of: Option<Timestamp>,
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
            newest_as_of: agreement.find_newest_book().map(|book| book.claim.as_of),
            active: (versions.active).map(|book| (book, agreement.check_exclusive(book))),
            staged: (versions.staged).map(|book| (book, agreement.check_book(book).map(drop))),
        }
    }

    fn read(data_directory: &Path) -> Result<Self, ReadError> {
        Ok(FILE_FORMAT
            .read(&data_directory.join(FILE_NAME))?
            .unwrap_or_default())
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

/// Fails if the agent's last findings show that it would refuse `version`.
pub fn check_acceptable(
    data_directory: &Path,
    version: BookVersion,
) -> Result<(), BookStatusError> {
    let (findings, as_of) = (Findings::read(data_directory)?, version.as_of);
    if findings.future_books.contains(&(as_of, version.digest)) {
        return Err(BookRefusal::Future(as_of).into());
    }
    let current = (findings.active.map(|(book, _)| book))
        .filter(|&book| findings.find_result(book) == Some(Ok(())));
    let has_other_rows = current.is_some_and(|book| book.digest != version.digest);
    let result = match findings.newest_as_of.filter(|_| has_other_rows) {
        Some(newest_as_of) if as_of < newest_as_of => Err(BookRefusal::Superseded {
            as_of,
            newest_as_of,
        }),
        Some(newest_as_of) if as_of == newest_as_of => Err(BookRefusal::Conflict(as_of)),
        _ => Ok(()),
    };
    Ok(findings.find_result(version).unwrap_or(result)?)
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
    let Some(mut versions) = agent.contributor.positions.subscribe_versions() else {
        return;
    };
    let (mut agreement, mut saved_findings) = (agent.book_agreement.subscribe(), None);
    loop {
        agent.update_book_agreement();
        let books = *versions.borrow_and_update();
        let findings = Findings::build(&agreement.borrow_and_update(), books);
        let refusal = books
            .active
            .and_then(|book| agreement.borrow().find_refusal_of_all_shards(book));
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
