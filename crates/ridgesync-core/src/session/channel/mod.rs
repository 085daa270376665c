//! What the components of a session share: its inputs for one call, what it knows of the peer, and its outputs.

mod bounds;
mod lexicons;
mod postponed_notices;

use std::sync::Arc;

use foldhash::HashSet;

use self::bounds::BoundsExchange;
pub(super) use self::bounds::collect_bounds;
use self::lexicons::SessionLexicons;
use self::postponed_notices::PostponedNotices;
use super::clocks::ClockReadings;
use super::codec::{EntryCodec, FrameDecoder, FrameEncoder};
use super::config::{Progress, SessionConfig};
use super::hub::Registration;
use super::lifecycle::Lifecycle;
use super::link::Link;
use super::sets::{Baseline, Sets};
use super::wire::{Hello, Inventory, Message};
use super::work::{Work, WorkPermit};
use crate::codec::{Lexicon, References, StreamContext};
use crate::state::{Allowance, ArchiveTime, State};
use crate::store::StoreReader;
use crate::{BoardSet, Delivery, Dot, DotSet, Entry, Time, Tuning, View};

/// What a component reads during one call.
#[derive(Clone, Copy)]
pub(super) struct Inputs<'a> {
    pub view: &'a View,
    pub state: &'a State,
    pub store: &'a dyn StoreReader,
    pub now: Time,
    pub config: &'a SessionConfig,
    pub hub: &'a Registration,
}

impl Inputs<'_> {
    /// On an archive, adds to its `archive_time` for how long it has been cut off from another.
    pub fn add_disconnection(&self, archive_time: ArchiveTime) -> ArchiveTime {
        archive_time.with_disconnection(self.hub.find_archive_disconnection_s(self.view, self.now))
    }

    /// Whether an earlier session of this device has a working uplink to an archive, as this one has.
    pub fn is_standby(&self) -> bool {
        self.hub.lock_scheduler().is_standby(self.hub.id, self.now.monotonic_ms)
    }

    pub fn get_tuning(&self) -> &Tuning {
        &self.state.settings().tuning
    }

    /// What limits the archived data that this side downloads for other devices, if it finds the fleet large or its peer
    /// `states_large_fleet`. A courier has no such limit.
    pub fn get_allowance(&self, states_large_fleet: bool) -> Option<Allowance> {
        let allowance = self.state.get_allowance(self.now.wall_s).filter(|_| !self.config.is_courier);
        allowance.filter(|_| states_large_fleet || self.state.is_fleet_large(self.now.wall_s))
    }

    /// Whether this side downloads relay data.
    pub fn is_relaying(&self) -> bool {
        self.state.role().is_archive() || (self.config.relay && self.state.settings().relay_budget_bytes > 0)
    }
}

/// What the peer has said about itself.
#[derive(Debug, Default)]
pub(super) struct Peer {
    pub hello: Option<Hello>,
    /// The hash of each long response that it has in part, and the length of that part.
    pub partial_frames: Vec<(u64, u32)>,
    /// The hashes among those for which a response of this session has resumed a large piece.
    pub resumed_frame_hashes: Vec<u64>,
    pub inventory: Option<Inventory>,
    /// The dots of its inventories, and the whole entries that the session has carried in either direction.
    pub known_dots: DotSet,
    /// On an archive, the entries that its last inventory named as unarchived, until they are confirmed.
    pub unconfirmed_dots: DotSet,
    /// The visible cut that it has, or will have once it has applied the last response.
    pub visible: DotSet,
    /// Its active boards, and those together with the boards of the tablets that it downloads for.
    pub active: BoardSet,
    pub subscribed_boards: BoardSet,
    /// Counts the reasons to ask it again, and the inventories that reported steps.
    pub news_count: u64,
    pub steps_count: u64,
    /// On standby, when its last news counts. The other link has that long to bring the same.
    pub delayed_news_ms: Option<u64>,
    pub is_gateway: bool,
    /// The entries whose second copy the peer, an archive, has offered, until this device has confirmed them.
    pub offered_copies: DotSet,
    pub is_unsubscribed: bool,
    pub is_relay_paused: bool,
    /// Whether it finds the fleet large, and whether it therefore takes no archived entries outside its demands.
    pub states_large_fleet: bool,
    pub declines_history: bool,
    pub is_synced: bool,
    /// Whether its stream `UPLOAD` is open.
    pub is_uploading: bool,
    /// The number of its claim, until this side has confirmed it.
    pub unconfirmed_claim_number: Option<u32>,
}

