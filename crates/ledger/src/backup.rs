//! Copies the log and the terminal jobs of a replica or an archive to a backup, and back. `docs/operators/recovery.md` has
//! the procedure and states what a restore loses.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Deref,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bulwark_consensus::{FileDisk, STORAGE_DIRECTORY, has_storage, is_intact};
use bulwark_types::{
    ids::{Digest, ShardId},
    record::{Consent, ConsentDetails, ShardCopy},
    time::Timestamp,
};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::{
    data_directory::{
        RELEASED_RESTORE_MARKER, block_on, create_directory, enter_epoch, has_consent_marker,
        lock_data_directory, lock_stopped_replica, remove_consent_marker, restore_ownership,
        write_consent_marker,
    },
    epoch::ShardEpochs,
    live_copy::copy_live_directories,
    store::{CORRUPT_MARKER, STORE_DIRECTORY, remove_directory},
    verification::{read_log, verify_directory},
};

const MANIFEST_FILE: &str = "backup.json";
const FORMAT_VERSION: u32 = 1;
/// Holds a restore until it is complete, so that no replica starts from a part of it.
pub(crate) const STAGING_DIRECTORY: &str = "restoring";
/// The log is last,
/// since a replica without one discards the store.
const DIRECTORIES: [&str; 2] = [STORE_DIRECTORY, STORAGE_DIRECTORY];

