//! The tasks of entries that both sides have: the receiver's upload, and the repairs of its conflicts.
//!
//! The dictionary proves little about these tasks, since the receiver's own edits have changed their slots. The entries
//! have many of their keys, stamps and values.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::items::{KnownLocation, KnownRegister};
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::values::{NameSymbol, ValueModel};
use crate::codec::shared::dictionary::hash_key;
use crate::items::{Birth, Effect, ItemKey, SliceOperation, ValueRef, parse_slice};
use crate::{BoardId, Entry, Stamp};

/// Each key and each version of a field costs a flag, so a task keeps only its latest ones.
const MAX_KEY_COUNT: usize = 12;
const MAX_REGISTER_COUNT: usize = 24;

/// Loading stops when the tables of values have grown to this many bytes.
const MAX_VALUE_MEMORY: usize = 8 << 20;

/// The first operation that has a key or a version of a field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// A client's operation has written it.
    Write,
    /// A client's move has carried or ended it.
    Move,
    Repair,
}

const SOURCE_COUNT: usize = 3;

/// What the entries tell about one task.
pub struct ReferencedTask {
    id: Box<[u8]>,
    birth: Birth,
    /// 0 if no entry has it.
    pub created: Stamp,
    /// Both lists are ascending by stamp.
    keys: SmallVec<[(BoardId, Stamp, Source); 2]>,
    registers: Vec<(KnownRegister, Source)>,
}

/// The tasks, in the order of their first operations.
#[derive(Default)]
pub struct ReferencedTasks {
    tasks: Vec<ReferencedTask>,
    /// By the hash of the key. Of two keys with one hash, only the first is loaded.
    indices: HashMap<u64, usize>,
}

impl ReferencedTasks {
    /// Reads the tasks of `entries`, and adds their values to `values`.
    pub fn load(entries: &[Entry], values: &mut ValueModel) -> Self {
        let mut tasks = Self::default();
        for entry in entries {
            for (board, slice) in entry.as_ref().slices() {
                for operation in parse_slice(slice).filter(|operation| operation.birth.board().is_some()) {
                    if values.get_table_memory_usage() > MAX_VALUE_MEMORY {
                        return tasks;
                    } else if let Some(task) = tasks.find_or_add(operation.key()) {
                        task.add_operation(&operation, (board, operation.get_stamp(entry.stamp)), values);
                    }
                }
            }
        }
        tasks
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    /// The index of the task with `key`.
    #[inline]
    pub fn find_index(&self, key: ItemKey<'_>) -> Option<usize> {
        let index = if self.tasks.is_empty() { None } else { self.indices.get(&hash_key(key)) };
        index.copied().filter(|&index| self.tasks[index].key() == key)
    }

    #[inline]
    pub fn get_task(&self, index: usize) -> &ReferencedTask {
        &self.tasks[index]
    }

    fn find_or_add(&mut self, key: ItemKey<'_>) -> Option<&mut ReferencedTask> {
        let index = *self.indices.entry(hash_key(key)).or_insert_with(|| {
            let (created, keys, registers) = Default::default();
            self.tasks.push(ReferencedTask { id: key.id.into(), birth: key.birth, created, keys, registers });
            self.tasks.len() - 1
        });
        Some(&mut self.tasks[index]).filter(|task| task.key() == key)
    }
}

impl ReferencedTask {
    #[inline]
    pub fn key(&self) -> ItemKey<'_> {
        ItemKey { id: &self.id, birth: self.birth }
    }

    /// The boards and the stamps of its keys, descending by stamp.
    pub fn list_keys(&self) -> impl Iterator<Item = (BoardId, Stamp)> + Clone {
        self.keys.iter().rev().map(|&(board, stamp, _)| (board, stamp))
    }

    fn add_operation(
        &mut self,
        operation: &SliceOperation<'_>,
        (board, stamp): (BoardId, Stamp),
        values: &mut ValueModel,
    ) {
        let source =
            if matches!(operation.effect, Effect::Repair { .. }) { Source::Repair } else { Source::Move };
        match &operation.effect {
            Effect::Create { fields, .. } | Effect::Update { fields, .. } | Effect::Delete { fields, .. } => {
                for field in fields {
                    self.add_register((field.name, stamp, Some(field.value)), Source::Write, values);
                }
            }
            Effect::MoveIn { .. } => self.add_key((board, stamp, Source::Write)),
            Effect::Repair { locations, .. } => {
                for (board, stamp) in locations.iter().filter_map(|key| Some((key.board?, key.stamp))) {
                    self.add_key((board, stamp, source));
                }
            }
            Effect::MoveOut { .. } => {}
        }
        if let Some(content) = operation.effect.content() {
            self.created = self.created.max(content.created);
            for register in content.registers(board) {
                let source = if register.stamp == stamp { Source::Write } else { source };
                self.add_register((register.name, register.stamp, register.value), source, values);
            }
        }
    }

