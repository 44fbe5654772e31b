//! The leader's verification of the signatures of rows.
//!
//! Invariant: the log has no result whose receipt fails to verify. Followers trust this check.

use bulwark_messages::{batch_api::LeaseShares, lease_api::RowCompletion};
use bulwark_types::{batch::MAX_ROW_COUNT, ids::WorkerId};

use super::{Ledger, RequestError, validation::check_count};
use crate::command::Command;

impl Ledger {
    /// Queues the results that the `shares` of `worker` complete. It does not wait for their commit.
    pub(super) async fn add_shares(
        &self,
        worker: WorkerId,
        shares: LeaseShares,
    ) -> Result<(), RequestError> {
        check_count("rows", shares.rows.len(), MAX_ROW_COUNT)?;
        let completions = {
            let core = &mut *self.shared.core.lock();
            core.shares.add_shares(&core.state, worker, shares)
        };
        let completions = self.verify_row_completions(worker, completions).await;
        if !completions.is_empty() {
            let group = worker.group;
            drop((self.replica).propose(Command::CompleteRows { group, completions }.encode()));
        }
        Ok(())
    }

    /// Returns those of `completions` that are of a live row and have a valid signature.
    pub(super) async fn verify_row_completions(
        &self,
        worker: WorkerId,
        completions: Vec<RowCompletion>,
    ) -> Vec<RowCompletion> {
        if completions.is_empty() {
            return completions;
        }
        let candidates = {
            let state = &self.shared.core.lock().state;
            let group_key = state.get_group_key(worker.group);
            Vec::from_iter(completions.into_iter().filter_map(|completion| {
                let (job, result) = state.build_row_result(worker.group, &completion)?;
                Some((completion, job, result, group_key?))
            }))
        };
        let mut verified = Vec::with_capacity(candidates.len());
        for (completion, job, result, group_key) in candidates {
            tracing::debug!(target: "timeline", job = %job.header.job_id, "result received");
            if result.is_valid(&job.header, &group_key) {
                verified.push(completion);
            } else {
                metrics::counter!("bulwark_ledger_invalid_signatures_total").increment(1);
                tracing::warn!(?worker, token = %completion.token, "ignoring a completion with an invalid signature");
            }
            tokio::task::consume_budget().await;
        }
        verified
    }
}
