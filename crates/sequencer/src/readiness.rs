//! Decides a row that lacks some inputs. `docs/concepts/consortium-checks.md` has the rules.
//!
//! Invariant: a bank is missing only if each of its agents has reported an outage, or has a measured delay of the
//! row's whole collection time that is no queue. Neither a refusal nor an overload makes it missing.

use bulwark_admission::Refusal;
use bulwark_messages::{
    agent_api::{ContributionFailure, ContributionFailureReason},
    batch_api::RowFailure,
    heartbeat::HEARTBEAT_INTERVAL_MS,
};
use bulwark_types::{
    batch::InputKind,
    ids::GroupId,
    outage::{MIN_OUTAGE_DELAY_MS, compute_collection_time_ms},
    time::Timestamp,
};

use crate::{
    groups::{Exclusion, Groups},
    row::{Row, RowError},
    source::Absence,
    timing::{
        DOWN_MS, EVALUATION_MS, EXTENSION_DIVISOR, MAX_LATE_BANK_WAIT_MS, MIN_LATE_BANK_WAIT_MS,
    },
    vote::is_lateness,
};

/// How a row leaves the collection of its batch.
#[derive(Debug)]
pub(crate) enum Outcome {
    /// Each bank without an input is missing.
    Ready,
    /// The row needs a batch of another group.
    Excluded(Exclusion),
    Failed(RowError),
}

pub(crate) enum Progress {
    Ended(Outcome),
    Waiting {
        /// When the decision can change without an event.
        until: Timestamp,
        /// Whether the row waits only for a few banks with a fault, and so shows no overload.
        is_stalled: bool,
    },
}

/// One row's wait in one batch.
pub(crate) struct Wait {
    started_at: Timestamp,
    /// From then on a late bank is left out. It counts from the request's arrival, so a queue does not delay it.
    pub omission_time: Timestamp,
    /// The banks have had their whole collection time, or the row has no more.
    end: Timestamp,
    /// The end for a bank that is connected, or whose absence is not confirmed.
    pub extended_end: Timestamp,
    /// Set once only late banks remain.
    late_bank_end: Option<Timestamp>,
}

impl Wait {
    pub fn new(row: &Row, now: Timestamp) -> Self {
        let (deadline, collection_ms) = (row.get_header().deadline, row.get_collection_ms());
        let (end, extension_ms) = (now.add_ms(collection_ms), collection_ms / EXTENSION_DIVISOR);
        let [omission_time, end, extended_end] = match row.saved_job {
            Some(_) => [
                row.cutoff.subtract_ms(EVALUATION_MS),
                row.cutoff,
                row.cutoff,
            ],
            None => [
                row.get_arrival_time().add_ms(collection_ms).min(end),
                end.min(deadline),
                end.add_ms(extension_ms).min(deadline),
            ],
        };
        Self {
            started_at: now,
            omission_time,
            end,
            extended_end,
            late_bank_end: None,
        }
    }

    /// Returns when the row stops waiting for its late banks.
    fn start_late_bank_wait(&mut self, now: Timestamp) -> Timestamp {
        let wait_ms =
            (now.get_ms_since(self.started_at)).clamp(MIN_LATE_BANK_WAIT_MS, MAX_LATE_BANK_WAIT_MS);
        let limit = self
            .omission_time
            .max(self.started_at.add_ms(2 * MAX_LATE_BANK_WAIT_MS));
        *self
            .late_bank_end
            .get_or_insert(now.add_ms(wait_ms).min(limit))
    }
}

/// What one [`Absence`] means for the row.
enum Effect {
    Awaited,
    Missing,
    Ends(Outcome),
}

/// A row, and the inputs that it lacks.
pub(crate) struct OpenRow<'a> {
    pub row: &'a Row,
    pub group: GroupId,
    pub absences: &'a [Absence<'a>],
    /// Whether the leader has just been paused, and may not have read all votes.
    pub is_resuming: bool,
    /// The time before its cut-off that a ready row needs.
    pub lease_ms: u64,
    /// The shard's banks, asked or not.
    pub bank_count: usize,
    pub now: Timestamp,
}

