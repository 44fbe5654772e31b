//! The requests of workers. Each acts for the caller's own group.

use bulwark_messages::ledger_api::{GroupRequest, GroupResponse, LedgerResponse};
use bulwark_types::ids::{GroupId, PublicKey, WorkerId};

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
        self.get_leader_time()?;
        let command = match request {
            GroupRequest::GetGroup => {
                return self.read_group(group).await.map(LedgerResponse::Group);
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
                report.batches.completions = self
                    .verify_row_completions(worker, report.batches.completions)
                    .await;
                Command::Report {
                    worker,
                    report: report.into(),
                }
            }
        };
        Ok(LedgerResponse::Group(
            match self.propose_command(command).await? {
                CommandResult::Group(record) => GroupResponse::Group(*record),
                CommandResult::Reported { live_rows } => GroupResponse::Reported { live_rows },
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
}
