//! Lost versions: the values and location keys of a task that only a move or a repair has brought into the log. The entry that
//! wrote them is written off, so boards that showed them would show a part of its transaction.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::expiry::FINAL_DELETE_FIELD;
use super::repair_scope::RepairScope;
use super::reserved_names::is_version_marker;
use super::restoration::{is_write_back, list_versions};
use super::{
    BoardMap, Effect, ItemKey, LoggedOperation, Register, ValueRef, parse_slice, visit_changed_slots,
};
use crate::{BoardId, EntryRef, Stamp};

/// What a write with some stamp gives a task.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Write<'a> {
    /// `None` is a delete.
    Location(Option<BoardId>),
    /// A departure from the board has ended the move with that stamp. A repair copies that as a retraction.
    Departure(BoardId),
    /// The value is `None` if it is absent.
    Field(&'a [u8], Option<ValueRef<'a>>),
    /// Any write of a client in the second of the stamp.
    Any,
}

type Version<'a> = (Stamp, Write<'a>);

/// The versions that tasks have gained between two states of the boards, and whose original has not been found.
pub(crate) struct VersionSearch<'a> {
    boards: &'a BoardMap,
    earlier: &'a BoardMap,
    hasher: foldhash::quality::FixedState,
    /// Of each version and the id of its task. Translation can change the birth. All tasks of an archive must fit in memory.
    hashes: HashSet<u64>,
    /// The hashes of the departures among them, by that of the same departure with the stamp of an unknown move.
    departures: HashMap<u64, Vec<u64>>,
}

impl<'a> VersionSearch<'a> {
    /// `earlier` must have no lost version.
    pub fn new(boards: &'a BoardMap, earlier: &'a BoardMap) -> Self {
        let mut search = Self {
            boards,
            earlier,
            hasher: Default::default(),
            hashes: HashSet::default(),
            departures: HashMap::default(),
        };
        let (mut hashes, mut departures) = (HashSet::default(), HashMap::<_, Vec<_>>::default());
        search.visit_new_versions(|_, key, _, original| {
            let hash = search.hash_version(key.id, original);
            if hashes.insert(hash) && matches!(original.1, Write::Departure(_)) {
                departures
                    .entry(search.hash_version(key.id, (Stamp::MAX, original.1)))
                    .or_default()
                    .push(hash);
            }
        });
        (search.hashes, search.departures) = (hashes, departures);
        search
    }

    pub fn is_finished(&self) -> bool {
        self.hashes.is_empty()
    }

    /// Removes the versions that a client has written in `entry`, and those that it carries if `includes_copies`.
    pub fn remove_versions(&mut self, entry: EntryRef<'_>, includes_copies: bool) {
        for (board, slice) in entry.slices() {
            for operation in parse_slice(slice) {
                let logged = LoggedOperation::new(board, entry.stamp, operation);
                for version in list_originals(&logged).chain(list_copies(&logged).filter(|_| includes_copies))
                {
                    let hash = self.hash_version(logged.operation.item, version);
                    self.hashes.remove(&hash);
                    // A departure that names no move can have ended any.
                    if version.0 == Stamp::MAX {
                        self.departures
                            .remove(&hash)
                            .iter()
                            .flatten()
                            .for_each(|hash| _ = self.hashes.remove(hash));
                    }
                }
            }
        }
    }

