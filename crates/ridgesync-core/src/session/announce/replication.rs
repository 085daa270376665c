//! Pushes each view of an archive to another archive as one frame (journal/decisions/burst-repairs.md).
//!
//! The peer then shows an upload together with its repairs, and writes none of its own. It also stores those repairs one
//! flush later, whatever the load, which the waiting catch-ups need.

use crate::DotSet;
use crate::codec::MAX_BULK_LENGTH;
use crate::entry::MAX_ENTRY_LENGTH;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::streams::MAX_REPLICATED_COUNT;
use crate::session::wire::{Frame, Message};
use crate::store::StoreError;
use crate::view::ViewId;

/// The most bytes of an entry's header in a bulk frame.
const MAX_HEADER_LENGTH: usize = 32;

#[derive(Default)]
pub struct Replication {
    /// The entries that the session has carried in either direction.
    exchanged: DotSet,
    checked_view: Option<ViewId>,
}

impl Replication {
    /// Pushes all visible entries that the peer lacks, unless they exceed a frame. The peer then asks for them.
    pub fn push_view(
        &mut self,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        let Inputs { state, store, config, view, .. } = *inputs;
        if !state.role().is_archive() || !config.is_peer_archive {
            return Ok(());
        }
        self.exchanged = self.exchanged.union(&channel.received_dots).union(&channel.sent_dots);
        // The frame is not resumable and has no window, so it needs a fast link.
        let is_fast =
            channel.link.get_known_class().map_or(
                config.round_trip_ms <= inputs.get_tuning().link.max_camp_round_trip_ms,
                |is_uplink| !is_uplink,
            );
        if !is_fast
            || !config.is_live
            || !peer.is_synced
            || self.checked_view.replace(ViewId::new(view)).is_some_and(|checked| checked.is_same(view))
        {
            return Ok(());
        }
        let dots = (state.visible().difference(&peer.visible).difference(&self.exchanged))
            .difference(state.notices().applied_write_offs());
        if !(1..=MAX_REPLICATED_COUNT).contains(&dots.count_dots()) || !dots.is_subset(state.whole()) {
            return Ok(());
        }
        let (mut entries, mut length) = (Vec::new(), 0);
        store.scan_dots(&dots, &mut |entry| {
            length += MAX_HEADER_LENGTH + entry.body.len();
            entries.extend((length < MAX_BULK_LENGTH).then(|| entry.to_entry()));
        })?;
        let frame = (length < MAX_BULK_LENGTH).then(|| channel.codec.encode_bulk(&entries));
        if let Some(bytes) = frame.filter(|bytes| bytes.len() <= MAX_ENTRY_LENGTH) {
            channel.count_sent(&entries, 0);
            channel.send(Message::Push(Frame::Bulk(bytes)));
            self.exchanged.insert_all(&dots);
        }
        Ok(())
    }
}
