//! Chooses the stamps of an operation whose entry's stamp is ahead of its author's clock (journal/decisions/clocks.md).
//!
//! Each field and the location is a register. A write takes the wall time, unless its register has a later stamp.

use super::draft::Draft;
use super::expiry::FINAL_DELETE_FIELD;
use super::reserved_names::{Target, is_operation_marker, is_version_marker};
use super::{FieldStamp, ItemKey, ItemKind, SUBSTITUTE_CREATE_STAMP, SlotData};
use crate::{BoardId, Stamp};

/// The time of a commit, and what its causal past has written outside the author's boards.
#[derive(Clone, Copy)]
pub(crate) struct CommitTime<'a> {
    /// The stamp of the entry.
    pub stamp: Stamp,
    /// The author's wall clock.
    pub wall_s: u64,
    /// An upper bound on the stamps that the causal past has written to a register of a task, and that its slot lacks.
    pub get_bound: &'a dyn Fn(TaskRegister<'_>) -> Stamp,
    /// The latest stamp of an earlier release.
    pub released: Stamp,
    /// Whether the boards lack a written-off entry, which a reissue can bring back.
    pub has_write_offs: bool,
}

/// A field or the location of a task.
#[derive(Clone, Copy)]
pub(crate) struct TaskRegister<'a> {
    pub key: ItemKey<'a>,
    pub target: Target<'a>,
    /// Whether the author's slot shows that the task has a slot on another board.
    pub has_moved: bool,
}

/// The stamps that the operations on one item write.
pub(super) struct WriteStamps<'a> {
    /// That of the location, of the counters, and of each field that `fields` lacks.
    pub stamp: Stamp,
    /// Ascending by name.
    pub fields: Vec<FieldStamp<'a>>,
}

impl<'a> WriteStamps<'a> {
    pub fn from_stamp(stamp: Stamp) -> Self {
        Self { stamp, fields: Vec::new() }
    }

    pub fn get_field_stamp(&self, name: &[u8]) -> Stamp {
        let index = self.fields.binary_search_by_key(&name, |field| field.name);
        index.map_or(self.stamp, |index| self.fields[index].stamp)
    }

    /// Gives the field `name`, which must have had [`WriteStamps::stamp`], another.
    pub fn set_field_stamp(&mut self, name: &'a [u8], stamp: Stamp) {
        self.fields
            .insert(self.fields.partition_point(|field| field.name < name), FieldStamp { name, stamp });
    }
}

