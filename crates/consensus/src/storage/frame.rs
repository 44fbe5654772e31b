//! Files of a [`Disk`] that hold one checksummed frame.

use std::io;

pub use bulwark_storage::{decode_frame, encode_frame};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Disk;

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