    /// Calls `visit` with the stamp of each remaining version, and the board and the key of a slot of its task.
    pub fn visit_remaining(&self, mut visit: impl FnMut(BoardId, ItemKey<'_>, Stamp)) {
        self.visit_new_versions(|board, key, stamp, original| {
            if self.hashes.contains(&self.hash_version(key.id, original)) {
                visit(board, key, stamp);
            }
        });
    }

    fn hash_version(&self, id: &[u8], version: Version<'_>) -> u64 {
        std::hash::BuildHasher::hash_one(&self.hasher, (id, version))
    }

    /// Calls `visit` with a board and the key of a task, the stamp of a new version, and the original that the log must have.
    fn visit_new_versions(&self, mut visit: impl FnMut(BoardId, ItemKey<'_>, Stamp, Version<'_>)) {
        visit_changed_slots(self.boards, self.earlier, |board, slot| {
            let key = slot.key();
            let Some(birth_board) = key.birth.board().filter(|_| !key.birth.is_untranslated()) else {
                return;
            };
            let [current, earlier] = [self.boards, self.earlier]
                .map(|boards| RepairScope::new(boards, [birth_board, board].into_iter(), key));
            // Only an archive writes at second 0, to create an item again or to exceed a stamp by the least amount.
            let is_new = |version: &Version<'_>| version.0.wall_s() > 0 && !earlier.has_version(*version);
            // An expiry of release 0.4, and its reversal, write values and keys at or just above the stamps of clients.
            let has_expired =
                current.slots().iter().any(|(_, slot)| slot.content.find_final_delete().is_some());
            for version @ (stamp, _) in current.list_effective_versions().filter(is_new) {
                visit(board, key, stamp, if has_expired { widen_to_second(stamp) } else { version });
            }
        });
    }
}

impl<'a> RepairScope<'a> {
    /// The winning key, the verdicts on moves, and the winning version of each field.
    fn list_effective_versions(&self) -> impl Iterator<Item = Version<'a>> {
        let winner = self.find_winner().map(|key| (key.stamp, Write::Location(key.board)));
        let marks = self.slots().iter().flat_map(|(_, slot)| slot.lost_moves.list_marks());
        let judged = self.slots().iter().filter(|(_, slot)| slot.lost_moves.count_verdicts() > 0);
        let retracted = judged.flat_map(|(_, slot)| slot.list_stored_keys()).filter(|key| key.is_retracted);
        let slots = self.slots().iter();
        let mut registers: SmallVec<[Register<'a>; 16]> =
            slots.flat_map(|(board, slot)| slot.content.registers(*board)).collect();
        registers.retain(|register| !is_version_marker(register.name) && register.name != FINAL_DELETE_FIELD);
        registers
            .sort_by(|left, right| left.name.cmp(right.name).then_with(|| right.rank().cmp(&left.rank())));
        registers.dedup_by_key(|register| register.name);
        let fields = registers.into_iter().map(|field| (field.stamp, Write::Field(field.name, field.value)));
        (winner.into_iter())
            .chain(marks.map(|(board, stamp)| (stamp, Write::Location(Some(board)))))
            .chain(retracted.filter_map(|key| Some((key.stamp, Write::Departure(key.board?)))))
            .chain(fields)
    }

    /// Whether the task has `version`, so that an earlier search has covered it. A move that was the winner is listed once it loses.
    fn has_version(&self, (stamp, write): Version<'_>) -> bool {
        self.list_effective_versions().any(|(own_stamp, own_write)| {
            own_stamp == stamp
                && match (own_write, write) {
                    (Write::Field(own_name, own_value), Write::Field(name, value)) => {
                        own_name == name && own_value.zip(value).is_none_or(|(own, value)| own == value)
                    }
                    _ => own_write == write,
                }
        })
    }
}

/// The versions that `logged` writes, and does not only carry.
fn list_originals<'a>(logged: &LoggedOperation<'a>) -> impl Iterator<Item = Version<'a>> {
    let effect = &logged.operation.effect;
    let location = match effect {
        Effect::Create { .. } | Effect::MoveIn { .. } => Some((logged.stamp, Some(logged.board))),
        Effect::Delete { .. } => Some((logged.stamp, None)),
        Effect::Repair { locations, .. } if effect.is_delete() || is_write_back(logged) => {
            Some(locations[0].rank())
        }
        _ => None,
    };
    let fields = list_versions(logged).filter(|version| version.is_original).flat_map(|version| {
        let field = version.field;
        [None, Some(field.value)].map(|value| (field.stamp, Write::Field(field.name, value)))
    });
    let ended_move = logged.operation.facts.map_or(Stamp::MAX, |facts| facts.ended_move);
    let departure = logged.operation.is_departure().then_some((ended_move, Write::Departure(logged.board)));
    let second = (!effect.is_maintenance() || is_write_back(logged)).then(|| widen_to_second(logged.stamp));
    let location = location.map(|(stamp, board)| (stamp, Write::Location(board)));
    [location, departure, second].into_iter().flatten().chain(fields)
}

fn widen_to_second<'a>(stamp: Stamp) -> Version<'a> {
    (Stamp::from_seconds(stamp.seconds()), Write::Any)
}

/// The versions that `logged` lists, with or without their values.
fn list_copies<'a>(logged: &LoggedOperation<'a>) -> impl Iterator<Item = Version<'a>> {
    let effect = &logged.operation.effect;
    let keys = match effect {
        Effect::MoveOut { to, .. } => SmallVec::<[_; 2]>::from_iter([(logged.stamp, Some(*to))]),
        Effect::Repair { locations, .. } => locations.iter().map(|key| key.rank()).collect(),
        _ => SmallVec::new(),
    };
    let fields = effect.content().into_iter().flat_map(|content| content.registers(BoardId::default()));
    let fields = fields
        .flat_map(|field| [None, field.value].map(|value| (field.stamp, Write::Field(field.name, value))));
    let versions = keys.into_iter().map(|(stamp, board)| (stamp, Write::Location(board))).chain(fields);
    versions.flat_map(|version| [version, widen_to_second(version.0)])
}
