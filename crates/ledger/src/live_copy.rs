//! Copies the log and the terminal jobs of a process that may be running, without its help.
//!
//! Between two snapshots a process only appends to its log, and no other file changes. So the copy repeats, for the
//! files that have changed, until one pass has fitted into such an interval.
//!
//! Invariant: the copy is a state that a crash during the last pass could have left.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use bulwark_consensus::{SET_ASIDE_PREFIX, is_log_segment};
use walkdir::WalkDir;

use crate::verification::read_log;

/// With the delay, they outlast a long series of compactions.
const MAX_PASS_COUNT: usize = 3000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The inode, length and modification time of a file, or `None` for a directory.
type Version = Option<(u64, u64, SystemTime)>;
/// By relative path, so a directory precedes its files.
type Listing = BTreeMap<PathBuf, Version>;

fn is_segment(path: &Path) -> bool {
    (path.file_name()).is_some_and(|name| is_log_segment(&name.to_string_lossy()))
}

fn list_files(names: [&str; 2], directory: &Path) -> io::Result<Listing> {
    let mut listing = Listing::new();
    for entry in names
        .into_iter()
        .flat_map(|name| WalkDir::new(directory.join(name)))
    {
        let entry = entry?;
        if !(entry.file_name().to_string_lossy()).starts_with(SET_ASIDE_PREFIX) {
            let metadata = fs::metadata(entry.path())?;
            let version = (metadata.ino(), metadata.len(), metadata.modified()?);
            let path = entry
                .path()
                .strip_prefix(directory)
                .map_err(io::Error::other)?;
            listing.insert(path.into(), (!metadata.is_dir()).then_some(version));
        }
    }
    Ok(listing)
}

fn copy_file(source: &Path, target: &Path) -> io::Result<()> {
    let copy = || {
        fs::copy(source, target)?;
        // The source may have been made read-only.
        fs::set_permissions(target, fs::Permissions::from_mode(0o600))
    };
    copy().map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", source.display())))
}

/// Updates `target`, which has the files of `copied`. Returns whether it is now a consistent copy of `source`.
fn run_pass(
    names: [&str; 2],
    source: &Path,
    target: &Path,
    copied: &mut Listing,
) -> io::Result<bool> {
    let before = list_files(names, source)?;
    let is_outdated = |path: &PathBuf, version: &mut Version| {
        before.get(path) != Some(version) || is_segment(path)
    };
    for (path, version) in Vec::from_iter(copied.extract_if(.., is_outdated))
        .into_iter()
        .rev()
    {
        match version {
            Some(_) => fs::remove_file(target.join(path))?,
            None => fs::remove_dir(target.join(path))?,
        }
    }
    // The log is last, so that it has every entry from which the other files were written.
    let (segments, others): (Vec<_>, Vec<_>) =
        before.iter().partition(|(path, _)| is_segment(path));
    for &(path, &version) in others.iter().chain(&segments) {
        if !copied.contains_key(path) {
            match version {
                Some(_) => copy_file(&source.join(path), &target.join(path))?,
                None => fs::create_dir(target.join(path))?,
            }
            copied.insert(path.clone(), version);
        }
    }
    let after = list_files(names, source)?;
    let is_unchanged = (after.iter().filter(|(path, _)| !is_segment(path))).eq(others);
    // A read of a segment can miss one frame and get the next.
    Ok(after == before || (is_unchanged && read_log(target).is_ok()))
}

/// Copies the subdirectories `names` of `source` durably, without the files that were set aside.
pub(crate) fn copy_live_directories(names: [&str; 2], source: &Path, target: &Path) -> Result<()> {
    let mut copied = Listing::new();
    for _ in 0..MAX_PASS_COUNT {
        match run_pass(names, source, target, &mut copied) {
            Ok(true) => {
                let mut paths = copied.keys().map(|path| target.join(path));
                return Ok(paths.try_for_each(|path| fs::File::open(path)?.sync_all())?);
            }
            Ok(false) => {}
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && names.iter().all(|name| source.join(name).is_dir()) => {}
            Err(error) => return Err(error).context(format!("cannot copy {}", source.display())),
        }
        std::thread::sleep(RETRY_DELAY);
    }
    bail!(
        "the files in {} have changed during each of {MAX_PASS_COUNT} passes; stop the process, or back up another",
        source.display()
    )
}
