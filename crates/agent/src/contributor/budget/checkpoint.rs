//! The file that states how many commits the database must have, and what holds for all buckets.

use std::{
    fs::{self, File},
    io::{ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

pub use super::stored::Checkpoint;
use super::{
    BudgetError,
    stored::{decode_checkpoint, encode_checkpoint},
};

const FILE_NAME: &str = "checkpoint";
/// A length byte, the content, zeros and a checksum. It fits one sector, so an overwrite is atomic.
const FILE_BYTES: usize = 256;
const CHECKED_BYTES: usize = FILE_BYTES - SHA256_OUTPUT_LEN;

impl Checkpoint {
    /// Returns `None` if `directory` has no checkpoint file.
    pub fn read(directory: &Path) -> Result<Option<Self>, BudgetError> {
        let bytes = match fs::read(directory.join(FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let (checked, _) = (bytes.split_at_checked(CHECKED_BYTES))
            .filter(|(checked, checksum)| digest(&SHA256, checked).as_ref() == *checksum)
            .ok_or(BudgetError::Damaged("the checkpoint fails its checksum"))?;
        let content = checked[1..].get(..checked[0].into()).unwrap_or_default();
        Ok(Some(decode_checkpoint(content)?))
    }

    fn encode_file(&self) -> Vec<u8> {
        let content = encode_checkpoint(self);
        let mut bytes = [&[content.len() as u8], &*content].concat();
        bytes.resize(CHECKED_BYTES, 0);
        bytes.extend(digest(&SHA256, &bytes).as_ref());
        bytes
    }

    pub fn create_file(&self, directory: &Path) -> Result<(), BudgetError> {
        replace_file(directory, &self.encode_file())
    }
}

/// Leaves an invalid checkpoint, so that the store stays refused after its damage is no longer visible.
pub fn mark_damaged(directory: &Path) -> Result<(), BudgetError> {
    replace_file(directory, &[])
}

fn replace_file(directory: &Path, bytes: &[u8]) -> Result<(), BudgetError> {
    crate::durable_file::replace_file(&directory.join(FILE_NAME), bytes)?;
    Ok(File::open(directory.join(".."))?.sync_all()?)
}

pub struct CheckpointFile(File);

impl CheckpointFile {
    pub fn open(directory: &Path) -> Result<Self, BudgetError> {
        let path = directory.join(FILE_NAME);
        Ok(Self(File::options().write(true).open(path)?))
    }

    pub fn write_and_sync(&self, checkpoint: &Checkpoint) -> Result<(), BudgetError> {
        self.0.write_all_at(&checkpoint.encode_file(), 0)?;
        Ok(self.0.sync_data()?)
    }
}

/// A lower bound on the newest checkpoint. It is outside the store, so it shows a restored copy.
pub struct WatermarkFile(File);

/// Returns two fields that never decrease in one store. A rebuild resets the commit count, but
/// continues from the time of the newest audit record.
fn encode_watermark(checkpoint: &Checkpoint) -> [[u8; 8]; 2] {
    [checkpoint.commit_count, checkpoint.clock.time.0].map(u64::to_be_bytes)
}

impl WatermarkFile {
    /// Fails if the store has had a later checkpoint than `checkpoint`.
    pub fn open(path: &Path, checkpoint: &Checkpoint) -> Result<Self, BudgetError> {
        let (mut options, mut watermark) = (File::options(), Vec::new());
        let mut file = (options.create(true).truncate(false).read(true).write(true)).open(path)?;
        file.read_to_end(&mut watermark)?;
        let mut fields = watermark.chunks(8).zip(encode_watermark(checkpoint));
        match fields.any(|(recorded, current)| *recorded > current[..]) {
            true => Err(BudgetError::Damaged("it is an outdated copy")),
            false => Ok(Self(file)),
        }
    }

    /// Records the synced `checkpoint`. It needs no sync, since the former value stays a lower bound.
    pub fn record_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), BudgetError> {
        Ok(self
            .0
            .write_all_at(encode_watermark(checkpoint).as_flattened(), 0)?)
    }
}
