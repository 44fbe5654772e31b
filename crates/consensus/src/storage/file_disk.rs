//! [`Disk`] on the file system, and the operator's functions on a data directory.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

use super::{FORCE_MARKER, INTACT_MARKER};
use crate::{Disk, StartError};

const SUBDIRECTORY: &str = "raft";

/// Creates one replica's storage in `data_directory/raft`. Call it once for each replica of a new
/// shard, and never for a replacement machine, which starts with an empty directory.
pub fn initialize(data_directory: &Path) -> Result<(), StartError> {
    let directory = Directory::create(data_directory)?;
    if !directory.list_files()?.is_empty() {
        return Err(StartError::AlreadyInitialized);
    }
    Ok(directory.write_file(&directory.path.join(INTACT_MARKER), 0, &[])?)
}

/// Permits this replica's current or next recovery to complete with any majority of the shard.
/// Acknowledged writes are lost if no replica of that majority still holds them.
pub fn force_recovery(data_directory: &Path) -> Result<(), StartError> {
    let directory = Directory::open(data_directory.join(SUBDIRECTORY))?;
    Ok(directory.write_file(&directory.path.join(FORCE_MARKER), 0, &[])?)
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

    fn create(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(SUBDIRECTORY);
        fs::create_dir_all(&path).map_err(|error| add_path(error, &path))?;
        File::open(data_directory)?.sync_all()?;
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
}

/// The directory `data_directory/raft`, locked against other processes.
pub struct FileDisk(Arc<Directory>);

impl FileDisk {
    /// Opens the directory, and creates it if it does not exist. If another process holds it, this
    /// waits for that process to exit.
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let directory = Directory::create(data_directory)?;
        if directory.handle.try_lock().is_err() {
            tracing::warn!(path = %directory.path.display(), "waiting for the directory's lock");
            directory.handle.lock()?;
        }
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
        self.run_blocking(name, |_, path| Ok(fs::read(path)?.into()))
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
        self.run_blocking(name, |directory, path| match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| directory.handle.sync_all()),
        })
    }
}
