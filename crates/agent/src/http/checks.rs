//! Submits and reads one check.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::IntoResponse,
};
use bulwark_messages::{
    document::{CheckRequest, JobDocument},
    ledger_api::JobRecord,
};
use bulwark_types::{
    TIMEOUT_RANGE_MS,
    ids::{Digest, JobId},
};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::{
    extract::{
        Identifier, Parameters, canonicalize_key, find_repeated_key, get_idempotency_key, read_json,
    },
    problem::{Problem, ProblemCode},
};
use crate::{
    agent::Agent,
    submission,
    submit_error::SubmitError,
    validation::{Check, encode_canonically},
};

const LONG_POLL_GRACE_PERIOD: Duration = Duration::from_millis(500);

pub(super) fn build_document(agent: &Agent, record: &JobRecord) -> Result<JobDocument, Problem> {
    agent.secret_evidence.check_secret()?;
    agent.build_document(record).map_err(|error| {
        let job_id = record.header.job_id;
        let detail = format!("job {job_id}: {error}; the bank's root secret may have changed");
        Problem::new(ProblemCode::Internal, detail)
    })
}

/// Like [`build_document`] for the job of an idempotency key. Its ID derives from the present secret's
/// first line, so only an unchecked later line of that secret can be a lost one.
pub(super) fn build_key_document(
    agent: &Agent,
    record: &JobRecord,
) -> Result<JobDocument, Problem> {
    let (document, secret) = (build_document(agent, record)?, agent.get_secret());
    match document.unreadable && secret.count_unchecked_versions() <= 1 {
        true => Ok(JobDocument::build(record, &secret).unwrap_or(document)),
        false => Ok(document),
    }
}

fn build_found_document(agent: &Agent, record: Option<JobRecord>) -> Result<JobDocument, Problem> {
    let not_found = || {
        Problem::new(
            ProblemCode::NotFound,
            "this bank has no job with this job_id",
        )
    };
    build_document(agent, &record.ok_or_else(not_found)?)
}

/// Submits a loan check.
///
/// After a 4xx status this request has saved and charged nothing.
#[utoipa::path(
    post,
    path = "/v1/checks",
    tag = "checks",
    params((
        "Idempotency-Key" = String,
        Header,
        min_length = 1,
        max_length = 255,
        description = "The same key and body always return the same job."
    )),
    request_body = CheckRequest,
    responses(
        (status = 202, body = JobDocument, description = "The job is saved."),
        (status = 400, description = "The body is not JSON, or the key is missing."),
        (status = 408, description = "The body did not arrive within 10 s."),
        (status = 410, description = "A recovery has lost the outcome of job `job_id`, which is not charged."),
        (status = 413, description = "The body exceeds 16 KiB."),
        (status = 422, description = "`field` is invalid, or the key was used with another body."),
        (status = 424, description = "The contributor `bank` did not answer, or refused, for `reason`, and the check cannot go ahead without it."),
        (status = 429, description = "The job could not finish in time. See `Retry-After`."),
        (status = 503, description = "The outcome is unknown. Retry with the same key."),
    )
)]
pub async fn submit_check(
    State(agent): State<Arc<Agent>>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let arrived_at = Instant::now();
    let request = read_json::<CheckRequest>(body).await?;
    let job_id = resolve_job_id(&agent, get_idempotency_key(&headers)?).await?;
    let (secret, canonical_request) = (agent.get_secret(), encode_canonically(&request));
    let digest = secret.derive_request_digest(job_id, &canonical_request);
    // The job may have been saved under another version of the root secret.
    let is_repeated = |record: &JobRecord| {
        let digests = secret.list_request_digests(job_id, &canonical_request);
        digests.contains(&record.header.request_digest)
    };
    let record = match Check::new(request, &agent.get_topology(), &agent.get_record()) {
        Ok(check) => match submit_to_owner(&agent, job_id, digest, check, arrived_at).await {
            Err(error @ SubmitError::Conflict) => match agent.find_job_by_key(job_id).await? {
                Some(record) if is_repeated(&record) => Ok(record),
                Some(_) => Err(error),
                None => Err(SubmitError::Unknown(
                    "a recovery or retention removed the key's job during this request".into(),
                )),
            }?,
            result => result?,
        },
        // The job may have been saved under another revision or release, or with another `timeout_ms`.
        Err(error) => {
            let record = agent.find_job_by_key(job_id).await?;
            record.filter(is_repeated).ok_or(error)?
        }
    };
    let job_id = record.header.job_id;
    let location = [(header::LOCATION, format!("/v1/checks/{job_id}"))];
    let document = build_key_document(&agent, &record)?;
    Ok((StatusCode::ACCEPTED, location, Json(document)))
}

