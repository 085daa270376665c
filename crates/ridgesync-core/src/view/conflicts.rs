//! The conflicts that users have yet to review, and the records that accept them.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::ops::RangeBounds;

use crate::items::{
    Birth, BoardState, Conflict, ConflictId, Counter, Effect, ItemKey, SliceOperation, Slot,
    list_current_conflicts,
};
use crate::state::State;
use crate::types::serialization::compute_hash;
use crate::{BoardId, Presentation, ReplicaError, Stamp, View};

impl View {
    /// The open conflicts on `board`, ascending by item id.
    pub fn list_conflicts(&self, board: BoardId) -> Result<Vec<Conflict>, ReplicaError> {
        self.get_board(board)?;
        Ok(self.list_open_conflicts(board..=board).map(|(.., conflict)| conflict).collect())
    }

    /// The conflicts on the active boards in `boards` that no active board has accepted, ascending by board and item
    /// id. Each board that was involved records a superseded move, and only the first lists it.
    pub fn list_open_conflicts(
        &self,
        boards: impl RangeBounds<BoardId> + Clone,
    ) -> impl Iterator<Item = (ConflictId, BoardId, Conflict)> {
        self.list_keyed_conflicts(boards).map(|(_, listed)| listed)
    }

    /// Like [`View::list_open_conflicts`], with the key of each conflict's item. Its id alone can also name another item.
    pub fn list_keyed_conflicts(
        &self,
        boards: impl RangeBounds<BoardId> + Clone,
    ) -> impl Iterator<Item = (ItemKey<'_>, (ConflictId, BoardId, Conflict))> {
        let acceptances = LazyCell::new(|| Acceptances::from_boards(self.boards().values()));
        let mut listed = HashSet::new();
        (list_recorded_conflicts(self.0.get_client_state(), boards, self.1.as_deref()))
            .filter(|record| self.check_access(record.board).is_ok())
            .filter(move |record| !acceptances.accepts(record) && listed.insert(record.identity))
            .map(|mut record| {
                if let Conflict::IgnoredImport { fields, .. } = &mut record.conflict {
                    self.present_fields(record.board, fields);
                }
                (record.slot.key(), (record.compute_id(), record.board, record.conflict))
            })
    }
}

/// A conflict as one board records it.
pub(crate) struct ConflictRecord<'a> {
    board: BoardId,
    /// Unlike the id, it is derived from the item's key, so a suffix does not change it.
    identity: u64,
    slot: &'a Slot,
    conflict: Conflict,
}

impl<'a> ConflictRecord<'a> {
    fn new(board: BoardId, slot: &'a Slot, conflict: Conflict) -> Self {
        let record = Self { board, identity: 0, slot, conflict };
        Self { identity: record.compute_identity(slot.key().birth), ..record }
    }

    fn compute_identity(&self, birth: Birth) -> u64 {
        let identity = compute_hash(&(self.compute_id_with(false), birth.compute_hash()));
        match self.count_increases() {
            0 => identity,
            increase_count => compute_hash(&(identity, increase_count)),
        }
    }

    /// The counter that is below zero, if that is the conflict.
    fn find_counter(&self) -> Option<Counter<'a>> {
        let Conflict::NegativeCount { counter: name, .. } = &self.conflict else { return None };
        self.slot.parse().counters.into_iter().find(|counter| counter.name == name.as_bytes())
    }

    /// A count that returns to an accepted value has had a further increase, whatever the stamps of its additions.
    fn count_increases(&self) -> u64 {
        self.find_counter().map_or(0, |counter| counter.increase_count)
    }

    pub fn compute_id(&self) -> ConflictId {
        self.conflict.compute_id(self.board)
    }

    /// The id that the conflict has while its item has a suffix, or has none.
    fn compute_id_with(&self, has_suffix: bool) -> ConflictId {
        let mut conflict = self.conflict.clone();
        let (Conflict::SupersededMove { item, .. }
        | Conflict::DuplicateId { item, .. }
        | Conflict::NegativeCount { item, .. }
        | Conflict::IgnoredImport { item, .. }
        | Conflict::EditAfterClose { item, .. }) = &mut conflict;
        self.slot.with_suffix(has_suffix).id().clone_into(item);
        // An ignored import moves with its task, and so does its acceptance.
        let is_moving =
            matches!(conflict, Conflict::IgnoredImport { .. }) && self.slot.key().birth.board().is_some();
        conflict.compute_id(if is_moving { BoardId::default() } else { self.board })
    }

    /// The stamp of the latest write that has led to the conflict. A later write with the same outcome is a new conflict.
    fn find_stamp(&self) -> Stamp {
        let data = self.slot.parse();
        let stamp = match &self.conflict {
            Conflict::SupersededMove { .. } | Conflict::IgnoredImport { .. } => None,
            Conflict::NegativeCount { .. } => self.find_counter().map(|counter| counter.changed),
            Conflict::EditAfterClose { .. } if self.slot.is_located() => data.list_stamps().max(),
            // The winning key of a departed task also follows its moves between other boards.
            Conflict::EditAfterClose { .. } | Conflict::DuplicateId { .. } => {
                data.list_stored_keys().iter().find(|key| key.board == Some(self.board)).map(|key| key.stamp)
            }
        };
        stamp.unwrap_or_default()
    }

    pub fn get_key(&self) -> ItemKey<'a> {
        self.slot.key()
    }

    /// Whether `operation`, from this board's slice of an entry with `entry_stamp`, is one of the writes that
    /// [`ConflictRecord::find_stamp`] stands for.
    pub fn is_caused_by(&self, entry_stamp: Stamp, operation: &SliceOperation<'_>) -> bool {
        operation.key() == self.slot.key()
            && match (&self.conflict, &operation.effect) {
                (Conflict::NegativeCount { counter, .. }, Effect::Update { deltas, .. }) => {
                    deltas.iter().any(|delta| delta.name == counter.as_bytes())
                }
                (Conflict::DuplicateId { .. }, _) => operation.get_stamp(entry_stamp) == self.find_stamp(),
                (_, effect) => !effect.is_maintenance(),
            }
    }

    /// The boards, stored here or not, that are known to be involved.
    pub fn list_involved_boards(&self) -> Vec<BoardId> {
        let mut boards = vec![self.board];
        if matches!(self.conflict, Conflict::SupersededMove { .. }) {
            let data = self.slot.parse();
            boards
                .extend(data.list_stored_keys().iter().filter_map(|key| key.board).chain(data.birth.board()));
        }
        boards
    }

    /// The keys and values of the acceptances that close this conflict. Release 0.4.0 reads only the one whose key is the
    /// id, and ignores its value.
    pub fn build_acceptances(&self) -> [(String, bool); 2] {
        // A transfer or a repair can remove the arrival of a departed task here and not elsewhere. Its winner is never lower.
        let has_left = matches!(self.conflict, Conflict::EditAfterClose { .. }) && !self.slot.is_located();
        let winner = self.slot.parse().location().filter(|_| has_left);
        let stamp = winner.map_or_else(|| self.find_stamp(), |key| key.stamp);
        [
            (format!("{:016x} {}", self.identity, stamp.to_text()), true),
            (self.compute_id().to_string(), false),
        ]
    }
}

