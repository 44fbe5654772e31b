//! Reads the recoveries in logs of 1ae7cd0, so that replaying such a log gives the state that it gave there.
//!
//! That release put the time of a recovery into the high bits of the term. Those bits mean nothing from
//! [`FIRST_CLOCK_TERM`] on.

use crate::Position;
use crate::types::{Ballot, FIRST_CLOCK_TERM, Lineage, LogId};

const TIME_SHIFT: u32 = 20;
const LOSSY_BIT: u64 = 1 << (TIME_SHIFT - 1);
const BASE_TIME_SECONDS: u64 = 1_700_000_000;
const ID_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A forced recovery or a restore under 1ae7cd0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryMark {
    /// Differs from the ID of every other recovery.
    pub id: u64,
    /// Whether committed entries may be missing.
    pub is_lossy: bool,
    /// The ledger time at which the recovery began. It lost no later entry.
    pub time_ms: u64,
}

fn compute_id(shard: u16, ballot: Ballot) -> u64 {
    (ballot.term >> TIME_SHIFT << u16::BITS | u64::from(shard)).wrapping_mul(ID_MULTIPLIER)
}

/// Returns the [`RecoveryMark::id`] of the recovery of `shard` that precedes the entry at `next`.
pub fn compute_released_recovery_id(shard: u16, next: Position, replica_count: u8) -> u64 {
    compute_id(shard, next.to_log_id(replica_count).leader_id)
}

/// Returns the recovery between the batches with `previous_ballot` and `ballot`. It includes the loss
/// of an earlier one in `lineage` that was followed by blank entries only.
pub(crate) fn find_recovery(
    shard: u16,
    lineage: &Lineage,
    previous_ballot: Option<Ballot>,
    ballot: Ballot,
) -> Option<RecoveryMark> {
    if previous_ballot.is_some_and(|ballot| ballot.term >= FIRST_CLOCK_TERM) {
        return None;
    }
    let previous_seconds = previous_ballot.map_or(0, |ballot| ballot.term >> TIME_SHIFT);
    let describe_if_new = |ballot: Ballot| {
        let seconds = ballot.term >> TIME_SHIFT;
        (seconds > previous_seconds).then(|| RecoveryMark {
            id: compute_id(shard, ballot),
            is_lossy: ballot.term & LOSSY_BIT != 0,
            time_ms: (BASE_TIME_SECONDS + seconds) * 1000,
        })
    };
    let mut marks = (std::iter::once(ballot).chain(lineage.list_ballots()))
        .skip_while(|ballot| ballot.term >= FIRST_CLOCK_TERM)
        .map_while(describe_if_new)
        .peekable();
    let mark = *marks.peek()?;
    let loss = marks.find(|mark| mark.is_lossy);
    Some(RecoveryMark {
        id: mark.id,
        ..loss.unwrap_or(mark)
    })
}

/// Returns the entries just before and just after each recovery in `lineage`.
pub(crate) fn list_recoveries(lineage: &Lineage, replica_count: u8) -> Vec<[Position; 2]> {
    (lineage.list_leader_changes())
        .take_while(|(_, ballot)| ballot.term < FIRST_CLOCK_TERM)
        .filter(|(last, ballot)| ballot.term >> TIME_SHIFT > last.leader_id.term >> TIME_SHIFT)
        .map(|(last, ballot)| [last, LogId::new(ballot, last.index + 1)])
        .map(|log_ids| log_ids.map(|log_id| Position::new(log_id, replica_count)))
        .collect()
}
