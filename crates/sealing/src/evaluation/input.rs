//! The check of one input's range proof, which all rows that use the input share.
//!
//! The masked digits are most of a lease's openings. So one member of each plan, the input's *checker*,
//! opens them, and tells the others the proof's value. Both depend on the input alone, so further plans
//! and leases, with other checkers, reveal nothing new.

use std::mem;

use bulwark_mpc::{
    batch_proof::ProofValue,
    field::{ELEMENT_LENGTH, Fp},
};
use bulwark_types::ids::Digest;
use bytes::Bytes;

use super::message::{Outbox, PeerShares, list_members};
use crate::{batch_input::UnsealedInput, unsealer::UnsealError};

#[derive(Default)]
pub(super) struct Input {
    /// `None` until the input has arrived.
    pub(super) shares: Option<Result<UnsealedInput, UnsealError>>,
    /// The factors of the two coordinates of the proof's error.
    coefficients: [Fp; 2],
    peer_digits: PeerShares,
    value: Option<ProofValue>,
    /// The checkers that still lack this member's shares of the masked digits.
    checker_mask: u8,
    /// The peers that get the value once this member has it.
    recipient_mask: u8,
}

impl Input {
    /// The coefficients hash the lease, with its challenge and every input's digest, so no bank can choose
    /// an error that cancels another.
    pub(super) fn build_all(lease_digest: &Digest, input_count: usize) -> Vec<Self> {
        let mut words = vec![[[0; ELEMENT_LENGTH]; 2]; input_count];
        (blake3::Hasher::new_keyed(&lease_digest.0).update(b"bulwark v6 proof coefficients"))
            .finalize_xof()
            .fill(words.as_flattened_mut().as_flattened_mut());
        let build_input = |words: [_; 2]| Self {
            coefficients: words.map(Fp::from_random_bytes),
            ..Self::default()
        };
        words.into_iter().map(build_input).collect()
    }

    /// Joins a plan. A member that has the value sends it instead of its shares.
    pub(super) fn add_peers(&mut self, peer_mask: u8, checker: u8) {
        let checker_mask = peer_mask & 1 << checker;
        self.checker_mask |= checker_mask;
        if checker_mask == 0 || self.value.is_some() {
            self.recipient_mask |= peer_mask;
        }
    }

    pub(super) fn insert_masked_digits(&mut self, peer: u8, shares: Bytes) {
        if self.value.is_none() {
            self.peer_digits.insert(peer, shares);
        }
    }

    /// Only the first value counts, so a row's share of its error never changes.
    pub(super) fn set_value(&mut self, value: ProofValue) {
        self.value.get_or_insert(value);
        self.peer_digits = PeerShares::default();
    }

    /// Computes the value if it can, and sends what the plans' peers lack. `index` is the input's in the lease.
    pub(super) fn check_proof(&mut self, member: u8, index: u16, outbox: &mut Outbox) {
        let Some(Ok(UnsealedInput { proof_check, .. })) = &self.shares else {
            return;
        };
        let value = self.value.or_else(|| {
            (self.peer_digits).open_with(|peers| proof_check.compute_value(member.into(), peers))
        });
        let checker_mask = mem::take(&mut self.checker_mask);
        let Some(value) = value else {
            for checker in list_members(checker_mask) {
                let shares = proof_check.encode_masked_digits();
                outbox
                    .get_message(checker)
                    .masked_digits
                    .push((index, shares));
            }
            return;
        };
        self.set_value(value);
        for peer in list_members(checker_mask | mem::take(&mut self.recipient_mask)) {
            outbox.get_message(peer).proof_values.push((index, value));
        }
    }

    /// Returns this member's share of a value that is zero if the proof holds, once it can be computed.
    pub(super) fn get_error_share(&self) -> Option<Fp> {
        let value = self.value?;
        let shares = self.shares.as_ref()?.as_ref().ok()?;
        let [first, second] = shares.proof_check.get_error_share(value);
        Some(first * self.coefficients[0] + second * self.coefficients[1])
    }
}
