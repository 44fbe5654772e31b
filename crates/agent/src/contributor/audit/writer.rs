//! Appends records to the open file. Every function blocks on the disk.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    num::NonZeroUsize,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
    sync::Arc,
};

use bulwark_types::time::Timestamp;
use tokio::sync::Notify;

use super::{
    AuditRecord,
    archive::{close_file, select_date},
    index::IndexLine,
    link::{link_open_file, release_links},
};

/// A file of this length is closed and compressed. It has about 690,000 records.
const MAX_FILE_LENGTH: u64 = 256 << 20;

fn get_day(time: Timestamp) -> u64 {
    time.0 / (24 * 3600 * 1000)
}

struct DayFile {
    /// Days since the Unix epoch.
    day: u64,
    path: PathBuf,
    file: File,
    index_line: Option<IndexLine>,
}

impl DayFile {
    /// Returns false once an operator has moved, replaced or removed the file.
    fn is_at_path(&self) -> io::Result<bool> {
        let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match fs::metadata(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            metadata => Ok(get_inode(metadata?) == get_inode(self.file.metadata()?)),
        }
    }
}

pub struct Writer {
    directory: PathBuf,
    retention_days: Option<NonZeroUsize>,
    file: Option<DayFile>,
    pub max_file_length: u64,
    pub file_opened: Arc<Notify>,
}

impl Writer {
    pub fn new(directory: PathBuf, retention_days: Option<NonZeroUsize>) -> Self {
        Self {
            directory,
            retention_days,
            file: None,
            max_file_length: MAX_FILE_LENGTH,
            file_opened: Arc::default(),
        }
    }

    /// Appends and syncs `records`, in one write for each date.
    pub fn append_records(&mut self, records: &[AuditRecord]) -> io::Result<()> {
        for records in records.chunk_by(|left, right| get_day(left.time) == get_day(right.time)) {
            let mut lines = Vec::new();
            for record in records {
                serde_json::to_writer(&mut lines, record)?;
                lines.push(b'\n');
            }
            self.write_lines(&lines, records[records.len() - 1].time)?;
        }
        Ok(())
    }

    /// `time` is that of the last of `lines`.
    fn write_lines(&mut self, lines: &[u8], time: Timestamp) -> io::Result<()> {
        loop {
            let mut day_file = match self.file.take() {
                Some(file) if file.day == get_day(time) && file.is_at_path()? => file,
                _ => self.open_file(time)?,
            };
            let length = day_file.file.metadata()?.len();
            if length >= self.max_file_length {
                // After the compression, the link would be the last name of a file that was not removed.
                release_links(&self.directory, &day_file.path, time);
                close_file(&day_file.path, &day_file.path, time)?;
                continue;
            }
            day_file.file.write_all(lines)?;
            day_file.file.sync_data()?;
            // A log rotator can truncate the open file.
            let index_line = match day_file.index_line.take() {
                Some(line) if length > 0 => line,
                _ => IndexLine::open(&self.directory, &day_file.file)?,
            };
            // A file that was moved during the write may have been shipped without `lines`.
            if day_file.is_at_path()? {
                index_line.write_last_time(time)?;
                day_file.index_line = Some(index_line);
                self.file = Some(day_file);
                return Ok(());
            }
        }
    }

    /// Opens the file for `time`, and ends a last line that a power loss or a full disk cut short.
    fn open_file(&self, time: Timestamp) -> io::Result<DayFile> {
        fs::create_dir_all(&self.directory)?;
        let date = select_date(&self.directory, time, self.retention_days)?;
        let path = self.directory.join(format!("{date}.jsonl"));
        let mut options = File::options();
        let mut file = (options.create(true).read(true).append(true).mode(0o600)).open(&path)?;
        if let Some(last_offset) = file.metadata()?.len().checked_sub(1) {
            let mut last_byte = [0];
            file.read_exact_at(&mut last_byte, last_offset)?;
            if last_byte != *b"\n" {
                file.write_all(b"\n")?;
            }
        }
        link_open_file(&self.directory, &path, time);
        File::open(&self.directory)?.sync_all()?;
        File::open(self.directory.join(".."))?.sync_all()?;
        self.file_opened.notify_one();
        let day = get_day(time);
        Ok(DayFile {
            day,
            path,
            file,
            index_line: None,
        })
    }
}
