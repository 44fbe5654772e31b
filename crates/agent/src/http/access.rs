//! Who may use which route, and the ID under which a request appears in the log.
//!
//! Invariant: one function gives a route's scope, to the middleware and to the OpenAPI document.

use std::sync::Arc;

use axum::{
    extract::{MatchedPath, Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, Method, header},
    middleware::Next,
    response::Response,
};

use super::problem::{Problem, ProblemCode};
use crate::{
    config::Scope,
    credentials::{Credentials, is_log_name},
};

const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("request-id");
const PROXY_ID_HEADER: HeaderName = HeaderName::from_static("x-request-id");

/// The `Request-Id` of the response.
#[derive(Clone)]
pub struct RequestId(HeaderValue);

impl RequestId {
    pub fn as_str(&self) -> &str {
        self.0.to_str().unwrap_or_default()
    }
}

/// Returns the scope that the route with the template `path` needs, or `None` if any token will do.
pub fn get_required_scope(method: &Method, path: &str) -> Option<Scope> {
    match path.split('/').nth(2).unwrap_or_default() {
        "banks" | "policies" | "cluster" => None,
        "borrower-digest" => Some(Scope::Audit),
        "holds" | "lost-holds" => Some(Scope::Holds),
        "checks" if path == "/v1/checks" && method != Method::POST => Some(Scope::History),
        "checks" | "idempotency-keys" => Some(Scope::Checks),
        _ => Some(Scope::History),
    }
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let value = headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, token) = value.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// Adds the request's `Arc<Caller>` to its extensions, if its token has the route's scope.
pub async fn authorize_request(
    State(credentials): State<Arc<Credentials>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let token = get_bearer_token(request.headers());
    let Some(caller) = token.and_then(|token| credentials.find_caller(token)) else {
        let detail = "expected the header Authorization: Bearer <api_token> with this bank's token";
        return Err(Problem::new(ProblemCode::Unauthorized, detail));
    };
    if let Some(scope) = get_required_scope(request.method(), path.as_str())
        && !caller.scopes.contains(&scope)
    {
        let detail = format!(
            "the token {:?} lacks the scope {:?}",
            caller.name,
            scope.as_str()
        );
        return Err(Problem::new(ProblemCode::Forbidden, detail));
    }
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}

/// Gives the request and its response the client's own ID, or a random one.
pub async fn assign_request_id(mut request: Request, next: Next) -> Response {
    let client_id = [REQUEST_ID_HEADER, PROXY_ID_HEADER]
        .into_iter()
        .find_map(|name| {
            (request.headers().get(name)).filter(|id| id.to_str().is_ok_and(is_log_name))
        });
    let id = client_id.cloned().unwrap_or_else(|| {
        HeaderValue::try_from(format!("{:016x}", rand::random::<u64>()))
            .expect("digits are valid in a header")
    });
    request.extensions_mut().insert(RequestId(id.clone()));
    let mut response = next.run(request).await;
    response.headers_mut().insert(REQUEST_ID_HEADER, id);
    response
}
