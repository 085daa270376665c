//! Brings back from an archive's log what no slot has any more: a value that an expiry or a write-off has removed, and a
//! move that release 0.4 has overruled with an expired delete.

use std::collections::{BTreeMap, BTreeSet};

use super::expiry::FINAL_DELETE_FIELD;
use super::repair_scope::{MAX_CARRIED_LENGTH, MAX_UNIFORM_LENGTH, RepairScope, measure_register};
use super::reserved_names::{MERGED_FIELD, SUBSTITUTE_FIELD, Target, is_version_marker};
use super::version_dots::{derive_restored_version, get_substitute_rank};
use super::{
    Address, Birth, BoardMap, Content, Effect, Field, ItemKey, Location, Register, SliceOperation, Slot,
    SlotData, StampedField, ValueRef,
};
use crate::{BoardId, Dot, Stamp};

/// An operation in the log.
#[derive(Debug)]
pub struct LoggedOperation<'a> {
    pub(super) board: BoardId,
    /// The stamp that it writes.
    pub(super) stamp: Stamp,
    pub(crate) operation: SliceOperation<'a>,
    /// The dot and the stamp of its entry.
    pub(super) entry: (Dot, Stamp),
    /// Whether its entry has a request hash.
    pub(crate) has_request: bool,
}

impl<'a> LoggedOperation<'a> {
    /// `operation` is from the slice on `board` of an entry with `entry_stamp`.
    pub fn new(board: BoardId, entry_stamp: Stamp, operation: SliceOperation<'a>) -> Self {
        Self {
            board,
            stamp: operation.get_stamp(entry_stamp),
            operation,
            entry: (Dot::default(), entry_stamp),
            has_request: false,
        }
    }

    /// Sets the dot of its entry.
    pub fn with_dot(self, dot: Dot) -> Self {
        Self { entry: (dot, self.entry.1), ..self }
    }

    pub(crate) fn has_key(&self, key: ItemKey<'_>) -> bool {
        self.operation.key() == key
    }
}

/// What [`build_restoration`] returns.
#[derive(Debug, Default)]
pub struct Restoration {
    /// The slices of one entry, ascending by board. Once that is applied, a further call can return more.
    pub slices: Vec<(BoardId, Vec<u8>)>,
    /// Whether something is left until the log is complete.
    pub is_deferred: bool,
}

/// What follows if the log lacks an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogExtent {
    /// Nothing: it can still arrive.
    Partial,
    /// It can still arrive, but can also be written off. So a missing value gets a substitute, which a later one replaces.
    PartialWithWriteOffs,
    /// It is lost, or was never written.
    Complete,
}

/// A value in the log.
#[derive(Clone, Copy)]
pub(super) struct Version<'a> {
    pub field: StampedField<'a>,
    /// Whether the operation wrote it, and did not only carry it.
    pub is_original: bool,
}

/// Whether `slot` on `board` of an archive lacks a value, may have a substitute for one, or
/// may have lost its task to an expiry of release 0.4.
pub fn needs_restoration(boards: &BoardMap, board: BoardId, slot: &Slot) -> bool {
    let data = slot.parse();
    match data.location().map(|winner| winner.board) {
        Some(Some(_)) => slot.is_pending() || data.may_have_substitute(),
        Some(None) => find_overruled_move(boards, board, slot).is_some(),
        None => false,
    }
}

impl SlotData<'_> {
    /// Whether an archive has written a value or a tombstone of this item that no client wrote with that stamp. A late edit
    /// can lose to it, and a late move can bring it back, so each change is compared with the log.
    fn may_have_substitute(&self) -> bool {
        self.has_expired_supply_field()
            || [FINAL_DELETE_FIELD, SUBSTITUTE_FIELD]
                .iter()
                .any(|name| self.content.get_stamp(name).is_some())
    }
}

/// The board that has the task of the slot of `key` on `board`, and its slot there.
pub(super) fn find_copy<'a>(
    boards: &'a BoardMap,
    board: BoardId,
    key: ItemKey<'a>,
) -> Option<(BoardId, SlotData<'a>)> {
    let scope = RepairScope::new(boards, key.birth.board().into_iter().chain([board]), key);
    scope.slots().iter().find(|(board, slot)| slot.is_located(*board)).cloned()
}

/// Whether the task has left `slot` on `board` for a copy with a substitute. The original can arrive here, and then changes
/// no other slot.
pub(crate) fn has_substituted_copy(boards: &BoardMap, board: BoardId, slot: &Slot) -> bool {
    !slot.is_located()
        && find_copy(boards, board, slot.key()).is_some_and(|(_, copy)| copy.may_have_substitute())
}

