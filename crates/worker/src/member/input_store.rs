//! The inputs that agents have sent, until a lease names them.
//!
//! A bank may send anything, and no lease need follow. Invariant: each bank's inputs are bounded in
//! bytes and lifetime, and displace only its own.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bulwark_types::{
    batch::{HashedInput, InputReference, RowSet},
    ids::{BankId, Digest},
};

/// A bank's oldest inputs are dropped beyond this size: 7,000 positions, or 1,400 applications.
const MAX_BYTES_PER_BANK: usize = 2 << 20;
/// What an entry counts beside its input's length. It also bounds the entries that a lookup compares.
const ENTRY_BYTES: usize = 256;

struct Entry {
    input: HashedInput,
    expiry_time: Duration,
    /// The rows of the leases that have named the input.
    leased_rows: RowSet,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        self.input.get_input().0.len() + ENTRY_BYTES
    }
}

#[derive(Default)]
struct BankInputs {
    /// The oldest first.
    entries: VecDeque<Entry>,
    byte_count: usize,
}

impl BankInputs {
    fn find_index(&self, digest: Digest) -> Option<usize> {
        (self.entries.iter()).rposition(|entry| entry.input.get_digest() == digest)
    }

    fn remove_entry(&mut self, index: usize) {
        self.byte_count -= (self.entries.remove(index)).map_or(0, |entry| entry.count_bytes());
    }
}

#[derive(Default)]
pub(super) struct InputStore(BTreeMap<BankId, BankInputs>);

impl InputStore {
    pub(super) fn insert_input(&mut self, bank: BankId, input: HashedInput, expiry_time: Duration) {
        let inputs = self.0.entry(bank).or_default();
        let entry = Entry {
            input,
            expiry_time,
            leased_rows: RowSet::default(),
        };
        inputs.byte_count += entry.count_bytes();
        inputs.entries.push_back(entry);
        while inputs.byte_count > MAX_BYTES_PER_BANK {
            inputs.remove_entry(0);
        }
    }

    pub(super) fn get_input(&self, reference: &InputReference) -> Option<&HashedInput> {
        let inputs = self.0.get(&reference.agent.bank)?;
        Some(&inputs.entries[inputs.find_index(reference.digest)?].input)
    }

    /// Returns the input for a lease of `rows`, and drops it once all its rows have had a lease.
    pub(super) fn take_input(
        &mut self,
        reference: &InputReference,
        rows: RowSet,
    ) -> Option<HashedInput> {
        let inputs = self.0.get_mut(&reference.agent.bank)?;
        let index = inputs.find_index(reference.digest)?;
        let entry = &mut inputs.entries[index];
        entry.leased_rows = entry.leased_rows | rows;
        let input = entry.input.clone();
        if (reference.sealed_rows - entry.leased_rows).is_empty() {
            inputs.remove_entry(index);
        }
        Some(input)
    }

    pub(super) fn drop_expired(&mut self, now: Duration) {
        for inputs in self.0.values_mut() {
            inputs.entries.retain(|entry| entry.expiry_time > now);
            inputs.byte_count = inputs.entries.iter().map(Entry::count_bytes).sum();
        }
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.0.values().map(|inputs| inputs.byte_count).sum()
    }
}
