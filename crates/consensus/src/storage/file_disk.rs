//! [`Disk`] on the file system, and the operator's functions on a data directory.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use bulwark_storage::is_unreadable_data;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::load::{SET_ASIDE_PREFIX, is_data_file};
use super::{INTACT_MARKER, SNAPSHOT_FILE};
use crate::{Disk, Environment, StartError, SystemClock, TokioExecutor};

/// The subdirectory of a data directory that holds the log.
pub const STORAGE_DIRECTORY: &str = "raft";

/// Creates one replica's storage in `data_directory/raft`. Call it once for each replica of a new
/// shard, and never for a replacement machine, which starts with an empty directory.
pub fn initialize(data_directory: &Path) -> Result<(), StartError> {
    let directory = Directory::create(data_directory, STORAGE_DIRECTORY)?;
    let lock = lock_storage(data_directory);
    // A replica that started too early has written none of these.
    let is_used = |name: &String| {
        name == INTACT_MARKER || name.starts_with(SET_ASIDE_PREFIX) || is_data_file(name)
    };
    if directory.list_files()?.iter().any(is_used) {
        return Err(StartError::AlreadyInitialized);
    }
    // A replica reads the marker only at its boot.
    let _lock = lock?;
    Ok(directory.write_file(&directory.path.join(INTACT_MARKER), 0, &[])?)
}

/// Returns whether a replica has been initialized or started in `data_directory`.
pub fn has_storage(data_directory: &Path) -> bool {
    data_directory.join(STORAGE_DIRECTORY).exists()
}

/// Returns whether the replica in `data_directory` was initialized or has completed its recovery.
pub fn is_intact(data_directory: &Path) -> bool {
    (data_directory.join(STORAGE_DIRECTORY).join(INTACT_MARKER)).exists()
}

/// Keeps the stopped replica in `data_directory` from starting until the result is dropped.
pub fn lock_storage(data_directory: &Path) -> io::Result<File> {
    let directory = Directory::open(data_directory.join(STORAGE_DIRECTORY))?;
    if directory.handle.try_lock().is_err() {
        return Err(io::Error::other("the replica is running; stop it first"));
    }
    Ok(directory.handle)
}

/// Like [`lock_storage`], and fails unless the replica has completed its recovery.
pub fn lock_intact_storage(data_directory: &Path) -> io::Result<File> {
    let lock = lock_storage(data_directory)?;
    if !is_intact(data_directory) {
        return Err(io::Error::other("the replica has not caught up"));
    }
    Ok(lock)
}

/// Replaces the log and the snapshot of the stopped replica in `data_directory` with copies of those
/// that it has set aside. It can be repeated after a crash.
pub fn reinstate_storage(data_directory: &Path) -> io::Result<()> {
    let directory = Directory::open(data_directory.join(STORAGE_DIRECTORY))?;
    let names = directory.list_files()?;
    let snapshot_name = format!("{SET_ASIDE_PREFIX}{SNAPSHOT_FILE}");
    if !names.contains(&snapshot_name) {
        return Err(io::Error::other(format!(
            "{STORAGE_DIRECTORY}/{snapshot_name} does not exist"
        )));
    }
    for name in names.iter().filter(|name| is_data_file(name)) {
        directory.remove_file(&directory.path.join(name))?;
    }
    for name in &names {
        if let Some(former_name) = name.strip_prefix(SET_ASIDE_PREFIX) {
            let data = fs::read(directory.path.join(name))?;
            directory.write_file(&directory.path.join(former_name), 0, &data)?;
        }
    }
    directory.write_file(&directory.path.join(INTACT_MARKER), 0, &[])
}

struct Directory {
    path: PathBuf,
    handle: File,
}

fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl Directory {
    fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            handle: File::open(&path).map_err(|error| add_path(error, &path))?,
            path,
        })
    }

    fn create(data_directory: &Path, name: &str) -> io::Result<Self> {
        let path = data_directory.join(name);
        bulwark_storage::create_directory(&path).map_err(|error| add_path(error, &path))?;
        Self::open(path)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn write_file(&self, path: &Path, offset: u64, data: &[u8]) -> io::Result<()> {
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        file.write_all_at(data, offset)?;
        file.sync_data()?;
        if offset == 0 {
            self.handle.sync_all()
        } else {
            Ok(())
        }
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.handle.sync_all(),
        }
    }
}

/// A subdirectory of a data directory, locked against other processes.
pub struct FileDisk(Arc<Directory>);

impl FileDisk {
    /// Opens `data_directory/raft`, like [`Self::open_subdirectory`].
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        Self::open_subdirectory(data_directory, STORAGE_DIRECTORY)
    }

    /// Opens the existing `data_directory/raft` of a backup, or under the caller's [`lock_storage`].
    pub fn open_unlocked(data_directory: &Path) -> io::Result<Self> {
        Directory::open(data_directory.join(STORAGE_DIRECTORY))
            .map(|directory| Self(directory.into()))
    }

    /// Opens `data_directory/name`, and creates it if it does not exist. If another process holds
    /// it, this waits for that process to exit.
    pub fn open_subdirectory(data_directory: &Path, name: &str) -> io::Result<Self> {
        let directory = Directory::create(data_directory, name)?;
        if directory.handle.try_lock().is_err() {
            tracing::warn!(path = %directory.path.display(), "waiting for the directory's lock");
            directory.handle.lock()?;
        }
        // Also syncs what the previous process created and did not sync.
        directory.handle.sync_all()?;
        Ok(Self(Arc::new(directory)))
    }

    fn run_blocking<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&Directory, &Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (directory, path) = (self.0.clone(), self.0.path.join(name));
        let task = move || operation(&directory, &path).map_err(|error| add_path(error, &path));
        Box::pin(async move { tokio::task::spawn_blocking(task).await? })
    }
}

impl Disk for FileDisk {
    fn list_files(&self) -> BoxFuture<'static, io::Result<Vec<String>>> {
        self.run_blocking("", |directory, _| directory.list_files())
    }

    fn read_file(&self, name: &str) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run_blocking(name, |_, path| match fs::read(path) {
            Err(error) if is_unreadable_data(&error) => {
                Err(io::Error::new(io::ErrorKind::InvalidData, error))
            }
            result => Ok(result?.into()),
        })
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run_blocking(name, move |_, path| {
            let mut data = vec![0; (range.end - range.start) as usize];
            File::open(path)?.read_exact_at(&mut data, range.start)?;
            Ok(data.into())
        })
    }

    fn write_file(
        &self,
        name: &str,
        offset: u64,
        data: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.run_blocking(name, move |directory, path| {
            directory.write_file(path, offset, &data)
        })
    }

    fn truncate_file(&self, name: &str, length: u64) -> BoxFuture<'static, io::Result<()>> {
        self.run_blocking(name, move |_, path| {
            let file = OpenOptions::new().write(true).open(path)?;
            file.set_len(length)?;
            file.sync_all()
        })
    }

    fn rename_file(&self, name: &str, new_name: &str) -> BoxFuture<'static, io::Result<()>> {
        let new_path = self.0.path.join(new_name);
        self.run_blocking(name, move |directory, path| {
            fs::rename(path, new_path)?;
            directory.handle.sync_all()
        })
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.run_blocking(name, Directory::remove_file)
    }
}

impl Environment {
    /// Returns the production environment, with storage in `data_directory/raft`.
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            booted_at: Instant::now(),
            disk: Arc::new(FileDisk::open(data_directory)?),
            clock: Arc::new(SystemClock),
            executor: Arc::new(TokioExecutor),
            random_seed: rand::random(),
        })
    }
}
