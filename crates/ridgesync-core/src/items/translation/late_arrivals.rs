//! Tells which translations a reissue has outdated.
//!
//! While a create or a move is written off, the operations that follow it can go to a namesake of their task, or make an item of
//! their own. Its reissue is a *late arrival*, and so is each move that goes to another task because of one. Logs can then
//! have either translation of an entry, so boards apply a [`Redirection`](crate::duplicates::Redirection).

use std::collections::BTreeMap;

use super::attribution::{Attribution, ItemId, Operations};
use super::task_history::{CausalPast, EntryId};
use crate::causality::Ancestry;
use crate::items::orphans::SUBSTITUTE_CREATE_STAMP;
use crate::items::{Birth, Effect, SliceOperation, parse_slice};
use crate::store::StoreError;
use crate::{BoardId, DotSet, Entry, EntryRef, Stamp};

/// The operations of one entry on one key, which belong to the item with another birth.
pub(crate) struct Reattribution<'a> {
    pub entry: EntryRef<'a>,
    pub operations: Operations<'a>,
    pub birth: Birth,
    /// How many late arrivals are in the causal past. A device that knows more of them has the better answer.
    pub arrival_count: u32,
}

/// The reattributions of the operations on `id`. `entries` have all of those, translated and ascending by stamp and dot.
pub(crate) fn find_reattributions<'a>(
    id: &[u8],
    entries: &'a [Entry],
    reissues: &DotSet,
    ancestry: &mut Ancestry<'_>,
) -> Result<Vec<Reattribution<'a>>, StoreError> {
    let attribution = Attribution::new(CausalPast::new(ancestry), true);
    let mut search = Search { attribution, late_arrivals: Vec::new(), reattributed: Vec::new() };
    let mut reattributions = Vec::new();
    for entry in entries.iter().map(Entry::as_ref) {
        let (head, mut recorded) = ((entry.stamp, entry.dot), Operations::new());
        search.attribution.past.head = head;
        let groups = group_by_birth(entry, id);
        for (&source, operations) in &groups {
            // A slice has one operation for each key.
            let found = search.find_item(operations).filter(|(item, _)| !groups.contains_key(&item.0));
            let birth = found.map_or(source, |(item, _)| item.0);
            for (board, operation) in
                operations.iter().filter(|(_, other)| found.is_none() || !other.is_substitute_create())
            {
                if operation.is_arrival() && (found.is_some() || reissues.contains(entry.dot)) {
                    let (item, is_create) = ((birth, birth.board().unwrap_or(*board)), operation.is_create());
                    search.late_arrivals.push(LateArrival { entry: head, board: *board, item, is_create });
                }
                search.reattributed.extend(found.map(|(item, _)| (head, (*board, source), item)));
                recorded.push((*board, SliceOperation { birth, ..operation.clone() }));
            }
            reattributions.extend(found.map(|(_, arrival_count)| Reattribution {
                entry,
                operations: operations.clone(),
                birth,
                arrival_count,
            }));
        }
        search.attribution.record_entry(&recorded);
    }
    search.attribution.past.finish().map(|()| reattributions)
}

fn group_by_birth<'a>(entry: EntryRef<'a>, id: &[u8]) -> BTreeMap<Birth, Operations<'a>> {
    let mut groups = BTreeMap::<_, Operations<'_>>::new();
    for (board, slice) in entry.slices() {
        for operation in
            parse_slice(slice).filter(|other| other.item == id && other.is_from_earlier_release())
        {
            groups.entry(operation.birth).or_default().push((board, operation));
        }
    }
    groups
}

struct LateArrival {
    entry: EntryId,
    board: BoardId,
    item: ItemId,
    is_create: bool,
}

struct Search<'a, 'p, 's> {
    /// It has each operation under the birth that boards apply.
    attribution: Attribution<'a, 'p, 's>,
    late_arrivals: Vec<LateArrival>,
    /// The entry of each reattributed operation, its board and its birth in the log, and its item.
    reattributed: Vec<(EntryId, (BoardId, Birth), ItemId)>,
}

