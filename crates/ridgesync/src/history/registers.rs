//! The writes in an item's history. Each field, each counter's initial value and the item's location is a *register*,
//! in which the write with the highest rank wins.

use std::collections::{BTreeMap, HashMap};

use ridgesync_core::items::{Birth, Operation, SliceOperation, Slot, Value};
use ridgesync_core::{BoardId, EntryRef, Stamp, View};

use super::lineage::Lineages;
use super::operations::{copy_text, describe_entry, list_edits, list_moved_fields};
use super::types::HistoryChange;

/// A change, and what its entry says about the item besides the operations.
pub(super) struct ItemChange {
    pub change: HistoryChange,
    /// For each of `change.ops`, the lineage and the birth of its item.
    pub items: Vec<(Birth, Birth)>,
    /// The stamp that the change writes to the location, and to each field that `field_stamps` lacks.
    pub write_stamp: Stamp,
    field_stamps: BTreeMap<String, Stamp>,
    /// The incarnation of the item without a birth that the change writes. A greater one replaces all values.
    pub incarnation: Option<Stamp>,
    /// Each field that a move carried, with the stamp of its write and its value.
    pub moved_fields: Vec<((Birth, Register), Stamp, Option<Value>)>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Register {
    Location,
    Field(String),
    InitialCount(String),
}

pub(super) struct Write {
    pub change_index: usize,
    birth: Birth,
    /// `None` for a removed field and for a deleted item.
    pub value: Option<Value>,
    pub operation: Operation,
}

/// The writes of each register of each lineage, in the order in which they override each other.
pub(super) type Registers = BTreeMap<(Birth, Register), Vec<Write>>;

impl ItemChange {
    /// Describes the edits of `entry` on the slots of `lineages`, which have `id`.
    pub(super) fn new(view: &View, entry: EntryRef<'_>, id: &[u8], lineages: &Lineages<'_>) -> Self {
        let get_lineage = |board: BoardId, operation: &SliceOperation<'_>| {
            (operation.item == id).then(|| lineages.get_lineage((board, operation.birth))).flatten()
        };
        let (change, slots) =
            describe_entry(view, entry, |board, operation| get_lineage(board, operation).is_some());
        let items =
            slots.into_iter().filter_map(|slot| Some((lineages.get_lineage(slot)?, slot.1))).collect();
        let (mut write_stamp, mut incarnation, mut moved_fields) = (entry.stamp, None, Vec::new());
        let mut field_stamps = BTreeMap::new();
        for (board, operation) in list_edits(entry, |_| true) {
            let Some(lineage) = get_lineage(board, &operation) else { continue };
            write_stamp = operation.get_stamp(entry.stamp);
            let names = operation.field_stamps.iter().map(|field| field.name);
            field_stamps
                .extend(names.map(|name| (copy_text(name), operation.get_field_stamp(name, entry.stamp))));
            if operation.birth == Birth::Unknown && !operation.effect.is_plain_delete() {
                incarnation = incarnation.max(Some(operation.incarnation));
            }
            for field in list_moved_fields(&operation) {
                moved_fields.push((
                    (lineage, Register::Field(copy_text(field.name))),
                    field.stamp,
                    field.value.to_value(),
                ));
            }
        }
        Self { change, items, write_stamp, field_stamps, incarnation, moved_fields }
    }

    /// The stamp that the change writes to `register`, which decides its conflicts.
    pub(super) fn get_stamp(&self, register: &Register) -> Stamp {
        match register {
            Register::Field(name) => self.field_stamps.get(name).copied().unwrap_or(self.write_stamp),
            Register::Location | Register::InitialCount(_) => self.write_stamp,
        }
    }
}

pub(super) fn collect_registers(changes: &[ItemChange]) -> Registers {
    let mut registers = Registers::new();
    for (change_index, ItemChange { change, items, .. }) in changes.iter().enumerate() {
        for (operation, &(lineage, birth)) in change.ops.iter().zip(items) {
            let mut add_write = |register, value, operation| {
                registers.entry((lineage, register)).or_default().push(Write {
                    birth,
                    change_index,
                    value,
                    operation,
                })
            };
            let (board, item) = operation.target();
            let mut written_fields = BTreeMap::new();
            match operation {
                Operation::Create { fields, counters, .. } => {
                    // Each field and counter has its own register, and can win although the location loses.
                    let build_create = |counters| Operation::Create {
                        board,
                        item: item.into(),
                        fields: BTreeMap::new(),
                        counters,
                    };
                    add_write(Register::Location, Some(Value::UInt(board.0)), build_create(BTreeMap::new()));
                    written_fields
                        .extend(fields.iter().map(|(name, value)| (name.clone(), Some(value.clone()))));
                    for (name, &count) in counters {
                        let create = build_create(BTreeMap::from([(name.clone(), count)]));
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
pub(super) fn sort_writes(
    registers: &mut Registers,
    changes: &[ItemChange],
    lineages: &Lineages<'_>,
    has_last: bool,
) {
    let mut last_moves = BTreeMap::<_, Stamp>::new();
    for change in changes {
        for (key, stamp, value) in &change.moved_fields {
            let last_move = last_moves.entry((key, *stamp, value.as_ref().map(Value::as_ref))).or_default();
            *last_move = change.write_stamp.max(*last_move);
        }
    }
    let mut states = HashMap::new();
    for (key @ (lineage, register), writes) in registers {
        let shown =
            states.entry(*lineage).or_insert_with(|| lineages.find_located_slot(*lineage).map(Slot::parse));
        let shown_birth = shown.as_ref().map(|data| data.birth);
        let shown_field = match (register, &shown) {
            (Register::Field(name), Some(data)) => {
                data.content.fields.iter().find(|field| field.name == name.as_bytes())
            }
            _ => None,
        };
        let shown_write = shown_field.map(|field| (field.stamp, field.value.to_value()));
        let get_incarnation = |write: &Write| changes[write.change_index].incarnation;
        let last_incarnation = writes.iter().filter_map(get_incarnation).max();
        let compute_rank = |write: &Write| {
            let stamp = changes[write.change_index].get_stamp(register);
            // The move that gives a task its birth beats every move and delete of the task without one.
            let has_birth = *register == Register::Location && write.birth != Birth::Unknown;
            let is_shown =
                shown_write.as_ref().is_some_and(|shown| (shown.0, &shown.1) == (stamp, &write.value));
            let last_move = last_moves.get(&(key, stamp, write.value.as_ref().map(Value::as_ref))).copied();
            let incarnation =
                get_incarnation(write).or(last_incarnation).filter(|_| *register != Register::Location);
            (
                incarnation,
                has_birth,
                has_birth && Some(write.birth) == shown_birth,
                stamp,
                is_shown,
                last_move,
            )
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
