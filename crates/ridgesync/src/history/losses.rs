//! Finds the writes in an item's history that lost a conflict.
//!
//! Each field, each counter's initial value and the item's location is a register in which the latest write wins. A
//! write *lost* if the next write of its register has another value, and that one's author had not seen it. Entries do
//! not say what they overwrote, so this is decided from the item's own changes where they prove it, and otherwise by a
//! [`CausalSearch`].

use std::collections::{BTreeMap, HashMap};

use fixedbitset::FixedBitSet;
use ridgesync_core::items::{Birth, Operation, SliceOperation, Slot, Value};
use ridgesync_core::store::StoreError;
use ridgesync_core::{BoardId, EntryRef, Stamp, View};

use super::causality::CausalSearch;
use super::lineage::Lineages;
use super::operations::{copy_text, describe_entry, hash_birth, list_edits, list_moved_fields};
use super::types::{HistoryChange, LostOperation};

/// Each search first gets few reads, so that a long one does not use up those of the short ones.
const READ_COUNTS_BY_ROUND: [usize; 3] = [16, 256, usize::MAX];

/// A change, and what its entry says about the item besides the operations.
pub(super) struct ItemChange {
    pub change: HistoryChange,
    /// For each of `change.ops`, the lineage and the birth hash of its item.
    items: Vec<(u16, u16)>,
    /// The stamp that the change writes, which decides its conflicts.
    write_stamp: Stamp,
    /// Each field that a move carried, with the stamp of its write and its value.
    moved_fields: Vec<((u16, Register), Stamp, Option<Value>)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Register {
    Location,
    Field(String),
    InitialCount(String),
}

struct Write {
    change_index: usize,
    birth_hash: u16,
    /// `None` for a removed field and for a deleted item.
    value: Option<Value>,
    operation: Operation,
}

/// The writes of each register of each lineage, in the order in which they override each other.
type Registers = BTreeMap<(u16, Register), Vec<Write>>;

impl ItemChange {
    /// Describes the edits of `entry` on the slots of `lineages`, which have `id`.
    pub(super) fn new(view: &View, entry: EntryRef<'_>, id: &[u8], lineages: &Lineages<'_>) -> Self {
        let get_lineage = |board: BoardId, operation: &SliceOperation<'_>| {
            (operation.item == id)
                .then(|| lineages.get_lineage((board, hash_birth(operation.birth))))
                .flatten()
        };
        let (change, slots) =
            describe_entry(view, entry, |board, operation| get_lineage(board, operation).is_some());
        let items =
            slots.into_iter().filter_map(|slot| Some((lineages.get_lineage(slot)?, slot.1))).collect();
        let (mut write_stamp, mut moved_fields) = (entry.stamp, Vec::new());
        for (board, operation) in list_edits(entry, |_| true) {
            let Some(lineage) = get_lineage(board, &operation) else { continue };
            write_stamp = operation.get_stamp(entry.stamp);
            for field in list_moved_fields(&operation) {
                moved_fields.push((
                    (lineage, Register::Field(copy_text(field.name))),
                    field.stamp,
                    field.value.to_value(),
                ));
            }
        }
        Self { change, items, write_stamp, moved_fields }
    }
}

