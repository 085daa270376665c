//! What a device knows of each board's name and closing, also if it does not store the board
//! (journal/decisions/board-labels.md).
//!
//! A label is the board's first name and a set of updates. Labels merge by union. Each update has the dot of its entry, so a
//! write-off changes no label, but only which updates count.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Directory;
use crate::items::{BoardState, BoardUpdate};
use crate::state::State;
use crate::{BoardId, BoardSet, Dot, MAX_BOARD_NAME_LENGTH, Stamp};

/// A label keeps this many of the greatest renames, and as many closings and reopenings.
const MAX_UPDATE_COUNT: usize = 8;

/// A board's first name and its updates, or some of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub(crate) first_name: Option<(NameOrigin, Arc<str>)>,
    pub(crate) updates: Vec<LabelUpdate>,
}

/// Where a first name comes from. Earlier releases stored one name for each board, which may be that of a rename.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum NameOrigin {
    /// A tablet of an earlier release knew no other name.
    Unknown,
    /// A tablet of release 0.5.0 took it for the first name.
    Cached,
    /// The board's creator, or an archive.
    Confirmed,
    /// The sender is an archive that shows every archived entry, so its label has each archived update that counts.
    CompleteArchive,
}

/// A rename, a closing or a reopening. As in a slot, the greater value wins among equal stamps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LabelUpdate {
    pub stamp: Stamp,
    pub value: LabelValue,
    /// `None` while the update is known only from a state transfer or an earlier release.
    pub dot: Option<Dot>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LabelValue {
    Name(Arc<str>),
    Closed(bool),
}

/// The labels of all boards, apart from the text of their first names in [`Directory::names`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Labels {
    /// Each list is descending.
    pub updates: OrdMap<BoardId, Arc<[LabelUpdate]>>,
    /// The boards whose first name has [`NameOrigin::Unknown`], and [`NameOrigin::Cached`].
    pub unconfirmed: [BoardSet; 2],
    /// The boards that have or had an update without a dot, until a peer has completed their label.
    pub incomplete: BoardSet,
}

impl Label {
    /// The label with the `update` that the entry `dot` has written with `stamp`.
    pub(crate) fn from_update(stamp: Stamp, update: BoardUpdate<'_>, dot: Option<Dot>) -> Self {
        let name = update.name.map(|name| LabelValue::Name(name.into()));
        let values = name.into_iter().chain(update.closed.map(LabelValue::Closed));
        Self { first_name: None, updates: values.map(|value| LabelUpdate { stamp, value, dot }).collect() }
    }

    /// The label with the updates that `slots` show.
    pub(crate) fn from_board(slots: &BoardState) -> Self {
        let updates =
            slots.list_updates().flat_map(|(stamp, update)| Self::from_update(stamp, update, None).updates);
        Self { first_name: None, updates: updates.collect() }
    }

    /// Whether a label from a peer is within the limits.
    pub(crate) fn is_valid(&self) -> bool {
        let first_name = self.first_name.iter().map(|(_, name)| &**name);
        self.updates.len() <= 2 * MAX_UPDATE_COUNT
            && self.list_renames().chain(first_name).all(|name| name.len() <= MAX_BOARD_NAME_LENGTH)
    }

    /// Removes what a write-off that its sender lacked may have outdated: the updates without a dot, and the claim to be complete.
    pub(crate) fn remove_unproven_parts(&mut self) {
        self.updates.retain(|update| update.dot.is_some());
        self.first_name.iter_mut().for_each(|(origin, _)| *origin = NameOrigin::Confirmed.min(*origin));
    }

    /// The names of all renames, whether they count or not.
    pub(crate) fn list_renames(&self) -> impl Iterator<Item = &str> {
        self.updates.iter().filter_map(LabelUpdate::get_name)
    }

    /// Whether it has a reopening, whether that counts or not.
    pub(crate) fn has_reopening(&self) -> bool {
        self.updates.iter().any(|update| update.value == LabelValue::Closed(false))
    }

