//! Keeps the highest version of each policy that this agent has seen in force. A restore or a forced
//! recovery can remove that version from the ledger.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::durable_file::replace_file;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The versions by policy name, and the file that stores them.
pub struct VersionFile {
    path: PathBuf,
    versions: watch::Sender<BTreeMap<String, u32>>,
}

#[derive(Serialize, Deserialize)]
struct SavedVersions {
    versions: BTreeMap<String, u32>,
    /// The hash of `versions` as JSON. A version that damage has raised would refuse every check.
    checksum: u64,
}

fn read_versions(path: &Path) -> io::Result<BTreeMap<String, u32>> {
    let SavedVersions { versions, checksum } = serde_json::from_slice(&fs::read(path)?)?;
    match xxh3_64(&serde_json::to_vec(&versions)?) == checksum {
        true => Ok(versions),
        false => Err(io::Error::other("checksum does not match versions")),
    }
}

fn write_versions(path: &Path, versions: BTreeMap<String, u32>) -> io::Result<()> {
    let checksum = xxh3_64(&serde_json::to_vec(&versions)?);
    replace_file(
        path,
        &serde_json::to_vec(&SavedVersions { versions, checksum })?,
    )
}

impl VersionFile {
    /// Reads the file in `data_directory`. A missing or damaged file has no versions.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("policy-versions.json");
        let versions = read_versions(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, path = %path.display(), "ignoring the saved policy versions");
            }
            BTreeMap::new()
        });
        Self {
            path,
            versions: watch::Sender::new(versions),
        }
    }

    pub fn get_version(&self, name: &str) -> Option<u32> {
        self.versions.borrow().get(name).copied()
    }

    pub fn list_versions(&self) -> BTreeMap<String, u32> {
        self.versions.borrow().clone()
    }

    /// Raises the version of the policy `name` to at least `version`.
    pub fn record_version(&self, name: &str, version: u32) {
        self.versions.send_if_modified(|versions| {
            let is_higher = versions.get(name) < Some(&version);
            if is_higher {
                versions.insert(name.to_owned(), version);
            }
            is_higher
        });
    }

    /// Returns a task that saves each change after this call.
    pub fn save_changes(&self) -> impl Future<Output = ()> + use<> {
        let (path, mut versions) = (self.path.clone(), self.versions.subscribe());
        async move {
            while versions.changed().await.is_ok() {
                let (path, versions_to_save) = (path.clone(), versions.borrow_and_update().clone());
                let write = spawn_blocking(move || write_versions(&path, versions_to_save));
                if let Ok(Err(error)) = write.await {
                    tracing::warn!(%error, "cannot save the policy versions in force");
                    sleep(RETRY_INTERVAL).await;
                    versions.mark_changed();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn highest_version_survives_a_restart_and_a_changed_digit_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let file = VersionFile::open(directory.path());
        let (path, save_changes) = (file.path.clone(), file.save_changes());
        file.record_version("default", 3);
        file.record_version("default", 2);
        drop(file);
        save_changes.await;
        let read_version = || VersionFile::open(directory.path()).get_version("default");
        assert_eq!(read_version(), Some(3));

        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(r#""default":3"#, r#""default":7"#)).unwrap();
        assert_eq!(read_version(), None);
    }
}
