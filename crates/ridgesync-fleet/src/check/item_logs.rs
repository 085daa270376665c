//! The accepted operations on each item, and their order under happens-before.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use rayon::prelude::*;

use super::authorship::{Authorship, SentOperation};
use super::entries::{Entries, Frontier};
use super::repeated_requests::RepeatedRequests;
use crate::history::Catalog;
use crate::scenario::{Action, Counters, Fields, Operation};

/// An accepted operation. The additions to permanent supplies are not logged: a checksum covers them.
pub(super) struct LoggedOperation<'a> {
    pub item: u32,
    pub entry: u32,
    pub operation: &'a Operation,
    /// The operations that happen before this one, by their index in the item's log.
    pub past: FixedBitSet,
}

/// The `past` of the operation with an index in [`ItemLogs`].
pub(super) type OperationPast = (usize, FixedBitSet);

pub(super) struct ItemLogs<'a> {
    /// By item, then by entry, then in the order of the transaction.
    operations: Vec<LoggedOperation<'a>>,
    offsets: Vec<u32>,
    /// For each board, the items with an operation that names it, and its initial items that have any operation. Ascending.
    pub items_by_board: Vec<Vec<u32>>,
    /// What commits with an unknown outcome named.
    pub uncertain_items: FixedBitSet,
    pub uncertain_boards: FixedBitSet,
    /// What written-off transactions named. Their items are in `uncertain_items` too.
    pub written_off_boards: FixedBitSet,
    pub repeated_requests: RepeatedRequests,
    /// What those named. Their items are in `uncertain_items` too.
    pub repeated_boards: FixedBitSet,
}

impl<'a> ItemLogs<'a> {
    pub fn new(catalog: &Catalog, entries: &Entries<'a>, authorships: &[Authorship]) -> Self {
        let is_known = |sent: &&SentOperation| (sent.item as usize) < catalog.item_count();
        let mut operations = Vec::new();
        for (entry, own) in (0..).zip(&entries.details) {
            for &SentOperation { item, operation } in own.operations.iter().filter(is_known) {
                if !(matches!(operation.action, Action::Add { .. }) && catalog.is_permanent_supply(item)) {
                    operations.push(LoggedOperation { item, entry, operation, past: FixedBitSet::new() });
                }
            }
        }
        operations.par_sort_by_key(|logged| logged.item);
        let mut items_by_board = vec![Vec::new(); entries.by_board.len()];
        let mut offsets = Vec::with_capacity(catalog.item_count() + 1);
        for (index, logged) in operations.iter().enumerate() {
            offsets.resize(logged.item as usize + 1, index as u32);
            let initial_board = catalog.find_initial_position(logged.item).map(|(board, _)| board);
            logged
                .operation
                .boards()
                .chain(initial_board)
                .for_each(|board| items_by_board[board].push(logged.item));
        }
        offsets.resize(catalog.item_count() + 1, operations.len() as u32);
        items_by_board.iter_mut().for_each(Vec::dedup);
        let uncertain = authorships.iter().flat_map(|authorship| &authorship.uncertain_operations);
        let written_off = authorships.iter().flat_map(|authorship| &authorship.written_off_operations);
        let repeated_requests = RepeatedRequests::new(entries);
        let repeated = repeated_requests.list_operations(entries);
        let uncertain_items = uncertain
            .clone()
            .chain(written_off.clone())
            .chain(repeated.clone())
            .filter(is_known)
            .map(|sent| sent.item as usize)
            .collect();
        let uncertain_boards = uncertain.flat_map(|sent| sent.operation.boards()).collect();
        let written_off_boards = written_off.flat_map(|sent| sent.operation.boards()).collect();
        let repeated_boards = repeated.flat_map(|sent| sent.operation.boards()).collect();
        Self {
            operations,
            offsets,
            items_by_board,
            uncertain_items,
            uncertain_boards,
            written_off_boards,
            repeated_requests,
            repeated_boards,
        }
    }

    pub fn get_log(&self, item: u32) -> &[LoggedOperation<'a>] {
        &self.operations[self.get_range(item)]
    }

    /// The items that have an operation, in parallel.
    pub fn list_items(&self) -> impl ParallelIterator<Item = u32> {
        self.operations.par_chunk_by(|left, right| left.item == right.item).map(|log| log[0].item)
    }

    /// Adds the past of each operation of `entry` to `pasts`. `closure` is `entry` and all before it.
    pub fn collect_pasts(
        &self,
        entries: &Entries,
        entry: u32,
        closure: &Frontier,
        pasts: &mut Vec<OperationPast>,
    ) {
        let mut items: Vec<u32> = entries.get_detail(entry).operations.iter().map(|sent| sent.item).collect();
        items.sort_unstable();
        items.dedup();
        for item in items {
            let (start, log) = (self.get_range(item).start, self.get_log(item));
            let is_earlier =
                |index: &usize| log[*index].entry != entry && entries.is_within(log[*index].entry, closure);
            let mut past: FixedBitSet = (0..log.len()).filter(is_earlier).collect();
            for index in (0..log.len()).filter(|&index| log[index].entry == entry) {
                pasts.push((start + index, past.clone()));
                past.grow_and_insert(index);
            }
        }
    }

    pub fn store_pasts(&mut self, pasts: Vec<OperationPast>) {
        pasts.into_iter().for_each(|(index, past)| self.operations[index].past = past);
    }

    /// The operations that are concurrent with an earlier one on the same task, where either is a move.
    pub fn count_conflicts(&self, entries: &Entries) -> u64 {
        let count_in_log = |log: &[LoggedOperation]| {
            let get_order = |index: usize| (entries.get(log[index].entry).at, index);
            let is_conflict = |earlier: usize, later: usize| {
                (log[earlier].is_move() || log[later].is_move())
                    && are_concurrent(log, earlier, later)
                    && get_order(earlier) < get_order(later)
            };
            (0..log.len()).filter(|&later| (0..log.len()).any(|earlier| is_conflict(earlier, later))).count()
                as u64
        };
        self.list_items().map(|item| count_in_log(self.get_log(item))).sum()
    }

    fn get_range(&self, item: u32) -> Range<usize> {
        let bounds = self.offsets.get(item as usize..item as usize + 2);
        bounds.map_or(0..0, |bounds| bounds[0] as usize..bounds[1] as usize)
    }
}

impl<'a> LoggedOperation<'a> {
    /// The fields that the operation writes.
    pub fn get_fields(&self) -> Option<&'a Fields> {
        if let Action::Create { fields, .. } | Action::Set { fields } = &self.operation.action {
            Some(fields)
        } else {
            None
        }
    }

    /// The counters that the operation creates.
    pub fn get_counters(&self) -> Option<&'a Counters> {
        if let Action::Create { counters, .. } = &self.operation.action { Some(counters) } else { None }
    }

    pub fn is_move(&self) -> bool {
        matches!(self.operation.action, Action::Move { .. })
    }

    pub fn is_create(&self) -> bool {
        matches!(self.operation.action, Action::Create { .. })
    }

    /// Where the operation puts the item, if it changes that: on a board, or nowhere.
    pub fn get_location(&self) -> Option<Option<usize>> {
        match self.operation.action {
            Action::Create { .. } => Some(Some(self.operation.board)),
            Action::Move { to } => Some(Some(to)),
            Action::Delete => Some(None),
            Action::Set { .. } | Action::Add { .. } => None,
        }
    }
}

pub(super) fn are_concurrent(log: &[LoggedOperation], left: usize, right: usize) -> bool {
    left != right && !log[left].past.contains(right) && !log[right].past.contains(left)
}
