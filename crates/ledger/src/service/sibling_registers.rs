//! The compare-and-swap register through which a bank's agents share their query budget.

use bulwark_types::{
    ids::AgentId,
    sibling_register::{KeyFilter, SiblingRegister, SiblingWrite},
};

use super::{Ledger, RequestError, validation::check_count};
use crate::command::Command;

impl Ledger {
    /// Applies `write` unless it is outdated, and returns the register of the bank of `agent`, linearizably.
    pub(super) async fn swap_sibling_register(
        &self,
        agent: AgentId,
        write: Option<SiblingWrite>,
    ) -> Result<SiblingRegister, RequestError> {
        if let Some(write) = &write {
            check_count(
                "fenced_keys",
                write.row.fenced_keys.0.len(),
                KeyFilter::MAX_LENGTH,
            )?;
        }
        let (bank, agent_index) = (agent.bank, agent.index);
        match write.map(|write| Command::SwapSiblingRegister {
            bank,
            agent_index,
            write,
        }) {
            Some(command) => self.propose_command(command).await.map(drop)?,
            None => self.replica.wait_for_linearizable_read().await.map(drop)?,
        }
        self.require_unsealed()?;
        Ok(self.shared.core.lock().state.get_sibling_register(bank))
    }
}
