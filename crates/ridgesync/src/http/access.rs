//! Access control, and the headers that keep other origins out.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use subtle::ConstantTimeEq;

use super::error::{ApiError, ApiResult};

/// Allows only the console's own scripts and styles. Trusted Types make every DOM API that parses markup
/// throw, and `form-action` keeps form values out of URLs.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

/// Refuses requests from pages of other origins, and requests without `token`.
pub(super) async fn check_access(
    State(token): State<Arc<str>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    check_origin(request.headers())?;
    check_token(request.headers(), &token)?;
    Ok(next.run(request).await)
}

pub(super) async fn add_security_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    let is_html =
        headers.get(header::CONTENT_TYPE).is_some_and(|value| value.as_bytes().starts_with(b"text/html"));
    if is_html {
        headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_SECURITY_POLICY));
    }
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// Ignores the scheme, so that a reverse proxy can add TLS.
fn check_origin(headers: &HeaderMap) -> ApiResult<()> {
    let Some(origin) = headers.get(header::ORIGIN) else { return Ok(()) };
    let authority = origin.to_str().ok().and_then(|origin| Some(origin.split_once("://")?.1));
    if authority.zip(headers.get(header::HOST)).is_some_and(|(authority, host)| host == authority) {
        return Ok(());
    }
    Err(ApiError::new("forbidden_origin", format!("header Origin {origin:?} differs from header Host")))
}

pub(super) fn check_token(headers: &HeaderMap, token: &str) -> ApiResult<()> {
    let credentials =
        headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let problem = match credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) {
        Some((_, candidate)) if bool::from(candidate.trim().as_bytes().ct_eq(token.as_bytes())) => {
            return Ok(());
        }
        Some(_) => "has the wrong token",
        None => "has no bearer token",
    };
    let message =
        format!("header Authorization {problem}: expected \"Bearer \" and the content of DATA_DIR/api-token");
    Err(ApiError::new("unauthorized", message))
}
