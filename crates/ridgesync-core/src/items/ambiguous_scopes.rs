//! Finds the linked slots without a birth that may belong to several tasks, which no repair may join.
//!
//! A slot that two namesakes have passed has the location keys of both, so a key does not prove that two slots have one task.
//! Their repair would give one task the values or the location of the other. It is withheld until translation or snapshots
//! replace the slots, and [`UnjoinedCopies`](super::unjoined_copies::UnjoinedCopies) lists each copy that may be outdated as pending.

use std::collections::BTreeSet;

use super::repair_scope::RepairScope;
use super::{Birth, SlotData};
use crate::{BoardId, Stamp};

impl RepairScope<'_> {
    /// Whether these linked slots may belong to several tasks. `find_all_slots` returns them and the other slots of their key.
    pub fn is_ambiguous(&self, find_all_slots: impl FnOnce() -> Self) -> bool {
        let slots = self.slots().iter().map(|(_, slot)| slot).filter(|slot| slot.birth == Birth::Unknown);
        let mut with_create = slots.filter(|slot| slot.content.created != Stamp::ZERO);
        let Some(first) = with_create.clone().next() else { return false };
        if with_create.any(|slot| slot.has_merged_items() || slot.content.contradicts_create(&first.content))
        {
            return true;
        }
        if count_possible_tasks(self.slots().iter()) <= 1 {
            return false;
        }
        // Keys lead only forward, so the slot from which concurrent moves have taken one task can be outside of the scope.
        let all_slots = find_all_slots();
        let created = [Stamp::ZERO, first.content.created];
        count_possible_tasks(
            all_slots.slots().iter().filter(|(_, slot)| created.contains(&slot.content.created)),
        ) > 1
    }
}

/// The number of tasks that can have passed `slots`. A move between two of them cancels in the sum of their balances, also if it
/// has lost. The key of a delete or of another board stands for a task that has left them.
fn count_possible_tasks<'s, 'a: 's>(slots: impl Iterator<Item = &'s (BoardId, SlotData<'a>)> + Clone) -> i64 {
    let keys = slots.clone().flat_map(|(_, slot)| &slot.locations).filter(|key| !key.is_settled);
    let mut exits: BTreeSet<Option<BoardId>> = keys.map(|key| key.board).collect();
    let mut balance = 0_i64;
    for (board, slot) in slots {
        exits.remove(&Some(*board));
        balance = balance.saturating_add(slot.tallies.task_balance);
    }
    balance.saturating_add(exits.len() as i64)
}
