//! The preamble of a sealed input, and the bytes of an application. The job's candidate count fixes every
//! length, so no length depends on a share, and a worker reads its part without decoding the rest.
//!
//! | Part | Content |
//! |---|---|
//! | Preamble | Version, sender key, the bank's signature of that key, nonce |
//! | One section for each candidate | The digests, then a ciphertext for each member |
//! | MACs | For each candidate and member, a MAC of the preamble and all sections |
//!
//! A plaintext holds a salt and a share of
//! each amount, then a salt and a share for each mask. A section starts with five digests for the
//! amounts and five for each mask. Shares are 8 bytes, little-endian.

use std::slice::Chunks;

use aws_lc_rs::aead::NONCE_LEN;
use bulwark_mpc::loan::APPLICATION_AMOUNT_COUNT;

use crate::{
    GROUP_SIZE, MAX_ATTEMPT_COUNT,
    ids::{Digest, PublicKey},
    job::JobHeader,
    salted_shares::{SaltedShares, combine_digests},
    wire,
};

const ENVELOPE_VERSION: u8 = 3;
const SIGNATURE_LENGTH: usize = 64;
pub(super) const PREAMBLE_LENGTH: usize = 1 + size_of::<PublicKey>() + SIGNATURE_LENGTH + NONCE_LEN;
const AMOUNT_SHARES_LENGTH: usize = SaltedShares::<APPLICATION_AMOUNT_COUNT>::ENCODED_LENGTH;
const MASK_SHARE_LENGTH: usize = SaltedShares::<1>::ENCODED_LENGTH;
const GCM_TAG_LENGTH: usize = 16;
pub(super) const MAC_LENGTH: usize = 16;
pub(super) const CIPHERTEXT_LENGTH: usize = locate_mask_share(MAX_ATTEMPT_COUNT) + GCM_TAG_LENGTH;
const DIGESTS_LENGTH: usize = (1 + MAX_ATTEMPT_COUNT) * GROUP_SIZE * size_of::<Digest>();
const SECTION_LENGTH: usize = DIGESTS_LENGTH + GROUP_SIZE * CIPHERTEXT_LENGTH;

/// Which of a job's inputs an envelope is.
#[derive(Clone, Copy)]
pub(super) enum InputKind {
    Application,
    Position,
}

impl InputKind {
    /// Returns the digest that binds every ciphertext and MAC to the job and the kind. Their keys
    /// bind them to the bank. A position is sealed before the missing contributors are known.
    pub(super) fn compute_binding(self, header: &JobHeader) -> Digest {
        let (context, fields) = match self {
            Self::Application => ("bulwark v2 application binding", wire::encode(header)),
            Self::Position => (
                "bulwark v2 position binding",
                wire::encode(&header.get_requested_header()),
            ),
        };
        Digest(blake3::derive_key(context, &fields))
    }
}

pub(super) fn get_application_length(candidate_count: usize) -> usize {
    PREAMBLE_LENGTH + candidate_count * (SECTION_LENGTH + GROUP_SIZE * MAC_LENGTH)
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
    pub(super) fn parse(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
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

/// The parts of an application that one member of one candidate reads.
pub(super) struct ApplicationView<'a> {
    pub(super) preamble: Preamble<'a>,
    /// The sections of all candidates.
    sections: Chunks<'a, u8>,
    section: &'a [u8],
    pub(super) ciphertext: &'a [u8],
    /// What `mac` covers: everything except the MACs.
    pub(super) body: &'a [u8],
    pub(super) mac: &'a [u8],
}

impl<'a> ApplicationView<'a> {
    /// Returns `None` if `envelope` has another length or version, or an index is out of range.
    pub(super) fn parse(
        envelope: &'a [u8],
        candidate_count: usize,
        candidate_index: usize,
        member: usize,
    ) -> Option<Self> {
        if envelope.len() != get_application_length(candidate_count) {
            return None;
        }
        let (body, macs) =
            envelope.split_at(envelope.len() - candidate_count * GROUP_SIZE * MAC_LENGTH);
        let (preamble, sections) = Preamble::parse(body)?;
        let sections = sections.chunks(SECTION_LENGTH);
        let section = sections.clone().nth(candidate_index)?;
        let ciphertexts = &section[DIGESTS_LENGTH..];
        Some(Self {
            preamble,
            sections,
            section,
            ciphertext: (ciphertexts.chunks(CIPHERTEXT_LENGTH)).nth(member)?,
            body,
            mac: (macs.chunks(MAC_LENGTH)).nth(candidate_index * GROUP_SIZE + member)?,
        })
    }

    /// Returns the digests of this candidate's shares of an application's amounts.
    pub(super) fn get_amount_digests(&self) -> [Digest; GROUP_SIZE] {
        read_digests(self.section, 0)
    }

    /// Returns the commitment to all candidates' shares of an application's amounts.
    pub(super) fn compute_application_commitment(&self) -> Digest {
        combine_digests((self.sections.clone()).flat_map(|section| read_digests(section, 0)))
    }

    /// Returns the digests of the five salted shares of the mask of `attempt`.
    pub(super) fn get_mask_digests(&self, attempt: usize) -> Option<[Digest; GROUP_SIZE]> {
        (attempt < MAX_ATTEMPT_COUNT).then(|| read_digests(self.section, 1 + attempt))
    }
}

/// Returns the digests of the sharing `sharing_index` in a `section` of an application.
fn read_digests(section: &[u8], sharing_index: usize) -> [Digest; GROUP_SIZE] {
    let (digests, _) = section.as_chunks();
    std::array::from_fn(|member| Digest(digests[sharing_index * GROUP_SIZE + member]))
}

/// Returns the offset of the mask share of `attempt` in an application's plaintext.
pub(super) const fn locate_mask_share(attempt: usize) -> usize {
    AMOUNT_SHARES_LENGTH + attempt * MASK_SHARE_LENGTH
}