impl<'a> Search<'a, '_, '_> {
    /// The item of `operations`, which have one birth, if that is another. Also returns [`Reattribution::arrival_count`].
    fn find_item(&self, operations: &Operations<'a>) -> Option<(ItemId, u32)> {
        let past = &self.attribution.past;
        let late = Vec::from_iter(self.late_arrivals.iter().filter(|late| past.contains(late.entry)));
        let birth = operations[0].1.birth;
        let source = (birth, birth.board().filter(|_| !late.is_empty())?);
        let is_from_client =
            |other: &SliceOperation<'_>| !(other.is_substitute_create() || other.effect.is_maintenance());
        let item = if operations.iter().any(|(_, other)| is_from_client(other)) {
            let (board, operation) = operations.iter().find(|(_, other)| !other.is_arrival())?;
            match operation.may_be_misattributed() {
                true => self.identify_again((*board, operation), source, operations),
                false => self.follow_reattribution((*board, operation), source),
            }
            .filter(|item| late.iter().any(|late| (late.board, late.item) == (*board, *item)))
        } else {
            // An item that keeps an operation keeps its repairs, or an archive would write them again without end.
            let is_empty = self.attribution.get_history(source).is_none();
            let substitute = operations.iter().find(|(_, other)| other.is_substitute_create());
            let identify =
                || self.identify_again(substitute.map(|(board, other)| (*board, other))?, source, operations);
            is_empty
                .then(|| self.find_reattributed(|(_, other)| other == birth).or_else(identify))?
                .filter(|item| late.iter().any(|late| late.item == *item))
        }?;
        (item != source).then_some((item, late.len() as u32))
    }

    /// The item of the last reattributed operation in the causal past whose board and birth satisfy `predicate`.
    fn find_reattributed(&self, predicate: impl Fn((BoardId, Birth)) -> bool) -> Option<ItemId> {
        let mut earlier = self.reattributed.iter().rev().filter(|(_, slot, _)| predicate(*slot));
        earlier.find(|(entry, ..)| self.attribution.past.contains(*entry)).map(|(.., item)| *item)
    }

    /// The item that a translation of `operation` on `board` would choose now, unless `source` is the better answer.
    fn identify_again(
        &self,
        (board, operation): (BoardId, &SliceOperation<'a>),
        source: ItemId,
        operations: &Operations<'a>,
    ) -> Option<ItemId> {
        let (attribution, past) = (&self.attribution, &self.attribution.past);
        let arrival = operations.iter().find(|(_, other)| matches!(other.effect, Effect::MoveIn { .. }));
        let content = arrival.and_then(|(_, arrival)| arrival.effect.content());
        let item = attribution.identify_item((board, operation), None, content);
        if !attribution.has_arrival(source, board) {
            return Some(item);
        }
        // Translation has removed what else told the two apart: a former birth, an incarnation or the name of an arrival.
        let (history, other) = (attribution.get_history(source)?, attribution.get_history(item)?);
        let is_certain = item.0 == Birth::Unknown
            || history.has_former_birth(past)
            || (history.is_located(board, past) && !other.is_located(board, past));
        (!is_certain).then_some(item)
    }

    /// The item of the reattributed operations that alone have made `source` appear on `board` to the author of `operation`.
    fn follow_reattribution(
        &self,
        (board, operation): (BoardId, &SliceOperation<'a>),
        source: ItemId,
    ) -> Option<ItemId> {
        let item = self.find_reattributed(|slot| slot == (board, source.0))?;
        // An author who could also see the task itself may have deleted one of two.
        let was_only_item = self.late_arrivals.iter().any(|late| late.item == item && late.is_create);
        (!self.attribution.has_arrival(source, board) && (was_only_item || !operation.effect.is_delete()))
            .then_some(item)
    }
}

impl SliceOperation<'_> {
    /// Whether it creates or moves an item of a release before 0.4, so that a translation can have lacked it.
    pub(crate) fn is_released_arrival(&self) -> bool {
        self.is_from_earlier_release() && self.is_arrival()
    }

    /// Whether translation has chosen its birth, and no arrival that its author named has confirmed that. An archive's create of
    /// the resulting item counts too.
    pub(crate) fn may_be_misattributed(&self) -> bool {
        self.birth.is_translated()
            && match self.effect {
                Effect::Create { .. } => self.is_substitute_create(),
                Effect::Update { .. } => self.facts.is_none_or(|facts| facts.ended_move != Stamp::ZERO),
                _ => self.facts.is_none() && !self.effect.is_maintenance(),
            }
    }

    fn is_create(&self) -> bool {
        matches!(self.effect, Effect::Create { .. })
    }

    fn is_arrival(&self) -> bool {
        self.is_create() || matches!(self.effect, Effect::MoveIn { .. })
    }

    fn is_substitute_create(&self) -> bool {
        self.is_create() && self.time.is_some_and(|time| time.stamp == SUBSTITUTE_CREATE_STAMP)
    }
}
