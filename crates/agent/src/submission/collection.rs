//! Collects every contributor's sealed position, in parallel.

use std::time::Duration;

use bulwark_protocol::{
    agent_api::{ContributionRequest, ContributionResponse},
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
const MAX_REASON_LENGTH: usize = 300;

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
        let result = if bank == agent.bank {
            let contribution = contribute_position(agent, bank, request);
            match timeout_at(deadline, contribution).await {
                Ok(result) => result.map_err(|refusal| format!("refused: {refusal}")),
                Err(_) => Err("did not read its position source in time".to_owned()),
            }
        } else {
            request_contribution(agent, bank, encoded_request, deadline).await
        };
        result
            .map(|contribution| (bank, contribution))
            .map_err(|cause| SubmitError::Contributor { bank, cause })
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
) -> Result<SealedInput, String> {
    loop {
        let timeout = deadline - Instant::now();
        let call =
            (agent.network).call(NodeId::Bank(bank), Channel::Agent, request.clone(), timeout);
        match call.await {
            Ok(response) => return decode_response(&response),
            Err(_) if Instant::now() + RETRY_DELAY < deadline => sleep(RETRY_DELAY).await,
            Err(_) => return Err("did not answer in time".to_owned()),
        }
    }
}

fn decode_response(response: &[u8]) -> Result<SealedInput, String> {
    match wire::decode(response) {
        Ok(ContributionResponse::Sealed(input)) if input.0.len() <= MAX_SEALED_INPUT_BYTES => {
            Ok(input)
        }
        Ok(ContributionResponse::Refused(reason)) => {
            let reason = reason.chars().take(MAX_REASON_LENGTH);
            Err("refused: ".chars().chain(reason).collect())
        }
        _ => Err("sent a malformed contribution".to_owned()),
    }
}
