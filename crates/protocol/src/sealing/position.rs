//! A position's seeds and range proof, from a bank to the members of one candidate.
//!
//! A member's key gives a pad of six seeds and a key check. The first two are the member's own
//! seeds. Its *record* has its other four seeds, each XOR the pad, and the key check.

mod layout;

use std::array;

use aws_lc_rs::aead::NONCE_LEN;
use bulwark_mpc::{
    field::Fp,
    range_proof,
    seeded_sharing::{MEMBER_SEED_COUNT, OWN_SEED_COUNT, SEED_COUNT, Seed, list_seed_indexes},
};
use zeroize::Zeroizing;

pub use self::layout::trim_lease;
pub(super) use self::layout::{PositionView, get_length};
use super::{VALUE_COUNT, envelope::PREAMBLE_LENGTH, share_keys::ShareKeys};
use crate::{GROUP_SIZE, ids::Digest, keys::compute_sha256};

/// Tells an input for another key from an altered one. The MAC alone decides whether it is used.
const KEY_CHECK_LENGTH: usize = 4;
const PAD_LENGTH: usize = MEMBER_SEED_COUNT * size_of::<Seed>() + KEY_CHECK_LENGTH;
const OWN_SEEDS_LENGTH: usize = OWN_SEED_COUNT * size_of::<Seed>();
const RECORD_LENGTH: usize = PAD_LENGTH - OWN_SEEDS_LENGTH;

fn derive_pad(
    keys: &ShareKeys,
    nonce: [u8; NONCE_LEN],
    binding: &Digest,
) -> Zeroizing<[u8; PAD_LENGTH]> {
    let mut pad = Zeroizing::new([0; PAD_LENGTH]);
    keys.fill_pad(nonce, binding, &mut *pad);
    pad
}

fn apply_xor(bytes: &mut [u8], other_bytes: &[u8]) {
    for (byte, other_byte) in bytes.iter_mut().zip(other_bytes) {
        *byte ^= other_byte;
    }
}

/// Returns the context of a range proof: the hash of all that determines the members' seeds.
fn compute_context(binding: &Digest, preamble: &[u8], records_digest: &Digest) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_keyed(&binding.0);
    hasher
        .update(preamble)
        .update(&records_digest.0)
        .finalize()
        .into()
}

/// Appends the section of the group with `member_keys` to `envelope`, which has the preamble.
pub(super) fn append_section(
    envelope: &mut Vec<u8>,
    member_keys: &[ShareKeys],
    nonce: [u8; NONCE_LEN],
    binding: &Digest,
    values: [u64; VALUE_COUNT],
    deal_seed: impl Fn(usize, Seed) -> Seed,
) {
    let mut pads: [_; GROUP_SIZE] =
        array::from_fn(|member| derive_pad(&member_keys[member], nonce, binding));
    let seeds: Zeroizing<[Seed; SEED_COUNT]> = Zeroizing::new(array::from_fn(|index| {
        pads[index / OWN_SEED_COUNT].as_chunks().0[index % OWN_SEED_COUNT]
    }));
    let start = envelope.len();
    for (member, pad) in pads.iter_mut().enumerate() {
        let entries = (pad.chunks_exact_mut(size_of::<Seed>())).zip(list_seed_indexes(member));
        for (entry, index) in entries.skip(OWN_SEED_COUNT) {
            apply_xor(entry, &deal_seed(member, seeds[index]));
        }
        envelope.extend_from_slice(&pad[OWN_SEEDS_LENGTH..]);
    }
    let records_digest = compute_sha256(&envelope[start..]);
    let context = compute_context(binding, &envelope[..PREAMBLE_LENGTH], &records_digest);
    layout::append_corrections(
        envelope,
        &range_proof::prove_amounts(values, &seeds, &context),
    );
}

/// Returns the seeds in `record`, or `None` if its key check is not that of `keys`.
pub(super) fn decrypt_seeds(
    keys: &ShareKeys,
    nonce: [u8; NONCE_LEN],
    binding: &Digest,
    record: &[u8],
) -> Option<Zeroizing<[Seed; MEMBER_SEED_COUNT]>> {
    let mut pad = derive_pad(keys, nonce, binding);
    apply_xor(&mut pad[OWN_SEEDS_LENGTH..], record);
    let (seeds, key_check) = pad.as_chunks();
    (key_check == [0; KEY_CHECK_LENGTH])
        .then(|| Zeroizing::new(array::from_fn(|index| seeds[index])))
}

/// Returns the circuit inputs of `member`, which has `seeds` of the position in `view`.
pub(super) fn derive_inputs(
    view: &PositionView,
    binding: &Digest,
    member: usize,
    seeds: &[Seed; MEMBER_SEED_COUNT],
) -> Zeroizing<[Fp; range_proof::INPUT_COUNT]> {
    let context = compute_context(binding, view.preamble, &view.records_digest);
    range_proof::derive_inputs(member, seeds, &context, &view.read_corrections())
}
