//! Checks P10 on the shares of the rounds: each opens one value, under a mask of its own.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fmt::Debug,
};

use bulwark_mpc::{
    field::{self, Fp},
    shamir,
};
use bytes::Bytes;

/// Every valid input is below this.
const INPUT_BOUND: u64 = 1 << 34;

/// Records `value` under `key`, which must never have had another value.
pub fn record_unique<K: Ord + Debug, V: PartialEq>(
    map: &mut BTreeMap<K, V>,
    key: K,
    value: V,
    violation: &str,
) {
    match map.entry(key) {
        Entry::Vacant(entry) => _ = entry.insert(value),
        Entry::Occupied(entry) => assert!(*entry.get() == value, "{violation}: {:?}", entry.key()),
    }
}

/// `K` identifies one job's evaluation.
pub struct OpeningChecker<K> {
    /// By evaluation, round and member.
    shares: BTreeMap<(K, u8, u8), Bytes>,
    /// What any three members' shares open, by evaluation and round.
    openings: BTreeMap<(K, u8), blake3::Hash>,
    /// The first two masked inputs that each evaluation opened.
    masked_inputs: BTreeMap<K, [Fp; 2]>,
}

impl<K> Default for OpeningChecker<K> {
    fn default() -> Self {
        Self {
            shares: BTreeMap::new(),
            openings: BTreeMap::new(),
            masked_inputs: BTreeMap::new(),
        }
    }
}

impl<K: Copy + Ord + Debug> OpeningChecker<K> {
    pub fn record_shares(&mut self, key: K, round: u8, member: u8, shares: &Bytes) {
        let is_new = !self.shares.contains_key(&(key, round, member));
        record_unique(
            &mut self.shares,
            (key, round, member),
            shares.clone(),
            "P10: a member sent two different shares for (evaluation, round, member)",
        );
        if is_new {
            self.record_opening(key, round, member);
        }
    }

    /// Opens `round` from the shares of `member` and of two others. If each
    /// new member opens the same values, all shares lie on one polynomial, and so any three do.
    fn record_opening(&mut self, key: K, round: u8, member: u8) {
        let entries =
            (self.shares.range((key, round, 0)..=(key, round, u8::MAX))).map(|(key, entry)| {
                (
                    usize::from(key.2),
                    field::decode_elements(entry).expect("shares decode"),
                )
            });
        let mut columns = Vec::from_iter(entries);
        columns.sort_by_key(|column| column.0 != usize::from(member));
        let Some(columns) = columns.first_chunk() else {
            return;
        };
        let values = shamir::reconstruct(
            columns
                .each_ref()
                .map(|(member, shares)| (*member, &shares[..])),
        )
        .expect("the shares have one length");
        record_unique(
            &mut self.openings,
            (key, round),
            blake3::hash(&field::encode_elements(&values)),
            "P10: two different openings of (evaluation, round)",
        );
        if round == 0 {
            self.record_masked_inputs(key, &values);
        }
    }

    /// Two inputs under one mask differ by less than [`INPUT_BOUND`], whatever the leases claim.
    /// Two independent pairs are that close with probability 2^-52.
    fn record_masked_inputs(&mut self, key: K, values: &[Fp]) {
        let values = [values[0], values[1]];
        let is_close = |(&left, &right): (&Fp, &Fp)| {
            (left - right).value().min((right - left).value()) < INPUT_BOUND
        };
        for (other_key, other_values) in &self.masked_inputs {
            let is_mask_reused = *other_key != key && values.iter().zip(other_values).all(is_close);
            assert!(
                !is_mask_reused,
                "P10: {key:?} and {other_key:?} opened inputs under one mask"
            );
        }
        self.masked_inputs.insert(key, values);
    }
}
