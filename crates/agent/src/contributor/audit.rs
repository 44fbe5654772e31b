//! Records who asked this bank to contribute: JSON Lines, in one open file per UTC date.

mod archive;

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    num::NonZeroUsize,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bulwark_protocol::{
    ids::{BankId, Digest, JobId},
    time::Timestamp,
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{sync::Notify, task::spawn_blocking};

use self::archive::{close_file, maintain_files};
use super::group_commit::{GroupCommit, SyncError};

pub const AUDIT_FORMAT_VERSION: u32 = 2;
/// A file of this length is closed and compressed. It has about 880,000 records.
const MAX_FILE_LENGTH: u64 = 256 << 20;
const TYPICAL_LINE_LENGTH: usize = 400;
/// One request. It has no amount, and does not tell whether the bank knows the borrower.
#[derive(Serialize)]
pub struct AuditRecord {
    pub version: u32,
    pub time: Timestamp,
    pub submitter: BankId,
    pub job_id: JobId,
    /// A keyed hash of the canonical borrower ID. In version 1, of the ID as submitted.
    pub borrower_digest: Digest,
    /// The same hash of the ID as submitted, if that is not the canonical ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spelling_digest: Option<Digest>,
    pub policy_digest: Digest,
    pub outcome: &'static str,
}

/// Returns the UTC date of `time`, such as `2027-01-31`.
pub fn format_date(time: Timestamp) -> String {
    (time.to_string().chars().take_while(|&c| c != 'T')).collect()
}

struct DayFile {
    /// Days since the Unix epoch.
    day: u64,
    file: File,
    length: AtomicU64,
    is_name_synced: AtomicBool,
}

impl DayFile {
    fn is_full(&self, max_length: u64) -> bool {
        self.length.load(Ordering::Relaxed) >= max_length
    }

    /// Syncs the content, and the first time also the entries of the file and of its `directory`.
    fn sync_to_disk(&self, directory: &Path) -> io::Result<()> {
        self.file.sync_data()?;
        if !self.is_name_synced.load(Ordering::Relaxed) {
            File::open(directory)?.sync_all()?;
            File::open(directory.join(".."))?.sync_all()?;
            self.is_name_synced.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}

fn get_day(time: Timestamp) -> u64 {
    time.0 / (24 * 3600 * 1000)
}

pub struct AuditLog {
    directory: PathBuf,
    file: Arc<Mutex<Option<Arc<DayFile>>>>,
    max_file_length: u64,
    record_appended: Notify,
    file_opened: Notify,
    group_commit: GroupCommit,
}

impl AuditLog {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            file: Arc::default(),
            max_file_length: MAX_FILE_LENGTH,
            record_appended: Notify::new(),
            file_opened: Notify::new(),
            group_commit: GroupCommit::default(),
        }
    }

    /// Appends `records` to the file for `time` in one write. They then outlast a crash of the agent.
    pub fn append_records(
        &self,
        time: Timestamp,
        records: impl ExactSizeIterator<Item = AuditRecord>,
    ) -> io::Result<()> {
        let mut lines = Vec::with_capacity(records.len() * TYPICAL_LINE_LENGTH);
        for record in records {
            serde_json::to_writer(&mut lines, &record)?;
            lines.push(b'\n');
        }
        match lines.is_empty() {
            true => Ok(()),
            false => self.write_lines(&lines, time),
        }
    }

    fn write_lines(&self, lines: &[u8], time: Timestamp) -> io::Result<()> {
        let day = get_day(time);
        let mut open_file = self.file.lock();
        let file = match open_file.take() {
            Some(file) if file.day == day && !file.is_full(self.max_file_length) => file,
            previous_file => {
                if let Some(file) = previous_file {
                    file.sync_to_disk(&self.directory)?;
                    if file.day == day {
                        close_file(&self.get_path(time), time)?;
                    }
                }
                let file = self.open_file(time)?;
                self.file_opened.notify_one();
                Arc::new(DayFile {
                    day,
                    length: file.metadata()?.len().into(),
                    file,
                    is_name_synced: false.into(),
                })
            }
        };
        (&file.file).write_all(lines)?;
        (file.length).fetch_add(lines.len() as u64, Ordering::Relaxed);
        *open_file = Some(file);
        self.record_appended.notify_one();
        Ok(())
    }

    /// Waits until a record has been appended since the previous wait ended.
    pub async fn wait_for_record(&self) {
        self.record_appended.notified().await;
    }

    /// Returns once the records so far are on disk. Appending does not wait for it.
    pub async fn sync_to_disk(&self) -> Result<(), SyncError> {
        let (shared_file, directory) = (self.file.clone(), self.directory.clone());
        let sync = self.group_commit.request_sync(move || {
            let open_file = shared_file.lock().clone();
            let open_file = open_file.ok_or(io::Error::other("closed after an error"))?;
            open_file.sync_to_disk(&directory)
        });
        sync.await
    }

    /// Returns whether a record has been appended, and no write has failed since.
    pub fn is_open(&self) -> bool {
        self.file.lock().is_some()
    }

    /// Compresses the closed files, and applies `retention_days`, whenever a file has been opened.
    pub async fn maintain_files_forever(&self, retention_days: Option<NonZeroUsize>) {
        loop {
            self.file_opened.notified().await;
            let directory = self.directory.clone();
            let task = spawn_blocking(move || maintain_files(&directory, retention_days));
            if let Err(error) = task.await.unwrap_or_else(|error| Err(error.into())) {
                tracing::warn!(%error, "cannot compress or remove a file of the audit log");
            }
        }
    }

    fn get_path(&self, time: Timestamp) -> PathBuf {
        self.directory.join(format!("{}.jsonl", format_date(time)))
    }

    /// Opens the file for `time`, and ends a last line that a power loss or a full disk cut short.
    fn open_file(&self, time: Timestamp) -> io::Result<File> {
        fs::create_dir_all(&self.directory)?;
        let path = self.get_path(time);
        let mut options = OpenOptions::new();
        let mut file = (options.create(true).read(true).append(true).mode(0o600)).open(path)?;
        if let Some(last_offset) = file.metadata()?.len().checked_sub(1) {
            let mut last_byte = [0];
            file.read_exact_at(&mut last_byte, last_offset)?;
            if last_byte != *b"\n" {
                file.write_all(b"\n")?;
            }
        }
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn build_record(time_ms: u64) -> AuditRecord {
        AuditRecord {
            version: AUDIT_FORMAT_VERSION,
            time: Timestamp(time_ms),
            submitter: BankId(1),
            job_id: JobId([0; 16]),
            borrower_digest: Digest::default(),
            spelling_digest: None,
            policy_digest: Digest::default(),
            outcome: "contributed",
        }
    }

    #[test]
    fn full_files_are_compressed_without_losing_or_repeating_a_record() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = AuditLog::new(directory.path().to_owned());
        log.max_file_length = 100_000;
        let (rng, mut expected) = (&mut ChaCha8Rng::seed_from_u64(1), Vec::new());
        for time_ms in 0..2000 {
            let record = AuditRecord {
                submitter: BankId(rng.random_range(0..60)),
                job_id: JobId(rng.random()),
                borrower_digest: Digest(rng.random()),
                ..build_record(time_ms)
            };
            expected.extend(
                serde_json::to_vec(&record)
                    .unwrap()
                    .into_iter()
                    .chain(*b"\n"),
            );
            (log.append_records(Timestamp(time_ms), [record].into_iter())).unwrap();
        }
        maintain_files(directory.path(), None).unwrap();
        let entries = fs::read_dir(directory.path()).unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.sort();
        let open_path = paths.pop().unwrap();
        assert!(open_path.ends_with("1970-01-01.jsonl"));
        let compressed = Vec::from_iter(paths.iter().flat_map(|path| fs::read(path).unwrap()));
        let mut actual = zstd::decode_all(&compressed[..]).unwrap();
        assert!(4 * compressed.len() < actual.len());
        actual.extend(fs::read(open_path).unwrap());
        assert!(actual == expected);
    }

    #[tokio::test]
    async fn records_start_on_their_own_line_in_the_file_of_their_date() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |date: &str| directory.path().join(format!("{date}.jsonl"));
        fs::write(get_path("1970-01-01"), r#"{"version":1,"ti"#).unwrap();
        let log = AuditLog::new(directory.path().to_owned());
        for times_ms in [&[0, 1][..], &[24 * 3600 * 1000]] {
            let records = times_ms.iter().copied().map(build_record);
            log.append_records(Timestamp(times_ms[0]), records).unwrap();
        }
        log.sync_to_disk().await.unwrap();
        let check_lines = |date| {
            let text = fs::read_to_string(get_path(date)).unwrap();
            let is_valid = |line| serde_json::from_str::<serde_json::Value>(line).is_ok();
            Vec::from_iter(text.lines().map(is_valid))
        };
        assert_eq!(check_lines("1970-01-01"), [false, true, true]);
        assert_eq!(check_lines("1970-01-02"), [true]);
    }

    fn append_record(log: &AuditLog, time_ms: u64) {
        (log.append_records(Timestamp(time_ms), [build_record(time_ms)].into_iter())).unwrap();
    }

    fn has_record(directory: &Path, time_ms: u64) -> bool {
        let line = serde_json::to_string(&build_record(time_ms)).unwrap();
        (fs::read_dir(directory).unwrap())
            .any(|entry| (fs::read_to_string(entry.unwrap().path()).unwrap()).contains(&line))
    }

    #[test]
    #[should_panic(expected = "LEAK12: the record is in no file")]
    fn record_after_the_removal_of_the_open_file_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let log = AuditLog::new(directory.path().to_owned());
        append_record(&log, 0);
        assert!(has_record(directory.path(), 0));
        fs::remove_file(log.get_path(Timestamp(0))).unwrap();
        append_record(&log, 1);
        assert!(
            has_record(directory.path(), 1),
            "LEAK12: the record is in no file"
        );
    }

    #[test]
    #[should_panic(expected = "audit-retention-deletes-open-file: the record is in no file")]
    fn retention_keeps_the_open_file_after_a_backward_clock_step() {
        const DAY_MS: u64 = 24 * 3600 * 1000;
        let directory = tempfile::tempdir().unwrap();
        let log = AuditLog::new(directory.path().to_owned());
        for day in [1, 2, 3, 0] {
            append_record(&log, day * DAY_MS);
            maintain_files(directory.path(), NonZeroUsize::new(2)).unwrap();
        }
        assert!(has_record(directory.path(), 3 * DAY_MS));
        append_record(&log, 1);
        assert!(
            has_record(directory.path(), 1),
            "audit-retention-deletes-open-file: the record is in no file"
        );
    }
}
