//! The versioned encoding of commands, snapshots, stored entries and peer messages.

use bulwark_protocol::wire;
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

const FORMAT_VERSION: u8 = 1;

/// Bytes are not a value in this build's format.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// Another build wrote the bytes.
    #[error("the ledger format version is {0}, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// The bytes are malformed.
    #[error(transparent)]
    Malformed(#[from] wire::DecodeError),
}

pub(crate) fn encode_versioned(value: &impl Serialize) -> Bytes {
    wire::encode(&(FORMAT_VERSION, value))
}

pub(crate) fn decode_versioned<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    match bytes.first() {
        Some(&version) if version != FORMAT_VERSION => {
            Err(FormatError::UnsupportedVersion(version))
        }
        _ => Ok(wire::decode::<(u8, T)>(bytes)?.1),
    }
}
