//! Reads the records back, and finds out which files an operator has removed.
//!
//! The index is a file beside the directory, so that it stays when the files are shipped. It has a line
//! for each file that was ever written, with the time of the file's first record.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, ErrorKind, Read, Seek},
    path::{Path, PathBuf},
};

use bulwark_protocol::{
    ids::{BankId, Digest},
    time::Timestamp,
};
use serde::Deserialize;

use super::archive::list_files;
use crate::durable_file::replace_file;

/// The index entry for the requests from before the index. No file matches it.
const UNKNOWN_ENTRY: &str = "unknown";

/// The members of an [`super::AuditRecord`] that a query budget depends on.
#[derive(Deserialize)]
pub struct QueryRecord {
    pub time: Timestamp,
    pub submitter: BankId,
    pub search_digest: Digest,
    pub outcome: String,
}

/// Skips a line that was cut short, whose request got no contribution, and those of earlier releases.
fn read_records(input: impl Read) -> impl Iterator<Item = io::Result<QueryRecord>> {
    (BufReader::new(input).split(b'\n')).filter_map(|line| {
        line.map(|line| serde_json::from_slice(&line).ok())
            .transpose()
    })
}

pub fn open_records(path: &Path) -> io::Result<impl Iterator<Item = io::Result<QueryRecord>>> {
    let add_path = move |error| io::Error::other(format!("{}: {error}", path.display()));
    let file = File::open(path).map_err(add_path)?;
    let input: Box<dyn Read> = match path.extension() == Some("zst".as_ref()) {
        true => Box::new(zstd::Decoder::new(file)?),
        false => Box::new(file),
    };
    Ok(read_records(input).map(move |record| record.map_err(add_path)))
}

fn get_index_path(directory: &Path) -> PathBuf {
    directory.with_added_extension("index")
}

fn read_index(directory: &Path) -> io::Result<String> {
    match fs::read(get_index_path(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(format!("{UNKNOWN_ENTRY}\n")),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

/// If the log has neither an index nor a file, records that the agent has answered no request.
pub fn create_missing_index(directory: &Path) -> io::Result<()> {
    let path = get_index_path(directory);
    match path.try_exists()? || (directory.is_dir() && !list_files(directory)?.is_empty()) {
        true => Ok(()),
        false => replace_file(&path, &[]),
    }
}

/// Adds `file` to the index of `directory`, unless it is there.
pub fn index_file(directory: &Path, mut file: &File) -> io::Result<()> {
    file.rewind()?;
    let Some(record) = read_records(file).next().transpose()? else {
        return Ok(());
    };
    let (index, entry) = (read_index(directory)?, record.time.to_string());
    match index.lines().any(|line| line == entry) {
        true => Ok(()),
        false => replace_file(
            &get_index_path(directory),
            format!("{index}{entry}\n").as_bytes(),
        ),
    }
}

/// Returns each entry of the index, from the oldest, with the files of any name that match it.
pub fn list_indexed_files(directory: &Path) -> io::Result<Vec<(String, Vec<PathBuf>)>> {
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    let entries = directory.is_dir().then(|| fs::read_dir(directory));
    for entry in entries.transpose()?.into_iter().flatten() {
        let path = entry?.path();
        if path.is_file()
            && path
                .extension()
                .is_some_and(|extension| extension == "jsonl" || extension == "zst")
            && let Some(record) = open_records(&path)?.next().transpose()?
        {
            paths
                .entry(record.time.to_string())
                .or_default()
                .push(path.clone());
        }
    }
    let find_files = |entry: &str| (entry.to_owned(), paths.remove(entry).unwrap_or_default());
    Ok(read_index(directory)?.lines().map(find_files).collect())
}
