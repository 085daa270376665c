//! Tells which of the items with one id the author of an untranslated operation saw.
//!
//! Earlier releases merged such items in one slot, which then showed the values of the latest create. Two kinds of tombstone
//! keep in the translated log what else their authors saw, so that an operation which arrives later gets the same answer:
//!
//! - Releases 0.4 and 0.5 took some tasks out of that slot, and gave them a *former birth*.
//! - A *sighting* stands for a dropped repair, after which a slot had the values of a task.

use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::task_history::{CausalPast, EntryId, TaskHistory, find_written_key, list_values};
use crate::items::reserved_names::{SHARED_FIELD, is_identity_marker};
use crate::items::{Birth, Content, Effect, Location, SliceOperation, StampedField, ValueRef};
use crate::{BoardId, Stamp};

/// The birth of a task with its board, or [`Birth::Unknown`] with the board of a supply.
pub(super) type ItemId = (Birth, BoardId);

/// The operations of one entry on the id, each with its board.
pub(super) type Operations<'a> = Vec<(BoardId, SliceOperation<'a>)>;

/// The name, the stamp and the value of a field.
type Version<'a> = (&'a [u8], Stamp, ValueRef<'a>);

/// The translated entries so far, as the author of the next one saw them.
pub(super) struct Attribution<'a, 'p, 's> {
    /// That of the next entry.
    pub past: CausalPast<'p, 's>,
    /// Whether a create of the id can be written off.
    may_lack_create: bool,
    /// The births that an operation of the next entry without a former birth cannot have, each with the board of that operation.
    pub excluded_births: Vec<(BoardId, Birth)>,
    items: BTreeMap<ItemId, TaskHistory<'a>>,
    /// The events of each board, in a causal order.
    events: HashMap<BoardId, Vec<BoardEvent>>,
    /// The items that have had each version of a field, each with an entry that has written it.
    version_owners: HashMap<Version<'a>, SmallVec<[(ItemId, EntryId); 1]>>,
}

/// A change of the items in one board's slot.
#[derive(Clone, Copy)]
pub(super) struct BoardEvent {
    pub item: ItemId,
    pub key: Location,
    entry: EntryId,
    kind: EventKind,
    /// That of a supply.
    incarnation: Stamp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum EventKind {
    /// A create, or a move of release 0.3. Of two values with equal stamps, the greater stays.
    Arrival,
    /// A later move, whose values replace those with equal stamps.
    AddressedArrival,
    Sighting,
    /// A delete of a task, or a move of release 0.3, which leaves the values in the slot.
    Departure,
    Removal,
}

impl<'a, 'p, 's> Attribution<'a, 'p, 's> {
    pub fn new(past: CausalPast<'p, 's>, may_lack_create: bool) -> Self {
        let (excluded_births, items, events, version_owners) = Default::default();
        Self { past, may_lack_create, excluded_births, items, events, version_owners }
    }

    /// Adds the translated `operations` of the next entry.
    pub fn record_entry(&mut self, operations: &Operations<'a>) {
        let (entry, mut events) = (self.past.head, Vec::new());
        for (board, operation) in operations {
            let item = (operation.birth, operation.birth.board().unwrap_or(*board));
            let history = self.items.entry(item).or_default();
            history.record_operation(entry, *board, operation);
            for field in list_values(entry.0, operation) {
                let is_marker = is_identity_marker(field.name);
                // A move can carry a value whose entry is written off.
                if operation.has_written(&field, entry.0) || is_marker || !history.has_version(&field) {
                    self.version_owners
                        .entry((field.name, field.stamp, field.value))
                        .or_default()
                        .push((item, entry));
                    history.add_version(field, entry);
                }
                history.has_shared_slot |= is_marker;
            }
            let event = classify_operation(entry.0, *board, operation);
            events.extend(event.map(|(key, kind)| {
                (*board, BoardEvent { item, key, entry, kind, incarnation: operation.incarnation })
            }));
        }
        // An item leaves a board before the same transaction brings another.
        events.sort_by_key(|(_, event)| event.brings_values());
        for (board, event) in events {
            let events = self.events.entry(board).or_default();
            for item in events
                .last()
                .filter(|last| last.item != event.item)
                .iter()
                .flat_map(|last| [last.item, event.item])
            {
                self.items.entry(item).or_default().has_shared_slot = true;
            }
            events.push(event);
        }
    }

