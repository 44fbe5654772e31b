//! Checksummed frames. A frame is the unit of one write and one fsync.
//!
//! Layout, little-endian: payload length (`u64`), payload CRC-32, header CRC-32, payload. The
//! header's CRC starts from a salt, so that a command cannot contain a valid frame.

use std::io;

use bytes::Buf;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Disk;
use crate::types::encode_after;

const HEADER_BYTES: usize = 16;
const CHECKED_HEADER_BYTES: usize = 12;

fn compute_header_checksum(salt: u32, header: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&header[..CHECKED_HEADER_BYTES]);
    hasher.finalize()
}

/// Returns the frame of `value`.
pub fn encode_frame(salt: u32, value: &impl Serialize) -> Vec<u8> {
    let mut frame = encode_after(&[0; HEADER_BYTES], value);
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    header[..8].copy_from_slice(&(payload.len() as u64).to_le_bytes());
    header[8..CHECKED_HEADER_BYTES].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let checksum = compute_header_checksum(salt, header);
    header[CHECKED_HEADER_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    frame
}

/// Returns the value and the size of the frame at the start of `data`, if it is intact.
pub fn decode_frame<T: DeserializeOwned>(salt: u32, data: &[u8]) -> Option<(T, usize)> {
    let (mut header, rest) = data.split_at_checked(HEADER_BYTES)?;
    let payload = rest.get(..usize::try_from(header.get_u64_le()).ok()?)?;
    let payload_checksum = header.get_u32_le();
    if header.get_u32_le() != compute_header_checksum(salt, data)
        || payload_checksum != crc32fast::hash(payload)
    {
        return None;
    }
    Some((
        postcard::from_bytes(payload).ok()?,
        HEADER_BYTES + payload.len(),
    ))
}

/// Replaces file `name` with the frame of `value`, atomically.
pub(super) async fn replace_frame_file(
    disk: &dyn Disk,
    name: &str,
    salt: u32,
    value: &impl Serialize,
) -> io::Result<()> {
    let temporary_name = name.replace(super::FORMAT_SUFFIX, ".tmp");
    // Any rest of a longer temporary file follows the frame, and is never read.
    (disk.write_file(&temporary_name, 0, encode_frame(salt, value).into())).await?;
    disk.rename_file(&temporary_name, name).await
}

/// Returns the value of [`replace_frame_file`], or `None` if file `name` does not exist.
pub(super) async fn read_frame_file<T: DeserializeOwned>(
    disk: &dyn Disk,
    name: &str,
    salt: u32,
) -> io::Result<Option<T>> {
    if !disk.list_files().await?.iter().any(|other| other == name) {
        return Ok(None);
    }
    let build_error = || {
        io::Error::new(
            io::ErrorKind::InvalidData,
            format!("{name} fails its checksum"),
        )
    };
    let (value, _) = decode_frame(salt, &disk.read_file(name).await?).ok_or_else(build_error)?;
    Ok(Some(value))
}
