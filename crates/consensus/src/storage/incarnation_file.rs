//! Keeps the highest known incarnation of each replica across a restart of all that know it.

use std::io;

use super::frame::{decode_frame, encode_frame};
use crate::Disk;

const INCARNATION_FILE: &str = "incarnations.v1";
const FRAME_SALT: u32 = 3;

/// Returns the stored incarnations by replica index, if the file is among `names` and is intact.
pub(super) async fn load_incarnations(disk: &dyn Disk, names: &[String]) -> io::Result<Vec<u64>> {
    if !names.iter().any(|name| name == INCARNATION_FILE) {
        return Ok(Vec::new());
    }
    let frame = decode_frame(FRAME_SALT, &disk.read_file(INCARNATION_FILE).await?);
    Ok(frame.unwrap_or_default().0)
}

/// Overwrites the stored incarnations.
pub(crate) async fn store_incarnations(disk: &dyn Disk, incarnations: Vec<u64>) -> io::Result<()> {
    let frame = encode_frame(FRAME_SALT, &incarnations);
    disk.write_file(INCARNATION_FILE, 0, frame.into()).await
}
