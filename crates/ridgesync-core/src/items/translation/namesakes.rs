//! Translates the operations on an id that several items have had.
//!
//! Earlier releases merged such items in one slot, so a move or a repair can have the values and keys of another task. Such a
//! move gets the values of its own task, and such a repair is dropped. Releases 0.4 and 0.5 also gave some of these tasks
//! a *former birth*, in a move or a repair. The translation of that operation records it as a tombstone, so that an
//! operation which arrives later can still name the task by it.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};

use super::task_history::{CausalPast, EntryId, TaskHistory, find_written_key, list_values};
use crate::causality::Ancestry;
use crate::items::expiry::FINAL_DELETE_FIELD;
use crate::items::reserved_names::{SHARED_FIELD, format_former_birth, is_identity_marker};
use crate::items::{
    Birth, Content, Effect, Location, Register, SliceOperation, StampedField, ValueRef, parse_slice,
};
use crate::store::StoreError;
use crate::{BoardId, Dot, Stamp};

/// The birth of a task with its board, or [`Birth::Unknown`] with the board of a supply.
type ItemId = (Birth, BoardId);

/// The name, the stamp and the value of a field.
type Version<'a> = (&'a [u8], Stamp, ValueRef<'a>);

/// The operations of one entry on the id, each with its board.
type Operations<'a> = Vec<(BoardId, SliceOperation<'a>)>;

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
    let past = CausalPast::new(ancestry);
    let mut namesakes =
        Namesakes { past, marker_names: &marker_names, may_lack_create, index: HistoryIndex::default() };
    for encoded in log.chunk_by(|left, right| left.0 == right.0) {
        let operations =
            encoded.iter().filter_map(|(_, board, bytes)| Some((*board, parse_slice(bytes).next()?)));
        let (operations, (stamp, dot)) = (operations.collect(), encoded[0].0);
        namesakes.past.head = (stamp, dot);
        let translated = namesakes.translate_entry(&operations);
        translated.iter().for_each(|(board, operation)| emit(dot, *board, operation));
        namesakes.index.record_entry((stamp, dot), translated);
    }
    namesakes.past.finish()
}

struct Namesakes<'a, 'p, 's> {
    /// That of the entry which is being translated.
    past: CausalPast<'p, 's>,
    /// The name of the tombstone for each former birth.
    marker_names: &'a BTreeMap<Birth, Vec<u8>>,
    may_lack_create: bool,
    index: HistoryIndex<'a>,
}

/// The translated entries so far.
#[derive(Default)]
struct HistoryIndex<'a> {
    items: BTreeMap<ItemId, TaskHistory<'a>>,
    /// The arrivals and departures of each board, in a causal order.
    events: HashMap<BoardId, Vec<BoardEvent>>,
    /// The items that have had each version of a field, each with an entry that has written it.
    version_owners: HashMap<Version<'a>, SmallVec<[(ItemId, EntryId); 1]>>,
}

#[derive(Clone, Copy)]
struct BoardEvent {
    entry: EntryId,
    item: ItemId,
    key: Location,
}

impl<'a> HistoryIndex<'a> {
    fn record_entry(&mut self, entry: EntryId, mut operations: Operations<'a>) {
        let find_key = |board, operation: &SliceOperation<'_>| find_written_key(entry.0, board, operation);
        // An item leaves a board before the same transaction brings another.
        operations.sort_by_key(|(board, operation)| {
            find_key(*board, operation).is_some_and(|key| key.board == Some(*board))
        });
        for (board, operation) in operations {
            let item = get_item_id(operation.birth, board);
            let history = self.items.entry(item).or_default();
            history.record_operation(entry, board, &operation);
            for field in list_values(entry.0, &operation) {
                // A move can carry a value whose entry is written off.
                if field.stamp == operation.get_stamp(entry.0)
                    || is_identity_marker(field.name)
                    || !history.has_version(&field)
                {
                    self.version_owners
                        .entry((field.name, field.stamp, field.value))
                        .or_default()
                        .push((item, entry));
                    history.add_version(field, entry);
                }
                history.has_shared_slot |= is_identity_marker(field.name);
            }
            let Some(key) = find_key(board, &operation) else { continue };
            let events = self.events.entry(board).or_default();
            for item in
                events.last().filter(|last| last.item != item).iter().flat_map(|last| [last.item, item])
            {
                self.items.entry(item).or_default().has_shared_slot = true;
            }
            events.push(BoardEvent { entry, item, key });
        }
    }

