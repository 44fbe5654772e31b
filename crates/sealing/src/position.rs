//! The bytes of a sealed position: any book claim, and one independent *section* for each candidate.
//! A lease has only its own.
//!
//! | Field | Bytes | Content |
//! |---|---|---|
//! | Preamble | 17 | Version, nonce |
//! | Table ID | 8 | The [seed table](super::seed_table) from which the seeds derive, or zero |
//! | Records | 340, only without a table | The seeds, encrypted for each member |
//! | Corrections | 397 | The digits and the range proof, in 61 bits each |
//! | MACs | 60 | For each member, a MAC of the fields above |
//!
//! Without a table, a member's key gives a pad of six seeds and a key check. The first two are the
//! member's own seeds. Its *record* has its other four seeds, each XOR the pad, and the key check.

use std::array;

use bulwark_mpc::{
    field::{count_encoded_bytes, decode_elements, encode_elements},
    range_proof::{self, CORRECTION_COUNT, Corrections},
    seeded_sharing::{MEMBER_SEED_COUNT, OWN_SEED_COUNT, SEED_COUNT, Seed, list_seed_indexes},
};
use zeroize::Zeroizing;

use super::{
    VALUE_COUNT,
    envelope::{Binding, Nonce, PREAMBLE_LENGTH, append_preamble, parse_preamble},
    seed_table::{MasterSeed, derive_seed},
    share_keys::{KEY_CHECK_LENGTH, MAC_LENGTH, ShareKeys, apply_xor},
};
use bulwark_types::{
    GROUP_SIZE,
    ids::{GroupId, SeedTableId},
    job::{Job, SealedInput},
};

const PAD_LENGTH: usize = MEMBER_SEED_COUNT * size_of::<Seed>() + KEY_CHECK_LENGTH;
const OWN_SEEDS_LENGTH: usize = OWN_SEED_COUNT * size_of::<Seed>();
const RECORD_LENGTH: usize = PAD_LENGTH - OWN_SEEDS_LENGTH;
const CORRECTIONS_LENGTH: usize = count_encoded_bytes(CORRECTION_COUNT);
const MACS_LENGTH: usize = GROUP_SIZE * MAC_LENGTH;
const NO_TABLE: SeedTableId = SeedTableId(0);

/// Returns the length of a section.
pub(crate) const fn get_section_length(has_table: bool) -> usize {
    let records_length = if has_table {
        0
    } else {
        GROUP_SIZE * RECORD_LENGTH
    };
    PREAMBLE_LENGTH + size_of::<SeedTableId>() + records_length + CORRECTIONS_LENGTH + MACS_LENGTH
}

/// How the members of a candidate get their seeds.
pub(crate) enum SeedSource<'a> {
    /// They have this table, with these master seeds of the bank.
    Table(SeedTableId, &'a [MasterSeed; SEED_COUNT]),
    /// Their records have `deal_seed(member, seed)` for each seed that is not their own.
    Records(&'a dyn Fn(usize, Seed) -> Seed),
}

/// Appends the section of the group with `member_keys` to `envelope`.
pub(crate) fn append_section(
    envelope: &mut Vec<u8>,
    member_keys: &[ShareKeys],
    source: SeedSource,
    binding: &Binding,
    nonce: &Nonce,
    values: [u64; VALUE_COUNT],
) {
    let start = envelope.len();
    append_preamble(envelope, nonce);
    let (seeds, context) = match source {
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
    };
    let corrections = range_proof::prove_values(values, &seeds, &context.0);
    envelope.extend_from_slice(&encode_elements(&corrections));
    let body_digest = binding.compute_digest(&envelope[start..]);
    for keys in member_keys {
        envelope.extend(keys.compute_mac(&body_digest));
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

/// One candidate's part of a position.
#[derive(Clone, Copy)]
pub(crate) struct Section<'a> {
    pub(crate) bytes: &'a [u8],
    nonce: &'a Nonce,
    pub(crate) table_id: Option<SeedTableId>,
}

impl<'a> Section<'a> {
    /// Reads the start of `envelope`, and returns the bytes after the section too.
    fn parse_first(envelope: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (nonce, rest) = parse_preamble(envelope)?;
        let table_id = SeedTableId(u64::from_le_bytes(*rest.first_chunk()?));
        let table_id = (table_id != NO_TABLE).then_some(table_id);
        let (bytes, rest) = envelope.split_at_checked(get_section_length(table_id.is_some()))?;
        let section = Self {
            bytes,
            nonce,
            table_id,
        };
        Some((section, rest))
    }

    /// Returns the only section of `envelope`, or of two that of `candidate_index`.
    pub(crate) fn find(envelope: &'a [u8], candidate_index: usize) -> Option<Self> {
        match Self::parse_first(envelope)? {
            (section, []) => Some(section),
            (first, rest) => match Self::parse_first(rest)? {
                (second, []) => [first, second].get(candidate_index).copied(),
                _ => None,
            },
        }
    }

    /// Returns what the MACs cover.
    pub(crate) fn get_body(&self) -> &'a [u8] {
        &self.bytes[..self.bytes.len() - MACS_LENGTH]
    }

    /// Returns all that determines the seeds. Its digest is the context of the range proof.
    pub(crate) fn get_prefix(&self) -> &'a [u8] {
        &self.bytes[..self.bytes.len() - MACS_LENGTH - CORRECTIONS_LENGTH]
    }

    /// Returns the MAC of `member`, which must be below [`GROUP_SIZE`].
    pub(crate) fn get_mac(&self, member: usize) -> &'a [u8] {
        &self.bytes[self.get_body().len() + member * MAC_LENGTH..][..MAC_LENGTH]
    }

    /// Returns the record of `member` in a section without a table.
    pub(crate) fn get_record(&self, member: usize) -> &'a [u8] {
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

    /// Returns `None` if the encoding is not canonical.
    pub(crate) fn read_corrections(&self) -> Option<Corrections> {
        let corrections = decode_elements(&self.get_body()[self.get_prefix().len()..]).ok()?;
        corrections.try_into().ok()
    }
}

/// Returns `job` with only the claim and the section of `group` of each position. A malformed
/// position stays as it is.
pub fn trim_job(job: &Job, group: GroupId) -> Job {
    let Job {
        header,
        block_count,
        application,
        contributions,
    } = job;
    let candidate_index = (header.candidates.iter()).position(|&other| other == group);
    let trim_position = |input: &SealedInput| {
        let (claim, sections) = input.split_claim();
        match (
            claim,
            candidate_index.and_then(|index| Section::find(sections, index)),
        ) {
            (_, None) => input.clone(),
            (None, Some(section)) => SealedInput(input.0.slice_ref(section.bytes)),
            (Some(claim), Some(section)) => {
                SealedInput([&claim.encode_prefix(), section.bytes].concat().into())
            }
        }
    };
    Job {
        header: header.clone(),
        block_count: *block_count,
        application: application.clone(),
        contributions: contributions.iter().map(trim_position).collect(),
    }
}
