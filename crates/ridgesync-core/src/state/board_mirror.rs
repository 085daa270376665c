//! A second copy of what a tablet shows, as a list of *updates* that a host keeps outside the store.
//!
//! An update is the difference between two flushed states: some records, and then a [`Record::End`]. So each prefix that
//! ends with a whole update gives boards and a visible cut that the device has had together. Relay data, staged snapshots
//! and knowledge of peers are left out.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::labels::LabelUpdate;
use super::{Closing, Counters, Origin, Piece, Replacements, STORE_FORMAT_VERSION, State};
use crate::items::{Birth, BoardMap, BoardState, Slot};
use crate::migration::convert_board_mirror_record;
use crate::serialization::{compute_hash, serialize};
use crate::{BoardId, BoardSet, Cut, DeviceId, DotRange, DotSet, SignedNotice, View};

/// The most ranges in one record.
const MAX_RANGE_COUNT: usize = 1_024;

/// The first byte of each record. Those of format 5 begin with a variant index below 12, so one file can have both.
const RECORD_PREFIX: u8 = 0x80 | STORE_FORMAT_VERSION as u8;

/// `End` must stay first. The variant order is part of the disk format.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    End(Box<Summary>),
    /// Dots that enter the visible (0) or the archived (1) cut.
    Dots(usize, Vec<DotRange>),
    /// Dots that leave the visible cut.
    LoweredDots(DotSet),
    /// The heads of an active board. `None` removes it and its slots.
    Heads(BoardId, Option<DotSet>),
    Slot(BoardId, &'a [u8]),
    /// The origin's cut is replaced by the dots that it has beyond the visible cut, and those that it lacks.
    Origin(u64, Box<(Origin, [DotSet; 2])>),
    Retained(BoardId, Option<Box<Piece>>),
    Name(BoardId, Option<Arc<str>>),
    UnconfirmedNames([BoardSet; 2]),
    LabelUpdates(BoardId, Arc<[LabelUpdate]>),
    Closing(BoardId, Closing),
    Notice(SignedNotice),
    Flags(Box<Flags>),
    /// Like `Retained`, without the slots. They are those of the active board that this update has removed.
    Left(BoardId, Box<Piece>),
}

/// The fields that most updates change, and a hash that tells states with other contents apart.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub saved_format: u32,
    pub device: DeviceId,
    pub dependencies: DotSet,
    pub unforwarded: Vec<DotRange>,
    pub counters: Counters,
    pub content_hash: u64,
}

/// What else is known about the boards and the retained snapshots. It seldom changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Flags {
    pub write_offs: [DotSet; 2],
    pub board_sets: [BoardSet; 2],
    pub replacements: Replacements,
}

impl Record<'_> {
    fn encode(&self) -> Vec<u8> {
        serialize(&(RECORD_PREFIX, self))
    }
}

impl View {
    /// Calls `emit` with each record of the update from `previous`, or from nothing. Equal states give no records.
    pub fn encode_board_update(&self, previous: Option<&View>, emit: &mut dyn FnMut(&[u8])) {
        let state = self.0.without_gateway_boards();
        let earlier = previous.map(|view| view.0.without_gateway_boards()).unwrap_or_default();
        let mut has_changed = previous.is_none();
        state.list_changes(&earlier, &mut |record| {
            has_changed = true;
            emit(&record.encode());
        });
        let end = state.encode_end();
        if has_changed || end != earlier.encode_end() {
            emit(&end);
        }
    }

    /// Whether `record` is the last of an update.
    pub fn is_update_end(record: &[u8]) -> bool {
        matches!(record, [RECORD_PREFIX, 0, ..] | [0, ..])
    }

    /// Whether `record` ends an update that leads to this view.
    pub fn ends_board_update(&self, record: &[u8]) -> bool {
        self.0.without_gateway_boards().encode_end() == record
    }

    /// The other devices' unarchived entries in the visible cut. A tablet may have their last copy, and its commits follow them.
    pub fn find_mirrored_dots(&self) -> DotSet {
        let state = &self.0;
        if state.is_gateway() {
            return DotSet::new();
        }
        let unarchived = state.visible.difference(&state.archived);
        unarchived.filter_devices(|device| device != state.device).intersection(&state.whole)
    }

