//! Translates the operations on an id that several items have had.
//!
//! Earlier releases merged such items in one slot, so a move or a repair can have the values and keys of another task. Such a
//! move gets the values of its own task, and such a repair is dropped.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::{SmallVec, smallvec};

use super::attribution::{Attribution, BoardEvent, ItemId, Operations};
use super::task_history::{CausalPast, EntryId, find_written_key};
use crate::causality::Ancestry;
use crate::items::expiry::FINAL_DELETE_FIELD;
use crate::items::reserved_names::{SHARED_FIELD, format_former_birth, is_identity_marker};
use crate::items::{
    Birth, Content, Effect, Location, Register, SliceOperation, StampedField, ValueRef, parse_slice,
};
use crate::store::StoreError;
use crate::{BoardId, Dot, Stamp};

/// Calls `emit` with the dot, the board and each operation of the translation of `log`, which has all encoded operations on one id,
/// ascending by entry. With `may_lack_create`, one of its creates can be written off.
pub(super) fn translate_namesakes(
    log: &[(EntryId, BoardId, Vec<u8>)],
    ancestry: &mut Ancestry<'_>,
    may_lack_create: bool,
    mut emit: impl FnMut(Dot, BoardId, &SliceOperation<'_>),
) -> Result<(), StoreError> {
    let births = log.iter().flat_map(|(.., bytes)| parse_slice(bytes)).map(|operation| operation.birth);
    let marker_names =
        births.filter(|birth| birth.is_former()).map(|birth| (birth, format_former_birth(birth))).collect();
    let attribution = Attribution::new(CausalPast::new(ancestry), may_lack_create);
    let mut namesakes = Namesakes { attribution, marker_names: &marker_names };
    for encoded in log.chunk_by(|left, right| left.0 == right.0) {
        let operations =
            encoded.iter().filter_map(|(_, board, bytes)| Some((*board, parse_slice(bytes).next()?)));
        let (operations, (stamp, dot)) = (operations.collect(), encoded[0].0);
        namesakes.attribution.past.head = (stamp, dot);
        namesakes.attribution.excluded_births = namesakes.list_excluded_births(&operations);
        let translated = namesakes.translate_entry(&operations);
        translated.iter().for_each(|(board, operation)| emit(dot, *board, operation));
        namesakes.attribution.record_entry(&translated);
    }
    namesakes.attribution.past.finish()
}

struct Namesakes<'a, 'p, 's> {
    attribution: Attribution<'a, 'p, 's>,
    /// The name of the tombstone for each former birth.
    marker_names: &'a BTreeMap<Birth, Vec<u8>>,
}

