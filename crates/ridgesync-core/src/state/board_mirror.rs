//! A second copy of what a tablet shows, as a list of *updates* that a host keeps outside the store.
//!
//! An update is the difference between two flushed states: some records, and then a [`Record::End`]. So each prefix that
//! ends with a whole update gives boards and a visible cut that the device has had together. Relay data, staged snapshots
//! and knowledge of peers are left out.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::directory::LabelUpdate;
use super::visibility::DetachedCommits;
use super::{
    Closing, Counters, Piece, ReleasedLabels, Replacements, STORE_FORMAT_VERSION, SnapshotCut, State,
    StateImage,
};
use crate::items::stamp_bounds::BoundsChange;
use crate::items::{Birth, BoardState, Slot};
use crate::store::StoreError;
use crate::types::serialization::{compute_hash, serialize};
use crate::{BoardId, BoardSet, Cut, DeviceId, DotRange, DotSet, SignedNotice};

/// The most ranges in one record.
const MAX_RANGE_COUNT: usize = 1_024;

/// The index in a [`Record::Dots`] whose dots enter both cuts, as nearly all of a first update do.
const BOTH_CUTS: usize = 2;

/// The first byte of each record. Those of format 5 begin with a variant index below 12, so one file can have
/// several formats.
const RECORD_PREFIX: u8 = 0x80 | STORE_FORMAT_VERSION as u8;

/// The same for format 6, the first with a prefix.
const FORMAT_6_PREFIX: u8 = 0x80 | 6;

/// `End` must stay first. The variant order is part of the disk format.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    End(Box<Summary>),
    /// Dots that enter the visible cut (0), the archived cut (1) or [both](BOTH_CUTS).
    Dots(usize, Vec<DotRange>),
    /// Dots that leave the visible cut.
    LoweredDots(DotSet),
    /// The heads of an active board. `None` removes it and its slots.
    Heads(BoardId, Option<DotSet>),
    Slot(BoardId, &'a [u8]),
    /// Its `cut` is replaced by the dots that it has beyond the visible cut, and those that it lacks.
    SnapshotCut(u64, Box<(SnapshotCut, [DotSet; 2])>),
    Retained(BoardId, Option<Box<Piece>>),
    Name(BoardId, Option<Arc<str>>),
    UnconfirmedNames([BoardSet; 2]),
    LabelUpdates(BoardId, Arc<[LabelUpdate]>),
    Closing(BoardId, Closing),
    Notice(SignedNotice),
    Flags(Box<Flags>),
    /// Like `Retained`, without the slots. They are those of the active board that this update has removed.
    Left(BoardId, Box<Piece>),
    /// All slots of a board that had none, in the compressed form.
    Slots(BoardId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A change of the bounds on the archived entries. Their cut has these dots beyond the archived cut, and lacks those.
    Bounds(Box<(BoundsChange, [DotSet; 2])>),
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
    pub detached: DetachedCommits,
}

impl Record<'_> {
    fn encode(&self) -> Vec<u8> {
        serialize(&(RECORD_PREFIX, self))
    }
}

/// Whether `record` is the last of an update.
pub(crate) fn is_update_end(record: &[u8]) -> bool {
    matches!(record, [FORMAT_6_PREFIX..=RECORD_PREFIX, 0, ..] | [0, ..])
}

