//! The socket and the buffers of a TLS connection after its handshake.
//!
//! A process has hundreds of connections that each carry a small message now and then. They share
//! their thread's buffer, which therefore stays in the cache. Invariant: a connection that waits for
//! its peer's data holds less than one record.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    mem,
    ops::Range,
    os::fd::AsFd,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use rustls::pki_types::CertificateDer;
use scopeguard::{ScopeGuard, guard};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    runtime::Handle,
};

use super::record::{MAX_CONTENT_LENGTH, Opener, RECORD_OVERHEAD, Sealer};

const MAX_RECORD_LENGTH: usize = MAX_CONTENT_LENGTH + RECORD_OVERHEAD;
/// What one system call reads or writes at most.
const BUFFER_LENGTH: usize = 16 * MAX_RECORD_LENGTH;

thread_local! {
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Returns an empty buffer for [`BUFFER_LENGTH`] bytes.
fn take_buffer() -> Vec<u8> {
    let mut buffer = SPARE_BUFFER.take();
    buffer.clear();
    buffer.reserve(BUFFER_LENGTH);
    buffer
}

type WriteHalf = ScopeGuard<OwnedWriteHalf, fn(OwnedWriteHalf)>;

/// Both directions stay open until both halves are dropped, since a proxy may not support a half-close.
fn split_socket(socket: TcpStream) -> (OwnedReadHalf, WriteHalf) {
    let (read_half, write_half) = socket.into_split();
    (read_half, guard(write_half, OwnedWriteHalf::forget))
}

pub(crate) struct Stream {
    pub(crate) reader: RecordReader,
    pub(crate) writer: RecordWriter,
    pub(super) alpn_protocol: Option<Vec<u8>>,
    pub(super) peer_certificate: Option<CertificateDer<'static>>,
}

impl Stream {
    /// `input` has the bytes that were read from `socket` beyond the handshake.
    pub(super) fn new(
        socket: TcpStream,
        (opener, sealer): (Opener, Sealer),
        input: Vec<u8>,
        alpn_protocol: Option<Vec<u8>>,
        peer_certificate: Option<CertificateDer<'static>>,
    ) -> Self {
        let (read_half, write_half) = split_socket(socket);
        Self {
            reader: RecordReader {
                socket: read_half,
                opener,
                buffer: input,
                data: 0..0,
                record_start: 0,
            },
            writer: RecordWriter {
                socket: write_half,
                sealer,
                has_unfinished_write: false,
            },
            alpn_protocol,
            peer_certificate,
        }
    }

    pub(crate) fn get_socket(&self) -> &TcpStream {
        self.reader.socket.as_ref()
    }

    /// Registers the socket with the I/O driver of `runtime` instead of its present one.
    pub(crate) fn move_to(&mut self, runtime: &Handle) -> io::Result<()> {
        let _context = runtime.enter();
        let socket = self.get_socket().as_fd().try_clone_to_owned()?;
        (self.reader.socket, self.writer.socket) =
            split_socket(TcpStream::from_std(socket.into())?);
        Ok(())
    }
}

/// Reads application data. The end of the connection is an error, with or without `close_notify`.
pub(crate) struct RecordReader {
    socket: OwnedReadHalf,
    opener: Opener,
    pub(super) buffer: Vec<u8>,
    /// The unread part of the last opened record in `buffer`.
    data: Range<usize>,
    /// The index in `buffer` of the first unopened record.
    record_start: usize,
}

impl RecordReader {
    /// Appends bytes from the socket to the incomplete record that is left in `buffer`.
    fn poll_socket(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.buffer.drain(..mem::take(&mut self.record_start));
        if self.buffer.capacity() < BUFFER_LENGTH {
            let partial_record = mem::replace(&mut self.buffer, take_buffer());
            self.buffer.extend_from_slice(&partial_record);
        }
        let result = pin!(self.socket.read_buf(&mut self.buffer)).poll(context)?;
        if result.is_pending() {
            let partial_record = self.buffer.to_vec();
            SPARE_BUFFER.set(mem::replace(&mut self.buffer, partial_record));
        }
        result.map(|length| match length {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        })
    }
}

impl AsyncRead for RecordReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let reader = self.get_mut();
        while reader.data.is_empty() {
            let start = reader.record_start;
            match reader.opener.open_record(&mut reader.buffer[start..])? {
                Some(record) => {
                    reader.data = start + record.data.start..start + record.data.end;
                    reader.record_start += record.length;
                }
                None => ready!(reader.poll_socket(context))?,
            }
        }
        let length = reader.data.len().min(output.remaining());
        output.put_slice(&reader.buffer[reader.data.start..][..length]);
        reader.data.start += length;
        Poll::Ready(Ok(()))
    }
}

/// Writes application data.
pub(crate) struct RecordWriter {
    pub(super) socket: WriteHalf,
    pub(super) sealer: Sealer,
    /// Whether a record was sealed and not written, so that no other may follow.
    has_unfinished_write: bool,
}

impl RecordWriter {
    pub(crate) async fn write_all(&mut self, data: &[u8]) -> io::Result<()> {
        self.write_slices(&mut [IoSlice::new(data)]).await
    }

    /// Writes the concatenation of `data`. If this fails or is cancelled, all later writes fail.
    pub(crate) async fn write_slices(&mut self, mut data: &mut [IoSlice<'_>]) -> io::Result<()> {
        if mem::replace(&mut self.has_unfinished_write, true) {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let mut remaining_length: usize = data.iter().map(|slice| slice.len()).sum();
        while remaining_length > 0 {
            let mut buffer = take_buffer();
            while remaining_length > 0 && buffer.len() + MAX_RECORD_LENGTH <= BUFFER_LENGTH {
                let length = remaining_length.min(MAX_CONTENT_LENGTH);
                self.sealer.seal_data(&mut data, length, &mut buffer)?;
                remaining_length -= length;
            }
            self.socket.write_all(&buffer).await?;
            SPARE_BUFFER.set(buffer);
        }
        self.has_unfinished_write = false;
        Ok(())
    }
}

/// Sends no `close_notify`. Frames have their own lengths, and a peer that closes a stripe with unread
/// bytes would reset it and lose its own last frames.
impl Drop for RecordWriter {
    fn drop(&mut self) {
        if !self.has_unfinished_write
            && let Some(alert) = self.sealer.seal_alert()
        {
            drop(self.socket.try_write(&alert));
        }
    }
}
