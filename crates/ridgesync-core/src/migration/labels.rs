//! Converts the board names and closings of formats 2 to 5, which had one name for each board and no dots.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;

use super::store5;
use crate::items::BoardUpdate;
use crate::peer_cache::CacheKey;
use crate::state::{Closing, Event, Label, NameOrigin, State};
use crate::store::StoreReader;
use crate::{BoardId, BoardSet, Stamp};

/// The released values, until the upgrade. Meanwhile [`State::names`] has the latest names, as it had in those formats.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReleasedLabels {
    /// The stamp of each board's rename.
    name_stamps: OrdMap<BoardId, Stamp>,
    /// The stamp of each board's closing or reopening, and whether it is a closing.
    closed_values: OrdMap<BoardId, (Stamp, bool)>,
    /// The name that each renamed board had before, if that is known.
    pub(super) first_names: OrdMap<BoardId, Arc<str>>,
    pub(super) leaving_boards: BoardSet,
}

impl ReleasedLabels {
    pub(super) fn new(
        labels: Vec<(BoardId, store5::BoardLabel)>,
        first_names: OrdMap<BoardId, Arc<str>>,
        leaving_boards: BoardSet,
    ) -> Self {
        let mut released = Self { first_names, leaving_boards, ..Self::default() };
        labels.into_iter().for_each(|(board, label)| released.set_label(board, Some(label)));
        released
    }

    pub(super) fn set_label(&mut self, board: BoardId, label: Option<store5::BoardLabel>) {
        self.name_stamps.remove(&board);
        self.closed_values.remove(&board);
        let Some(label) = label else { return };
        let to_stamp = |bits| (bits != 0).then(|| Stamp::from_bits(bits));
        self.name_stamps.extend(to_stamp(label.name_stamp).map(|stamp| (board, stamp)));
        self.closed_values
            .extend(to_stamp(label.closed_stamp).map(|stamp| (board, (stamp, label.is_closed))));
    }

    /// The events that give `state` its labels and closings.
    pub(crate) fn convert(self, state: &State, store: &dyn StoreReader) -> Vec<Event> {
        // Release 0.5.0 cached the stamps of the names from a peer's directory. Stamp 0 marks one that may be written off.
        let cached: BTreeMap<BoardId, u64> = CacheKey::NameStamps.load_value(store).unwrap_or_default();
        let stamped: BoardSet = CacheKey::StampedBoards.load_value(store).unwrap_or_default();
        let convert_label = |board: BoardId| {
            let (name, name_stamp) = (state.names.get(&board), self.name_stamps.get(&board).copied());
            let first_name = if name_stamp.is_some() { self.first_names.get(&board) } else { name };
            let is_first = first_name.is_some() && !cached.contains_key(&board);
            let origin = if state.is_archive || (is_first && board.creator() == state.device) {
                NameOrigin::Confirmed
            } else if is_first && stamped.contains(board) {
                NameOrigin::Cached
            } else {
                NameOrigin::Unknown
            };
            let label = Label {
                first_name: first_name.or(name).map(|name| (origin, name.clone())),
                updates: Vec::new(),
            };
            let cached_stamp =
                cached.get(&board).filter(|bits| **bits != 0).map(|bits| Stamp::from_bits(*bits));
            let rename = (name_stamp.or(cached_stamp))
                .map(|stamp| (stamp, BoardUpdate { name: name.map(AsRef::as_ref), closed: None }));
            let closing = (self.closed_values.get(&board))
                .map(|&(stamp, is_closed)| (stamp, BoardUpdate { name: None, closed: Some(is_closed) }));
            let updates = rename
                .into_iter()
                .chain(closing)
                .map(|(stamp, update)| Label::from_update(stamp, update, None));
            (board, updates.fold(label, Label::merge))
        };
        let boards = state.directory.union(&self.closed_values.keys().copied().collect());
        let mut events = vec![Event::BoardsLabeled(boards.iter().map(convert_label).collect())];
        for (&board, slots) in state.boards.iter().filter(|(_, slots)| slots.is_closed()) {
            let closing = Closing::default().follow_board(slots, self.leaving_boards.contains(board));
            events.push(Event::ClosingChanged(board, closing));
        }
        events
    }
}

/// Applies the released event `BoardLabeled`.
pub(super) fn apply_label(state: &mut State, board: BoardId, label: store5::BoardLabel) {
    let released = &mut state.added.released_labels;
    if label.name_stamp == 0 {
        state.names.extend(released.first_names.remove_with_key(&board));
    } else if !released.name_stamps.contains_key(&board) {
        released.first_names.extend(state.names.get(&board).map(|name| (board, name.clone())));
    }
    if !label.is_closed {
        released.leaving_boards = released.leaving_boards.difference(&BoardSet::from_iter([board]));
    }
    released.set_label(board, Some(label));
}
