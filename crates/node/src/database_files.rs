//! Finds the damage to a fjall database that the library would misread or panic on.

use std::{fs, io, path::Path};

use xxhash_rust::xxh3::xxh3_128;

fn build_damage_error(path: &Path, reason: &str) -> io::Error {
    let message = format!("{} {reason}", path.display());
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// `current` holds the ID of the keyspace's manifest and its checksum, which the library never compares.
fn check_manifest(keyspace_directory: &Path) -> io::Result<()> {
    let path = keyspace_directory.join("current");
    // A crash can leave a new keyspace without one. The library opens it as empty, which its owner detects.
    if !path.try_exists()? {
        return Ok(());
    }
    let current = fs::read(&path)?;
    let (id, checksum) =
        (current.split_first_chunk()).ok_or_else(|| build_damage_error(&path, "is truncated"))?;
    let path = keyspace_directory.join(format!("v{}", u64::from_le_bytes(*id)));
    if !path.try_exists()? {
        return Err(build_damage_error(&path, "is missing"));
    }
    if !checksum.starts_with(&xxh3_128(&fs::read(&path)?).to_le_bytes()) {
        return Err(build_damage_error(&path, "fails its checksum"));
    }
    Ok(())
}

/// Checks the closed database in `directory`, if there is one. Damage is [`io::ErrorKind::InvalidData`].
pub fn check_database_files(directory: &Path) -> io::Result<()> {
    if !directory.join("version").try_exists()? {
        return Ok(());
    }
    let list_paths = |directory: &Path| -> io::Result<Vec<_>> {
        (fs::read_dir(directory)?.map(|entry| Ok(entry?.path()))).collect()
    };
    // Without a journal the library restarts its sequence numbers, and old rows replace new ones.
    if !(list_paths(directory)?.iter()).any(|path| path.extension() == Some("jnl".as_ref())) {
        return Err(build_damage_error(directory, "has no journal"));
    }
    (list_paths(&directory.join("keyspaces"))?.iter())
        .filter(|path| path.is_dir())
        .try_for_each(|path| check_manifest(path))
}
