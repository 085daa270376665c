//! How long the response on a peer's boards waits for the peer's upload.
//!
//! A response that follows the upload has its repairs, can be a state transfer, and uses the peer's boards as a
//! dictionary. That saves about half of its bytes, so it waits for an upload that is estimated to be shorter than itself.

use crate::session::channel::{Channel, Inputs};
use crate::store::peer_cache::CacheKey;

/// A response counts as this many bytes for each of its entries, up to `MAX_WAIT_BYTES`.
const WAIT_BYTES_PER_ENTRY: u64 = 64;
const MAX_WAIT_BYTES: u64 = 512 << 10;

/// Behind a longer upload, a response waits for [`ServeDurations::max_urgent_delay_ms`](crate::tuning::ServeDurations::max_urgent_delay_ms), and on an uplink for
/// this many bytes at most.
const SHORT_WAIT_BYTES: u64 = 40 << 10;

/// Each meeting that has ended within the upload divides these limits by four, down to this one. Otherwise steady
/// uploads could keep the response out of every window.
const MIN_WAIT_BYTES: u64 = 2 << 10;
const MAX_CUT_COUNT: u32 = 4;

/// The wait of one request.
#[derive(Clone, Copy, Default)]
pub struct UploadWait {
    pub start_ms: u64,
    /// The received bytes and entries that precede the upload.
    pub start_offset: u64,
    pub start_count: u64,
    /// The estimated number of entries of the response.
    pub entry_count: u64,
}

/// Counts the consecutive meetings with the peer that have ended within its upload.
#[derive(Default)]
pub struct CutUploads {
    /// The count before this meeting, once a response has waited.
    earlier_count: Option<u32>,
    /// Whether the stored count includes this meeting.
    is_counted: bool,
}

impl CutUploads {
    /// Whether `wait` continues, while the upload has `remaining_count` more entries.
    pub fn poll_wait(
        &mut self,
        wait: UploadWait,
        remaining_count: u64,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> bool {
        let key = CacheKey::CutUploadCount(inputs.config.peer);
        let load_count = || key.load_value(inputs.store).unwrap_or(0).min(MAX_CUT_COUNT);
        let cut_count = *self.earlier_count.get_or_insert_with(load_count);
        let received_bytes = channel.link.received_bytes - wait.start_offset;
        if received_bytes >= MIN_WAIT_BYTES && !std::mem::replace(&mut self.is_counted, true) {
            channel.deliveries.push(key.store_value(&(cut_count + 1)));
        }
        let reduce_limit = |limit: u64| (limit >> (2 * cut_count)).max(MIN_WAIT_BYTES);
        let received_count = channel.progress.entries_received - wait.start_count;
        let upload_bytes = received_bytes
            .saturating_mul(received_count.saturating_add(remaining_count).max(1))
            / received_count.max(1);
        let response_bytes = MAX_WAIT_BYTES.min(wait.entry_count.saturating_mul(WAIT_BYTES_PER_ENTRY));
        let timeout_ms = inputs.get_tuning().serve.max_urgent_delay_ms + channel.link.get_min_round_trip_ms();
        upload_bytes < response_bytes.min(reduce_limit(response_bytes))
            || ((received_bytes < reduce_limit(SHORT_WAIT_BYTES)
                || (!channel.link.is_uplink() && cut_count == 0))
                && channel.wait_until(wait.start_ms + timeout_ms, inputs.now))
    }

    /// Resets the count, since no upload is open.
    pub fn reset_count(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let Self { earlier_count, is_counted } = std::mem::take(self);
        if is_counted || earlier_count > Some(0) {
            channel.deliveries.push(CacheKey::CutUploadCount(inputs.config.peer).remove_value());
        }
    }
}
