//! Tells which contributors have stopped answering, so that their jobs do not crowd out the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bulwark_protocol::ids::BankId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A bank is backlogged once this many of its requests have each been open for `OVERDUE_AGE`.
const MIN_OVERDUE_COUNT: usize = 8;
const OVERDUE_AGE: Duration = Duration::from_millis(250);

#[derive(Default)]
struct State {
    /// The start and the number of each open request.
    requests: BTreeMap<BankId, BTreeSet<(Instant, u64)>>,
    started_count: u64,
    /// The start and the end of the request that each bank last contributed to.
    last_contributions: BTreeMap<BankId, Range<Instant>>,
}

/// The contribution requests that wait for an answer.
#[derive(Default)]
pub struct OpenRequests(Mutex<State>);

/// Counts as an open request until it is dropped.
pub struct OpenRequest<'a> {
    requests: &'a OpenRequests,
    bank: BankId,
    key: (Instant, u64),
}

impl OpenRequests {
    pub fn start_request(&self, bank: BankId, now: Instant) -> OpenRequest<'_> {
        let mut state = self.0.lock();
        state.started_count += 1;
        let key = (now, state.started_count);
        state.requests.entry(bank).or_default().insert(key);
        OpenRequest {
            requests: self,
            bank,
            key,
        }
    }

    /// Returns whether `bank` has contributed in the last `duration`, and took at most that long.
    pub fn has_contributed_within(&self, bank: BankId, duration: Duration, now: Instant) -> bool {
        (self.0.lock().last_contributions.get(&bank))
            .is_some_and(|span| (span.end - span.start).max(now - span.end) <= duration)
    }

    /// Returns the first of `banks` that is backlogged.
    pub fn find_backlogged_bank(&self, banks: &[BankId], now: Instant) -> Option<BankId> {
        let state = self.0.lock();
        banks.iter().copied().find(|bank| {
            (state.requests.get(bank))
                .and_then(|requests| requests.iter().nth(MIN_OVERDUE_COUNT - 1))
                .is_some_and(|&(started_at, _)| now >= started_at + OVERDUE_AGE)
        })
    }
}

impl OpenRequest<'_> {
    pub fn record_contribution(self, now: Instant) {
        (self.requests.0.lock().last_contributions).insert(self.bank, self.key.0..now);
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        if let Some(requests) = self.requests.0.lock().requests.get_mut(&self.bank) {
            requests.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bank_is_backlogged_only_while_enough_requests_are_overdue() {
        let (requests, start) = (OpenRequests::default(), Instant::now());
        let (banks, late) = ([BankId(1), BankId(2)], start + OVERDUE_AGE);
        let start_requests = |bank, count, now| {
            Vec::from_iter((0..count).map(|_| requests.start_request(bank, now)))
        };
        let _slow = start_requests(banks[0], MIN_OVERDUE_COUNT - 1, start);
        let _recent = start_requests(banks[0], 1000, late);
        let mut overdue = start_requests(banks[1], MIN_OVERDUE_COUNT, start);
        assert_eq!(requests.find_backlogged_bank(&banks, start), None);
        assert_eq!(requests.find_backlogged_bank(&banks, late), Some(banks[1]));
        overdue.pop();
        assert_eq!(requests.find_backlogged_bank(&banks, late), None);
    }
}
