//! Lists every audit file that was written, so that a rebuild notices a missing or incomplete one.
//!
//! The index is a file beside the directory, so that it stays when the files are shipped. Each line has
//! the times of one file's first and last record.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Seek},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bulwark_types::time::Timestamp;

use super::reader::{list_record_paths, read_records};
use crate::durable_file::replace_file;

/// The line for the requests from before the index. No file matches it.
const UNKNOWN_LINE: &str = "unknown\n";

/// Both times are `None` for [`UNKNOWN_LINE`].
pub struct IndexEntry {
    pub first_time: Option<Timestamp>,
    /// After a power loss, this can be the time of an earlier record.
    pub last_time: Option<Timestamp>,
}

fn get_index_path(directory: &Path) -> PathBuf {
    directory.with_added_extension("index")
}

fn read_index(directory: &Path) -> io::Result<Vec<u8>> {
    match fs::read(get_index_path(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(UNKNOWN_LINE.into()),
        result => result,
    }
}

/// Returns the entries of the index of `directory`, from the oldest.
pub fn read_entries(directory: &Path) -> io::Result<Vec<IndexEntry>> {
    let parse_entry = |line: &str| {
        let mut times = (line.split(' ')).map(|text| serde_json::from_value(text.into()).ok());
        IndexEntry {
            first_time: times.next().flatten(),
            last_time: times.next().flatten(),
        }
    };
    let index = read_index(directory)?;
    Ok((String::from_utf8_lossy(&index).lines().map(parse_entry)).collect())
}

/// If the log has neither an index nor a file, records that the agent has answered no request.
pub fn create_missing_index(directory: &Path) -> io::Result<()> {
    let path = get_index_path(directory);
    match path.try_exists()? || !list_record_paths(directory)?.is_empty() {
        true => Ok(()),
        false => replace_file(&path, &[]),
    }
}

/// The line of the open audit file.
pub struct IndexLine {
    index_file: File,
    last_time_offset: u64,
}

impl IndexLine {
    /// Finds or adds the line of `file`, which has a record, in the index of `directory`.
    pub fn open(directory: &Path, mut file: &File) -> io::Result<Self> {
        file.rewind()?;
        let time = (read_records(file).next())
            .ok_or(io::Error::other(
                "the audit file was truncated during a write",
            ))??
            .time;
        let (path, prefix) = (get_index_path(directory), format!("{time} "));
        let mut index = read_index(directory)?;
        let offset = (index.split_inclusive(|&byte| byte == b'\n'))
            .take_while(|line| !line.starts_with(prefix.as_bytes()))
            .map(<[u8]>::len)
            .sum::<usize>();
        if offset == index.len() {
            index.extend(format!("{prefix}{time}\n").bytes());
            replace_file(&path, &index)?;
        }
        Ok(Self {
            index_file: File::options().write(true).open(path)?,
            last_time_offset: (offset + prefix.len()) as u64,
        })
    }

    /// Records the `time` of a synced record. It needs no sync, since the former value stays true.
    pub fn write_last_time(&self, time: Timestamp) -> io::Result<()> {
        (self.index_file).write_all_at(time.to_string().as_bytes(), self.last_time_offset)
    }
}