    /// The events on `board`, latest first.
    fn list_events(&self, board: BoardId) -> impl Iterator<Item = &BoardEvent> + Clone {
        self.events.get(&board).into_iter().flatten().rev()
    }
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
                Effect::MoveOut { .. } => translated.push(build_delete(
                    self.identify_item(board, operation, None),
                    board,
                    operation,
                )),
                Effect::Delete { .. }
                    if operation.birth == Birth::Unknown && has_succession(operations, board) => {}
                effect if effect.is_maintenance() => repairs.push(logged),
                _ => translated
                    .push((board, self.assign_item(operation, self.identify_item(board, operation, None)))),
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
        let identify_task = |source| {
            let birth = if has_succession(operations, source) { Birth::Unknown } else { arrival.birth };
            self.identify_item(source, &SliceOperation { birth, ..arrival.clone() }, Some(content))
        };
        let mut sources = Vec::from_iter(operations.iter().filter(is_departure));
        if sources.is_empty() {
            let others = operations.iter().filter(|(other, _)| *other != board);
            sources.extend(others.max_by_key(|(other, _)| self.fits_content(identify_task(*other), content)));
        }
        for logged @ (source, departure) in sources {
            let (task, is_succession) = (identify_task(*source), has_succession(operations, *source));
            let mut halves = [departure, arrival].map(|operation| self.assign_item(operation, task));
            if is_succession || !is_departure(&logged) || !self.accepts_content(task, content, &[]) {
                let stamp = arrival.get_stamp(self.past.head.0);
                let history = self
                    .index
                    .items
                    .get(&task)
                    .filter(|history| history.find_created(&self.past) != Stamp::ZERO);
                let mut own =
                    history.map_or_else(|| content.clone(), |history| history.collect_content(&self.past));
                own.absent.clear();
                own.fields.retain(|field| !is_identity_marker(field.name));
                let written = content.fields.iter().copied().filter(|field| field.stamp == stamp);
                let marker = self.create_marker(arrival.birth, own.created).filter(|_| is_succession);
                own.merge_fields(board, written.chain(marker));
                own.fields.iter_mut().for_each(|field| field.arrival = stamp);
                let listed = Content { created: Stamp::ZERO, ..own.without_values(board) };
                halves[0].effect = Effect::MoveOut { to: board, content: listed };
                halves[1].effect = Effect::MoveIn { content: own };
                halves.iter_mut().for_each(|half| half.stated_count = None);
            }
            translated.extend([*source, board].into_iter().zip(halves));
        }
    }

    /// Release 0.3 wrote no delete for an item that the same transaction replaced. The arrival then starts an incarnation.
    fn delete_replaced(
        &self,
        board: BoardId,
        arrival: &SliceOperation<'a>,
    ) -> Option<(BoardId, SliceOperation<'a>)> {
        let is_arrival = matches!(arrival.effect, Effect::Create { .. } | Effect::MoveIn { .. });
        if !is_arrival || arrival.incarnation != self.past.head.0 {
            return None;
        }
        let shown = self.select_item(self.list_occupants(board), board, None)?;
        let is_replaced = self.index.items[&shown].is_located(board, &self.past)
            && !(shown.0 == Birth::Unknown && arrival.is_on_supply());
        is_replaced.then(|| build_delete(shown, board, arrival))
    }

    /// Appends those of an entry's `repairs` that have only the keys and values of one item, on all their boards.
    fn translate_repairs(&self, repairs: &[&(BoardId, SliceOperation<'a>)], translated: &mut Operations<'a>) {
        let (mut repairs_by_item, mut markers) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &logged @ (board, repair) in repairs {
            markers.extend(self.record_separation(*board, repair));
            if let Some(item) = self.find_repaired_item(repairs, logged) {
                repairs_by_item.entry(item).or_default().push(logged);
            }
        }
        for (item, repairs) in repairs_by_item {
            let history = &self.index.items[&item];
            let is_own = |(board, repair): &&(BoardId, SliceOperation<'a>)| {
                let Effect::Repair { content, locations, .. } = &repair.effect else { return false };
                let is_write_back = find_written_key(self.past.head.0, *board, repair).is_some();
                repair.birth == repairs[0].1.birth
                    && (item.0 != Birth::Unknown || item.1 == *board)
                    && (is_write_back
                        || (locations.iter().all(|key| history.has_key(key, &self.past))
                            && history.has_key(&Location::new(Some(*board), Stamp::ZERO), &self.past)
                            && self.accepts_content(item, content, &repairs)))
            };
            if repairs.iter().all(is_own) && markers.iter().all(|(_, marker)| marker.birth != item.0) {
                translated
                    .extend(repairs.iter().map(|(board, repair)| (*board, self.assign_item(repair, item))));
            }
        }
        translated.extend(markers);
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
            return Some(self.identify_item(*board, repair, None))
                .filter(|item| self.index.items.contains_key(item));
        };
        let is_write_back = find_written_key(self.past.head.0, BoardId::default(), repair).is_some();
        let is_match = |event: &&BoardEvent| match is_write_back {
            true => event.key.stamp.successor() == winner.stamp,
            false => event.key.rank() == winner.rank(),
        };
        let boards = winner.board.into_iter().chain(locations.iter().filter_map(|key| key.board));
        let events = boards
            .chain(repairs.iter().map(|(board, _)| *board))
            .flat_map(|board| self.index.list_events(board));
        let items = BTreeSet::from_iter(events.filter(is_match).map(|event| event.item));
        // The keys of two tasks can be equal.
        let count_keys = |item: &ItemId| {
            let history = &self.index.items[item];
            locations.iter().filter(|key| items.len() > 1 && history.has_key(key, &self.past)).count()
        };
        items.iter().copied().max_by_key(count_keys)
    }

    /// The operation that records the former birth which `repair` on `board` has given to a task, if it has.
    fn record_separation(
        &self,
        board: BoardId,
        repair: &SliceOperation<'a>,
    ) -> Option<(BoardId, SliceOperation<'a>)> {
        let Effect::Repair { content, locations, .. } = &repair.effect else { return None };
        if repair.birth.board() != Some(board) || !matches!(locations[..], [key] if key.board == Some(board))
        {
            return None;
        }
        let (&(birth, _), _) = (self.index.items.iter()).find(|((birth, origin), history)| {
            *birth != Birth::Unknown
                && repair.birth.is_separated_from(*origin)
                && history.has_create(content.created)
        })?;
        let fields = smallvec![self.create_marker(repair.birth, content.created)?];
        let effect =
            Effect::Repair { content: Content { fields, ..Content::default() }, locations: SmallVec::new() };
        Some((board, SliceOperation { birth, effect, ..repair.clone() }))
    }

    fn create_marker(&self, former_birth: Birth, stamp: Stamp) -> Option<StampedField<'a>> {
        Some(StampedField::new(self.marker_names.get(&former_birth)?, stamp, ValueRef::Null))
    }

    /// The item that the author of `operation` saw on `board`. `content` is that of a move from there.
    fn identify_item(
        &self,
        board: BoardId,
        operation: &SliceOperation<'a>,
        content: Option<&Content<'a>>,
    ) -> ItemId {
        let (index, marker_name) = (&self.index, self.marker_names.get(&operation.birth));
        let is_on_task = marker_name.is_some() || content.is_some() || operation.effect.is_delete();
        let has_kind = |event: &&BoardEvent| !is_on_task || event.item.0 != Birth::Unknown;
        let arrivals =
            index.list_events(board).filter(has_kind).filter(|event| event.key.board == Some(board));
        let is_named = |event: &&BoardEvent| {
            marker_name.is_some_and(|name| index.items[&event.item].has_field(name, &self.past))
        };
        (self.select_item(arrivals.clone().filter(is_named), board, content))
            .or_else(|| self.select_item(self.list_occupants(board).filter(has_kind), board, content))
            .or_else(|| self.select_item(arrivals, board, content))
            .or_else(|| self.find_only_task(content))
            .unwrap_or_else(|| (Birth::from_released_create(board, operation.incarnation), board))
    }

    /// The arrivals in the author's slot without a birth on `board`, since the last departure from it.
    fn list_occupants(&self, board: BoardId) -> impl Iterator<Item = &BoardEvent> + Clone {
        let is_in_slot = |event: &&BoardEvent| {
            self.past.contains(event.entry) && !self.index.items[&event.item].has_former_birth(&self.past)
        };
        let events = self.index.list_events(board);
        let is_shared =
            events.clone().next().is_some_and(|event| self.index.items[&event.item].has_shared_slot);
        events
            .filter(move |event| !is_shared || is_in_slot(event))
            .take_while(move |event| event.key.board == Some(board))
    }

    /// The item of one of `arrivals` on `board`. A slot that has merged several shows the values of the latest create.
    fn select_item<'e>(
        &self,
        arrivals: impl Iterator<Item = &'e BoardEvent> + Clone,
        board: BoardId,
        content: Option<&Content<'a>>,
    ) -> Option<ItemId> {
        let first = arrivals.clone().next()?.item;
        if arrivals.clone().all(|event| event.item == first) {
            return Some(first);
        }
        let rank_arrival = |event: &&BoardEvent| {
            let history = &self.index.items[&event.item];
            let is_located = history.is_located(board, &self.past);
            (
                self.past.contains(event.entry),
                is_located,
                content.is_some_and(|content| self.fits_content(event.item, content)),
                is_located.then(|| history.find_created(&self.past)),
                (event.key.stamp, event.item),
            )
        };
        arrivals.max_by_key(rank_arrival).map(|event| event.item)
    }

    /// After the write-off of an arrival: the only task that `content` fits, or without that the only task with the id.
    fn find_only_task(&self, content: Option<&Content<'a>>) -> Option<ItemId> {
        let mut tasks = self.index.items.iter().filter(|&(&item, history)| {
            (item.0 != Birth::Unknown && history.find_created(&self.past).seconds() > 0)
                && content.map_or(!self.may_lack_create, |content| self.fits_content(item, content))
        });
        tasks.next().filter(|_| tasks.next().is_none()).map(|(item, _)| *item)
    }

    /// Whether `content` has the create stamp of `item`, and no value that only other items have had.
    fn fits_content(&self, item: ItemId, content: &Content<'a>) -> bool {
        let is_own = |field: &StampedField<'a>| {
            let owners = self.index.version_owners.get(&(field.name, field.stamp, field.value));
            let mut seen = owners.into_iter().flatten().filter(|(_, entry)| self.past.contains(*entry));
            owners.into_iter().flatten().all(|(owner, _)| *owner == item)
                || seen.clone().any(|(owner, _)| *owner == item)
                || seen.next().is_none()
        };
        let Some(history) = self.index.items.get(&item) else { return content.fields.iter().all(is_own) };
        (history.has_create(content.created) || history.find_created(&self.past) == Stamp::ZERO)
            && content
                .fields
                .iter()
                .all(|field| (!history.has_shared_slot && history.has_version(field)) || is_own(field))
    }

    /// Like [`Namesakes::fits_content`], and `content` relies on no repair that the translation drops. `carried` are the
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
                    .index
                    .items
                    .get(&item)
                    .is_some_and(|history| history.has_address(&register, &self.past))
                || carried.iter().any(|(board, operation)| {
                    let other = operation
                        .effect
                        .content()
                        .and_then(|other| other.get_register(*board, register.name));
                    other.is_some_and(|other| other.value.is_some() && other.stamp == register.stamp)
                })
        };
        self.fits_content(item, content)
            && [SHARED_FIELD, FINAL_DELETE_FIELD].iter().all(|name| content.get_stamp(name).is_none())
            && content.absent.iter().all(|field| is_delivered((*field).into()))
    }

    fn assign_item(&self, operation: &SliceOperation<'a>, item @ (birth, _): ItemId) -> SliceOperation<'a> {
        if birth == Birth::Unknown {
            return operation.clone();
        }
        let mut translated = operation.clone().assign_birth(birth);
        if self.index.items.get(&item).is_none_or(|history| history.has_shared_slot) {
            (translated.stated_count, translated.facts) = (None, None);
        }
        translated
    }
}

fn get_item_id(birth: Birth, board: BoardId) -> ItemId {
    (birth, birth.board().unwrap_or(board))
}

/// The delete of `item` on `board`, at the time of `operation`.
fn build_delete<'a>(
    (birth, _): ItemId,
    board: BoardId,
    operation: &SliceOperation<'a>,
) -> (BoardId, SliceOperation<'a>) {
    let effect = Effect::Delete { is_supply: birth == Birth::Unknown };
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
