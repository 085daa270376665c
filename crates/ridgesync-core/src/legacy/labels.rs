//! Converts the board names and closings of formats 2 to 5, which had one name for each board and no dots.

use std::collections::BTreeMap;

use super::store5;
use crate::items::BoardUpdate;
use crate::state::{
    Closing, DirectoryEvent, Event, Label, NameOrigin, ReleasedLabel, ReleasedLabels, ReplicaSetEvent, State,
};
use crate::store::StoreReader;
use crate::store::peer_cache::CacheKey;
use crate::{BoardId, BoardSet, Stamp};

impl From<store5::BoardLabel> for ReleasedLabel {
    fn from(stored: store5::BoardLabel) -> Self {
        let to_stamp = |bits| (bits != 0).then(|| Stamp::from_bits(bits));
        Self {
            name_stamp: to_stamp(stored.name_stamp),
            closed_stamp: to_stamp(stored.closed_stamp),
            is_closed: stored.is_closed,
        }
    }
}

/// The events that give `state` the labels and closings of `released`.
pub(crate) fn convert_labels(released: ReleasedLabels, state: &State, store: &dyn StoreReader) -> Vec<Event> {
    // Release 0.5.0 cached the stamps of the names from a peer's directory. Stamp 0 marks one that may be written off.
    let cached: BTreeMap<BoardId, u64> = CacheKey::NameStamps.load_value(store).unwrap_or_default();
    let stamped: BoardSet = CacheKey::StampedBoards.load_value(store).unwrap_or_default();
    let convert_label = |board: BoardId| {
        let (name, name_stamp) =
            (state.directory().names().get(&board), released.name_stamps.get(&board).copied());
        let first_name = if name_stamp.is_some() { released.first_names.get(&board) } else { name };
        let is_first = first_name.is_some() && !cached.contains_key(&board);
        let origin = if state.role().is_archive() || (is_first && board.creator() == state.device()) {
            NameOrigin::Confirmed
        } else if is_first && stamped.contains(board) {
            NameOrigin::Cached
        } else {
            NameOrigin::Unknown
        };
        let label =
            Label { first_name: first_name.or(name).map(|name| (origin, name.clone())), updates: Vec::new() };
        let cached_stamp = cached.get(&board).filter(|bits| **bits != 0).map(|bits| Stamp::from_bits(*bits));
        let rename = (name_stamp.or(cached_stamp))
            .map(|stamp| (stamp, BoardUpdate { name: name.map(AsRef::as_ref), closed: None }));
        let closing = (released.closed_values.get(&board))
            .map(|&(stamp, is_closed)| (stamp, BoardUpdate { name: None, closed: Some(is_closed) }));
        let updates =
            rename.into_iter().chain(closing).map(|(stamp, update)| Label::from_update(stamp, update, None));
        (board, updates.fold(label, Label::merge))
    };
    let boards = state.directory().boards().union(&released.closed_values.keys().copied().collect());
    let mut events = vec![DirectoryEvent::BoardsLabeled(boards.iter().map(convert_label).collect()).into()];
    for (&board, slots) in state.boards().iter().filter(|(_, slots)| slots.is_closed()) {
        let closing = Closing::default().follow_board(slots, released.leaving_boards.contains(board));
        events.push(ReplicaSetEvent::ClosingChanged(board, closing).into());
    }
    events
}