/// Whether the task in `slot` has a tombstone that `earlier` lacks, and that can be a [substitute of release
/// 0.4](find_unmarked_substitute). Its stamp follows another, so it is not the first of its second.
pub(crate) fn may_have_unmarked_substitute(slot: &Slot, earlier: Option<&Slot>) -> bool {
    slot.is_located()
        && slot.parse().list_client_fields().any(|field| {
            field.value == Some(ValueRef::Null)
                && (field.stamp.counter() > 0 || field.stamp.has_tail())
                && earlier.is_none_or(|slot| slot.parse().content.get_stamp(field.name) != Some(field.stamp))
        })
}

/// The name of the field that `logged` removes, if an archive of release 0.4 has written it for a written-off value. It is
/// an update whose stamp directly follows one that `log` lists as absent. Once that is excluded as a lost version, it is listed with 0.
fn find_unmarked_substitute<'a>(
    logged: &LoggedOperation<'a>,
    log: &[LoggedOperation<'_>],
) -> Option<&'a [u8]> {
    let Effect::Update { fields, .. } = &logged.operation.effect else { return None };
    let [Field { name, value: ValueRef::Null }] = fields[..] else { return None };
    // A client's operation has a time only in a request, or in an entry whose stamp is ahead of that time.
    logged.operation.time.filter(|time| !logged.has_request && time.wall_s >= logged.entry.1.seconds())?;
    let lost = [(name, logged.stamp.predecessor()), (name, Stamp::ZERO)];
    let mut contents = log.iter().filter_map(|other| other.operation.effect.content());
    let is_listed =
        contents.any(|content| content.absent.iter().any(|field| lost.contains(&(field.name, field.stamp))));
    let is_write_back = log.iter().any(|other| {
        other.has_request
            && other.stamp == logged.stamp.predecessor()
            && other.entry.0.writer.device() == logged.entry.0.writer.device()
    });
    (is_listed && !is_write_back).then_some(name)
}

