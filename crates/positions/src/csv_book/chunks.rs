//! Reads a file in chunks of whole records, which threads parse independently.

use std::io::{self, Read};

use memchr::memchr_iter;
use zeroize::Zeroizing;

use super::{
    records::measure_complete_records,
    safe_text::{Loggable, SafeText, format_safe},
};

/// The size of a chunk, and so the limit of a record.
pub const CHUNK_BYTES: usize = 1 << 20;

/// A fault of one line.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[error("row {row}{message}")]
pub struct RowError {
    pub row: usize,
    message: SafeText,
}

impl Loggable for RowError {}

impl RowError {
    pub fn new(row: usize, cause: impl Loggable) -> Self {
        let message = format_safe!(": {}", cause);
        Self { row, message }
    }

    pub fn for_column(row: usize, column: impl Loggable, cause: impl Loggable) -> Self {
        let message = format_safe!(", column {}: {}", column, cause);
        Self { row, message }
    }
}

/// The line feeds and carriage returns before an offset.
#[derive(Clone, Copy, Default)]
struct LineBreakCounts([usize; 2]);

impl LineBreakCounts {
    fn add_text(self, text: &[u8]) -> Self {
        let [line_feeds, returns] = b"\n\r".map(|byte| memchr_iter(byte, text).count());
        Self([self.0[0] + line_feeds, self.0[1] + returns])
    }
}

/// A part of a file that starts at a record.
#[derive(Default)]
pub struct Chunk {
    pub text: Zeroizing<Vec<u8>>,
    preceding: LineBreakCounts,
}

impl Chunk {
    /// Returns the file's line number at `offset`. It scans the chunk, so it is not for every row.
    pub fn get_row(&self, offset: usize) -> usize {
        let [line_feeds, returns] = self.preceding.add_text(&self.text[..offset]).0;
        1 + line_feeds.max(returns)
    }
}

pub struct ChunkReader<R> {
    input: R,
    /// What was read from `input` and is in no chunk yet.
    pending: Chunk,
    is_at_end: bool,
}

impl<R: Read> ChunkReader<R> {
    pub fn new(input: R) -> Self {
        Self {
            input,
            pending: Chunk::default(),
            is_at_end: false,
        }
    }

    /// Returns the next [`CHUNK_BYTES`] of the input without consuming them.
    pub fn peek_text(&mut self) -> io::Result<&Chunk> {
        let text = &mut *self.pending.text;
        if !self.is_at_end {
            let mut length = text.len();
            text.resize(CHUNK_BYTES, 0);
            while length < CHUNK_BYTES && !self.is_at_end {
                match self.input.read(&mut text[length..]) {
                    Ok(0) => self.is_at_end = true,
                    Ok(count) => length += count,
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    Err(error) => return Err(error),
                }
            }
            text.truncate(length);
        }
        Ok(&self.pending)
    }

    /// Moves the first `length` bytes of the peeked text into `chunk`.
    pub fn take_text(&mut self, length: usize, chunk: &mut Chunk) {
        std::mem::swap(chunk, &mut self.pending);
        self.pending.text.clear();
        self.pending.text.extend_from_slice(&chunk.text[length..]);
        chunk.text.truncate(length);
        self.pending.preceding = chunk.preceding.add_text(&chunk.text);
    }

    /// Fills `chunk` with the next records. It is empty at the end of the input.
    pub fn read_chunk(&mut self, delimiter: u8, chunk: &mut Chunk) -> Result<(), super::ReadError> {
        self.peek_text()?;
        let text = &self.pending.text;
        let length = match measure_complete_records(text, delimiter) {
            _ if self.is_at_end => text.len(),
            0 => {
                let cause = "the row exceeds 1 MiB; a quote may not be closed";
                return Err(RowError::new(self.pending.get_row(0), cause).into());
            }
            length => length,
        };
        self.take_text(length, chunk);
        Ok(())
    }
}
