//! What the clients of a shard remember of its log, as the transport's ledger client does.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::{CommittedEntry, LedgerRequest, LedgerResponse, SeenEntries};
use bulwark_simulation_runtime::ProcessIndex;
use bulwark_types::ids::NodeId;
use tokio::time::Instant;

struct Witness {
    process: ProcessIndex,
    /// The newest of each epoch.
    entries: BTreeMap<u32, CommittedEntry>,
    started_at: Instant,
}

#[derive(Default)]
pub struct Witnesses {
    /// Whether requests name the entries that their senders have seen.
    pub is_enabled: bool,
    /// Whether a majority of the disks was rolled back, so that the shard may report a lost entry.
    pub permits_loss: bool,
    witnesses: BTreeMap<NodeId, Witness>,
}

impl Witnesses {
    /// Returns `request` with the entries that `node` has seen.
    pub fn build_request(
        &mut self,
        node: NodeId,
        process: ProcessIndex,
        request: LedgerRequest,
    ) -> LedgerRequest {
        let witness = self.witnesses.entry(node).or_insert_with(|| Witness {
            process,
            entries: BTreeMap::new(),
            started_at: Instant::now(),
        });
        let newest_entries = Vec::from_iter(witness.entries.values().copied());
        match request {
            LedgerRequest::Bank(record_id, request) => {
                let uptime_ms = witness.started_at.elapsed().as_millis() as u64;
                let seen = SeenEntries {
                    newest_entries,
                    uptime_ms,
                };
                LedgerRequest::Witnessed(seen, record_id, request)
            }
            LedgerRequest::Group(request) => {
                LedgerRequest::WitnessedGroup(newest_entries.last().copied(), request)
            }
            request => request,
        }
    }

    /// Records the entry that `response` names, and returns the rest. The report of a loss counts as no answer.
    pub fn observe_response(&mut self, node: NodeId, response: LedgerResponse) -> LedgerResponse {
        let is_loss_report = match &response {
            LedgerResponse::Rejected(reason) => reason.contains("lacks an entry"),
            response => matches!(response, LedgerResponse::EntryLost(_)),
        };
        let (entry, response) = match response {
            _ if is_loss_report => {
                assert!(
                    self.permits_loss,
                    "P1: {node} got {response:?} without a rollback"
                );
                return LedgerResponse::NotLeader(None);
            }
            LedgerResponse::Witnessed(entry, response) => (entry, LedgerResponse::Bank(response)),
            LedgerResponse::WitnessedGroup(entry, response) => {
                (entry, LedgerResponse::Group(response))
            }
            response => return response,
        };
        if let Some(witness) = self.witnesses.get_mut(&node) {
            let newest = witness.entries.entry(entry.position.epoch).or_insert(entry);
            *newest = entry.max(*newest);
        }
        response
    }

    /// An agent keeps its entries in a file, and a worker in memory.
    pub fn restart_process(&mut self, process: ProcessIndex) {
        for (node, witness) in &mut self.witnesses {
            if witness.process == process {
                witness.started_at = Instant::now();
                (witness.entries).retain(|_, _| matches!(node, NodeId::Agent(_)));
            }
        }
    }

    /// Models the loss of every agent's file and memory.
    pub fn erase_agents(&mut self) {
        (self.witnesses).retain(|node, _| !matches!(node, NodeId::Agent(_)));
    }
}
