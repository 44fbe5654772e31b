//! A replica's store of sealed inputs: append-only segment files, which are deleted by deadline.
//!
//! Memory holds only the index. There is no compaction, since no input outlives its
//! job's deadline.

mod index;
#[cfg(test)]
mod tests;

use std::{convert::Infallible, io, ops::Range, sync::Arc, time::Duration};

use bulwark_consensus::{Clock, Disk, decode_frame, encode_frame};
use bulwark_types::{
    ids::{BankId, Digest},
    job::Job,
    time::Timestamp,
};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, oneshot, watch},
    time::sleep,
};

use self::index::{Index, SegmentId};
use crate::format::{decode_job, encode_job};

/// The store's directory in a replica's data directory.
pub const INPUT_DIRECTORY: &str = "inputs";
/// Reading stops at a segment's first damaged frame, so no input can pass for a frame.
const FRAME_SALT: u32 = 0;
/// A segment takes no further write once it has this size.
const SEGMENT_BYTES: u64 = 16 << 20;
const REMOVAL_INTERVAL: Duration = Duration::from_secs(1);

/// One job with its inputs in stored form: the payload of a frame. **The fields are frozen** by the
/// version in the segment's name.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InputRecord {
    submitter: u16,
    deadline: u64,
    /// The digest of the job's manifest.
    digest: [u8; 32],
    job: Bytes,
}

impl InputRecord {
    pub fn new(job: &Job, digest: Digest) -> Self {
        Self {
            submitter: job.header.submitter.0,
            deadline: job.header.deadline.0,
            digest: digest.0,
            job: encode_job(job),
        }
    }
}

/// The submitter's records occupy its whole quota of disk space.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct QuotaExceeded;

struct PendingWrite {
    entry: index::Entry,
    frame: Vec<u8>,
    synced: oneshot::Sender<()>,
}

pub(crate) struct InputStore {
    disk: Arc<dyn Disk>,
    index: Mutex<Index>,
    queue: Mutex<Vec<PendingWrite>>,
    write_queued: Notify,
    /// The segments of earlier boots, which are never appended to.
    old_segments: Vec<SegmentId>,
    is_loaded: watch::Sender<bool>,
}

fn build_entry(record: &InputRecord, frame_bytes: usize) -> index::Entry {
    index::Entry {
        digest: Digest(record.digest),
        submitter: BankId(record.submitter),
        deadline: Timestamp(record.deadline),
        frame_bytes: frame_bytes as u64,
    }
}