impl Peer {
    /// Whether a further inventory will have the rest of its directory.
    pub fn has_partial_directory(&self) -> bool {
        self.inventory.as_ref().is_some_and(Inventory::has_partial_directory)
    }

    /// Removes the `archived` entries from `unconfirmed_dots`, and returns whether there were any.
    pub fn confirm_dots(&mut self, archived: &DotSet) -> bool {
        if self.unconfirmed_dots.is_empty() {
            return false;
        }
        let remaining = self.unconfirmed_dots.difference(archived);
        std::mem::replace(&mut self.unconfirmed_dots, remaining) != self.unconfirmed_dots
    }

    /// Whether it downloads relay data.
    pub fn is_relaying(&self) -> bool {
        self.hello.as_ref().is_some_and(|hello| hello.relay)
    }
}

/// The outputs of a session, and the state of its link.
pub(super) struct Channel {
    pub link: Link,
    pub lifecycle: Lifecycle,
    pub sets: Sets,
    pub clocks: ClockReadings,
    pub bounds: BoundsExchange,
    pub postponed_notices: PostponedNotices,
    /// Whether `sets` has been given a writer table.
    has_table: bool,
    pub codec: Arc<dyn EntryCodec>,
    pub lexicons: SessionLexicons,
    /// What both sides know before a stream of whole entries: the cut and the scope of the base.
    entry_context: (DotSet, BoardSet),
    /// The boards of the directories in the base and in the inventories of both sides.
    pub known_directory: BoardSet,
    /// Whether the peer has rejected a base since it lacks a part of its cut.
    pub has_base_mismatch: bool,
    pub output: Vec<u8>,
    /// Whether `output` has data of a response, which the peer acknowledges promptly.
    pub is_output_timed: bool,
    pub deliveries: Vec<Delivery>,
    /// The whole entries that have arrived since the last poll.
    pub received_dots: DotSet,
    /// The whole entries that have been encoded since the peer's last inventory.
    pub sent_dots: DotSet,
    /// The trimmed entries of the current round, which can arrive again whole.
    pub trimmed_dots: HashSet<Dot>,
    /// Only its counts. [`Session::progress`](super::Session::progress) adds the rest.
    pub progress: Progress,
    pub permit: WorkPermit,
    /// The earliest time at which something that waits can continue.
    pub wake_ms: u64,
}

impl Channel {
    pub fn new(link: Link, codec: Arc<dyn EntryCodec>) -> Self {
        Self {
            link,
            lifecycle: Lifecycle::default(),
            sets: Sets::new(&Baseline::default(), usize::MAX),
            clocks: ClockReadings::default(),
            bounds: BoundsExchange::default(),
            postponed_notices: PostponedNotices::default(),
            has_table: false,
            codec,
            lexicons: SessionLexicons::default(),
            entry_context: Default::default(),
            known_directory: BoardSet::default(),
            has_base_mismatch: false,
            output: Vec::new(),
            is_output_timed: false,
            deliveries: Vec::new(),
            received_dots: DotSet::new(),
            sent_dots: DotSet::new(),
            trimmed_dots: HashSet::default(),
            progress: Progress::default(),
            permit: WorkPermit::default(),
            wake_ms: 0,
        }
    }

    /// Starts the set tables with `base`.
    pub fn start_sets(&mut self, base: Baseline<DotSet>, tuning: &Tuning) {
        self.sets = Sets::new(&base, tuning.max_set_range_count);
        self.has_table = false;
        self.entry_context = (base.cut, base.scope);
        self.known_directory = base.directory;
    }

