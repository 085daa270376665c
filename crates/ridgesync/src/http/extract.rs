//! Request parsing. Every rejection is an [`ApiError`] that names the parameter.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use futures_util::StreamExt;
use ridgesync_core::BoardId;
use ridgesync_core::items::Value;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use super::types::TransactionRequest;
use super::{MAX_REQUEST_LENGTH, MAX_REQUEST_VALUE_COUNT};
use crate::json::{check_exact_numbers, check_unique_keys, count_values};

/// Longer bodies are parsed off the async threads.
const MAX_INLINE_LENGTH: usize = 32 << 10;

/// Parsing takes several times the memory of a body, so only this many long ones are parsed at once.
static PARSER_PERMITS: Semaphore = Semaphore::const_new(4);

/// A JSON object as the body, whatever the `Content-Type`. An empty body counts as `{}`.
pub(super) struct JsonBody<T>(pub T);

/// The body of `POST /v1/transactions`.
pub(super) struct TransactionBody(pub TransactionRequest);

/// The query string.
pub(super) struct QueryString<T>(pub T);

/// The only parameter in the path.
pub(super) struct PathId<T>(pub T);

impl<T: DeserializeOwned + Send + 'static, S: Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        parse_body(request, parse_json).await.map(Self)
    }
}

impl<S: Sync> FromRequest<S> for TransactionBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let parse_transaction = |body: &[u8]| {
            parse_json(body).map_err(|error| parse_json::<UntaggedTransaction>(body).err().unwrap_or(error))
        };
        parse_body(request, parse_transaction).await.map(Self)
    }
}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for QueryString<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let Query(query) = Query::try_from_uri(&parts.uri).map_err(ApiError::invalid_request)?;
        Ok(Self(query))
    }
}

impl<T: FromStr<Err: Display>, S: Send + Sync> FromRequestParts<S> for PathId<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let Path(text) =
            Path::<String>::from_request_parts(parts, state).await.map_err(ApiError::invalid_request)?;
        text.parse().map(Self).map_err(|error| ApiError::invalid_request(format!("id in the path: {error}")))
    }
}

/// Serde buffers a tagged enum, which hides the path to an invalid value inside an operation. Parsing a
/// refused body again in this form finds that path.
#[derive(Deserialize)]
#[expect(dead_code, reason = "only the parse error is used")]
struct UntaggedTransaction {
    #[serde(default)]
    ops: Vec<UntaggedOperation>,
}

#[derive(Deserialize)]
#[serde(expecting = "an operation object")]
#[expect(dead_code, reason = "only the parse error is used")]
struct UntaggedOperation {
    op: String,
    board: Option<BoardId>,
    to: Option<BoardId>,
    item: Option<String>,
    fields: Option<BTreeMap<String, Option<Value>>>,
    counters: Option<BTreeMap<String, i64>>,
    counter: Option<String>,
    delta: Option<i64>,
}

async fn parse_body<T: Send + 'static>(request: Request, parse: fn(&[u8]) -> ApiResult<T>) -> ApiResult<T> {
    let mut chunks = request.into_body().into_data_stream();
    let (mut body, mut length) = (Vec::new(), 0);
    // An oversize body is read to its end and discarded. Closing early would reset the connection while
    // the client is still sending, and it would never see the error.
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| ApiError::invalid_request(format!("request body: {error}")))?;
        length = chunk.len().saturating_add(length);
        if length <= MAX_REQUEST_LENGTH {
            body.extend_from_slice(&chunk);
        }
    }
    if length > MAX_REQUEST_LENGTH {
        let message = format!("request body length {length} exceeds the limit {MAX_REQUEST_LENGTH}");
        return Err(ApiError::new("limit_exceeded", message));
    }
    if length <= MAX_INLINE_LENGTH {
        return parse_checked_body(&body, parse);
    }
    let permit = PARSER_PERMITS.acquire().await;
    run_blocking(move || {
        let _permit = permit;
        parse_checked_body(&body, parse)
    })
    .await
}

fn parse_checked_body<T>(body: &[u8], parse: fn(&[u8]) -> ApiResult<T>) -> ApiResult<T> {
    if body.len() > MAX_REQUEST_VALUE_COUNT
        && let value_count = count_values(body)
        && value_count > MAX_REQUEST_VALUE_COUNT
    {
        let message =
            format!("request body value count {value_count} exceeds the limit {MAX_REQUEST_VALUE_COUNT}");
        return Err(ApiError::new("limit_exceeded", message));
    }
    check_exact_numbers(body)?;
    let request = parse(body)?;
    // Only in well-formed JSON does the value count also bound the number of keys.
    check_unique_keys(body)?;
    Ok(request)
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    // PowerShell and Notepad write a byte order mark.
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let body = match body.trim_ascii_start().first() {
        None => b"{}",
        Some(b'{') => body,
        // Serde would accept an array as the fields of a struct.
        Some(byte) => {
            let message =
                format!("request body: starts with '{}', expected a JSON object", byte.escape_ascii());
            return Err(ApiError::invalid_request(message));
        }
    };
    // Tracking the path costs time, so only a body that is already refused pays for it.
    serde_json::from_slice(body).map_err(|error| {
        let traced =
            serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(body));
        let path =
            traced.err().map(|error| error.path().to_string()).filter(|path| path != "." && path != "?");
        ApiError::invalid_request(format!("{}: {error}", path.as_deref().unwrap_or("request body")))
    })
}
