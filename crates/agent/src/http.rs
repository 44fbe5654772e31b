//! The HTTP API, and the OpenAPI document that is generated from its handlers.

mod access;
mod checks;
mod cluster;
mod consortium;
mod extract;
mod history;
mod holds;
mod problem;
mod query_parameters;
mod server;
mod slow_checks;
mod webhook;

use std::sync::Arc;

use axum::{Json, Router, http::Method, middleware, routing::get};
use utoipa::openapi::{
    self, ContentBuilder, InfoBuilder, OpenApi, Ref, RefOr, ResponseBuilder,
    security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};

pub use self::server::Server;
use self::{
    problem::{PROBLEM_CONTENT_TYPE, Problem, ProblemCode},
    query_parameters::{DeclaredParameters, refuse_unknown_parameters},
};
use crate::{agent::Agent, credentials::Credentials};

const SECURITY_SCHEME: &str = "api_token";

type ApiRouter = OpenApiRouter<Arc<Agent>>;

#[derive(utoipa::OpenApi)]
#[openapi(components(schemas(Problem)))]
struct SharedSchemas;

fn build_private_routes() -> ApiRouter {
    OpenApiRouter::new()
        .routes(routes!(checks::submit_check, history::list_checks))
        .routes(routes!(checks::issue_key))
        .routes(routes!(checks::get_check))
        .routes(routes!(checks::redeliver_callback))
        .routes(routes!(holds::list_holds))
        .routes(routes!(holds::get_hold, holds::delete_hold))
        .routes(routes!(holds::fund_hold))
        .routes(routes!(holds::delete_lost_holds))
        .routes(routes!(history::export_checks))
        .routes(routes!(history::get_statement))
        .routes(routes!(consortium::get_account))
        .routes(routes!(consortium::list_banks))
        .routes(routes!(consortium::list_policies))
        .routes(routes!(consortium::get_policy))
        .routes(routes!(cluster::get_cluster))
        .routes(routes!(consortium::get_borrower_digest))
}

fn build_public_routes() -> ApiRouter {
    OpenApiRouter::new().routes(routes!(consortium::get_jwks))
}

/// Returns the OpenAPI document, which the agent serves at `/openapi.json`.
pub fn build_openapi() -> OpenApi {
    let mut document = <SharedSchemas as utoipa::OpenApi>::openapi();
    document.merge(build_private_routes().into_openapi());
    document.merge(build_public_routes().into_openapi());
    document.info = InfoBuilder::new()
        .title("Bulwark agent")
        .description(Some("Submits loan checks for one bank."))
        .version(env!("CARGO_PKG_VERSION"))
        .build();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    (document.components.get_or_insert_default()).add_security_scheme(SECURITY_SCHEME, scheme);
    document.security = Some(vec![SecurityRequirement::new(SECURITY_SCHEME, [""; 0])]);
    for (path, item) in &mut document.paths.paths {
        let operations = [
            (Method::GET, &mut item.get),
            (Method::POST, &mut item.post),
            (Method::DELETE, &mut item.delete),
        ];
        for (method, operation) in operations {
            let Some(operation) = operation else { continue };
            // A public route declares its own empty requirement.
            if let Some(scope) = access::get_required_scope(&method, path)
                && operation.security.is_none()
            {
                operation.security = Some(vec![SecurityRequirement::new(
                    SECURITY_SCHEME,
                    [scope.as_str()],
                )]);
                let response = ResponseBuilder::new()
                    .description(format!("The token lacks the scope `{}`.", scope.as_str()));
                operation
                    .responses
                    .responses
                    .insert("403".into(), response.into());
            }
            add_problem_responses(operation);
        }
    }
    document.webhooks = Some(webhook::describe_webhooks());
    document
}

/// Adds the errors that every operation has, and makes each error's body a problem document.
fn add_problem_responses(operation: &mut openapi::path::Operation) {
    let responses = &mut operation.responses.responses;
    for (status, description) in [
        ("400", "A query parameter is unknown."),
        ("401", "The bearer token is missing or wrong."),
        ("503", "The ledger did not answer in time. Retry."),
    ] {
        let response = ResponseBuilder::new().description(description);
        responses.entry(status.into()).or_insert(response.into());
    }
    for (_, response) in responses.range_mut("400".to_owned()..) {
        if let RefOr::T(response) = response {
            let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem")));
            (response.content).insert(PROBLEM_CONTENT_TYPE.into(), content.build().into());
        }
    }
}

pub fn build_router(agent: Arc<Agent>, credentials: Arc<Credentials>) -> Router {
    let reject_method =
        async || Problem::new(ProblemCode::MethodNotAllowed, "see the Allow header");
    let parameters = Arc::new(DeclaredParameters::new(build_openapi()));
    let parameter_check = middleware::from_fn_with_state(parameters, refuse_unknown_parameters);
    let public_routes = Router::from(build_public_routes())
        .route("/openapi.json", get(async || Json(build_openapi())))
        .route_layer(parameter_check.clone());
    Router::from(build_private_routes())
        .route_layer(parameter_check)
        .route_layer(middleware::from_fn_with_state(
            credentials,
            access::authorize_request,
        ))
        .merge(public_routes)
        .method_not_allowed_fallback(reject_method)
        .fallback(async || Problem::new(ProblemCode::NotFound, "/openapi.json lists the routes"))
        .layer(middleware::from_fn(access::assign_request_id))
        .with_state(agent)
}
