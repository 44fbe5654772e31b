//! The bytes of one bank's input to a batch. Its kind, its row count and the use of a table fix every length.
//!
//! | Field | Bytes | Content |
//! |---|---|---|
//! | [Prefix](super::seed_prefix) | 25, or 365 with records | All that determines the seeds |
//! | Degree proof | 46, only with records | Shows each member that its seeds are those of the others |
//! | Refused rows | 8 | The rows in which the input must not count |
//! | [Sections](super::row_application) | 974 for each application | The shares to which the receipt commits |
//! | Digits | 282 for each entry | A position is one entry of the range proof, and an application three |
//! | Coefficients | 122 | The rest of the range proof |
//! | MACs | 60 | For each member, a MAC of the binding and of all the above |
//!
//! Invariant: the proof's challenges hash the binding and every earlier byte, and nothing of a lease.

use bulwark_mpc::{
    SecretBuffer,
    batch_proof::{
        self, COEFFICIENTS_LENGTH, EntryShares, MAX_ENTRY_COUNT, ProofCheck, Prover, PublicProof,
        RandomShares, VALUE_COUNT, get_digits_length,
    },
    degree_proof,
};
use bulwark_programs::loan::APPLICATION_PROOF_COUNT;
use bulwark_types::{
    GROUP_SIZE,
    batch::{HashedInput, InputKind, MAX_BATCH_INPUT_BYTES, MAX_ROW_COUNT, RowSet},
    ids::{BankId, Digest},
};

use super::{
    envelope::{Binding, Nonce},
    row_application::{ApplicationShares, SECTION_LENGTH, read_section},
    seed_prefix::{SeedPrefix, SeedSource, append_seed_prefix, get_prefix_length},
    share_keys::{MAC_LENGTH, ShareKeys},
    unsealer::{MemberSeeds, SeedRequest},
};

/// The entry of a refused row. It is out of range, so its flag is set, and it never counts as zero.
pub(crate) const REFUSED_ENTRY: [u64; VALUE_COUNT] = [u64::MAX; VALUE_COUNT];

const _: () = {
    let largest = Shape {
        kind: InputKind::Applications,
        row_count: MAX_ROW_COUNT,
    };
    assert!(largest.get_length(false) <= MAX_BATCH_INPUT_BYTES);
    assert!(largest.count_entries() <= MAX_ENTRY_COUNT);
    assert!(HashedInput::TAIL_LENGTH == COEFFICIENTS_LENGTH + GROUP_SIZE * MAC_LENGTH);
};

#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub(crate) kind: InputKind,
    pub(crate) row_count: usize,
}

impl Shape {
    const fn count_entries(self) -> usize {
        match self.kind {
            InputKind::Positions => self.row_count,
            InputKind::Applications => APPLICATION_PROOF_COUNT * self.row_count,
        }
    }

    const fn get_sections_length(self) -> usize {
        match self.kind {
            InputKind::Positions => 0,
            InputKind::Applications => SECTION_LENGTH * self.row_count,
        }
    }

    const fn get_length(self, has_table: bool) -> usize {
        get_prefix_length(has_table)
            + if has_table {
                0
            } else {
                degree_proof::PROOF_LENGTH
            }
            + size_of::<RowSet>()
            + self.get_sections_length()
            + get_digits_length(self.count_entries())
            + HashedInput::TAIL_LENGTH
    }
}

pub(crate) fn hash_digits(binding: &Binding, head_digest: &Digest) -> [u8; 32] {
    binding.compute_digest(&head_digest.0).0
}

/// All that a bank needs to seal one input, except its values.
pub(crate) struct InputWriter<'a> {
    pub(crate) shape: Shape,
    pub(crate) binding: Binding,
    pub(crate) member_keys: &'a [ShareKeys],
    pub(crate) source: SeedSource<'a>,
    pub(crate) nonce: Nonce,
    pub(crate) refused_rows: RowSet,
}

impl InputWriter<'_> {
    pub(crate) fn seal_positions(self, positions: &[Option<[u64; VALUE_COUNT]>]) -> HashedInput {
        let mut entries = SecretBuffer::new(positions.len());
        for (entry, position) in entries.iter_mut().zip(positions) {
            *entry = position.unwrap_or(REFUSED_ENTRY);
        }
        self.seal_entries(&entries, |_, _| {})
    }

    /// `append_sections` gets the bytes so far, which have the capacity for the whole input, and the context.
    pub(crate) fn seal_entries(
        self,
        entries: &[[u64; VALUE_COUNT]],
        append_sections: impl FnOnce(&mut Vec<u8>, &Digest),
    ) -> HashedInput {
        let Self {
            binding,
            member_keys,
            source,
            nonce,
            ..
        } = self;
        let has_table = matches!(source, SeedSource::Table(..));
        let mut head = Vec::with_capacity(self.shape.get_length(has_table));
        let (seeds, context) = append_seed_prefix(&mut head, member_keys, source, &binding, &nonce);
        if !has_table {
            let proof = batch_proof::prove_consistency(entries.len(), &seeds, &context.0);
            head.extend_from_slice(&degree_proof::encode_proof(&proof));
        }
        head.extend(self.refused_rows.0.to_le_bytes());
        append_sections(&mut head, &context);
        let prover = Prover::new(entries, &seeds, &context.0);
        head.extend_from_slice(&prover.encode_digit_corrections());
        HashedInput::append_tail(head, |head_digest| {
            let digit_hash = hash_digits(&binding, head_digest);
            build_tail(
                member_keys,
                &digit_hash,
                &prover.encode_coefficient_corrections(&digit_hash),
            )
        })
    }
}

