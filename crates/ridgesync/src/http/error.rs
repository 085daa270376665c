//! Failures and their JSON form.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use ridgesync_core::ReplicaError;

use super::types::{ErrorDetail, ErrorResponse};
use crate::{CursorExpired, Error};

/// Bounds messages that quote a value from the request.
const MAX_MESSAGE_LENGTH: usize = 1024;

pub(super) type ApiResult<T> = Result<T, ApiError>;

/// A failed request. The code determines the HTTP status.
#[derive(Debug)]
pub(super) struct ApiError {
    code: &'static str,
    message: String,
}

impl ApiError {
    pub fn new(code: &'static str, message: impl ToString) -> Self {
        let mut message = message.to_string();
        if message.len() > MAX_MESSAGE_LENGTH {
            // The start names the parameter, and the end says what was expected.
            let start = message.floor_char_boundary(MAX_MESSAGE_LENGTH / 2);
            let end = message.ceil_char_boundary(message.len() - MAX_MESSAGE_LENGTH / 2);
            message.replace_range(start..end, "[...]");
        }
        Self { code, message }
    }

    pub fn invalid_request(message: impl ToString) -> Self {
        Self::new("invalid_request", message)
    }

    pub fn into_body(self) -> ErrorResponse {
        ErrorResponse { error: ErrorDetail { code: self.code.to_owned(), message: self.message } }
    }

    fn status(&self) -> StatusCode {
        match self.code {
            "invalid_request" | "invalid_bundle" | "wrong_passphrase" => StatusCode::BAD_REQUEST,
            "unauthorized" => StatusCode::UNAUTHORIZED,
            "board_forbidden" | "forbidden_origin" | "device_revoked" => StatusCode::FORBIDDEN,
            "not_found" | "item_not_found" => StatusCode::NOT_FOUND,
            "method_not_allowed" => StatusCode::METHOD_NOT_ALLOWED,
            "board_not_replicated" | "board_joining" | "item_exists" | "wrong_item_kind" => {
                StatusCode::CONFLICT
            }
            "board_closed" | "precondition_failed" | "request_cancelled" => StatusCode::CONFLICT,
            "cursor_expired" => StatusCode::GONE,
            "limit_exceeded" => StatusCode::PAYLOAD_TOO_LARGE,
            "peer_unreachable" | "peer_rejected" => StatusCode::BAD_GATEWAY,
            "shutting_down" => StatusCode::SERVICE_UNAVAILABLE,
            "storage_full" => StatusCode::INSUFFICIENT_STORAGE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.status();
        if status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(code = self.code, "API request failed: {}", self.message);
        }
        let mut response = (status, Json(self.into_body())).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self::new(error.code(), error)
    }
}

impl From<ReplicaError> for ApiError {
    fn from(error: ReplicaError) -> Self {
        Self::new(error.code(), error)
    }
}

impl From<CursorExpired> for ApiError {
    fn from(error: CursorExpired) -> Self {
        Self::new("cursor_expired", error)
    }
}
