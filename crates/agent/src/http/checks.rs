//! Submits and reads one check.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::IntoResponse,
};
use bulwark_messages::{
    document::{CheckRequest, JobDocument},
    issued_key::IssuedKey,
    ledger_api::{JobRecord, JobState},
};
use bulwark_types::{
    TIMEOUT_RANGE_MS,
    ids::{Digest, JobId},
    issued_key::DerivedKey,
};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::{
    access::RequestId,
    extract::{
        Identifier, Parameters, canonicalize_key, find_repeated_key, get_idempotency_key, read_json,
    },
    problem::{Problem, ProblemCode},
    slow_checks::FinishedRequest,
};
use crate::{
    agent::Agent,
    credentials::Caller,
    ledger::LedgerError,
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
    ), WaitParameters),
    request_body = CheckRequest,
    responses(
        (status = 202, body = JobDocument, description = "The job is saved. With `wait_ms` it is terminal, unless that time has passed or its shard has failed."),
        (status = 400, description = "The body is not JSON, or the key is missing."),
        (status = 408, description = "The body did not arrive within 10 s."),
        (status = 409, description = "The hold with `hold.id` is funded."),
        (status = 410, description = "A recovery has lost the outcome of job `job_id`, which is not charged."),
        (status = 413, description = "The body exceeds 16 KiB."),
        (status = 422, description = "`field` is invalid, or the key was used with another body."),
        (status = 424, description = "The contributor `bank` did not answer, or refused, for `reason`, and the check cannot go ahead without it. An exhausted budget has `Retry-After`."),
        (status = 429, description = "The job could not finish in time. See `Retry-After`."),
        (status = 503, description = "The outcome is unknown. Retry with the same key."),
    )
)]
pub async fn submit_check(
    State(agent): State<Arc<Agent>>,
    Extension(caller): Extension<Arc<Caller>>,
    Extension(request_id): Extension<RequestId>,
    Parameters(parameters): Parameters<WaitParameters>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let arrived_at = Instant::now();
    let request = read_json::<CheckRequest>(body).await?;
    let count_outage = |problem: &Problem| {
        if problem.get_status() == StatusCode::SERVICE_UNAVAILABLE {
            agent.metrics.record_unknown_outcome(&agent.shards);
        }
    };
    let key = resolve_key(&agent, get_idempotency_key(&headers)?).await;
    let key = key.inspect_err(count_outage)?;
    let (resolved_at, priority) = (Instant::now(), request.priority.unwrap_or_default());
    let mut result = save_check(&agent, key, request, arrived_at).await;
    let saved_at = Instant::now();
    // The job is saved, so no failure of the wait may read as a refusal.
    if let Ok(record) = &mut result
        && matches!(record.state, JobState::Queued | JobState::Leased)
        && let Some(Ok(Some(newer_record))) =
            wait_for_job(&agent, record.header.job_id, parameters.wait_ms).await
    {
        *record = newer_record;
    }
    FinishedRequest {
        request_id,
        caller,
        priority,
        status: (result.as_ref())
            .map_or_else(Problem::get_status, |_| StatusCode::ACCEPTED.as_u16()),
        job_id: result.as_ref().ok().map(|record| record.header.job_id),
        instants: [arrived_at, resolved_at, saved_at, Instant::now()],
    }
    .log_if_slow(&agent, || Some(agent.route_key(key).ok()?.submission_id));
    let document = result.and_then(|record| build_key_document(&agent, &record));
    let document = document.inspect_err(count_outage)?;
    let location = [(header::LOCATION, format!("/v1/checks/{}", document.job_id))];
    agent.settle_claims(std::slice::from_ref(&document)).await;
    Ok((StatusCode::ACCEPTED, location, Json(document)))
}

