//! The bytes of a sealed application. The job's candidates and their seed tables fix every length, so no
//! length depends on a share, and a worker reads its part without decoding the rest.
//!
//! | Part | Content |
//! |---|---|
//! | Preamble | Version, nonce |
//! | One section for each candidate | The digests, then a ciphertext for each member |
//! | Degree proofs | For each candidate, the polynomials of its [degree proof](bulwark_mpc::degree_proof) |
//! | Range proofs | Two [positions](super::position) of one length, with the proven values of the amounts |
//! | MACs | For each candidate and member, a MAC of all the above |
//!
//! A plaintext holds a salt and a share of each amount, a salt and a share for each mask, the proof's
//! blinding shares and the key check. A section starts with five digests for the amounts and five for
//! each mask. Field elements are 8 bytes, little-endian.

use std::{array, slice::Chunks};

use bulwark_mpc::{
    degree_proof::{self, BLINDING_COUNT},
    field::{ELEMENT_LENGTH, Fp},
    shamir::Polynomial,
};
use bulwark_programs::loan::{LOAN_AMOUNT_COUNT, LOAN_PROOF_COUNT};
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::{
    envelope::{Binding, Nonce, PREAMBLE_LENGTH, append_preamble, parse_preamble},
    share_keys::{KEY_CHECK_LENGTH, MAC_LENGTH, ShareKeys, apply_xor},
};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE, MAX_ATTEMPT_COUNT,
    ids::Digest,
    job::SealedInput,
    salted_shares::{SaltedShares, SaltedSharing, append_elements, combine_digests, read_elements},
    verdict::Mask,
};

const AMOUNT_SHARES_LENGTH: usize = SaltedShares::<LOAN_AMOUNT_COUNT>::ENCODED_LENGTH;
const MASK_SHARE_LENGTH: usize = SaltedShares::<1>::ENCODED_LENGTH;
pub(crate) const BLINDING_OFFSET: usize = locate_mask_share(MAX_ATTEMPT_COUNT);
const CIPHERTEXT_LENGTH: usize =
    BLINDING_OFFSET + BLINDING_COUNT * ELEMENT_LENGTH + KEY_CHECK_LENGTH;
const DIGESTS_LENGTH: usize = (1 + MAX_ATTEMPT_COUNT) * GROUP_SIZE * size_of::<Digest>();
const SECTION_LENGTH: usize = DIGESTS_LENGTH + GROUP_SIZE * CIPHERTEXT_LENGTH;
const POLYNOMIAL_LENGTH: usize = GROUP_QUORUM * ELEMENT_LENGTH;
const PROOF_LENGTH: usize = BLINDING_COUNT * POLYNOMIAL_LENGTH;

/// Returns the length without the range proofs.
fn get_length(candidate_count: usize) -> usize {
    PREAMBLE_LENGTH + candidate_count * (SECTION_LENGTH + PROOF_LENGTH + GROUP_SIZE * MAC_LENGTH)
}

/// What one candidate gets of an application.
pub(crate) struct CandidateShares<'a> {
    pub(crate) member_keys: &'a [ShareKeys],
    pub(crate) amounts: SaltedSharing<LOAN_AMOUNT_COUNT>,
    pub(crate) masks: [Mask; MAX_ATTEMPT_COUNT],
}

pub(crate) fn encode_application(
    binding: &Binding,
    candidates: &[CandidateShares],
    range_proofs: &[u8],
    rng: &mut impl CryptoRng,
) -> SealedInput {
    let nonce = rng.random();
    let blindings = Vec::from_iter(candidates.iter().map(|_| degree_proof::draw_blinding(rng)));
    // The capacity is exact, so no reallocation leaves a copy of a plaintext behind.
    let mut envelope = Vec::with_capacity(get_length(candidates.len()) + range_proofs.len());
    append_preamble(&mut envelope, &nonce);
    for (candidate, blinding) in candidates.iter().zip(&blindings) {
        let mask_shares = candidate.masks.iter().flat_map(|mask| mask.sharing.iter());
        let digests = (candidate.amounts.iter().map(SaltedShares::compute_digest))
            .chain(mask_shares.map(SaltedShares::compute_digest));
        envelope.extend(digests.flat_map(|digest| digest.0));
        for (member, keys) in candidate.member_keys.iter().enumerate() {
            let start = envelope.len();
            candidate.amounts[member].append_to(&mut envelope);
            for mask in &candidate.masks {
                mask.sharing[member].append_to(&mut envelope);
            }
            append_elements(&mut envelope, &blinding[member]);
            envelope.extend([0; KEY_CHECK_LENGTH]);
            let pad = keys.derive_pad::<CIPHERTEXT_LENGTH>(binding, &nonce);
            apply_xor(&mut envelope[start..], &*pad);
        }
    }
    let context = binding.compute_digest(&envelope);
    for (candidate, blinding) in candidates.iter().zip(&blindings) {
        let shares = (candidate.amounts.each_ref()).map(|amounts| &amounts.shares[..]);
        for polynomial in degree_proof::prove_degree(shares, blinding, &context.0) {
            append_elements(&mut envelope, &polynomial.0);
        }
    }
    envelope.extend_from_slice(range_proofs);
    let body_digest = binding.compute_digest(&envelope);
    for keys in candidates
        .iter()
        .flat_map(|candidate| candidate.member_keys)
    {
        envelope.extend(keys.compute_mac(&body_digest));
    }
    SealedInput(envelope.into())
}

