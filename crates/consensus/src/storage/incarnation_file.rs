//! Keeps the highest known incarnation of each replica across a restart of all that know it.

use std::io;

use super::frame::{read_frame_file, replace_frame_file};
use crate::Disk;

pub(super) const INCARNATION_FILE: &str = "incarnations.v1";
const FRAME_SALT: u32 = 3;

/// Returns the stored incarnations by replica index, if the file is intact.
pub(super) async fn load_incarnations(disk: &dyn Disk) -> Vec<u64> {
    let stored = read_frame_file(disk, INCARNATION_FILE, FRAME_SALT).await;
    stored.ok().flatten().unwrap_or_default()
}

pub(crate) async fn store_incarnations(disk: &dyn Disk, incarnations: &[u64]) -> io::Result<()> {
    replace_frame_file(disk, INCARNATION_FILE, FRAME_SALT, &incarnations).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FileDisk, STORAGE_DIRECTORY};

    #[tokio::test]
    async fn an_unreadable_file_counts_as_missing() {
        let directory = tempfile::tempdir().unwrap();
        let path = (directory.path().join(STORAGE_DIRECTORY)).join(INCARNATION_FILE);
        std::fs::create_dir_all(path).unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        assert!(disk.read_file(INCARNATION_FILE).await.is_err());
        assert!(load_incarnations(&disk).await.is_empty());
    }
}
