//! Work that must not run on the async threads.

use super::error::{ApiError, ApiResult};

/// Runs CPU-bound `work` off the async threads.
pub(super) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| ApiError::new("internal", error))?
}
