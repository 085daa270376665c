//! Finds the writes in an item's history that lost a conflict.
//!
//! A write *lost* if the next write of its register has another value, and that one's author had not seen it. Entries do
//! not say what they overwrote, so this is decided from the item's own changes where they prove it, and otherwise by a
//! [`CausalSearch`].

use std::collections::HashMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use ridgesync_core::items::{Birth, Operation, Slot};
use ridgesync_core::store::StoreError;
use ridgesync_core::{Stamp, View};

use super::causality::CausalSearch;
use super::lineage::Lineages;
use super::registers::{ItemChange, Register, Registers, Write, collect_registers, sort_writes};
use super::types::LostOperation;

/// Each search first gets few reads, so that a long one does not use up those of the short ones.
const READ_COUNTS_BY_ROUND: [usize; 3] = [16, 256, usize::MAX];

/// The part of an item's history that a list of changes covers.
pub(super) struct Coverage {
    /// The indexes of the changes that the query returns. The others may override them.
    pub page: Range<usize>,
    /// Whether the page starts with the item's first change.
    pub has_first: bool,
    /// Whether all entries before the page were searched for overriding writes.
    pub has_earlier: bool,
    /// Whether all entries after the page were.
    pub has_later: bool,
}

/// Sets `lost` and `is_loss_undetermined` of the page of `changes`, which are in a causal order.
pub(super) fn mark_losses(
    view: &View,
    changes: &mut [ItemChange],
    lineages: &Lineages<'_>,
    coverage: &Coverage,
    search: &mut CausalSearch<'_>,
) -> Result<(), StoreError> {
    let mut registers = collect_registers(changes);
    sort_writes(&mut registers, changes, lineages, coverage.has_later);
    // Equal values of a restricted board are sealed differently.
    for write in registers.values_mut().flatten() {
        let board = write.operation.target().0;
        if let Some(value) = write.value.clone().and_then(|value| view.present_value(board, value)) {
            write.value = Some(value);
        }
    }
    let ancestors =
        find_proven_ancestors(changes, &registers, if coverage.has_first { coverage.page.end } else { 0 });
    let mut candidates = Vec::new();
    for ((lineage, register), writes) in &registers {
        let locations =
            registers.get(&(*lineage, Register::Location)).filter(|_| *register != Register::Location);
        let locations = locations.map_or(&[][..], Vec::as_slice);
        let delete = locations
            .last()
            .filter(|write| write.value.is_none() && lineages.find_located_slot(*lineage).is_none());
        for (index, write) in
            writes.iter().enumerate().filter(|(_, write)| coverage.page.contains(&write.change_index))
        {
            let find_replacement = || {
                let incarnation = changes[write.change_index].incarnation?;
                locations.iter().find(|create| changes[create.change_index].incarnation > Some(incarnation))
            };
            match writes.get(index + 1).or_else(find_replacement).or(delete) {
                Some(winner) if winner.value == write.value || winner.change_index == write.change_index => {}
                Some(winner) if ancestors[winner.change_index].contains(write.change_index) => {}
                Some(winner) => candidates.push((write, winner.change_index)),
                None => {
                    let stamp = changes[write.change_index].get_stamp(register);
                    changes[write.change_index].change.is_loss_undetermined |= !(coverage.has_earlier
                        && coverage.has_later)
                        && find_shown_stamp(lineages, *lineage, register) != Some(stamp);
                }
            }
        }
    }

    let get_pair = |write: &Write, winner_index: usize| {
        (&changes[write.change_index].change, &changes[winner_index].change)
    };
    // Conflicts are likeliest, and searches shortest, between writes that are close in time.
    candidates.sort_by_key(|&(write, winner_index)| {
        let (earlier, later) = get_pair(write, winner_index);
        later.stamp.to_bits().saturating_sub(earlier.stamp.to_bits())
    });
    let mut was_seen = HashMap::new();
    for max_read_count in READ_COUNTS_BY_ROUND {
        let mut searched = HashMap::new();
        for &(write, winner_index) in &candidates {
            let (key, (earlier, later)) = ((write.change_index, winner_index), get_pair(write, winner_index));
            if !was_seen.contains_key(&key) && !searched.contains_key(&key) {
                let result = search.is_ancestor(
                    (earlier.transaction, earlier.stamp),
                    later.transaction,
                    max_read_count,
                )?;
                searched.insert(key, result);
            }
        }
        was_seen.extend(searched.into_iter().filter_map(|(key, result)| Some((key, result?))));
    }
    for (write, winner_index) in candidates {
        let winner = changes[winner_index].change.transaction;
        let change = &mut changes[write.change_index].change;
        match was_seen.get(&(write.change_index, winner_index)) {
            Some(true) => {}
            Some(false) => change.lost.push(LostOperation { op: write.operation.clone(), winner }),
            None => change.is_loss_undetermined = true,
        }
    }
    Ok(())
}

