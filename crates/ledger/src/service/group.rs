//! The requests of workers. Each acts for the caller's own group.

use bulwark_protocol::{
    ids::{FencingToken, GroupId, WorkerId},
    job::{Lease, SignedResult},
    ledger_api::{GroupRequest, GroupResponse},
    sealing::trim_lease,
};
use tokio::time::Instant;

use super::{
    Ledger, RequestError, compute_wait_deadline,
    validation::{check_key, check_report, require},
};
use crate::{
    command::{Command, CommandResult},
    machine::Topic,
    state::{LedgerState, measure_job_bytes},
};

/// A response to `PollLeases` ends with the lease that reaches this size.
const MAX_LEASE_RESPONSE_BYTES: u64 = 1 << 20;

fn collect_leases(state: &LedgerState, group: GroupId, after_token: FencingToken) -> Vec<Lease> {
    let mut byte_count = 0;
    let has_room = |lease: &Lease| {
        let has_room = byte_count < MAX_LEASE_RESPONSE_BYTES;
        byte_count += measure_job_bytes(&lease.job);
        has_room
    };
    state
        .list_leases(group, after_token)
        .take_while(has_room)
        .collect()
}

/// Removes what only the other candidate reads. It copies the inputs, so it runs outside the lock.
fn trim_leases(mut response: GroupResponse) -> GroupResponse {
    if let GroupResponse::Leases(leases) | GroupResponse::LaterLeases { leases, .. } = &mut response
    {
        for lease in leases {
            *lease = trim_lease(lease, None);
        }
    }
    response
}

impl Ledger {
    pub(super) async fn handle_group_request(
        &self,
        worker: WorkerId,
        request: GroupRequest,
    ) -> Result<GroupResponse, RequestError> {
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
            GroupRequest::GetGroup => return self.read_group(group).await,
            GroupRequest::PollLeases {
                term,
                after_token,
                wait_ms,
            } => {
                let response = self.poll_leases(group, term, after_token, wait_ms).await;
                return response.map(trim_leases);
            }
            GroupRequest::RegisterKey(key) => {
                check_key(&key)?;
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
                Command::Report { worker, report }
            }
        };
        match self.propose_command(command).await? {
            CommandResult::Group(record) => Ok(GroupResponse::Group(*record)),
            CommandResult::Reported { lost_tokens } => Ok(GroupResponse::Reported { lost_tokens }),
            _ => Err(RequestError::OutcomeUnknown),
        }
    }

    async fn read_group(&self, group: GroupId) -> Result<GroupResponse, RequestError> {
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

    /// Of several waiting polls, one returns for each new lease, and continues where the previous
    /// response ended. Only a `wait_ms` of 0 repeats the leases above `after_token`.
    async fn poll_leases(
        &self,
        group: GroupId,
        term: u64,
        after_token: FencingToken,
        wait_ms: u32,
    ) -> Result<GroupResponse, RequestError> {
        let deadline = compute_wait_deadline(wait_ms);
        loop {
            let subscription = {
                let mut core = self.shared.core.lock();
                if core.state.get_group_term(group) != term {
                    break;
                }
                let is_due = Instant::now() >= deadline;
                let previous_token = match core.polled_leases.get(&group) {
                    Some(&(polled_term, token)) if polled_term == term && wait_ms > 0 => {
                        token.max(after_token)
                    }
                    _ => after_token,
                };
                let leases = collect_leases(&core.state, group, previous_token);
                let last_token = leases.last().map_or(previous_token, |lease| lease.token);
                core.polled_leases.insert(group, (term, last_token));
                if is_due || !leases.is_empty() {
                    return Ok(match previous_token == after_token {
                        true => GroupResponse::Leases(leases),
                        false => GroupResponse::LaterLeases {
                            previous_token,
                            leases,
                        },
                    });
                }
                core.subscribe_topic(Topic::Lease(group))
            };
            self.wait_for_event(subscription, deadline).await?;
        }
        self.read_group(group).await
    }
}
