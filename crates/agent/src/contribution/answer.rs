//! The steps of an answer. No answer leaves before the journal has its audit line, and no contribution
//! before the bank's other agents have its charge, or the shards have excused them.

use std::time::Duration;

use bulwark_contributor::{BorrowerHasher, Decision, RowRequest};
use bulwark_journal::Row;
use bulwark_messages::agent_api::{ContributionReply, ContributionRequest, ContributionResponse};
use bulwark_sealing::SealError;
use bulwark_types::{ids::BankId, outage::OutageStatement};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::build_contribution;
use crate::{agent::Agent, contributor::Refusal};

/// Decides on the `request` of the authenticated `sender`, and records the decision.
async fn decide_and_record(
    agent: &Agent,
    sender: BankId,
    request: &ContributionRequest,
) -> Result<ContributionResponse, Refusal> {
    let (core, requested_at) = (&agent.contributor.core, Instant::now());
    let (header, storage_time, mut query) = (&request.header, &mut Duration::default(), None);
    let result = build_contribution(agent, sender, request, &mut query, storage_time).await;
    let hasher = BorrowerHasher::new(&agent.get_secret(), &agent.get_topology().settings);
    let requests = vec![RowRequest {
        applicants: vec![Row {
            policy_digest: header.policy_digest,
            audit: hasher.build_audit_row(sender, header.job_id, &request.borrower_id),
            query,
        }],
        refusal: result.as_ref().err().cloned(),
    }];
    let deferral = CancellationToken::new();
    let decisions = core.charge_rows(agent, requests, &deferral, *storage_time, |_| {});
    let decision = decisions.await.remove(0);
    core.record_decisions(requested_at, [(sender, &decision)]);
    match decision {
        Decision::Contributed => result,
        Decision::Refused(refusal) => Err(refusal),
        Decision::Deferred => unreachable!("deferral is never cancelled"),
    }
}

/// Answers the `request` of the authenticated `sender`.
pub async fn build_reply(
    agent: &Agent,
    sender: BankId,
    request: ContributionRequest,
) -> ContributionReply {
    let is_busy = (agent.batch_schedule).record_request(&request.header, Instant::now());
    let response = match decide_and_record(agent, sender, &request).await {
        Ok(contribution) => contribution,
        Err(refusal) if refusal.allows_omission() => {
            let statement = OutageStatement::sign(agent.id, &agent.get_secret(), &request.header);
            ContributionResponse::Unavailable(refusal.into(), statement)
        }
        Err(
            refusal @ (Refusal::AvoidableKeyMismatch(group)
            | Refusal::InvalidCandidates(SealError::UnknownGroup(group))),
        ) => ContributionResponse::RefusedCandidate(refusal.into(), group),
        Err(refusal) => ContributionResponse::Refused(refusal.into()),
    };
    ContributionReply { response, is_busy }
}

/// Answers the `request` of one of this agent's own checks, which costs no budget.
pub async fn answer_request(agent: &Agent, request: ContributionRequest) -> ContributionResponse {
    build_reply(agent, agent.bank, request).await.response
}
