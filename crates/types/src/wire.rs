//! The binary encoding of messages: postcard, so field order and variant order are the format.
//!
//! A released encoding never changes. A later version appends variants, and sends one only on a
//! connection that has negotiated that version. So decoding needs no version. See `docs/reference/formats.md`.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// The oldest wire version that this build negotiates.
pub const MIN_WIRE_VERSION: u8 = 7;
/// The newest wire version that this build negotiates, and whose ledger rules it has.
pub const WIRE_VERSION: u8 = 7;

/// Bytes are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end early or hold an invalid value.
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow the value.
    #[error("malformed message: {0} trailing bytes")]
    TrailingBytes(usize),
}

/// Encodes `value`.
///
/// # Panics
/// If `value` has a sequence of unknown length, which no message type has.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_extend(value, Vec::with_capacity(128))
        .expect("message types have sequences of known length")
        .into()
}

/// Decodes exactly one value from `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}
