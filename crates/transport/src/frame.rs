//! The frames inside a TLS stream: payload length (u32), kind (u8) and call ID (u32), little
//! endian, then the payload.

use std::io;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

/// Length of a frame's header, in bytes.
pub const HEADER_LENGTH: usize = 9;
/// What precedes the data in the content of a fragment, in bytes.
pub(crate) const FRAGMENT_HEADER_LENGTH: usize = 16;
/// Marks a fragment in the byte of its kind.
const FRAGMENT_FLAG: u8 = 0x80;
/// What a frame is charged against a memory limit, besides its content.
pub(crate) const FRAME_MEMORY_COST: usize = 128;

/// What a frame is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FrameKind {
    /// Expects no response.
    Message = 0,
    /// Expects a frame with the same call ID.
    Request = 1,
    /// Answers a request.
    Response = 2,
    /// Ends a call without a response.
    Unanswered = 3,
    /// Asks the client for as many connections as the call ID says.
    OpenStripes = 4,
    /// The last frame of its sender on a stripe.
    CloseStripe = 5,
    /// Only gives the receiver's kernel something to acknowledge.
    Probe = 6,
}

/// One unit of transmission.
#[derive(Clone, PartialEq, Eq)]
pub struct Frame {
    /// What the frame is for.
    pub kind: FrameKind,
    /// Whether the content is a fragment of the content of a frame of this kind.
    pub is_fragment: bool,
    /// Pairs a request with its response; 0 in a message. See also [`FrameKind::OpenStripes`].
    pub call_id: u32,
    /// The start of the content, which saves a sender from copying a large `payload` behind it.
    /// Empty in a frame that was read.
    pub prefix: Bytes,
    /// The content after `prefix`.
    pub payload: Bytes,
}

impl Frame {
    /// Creates a frame whose content is `payload`.
    pub fn new(kind: FrameKind, call_id: u32, payload: Bytes) -> Self {
        Self {
            kind,
            is_fragment: false,
            call_id,
            prefix: Bytes::new(),
            payload,
        }
    }

    /// Returns the length of the content, in bytes.
    pub(crate) fn get_length(&self) -> usize {
        self.prefix.len() + self.payload.len()
    }

    /// Returns the bytes that precede the content.
    pub fn encode_header(&self) -> [u8; HEADER_LENGTH] {
        let mut header = [0; HEADER_LENGTH];
        let mut cursor = &mut header[..];
        cursor.put_u32_le(self.get_length() as u32);
        cursor.put_u8(self.kind as u8 | if self.is_fragment { FRAGMENT_FLAG } else { 0 });
        cursor.put_u32_le(self.call_id);
        header
    }

    /// Reads one frame. Data longer than `max_length` is an error before any allocation.
    pub async fn read(
        reader: &mut (impl AsyncRead + Unpin),
        max_length: usize,
    ) -> io::Result<Self> {
        use bytes::Buf;
        let mut header = [0; HEADER_LENGTH];
        reader.read_exact(&mut header).await?;
        let mut cursor = &header[..];
        let length = cursor.get_u32_le() as usize;
        let kind_byte = cursor.get_u8();
        let kind = match kind_byte & !FRAGMENT_FLAG {
            0 => FrameKind::Message,
            1 => FrameKind::Request,
            2 => FrameKind::Response,
            3 => FrameKind::Unanswered,
            4 => FrameKind::OpenStripes,
            5 => FrameKind::CloseStripe,
            6 => FrameKind::Probe,
            kind => return Err(reject_frame(format!("unknown frame kind {kind}"))),
        };
        let call_id = cursor.get_u32_le();
        let is_fragment = kind_byte & FRAGMENT_FLAG != 0;
        if length > max_length + usize::from(is_fragment) * FRAGMENT_HEADER_LENGTH {
            return Err(reject_frame(format!(
                "frame length {length} exceeds the limit of {max_length} bytes"
            )));
        }
        let mut payload = Vec::with_capacity(length);
        while payload.len() < length {
            let missing_length = length - payload.len();
            if reader
                .read_buf(&mut (&mut payload).limit(missing_length))
                .await?
                == 0
            {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(Self {
            is_fragment,
            ..Self::new(kind, call_id, payload.into())
        })
    }

    /// Returns the frame's charge against a queue's limit, which also bounds the count of empty frames.
    pub(crate) fn get_memory_cost(&self) -> usize {
        self.get_length() + FRAME_MEMORY_COST
    }
}

pub(crate) fn reject_frame(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
