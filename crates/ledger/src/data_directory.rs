//! Applies the steps of [`ShardEpochs`] to a replica's data directory.
//!
//! Invariant: the files of an ended epoch are moved to `epoch-N`, and never deleted. They may be the
//! only copy of the jobs that the recovery has lost.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt, chown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bulwark_consensus::{FileDisk, STORAGE_DIRECTORY, has_storage, is_intact, lock_storage};
use bulwark_storage::sync_directory;
use bulwark_types::{
    ids::Digest,
    record::{RecoveryError, ShardCopy},
};
use tokio::runtime::Builder;

use crate::{
    epoch::{ShardEpochs, ignore_damage},
    store::{CORRUPT_MARKER, DAMAGED_DIRECTORY, STORE_DIRECTORY},
};

/// 1ae7cd0 wrote it at a restore, and removed it once the replica had started its new history.
pub const RELEASED_RESTORE_MARKER: &str = "restored.v1";

/// What [`inspect_replica`] finds.
pub struct Inspection {
    /// What a backup would hold. Its `digest` is zero.
    pub copy: ShardCopy,
    /// Whether the replica was initialized or has caught up. Only then can it be backed up.
    pub is_intact: bool,
    /// Whether the operator has consented to a recovery.
    pub has_left: bool,
}

/// Runs `future`, which reads or writes a [`FileDisk`], from a thread that may block.
pub(crate) fn block_on<T, E: Into<anyhow::Error>>(
    future: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    (Builder::new_current_thread().build()?.block_on(future)).map_err(Into::into)
}

pub(crate) fn create_directory(path: &Path) -> Result<File> {
    let created = bulwark_storage::create_missing_directories(path, 0o700);
    (created.and_then(|()| File::open(path)))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Keeps [`lock_stopped_replica`] out of `data_directory` until the result is dropped. The lock of the
/// log does not, once an operator has emptied the directory.
pub(crate) fn lock_data_directory(data_directory: &Path) -> Result<File> {
    let directory = create_directory(data_directory)?;
    (directory.try_lock_shared())
        .with_context(|| format!("a recovery of {} is in progress", data_directory.display()))?;
    Ok(directory)
}

/// Fails if a replica or another command uses `data_directory`, and keeps them out until the result is dropped.
pub fn lock_stopped_replica(data_directory: &Path) -> Result<File> {
    let directory = create_directory(data_directory)?;
    (directory.try_lock()).context("the replica or another command is running; stop it first")?;
    Ok(directory)
}

/// Gives subdirectory `name` to the owner of `data_directory`. The caller may be root, and the replica another user.
pub(crate) fn restore_ownership(data_directory: &Path, name: &str) -> Result<()> {
    let owner = data_directory.metadata()?.uid();
    for entry in walkdir::WalkDir::new(data_directory.join(name)) {
        chown(entry?.path(), Some(owner), None).with_context(|| {
            format!(
                "cannot give the files to the owner of {}",
                data_directory.display()
            )
        })?;
    }
    Ok(())
}

/// A founder restores only while it has this empty file: from its consent until it has a log of `epoch`.
/// So founders that have lost their disks since cannot start that epoch again.
fn build_consent_marker_path(data_directory: &Path, epoch: u32) -> PathBuf {
    data_directory.join(format!("consent-{epoch}.v1"))
}

pub(crate) fn write_consent_marker(data_directory: &Path, epoch: u32) -> io::Result<()> {
    File::create(build_consent_marker_path(data_directory, epoch))?.sync_all()?;
    sync_directory(data_directory)
}

pub(crate) fn has_consent_marker(data_directory: &Path, epoch: u32) -> io::Result<bool> {
    build_consent_marker_path(data_directory, epoch).try_exists()
}

pub(crate) fn remove_consent_marker(data_directory: &Path, epoch: u32) -> io::Result<()> {
    if has_consent_marker(data_directory, epoch)? {
        fs::remove_file(build_consent_marker_path(data_directory, epoch))?;
        sync_directory(data_directory)?;
    }
    Ok(())
}

/// Moves the files of `epoch` away. The log is last, so the next call completes an interrupted one.
fn set_aside_epoch(data_directory: &Path, epoch: u32) -> Result<()> {
    let mut target = data_directory.join(format!("epoch-{epoch}"));
    while has_storage(&target) {
        target.as_mut_os_string().push("-again");
    }
    create_directory(&target)?;
    for name in [
        CORRUPT_MARKER,
        DAMAGED_DIRECTORY,
        STORE_DIRECTORY,
        STORAGE_DIRECTORY,
    ] {
        if data_directory.join(name).try_exists()? {
            fs::rename(data_directory.join(name), target.join(name))?;
            sync_directory(&target).and_then(|()| sync_directory(data_directory))?;
        }
    }
    tracing::warn!(epoch, target = %target.display(), "the data of an ended epoch has been moved");
    Ok(())
}

/// Prepares `data_directory` for a boot, and returns the epoch in which the replica runs.
pub(crate) fn enter_epoch(epochs: ShardEpochs, data_directory: &Path) -> Result<u32> {
    let disk = FileDisk::open(data_directory)?;
    // Replication sets damaged files aside.
    let stored = block_on(async { ignore_damage(epochs.read_identity(&disk).await) })?;
    let Some(stored) = stored.flatten() else {
        return Ok(epochs.get_epoch());
    };
    let epoch = stored.identity.epoch;
    ensure!(
        epoch <= epochs.get_epoch(),
        RecoveryError::UnknownEpoch(epoch)
    );
    if (stored.has_left && epoch < epochs.get_epoch()) || epochs.has_ended(epoch) {
        set_aside_epoch(data_directory, epoch)?;
        return Ok(epochs.get_epoch());
    }
    ensure!(
        !(data_directory
            .join(STORAGE_DIRECTORY)
            .join(RELEASED_RESTORE_MARKER))
        .try_exists()?,
        "an earlier release has restored it, and the shard has not run since; declare a recovery from that backup"
    );
    if block_on(bulwark_consensus::StoredIdentity::read_from(&disk))?.is_none() {
        block_on(stored.write_to(&disk))?;
    }
    Ok(epoch)
}

/// Describes the stopped replica in `data_directory`, or returns `None` if it has no storage. It writes nothing.
pub fn inspect_replica(epochs: ShardEpochs, data_directory: &Path) -> Result<Option<Inspection>> {
    if !has_storage(data_directory) {
        return Ok(None);
    }
    let _lock = lock_storage(data_directory)?;
    let disk = FileDisk::open_unlocked(data_directory)?;
    Ok(Some(Inspection {
        copy: block_on(epochs.describe_copy(&disk, Digest::default()))?,
        is_intact: is_intact(data_directory),
        has_left: block_on(epochs.read_identity(&disk))?.is_some_and(|stored| stored.has_left),
    }))
}

/// Deletes the sealed inputs that a release up to 1ae7cd0 has stored. No group can evaluate them any more.
pub(crate) fn remove_input_store(data_directory: &Path) -> Result<()> {
    let path = data_directory.join("inputs");
    if path.try_exists()? {
        std::fs::remove_dir_all(&path)
            .with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(())
}
