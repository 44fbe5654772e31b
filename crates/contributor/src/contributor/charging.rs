//! Records rows in the journal, and charges them.
//!
//! All rows of a call share one journal frame, one sync and one exchange with each sibling. A refund or a
//! fence concerns single rows, so the caller decides for how long the others wait for those.

use std::{mem::take, time::Duration};

use bulwark_journal::{
    Denial, Journal, JournalError, Outcome, Release, Row, Table, Ticket,
    timing::{DETACHMENT_TIMEOUT, RELEASE_TIMEOUT},
};
use futures::future::join_all;
use tokio::time::{Instant, timeout_at};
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
    /// Its audit line's `outcome` is ignored.
    pub row: Row,
    /// An exhausted budget takes precedence, so that its submitter learns nothing across an outage.
    pub refusal: Option<Refusal>,
}

enum Stage {
    Unstaged,
    Denied(Denial),
    /// With the journal's last decision, if any.
    Unreleased(Ticket, Option<Release>),
    Decided,
}

struct PendingRow {
    row: Row,
    /// Tentative until the stage is `Decided`.
    decision: Decision,
    stage: Stage,
    /// Set once the ledger has been asked for refunds: the refusal if the budget is still exhausted.
    exhaustion_refusal: Option<Refusal>,
}

impl PendingRow {
    fn get_decision(&self) -> Decision {
        match self.stage {
            Stage::Unstaged | Stage::Denied(_) => Decision::Deferred,
            Stage::Unreleased(..) | Stage::Decided => self.decision.clone(),
        }
    }

    /// Leaves only an audit line with `decision` to be staged.
    fn drop_query(&mut self, decision: Decision) {
        (self.decision, self.row.query) = (decision, None);
    }

    fn stage_row(&mut self, journal: &mut Journal<impl Table>) -> Result<(), JournalError> {
        self.row.audit.outcome = self.decision.get_outcome();
        self.stage = match journal.stage_row(&self.row)? {
            Ok(None) => Stage::Decided,
            Ok(Some(ticket)) => Stage::Unreleased(ticket, None),
            Err(denial) => Stage::Denied(denial),
        };
        Ok(())
    }

    /// Stages the row, or its refusal if no wait can change a denial.
    fn stage_or_refuse(
        &mut self,
        journal: &mut Journal<impl Table>,
        times: &LedgerTimes,
        is_timed_out: bool,
    ) -> Result<(), JournalError> {
        if let Stage::Unstaged | Stage::Denied(_) = self.stage {
            self.stage_row(journal)?;
        }
        let refusal = match (&self.stage, &self.exhaustion_refusal) {
            (Stage::Denied(Denial::NoUnits), _) => Refusal::NoBudgetUnits,
            (Stage::Denied(Denial::CatchingUp), _) if is_timed_out => Refusal::CatchingUp,
            (Stage::Denied(Denial::Exhausted(_)), Some(refusal)) => refusal.clone(),
            (Stage::Denied(Denial::Exhausted(charges)), None)
                if (charges.iter()).all(|charge| times.find_deciding_shard(charge).is_none()) =>
            {
                Refusal::BudgetExhausted
            }
            _ => return Ok(()),
        };
        self.drop_query(Decision::Refused(refusal));
        self.stage_row(journal)
    }

