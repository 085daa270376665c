//! Sync through a file.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use percent_encoding::percent_decode;

use super::error::{ApiError, ApiResult};
use super::extract::JsonBody;
use super::streams::{FileContent, build_file_response, open_body};
use crate::Node;
use crate::bundle::{BundleOptions, BundleReport};

pub(super) const PASSPHRASE_HEADER: &str = "ridgesync-passphrase";
pub(super) const SUMMARY_HEADER: &str = "ridgesync-summary";

/// Returns a signed file with the unarchived transactions, the alerts, and the state of the selected boards.
#[utoipa::path(
    post, path = "/v1/bundles/export", request_body = BundleOptions,
    responses((
        status = OK, body = FileContent, content_type = "application/octet-stream",
        headers(("Ridgesync-Summary" = String, description = "The `contents` of an import's report, as JSON.")),
    ))
)]
pub(super) async fn export_bundle(
    State(node): State<Node>,
    JsonBody(options): JsonBody<BundleOptions>,
) -> ApiResult<Response> {
    let file = node.export_bundle(options).await?;
    let summary = serde_json::to_vec(&file.summary).ok().and_then(|json| HeaderValue::try_from(json).ok());
    let mut response = build_file_response(move |output| file.write_to(output));
    response.headers_mut().insert(SUMMARY_HEADER, summary.expect("the summary has only numbers"));
    Ok(response)
}

/// Verifies and applies an exported file. Responds after the disk sync, and can be repeated.
#[utoipa::path(
    post, path = "/v1/bundles/import",
    params(("Ridgesync-Passphrase" = Option<String>, Header, description = "Percent-encoded UTF-8.")),
    request_body(content = FileContent, content_type = "application/octet-stream"),
    responses((status = OK, body = BundleReport))
)]
pub(super) async fn import_bundle(
    State(node): State<Node>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<BundleReport>> {
    let passphrase = headers
        .get(PASSPHRASE_HEADER)
        .map(|value| percent_decode(value.as_bytes()).decode_utf8().map(String::from))
        .transpose()
        .map_err(|_| ApiError::invalid_request("header Ridgesync-Passphrase is not percent-encoded UTF-8"));
    Ok(Json(node.import_bundle(open_body(body), passphrase?).await?))
}
