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

use bulwark_mpc::{
    field::{count_encoded_bytes, decode_elements, encode_elements},
    range_proof::{self, CORRECTION_COUNT, Corrections},
};

use super::{
    VALUE_COUNT,
    envelope::{Binding, Nonce},
    seed_prefix::{SeedPrefix, SeedSource, append_seed_prefix, get_prefix_length},
    share_keys::{MAC_LENGTH, ShareKeys},
};
use bulwark_types::{
    GROUP_SIZE,
    ids::GroupId,
    job::{Job, SealedInput},
};

const CORRECTIONS_LENGTH: usize = count_encoded_bytes(CORRECTION_COUNT);
const MACS_LENGTH: usize = GROUP_SIZE * MAC_LENGTH;

/// Returns the length of a section.
pub(crate) const fn get_section_length(has_table: bool) -> usize {
    get_prefix_length(has_table) + CORRECTIONS_LENGTH + MACS_LENGTH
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
    let (seeds, context) = append_seed_prefix(envelope, member_keys, source, binding, nonce);
    let corrections = range_proof::prove_values(values, &seeds, &context.0);
    envelope.extend_from_slice(&encode_elements(&corrections));
    let body_digest = binding.compute_digest(&envelope[start..]);
    for keys in member_keys {
        envelope.extend(keys.compute_mac(&body_digest));
    }
}

/// One candidate's part of a position.
#[derive(Clone, Copy)]
pub(crate) struct Section<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) prefix: SeedPrefix<'a>,
}

impl<'a> Section<'a> {
    /// Reads the start of `envelope`, and returns the bytes after the section too.
    fn parse_first(envelope: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (prefix, _) = SeedPrefix::parse(envelope)?;
        let length = get_section_length(prefix.table_id.is_some());
        let (bytes, rest) = envelope.split_at_checked(length)?;
        Some((Self { bytes, prefix }, rest))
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

    /// Returns the MAC of `member`, which must be below [`GROUP_SIZE`].
    pub(crate) fn get_mac(&self, member: usize) -> &'a [u8] {
        &self.bytes[self.get_body().len() + member * MAC_LENGTH..][..MAC_LENGTH]
    }

    /// Returns `None` if the encoding is not canonical.
    pub(crate) fn read_corrections(&self) -> Option<Corrections> {
        let corrections = decode_elements(&self.get_body()[self.prefix.bytes.len()..]).ok()?;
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
