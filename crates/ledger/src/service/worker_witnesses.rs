//! A bank's agents that have seen a rollback's lost entries can all be down. A worker that has run throughout has
//! seen them too, and unlike another bank it is trusted. It names its newest entry when it connects to a replica.
//!
//! Invariant: a leader checks the first entry that each connected worker has named at once, and answers no agent before that.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use bulwark_messages::ledger_api::{CommittedEntry, LedgerResponse};
use bulwark_types::ids::WorkerId;

use super::{Ledger, RequestError};
use crate::{command::Command, state::LEASE_TICK_INTERVAL_MS};

/// A worker's later entries can be from after the rollback, which preceded this replica's boot.
#[derive(Default)]
pub(super) struct WorkerEntries {
    known_workers: BTreeSet<WorkerId>,
    unchecked_entries: BTreeMap<WorkerId, CommittedEntry>,
}

impl WorkerEntries {
    /// Returns whether `entry` is the first of `worker`, and so needs a check.
    pub fn record_entry(&mut self, worker: WorkerId, entry: Option<CommittedEntry>) -> bool {
        let first_entry = entry.filter(|_| self.known_workers.insert(worker));
        (self.unchecked_entries).extend(first_entry.map(|entry| (worker, entry)));
        first_entry.is_some()
    }
}

impl Ledger {
    /// Makes a `response` to a worker name an entry that covers it.
    pub(crate) fn add_committed_entry(&self, response: LedgerResponse) -> LedgerResponse {
        match response {
            LedgerResponse::Group(response) => match self.find_committed_entry() {
                Some(entry) => LedgerResponse::WitnessedGroup(entry, response),
                None => LedgerResponse::Group(response),
            },
            response => response,
        }
    }

    /// The workers soon replace their entries, so a loss must reach the log before this replica stops, even if no agent asks.
    pub(super) async fn monitor_worker_entries(&self) -> Infallible {
        let mut receiver = self.worker_entries.subscribe();
        loop {
            drop((receiver.wait_for(|entries| !entries.unchecked_entries.is_empty())).await);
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
            let first = (self
                .worker_entries
                .borrow()
                .unchecked_entries
                .first_key_value())
            .map(|(&worker, &seen)| (worker, seen));
            let Some((worker, seen)) = first else {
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
            (self.worker_entries)
                .send_if_modified(|entries| entries.unchecked_entries.remove(&worker).is_some());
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
