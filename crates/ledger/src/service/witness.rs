//! Three rolled-back disks lose committed entries without a sign inside the shard. So each agent names
//! the newest entry that it has seen of each epoch.
//!
//! Invariant: an agent gets no answer from a log that lacks its entry of the present epoch, nor while a sibling or a worker reports
//! a lost one. If the log lacks one of a former epoch, it first loses each outcome of the
//! agent's bank that the lost entries can contradict. A report lasts as long as its agent names the entry.

use std::cmp::Ordering;

use bulwark_consensus::Position;
use bulwark_messages::ledger_api::{BankRequest, CommittedEntry, LedgerResponse, SeenEntries};
use bulwark_types::{
    ids::{AgentId, BankId},
    record::RecordId,
    time::Timestamp,
};
use tokio::time::timeout;

use super::{Ledger, RequestError, monitoring::POLL_GRACE_PERIOD};
use crate::{command::Command, epoch::build_position};

impl Ledger {
    /// Like [`Self::serve_bank`], after a check of `seen_entries`. The response names an entry that covers its content.
    pub(super) async fn serve_witness(
        &self,
        agent: AgentId,
        SeenEntries {
            newest_entries: seen_entries,
            uptime_ms,
        }: SeenEntries,
        record_id: RecordId,
        request: BankRequest,
    ) -> Result<LedgerResponse, RequestError> {
        let epoch = self.config.identity.epoch;
        if !seen_entries.is_sorted_by(|first, second| first.position.epoch < second.position.epoch)
        {
            return Err(RequestError::Rejected(
                "the epochs of the seen entries must increase".into(),
            ));
        }
        for seen in seen_entries {
            match seen.position.epoch.cmp(&epoch) {
                Ordering::Less => self.check_former_entry(agent.bank, seen).await?,
                Ordering::Equal if self.has_lost_entry(agent, seen).await? => {
                    return Ok(LedgerResponse::EntryLost(seen));
                }
                Ordering::Equal => {}
                Ordering::Greater => return Err(RequestError::NotLeader),
            }
        }
        self.resolve_kept_jobs(agent, uptime_ms).await?;
        self.withdraw_report(agent).await?;
        self.require_undisputed(agent.bank).await?;
        let result = self.serve_bank(agent, record_id, request).await;
        Ok(
            match result.unwrap_or_else(|error| self.convert_error(error)) {
                LedgerResponse::Bank(response) => {
                    // A long poll can outlast the report.
                    self.require_undisputed(agent.bank).await?;
                    let entry = self.find_committed_entry();
                    LedgerResponse::Witnessed(entry.ok_or(RequestError::OutcomeUnknown)?, response)
                }
                response => response,
            },
        )
    }

    /// Returns the last applied entry.
    pub(super) fn find_committed_entry(&self) -> Option<CommittedEntry> {
        let (index, time) = {
            let state = &self.shared.core.lock().state;
            (state.index, state.time)
        };
        let position = self.replica.find_position(index)?;
        let position = build_position(self.config.identity.epoch, position);
        Some(CommittedEntry { position, time })
    }

    /// Returns whether this replica has applied `seen`, and not another entry in its position.
    pub(super) fn has_applied_entry(&self, seen: CommittedEntry) -> bool {
        let (term, index) = (seen.position.term, seen.position.index);
        self.replica.has_applied(Position { term, index })
            && !(self.shared.core.lock().state).has_skipped_entry(index, seen.time)
    }

    /// Returns whether the shard's log lacks `seen`.
    pub(super) async fn lacks_entry(&self, seen: CommittedEntry) -> Result<bool, RequestError> {
        if self.has_applied_entry(seen) {
            return Ok(false);
        }
        // A deposed leader lacks entries too.
        self.replica.wait_for_linearizable_read().await?;
        Ok(!self.has_applied_entry(seen))
    }

    /// Returns the time of the last applied entry, unless it is of this leader's term.
    pub(super) fn find_open_gap_start(&self) -> Option<Timestamp> {
        let (index, time) = {
            let state = &self.shared.core.lock().state;
            (state.index, state.time)
        };
        let term = self.replica.find_position(index).map(|last| last.term);
        (term != Some(self.status.borrow().term)).then_some(time)
    }