    /// Whether this view shows anything that `earlier` and the device's own entries do not determine.
    pub fn has_received_since(&self, earlier: &View) -> bool {
        let (state, added) = (&self.0, self.0.visible.difference(&earlier.0.visible));
        let activated = state.active.difference(&earlier.0.active);
        added != state.select_own_dots(&added)
            || activated
                .iter()
                .any(|board| board.creator() != state.device || earlier.0.directory.contains(board))
    }

    /// The state of `device` after the last whole update of `records`, for
    /// [`Replica::open_from_view`](crate::Replica::open_from_view). `None` if there is none, or a record is malformed.
    pub fn decode_board_updates(device: DeviceId, records: &[&[u8]]) -> Option<View> {
        let mut decoder = Decoder::default();
        for record in &records[..=records.iter().rposition(|record| Self::is_update_end(record))?] {
            let record = match record {
                [RECORD_PREFIX, bytes @ ..] => Some(postcard::from_bytes(bytes).ok()?),
                bytes => convert_board_mirror_record(bytes, &mut decoder.state).ok()?,
            };
            record.into_iter().try_for_each(|record| decoder.apply_record(record))?;
        }
        let state = decoder.finish_state()?;
        (state.device == device && state.check_invariants(&state).is_ok()).then(|| View(Arc::new(state)))
    }
}

impl State {
    /// A gateway's boards are a cache.
    fn without_gateway_boards(self: &Arc<Self>) -> Arc<Self> {
        let Some(dependencies) = self.own_dependencies.clone() else { return self.clone() };
        let mut state = Self { dependencies, ..Self::clone(self) };
        (state.boards, state.board_heads, state.hidden) = Default::default();
        state.replacements.unmark_boards(&self.active, &self.active);
        Arc::new(state)
    }

    fn encode_end(&self) -> Vec<u8> {
        let sizes = [self.boards.len(), self.snapshots.retained.len(), self.names.len(), self.notices.len()];
        let dot_counts = [self.visible.count_dots(), self.archived.count_dots()];
        Record::End(Box::new(Summary {
            saved_format: self.added.saved_format,
            device: self.device,
            dependencies: self.dependencies.clone(),
            unforwarded: self.unforwarded.clone(),
            counters: Counters { foreign_bytes: 0, custody_bytes: 0, ..self.counters },
            content_hash: compute_hash(&(sizes, dot_counts, self.collect_flags())),
        }))
        .encode()
    }

    fn collect_flags(&self) -> Flags {
        Flags {
            write_offs: [&self.applied_write_offs, &self.unverified_write_offs].map(Clone::clone),
            board_sets: [&self.hidden, &self.unshared_boards].map(Clone::clone),
            replacements: self.replacements.select_mirrored(),
        }
    }

