//! Finds the job of an idempotency key that this shard owns or has owned.
//!
//! Invariant: a previous owner's `NotFound` is final, and the present owner's is linearizable.

use bulwark_messages::ledger_api::BankResponse;
use bulwark_types::slot_table::RouteError;

use super::{Ledger, RequestError, history::Lookup};
use crate::{state::JobKey, store::StoreError};

impl Ledger {
    /// Returns whether `key` has moved away and left no job here. The lookup follows the applied move, so
    /// it finds every job from before the move, and needs no proof of leadership.
    pub(super) async fn has_left_no_job(&self, key: JobKey) -> Result<bool, StoreError> {
        let route = (self.shared.core.lock().state).check_route(key.job_id, u64::MAX);
        Ok(route.is_err() && matches!(self.look_up_job(key).await?, Lookup::Absent { .. }))
    }

    /// Answers with `Job`, `OutcomeLost`, `NotFound`, or `Moved` if the key has moved since `route_revision`.
    pub(super) async fn locate_submission(
        &self,
        key: JobKey,
        route_revision: u64,
    ) -> Result<BankResponse, RequestError> {
        let record = match self.has_left_no_job(key).await? {
            true => Ok(None),
            false => self.read_job(key, 0).await,
        };
        // The read may have waited for the entry of a move.
        let route = (self.shared.core.lock().state).check_route(key.job_id, route_revision);
        Ok(match route {
            Err(RouteError::Moved(_)) => BankResponse::Moved,
            _ => record?.map_or(BankResponse::NotFound, BankResponse::Job),
        })
    }
}
