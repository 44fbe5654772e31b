//! Histories. A forced recovery or a restore starts a new one, whose terms exceed all earlier terms.
//!
//! The high bits of a term are the history: the ledger time of its start in seconds, or 0 for a
//! shard that was never recovered. The next bit is [`LOSSY_BIT`], and the rest counts elections.

use crate::types::{Ballot, LogId};
use crate::{RecoveryMark, Status};

const HISTORY_SHIFT: u32 = 20;
/// Set in the terms of a history that may lack entries committed before it.
const LOSSY_BIT: u64 = 1 << (HISTORY_SHIFT - 1);
/// The Unix time from which histories count. It keeps terms exact in a floating-point gauge.
const BASE_TIME_SECONDS: u64 = 1_700_000_000;

impl Status {
    /// Returns whether `term` follows a forced recovery or a restore by a release that has histories.
    pub fn has_recovered_history(&self) -> bool {
        self.term >> HISTORY_SHIFT > 0
    }
}

pub(crate) fn get_ballot_history(ballot: Option<Ballot>) -> u64 {
    ballot.map_or(0, |ballot| ballot.term >> HISTORY_SHIFT)
}

pub(crate) fn get_log_history(log_id: Option<LogId>) -> u64 {
    get_ballot_history(log_id.map(|log_id| log_id.leader_id))
}

/// Returns whether `ballot` is of a lossy history that has no entry up to `log_id`.
pub(crate) fn has_pending_loss(ballot: Option<Ballot>, log_id: Option<LogId>) -> bool {
    get_ballot_history(ballot) > get_log_history(log_id)
        && ballot.is_some_and(|ballot| ballot.term & LOSSY_BIT != 0)
}

/// Returns a term above `ballot`, in a history that starts at `time_ms` and is later than that of
/// `log_id`.
pub(crate) fn compute_first_term(
    ballot: Option<Ballot>,
    log_id: Option<LogId>,
    time_ms: u64,
    is_lossy: bool,
) -> u64 {
    let term = ballot.map_or(0, |ballot| ballot.term);
    // Within one history, the lossy terms are the higher ones.
    let must_advance = !is_lossy && term & LOSSY_BIT != 0;
    let history = ((time_ms / 1000).saturating_sub(BASE_TIME_SECONDS))
        .max(get_ballot_history(ballot) + u64::from(must_advance))
        .max(get_log_history(log_id) + 1);
    ((history << HISTORY_SHIFT) + u64::from(is_lossy) * LOSSY_BIT).max(term + 1)
}

/// Returns the recovery that started the history of `ballot`. Its ID differs between shards.
pub(crate) fn describe_recovery(shard_number: u16, ballot: Ballot) -> Option<RecoveryMark> {
    /// Odd, so the product is a bijection. It spreads the bits, since callers combine IDs with XOR.
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let history = get_ballot_history(Some(ballot));
    (history > 0).then(|| RecoveryMark {
        id: (history << u16::BITS | u64::from(shard_number)).wrapping_mul(MULTIPLIER),
        is_lossy: ballot.term & LOSSY_BIT != 0,
        time_ms: (BASE_TIME_SECONDS + history) * 1000,
    })
}