impl InputStore {
    /// Lists the segments. The store works while its owner polls [`Self::run`].
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list_files().await?;
        Ok(Self {
            old_segments: (names.iter())
                .map(|name| SegmentId::parse_name(name))
                .filter_map(Result::transpose)
                .collect::<io::Result<_>>()?,
            disk,
            index: Mutex::default(),
            queue: Mutex::default(),
            write_queued: Notify::new(),
            is_loaded: watch::Sender::new(false),
        })
    }

    /// Queues `record` at once. The future returns when it is durable, and never if the disk fails.
    pub fn write_record(
        &self,
        record: InputRecord,
    ) -> Result<impl Future<Output = ()> + use<>, QuotaExceeded> {
        let (synced, receiver) = oneshot::channel();
        if self.index.lock().find(Digest(record.digest)).is_some() {
            synced.send(()).ok();
        } else {
            let frame = encode_frame(FRAME_SALT, &record);
            let entry = build_entry(&record, frame.len());
            self.index.lock().reserve_space(&entry)?;
            let write = PendingWrite {
                entry,
                frame,
                synced,
            };
            self.queue.lock().push(write);
            self.write_queued.notify_one();
        }
        Ok(async {
            if receiver.await.is_err() {
                std::future::pending().await
            }
        })
    }

    /// Returns whether the quota of `bank` has room for `byte_count` bytes.
    pub fn has_space(&self, bank: BankId, byte_count: u64) -> bool {
        self.index.lock().has_space(bank, byte_count)
    }

    async fn find_record(&self, digest: Digest) -> Option<(SegmentId, Range<u64>)> {
        drop(self.is_loaded.subscribe().wait_for(|&value| value).await);
        self.index.lock().find(digest)
    }

    /// Returns whether the record with `digest` is durable.
    pub async fn has_record(&self, digest: Digest) -> bool {
        self.find_record(digest).await.is_some()
    }

    /// Returns the job of the durable record with `digest`. A damaged one counts as absent.
    pub async fn read_job(&self, digest: Digest) -> Option<Job> {
        let (segment, range) = self.find_record(digest).await?;
        let frame = self.disk.read_range(&segment.format_name(), range).await;
        let job = (frame.ok())
            .and_then(|frame| decode_frame::<InputRecord>(FRAME_SALT, &frame))
            .filter(|(record, _)| record.digest == digest.0)
            .and_then(|(record, _)| decode_job(&record.job).ok());
        if job.is_none() {
            self.index.lock().remove_location(digest);
        }
        job
    }

    /// Returns the size of all segments.
    pub fn measure_bytes(&self) -> u64 {
        self.index.lock().measure_bytes()
    }

    /// Writes, and deletes the segments whose deadlines are all before `get_time()`, until the disk fails.
    /// `announce` gets the digests of each batch that has become durable.
    pub async fn run(
        &self,
        get_time: impl Fn() -> Timestamp,
        announce: impl Fn(Vec<Digest>),
    ) -> io::Result<Infallible> {
        tokio::select! {
            biased;
            result = self.write_batches(&get_time, announce) => result,
            result = self.maintain_segments(&get_time) => result,
        }
    }

    /// One write and one fsync serve all queued records.
    async fn write_batches(
        &self,
        get_time: impl Fn() -> Timestamp,
        announce: impl Fn(Vec<Digest>),
    ) -> io::Result<Infallible> {
        let mut segment =
            (self.old_segments.iter().max()).map_or(SegmentId(0), SegmentId::get_next);
        loop {
            self.write_queued.notified().await;
            let writes = std::mem::take(&mut *self.queue.lock());
            if writes.is_empty() {
                continue;
            }
            let now = get_time();
            let offset;
            (segment, offset) = self.index.lock().start_write(segment, SEGMENT_BYTES, now);
            let frames = Vec::from_iter(writes.iter().map(|write| &write.frame[..]));
            let (name, data) = (segment.format_name(), frames.concat());
            self.disk.write_file(&name, offset, data.into()).await?;
            let entries = writes.iter().map(|write| write.entry);
            self.index.lock().finish_write(segment, entries);
            announce(writes.iter().map(|write| write.entry.digest).collect());
            for write in writes {
                write.synced.send(()).ok();
            }
        }
    }

    async fn maintain_segments(&self, get_time: impl Fn() -> Timestamp) -> io::Result<Infallible> {
        for &segment in &self.old_segments {
            self.load_segment(segment).await?;
        }
        self.is_loaded.send_replace(true);
        loop {
            let now = get_time();
            let segments = self.index.lock().remove_expired(now);
            for segment in segments {
                self.disk.remove_file(&segment.format_name()).await?;
            }
            sleep(REMOVAL_INTERVAL).await;
        }
    }

    /// Returns the records before the first damaged one. An unreadable segment has none.
    async fn read_segment(&self, segment: SegmentId) -> io::Result<Vec<index::Entry>> {
        let data = match self.disk.read_file(&segment.format_name()).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Bytes::new(),
            result => result?,
        };
        let (mut entries, mut offset) = (Vec::new(), 0);
        while let Some((record, frame_bytes)) = decode_frame(FRAME_SALT, &data[offset..]) {
            entries.push(build_entry(&record, frame_bytes));
            offset += frame_bytes;
        }
        Ok(entries)
    }

    async fn load_segment(&self, segment: SegmentId) -> io::Result<()> {
        let entries = self.read_segment(segment).await?;
        let length = entries.iter().map(|entry| entry.frame_bytes).sum();
        // A process that was killed may have left frames that are only in the page cache.
        (self.disk.truncate_file(&segment.format_name(), length)).await?;
        self.index.lock().insert_old_segment(segment, entries);
        Ok(())
    }

    /// Deletes the segments of earlier boots that have expired by `clock`. A replica whose disk is
    /// full fails before it learns ledger time, and could otherwise never free it.
    pub async fn free_space_after_failure(&self, clock: &dyn Clock) {
        let now = Timestamp(clock.get_wall_time().as_millis() as u64);
        for &segment in &self.old_segments {
            if let Ok(entries) = self.read_segment(segment).await
                && entries.iter().all(|entry| entry.deadline < now)
                && let Err(error) = self.disk.remove_file(&segment.format_name()).await
            {
                tracing::error!(%error, "cannot delete an expired input segment");
            }
        }
    }
}
