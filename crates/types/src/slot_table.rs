//! Which shard owns an idempotency key, and which shards owned it before.
//!
//! A job never leaves the shard that admitted it, and its ID names that shard. Only the right to admit
//! a key's next job moves. The table is the append-only history of those moves, and a part of the
//! signed cluster record, so no restore can roll it back.
//!
//! Invariant: a key has at most one job in all shards. It follows from two rules:
//!
//! 1. A shard admits a job only if [`SlotTable::check_admission`] accepts it under the newest table
//!    that the shard has logged.
//! 2. The submitter first looks up each of [`Route::previous_ids`]. A shard answers only after it has
//!    logged [`Route::revision`], so by rule 1 its "absent" is final.
//!
//! See `journal/slot-table.md`.

mod planning;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::ids::{JobId, MAX_ADDED_SHARD, ShardId};

/// The ID of a moved key is this many bytes of the key's ID, then [`MARKER`], then the shard.
const PREFIX_LENGTH: usize = 9;
/// Any other ID has these bytes with a probability of 2^-48.
const MARKER: [u8; 6] = [0x5d, 0x3a, 0x91, 0xc7, 0xe4, 0x0b];
const MILLION: u64 = 1_000_000;

impl JobId {
    /// Returns the slot, which all IDs of one idempotency key share.
    pub fn get_slot(self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }

    /// Returns the shard that this ID names, given the topology's `shard_table`.
    ///
    /// # Panics
    /// If `shard_table` is empty.
    pub fn get_shard(self, shard_table: &[ShardId]) -> ShardId {
        match self.0[PREFIX_LENGTH..15] == MARKER {
            true => ShardId(self.0[15].into()),
            false => self.get_first_owner(shard_table),
        }
    }

    /// Returns the ID of this ID's key that names `shard`, which is at most [`MAX_ADDED_SHARD`].
    pub fn with_shard(mut self, shard: ShardId) -> Self {
        self.0[PREFIX_LENGTH..15].copy_from_slice(&MARKER);
        self.0[15] = shard.0 as u8;
        self
    }

    fn get_first_owner(self, shard_table: &[ShardId]) -> ShardId {
        shard_table[usize::from(self.get_slot()) % shard_table.len()]
    }
}

/// How a shard of 1ae7cd0 or earlier passed a part of its keys to a later shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardingRule {
    /// The later shard.
    pub target: ShardId,
    /// The part of the keys, in millionths.
    pub share_ppm: u32,
}

impl ForwardingRule {
    /// Returns whether the rule covers the key of `submission_id`. Stored jobs depend on it.
    pub fn matches(&self, submission_id: JobId) -> bool {
        let hash = blake3::hash(&submission_id.with_shard(self.target).0);
        let sample = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        sample % MILLION < self.share_ppm.into()
    }
}

/// The keys that a [`SlotMove`] takes from its source.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeySet {
    /// The keys with these slots.
    Slots(RangeInclusive<u16>),
    /// The keys that an adopted [`ForwardingRule`] with this `share_ppm` covers.
    ForwardedPpm(u32),
}

/// Passes those of `keys` that `source` owns to `target`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotMove {
    /// The first revision of the cluster record that has the move. It is at least 1.
    pub revision: u64,
    /// The previous owner.
    pub source: ShardId,
    /// The next owner.
    pub target: ShardId,
    /// The keys.
    pub keys: KeySet,
}

impl SlotMove {
    fn get_forwarding_rule(&self) -> Option<ForwardingRule> {
        let KeySet::ForwardedPpm(share_ppm) = self.keys else {
            return None;
        };
        let target = self.target;
        Some(ForwardingRule { target, share_ppm })
    }

    fn covers_key(&self, key_id: JobId) -> bool {
        match &self.keys {
            KeySet::Slots(slots) => slots.contains(&key_id.get_slot()),
            KeySet::ForwardedPpm(_) => {
                (self.get_forwarding_rule()).is_some_and(|rule| rule.matches(key_id))
            }
        }
    }
}

/// The first owner of each slot, and every later move.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotTable {
    /// The topology's `shard_table`: the first owner of a slot is at the slot's index modulo the length.
    first_owners: Vec<ShardId>,
    moves: Vec<SlotMove>,
}

/// Where the job of one idempotency key can be, and where a new one belongs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Route {
    /// The revision of the key's last move, or 0. Each lookup and submission names it.
    pub revision: u64,
    /// The key's submission ID in its owner.
    pub submission_id: JobId,
    /// The key's submission IDs in the other shards that may have its job.
    pub previous_ids: Vec<JobId>,
}

/// Why a shard does not act on a request about a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RouteError {
    /// The caller repeats the request with a table of at least this revision.
    #[error("the idempotency key has moved in revision {0} of the cluster record")]
    Moved(u64),
    /// No correct caller sends such an ID.
    #[error("the job ID does not name shard {0}, which owns its idempotency key")]
    WrongShard(ShardId),
}

/// A table is malformed, or does not continue its predecessor.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SlotTableError {
    /// No shard would own a key.
    #[error("the slot table has no shard")]
    NoShard,
    /// A job ID has one byte for the shard.
    #[error("slots cannot move to shard {0}, whose number exceeds {MAX_ADDED_SHARD}")]
    TargetTooHigh(ShardId),
    /// A move is out of order.
    #[error("a slot move has revision {0}, which is 0 or out of order")]
    InvalidRevision(u64),
    /// An earlier move or a first owner has changed.
    #[error("the slot table changes the history of the previous revision")]
    RewrittenHistory,
}

