//! Reloads files when they change: the topology, the policies, and all keys and certificates.
//!
//! Changes are found by polling metadata: Linux allows 128 inotify instances per user by default,
//! and one machine may run 1,000 processes. After the first load, no file is touched on the runtime's thread,
//! which answers the process's peers.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bulwark_types::{
    policy::PolicySet,
    topology::{KeyHistory, Topology},
};
use tokio::{sync::watch, task::spawn_blocking};

use crate::FaultReport;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);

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

/// Calls `reload` after each change of one of `paths` since `fingerprints` were read, and of `topology` if the
/// files are checked against it, and then until it succeeds. Only a repeated failure is a fault, since related
/// files are replaced one after another.
async fn poll_paths(
    paths: Vec<PathBuf>,
    mut fingerprints: Vec<Fingerprint>,
    mut topology: Option<watch::Receiver<Arc<Topology>>>,
    report: FaultReport,
    reload: impl Fn() -> Result<()> + Send + 'static,
) {
    let mut has_failed = false;
    let mut poll = move |has_new_topology: bool| {
        let has_changed = std::mem::replace(&mut fingerprints, read_fingerprints(&paths))
            != fingerprints
            || has_new_topology;
        if !has_changed && !has_failed {
            return;
        }
        let cause = reload().err().map(|error| format!("{error:#}"));
        has_failed = cause.is_some();
        match cause {
            Some(error) if has_changed => tracing::error!(error, "ignored a changed file"),
            Some(_) => report.set_cause(cause),
            None => {
                tracing::info!(path = %paths[0].display(), "reloaded");
                report.set_cause(None);
            }
        }
    };
    loop {
        let has_new_topology = tokio::select! {
            () = tokio::time::sleep(POLL_INTERVAL) => false,
            Some(()) = async { topology.as_mut()?.changed().await.ok() } => true,
        };
        let run_poll = move || {
            poll(has_new_topology);
            poll
        };
        // It fails only if the runtime is shutting down, since a panic ends the process.
        let Ok(returned) = spawn_blocking(run_poll).await else {
            return;
        };
        poll = returned;
    }
}

fn read_fingerprints(paths: &[PathBuf]) -> Vec<Fingerprint> {
    paths.iter().map(|path| read_fingerprint(path)).collect()
}

/// Returns the result of `load`. After each change of one of `paths` or of `topology`, passes a clone
/// of that and a new result to `apply`. A failed reload changes nothing, and is repeated.
pub fn reload_on_change<T: Clone + Send + 'static>(
    paths: Vec<PathBuf>,
    topology: Option<watch::Receiver<Arc<Topology>>>,
    report: FaultReport,
    load: impl Fn() -> Result<T> + Send + 'static,
    apply: impl Fn(&T, T) + Send + 'static,
) -> Result<T> {
    let fingerprints = read_fingerprints(&paths);
    let value = load()?;
    let current = value.clone();
    tokio::spawn(poll_paths(
        paths,
        fingerprints,
        topology,
        report,
        move || load().map(|value| apply(&current, value)),
    ));
    Ok(value)
}

/// Loads `path` now, and after each change of it or of `topology`. The second argument of `load` is
/// the value in use, if any. A failed reload keeps that value, and is repeated.
pub(crate) fn watch_path<T: PartialEq + Send + Sync + 'static>(
    path: PathBuf,
    topology: Option<watch::Receiver<Arc<Topology>>>,
    report: FaultReport,
    load: impl Fn(&Path, Option<&T>) -> Result<T> + Send + 'static,
) -> Result<watch::Receiver<Arc<T>>> {
    let paths = vec![path.clone()];
    let fingerprints = read_fingerprints(&paths);
    let (sender, receiver) = watch::channel(Arc::new(load(&path, None)?));
    tokio::spawn(poll_paths(
        paths,
        fingerprints,
        topology,
        report,
        move || {
            let current = sender.borrow().clone();
            let value = load(&path, Some(&current))?;
            if value != *current {
                sender.send_replace(Arc::new(value));
            }
            Ok(())
        },
    ));
    Ok(receiver)
}

/// Reads a topology file, which must be a valid successor of `current`.
pub fn load_topology(path: &Path, current: Option<&Topology>) -> Result<Topology> {
    let parse_file = || {
        let bytes = fs::read(path).context("`bulwark init` or `bulwark install` writes it")?;
        let topology: Topology = serde_json::from_slice(&bytes)?;
        let topology = topology.with_key_history(KeyHistory::load(path)?);
        match current {
            Some(current) if !current.has_same_file(&topology) => {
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
