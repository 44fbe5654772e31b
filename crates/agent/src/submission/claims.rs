//! Submits a check together with the claim of its hold.
//!
//! Invariant: the claim is in place before the leader gets the check, and is withdrawn only if no copy of
//! that submission can still be admitted. A request whose key has a job places none.

use std::sync::Arc;

use bulwark_holds::{HoldError, Host, NewClaim};
use bulwark_messages::batch_api::CheckSubmission;
use bulwark_types::options::HoldRequest;
use futures::FutureExt;

use super::Submission;
use crate::{
    hold_host::INQUIRY_ONLY_CAUSE,
    ledger::{CheckAnswer, LedgerError},
    shard::Shard,
    submit_error::SubmitError,
    validation::FieldError,
};

/// Each join of one of the bank's agents refuses the claims in flight once.
const MAX_CLAIM_COUNT: usize = 3;

impl Submission {
    /// Sends `submission` to the leader. Sets `had_unknown_outcome` if a call without an answer may still save the job.
    pub(super) async fn send_submission(
        &self,
        shard: &Shard,
        submission: CheckSubmission,
        had_unknown_outcome: &mut bool,
    ) -> Result<CheckAnswer, SubmitError> {
        let Some(hold) = &self.check.request.options.hold else {
            return Ok((shard
                .ledger
                .submit_check(submission.into(), had_unknown_outcome))
            .await?);
        };
        let lookup = self.find_saved_job(shard).map(Ok::<_, LedgerError>);
        if let Some(result) = shard.ledger.fail_if_down(lookup).await? {
            return Ok(CheckAnswer::Saved(result?.into()));
        }
        let result = self.send_claims(shard, &submission, hold, had_unknown_outcome);
        match result.await {
            Ok(result) => Ok(result?),
            Err(error) => match self.find_saved_job(shard).await {
                Some(result) => Ok(CheckAnswer::Saved(result?.into())),
                None => Err(error),
            },
        }
    }

    /// Combines the digest with a part of the submission ID that a key has in every shard.
    fn compute_request_id(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| {
            self.job_id.0[index] ^ self.request_digest.0[index]
        }))
    }

    /// The outer error is the hold's own, which a saved job of the key overrides.
    async fn send_claims(
        &self,
        shard: &Shard,
        submission: &CheckSubmission,
        hold: &HoldRequest,
        had_unknown_outcome: &mut bool,
    ) -> Result<Result<CheckAnswer, LedgerError>, SubmitError> {
        let (agent, header, request) = (&*self.agent, &submission.header, &self.check.request);
        if !header.contributors.contains(&agent.bank) || agent.get_inquiry_only_revision().is_some()
        {
            return Err(SubmitError::InvalidField(FieldError::new(
                "hold",
                INQUIRY_ONLY_CAUSE,
            )));
        }
        let schemes = (agent.get_topology().settings.get_id_schemes().cloned()).unwrap_or_default();
        let applicants: Vec<_> = (request
            .borrower_ids
            .iter()
            .map(|id| schemes.parse_request(id)))
        .collect::<Result<_, _>>()
        .map_err(|error| SubmitError::Unknown(format!("the ID schemes have changed: {error}")))?;
        for _ in 0..MAX_CLAIM_COUNT {
            let claim = NewClaim {
                hold_id: hold.id.clone(),
                request_id: self.compute_request_id(),
                applicants: applicants.clone(),
                amounts: request.application.get_new_loan(),
                job_id: header.job_id,
                shard: shard.id,
                deadline: header.deadline,
                timeout_ms: submission.timeout_ms,
                arrived_at: self.arrived_at,
                ttl_ms: 1000 * u64::from(hold.ttl_seconds),
            };
            let (claim_id, write) = match agent.holds.place_claim(agent, claim).await {
                Ok((claim_id, write)) => (claim_id, Arc::new(write)),
                Err(HoldError::Funded) if !*had_unknown_outcome => {
                    return Err(SubmitError::HoldFunded);
                }
                Err(error) => return Err(SubmitError::Unknown(error.to_string())),
            };
            let submission = Arc::new(CheckSubmission {
                claim: Some(write.clone()),
                ..submission.clone()
            });
            let mut has_copy_in_flight = false;
            let answer = shard
                .ledger
                .submit_check(submission, &mut has_copy_in_flight)
                .await;
            *had_unknown_outcome |= has_copy_in_flight;
            let may_be_admitted = match &answer {
                Ok(CheckAnswer::Saved(record)) => {
                    let (agent, job_id) = (self.agent.clone(), record.header.job_id);
                    let wait_ms = self.check.timeout_ms;
                    tokio::spawn(
                        async move { agent.holds.follow_job(&*agent, job_id, wait_ms).await },
                    );
                    job_id == header.job_id
                }
                // The key has another job, beside which no copy in flight is admitted either.
                Ok(CheckAnswer::Conflict) => false,
                Ok(_) | Err(LedgerError::Moved) => has_copy_in_flight,
                Err(_) => true,
            };
            if !may_be_admitted {
                (agent.holds.release_refused_claim(agent, claim_id).await)
                    .map_err(|error| SubmitError::Unknown(error.to_string()))?;
            }
            if !matches!(answer, Ok(CheckAnswer::Rejected(_)))
                || !agent.holds.is_claim_outdated(shard.id, &write).await
            {
                return Ok(answer);
            }
        }
        Err(SubmitError::Unknown(
            "the bank's agents keep joining again".into(),
        ))
    }
}
