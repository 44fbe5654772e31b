//! Locates the entries that a silent rollback has removed from the log.
//!
//! A rolled-back shard can elect the same leader in the same term again, and so reuse their positions.
//!
//! Invariant: no entry of the log has a time strictly inside one of `term_gaps`. A rollback takes a
//! restart and an election, so the times of the entries that it removes are in such a gap.

use bulwark_types::{ids::BankId, time::Timestamp};

use super::LedgerState;
use crate::command::Command;

/// The interval between one leader's last entry and the next one's first.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct TermGap {
    /// The index of the entry at `start`.
    pub last_index: u64,
    pub start: Timestamp,
    pub end: Timestamp,
}

impl LedgerState {
    /// Returns the first gap that ends after `time`.
    fn find_term_gap(&self, time: Timestamp) -> Option<&TermGap> {
        (self.term_gaps).get(self.term_gaps.partition_point(|gap| gap.end <= time))
    }

    /// Returns whether an entry with `index` and `time` would lie between two leaders or after the last applied
    /// entry. A new leader serves reads before its first entry ends the gap.
    pub fn has_skipped_entry(&self, index: u64, time: Timestamp) -> bool {
        let is_inside = |gap: &TermGap| (gap.start, gap.last_index) < (time, index);
        time > self.time || self.find_term_gap(time).is_some_and(is_inside)
    }

    /// Returns whether [`Command::LoseFormerOutcomes`] with `bank` and `time` would have an effect.
    pub fn has_former_outcomes(&self, bank: BankId, time: Timestamp) -> bool {
        (self.banks.get(&bank)).is_some_and(|bank| {
            bank.former_decisions
                .iter()
                .any(|resumed| resumed.was_live_at(time))
        })
    }

    /// Returns the report that an agent of `bank` has seen an entry with `time`, which the log lacks.
    /// `open_gap_start` is the time of the last entry, if the present leader has appended none yet.
    pub fn build_loss_report(
        &self,
        bank: BankId,
        time: Timestamp,
        open_gap_start: Option<Timestamp>,
    ) -> Command {
        let gap_start = (self.find_term_gap(time).map(|gap| gap.start))
            .or(open_gap_start)
            .or(self.term_gaps.last().map(|gap| gap.start));
        let lost_since = gap_start.map_or(time, |start| start.min(time));
        Command::RecordLostEntry {
            bank,
            time,
            lost_since,
        }
    }

    pub(super) fn record_lost_entry(
        &mut self,
        bank: BankId,
        time: Timestamp,
        lost_since: Timestamp,
    ) {
        let lost_time = (self.banks.entry(bank).or_default().lost_entry_time).get_or_insert(time);
        *lost_time = time.min(*lost_time);
        self.lost_since = self.lost_since.into_iter().chain([lost_since]).min();
    }

    /// Returns the time from which this epoch's log is reported to lack entries, after the `commands` that follow this state.
    pub fn find_rollback_time(&self, commands: &[Command]) -> Option<Timestamp> {
        (commands.iter()).fold(self.lost_since, |earliest, command| match *command {
            Command::RecordLostEntry { lost_since, .. } => {
                earliest.into_iter().chain([lost_since]).min()
            }
            Command::StartEpoch { .. } => None,
            _ => earliest,
        })
    }
}