    fn list_changes(&self, earlier: &Self, emit: &mut dyn FnMut(Record<'_>)) {
        if !earlier.visible.is_subset(&self.visible) {
            emit(Record::LoweredDots(earlier.visible.difference(&self.visible)));
        }
        let added = [self.visible.difference(&earlier.visible), self.archived.difference(&earlier.archived)];
        for (index, dots) in added.iter().enumerate() {
            let mut ranges = dots.ranges().peekable();
            while ranges.peek().is_some() {
                emit(Record::Dots(index, ranges.by_ref().take(MAX_RANGE_COUNT).collect()));
            }
        }
        self.list_board_changes(earlier, emit);
        let mut origin_ids = Vec::new();
        let is_same_piece =
            |left: &Piece, right: &Piece| left.origin_id == right.origin_id && left.slots == right.slots;
        for (board, piece) in
            list_differences(&self.snapshots.retained, &earlier.snapshots.retained, is_same_piece)
        {
            if let Some(id) =
                piece.as_ref().map(|piece| piece.origin_id).filter(|id| !origin_ids.contains(id))
            {
                let mut origin = self.snapshots.origins[&id].clone();
                let cut = std::mem::take(&mut origin.cut);
                emit(Record::Origin(
                    id,
                    Box::new((origin, [cut.difference(&self.visible), self.visible.difference(&cut)])),
                ));
                origin_ids.push(id);
            }
            let removed = earlier.boards.get(&board).filter(|_| !self.boards.contains_key(&board));
            emit(match piece {
                Some(piece) if removed == Some(&piece.slots) => {
                    Record::Left(board, Box::new(Piece { slots: BoardState::default(), ..piece }))
                }
                piece => Record::Retained(board, piece.map(Box::new)),
            });
        }
        for (board, name) in list_differences(&self.names, &earlier.names, PartialEq::eq) {
            emit(Record::Name(board, name));
        }
        if self.labels.get_unconfirmed() != earlier.labels.get_unconfirmed() {
            emit(Record::UnconfirmedNames(self.labels.get_unconfirmed().clone()));
        }
        for (board, updates) in
            list_differences(self.labels.get_updates(), earlier.labels.get_updates(), PartialEq::eq)
        {
            emit(Record::LabelUpdates(board, updates.unwrap_or_default()));
        }
        for (board, closing) in
            list_differences(self.closings.get_all(), earlier.closings.get_all(), PartialEq::eq)
        {
            emit(Record::Closing(board, closing.unwrap_or_default()));
        }
        for (_, signed) in list_differences(&self.notices, &earlier.notices, PartialEq::eq) {
            signed.into_iter().for_each(|signed| emit(Record::Notice(signed)));
        }
        let flags = self.collect_flags();
        if serialize(&flags) != serialize(&earlier.collect_flags()) {
            emit(Record::Flags(Box::new(flags)));
        }
    }

    fn list_board_changes(&self, earlier: &Self, emit: &mut dyn FnMut(Record<'_>)) {
        let mut heads =
            BTreeMap::from_iter(list_differences(&self.board_heads, &earlier.board_heads, PartialEq::eq));
        for (board, slots) in list_differences(&self.boards, &earlier.boards, BoardState::is_same_allocation)
        {
            let Some(slots) = slots else {
                emit(Record::Heads(board, None));
                continue;
            };
            let earlier_slots = earlier.boards.get(&board).cloned().unwrap_or_default();
            let mut changed = Vec::new();
            slots.visit_changed_slots(&earlier_slots, |slot| changed.push(slot.clone()));
            // A state that is decoded from updates shares no allocation with this one.
            changed.retain(|slot| {
                earlier_slots.get_slot_by_key(slot.key()).map(Slot::as_bytes) != Some(slot.as_bytes())
            });
            let added_count =
                changed.iter().filter(|slot| earlier_slots.get_slot_by_key(slot.key()).is_none()).count();
            // A snapshot can replace a board by one that lacks some of its slots.
            if earlier_slots.slot_count() + added_count != slots.slot_count() {
                emit(Record::Heads(board, None));
                changed = slots.slots().cloned().collect();
            }
            changed.into_iter().for_each(|slot| emit(Record::Slot(board, slot.as_bytes())));
            heads.insert(board, self.board_heads.get(&board).cloned());
        }
        for (board, heads) in heads.into_iter().filter(|(board, _)| self.boards.contains_key(board)) {
            emit(Record::Heads(board, Some(heads.unwrap_or_default())));
        }
    }
}

/// The keys whose values differ, each with its value in `later`.
fn list_differences<K: Ord + Clone, V: Clone>(
    later: &OrdMap<K, V>,
    earlier: &OrdMap<K, V>,
    is_same: impl Fn(&V, &V) -> bool,
) -> Vec<(K, Option<V>)> {
    if later.ptr_eq(earlier) {
        return Vec::new();
    }
    let (mut differences, mut earlier) = (Vec::new(), earlier.iter().peekable());
    for (key, value) in later {
        while let Some((removed_key, _)) = earlier.next_if(|(other_key, _)| *other_key < key) {
            differences.push((removed_key.clone(), None));
        }
        if !earlier
            .next_if(|(other_key, _)| *other_key == key)
            .is_some_and(|(_, other)| is_same(value, other))
        {
            differences.push((key.clone(), Some(value.clone())));
        }
    }
    differences.extend(earlier.map(|(key, _)| (key.clone(), None)));
    differences
}

type SlotsByKey = BTreeMap<(Vec<u8>, Birth), Slot>;

#[derive(Default)]
struct Decoder {
    state: State,
    /// The ranges that the visible and the archived cut of `state` still lack.
    added_ranges: [Vec<DotRange>; 2],
    /// The present id for the stored id of each origin.
    origin_ids: BTreeMap<u64, u64>,
    slots: BTreeMap<BoardId, SlotsByKey>,
    /// The slots of the boards that the present update has removed.
    removed_slots: BTreeMap<BoardId, SlotsByKey>,
}

impl Decoder {
    fn apply_record(&mut self, record: Record<'_>) -> Option<()> {
        if matches!(record, Record::LoweredDots(_) | Record::Origin(..)) {
            self.extend_cuts()?;
        }
        let state = &mut self.state;
        match record {
            Record::Left(board, mut piece) => {
                let slots = self.removed_slots.remove(&board).unwrap_or_default();
                slots.into_values().try_for_each(|slot| piece.slots.push_slot(slot)).ok()?;
                return self.apply_record(Record::Retained(board, Some(piece)));
            }
            Record::End(summary) => {
                self.removed_slots.clear();
                state.added.saved_format = summary.saved_format;
                (state.device, state.counters) = (summary.device, summary.counters);
                (state.dependencies, state.unforwarded) = (summary.dependencies, summary.unforwarded);
            }
            Record::Dots(index, ranges) => self.added_ranges.get_mut(index)?.extend(ranges),
            Record::LoweredDots(dots) => state.visible = state.visible.difference(&dots).try_into().ok()?,
            Record::Heads(board, heads) => {
                if heads.is_none() {
                    self.removed_slots.extend(self.slots.remove_entry(&board));
                }
                set_value(&mut state.board_heads, board, heads);
            }
            Record::Slot(board, bytes) => {
                let slot = Slot::from_bytes(bytes).ok()?;
                self.slots
                    .entry(board)
                    .or_default()
                    .insert((slot.id_bytes().to_vec(), slot.key().birth), slot);
            }
            Record::Origin(id, parts) => {
                let (origin, [added, removed]) = *parts;
                let cut = state.visible.union(&added).difference(&removed).try_into().ok()?;
                let origin = Origin { cut, ..origin };
                self.origin_ids.insert(id, origin.compute_id());
                state.snapshots.origins.insert(origin.compute_id(), origin);
            }
            Record::Retained(board, mut piece) => {
                if let Some(piece) = &mut piece {
                    piece.origin_id = *self.origin_ids.get(&piece.origin_id)?;
                }
                set_value(&mut state.snapshots.retained, board, piece.map(|piece| *piece))
            }
            Record::Name(board, name) => set_value(&mut state.names, board, name),
            Record::UnconfirmedNames(boards) => state.labels.set_unconfirmed(boards),
            Record::LabelUpdates(board, updates) => state.labels.set_updates(board, updates),
            Record::Closing(board, closing) => state.closings.set_closing(board, closing),
            Record::Notice(signed) => drop(state.notices.insert(signed.notice.clone(), signed)),
            Record::Flags(flags) => {
                [state.applied_write_offs, state.unverified_write_offs] = flags.write_offs;
                [state.hidden, state.unshared_boards] = flags.board_sets;
                state.replacements = flags.replacements;
            }
        }
        Some(())
    }

    fn extend_cuts(&mut self) -> Option<()> {
        for (cut, ranges) in
            [&mut self.state.visible, &mut self.state.archived].into_iter().zip(&mut self.added_ranges)
        {
            *cut = Cut::try_from(cut.union(&std::mem::take(ranges).into_iter().collect())).ok()?;
        }
        Some(())
    }

    fn finish_state(mut self) -> Option<State> {
        self.extend_cuts()?;
        let (mut state, mut boards) = (self.state, BoardMap::new());
        for &board in state.board_heads.keys() {
            let (slots, saved) =
                (boards.entry(board).or_default(), self.slots.remove(&board).unwrap_or_default());
            saved.into_values().try_for_each(|slot| slots.push_slot(slot)).ok()?;
        }
        state.set_active_boards(boards.keys().copied().collect());
        state.boards = boards;
        state.hidden = state.hidden.intersection(&state.active);
        state.directory = state.names.keys().copied().collect();
        state.snapshots.drop_boards(&BoardSet::default(), &BoardSet::default());
        Some(state)
    }
}

fn set_value<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}
