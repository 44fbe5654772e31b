//! A disk whose writes a test can stall.

use std::{io, ops::Range, sync::Arc};

use bulwark_consensus::Disk;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::RwLock;

type DiskFuture<T> = BoxFuture<'static, io::Result<T>>;

pub struct StallableDisk {
    pub disk: Arc<dyn Disk>,
    /// No write completes while the test holds this lock exclusively.
    pub write_lock: Arc<RwLock<()>>,
}

impl Disk for StallableDisk {
    fn write_file(&self, name: &str, offset: u64, data: Bytes) -> DiskFuture<()> {
        let (write, lock) = (
            self.disk.write_file(name, offset, data),
            self.write_lock.clone(),
        );
        Box::pin(async move {
            drop(lock.read().await);
            write.await
        })
    }

    fn list_files(&self) -> DiskFuture<Vec<String>> {
        self.disk.list_files()
    }

    fn read_file(&self, name: &str) -> DiskFuture<Bytes> {
        self.disk.read_file(name)
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> DiskFuture<Bytes> {
        self.disk.read_range(name, range)
    }

    fn truncate_file(&self, name: &str, length: u64) -> DiskFuture<()> {
        self.disk.truncate_file(name, length)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> DiskFuture<()> {
        self.disk.rename_file(name, new_name)
    }

    fn remove_file(&self, name: &str) -> DiskFuture<()> {
        self.disk.remove_file(name)
    }
}