impl SlotTable {
    /// Returns the table of a new cluster with the topology's `shard_table`.
    pub fn new(shard_table: Vec<ShardId>) -> Self {
        Self {
            first_owners: shard_table,
            moves: Vec::new(),
        }
    }

    /// Checks the table of the record with `revision`. The other methods require a valid table.
    pub fn validate(&self, revision: u64) -> Result<(), SlotTableError> {
        if self.first_owners.is_empty() {
            return Err(SlotTableError::NoShard);
        }
        let mut min_revision = 1;
        for slot_move in &self.moves {
            if slot_move.target > MAX_ADDED_SHARD {
                return Err(SlotTableError::TargetTooHigh(slot_move.target));
            }
            if !(min_revision..=revision).contains(&slot_move.revision) {
                return Err(SlotTableError::InvalidRevision(slot_move.revision));
            }
            min_revision = slot_move.revision;
        }
        Ok(())
    }

    /// Checks that this table only appends moves of later revisions to `previous`.
    pub fn check_successor(&self, previous: &Self) -> Result<(), SlotTableError> {
        let is_later = |slot_move: &SlotMove| slot_move.revision > previous.get_revision();
        let is_successor = self.first_owners == previous.first_owners
            && (self.moves.strip_prefix(&previous.moves[..]))
                .is_some_and(|new_moves| new_moves.iter().all(is_later));
        (is_successor.then_some(())).ok_or(SlotTableError::RewrittenHistory)
    }

    /// Returns the revision of the last move, or 0.
    pub fn get_revision(&self) -> u64 {
        self.moves.last().map_or(0, |slot_move| slot_move.revision)
    }

    /// Returns the shards that own or have owned keys. No other shard has a job.
    pub fn list_used_shards(&self) -> BTreeSet<ShardId> {
        let targets = self.moves.iter().map(|slot_move| slot_move.target);
        self.first_owners.iter().copied().chain(targets).collect()
    }

    /// Returns whether the adopted rules of `source` start with `logged_rules`. If not, a route can omit
    /// the shard that has the key's job.
    pub fn has_forwarding_rules(&self, source: ShardId, logged_rules: &[ForwardingRule]) -> bool {
        let mut targets = BTreeSet::new();
        let adopted_rules = (self.moves.iter())
            .filter(|slot_move| slot_move.source == source)
            .filter_map(SlotMove::get_forwarding_rule)
            .filter(|rule| targets.insert(rule.target));
        Vec::from_iter(adopted_rules).starts_with(logged_rules)
    }

    /// Returns whether any move is not an adopted forwarding rule.
    pub(crate) fn has_own_moves(&self) -> bool {
        (self.moves.iter()).any(|slot_move| slot_move.get_forwarding_rule().is_none())
    }

    /// Iterates over the moves of the key of `submission_id`, oldest first.
    fn list_key_moves(&self, submission_id: JobId) -> impl Iterator<Item = &SlotMove> {
        let mut owner = submission_id.get_first_owner(&self.first_owners);
        self.moves.iter().filter(move |slot_move| {
            let is_moved = slot_move.source == owner && slot_move.covers_key(submission_id);
            if is_moved {
                owner = slot_move.target;
            }
            is_moved
        })
    }

    /// Returns the owner of the key of `submission_id`, and the revision from which it has been that.
    fn find_owner(&self, submission_id: JobId) -> (ShardId, u64) {
        match self.list_key_moves(submission_id).last() {
            Some(slot_move) => (slot_move.target, slot_move.revision),
            None => (submission_id.get_first_owner(&self.first_owners), 0),
        }
    }

    /// Returns the route of the key from which `key_id` is derived.
    ///
    /// `get_min_revision` returns a revision such that a shard has no job of this key that it admitted
    /// under an earlier one. 0 is always right, and a higher value saves lookups.
    pub fn route_key(&self, key_id: JobId, get_min_revision: impl Fn(ShardId) -> u64) -> Route {
        let build_id = |shard| match shard == key_id.get_shard(&self.first_owners) {
            true => key_id,
            false => key_id.with_shard(shard),
        };
        let (owner, revision) = self.find_owner(key_id);
        let previous_owners: BTreeSet<_> = (self.list_key_moves(key_id))
            .filter(|slot_move| slot_move.revision > get_min_revision(slot_move.source))
            .map(|slot_move| slot_move.source)
            .filter(|&source| source != owner)
            .collect();
        Route {
            revision,
            submission_id: build_id(owner),
            previous_ids: previous_owners.into_iter().map(build_id).collect(),
        }
    }

    /// Fails if the key of `submission_id` has moved since a caller's [`Route::revision`].
    pub fn check_revision(&self, submission_id: JobId, revision: u64) -> Result<(), RouteError> {
        match self.find_owner(submission_id) {
            (_, moved_in) if moved_in > revision => Err(RouteError::Moved(moved_in)),
            _ => Ok(()),
        }
    }

    /// Checks that the shard which `submission_id` names may admit it for a caller's [`Route::revision`].
    ///
    /// Ownership alone is not enough: if a key has left and returned since `revision`, the caller has
    /// not asked the shard that owned it in between.
    pub fn check_admission(&self, submission_id: JobId, revision: u64) -> Result<(), RouteError> {
        self.check_revision(submission_id, revision)?;
        let (owner, _) = self.find_owner(submission_id);
        let is_owner = submission_id.get_shard(&self.first_owners) == owner;
        is_owner.then_some(()).ok_or(RouteError::WrongShard(owner))
    }
}
