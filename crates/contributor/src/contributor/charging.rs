//! Records rows in the journal, and charges them.
//!
//! All rows of a call share one journal frame, one sync and one exchange with each sibling. A refund or a
//! fence concerns single rows, so the caller decides for how long the others wait for those.
//!
//! A joint check is one row with a budget for each applicant. It is charged to all of them or to none.

use std::{collections::BTreeMap, iter::repeat, mem::take, time::Duration};

use bulwark_journal::{
    Denial, Journal, JournalError, Outcome, Release, Row, Table, Ticket,
    timing::{DETACHMENT_TIMEOUT, RELEASE_TIMEOUT},
};
use futures::future::{join, join_all};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;

use super::{Contributor, refunds::LedgerTimes};
use crate::{
    host::Host,
    refusal::{JournalUnavailable, Refusal},
};

/// The bank's answer for one row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Decision {
    /// Its position may count.
    Contributed,
    /// Its position must not count.
    Refused(Refusal),
    /// The row needs a refund or a fence first. It has cost nothing.
    Deferred,
}

impl Decision {
    fn get_outcome(&self) -> Outcome {
        match self {
            Self::Contributed => Outcome::Contributed,
            Self::Refused(refusal) => refusal.get_reason().into(),
            Self::Deferred => Outcome::Deferred,
        }
    }
}

/// A row that has passed every check but the budget's, or has failed one.
pub struct RowRequest {
    /// One for each applicant. The `outcome` of their audit lines is ignored.
    pub applicants: Vec<Row>,
    /// An exhausted budget takes precedence, so that its submitter learns nothing across an outage.
    pub refusal: Option<Refusal>,
}

enum Stage {
    Unstaged,
    /// By the budget of the applicant with this index.
    Denied(usize, Denial),
    /// With the journal's last decision, if any.
    Unreleased(Vec<Ticket>, Option<Release>),
    Decided,
}

struct PendingRow {
    applicants: Vec<Row>,
    /// Tentative until the stage is `Decided`.
    decision: Decision,
    stage: Stage,
    /// For each applicant for whom the ledger has been asked for refunds: the refusal if that budget is still exhausted.
    exhaustion_refusals: BTreeMap<usize, Refusal>,
    /// Set with a refusal for an exhausted budget.
    retry_seconds: Option<u32>,
}

impl PendingRow {
    fn get_decision(&self) -> Decision {
        match self.stage {
            Stage::Unstaged | Stage::Denied(..) => Decision::Deferred,
            Stage::Unreleased(..) | Stage::Decided => self.decision.clone(),
        }
    }

    fn may_charge(&self) -> bool {
        matches!(self.stage, Stage::Unstaged | Stage::Denied(..))
            && self.applicants.iter().any(|row| row.query.is_some())
    }

    /// Stages only audit lines with `decision`.
    fn stage_without_query(
        &mut self,
        journal: &mut Journal<impl Table>,
        decision: Decision,
    ) -> Result<(), JournalError> {
        let queries = self
            .applicants
            .iter_mut()
            .filter_map(|row| row.query.take());
        let keys = Vec::from_iter(queries.map(|query| query.keys));
        if let Decision::Refused(Refusal::BudgetExhausted | Refusal::NoBudgetUnits) = decision {
            self.retry_seconds = journal.compute_retry_delay(&keys)?;
        }
        self.decision = decision;
        self.stage_row(journal)
    }

    fn stage_row(&mut self, journal: &mut Journal<impl Table>) -> Result<(), JournalError> {
        let outcome = self.decision.get_outcome();
        (self.applicants.iter_mut()).for_each(|row| row.audit.outcome = outcome);
        self.stage = match journal.stage_check(&self.applicants)? {
            Ok(tickets) if tickets.is_empty() => Stage::Decided,
            Ok(tickets) => Stage::Unreleased(tickets, None),
            Err((index, denial)) => Stage::Denied(index, denial),
        };
        Ok(())
    }

    /// Stages the row, or its refusal if no wait can change a denial. With `must_defer`, a row that needs the
    /// ledger is staged as deferred, since the leader need not ask for it again.
    fn stage_or_refuse(
        &mut self,
        journal: &mut Journal<impl Table>,
        times: &LedgerTimes,
        is_timed_out: bool,
        must_defer: bool,
    ) -> Result<(), JournalError> {
        if let Stage::Unstaged | Stage::Denied(..) = self.stage {
            self.stage_row(journal)?;
        }
        let Stage::Denied(index, denial) = &self.stage else {
            return Ok(());
        };
        let refusal = match (denial, self.exhaustion_refusals.get(index)) {
            (Denial::NoUnits, _) => Some(Refusal::NoBudgetUnits),
            (Denial::CatchingUp, _) if is_timed_out => Some(Refusal::CatchingUp),
            (Denial::Exhausted(_), Some(refusal)) => Some(refusal.clone()),
            (Denial::Exhausted(charges), None)
                if (charges.iter()).all(|charge| times.find_deciding_shard(charge).is_none()) =>
            {
                Some(Refusal::BudgetExhausted)
            }
            (Denial::Exhausted(_), None) if must_defer => None,
            _ => return Ok(()),
        };
        self.stage_without_query(
            journal,
            refusal.map_or(Decision::Deferred, Decision::Refused),
        )
    }

