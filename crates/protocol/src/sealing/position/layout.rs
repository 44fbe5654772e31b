//! The bytes of a sealed position. The form and the job's candidate count fix every length.
//!
//! A candidate's *section* is a record for each member, then the corrections of the range proof, in
//! 61 bits each. A lease carries only the parts that its recipient reads, and digests of the others.
//!
//! | Form | From, to | After the preamble |
//! |---|---|---|
//! | Whole | Bank, ledger | Each candidate's section, then each candidate's five MACs |
//! | Group | Ledger, king | The section, the digest of the other candidate's section, five MACs |
//! | Member | King, member | The record, the corrections, the digest of the other section, the digest of the five records, the MAC |
//!
//! A job with one candidate has no other section, so its whole form is also its group form.

use std::{array, sync::Arc};

use bulwark_mpc::{
    field::Fp,
    range_proof::{CORRECTION_COUNT, Corrections},
};

use super::RECORD_LENGTH;
use crate::{
    GROUP_SIZE, MAX_CANDIDATE_COUNT,
    ids::Digest,
    job::{Job, Lease, SealedInput},
    keys::compute_sha256,
    sealing::envelope::{MAC_LENGTH, PREAMBLE_LENGTH},
};

const ELEMENT_BIT_COUNT: usize = Fp::MODULUS.count_ones() as usize;
const CORRECTIONS_LENGTH: usize = (CORRECTION_COUNT * ELEMENT_BIT_COUNT).div_ceil(8);
const RECORDS_LENGTH: usize = GROUP_SIZE * RECORD_LENGTH;
const SECTION_LENGTH: usize = RECORDS_LENGTH + CORRECTIONS_LENGTH;
const GROUP_MACS_LENGTH: usize = GROUP_SIZE * MAC_LENGTH;
const DIGEST_LENGTH: usize = size_of::<Digest>();

/// Returns the length of the whole form.
pub(in crate::sealing) const fn get_length(candidate_count: usize) -> usize {
    PREAMBLE_LENGTH + candidate_count * (SECTION_LENGTH + GROUP_MACS_LENGTH)
}

/// Appends `corrections` as one little-endian integer.
pub(super) fn append_corrections(envelope: &mut Vec<u8>, corrections: &Corrections) {
    let mut bytes = [0; CORRECTIONS_LENGTH + size_of::<u128>()];
    for (index, correction) in corrections.iter().enumerate() {
        let (start, shift) = (index * ELEMENT_BIT_COUNT / 8, index * ELEMENT_BIT_COUNT % 8);
        let word = u128::from(correction.value()) << shift | u128::from(bytes[start]);
        bytes[start..][..size_of::<u128>()].copy_from_slice(&word.to_le_bytes());
    }
    envelope.extend_from_slice(&bytes[..CORRECTIONS_LENGTH]);
}

fn compute_section_digest(records_digest: &Digest, corrections: &[u8]) -> Digest {
    compute_sha256(&[&records_digest.0, corrections].concat())
}

/// The parts of a position that one candidate reads.
#[derive(Clone, Copy)]
pub(in crate::sealing) struct PositionView<'a> {
    pub(in crate::sealing) preamble: &'a [u8],
    candidate_index: usize,
    /// Whether `records` and `macs` are one member's.
    is_member_form: bool,
    records: &'a [u8],
    pub(super) records_digest: Digest,
    corrections: &'a [u8],
    other_section_digest: Option<Digest>,
    macs: &'a [u8],
}

