//! What an application and a position have in common: a preamble, and digests that bind them to a job.

use bulwark_types::{
    batch::InputKind,
    book::BookClaim,
    ids::{Digest, compute_joined_sha256},
    job::JobHeader,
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

/// Binds every pad, seed and MAC to the job and the kind of input. Their keys bind them to the bank.
#[derive(Clone, Copy)]
pub(crate) struct Binding(pub(crate) [u8; 32]);

impl Binding {
    pub(crate) fn for_application(header: &JobHeader) -> Self {
        let fields = header.encode_as_released();
        Self(blake3::derive_key(
            "bulwark v4 application binding",
            &fields,
        ))
    }

    /// `header_digest` is that of the header of exactly the input's rows.
    pub(crate) fn for_batch(header_digest: &Digest, kind: InputKind) -> Self {
        let label: &[u8] = match kind {
            InputKind::Positions => b"bulwark v6 positions binding",
            InputKind::Applications => b"bulwark v6 applications binding",
        };
        Self(compute_joined_sha256([label, &header_digest.0]).0)
    }

    /// No range proof of an application can pass as the submitter's position.
    pub(crate) fn for_range_proof(header: &JobHeader) -> Self {
        let fields = header.encode_as_released();
        Self(blake3::derive_key(
            "bulwark v4 range proof binding",
            &fields,
        ))
    }

    /// A position is sealed before the missing contributors are known.
    pub(crate) fn for_position(header: &JobHeader) -> Self {
        let fields = header.get_requested_header().encode_as_released();
        Self(blake3::derive_key("bulwark v4 position binding", &fields))
    }

    /// Also binds a position to the book that it claims to be from, so no submitter changes or removes that.
    pub(super) fn with_claim(self, claim: Option<BookClaim>) -> Self {
        claim.map_or(self, |claim| {
            Self(blake3::keyed_hash(&self.0, &claim.encode_prefix()).into())
        })
    }

    /// Returns the SHA-256 of the binding and `bytes`.
    pub(crate) fn compute_digest(&self, bytes: &[u8]) -> Digest {
        compute_joined_sha256([&self.0, bytes])
    }
}
