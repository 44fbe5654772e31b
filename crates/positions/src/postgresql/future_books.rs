//! Remembers the snapshots whose `as_of` was in the future, since a table has no modification time that shows it later.
//!
//! Invariant: as for a file, such a book stays refused after its `as_of`. It would supersede its own correction.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bulwark_storage::FileFormat;
use bulwark_types::{book::BookRefusal, time::Timestamp};
use parking_lot::Mutex;

/// In the agent's data directory.
const FILE_NAME: &str = "postgresql-future-books";
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"BWPGFUTR",
    version: 1,
};
/// An `as_of` such as `now() + interval '1 hour'` is another one in every snapshot.
const MAX_BOOK_COUNT: usize = 1000;

/// The `as_of` in the control record, and the digest of the rows.
type BookId = (Timestamp, [u8; 16]);

pub struct FutureBookFile {
    path: PathBuf,
    /// Oldest first. It also has the books that could not be stored.
    books: Mutex<Vec<BookId>>,
}

impl FutureBookFile {
    pub fn open(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let books = (FILE_FORMAT.read(&path)).with_context(|| {
            format!("cannot read {FILE_NAME} in the agent's data directory; check that as_of is right, and delete the file")
        })?;
        let books = Mutex::new(books.unwrap_or_default());
        Ok(Self { path, books })
    }

    /// Fails if `book` is postdated now, or was in an earlier call.
    pub fn check_book(&self, book: BookId, is_postdated: bool, is_dry_run: bool) -> Result<()> {
        let (mut books, refusal) = (self.books.lock(), BookRefusal::Future(book.0));
        if is_postdated && !books.contains(&book) {
            if books.len() >= MAX_BOOK_COUNT {
                books.remove(0);
            }
            books.push(book);
        }
        if is_postdated && !is_dry_run {
            (FILE_FORMAT.write(&self.path, &*books))
                .with_context(|| format!("{refusal}; cannot write {FILE_NAME}"))?;
        }
        ensure!(!books.contains(&book), refusal);
        Ok(())
    }
}