/// Returns the job of `key`, which is new unless `request` repeats it.
async fn save_check(
    agent: &Arc<Agent>,
    key: DerivedKey,
    request: CheckRequest,
    arrived_at: Instant,
) -> Result<JobRecord, Problem> {
    let (secret, canonical_request) = (agent.get_secret(), encode_canonically(&request));
    let digest = secret.derive_request_digest(key.id, &canonical_request);
    // The job may have been saved under another version of the root secret.
    let is_repeated = |record: &JobRecord| {
        let digests = secret.list_request_digests(key.id, &canonical_request);
        digests.contains(&record.header.request_digest)
    };
    Ok(
        match Check::new(request, &agent.get_topology(), &agent.get_record()) {
            Ok(check) => match submit_to_owner(agent, key, digest, check, arrived_at).await {
                Err(error @ SubmitError::Conflict) => match agent.find_job_by_key(key).await? {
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
                let record = agent.find_job_by_key(key).await?;
                record.filter(is_repeated).ok_or(error)?
            }
        },
    )
}

/// Submits `check` to the shard that owns `key`.
async fn submit_to_owner(
    agent: &Arc<Agent>,
    key: DerivedKey,
    digest: Digest,
    check: Check,
    arrived_at: Instant,
) -> Result<JobRecord, SubmitError> {
    let mut route = agent.route_key(key)?;
    loop {
        match submission::submit_check(agent, &route, digest, check.clone(), arrived_at).await {
            Err(SubmitError::Moved) => route = agent.reroute_key(key, &route)?,
            result => return result,
        }
    }
}

/// Derives the canonical form of `key`, unless an earlier release saved a job under another spelling.
pub(super) async fn resolve_key(agent: &Agent, key: &[u8]) -> Result<DerivedKey, Problem> {
    let derive_key = |key: &[u8]| DerivedKey::new(&agent.get_secret(), key);
    let (canonical_key, spellings) = canonicalize_key(key);
    let key = derive_key(&canonical_key);
    let repeated_key = find_repeated_key(&canonical_key).map(|key| derive_key(&key));
    // No earlier release has seen an issued key, whose other spellings can belong to a shard that is down.
    let issued_key = Some(repeated_key.unwrap_or(key)).filter(DerivedKey::is_issued);
    let submission_id = agent.route_key(issued_key.unwrap_or(key))?.submission_id;
    agent.wait_for_verified_secret(submission_id).await?;
    if let Some(key) = issued_key {
        return Ok(key);
    }
    for key in spellings.iter().map(|spelling| derive_key(spelling)) {
        // A later release's job belongs to another key, whose canonical form is this spelling.
        if (agent.find_job_by_key(key).await?).is_some_and(|record| !record.header.has_unique_id())
        {
            return Ok(key);
        }
    }
    match repeated_key {
        // Release 1ae7cd0 took the whole list for a key.
        Some(repeated_key) if agent.find_job_by_key(key).await?.is_none() => Ok(repeated_key),
        _ => Ok(key),
    }
}

/// Returns a new idempotency key that belongs to a healthy shard.
///
/// The request stores nothing. Never replace a key that a submission has sent: its job may be saved.
#[utoipa::path(
    post,
    path = "/v1/idempotency-keys",
    tag = "checks",
    responses(
        (status = 200, body = IssuedKey, description = "The key."),
        (status = 503, description = "Every shard is down."),
    )
)]
pub async fn issue_key(State(agent): State<Arc<Agent>>) -> Result<Json<IssuedKey>, Problem> {
    agent.secret_evidence.check_secret()?;
    let idempotency_key = agent.issue_key().ok_or_else(|| {
        let detail = "every shard that a new key would need is down";
        Problem::new(ProblemCode::Unavailable, detail)
    })?;
    Ok(Json(IssuedKey { idempotency_key }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitParameters {
    /// How long to wait for the terminal state. A value above 60,000 counts as 60,000.
    #[serde(default)]
    #[param(maximum = 4294967295_u32)]
    wait_ms: u32,
}

/// Returns the answer to a long poll for the job, or `None` if `wait_ms` is 0 or none has come in that time.
async fn wait_for_job(
    agent: &Agent,
    job_id: JobId,
    wait_ms: u32,
) -> Option<Result<Option<JobRecord>, LedgerError>> {
    // Only a caller that has asked to wait also waits for the end of an outage.
    let wait_ms = Some(wait_ms.min(*TIMEOUT_RANGE_MS.end())).filter(|&wait_ms| wait_ms > 0)?;
    let shard = agent.get_topology().get_job_shard(job_id);
    let read = (agent.shards).call_holder(shard, |ledger| ledger.get_job(job_id, wait_ms));
    // A new leader starts the wait afresh, so the agent times it too.
    let timeout = Duration::from_millis(wait_ms.into()) + LONG_POLL_GRACE_PERIOD;
    let long_poll = tokio::time::timeout(timeout, read);
    agent.shutdown.run_until_cancelled(long_poll).await?.ok()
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
    let record = match wait_for_job(&agent, job_id, parameters.wait_ms).await {
        Some(result) => result?,
        None => agent.fetch_job(job_id).await?,
    };
    let document = build_found_document(&agent, record)?;
    agent.settle_claims(std::slice::from_ref(&document)).await;
    Ok(Json(document))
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
    let record = ledger.fail_if_down(ledger.get_job(job_id, 0)).await?;
    let document = build_found_document(&agent, record)?;
    if !document.state.is_terminal() {
        let detail = "the job is not terminal; its first callback is still to come";
        return Err(Problem::new(ProblemCode::JobNotTerminal, detail));
    }
    let document = build_found_document(&agent, agent.redeliver_callback(job_id).await?)?;
    Ok((StatusCode::ACCEPTED, Json(document)))
}
