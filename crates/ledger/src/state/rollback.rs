//! Locates the entries that a silent rollback has removed from the log.
//!
//! A rolled-back shard can elect the same leader in the same term again, and so reuse their positions.
//!
//! Invariant: no entry of the log has a time strictly inside one of `term_gaps`. A rollback takes a
//! restart and an election, so the times of the entries that it removes are in such a gap.

use bulwark_types::{
    ids::{AgentId, BankId, JobId},
    time::Timestamp,
};

use super::{Event, JobKey, LedgerState};
use crate::command::Command;

/// It is part of the stored format.
const MAX_TERM_GAP_COUNT: usize = 16_384;

/// The interval between one leader's last entry and the next one's first.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct TermGap {
    /// The index of the entry at `start`.
    pub last_index: u64,
    pub start: Timestamp,
    pub end: Timestamp,
}

/// An agent's statement that it has seen an entry with `time`, which the log lacks.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct LossReport {
    pub time: Timestamp,
    /// The time of the log's last entry before the rollback.
    pub lost_since: Timestamp,
}

impl LedgerState {
    /// Beyond the limit, drops the shortest gap of the older half. A rollback takes restarts, so its gap is long.
    pub(super) fn trim_term_gaps(&mut self) {
        if self.term_gaps.len() > MAX_TERM_GAP_COUNT {
            let older_gaps = self
                .term_gaps
                .iter()
                .enumerate()
                .take(MAX_TERM_GAP_COUNT / 2);
            let shortest = older_gaps.min_by_key(|(_, gap)| gap.end.get_ms_since(gap.start));
            self.term_gaps
                .remove(shortest.map_or(0, |(index, _)| index));
        }
    }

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

    /// Returns whether `bank` has a live job that was admitted by `time`.
    fn has_live_job_since(&self, bank: BankId, time: Timestamp) -> bool {
        let job_id = JobId([0; 16]);
        (self.jobs.range(JobKey { bank, job_id }..))
            .take_while(|(key, _)| key.bank == bank)
            .any(|(_, job)| job.admitted_at <= time)
    }

    /// Returns whether [`Command::LoseFormerOutcomes`] with `bank` and `time` would have an effect.
    pub fn has_former_outcomes(&self, bank: BankId, time: Timestamp) -> bool {
        let mut decisions = self
            .banks
            .get(&bank)
            .into_iter()
            .flat_map(|bank| &bank.former_decisions);
        let kept_until =
            (self.kept_until).filter(|until| self.time.get_ms_since(*until) <= self.max_timeout_ms);
        decisions.any(|resumed| resumed.was_live_at(time))
            || kept_until.is_some_and(|until| self.has_live_job_since(bank, time.min(until)))
    }

    pub(super) fn lose_former_outcomes(
        &mut self,
        bank: BankId,
        time: Timestamp,
        events: &mut Vec<Event>,
    ) {
        (self.banks.entry(bank).or_default()).lose_former_outcomes(time);
        if let Some(limit) = self.kept_until.min(Some(time)) {
            self.lose_live_jobs(
                |key, job| key.bank == bank && job.admitted_at <= limit,
                events,
            );
        }
    }

    /// Returns the time of the lost entry that `agent` reports.
    pub fn get_reported_time(&self, agent: AgentId) -> Option<Timestamp> {
        Some(self.loss_reports.get(&agent)?.time)
    }

    /// Iterates over the times of the lost entries that workers and the agents of `bank` report.
    fn list_reported_times(&self, bank: BankId) -> impl Iterator<Item = Timestamp> {
        let reports = (self.loss_reports.iter()).filter(move |(agent, _)| agent.bank == bank);
        (reports.map(|(_, report)| report.time)).chain(self.worker_reports.values().copied())
    }

    /// Returns the time of the earliest lost entry that is reported for `bank`.
    pub fn get_lost_entry_time(&self, bank: BankId) -> Option<Timestamp> {
        let released_time = self.banks.get(&bank).and_then(|bank| bank.lost_entry_time);
        self.list_reported_times(bank).chain(released_time).min()
    }

    /// Returns whether a worker or an agent of `bank` reports a lost entry. That can have admitted a job under any key.
    pub fn has_loss_report(&self, bank: BankId) -> bool {
        self.list_reported_times(bank).next().is_some()
    }

    /// Returns the time of the last entry before the rollback that has removed one with `time`.
    /// `open_gap_start` is the time of the last entry, if the present leader has appended none yet.
    pub(crate) fn find_loss_start(
        &self,
        time: Timestamp,
        open_gap_start: Option<Timestamp>,
    ) -> Timestamp {
        let gap_start = (self.find_term_gap(time).map(|gap| gap.start))
            .or(open_gap_start)
            .or(self.term_gaps.last().map(|gap| gap.start));
        gap_start.map_or(time, |start| start.min(time))
    }

    /// Returns the report that `agent` has seen an entry with `time`, which the log lacks.
    pub fn build_loss_report(
        &self,
        agent: AgentId,
        time: Timestamp,
        open_gap_start: Option<Timestamp>,
    ) -> Command {
        let lost_since = self.find_loss_start(time, open_gap_start);
        Command::RecordLostEntry {
            bank: agent.bank,
            agent_index: Some(agent.index),
            time,
            lost_since,
        }
    }

    pub(super) fn record_lost_entry(
        &mut self,
        bank: BankId,
        agent_index: Option<u8>,
        report: LossReport,
    ) {
        if let Some(index) = agent_index {
            self.loss_reports.insert(AgentId { bank, index }, report);
            return;
        }
        let lost_time =
            (self.banks.entry(bank).or_default().lost_entry_time).get_or_insert(report.time);
        *lost_time = report.time.min(*lost_time);
        self.lost_since = self.lost_since.into_iter().chain([report.lost_since]).min();
    }

    /// Returns the time from which this epoch's log is reported to lack entries, after the `commands` that follow this state.
    pub fn find_rollback_time(&self, commands: &[Command]) -> Option<Timestamp> {
        let mut state = Self {
            lost_since: self.lost_since,
            loss_reports: self.loss_reports.clone(),
            worker_reports: self.worker_reports.clone(),
            ..Self::default()
        };
        for command in commands {
            if let Command::RecordLostEntry { .. }
            | Command::WithdrawLostEntry(_)
            | Command::RecordWorkerReport { .. }
            | Command::StartEpoch { .. } = command
            {
                state.apply_command(command.clone(), &mut Vec::new());
            }
        }
        let times = state.loss_reports.values().map(|report| report.lost_since);
        (times
            .chain(state.worker_reports.into_keys())
            .chain(state.lost_since))
        .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{state::Parameters, testing::TestLog};

    #[test]
    fn term_gaps_are_bounded_and_keep_an_old_long_one() {
        let mut log = TestLog::default();
        let parameters = Parameters {
            version: 7,
            ..Parameters::INITIAL
        };
        log.append_entry(1, &[Command::SetParameters(parameters)]);
        let lost_time = log.now.add_ms(500);
        for delay_ms in [5000].into_iter().chain([100; MAX_TERM_GAP_COUNT + 10]) {
            log.is_new_term = true;
            log.append_entry(delay_ms, &[]);
        }
        assert_eq!(log.state.term_gaps.len(), MAX_TERM_GAP_COUNT);
        assert!(log.state.has_skipped_entry(2, lost_time));
    }
}
