//! The exchange in which an agent reports its bank's newest book, and learns the shard's record of it.

use std::time::Duration;

use bulwark_messages::ledger_api::BOOK_POLL_WAIT_MS;
use bulwark_types::{
    book::{BookReport, BookStatus},
    ids::{AgentId, BankId, ShardId},
};
use tokio::time::timeout;

use super::{Ledger, RequestError};
use crate::command::Command;

/// No event reports the end of the last job from before a book.
const FORMER_JOBS_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Ledger {
    pub(super) async fn exchange_book(
        &self,
        agent: AgentId,
        report: BookReport,
        known_status: Option<BookStatus>,
    ) -> Result<BookStatus, RequestError> {
        let (bank, agent_index) = (agent.bank, agent.index);
        let mut changes = self.book_changes.subscribe();
        // The state then has the shard's current history.
        self.replica.wait_for_linearizable_read().await?;
        let (now, agent_count) = (
            self.wait_for_leader_time().await?,
            (self.get_view)().topology.get_agent_count(bank),
        );
        let is_adopted = self.get_record().is_adopted;
        let command = {
            let state = &self.shared.core.lock().state;
            // Every switch has needed the first shard, except those from before the cluster's adoption.
            let has_every_book =
                self.shard == ShardId(0) && state.get_recovery_id() == 0 && !is_adopted;
            let required_agent_count = if has_every_book {
                0
            } else {
                agent_count.max(1)
            };
            let record =
                state.compute_book_record(bank, report, agent_index, required_agent_count, now);
            (record != state.get_book_record(bank)).then_some(Command::ReportBook {
                bank,
                report,
                agent_index,
                required_agent_count,
            })
        };
        if let Some(command) = command {
            self.propose_command(command).await?;
            self.book_changes.send_replace(());
        }
        if let Some(known_status) = known_status {
            let duration = match known_status.has_former_jobs {
                true => FORMER_JOBS_POLL_INTERVAL,
                false => Duration::from_millis(BOOK_POLL_WAIT_MS.into()),
            };
            let change = async {
                while self.build_book_status(bank) == known_status
                    && changes.changed().await.is_ok()
                {}
            };
            drop(timeout(duration, change).await);
        }
        Ok(self.build_book_status(bank))
    }

    fn build_book_status(&self, bank: BankId) -> BookStatus {
        let used_shards = self.get_record().list_serving_shards();
        let state = &self.shared.core.lock().state;
        let (record, history) = (state.get_book_record(bank), state.get_recovery_id());
        BookStatus {
            newest: record.newest,
            followers: record.followers,
            history,
            is_confirmed: record.is_confirmed_in(history),
            has_former_jobs: state.has_jobs_of_former_book(bank),
            used_shards,
        }
    }
}