impl OpenRow<'_> {
    pub fn decide_progress(&self, wait: &mut Wait, groups: &mut Groups) -> Progress {
        let (now, max_count) = (self.now, self.row.get_max_missing_count());
        // With more, the check's only chance is that one of them recovers.
        let skips_down_banks = self
            .absences
            .iter()
            .filter(|absence| self.is_down(absence))
            .count()
            <= max_count;
        let (mut awaited, mut missing) = (Vec::new(), Vec::new());
        for absence in self.absences {
            match self.find_effect(absence, wait, skips_down_banks, groups) {
                Effect::Awaited => awaited.push(absence),
                Effect::Missing => missing.push(absence),
                Effect::Ends(outcome) => return Progress::Ended(outcome),
            }
        }
        let mut times = vec![
            wait.omission_time,
            self.compute_extended_omission_time(wait),
            wait.end,
            wait.extended_end,
        ];
        if awaited.is_empty() || missing.len() > max_count {
            let outage_count = missing
                .iter()
                .filter(|absence| absence.has_all_answers)
                .count();
            let end = wait.start_late_bank_wait(now);
            if outage_count == missing.len()
                || outage_count > max_count
                || (now >= end && !self.is_resuming)
            {
                return Progress::Ended(match missing.len() > max_count {
                    true => Outcome::Failed(self.build_error(&missing, wait)),
                    false => Outcome::Ready,
                });
            }
            times.push(end);
        } else if now >= wait.end && !self.is_resuming {
            let all = Vec::from_iter(self.absences);
            if count_banks(&all) > max_count {
                return Progress::Ended(Outcome::Failed(self.build_error(&all, wait)));
            }
            if now >= wait.extended_end {
                metrics::counter!("bulwark_ledger_unconfirmed_absences_total").increment(1);
                return Progress::Ended(Outcome::Failed(self.build_error(&awaited, wait)));
            }
        }
        let is_outage = 2 * count_banks(&awaited) < self.bank_count.max(3)
            || (awaited.iter()).all(|absence| absence.is_unreachable || self.is_down(absence));
        Progress::Waiting {
            until: (times.into_iter().filter(|&time| time > now).min())
                .unwrap_or(Timestamp(u64::MAX)),
            is_stalled: !awaited.is_empty()
                && is_outage
                && awaited.iter().all(|absence| absence.is_stalled),
        }
    }

    /// Returns from when a late bank is left out that is connected, and so may be running. It leaves twice
    /// `lease_ms`, since the rows that have waited for one bank become ready at once.
    fn compute_extended_omission_time(&self, wait: &Wait) -> Timestamp {
        (self
            .row
            .cutoff
            .subtract_ms(2 * self.lease_ms)
            .min(wait.extended_end))
        .max(wait.omission_time)
    }

    /// Returns whether the agents without an answer were known to be too late when the batch was formed.
    fn is_down(&self, absence: &Absence) -> bool {
        let extension_ms = HEARTBEAT_INTERVAL_MS * u64::from(!absence.is_unreachable);
        !absence.has_all_answers
            && absence.known_delay_ms > self.row.get_collection_ms() + extension_ms
    }

    fn find_effect(
        &self,
        absence: &Absence,
        wait: &Wait,
        skips_down_banks: bool,
        groups: &mut Groups,
    ) -> Effect {
        let (now, group, bank, header) =
            (self.now, self.group, absence.bank, self.row.get_header());
        let is_new = self.row.saved_job.is_none();
        // Until then, another of the bank's agents can still contribute.
        let is_failure_final = absence.has_all_answers
            || absence.delay_ms > self.row.get_collection_ms()
            || now >= wait.end;
        let fail_if = |is_final| match is_final {
            true => Effect::Ends(Outcome::Failed(self.build_error(&[absence], wait))),
            false => Effect::Awaited,
        };
        let exclude_group = |bank| Effect::Ends(Outcome::Excluded(Exclusion { group, bank }));
        let was_missing =
            (self.row.saved_job.as_ref()).is_some_and(|job| job.missing_banks.contains(&bank));
        match (absence.kind, absence.failure) {
            (InputKind::Positions, _) if was_missing => return Effect::Missing,
            (_, Some(RowFailure::UnusableGroup(_))) if !is_failure_final && !absence.is_stalled => {
                return Effect::Awaited;
            }
            (InputKind::Applications, Some(RowFailure::UnusableGroup(_))) => {
                return exclude_group(None);
            }
            (InputKind::Applications, failure) => {
                return fail_if(is_new && failure.is_some() && is_failure_final);
            }
            (_, Some(RowFailure::UnusableGroup(_))) => {
                groups.record_unusable_group(group, bank, now);
                if !groups.has_no_usable_group(bank, header) {
                    return exclude_group(Some(bank));
                }
            }
            (_, Some(RowFailure::UnknownKey(_))) if !absence.is_isolated => {
                return fail_if(is_new && is_failure_final);
            }
            (_, Some(failure @ RowFailure::Refused(_))) if !is_lateness(failure) => {
                return fail_if(is_new && is_failure_final);
            }
            _ => {}
        }
        let collection_ms = self.row.get_collection_ms();
        // An agent that has failed, or a job that can no longer be refused, leaves no better answer to wait for.
        let (min_delay_ms, min_silence_ms, omission_time) = match (is_new, absence.is_unreachable) {
            (true, false) => (
                collection_ms,
                // Under load, a running agent can leave its calls unanswered for a short timeout.
                collection_ms.max(DOWN_MS),
                self.compute_extended_omission_time(wait),
            ),
            _ => {
                let delay_ms = compute_collection_time_ms(header.deadline.get_ms_since(now));
                let silence_ms = if is_new { collection_ms } else { delay_ms };
                (delay_ms, silence_ms, wait.omission_time)
            }
        };
        let is_confirmed = absence.delay_ms >= min_delay_ms.max(MIN_OUTAGE_DELAY_MS.into())
            || (absence.silence_ms >= min_silence_ms.max(MIN_OUTAGE_DELAY_MS.into())
                && !(is_new && absence.has_recent_queue))
            || (bank == header.submitter && now >= wait.end && !absence.has_outdated_book);
        let has_waited = now >= omission_time
            || (is_new && (absence.has_all_answers || (skips_down_banks && self.is_down(absence))));
        match is_confirmed && has_waited && !absence.is_busy {
            true => Effect::Missing,
            false => fail_if(is_new && absence.has_all_answers),
        }
    }

    /// Returns why the row fails for lack of `absences`. It names a bank that has answered, if there is one.
    fn build_error(&self, absences: &[&Absence], wait: &Wait) -> RowError {
        let had_whole_time = wait.end.get_ms_since(wait.started_at) >= self.row.get_collection_ms();
        let is_overload = |absence: &&Absence| {
            absence.failure.is_none_or(|failure| {
                is_lateness(failure) || matches!(failure, RowFailure::Unavailable(_))
            }) && (absence.is_busy
                || ((absence.is_working || absence.has_recent_queue)
                    && absence.delay_ms < self.row.get_collection_ms())
                || (absence.delay_ms == 0 && !had_whole_time))
        };
        if absences.iter().any(is_overload) {
            return RowError::Overloaded(Refusal::Backlog);
        }
        let absence = (absences.iter())
            .min_by_key(|absence| {
                (
                    absence.kind == InputKind::Positions,
                    absence.failure.is_none(),
                    absence.bank,
                )
            })
            .expect("a failed row lacks an input");
        let bank = absence.bank;
        let (reason, mut detail) = match absence.failure.and_then(RowFailure::get_cause) {
            Some(cause) => (cause.reason, format!("refused: {}", cause.detail)),
            None if absence.has_outdated_book => return RowError::OutdatedBook(bank),
            None if absence.kind == InputKind::Positions
                && bank == self.row.get_header().submitter =>
            {
                (
                    ContributionFailureReason::SourceUnavailable,
                    "did not read its position source in time".to_owned(),
                )
            }
            None => (
                ContributionFailureReason::NoAnswer,
                "did not answer in time".to_owned(),
            ),
        };
        if absence.kind == InputKind::Applications {
            return RowError::NoApplication(format!("{bank} {detail}"));
        }
        let (count, max_count) = (count_banks(absences), self.row.get_max_missing_count());
        if count > max_count && self.row.get_header().is_consortium_wide() {
            detail +=
                &format!("; {count} banks cannot answer, and at most {max_count} may be missing");
        }
        if reason == ContributionFailureReason::LedgerUnavailable
            || matches!(absence.failure, Some(RowFailure::UnknownKey(_)))
        {
            return RowError::ContributorNotReady(bank, detail);
        }
        RowError::Contributor(
            bank,
            ContributionFailure {
                reason,
                detail,
                retry_delay: (absence.failure.and_then(RowFailure::get_cause))
                    .and_then(|cause| cause.retry_delay),
            },
        )
    }
}

/// Returns how many asked banks `absences` has.
fn count_banks(absences: &[&Absence]) -> usize {
    (absences
        .iter()
        .filter(|absence| absence.kind == InputKind::Positions))
    .count()
}