    fn add_key(&mut self, key @ (board, stamp, _): (BoardId, Stamp, Source)) {
        if let Err(index) =
            self.keys.binary_search_by_key(&(stamp, board), |&(board, stamp, _)| (stamp, board))
        {
            self.keys.insert(index, key);
            self.keys.drain(..self.keys.len().saturating_sub(MAX_KEY_COUNT));
        }
    }

    fn add_register(
        &mut self,
        (name, stamp, value): (&[u8], Stamp, Option<ValueRef<'_>>),
        source: Source,
        values: &mut ValueModel,
    ) {
        let name = values.observe_name(name);
        let position =
            self.registers.binary_search_by_key(&(stamp, name), |(known, _)| (known.stamp, known.name));
        let index = position.unwrap_or_else(|index| {
            self.registers
                .insert(index, (KnownRegister { stamp, name, value: KnownRegister::NO_VALUE }, source));
            index
        });
        let known = &mut self.registers[index].0;
        if let Some(value) = value.filter(|_| known.value == KnownRegister::NO_VALUE) {
            known.value = values.observe_value(name, value);
        }
        self.registers.drain(..self.registers.len().saturating_sub(MAX_REGISTER_COUNT));
    }
}

/// Whether a key is one of a [`ReferencedTask`].
#[derive(Default)]
pub struct ReferencedKeyModel {
    /// By the source of the key, by whether it follows the last key of the slot's board and whether it is the first that
    /// does, and by whether it is the task's last.
    is_equal: [[[BitModel; 2]; 3]; SOURCE_COUNT],
}

impl ReferencedKeyModel {
    /// Codes whether `source`, a key of the slot on `own_board`, is a key of `task` that `is_candidate`, and returns that.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        source: (Option<BoardId>, Stamp),
        (task, own_board): (&ReferencedTask, BoardId),
        is_candidate: impl Fn(&KnownLocation) -> bool,
    ) -> Option<KnownLocation> {
        let is_other = |&(_, _, source): &(BoardId, Stamp, Source)| source != Source::Write;
        let start = task
            .keys
            .iter()
            .rposition(|key| is_other(key) && key.0 == own_board)
            .map_or(0, |index| index + 1);
        let first = task.keys[start..].iter().position(is_other).map(|index| start + index);
        let last = task.keys.iter().rposition(is_other);
        (start..task.keys.len()).chain((0..start).rev()).find_map(|index| {
            let (board, stamp, origin) = task.keys[index];
            let known = KnownLocation { board, stamp, has_flag: false, is_own: board == own_board };
            let position = usize::from(index >= start) + usize::from(Some(index) == first);
            let model = &mut self.is_equal[origin as usize][position][usize::from(Some(index) == last)];
            (is_candidate(&known) && model.code(coder, source == (Some(board), stamp))).then_some(known)
        })
    }
}

/// Whether a field is a version that a [`ReferencedTask`] has.
#[derive(Default)]
pub struct ReferencedFieldModel {
    /// By the source of the version, by whether a later one has been rejected, and by whether it follows the slot's winning key.
    is_equal: [[[BitModel; 2]; 2]; SOURCE_COUNT],
}

impl ReferencedFieldModel {
    /// Codes whether a version of the field `name` of `task` `is_equal` to that of the slot, and returns that version.
    /// `key_stamp` is that of the slot's winning key, or 0.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (task, name, key_stamp): (&ReferencedTask, NameSymbol, Stamp),
        is_equal: impl Fn(KnownRegister) -> bool,
    ) -> Option<KnownRegister> {
        let mut has_rejected = false;
        let mut versions = task.registers.iter().rev().filter(|(known, _)| known.name == name);
        versions.find_map(|&(known, source)| {
            let models = &mut self.is_equal[source as usize][usize::from(has_rejected)];
            has_rejected |= source != Source::Write;
            let model = &mut models[usize::from(known.stamp > key_stamp)];
            model.code(coder, C::IS_ENCODER && is_equal(known)).then_some(known)
        })
    }
}
