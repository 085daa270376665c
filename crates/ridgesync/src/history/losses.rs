//! Finds the writes in an item's history that lost a conflict.
//!
//! Each field, each counter's initial value and the item's location is a register in which the latest write wins. A
//! write *lost* if the next write of its register has another value, and that one's author had not seen it. Entries do
//! not say what they overwrote, so this is decided from the item's own changes where they prove it, and otherwise by a
//! [`CausalSearch`].

use std::collections::{BTreeMap, HashMap};

use fixedbitset::FixedBitSet;
use ridgesync_core::items::{Operation, SliceOperation, Value};
use ridgesync_core::store::StoreError;
use ridgesync_core::{BoardId, EntryRef, Stamp, View};

use super::causality::CausalSearch;
use super::operations::{copy_text, describe_entry, hash_birth, list_edits, list_moved_fields};
use super::types::{HistoryChange, LostOperation};

/// Each search first gets few reads, so that a long one does not use up those of the short ones.
const READ_COUNTS_BY_ROUND: [usize; 3] = [16, 256, usize::MAX];

/// A change, and what its entry says about the item besides the operations.
pub(super) struct ItemChange {
    pub change: HistoryChange,
    /// For each of `change.ops`, which of the items with the id it names.
    birth_hashes: Vec<u16>,
    /// The stamp that the change writes, which decides its conflicts.
    write_stamp: Stamp,
    /// Each field that a move carried, and the stamp of its write.
    moved_fields: Vec<((u16, Register), Stamp)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Register {
    Location,
    Field(String),
    InitialCount(String),
}

struct Write {
    change_index: usize,
    /// `None` for a removed field and for a deleted item.
    value: Option<Value>,
    operation: Operation,
}

/// The writes of each register of each birth, in the order in which they override each other.
type Registers = BTreeMap<(u16, Register), Vec<Write>>;

impl ItemChange {
    /// Describes the edits of `entry` that satisfy `is_selected`.
    pub(super) fn new(
        view: &View,
        entry: EntryRef<'_>,
        is_selected: impl Fn(BoardId, &SliceOperation<'_>) -> bool,
    ) -> Self {
        let (change, birth_hashes) = describe_entry(view, entry, &is_selected);
        let (mut write_stamp, mut moved_fields) = (entry.stamp, Vec::new());
        for (_, operation) in
            list_edits(entry, |_| true).filter(|(board, operation)| is_selected(*board, operation))
        {
            write_stamp = operation.get_stamp(entry.stamp);
            for field in list_moved_fields(&operation) {
                moved_fields.push((
                    (hash_birth(operation.birth), Register::Field(copy_text(field.name))),
                    field.stamp,
                ));
            }
        }
        Self { change, birth_hashes, write_stamp, moved_fields }
    }
}

/// Sets `lost` and `is_loss_undetermined` of the first `page_length` of `changes`, which are ascending by stamp.
/// `has_first` and `has_last` say whether `changes` reaches the start and the end of the item's history.
pub(super) fn mark_losses(
    changes: &mut [ItemChange],
    page_length: usize,
    has_first: bool,
    has_last: bool,
    search: &mut CausalSearch<'_>,
) -> Result<(), StoreError> {
    let registers = collect_registers(changes);
    let ancestors = find_proven_ancestors(changes, &registers, has_first);
    let mut candidates = Vec::new();
    for ((birth_hash, register), writes) in &registers {
        let last_location =
            registers.get(&(*birth_hash, Register::Location)).and_then(|writes| writes.last());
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
    for (change_index, ItemChange { change, birth_hashes, .. }) in changes.iter().enumerate() {
        for (operation, birth_hash) in change.ops.iter().zip(birth_hashes) {
            let mut add_write = |register, value, operation| {
                registers.entry((*birth_hash, register)).or_default().push(Write {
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
    // Among equal stamps the greater value wins.
    for writes in registers.values_mut() {
        writes.sort_by(|left, right| {
            let get_stamp = |write: &Write| changes[write.change_index].write_stamp;
            let [left_value, right_value] =
                [left, right].map(|write| write.value.as_ref().map(Value::as_ref));
            (get_stamp(left), left_value).cmp(&(get_stamp(right), right_value))
        });
    }
    registers
}

/// For each change, the earlier ones that its author must have seen: those of the same writer, the only arrival of the
/// item on the board that it names, the writes that its move carried, and their ancestors.
fn find_proven_ancestors(changes: &[ItemChange], registers: &Registers, has_first: bool) -> Vec<FixedBitSet> {
    let mut ancestors: Vec<FixedBitSet> = Vec::with_capacity(changes.len());
    let (mut last_by_writer, mut arrivals) = (HashMap::new(), HashMap::<_, Vec<usize>>::new());
    for (index, ItemChange { change, birth_hashes, write_stamp, moved_fields }) in changes.iter().enumerate()
    {
        let mut parents = Vec::from_iter(last_by_writer.insert(change.transaction.writer, index));
        let mut destinations = Vec::new();
        for (operation, &birth_hash) in change.ops.iter().zip(birth_hashes) {
            let slot = (birth_hash, operation.target().0);
            let is_arrival = matches!(operation, Operation::Create { .. }) || destinations.contains(&slot);
            if has_first
                && !is_arrival
                && let Some(&[arrival]) = arrivals.get(&slot).map(Vec::as_slice)
            {
                parents.push(arrival);
            }
            if let Operation::Create { board, .. } | Operation::Move { to: board, .. } = *operation {
                destinations.push((birth_hash, board));
            }
        }
        destinations.into_iter().for_each(|slot| arrivals.entry(slot).or_default().push(index));
        for (register, stamp) in moved_fields.iter().filter(|(_, stamp)| stamp < write_stamp) {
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
