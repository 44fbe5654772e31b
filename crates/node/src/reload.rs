//! Loads the topology and the policies, and reloads them when their files change.
//!
//! Changes are found by polling metadata: Linux allows 128 inotify instances per user by default,
//! and one machine may run 1,000 processes.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bulwark_protocol::{policy::PolicySet, topology::Topology};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The inode, length and change time of a file, or of each entry of a directory.
type Fingerprint = Vec<(u64, u64, i64, i64)>;

fn read_fingerprint(path: &Path) -> Fingerprint {
    let paths: Vec<PathBuf> = match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| entry.path()).collect(),
        Err(_) => vec![path.to_owned()],
    };
    (paths.iter().flat_map(fs::metadata))
        .map(|metadata| {
            (
                metadata.ino(),
                metadata.len(),
                metadata.ctime(),
                metadata.ctime_nsec(),
            )
        })
        .collect()
}

/// Reads a value from a path. The second argument is the value in use, if any.
type Loader<T> = fn(&Path, Option<&T>) -> Result<T>;

/// Loads `path` now and after each change. A failed reload is logged and keeps the value in use.
pub(crate) fn watch_path<T: PartialEq + Send + Sync + 'static>(
    path: PathBuf,
    load: Loader<T>,
) -> Result<watch::Receiver<Arc<T>>> {
    let mut fingerprint = read_fingerprint(&path);
    let (sender, receiver) = watch::channel(Arc::new(load(&path, None)?));
    tokio::spawn(async move {
        while !sender.is_closed() {
            tokio::time::sleep(POLL_INTERVAL).await;
            if std::mem::replace(&mut fingerprint, read_fingerprint(&path)) == fingerprint {
                continue;
            }
            let current = sender.borrow().clone();
            match load(&path, Some(&current)) {
                Ok(value) if value == *current => {}
                Ok(value) => {
                    sender.send_replace(Arc::new(value));
                    tracing::info!(path = %path.display(), "reloaded");
                }
                Err(error) => {
                    tracing::error!(error = format!("{error:#}"), "ignored a changed file")
                }
            }
        }
    });
    Ok(receiver)
}

pub(crate) fn load_topology(path: &Path, current: Option<&Topology>) -> Result<Topology> {
    let parse_file = || {
        let topology: Topology = serde_json::from_slice(&fs::read(path)?)?;
        match current {
            Some(current) if *current != topology => {
                ensure!(
                    topology.revision > current.revision,
                    "revision {} is not above revision {}, which is in use",
                    topology.revision,
                    current.revision
                );
                current.validate_successor(&topology)?;
            }
            _ => topology.validate()?,
        }
        anyhow::Ok(topology)
    };
    parse_file().with_context(|| format!("invalid topology file {}", path.display()))
}

pub(crate) fn load_policies(directory: &Path, _current: Option<&PolicySet>) -> Result<PolicySet> {
    PolicySet::load(directory).context("invalid policy directory")
}