/// The parts of an application that one member of one candidate reads.
pub(crate) struct ApplicationView<'a> {
    member: usize,
    /// The same for every recipient, since each has its own key.
    nonce: &'a Nonce,
    /// The sections of all candidates.
    sections: Chunks<'a, u8>,
    section: &'a [u8],
    pub(crate) ciphertext: &'a [u8],
    /// The preamble and the sections, which determine every share.
    pub(crate) prefix: &'a [u8],
    pub(crate) proof: &'a [u8],
    pub(crate) range_proofs: [&'a [u8]; LOAN_PROOF_COUNT],
    /// What `mac` covers: everything except the MACs.
    pub(crate) body: &'a [u8],
    pub(crate) mac: &'a [u8],
}

impl<'a> ApplicationView<'a> {
    /// Returns `None` if `envelope` is too short or has another version, or an index is out of range.
    pub(crate) fn parse(
        envelope: &'a [u8],
        candidate_count: usize,
        candidate_index: usize,
        member: usize,
    ) -> Option<Self> {
        let range_proofs_length = envelope.len().checked_sub(get_length(candidate_count))?;
        let (body, macs) =
            envelope.split_at(envelope.len() - candidate_count * GROUP_SIZE * MAC_LENGTH);
        let (head, range_proofs) = body.split_at(body.len() - range_proofs_length);
        let (prefix, proofs) = head.split_at(head.len() - candidate_count * PROOF_LENGTH);
        let (nonce, sections) = parse_preamble(prefix)?;
        let sections = sections.chunks(SECTION_LENGTH);
        let section = sections.clone().nth(candidate_index)?;
        let ciphertexts = &section[DIGESTS_LENGTH..];
        Some(Self {
            member,
            nonce,
            sections,
            section,
            ciphertext: (ciphertexts.chunks(CIPHERTEXT_LENGTH)).nth(member)?,
            prefix,
            proof: proofs.chunks(PROOF_LENGTH).nth(candidate_index)?,
            range_proofs: range_proofs.split_at(range_proofs_length / 2).into(),
            body,
            mac: (macs.chunks(MAC_LENGTH)).nth(candidate_index * GROUP_SIZE + member)?,
        })
    }

    /// Returns the plaintext, or `None` if its key check is not that of `keys`.
    pub(crate) fn decrypt_shares(
        &self,
        keys: &ShareKeys,
        binding: &Binding,
    ) -> Option<Zeroizing<[u8; CIPHERTEXT_LENGTH]>> {
        let mut plaintext = keys.derive_pad(binding, self.nonce);
        apply_xor(&mut *plaintext, self.ciphertext);
        (plaintext.ends_with(&[0; KEY_CHECK_LENGTH])).then_some(plaintext)
    }

    /// Returns the member's shares of the amounts, if they match their digest and the degree proof.
    pub(crate) fn read_amounts(
        &self,
        plaintext: &[u8; CIPHERTEXT_LENGTH],
        binding: &Binding,
    ) -> Option<Zeroizing<[Fp; LOAN_AMOUNT_COUNT]>> {
        let digest = read_digests(self.section, 0)[self.member];
        let shares = Zeroizing::new(SaltedShares::decode(plaintext, digest)?.shares);
        let blinding = Zeroizing::new(read_elements(&plaintext[BLINDING_OFFSET..]));
        let proof = array::from_fn(|index| {
            Polynomial(read_elements(&self.proof[index * POLYNOMIAL_LENGTH..]))
        });
        let context = binding.compute_digest(self.prefix);
        degree_proof::is_valid_share(self.member, &*shares, &blinding, &context.0, &proof)
            .then_some(shares)
    }

    /// Returns the member's share of the mask of `attempt`, if it matches its digest, and the
    /// commitment to all five.
    pub(crate) fn read_mask(
        &self,
        plaintext: &[u8; CIPHERTEXT_LENGTH],
        attempt: usize,
    ) -> Option<(Fp, Digest)> {
        let digests =
            (attempt < MAX_ATTEMPT_COUNT).then(|| read_digests(self.section, 1 + attempt))?;
        let bytes = &plaintext[locate_mask_share(attempt)..];
        let [share] = SaltedShares::decode(bytes, digests[self.member])?.shares;
        Some((share, combine_digests(digests)))
    }

    /// Returns the commitment to all candidates' shares of an application's amounts.
    pub(crate) fn compute_application_commitment(&self) -> Digest {
        combine_digests((self.sections.clone()).flat_map(|section| read_digests(section, 0)))
    }
}

/// Returns the digests of the sharing `sharing_index` in a `section` of an application.
fn read_digests(section: &[u8], sharing_index: usize) -> [Digest; GROUP_SIZE] {
    let (digests, _) = section.as_chunks();
    array::from_fn(|member| Digest(digests[sharing_index * GROUP_SIZE + member]))
}

/// Returns the offset of the mask share of `attempt` in an application's plaintext.
const fn locate_mask_share(attempt: usize) -> usize {
    AMOUNT_SHARES_LENGTH + attempt * MASK_SHARE_LENGTH
}
