//! The task that appends to the log segments, with one fsync for all queued records.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::frame::encode_frame;
use super::segment::{Record, Segment};
use crate::Disk;
use crate::types::{Ballot, Types};

const MAX_REQUESTS_PER_WRITE: usize = 256;
/// A small frame that extends the file is followed by zeros for this many more, up to half the
/// file's size. Overwriting them changes no metadata, which makes a small fsync three times cheaper
/// (`journal/consensus-log.md`).
const PADDING_FRAME_COUNT: usize = 32;
const MAX_PADDED_FRAME_BYTES: usize = 64 << 10;

enum Request {
    Write(Vec<Record>, IOFlushed<Types>),
    /// Answers when all earlier requests are durable.
    Flush(oneshot::Sender<()>),
    /// A durable snapshot covers the entries below this index.
    Compact(u64),
}

#[derive(Default)]
struct WriteTimes {
    /// Of the write in progress.
    start: Option<Instant>,
    /// Of the last completed write, and of the one before it.
    duration: Duration,
    previous_duration: Duration,
}

/// The sending side of a [`LogWriter`]. Its backlog is bounded by `Config::max_log_bytes`.
#[derive(Clone)]
pub(crate) struct WriteQueue(mpsc::UnboundedSender<Request>, Arc<Mutex<WriteTimes>>);

impl WriteQueue {
    pub fn write_records(&self, records: Vec<Record>, callback: IOFlushed<Types>) {
        self.0.send(Request::Write(records, callback)).ok();
    }

    pub(super) fn compact_below(&self, index: u64) {
        self.0.send(Request::Compact(index)).ok();
    }

    /// Returns the start of the write in progress.
    pub fn get_write_start(&self) -> Option<Instant> {
        self.1.lock().start
    }

    pub fn get_last_write_duration(&self) -> Duration {
        self.1.lock().duration
    }

    /// Returns the shorter of the last two writes, since one that creates a file takes two fsyncs.
    pub fn get_usual_write_duration(&self) -> Duration {
        let times = self.1.lock();
        times.duration.min(times.previous_duration)
    }

    pub async fn flush_records(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.0.send(Request::Flush(sender)).ok();
        receiver
            .await
            .map_err(|_| io::Error::other("the log writer has stopped"))
    }
}

pub(crate) struct LogWriter {
    disk: Arc<dyn Disk>,
    requests: mpsc::UnboundedReceiver<Request>,
    /// Oldest first. The writer appends to the last one, unless `is_segment_closed`.
    segments: VecDeque<Segment>,
    is_segment_closed: bool,
    ballot: Option<Ballot>,
    salt: u32,
    write_times: Arc<Mutex<WriteTimes>>,
}

impl LogWriter {
    pub fn new(
        disk: Arc<dyn Disk>,
        segments: VecDeque<Segment>,
        ballot: Option<Ballot>,
        salt: u32,
    ) -> (Self, WriteQueue) {
        let (sender, requests) = mpsc::unbounded_channel();
        let writer = Self {
            disk,
            requests,
            segments,
            is_segment_closed: false,
            ballot,
            salt,
            write_times: Arc::default(),
        };
        let queue = WriteQueue(sender, writer.write_times.clone());
        (writer, queue)
    }

    /// Serves requests until the first error, after which nothing is acknowledged. Unlinking a
    /// large file is slow, so `obsolete_files` receives the names of compacted segments.
    pub async fn run(mut self, obsolete_files: mpsc::Sender<String>) -> io::Result<()> {
        let mut requests = Vec::new();
        while self
            .requests
            .recv_many(&mut requests, MAX_REQUESTS_PER_WRITE)
            .await
            > 0
        {
            let (mut records, mut callbacks, mut waiters) = (Vec::new(), Vec::new(), Vec::new());
            let mut compaction_index = None;
            for request in requests.drain(..) {
                match request {
                    Request::Write(new_records, callback) => {
                        records.extend(new_records);
                        callbacks.push(callback);
                    }
                    Request::Flush(waiter) => waiters.push(waiter),
                    Request::Compact(index) => compaction_index = Some(index),
                }
            }
            self.is_segment_closed |= compaction_index.is_some();
            self.append_records(records).await?;
            callbacks
                .into_iter()
                .for_each(|callback| callback.io_completed(Ok(())));
            for waiter in waiters {
                waiter.send(()).ok();
            }
            while let Some(segment) = compaction_index.and_then(|index| self.pop_covered(index)) {
                obsolete_files.send(segment.format_name()).await.ok();
            }
        }
        Ok(())
    }

    async fn append_records(&mut self, mut records: Vec<Record>) -> io::Result<()> {
        if std::mem::take(&mut self.is_segment_closed) || self.segments.is_empty() {
            let sequence = self.segments.back().map_or(0, |last| last.sequence + 1);
            self.segments.push_back(Segment::new(sequence, self.salt));
            records.splice(..0, self.ballot.map(Record::Ballot));
        }
        let Some(segment) = self.segments.back_mut().filter(|_| !records.is_empty()) else {
            return Ok(());
        };
        for record in &records {
            match record {
                Record::Ballot(ballot) => self.ballot = Some(*ballot),
                Record::Entry(entry) => {
                    segment.end_index = segment.end_index.max(entry.log_id.index + 1);
                }
                Record::TruncateFrom(_) => {}
            }
        }
        let mut data = encode_frame(segment.salt, &records);
        let (offset, frame_bytes) = (segment.used_bytes, data.len());
        segment.used_bytes += frame_bytes as u64;
        if segment.used_bytes > segment.file_bytes && frame_bytes <= MAX_PADDED_FRAME_BYTES {
            let padding_bytes = (frame_bytes * PADDING_FRAME_COUNT).min(offset as usize / 2);
            data.resize(frame_bytes + padding_bytes, 0);
        }
        segment.file_bytes = segment.file_bytes.max(offset + data.len() as u64);
        let started_at = Instant::now();
        self.write_times.lock().start = Some(started_at);
        self.disk
            .write_file(&segment.format_name(), offset, data.into())
            .await?;
        let mut times = self.write_times.lock();
        *times = WriteTimes {
            start: None,
            duration: started_at.elapsed(),
            previous_duration: times.duration,
        };
        Ok(())
    }

    fn pop_covered(&mut self, compaction_index: u64) -> Option<Segment> {
        let is_closed = self.segments.len() > 1;
        self.segments
            .pop_front_if(|oldest| is_closed && oldest.end_index <= compaction_index)
    }
}