/// Sets `lost` and `is_loss_undetermined` of the first `page_length` of `changes`, which are ascending by stamp.
/// `has_first` and `has_last` say whether `changes` reaches the start and the end of the item's history.
pub(super) fn mark_losses(
    changes: &mut [ItemChange],
    lineages: &Lineages<'_>,
    page_length: usize,
    has_first: bool,
    has_last: bool,
    search: &mut CausalSearch<'_>,
) -> Result<(), StoreError> {
    let mut registers = collect_registers(changes);
    sort_writes(&mut registers, changes, lineages, has_last);
    let ancestors = find_proven_ancestors(changes, &registers, has_first);
    let mut candidates = Vec::new();
    for ((lineage, register), writes) in &registers {
        let last_location = registers.get(&(*lineage, Register::Location)).and_then(|writes| writes.last());
        let delete = last_location.filter(|write| write.value.is_none() && *register != Register::Location);
        for (index, write) in writes.iter().enumerate().filter(|(_, write)| write.change_index < page_length)
        {
            match writes.get(index + 1).or(delete) {
                Some(winner) if winner.value == write.value || winner.change_index == write.change_index => {}
                Some(winner) if ancestors[winner.change_index].contains(write.change_index) => {}
                Some(winner) => candidates.push((write, winner.change_index)),
                None => changes[write.change_index].change.is_loss_undetermined |= !has_last,
            }
        }
    }

    let get_pair = |write: &Write, winner_index: usize| {
        (&changes[write.change_index].change, &changes[winner_index].change)
    };
    // Conflicts are likeliest, and searches shortest, between writes that are close in time.
    candidates.sort_by_key(|&(write, winner_index)| {
        let (earlier, later) = get_pair(write, winner_index);
        later.stamp.0.saturating_sub(earlier.stamp.0)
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

fn collect_registers(changes: &[ItemChange]) -> Registers {
    let mut registers = Registers::new();
    for (change_index, ItemChange { change, items, .. }) in changes.iter().enumerate() {
        for (operation, &(lineage, birth_hash)) in change.ops.iter().zip(items) {
            let mut add_write = |register, value, operation| {
                registers.entry((lineage, register)).or_default().push(Write {
                    birth_hash,
                    change_index,
                    value,
                    operation,
                })
            };
            let (board, item) = operation.target();
            let mut written_fields = BTreeMap::new();
            match operation {
                Operation::Create { fields, counters, .. } => {
                    add_write(Register::Location, Some(Value::UInt(board.0)), operation.clone());
                    written_fields
                        .extend(fields.iter().map(|(name, value)| (name.clone(), Some(value.clone()))));
                    for (name, &count) in counters {
                        let counters = BTreeMap::from([(name.clone(), count)]);
                        let create =
                            Operation::Create { board, item: item.into(), fields: BTreeMap::new(), counters };
                        add_write(Register::InitialCount(name.clone()), Some(count.into()), create);
                    }
                }
                Operation::Set { fields, .. } => written_fields.clone_from(fields),
                Operation::Move { to, .. } => {
                    add_write(Register::Location, Some(Value::UInt(to.0)), operation.clone())
                }
                Operation::Delete { .. } => add_write(Register::Location, None, operation.clone()),
                Operation::Add { .. } => {}
            }
            for (name, value) in written_fields {
                let fields = BTreeMap::from([(name.clone(), value.clone())]);
                add_write(Register::Field(name), value, Operation::Set { board, item: item.into(), fields });
            }
        }
    }
    registers
}

/// Sorts the writes of each register as the merge ranks them. A repair can change a rank, and is no part of `changes`,
/// so the merged state of the item decides wherever it can.
fn sort_writes(registers: &mut Registers, changes: &[ItemChange], lineages: &Lineages<'_>, has_last: bool) {
    let mut last_moves = BTreeMap::<_, Stamp>::new();
    for change in changes {
        for (key, stamp, value) in &change.moved_fields {
            let last_move = last_moves.entry((key, *stamp, value.as_ref().map(Value::as_ref))).or_default();
            *last_move = change.write_stamp.max(*last_move);
        }
    }
    let (unknown_birth, mut states) = (hash_birth(Birth::Unknown), HashMap::new());
    for (key @ (lineage, register), writes) in registers {
        let shown = states
            .entry(*lineage)
            .or_insert_with(|| lineages.list_slots(*lineage).find(|slot| slot.is_located()).map(Slot::parse));
        let shown_birth = shown.as_ref().map(|data| hash_birth(data.birth));
        let shown_field = match (register, &shown) {
            (Register::Field(name), Some(data)) => {
                data.content.fields.iter().find(|field| field.name == name.as_bytes())
            }
            _ => None,
        };
        let shown_write = shown_field.map(|field| (field.stamp, field.value.to_value()));
        let compute_rank = |write: &Write| {
            let stamp = changes[write.change_index].write_stamp;
            // The move that gives a task its birth beats every move and delete of the task without one.
            let has_birth = *register == Register::Location && write.birth_hash != unknown_birth;
            let is_shown =
                shown_write.as_ref().is_some_and(|shown| (shown.0, &shown.1) == (stamp, &write.value));
            let last_move = last_moves.get(&(key, stamp, write.value.as_ref().map(Value::as_ref))).copied();
            (has_birth, has_birth && Some(write.birth_hash) == shown_birth, stamp, is_shown, last_move)
        };
        writes.sort_by(|left, right| {
            let [left, right] =
                [left, right].map(|write| (compute_rank(write), write.value.as_ref().map(Value::as_ref)));
            left.cmp(&right)
        });
        if *register == Register::Location
            && has_last
            && shown.is_none()
            && lineages.list_slots(*lineage).any(Slot::is_finally_deleted)
            && let Some(delete_index) = writes.iter().rposition(|write| write.value.is_none())
        {
            writes[delete_index..].rotate_left(1);
        }
    }
}

/// For each change, the earlier ones that its author must have seen: those of the same writer, the only arrival of the
/// item on the board that it names, the writes that its move carried, and their ancestors.
fn find_proven_ancestors(changes: &[ItemChange], registers: &Registers, has_first: bool) -> Vec<FixedBitSet> {
    let mut ancestors: Vec<FixedBitSet> = Vec::with_capacity(changes.len());
    let (mut last_by_writer, mut arrivals) = (HashMap::new(), HashMap::<_, Vec<usize>>::new());
    for (index, ItemChange { change, items, write_stamp, moved_fields }) in changes.iter().enumerate() {
        let mut parents = Vec::from_iter(last_by_writer.insert(change.transaction.writer, index));
        let mut destinations = Vec::new();
        for (operation, &(lineage, _)) in change.ops.iter().zip(items) {
            let slot = (lineage, operation.target().0);
            let is_arrival = matches!(operation, Operation::Create { .. }) || destinations.contains(&slot);
            if has_first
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
        for (register, stamp, _) in moved_fields.iter().filter(|(_, stamp, _)| stamp < write_stamp) {
            let writes = registers.get(register).map_or(&[][..], Vec::as_slice);
            let get_stamp = |write: &Write| changes[write.change_index].write_stamp;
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
