//! The one request by which a bank's agents write and read their table of holds.

use bulwark_types::{
    hold_table::{
        ClaimWrite, HoldEntry, HoldPage, HoldRegister, HoldSync, MAX_HOLD_ENTRY_BYTES,
        MAX_WRITTEN_ENTRY_COUNT,
    },
    ids::BankId,
};
use tokio::time::Instant;

use super::{Ledger, RequestError, validation::check_count};
use crate::command::Command;

fn check_entry(entry: &HoldEntry) -> Result<(), RequestError> {
    check_count("ciphertext", entry.ciphertext.len(), MAX_HOLD_ENTRY_BYTES)
}

impl Ledger {
    /// Checks the `claim` of a new job of `bank` before any bank is asked. The log checks it again.
    pub(super) fn check_claim(&self, bank: BankId, claim: &ClaimWrite) -> Result<(), RequestError> {
        check_entry(&claim.entry)?;
        (self.shared.core.lock().state.check_claim(bank, claim))
            .map_err(|refusal| RequestError::Rejected(refusal.to_string()))
    }

    /// Applies the write of `request`, and then reads the table of `bank`, linearizably.
    pub(super) async fn sync_holds(
        &self,
        bank: BankId,
        mut request: HoldSync,
    ) -> Result<HoldPage, RequestError> {
        let history_count = request.register.count_histories();
        check_count("histories", history_count, HoldRegister::MAX_HISTORY_COUNT)?;
        check_count("entries", request.entries.len(), MAX_WRITTEN_ENTRY_COUNT)?;
        request.entries.iter().try_for_each(check_entry)?;
        self.require_unsealed()?;
        // The import has added nothing for a bank that the retired shard did not know.
        (request.register.retired_shards)
            .extend(self.shared.core.lock().state.list_imported_shards());
        let is_effective = (self.shared.core.lock().state).is_hold_write_effective(
            bank,
            &request.register,
            &request.entries,
        );
        if request.needs_current_time || is_effective {
            let command = Command::WriteHolds {
                bank,
                register: request.register.clone().into(),
                entries: request.entries.clone(),
            };
            self.propose_command(command).await?;
        } else {
            self.replica.wait_for_linearizable_read().await?;
        }
        self.require_unsealed()?;
        let mut page = {
            let state = &self.shared.core.lock().state;
            let table = state.get_hold_table(bank);
            HoldPage {
                imported_histories: state.list_imported_histories().collect(),
                ..table.read_page(
                    &request,
                    state.get_recovery_id(),
                    state.get_time(),
                    state.get_expiry_time(),
                )
            }
        };
        let (topology, now) = ((self.get_view)().topology, Instant::now());
        let mut probes = self.lock_probes();
        page.late_agent_mask = (topology.list_bank_agents(bank))
            .map(|agent| u8::from(probes.is_late(agent, now)) << agent.index)
            .sum();
        Ok(page)
    }
}
