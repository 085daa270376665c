//! Selects one task for each operation that devices can have translated differently, because it follows a write-off.
//!
//! While a create or a move is written off, the operations that follow it can go to a namesake of their task, or make an item of
//! their own. Its reissue is a *late arrival*, and so is each move that goes to another task because of one. Logs can then
//! have either translation of an entry, so boards apply a [`Redirection`](crate::duplicates::Redirection).
//!
//! No log has the untranslated operation, or another log's translation. So each device publishes its own [`Verdict`], and
//! redirects the operation in its log to the task of the greatest one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::attribution::{Attribution, ItemId, Operations};
use super::phantoms::identify_phantoms;
use super::task_history::{CausalPast, EntryId};
use crate::causality::Ancestry;
use crate::items::orphans::SUBSTITUTE_CREATE_STAMP;
use crate::items::{Birth, Effect, SliceOperation, parse_slice};
use crate::store::StoreError;
use crate::{BoardId, Dot, DotSet, Entry, EntryRef, Stamp};

/// The operations of one entry on one key, and their item. That can be the one which they name.
pub(crate) struct Reattribution<'a> {
    pub entry: EntryRef<'a>,
    pub operations: Operations<'a>,
    pub verdict: Verdict,
    /// Whether they name another task that has values of its own, which a move among them has copied.
    pub has_foreign_values: bool,
}

/// One device's attribution of an operation. The greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Verdict {
    pub evidence: Evidence,
    pub birth: Birth,
}

/// The rank of a [`Verdict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// How many late arrivals are in the causal past. A device that knows more of them has the better answer.
    arrival_count: u32,
    basis: Basis,
}

impl Evidence {
    /// That of a second attribution with `arrival_count` late arrivals in the causal past.
    pub(crate) fn from_reattribution(arrival_count: u32) -> Self {
        Self { arrival_count, basis: Basis::Reattributed }
    }
}

/// What the causal past has of the task on the operation's board. The less the surviving entries explain a translation, the more
/// likely its device had the written-off ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Basis {
    /// No task has been on the board, so the operation makes an item of its own.
    LastResort,
    Located,
    Departed,
    /// It is an item of its own beside a namesake, or its create on the board is written off.
    Uncreated,
    /// The log has no arrival of the task, but a device without one can have selected it.
    Inferred,
    /// The log has no earlier operation on the task, so only a written-off entry can have named it.
    WrittenOff,
    /// A second attribution has selected the task, which has a late arrival or is that of a phantom.
    Reattributed,
    /// The translation itself has selected a task with a late arrival.
    LateArrival,
}

/// The greatest published verdict on the operation on one id that an entry has on a board. That of a move is on its source.
pub(crate) type Verdicts = BTreeMap<(Dot, BoardId), Verdict>;

