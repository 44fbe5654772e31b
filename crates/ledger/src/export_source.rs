//! The calls of an heir's leader to the shard that it imports.

use std::time::Duration;

use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse};
use bulwark_transport::LedgerClient;

/// Reaches the leader of a retired shard.
pub trait ExportSource: Send + Sync {
    /// Repeats `request` until a leader answers it, for at most `timeout`.
    fn send_request(
        &self,
        request: LedgerRequest,
        timeout: Duration,
    ) -> impl Future<Output = Result<LedgerResponse, String>> + Send;

    /// Gives the newer of their records to this process and to that leader.
    fn exchange_records(&self) -> impl Future<Output = ()> + Send;
}

impl ExportSource for LedgerClient {
    async fn send_request(
        &self,
        request: LedgerRequest,
        timeout: Duration,
    ) -> Result<LedgerResponse, String> {
        let reply = self.request(request, timeout).await;
        Ok(reply.map_err(|error| error.to_string())?.response)
    }

    async fn exchange_records(&self) {
        LedgerClient::exchange_records(self).await;
    }
}
