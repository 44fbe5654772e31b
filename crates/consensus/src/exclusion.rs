//! Stops counting one absent replica, so that the other four can recover without it. Every entry
//! carries the exclusion that holds from it on. `docs/internals/replication.md` has the rule and its proof.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ReplicaIndex;

/// A peer is absent if this many checks in a row miss it. A stall of the leader is one check.
const ABSENCE_CHECK_COUNT: u32 = 20;

/// Which replica no quorum counts. It changes by one step at a time, each after the last is committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Exclusion {
    #[default]
    None,
    /// No quorum counts the replica, and a recovery still polls it.
    Partial(ReplicaIndex),
    /// A recovery need not poll it either.
    Full(ReplicaIndex),
}

impl Exclusion {
    pub fn get_index(self) -> Option<ReplicaIndex> {
        match self {
            Self::None => None,
            Self::Partial(index) | Self::Full(index) => Some(index),
        }
    }

    /// Returns the stored form: the step and the replica's index.
    pub fn encode(self) -> [u8; 2] {
        match self {
            Self::None => [0, 0],
            Self::Partial(index) => [1, index],
            Self::Full(index) => [2, index],
        }
    }

    pub fn decode(bytes: [u8; 2]) -> Option<Self> {
        match bytes {
            [0, 0] => Some(Self::None),
            [1, index] => Some(Self::Partial(index)),
            [2, index] => Some(Self::Full(index)),
            _ => None,
        }
    }

    /// Returns the next step. `missed_counts` has the consecutive checks that missed each peer.
    pub fn select_next(self, missed_counts: &BTreeMap<ReplicaIndex, u32>) -> Self {
        let is_present = |index| missed_counts.get(&index).is_none_or(|count| *count == 0);
        let is_absent = |index| missed_counts.get(&index) >= Some(&ABSENCE_CHECK_COUNT);
        let missed: Vec<_> = (missed_counts
            .keys()
            .copied()
            .filter(|index| !is_present(*index)))
        .collect();
        match (self, &missed[..]) {
            // With two absent, the shard needs whichever returns first.
            (Self::None, &[index]) if is_absent(index) => Self::Partial(index),
            (Self::Partial(index), _) if is_absent(index) => Self::Full(index),
            (Self::Full(index), _) if is_present(index) => Self::Partial(index),
            (Self::Partial(index), _) if is_present(index) => Self::None,
            _ => self,
        }
    }
}
