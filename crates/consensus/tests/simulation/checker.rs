//! The history of the whole shard. It outlives every crash, and panics at the first violation.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use bulwark_consensus::AppliedEntry;
use bytes::Buf;
use serde::{Deserialize, Serialize};

pub const SKEW_BOUND_MS: u64 = 100;

/// The state of the simulated application.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub epoch: u32,
    pub index: u64,
    pub command_count: u64,
    term: u64,
    pub time_ms: u64,
    /// A hash of all applied entries.
    pub digest: u64,
}

/// Returns the epoch that `entry` starts. Every other command has at least 8 bytes.
pub fn find_new_epoch(entry: &AppliedEntry) -> Option<u32> {
    Some(u32::from_le_bytes(
        entry.commands.first()?[..].try_into().ok()?,
    ))
}

impl State {
    pub fn apply_entry(&self, entry: &AppliedEntry) -> Self {
        assert!(
            entry.index > self.index,
            "index {} follows {}",
            entry.index,
            self.index
        );
        assert!(
            entry.time_ms >= self.time_ms,
            "ledger time decreased at index {}",
            entry.index
        );
        assert!(
            entry.term >= self.term,
            "the term decreased at index {}",
            entry.index
        );
        assert_eq!(
            entry.is_first_of_term,
            entry.term > self.term || self.index == 0
        );
        let mut hasher = DefaultHasher::new();
        let certification = (
            entry.certification.commit_index,
            entry.certification.time_ms,
        );
        (
            self.digest,
            entry.index,
            entry.seed,
            certification,
            &entry.commands,
        )
            .hash(&mut hasher);
        Self {
            epoch: find_new_epoch(entry).unwrap_or(self.epoch),
            index: entry.index,
            command_count: self.command_count + entry.commands.len() as u64,
            term: entry.term,
            time_ms: entry.time_ms,
            digest: hasher.finish(),
        }
    }
}

#[derive(Default)]
pub struct Checker {
    /// The state after each entry, and the true time of its first application.
    states: BTreeMap<u64, (State, u64)>,
    /// The true time at which each command was proposed, by command ID.
    proposal_times_ms: Vec<u64>,
    positions: BTreeMap<u64, u64>,
    refused_ids: BTreeSet<u64>,
    /// The highest position that a client has seen, by a write or a read.
    pub observed_position: u64,
    /// The true time of each acknowledgement.
    pub acknowledgement_times_ms: Vec<u64>,
    pub unknown_count: u64,
    pub read_count: u64,
    pub peer_restore_count: u64,
    /// While set, the next epoch may lack the entries after this index.
    kept_index: Option<u64>,
    /// The digests of the states that a new epoch has lost.
    lost_digests: BTreeSet<u64>,
    pub epoch: u32,
    /// Whether a replica may boot from a snapshot that this shard never had.
    pub has_foreign_disk: bool,
}

impl Checker {
    pub fn get_last_state(&self) -> State {
        self.states
            .last_key_value()
            .map(|(_, (state, _))| *state)
            .unwrap_or_default()
    }

    /// Lets the next epoch lose the entries after `kept_index`.
    pub fn permit_loss(&mut self, kept_index: u64) {
        self.kept_index = Some(kept_index);
    }

    /// Continues the history from `previous`.
    fn check_recovery(&mut self, previous: State, epoch: u32) {
        self.check_state(previous);
        let kept_index = self.kept_index.take();
        let lost_states = self.states.split_off(&(previous.index + 1));
        assert!(
            lost_states.is_empty() || kept_index.is_some_and(|index| index <= previous.index),
            "VIOLATION: epoch {epoch} lost the entries after index {}",
            previous.index
        );
        self.epoch = epoch;
        (self.lost_digests).extend(lost_states.values().map(|(state, _)| state.digest));
        self.observed_position = self.observed_position.min(previous.command_count);
    }

    /// Checks a state from a replica's own disk, which may be of a former epoch.
    pub fn check_local_state(&self, state: State) {
        if !self.has_foreign_disk && !self.lost_digests.contains(&state.digest) {
            self.check_state(state);
        }
    }

    pub fn record_proposal(&mut self, now_ms: u64) -> u64 {
        self.proposal_times_ms.push(now_ms);
        self.proposal_times_ms.len() as u64 - 1
    }

    pub fn check_application(
        &mut self,
        previous: State,
        entry: &AppliedEntry,
        now_ms: u64,
    ) -> State {
        let state = previous.apply_entry(entry);
        if state.epoch > self.epoch {
            self.check_recovery(previous, state.epoch);
        }
        // A replica of a former epoch may still apply what that epoch had committed.
        if self.lost_digests.contains(&state.digest) {
            return state;
        }
        if self.states.contains_key(&entry.index) {
            self.check_state(state);
            return state;
        }
        assert_eq!(
            previous,
            self.get_last_state(),
            "VIOLATION: the logs fork before index {}",
            entry.index
        );
        if state.epoch > previous.epoch {
            self.states.insert(entry.index, (state, now_ms));
            return state;
        }
        // The stamp was read after the commands arrived and the certified prefix was committed.
        let certified = self
            .states
            .range(..=entry.certification.commit_index)
            .next_back();
        let mut earliest_ms = certified.map_or(0, |(_, (_, applied_ms))| *applied_ms);
        for (command, position) in entry.commands.iter().zip(previous.command_count + 1..) {
            let id = command.clone().get_u64_le();
            assert!(
                self.positions.insert(id, position).is_none(),
                "VIOLATION: command {id} was applied twice"
            );
            assert!(
                !self.refused_ids.contains(&id),
                "VIOLATION: refused command {id} was applied"
            );
            earliest_ms = earliest_ms.max(self.proposal_times_ms[id as usize]);
        }
        assert!(entry.certification.commit_index < entry.index);
        check_time(entry.certification.time_ms, earliest_ms, now_ms);
        self.states.insert(entry.index, (state, now_ms));
        state
    }

    pub fn check_state(&self, state: State) {
        let expected = self.states.get(&state.index).map(|(expected, _)| *expected);
        assert_eq!(
            state,
            expected.unwrap_or_default(),
            "VIOLATION: replicas differ at index {}",
            state.index
        );
    }

    pub fn check_acknowledgement(&mut self, id: u64, position: u64, now_ms: u64) {
        assert_eq!(
            self.positions.get(&id),
            Some(&position),
            "VIOLATION: command {id} has another position"
        );
        self.observed_position = self.observed_position.max(position);
        self.acknowledgement_times_ms.push(now_ms);
    }

    pub fn check_refusal(&mut self, id: u64) {
        assert!(
            !self.positions.contains_key(&id),
            "VIOLATION: applied command {id} was refused"
        );
        self.refused_ids.insert(id);
    }

    pub fn check_read(&mut self, expected_minimum: u64, position: u64) {
        assert!(
            position >= expected_minimum,
            "VIOLATION: a read saw {position} after {expected_minimum} was observed"
        );
        self.observed_position = self.observed_position.max(position);
        self.read_count += 1;
    }
}

/// Checks ledger time that was read between two true times.
pub fn check_time(time_ms: u64, earliest_ms: u64, latest_ms: u64) {
    assert!(
        time_ms + SKEW_BOUND_MS >= earliest_ms && time_ms <= latest_ms + SKEW_BOUND_MS,
        "VIOLATION: ledger time {time_ms} was read between {earliest_ms} and {latest_ms}"
    );
}
