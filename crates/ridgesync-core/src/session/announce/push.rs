//! Whole entries that are sent unasked.

use super::Urgency;
use crate::board_set::BoardFilter;
use crate::codec::References;
use crate::peer_cache::CacheKey;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::frames::{EntryReader, EntryWriter, is_large};
use crate::session::peer_messages::collect_missing_dots;
use crate::session::wire::{Message, Push};
use crate::store::StoreError;
use crate::{DecodeError, Dot, DotSet, Entry, EntryRef, ProtocolPath};

/// Up to this many unforwarded entries go to an archive before it has answered, which saves a round trip.
const MAX_EARLY_UPLOAD_COUNT: u64 = 8_192;

/// On an uplink, all unarchived entries of the request's cut go ahead if their bodies have at most this many bytes.
/// A response can start only once the archive has them. It has most of a longer upload from other tablets, so asking
/// for the rest is faster, although that takes a round trip.
const MAX_SPECULATIVE_UPLOAD_LENGTH: usize = 96 << 10;

/// After a meeting that ended before its catch-up, entries with this many bytes of bodies go ahead, without slot hashes.
/// The archive may have discarded the last upload or stored it already, and would do so in every meeting that is too
/// short for the inventory that follows.
const MAX_REPEATED_UPLOAD_LENGTH: usize = 2 << 10;

/// The link carries each part of an upload while the next is encoded. The parts grow by this factor, since an archive
/// flushes and repairs once for each TLS record.
const UPLOAD_GROWTH_FACTOR: usize = 8;

/// Above this many new entries, the peer is taken to want some without a look at their boards.
const MAX_INSPECTED_COUNT: u64 = 4_096;

/// The rest of the entries that precede the first request to an archive.
struct Upload {
    entries: Vec<Entry>,
    writer: EntryWriter,
    has_slot_hashes: bool,
    sent_length: usize,
}

#[derive(Default)]
pub struct Pushes {
    upload: Option<Upload>,
    has_confirmed_upload: bool,
    writer: EntryWriter,
    /// From the first frame of the peer's encoder on.
    reader: Option<EntryReader>,
    /// Whether the rest of that encoder's frames is skipped, since a slot hash could not be resolved.
    is_skipping: bool,
    /// The entries that the peer has pushed since the last poll.
    received: DotSet,
}

