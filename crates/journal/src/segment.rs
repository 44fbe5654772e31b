//! One file of the log: a header in two copies, two slots, frames, and an empty frame that marks the end.
//!
//! A checksum cannot tell a torn frame from one that was synced and then damaged. So each frame is also written
//! to a slot, and one sync covers both. A frame that is intact in neither was never synced. The slots alternate,
//! so that a torn write leaves the previous frame's copy. Version 1 has no slots.
//!
//! Zeros are written ahead of the frames, so that most syncs change none of the file's metadata.
//!
//! `NUMBER-DATE.open` is needed after a crash. `NUMBER-DATE.segment` is complete, and its charges are in
//! the index too. The frames' salt is random, so that no request can contain a valid frame.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bulwark_storage::{
    FRAME_HEADER_BYTES, FileFormat, ReadError, encode_frame, is_unreadable_data, read_frame_length,
    replace_shared_file, split_frame, write_frame_header,
};
use itertools::Itertools;

use crate::{
    error::{JournalError, Result, WithPath},
    position::Position,
    record::Frame,
};

const FORMAT: FileFormat = FileFormat {
    magic: *b"BWJOURNL",
    version: 2,
};
const FORMAT_WITHOUT_SLOTS: FileFormat = FileFormat {
    version: 1,
    ..FORMAT
};
/// One copy of the header, which has the number and the salt as fixed-size arrays.
const HEADER_COPY_BYTES: usize = 8 + FRAME_HEADER_BYTES + 1 + 8 + 4;
const HEADER_BYTES: u64 = 2 * HEADER_COPY_BYTES as u64;
/// No two of the header, the slots and the frames share a block of this size.
const BLOCK_BYTES: u64 = 4096;
/// A slot has one frame, whose payload is an offset and the frame at that offset. It holds about 4,000 requests,
/// twice the peak load of a second. A disk whose sync takes longer cannot vote within the default timeout.
const SLOT_BYTES: u64 = 1 << 20;
const SLOT_OFFSETS: [u64; 2] = [BLOCK_BYTES, BLOCK_BYTES + SLOT_BYTES];
const FIRST_FRAME_OFFSET: u64 = BLOCK_BYTES + 2 * SLOT_BYTES;
/// The zeros after the last frame are as long as the frames, up to this.
const MAX_PREALLOCATED_BYTES: u64 = 1 << 20;
const SEARCH_BUFFER_BYTES: usize = 1 << 16;
pub const OPEN_EXTENSION: &str = "open";
pub const CLOSED_EXTENSION: &str = "segment";

pub struct SegmentName {
    pub path: PathBuf,
    pub date: String,
}

/// Lists the paths in `directory`, which need not exist.
pub fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.with_path(directory)?,
    };
    let paths: io::Result<_> = entries.map(|entry| Ok(entry?.path())).collect();
    paths.with_path(directory)
}

/// Lists the segments in `directory` by their numbers.
pub fn list_segments(directory: &Path) -> Result<BTreeMap<u64, SegmentName>> {
    let parse_name = |path: PathBuf| {
        let (stem, extension) = path.file_name()?.to_str()?.split_once('.')?;
        let (number, date) = stem.split_once('-')?;
        let (number, date) = (number.parse().ok()?, date.to_owned());
        [OPEN_EXTENSION, CLOSED_EXTENSION]
            .contains(&extension)
            .then_some((number, SegmentName { path, date }))
    };
    Ok((list_paths(directory)?.into_iter().filter_map(parse_name)).collect())
}

/// What follows a position in a segment.
pub enum Item {
    Frame(Frame),
    /// Invalid bytes before an intact frame.
    Damage,
    /// The end mark.
    End,
    /// No intact frame: the file ends, or the rest of it is invalid.
    Tail,
}

/// A frame that has been written at a segment's position, and not yet synced.
pub struct WrittenFrame {
    file: Arc<File>,
    pub end_offset: u64,
    /// Whether it has fit a slot.
    pub has_copy: bool,
}

impl WrittenFrame {
    pub fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// An open segment, and the position of the next read or write.
pub struct Segment {
    pub path: PathBuf,
    pub file: Arc<File>,
    pub position: Position,
    /// In the order of their next use.
    slot_offsets: Vec<u64>,
    /// The length that this writer has given the file.
    allocated_length: u64,
    /// How many reads of a block have failed.
    pub read_error_count: Cell<u64>,
}

impl Segment {
    pub fn create(directory: &Path, number: u64, date: &str) -> Result<Self> {
        let path = directory.join(format!("{number:010}-{date}.{OPEN_EXTENSION}"));
        let salt: u32 = rand::random();
        let header = FORMAT.encode(&(number.to_le_bytes(), salt.to_le_bytes()));
        let write_content = |file: &mut File| {
            file.write_all_at(&header.repeat(2), 0)?;
            file.set_len(FIRST_FRAME_OFFSET)
        };
        replace_shared_file(&path, write_content).with_path(&path)?;
        Ok(Self {
            file: Arc::new((File::options().read(true).write(true).open(&path)).with_path(&path)?),
            path,
            position: Position {
                segment: number,
                salt,
                offset: FIRST_FRAME_OFFSET,
            },
            slot_offsets: SLOT_OFFSETS.into(),
            allocated_length: FIRST_FRAME_OFFSET,
            read_error_count: Cell::new(0),
        })
    }