    /// The union of both labels.
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.updates.extend(other.updates);
        self.updates.sort_unstable_by(|left, right| right.cmp(left));
        self.updates.dedup_by(|lower, higher| {
            (lower.stamp, &lower.value, lower.dot.or(higher.dot)) == (higher.stamp, &higher.value, higher.dot)
        });
        let mut counts = [0; 2];
        self.updates.retain(|update| {
            let count = &mut counts[usize::from(update.get_name().is_some())];
            *count += 1;
            *count <= MAX_UPDATE_COUNT
        });
        let candidates = [self.first_name.take(), other.first_name].into_iter().flatten();
        let first_name = candidates.max_by_key(|(origin, name)| {
            (*origin, self.list_renames().all(|other| other != &**name), name.clone())
        });
        Self { first_name, ..self }
    }
}

impl LabelUpdate {
    fn get_name(&self) -> Option<&str> {
        if let LabelValue::Name(name) = &self.value { Some(name) } else { None }
    }
}

impl Labels {
    /// The boards whose first name has an origin up to `max_origin`, which must be below [`NameOrigin::Confirmed`].
    pub fn collect_unconfirmed_boards(&self, max_origin: NameOrigin) -> BoardSet {
        BoardSet::union_all(self.unconfirmed[..=max_origin as usize].iter().cloned())
    }

    pub fn get_incomplete_boards(&self) -> &BoardSet {
        &self.incomplete
    }

    pub fn has_updates(&self, board: BoardId) -> bool {
        self.updates.contains_key(&board)
    }

    /// Records that the first names of `boards` have `origin`.
    fn set_origin(&mut self, origin: NameOrigin, boards: &BoardSet) {
        for (index, members) in self.unconfirmed.iter_mut().enumerate() {
            *members =
                if index == origin as usize { members.union(boards) } else { members.difference(boards) };
        }
    }

    pub(in crate::state) fn get_unconfirmed(&self) -> &[BoardSet; 2] {
        &self.unconfirmed
    }

    pub(in crate::state) fn set_unconfirmed(&mut self, unconfirmed: [BoardSet; 2]) {
        self.unconfirmed = unconfirmed;
    }

    pub(in crate::state) fn get_updates(&self) -> &OrdMap<BoardId, Arc<[LabelUpdate]>> {
        &self.updates
    }

    pub(in crate::state) fn set_updates(&mut self, board: BoardId, updates: Arc<[LabelUpdate]>) {
        if updates.iter().any(|update| update.dot.is_none()) != self.incomplete.contains(board) {
            let (boards, incomplete) = (BoardSet::from_iter([board]), &self.incomplete);
            self.incomplete = if incomplete.contains(board) {
                incomplete.difference(&boards)
            } else {
                incomplete.union(&boards)
            };
        }
        match updates.is_empty() {
            true => self.updates.remove(&board),
            false => self.updates.insert(board, updates),
        };
    }

    fn get_origin(&self, board: BoardId) -> NameOrigin {
        let mut origins = [NameOrigin::Unknown, NameOrigin::Cached].into_iter();
        origins
            .find(|&origin| self.unconfirmed[origin as usize].contains(board))
            .unwrap_or(NameOrigin::Confirmed)
    }
}

impl Directory {
    pub fn collect_label(&self, board: BoardId) -> Label {
        Label {
            first_name: self.names.get(&board).map(|name| (self.labels.get_origin(board), name.clone())),
            updates: self.labels.updates.get(&board).map_or(Vec::new(), |updates| updates.to_vec()),
        }
    }

    /// Replaces the label of each board in `labels`.
    pub(super) fn set_labels(&mut self, labels: Vec<(BoardId, Label)>) {
        let mut named = Vec::new();
        for (board, label) in labels {
            if let Some((origin, name)) = label.first_name {
                named.push((origin, board));
                // Replicas in one process share the map until one writes to it.
                if self.names.get(&board) != Some(&name) {
                    self.names.insert(board, name);
                }
            }
            self.labels.set_updates(board, label.updates.into());
        }
        named.sort_unstable();
        for group in named.chunk_by(|left, right| left.0 == right.0) {
            let boards = group.iter().map(|(_, board)| *board).collect();
            self.labels.set_origin(group[0].0, &boards);
            self.boards = self.boards.union(&boards);
        }
    }
}

