//! Answers a submitter's request for this bank's sealed position.

mod answer;
mod collection;
mod server;
mod siblings;

use std::{sync::Arc, time::Duration};

use bulwark_contributor::{BorrowerHasher, timing::MAX_TIME_TO_DEADLINE_MS};
use bulwark_journal::{JobRequest, Query};
use bulwark_messages::{
    agent_api::{ContributionRequest, ContributionResponse},
    ledger_api::GroupStatus,
};
use bulwark_node::Readiness;
use bulwark_types::{
    MAX_CONTRIBUTOR_COUNT, borrower_id::BorrowerId, ids::BankId, job::JobHeader, time::Timestamp,
};
use tokio::time::Instant;

pub use self::{
    answer::answer_request,
    server::serve_agents,
    siblings::{hand_over_budget, share_budget_forever},
};
use crate::{
    agent::Agent,
    candidates::{find_operated_candidate, has_usable_group, list_independent_groups},
    contributor::Refusal,
    contributor_host::DIRECTORY_TIMEOUT,
    readers::ALL_MEMBERS_MASK,
    shard::{Shard, ShardView},
};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Sets `query` once the request is valid, unless it is the bank's own, which can read its book without
/// probing. Adds the waits for this agent's own storage to `storage_time`.
async fn build_contribution(
    agent: &Agent,
    sender: BankId,
    request: &ContributionRequest,
    query: &mut Option<Query>,
    storage_time: &mut Duration,
) -> Result<ContributionResponse, Refusal> {
    let header = &request.header;
    check_request(agent, sender, request)?;
    let topology = agent.get_topology();
    let borrower_id = &topology.settings.parse_borrower_id(&request.borrower_id)?;
    let ledger_time = check_deadline(agent, header).await?;
    (agent.wait_for_verified_secret(header.job_id).await).map_err(|_| Refusal::UnverifiedSecret)?;
    if sender != agent.bank {
        check_candidates(agent, header).await?;
        *query = Some(Query {
            keys: BorrowerHasher::new(&agent.get_secret(), &topology.settings).derive_budget_keys(
                sender,
                borrower_id,
                agent.contributor.core.former_format.as_ref(),
            ),
            request: JobRequest {
                job_id: header.get_submission_id(),
                deadline: header.deadline,
                attempt: 0,
                recovery_id: None,
                since: ledger_time,
                history: None,
            },
        });
    }
    seal_position(agent, header, borrower_id, storage_time).await
}

/// Returns a lower bound on ledger time. A request that waited out a pause of this agent must not use
/// up the budget, and no submitter may collect contributions for a later day.
async fn check_deadline(agent: &Agent, header: &JobHeader) -> Result<Timestamp, Refusal> {
    let shard = agent.get_job_shard(header.job_id);
    let get_time = |view: Option<Arc<ShardView>>| {
        let view = view.ok_or(Refusal::LedgerUnavailable)?;
        Ok::<_, Refusal>(view.clock.get_time_at(Instant::now()))
    };
    let is_too_early = |time: Timestamp| time.add_ms(MAX_TIME_TO_DEADLINE_MS) < header.deadline;
    let deadline = Instant::now() + DIRECTORY_TIMEOUT;
    let view = shard.get_view(deadline).await;
    let mut time = get_time(view)?;
    if is_too_early(time) {
        time = get_time(shard.refresh_view(deadline).await)?;
    }
    if is_too_early(time) {
        Err(Refusal::InvalidRequest(
            "the deadline is beyond the longest timeout",
        ))
    } else if time > header.deadline {
        Err(Refusal::DeadlinePassed)
    } else {
        Ok(time)
    }
}

/// Refuses a group in which the submitter operates a member, unless it is the only candidate and no
/// other group is available.
async fn check_candidates(agent: &Agent, header: &JobHeader) -> Result<(), Refusal> {
    let topology = agent.get_topology();
    let Some(group) = find_operated_candidate(&topology, header) else {
        return Ok(());
    };
    if header.candidates.len() > 1 {
        return Err(Refusal::OperatedCandidate(group));
    }
    let other_groups = Vec::from_iter(list_independent_groups(&topology, header));
    if other_groups.is_empty() {
        return Ok(());
    }
    let has_other_group = |view: Option<Arc<ShardView>>| {
        let view = view.ok_or(Refusal::LedgerUnavailable)?;
        let readers = agent.find_readers(&view);
        let is_usable = |status: &GroupStatus| {
            status.is_available
                && other_groups.contains(&status.group)
                && !readers.is_draining(status.group)
        };
        Ok::<_, Refusal>(view.groups.iter().any(is_usable))
    };
    let shard = agent.get_job_shard(header.job_id);
    let deadline = Instant::now() + DIRECTORY_TIMEOUT;
    // The submitter's directory can be newer than this bank's.
    if has_other_group(shard.get_view(deadline).await)?
        && has_other_group(shard.refresh_view(deadline).await)?
    {
        return Err(Refusal::OperatedCandidate(group));
    }
    Ok(())
}

