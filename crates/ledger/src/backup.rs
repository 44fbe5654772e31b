//! Copies a stopped replica's log and terminal jobs to a backup, and back. `docs/operations.md` has
//! the procedure and states what a restore loses.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bulwark_consensus::{
    SET_ASIDE_PREFIX, STORAGE_DIRECTORY, lock_intact_storage, record_data_loss,
};
use bulwark_types::{
    ids::{Digest, ShardId},
    time::Timestamp,
};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::{
    store::{CORRUPT_MARKER, STORE_DIRECTORY},
    verification::verify_directory,
};

const MANIFEST_FILE: &str = "backup.json";
const FORMAT_VERSION: u32 = 1;
/// Holds a restore until it is complete, so that no replica starts from a part of it.
pub(crate) const STAGING_DIRECTORY: &str = "restoring";
/// Sealed inputs are left out: no job that is live in a backup may be evaluated again. The log is last,
/// since a replica without one discards the store.
const DIRECTORIES: [&str; 2] = [STORE_DIRECTORY, STORAGE_DIRECTORY];

/// Describes a backup. It is written last.
#[derive(Debug, Serialize, Deserialize)]
struct BackupManifest {
    format_version: u32,
    /// The replica's shard.
    shard: ShardId,
    /// When the copy began. The replica had stopped before.
    created_at: Timestamp,
    /// The BLAKE3 hash of each file.
    files: BTreeMap<PathBuf, Digest>,
}

fn create_directory(path: &Path) -> Result<File> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    (created.and_then(|()| File::open(path)))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// The root of a new volume counts as empty.
fn create_empty_directory(path: &Path) -> Result<File> {
    let directory = create_directory(path)?;
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        ensure!(
            name == "lost+found",
            "{} is not empty: it has {name:?}",
            path.display()
        );
    }
    Ok(directory)
}

/// Keeps [`restore_backup`] out of a replica's `data_directory` until the result is dropped. The lock of
/// the log does not, once an operator has emptied the directory.
pub(crate) fn lock_data_directory(data_directory: &Path) -> Result<File> {
    let directory = create_directory(data_directory)?;
    (directory.try_lock_shared())
        .with_context(|| format!("a restore of {} is in progress", data_directory.display()))?;
    Ok(directory)
}

pub(crate) fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Copies the subdirectories `names` durably, with the entries whose file name `is_selected`.
pub(crate) fn copy_directories(
    names: [&str; 2],
    source: &Path,
    target: &Path,
    is_selected: fn(&str) -> bool,
) -> Result<()> {
    for name in names {
        for entry in WalkDir::new(source.join(name)).contents_first(true) {
            let entry = entry?;
            if !is_selected(&entry.file_name().to_string_lossy()) {
                continue;
            }
            let relative_path = entry.path().strip_prefix(source)?;
            let path = target.join(relative_path);
            let copy_entry = || {
                if entry.file_type().is_dir() {
                    fs::create_dir_all(&path)?;
                } else {
                    fs::create_dir_all(path.parent().unwrap_or(target))?;
                    fs::copy(entry.path(), &path)?;
                    // The source may have been made read-only.
                    fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
                }
                sync_path(&path)
            };
            copy_entry().with_context(|| format!("cannot copy {}", entry.path().display()))?;
        }
    }
    Ok(())
}

/// Returns the hash of each file in the [`DIRECTORIES`] of `directory`.
fn hash_files(directory: &Path) -> Result<BTreeMap<PathBuf, Digest>> {
    let mut files = BTreeMap::new();
    for entry in DIRECTORIES
        .into_iter()
        .flat_map(|name| WalkDir::new(directory.join(name)))
    {
        let path = entry?.into_path();
        if path.is_file() {
            let hash = blake3::Hasher::new()
                .update_reader(File::open(&path)?)?
                .finalize();
            files.insert(
                path.strip_prefix(directory)?.to_owned(),
                Digest(hash.into()),
            );
        }
    }
    Ok(files)
}