pub(crate) fn build_tail(
    member_keys: &[ShareKeys],
    digit_hash: &[u8; 32],
    coefficients: &[u8],
) -> [u8; HashedInput::TAIL_LENGTH] {
    let mut tail = [0; HashedInput::TAIL_LENGTH];
    let (start, macs) = tail.split_at_mut(COEFFICIENTS_LENGTH);
    start.copy_from_slice(coefficients);
    let body_digest = Digest(batch_proof::hash_proof(digit_hash, coefficients));
    for (mac, keys) in macs.as_chunks_mut().0.iter_mut().zip(member_keys) {
        *mac = keys.compute_mac(&body_digest);
    }
    tail
}

/// The parts of an input that one member reads. None is authenticated yet.
pub(crate) struct InputView<'a> {
    shape: Shape,
    member: usize,
    binding: &'a Binding,
    prefix: SeedPrefix<'a>,
    degree_proof: Option<&'a [u8; degree_proof::PROOF_LENGTH]>,
    refused_rows: RowSet,
    sections: &'a [[u8; SECTION_LENGTH]],
    proof: PublicProof<'a>,
    mac: &'a [u8],
}

/// One member's shares of an authentic input.
pub(crate) struct UnsealedInput {
    pub(crate) refused_rows: RowSet,
    pub(crate) entries: EntryShares,
    pub(crate) proof_check: ProofCheck,
    /// For each row of applications. `None` if that row alone is invalid.
    pub(crate) applications: Vec<Option<ApplicationShares>>,
}

impl<'a> InputView<'a> {
    /// Returns `None` unless `input` has the version and the length of `shape`, and refuses only its own rows.
    pub(crate) fn parse(
        input: &'a HashedInput,
        shape: Shape,
        binding: &'a Binding,
        member: usize,
    ) -> Option<Self> {
        let (head, head_digest, tail) = input.split_parts();
        let (prefix, rest) = SeedPrefix::parse(head)?;
        let (degree_proof, rest) = match prefix.table_id {
            Some(_) => (None, rest),
            None => (rest.split_first_chunk()).map(|(proof, rest)| (Some(proof), rest))?,
        };
        let (refused_rows, rest) = rest.split_first_chunk()?;
        let refused_rows = RowSet(u64::from_le_bytes(*refused_rows));
        let (sections, digits) = rest.split_at_checked(shape.get_sections_length())?;
        let (coefficients, macs) = tail.split_at_checked(COEFFICIENTS_LENGTH)?;
        let is_canonical = digits.len() == get_digits_length(shape.count_entries())
            && (refused_rows - RowSet::from_count(shape.row_count)).is_empty();
        is_canonical.then_some(Self {
            shape,
            member,
            binding,
            prefix,
            degree_proof,
            refused_rows,
            sections: sections.as_chunks().0,
            proof: PublicProof::new(digits, hash_digits(binding, head_digest), coefficients),
            mac: macs.chunks(MAC_LENGTH).nth(member)?,
        })
    }

    /// Returns what authenticates the input as that of `bank`.
    pub(crate) fn build_seed_request(&self, bank: BankId) -> SeedRequest<'a> {
        SeedRequest {
            bank,
            binding: self.binding,
            prefix: self.prefix,
            body_digest: Digest(self.proof.get_hash()),
            mac: self.mac,
        }
    }

    /// Returns `None` if an encoding is not canonical, or the member's seeds contradict the degree proof.
    pub(crate) fn read_shares(&self, member_seeds: &MemberSeeds) -> Option<UnsealedInput> {
        let MemberSeeds {
            seeds,
            context,
            keys,
        } = member_seeds;
        let member = self.member;
        let shares = RandomShares::expand(self.shape.count_entries(), member, seeds, &context.0);
        if let Some(bytes) = self.degree_proof
            && !shares.is_consistent(member, &context.0, &degree_proof::decode_proof(bytes)?)
        {
            return None;
        }
        let (entries, proof_check) = shares.apply_proof(&self.proof)?;
        Some(UnsealedInput {
            refused_rows: self.refused_rows,
            entries,
            proof_check,
            applications: (self.sections.iter())
                .map(|section| read_section(section, member, keys, context))
                .collect(),
        })
    }
}
