//! The audit log's files after their last record. A crash at any step loses no record.
//!
//! | Name | Content |
//! |---|---|
//! | `DATE.jsonl` | The newest records of that date |
//! | `DATE-UNIX_MS.jsonl` | A file that was closed at that time, since it was full or had been removed while open |
//! | `DATE-UNIX_MS.jsonl.zst` | The same, compressed |

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    num::NonZeroUsize,
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use bulwark_types::time::Timestamp;

use super::format_date;

/// Hidden, so that no search or log shipper reads a part of a file.
const TEMPORARY_NAME: &str = ".compressing";
const COMPRESSION_LEVEL: i32 = 1;

/// Renames the file at `path` to a closed file of the date of `open_path`, unless the operator has moved it.
pub fn close_file(path: &Path, open_path: &Path, time: Timestamp) -> io::Result<()> {
    let date = open_path.file_stem().unwrap_or_default().display();
    let closed_path = open_path.with_file_name(format!("{date}-{:013}.jsonl", time.0));
    if closed_path.try_exists()? || closed_path.with_added_extension("zst").try_exists()? {
        return close_file(path, open_path, time.add_ms(1));
    }
    match fs::rename(path, closed_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub struct LogFile {
    name: String,
    date: String,
    needs_compression: bool,
}

/// Returns `None` for a file that the agent has not written.
fn parse_name(name: &str) -> Option<LogFile> {
    let shape = name.replace(|character: char| character.is_ascii_digit(), "0");
    let needs_compression = match shape.strip_prefix("0000-00-00")? {
        "-0000000000000.jsonl" => true,
        "-0000000000000.jsonl.zst" | ".jsonl" => false,
        _ => return None,
    };
    Some(LogFile {
        name: name.to_owned(),
        date: name[.."0000-00-00".len()].to_owned(),
        needs_compression,
    })
}

/// Lists the files in the order of their records.
pub fn list_files(directory: &Path) -> io::Result<Vec<LogFile>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
    let names: BTreeSet<_> = names.collect::<io::Result<_>>()?;
    Ok((names.iter().filter_map(|name| parse_name(name.to_str()?))).collect())
}

/// Dates with records are counted, so a step of the clock costs one date and not the whole log.
fn find_oldest_retained_date(
    files: &[LogFile],
    retention_days: Option<NonZeroUsize>,
) -> Option<&String> {
    let dates = BTreeSet::from_iter(files.iter().map(|file| &file.date));
    dates.into_iter().nth_back(retention_days?.get())
}

/// Returns the date of the file for a record of `time`. If the clock has stepped back to a date that
/// retention would remove at once, that is the newest date.
pub fn select_date(
    directory: &Path,
    time: Timestamp,
    retention_days: Option<NonZeroUsize>,
) -> io::Result<String> {
    let (files, date) = (list_files(directory)?, format_date(time));
    Ok(
        match find_oldest_retained_date(&files, retention_days).zip(files.last()) {
            Some((oldest_date, newest_file)) if date < *oldest_date => newest_file.date.clone(),
            _ => date,
        },
    )
}

/// Keeps the newest date and `retention_days` earlier ones, and compresses their closed files.
pub fn maintain_files(directory: &Path, retention_days: Option<NonZeroUsize>) -> io::Result<()> {
    let files = list_files(directory)?;
    let oldest_date = find_oldest_retained_date(&files, retention_days);
    for file in &files {
        if oldest_date.is_some_and(|date| file.date < *date) {
            fs::remove_file(directory.join(&file.name))?;
        } else if file.needs_compression {
            compress_file(directory, &file.name)?;
        }
    }
    Ok(())
}

fn compress_file(directory: &Path, name: &str) -> io::Result<()> {
    let (path, temporary_path) = (directory.join(name), directory.join(TEMPORARY_NAME));
    let mut options = File::options();
    let output =
        (options.write(true).create(true).truncate(true).mode(0o600)).open(&temporary_path)?;
    let mut encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    io::copy(&mut File::open(&path)?, &mut encoder)?;
    encoder.finish()?.sync_all()?;
    fs::rename(temporary_path, directory.join(format!("{name}.zst")))?;
    File::open(directory)?.sync_all()?;
    fs::remove_file(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_compression_is_repeated_and_only_retention_removes_records() {
        let directory = tempfile::tempdir().unwrap();
        let names = [
            "2027-01-01-1798761600000.jsonl.zst",
            "2027-01-01.jsonl",
            "2027-01-01.jsonl.copy",
            "2027-01-02-1798848000000.jsonl.zst",
            "2027-01-03.jsonl",
            "2099-01-01.jsonl",
        ];
        let interrupted_names = [TEMPORARY_NAME, "2027-01-02-1798848000000.jsonl"];
        for name in names.iter().chain(&interrupted_names) {
            fs::write(directory.path().join(name), name).unwrap();
        }
        let list_names = |retention_days| {
            maintain_files(directory.path(), NonZeroUsize::new(retention_days)).unwrap();
            let entries = fs::read_dir(directory.path()).unwrap();
            let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
            names.sort();
            names
        };
        assert_eq!(list_names(0), names);
        let content = zstd::decode_all(File::open(directory.path().join(names[3])).unwrap());
        assert_eq!(content.unwrap(), interrupted_names[1].as_bytes());
        assert_eq!(list_names(3), names);
        assert_eq!(list_names(2), names[2..]);
    }
}