    /// Decides on the row's tickets. If its contribution will not leave, every charge is withdrawn.
    fn release_or_withdraw(
        &mut self,
        journal: &mut Journal<impl Table>,
        is_timed_out: bool,
        must_defer: bool,
    ) -> Result<(), JournalError> {
        let Stage::Unreleased(tickets, last_release) = &mut self.stage else {
            return Ok(());
        };
        let releases: Vec<_> = (tickets.iter().map(|ticket| journal.decide_release(ticket)))
            .collect::<Result<_, _>>()?;
        // Otherwise the row has the longest wait of its tickets.
        let release =
            (releases.into_iter()).max_by_key(|&release| (release == Release::Exhausted, release));
        let decision = match release.unwrap_or(Release::Granted) {
            Release::Granted => {
                self.stage = Stage::Decided;
                return Ok(());
            }
            Release::Exhausted => Decision::Refused(Refusal::BudgetExhausted),
            release if is_timed_out => Decision::Refused(match release {
                Release::AwaitsFence { has_share: true } => Refusal::BudgetExhausted,
                Release::AwaitsFence { has_share: false } => Refusal::NoBudgetUnits,
                _ => Refusal::LedgerUnavailable,
            }),
            Release::AwaitsFence { .. } if must_defer => Decision::Deferred,
            release => {
                *last_release = Some(release);
                return Ok(());
            }
        };
        (tickets.iter()).try_for_each(|ticket| journal.withdraw_charge(ticket))?;
        self.stage_without_query(journal, decision)
    }
}

fn has_stage(rows: &[PendingRow], is_selected: fn(&Stage) -> bool) -> bool {
    rows.iter().any(|row| is_selected(&row.stage))
}

/// One call of [`Contributor::charge_rows`].
struct Charging<'a, H> {
    contributor: &'a Contributor,
    host: &'a H,
    deferral: &'a CancellationToken,
    storage_time: Duration,
    /// Empty after a failure of the journal.
    rows: Vec<PendingRow>,
    decisions: Vec<Decision>,
}

impl<H: Host> Charging<'_, H> {
    /// Applies `update_row` to each row, and returns once the changed decisions are durable.
    async fn update_rows(
        &mut self,
        update_row: impl Fn(&mut PendingRow, &mut Journal<H::Storage>) -> Result<(), JournalError>
        + Send
        + 'static,
        before_sync: impl FnOnce(&[Decision]),
    ) -> Result<(), JournalUnavailable> {
        let (meter, mut rows) = (&self.contributor.delay_meter, take(&mut self.rows));
        let is_staging = has_stage(&rows, |stage| matches!(stage, Stage::Unstaged));
        let may_charge = rows.iter().any(PendingRow::may_charge);
        let update = self.host.run_journal(move |journal| {
            rows.iter_mut()
                .try_for_each(|row| update_row(row, journal))?;
            Ok(rows)
        });
        // The first poll queues `update`, so the exchange starts right behind it and runs during its sync.
        let request_exchange = async {
            if may_charge {
                self.contributor.signals.exchange_needed.send_replace(());
            }
        };
        let update = meter.measure_wait(&mut self.storage_time, join(update, request_exchange));
        let sync;
        (self.rows, sync) = update.await.0?;
        let decisions = Vec::from_iter(self.rows.iter().map(PendingRow::get_decision));
        if !is_staging && decisions == self.decisions {
            return Ok(());
        }
        self.decisions = decisions;
        before_sync(&self.decisions);
        meter.measure_wait(&mut self.storage_time, sync).await
    }

    async fn stage_rows(
        &mut self,
        mut before_sync: impl FnMut(&[Decision]),
    ) -> Result<(), JournalUnavailable> {
        let (contributor, host) = (self.contributor, self.host);
        let deadline = Instant::now() + DETACHMENT_TIMEOUT;
        let mut changes = contributor.signals.state_changed.subscribe();
        loop {
            let (times, is_timed_out) = (LedgerTimes::new(host), Instant::now() >= deadline);
            let must_defer = self.deferral.is_cancelled();
            let stage_row = move |row: &mut PendingRow, journal: &mut Journal<H::Storage>| {
                row.stage_or_refuse(journal, &times, is_timed_out, must_defer)?;
                row.release_or_withdraw(journal, false, must_defer)
            };
            self.update_rows(stage_row, &mut before_sync).await?;
            if !has_stage(&self.rows, |stage| matches!(stage, Stage::Denied(..))) {
                return Ok(());
            }
            // An agent that has just started needs one answer of a shard or a sibling, whatever the row.
            if has_stage(&self.rows, |stage| {
                matches!(stage, Stage::Denied(_, Denial::CatchingUp))
            }) {
                drop(timeout_at(deadline, changes.changed()).await);
            } else {
                self.ask_ledger().await;
            }
        }
    }

    /// `changes` is older than the rows' last decisions.
    async fn release_rows(
        &mut self,
        mut changes: watch::Receiver<()>,
    ) -> Result<(), JournalUnavailable> {
        let (signals, deadline) = (&self.contributor.signals, Instant::now() + RELEASE_TIMEOUT);
        let mut has_asked_ledger = false;
        loop {
            let releases = self.rows.iter().filter_map(|row| match row.stage {
                Stage::Unreleased(_, release) => release,
                _ => None,
            });
            let Some(release) = releases.max() else {
                return Ok(());
            };
            if release != Release::AwaitsSibling {
                signals.register_needed.send_replace(());
            }
            let change = timeout_at(deadline, changes.changed());
            match release {
                // A refund can make room in the share, whether or not the fence succeeds.
                Release::AwaitsFence { .. } if !has_asked_ledger => {
                    has_asked_ledger = self.ask_ledger().await
                }
                Release::AwaitsFence { .. } => {
                    self.deferral.run_until_cancelled(change).await;
                }
                _ => drop(change.await),
            }
            let (is_timed_out, must_defer) =
                (Instant::now() >= deadline, self.deferral.is_cancelled());
            let release_row = move |row: &mut PendingRow, journal: &mut Journal<H::Storage>| {
                row.release_or_withdraw(journal, is_timed_out, must_defer)
            };
            self.update_rows(release_row, |_| {}).await?;
        }
    }

    /// Makes the calls to the ledger that the rows need. Returns false if `deferral` comes first.
    async fn ask_ledger(&mut self) -> bool {
        let calls =
            join_all((self.rows.iter_mut()).map(|row| self.contributor.ask_ledger(self.host, row)));
        self.deferral.run_until_cancelled(calls).await.is_some()
    }
}