/// Submits `check` to the shard that owns the idempotency key from which `job_id` is derived.
async fn submit_to_owner(
    agent: &Arc<Agent>,
    job_id: JobId,
    digest: Digest,
    check: Check,
    arrived_at: Instant,
) -> Result<JobRecord, SubmitError> {
    let mut route = agent.route_key(job_id)?;
    loop {
        match submission::submit_check(agent, &route, digest, check.clone(), arrived_at).await {
            Err(SubmitError::Moved) => route = agent.reroute_key(job_id, &route)?,
            result => return result,
        }
    }
}

/// Returns the submission ID of the canonical `key`, unless an earlier release saved a job under another spelling.
pub(super) async fn resolve_job_id(agent: &Agent, key: &[u8]) -> Result<JobId, Problem> {
    let (canonical_key, spellings) = canonicalize_key(key);
    let job_id = agent.get_secret().derive_job_id(&canonical_key);
    let submission_id = agent.route_key(job_id)?.submission_id;
    agent.wait_for_verified_secret(submission_id).await?;
    for spelling in spellings {
        let job_id = agent.get_secret().derive_job_id(&spelling);
        // A later release's job belongs to another key, whose canonical form is this spelling.
        if (agent.find_job_by_key(job_id).await?)
            .is_some_and(|record| !record.header.has_unique_id())
        {
            return Ok(job_id);
        }
    }
    match find_repeated_key(&canonical_key) {
        // Release 1ae7cd0 took the whole list for a key.
        Some(key) if agent.find_job_by_key(job_id).await?.is_none() => {
            Ok(agent.get_secret().derive_job_id(&key))
        }
        _ => Ok(job_id),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitParameters {
    /// How long to wait for the terminal state. A value above 60,000 counts as 60,000.
    #[serde(default)]
    #[param(maximum = 4294967295_u32)]
    wait_ms: u32,
}

/// Returns a job of this bank. The read is linearizable.
#[utoipa::path(
    get,
    path = "/v1/checks/{job_id}",
    tag = "checks",
    params(("job_id" = JobId, Path), WaitParameters),
    responses(
        (status = 200, body = JobDocument, description = "The job."),
        (status = 400, description = "`wait_ms` is malformed."),
        (status = 404, description = "This bank has no such job."),
        (status = 410, description = "A recovery has lost the outcome of job `job_id`, which is not charged."),
    )
)]
pub async fn get_check(
    State(agent): State<Arc<Agent>>,
    Identifier(job_id): Identifier<JobId>,
    Parameters(parameters): Parameters<WaitParameters>,
) -> Result<Json<JobDocument>, Problem> {
    let shard = agent.find_job_shard(job_id)?;
    let wait_ms = parameters.wait_ms.min(*TIMEOUT_RANGE_MS.end());
    // A new leader starts the wait afresh, so the agent times it too.
    let timeout = Duration::from_millis(wait_ms.into()) + LONG_POLL_GRACE_PERIOD;
    let long_poll = tokio::time::timeout(timeout, shard.ledger.get_job(job_id, wait_ms));
    let record = match agent.shutdown.run_until_cancelled(long_poll).await {
        Some(Ok(result)) => result?,
        _ => shard.ledger.get_job(job_id, 0).await?,
    };
    build_found_document(&agent, record).map(Json)
}

/// Sends a terminal job's callback again.
#[utoipa::path(
    post,
    path = "/v1/checks/{job_id}/redeliver",
    tag = "checks",
    params(("job_id" = JobId, Path)),
    responses(
        (status = 202, body = JobDocument, description = "The callback is in the outbox."),
        (status = 404, description = "This bank has no such job."),
        (status = 410, description = "A recovery has lost the outcome of job `job_id`, which is not charged."),
        (status = 409, description = "The job is not terminal yet."),
    )
)]
pub async fn redeliver_callback(
    State(agent): State<Arc<Agent>>,
    Identifier(job_id): Identifier<JobId>,
) -> Result<impl IntoResponse, Problem> {
    let ledger = &agent.find_job_shard(job_id)?.ledger;
    let document = build_found_document(&agent, ledger.get_job(job_id, 0).await?)?;
    if !document.state.is_terminal() {
        let detail = "the job is not terminal; its first callback is still to come";
        return Err(Problem::new(ProblemCode::JobNotTerminal, detail));
    }
    let document = build_found_document(&agent, ledger.redeliver_callback(job_id).await?)?;
    Ok((StatusCode::ACCEPTED, Json(document)))
}
