//! A group's 3-of-5 FROST(Ed25519) key: its generation and the refresh of its shares without a dealer,
//! the repair of a lost share, and signing. Nothing here opens a socket, touches a disk or reads a clock.

mod batch;
mod generation;
mod key_file;
mod key_share;
mod manager;
mod repair;
mod share_sum;
#[cfg(feature = "testing")]
pub mod testing;
mod versions;

use bulwark_types::GROUP_SIZE;
use frost_ed25519::{Identifier, rand_core};
use rand::CryptoRng;

pub use crate::{
    batch::{BatchCommitment, BatchNonces, BatchSigner, PartialSignature},
    key_file::check_key_file_version,
    key_share::KeyShare,
    manager::{KeyAction, KeyManager, KeyMessage},
    share_sum::add_shares,
};

/// A signing, key generation or repair step failed.
#[derive(Debug, thiserror::Error)]
pub enum SigningError {
    /// The FROST library rejected a value.
    #[error("FROST: {0}")]
    Frost(#[from] frost_ed25519::Error),
    /// A member index is not below the group size.
    #[error("member index {0} is not below {GROUP_SIZE}")]
    InvalidMember(u8),
    /// A stored key share or a message is malformed.
    #[error(transparent)]
    Decode(#[from] bulwark_types::wire::DecodeError),
    /// The key file's checksum is wrong.
    #[error("the key file is corrupt")]
    CorruptKeyFile,
    /// The key file is of a format that another build wrote.
    #[error("the key file has format version {0}, expected at most {expected}", expected = key_file::KEY_FILE_VERSION)]
    UnsupportedKeyFile(u8),
    /// A secret share is not the one that the group's public key package lists.
    #[error("the key share does not match the member's verifying share")]
    WrongShare,
    /// Another signer uses a refreshed share, and this member has none of that version.
    #[error("this member lacks the share of key generation {0} that another signer uses")]
    MissingShareVersion(u32),
}

fn get_identifier(member: u8) -> Result<Identifier, SigningError> {
    if usize::from(member) >= GROUP_SIZE {
        return Err(SigningError::InvalidMember(member));
    }
    Ok(Identifier::try_from(u16::from(member) + 1)?)
}

fn list_peers(member: u8) -> impl Iterator<Item = u8> {
    (0..GROUP_SIZE as u8).filter(move |&peer| peer != member)
}

/// Presents a generator through the `rand_core` version that the FROST library uses.
struct FrostRng<'a, R>(&'a mut R);

impl<R: CryptoRng> rand_core::CryptoRng for FrostRng<'_, R> {}

impl<R: CryptoRng> rand_core::RngCore for FrostRng<'_, R> {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    fn fill_bytes(&mut self, destination: &mut [u8]) {
        self.0.fill_bytes(destination);
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), rand_core::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}
