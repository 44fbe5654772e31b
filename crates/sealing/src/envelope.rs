//! What all inputs have in common: a preamble, and digests that bind them to their rows.

use bulwark_types::{
    batch::InputKind,
    ids::{Digest, compute_joined_sha256},
};

const ENVELOPE_VERSION: u8 = 4;
/// The version and the nonce.
pub(crate) const PREAMBLE_LENGTH: usize = 1 + size_of::<Nonce>();

/// Random. It separates the answers to repeated requests, which have the same header.
pub(crate) type Nonce = [u8; 16];

pub(crate) fn append_preamble(envelope: &mut Vec<u8>, nonce: &Nonce) {
    envelope.push(ENVELOPE_VERSION);
    envelope.extend_from_slice(nonce);
}

/// Returns the nonce and the bytes after it, or `None` for another version.
pub(crate) fn parse_preamble(bytes: &[u8]) -> Option<(&Nonce, &[u8])> {
    bytes.strip_prefix(&[ENVELOPE_VERSION])?.split_first_chunk()
}

/// Binds every pad, seed and MAC to the rows and the kind of input. Their keys bind them to the bank.
#[derive(Clone, Copy)]
pub(crate) struct Binding(pub(crate) [u8; 32]);

impl Binding {
    /// `header_digest` is that of the header of exactly the input's rows.
    pub(crate) fn for_batch(header_digest: &Digest, kind: InputKind) -> Self {
        let label: &[u8] = match kind {
            InputKind::Positions => b"bulwark v6 positions binding",
            InputKind::Applications => b"bulwark v6 applications binding",
        };
        Self(compute_joined_sha256([label, &header_digest.0]).0)
    }

    /// Returns the SHA-256 of the binding and `bytes`.
    pub(crate) fn compute_digest(&self, bytes: &[u8]) -> Digest {
        compute_joined_sha256([&self.0, bytes])
    }
}