impl CommitTime<'_> {
    /// A commit with `stamp` that knows nothing about other boards.
    pub fn without_bounds(stamp: Stamp, wall_s: u64) -> Self {
        Self {
            stamp,
            wall_s,
            get_bound: &|register| if register.has_moved { Stamp::MAX } else { Stamp::ZERO },
            released: Stamp::ZERO,
            has_write_offs: false,
        }
    }

    /// Whether the entry's stamp is ahead of the clock, so that its operations have their own.
    pub fn is_ahead(&self) -> bool {
        self.wall_s < self.stamp.seconds()
    }

    /// The stamp of a write that must exceed `overwritten`.
    pub fn follow_stamp(&self, overwritten: Stamp) -> Stamp {
        let overwritten = overwritten.min(self.stamp).raise_to_released_position(self.released, self.wall_s);
        overwritten.max(Stamp::ABOVE_IMPORTS).follow_at(self.wall_s).min(self.stamp)
    }

    /// The stamps of an operation. `overwritten` is what its location or its counters must exceed, if it writes any, and
    /// `fields` has what each written field must exceed.
    pub(super) fn choose_stamps<'a>(
        &self,
        overwritten: Option<Stamp>,
        mut fields: Vec<FieldStamp<'a>>,
    ) -> WriteStamps<'a> {
        // All registers share the stamps that are not ahead of the clock, so most operations need only one.
        let stamps = fields.iter().map(|field| field.stamp).chain(overwritten);
        let shared = stamps.filter(|stamp| stamp.seconds() <= self.wall_s).max().unwrap_or_default();
        let least = overwritten.or_else(|| fields.iter().map(|field| field.stamp).min());
        let stamp = self.follow_stamp(least.unwrap_or_default().max(shared));
        fields.iter_mut().for_each(|field| field.stamp = self.follow_stamp(field.stamp.max(shared)));
        fields.retain(|field| field.stamp != stamp);
        WriteStamps { stamp, fields }
    }

    /// The stamps of the operations that turn `slot` on `board` into `draft`. `is_departure` is set for a move or a delete.
    pub(super) fn choose_item_stamps<'a>(
        &self,
        (board, slot): (BoardId, &SlotData<'_>),
        draft: &Draft<'a>,
        is_departure: bool,
    ) -> WriteStamps<'a> {
        let (is_task, has_moved) = (draft.kind() == ItemKind::Task, slot.has_moved(board));
        let find_overwritten = |target: Target<'_>| {
            let stamp = slot.find_greatest_stamp(board, target);
            // The transaction may follow an edit or a move that is still on one of the task's other boards.
            match is_task {
                true => stamp.max((self.get_bound)(TaskRegister { key: slot.key(), target, has_moved })),
                false => stamp,
            }
        };
        let fields = draft.list_written_fields().filter(|name| !is_operation_marker(name));
        let fields = Vec::from_iter(
            fields.map(|name| FieldStamp { name, stamp: find_overwritten(Target::Field(name)) }),
        );
        let mut overwritten = is_departure.then(|| find_overwritten(Target::Location));
        if draft.has_additions() {
            // A count below zero may be accepted up to the stamp of its last addition.
            let negative =
                slot.counters.iter().filter(|counter| counter.value() < 0 && draft.adds_to(counter.name));
            overwritten =
                overwritten.max(Some(negative.map(|counter| counter.changed).max().unwrap_or_default()));
        }
        // An edit can be the only trace of a written-off arrival that it follows, and that a move must exceed too.
        let may_lack_arrival = self.has_write_offs
            && (slot.birth.is_from_earlier_release() || slot.content.created == SUBSTITUTE_CREATE_STAMP);
        if is_task && is_departure && (may_lack_arrival || slot.birth.is_untranslated()) {
            overwritten = overwritten.max(slot.content.registers(board).map(|field| field.stamp).max());
        }
        if is_task && slot.birth.is_untranslated() {
            // Translation tells the tasks with one id apart by the order of their stamps.
            let stamps = fields.iter().map(|field| field.stamp).chain(overwritten);
            return self.choose_stamps(stamps.max(), Vec::new());
        }
        let mut stamps = self.choose_stamps(overwritten, fields.clone());
        // A field with the stamp of its move counts as written by that move.
        while is_departure
            && stamps.stamp < self.stamp
            && slot.content.registers(board).any(|field| field.stamp == stamps.stamp)
        {
            stamps = self.choose_stamps(Some(stamps.stamp), fields.clone());
        }
        stamps
    }
}

impl SlotData<'_> {
    /// Whether this slot on `board` shows that its task has a slot on another board. A move in the transaction of the create
    /// has the stamp of that create.
    fn has_moved(&self, board: BoardId) -> bool {
        self.birth.board().is_some_and(|first| first != board)
            || self.locations.iter().any(|key| key.stamp != self.content.created || key.board != Some(board))
            || !self.lost_moves.is_empty()
    }

    /// The greatest stamp in this slot on `board` that a write of `target` must exceed.
    fn find_greatest_stamp(&self, board: BoardId, target: Target<'_>) -> Stamp {
        let registers = self.content.registers(board);
        let stamps = registers.map(|register| {
            let is_marker = is_version_marker(register.name) || register.name == FINAL_DELETE_FIELD;
            match (target, Target::parse(register.name)) {
                (Target::Field(name), _) if name == register.name => register.stamp,
                (_, Some(minimum)) if minimum == target => register.stamp,
                (Target::Field(_), _) => Stamp::ZERO,
                (Target::Location, None) if is_marker => register.stamp.max(register.address.stamp),
                // The key of a move becomes the address of each value.
                (Target::Location, _) => register.address.stamp,
            }
        });
        let keys = self.locations.iter().map(|key| key.stamp).chain([self.content.created]);
        stamps.chain(keys.filter(|_| target == Target::Location)).max().unwrap_or_default()
    }
}