/// The reattributions of the operations on `id`. `entries` have all of those, translated and ascending by stamp and dot.
/// The cut `unaffected` has the entries that follow no write-off.
pub(crate) fn find_reattributions<'a>(
    id: &[u8],
    entries: &'a [Entry],
    (reissues, unaffected): (&DotSet, &DotSet),
    published: &Verdicts,
    ancestry: &mut Ancestry<'_>,
) -> Result<Vec<Reattribution<'a>>, StoreError> {
    let attribution = Attribution::new(CausalPast::new(ancestry), true);
    let mut search = Search { attribution, late_arrivals: Vec::new(), reattributed: Vec::new() };
    let (phantoms, mut reattributions) = (identify_phantoms(id, entries), Vec::new());
    for entry in entries.iter().map(Entry::as_ref) {
        let (head, mut recorded) = ((entry.stamp, entry.dot), Operations::new());
        search.attribution.past.head = head;
        let groups = group_by_birth(entry, id);
        let subjects = Vec::from_iter(
            groups.values().filter_map(find_subject).map(|(board, other)| (board, other.birth)),
        );
        let own_verdicts = BTreeMap::from_iter(groups.iter().map(|(&source, operations)| {
            search.attribution.excluded_births =
                subjects.iter().copied().filter(|(_, birth)| *birth != source).collect();
            let rank = || {
                search.rank_translation(find_subject(operations).filter(|_| !unaffected.contains(entry.dot))?)
            };
            let own = (search.reattribute_operations(operations))
                .or_else(|| phantoms.get(&source).map(|birth| search.build_reattribution(*birth)));
            (source, own.or_else(rank))
        }));
        for (&source, operations) in &groups {
            let (subject, own) = (find_subject(operations), own_verdicts[&source]);
            // Of several operations on one board, the verdicts are on that which the surviving entries explain least.
            let verdict_board = subject.map(|(board, _)| board).filter(|board| {
                let mut others = subjects.iter().filter(|(other, birth)| other == board && *birth != source);
                others.all(|(_, birth)| own_verdicts[birth] < own)
            });
            let own = own.filter(|own| verdict_board.is_some() || own.birth != source);
            let other = verdict_board.and_then(|board| published.get(&(entry.dot, board)).copied());
            // A slice has one operation for each key.
            let verdict =
                own.max(other).filter(|best| best.birth == source || !groups.contains_key(&best.birth));
            let birth = verdict.map_or(source, |verdict| verdict.birth);
            let found = (birth != source).then(|| (birth, birth.board().unwrap_or(operations[0].0)));
            let get_history = |origin| search.attribution.get_history((source, origin));
            let has_foreign_values = found.is_some()
                && subject.is_some()
                && source.board().and_then(get_history).is_some()
                && operations.iter().any(|(_, other)| other.is_arrival());
            // The verdict of another device stands for an arrival that this log can lack.
            if let (Some(item), Some(board)) = (found.filter(|_| other > own), verdict_board) {
                search.late_arrivals.push(LateArrival { entry: head, board, item, is_create: false });
            }
            for (board, operation) in
                operations.iter().filter(|(_, other)| found.is_none() || !other.is_substitute_create())
            {
                if operation.is_arrival() && (found.is_some() || reissues.contains(entry.dot)) {
                    let (item, is_create) = ((birth, birth.board().unwrap_or(*board)), operation.is_create());
                    search.late_arrivals.push(LateArrival { entry: head, board: *board, item, is_create });
                }
                search.reattributed.extend(found.map(|item| (head, (*board, source), item)));
                recorded.push((*board, SliceOperation { birth, ..operation.clone() }));
            }
            reattributions.extend(verdict.map(|verdict| Reattribution {
                entry,
                operations: operations.clone(),
                verdict,
                has_foreign_values,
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

/// The edit, the delete or the departure among the `operations` of a client, with its board.
fn find_subject<'o, 'a>(operations: &'o Operations<'a>) -> Option<(BoardId, &'o SliceOperation<'a>)> {
    let subject = operations.iter().find(|(_, other)| other.is_subject());
    subject.filter(|(_, other)| other.birth.is_translated()).map(|(board, other)| (*board, other))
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
    fn list_late_arrivals(&self) -> Vec<&LateArrival> {
        self.late_arrivals.iter().filter(|late| self.attribution.past.contains(late.entry)).collect()
    }

    /// The verdict for the birth that this log gives `operation` on `board`, if another log can have a different one.
    fn rank_translation(&self, (board, operation): (BoardId, &SliceOperation<'a>)) -> Option<Verdict> {
        let (attribution, past, birth) = (&self.attribution, &self.attribution.past, operation.birth);
        let item = (birth, birth.board()?);
        // A placeholder has no dependencies, so the causal past can lack an arrival that the author saw.
        let has_arrival = attribution.list_events(board).any(|event| event.item == item);
        let has_namesake = attribution.list_events(board).any(|event| event.item != item);
        // Without a namesake, every device selects the task that has arrived.
        if has_arrival && !(has_namesake && operation.may_be_misattributed()) {
            return None;
        }
        if !has_arrival && !has_namesake && item.1 == board {
            return Some(Verdict {
                evidence: Evidence { arrival_count: 0, basis: Basis::LastResort },
                birth,
            });
        }
        let late = self.list_late_arrivals();
        let basis = match attribution.get_history(item) {
            _ if late.iter().any(|late| (late.board, late.item) == (board, item)) => Basis::LateArrival,
            None if item.1 != board => Basis::WrittenOff,
            Some(history) if has_arrival && history.is_located(board, past) => Basis::Located,
            _ if has_arrival => Basis::Departed,
            _ if item.1 == board => Basis::Uncreated,
            _ => Basis::Inferred,
        };
        Some(Verdict { evidence: Evidence { arrival_count: late.len() as u32, basis }, birth })
    }

    /// The verdict on `operations`, which have one birth, if late arrivals give them another.
    fn reattribute_operations(&self, operations: &Operations<'a>) -> Option<Verdict> {
        let late = self.list_late_arrivals();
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
        (item != source).then(|| self.build_reattribution(item.0))
    }

    fn build_reattribution(&self, birth: Birth) -> Verdict {
        Verdict { evidence: Evidence::from_reattribution(self.list_late_arrivals().len() as u32), birth }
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

    /// Whether it is a client's edit, delete or departure.
    pub(super) fn is_subject(&self) -> bool {
        !(self.is_arrival() || self.effect.is_maintenance())
    }

    fn is_create(&self) -> bool {
        matches!(self.effect, Effect::Create { .. })
    }

    pub(crate) fn is_arrival(&self) -> bool {
        self.is_create() || matches!(self.effect, Effect::MoveIn { .. })
    }

    pub(in crate::items) fn is_substitute_create(&self) -> bool {
        self.is_create() && self.time.is_some_and(|time| time.stamp == SUBSTITUTE_CREATE_STAMP)
    }
}