/// Restores the slot of `key` on `board`. `boards` must be all boards, and `log` the operations on `key` that they have
/// applied.
pub fn build_restoration(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    log: &[LoggedOperation<'_>],
    extent: LogExtent,
) -> Restoration {
    let Some(slot) = boards.get(&board).and_then(|state| state.get_slot_by_key(key)) else {
        return Restoration::default();
    };
    if let Some((board, data)) = find_copy(boards, board, key) {
        return restore_values(board, &data, log, extent);
    }
    let mut restoration = Restoration::default();
    let Some((scope, delete_stamp)) = find_overruled_move(boards, board, slot) else { return restoration };
    let is_client_delete =
        |logged: &LoggedOperation<'_>| logged.operation.effect.is_delete() && logged.stamp >= delete_stamp;
    if log.iter().any(is_client_delete) {
        return restoration;
    }
    restoration.is_deferred = extent != LogExtent::Complete;
    if !restoration.is_deferred {
        // A move beats a delete with its stamp.
        let winner = Location::new(Some(board), delete_stamp);
        for (board, operation) in scope.build_operations(winner, MAX_UNIFORM_LENGTH) {
            operation.write(&mut restoration.slices.push_mut((board, Vec::new())).1);
        }
    }
    restoration
}

/// The part of [`build_restoration`] that gives a task the values that `log` has. It needs only `board` among `boards`.
/// A pending task gets a substitute only if `boards` has each board in `log`: any other may still have the value.
pub(crate) fn build_value_restoration(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    log: &[LoggedOperation<'_>],
    extent: LogExtent,
) -> Restoration {
    let Some((board, copy)) = find_copy(boards, board, key) else { return Restoration::default() };
    let may_substitute =
        copy.content.absent.is_empty() || log.iter().all(|logged| boards.contains_key(&logged.board));
    let restoration =
        restore_values(board, &copy, log, if may_substitute { extent } else { LogExtent::Partial });
    Restoration { is_deferred: restoration.is_deferred && extent != LogExtent::Complete, ..restoration }
}

/// The slices that give the provisional `slot` on `board` the values that it lacks and `log` has. `log` has the operations on
/// its id, with any birth. There are none if the id has several creates, since only translation tells their values apart.
pub fn build_provisional_restoration(
    (board, slot): (BoardId, &Slot),
    log: &[LoggedOperation<'_>],
) -> Vec<(BoardId, Vec<u8>)> {
    let creates = log.iter().filter(|logged| matches!(logged.operation.effect, Effect::Create { .. }));
    match slot.is_pending() && slot.key().birth == Birth::Unknown && creates.count() <= 1 {
        true => restore_values(board, &slot.parse(), log, LogExtent::Partial).slices,
        false => Vec::new(),
    }
}

/// The slots of the task and the stamp of its winning delete, if that is just above the move to `board`, and the task has
/// another delete that release 0.4 may have expired. A repair of that release writes such a delete.
fn find_overruled_move<'a>(
    boards: &'a BoardMap,
    board: BoardId,
    slot: &'a Slot,
) -> Option<(RepairScope<'a>, Stamp)> {
    let key = Some(slot).filter(|slot| !slot.is_located())?.key();
    let birth_board = key.birth.board()?;
    let data = slot.parse();
    let delete = data.location().filter(|winner| winner.board.is_none())?;
    let arrival = data.locations.iter().find(|key| key.board == Some(board))?;
    if arrival.stamp.to_bits().saturating_add(1) != delete.stamp.to_bits() {
        return None;
    }
    let scope = RepairScope::new(boards, [birth_board, board].into_iter(), key);
    let mut final_deletes = scope.slots().iter().filter_map(|(_, slot)| slot.content.find_final_delete());
    let is_overruled = final_deletes
        .any(|field| field.stamp < delete.stamp || data.lost_moves.has_verdict(board))
        && scope.find_winner().is_some_and(|winner| winner.rank() == delete.rank());
    is_overruled.then_some((scope, delete.stamp))
}

/// Writes the value that `log` has for each register of `slot` that is absent or has a substitute.
///
/// A value that no operation has is replaced by a *substitute* with its stamp: the value that it overwrote, or a tombstone.
fn restore_values(
    board: BoardId,
    slot: &SlotData<'_>,
    log: &[LoggedOperation<'_>],
    extent: LogExtent,
) -> Restoration {
    let versions = collect_versions(slot, log);
    let winner = Location::find_winning_address(&slot.locations);
    let (mut content, mut length, mut restoration) = (Content::default(), 0, Restoration::default());
    let is_shown_substitute = |logged: &LoggedOperation<'_>| {
        find_unmarked_substitute(logged, log)
            .is_some_and(|name| slot.content.get_stamp(name) == Some(logged.stamp))
    };
    let mut has_substitute =
        slot.content.get_stamp(SUBSTITUTE_FIELD).is_none() && log.iter().any(is_shown_substitute);
    let substitutes = list_substitutes(log.iter());
    for register in slot.content.registers(board) {
        let is_reserved = register.name == FINAL_DELETE_FIELD || is_version_marker(register.name);
        // This copy has the winning key, so the later move that a minimum version waits for counts as empty.
        let is_awaited = |target| target != Target::Location || extent == LogExtent::Partial;
        if Target::parse(register.name).is_some_and(is_awaited)
            || register.name == MERGED_FIELD
            || (is_reserved && register.value.is_some())
            || length >= MAX_CARRIED_LENGTH
        {
            continue;
        }
        let candidates = (versions.get(register.name).into_iter().flatten())
            .filter(|version| version.field.stamp <= register.stamp);
        let get_class = |version: &Version<'_>| (version.field.stamp, version.is_original);
        let latest_class = candidates.clone().map(get_class).max();
        let is_latest = |value| {
            candidates
                .clone()
                .any(|other| Some(get_class(other)) == latest_class && other.field.value == value)
        };
        let latest_stamp = latest_class.map(|(stamp, _)| stamp);
        let is_substitute = latest_stamp != Some(register.stamp) && !is_reserved;
        // A refill of the log changes no slot, but can bring a later value.
        restoration.is_deferred |= is_substitute && extent != LogExtent::Complete;
        if register.value.is_some_and(|value| latest_class.is_none() || is_latest(value))
            || (is_substitute && extent == LogExtent::Partial)
            // A value that is shown can come from an entry that damage has removed from the log.
            || (is_substitute && extent != LogExtent::Complete && register.value.is_some_and(|value| !substitutes.contains(&(register.name, register.stamp, value))))
        {
            continue;
        }
        let value = (candidates.clone().map(|version| version.field))
            .filter(|field| Some(field.stamp) == latest_stamp && is_latest(field.value))
            .max_by_key(|field| (field.arrival, field.value))
            .map_or(ValueRef::Null, |field| field.value);
        let mut restored = Register { address: Address { board, ..winner }, value: Some(value), ..register };
        if !slot.id.is_empty() && !matches!(slot.birth, Birth::Supply { .. }) {
            restored.stamp = derive_restored_version(register.stamp, is_substitute);
        }
        // With an arrival above the winning key, the next move might not take the value along.
        if restored.rank() <= register.rank() {
            restored.stamp = register.stamp.follow_at(0);
        }
        has_substitute |= is_substitute;
        length += measure_register(&restored);
        content.push(restored);
    }
    // The entry with an earlier mark can be written off.
    if has_substitute {
        let mark = StampedField::new(SUBSTITUTE_FIELD, slot.content.created, ValueRef::Null);
        content.merge_fields(board, [StampedField { arrival: winner.stamp, ..mark }].into_iter());
    }
    restoration.slices.extend(encode_restored_values(board, slot, content));
    restoration
}

/// The slice that writes the values of `content`, if it has any, to the task in `slot` on `board`.
fn encode_restored_values<'a: 'b, 'b>(
    board: BoardId,
    slot: &SlotData<'a>,
    content: Content<'b>,
) -> Option<(BoardId, Vec<u8>)> {
    // The move can be written off while this entry is reissued. Devices of release 0.4 would repair without end if the
    // arrival of a value were then above every key.
    let winner = Location::find_winning_address(&slot.locations);
    let has_moved = winner.stamp != slot.content.created && !matches!(slot.birth, Birth::Supply { .. });
    let keys = has_moved.then(|| Location::new(Some(board), winner.stamp));
    (!content.fields.is_empty())
        .then(|| (board, slot.encode_repair_with_keys(content, keys.into_iter().collect())))
}

/// Whether `slot` has or lists a value whose version is that of a substitute.
pub(crate) fn has_substitute(slot: &Slot) -> bool {
    slot.parse()
        .content
        .registers(BoardId::default())
        .any(|register| get_substitute_rank(register.stamp).is_some())
}

/// The slice that replaces each substitute in the task of the slot of `key` on `board`, whose original is written by one of
/// the operations `reissued`, or is in `earlier`, a former state of that slot.
pub(crate) fn build_substitute_correction(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    reissued: &[LoggedOperation<'_>],
    earlier: Option<&Slot>,
) -> Option<(BoardId, Vec<u8>)> {
    let (board, copy) = find_copy(boards, board, key)?;
    let written = reissued.iter().flat_map(list_versions).filter(|version| version.is_original);
    let shown = earlier.into_iter().flat_map(|slot| slot.parse().content.fields);
    let substitutes: BTreeSet<_> = (copy.content.registers(board))
        .filter(|register| get_substitute_rank(register.stamp).is_some())
        .map(|register| (register.name, register.stamp))
        .collect();
    let originals = written.map(|version| version.field).chain(shown).filter(|field| {
        get_substitute_rank(field.stamp).is_none() && substitutes.contains(&(field.name, field.stamp))
    });
    let (arrival, mut content) = (Location::find_winning_address(&copy.locations).stamp, Content::default());
    content.merge_fields(board, originals.map(|field| StampedField { arrival, ..field }));
    encode_restored_values(board, &copy, content)
}

/// The values that `log` has for the item in `slot`, by field name.
fn collect_versions<'a>(
    slot: &SlotData<'_>,
    log: &[LoggedOperation<'a>],
) -> BTreeMap<&'a [u8], Vec<Version<'a>>> {
    let is_own = |logged: &&LoggedOperation<'_>| logged.operation.incarnation == slot.incarnation;
    let mut versions = BTreeMap::<_, Vec<_>>::new();
    let operations =
        log.iter().filter(is_own).filter(|logged| find_unmarked_substitute(logged, log).is_none());
    for version in operations.flat_map(list_versions) {
        // A tombstone without an original is a substitute, or comes from an expiry of release 0.4.
        if version.is_original || version.field.value != ValueRef::Null {
            versions.entry(version.field.name).or_default().push(version);
        }
    }
    for substitute in list_substitutes(log.iter().filter(is_own)) {
        let is_substitute = |field: StampedField<'a>| (field.name, field.stamp, field.value) == substitute;
        versions.entry(substitute.0).or_default().retain(|version| !is_substitute(version.field));
    }
    // A value without an original has then replaced a tombstone of release 0.4, and has its stamp.
    let has_final_delete = slot.content.find_final_delete().is_some();
    if slot.may_have_substitute() {
        for versions in versions.values_mut() {
            let originals = versions.iter().filter(|version| version.is_original);
            let stamps: BTreeSet<Stamp> = originals.map(|version| version.field.stamp).collect();
            // A substitute that has replaced another has a stamp just above that of the original.
            versions.retain(|Version { field, .. }| {
                let original = stamps.range(..=field.stamp).next_back();
                original == Some(&field.stamp)
                    || !(has_final_delete
                        || original.is_some_and(|stamp| stamp.seconds() == field.stamp.seconds()))
            });
        }
    }
    versions
}

/// The name, the stamp and the value of each substitute in `log`: a repair has written it together with the mark, no client
/// has written it, and it has never travelled without the mark.
fn list_substitutes<'a: 'b, 'b>(
    log: impl Iterator<Item = &'b LoggedOperation<'a>> + Clone,
) -> BTreeSet<(&'a [u8], Stamp, ValueRef<'a>)> {
    let has_mark = |logged: &LoggedOperation<'_>| {
        logged.operation.effect.content().is_some_and(|content| content.get_stamp(SUBSTITUTE_FIELD).is_some())
    };
    let to_key = |Version { field, .. }: Version<'a>| (field.name, field.stamp, field.value);
    let marked = log.clone().filter(|logged| logged.operation.effect.is_maintenance() && has_mark(logged));
    let mut substitutes: BTreeSet<_> = marked.flat_map(list_versions).map(to_key).collect();
    for logged in log {
        for version in list_versions(logged).filter(|version| version.is_original || !has_mark(logged)) {
            substitutes.remove(&to_key(version));
        }
    }
    substitutes
}

