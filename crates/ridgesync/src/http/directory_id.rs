//! Keeps a client that names a data directory from reaching the node of another one. A copy of a running node's
//! directory has that node's address and token.

use std::path::Path;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;

use super::error::{ApiError, ApiResult};

/// The header with the result of [`read_directory_id`].
pub(super) const DIRECTORY_HEADER_NAME: &str = "Ridgesync-Data-Directory";

/// The device and inode numbers of `directory`, which every path to it shares and no copy does.
#[cfg(unix)]
pub(super) fn read_directory_id(directory: &Path) -> Option<String> {
    use std::os::unix::fs::MetadataExt;
    std::fs::metadata(directory).ok().map(|metadata| format!("{}:{}", metadata.dev(), metadata.ino()))
}

#[cfg(not(unix))]
pub(super) fn read_directory_id(_: &Path) -> Option<String> {
    None
}

pub(super) async fn check_directory_id(
    State(own_id): State<Option<String>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if own_id
        .zip(request.headers().get(DIRECTORY_HEADER_NAME))
        .is_some_and(|(own_id, named_id)| *named_id != own_id)
    {
        let message = "the data directory is a copy: its api-address names the node of another directory";
        return Err(ApiError::new("unauthorized", message.to_owned()));
    }
    Ok(next.run(request).await)
}