    /// Opens `path` for reading from `offset`. Returns `None` if it is missing or has no intact header.
    pub fn open(path: &Path, offset: u64) -> Result<Option<Self>> {
        // A running agent may have closed the segment since it was listed.
        let file = File::open(path).or_else(|error| match error.kind() {
            ErrorKind::NotFound => File::open(path.with_extension(CLOSED_EXTENSION)),
            _ => Err(error),
        });
        let mut segment = Self {
            path: path.into(),
            file: match file {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                file => file.with_path(path)?.into(),
            },
            position: Position::default(),
            slot_offsets: Vec::new(),
            allocated_length: 0,
            read_error_count: Cell::new(0),
        };
        for header in (segment.read_bytes(0, HEADER_BYTES as usize)?).chunks(HEADER_COPY_BYTES) {
            let (result, first_offset, slot_offsets) = match FORMAT.decode(path, header) {
                Err(ReadError::UnknownVersion { .. }) => (
                    FORMAT_WITHOUT_SLOTS.decode(path, header),
                    HEADER_BYTES,
                    &[][..],
                ),
                result => (result, FIRST_FRAME_OFFSET, &SLOT_OFFSETS[..]),
            };
            match result {
                Ok((number, salt)) => {
                    segment.slot_offsets = slot_offsets.into();
                    segment.position = Position {
                        segment: u64::from_le_bytes(number),
                        salt: u32::from_le_bytes(salt),
                        offset: offset.max(first_offset),
                    };
                    return Ok(Some(segment));
                }
                Err(ReadError::UnknownVersion { path, .. }) => {
                    return Err(JournalError::UnknownFormat(path));
                }
                Err(_) => {}
            }
        }
        Ok(None)
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.metadata().with_path(&self.path)?.len())
    }

