//! What every handler can extract.

use axum::extract::FromRef;
use tokio_util::sync::CancellationToken;

use crate::Node;

#[derive(Clone)]
pub(super) struct ApiState {
    pub node: Node,
    /// Cancelled when the server stops. It ends the requests that have no time limit.
    pub stop: CancellationToken,
}

impl FromRef<ApiState> for Node {
    fn from_ref(state: &ApiState) -> Self {
        state.node.clone()
    }
}
