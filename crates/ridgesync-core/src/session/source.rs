//! What every kind of response has in common.

use crate::session::channel::Channel;
use crate::session::wire::Response;
use crate::store::{StoreError, StoreReader};

/// Produces the responses of one stream.
pub trait Source: Send + Sync {
    /// The next responses, with at most one frame. The last response is `End`. After an error, it can be called again.
    fn produce_responses(
        &mut self,
        store: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError>;

    /// Whether the next frame has a fixed length on every link, so that a short window relies on its chunks.
    fn is_next_frame_resumable(&self) -> bool {
        false
    }

    /// About the memory that it holds until its end, if that grows with the response.
    fn count_bytes(&self) -> usize {
        0
    }
}
