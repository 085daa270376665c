//! The scheduler of this side's direction of a link: which stream writes next, and how much may be in flight.
//!
//! 1. The most urgent stream that can write does so. One that waits delays no other.
//! 2. Each class has a window, which counts all unacknowledged bytes. So a more urgent frame waits only for the queue
//!    that the window allows, whatever the sockets and the path would buffer.
//! 3. Unarchived entries get a share of a direction that more urgent streams fill.
//!
//! journal/decisions/link-scheduler.md has the alternatives.

use std::collections::{BTreeSet, VecDeque};

use super::OpenDownloads;
use crate::session::channel::{Channel, Inputs};
use crate::session::link::Link;
use crate::session::streams::{ACTIVE, CREW_BOARDS, Priority, Stream, UNARCHIVED};
use crate::session::wire::Message;

/// `UNARCHIVED` earns a byte for this many bytes of more urgent streams.
const SHARE_DIVISOR: i64 = 3;

/// It writes once it has earned this many bytes, so that it interrupts no short response.
const MIN_SHARE_BYTES: i64 = 1 << 10;

/// A sender asks for this many acknowledgements in each window, and for more if they queue behind a response.
const ACK_COUNT_PER_WINDOW: u64 = 3;
const DUPLEX_ACK_COUNT_PER_WINDOW: u64 = 12;

/// An acknowledgement then also waits for a frame in each direction.
const DUPLEX_EXTRA_BYTES: u64 = 8 << 10;

#[derive(Default)]
pub struct LinkScheduler {
    /// The bytes that `UNARCHIVED` has earned and not used, while it has a share.
    share_bytes: Option<i64>,
    /// Their acknowledgements use this direction, and those of this direction queue behind them.
    downloads: OpenDownloads,
    /// The streams that have had a complete response.
    completed: BTreeSet<Stream>,
    /// The stream offset of the last `AckRequest`.
    ack_request_offset: u64,
    /// The end offset and the length of each unacknowledged push.
    pushes: VecDeque<(u64, u64)>,
}

impl LinkScheduler {
    /// Returns the `open` streams, which ascend, in the order in which they are offered the next write.
    pub fn order_streams(
        &mut self,
        mut open: Vec<Stream>,
        downloads: OpenDownloads,
        inputs: &Inputs<'_>,
    ) -> Vec<Stream> {
        let index = open.iter().position(|stream| *stream == UNARCHIVED).filter(|_| leads_to_archive(inputs));
        (self.share_bytes, self.downloads) = (index.map(|_| self.share_bytes.unwrap_or(0)), downloads);
        if let Some(index) = index.filter(|_| self.share_bytes >= Some(MIN_SHARE_BYTES)) {
            open[..=index].rotate_right(1);
        }
        open
    }

    pub fn is_window_open(&self, stream: Stream, channel: &Channel) -> bool {
        self.get_window_bytes(stream, &channel.link)
            .is_none_or(|bytes| channel.link.count_unacked_bytes() < bytes)
    }

    /// Whether a long response is arriving.
    pub fn is_duplex(&self) -> bool {
        self.downloads.has_started
    }

    pub fn has_completed(&self, stream: Stream) -> bool {
        self.completed.contains(&stream)
    }

    pub fn record_completion(&mut self, stream: Stream) {
        self.completed.insert(stream);
    }

    /// Accounts for `length` bytes that `stream` has added to the output.
    pub fn record_write(&mut self, stream: Stream, length: usize) {
        if let Some(share_bytes) = &mut self.share_bytes {
            if stream < UNARCHIVED {
                *share_bytes += length as i64 / SHARE_DIVISOR;
            } else if stream == UNARCHIVED && *share_bytes >= MIN_SHARE_BYTES {
                *share_bytes -= length as i64;
            }
        }
    }

    /// Keeps the window of `stream` open on an uplink, where a peer that awaits an urgent response seldom acknowledges unasked.
    pub fn request_ack(&mut self, stream: Stream, channel: &mut Channel) {
        let unrequested_bytes =
            channel.get_output_offset() - self.ack_request_offset.max(channel.link.acked_bytes);
        let window_bytes = self.get_window_bytes(stream, &channel.link).filter(|_| channel.link.is_uplink());
        let ack_count = if self.is_duplex() { DUPLEX_ACK_COUNT_PER_WINDOW } else { ACK_COUNT_PER_WINDOW };
        if window_bytes.is_some_and(|bytes| unrequested_bytes >= bytes / ack_count) {
            channel.send(Message::AckRequest(Vec::new()));
            self.ack_request_offset = channel.get_output_offset();
        }
    }

    /// The bytes that new entries may take as pushes. Those precede all streams, and have a window of their own.
    pub fn count_free_push_bytes(&mut self, link: &Link) -> u64 {
        while self.pushes.pop_front_if(|(end_offset, _)| *end_offset <= link.acked_bytes).is_some() {}
        let window_bytes =
            if link.is_uplink() { link.get_relay_window_bytes() } else { link.get_urgent_window_bytes() };
        window_bytes.saturating_sub(self.pushes.iter().map(|(_, length)| length).sum())
    }

    /// Accounts for pushes of `length` bytes that are in the output.
    pub fn record_pushes(&mut self, length: u64, channel: &Channel) {
        self.pushes.extend((length > 0).then(|| (channel.get_output_offset(), length)));
    }

    /// The unacknowledged bytes from which on `stream` waits.
    fn get_window_bytes(&self, stream: Stream, link: &Link) -> Option<u64> {
        // A window idles the link while TCP repairs a loss. Only an alert needs to overtake a first catch-up that is alone.
        let is_lone_catch_up = matches!(stream, ACTIVE | CREW_BOARDS)
            && !self.has_completed(stream)
            && !self.downloads.has_data
            && self.share_bytes.is_none();
        let urgent_bytes =
            link.get_urgent_window_bytes() + if self.is_duplex() { DUPLEX_EXTRA_BYTES } else { 0 };
        match stream.get_priority() {
            Priority::Alert => None,
            Priority::Active if is_lone_catch_up => Some(link.get_catch_up_window_bytes()),
            Priority::Active | Priority::Join => Some(urgent_bytes),
            Priority::Undelivered if self.share_bytes.is_some() => Some(urgent_bytes),
            Priority::Undelivered | Priority::Relay | Priority::Attachment => {
                Some(link.get_relay_window_bytes())
            }
        }
    }
}

/// Whether the peer is an archive, or may reach one before this device does.
fn leads_to_archive(inputs: &Inputs<'_>) -> bool {
    inputs.config.is_peer_archive
        || !(inputs.state.role().is_archive() || inputs.hub.lock_scheduler().has_archive_link())
}
