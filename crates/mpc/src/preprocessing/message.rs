//! The wire format of generation messages: a 16-byte header, then keys or packed columns.
//!
//! The header is the version, the kind (a level, or 255 for keys), six zero bytes and the batch
//! index in little-endian order.

use bytes::Bytes;

use super::GeneratorError;
use super::packing::{count_words, pack_elements, unpack_elements};
use crate::field::{Fp, Word};

const VERSION: u8 = 1;
const KEYS_KIND: u8 = u8::MAX;
const HEADER_WORD_COUNT: usize = 2;
const HEADER_LENGTH: usize = HEADER_WORD_COUNT * size_of::<Word>();

/// What a message carries.
#[derive(Debug, Clone, Copy)]
pub(super) enum Header {
    Keys,
    Level { batch_index: u64, level: usize },
}

impl Header {
    fn encode(self) -> [Word; HEADER_WORD_COUNT] {
        let (kind, batch_index) = match self {
            Self::Keys => (KEYS_KIND, 0),
            Self::Level { batch_index, level } => (level as u8, batch_index),
        };
        [[VERSION, kind, 0, 0, 0, 0, 0, 0], batch_index.to_le_bytes()]
    }
}

/// Splits a `message` from `seat` into its header and its payload.
pub(super) fn parse_message(
    seat: usize,
    message: &Bytes,
) -> Result<(Header, Bytes), GeneratorError> {
    let [[version, kind, ..], batch_index, ..] = *message.as_chunks::<8>().0 else {
        return Err(GeneratorError::Message {
            seat,
            field: "length",
        });
    };
    if version != VERSION {
        return Err(GeneratorError::Message {
            seat,
            field: "version",
        });
    }
    let header = match kind {
        KEYS_KIND => Header::Keys,
        level => Header::Level {
            batch_index: u64::from_le_bytes(batch_index),
            level: level.into(),
        },
    };
    Ok((header, message.slice(HEADER_LENGTH..)))
}

/// Builds a message that carries `keys`, and is zeroed when dropped.
pub(super) fn build_key_message(keys: &[u8]) -> Bytes {
    Bytes::from_owner(zeroize::Zeroizing::new(
        [Header::Keys.encode().as_flattened(), keys].concat(),
    ))
}

/// Returns the length in bytes of a packed column of `block_count` elements.
pub(super) fn get_column_length(block_count: usize) -> usize {
    count_words(block_count) * size_of::<Word>()
}

/// Reads the column `index` of a `payload` whose length has been checked.
pub(super) fn read_column(payload: &[u8], index: usize, column: &mut [Fp]) {
    let word_count = count_words(column.len());
    unpack_elements(
        &payload.as_chunks().0[index * word_count..][..word_count],
        column,
    );
}

/// A message of packed columns.
pub(super) struct MessageBuilder(Vec<Word>);

impl MessageBuilder {
    pub fn new(header: Header, column_count: usize, block_count: usize) -> Self {
        let mut words =
            Vec::with_capacity(HEADER_WORD_COUNT + column_count * count_words(block_count));
        words.extend(header.encode());
        Self(words)
    }

    pub fn push_column(&mut self, column: &[Fp]) {
        let start = self.0.len();
        self.0
            .resize(start + count_words(column.len()), Word::default());
        pack_elements(column, &mut self.0[start..]);
    }

    pub fn finish(self) -> Bytes {
        self.0.into_flattened().into()
    }
}