    pub fn get_history(&self, item: ItemId) -> Option<&TaskHistory<'a>> {
        self.items.get(&item)
    }

    pub fn list_tasks(&self) -> impl Iterator<Item = (ItemId, &TaskHistory<'a>)> {
        self.items.iter().filter(|(item, _)| item.0 != Birth::Unknown).map(|(item, history)| (*item, history))
    }

    /// The events on `board`, latest first.
    pub fn list_events(&self, board: BoardId) -> impl Iterator<Item = &BoardEvent> + Clone {
        self.events.get(&board).into_iter().flatten().rev()
    }

    /// The item that the author of `operation` saw on `board`. `marker_name` is that of the former birth by which the author
    /// named it, and `content` is that of a move from there.
    pub fn identify_item(
        &self,
        (board, operation): (BoardId, &SliceOperation<'a>),
        marker_name: Option<&[u8]>,
        content: Option<&Content<'a>>,
    ) -> ItemId {
        let is_on_task = marker_name.is_some() || content.is_some() || operation.effect.is_delete();
        let is_allowed =
            |item: ItemId| marker_name.is_some() || !self.excluded_births.contains(&(board, item.0));
        let is_candidate = |event: &&BoardEvent| {
            (event.item.0 != Birth::Unknown || (!is_on_task && event.incarnation == operation.incarnation))
                && is_allowed(event.item)
        };
        let arrivals = self.list_events(board).filter(is_candidate).filter(|event| event.brings_values());
        // An operation of this release also names the arrival that its author saw.
        let is_named = |event: &&BoardEvent| match (marker_name, operation.facts) {
            (Some(name), _) => self.items[&event.item].has_field(name, &self.past),
            (_, facts) => facts.is_some_and(|facts| (facts.ended_move, Some(board)) == event.key.rank()),
        };
        let is_located = |event: &&BoardEvent| self.items[&event.item].is_located(board, &self.past);
        let slot = (board, operation.incarnation);
        let item = (self.select_item(arrivals.clone().filter(is_named), slot))
            .or_else(|| self.select_item(self.list_occupants(board).filter(is_candidate), slot))
            .or_else(|| self.select_item(arrivals.clone().filter(is_located), slot))
            .or_else(|| self.select_item(arrivals.clone(), slot));
        let arrival_stamp =
            operation.facts.map(|facts| facts.ended_move).filter(|stamp| *stamp != Stamp::ZERO);
        let create_item = |incarnation| (Birth::from_released_create(board, incarnation), board);
        let own_item = Some(create_item(operation.incarnation))
            .filter(|item| is_allowed(*item))
            .unwrap_or_else(|| create_item(arrival_stamp.unwrap_or(self.past.head.0)));
        match (item, content) {
            // A correction of release 0.5 left the other task's create stamp, and its stamps on equal values.
            (Some(item), Some(content))
                if content.get_stamp(SHARED_FIELD).is_none() && !self.fits_content(item, content) =>
            {
                let seen = arrivals.filter(|event| self.past.contains(event.entry));
                let item = self
                    .select_by_values(seen.map(|event| event.item).chain([item]), content)
                    .unwrap_or(item);
                // A move also has the values of an item that its destination showed.
                let is_unmixed =
                    matches!(operation.effect, Effect::MoveOut { to, .. } if !self.shows_item(to));
                if !is_unmixed || self.fits_content(item, content) {
                    return item;
                }
                // The task's arrival can be written off, and its create too.
                let has_create = self.items.values().any(|history| history.has_create(content.created));
                self.find_only_task(operation, Some(content), is_allowed).unwrap_or(if has_create {
                    item
                } else {
                    own_item
                })
            }
            _ => item.or_else(|| self.find_only_task(operation, content, is_allowed)).unwrap_or(own_item),
        }
    }

    /// Whether an entry in the causal past has brought `item` to `board`.
    pub fn has_arrival(&self, item: ItemId, board: BoardId) -> bool {
        let mut arrivals =
            self.list_events(board).filter(|event| event.item == item && event.brings_values());
        arrivals.any(|event| self.past.contains(event.entry))
    }

    /// Whether the author, who has the key of `event`, has it from there. Without a shared slot it has no other source.
    pub fn has_seen(&self, event: &BoardEvent) -> bool {
        !self.items[&event.item].has_shared_slot || self.past.contains(event.entry)
    }

    /// Whether the last create, move or delete on `board` has brought an item there.
    pub fn shows_item(&self, board: BoardId) -> bool {
        let mut events = self.list_events(board).filter(|event| event.kind != EventKind::Sighting);
        events.find(|event| self.past.contains(event.entry)).is_some_and(BoardEvent::brings_values)
    }

    /// The item that is on `board` in the slot without a birth, among those that satisfy `is_candidate`.
    pub fn find_located_item(&self, board: BoardId, is_candidate: impl Fn(ItemId) -> bool) -> Option<ItemId> {
        let located = self.list_events(board).filter(|event| {
            let history = &self.items[&event.item];
            event.brings_values()
                && is_candidate(event.item)
                && history.is_located(board, &self.past)
                && !history.has_former_birth(&self.past)
        });
        self.select_item(located, (board, Stamp::ZERO))
    }

    /// The task whose values `content` shows, if it has any of another task than `winner`.
    pub fn find_shown_task(&self, content: &Content<'a>, winner: Option<ItemId>) -> Option<ItemId> {
        let owners = content
            .fields
            .iter()
            .filter(|field| !is_identity_marker(field.name))
            .flat_map(|field| self.list_owners(field));
        let seen = owners.filter(|(item, entry)| item.0 != Birth::Unknown && self.past.contains(*entry));
        let mut items = Vec::from_iter(seen.map(|(item, _)| *item));
        items.sort();
        items.dedup();
        items.extend(winner.filter(|item| item.0 != Birth::Unknown && !items.is_empty()));
        items.into_iter().max_by_key(|item| self.count_initial_values(*item, content))
    }

    /// Whether `content` has the create stamp of `item`, and no value that only other items have had.
    pub fn fits_content(&self, item: ItemId, content: &Content<'a>) -> bool {
        let has_create = |history: &TaskHistory<'_>| {
            history.has_create(content.created) || history.find_created(&self.past) == Stamp::ZERO
        };
        self.items.get(&item).is_none_or(has_create) && self.owns_values(item, content)
    }