/// The stamp of the write of `register` that the item of `lineage` shows.
fn find_shown_stamp(lineages: &Lineages<'_>, lineage: Birth, register: &Register) -> Option<Stamp> {
    let data = lineages.find_located_slot(lineage).map(Slot::parse)?;
    match register {
        Register::Location => data.location().map(|key| key.stamp),
        Register::Field(name) => {
            data.content.fields.iter().find(|field| field.name == name.as_bytes()).map(|field| field.stamp)
        }
        Register::InitialCount(name) => data
            .counters
            .iter()
            .find(|counter| counter.name == name.as_bytes())
            .map(|counter| counter.initial_stamp),
    }
}

/// For each change, the earlier ones that its author must have seen: those of the same writer, the only arrival of the
/// item on the board that it names, the writes that its move carried, and their ancestors. The first `prefix_length`
/// of `changes` are the start of the history, without a gap.
fn find_proven_ancestors(
    changes: &[ItemChange],
    registers: &Registers,
    prefix_length: usize,
) -> Vec<FixedBitSet> {
    let mut ancestors: Vec<FixedBitSet> = Vec::with_capacity(changes.len());
    let (mut last_by_writer, mut arrivals) = (HashMap::new(), HashMap::<_, Vec<usize>>::new());
    for (index, ItemChange { change, items, moved_fields, .. }) in changes.iter().enumerate() {
        let mut parents = Vec::from_iter(last_by_writer.insert(change.transaction.writer, index));
        let mut destinations = Vec::new();
        for (operation, &(lineage, _)) in change.ops.iter().zip(items) {
            let slot = (lineage, operation.target().0);
            let is_arrival = matches!(operation, Operation::Create { .. }) || destinations.contains(&slot);
            if index < prefix_length
                && !is_arrival
                && let Some(&[arrival]) = arrivals.get(&slot).map(Vec::as_slice)
            {
                parents.push(arrival);
            }
            if let Operation::Create { board, .. } | Operation::Move { to: board, .. } = *operation {
                destinations.push((lineage, board));
            }
        }
        destinations.into_iter().for_each(|slot| arrivals.entry(slot).or_default().push(index));
        for (register, stamp, _) in
            moved_fields.iter().filter(|(key, stamp, _)| *stamp != changes[index].get_stamp(&key.1))
        {
            let writes = registers.get(register).map_or(&[][..], Vec::as_slice);
            let get_stamp = |write: &Write| changes[write.change_index].get_stamp(&register.1);
            let start = writes.partition_point(|write| get_stamp(write) < *stamp);
            if let [write] = &writes[start..writes.partition_point(|write| get_stamp(write) <= *stamp)]
                && write.change_index < index
            {
                parents.push(write.change_index);
            }
        }
        let mut seen = FixedBitSet::with_capacity(index);
        for parent in parents {
            seen.union_with(&ancestors[parent]);
            seen.insert(parent);
        }
        ancestors.push(seen);
    }
    ancestors
}