/// Whether `logged` is a write-back that returns an item, the only repair whose own stamp is that of its key.
pub(super) fn is_write_back(logged: &LoggedOperation<'_>) -> bool {
    matches!(&logged.operation.effect, Effect::Repair { locations, .. }
        if logged.operation.time.is_some() && matches!(locations[..], [key] if key.stamp == logged.stamp))
}

pub(super) fn list_versions<'a>(logged: &LoggedOperation<'a>) -> impl Iterator<Item = Version<'a>> {
    let (stamp, operation) = (logged.stamp, &logged.operation);
    let written = match &operation.effect {
        Effect::Create { fields, .. } | Effect::Update { fields, .. } | Effect::Delete { fields, .. } => {
            &fields[..]
        }
        _ => &[],
    };
    let carried = operation.effect.content().into_iter().flat_map(|content| content.fields.iter().copied());
    let is_from_client = is_write_back(logged) || !operation.effect.is_maintenance();
    (written.iter().map(move |field| operation.stamp_field(field, stamp))).chain(carried).map(move |field| {
        Version { field, is_original: is_from_client && operation.has_written(&field, stamp) }
    })
}

#[cfg(test)]
mod tests {
    use smallvec::{SmallVec, smallvec};

    use super::super::{AbsentField, BoardState, parse_slice};
    use super::*;

