//! The requests of workers. Each acts for the caller's own group.

use bulwark_messages::ledger_api::{GroupRequest, GroupResponse, LedgerResponse};
use bulwark_types::{
    ids::{FencingToken, GroupId, PublicKey, WorkerId},
    job::SignedResult,
};

use super::{
    Ledger, RequestError,
    validation::{check_key, check_report, require},
};
use crate::command::{Command, CommandResult};

impl Ledger {
    pub(super) async fn handle_group_request(
        &self,
        worker: WorkerId,
        request: GroupRequest,
    ) -> Result<LedgerResponse, RequestError> {
        let group = worker.group;
        let shard = (self.get_view)()
            .topology
            .groups
            .get(&group)
            .map(|entry| entry.shard);
        require!(
            shard == Some(self.shard),
            "group {group} is not a group of shard {}",
            self.shard
        );
        if !matches!(request, GroupRequest::FetchInputs(_)) {
            self.get_leader_time()?;
        }
        let command = match request {
            GroupRequest::FetchInputs(inputs) => {
                return self.serve_inputs(group, inputs.digest).await;
            }
            GroupRequest::GetGroup => {
                return self.read_group(group).await.map(LedgerResponse::Group);
            }
            GroupRequest::PollLeases {
                term,
                after_token,
                wait_ms,
            } => {
                return self
                    .poll_leases(group, term, after_token, wait_ms)
                    .await
                    .map(LedgerResponse::Group);
            }
            GroupRequest::PollBatchLeases {
                term,
                after_token,
                wait_ms,
            } => {
                let poll = self.poll_batch_leases(group, term, after_token, wait_ms);
                return poll.await.map(LedgerResponse::Group);
            }
            GroupRequest::SubmitShares(shares) => {
                self.add_shares(worker, shares).await?;
                return Ok(LedgerResponse::Group(GroupResponse::SharesReceived));
            }
            GroupRequest::RegisterKey(key) => {
                check_key(&key)?;
                self.check_key_owner(group, key.public_key)?;
                if !self.key_votes.lock().record_vote(worker, &key) {
                    return self.read_group(group).await.map(LedgerResponse::Group);
                }
                Command::RegisterKey { group, key }
            }
            GroupRequest::ClaimCoordinator {
                previous_term,
                incarnation,
            } => Command::ClaimCoordinator {
                worker,
                previous_term,
                incarnation,
            },
            GroupRequest::Report(mut report) => {
                check_report(&report)?;
                report.completions = self.verify_completions(worker, report.completions).await;
                report.batches.completions = self
                    .verify_row_completions(worker, report.batches.completions)
                    .await;
                Command::Report { worker, report }
            }
        };
        Ok(LedgerResponse::Group(
            match self.propose_command(command).await? {
                CommandResult::Group(record) => GroupResponse::Group(*record),
                CommandResult::Reported {
                    lost_tokens,
                    live_rows,
                } => GroupResponse::Reported {
                    lost_tokens,
                    live_rows,
                },
                _ => return Err(RequestError::OutcomeUnknown),
            },
        ))
    }

    /// Refuses another group's key, which an old key file does not reveal to its worker, and a change of a recorded key.
    fn check_key_owner(&self, group: GroupId, key: PublicKey) -> Result<(), RequestError> {
        let record = self.get_record();
        require!(
            record
                .group_keys
                .get(&group)
                .is_none_or(|&recorded_key| recorded_key == key),
            "the cluster record has another key for group {group} than {key}; restore the data directories of three members, or drain the group"
        );
        let mut keys = record.group_keys.clone();
        keys.extend(self.shared.core.lock().state.list_group_keys());
        for (owner, registered_key) in keys {
            require!(
                owner == group || registered_key != key,
                "key {key} belongs to group {owner}; start this worker of group {group} with an empty data directory"
            );
        }
        Ok(())
    }

    pub(super) async fn read_group(&self, group: GroupId) -> Result<GroupResponse, RequestError> {
        self.replica.wait_for_linearizable_read().await?;
        let record = self.shared.core.lock().state.build_group_record(group);
        Ok(GroupResponse::Group(record))
    }

    /// Returns the completions that have a newest token and a valid signature. Followers trust this check.
    async fn verify_completions(
        &self,
        worker: WorkerId,
        completions: Vec<(FencingToken, SignedResult)>,
    ) -> Vec<(FencingToken, SignedResult)> {
        let mut verified = Vec::with_capacity(completions.len());
        for (token, result) in completions {
            let found =
                (self.shared.core.lock().state).find_completed_job(worker.group, token, &result);
            let Some((job, group_key)) = found else {
                continue;
            };
            tracing::debug!(target: "timeline", job = %job.header.job_id, "result received");
            if result.is_valid(&job.header, &group_key) {
                verified.push((token, result));
            } else {
                metrics::counter!("bulwark_ledger_invalid_signatures_total").increment(1);
                tracing::warn!(?worker, %token, "ignoring a completion with an invalid signature");
            }
            tokio::task::consume_budget().await;
        }
        verified
    }
}