    fn owns_values(&self, item: ItemId, content: &Content<'a>) -> bool {
        let unshared = self.items.get(&item).filter(|history| !history.has_shared_slot);
        content.fields.iter().filter(|field| !is_identity_marker(field.name)).all(|field| {
            let mut seen = self.list_owners(field).filter(|(_, entry)| self.past.contains(*entry));
            unshared.is_some_and(|history| history.has_version(field))
                || self.list_owners(field).all(|(owner, _)| *owner == item)
                || seen.clone().any(|(owner, _)| *owner == item)
                || seen.next().is_none()
        })
    }

    fn list_owners(&self, field: &StampedField<'a>) -> std::slice::Iter<'_, (ItemId, EntryId)> {
        self.version_owners
            .get(&(field.name, field.stamp, field.value))
            .map_or(&[][..], |owners| owners)
            .iter()
    }

    fn count_initial_values(&self, item: ItemId, content: &Content<'a>) -> usize {
        let history = &self.items[&item];
        let fields = content.fields.iter().filter(|field| !is_identity_marker(field.name));
        let is_initial = |field: &&StampedField<'a>| {
            self.list_owners(field).any(|&(owner, entry)| {
                owner == item && history.is_created_by(field.stamp, entry) && self.past.contains(entry)
            })
        };
        fields.filter(is_initial).count()
    }

    /// The last of `items` that has had all values of `content`, or else the most of its initial ones.
    fn select_by_values(&self, items: impl Iterator<Item = ItemId>, content: &Content<'a>) -> Option<ItemId> {
        items.max_by_key(|item| (self.owns_values(*item, content), self.count_initial_values(*item, content)))
    }

    /// The events whose values the author's slot without a birth on `board` had.
    fn list_occupants(&self, board: BoardId) -> impl Iterator<Item = &BoardEvent> + Clone {
        let events = self.list_events(board);
        let is_shared = events.clone().next().is_some_and(|event| self.items[&event.item].has_shared_slot);
        let seen = events.filter(move |event| {
            !is_shared
                || (self.past.contains(event.entry) && !self.items[&event.item].has_former_birth(&self.past))
        });
        let mut later_entry = None;
        let current = seen.scan(false, move |is_replaced, event| {
            // An arrival in the transaction of a departure has started an incarnation.
            let is_exchange = later_entry.replace(event.entry) == Some(event.entry) && !event.brings_values();
            let was_replaced =
                std::mem::replace(is_replaced, event.kind == EventKind::Sighting || is_exchange);
            (!was_replaced && event.kind != EventKind::Removal).then_some(event)
        });
        // A repair can have removed a deleted item's values before a move with addresses has brought another.
        let mut has_later_move = false;
        current.filter(|event| event.brings_values()).filter(move |event| {
            let is_replaced = has_later_move && self.items[&event.item].is_deleted(&self.past);
            has_later_move |= event.kind == EventKind::AddressedArrival;
            !is_replaced
        })
    }

