//! The bytes of a sealed input. The input's kind and the job's candidate count fix every length,
//! so no length depends on a share, and a worker reads its part without decoding the rest.
//!
//! | Part | Content |
//! |---|---|
//! | Preamble | Version, sender key, the bank's signature of that key, nonce |
//! | One section for each candidate | Five digests for each mask, then a ciphertext for each member |
//! | MACs | For each candidate and member, a MAC of the preamble and all sections |
//!
//! A plaintext holds a share of each value, then a salt and a share for each mask. Shares are
//! 8 bytes, little-endian.

use aws_lc_rs::aead::NONCE_LEN;
use bulwark_mpc::field::Fp;

use super::VALUE_COUNT;
use crate::{
    GROUP_SIZE, MAX_ATTEMPT_COUNT,
    ids::{Digest, PublicKey},
    job::JobHeader,
    verdict::MaskShare,
    wire,
};

const ENVELOPE_VERSION: u8 = 2;
const SIGNATURE_LENGTH: usize = 64;
const PREAMBLE_LENGTH: usize = 1 + size_of::<PublicKey>() + SIGNATURE_LENGTH + NONCE_LEN;
const SHARE_LENGTH: usize = size_of::<u64>();
const VALUES_LENGTH: usize = VALUE_COUNT * SHARE_LENGTH;
const MASK_SHARE_LENGTH: usize = MaskShare::ENCODED_LENGTH;
const GCM_TAG_LENGTH: usize = 16;
pub(super) const MAC_LENGTH: usize = 16;
pub(super) const MAX_CIPHERTEXT_LENGTH: usize = InputKind::Application.get_ciphertext_length();

/// Which of a job's inputs an envelope is.
#[derive(Clone, Copy)]
pub(super) enum InputKind {
    Application,
    Position,
}

impl InputKind {
    /// Returns the digest that binds every ciphertext and MAC to the job and the kind. Their keys
    /// bind them to the bank.
    pub(super) fn compute_binding(self, header: &JobHeader) -> Digest {
        let context = match self {
            Self::Application => "bulwark v2 application binding",
            Self::Position => "bulwark v2 position binding",
        };
        Digest(blake3::derive_key(context, &wire::encode(header)))
    }

    pub(super) fn get_envelope_length(self, candidate_count: usize) -> usize {
        PREAMBLE_LENGTH + candidate_count * (self.get_section_length() + GROUP_SIZE * MAC_LENGTH)
    }

    const fn count_masks(self) -> usize {
        match self {
            Self::Application => MAX_ATTEMPT_COUNT,
            Self::Position => 0,
        }
    }

    const fn get_ciphertext_length(self) -> usize {
        VALUES_LENGTH + self.count_masks() * MASK_SHARE_LENGTH + GCM_TAG_LENGTH
    }

    fn get_mask_digests_length(self) -> usize {
        self.count_masks() * GROUP_SIZE * size_of::<Digest>()
    }

    fn get_section_length(self) -> usize {
        self.get_mask_digests_length() + GROUP_SIZE * self.get_ciphertext_length()
    }
}

/// The fields that all recipients share.
pub(super) struct Preamble<'a> {
    pub(super) sender_key: PublicKey,
    /// The bank's signature of `sender_key`.
    pub(super) key_signature: &'a [u8],
    /// Random, and the same for every recipient, since each recipient has its own key.
    pub(super) nonce: [u8; NONCE_LEN],
}

impl<'a> Preamble<'a> {
    pub(super) fn append_to(&self, envelope: &mut Vec<u8>) {
        envelope.push(ENVELOPE_VERSION);
        envelope.extend_from_slice(&self.sender_key.0);
        envelope.extend_from_slice(self.key_signature);
        envelope.extend_from_slice(&self.nonce);
    }

    /// Returns the preamble and the bytes after it.
    fn parse(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let rest = bytes.strip_prefix(&[ENVELOPE_VERSION])?;
        let (&sender_key, rest) = rest.split_first_chunk()?;
        let (key_signature, rest) = rest.split_at_checked(SIGNATURE_LENGTH)?;
        let (&nonce, rest) = rest.split_first_chunk()?;
        let preamble = Self {
            sender_key: PublicKey(sender_key),
            key_signature,
            nonce,
        };
        Some((preamble, rest))
    }
}

/// The parts of an envelope that one member of one candidate reads.
pub(super) struct MemberView<'a> {
    pub(super) preamble: Preamble<'a>,
    mask_digests: &'a [u8],
    pub(super) ciphertext: &'a [u8],
    /// What `mac` covers: everything except the MACs.
    pub(super) body: &'a [u8],
    pub(super) mac: &'a [u8],
}

impl<'a> MemberView<'a> {
    /// Returns `None` if `envelope` has another length or version, or an index is out of range.
    pub(super) fn parse(
        envelope: &'a [u8],
        kind: InputKind,
        candidate_count: usize,
        candidate_index: usize,
        member: usize,
    ) -> Option<Self> {
        if envelope.len() != kind.get_envelope_length(candidate_count) {
            return None;
        }
        let (body, macs) =
            envelope.split_at(envelope.len() - candidate_count * GROUP_SIZE * MAC_LENGTH);
        let (preamble, sections) = Preamble::parse(body)?;
        let section = (sections.chunks(kind.get_section_length())).nth(candidate_index)?;
        let (mask_digests, ciphertexts) = section.split_at(kind.get_mask_digests_length());
        Some(Self {
            preamble,
            mask_digests,
            ciphertext: (ciphertexts.chunks(kind.get_ciphertext_length())).nth(member)?,
            body,
            mac: (macs.chunks(MAC_LENGTH)).nth(candidate_index * GROUP_SIZE + member)?,
        })
    }

    /// Returns the digests of the five salted shares of the mask of `attempt`.
    pub(super) fn get_mask_digests(&self, attempt: u8) -> Option<[Digest; GROUP_SIZE]> {
        let (digests, _) = self.mask_digests.as_chunks();
        let (masks, _) = digests.as_chunks();
        Some(masks.get(usize::from(attempt))?.map(Digest))
    }
}

pub(super) fn append_plaintext<'a>(
    envelope: &mut Vec<u8>,
    value_shares: [Fp; VALUE_COUNT],
    mask_shares: impl Iterator<Item = &'a MaskShare>,
) {
    for share in value_shares {
        envelope.extend_from_slice(&share.value().to_le_bytes());
    }
    for share in mask_shares {
        envelope.extend_from_slice(&share.encode());
    }
}

pub(super) fn read_value_shares(plaintext: &[u8]) -> impl Iterator<Item = Fp> {
    let (shares, _) = plaintext.as_chunks::<SHARE_LENGTH>();
    (shares.iter().take(VALUE_COUNT)).map(|&bytes| Fp::new(u64::from_le_bytes(bytes)))
}

pub(super) fn read_mask_share(plaintext: &[u8], attempt: u8) -> Option<MaskShare> {
    let (shares, _) = plaintext.get(VALUES_LENGTH..)?.as_chunks();
    shares.get(usize::from(attempt)).map(MaskShare::decode)
}
