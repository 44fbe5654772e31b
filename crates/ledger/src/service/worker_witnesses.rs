//! A bank's agents that have seen a rollback's lost entries can all be down. A worker that has run throughout has
//! seen them too, and unlike another bank it is trusted. It names its newest entry in each request, to any replica.
//!
//! Invariant: a leader answers no agent and no worker while it has an unchecked entry, however long it has run.
//! So a worker replaces a lost entry only after the loss is logged.

use std::{cmp::Ordering, collections::BTreeMap, convert::Infallible, time::Duration};

use bulwark_messages::ledger_api::{CommittedEntry, GroupRequest, LedgerResponse};
use bulwark_types::ids::WorkerId;

use super::{Ledger, RequestError};
use crate::{command::Command, state::LEASE_TICK_INTERVAL_MS};

/// Bounds the memory of a replica that applies no entries.
const MAX_UNCHECKED_TERM_COUNT: usize = 4096;

/// The newest entry that workers have named and this replica had not applied, by its epoch and term.
/// A log that has it also has the earlier ones of that term.
pub(super) type WorkerEntries = BTreeMap<(u32, u64), (CommittedEntry, WorkerId)>;

impl Ledger {
    pub(super) fn record_worker_entry(&self, worker: WorkerId, seen: CommittedEntry) {
        if self.has_applied_entry(seen) {
            return;
        }
        self.worker_entries.send_modify(|entries| {
            let key = (seen.position.epoch, seen.position.term);
            let newest = entries.entry(key).or_insert((seen, worker));
            *newest = (seen, worker).max(*newest);
            if entries.len() > MAX_UNCHECKED_TERM_COUNT {
                entries.pop_first();
            }
        });
    }

    /// Like [`Self::handle_group_request`]. The response names an entry that covers it.
    pub(super) async fn serve_worker_witness(
        &self,
        worker: WorkerId,
        request: GroupRequest,
    ) -> Result<LedgerResponse, RequestError> {
        self.require_leadership()?;
        self.check_worker_entries().await?;
        let response = self.handle_group_request(worker, request).await?;
        Ok(match (response, self.find_committed_entry()) {
            (LedgerResponse::Group(response), Some(entry)) => {
                LedgerResponse::WitnessedGroup(entry, response)
            }
            (response, _) => response,
        })
    }

    /// A loss must reach the log before the workers and this replica stop, even if no request arrives.
    pub(super) async fn monitor_worker_entries(&self) -> Infallible {
        let mut receiver = self.worker_entries.subscribe();
        loop {
            drop((receiver.wait_for(|entries| !entries.is_empty())).await);
            self.wait_for_leadership().await;
            let check = async {
                self.wait_for_leader_time().await?;
                self.commit_min_version().await?;
                self.check_worker_entries().await
            };
            if check.await.is_err() {
                tokio::time::sleep(Duration::from_millis(LEASE_TICK_INTERVAL_MS)).await;
            }
        }
    }

    /// Logs each loss that the workers' entries show, as if an agent of every bank had named them.
    pub(super) async fn check_worker_entries(&self) -> Result<(), RequestError> {
        loop {
            let first = self.worker_entries.borrow().values().next().copied();
            let Some((seen, worker)) = first else {
                return Ok(());
            };
            match seen.position.epoch.cmp(&self.config.identity.epoch) {
                Ordering::Less => {
                    let banks = Vec::from_iter(self.shared.core.lock().state.list_banks());
                    for bank in banks {
                        self.check_former_entry(bank, seen).await?;
                    }
                }
                Ordering::Equal if self.lacks_entry(seen).await? => {
                    self.report_worker_entry(worker, seen).await?
                }
                _ => {}
            }
            (self.worker_entries).send_modify(|entries| entries.retain(|_, other| other.0 != seen));
        }
    }

    async fn report_worker_entry(
        &self,
        worker: WorkerId,
        seen: CommittedEntry,
    ) -> Result<(), RequestError> {
        let (CommittedEntry { position, time }, open_gap_start) =
            (seen, self.find_open_gap_start());
        let (lost_since, is_logged) = {
            let state = &self.shared.core.lock().state;
            let lost_since = state.find_loss_start(time, open_gap_start);
            (lost_since, state.worker_reports.contains_key(&lost_since))
        };
        if !is_logged {
            tracing::error!(?worker, %position, %time, "a worker has seen a committed entry that this shard lacks");
            (self.propose_command(Command::RecordWorkerReport { time, lost_since })).await?;
        }
        Ok(())
    }
}
