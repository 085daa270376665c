//! Adding, reading and removing attachments.

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use ridgesync_core::items::{BlobHash, BlobReference, MAX_BLOB_SIZE};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::error::ApiResult;
use super::extract::{PathId, QueryString};
use super::streams::{FileContent, build_file_response, open_body};
use super::types::Empty;
use crate::attachments::{AttachmentError, AttachmentKey, AttachmentRequestInfo, AttachmentStatus};
use crate::{Error, Node, schemas};

/// How to remove an attachment.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct RemovalQuery {
    /// Also removes one that may be the only copy.
    pub force: bool,
}

/// How to add an attachment.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct AdditionQuery {
    /// Keeps it on this device until a field refers to it.
    pub staged: bool,
}

/// The open requests for attachments.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(super) struct AttachmentRequestList {
    /// The oldest first.
    pub requests: Vec<AttachmentRequestInfo>,
}

/// Lists the attachments that this device asks its peers for.
#[utoipa::path(get, path = "/v1/blob-requests", responses((status = OK, body = AttachmentRequestList)))]
pub(super) async fn list_attachment_requests(
    State(node): State<Node>,
) -> ApiResult<Json<AttachmentRequestList>> {
    Ok(Json(AttachmentRequestList { requests: node.list_attachment_requests().await? }))
}

/// Ends the request for the attachment with this id or hash. A complete copy stays. It can be repeated.
#[utoipa::path(
    delete, path = "/v1/blob-requests/{hash}", params(("hash" = String, Path, description = "The hash, or the `id` of a request.")), responses((status = OK, body = Empty))
)]
pub(super) async fn cancel_attachment_request(
    State(node): State<Node>,
    PathId(key): PathId<AttachmentKey>,
) -> ApiResult<Json<Empty>> {
    node.cancel_attachment_request(key).await?;
    Ok(Json(Empty {}))
}

/// Stores the body as an attachment. Responds after the disk sync with an object that is a valid field value.
#[utoipa::path(
    post, path = "/v1/blobs", params(AdditionQuery),
    request_body(content = FileContent, content_type = "application/octet-stream"),
    responses((status = OK, body = schemas::BlobReference))
)]
pub(super) async fn add_attachment(
    State(node): State<Node>,
    QueryString(AdditionQuery { staged }): QueryString<AdditionQuery>,
    body: Body,
) -> ApiResult<Json<BlobReference>> {
    let (is_too_long, input) = (body.size_hint().lower() > MAX_BLOB_SIZE, open_body(body));
    if is_too_long {
        return Err(Error::from(AttachmentError::TooLong).into());
    }
    Ok(Json(node.store_attachment(input, staged).await?))
}

/// Returns the bytes of an attachment. If they are not here, it returns the progress, and requests them from peers.
#[utoipa::path(
    get, path = "/v1/blobs/{hash}", params(("hash" = String, Path)),
    responses(
        (status = OK, body = FileContent, content_type = "application/octet-stream"),
        (status = ACCEPTED, body = AttachmentStatus, description = "The attachment has not arrived."),
    )
)]
pub(super) async fn read_attachment(
    State(node): State<Node>,
    PathId(hash): PathId<BlobHash>,
) -> ApiResult<Response> {
    Ok(match node.open_attachment(hash).await? {
        Some(mut reader) => {
            let length = [(header::CONTENT_LENGTH, reader.size())];
            (length, build_file_response(move |output| reader.write_to(output))).into_response()
        }
        None => (StatusCode::ACCEPTED, Json(node.get_attachment_status(hash).await?)).into_response(),
    })
}

/// Says where an attachment is. It requests nothing.
#[utoipa::path(
    get, path = "/v1/blobs/{hash}/status", params(("hash" = String, Path)), responses((status = OK, body = AttachmentStatus))
)]
pub(super) async fn get_attachment_status(
    State(node): State<Node>,
    PathId(hash): PathId<BlobHash>,
) -> ApiResult<Json<AttachmentStatus>> {
    Ok(Json(node.get_attachment_status(hash).await?))
}

/// Ends the request for an attachment, and removes this device's copy. It can be repeated.
#[utoipa::path(
    delete, path = "/v1/blobs/{hash}", params(("hash" = String, Path), RemovalQuery), responses((status = OK, body = Empty))
)]
pub(super) async fn remove_attachment(
    State(node): State<Node>,
    PathId(hash): PathId<BlobHash>,
    QueryString(RemovalQuery { force }): QueryString<RemovalQuery>,
) -> ApiResult<Json<Empty>> {
    node.remove_attachment(hash, force).await?;
    Ok(Json(Empty {}))
}