/// Returns the members of each candidate that can unseal this agent's position, if they suffice.
async fn check_readers(agent: &Agent, header: &JobHeader) -> Result<Vec<u8>, Refusal> {
    let compute_masks = |view: Option<Arc<ShardView>>| {
        let view = view.ok_or(Refusal::LedgerUnavailable)?;
        // Its heartbeats let any submitter omit an isolated bank, so none may get its contribution.
        if header.is_consortium_wide()
            && header.submitter != agent.bank
            && agent.reachability.is_isolated()
        {
            return Err(Refusal::Isolated);
        }
        let readers = agent.find_readers(&view);
        // A submitter gets no outage statement through its own choice of a candidate.
        let compute_mask = |&group| match readers.find_contribution_mask(group) {
            Some(mask) => Ok(mask),
            None if has_usable_group(&readers, header) => Err(Refusal::AvoidableKeyMismatch(group)),
            None => Err(Refusal::KeyMismatch(group)),
        };
        header.candidates.iter().map(compute_mask).collect()
    };
    let shard = agent.get_job_shard(header.job_id);
    // Only a new directory shows whether a group that the topology lacks exists.
    let topology = agent.get_topology();
    let has_candidates =
        (header.candidates.iter()).all(|group| topology.groups.contains_key(group));
    match compute_masks(shard.get_newest_view()) {
        Ok(masks) if has_candidates => Ok(masks),
        _ => compute_masks(shard.refresh_view(Instant::now() + DIRECTORY_TIMEOUT).await),
    }
}

fn check_request(
    agent: &Agent,
    sender: BankId,
    request: &ContributionRequest,
) -> Result<(), Refusal> {
    let header = &request.header;
    let subject = header.get_valid_subject()?;
    let borrower_commitment = (request.borrower_salt).commit_to_borrower(&request.borrower_id);
    let contributors = &header.contributors;
    let cause = if header.submitter != sender {
        "the sender is not the job's submitter"
    } else if contributors.len() > MAX_CONTRIBUTOR_COUNT || !contributors.is_sorted_by(|a, b| a < b)
    {
        "the contributors are too many, repeated or not in ascending order"
    } else if !subject.is_complete() {
        "missing_contributors must be empty in a contribution request"
    } else if !subject.consortium_wide && agent.get_topology().settings.requires_consortium_wide() {
        "the job names its contributors, and the topology has require_consortium_wide"
    } else if agent.find_job_shard(header.job_id).is_err() {
        let shard = agent.get_topology().get_job_shard(header.job_id);
        if agent.shards.list_used_ids().contains(&shard) {
            return Err(Refusal::MissingShard(shard));
        }
        // Without a recent directory, the record may lack a newer move.
        if !agent.shards.list_used().all(Shard::is_ready) {
            return Err(Refusal::LedgerUnavailable);
        }
        "the job's shard is not in the bank's topology"
    } else if !contributors.contains(&agent.bank) {
        "the bank is not one of the job's contributors"
    } else if borrower_commitment != subject.borrower_commitment {
        "the borrower ID contradicts the header's borrower_commitment"
    } else {
        return agent
            .check_approval(&subject.policy, header.policy_digest)
            .map(drop);
    };
    Err(Refusal::InvalidRequest(cause))
}

async fn seal_position(
    agent: &Agent,
    header: &JobHeader,
    borrower_id: &BorrowerId,
    storage_time: &mut Duration,
) -> Result<ContributionResponse, Refusal> {
    let reader_masks = check_readers(agent, header).await?;
    let (core, applicants) = (&agent.contributor.core, [&[borrower_id][..]]);
    // The book is in memory, so no wait depends on the borrower.
    let lookup = agent.read_book(&applicants, agent.get_job_shard(header.job_id).id);
    let positions = core.delay_meter.measure_wait(storage_time, lookup).await;
    let positions = positions.map_err(|error| core.log_error(&error, error.get_refusal()))?;
    core.report_if_unusable(&positions.amounts[0], header.submitter, header.job_id);
    let input = agent.seal_position(header, positions.amounts[0], positions.book_claim)?;
    (core.metrics.sealed_position_bytes).increment(input.0.len() as u64);
    Ok(
        match reader_masks.iter().all(|&mask| mask == ALL_MEMBERS_MASK) {
            true => ContributionResponse::Sealed(input),
            false => ContributionResponse::PartlyReadable(input, reader_masks),
        },
    )
}

/// Keeps `/readyz` failing, with the cause, while no request arrives or none can be recorded.
pub async fn report_contribution_health_forever(agent: Arc<Agent>, readiness: Readiness) {
    loop {
        tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
        readiness.set_fault("reachability", agent.reachability.describe_fault());
        agent.contributor.report_health(&readiness).await;
    }
}
