//! The fixed-size form in which an index of positions stores a borrower.

use std::fmt;

use bytemuck::{Pod, Zeroable};
use sha2::{Digest, Sha256};
use zeroize::Zeroize;

const IDENTITY_LENGTH: usize = 12;

/// Equal for all spellings of one borrower, in every process. `Debug` does not reveal it.
///
/// A key text of up to 11 bytes is stored as it is, and a longer one as 95 bits of its SHA-256. So no
/// submitter can construct an ID with its own query budget and another borrower's position.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Zeroize, Pod, Zeroable)]
#[repr(C)]
pub struct BorrowerKey {
    identity: [u32; IDENTITY_LENGTH / 4],
    /// Tells apart free-form IDs with one key text. It is 0 under declared schemes.
    variant: u32,
}

impl BorrowerKey {
    /// `distinct_text` differs from `key_text` only for a free-form ID with punctuation.
    pub(super) fn new(key_text: &str, distinct_text: &str) -> Self {
        let mut bytes = [0; IDENTITY_LENGTH];
        if key_text.len() < IDENTITY_LENGTH {
            bytes[..key_text.len()].copy_from_slice(key_text.as_bytes());
            bytes[IDENTITY_LENGTH - 1] = key_text.len() as u8;
        } else {
            bytes.copy_from_slice(&Sha256::digest(key_text)[..IDENTITY_LENGTH]);
            bytes[IDENTITY_LENGTH - 1] |= 0x80;
        }
        let (words, _) = bytes.as_chunks();
        Self {
            identity: std::array::from_fn(|index| u32::from_le_bytes(words[index])),
            variant: match distinct_text == key_text {
                true => 0,
                false => xxhash_rust::xxh3::xxh3_64(distinct_text.as_bytes()) as u32 | 1,
            },
        }
    }

    /// Returns a uniform hash, which confusable keys share.
    #[inline]
    pub fn get_hash(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.identity.map(u32::to_le_bytes).as_flattened())
    }

    /// Returns whether two free-form IDs differ only in punctuation, as `ab-12` and `ab12` do. They can
    /// be one borrower or two. Confusable keys are adjacent in the order of keys.
    #[inline]
    pub fn is_confusable_with(&self, other: &Self) -> bool {
        self.identity == other.identity && self.variant != other.variant
    }
}

impl fmt::Debug for BorrowerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BorrowerKey(..)")
    }
}
