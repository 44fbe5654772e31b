//! A submitter's own name for a job, which the ledger stores and indexes and cannot read.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::Digest;

/// The most characters of a reference.
pub const MAX_REFERENCE_LENGTH: usize = 128;
/// The most bytes of [`SealedReference::ciphertext`]: UTF-8, and the authentication tag.
pub const MAX_CIPHERTEXT_BYTES: usize = 4 * MAX_REFERENCE_LENGTH + 16;
/// The text is padded to a multiple of this many bytes, so that usual references have one length.
const PADDING_STEP: usize = 64;
/// Occurs in no UTF-8 text.
const PADDING_BYTE: u8 = 0xff;

/// A reference in a job's header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedReference {
    /// A keyed digest of the text, and so the same in all of a bank's jobs that have this reference.
    pub digest: Digest,
    /// The padded text, under AES-256-GCM.
    pub ciphertext: Bytes,
}

fn build_cipher(key: &[u8; 32]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes");
    (
        LessSafeKey::new(key),
        Nonce::assume_unique_for_key([0; NONCE_LEN]),
    )
}

impl SealedReference {
    /// `key` must encrypt no other text.
    pub(crate) fn seal(text: &str, digest: Digest, key: &[u8; 32]) -> Self {
        let mut buffer = Vec::from(text);
        buffer.resize(text.len().next_multiple_of(PADDING_STEP), PADDING_BYTE);
        let (cipher, nonce) = build_cipher(key);
        (cipher.seal_in_place_append_tag(nonce, Aad::from(digest.0), &mut buffer))
            .expect("a reference is shorter than AES-GCM's limit");
        Self {
            digest,
            ciphertext: buffer.into(),
        }
    }

    /// Returns `None` unless `key` sealed this reference.
    pub(crate) fn open(&self, key: &[u8; 32]) -> Option<String> {
        let mut buffer = self.ciphertext.to_vec();
        let (cipher, nonce) = build_cipher(key);
        let padded_text = cipher
            .open_in_place(nonce, Aad::from(self.digest.0), &mut buffer)
            .ok()?;
        String::from_utf8(
            padded_text
                .split(|&byte| byte == PADDING_BYTE)
                .next()?
                .into(),
        )
        .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_key_opens_a_reference_and_padding_hides_its_length() {
        let longest_text = "𝄞".repeat(MAX_REFERENCE_LENGTH);
        for (text, expected_length) in [
            ("a", 80),
            ("loan 8841\0", 80),
            (&longest_text, MAX_CIPHERTEXT_BYTES),
        ] {
            let reference = SealedReference::seal(text, Digest([1; 32]), &[2; 32]);
            assert_eq!(reference.ciphertext.len(), expected_length);
            assert_eq!(reference.open(&[2; 32]).as_deref(), Some(text));
            assert_eq!(reference.open(&[3; 32]), None);
        }
    }
}
