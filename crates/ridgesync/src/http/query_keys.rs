//! Refuses unknown query keys on every request that can write, so that a misspelled guard never commits unguarded.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use super::error::{ApiError, ApiResult};

/// The query keys of each endpoint other than a `GET`, by its path template and method.
pub(super) struct QueryKeys(HashMap<(String, Method), Vec<String>>);

impl QueryKeys {
    pub(super) fn new(openapi: OpenApi) -> Self {
        let mut keys = HashMap::new();
        for (path, item) in openapi.paths.paths {
            let operations = [
                (Method::POST, item.post),
                (Method::PUT, item.put),
                (Method::PATCH, item.patch),
                (Method::DELETE, item.delete),
            ];
            for (method, operation) in operations {
                let Some(operation) = operation else { continue };
                let parameters = operation.parameters.into_iter().flatten();
                let names = parameters.filter_map(|parameter| match parameter {
                    RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => {
                        Some(parameter.name)
                    }
                    _ => None,
                });
                keys.insert((path.clone(), method), names.collect());
            }
        }
        Self(keys)
    }
}

pub(super) async fn check_query_keys(
    State(keys): State<Arc<QueryKeys>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if request.uri().query().is_some()
        && let Some(expected) = keys.0.get(&(path.as_str().to_owned(), request.method().clone()))
    {
        let Query(pairs) =
            Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(ApiError::invalid_request)?;
        if let Some((key, _)) = pairs.iter().find(|(key, _)| !expected.contains(key)) {
            let expected = if expected.is_empty() { "none".to_owned() } else { expected.join(" or ") };
            let message = format!("query key {key:?} is unknown: expected {expected}");
            return Err(ApiError::new("invalid_request", message));
        }
    }
    Ok(next.run(request).await)
}
