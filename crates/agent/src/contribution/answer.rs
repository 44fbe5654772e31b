//! The steps of an answer. No answer leaves before the journal has its audit line, and no contribution
//! before the bank's other agents have its charge, or the shards have excused them.

use std::time::Duration;

use bulwark_journal::{AuditRow, Outcome, Row};
use bulwark_messages::agent_api::{ContributionReply, ContributionRequest, ContributionResponse};
use bulwark_sealing::SealError;
use bulwark_types::{ids::BankId, outage::OutageStatement};
use tokio::time::Instant;

use super::{
    BorrowerDigests, build_contribution,
    charging::{append_row, charge_row},
};
use crate::{agent::Agent, agent_metrics::CONTRIBUTED_OUTCOME, contributor::Refusal};

/// Decides on the `request` of the authenticated `sender`, and records the decision.
async fn decide_and_record(
    agent: &Agent,
    sender: BankId,
    request: &ContributionRequest,
) -> Result<ContributionResponse, Refusal> {
    let (header, storage_time, mut query) = (&request.header, &mut Duration::default(), None);
    let result = build_contribution(agent, sender, request, &mut query, storage_time).await;
    let digests = BorrowerDigests::derive(agent, &request.borrower_id);
    let build_row = |refusal: Option<&Refusal>, query| {
        let audit = AuditRow {
            submitter: sender,
            job_id: header.job_id,
            borrower_digest: digests.canonical,
            spelling_digest: digests.spelling,
            search_digest: (digests.search != digests.canonical).then_some(digests.search),
            reduced_digest: digests.reduced,
            format_hash: digests.format_hash,
            outcome: refusal.map_or(Outcome::Contributed, |refusal| refusal.get_reason().into()),
        };
        let policy_digest = header.policy_digest;
        Box::new(Row {
            policy_digest,
            audit,
            query,
        })
    };
    let row = build_row(result.as_ref().err(), query);
    match charge_row(agent, header, row, storage_time).await {
        Ok(()) => result,
        // An earlier refusal stands, so that it never reads as an outage.
        Err(Refusal::StorageFailed) => result.and(Err(Refusal::StorageFailed)),
        Err(refusal) => {
            drop(append_row(agent, build_row(Some(&refusal), None), storage_time).await);
            Err(refusal)
        }
    }
}

/// Answers the `request` of the authenticated `sender`.
pub async fn build_reply(
    agent: &Agent,
    sender: BankId,
    request: ContributionRequest,
) -> ContributionReply {
    let (requested_at, delay_meter) = (Instant::now(), &agent.contributor.delay_meter);
    let is_busy = (agent.batch_schedule).record_request(&request.header, requested_at);
    let result = decide_and_record(agent, sender, &request).await;
    agent.metrics.record_contribution(match &result {
        Ok(_) => CONTRIBUTED_OUTCOME,
        Err(refusal) => refusal.get_reason().as_str(),
    });
    let response = match result {
        Ok(contribution) => {
            delay_meter.record_answer(requested_at, false);
            (agent.metrics.synced_contributions).increment((sender != agent.bank).into());
            contribution
        }
        Err(refusal) if refusal.has_statement() => {
            if refusal.get_reason().is_outage() {
                delay_meter.record_answer(requested_at, true);
            }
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
