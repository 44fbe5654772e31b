//! One file of the log: a header in two copies, frames, and an empty frame that marks the end.
//!
//! `NUMBER-DATE.open` is needed after a crash. `NUMBER-DATE.segment` is complete, and its charges are in
//! the index too. The frames' salt is random, so that no request can contain a valid frame.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bulwark_storage::{
    FRAME_HEADER_BYTES, FileFormat, ReadError, encode_frame, read_frame_length,
    replace_private_file, split_frame,
};

use crate::{
    error::{JournalError, Result, WithPath},
    position::Position,
    record::Frame,
};

const FORMAT: FileFormat = FileFormat {
    magic: *b"BWJOURNL",
    version: 1,
};
/// One copy of the header, which has the number and the salt as fixed-size arrays.
const HEADER_COPY_BYTES: usize = 8 + FRAME_HEADER_BYTES + 1 + 8 + 4;
const HEADER_BYTES: u64 = 2 * HEADER_COPY_BYTES as u64;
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

/// An open segment, and the position of the next read or write.
pub struct Segment {
    pub path: PathBuf,
    pub file: File,
    pub position: Position,
}

impl Segment {
    pub fn create(directory: &Path, number: u64, date: &str) -> Result<Self> {
        let path = directory.join(format!("{number:010}-{date}.{OPEN_EXTENSION}"));
        let salt: u32 = rand::random();
        let header = FORMAT.encode(&(number.to_le_bytes(), salt.to_le_bytes()));
        replace_private_file(&path, &header.repeat(2)).with_path(&path)?;
        Ok(Self {
            file: (File::options().read(true).write(true).open(&path)).with_path(&path)?,
            path,
            position: Position {
                segment: number,
                salt,
                offset: HEADER_BYTES,
            },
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
                file => file.with_path(path)?,
            },
            position: Position::default(),
        };
        for header in (segment.read_bytes(0, HEADER_BYTES as usize)?).chunks(HEADER_COPY_BYTES) {
            match FORMAT.decode(path, header) {
                Ok((number, salt)) => {
                    segment.position = Position {
                        segment: u64::from_le_bytes(number),
                        salt: u32::from_le_bytes(salt),
                        offset: offset.max(HEADER_BYTES),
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

    /// Returns fewer than `length` bytes only at the end of the file.
    fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let (mut bytes, mut count) = (vec![0; length], 0);
        while count < length {
            let result = self
                .file
                .read_at(&mut bytes[count..], offset + count as u64);
            match result.with_path(&self.path)? {
                0 => break,
                read_count => count += read_count,
            }
        }
        bytes.truncate(count);
        Ok(bytes)
    }

    /// Returns the frame at `offset` and its length, if it is intact.
    fn read_frame(&self, offset: u64) -> Result<Option<(Frame, u64)>> {
        let (header, salt) = (
            self.read_bytes(offset, FRAME_HEADER_BYTES)?,
            self.position.salt,
        );
        let Ok(length) = read_frame_length(salt, &header) else {
            return Ok(None);
        };
        if length as u64 > self.get_length()? {
            return Ok(None);
        }
        let bytes = self.read_bytes(offset, length)?;
        let Ok((payload, _)) = split_frame(salt, &bytes) else {
            return Ok(None);
        };
        match postcard::from_bytes(payload) {
            Ok(frame) => Ok(Some((frame, length as u64))),
            Err(_) => Err(JournalError::UnknownFormat(self.path.clone())),
        }
    }

    /// Returns the offset of the first intact frame from the position on.
    fn find_frame(&self) -> Result<Option<u64>> {
        for start in (self.position.offset..self.get_length()?).step_by(SEARCH_BUFFER_BYTES) {
            let bytes = self.read_bytes(start, SEARCH_BUFFER_BYTES + FRAME_HEADER_BYTES)?;
            for (offset, header) in (start..).zip(bytes.windows(FRAME_HEADER_BYTES)) {
                if read_frame_length(self.position.salt, header).is_ok()
                    && self.read_frame(offset)?.is_some()
                {
                    return Ok(Some(offset));
                }
            }
        }
        Ok(None)
    }

    /// Reads the next item, and moves the position past it unless it is [`Item::Tail`].
    pub fn read_item(&mut self) -> Result<Item> {
        let (frame, length) = match self.read_frame(self.position.offset)? {
            Some(frame) => frame,
            // A running agent may have completed the frame during the search.
            None => match (self.find_frame()?, self.read_frame(self.position.offset)?) {
                (_, Some(frame)) => frame,
                (None, None) => return Ok(Item::Tail),
                (Some(offset), None) => {
                    self.position.offset = offset;
                    return Ok(Item::Damage);
                }
            },
        };
        self.position.offset += length;
        Ok(match frame.records.is_empty() {
            true => Item::End,
            false => Item::Frame(frame),
        })
    }

    /// Writes and syncs `frame` at the position.
    pub fn append_frame(&mut self, frame: &Frame) -> Result<()> {
        let bytes = encode_frame(self.position.salt, frame);
        (self.file.write_all_at(&bytes, self.position.offset))
            .and_then(|()| self.file.sync_data())
            .with_path(&self.path)?;
        self.position.offset += bytes.len() as u64;
        Ok(())
    }

    /// Replaces the torn tail at the position with the end mark.
    pub fn seal_tail(&mut self) -> Result<()> {
        self.file = (File::options().write(true).open(&self.path)).with_path(&self.path)?;
        // The end mark must not reach the disk before a frame that a crash left unsynced.
        (self.file.set_len(self.position.offset))
            .and_then(|()| self.file.sync_data())
            .with_path(&self.path)?;
        self.append_frame(&Frame::default())
    }
}