impl<'a> Namesakes<'a, '_, '_> {
    fn translate_entry(&self, operations: &Operations<'a>) -> Operations<'a> {
        let (mut translated, mut repairs) = (Operations::new(), Vec::new());
        for logged @ (board, operation) in operations {
            let board = *board;
            match &operation.effect {
                _ if !operation.birth.is_untranslated() || operation.is_on_supply() => {
                    translated.push(logged.clone())
                }
                Effect::Create { .. } if operation.birth == Birth::Unknown => {
                    let birth = Birth::from_released_create(board, operation.incarnation);
                    translated.push((board, operation.clone().assign_birth(birth)));
                }
                Effect::MoveIn { content, .. } => {
                    self.translate_move(operations, (board, operation), content, &mut translated)
                }
                Effect::MoveOut { to, .. } if find_arrival(operations, *to, operation.birth).is_some() => {}
                // Release 0.3 wrote a delete as a move if its transaction created the id on another board.
                Effect::MoveOut { .. } => {
                    translated.push(build_delete(self.identify_item(board, operation), board, operation))
                }
                Effect::Delete { .. }
                    if operation.birth == Birth::Unknown && has_succession(operations, board) => {}
                effect if effect.is_maintenance() => repairs.push(logged),
                _ => translated.push((board, self.translate_edit(board, operation))),
            }
        }
        translated.extend(
            operations.iter().filter_map(|(board, operation)| self.delete_replaced(*board, operation)),
        );
        self.translate_repairs(&repairs, &mut translated);
        // A slice has one operation for each key. The first is that of a client.
        translated.sort_by_key(|(board, operation)| (*board, operation.birth));
        translated.dedup_by_key(|(board, operation)| (*board, operation.birth));
        translated
    }

    /// The tasks that the author of `operations` showed beside one without a birth, each with its board. The arrival of that one
    /// can be written off, and a slice has only one operation for each task.
    fn list_excluded_births(&self, operations: &Operations<'a>) -> Vec<(BoardId, Birth)> {
        let find_birth = |&(board, ref operation): &(BoardId, SliceOperation<'a>)| {
            let birth = match operation.birth {
                _ if !operation.is_subject() || has_succession(operations, board) => return None,
                Birth::Unknown => {
                    operation
                        .facts
                        .filter(|facts| facts.has_suffix && self.lacks_arrival(board, operation))?;
                    let mut tasks = self.attribution.list_tasks();
                    let mut find_located =
                        || tasks.find(|(_, history)| history.is_located(board, &self.attribution.past));
                    find_located().filter(|_| find_located().is_none())?.0.0
                }
                birth if birth.is_former() => self.identify_item(board, operation).0,
                birth => birth,
            };
            Some((board, birth))
        };
        let has_unknown = operations.iter().any(|(_, operation)| operation.birth == Birth::Unknown);
        operations.iter().filter(|_| has_unknown).filter_map(find_birth).collect()
    }

    /// Whether `operation` on `board` names an arrival that the log lacks.
    fn lacks_arrival(&self, board: BoardId, operation: &SliceOperation<'a>) -> bool {
        operation.facts.is_some_and(|facts| {
            let mut events = self.attribution.list_events(board);
            facts.ended_move != Stamp::ZERO
                && events.all(|event| event.key.rank() != (facts.ended_move, Some(board)))
        })
    }

    /// The translation of the edit or the delete `operation` on `board`. If the log lacks the arrival that it names, the result
    /// [may be misattributed](SliceOperation::may_be_misattributed), and an edit keeps that name.
    fn translate_edit(&self, board: BoardId, operation: &SliceOperation<'a>) -> SliceOperation<'a> {
        let mut translated = self.assign_item(operation, self.identify_item(board, operation));
        if self.lacks_arrival(board, operation) && translated.birth != Birth::Unknown {
            translated.facts = operation.facts.filter(|_| !operation.effect.is_delete());
        }
        translated
    }

    /// Appends both halves of each move that `arrival` on `board`, which has `content`, stands for. Release 0.3 wrote one
    /// operation for each board, so an arrival can have several departures, or none.
    fn translate_move(
        &self,
        operations: &Operations<'a>,
        (board, arrival): (BoardId, &SliceOperation<'a>),
        content: &Content<'a>,
        translated: &mut Operations<'a>,
    ) {
        let is_departure = |(_, other): &&(BoardId, SliceOperation<'a>)| {
            other.birth == arrival.birth && matches!(other.effect, Effect::MoveOut { to, .. } if to == board)
        };
        let marker_name = self.get_marker_name(arrival.birth);
        let identify_task = |(source, departure): &(BoardId, SliceOperation<'a>)| {
            let marker_name = marker_name.filter(|_| !has_succession(operations, *source));
            self.attribution.identify_item((*source, departure), marker_name, Some(content))
        };
        let mut sources = Vec::from_iter(operations.iter().filter(is_departure));
        if sources.is_empty() {
            let others = operations.iter().filter(|(other, _)| *other != board);
            sources.extend(
                others.max_by_key(|other| self.attribution.fits_content(identify_task(other), content)),
            );
        }
        for logged @ (source, departure) in sources {
            let task = identify_task(logged);
            let mut halves = [departure, arrival].map(|operation| self.assign_item(operation, task));
            if marker_name.is_some() || !is_departure(&logged) || !self.accepts_content(task, content, &[]) {
                let stamp = arrival.get_stamp(self.attribution.past.head.0);
                let mut own = self.collect_own_content(task, content, stamp);
                let marker = marker_name.map(|name| create_marker(name, own.created));
                own.merge_fields(board, marker.into_iter());
                let mut listed = Content::default();
                if content.has_addresses() {
                    own.fields.iter_mut().for_each(|field| field.arrival = stamp);
                    listed.absent = own.without_values(board).absent;
                }
                halves[0].effect = Effect::MoveOut { to: board, content: listed };
                halves[1].effect = Effect::MoveIn { content: own };
                halves.iter_mut().for_each(|half| half.stated_count = None);
            }
            translated.extend([*source, board].into_iter().zip(halves));
        }
    }

    /// The values of `task` in the causal past, and those that a move with `content` has written with its `stamp`.
    fn collect_own_content(&self, task: ItemId, content: &Content<'a>, stamp: Stamp) -> Content<'a> {
        let history = self.attribution.get_history(task);
        let mut own =
            history.map(|history| history.collect_content(&self.attribution.past)).unwrap_or_default();
        // After the write-off of its create, only the move has the task's values.
        let has_create = own.created != Stamp::ZERO;
        own.created = if has_create { own.created } else { content.created };
        let fields = content.fields.iter().filter(|field| !is_identity_marker(field.name));
        own.merge_fields(
            BoardId::default(),
            fields.filter(|field| field.stamp == stamp || !has_create).copied(),
        );
        own.fields.iter_mut().for_each(|field| field.arrival = Stamp::ZERO);
        own
    }

    /// Release 0.3 wrote no delete for an item that the same transaction replaced. The arrival then starts an incarnation.
    fn delete_replaced(
        &self,
        board: BoardId,
        arrival: &SliceOperation<'a>,
    ) -> Option<(BoardId, SliceOperation<'a>)> {
        let is_arrival = matches!(arrival.effect, Effect::Create { .. } | Effect::MoveIn { .. });
        if !is_arrival
            || arrival.incarnation != self.attribution.past.head.0
            || !self.attribution.shows_item(board)
        {
            return None;
        }
        let shown = self
            .attribution
            .find_located_item(board, |item| item.0 != Birth::Unknown || !arrival.is_on_supply())?;
        Some(build_delete(shown, board, arrival))
    }

    /// Appends those of an entry's `repairs` that have only the keys and values of one item, on all their boards. Of the
    /// others it appends the tombstones that [`Attribution`] needs.
    fn translate_repairs(&self, repairs: &[&(BoardId, SliceOperation<'a>)], translated: &mut Operations<'a>) {
        let separations = Vec::from_iter(repairs.iter().filter_map(|logged| self.record_separation(logged)));
        let is_unseparated = |item: ItemId| separations.iter().all(|(_, marker)| marker.birth != item.0);
        let (mut repairs_by_item, mut sightings) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &logged in repairs {
            repairs_by_item.entry(self.find_repaired_item(repairs, logged)).or_default().push(logged);
        }
        for (winner, repairs) in repairs_by_item {
            let is_own =
                |item: &ItemId| repairs.iter().all(|logged| self.is_own_repair(*item, logged, &repairs));
            match winner.filter(|item| is_unseparated(*item) && is_own(item)) {
                Some(item) => translated
                    .extend(repairs.iter().map(|(board, repair)| (*board, self.assign_item(repair, item)))),
                None => sightings.extend(
                    repairs.iter().filter_map(|logged| self.record_sighting(logged, winner, is_unseparated)),
                ),
            }
        }
        translated.extend(separations.iter().cloned().chain(sightings));
    }

    /// Whether `repair` on `board`, one of the `repairs` of an entry on `item`, has nothing of another item.
    fn is_own_repair(
        &self,
        item: ItemId,
        (board, repair): &(BoardId, SliceOperation<'a>),
        repairs: &[&(BoardId, SliceOperation<'a>)],
    ) -> bool {
        let Effect::Repair { content, locations, .. } = &repair.effect else { return false };
        let has_key = |key| {
            self.attribution
                .get_history(item)
                .is_some_and(|history| history.has_key(key, &self.attribution.past))
        };
        let link = Location::new(Some(*board), Stamp::ZERO);
        let is_write_back = find_written_key(self.attribution.past.head.0, *board, repair).is_some();
        repair.birth == repairs[0].1.birth
            && (item.0 != Birth::Unknown || item.1 == *board)
            && (is_write_back
                || (locations.iter().chain([&link]).all(has_key)
                    && self.accepts_content(item, content, repairs)))
    }

    /// The operation that records the former birth which `repair` on `board` has given to a task, if it has.
    fn record_separation(
        &self,
        (board, repair): &(BoardId, SliceOperation<'a>),
    ) -> Option<(BoardId, SliceOperation<'a>)> {
        let Effect::Repair { content, locations, .. } = &repair.effect else { return None };
        if repair.birth.board() != Some(*board)
            || !matches!(locations[..], [key] if key.board == Some(*board))
        {
            return None;
        }
        let (task, _) = self.attribution.list_tasks().find(|((_, origin), history)| {
            repair.birth.is_separated_from(*origin) && history.has_create(content.created)
        })?;
        // Its stamp decides which of two tasks on the board has a suffix, as that of the key did.
        let marker = create_marker(self.get_marker_name(repair.birth)?, locations[0].stamp);
        Some((*board, build_marker_repair((task, content.created), marker, SmallVec::new(), repair)))
    }

    /// The operation that records whose values the dropped `repair` has left on `board`. `winner` has its winning key.
    fn record_sighting(
        &self,
        (board, repair): &(BoardId, SliceOperation<'a>),
        winner: Option<ItemId>,
        is_unseparated: impl Fn(ItemId) -> bool,
    ) -> Option<(BoardId, SliceOperation<'a>)> {
        let Effect::Repair { content, locations, .. } = &repair.effect else { return None };
        let is_correction = locations.is_empty() && content.get_stamp(SHARED_FIELD).is_some();
        let task = match repair.birth {
            Birth::Unknown if is_correction => self
                .attribution
                .find_located_item(*board, |item| item.0 != Birth::Unknown && is_unseparated(item)),
            Birth::Unknown => self.attribution.find_shown_task(content, winner),
            _ => None,
        }?;
        // The key leads from a move out of this board back to the task's other slots.
        let history = self.attribution.get_history(task)?;
        let marker = create_marker(SHARED_FIELD, history.find_created(&self.attribution.past));
        Some((
            *board,
            build_marker_repair(
                (task, marker.stamp),
                marker,
                smallvec![history.find_arrival(&self.attribution.past)?],
                repair,
            ),
        ))
    }

    /// The item that has had the winning key of `repair`, which is among `repairs`, or the key that it writes back. Without
    /// keys, it is the item that its author saw.
    fn find_repaired_item(
        &self,
        repairs: &[&(BoardId, SliceOperation<'a>)],
        (board, repair): &(BoardId, SliceOperation<'a>),
    ) -> Option<ItemId> {
        let Effect::Repair { locations, .. } = &repair.effect else { return None };
        let Some(winner) = locations.iter().max_by_key(|key| key.rank()) else {
            return Some(self.identify_item(*board, repair))
                .filter(|item| self.attribution.get_history(*item).is_some());
        };
        let is_write_back =
            find_written_key(self.attribution.past.head.0, BoardId::default(), repair).is_some();
        let is_match = |event: &&BoardEvent| match is_write_back {
            true => event.key.stamp.successor() == winner.stamp,
            false => event.key.rank() == winner.rank(),
        };
        let boards = winner.board.into_iter().chain(locations.iter().filter_map(|key| key.board));
        let events = boards
            .chain(repairs.iter().map(|(board, _)| *board))
            .flat_map(|board| self.attribution.list_events(board));
        let seen = events.filter(is_match).filter(|event| self.attribution.has_seen(event));
        let items = BTreeSet::from_iter(seen.map(|event| event.item));
        // The keys of two tasks can be equal.
        let count_keys = |item: &ItemId| {
            let history = self.attribution.get_history(*item).filter(|_| items.len() > 1);
            locations
                .iter()
                .filter(|key| history.is_some_and(|history| history.has_key(key, &self.attribution.past)))
                .count()
        };
        items.iter().copied().max_by_key(count_keys)
    }

    /// Like [`Attribution::fits_content`], and `content` relies on no repair that the translation drops. `carried` are the
    /// operations of its entry.
    fn accepts_content(
        &self,
        item: ItemId,
        content: &Content<'a>,
        carried: &[&(BoardId, SliceOperation<'a>)],
    ) -> bool {
        let is_delivered = |register: Register<'a>| {
            is_identity_marker(register.name)
                || self
                    .attribution
                    .get_history(item)
                    .is_some_and(|history| history.has_address(&register, &self.attribution.past))
                || carried.iter().any(|(board, operation)| {
                    let other = operation
                        .effect
                        .content()
                        .and_then(|other| other.get_register(*board, register.name));
                    other.is_some_and(|other| other.value.is_some() && other.stamp == register.stamp)
                })
        };
        self.attribution.fits_content(item, content)
            && [SHARED_FIELD, FINAL_DELETE_FIELD].iter().all(|name| content.get_stamp(name).is_none())
            && content.absent.iter().all(|field| is_delivered((*field).into()))
    }

    fn get_marker_name(&self, former_birth: Birth) -> Option<&'a [u8]> {
        self.marker_names.get(&former_birth).map(Vec::as_slice)
    }

    fn identify_item(&self, board: BoardId, operation: &SliceOperation<'a>) -> ItemId {
        self.attribution.identify_item((board, operation), self.get_marker_name(operation.birth), None)
    }

    fn assign_item(&self, operation: &SliceOperation<'a>, item @ (birth, _): ItemId) -> SliceOperation<'a> {
        if birth == Birth::Unknown {
            return SliceOperation {
                incarnation: operation.incarnation,
                ..operation.clone().assign_birth(birth)
            };
        }
        let mut translated = operation.clone().assign_birth(birth);
        if self.attribution.get_history(item).is_none_or(|history| history.has_shared_slot) {
            (translated.stated_count, translated.facts) = (None, None);
        }
        translated
    }
}

fn create_marker(name: &[u8], stamp: Stamp) -> StampedField<'_> {
    StampedField::new(name, stamp, ValueRef::Null)
}

/// The repair of a task, which has the create stamp `created`, with `marker` and `locations`, at the time of `operation`.
fn build_marker_repair<'a>(
    ((birth, _), created): (ItemId, Stamp),
    marker: StampedField<'a>,
    locations: SmallVec<[Location; 2]>,
    operation: &SliceOperation<'a>,
) -> SliceOperation<'a> {
    let content = Content { created, fields: smallvec![marker], ..Content::default() };
    SliceOperation { effect: Effect::Repair { content, locations }, ..operation.clone().assign_birth(birth) }
}

/// The delete of `item` on `board`, at the time of `operation`.
fn build_delete<'a>(
    (birth, _): ItemId,
    board: BoardId,
    operation: &SliceOperation<'a>,
) -> (BoardId, SliceOperation<'a>) {
    let effect = Effect::new_delete(birth == Birth::Unknown);
    (
        board,
        SliceOperation { stated_count: None, facts: None, effect, ..operation.clone() }.assign_birth(birth),
    )
}

fn find_arrival<'o, 'a>(
    operations: &'o Operations<'a>,
    board: BoardId,
    birth: Birth,
) -> Option<&'o (BoardId, SliceOperation<'a>)> {
    operations.iter().find(|(other_board, other)| {
        (*other_board, other.birth) == (board, birth) && matches!(other.effect, Effect::MoveIn { .. })
    })
}

/// Whether `operations` have a *succession* on `source`: a move that deletes the slot without a birth, and takes its task
/// away under a former birth.
fn has_succession(operations: &Operations<'_>, source: BoardId) -> bool {
    let on_source = operations.iter().filter(|(board, _)| *board == source).map(|(_, operation)| operation);
    let is_departure = |operation: &SliceOperation<'_>| {
        operation.birth.is_successor_on(source) && matches!(operation.effect, Effect::MoveOut { .. })
    };
    on_source.clone().any(is_departure)
        && on_source
            .clone()
            .any(|operation| operation.birth == Birth::Unknown && operation.effect.is_delete())
}