impl State {
    /// The name that clients see. That of a shown board follows the visible cut.
    pub fn get_board_name(&self, board: BoardId) -> Option<&str> {
        let Ok(slots) = self.get_board(board) else { return self.get_latest_name(board) };
        slots.list_updates().find_map(|(_, update)| update.name).or(self
            .directory
            .names()
            .get(&board)
            .map(AsRef::as_ref))
    }

    /// The name of the greatest known rename of `board` that counts, or else its first name.
    pub fn get_latest_name(&self, board: BoardId) -> Option<&str> {
        let renamed = self.list_counted_updates(board).find_map(LabelUpdate::get_name);
        renamed.or(self.directory.names().get(&board).map(AsRef::as_ref))
    }

    /// The stamp of the closing or reopening of `board` that clients see, and whether it is a closing.
    pub fn find_closed_value(&self, board: BoardId) -> Option<(Stamp, bool)> {
        match self.get_board(board) {
            Ok(slots) => slots.list_updates().find_map(|(stamp, update)| Some((stamp, update.closed?))),
            Err(_) => self.list_counted_updates(board).find_map(|update| match update.value {
                LabelValue::Closed(is_closed) => Some((update.stamp, is_closed)),
                LabelValue::Name(_) => None,
            }),
        }
    }

    /// The label of `board` without the updates that have no dot, unless the board proves that they are not written off.
    pub fn collect_proven_label(&self, board: BoardId) -> Label {
        let slots = self.boards().get(&board).filter(|_| !self.replacements.shows_written_off());
        let (proven, mut label) =
            (slots.map(Label::from_board).unwrap_or_default(), self.directory.collect_label(board));
        label.updates.retain(|update| update.dot.is_some() || proven.updates.contains(update));
        label
    }

    /// Removes the updates that a new write-off may concern without naming their dot.
    pub(in crate::state) fn remove_unproven_updates(&mut self) {
        let incomplete = self.directory.labels.incomplete.clone();
        for board in incomplete.iter() {
            let updates = self.collect_proven_label(board).updates;
            self.directory.labels.set_updates(board, updates.into());
        }
        self.directory.labels.incomplete = incomplete;
    }

    /// The updates of `board` whose entries are neither lost nor void, descending.
    fn list_counted_updates(&self, board: BoardId) -> impl Iterator<Item = &LabelUpdate> {
        let updates =
            self.directory.labels.updates.get(&board).into_iter().flat_map(|updates| updates.iter());
        updates.filter(|update| {
            update
                .dot
                .is_none_or(|dot| !self.is_lost(dot) && !self.replacements.excluded_dots().contains(dot))
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{DeviceId, WriterId};

    fn generate_label() -> impl Strategy<Value = Label> {
        let name = || prop::sample::select(&["A", "B", "C"][..]);
        let origin =
            prop::sample::select(&[NameOrigin::Unknown, NameOrigin::Cached, NameOrigin::Confirmed][..]);
        let update = (1..9u64, prop::option::of(name()), any::<Option<bool>>(), prop::option::of(1..3u32))
            .prop_map(|(stamp, name, closed, sequence)| {
                let dot = sequence.map(|sequence| Dot::new(WriterId::new(DeviceId(1), 1), sequence));
                Label::from_update(Stamp::from_bits(stamp), BoardUpdate { name, closed }, dot)
            });
        (prop::option::of((origin, name().prop_map(Arc::from))), prop::collection::vec(update, 0..12))
            .prop_map(|(first_name, updates)| {
                updates.into_iter().fold(Label { first_name, updates: Vec::new() }, Label::merge)
            })
    }

    proptest! {
        #[test]
        fn labels_merge_in_any_order(first in generate_label(), second in generate_label(), third in generate_label()) {
            let merged = first.clone().merge(second.clone());
            prop_assert!(merged.is_valid());
            prop_assert_eq!(&merged, &second.clone().merge(first.clone()));
            prop_assert_eq!(&merged, &merged.clone().merge(first.clone()));
            prop_assert_eq!(merged.merge(third.clone()).updates, first.merge(second.merge(third)).updates);
        }
    }
}
