//! Checksummed frames. A frame is the unit of one write and one fsync.
//!
//! Layout, little-endian: payload length (`u64`), payload CRC-32, header CRC-32, payload. The
//! header's CRC starts from a salt, so that a payload cannot contain a valid frame of an unknown salt.

use serde::{Serialize, de::DeserializeOwned};

/// The size of a frame without its payload.
pub const FRAME_HEADER_BYTES: usize = 16;
const LENGTH_BYTES: usize = 8;
const CHECKED_HEADER_BYTES: usize = 12;

/// Why data does not start with an intact frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The data ends within the frame.
    #[error("the frame is truncated")]
    Truncated,
    /// The header or the payload differs from its checksum.
    #[error("the frame's checksum does not match")]
    ChecksumMismatch,
}

fn compute_header_checksum(salt: u32, header: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&header[..CHECKED_HEADER_BYTES]);
    hasher.finalize().to_le_bytes()
}

/// Overwrites the first [`FRAME_HEADER_BYTES`] of `frame` with the header of the remaining bytes.
pub fn write_frame_header(salt: u32, frame: &mut [u8]) {
    let (header, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
    header[..LENGTH_BYTES].copy_from_slice(&(payload.len() as u64).to_le_bytes());
    header[LENGTH_BYTES..CHECKED_HEADER_BYTES]
        .copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let checksum = compute_header_checksum(salt, header);
    header[CHECKED_HEADER_BYTES..].copy_from_slice(&checksum);
}

/// Returns the frame of the postcard encoding of `value`.
pub fn encode_frame(salt: u32, value: &impl Serialize) -> Vec<u8> {
    const REASON: &str = "every encoded sequence has a known length";
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let mut frame = Vec::with_capacity(FRAME_HEADER_BYTES + size.expect(REASON));
    frame.resize(FRAME_HEADER_BYTES, 0);
    let mut frame = postcard::to_io(value, frame).expect(REASON);
    write_frame_header(salt, &mut frame);
    frame
}

/// Returns the size, header included, of the frame whose header is at the start of `data`.
pub fn read_frame_length(salt: u32, data: &[u8]) -> Result<usize, FrameError> {
    let header: &[u8; FRAME_HEADER_BYTES] = data.first_chunk().ok_or(FrameError::Truncated)?;
    if header[CHECKED_HEADER_BYTES..] != compute_header_checksum(salt, header) {
        return Err(FrameError::ChecksumMismatch);
    }
    (header.first_chunk().map(|bytes| u64::from_le_bytes(*bytes)))
        .and_then(|length| FRAME_HEADER_BYTES.checked_add(length.try_into().ok()?))
        .ok_or(FrameError::Truncated)
}

/// Returns the payload of the frame at the start of `data`, and the bytes after that frame.
pub fn split_frame(salt: u32, data: &[u8]) -> Result<(&[u8], &[u8]), FrameError> {
    let length = read_frame_length(salt, data)?;
    let (frame, rest) = data.split_at_checked(length).ok_or(FrameError::Truncated)?;
    let payload = &frame[FRAME_HEADER_BYTES..];
    if frame[LENGTH_BYTES..CHECKED_HEADER_BYTES] != crc32fast::hash(payload).to_le_bytes() {
        return Err(FrameError::ChecksumMismatch);
    }
    Ok((payload, rest))
}

/// Returns the value and the size of the frame at the start of `data`, if it is intact.
pub fn decode_frame<T: DeserializeOwned>(salt: u32, data: &[u8]) -> Option<(T, usize)> {
    let (payload, rest) = split_frame(salt, data).ok()?;
    Some((postcard::from_bytes(payload).ok()?, data.len() - rest.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_is_decoded_only_if_it_is_intact_and_has_the_salt() {
        let frame = encode_frame(7, &"payload");
        let data = [&frame[..], b"next"].concat();
        let expected = Some(("payload".to_owned(), frame.len()));
        assert_eq!(decode_frame(7, &data), expected);
        assert_eq!(split_frame(8, &data), Err(FrameError::ChecksumMismatch));
        for length in 0..frame.len() {
            assert_eq!(split_frame(7, &frame[..length]), Err(FrameError::Truncated));
        }
        for bit_index in 0..8 * frame.len() {
            let mut damaged = data.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(split_frame(7, &damaged), Err(FrameError::ChecksumMismatch));
        }
    }
}
