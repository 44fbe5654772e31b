//! Keeps a CSV file's book in memory, and reloads it when the file changes.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use tokio::sync::Mutex;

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

pub struct CsvFile {
    path: PathBuf,
    loaded: Arc<Mutex<Option<(FileVersion, LoadResult)>>>,
}

impl CsvFile {
    pub async fn open(path: PathBuf) -> Result<Self, CsvError> {
        let file = Self {
            path,
            loaded: Arc::default(),
        };
        file.get_book().await?;
        Ok(file)
    }

    /// Returns the book of the file as it is now. A malformed replacement is an error: the previous
    /// book would understate the debt that was added since.
    pub async fn get_book(&self) -> LoadResult {
        let mut loaded = self.loaded.clone().lock_owned().await;
        let version = get_file_version(&self.path)?;
        if let Some((loaded_version, result)) = &*loaded
            && *loaded_version == version
        {
            return result.clone();
        }
        let path = self.path.clone();
        // The task owns the lock, so its result is kept even if this lookup times out.
        let load_book = move || {
            let result = Book::read(&path).map(Arc::new);
            if get_file_version(&path)? != version {
                return Err(CsvError::new(&path, "the file changed while it was read"));
            }
            tracing::info!(path = %path.display(), is_valid = result.is_ok(), "read positions file");
            *loaded = Some((version, result.clone()));
            result
        };
        (tokio::task::spawn_blocking(load_book).await)
            .map_err(|error| CsvError::new(&self.path, error))?
    }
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

    #[tokio::test]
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