/// Describes a backup. It is written last.
#[derive(Debug, Serialize, Deserialize)]
struct BackupManifest {
    format_version: u32,
    /// The replica's shard.
    shard: ShardId,
    /// When the copy began.
    created_at: Timestamp,
    /// The BLAKE3 hash of each file.
    files: BTreeMap<PathBuf, Digest>,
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

/// Backs up the running or stopped process in `data_directory` to the new `backup_directory`.
pub fn create_backup(
    epochs: ShardEpochs,
    data_directory: &Path,
    backup_directory: &Path,
    now: Timestamp,
) -> Result<ShardCopy> {
    let check_intact = |directory| {
        let name = data_directory.display();
        ensure!(
            has_storage(directory),
            "cannot back up {name}: it has no ledger data"
        );
        ensure!(
            is_intact(directory),
            "cannot back up {name}: the replica has not caught up"
        );
        Ok(())
    };
    check_intact(data_directory)?;
    let lock = lock_data_directory(data_directory)?;
    ensure!(
        !data_directory.join(CORRUPT_MARKER).exists(),
        "the terminal jobs in {} are corrupt; back up another replica",
        data_directory.display()
    );
    block_on(epochs.read_identity(&FileDisk::open_unlocked(data_directory)?))
        .with_context(|| format!("cannot back up {}", data_directory.display()))?;
    create_empty_directory(backup_directory)?;
    // A replica that has never run has no store.
    if !data_directory.join(STORE_DIRECTORY).try_exists()? {
        create_directory(&data_directory.join(STORE_DIRECTORY))?;
        restore_ownership(data_directory, STORE_DIRECTORY)?;
    }
    let partial_copy = scopeguard::guard(DIRECTORIES, |names| {
        for name in names {
            fs::remove_dir_all(backup_directory.join(name)).ok();
        }
    });
    copy_live_directories(DIRECTORIES, data_directory, backup_directory)?;
    drop(lock);
    check_intact(backup_directory)?;
    // Opening the copy changes its files, so it comes before their hashes.
    verify_directory(backup_directory).with_context(|| {
        format!(
            "the copy of {} fails its verification; back up another replica",
            data_directory.display()
        )
    })?;
    let manifest = BackupManifest {
        format_version: FORMAT_VERSION,
        shard: epochs.shard,
        created_at: now,
        files: hash_files(backup_directory)?,
    };
    let path = backup_directory.join(MANIFEST_FILE);
    fs::write(&path, serde_json::to_vec_pretty(&manifest)?)?;
    sync_path(&path).and_then(|()| sync_path(backup_directory))?;
    scopeguard::ScopeGuard::into_inner(partial_copy);
    describe_backup(epochs, backup_directory, &manifest)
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

fn describe_backup(
    epochs: ShardEpochs,
    directory: &Path,
    manifest: &BackupManifest,
) -> Result<ShardCopy> {
    let digest = Digest(blake3::hash(&serde_json::to_vec(&manifest.files)?).into());
    block_on(epochs.describe_copy(&FileDisk::open_unlocked(directory)?, digest))
}

/// Checks `directory`, which is `backup_directory` or a copy of its files, against the manifest, and describes it.
fn check_backup(
    epochs: ShardEpochs,
    backup_directory: &Path,
    directory: &Path,
) -> Result<ShardCopy> {
    let name = backup_directory.display();
    let manifest = read_manifest(backup_directory)
        .with_context(|| format!("{name} has no valid {MANIFEST_FILE}"))?;
    ensure!(
        manifest.shard == epochs.shard,
        "{name} is a backup of shard {}, and the replica belongs to shard {}",
        manifest.shard,
        epochs.shard
    );
    let files = hash_files(directory)?;
    for path in manifest.files.keys().chain(files.keys()) {
        ensure!(
            files.get(path) == manifest.files.get(path),
            "the backup {name} is damaged: {} does not match {MANIFEST_FILE}",
            path.display()
        );
    }
    describe_backup(epochs, directory, &manifest)
        .with_context(|| format!("cannot use the backup {name}"))
}

/// Checks the hashes of the backup in `backup_directory`, and describes it. It writes nothing.
pub fn inspect_backup(epochs: ShardEpochs, backup_directory: &Path) -> Result<ShardCopy> {
    check_backup(epochs, backup_directory, backup_directory)
}

/// Copies a backup to [`STAGING_DIRECTORY`], and reads all of it. Dropping the returned path removes the copy.
fn stage_backup(
    epochs: ShardEpochs,
    data_directory: &Path,
    backup_directory: &Path,
) -> Result<(impl Deref<Target = PathBuf> + use<>, ShardCopy)> {
    let name = backup_directory.display();
    read_manifest(backup_directory)
        .with_context(|| format!("{name} has no valid {MANIFEST_FILE}"))?;
    let staging_directory = scopeguard::guard(data_directory.join(STAGING_DIRECTORY), |path| {
        fs::remove_dir_all(path).ok();
    });
    remove_directory(&staging_directory)?;
    copy_directories(DIRECTORIES, backup_directory, &staging_directory, |_| true)?;
    let copy = check_backup(epochs, backup_directory, &staging_directory)?;
    verify_directory(&staging_directory)
        .with_context(|| format!("the backup {name} is damaged"))?;
    Ok((staging_directory, copy))
}

/// Runs [`ShardEpochs::leave_epoch`] for the stopped `replica` in `data_directory`, which may be empty.
pub fn consent_to_recovery(
    epochs: ShardEpochs,
    data_directory: &Path,
    replica: u8,
    backup_directory: &Path,
    details: ConsentDetails,
    tls_keys: &[impl AsRef<[u8]>],
) -> Result<Consent> {
    let _lock = lock_stopped_replica(data_directory)?;
    let (_, copy) = stage_backup(epochs, data_directory, backup_directory)?;
    block_on(epochs.check_imports(
        &FileDisk::open_unlocked(backup_directory)?,
        &details.abandoned_shards,
    ))?;
    let disk = FileDisk::open(data_directory)?;
    let consent = block_on(epochs.leave_epoch(&disk, replica, &copy, details, tls_keys));
    restore_ownership(data_directory, STORAGE_DIRECTORY)?;
    let consent = consent?;
    write_consent_marker(data_directory, consent.epoch)?;
    Ok(consent)
}

/// Gives the stopped `replica` in `data_directory` the copy from which the present epoch starts.
pub fn restore_backup(
    epochs: ShardEpochs,
    data_directory: &Path,
    replica: u8,
    backup_directory: &Path,
) -> Result<ShardCopy> {
    let (name, shard, epoch) = (backup_directory.display(), epochs.shard, epochs.get_epoch());
    let copy = inspect_backup(epochs, backup_directory)?;
    epochs.record.check_copy(shard, &copy)?;
    let recovery = (epochs.record.find_recovery(shard, epoch))
        .filter(|recovery| recovery.get_copy().digest == copy.digest)
        .with_context(|| {
            format!(
                "revision {} of the cluster record declares no recovery of shard {shard} from {name}; three operators must run \
                 `bulwark ledger consent`, and the authority `bulwark authority recover-shard`; then install its bundle",
                epochs.record.revision
            )
        })?;
    epochs.record.verify_recovery(shard, epochs.topology)?;
    let _lock = lock_stopped_replica(data_directory)?;
    if has_storage(data_directory) {
        enter_epoch(epochs, data_directory)
            .with_context(|| format!("cannot use {}", data_directory.display()))?;
    }
    // Replacing a log of the present epoch would roll the replica back.
    ensure!(
        !has_storage(data_directory)
            || read_log(data_directory).is_ok_and(|log| log.last_position.is_none()),
        "{} already has a log of epoch {epoch}, or an unreadable one; start the replica",
        data_directory.display()
    );
    ensure!(
        !recovery.list_founders().contains(&replica) || has_consent_marker(data_directory, epoch)?,
        "{} has no unused consent to epoch {epoch}, so a restore could start that epoch a second time; start the replica \
         with an empty data directory, and declare another recovery if the shard does not serve",
        data_directory.display()
    );
    let (staging_directory, staged_copy) = stage_backup(epochs, data_directory, backup_directory)?;
    ensure!(staged_copy == copy, "{name} has changed");
    let disk = FileDisk::open_unlocked(&staging_directory)?;
    block_on(bulwark_consensus::Disk::remove_file(
        &disk,
        RELEASED_RESTORE_MARKER,
    ))?;
    block_on(epochs.start_epoch(&disk))?;
    restore_ownership(data_directory, STAGING_DIRECTORY)?;
    fs::remove_file(data_directory.join(CORRUPT_MARKER)).ok();
    for name in DIRECTORIES {
        remove_directory(&data_directory.join(name))?;
        fs::rename(staging_directory.join(name), data_directory.join(name))?;
        sync_path(data_directory)?;
    }
    remove_consent_marker(data_directory, epoch)?;
    Ok(copy)
}
