//! Lists, exports and totals the bank's terminal jobs.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{Uri, Version, header},
    response::IntoResponse,
};
use bulwark_journal::format_date;
use bulwark_messages::{document::JobDocument, ledger_api::Account};
use bulwark_types::{
    ids::ShardId,
    time::{Timestamp, deserialize_bound},
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use utoipa::{IntoParams, ToSchema};

use super::{
    checks::{build_document, build_key_document, resolve_key},
    extract::{
        MAX_IDEMPOTENCY_KEY_LENGTH, OutageParameters, Parameters, find_parameter_bytes,
        has_key_length,
    },
    problem::{Problem, ProblemCode},
};
use crate::{
    agent::Agent,
    cursor::Cursor,
    history::{Page, PageQuery, read_page, sum_fees},
    ledger::LedgerError,
    validation::{FieldError, check_reference},
};

const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_PAGE_SIZE: usize = 500;
const SCAN_RETRY_AFTER_MS: u32 = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PeriodParameters {
    /// Only jobs decided at or after this time.
    #[serde(default, deserialize_with = "deserialize_bound")]
    decided_from: Option<Timestamp>,
    /// Only jobs decided before this time.
    #[serde(default, deserialize_with = "deserialize_bound")]
    decided_before: Option<Timestamp>,
}

impl PeriodParameters {
    fn get_range(&self) -> Range<Timestamp> {
        self.decided_from.unwrap_or_default()..self.decided_before.unwrap_or(Timestamp(u64::MAX))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// The `next_cursor` of the previous page.
    #[param(pattern = "^v1(-[0-9]{1,19})*([.]([0-9a-f]{16}|x))*$")]
    cursor: Option<String>,
    /// The most jobs in the page.
    #[param(minimum = 1, maximum = 500, default = 100)]
    limit: Option<usize>,
    /// Only jobs whose request had this `reference`.
    #[param(max_length = 128)]
    reference: Option<String>,
    /// Only the job that is saved under this key, in any state. It excludes all other parameters.
    #[param(min_length = 1, max_length = 255)]
    idempotency_key: Option<String>,
}

/// Consecutive terminal jobs.
#[derive(Serialize, ToSchema)]
pub struct JobPage {
    /// The jobs, oldest decision first.
    jobs: Vec<JobDocument>,
    /// Continues after this page. It stays valid, and later returns the jobs decided since.
    next_cursor: String,
    /// Whether another page follows now.
    has_more: bool,
    /// With `allow_partial`, the shards whose jobs the page lacks. A later page has them, after newer jobs.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u16>>)]
    missing_shards: Option<Vec<ShardId>>,
}

fn build_documents(agent: &Agent, page: &Page) -> Result<Vec<JobDocument>, Problem> {
    // Under a damaged secret, a search by reference finds no job.
    agent.secret_evidence.check_secret()?;
    let records = page.records.iter();
    records
        .map(|record| build_document(agent, record))
        .collect()
}

/// Lists this bank's terminal jobs, oldest decision first, or finds the job of an idempotency key.
#[utoipa::path(
    get,
    path = "/v1/checks",
    tag = "checks",
    params(PageParameters, PeriodParameters, OutageParameters),
    responses(
        (status = 200, body = JobPage, description = "One page."),
        (status = 400, description = "A parameter is malformed."),
        (status = 409, description = "A shard may have lost jobs since `cursor` was issued. List again without it."),
    )
)]
pub async fn list_checks(
    State(agent): State<Arc<Agent>>,
    uri: Uri,
    Parameters(paging): Parameters<PageParameters>,
    Parameters(period): Parameters<PeriodParameters>,
    Parameters(OutageParameters { allow_partial }): Parameters<OutageParameters>,
) -> Result<Json<JobPage>, Problem> {
    let reject = |field, cause: &str| {
        Problem::from_field(ProblemCode::MalformedRequest, FieldError::new(field, cause))
    };
    if let Some(key) = (paging.idempotency_key).and(find_parameter_bytes(&uri, "idempotency_key")) {
        let has_other_parameter = paging.cursor.is_some()
            || paging.limit.is_some()
            || allow_partial
            || paging.reference.is_some()
            || period.decided_from.or(period.decided_before).is_some();
        if has_other_parameter || !has_key_length(&key) {
            let cause = format!(
                "must have 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} bytes, and be the only parameter"
            );
            return Err(reject("idempotency_key", &cause));
        }
        let record = agent
            .find_job_by_key(resolve_key(&agent, &key).await?)
            .await?;
        let document = record.map(|record| build_key_document(&agent, &record));
        let jobs = Vec::from_iter(document.transpose()?);
        agent.settle_claims(&jobs).await;
        return Ok(Json(JobPage {
            jobs,
            next_cursor: Cursor::default().to_string(),
            has_more: false,
            missing_shards: None,
        }));
    }
    let limit = paging.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(reject(
            "limit",
            &format!("must be from 1 to {MAX_PAGE_SIZE}"),
        ));
    }
    let cursor = (paging.cursor.map(|text| text.parse()).transpose())
        .map_err(|cause| reject("cursor", cause))?;
    if find_parameter_bytes(&uri, "reference").is_some_and(|bytes| str::from_utf8(&bytes).is_err())
    {
        return Err(reject("reference", "must be UTF-8"));
    }
    let reference = paging.reference.as_deref();
    (reference.map_or(Ok(()), check_reference))
        .map_err(|error| Problem::from_field(ProblemCode::MalformedRequest, error))?;
    let query = PageQuery {
        period: period.get_range(),
        reference_digest: reference.map(|text| agent.get_secret().derive_reference_digest(text)),
        limit,
        allows_partial: allow_partial,
    };
    let page = read_page(&agent, cursor.unwrap_or_default(), &query)
        .await
        .map_err(|error| match error {
            LedgerError::HistoryChanged => Problem::new(ProblemCode::HistoryChanged, error),
            error => error.into(),
        })?;
    let jobs = build_documents(&agent, &page)?;
    agent.settle_claims(&jobs).await;
    Ok(Json(JobPage {
        jobs,
        next_cursor: page.next_cursor.to_string(),
        has_more: page.has_more,
        missing_shards: allow_partial.then_some(page.missing_shards),
    }))
}

