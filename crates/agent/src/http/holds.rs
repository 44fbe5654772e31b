//! Lists, funds and deletes the bank's holds.

use std::sync::Arc;

use axum::{Json, body::Body, extract::State, http::StatusCode};
use bulwark_holds::{Hold, HoldState};
use bulwark_types::{ids::JobId, record::MemberRole, time::Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    extract::{Identifier, Parameters, read_optional_json},
    problem::Problem,
};
use crate::{agent::Agent, hold_host::INQUIRY_ONLY_CAUSE, validation::FieldError};

const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_PAGE_SIZE: usize = 1000;
const MAX_LOAN_ID_BYTES: usize = 256;

/// The furthest state of a hold's claims.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldDocumentState {
    Pending,
    Approved,
    Funded,
}

/// What the bank adds to its position for one application. Each amount is the largest of the hold's claims.
#[derive(Serialize, ToSchema)]
pub struct HoldDocument {
    /// The `hold.id` of its checks.
    id: String,
    /// `pending` until a check of it is known to be approved.
    state: HoldDocumentState,
    /// The applicants of all claims, as they were submitted.
    borrower_ids: Vec<String>,
    /// The amount of the new loan.
    balance_cents: u64,
    /// The part of it that has a variable rate.
    variable_rate_cents: u64,
    /// Its monthly payment.
    monthly_payment_cents: u64,
    /// When its last claim expires. Null if it is funded.
    expires_at: Option<Timestamp>,
    /// Only a book from this time on replaces the hold. Null unless it is funded.
    funded_at: Option<Timestamp>,
    /// The loan that replaces the hold. Null unless it is funded.
    loan_id: Option<String>,
    /// The jobs of its claims, by their deadlines.
    job_ids: Vec<JobId>,
    /// Changes whenever a claim is added, funded or released. A funding or a deletion can require it.
    revision: String,
}

impl From<Hold> for HoldDocument {
    fn from(hold: Hold) -> Self {
        let [balance_cents, variable_rate_cents, monthly_payment_cents] = hold.amounts;
        let (state, funding) = match hold.state {
            HoldState::Pending => (HoldDocumentState::Pending, None),
            HoldState::Approved => (HoldDocumentState::Approved, None),
            HoldState::Funded(funding) => (HoldDocumentState::Funded, Some(funding)),
        };
        Self {
            id: hold.id,
            state,
            borrower_ids: hold.borrower_ids,
            balance_cents,
            variable_rate_cents,
            monthly_payment_cents,
            expires_at: hold.expires_at,
            funded_at: funding.as_ref().map(|funding| funding.funded_at),
            loan_id: funding.map(|funding| funding.loan_id),
            job_ids: hold.job_ids,
            revision: hold.revision,
        }
    }
}

/// Some of the bank's holds, in the order of their IDs.
#[derive(Serialize, ToSchema)]
pub struct HoldList {
    /// The holds.
    holds: Vec<HoldDocument>,
    /// The `after` of the next page, or null after the last.
    next_after: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ListParameters {
    /// The most holds to return. The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// Returns only holds with a later ID.
    #[serde(default)]
    after: String,
}

/// Lists the holds that count: those that are not released, expired or booked.
#[utoipa::path(
    get,
    path = "/v1/holds",
    tag = "holds",
    params(ListParameters),
    responses(
        (status = 200, body = HoldList, description = "One page."),
        (status = 400, description = "`limit` is malformed."),
        (status = 422, description = "`limit` is out of range."),
    )
)]
pub async fn list_holds(
    State(agent): State<Arc<Agent>>,
    Parameters(parameters): Parameters<ListParameters>,
) -> Result<Json<HoldList>, Problem> {
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(FieldError::new("limit", format!("must be from 1 to {MAX_PAGE_SIZE}")).into());
    }
    let holds = (agent.holds)
        .list_holds(&*agent, &parameters.after, limit + 1)
        .await?;
    Ok(Json(HoldList {
        next_after: (holds.len() > limit).then(|| holds[limit - 1].id.clone()),
        holds: holds.into_iter().take(limit).map(Into::into).collect(),
    }))
}

/// Returns a hold that counts.
#[utoipa::path(
    get,
    path = "/v1/holds/{id}",
    tag = "holds",
    params(("id" = String, Path)),
    responses(
        (status = 200, body = HoldDocument, description = "The hold."),
        (status = 404, description = "No hold with this ID counts."),
    )
)]
pub async fn get_hold(
    State(agent): State<Arc<Agent>>,
    Identifier(id): Identifier<String>,
) -> Result<Json<HoldDocument>, Problem> {
    Ok(Json(agent.holds.get_hold(&*agent, &id).await?.into()))
}

