//! The *section* of one row in an input of applications: the Shamir shares to which its receipt commits.
//!
//! | Field | Bytes | Content |
//! |---|---|---|
//! | Nonce | 16 | The [`VerdictNonce`], which also separates the pads of the input's rows |
//! | Options | 32 | The receipt's `options_commitment` |
//! | Digests | 320 | Each member's digest of its shares of the amounts, then of the mask |
//! | Ciphertexts | 560 | For each member, those salted shares and two blinding shares, XOR its pad |
//! | Degree proof | 46 | Of the amounts and the mask |
//!
//! A section has one length with and without a payoff.
//!
//! Invariant: all members that accept a section have shares of the same amounts and the same mask.

use std::array;

use bulwark_mpc::{
    degree_proof::{self, BLINDING_COUNT, PROOF_LENGTH},
    field::{ELEMENT_LENGTH, Fp},
};
use bulwark_programs::loan::APPLICATION_AMOUNT_COUNT;
use bulwark_types::{
    GROUP_SIZE,
    batch::{ApplicationFacts, VerdictNonce},
    ids::Digest,
    salted_shares::{SaltedShares, SaltedSharing, append_elements, combine_digests, read_elements},
};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::{
    envelope::Binding,
    share_keys::{ShareKeys, apply_xor},
};

const MASK_OFFSET: usize = SaltedShares::<APPLICATION_AMOUNT_COUNT>::ENCODED_LENGTH;
const BLINDING_OFFSET: usize = MASK_OFFSET + SaltedShares::<1>::ENCODED_LENGTH;
const CIPHERTEXT_LENGTH: usize = BLINDING_OFFSET + BLINDING_COUNT * ELEMENT_LENGTH;
const DIGESTS_LENGTH: usize = 2 * GROUP_SIZE * size_of::<Digest>();
pub(crate) const SECTION_LENGTH: usize = size_of::<VerdictNonce>()
    + size_of::<Digest>()
    + DIGESTS_LENGTH
    + GROUP_SIZE * CIPHERTEXT_LENGTH
    + PROOF_LENGTH;

/// All members' shares of one row.
pub(crate) struct RowSharing<'a> {
    pub(crate) verdict_nonce: VerdictNonce,
    pub(crate) options_commitment: Digest,
    pub(crate) amounts: &'a SaltedSharing<APPLICATION_AMOUNT_COUNT>,
    pub(crate) mask: &'a SaltedSharing<1>,
}

/// One member's shares of one row.
pub(crate) struct ApplicationShares {
    pub(crate) facts: ApplicationFacts,
    pub(crate) amounts: Zeroizing<[Fp; APPLICATION_AMOUNT_COUNT]>,
    pub(crate) mask: Zeroizing<Fp>,
    pub(crate) mask_commitment: Digest,
}

/// Returns the shares that the degree proof covers.
fn join_shares(
    amounts: &SaltedShares<APPLICATION_AMOUNT_COUNT>,
    mask: &SaltedShares<1>,
) -> Zeroizing<[Fp; APPLICATION_AMOUNT_COUNT + 1]> {
    Zeroizing::new(array::from_fn(|index| {
        *amounts.shares.get(index).unwrap_or(&mask.shares[0])
    }))
}

/// Appends the section of `sharing` to `input`, whose context is `context`. `input` must have the
/// capacity, or a reallocation would leave a plaintext behind.
pub(crate) fn append_section(
    input: &mut Vec<u8>,
    sharing: &RowSharing,
    member_keys: &[ShareKeys],
    context: &Digest,
    rng: &mut impl CryptoRng,
) -> ApplicationFacts {
    let &RowSharing {
        verdict_nonce,
        options_commitment,
        amounts,
        mask,
    } = sharing;
    let (start, binding) = (input.len(), Binding(context.0));
    let amount_digests = amounts.each_ref().map(SaltedShares::compute_digest);
    let mask_digests = mask.each_ref().map(SaltedShares::compute_digest);
    input.extend_from_slice(&verdict_nonce.0);
    input.extend_from_slice(&options_commitment.0);
    for digest in amount_digests.iter().chain(&mask_digests) {
        input.extend_from_slice(&digest.0);
    }
    let blinding = degree_proof::draw_blinding(rng);
    for (member, keys) in member_keys.iter().enumerate() {
        let plaintext_start = input.len();
        amounts[member].append_to(input);
        mask[member].append_to(input);
        append_elements(input, &blinding[member]);
        let pad = keys.derive_pad::<CIPHERTEXT_LENGTH>(&binding, &verdict_nonce.0);
        apply_xor(&mut input[plaintext_start..], &*pad);
    }
    let shares: [_; GROUP_SIZE] =
        array::from_fn(|member| join_shares(&amounts[member], &mask[member]));
    let proof = degree_proof::prove_degree(
        shares.each_ref().map(|shares| &shares[..]),
        &blinding,
        &binding.compute_digest(&input[start..]).0,
    );
    input.extend_from_slice(&degree_proof::encode_proof(&proof));
    ApplicationFacts {
        commitment: combine_digests(amount_digests),
        options_commitment,
        verdict_nonce,
    }
}