    /// How well the item of `event` fits a slot on `board` that shows `incarnation`, which is 0 if the operation has none. A greater
    /// incarnation replaces all values, whatever their stamps. A create or a move starts one, and its task keeps it.
    fn rank_incarnation(&self, event: &BoardEvent, (board, incarnation): (BoardId, Stamp)) -> (bool, bool) {
        let (history, (birth, origin)) = (&self.items[&event.item], event.item);
        let is_created_with = |incarnation| birth == Birth::from_released_create(origin, incarnation);
        if incarnation == Stamp::ZERO {
            let has_incarnation = birth != Birth::Unknown && !is_created_with(Stamp::ZERO);
            return (false, has_incarnation && history.is_located(board, &self.past));
        }
        (
            event.key.stamp == incarnation || event.incarnation == incarnation,
            is_created_with(incarnation) || history.has_arrival_at(incarnation),
        )
    }

    /// The item whose values a slot on `board` shows with `incarnation` after `arrivals`.
    fn select_item<'e>(
        &self,
        arrivals: impl Iterator<Item = &'e BoardEvent> + Clone,
        slot @ (board, _): (BoardId, Stamp),
    ) -> Option<ItemId> {
        let first = arrivals.clone().next()?.item;
        if arrivals.clone().all(|event| event.item == first) {
            return Some(first);
        }
        let rank_arrival = |event: &&BoardEvent| {
            let history = &self.items[&event.item];
            let created = history.find_created(&self.past);
            (
                (self.past.contains(event.entry), self.rank_incarnation(event, slot), created),
                (event.kind == EventKind::AddressedArrival).then_some(event.key.stamp),
                Vec::from_iter(history.list_values_at(created)),
                (history.is_located(board, &self.past), event.key.stamp, event.item),
            )
        };
        arrivals.max_by_key(rank_arrival).map(|event| event.item)
    }

    /// After the write-off of an arrival: of the tasks that satisfy `is_allowed`, the only one that `content` fits, or without
    /// that the only one.
    fn find_only_task(
        &self,
        operation: &SliceOperation<'_>,
        content: Option<&Content<'a>>,
        is_allowed: impl Fn(ItemId) -> bool,
    ) -> Option<ItemId> {
        // This release gives a task that has never moved its birth at once, so its untranslated operation follows a move.
        let may_follow_create = self.may_lack_create && operation.facts.is_none();
        let mut tasks = self.list_tasks().filter(|(item, history)| {
            is_allowed(*item)
                && history.find_created(&self.past).seconds() > 0
                && content.map_or(!may_follow_create, |content| self.fits_content(*item, content))
        });
        tasks.next().filter(|_| tasks.next().is_none()).map(|(item, _)| item)
    }
}

impl BoardEvent {
    fn brings_values(&self) -> bool {
        !matches!(self.kind, EventKind::Departure | EventKind::Removal)
    }
}

/// The key and the kind of the event that `operation` on `board` is, if its entry has `entry_stamp`.
fn classify_operation(
    entry_stamp: Stamp,
    board: BoardId,
    operation: &SliceOperation<'_>,
) -> Option<(Location, EventKind)> {
    if let Effect::Repair { content, locations, .. } = &operation.effect
        && let ([field], [], [key]) = (&content.fields[..], &content.absent[..], &locations[..])
        && field.name == SHARED_FIELD
    {
        return Some((*key, EventKind::Sighting));
    }
    let key = find_written_key(entry_stamp, board, operation)?;
    let has_addresses = operation.effect.content().is_some_and(Content::has_addresses);
    let kind = match key.board == Some(board) {
        true if has_addresses => EventKind::AddressedArrival,
        true => EventKind::Arrival,
        false if has_addresses || operation.birth == Birth::Unknown => EventKind::Removal,
        false => EventKind::Departure,
    };
    Some((key, kind))
}