/// The state after the last whole update of `records`. `None` if there is none, or a record is malformed. `convert` gives the
/// record, if any, that stands for one of a released format.
pub(crate) fn decode_updates<'a>(
    records: &[&'a [u8]],
    convert: impl Fn(&'a [u8], &mut ReleasedLabels) -> Result<Option<Record<'a>>, StoreError>,
) -> Option<State> {
    let mut decoder = Decoder::default();
    for record in &records[..=records.iter().rposition(|record| is_update_end(record))?] {
        let record = match record {
            [RECORD_PREFIX, bytes @ ..] => Some(postcard::from_bytes(bytes).ok()?),
            bytes => convert(bytes, &mut decoder.image.released_labels).ok()?,
        };
        record.into_iter().try_for_each(|record| decoder.apply_record(record))?;
    }
    decoder.finish_state().filter(|state| state.check_parts(state, state).iter().all(Result::is_ok))
}

impl State {
    /// Calls `emit` with each record of the update from `previous`, or from nothing. Equal states give no records.
    pub fn encode_update(self: &Arc<Self>, previous: Option<&Arc<Self>>, emit: &mut dyn FnMut(&[u8])) {
        let state = self.without_gateway_boards();
        let earlier = previous.map(Self::without_gateway_boards).unwrap_or_default();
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

    /// Whether `record` ends an update that leads to this state.
    pub fn is_reached_by(self: &Arc<Self>, record: &[u8]) -> bool {
        self.without_gateway_boards().encode_end() == record
    }

    fn encode_end(&self) -> Vec<u8> {
        let sizes = [
            self.boards().len(),
            self.snapshots.retained().len(),
            self.directory.names().len(),
            self.notices.all().len(),
        ];
        let bounded = self.remote.archived_bounds();
        let dot_counts = [self.visible().count_dots(), self.archived().count_dots()];
        Record::End(Box::new(Summary {
            saved_format: self.persistence.saved_format(),
            device: self.device,
            dependencies: self.visibility.dependencies().clone(),
            unforwarded: self.custody.unforwarded().to_vec(),
            counters: self.counters.without_log(),
            content_hash: compute_hash(&(
                sizes,
                dot_counts,
                self.collect_flags(),
                &bounded.bounds,
                bounded.cut.count_dots(),
            )),
        }))
        .encode()
    }

    fn collect_flags(&self) -> Flags {
        Flags {
            write_offs: [self.notices.applied_write_offs(), self.notices.unverified_write_offs()]
                .map(Clone::clone),
            board_sets: [self.hidden(), self.directory.unshared_boards()].map(Clone::clone),
            replacements: self.replacements.select_mirrored(),
            detached: self.visibility.detached().clone(),
        }
    }

    fn list_changes(&self, earlier: &Self, emit: &mut dyn FnMut(Record<'_>)) {
        if !earlier.visible().is_subset(self.visible()) {
            emit(Record::LoweredDots(earlier.visible().difference(self.visible())));
        }
        let [visible, archived] =
            [self.visible().difference(earlier.visible()), self.archived().difference(earlier.archived())];
        let added =
            [visible.difference(&archived), archived.difference(&visible), visible.intersection(&archived)];
        for (index, dots) in added.iter().enumerate() {
            let mut ranges = dots.ranges().peekable();
            while ranges.peek().is_some() {
                emit(Record::Dots(index, ranges.by_ref().take(MAX_RANGE_COUNT).collect()));
            }
        }
        let [bounds, earlier_bounds] = [self, earlier].map(|state| &state.remote.archived_bounds().bounds);
        let cut_difference = self.compare_bounded_cut();
        if bounds != earlier_bounds || cut_difference != earlier.compare_bounded_cut() {
            emit(Record::Bounds(Box::new((earlier_bounds.compute_change(bounds), cut_difference))));
        }
        self.list_board_changes(earlier, emit);
        let mut cut_ids = Vec::new();
        let is_same_piece =
            |left: &Piece, right: &Piece| left.cut_id == right.cut_id && left.slots == right.slots;
        for (board, piece) in
            list_differences(self.snapshots.retained(), earlier.snapshots.retained(), is_same_piece)
        {
            if let Some(id) = piece.as_ref().map(|piece| piece.cut_id).filter(|id| !cut_ids.contains(id)) {
                let mut snapshot_cut = self.snapshots.cuts()[&id].clone();
                let cut = std::mem::take(&mut snapshot_cut.cut);
                emit(Record::SnapshotCut(
                    id,
                    Box::new((
                        snapshot_cut,
                        [cut.difference(self.visible()), self.visible().difference(&cut)],
                    )),
                ));
                cut_ids.push(id);
            }
            let removed = earlier.boards().get(&board).filter(|_| !self.boards().contains_key(&board));
            emit(match piece {
                Some(piece) if removed == Some(&piece.slots) => {
                    Record::Left(board, Box::new(Piece { slots: BoardState::default(), ..piece }))
                }
                piece => Record::Retained(board, piece.map(Box::new)),
            });
        }
        for (board, name) in
            list_differences(self.directory.names(), earlier.directory.names(), PartialEq::eq)
        {
            emit(Record::Name(board, name));
        }
        if self.directory.labels().get_unconfirmed() != earlier.directory.labels().get_unconfirmed() {
            emit(Record::UnconfirmedNames(self.directory.labels().get_unconfirmed().clone()));
        }
        for (board, updates) in list_differences(
            self.directory.labels().get_updates(),
            earlier.directory.labels().get_updates(),
            PartialEq::eq,
        ) {
            emit(Record::LabelUpdates(board, updates.unwrap_or_default()));
        }
        for (board, closing) in list_differences(
            self.replica_set.closings().get_all(),
            earlier.replica_set.closings().get_all(),
            PartialEq::eq,
        ) {
            emit(Record::Closing(board, closing.unwrap_or_default()));
        }
        for (_, signed) in list_differences(self.notices.all(), earlier.notices.all(), PartialEq::eq) {
            signed.into_iter().for_each(|signed| emit(Record::Notice(signed)));
        }
        let flags = self.collect_flags();
        if serialize(&flags) != serialize(&earlier.collect_flags()) {
            emit(Record::Flags(Box::new(flags)));
        }
    }

    /// The dots that the cut of the bounds has beyond the archived cut, and those that it lacks.
    fn compare_bounded_cut(&self) -> [DotSet; 2] {
        let cut = &self.remote.archived_bounds().cut;
        [cut.difference(self.archived()), self.archived().difference(cut)]
    }

    fn list_board_changes(&self, earlier: &Self, emit: &mut dyn FnMut(Record<'_>)) {
        let mut heads = BTreeMap::from_iter(list_differences(
            self.visibility.board_heads(),
            earlier.visibility.board_heads(),
            PartialEq::eq,
        ));
        for (board, slots) in
            list_differences(self.boards(), earlier.boards(), BoardState::is_same_allocation)
        {
            let Some(slots) = slots else {
                emit(Record::Heads(board, None));
                continue;
            };
            let earlier_slots = earlier.boards().get(&board);
            match earlier_slots.and_then(|earlier_slots| list_changed_slots(&slots, earlier_slots)) {
                Some(changed) => {
                    changed.into_iter().for_each(|slot| emit(Record::Slot(board, slot.as_bytes())))
                }
                None => {
                    if earlier_slots.is_some() {
                        emit(Record::Heads(board, None));
                    }
                    self.compress_board(board).inspect(|bytes| emit(Record::Slots(board, bytes)));
                }
            }
            heads.insert(board, self.visibility.board_heads().get(&board).cloned());
        }
        for (board, heads) in heads.into_iter().filter(|(board, _)| self.boards().contains_key(board)) {
            emit(Record::Heads(board, Some(heads.unwrap_or_default())));
        }
    }
}

/// The slots that differ from those of `earlier`. `None` if any of those is missing, as after a replacement by a snapshot.
fn list_changed_slots(slots: &BoardState, earlier: &BoardState) -> Option<Vec<Slot>> {
    let mut changed = Vec::new();
    slots.visit_changed_slots(earlier, |slot| changed.push(slot.clone()));
    // A state that is decoded from updates shares no allocation with this one.
    changed.retain(|slot| earlier.get_slot_by_key(slot.key()).map(Slot::as_bytes) != Some(slot.as_bytes()));
    let added_count = changed.iter().filter(|slot| earlier.get_slot_by_key(slot.key()).is_none()).count();
    (earlier.slot_count() + added_count == slots.slot_count()).then_some(changed)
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
    image: StateImage,
    /// The ranges that the visible and the archived cut of `image` still lack.
    added_ranges: [Vec<DotRange>; 2],
    /// That of the last [`Record::Bounds`].
    bounded_cut_difference: Option<[DotSet; 2]>,
    /// The present id for the stored id of each snapshot cut.
    cut_ids: BTreeMap<u64, u64>,
    slots: BTreeMap<BoardId, SlotsByKey>,
    /// The slots of the boards that the present update has removed.
    removed_slots: BTreeMap<BoardId, SlotsByKey>,
}

impl Decoder {
    fn apply_record(&mut self, record: Record<'_>) -> Option<()> {
        if matches!(record, Record::LoweredDots(_) | Record::SnapshotCut(..)) {
            self.extend_cuts()?;
        }
        let image = &mut self.image;
        match record {
            Record::Left(board, mut piece) => {
                let slots = self.removed_slots.remove(&board).unwrap_or_default();
                slots.into_values().try_for_each(|slot| piece.slots.push_slot(slot)).ok()?;
                return self.apply_record(Record::Retained(board, Some(piece)));
            }
            Record::End(summary) => {
                self.removed_slots.clear();
                image.saved_format = summary.saved_format;
                (image.device, image.counters) = (summary.device, summary.counters);
                (image.dependencies, image.unforwarded) = (summary.dependencies, summary.unforwarded);
            }
            Record::Dots(BOTH_CUTS, ranges) => {
                self.added_ranges.iter_mut().for_each(|added| added.extend(&ranges))
            }
            Record::Dots(index, ranges) => self.added_ranges.get_mut(index)?.extend(ranges),
            Record::LoweredDots(dots) => image.visible = image.visible.difference(&dots).try_into().ok()?,
            Record::Heads(board, heads) => {
                if heads.is_none() {
                    self.removed_slots.extend(self.slots.remove_entry(&board));
                }
                set_value(&mut image.board_heads, board, heads);
            }
            Record::Slot(board, bytes) => self.insert_slot(board, bytes)?,
            Record::Slots(board, bytes) => {
                let slots = BoardState::from_saved_bytes(bytes).ok()?;
                slots.slots().try_for_each(|slot| self.insert_slot(board, slot.as_bytes()))?;
            }
            Record::SnapshotCut(id, parts) => {
                let (snapshot_cut, [added, removed]) = *parts;
                let cut = image.visible.union(&added).difference(&removed).try_into().ok()?;
                let snapshot_cut = SnapshotCut { cut, ..snapshot_cut };
                self.cut_ids.insert(id, snapshot_cut.compute_id());
                image.snapshot_cuts.insert(snapshot_cut.compute_id(), snapshot_cut);
            }
            Record::Retained(board, mut piece) => {
                if let Some(piece) = &mut piece {
                    piece.cut_id = *self.cut_ids.get(&piece.cut_id)?;
                }
                set_value(&mut image.retained, board, piece.map(|piece| *piece))
            }
            Record::Bounds(parts) => {
                let (change, cut_difference) = *parts;
                image.archived_bounds.bounds.apply_change(change);
                self.bounded_cut_difference = Some(cut_difference);
            }
            Record::Name(board, name) => set_value(&mut image.names, board, name),
            Record::UnconfirmedNames(boards) => image.labels.set_unconfirmed(boards),
            Record::LabelUpdates(board, updates) => image.labels.set_updates(board, updates),
            Record::Closing(board, closing) => image.closings.set_closing(board, closing),
            Record::Notice(signed) => drop(image.notices.insert(signed.notice.clone(), signed)),
            Record::Flags(flags) => {
                [image.applied_write_offs, image.unverified_write_offs] = flags.write_offs;
                [image.hidden, image.unshared_boards] = flags.board_sets;
                (image.replacements, image.detached) = (flags.replacements, flags.detached);
            }
        }
        Some(())
    }

    fn insert_slot(&mut self, board: BoardId, bytes: &[u8]) -> Option<()> {
        let slot = Slot::from_bytes(bytes).ok()?;
        self.slots.entry(board).or_default().insert((slot.id_bytes().to_vec(), slot.key().birth), slot);
        Some(())
    }

    fn extend_cuts(&mut self) -> Option<()> {
        for (cut, ranges) in
            [&mut self.image.visible, &mut self.image.archived].into_iter().zip(&mut self.added_ranges)
        {
            *cut = Cut::try_from(cut.union(&std::mem::take(ranges).into_iter().collect())).ok()?;
        }
        Some(())
    }

    fn finish_state(mut self) -> Option<State> {
        self.extend_cuts()?;
        let mut image = self.image;
        if let Some([added, removed]) = &self.bounded_cut_difference {
            image.archived_bounds.cut = image.archived.union(added).difference(removed);
        }
        for &board in image.board_heads.keys() {
            let (slots, saved) =
                (image.boards.entry(board).or_default(), self.slots.remove(&board).unwrap_or_default());
            saved.into_values().try_for_each(|slot| slots.push_slot(slot)).ok()?;
        }
        image.active = image.boards.keys().copied().collect();
        image.hidden = image.hidden.intersection(&image.active);
        image.directory = image.names.keys().copied().collect();
        let mut state = State::from(image);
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
