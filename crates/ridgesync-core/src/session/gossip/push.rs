//! Whole entries that are sent unasked, and the receipts for whole entries.

use super::{AnnouncedState, Urgency};
use crate::board_set::BoardFilter;
use crate::codec::encode_dot_set;
use crate::session::entry_frames::is_large;
use crate::session::wire::{Message, Updates};
use crate::store::StoreError;
use crate::{Context, DecodeError, Delivery, DotSet, Entry, Session};

/// Up to this many new entries are pushed. More are announced, and the peer asks for those that it lacks.
const MAX_PUSH_COUNT: u64 = 64;

/// Up to this many unforwarded entries go to an archive before it has answered, which saves a round trip.
const MAX_EARLY_UPLOAD_COUNT: u64 = 8_192;

/// On a slow link, all unarchived visible entries go ahead if their bodies have at most this many bytes.
/// Compressed, that takes about as long as the round trip in which the archive would ask for them.
const MAX_SPECULATIVE_UPLOAD_LENGTH: usize = 192 << 10;

const PUSH_FRAME_LENGTH: usize = 8 << 10;

impl Session {
    /// The entries that go to an archive unasked. If `is_speculative`, also those that it may have from others.
    pub(super) fn select_early_upload(
        &self,
        is_speculative: bool,
        context: &Context<'_>,
    ) -> Result<DotSet, StoreError> {
        let state = &*context.view.0;
        let is_short = |dots: &DotSet| dots.count_dots() <= MAX_EARLY_UPLOAD_COUNT;
        let unarchived = state.visible.difference(&state.archived);
        let unarchived = unarchived.difference(&self.select_peer_dots(&unarchived));
        if is_speculative && is_short(&unarchived) {
            let mut length = 0;
            context.store.scan_dots(&unarchived, &mut |entry| length += entry.body.len())?;
            if length <= MAX_SPECULATIVE_UPLOAD_LENGTH {
                return Ok(unarchived.union(&state.collect_unforwarded()));
            }
        }
        Ok(Some(state.collect_unforwarded()).filter(is_short).unwrap_or_default())
    }

    /// Hands whole entries to the replica, outside the relay budget if they are `needed`.
    pub(in crate::session) fn deliver_whole_entries(
        &mut self,
        entries: Vec<Entry>,
        is_needed: bool,
        is_streaming: bool,
    ) -> Result<(), DecodeError> {
        if !entries.iter().all(|entry| entry.as_ref().is_whole()) {
            return Err(DecodeError("a trimmed entry arrived outside a step"));
        }
        if !is_streaming {
            self.gossip.pushed = self.gossip.pushed.union(&entries.iter().map(|entry| entry.dot).collect());
        }
        let entries = self.gossip.accept_entries(entries, &mut self.progress);
        match (self.deliveries.last_mut(), is_needed) {
            (Some(Delivery::NeededEntries(batch)), true) | (Some(Delivery::Entries(batch)), false) => {
                batch.extend(entries)
            }
            _ => {
                if is_streaming {
                    self.deliveries.push(Delivery::Streaming(true));
                    self.deliveries.extend(self.is_between_archives().then_some(Delivery::CatchingUp(true)));
                }
                self.deliveries.push(if is_needed {
                    Delivery::NeededEntries(entries)
                } else {
                    Delivery::Entries(entries)
                });
            }
        }
        Ok(())
    }

    /// Precedes the deliveries, so that the entries are never stored without being adopted.
    pub(in crate::session) fn adopt_archive_entries(&mut self) {
        if self.config.is_peer_archive && !self.is_archive {
            let dots = self.select_peer_dots(&self.gossip.received);
            self.deliveries.splice(..0, (!dots.is_empty()).then_some(Delivery::Adopted(dots)));
        }
    }

    fn select_peer_dots(&self, dots: &DotSet) -> DotSet {
        dots.filter_ranges(|range| range.writer.device() == self.config.peer)
    }

