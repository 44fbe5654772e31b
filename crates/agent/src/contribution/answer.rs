//! The steps of an answer. Each is prepared at its own pace. Those that are ready together share one
//! sync of the audit log and, if they need it, one of the query budget.

use std::{
    slice,
    time::{Duration, SystemTime},
};

use bulwark_messages::agent_api::{ContributionReply, ContributionRequest, ContributionResponse};
use bulwark_sealing::SealError;
use bulwark_types::{ids::BankId, outage::OutageStatement};
use tokio::time::Instant;

use super::{BorrowerDigests, build_contribution};
use crate::{
    agent::Agent,
    agent_metrics::CONTRIBUTED_OUTCOME,
    contributor::{
        Refusal,
        audit::{AUDIT_FORMAT_VERSION, AuditRecord},
        budget::{UnsyncedCharge, Uptime},
    },
};

/// A sealed position or a refusal, which must not leave before its audit record is synced, and
/// its charge too if it has one above the reservation.
pub struct Answer {
    request: ContributionRequest,
    sender: BankId,
    requested_at: Instant,
    /// How long the request has waited for this agent's own storage.
    storage_time: Duration,
    is_busy: bool,
    result: Result<(ContributionResponse, Option<UnsyncedCharge>), Refusal>,
}

impl Answer {
    /// Decides on the `request` of the authenticated `sender`, and charges its budget.
    pub async fn prepare(agent: &Agent, sender: BankId, request: ContributionRequest) -> Self {
        let (requested_at, mut storage_time) = (Instant::now(), Duration::ZERO);
        Self {
            is_busy: (agent.batch_schedule).record_request(&request.header, requested_at),
            result: build_contribution(agent, sender, &request, &mut storage_time).await,
            storage_time,
            request,
            sender,
            requested_at,
        }
    }

    /// Appends and syncs the audit records of `answers`. If that fails, none of them contributes.
    pub async fn record_all(agent: &Agent, answers: &mut [Self]) {
        let (contributor, time) = (&agent.contributor, SystemTime::now().into());
        let uptime = Uptime::now();
        let records = answers.iter().map(|answer| {
            let outcome = match &answer.result {
                Ok(_) => CONTRIBUTED_OUTCOME,
                Err(refusal) => refusal.get_reason().as_str(),
            };
            agent.metrics.record_contribution(outcome);
            let digests = BorrowerDigests::derive(agent, &answer.request.borrower_id);
            AuditRecord {
                version: AUDIT_FORMAT_VERSION,
                time,
                uptime: (uptime.boot_id as u32, uptime.elapsed_ms),
                submitter: answer.sender,
                job_id: answer.request.header.job_id,
                borrower_digest: digests.canonical,
                spelling_digest: digests.spelling,
                search_digest: digests.search,
                reduced_digest: digests.reduced,
                format_hash: digests.format_hash,
                policy_digest: answer.request.header.policy_digest,
                outcome,
            }
        });
        let _open_wait = contributor
            .delay_meter
            .start_wait(Self::get_max_storage_time(answers));
        if let Err(error) = contributor
            .audit_log
            .append_records(records.collect())
            .await
        {
            Self::refuse_all(answers, &contributor.log_audit_error(error));
        }
    }

    fn get_max_storage_time(answers: &[Self]) -> Duration {
        (answers.iter().map(|answer| answer.storage_time).max()).unwrap_or_default()
    }

    /// An earlier refusal stands, so that an exhausted budget never reads as an outage.
    fn refuse_all(answers: &mut [Self], refusal: &Refusal) {
        for answer in answers.iter_mut().filter(|answer| answer.result.is_ok()) {
            answer.result = Err(refusal.clone());
        }
    }

    pub fn get_unsynced_charge(&self) -> Option<UnsyncedCharge> {
        self.result.as_ref().ok()?.1
    }

    /// Syncs the charges of the recorded `answers`. If that fails, none of them contributes.
    pub async fn sync_all(agent: &Agent, answers: &mut [Self]) {
        let Some(oldest_charge) = answers.iter().filter_map(Self::get_unsynced_charge).min() else {
            return;
        };
        (agent.metrics.synced_contributions).increment(answers.len() as u64);
        let contributor = &agent.contributor;
        let _open_wait = contributor
            .delay_meter
            .start_wait(Self::get_max_storage_time(answers));
        if let Err(error) = (contributor
            .budget
            .sync_charges(oldest_charge, Uptime::now()))
        .await
        {
            Self::refuse_all(answers, &contributor.log_budget_error(error));
        }
    }

    /// Returns the reply of an answer that is recorded, and synced if it must be.
    pub fn finish(self, agent: &Agent) -> ContributionReply {
        let delay_meter = &agent.contributor.delay_meter;
        let response = match self.result {
            Ok((contribution, _)) => {
                delay_meter.record_answer(self.requested_at, false);
                contribution
            }
            Err(refusal) if refusal.has_statement() => {
                if refusal.get_reason().is_outage() {
                    delay_meter.record_answer(self.requested_at, true);
                }
                let statement =
                    OutageStatement::sign(agent.id, &agent.get_secret(), &self.request.header);
                ContributionResponse::Unavailable(refusal.into(), statement)
            }
            Err(
                refusal @ (Refusal::AvoidableKeyMismatch(group)
                | Refusal::InvalidCandidates(SealError::UnknownGroup(group))),
            ) => ContributionResponse::RefusedCandidate(refusal.into(), group),
            Err(refusal) => ContributionResponse::Refused(refusal.into()),
        };
        ContributionReply {
            response,
            is_busy: self.is_busy,
        }
    }
}

/// Answers the `request` of one of this agent's own checks, which costs no budget.
pub async fn answer_request(agent: &Agent, request: ContributionRequest) -> ContributionResponse {
    let mut answer = Answer::prepare(agent, agent.bank, request).await;
    Answer::record_all(agent, slice::from_mut(&mut answer)).await;
    answer.finish(agent).response
}
