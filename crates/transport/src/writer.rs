//! The sending half of one connection: writes frames, and probes for the loss of its last segment.
//!
//! TCP detects a loss when a later segment arrives. If there is none, Linux waits at least 200 ms.
//! So when data stays unacknowledged for longer than a round trip, the writer sends an empty frame.

use std::{
    io::{self, IoSlice},
    os::fd::{AsRawFd, RawFd},
    sync::Arc,
    time::Duration,
};

use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    time::Instant,
};

use crate::{
    frame::{Frame, FrameKind, HEADER_LENGTH},
    inbound::Server,
    tcp_state::{TcpState, TcpStateReader},
    tls::{Peer, Stream},
};

/// Most ciphertext that one `writev` call takes.
const WRITE_BUFFER_LENGTH: usize = 256 << 10;
/// Added to the expected time of an acknowledgement.
const PROBE_MARGIN: Duration = Duration::from_millis(2);
/// The first probe reveals a lost segment, and the others a lost retransmission.
const MAX_PROBE_COUNT: u32 = 3;

/// The data segments that were sent to one peer on one channel, and the lost ones among them.
pub(crate) type SegmentCounts = Arc<Mutex<(u64, u64)>>;

pub(crate) struct Writer {
    stream: WriteHalf<Stream>,
    /// Open for as long as `stream` exists.
    socket: RawFd,
    read_state: TcpStateReader,
    /// As of the last [`Self::update_state`].
    pub(crate) state: TcpState,
    pub(crate) probe_time: Option<Instant>,
    probe_count: u32,
    segment_counts: SegmentCounts,
    connection_count: Gauge,
    sent_bytes: Counter,
    sent_probes: Counter,
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.connection_count.decrement(1);
    }
}

impl Writer {
    /// Splits `stream`, which connects `server` to `peer`.
    pub(crate) fn split_stream(
        mut stream: Stream,
        peer: Peer,
        server: &Server,
    ) -> (ReadHalf<Stream>, Self) {
        let limit = Some(WRITE_BUFFER_LENGTH);
        match &mut stream {
            Stream::Client(stream) => stream.get_mut().1.set_buffer_limit(limit),
            Stream::Server(stream) => stream.get_mut().1.set_buffer_limit(limit),
        }
        let socket = stream.get_ref().0.get_ref().as_raw_fd();
        let (reader, stream) = tokio::io::split(stream);
        let labels = [("channel", peer.channel.get_name())];
        let writer = Self {
            stream,
            socket,
            read_state: server.read_tcp_state.clone(),
            state: TcpState::default(),
            probe_time: None,
            probe_count: 0,
            segment_counts: server.get_segment_counts(peer.node, peer.channel),
            connection_count: gauge!("bulwark_transport_connections", &labels),
            sent_bytes: counter!("bulwark_transport_sent_bytes_total", &labels),
            sent_probes: counter!("bulwark_transport_sent_probes_total", &labels),
        };
        writer.connection_count.increment(1);
        (reader, writer)
    }

    pub(crate) fn update_state(&mut self) -> io::Result<()> {
        let mut state = (self.read_state)(self.socket)?;
        // A retransmission counts as a loss until the receiver reports it as a duplicate.
        state.lost_segment_count = state.lost_segment_count.max(self.state.lost_segment_count);
        let (sent_count, lost_count) = &mut *self.segment_counts.lock();
        *sent_count += u64::from(
            state
                .sent_segment_count
                .wrapping_sub(self.state.sent_segment_count),
        );
        *lost_count += u64::from(state.lost_segment_count - self.state.lost_segment_count);
        self.state = state;
        Ok(())
    }

    pub(crate) async fn write_frames(&mut self, frames: &[Frame]) -> io::Result<()> {
        self.write_batch(frames).await?;
        self.probe_count = 0;
        self.schedule_probe();
        Ok(())
    }

    /// Sends a probe if `probe_time` has passed and the data is still unacknowledged.
    pub(crate) async fn probe_tail(&mut self, now: Instant) -> io::Result<()> {
        if self.probe_time.take_if(|time| *time <= now).is_none() {
            return Ok(());
        }
        self.update_state()?;
        let state = self.state;
        if state.unacknowledged_length == 0 || (self.probe_count > 0 && !state.is_recovering) {
            return Ok(());
        }
        if state.unsent_length == 0 {
            self.sent_probes.increment(1);
            self.write_batch(&[Frame::new(FrameKind::Probe, 0, Default::default())])
                .await?;
        }
        self.probe_count += 1;
        self.schedule_probe();
        Ok(())
    }

    fn schedule_probe(&mut self) {
        let delay = self.state.rtt * 9 / 8 + PROBE_MARGIN;
        self.probe_time = (self.state.is_wan() && self.probe_count < MAX_PROBE_COUNT)
            .then(|| Instant::now() + delay);
    }

    /// Gathers `batch` straight into TLS records, so small frames share one record and one system call.
    async fn write_batch(&mut self, batch: &[Frame]) -> io::Result<()> {
        let headers: Vec<_> = batch.iter().map(Frame::encode_header).collect();
        let mut slices: Vec<_> = (headers.iter().zip(batch))
            .flat_map(|(header, frame)| {
                [&header[..], &frame.prefix, &frame.payload].map(IoSlice::new)
            })
            .collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            match self.stream.write_vectored(remaining).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                length => IoSlice::advance_slices(&mut remaining, length),
            }
        }
        let lengths = batch.iter().map(|frame| HEADER_LENGTH + frame.get_length());
        self.sent_bytes.increment(lengths.sum::<usize>() as u64);
        self.stream.flush().await
    }
}