    /// Reports which of the peer's own entries are now stored, and asks for what pushed entries wait for.
    pub(super) fn acknowledge_entries(&mut self, context: &Context<'_>) -> Result<(), StoreError> {
        let state = &*context.view.0;
        let (received, pushed) =
            (std::mem::take(&mut self.gossip.received), std::mem::take(&mut self.gossip.pushed));
        if received.is_empty() {
            return Ok(());
        }
        if let Some(AnnouncedState { whole, .. }) = &mut self.gossip.announced {
            *whole = whole.union(&received);
        }
        let mut stored = self.select_peer_dots(&received).intersection(&state.whole);
        if state.is_archive && self.gossip.sent_inventory.is_some() && !self.upload.is_serving_own {
            self.send_inventory(state, Updates::None);
            stored = stored.difference(&state.archived);
        }
        if !stored.is_empty() {
            self.send(Message::Receipt(encode_dot_set(&stored, &DotSet::new())));
        }
        context.store.scan_dots(&pushed.difference(&state.visible), &mut |entry| {
            self.download.is_restart_due |= state.volatile.active_filter.is_touched_by(entry);
        })
    }

    pub(super) fn push_new_entries(&mut self, context: &Context<'_>) -> Result<(), StoreError> {
        let state = &*context.view.0;
        let Some(AnnouncedState { whole, visible, update_count, step_count }) = self.gossip.announced.clone()
        else {
            return Ok(());
        };
        let mut due_announcement = self.gossip.due_announcement;
        let mut announce = |urgency: Urgency| {
            due_announcement = Some(due_announcement.map_or(urgency, |due| due.min(urgency)))
        };
        let peer = self.gossip.peer_inventory.clone().unwrap_or_default();
        let new = state.whole.difference(&whole).difference(&peer.unarchived);
        let unseen = if self.config.is_peer_archive {
            new.difference(&peer.archived)
        } else {
            new.difference(&peer.visible)
        };
        let find_urgency = || match state.visible == visible || state.visible.is_subset(&peer.visible) {
            true => Urgency::Low,
            false => Urgency::High,
        };
        if unseen.count_dots() > MAX_PUSH_COUNT {
            announce(if self.config.is_peer_archive { Urgency::High } else { find_urgency() });
        } else if !unseen.is_empty() {
            let filter = if self.gossip.is_peer_relaying {
                BoardFilter::All
            } else {
                BoardFilter::new(&self.registration.get_peer_scope())
            };
            if let Some(urgency) = self.push_entries(&unseen, &filter, context)? {
                announce(urgency);
            }
        }
        if state.volatile.update_count != update_count {
            announce(Urgency::High);
        } else if state.volatile.step_count != step_count {
            // A step on other boards leaves the visible cut as it was, and can be what the peer waits for.
            announce(if state.visible.is_subset(&peer.visible) { Urgency::Low } else { Urgency::High });
        }
        let has_new_archived = self
            .gossip
            .sent_inventory
            .as_ref()
            .is_some_and(|sent| !state.archived.is_subset(&sent.archived.union(&peer.archived)));
        if unseen != new && self.is_peer_relaying_tablet() {
            announce(Urgency::Low);
        } else if has_new_archived {
            announce(Urgency::Archived);
        }
        self.gossip.mark_announced(state);
        self.gossip.due_announcement = due_announcement;
        Ok(())
    }

    /// Pushes the small entries of `dots` that pass `filter`. Returns how soon to announce the others.
    pub(super) fn push_entries(
        &mut self,
        dots: &DotSet,
        filter: &BoardFilter,
        context: &Context<'_>,
    ) -> Result<Option<Urgency>, StoreError> {
        let (mut entries, mut urgency) = (Vec::new(), None);
        context.store.scan_dots(dots, &mut |entry| match filter.is_touched_by(entry) {
            true if entry.is_whole() => entries.push(entry.to_entry()),
            _ => urgency = Some(Urgency::Low),
        })?;
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        let small_count = entries.iter().take_while(|entry| !is_large(entry)).count();
        let mut remaining = &entries[..small_count];
        while !remaining.is_empty() {
            let (encoder, progress) = self.get_encoder();
            let (entry_count, bytes) = encoder.encode_frame(remaining, PUSH_FRAME_LENGTH);
            progress.count_sent(entry_count, encoder.take_operation_length());
            self.send(Message::Push(bytes));
            remaining = &remaining[entry_count..];
        }
        Ok(if small_count < entries.len() { Some(Urgency::High) } else { urgency })
    }
}
