//! Three rolled-back disks lose committed entries without a sign inside the shard. So each agent names
//! the newest entry that it has seen, and gets no answer from a log of that epoch which lacks it.

use bulwark_consensus::Position;
use bulwark_messages::ledger_api::{BankRequest, CommittedEntry, LedgerResponse};
use bulwark_types::{ids::AgentId, record::RecordId};

use super::{Ledger, RequestError};
use crate::epoch::build_position;

impl Ledger {
    /// Like [`Self::serve_bank`], if the log has `seen`. The response names an entry that covers its content.
    pub(super) async fn serve_witness(
        &self,
        agent: AgentId,
        seen: Option<CommittedEntry>,
        record_id: RecordId,
        request: BankRequest,
    ) -> Result<LedgerResponse, RequestError> {
        if let Some(seen) = seen
            && self.has_lost_entry(agent, seen).await?
        {
            return Ok(LedgerResponse::EntryLost(seen));
        }
        let result = self.serve_bank(agent, record_id, request).await;
        Ok(
            match result.unwrap_or_else(|error| self.convert_error(error)) {
                LedgerResponse::Bank(response) => {
                    let time = self.shared.core.lock().state.get_time();
                    let position = build_position(
                        self.config.identity.epoch,
                        self.replica.get_applied_position(),
                    );
                    LedgerResponse::Witnessed(CommittedEntry { position, time }, response)
                }
                response => response,
            },
        )
    }

    async fn has_lost_entry(
        &self,
        agent: AgentId,
        seen: CommittedEntry,
    ) -> Result<bool, RequestError> {
        let (CommittedEntry { position, time }, bank) = (seen, agent.bank);
        let epoch = self.config.identity.epoch;
        if position.epoch != epoch {
            return (position.epoch < epoch)
                .then_some(false)
                .ok_or(RequestError::NotLeader);
        }
        if self.shared.core.lock().state.get_lost_entry_time(bank) == Some(time) {
            return Ok(true);
        }
        // The shard may since have given the lost position to another entry.
        let has_entry = || {
            self.replica.has_applied(Position {
                term: position.term,
                index: position.index,
            }) && !self.shared.core.lock().state.has_skipped_time(time)
        };
        if has_entry() {
            return Ok(false);
        }
        // A deposed leader lacks entries too.
        self.replica.wait_for_linearizable_read().await?;
        if has_entry() {
            return Ok(false);
        }
        let logged_time = self.shared.core.lock().state.get_lost_entry_time(bank);
        if logged_time.is_none_or(|logged_time| time < logged_time) {
            tracing::error!(%agent, %position, %time, "an agent has seen a committed entry that this shard lacks");
            let report = self.shared.core.lock().state.build_loss_report(bank, time);
            self.propose_command(report).await?;
        }
        Ok(true)
    }
}