/// The loan that a hold has become.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FundingRequest {
    /// The loan's ID in the bank's book. The default is the hold's ID.
    #[schema(min_length = 1, max_length = 256)]
    loan_id: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FundingParameters {
    /// Changes only a hold with this `revision`, so that a delayed copy of the request changes no later one.
    revision: Option<String>,
}

/// Makes a hold count until a book from after this call has its loan with a balance, for one of its borrowers.
///
/// A repeat changes nothing, and one with another `loan_id` corrects it. It waits for a check that would enlarge the hold.
#[utoipa::path(
    post,
    path = "/v1/holds/{id}/fund",
    tag = "holds",
    params(("id" = String, Path), FundingParameters),
    request_body = Option<FundingRequest>,
    responses(
        (status = 200, body = HoldDocument, description = "The hold no longer expires."),
        (status = 400, description = "The body is neither empty nor JSON."),
        (status = 404, description = "No hold with this ID counts."),
        (status = 412, description = "The hold has another `revision`."),
        (status = 422, description = "`field` is invalid, or the bank is inquiry-only."),
        (status = 503, description = "The outcome is unknown. Retry."),
    )
)]
pub async fn fund_hold(
    State(agent): State<Arc<Agent>>,
    Identifier(id): Identifier<String>,
    Parameters(parameters): Parameters<FundingParameters>,
    body: Body,
) -> Result<Json<HoldDocument>, Problem> {
    let request = read_optional_json::<FundingRequest>(body).await?;
    let is_invalid = |id: &String| {
        id.trim().is_empty() || id.len() > MAX_LOAN_ID_BYTES || id.contains(char::is_control)
    };
    if request.loan_id.as_ref().is_some_and(is_invalid) {
        let cause = format!("must have 1 to {MAX_LOAN_ID_BYTES} bytes, and no control character");
        return Err(FieldError::new("loan_id", cause).into());
    }
    if let MemberRole::InquiryOnly(_) = agent.get_record().get_role(agent.bank) {
        return Err(FieldError::new("hold", INQUIRY_ONLY_CAUSE).into());
    }
    let (loan_id, revision) = (request.loan_id.as_deref(), parameters.revision.as_deref());
    let funding = agent.holds.fund_hold(&*agent, &id, loan_id, revision);
    Ok(Json(funding.await?.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DeleteParameters {
    /// Also deletes a funded hold, as for a loan that is rescinded before it is booked.
    #[serde(default)]
    force: bool,
    /// Deletes only a hold with this `revision`, so that a delayed copy of the request deletes no later one.
    revision: Option<String>,
}

/// Releases a hold.
#[utoipa::path(
    delete,
    path = "/v1/holds/{id}",
    tag = "holds",
    params(("id" = String, Path), DeleteParameters),
    responses(
        (status = 204, description = "No later check counts the hold."),
        (status = 400, description = "`force` is malformed."),
        (status = 404, description = "No hold with this ID counts, or has just been deleted."),
        (status = 409, description = "The hold is funded, and `force` is not set."),
        (status = 412, description = "The hold has another `revision`."),
        (status = 503, description = "The outcome is unknown. Retry."),
    )
)]
pub async fn delete_hold(
    State(agent): State<Arc<Agent>>,
    Identifier(id): Identifier<String>,
    Parameters(parameters): Parameters<DeleteParameters>,
) -> Result<StatusCode, Problem> {
    let revision = parameters.revision.as_deref();
    (agent
        .holds
        .delete_hold(&*agent, &id, parameters.force, revision))
    .await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Gives up the holds that a lost root secret or a shard's recovery may have destroyed.
///
/// Until then the bank does not contribute. Add their loans to the book first. Without a loss, nothing changes.
#[utoipa::path(
    delete,
    path = "/v1/lost-holds",
    tag = "holds",
    responses(
        (status = 204, description = "This agent contributes, with the holds that it can read."),
        (status = 503, description = "The agent has yet to catch up. Retry."),
    )
)]
pub async fn delete_lost_holds(State(agent): State<Arc<Agent>>) -> Result<StatusCode, Problem> {
    agent.holds.accept_loss().await?;
    Ok(StatusCode::NO_CONTENT)
}
