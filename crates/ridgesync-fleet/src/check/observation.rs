//! What a read showed, with what its device had applied then.

use std::sync::Arc;

use super::item_logs::ItemLogs;
use super::run::Run;
use super::visibility::Visibility;
use crate::history::ItemChanges;

/// One board in one read.
#[derive(Clone)]
pub(super) struct Observation {
    pub board: u32,
    pub set_hash: u64,
    pub content_hash: u32,
    /// Whether the counters count a repeated request more than once.
    pub has_duplicate: bool,
    pub device: usize,
    pub at: f64,
    /// The items, if the read was recorded with them.
    pub changes: Option<Arc<ItemChanges>>,
}

/// The boards of one read that were recorded with their items.
pub(super) struct DetailedRead {
    /// Each board, with the items that it lists as pending.
    pub boards: Vec<(Observation, Vec<u32>)>,
    /// Of the operations on those boards' items, the ones that the device has applied to an active board: the item
    /// and the index in its log, ascending.
    applied_operations: Vec<(u32, u32)>,
    /// The items that the device must know in full, ascending: it stores the boards of their creates and of every
    /// operation that it has applied. No other operation can have reached it, not even through a repair.
    complete_items: Vec<u32>,
}

impl DetailedRead {
    pub fn new(run: &Run, logs: &ItemLogs, state: &Visibility, boards: Vec<(Observation, Vec<u32>)>) -> Self {
        let board_items =
            boards.iter().flat_map(|(observation, _)| &logs.items_by_board[observation.board as usize]);
        let mut items: Vec<u32> = board_items.copied().collect();
        items.sort_unstable();
        items.dedup();
        let (mut applied_operations, is_active) = (Vec::new(), |board| state.active_boards.contains(board));
        items.retain(|&item| {
            let mut is_complete =
                run.catalog.find_initial_position(item).is_none_or(|(board, _)| is_active(board));
            for (index, logged) in (0..).zip(logs.get_log(item)) {
                let is_applied =
                    state.shown[logged.entry as usize] && logged.operation.boards().any(is_active);
                applied_operations.extend(is_applied.then_some((item, index)));
                is_complete &=
                    !(is_applied || logged.is_create()) || logged.operation.boards().all(is_active);
            }
            is_complete
        });
        Self { boards, applied_operations, complete_items: items }
    }

    /// Whether the device has applied the operation with `index` in the log of `item`.
    pub fn is_applied(&self, item: u32, index: usize) -> bool {
        self.applied_operations.binary_search(&(item, index as u32)).is_ok()
    }

    pub fn is_complete(&self, item: u32) -> bool {
        self.complete_items.binary_search(&item).is_ok()
    }
}