    /// Decides on the row's ticket. If its contribution will not leave, the charge is withdrawn.
    fn release_or_withdraw(
        &mut self,
        journal: &mut Journal<impl Table>,
        is_timed_out: bool,
        must_defer: bool,
    ) -> Result<(), JournalError> {
        let Stage::Unreleased(ticket, _) = self.stage else {
            return Ok(());
        };
        let decision = match journal.decide_release(ticket)? {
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
                self.stage = Stage::Unreleased(ticket, Some(release));
                return Ok(());
            }
        };
        journal.withdraw_charge(ticket)?;
        self.drop_query(decision);
        self.stage_row(journal)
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
        let update = self.host.run_journal(move |journal| {
            rows.iter_mut()
                .try_for_each(|row| update_row(row, journal))?;
            Ok(rows)
        });
        let sync;
        (self.rows, sync) = meter.measure_wait(&mut self.storage_time, update).await?;
        let decisions = Vec::from_iter(self.rows.iter().map(PendingRow::get_decision));
        if !is_staging && decisions == self.decisions {
            return Ok(());
        }
        self.decisions = decisions;
        if has_stage(&self.rows, |stage| {
            matches!(stage, Stage::Unreleased(_, None))
        }) {
            self.contributor.signals.exchange_needed.send_replace(());
        }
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
            let stage_row = move |row: &mut PendingRow, journal: &mut Journal<H::Storage>| {
                row.stage_or_refuse(journal, &times, is_timed_out)
            };
            self.update_rows(stage_row, &mut before_sync).await?;
            if !has_stage(&self.rows, |stage| matches!(stage, Stage::Denied(_))) {
                return Ok(());
            }
            // An agent that has just started needs one answer of a shard or a sibling, whatever the row.
            if has_stage(&self.rows, |stage| {
                matches!(stage, Stage::Denied(Denial::CatchingUp))
            }) {
                drop(timeout_at(deadline, changes.changed()).await);
            } else if !self.ask_ledger().await {
                return Ok(());
            }
        }
    }

    async fn release_rows(&mut self) -> Result<(), JournalUnavailable> {
        let (signals, deadline) = (&self.contributor.signals, Instant::now() + RELEASE_TIMEOUT);
        let mut changes = signals.state_changed.subscribe();
        let mut has_asked_ledger = false;
        while has_stage(&self.rows, |stage| matches!(stage, Stage::Unreleased(..))) {
            let (is_timed_out, must_defer) =
                (Instant::now() >= deadline, self.deferral.is_cancelled());
            let release_row = move |row: &mut PendingRow, journal: &mut Journal<H::Storage>| {
                row.release_or_withdraw(journal, is_timed_out, must_defer)
            };
            self.update_rows(release_row, |_| {}).await?;
            let releases = self.rows.iter().filter_map(|row| match row.stage {
                Stage::Unreleased(_, release) => release,
                _ => None,
            });
            let Some(release) = releases.max() else {
                break;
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
        }
        Ok(())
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
        let Some(query) = &mut pending.row.query else {
            return;
        };
        let (submitter, key) = (pending.row.audit.submitter, query.keys.key);
        match &mut pending.stage {
            Stage::Denied(Denial::NeedsHistory) => {
                let shard = host.get_topology().get_job_shard(query.request.job_id);
                match host.get_history_bounds(shard).await {
                    Ok(history) => query.request.history = Some(history),
                    Err(refusal) => pending.drop_query(Decision::Refused(refusal)),
                }
            }
            Stage::Denied(Denial::Exhausted(charges)) => {
                let refund = self.refund_unused_charges(host, submitter, key, take(charges));
                pending.exhaustion_refusal = Some(refund.await);
            }
            Stage::Unreleased(_, Some(Release::AwaitsFence { .. })) => {
                let listing =
                    host.run_journal(move |journal| journal.list_refundable_charges(&key));
                if let Ok((charges, _)) = listing.await {
                    self.refund_unused_charges(host, submitter, key, charges)
                        .await;
                }
            }
            _ => {}
        }
    }

    /// Returns a decision for each of `requests`, once it may leave the bank.
    ///
    /// From the cancellation of `deferral` on, a row that needs a refund or a fence is deferred. `storage_time`
    /// is how long the rows have waited for the book. `before_sync` gets the tentative decisions.
    pub async fn charge_rows(
        &self,
        host: &impl Host,
        requests: Vec<RowRequest>,
        deferral: &CancellationToken,
        storage_time: Duration,
        before_sync: impl FnMut(&[Decision]),
    ) -> Vec<Decision> {
        let rows = Vec::from_iter(requests.into_iter().map(|request| {
            PendingRow {
                row: request.row,
                decision: request
                    .refusal
                    .map_or(Decision::Contributed, Decision::Refused),
                stage: Stage::Unstaged,
                exhaustion_refusal: None,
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
        if charging.stage_rows(before_sync).await.is_err() || charging.release_rows().await.is_err()
        {
            // An earlier refusal stands, so that it never reads as an outage.
            for decision in &mut charging.decisions {
                if !matches!(decision, Decision::Refused(_)) {
                    *decision = Decision::Refused(Refusal::StorageFailed);
                }
            }
        }
        charging.decisions
    }
}
