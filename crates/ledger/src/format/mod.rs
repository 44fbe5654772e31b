//! The stored formats of commands, snapshots and terminal entries: a version byte, then postcard.
//!
//! Each version has its own types, so no change of a domain type reaches the disk unnoticed.
//! Every version is read, and the newest is written. `docs/reference/formats.md` says how to change a format.

mod convert;
mod v1;
mod v2;
mod v3;
mod v4;
mod v5;
mod v6;

use bulwark_consensus::AppliedEntry;
use bulwark_types::wire::{self, WIRE_VERSION};
use bytes::Bytes;
use serde::Serialize;

use self::convert::{FromStored, ToStored};
use crate::{
    command::{Command, CommandResult},
    state::TerminalEntry,
    state::{Event, LedgerState, Parameters},
};

const FORMAT_VERSION: u8 = 6;

/// Bytes are not a value in a format of this build.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// A newer build wrote the bytes.
    #[error(
        "the ledger format version is {0}, expected 1 to {FORMAT_VERSION}; run a newer release"
    )]
    UnsupportedVersion(u8),
    /// Newer builds have turned on rules that this one lacks.
    #[error(
        "the shard has turned on version {0}, and this build supports up to {WIRE_VERSION}; run a newer release"
    )]
    UnsupportedRules(u8),
    /// The bytes are malformed.
    #[error(transparent)]
    Malformed(#[from] wire::DecodeError),
}

/// Fails unless this build can apply entries under `parameters`.
pub(crate) fn check_rules(parameters: &Parameters) -> Result<(), FormatError> {
    match parameters.version {
        ..=WIRE_VERSION => Ok(()),
        version => Err(FormatError::UnsupportedRules(version)),
    }
}

/// Encodes `value` as `S`, its type in the newest version.
fn encode_as<S: Serialize>(value: &impl ToStored<S>) -> Bytes {
    wire::encode(&(
        FORMAT_VERSION,
        value
            .to_stored()
            .expect("the newest version holds every value"),
    ))
}

macro_rules! implement_codec {
    ($($name:ident),*) => {$(
        impl $name {
            /// Returns the stored form.
            pub fn encode(&self) -> Bytes {
                encode_as::<v6::$name>(self)
            }

            /// Decodes the stored form of any format version.
            pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
                match bytes {
                    [1, body @ ..] => Ok(Self::from_stored(wire::decode::<v1::$name>(body)?)),
                    [2, body @ ..] => Ok(Self::from_stored(wire::decode::<v2::$name>(body)?)),
                    [3, body @ ..] | body @ [] => {
                        Ok(Self::from_stored(wire::decode::<v3::$name>(body)?))
                    }
                    [4, body @ ..] => Ok(Self::from_stored(wire::decode::<v4::$name>(body)?)),
                    [5, body @ ..] => Ok(Self::from_stored(wire::decode::<v5::$name>(body)?)),
                    [6, body @ ..] => Ok(Self::from_stored(wire::decode::<v6::$name>(body)?)),
                    [version, ..] => Err(FormatError::UnsupportedVersion(*version)),
                }
            }
        }
    )*};
}

implement_codec!(Command, LedgerState, TerminalEntry);

impl Command {
    /// Decodes the commands of `entry`. It fails if one turns on rules that this build lacks.
    pub fn decode_entry(entry: &AppliedEntry) -> Result<Vec<Self>, FormatError> {
        let decode = |bytes: &Bytes| {
            let command = Self::decode(bytes)?;
            if let Self::SetParameters(parameters) = &command {
                check_rules(parameters)?;
            }
            Ok(command)
        };
        entry.commands.iter().map(decode).collect()
    }
}

impl LedgerState {
    /// Like [`LedgerState::apply_decoded_entry`], and decodes the commands first.
    pub fn apply_entry(
        &mut self,
        entry: &AppliedEntry,
        events: &mut Vec<Event>,
    ) -> Result<Vec<CommandResult>, FormatError> {
        Ok(self.apply_decoded_entry(entry, Command::decode_entry(entry)?, events))
    }
}