fn acquire_scan_permit(agent: &Agent) -> Result<OwnedSemaphorePermit, Problem> {
    (agent.scan_permits.clone().try_acquire_owned()).map_err(|_| {
        let detail = "too many exports and statements are in progress";
        Problem::from_overload(detail, SCAN_RETRY_AFTER_MS)
    })
}

/// Streams the jobs of `period` page by page, holding one of the agent's scan permits.
fn scan_jobs(
    agent: Arc<Agent>,
    period: Range<Timestamp>,
) -> Result<impl Stream<Item = Result<Vec<JobDocument>, Problem>>, Problem> {
    let permit = acquire_scan_permit(&agent)?;
    let query = PageQuery {
        period,
        reference_digest: None,
        limit: MAX_PAGE_SIZE,
        allows_partial: false,
    };
    let first_state = Some((agent, query, Cursor::default(), permit));
    Ok(stream::try_unfold(first_state, |state| async move {
        let Some((agent, query, cursor, permit)) = state else {
            return Ok(None);
        };
        let page = read_page(&agent, cursor, &query).await?;
        let documents = build_documents(&agent, &page)?;
        agent.settle_claims(&documents).await;
        let next_state = (page.has_more).then_some((agent, query, page.next_cursor, permit));
        Ok(Some((documents, next_state)))
    }))
}

/// Exports this bank's terminal jobs with their receipts, one job document per line.
///
/// If the ledger fails during the export, the connection closes before the final chunk.
#[utoipa::path(
    get,
    path = "/v1/export",
    tag = "checks",
    params(PeriodParameters),
    responses(
        (status = 200, content_type = "application/x-ndjson", description = "JSON Lines."),
        (status = 400, description = "A parameter is malformed, or the request is HTTP/1.0."),
        (status = 429, description = "Too many exports and statements are in progress."),
    )
)]
pub async fn export_checks(
    State(agent): State<Arc<Agent>>,
    version: Version,
    Parameters(period): Parameters<PeriodParameters>,
) -> Result<impl IntoResponse, Problem> {
    if version < Version::HTTP_11 {
        let detail = "an export needs HTTP/1.1, in which a truncated body is detectable; in nginx, set proxy_http_version 1.1";
        return Err(Problem::new(ProblemCode::MalformedRequest, detail));
    }
    let mut pages = Box::pin(scan_jobs(agent, period.get_range())?);
    let first_page = pages.try_next().await?;
    let chunks = stream::iter(first_page.map(Ok)).chain(pages).map(|page| {
        let mut chunk = Vec::new();
        for document in page.map_err(|problem| io::Error::other(format!("{problem:?}")))? {
            serde_json::to_writer(&mut chunk, &document)?;
            chunk.push(b'\n');
        }
        io::Result::Ok(chunk)
    });
    let content_type = [(header::CONTENT_TYPE, "application/x-ndjson")];
    Ok((content_type, Body::from_stream(chunks)))
}

/// The fees of some terminal jobs.
#[derive(Serialize, ToSchema)]
struct FeeTotals {
    /// Succeeded jobs.
    charged_count: u64,
    /// Fees of succeeded jobs.
    charged_cents: u64,
    /// Failed and expired jobs.
    refunded_count: u64,
    /// Fees of failed and expired jobs.
    refunded_cents: u64,
}

impl From<Account> for FeeTotals {
    fn from(fees: Account) -> Self {
        Self {
            charged_count: fees.charged_count,
            charged_cents: fees.charged_cents,
            refunded_count: fees.refunded_count,
            refunded_cents: fees.refunded_cents,
        }
    }
}

/// The fees of the retained jobs that were decided in a period.
#[derive(Serialize, ToSchema)]
pub struct Statement {
    /// The whole period.
    total: FeeTotals,
    /// Each UTC date that has a job, such as `2027-01-31`.
    days: BTreeMap<String, FeeTotals>,
    /// With `allow_partial`, the shards whose fees the statement lacks.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u16>>)]
    missing_shards: Option<Vec<ShardId>>,
}

/// Returns this bank's fee statement for a period.
#[utoipa::path(
    get,
    path = "/v1/statement",
    tag = "fees",
    params(PeriodParameters, OutageParameters),
    responses(
        (status = 200, body = Statement, description = "The statement."),
        (status = 400, description = "A parameter is malformed."),
        (status = 429, description = "Too many exports and statements are in progress."),
    )
)]
pub async fn get_statement(
    State(agent): State<Arc<Agent>>,
    Parameters(period): Parameters<PeriodParameters>,
    Parameters(OutageParameters { allow_partial }): Parameters<OutageParameters>,
) -> Result<Json<Statement>, Problem> {
    let _permit = acquire_scan_permit(&agent)?;
    let fees = sum_fees(&agent, period.get_range(), allow_partial).await?;
    let (mut total, mut days) = (Account::default(), BTreeMap::new());
    for (day_start, sum) in fees.days {
        total += sum;
        days.insert(format_date(day_start), sum.into());
    }
    Ok(Json(Statement {
        total: total.into(),
        days,
        missing_shards: allow_partial.then_some(fees.missing_shards),
    }))
}
