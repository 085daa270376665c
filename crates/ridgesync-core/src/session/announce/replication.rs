//! Pushes each view of an archive to another archive as one unit (journal/decisions/burst-repairs.md).
//!
//! The peer then shows an upload together with its repairs, and writes none of its own. It also stores those repairs one
//! flush later, whatever the load, which the waiting catch-ups need.

use crate::codec::{MAX_BULK_ENTRY_COUNT, MAX_BULK_LENGTH};
use crate::entry::MAX_ENTRY_LENGTH;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::wire::{Frame, Message};
use crate::store::StoreError;
use crate::view::ViewId;
use crate::{DotRange, DotSet, Entry};

/// The most bytes of an entry's header in a bulk frame.
const MAX_HEADER_LENGTH: usize = 32;

/// The most uncompressed bytes of one push, which the sender holds in memory.
const MAX_PUSHED_LENGTH: usize = 256 << 20;

#[derive(Default)]
pub struct Replication {
    /// The entries that the session has carried in either direction.
    exchanged: DotSet,
    checked_view: Option<ViewId>,
}

impl Replication {
    /// Pushes all visible entries that the peer lacks, unless they exceed `MAX_PUSHED_LENGTH`. The peer then asks for them.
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
        // The frames are not resumable and have no window, so they need a fast link.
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
        if !(1..=MAX_BULK_ENTRY_COUNT as u64).contains(&dots.count_dots()) || !dots.is_subset(state.whole()) {
            return Ok(());
        }
        let (mut entries, mut length) = (Vec::new(), 0);
        store.scan_dots(&dots, &mut |entry| {
            length += MAX_HEADER_LENGTH + entry.body.len();
            entries.extend((length <= MAX_PUSHED_LENGTH).then(|| entry.to_entry()));
        })?;
        if length > MAX_PUSHED_LENGTH {
            return Ok(());
        }
        // The peer shows no entry of a writer before its first one, so it applies the view only after the last frame.
        // The own entries keep their order, since no other device may have their first.
        if length > MAX_ENTRY_LENGTH / 2 {
            let foreign = dots.filter_devices(|device| device != state.device());
            let first_dots = DotSet::from_iter(foreign.ranges().map(DotRange::first_dot));
            entries.sort_by_cached_key(|entry| first_dots.contains(entry.dot));
        }
        let Some(frames) = encode_frames(&entries, channel) else { return Ok(()) };
        channel.count_sent(&entries, 0);
        frames.into_iter().for_each(|bytes| channel.send(Message::Push(Frame::Bulk(bytes))));
        self.exchanged.insert_all(&dots);
        Ok(())
    }
}

/// Encodes `entries` in their order, in few bulk frames. `None` if one of them exceeds a frame by itself.
fn encode_frames(entries: &[Entry], channel: &Channel) -> Option<Vec<Vec<u8>>> {
    let length: usize = entries.iter().map(|entry| MAX_HEADER_LENGTH + entry.body.len()).sum();
    let frame = (length < MAX_BULK_LENGTH).then(|| channel.codec.encode_bulk(entries));
    if let Some(bytes) = frame.filter(|bytes| bytes.len() <= MAX_ENTRY_LENGTH) {
        return Some(vec![bytes]);
    }
    let (first, second) = (entries.len() > 1).then(|| entries.split_at(entries.len() / 2))?;
    let mut frames = encode_frames(first, channel)?;
    frames.extend(encode_frames(second, channel)?);
    Some(frames)
}