/// Backs up the stopped replica of `shard` in `data_directory` to the new `backup_directory`, and
/// returns the ledger time before which the backup has every decision.
pub fn create_backup(
    shard: ShardId,
    data_directory: &Path,
    backup_directory: &Path,
    now: Timestamp,
) -> Result<Timestamp> {
    let lock = lock_intact_storage(data_directory)
        .with_context(|| format!("cannot back up {}", data_directory.display()))?;
    ensure!(
        !data_directory.join(CORRUPT_MARKER).exists(),
        "the terminal jobs in {} are corrupt; back up another replica",
        data_directory.display()
    );
    create_empty_directory(backup_directory)?;
    let partial_copy = scopeguard::guard(DIRECTORIES, |names| {
        for name in names {
            fs::remove_dir_all(backup_directory.join(name)).ok();
        }
    });
    copy_directories(DIRECTORIES, data_directory, backup_directory, |name| {
        !name.starts_with(SET_ASIDE_PREFIX)
    })?;
    // The replica may start while the copy is verified.
    drop(lock);
    // Opening the copy changes its files, so it comes before their hashes.
    let time = verify_directory(backup_directory).with_context(|| {
        format!(
            "the copy of {} fails its verification; back up another replica",
            data_directory.display()
        )
    })?;
    let manifest = BackupManifest {
        format_version: FORMAT_VERSION,
        shard,
        created_at: now,
        files: hash_files(backup_directory)?,
    };
    let path = backup_directory.join(MANIFEST_FILE);
    fs::write(&path, serde_json::to_vec_pretty(&manifest)?)?;
    sync_path(&path).and_then(|()| sync_path(backup_directory))?;
    scopeguard::ScopeGuard::into_inner(partial_copy);
    Ok(time)
}

fn read_manifest(backup_directory: &Path) -> Result<BackupManifest> {
    let manifest: BackupManifest =
        serde_json::from_slice(&fs::read(backup_directory.join(MANIFEST_FILE))?)?;
    let version = manifest.format_version;
    ensure!(
        version == FORMAT_VERSION,
        "format_version is {version}, expected {FORMAT_VERSION}"
    );
    Ok(manifest)
}

/// Fills the empty `data_directory` of a replica of `shard` from `backup_directory`. The shard then
/// logs the restore as it does a forced recovery. Returns the time that [`create_backup`] does.
pub fn restore_backup(
    shard: ShardId,
    data_directory: &Path,
    backup_directory: &Path,
) -> Result<Timestamp> {
    let name = backup_directory.display();
    let manifest = read_manifest(backup_directory)
        .with_context(|| format!("{name} has no valid {MANIFEST_FILE}"))?;
    ensure!(
        manifest.shard == shard,
        "{name} is a backup of shard {}, and the replica belongs to shard {shard}",
        manifest.shard
    );
    let lock = create_empty_directory(data_directory)?;
    (lock.try_lock()).context("the replica or another restore is running; stop it first")?;
    let staging_directory = scopeguard::guard(data_directory.join(STAGING_DIRECTORY), |path| {
        fs::remove_dir_all(path).ok();
    });
    copy_directories(DIRECTORIES, backup_directory, &staging_directory, |_| true)?;
    let files = hash_files(&staging_directory)?;
    for path in manifest.files.keys().chain(files.keys()) {
        ensure!(
            files.get(path) == manifest.files.get(path),
            "the backup {name} is damaged: {} does not match {MANIFEST_FILE}",
            path.display()
        );
    }
    let time = verify_directory(&staging_directory)
        .with_context(|| format!("the backup {name} is damaged"))?;
    record_data_loss(&staging_directory)?;
    // The caller may be root, and the replica another user.
    let owner = data_directory.metadata()?.uid();
    for entry in WalkDir::new(&*staging_directory) {
        chown(entry?.path(), Some(owner), None).with_context(|| {
            format!(
                "cannot give the files to the owner of {}",
                data_directory.display()
            )
        })?;
    }
    for name in DIRECTORIES {
        fs::rename(staging_directory.join(name), data_directory.join(name))?;
        sync_path(data_directory)?;
    }
    Ok(time)
}
