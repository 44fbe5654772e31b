//! Refuses a query parameter that the route's OpenAPI operation does not declare.
//!
//! An ignored filter would return unrelated jobs, or the fees of all time.

use std::{collections::HashMap, sync::Arc};

use axum::{
    extract::{MatchedPath, Query, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use super::problem::{Problem, ProblemCode};
use crate::validation::FieldError;

const MAX_REPORTED_NAME_LENGTH: usize = 64;

/// The names of the query parameters of each operation, by method and path.
pub struct DeclaredParameters(HashMap<(Method, String), Vec<String>>);

impl DeclaredParameters {
    pub fn new(document: OpenApi) -> Self {
        let mut names = HashMap::new();
        for (path, item) in document.paths.paths {
            for (method, operation) in [
                (Method::GET, item.get),
                (Method::POST, item.post),
                (Method::DELETE, item.delete),
            ] {
                let parameters = operation.and_then(|operation| operation.parameters);
                let query_names = parameters.into_iter().flatten().filter_map(|parameter| {
                    let RefOr::T(parameter) = parameter else {
                        return None;
                    };
                    (parameter.parameter_in == ParameterIn::Query).then_some(parameter.name)
                });
                names.insert((method, path.clone()), query_names.collect());
            }
        }
        Self(names)
    }

    fn check_request(&self, request: &Request, path: &str) -> Result<(), Problem> {
        let method = match request.method() {
            &Method::HEAD => Method::GET,
            method => method.clone(),
        };
        let declared_names =
            (self.0.get(&(method, path.to_owned()))).map_or(&[][..], Vec::as_slice);
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())
            .map_err(|error| Problem::new(ProblemCode::MalformedRequest, error.body_text()))?;
        let Some((name, _)) = (pairs.iter()).find(|(name, _)| !declared_names.contains(name))
        else {
            return Ok(());
        };
        let cause = match declared_names {
            [] => "unknown query parameter; this route takes none".to_owned(),
            names => format!(
                "unknown query parameter, expected one of {}",
                names.join(", ")
            ),
        };
        let name = String::from_iter(name.chars().take(MAX_REPORTED_NAME_LENGTH));
        let error = FieldError::new(name, cause);
        Err(Problem::from_field(ProblemCode::MalformedRequest, error))
    }
}

pub async fn refuse_unknown_parameters(
    State(parameters): State<Arc<DeclaredParameters>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if request.uri().query().is_some() {
        parameters.check_request(&request, path.as_str())?;
    }
    Ok(next.run(request).await)
}