impl<'a> PositionView<'a> {
    /// Reads any form. Returns `None` if `envelope` has another length, or an index is out of range.
    pub(in crate::sealing) fn parse(
        envelope: &'a [u8],
        candidate_count: usize,
        candidate_index: usize,
    ) -> Option<Self> {
        if candidate_index >= candidate_count || candidate_count > MAX_CANDIDATE_COUNT {
            return None;
        }
        let (preamble, mut rest) = envelope.split_at_checked(PREAMBLE_LENGTH)?;
        let has_other_section = candidate_count == MAX_CANDIDATE_COUNT;
        if has_other_section && envelope.len() == get_length(candidate_count) {
            let (sections, macs) = rest.split_at(candidate_count * SECTION_LENGTH);
            let [(records, corrections), other] =
                [candidate_index, 1 - candidate_index].map(|index| {
                    sections[index * SECTION_LENGTH..][..SECTION_LENGTH].split_at(RECORDS_LENGTH)
                });
            return Some(Self {
                preamble,
                candidate_index,
                is_member_form: false,
                records,
                records_digest: compute_sha256(records),
                corrections,
                other_section_digest: Some(compute_section_digest(
                    &compute_sha256(other.0),
                    other.1,
                )),
                macs: &macs[candidate_index * GROUP_MACS_LENGTH..][..GROUP_MACS_LENGTH],
            });
        }
        let is_member_form = envelope.len() < get_length(1);
        let member_count = if is_member_form { 1 } else { GROUP_SIZE };
        let records = rest.split_off(..member_count * RECORD_LENGTH)?;
        let corrections = rest.split_off(..CORRECTIONS_LENGTH)?;
        let mut read_digest = || Some(Digest(rest.split_off(..DIGEST_LENGTH)?.try_into().ok()?));
        let other_section_digest = match has_other_section {
            true => Some(read_digest()?),
            false => None,
        };
        let records_digest = match is_member_form {
            true => read_digest()?,
            false => compute_sha256(records),
        };
        (rest.len() == member_count * MAC_LENGTH).then_some(Self {
            preamble,
            candidate_index,
            is_member_form,
            records,
            records_digest,
            corrections,
            other_section_digest,
            macs: rest,
        })
    }

    /// Returns the member form of `member`, or the group form.
    fn encode(&self, member: Option<usize>) -> SealedInput {
        let [other_section_digest, records_digest] = [
            self.other_section_digest,
            member.map(|_| self.records_digest),
        ];
        let parts = [
            self.preamble,
            member.map_or(self.records, |member| self.get_record(member)),
            self.corrections,
            other_section_digest
                .as_ref()
                .map_or(&[], |digest| &digest.0),
            records_digest.as_ref().map_or(&[], |digest| &digest.0),
            member.map_or(self.macs, |member| self.get_mac(member)),
        ];
        SealedInput(parts.concat().into())
    }

    /// Returns the record of `member`, which must be below [`GROUP_SIZE`].
    pub(in crate::sealing) fn get_record(&self, member: usize) -> &'a [u8] {
        &self.records[usize::from(!self.is_member_form) * member * RECORD_LENGTH..][..RECORD_LENGTH]
    }

    /// Returns the MAC of `member`, which must be below [`GROUP_SIZE`].
    pub(in crate::sealing) fn get_mac(&self, member: usize) -> &'a [u8] {
        &self.macs[usize::from(!self.is_member_form) * member * MAC_LENGTH..][..MAC_LENGTH]
    }

    pub(super) fn read_corrections(&self) -> Corrections {
        let mut bytes = [0; CORRECTIONS_LENGTH + size_of::<u128>()];
        bytes[..CORRECTIONS_LENGTH].copy_from_slice(self.corrections);
        array::from_fn(|index| {
            let (start, shift) = (index * ELEMENT_BIT_COUNT / 8, index * ELEMENT_BIT_COUNT % 8);
            let word = u128::from_le_bytes(array::from_fn(|offset| bytes[start + offset]));
            Fp::new((word >> shift) as u64 & Fp::MODULUS)
        })
    }

    /// Returns the digest of the preamble and of all sections, which every MAC covers.
    pub(in crate::sealing) fn compute_body_digest(&self) -> Digest {
        let own_digest = compute_section_digest(&self.records_digest, self.corrections);
        let mut digests = [Some(own_digest), self.other_section_digest];
        digests.rotate_left(self.candidate_index);
        let [first, second] =
            digests.map(|digest| digest.map_or([0; DIGEST_LENGTH], |digest| digest.0));
        compute_sha256(&[self.preamble, &first, &second].concat())
    }
}

/// Returns `lease` with only those parts of each position that its group reads, or with `member` only
/// those that this member reads. A malformed position stays as it is.
pub fn trim_lease(lease: &Lease, member: Option<u8>) -> Lease {
    let Job {
        header,
        block_count,
        application,
        contributions,
    } = &*lease.job;
    let candidate_index = (header.candidates.iter()).position(|&group| group == lease.group);
    let trim_position = |input: &SealedInput| {
        candidate_index
            .and_then(|index| PositionView::parse(&input.0, header.candidates.len(), index))
            .filter(|view| !view.is_member_form)
            .map_or_else(
                || input.clone(),
                |view| view.encode(member.map(usize::from)),
            )
    };
    let job = Arc::new(Job {
        header: header.clone(),
        block_count: *block_count,
        application: application.clone(),
        contributions: contributions.iter().map(trim_position).collect(),
    });
    Lease { job, ..*lease }
}
