//! What both ends of an established connection do: write queued frames, and close on revocation.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    sync::Arc,
    time::Duration,
};

use bulwark_protocol::topology::Topology;
use metrics::{Gauge, counter, gauge};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt, ReadHalf},
    sync::watch,
};

use crate::{
    Channel,
    frame::{Frame, HEADER_LENGTH},
    link::Link,
    tls::{Peer, Stream},
};

/// The client closes a connection that had no frame and no call for one to two such intervals.
const IDLE_INTERVAL: Duration = Duration::from_secs(60);
/// Most ciphertext that one `writev` call takes.
const WRITE_BUFFER_LENGTH: usize = 256 << 10;

/// An established connection.
pub(crate) struct Connection<'a> {
    pub(crate) stream: Stream,
    pub(crate) peer: Peer,
    pub(crate) link: &'a Link,
    pub(crate) topology: watch::Receiver<Arc<Topology>>,
}

struct ConnectionCount(Gauge);

impl Drop for ConnectionCount {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}

impl Connection<'_> {
    /// Writes the link's frames while `read_frames` runs. Returns the reason for closing.
    pub(crate) async fn run<F>(
        mut self,
        read_frames: impl FnOnce(ReadHalf<Stream>) -> F,
    ) -> io::Error
    where
        F: Future<Output = io::Result<Infallible>>,
    {
        let count = ConnectionCount(
            gauge!("bulwark_transport_connections", "channel" => self.peer.channel.get_name()),
        );
        count.0.increment(1);
        let is_client = matches!(self.stream, Stream::Client(_));
        match &mut self.stream {
            Stream::Client(stream) => stream
                .get_mut()
                .1
                .set_buffer_limit(Some(WRITE_BUFFER_LENGTH)),
            Stream::Server(stream) => stream
                .get_mut()
                .1
                .set_buffer_limit(Some(WRITE_BUFFER_LENGTH)),
        }
        let (reader, writer) = tokio::io::split(self.stream);

        let Err(error) = tokio::select! {
            biased;
            () = wait_for_revocation(self.topology, self.peer) => {
                Err(io::Error::new(io::ErrorKind::PermissionDenied, "the topology no longer pins the peer's key"))
            }
            result = read_frames(reader) => result,
            result = write_frames(writer, self.link, self.peer.channel) => result,
            () = wait_until_idle(self.link), if is_client => Err(io::Error::other("idle")),
        };
        error
    }
}

async fn wait_for_revocation(mut topology: watch::Receiver<Arc<Topology>>, peer: Peer) {
    if topology
        .wait_for(|topology| !peer.is_pinned(topology))
        .await
        .is_err()
    {
        std::future::pending().await
    }
}

async fn wait_until_idle(link: &Link) {
    loop {
        tokio::time::sleep(IDLE_INTERVAL).await;
        if link.check_idle() {
            return;
        }
    }
}

async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    link: &Link,
    channel: Channel,
) -> io::Result<Infallible> {
    let sent_bytes =
        counter!("bulwark_transport_sent_bytes_total", "channel" => channel.get_name());
    let sent_frames =
        counter!("bulwark_transport_sent_frames_total", "channel" => channel.get_name());
    let mut batch = Vec::new();
    loop {
        link.wait_for_frames().await;
        link.take_batch(&mut batch);

        write_batch(&mut writer, &batch).await?;
        sent_frames.increment(batch.len() as u64);
        sent_bytes.increment(
            batch
                .drain(..)
                .map(|frame| (HEADER_LENGTH + frame.get_length()) as u64)
                .sum(),
        );
    }
}

/// Gathers `batch` straight into TLS records, so small frames share one record and one system call.
async fn write_batch(writer: &mut (impl AsyncWrite + Unpin), batch: &[Frame]) -> io::Result<()> {
    let headers: Vec<_> = batch.iter().map(Frame::encode_header).collect();
    let mut slices: Vec<_> = (headers.iter().zip(batch))
        .flat_map(|(header, frame)| [&header[..], &frame.prefix, &frame.payload].map(IoSlice::new))
        .collect();
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        match writer.write_vectored(remaining).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            length => IoSlice::advance_slices(&mut remaining, length),
        }
    }
    writer.flush().await
}