    /// Like `read_at`, but an unreadable block reads as invalid bytes, and so counts as any other damage.
    fn read_part(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let block_length = buffer
            .len()
            .min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize);
        match self.file.read_at(buffer, offset) {
            Err(error) if !is_unreadable_data(&error) => Err(error),
            Err(_) if block_length < buffer.len() => {
                self.read_part(&mut buffer[..block_length], offset)
            }
            Err(_) => {
                self.read_error_count.update(|count| count + 1);
                buffer.fill(0xff);
                Ok(buffer.len())
            }
            count => count,
        }
    }

    /// Returns fewer than `length` bytes only at the end of the file.
    fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let (mut bytes, mut count) = (vec![0; length], 0);
        while count < length {
            let result = self.read_part(&mut bytes[count..], offset + count as u64);
            match result.with_path(&self.path)? {
                0 => break,
                read_count => count += read_count,
            }
        }
        bytes.truncate(count);
        Ok(bytes)
    }

    /// Returns the payload of the frame at `offset`, if that is intact.
    fn read_payload(&self, offset: u64) -> Result<Option<Vec<u8>>> {
        let (header, salt) = (
            self.read_bytes(offset, FRAME_HEADER_BYTES)?,
            self.position.salt,
        );
        let Ok(length) = read_frame_length(salt, &header) else {
            return Ok(None);
        };
        if is_zeroed(&header) || length as u64 > self.get_length()? {
            return Ok(None);
        }
        let mut bytes = self.read_bytes(offset, length)?;
        let is_intact = split_frame(salt, &bytes).is_ok();
        Ok(is_intact.then(|| bytes.split_off(FRAME_HEADER_BYTES)))
    }

    /// Returns the offset and the payload of the first frame from the position on that has an intact copy.
    fn find_copy(&self) -> Result<Option<(u64, Vec<u8>)>> {
        let mut copies = BTreeMap::new();
        for &slot_offset in &self.slot_offsets {
            let slot = self.read_payload(slot_offset)?.unwrap_or_default();
            if let Some((offset, payload)) = slot.split_first_chunk() {
                copies.insert(u64::from_le_bytes(*offset), payload.to_vec());
            }
        }
        Ok(copies.split_off(&self.position.offset).pop_first())
    }

    /// Lists the offset and the bytes of each part of the file from the position on. Parts overlap by a frame's header.
    fn read_remainder(&self) -> Result<impl Iterator<Item = Result<(u64, Vec<u8>)>>> {
        let starts = (self.position.offset..self.get_length()?).step_by(SEARCH_BUFFER_BYTES);
        Ok(starts.map(|start| {
            let bytes = self.read_bytes(start, SEARCH_BUFFER_BYTES + FRAME_HEADER_BYTES)?;
            Ok((start, bytes))
        }))
    }

    /// Returns whether the file has only zeros from the position on.
    pub fn is_remainder_zeroed(&self) -> Result<bool> {
        (self.read_remainder()?).process_results(|mut parts| parts.all(|part| is_zeroed(&part.1)))
    }

    /// Returns the offset of the first intact frame from the position on.
    fn find_frame(&self) -> Result<Option<u64>> {
        for part in self.read_remainder()?.filter_ok(|part| !is_zeroed(&part.1)) {
            let (start, bytes) = part?;
            for (offset, header) in (start..).zip(bytes.windows(FRAME_HEADER_BYTES)) {
                if read_frame_length(self.position.salt, header).is_ok()
                    && self.read_payload(offset)?.is_some()
                {
                    return Ok(Some(offset));
                }
            }
        }
        Ok(None)
    }

    /// Returns the output of `read`, and whether it has met an unreadable block.
    fn observe_read<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<(T, bool)> {
        let error_count = self.read_error_count.get();
        Ok((read()?, self.read_error_count.get() > error_count))
    }

    /// Returns the payload of the invalid frame at the position, or else the offset at which its damage ends, if it is no tail.
    fn recover_payload(&self) -> Result<Result<Vec<u8>, Option<u64>>> {
        let offset = self.position.offset;
        let (copy, is_slot_unreadable) = self.observe_read(|| self.find_copy())?;
        let frame_offset = self.find_frame()?;
        // A running agent may have completed the frame during the search.
        let (payload, is_frame_unreadable) = self.observe_read(|| self.read_payload(offset))?;
        Ok(match (payload, copy) {
            (Some(payload), _) => Ok(payload),
            (None, Some((copy_offset, payload))) if copy_offset == offset => Ok(payload),
            (None, copy) => {
                // If neither can be read, nothing shows that the frame was never synced.
                let length = self.get_length()?;
                let end = (is_slot_unreadable && is_frame_unreadable && offset < length)
                    .then_some(length);
                let offsets = [copy.map(|copy| copy.0), frame_offset, end];
                Err(offsets.into_iter().flatten().min())
            }
        })
    }

    /// Reads the next item, and moves the position past it unless it is [`Item::Tail`].
    pub fn read_item(&mut self) -> Result<Item> {
        let payload = match self.read_payload(self.position.offset)? {
            Some(payload) => payload,
            None => match self.recover_payload()? {
                Ok(payload) => payload,
                Err(Some(offset)) => {
                    self.position.offset = offset;
                    return Ok(Item::Damage);
                }
                Err(None) => return Ok(Item::Tail),
            },
        };
        let frame: Frame = postcard::from_bytes(&payload)
            .map_err(|_| JournalError::UnknownFormat(self.path.clone()))?;
        self.position.offset += (FRAME_HEADER_BYTES + payload.len()) as u64;
        Ok(match frame.records.is_empty() {
            true => Item::End,
            false => Item::Frame(frame),
        })
    }

    /// Writes `frame` at the position of a created segment. The caller moves the position after the sync.
    pub fn write_frame(&mut self, frame: &Frame) -> Result<WrittenFrame> {
        let Position { salt, offset, .. } = self.position;
        let bytes = encode_frame(salt, frame);
        let (header, payload) = bytes.split_at(FRAME_HEADER_BYTES);
        let mut slot = [header, &offset.to_le_bytes(), payload].concat();
        let (end, fits_slot) = (offset + bytes.len() as u64, slot.len() as u64 <= SLOT_BYTES);
        let mut write_bytes = || {
            if end > self.allocated_length {
                let zero_count = (end - FIRST_FRAME_OFFSET).min(MAX_PREALLOCATED_BYTES);
                self.allocated_length = (end + zero_count).next_multiple_of(BLOCK_BYTES);
                let zeros = vec![0; (self.allocated_length - end) as usize];
                self.file.write_all_at(&zeros, end)?;
            }
            if fits_slot {
                write_frame_header(salt, &mut slot);
                self.file.write_all_at(&slot, self.slot_offsets[0])?;
                self.slot_offsets.reverse();
            }
            self.file.write_all_at(&bytes, offset)
        };
        write_bytes().with_path(&self.path)?;
        Ok(WrittenFrame {
            file: self.file.clone(),
            end_offset: end,
            has_copy: fits_slot,
        })
    }

    /// Replaces the zeros after the last frame with the end mark.
    pub fn append_end_mark(&mut self) -> Result<()> {
        let Position { salt, offset, .. } = self.position;
        (self.file.set_len(offset))
            .and_then(|()| (self.file).write_all_at(&encode_frame(salt, &Frame::default()), offset))
            .and_then(|()| self.file.sync_data())
            .with_path(&self.path)
    }

    /// Replaces the torn tail at the position with the end mark.
    pub fn seal_tail(&mut self) -> Result<()> {
        self.file = Arc::new((File::options().write(true).open(&self.path)).with_path(&self.path)?);
        // The end mark must not reach the disk before a frame that a crash left unsynced.
        (self.file.set_len(self.position.offset))
            .and_then(|()| self.file.sync_data())
            .with_path(&self.path)?;
        self.append_end_mark()
    }
}

fn is_zeroed(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
