//! Invariant: a replica whose record has ended its epoch serves nothing. It may be unable to verify the consents,
//! and still have a majority, since a founder can be the replacement of a replica that still runs.

use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_types::ids::NodeId;

use super::Ledger;

impl Ledger {
    /// Answers a request of the authenticated process `caller`.
    pub async fn handle_request(&self, caller: NodeId, request: LedgerRequest) -> LedgerResponse {
        if let LedgerRequest::ExchangeRecords(offer) = request {
            return LedgerResponse::Record(self.records.answer_offer(offer));
        }
        if self.describe_ended_epoch().is_some() {
            return LedgerResponse::NotLeader(None);
        }
        let response = self.dispatch_request(caller, request).await;
        (self.describe_ended_epoch()).map_or(response, |_| LedgerResponse::OutcomeUnknown)
    }

    /// Returns why this replica serves nothing, if its process's record has a later epoch.
    pub fn describe_ended_epoch(&self) -> Option<String> {
        let epoch = self.config.identity.epoch;
        (epoch < self.records.get_record().get_epoch(self.shard))
            .then(|| format!("a recovery has ended epoch {epoch}; install the newest revision"))
    }
}