    /// Moves the long-lived sets to the replica's present writer table. Otherwise each would keep an old table alive,
    /// and a range for each writer since.
    pub fn share_table(&mut self, peer: &mut Peer, state: &State) {
        let table = state.persistence().writer_table();
        // While catch-ups queue, their uploads change the table many times a second, and most calls use none of the sets.
        let is_due =
            !std::mem::replace(&mut self.has_table, true) || self.permit.allowed >= Some(Work::Announcement);
        if is_due && self.sets.share_table(table) {
            let inventory = peer.inventory.iter_mut();
            inventory
                .flat_map(|inventory| {
                    [&mut inventory.archived, &mut inventory.visible, &mut inventory.stored]
                })
                .map(|dots| &mut dots.set)
                .chain([
                    &mut peer.known_dots,
                    &mut peer.visible,
                    &mut self.entry_context.0,
                    &mut self.sent_dots,
                ])
                .for_each(|dots| dots.use_table(table));
        }
    }

    pub fn send(&mut self, message: Message) {
        self.sets.write_message(message, &mut self.output, self.link.sent_bytes);
    }

    /// The stream offset of the end of `output`.
    pub fn get_output_offset(&self) -> u64 {
        self.link.sent_bytes + self.output.len() as u64
    }

    /// `operation_length` is the encoded length of their slices.
    pub fn count_sent(&mut self, entries: &[Entry], operation_length: usize) {
        self.progress.count_sent(entries.len(), operation_length);
        let whole = entries.iter().filter(|entry| entry.as_ref().is_whole());
        self.sent_dots = self.sent_dots.union(&whole.map(|entry| entry.dot).collect());
    }

    pub fn count_received(&mut self, entries: &[Entry]) {
        let mut whole_dots = Vec::new();
        for entry in entries {
            let is_new = if entry.as_ref().is_whole() {
                whole_dots.push(entry.dot);
                !self.trimmed_dots.remove(&entry.dot)
            } else {
                self.trimmed_dots.insert(entry.dot)
            };
            self.progress.entries_received += u64::from(is_new);
        }
        self.received_dots = self.received_dots.union(&whole_dots.into_iter().collect());
    }

    /// Delivers whole `entries`, outside the relay budget if they are needed.
    pub fn deliver_entries(&mut self, entries: Vec<Entry>, is_needed: bool) {
        self.count_received(&entries);
        match (self.deliveries.last_mut(), is_needed) {
            (Some(Delivery::NeededEntries(batch)), true) | (Some(Delivery::Entries(batch)), false) => {
                batch.extend(entries)
            }
            (_, true) => self.deliveries.push(Delivery::NeededEntries(entries)),
            (_, false) => self.deliveries.push(Delivery::Entries(entries)),
        }
    }

    /// Returns whether `deadline_ms` is still to come, and if so asks for a poll then.
    pub fn wait_until(&mut self, deadline_ms: u64, now: Time) -> bool {
        let is_waiting = now.monotonic_ms < deadline_ms;
        if is_waiting {
            self.wake_ms = self.wake_ms.min(deadline_ms);
        }
        is_waiting
    }

    /// An encoder for a stream of whole entries.
    pub fn create_encoder(&self, references: References) -> Box<dyn FrameEncoder> {
        // The receiver of slot hashes discards a stream that it cannot decode, and asks for its entries.
        let lexicon = match references {
            References::SlotHashes(_) => self.lexicons.guess_common(),
            _ => self.lexicons.find_common(),
        };
        self.codec.create_encoder(&self.create_entry_context(references, Vec::from_iter(lexicon)), None)
    }

    pub fn create_decoder(&self, references: References) -> Box<dyn FrameDecoder> {
        self.codec.create_decoder(&self.create_entry_context(references, self.lexicons.list_own()), None)
    }

    fn create_entry_context(&self, references: References, lexicons: Vec<Lexicon>) -> StreamContext {
        StreamContext {
            references,
            ..create_stream_context(&self.entry_context.0, &self.entry_context.1, lexicons)
        }
    }
}

pub(super) fn create_stream_context(
    from: &DotSet,
    scope: &BoardSet,
    lexicons: Vec<Lexicon>,
) -> StreamContext {
    StreamContext {
        from: from.clone(),
        boards: scope.iter().collect(),
        references: References::None,
        lexicons,
    }
}
