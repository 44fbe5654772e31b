//! Moves a retired shard's jobs and registers into its heir's log. The heir's leader pulls one page at a time,
//! and its log has the cursor, so the import continues across any restart of either shard.
//!
//! Invariant: a shard serves under a record only once it has a complete history of each removed shard that it holds.

use std::{convert::Infallible, time::Duration};

use bulwark_consensus::ReplicaIndex;
use bulwark_messages::ledger_api::{
    BankResponse, ExportCursor, ExportPosition, HistoryRequest, LedgerRequest, LedgerResponse,
    ShardSummary,
};
use bulwark_types::{
    ids::{BankId, ShardId},
    record::{ClusterRecord, Retirement},
};
use tokio::time::sleep;

use super::{Ledger, RequestError, retention::BATCH_ENTRY_COUNT, validation::require};
use crate::{ExportSource, command::Command, peer::Installation, store::EntryKey};

/// Limits an import to about 10,000 jobs/s. A faster one would push the keys of new jobs out of `recent_keys`.
const PAGE_INTERVAL: Duration = Duration::from_millis(50);
/// How often a leader checks whether it lacks an import.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The timeout of a page, and the wait after a failed one.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

impl Ledger {
    /// Imports each shard of which this one is the heir, while this replica leads.
    pub async fn import_shards_forever<S: ExportSource>(
        &self,
        connect: impl Fn(ShardId) -> S,
    ) -> Infallible {
        loop {
            self.wait_for_leadership().await;
            let record = self.records.get_record();
            let source = (record.retirements.iter()).find(|&(&source, retirement)| {
                retirement.heir == self.shard && self.find_import(source).is_none()
            });
            match source {
                Some((&source, _)) => self.import_shard(&connect(source), source).await,
                // The next record can retire a shard, and its log entry can discard an import.
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns once this replica no longer leads, or the import is complete or abandoned.
    async fn import_shard(&self, client: &impl ExportSource, source: ShardId) {
        let get_cursor = || self.shared.core.lock().state.get_import_cursor(source);
        while let Some(cursor) = get_cursor().filter(|_| self.require_leadership().is_ok()) {
            match self.import_page(client, source, cursor).await {
                Ok(()) if matches!(cursor.position, ExportPosition::Entries(_)) => {
                    sleep(PAGE_INTERVAL).await
                }
                Ok(()) => {}
                Err(cause) => {
                    tracing::info!(%source, cause, "waiting for the retired shard");
                    client.exchange_records().await;
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    async fn import_page(
        &self,
        client: &impl ExportSource,
        source: ShardId,
        cursor: ExportCursor,
    ) -> Result<(), String> {
        let reply = client.send_request(LedgerRequest::Export(cursor), RETRY_INTERVAL);
        let command = match reply.await? {
            LedgerResponse::Exported(bytes) => {
                Command::decode(&bytes).map_err(|error| error.to_string())?
            }
            LedgerResponse::Rejected(reason) => return Err(reason),
            _ => return Err("the response has the wrong type".into()),
        };
        let is_current = |page| !self.shared.core.lock().state.is_page_outdated(page);
        if !matches!(&command, Command::Import(page) if page.source == source && is_current(page)) {
            return Err(format!(
                "the response is no page of the present epoch of shard {source}"
            ));
        }
        let proposal = async {
            self.commit_min_version().await?;
            self.propose_command(command).await
        };
        (proposal.await.map(drop)).map_err(|error| format!("cannot log a page: {error:?}"))
    }

    /// Seals this shard once its last job has ended, and returns the page at `cursor` to a replica of `caller`.
    pub(super) async fn export_page(
        &self,
        caller: ShardId,
        cursor: ExportCursor,
    ) -> Result<LedgerResponse, RequestError> {
        self.commit_min_version().await?;
        let (record, shards) = (self.commit_record().await?, (self.shard, caller));
        require!(
            (record.retirements.get(&self.shard))
                .is_some_and(|retirement| retirement.heir == caller),
            "shard {caller} is not the heir of shard {} in revision {}",
            self.shard,
            record.revision
        );
        if !self.is_sealed() {
            self.propose_command(Command::Seal).await?;
        }
        let (is_final, recovery_id) = {
            let state = &self.shared.core.lock().state;
            (
                state.is_sealed() && state.can_seal(),
                state.get_recovery_id(),
            )
        };
        require!(is_final, "the shard has a live job, or needs a recovery");
        let position = match cursor.recovery_id == recovery_id {
            true => cursor.position,
            false => ExportPosition::Start,
        };
        let mut entries = Vec::new();
        if let ExportPosition::Entries(start) = position {
            let sequences = (start..self.get_retained_sequences().end).take(BATCH_ENTRY_COUNT);
            entries = (self.read_entries(sequences.map(EntryKey::Sequence).collect())).await?;
        }
        let epoch = self.config.identity.epoch;
        let page =
            (self.shared.core.lock().state).build_export_page(shards, epoch, position, entries);
        Ok(LedgerResponse::Exported(Command::Import(page).encode()))
    }

    pub(super) fn is_sealed(&self) -> bool {
        self.shared.core.lock().state.is_sealed()
    }

    /// Fails if a write of a register may have been ignored.
    pub(super) fn require_unsealed(&self) -> Result<(), RequestError> {
        require!(!self.is_sealed(), "shard {} is retired", self.shard);
        Ok(())
    }

    /// Returns a removed shard that this one holds under `record` and has not imported, with its last removal.
    fn find_missing_import(
        &self,
        record: &ClusterRecord,
    ) -> Option<(ShardId, (ShardId, Retirement))> {
        let origin = (record.list_held_shards(self.shard))
            .find(|&origin| self.find_import(origin).is_none())?;
        Some((origin, record.find_last_removal(origin)?))
    }

    /// While the shard serves nothing for lack of an import, returns the mask of the `peers` that should lead
    /// instead of this replica. Only a topology from before the removal has the addresses of the source.
    pub(super) fn select_importers(&self, peers: &[(ReplicaIndex, Installation)]) -> Option<u8> {
        let (_, (source, removal)) = self.find_missing_import(&self.get_record())?;
        let lacks_source = !(self.get_view)().topology.shards.contains_key(&source);
        let importers = (peers.iter())
            .filter(|(_, peer)| lacks_source && Some(peer.revision) < removal.removed_in);
        Some(importers.fold(0, |mask, (index, _)| mask | 1 << index))
    }

    /// Gives up each removed shard that this one holds under `record` and has not imported. That loses data, so it
    /// fails unless three operators have installed a forced removal, or have named the shard in their consents.
    pub(super) async fn abandon_missing_imports(
        &self,
        record: &ClusterRecord,
    ) -> Result<(), RequestError> {
        let heir = self.shard;
        while let Some((origin, (_, removal))) = self.find_missing_import(record) {
            let recovery = record.find_recovery(heir, self.config.identity.epoch);
            if !recovery.is_some_and(|recovery| recovery.abandons_shard(origin)) {
                require!(
                    !removal.is_imported,
                    "shard {heir} has lost its import of the removed shard {origin}; recover shard {heir} from a backup that has it"
                );
                let revision = removal.removed_in.unwrap_or_default();
                require!(
                    (self.get_logged_record())
                        .is_some_and(|logged| logged.approved_revision >= revision),
                    "shard {heir} has not imported the removed shard {origin}; keep that running until it has, or give up its jobs by installing revision {revision} at three replicas of shard {heir}"
                );
            }
            self.propose_command(Command::AbandonImport { origin, heir })
                .await?;
            tracing::error!(%origin, "this shard has no complete copy of a removed one, whose jobs are lost");
        }
        Ok(())
    }

    fn find_import(&self, origin: ShardId) -> Option<(u64, u64)> {
        self.shared.core.lock().state.find_import(origin)
    }

    pub(super) async fn read_imported(
        &self,
        bank: BankId,
        origin: ShardId,
        request: HistoryRequest,
    ) -> Result<BankResponse, RequestError> {
        let Some((base, recovery_id)) = self.find_import(origin) else {
            return Err(RequestError::Rejected(format!(
                "shard {} has not imported shard {origin}",
                self.shard
            )));
        };
        Ok(match request {
            HistoryRequest::GetShardSummary => BankResponse::ShardSummary(ShardSummary {
                recovery_id,
                ..self.read_summary().await?
            }),
            HistoryRequest::GetAccount => BankResponse::Account(
                (self.shared.core.lock().state).get_history_account(bank, base),
            ),
            HistoryRequest::ScanJobs(scan) => {
                BankResponse::JobBatch(self.scan_jobs(bank, base, scan).await?)
            }
            HistoryRequest::SumFees(query) => {
                BankResponse::FeeSums(self.sum_fees(bank, base, query).await?)
            }
        })
    }
}