/// Returns the shares of `member` in an authentic `section`, if they match their digests and the degree proof.
pub(crate) fn read_section(
    section: &[u8; SECTION_LENGTH],
    member: usize,
    keys: &ShareKeys,
    context: &Digest,
) -> Option<ApplicationShares> {
    let binding = Binding(context.0);
    let (body, proof) = section.split_last_chunk()?;
    let (nonce, rest) = body.split_first_chunk()?;
    let (options_commitment, rest) = rest.split_first_chunk()?;
    let (digests, ciphertexts) = rest.split_at(DIGESTS_LENGTH);
    let [amount_digests, mask_digests]: [[Digest; GROUP_SIZE]; 2] = array::from_fn(|sharing| {
        array::from_fn(|member| Digest(digests.as_chunks().0[sharing * GROUP_SIZE + member]))
    });
    let mut plaintext = keys.derive_pad::<CIPHERTEXT_LENGTH>(&binding, nonce);
    apply_xor(
        &mut *plaintext,
        ciphertexts.chunks(CIPHERTEXT_LENGTH).nth(member)?,
    );
    let amounts = SaltedShares::decode(&*plaintext, amount_digests[member])?;
    let mask = SaltedShares::decode(&plaintext[MASK_OFFSET..], mask_digests[member])?;
    let is_consistent = degree_proof::is_valid_share(
        member,
        &*join_shares(&amounts, &mask),
        &Zeroizing::new(read_elements(&plaintext[BLINDING_OFFSET..])),
        &binding.compute_digest(body).0,
        &degree_proof::decode_proof(proof)?,
    );
    is_consistent.then(|| ApplicationShares {
        facts: ApplicationFacts {
            commitment: combine_digests(amount_digests),
            options_commitment: Digest(*options_commitment),
            verdict_nonce: VerdictNonce(*nonce),
        },
        amounts: amounts.shares.into(),
        mask: mask.shares[0].into(),
        mask_commitment: combine_digests(mask_digests),
    })
}

#[cfg(test)]
mod tests {
    use bulwark_types::{
        ids::{BankId, GroupId, WorkerId},
        keys::RootSecret,
        subject::RequestKey,
        testing::build_application,
        verdict::VerdictKey,
    };
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::share_keys::KeyContext;

    /// Otherwise a receipt could name other amounts, or another mask, than the members have used.
    #[test]
    fn application_share_other_than_its_digest_is_invalid() {
        let (rng, group) = (&mut ChaCha8Rng::seed_from_u64(1), GroupId(0));
        let secret = RootSecret::generate(rng);
        let keys: [_; GROUP_SIZE] = array::from_fn(|member| {
            let context = KeyContext {
                bank: BankId(0),
                verifying_key: secret.derive_verifying_key(),
                worker: WorkerId {
                    group,
                    member: member as u8,
                },
                sealing_key: RootSecret::generate(rng).derive_sealing_key(),
            };
            (context.agree_as_bank(&secret.derive_bank_agreement_key())).unwrap()
        });
        let amounts = RequestKey([1; 32]).share_application(&build_application(&[5; 4]), group);
        let mask = &VerdictKey::from_bytes([2; 32])
            .derive_mask(group, 0)
            .sharing;
        let sharing = RowSharing {
            verdict_nonce: VerdictNonce([3; 16]),
            options_commitment: Digest::default(),
            amounts: &amounts,
            mask,
        };
        let (mut original, context) = (Vec::new(), Digest([4; 32]));
        let blinding = degree_proof::draw_blinding(&mut rng.clone());
        append_section(&mut original, &sharing, &keys, &context, rng);
        let shares: [_; GROUP_SIZE] =
            array::from_fn(|member| join_shares(&amounts[member], &mask[member]));

        for digest_index in 0..2 * GROUP_SIZE {
            let mut section = original[..SECTION_LENGTH - PROOF_LENGTH].to_vec();
            section[size_of::<VerdictNonce>() + (1 + digest_index) * size_of::<Digest>()] ^= 1;
            // A new degree proof fits the changed section, so only the digest can refuse it.
            let proof = degree_proof::prove_degree(
                shares.each_ref().map(|shares| &shares[..]),
                &blinding,
                &Binding(context.0).compute_digest(&section).0,
            );
            section.extend_from_slice(&degree_proof::encode_proof(&proof));
            for (member, keys) in keys.iter().enumerate() {
                let result = read_section(section[..].try_into().unwrap(), member, keys, &context);
                assert_eq!(
                    result.is_none(),
                    member == digest_index % GROUP_SIZE,
                    "digest {digest_index}, member {member}"
                );
            }
        }
    }
}