    pub(super) async fn check_former_entry(
        &self,
        bank: BankId,
        seen: CommittedEntry,
    ) -> Result<(), RequestError> {
        let CommittedEntry { position, time } = seen;
        // A follower may not have applied the start of its epoch.
        self.require_leadership()?;
        let has_outcomes = (self.shared.core.lock().state).has_former_outcomes(bank, time);
        if has_outcomes && self.lacks_entry(seen).await? {
            tracing::error!(%bank, %position, %time, "a witness has seen a committed entry that a rollback removed before a recovery");
            (self.propose_command(Command::LoseFormerOutcomes { bank, time })).await?;
        }
        Ok(())
    }

    /// Decides whether the bank of `agent` keeps the jobs that await its agents. A result leaves only through
    /// one of them, so none has left if each has run since before those jobs, and names no lost entry.
    /// Call it once the entries of `agent` have been checked.
    async fn resolve_kept_jobs(&self, agent: AgentId, uptime_ms: u64) -> Result<(), RequestError> {
        let bank = agent.bank;
        let Some(start) = (self.shared.core.lock().state).get_required_witness_start(bank) else {
            return Ok(());
        };
        let is_witness = self.wait_for_leader_time().await?.subtract_ms(uptime_ms) <= start;
        (self.witnessing_agents)
            .send_modify(|agents| *agents.entry(agent).or_default() |= is_witness);
        let siblings = Vec::from_iter((self.get_view)().topology.list_bank_agents(bank));
        let mut receiver = self.witnessing_agents.subscribe();
        let answers = receiver.wait_for(|agents| siblings.iter().all(|id| agents.contains_key(id)));
        let is_witnessed = (timeout(POLL_GRACE_PERIOD, answers).await).is_ok_and(|agents| {
            agents.is_ok_and(|agents| siblings.iter().chain([&agent]).all(|id| agents[id]))
        });
        if !is_witnessed {
            tracing::warn!(%bank, "an agent has restarted or is down, so the recovery loses its bank's live jobs");
        }
        (self.propose_command(Command::ResolveKeptJobs { bank, is_witnessed })).await?;
        Ok(())
    }

    async fn has_lost_entry(
        &self,
        agent: AgentId,
        seen: CommittedEntry,
    ) -> Result<bool, RequestError> {
        let CommittedEntry { position, time } = seen;
        if self.shared.core.lock().state.get_reported_time(agent) == Some(time) {
            return Ok(true);
        }
        if !self.lacks_entry(seen).await? {
            return Ok(false);
        }
        let logged_time = self.shared.core.lock().state.get_reported_time(agent);
        if logged_time.is_none_or(|logged_time| time < logged_time) {
            tracing::error!(%agent, %position, %time, "an agent has seen a committed entry that this shard lacks");
            let open_gap_start = self.find_open_gap_start();
            let report =
                (self.shared.core.lock().state).build_loss_report(agent, time, open_gap_start);
            self.propose_command(report).await?;
        }
        Ok(true)
    }

    /// Call it once the log has been found to have the entry that `agent` names.
    async fn withdraw_report(&self, agent: AgentId) -> Result<(), RequestError> {
        let logged_time = self.shared.core.lock().state.get_reported_time(agent);
        if let Some(time) = logged_time {
            (self.propose_command(Command::WithdrawLostEntry(agent))).await?;
            tracing::warn!(%agent, %time, "an agent no longer names the entry that this shard lacks");
        }
        Ok(())
    }

    async fn require_undisputed(&self, bank: BankId) -> Result<(), RequestError> {
        self.check_worker_entries().await?;
        if !self.shared.core.lock().state.has_loss_report(bank) {
            return Ok(());
        }
        // A follower may not have applied the withdrawal.
        self.require_leadership()?;
        // It fails if the rollback has lost an import, and that error names the backup that the recovery needs.
        self.commit_record().await?;
        Err(RequestError::Rejected(format!(
            "the shard lacks an entry that a worker or another agent of {bank} has seen committed, so it may have lost jobs; its operators must declare a recovery"
        )))
    }
}
