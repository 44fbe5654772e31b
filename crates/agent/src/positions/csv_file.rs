//! Keeps a CSV file's book in memory, and reloads it when the file changes.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::{BoxFuture, FutureExt, Shared, TryFutureExt};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};

use super::{Book, CsvError};

/// Changes whenever the file is replaced or written.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FileVersion {
    inode: u64,
    length: u64,
    change_time: (i64, i64),
}

fn get_file_version(path: &Path) -> Result<FileVersion, CsvError> {
    let metadata = fs::metadata(path).map_err(|error| CsvError::new(path, error))?;
    Ok(FileVersion {
        inode: metadata.ino(),
        length: metadata.len(),
        change_time: (metadata.ctime(), metadata.ctime_nsec()),
    })
}

type LoadResult = Result<Arc<Book>, CsvError>;

/// How long lookups wait for a new file. After that they use the previous book until it is loaded.
const MAX_LOAD_WAIT: Duration = Duration::from_millis(250);
/// An error can be transient, so after this long an unchanged file is read again.
const ERROR_LIFETIME: Duration = Duration::from_secs(2);
const MAX_READ_COUNT: usize = 3;

/// A read of the file that is in progress.
#[derive(Clone)]
struct Load {
    started_at: Instant,
    result: Shared<BoxFuture<'static, LoadResult>>,
}

struct Loaded {
    version: FileVersion,
    result: LoadResult,
    finished_at: Instant,
}

impl Loaded {
    fn is_current(&self, version: FileVersion) -> bool {
        self.version == version
            && (self.result.is_ok() || self.finished_at.elapsed() < ERROR_LIFETIME)
    }
}

#[derive(Default)]
struct State {
    loaded: Option<Loaded>,
    load: Option<Load>,
}

pub struct CsvFile {
    path: PathBuf,
    state: Arc<Mutex<State>>,
}

impl CsvFile {
    pub async fn open(path: PathBuf) -> Result<Self, CsvError> {
        let file = Self {
            path,
            state: Arc::default(),
        };
        file.get_book().await?;
        Ok(file)
    }

    /// Returns the file's book. A malformed replacement is an error: the previous book would
    /// understate the debt that was added since, for an unlimited time.
    pub async fn get_book(&self) -> LoadResult {
        let version = get_file_version(&self.path)?;
        let (load, previous_book) = {
            let mut state = self.state.lock();
            let previous_book = match &state.loaded {
                Some(loaded) if loaded.is_current(version) => return loaded.result.clone(),
                Some(loaded) => loaded.result.clone().ok(),
                None => None,
            };
            let load = state.load.get_or_insert_with(|| self.start_load(version));
            (load.clone(), previous_book)
        };
        match previous_book {
            Some(book) => {
                (timeout_at(load.started_at + MAX_LOAD_WAIT, load.result).await).unwrap_or(Ok(book))
            }
            None => load.result.await,
        }
    }

    fn start_load(&self, version: FileVersion) -> Load {
        let (path, state) = (self.path.clone(), self.state.clone());
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let (version, result) = read_stable_file(&path, version);
            tracing::info!(path = %path.display(), is_valid = result.is_ok(), "read positions file");
            let next_state = State {
                loaded: Some(Loaded {
                    version,
                    result: result.clone(),
                    finished_at: Instant::now(),
                }),
                load: None,
            };
            let previous_state = std::mem::replace(&mut *state.lock(), next_state);
            drop(sender.send(result));
            // Freeing a large book takes long, so it happens here, outside the lock.
            drop(previous_state);
        });
        let path = self.path.clone();
        let result = receiver.unwrap_or_else(move |error| Err(CsvError::new(&path, error)));
        Load {
            started_at: Instant::now(),
            result: result.boxed().shared(),
        }
    }
}

/// Reads the file again if it changes meanwhile. Returns the version that was read.
fn read_stable_file(path: &Path, mut version: FileVersion) -> (FileVersion, LoadResult) {
    for _ in 0..MAX_READ_COUNT {
        let book = Book::read(path);
        match get_file_version(path) {
            Ok(next_version) if next_version == version => return (version, book.map(Arc::new)),
            Ok(next_version) => version = next_version,
            Err(error) => return (version, Err(error)),
        }
    }
    (
        version,
        Err(CsvError::new(
            path,
            "the file keeps changing while it is read",
        )),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replace_file(path: &Path, rows: &str) {
        let temporary_path = path.with_extension("new");
        let header = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents";
        fs::write(&temporary_path, format!("{header}\n{rows}\n")).unwrap();
        fs::rename(temporary_path, path).unwrap();
    }

    /// Paused time does not advance while a blocking task runs, so no load is ever too slow.
    #[tokio::test(start_paused = true)]
    async fn lookups_follow_replacement_corruption_and_removal() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("bank-00.csv");
        assert!(CsvFile::open(path.clone()).await.is_err());
        replace_file(&path, "b-1,1,2,3");
        let file = CsvFile::open(path.clone()).await.unwrap();
        let get_amounts = async || {
            (file.get_book().await)
                .map(|book| book.get_position("b-1").get_amounts())
                .map_err(|error| error.to_string())
        };
        assert_eq!(get_amounts().await, Ok([1, 2, 3]));
        replace_file(&path, "b-1,4,5,6");
        assert_eq!(get_amounts().await, Ok([4, 5, 6]));
        replace_file(&path, "b-1,4,x,6");
        let error = get_amounts().await.unwrap_err();
        assert!(error.contains("bank-00.csv: row 2, column variable_rate_balance_cents"));
        fs::remove_file(&path).unwrap();
        assert!(get_amounts().await.unwrap_err().contains("bank-00.csv"));
        replace_file(&path, "b-1,7,8,9");
        assert_eq!(get_amounts().await, Ok([7, 8, 9]));
    }
}
