//! The start of an input, which determines each member's seeds. Its digest is the input's *context*.
//!
//! | Field | Bytes | Content |
//! |---|---|---|
//! | Preamble | 17 | Version, nonce |
//! | Table ID | 8 | The [seed table](super::seed_table) from which the seeds derive, or zero |
//! | Records | 340, only without a table | The seeds, encrypted for each member |
//!
//! Without a table, a member's key gives a pad of six seeds and a key check. The first two are the
//! member's own seeds. Its *record* has its other four seeds, each XOR the pad, and the key check.

use std::array;

use bulwark_mpc::seeded_sharing::{
    MEMBER_SEED_COUNT, OWN_SEED_COUNT, SEED_COUNT, Seed, list_seed_indexes,
};
use bulwark_types::{
    GROUP_SIZE,
    ids::{Digest, SeedTableId},
};
use zeroize::Zeroizing;

use super::{
    envelope::{Binding, Nonce, PREAMBLE_LENGTH, append_preamble, parse_preamble},
    seed_table::{MasterSeed, derive_seed},
    share_keys::{KEY_CHECK_LENGTH, ShareKeys, apply_xor},
};

const PAD_LENGTH: usize = MEMBER_SEED_COUNT * size_of::<Seed>() + KEY_CHECK_LENGTH;
const OWN_SEEDS_LENGTH: usize = OWN_SEED_COUNT * size_of::<Seed>();
const RECORD_LENGTH: usize = PAD_LENGTH - OWN_SEEDS_LENGTH;
const NO_TABLE: SeedTableId = SeedTableId(0);

pub(crate) const fn get_prefix_length(has_table: bool) -> usize {
    let record_count = if has_table { 0 } else { GROUP_SIZE };
    PREAMBLE_LENGTH + size_of::<SeedTableId>() + record_count * RECORD_LENGTH
}

/// How the members of a group get their seeds.
#[derive(Clone, Copy)]
pub(crate) enum SeedSource<'a> {
    /// They have this table, with these master seeds of the bank.
    Table(SeedTableId, &'a [MasterSeed; SEED_COUNT]),
    /// Their records have `deal_seed(member, seed)` for each seed that is not their own.
    Records(&'a dyn Fn(usize, Seed) -> Seed),
}

/// Appends the prefix for the group with `member_keys` to `envelope`, and returns the seeds and the context.
pub(crate) fn append_seed_prefix(
    envelope: &mut Vec<u8>,
    member_keys: &[ShareKeys],
    source: SeedSource,
    binding: &Binding,
    nonce: &Nonce,
) -> (Zeroizing<[Seed; SEED_COUNT]>, Digest) {
    let start = envelope.len();
    append_preamble(envelope, nonce);
    match source {
        SeedSource::Table(id, master_seeds) => {
            envelope.extend(id.0.to_le_bytes());
            let context = binding.compute_digest(&envelope[start..]);
            let seeds = master_seeds
                .each_ref()
                .map(|seed| derive_seed(seed, &context));
            (Zeroizing::new(seeds), context)
        }
        SeedSource::Records(deal_seed) => {
            envelope.extend(NO_TABLE.0.to_le_bytes());
            let pads = array::from_fn(|member| member_keys[member].derive_pad(binding, nonce));
            let seeds = append_records(envelope, pads, deal_seed);
            (seeds, binding.compute_digest(&envelope[start..]))
        }
    }
}

fn append_records(
    envelope: &mut Vec<u8>,
    mut pads: [Zeroizing<[u8; PAD_LENGTH]>; GROUP_SIZE],
    deal_seed: &dyn Fn(usize, Seed) -> Seed,
) -> Zeroizing<[Seed; SEED_COUNT]> {
    let seeds: Zeroizing<[Seed; SEED_COUNT]> = Zeroizing::new(array::from_fn(|index| {
        pads[index / OWN_SEED_COUNT].as_chunks().0[index % OWN_SEED_COUNT]
    }));
    for (member, pad) in pads.iter_mut().enumerate() {
        let entries = (pad.chunks_exact_mut(size_of::<Seed>())).zip(list_seed_indexes(member));
        for (entry, index) in entries.skip(OWN_SEED_COUNT) {
            apply_xor(entry, &deal_seed(member, seeds[index]));
        }
        envelope.extend_from_slice(&pad[OWN_SEEDS_LENGTH..]);
    }
    seeds
}

#[derive(Clone, Copy)]
pub(crate) struct SeedPrefix<'a> {
    pub(crate) bytes: &'a [u8],
    nonce: &'a Nonce,
    pub(crate) table_id: Option<SeedTableId>,
}

impl<'a> SeedPrefix<'a> {
    /// Reads the start of `envelope`, and returns the bytes after the prefix too.
    pub(crate) fn parse(envelope: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (nonce, rest) = parse_preamble(envelope)?;
        let table_id = SeedTableId(u64::from_le_bytes(*rest.first_chunk()?));
        let table_id = (table_id != NO_TABLE).then_some(table_id);
        let (bytes, rest) = envelope.split_at_checked(get_prefix_length(table_id.is_some()))?;
        Some((
            Self {
                bytes,
                nonce,
                table_id,
            },
            rest,
        ))
    }

    /// Returns the record of `member` in a prefix without a table.
    fn get_record(&self, member: usize) -> &'a [u8] {
        let records = &self.bytes[PREAMBLE_LENGTH + size_of::<SeedTableId>()..];
        &records[member * RECORD_LENGTH..][..RECORD_LENGTH]
    }

    /// Returns the seeds in the record of `member`, or `None` if its key check is not that of `keys`.
    pub(crate) fn decrypt_seeds(
        &self,
        member: usize,
        keys: &ShareKeys,
        binding: &Binding,
    ) -> Option<Zeroizing<[Seed; MEMBER_SEED_COUNT]>> {
        let mut pad = keys.derive_pad::<PAD_LENGTH>(binding, self.nonce);
        apply_xor(&mut pad[OWN_SEEDS_LENGTH..], self.get_record(member));
        let (seeds, key_check) = pad.as_chunks();
        (key_check == [0; KEY_CHECK_LENGTH])
            .then(|| Zeroizing::new(array::from_fn(|index| seeds[index])))
    }
}