    #[test]
    fn a_value_that_a_move_of_an_earlier_release_left_behind_replaces_a_written_off_one() {
        let [source, lost, destination] = [1, 2, 3].map(BoardId);
        let [created, departed, arrived] = [1, 2, 3].map(|time_s| Stamp::from_bits(time_s << 24));
        let mut boards: BoardMap =
            [source, destination].into_iter().map(|board| (board, BoardState::default())).collect();
        let fields = smallvec![Field { name: b"crew", value: ValueRef::Int(7) }];
        let absent = AbsentField {
            name: b"crew",
            stamp: created,
            address: Address { stamp: arrived, board: destination },
        };
        let mut slices = Vec::new();
        for (board, stamp, stated_count, effect) in [
            (
                source,
                created,
                0,
                Effect::Create { fields, counters: SmallVec::new(), deltas: SmallVec::new() },
            ),
            (source, departed, 1, Effect::MoveOut { to: lost, content: Content::default() }),
            (
                destination,
                arrived,
                0,
                Effect::MoveIn {
                    content: Content { created, absent: smallvec![absent], ..Content::default() },
                },
            ),
        ] {
            let (stated_count, mut slice) = (Some(stated_count), Vec::new());
            SliceOperation {
                item: b"task",
                birth: Birth::Unknown,
                incarnation: Stamp::ZERO,
                stated_count,
                time: None,
                field_stamps: Vec::new(),
                dot: None,
                facts: None,
                effect,
            }
            .write(&mut slice);
            boards[&board].apply_slice(board, stamp, &slice);
            slices.push((board, stamp, slice));
        }
        let log: Vec<_> = (slices.iter())
            .flat_map(|(board, stamp, slice)| {
                parse_slice(slice).map(|operation| LoggedOperation::new(*board, *stamp, operation))
            })
            .collect();
        for (board, slice) in
            build_restoration(&boards, (destination, log[0].operation.key()), &log, LogExtent::Partial).slices
        {
            boards[&board].apply_slice(board, Stamp::from_bits(4 << 24), &slice);
        }
        let item = boards[&destination].get_item(destination, "task").expect("the task is still pending");
        assert_eq!(item.fields["crew"], 7i64.into());
    }
}