impl Pushes {
    /// Sends an archive a part of the entries of the cut `from` that it probably lacks. Returns whether none remain.
    pub fn upload_early(
        &mut self,
        from: &DotSet,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<bool, StoreError> {
        let mut upload = self.upload.take().map_or_else(|| Upload::new(from, inputs, channel), Ok)?;
        let target_length = UPLOAD_GROWTH_FACTOR * upload.sent_length;
        while !upload.entries.is_empty() && upload.sent_length <= target_length {
            let (entry_count, frame) = upload.writer.encode_frame(&upload.entries, true, channel);
            upload.entries.drain(..entry_count);
            upload.sent_length += frame.as_bytes().len();
            let (ends_encoder, has_slot_hashes) = (upload.entries.is_empty(), upload.has_slot_hashes);
            send_push(Push { frame, ends_encoder, has_slot_hashes }, channel);
        }
        self.upload = Some(upload).filter(|upload| !upload.entries.is_empty());
        Ok(self.upload.is_none())
    }

    /// Allows a long upload again, once the boards are current with an archive.
    pub fn confirm_upload(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        if inputs.config.is_peer_archive
            && channel.progress.is_current
            && !std::mem::replace(&mut self.has_confirmed_upload, true)
            && has_unconfirmed_upload(inputs)
        {
            channel.deliveries.push(CacheKey::UnconfirmedUpload.remove_value());
        }
    }

    /// Pushes those of the `new` entries that the peer wants and lacks, if they are few and it knows of their causal
    /// past. Returns how soon to announce the others.
    pub fn push_entries(
        &mut self,
        new: &DotSet,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<Option<Urgency>, StoreError> {
        let Inputs { state, store, config, .. } = *inputs;
        let known = peer.known_dots.union(&peer.visible).union(&channel.sent_dots);
        let unknown = new.difference(&known);
        // The peer can have heard of an archived entry that it has not got.
        let mut urgency = (unknown != *new
            && !new.difference(&channel.sent_dots).intersection(&state.archived).is_empty()
            && !config.is_peer_archive)
            .then(|| if new.is_subset(&peer.visible) { Urgency::Background } else { Urgency::Relay });
        if config.is_peer_archive
            && !new.is_empty()
            && !new.intersection(&collect_missing_dots(inputs, peer)).is_empty()
        {
            urgency = Some(Urgency::Relay);
        }
        if unknown.count_dots() > MAX_INSPECTED_COUNT {
            return Ok(Some(Urgency::Boards));
        }
        let takes_relay_data = peer.is_relaying() && !peer.is_relay_paused;
        let takes_history = takes_relay_data
            && (!channel.link.is_uplink() || peer.hello.as_ref().is_some_and(|hello| hello.is_courier));
        let filter =
            if config.is_peer_archive { BoardFilter::All } else { BoardFilter::new(&peer.subscribed_boards) };
        let (mut wanted, max_count) = (Vec::new(), inputs.get_tuning().max_push_count);
        // None of more than `max_count` entries is pushed, so only their urgency matters.
        let mut add_wanted = |entry: EntryRef<'_>, urgency| {
            let body = if wanted.len() < max_count { entry.body } else { &[] };
            wanted.push((EntryRef { body, ..entry }.to_entry(), urgency));
        };
        store.scan_dots(&unknown, &mut |entry| {
            if filter.is_touched_by(entry) || config.is_peer_archive {
                add_wanted(entry, Urgency::Boards);
            } else if takes_history || (takes_relay_data && !state.archived.contains(entry.dot)) {
                add_wanted(entry, Urgency::Relay);
            } else {
                urgency = urgency.or(Some(Urgency::Background));
            }
        })?;
        wanted.sort_unstable_by_key(|(entry, _)| (entry.stamp, entry.dot));
        // The archive behind a link on standby asks for what it has not got from the other archive.
        let is_pushing = !peer.is_unsubscribed && !inputs.is_standby() && wanted.len() <= max_count;
        let mut pushed: Vec<Entry> = Vec::new();
        for (entry, entry_urgency) in wanted {
            // Without its causal past, an entry would wait at the peer even after every copy of that is lost.
            let predecessor =
                (entry.dot.sequence > 1).then(|| Dot { sequence: entry.dot.sequence - 1, ..entry.dot });
            let is_known = |dot: Dot| known.contains(dot) || pushed.iter().any(|earlier| earlier.dot == dot);
            if is_pushing
                && !is_large(&entry)
                && entry.as_ref().dependencies().chain(predecessor).all(is_known)
            {
                pushed.push(entry);
            } else {
                urgency = urgency.into_iter().chain([entry_urgency]).min();
            }
        }
        while !pushed.is_empty() {
            let (entry_count, frame) = self.writer.encode_frame(&pushed, true, channel);
            pushed.drain(..entry_count);
            send_push(Push { frame, ends_encoder: false, has_slot_hashes: false }, channel);
        }
        Ok(urgency)
    }

    pub fn receive_push(
        &mut self,
        push: &Push,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), DecodeError> {
        let reader = self.reader.get_or_insert_with(|| match push.has_slot_hashes {
            true => EntryReader::new(References::SlotHashes(inputs.state.boards.clone())),
            false => EntryReader::default(),
        });
        let entries = match (!self.is_skipping).then(|| reader.decode_frame(&push.frame, channel)).transpose()
        {
            // The peer's inventory follows, and this device asks for the entries that it lacks.
            Err(_) if push.has_slot_hashes => {
                inputs.hub.count_path(ProtocolPath::DictionaryFailed);
                self.is_skipping = true;
                None
            }
            result => result?,
        };
        if push.ends_encoder {
            (self.reader, self.is_skipping) = (None, false);
        }
        let Some(entries) = entries else { return Ok(()) };
        self.received = self.received.union(&entries.iter().map(|entry| entry.dot).collect());
        channel.deliver_entries(entries, false);
        Ok(())
    }

    /// Whether an entry that the peer has pushed since the last call is on the active boards, and not shown.
    pub fn is_any_held_back(&mut self, inputs: &Inputs<'_>) -> Result<bool, StoreError> {
        let (state, mut is_held_back) = (inputs.state, false);
        let waiting = std::mem::take(&mut self.received).difference(&state.visible);
        inputs.store.scan_dots(&waiting, &mut |entry| {
            is_held_back |= state.volatile.active_filter.is_touched_by(entry)
        })?;
        Ok(is_held_back)
    }
}

impl Upload {
    fn new(from: &DotSet, inputs: &Inputs<'_>, channel: &mut Channel) -> Result<Self, StoreError> {
        let Inputs { state, store, config, .. } = *inputs;
        let read_entries = |dots: &DotSet| {
            let mut entries = Vec::new();
            if dots.count_dots() <= MAX_EARLY_UPLOAD_COUNT {
                store.scan_dots(dots, &mut |entry| {
                    entries.extend(entry.is_whole().then(|| entry.to_entry()))
                })?;
            }
            Ok::<_, StoreError>(entries)
        };
        let (unarchived, unforwarded) = (from.difference(&state.archived), state.collect_unforwarded());
        // A response that was interrupted has followed an upload.
        let is_resumed = state.transfer.is_some()
            || !state.find_covered(&state.active).difference(&state.whole).is_subset(from);
        let (unarchived, mut entries) =
            (unarchived.filter_devices(|device| device != config.peer), Vec::new());
        let is_repeated = has_unconfirmed_upload(inputs);
        if channel.link.is_uplink() && !is_resumed && !is_repeated {
            entries = read_entries(&unarchived.union(&unforwarded))?;
        }
        if entries.is_empty()
            || entries.iter().map(|entry| entry.body.len()).sum::<usize>() > MAX_SPECULATIVE_UPLOAD_LENGTH
        {
            entries = read_entries(&unforwarded)?;
        }
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        let mut length = 0;
        let is_early = |entry: &&Entry| {
            length += entry.body.len();
            if is_repeated { length <= MAX_REPEATED_UPLOAD_LENGTH } else { !is_large(entry) }
        };
        entries.truncate(entries.iter().take_while(is_early).count());
        let is_first = !is_repeated && !entries.is_empty();
        channel.deliveries.extend(is_first.then(|| CacheKey::UnconfirmedUpload.store_value(&true)));
        // The archive then shows the causal past of the entries, and so has the slots that they change.
        let has_slot_hashes = is_first
            && !channel.has_base_mismatch
            && unarchived.is_subset(&entries.iter().map(|entry| entry.dot).collect());
        let references =
            if has_slot_hashes { References::SlotHashes(state.boards.clone()) } else { References::None };
        Ok(Self { entries, writer: EntryWriter::new(references), has_slot_hashes, sent_length: 0 })
    }
}

fn has_unconfirmed_upload(inputs: &Inputs<'_>) -> bool {
    CacheKey::UnconfirmedUpload.load_value(inputs.store) == Some(true)
}

fn send_push(push: Push, channel: &mut Channel) {
    channel.is_output_timed = true;
    channel.send(Message::Push(push));
}
