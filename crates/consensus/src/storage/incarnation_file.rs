//! Keeps the highest known incarnation of each replica across a restart of all that know it.

use std::io;

use super::frame::{decode_frame, encode_frame};
use crate::Disk;

const INCARNATION_FILE: &str = "incarnations.v1";
const FRAME_SALT: u32 = 3;

/// Returns the stored incarnations by replica index, if the file is among `names` and is intact.
pub(super) async fn load_incarnations(disk: &dyn Disk, names: &[String]) -> Vec<u64> {
    if !names.iter().any(|name| name == INCARNATION_FILE) {
        return Vec::new();
    }
    let data = disk.read_file(INCARNATION_FILE).await.unwrap_or_default();
    decode_frame(FRAME_SALT, &data).unwrap_or_default().0
}

/// Overwrites the stored incarnations.
pub(crate) async fn store_incarnations(disk: &dyn Disk, incarnations: Vec<u64>) -> io::Result<()> {
    let frame = encode_frame(FRAME_SALT, &incarnations);
    disk.write_file(INCARNATION_FILE, 0, frame.into()).await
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
        let names = [INCARNATION_FILE.to_owned()];
        assert!(load_incarnations(&disk, &names).await.is_empty());
    }
}
