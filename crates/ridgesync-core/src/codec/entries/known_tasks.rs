//! The tasks of entries that both sides have. A repair of their conflicts repeats their ids, keys and values.

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::codec::entropy::range_coder::Trainer;
use crate::codec::models::boards::{BoardIndex, BoardRole, Member};
use crate::codec::models::values::{NameSymbol, ValueModel, ValueSymbol};
use crate::codec::shared::SharedModels;
use crate::codec::shared::dictionary::hash_key;
use crate::codec::shared::slots::SlotClass;
use crate::items::{Birth, Effect, ItemKey, SliceOperation, ValueRef, parse_slice};
use crate::{BoardId, DecodeError, Entry, Stamp};

/// Each key and each version of a field costs a flag in a repair, so a task keeps only its latest ones.
const MAX_KEY_COUNT: usize = 12;
const MAX_VERSION_COUNT: usize = 24;

/// How the last operation with a location key has used it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeySource {
    /// The entries have changed the task on the board, and lack the stamp of the key.
    Edited,
    /// The same, and they have then moved it away.
    Left,
    /// The entries have moved the task to the board, or created it there.
    Arrived,
    /// The same, and they have then moved it away.
    Passed,
    /// It has won an earlier repair of the stream.
    Winner,
    /// It has lost such a repair, which has not settled it.
    Open,
    Settled,
    /// A later repair of the stream has lacked it.
    Omitted,
}

pub const KEY_SOURCE_COUNT: usize = KeySource::Omitted as usize + 1;

/// A location key that a repair may have.
#[derive(Clone, Copy)]
pub struct KnownKey {
    pub board: BoardIndex,
    /// 0 if it is not known.
    pub stamp: Stamp,
    pub source: KeySource,
}

/// The last operation with a version of a field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum VersionSource {
    /// A client's operation has written it.
    Write,
    /// A client's move has carried it.
    Move,
    /// An earlier repair of the stream has carried it.
    CarriedByRepair,
    /// Such a repair has listed it without its value.
    ListedByRepair,
}

pub const VERSION_SOURCE_COUNT: usize = VersionSource::ListedByRepair as usize + 1;

/// A version of a field that a repair may have.
#[derive(Clone, Copy)]
pub struct KnownVersion {
    pub name: NameSymbol,
    pub stamp: Stamp,
    /// `None` if no operation has had the value.
    pub value: Option<ValueSymbol>,
    pub source: VersionSource,
}

/// What the entries, and the repairs of the stream so far, tell of one task.
#[derive(Default)]
pub struct KnownTask {
    /// The board of its create, if its birth has one.
    pub birth_board: Option<BoardIndex>,
    /// 0 if no operation has had it.
    pub created: Stamp,
    /// The stamp of the stream's last entry that has repaired it, or 0.
    pub last_repair: Stamp,
    /// In the order of their last use.
    keys: SmallVec<[KnownKey; 2]>,
    /// Ascending by stamp and name.
    versions: Vec<KnownVersion>,
}

/// By the hash of the key. A collision only costs bytes.
#[derive(Default)]
pub struct KnownTasks(HashMap<u64, KnownTask>);

impl KnownTasks {
    /// Reads the tasks of `entries`, and adds their slots to `shared` as hidden ones.
    pub fn load(entries: &[Entry], shared: &mut SharedModels) -> Result<Self, DecodeError> {
        let mut tasks = Self::default();
        for entry in entries {
            for (board, slice) in entry.as_ref().slices() {
                for operation in parse_slice(slice) {
                    if !matches!(operation.birth, Birth::Supply { .. }) && !operation.effect.is_addition() {
                        tasks.load_operation(&operation, (board, entry.stamp), shared)?;
                    }
                }
            }
        }
        Ok(tasks)
    }

    pub fn find_task(&mut self, key: ItemKey<'_>) -> Option<&mut KnownTask> {
        if self.0.is_empty() { None } else { self.0.get_mut(&hash_key(key)) }
    }

    fn load_operation(
        &mut self,
        operation: &SliceOperation<'_>,
        (board, entry_stamp): (BoardId, Stamp),
        shared: &mut SharedModels,
    ) -> Result<(), DecodeError> {
        let group = shared.boards.find_group(Member::Board(0));
        let board = shared.boards.code(&mut Trainer, board, group, BoardRole::Destination)?;
        shared.open_board::<Trainer>(board);
        let slot = shared.find_or_add_slot(board, operation.key());
        shared.slots.set_class(slot, SlotClass::Hidden)?;
        shared.record_departure(slot);

        let task = self.0.entry(hash_key(operation.key())).or_default();
        if let (None, Some(birth_board)) = (task.birth_board, operation.birth.board()) {
            task.birth_board =
                Some(shared.boards.code(&mut Trainer, birth_board, group, BoardRole::Origin)?);
        }
        task.add_operation(operation, (board, operation.get_stamp(entry_stamp)), &mut shared.values);
        Ok(())
    }
}