/// The stamps up to which conflicts are accepted.
#[derive(Default)]
struct Acceptances {
    by_identity: HashMap<u64, Stamp>,
    /// Release 0.4.0 stored only the id, so these have the stamp of the acceptance itself.
    by_id: HashMap<ConflictId, Stamp>,
}

impl Acceptances {
    fn from_boards<'a>(boards: impl Iterator<Item = &'a BoardState>) -> Self {
        let mut acceptances = Self::default();
        let parse_key = |key: &str| {
            let (identity, stamp) = key.split_once(' ')?;
            Some((u64::from_str_radix(identity, 16).ok()?, Stamp::from_text(stamp)?))
        };
        for (key, write_stamp) in boards.flat_map(BoardState::list_acceptances) {
            let (latest, stamp) = match (parse_key(key), key.parse()) {
                (Some((identity, stamp)), _) => (acceptances.by_identity.entry(identity).or_default(), stamp),
                (_, Ok(id)) => (acceptances.by_id.entry(id).or_default(), write_stamp),
                _ => continue,
            };
            *latest = stamp.max(*latest);
        }
        acceptances
    }

    fn accepts(&self, record: &ConflictRecord<'_>) -> bool {
        let ids = match record.conflict {
            Conflict::SupersededMove { .. } => {
                [false, true].map(|has_suffix| record.compute_id_with(has_suffix))
            }
            _ => [record.compute_id(); 2],
        };
        let by_id = ids.iter().filter_map(|id| self.by_id.get(id)).filter(|_| record.count_increases() == 0);
        // The author of an acceptance can have shown the task before its translation.
        let untranslated =
            record.get_key().birth.is_translated().then(|| record.compute_identity(Birth::Unknown));
        let identities = untranslated.iter().chain([&record.identity]);
        let stamps = by_id.chain(identities.filter_map(|identity| self.by_identity.get(identity)));
        stamps.max().is_some_and(|&stamp| record.find_stamp() <= stamp)
    }
}

/// The open conflicts on `board` whose id an acceptance of release 0.4.0 names.
pub(crate) fn list_reopened_conflicts(state: &State, board: BoardId) -> Vec<ConflictRecord<'_>> {
    let acceptances = Acceptances::from_boards(state.boards().get(&board).into_iter());
    if acceptances.by_id.is_empty() {
        return Vec::new();
    }
    (list_recorded_conflicts(state, board..=board, None))
        .filter(|record| {
            acceptances.by_id.contains_key(&record.compute_id())
                && record.count_increases() == 0
                && !acceptances.accepts(record)
        })
        .collect()
}

/// The conflicts on the active boards in `boards`, accepted or not. Without a `presentation`, each item of a closed board with sealed
/// values counts as edited.
pub(crate) fn list_recorded_conflicts<'a>(
    state: &'a State,
    boards: impl RangeBounds<BoardId>,
    presentation: Option<&'a dyn Presentation>,
) -> impl Iterator<Item = ConflictRecord<'a>> {
    let shown =
        state.get_repaired_boards().range(boards).filter(|(board, _)| !state.hidden().contains(**board));
    shown.flat_map(move |(&board, slots)| {
        let mut conflicts = list_current_conflicts(state.get_repaired_boards(), board);
        if state.replica_set().closings().get_closing(board).has_edits_after_close {
            let decrypted = presentation.and_then(|presentation| presentation.get_decrypted_board(board));
            conflicts.extend(slots.list_edits_after_close(decrypted));
            conflicts.sort_by(|(_, left), (_, right)| left.item().cmp(right.item()));
        }
        conflicts.into_iter().map(move |(slot, conflict)| ConflictRecord::new(board, slot, conflict))
    })
}
