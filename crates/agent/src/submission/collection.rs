//! Collects every contributor's sealed position, in parallel.

use std::time::Duration;

use bulwark_protocol::{
    agent_api::{
        ContributionFailure, ContributionFailureReason, ContributionRequest, ContributionResponse,
    },
    ids::{BankId, NodeId},
    job::{JobHeader, MAX_SEALED_INPUT_BYTES, SealedInput},
    wire,
};
use bulwark_transport::Channel;
use bytes::Bytes;
use futures::{TryStreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout_at};

use super::SubmitError;
use crate::{agent::Agent, contributor::contribute_position};

const RETRY_DELAY: Duration = Duration::from_millis(40);
/// Thousands of requests can wait for one bank, and must leave the CPU to the other jobs.
const BACKLOGGED_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_DETAIL_LENGTH: usize = 300;

/// Returns the contributions in the order of `header.contributors`, or the first failure.
pub async fn collect_contributions(
    agent: &Agent,
    header: &JobHeader,
    borrower_id: &str,
    deadline: Instant,
) -> Result<Vec<SealedInput>, SubmitError> {
    let request = &ContributionRequest {
        header: header.clone(),
        borrower_id: borrower_id.to_owned(),
        borrower_salt: (agent.secret.derive_request_key(header)).derive_borrower_salt(),
    };
    let encoded_request = &wire::encode(request);
    let get_contribution = |&bank: &BankId| async move {
        let _open_request =
            (agent.pending_submissions.open_requests).start_request(bank, Instant::now());
        let contribution = if bank == agent.bank {
            match timeout_at(deadline, contribute_position(agent, bank, request)).await {
                Ok(result) => result.map_err(|refusal| build_refusal_error(bank, refusal.into())),
                Err(_) => Err(SubmitError::Contributor {
                    bank,
                    reason: ContributionFailureReason::SourceUnavailable,
                    cause: "did not read its position source in time".into(),
                }),
            }
        } else {
            request_contribution(agent, bank, encoded_request, deadline).await
        };
        Ok::<_, SubmitError>((bank, contribution?))
    };
    let requests: FuturesUnordered<_> = header.contributors.iter().map(get_contribution).collect();
    let mut contributions: Vec<_> = requests.try_collect().await?;
    contributions.sort_unstable_by_key(|&(bank, _)| bank);
    Ok(contributions.into_iter().map(|(_, input)| input).collect())
}

/// Repeats `request` until `bank` answers, which outlasts a restart of its agent.
async fn request_contribution(
    agent: &Agent,
    bank: BankId,
    request: &Bytes,
    deadline: Instant,
) -> Result<SealedInput, SubmitError> {
    loop {
        let timeout = deadline - Instant::now();
        let call =
            (agent.network).call(NodeId::Bank(bank), Channel::Agent, request.clone(), timeout);
        if let Ok(response) = call.await {
            return decode_response(bank, &response);
        }
        let now = Instant::now();
        if now + RETRY_DELAY >= deadline {
            return Err(SubmitError::Contributor {
                bank,
                reason: ContributionFailureReason::NoAnswer,
                cause: "did not answer in time".into(),
            });
        }
        let open_requests = &agent.pending_submissions.open_requests;
        let delay = match open_requests.find_backlogged_bank(&[bank], now) {
            Some(_) => BACKLOGGED_RETRY_DELAY,
            None => RETRY_DELAY,
        };
        sleep(delay.min((deadline - now) / 2).max(RETRY_DELAY)).await;
    }
}

fn decode_response(bank: BankId, response: &[u8]) -> Result<SealedInput, SubmitError> {
    match wire::decode(response) {
        Ok(ContributionResponse::Sealed(input)) if input.0.len() <= MAX_SEALED_INPUT_BYTES => {
            Ok(input)
        }
        Ok(ContributionResponse::Refused(failure)) => Err(build_refusal_error(bank, failure)),
        _ => Err(SubmitError::Contributor {
            bank,
            reason: ContributionFailureReason::InvalidResponse,
            cause: "sent a malformed contribution".into(),
        }),
    }
}

fn build_refusal_error(bank: BankId, failure: ContributionFailure) -> SubmitError {
    let detail = failure.detail.chars().take(MAX_DETAIL_LENGTH);
    SubmitError::Contributor {
        bank,
        reason: failure.reason,
        cause: "refused: ".chars().chain(detail).collect(),
    }
}
