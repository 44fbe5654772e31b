//! Records who asked this bank to contribute: JSON Lines, one file per UTC date.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

use bulwark_protocol::{
    ids::{BankId, Digest, JobId},
    time::Timestamp,
};
use parking_lot::Mutex;
use serde::Serialize;

pub const AUDIT_FORMAT_VERSION: u32 = 1;

/// One request. It has no amount, and does not tell whether the bank knows the borrower.
#[derive(Serialize)]
pub struct AuditRecord {
    pub version: u32,
    pub time: Timestamp,
    pub submitter: BankId,
    pub job_id: JobId,
    /// A keyed hash of the borrower ID.
    pub borrower_digest: Digest,
    pub policy_digest: Digest,
    pub outcome: &'static str,
}

/// Returns the UTC date of `time`, such as `2027-01-31`.
pub fn format_date(time: Timestamp) -> String {
    (time.to_string().chars().take_while(|&c| c != 'T')).collect()
}

pub struct AuditLog {
    directory: PathBuf,
    /// The open file, and its day since the Unix epoch.
    file: Mutex<Option<(u64, File)>>,
}

impl AuditLog {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            file: Mutex::default(),
        }
    }

    /// Appends `record` with one write, without syncing.
    pub fn append_record(&self, record: &AuditRecord) -> io::Result<()> {
        let mut line = Vec::with_capacity(384);
        serde_json::to_writer(&mut line, record)?;
        line.push(b'\n');
        let day = record.time.0 / (24 * 3600 * 1000);
        let mut open_file = self.file.lock();
        let mut file = match open_file.take() {
            Some((open_day, file)) if open_day == day => file,
            _ => self.open_file(record.time)?,
        };
        file.write_all(&line)?;
        *open_file = Some((day, file));
        Ok(())
    }

    fn open_file(&self, time: Timestamp) -> io::Result<File> {
        fs::create_dir_all(&self.directory)?;
        let path = self.directory.join(format!("{}.jsonl", format_date(time)));
        (OpenOptions::new().create(true).append(true).mode(0o600)).open(path)
    }
}