impl Contributor {
    async fn ask_ledger(&self, host: &impl Host, pending: &mut PendingRow) {
        let submitter = pending.applicants[0].audit.submitter;
        let queries = pending.applicants.iter().flat_map(|row| &row.query);
        match &mut pending.stage {
            Stage::Denied(index, Denial::Exhausted(charges)) => {
                let key = Vec::from_iter(queries)[*index].keys.key;
                let refund = self.refund_unused_charges(host, submitter, key, take(charges));
                pending.exhaustion_refusals.insert(*index, refund.await);
            }
            Stage::Unreleased(tickets, Some(Release::AwaitsFence { .. })) => {
                for key in Vec::from_iter(tickets.iter().map(|ticket| ticket.keys.key)) {
                    let listing =
                        host.run_journal(move |journal| journal.list_refundable_charges(&key));
                    if let Ok((charges, _)) = listing.await {
                        self.refund_unused_charges(host, submitter, key, charges)
                            .await;
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns a decision for each of `requests`, once it may leave the bank. With the refusal of an exhausted
    /// budget come the seconds until the row's budgets have room.
    ///
    /// From the cancellation of `deferral` on, a row that needs a refund or a fence is deferred. `storage_time`
    /// is how long the rows have waited for the book. `before_sync` gets the tentative decisions.
    pub(super) async fn charge_rows(
        &self,
        host: &impl Host,
        requests: Vec<RowRequest>,
        deferral: &CancellationToken,
        storage_time: Duration,
        before_sync: impl FnMut(&[Decision]),
    ) -> Vec<(Decision, Option<u32>)> {
        let rows = Vec::from_iter(requests.into_iter().map(|request| {
            PendingRow {
                applicants: request.applicants,
                decision: request
                    .refusal
                    .map_or(Decision::Contributed, Decision::Refused),
                stage: Stage::Unstaged,
                exhaustion_refusals: BTreeMap::new(),
                retry_seconds: None,
            }
        }));
        let mut charging = Charging {
            contributor: self,
            host,
            deferral,
            storage_time,
            decisions: rows.iter().map(|row| row.decision.clone()).collect(),
            rows,
        };
        let changes = self.signals.state_changed.subscribe();
        if charging.stage_rows(before_sync).await.is_err()
            || charging.release_rows(changes).await.is_err()
        {
            // An earlier refusal stands, so that it never reads as an outage.
            for decision in &mut charging.decisions {
                if !matches!(decision, Decision::Refused(_)) {
                    *decision = Decision::Refused(Refusal::StorageFailed);
                }
            }
        }
        let retry_seconds = charging.rows.iter().map(|row| row.retry_seconds);
        Vec::from_iter(
            charging
                .decisions
                .into_iter()
                .zip(retry_seconds.chain(repeat(None))),
        )
    }
}