impl KnownTask {
    /// The keys, the last used one first.
    pub fn list_keys(&self) -> impl Iterator<Item = KnownKey> {
        self.keys.iter().rev().copied()
    }

    /// The versions of the field `name`, descending by stamp.
    pub fn list_versions(&self, name: NameSymbol) -> impl Iterator<Item = KnownVersion> {
        self.versions.iter().rev().copied().filter(move |version| version.name == name)
    }

    /// Records the `keys` of a repair of the stream.
    pub fn add_repair_keys(&mut self, keys: impl Iterator<Item = KnownKey>) {
        let is_repaired = |source| matches!(source, KeySource::Winner | KeySource::Open | KeySource::Settled);
        for key in self.keys.iter_mut().filter(|key| is_repaired(key.source)) {
            key.source = KeySource::Omitted;
        }
        keys.for_each(|key| self.add_key(key));
    }

    /// Records `version`. It keeps the value that an earlier operation with its stamp has had.
    pub fn add_version(&mut self, version: KnownVersion) {
        let get_order = |version: &KnownVersion| (version.stamp, version.name);
        match self.versions.binary_search_by_key(&get_order(&version), get_order) {
            Ok(index) => {
                let value = version.value.or(self.versions[index].value);
                self.versions[index] = KnownVersion { value, ..version };
            }
            Err(index) => {
                self.versions.insert(index, version);
                self.versions.drain(..self.versions.len().saturating_sub(MAX_VERSION_COUNT));
            }
        }
    }

    fn add_operation(
        &mut self,
        operation: &SliceOperation<'_>,
        (board, stamp): (BoardIndex, Stamp),
        values: &mut ValueModel,
    ) {
        let arrival = KnownKey { board, stamp, source: KeySource::Arrived };
        match &operation.effect {
            Effect::Create { fields, .. } | Effect::Update { fields, .. } => {
                if matches!(operation.effect, Effect::Create { .. }) {
                    self.created = stamp;
                    self.add_key(arrival);
                } else {
                    self.add_visit(board, false);
                }
                for field in fields {
                    let stamp = operation.get_field_stamp(field.name, stamp);
                    self.observe_version((field.name, stamp, field.value), VersionSource::Write, values);
                }
            }
            Effect::MoveIn { content } => {
                self.created = content.created;
                self.add_key(arrival);
                for field in &content.fields {
                    let source = if operation.has_written(field, stamp) {
                        VersionSource::Write
                    } else {
                        VersionSource::Move
                    };
                    self.observe_version((field.name, field.stamp, field.value), source, values);
                }
            }
            Effect::MoveOut { .. } | Effect::Delete { .. } => self.add_visit(board, true),
            Effect::Repair { .. } => self.add_visit(board, false),
        }
    }

    /// Records an operation on `board` that has no key for it.
    fn add_visit(&mut self, board: BoardIndex, is_departure: bool) {
        let key = self.list_keys().find(|key| key.board == board);
        let stamp = key.map_or(Stamp::ZERO, |key| key.stamp);
        let source = match (stamp == Stamp::ZERO, is_departure) {
            (true, false) => KeySource::Edited,
            (true, true) => KeySource::Left,
            (false, false) => KeySource::Arrived,
            (false, true) => KeySource::Passed,
        };
        self.add_key(KnownKey { board, stamp, source });
    }

    fn add_key(&mut self, key: KnownKey) {
        self.keys
            .retain(|other| other.board != key.board || ![Stamp::ZERO, key.stamp].contains(&other.stamp));
        self.keys.push(key);
        self.keys.drain(..self.keys.len().saturating_sub(MAX_KEY_COUNT));
    }

    /// Records a version of the entries. One that an earlier operation has had keeps its source.
    fn observe_version(
        &mut self,
        (name, stamp, value): (&[u8], Stamp, ValueRef<'_>),
        source: VersionSource,
        values: &mut ValueModel,
    ) {
        let name = values.observe_name(name);
        if self.list_versions(name).all(|version| version.stamp != stamp) {
            self.add_version(KnownVersion {
                name,
                stamp,
                value: Some(values.observe_value(name, value)),
                source,
            });
        }
    }
}
