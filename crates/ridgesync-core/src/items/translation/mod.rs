//! Gives the tasks of releases before 0.4 their births, by rewriting their operations in the log
//! (journal/decisions/translated-births.md).
//!
//! An untranslated create has the birth of its board and its incarnation. Every other operation has that of the task which
//! its author saw, which only its causal past can tell. So a device translates only if its log is whole, and any two such
//! devices get the same result. Other devices show *provisional* slots meanwhile: see [`provisional`].
//!
//! A supply never leaves its board, so its id and its incarnation identify it. It keeps [`Birth::Unknown`].

mod attribution;
mod former_births;
mod late_arrivals;
mod namesakes;
mod origins;
mod phantoms;
mod provisional;
mod task_history;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};

pub(crate) use self::late_arrivals::{Evidence, Reattribution, Verdict, Verdicts, find_reattributions};
use self::namesakes::translate_namesakes;
use self::origins::{Origins, hash_id};
pub use self::provisional::{OperationFilter, ProvisionalSlots, Relabeling};
use super::reserved_names::is_identity_marker;
use super::{Birth, BoardMap, Effect, SliceOperation, parse_slice};
use crate::causality::Ancestry;
use crate::store::{Store, StoreError, StoreReader};
use crate::{BoardId, BoardSet, Dot, DotSet, Entry, EntryRef, Stamp};

/// One pass over the log holds about this many operations on shared ids in memory.
const MAX_OPERATION_COUNT: u64 = 4 << 20;

/// This many entries are rewritten at a time.
const BATCH_ENTRY_COUNT: u32 = 4_096;

/// For an entry, the board and the encoding of each translated operation on the shared ids of one pass.
type SharedOperations = HashMap<Dot, Vec<(BoardId, Vec<u8>)>>;

/// Translates a growing log.
#[derive(Debug, Default)]
pub struct Translator {
    translated: DotSet,
    origins: Origins,
}

/// Finds the ids of a translated log whose operations need their causal past.
#[derive(Debug, Default)]
pub(crate) struct SharedIdSearch {
    origins: Origins,
    /// The ids of the operations since [`SharedIdSearch::take_shared_ids`].
    recorded_ids: BTreeSet<Vec<u8>>,
}

impl SharedIdSearch {
    pub fn record_entry(&mut self, entry: EntryRef<'_>) {
        for (board, operation) in list_released_operations(entry) {
            self.origins.record_operation(board, &operation);
            if operation.birth.is_translated() && !self.recorded_ids.contains(operation.item) {
                self.recorded_ids.insert(operation.item.to_vec());
            }
        }
    }

    /// The shared ids among those recorded since the last call. The recorded entries must include their causal past.
    pub fn take_shared_ids(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.origins.find_shared_slots();
        std::mem::take(&mut self.recorded_ids).into_iter().filter(|id| self.origins.is_shared(hash_id(id)))
    }
}

/// The write-offs that a log has applied.
#[derive(Clone, Copy)]
pub struct WriteOffs<'a> {
    /// The written-off dots.
    pub dots: &'a DotSet,
    /// Maps each of them to the dot of its reissue.
    pub get_reissue: &'a dyn Fn(Dot) -> Dot,
}

impl Translator {
    /// Rewrites the untranslated entries of `cut`, which `store` must hold whole. Returns the boards whose slices changed.
    pub fn translate_entries(
        &mut self,
        store: &mut impl Store,
        cut: &DotSet,
        write_offs: WriteOffs<'_>,
    ) -> Result<BoardSet, StoreError> {
        let (mut dots, mut id_hashes) = (Vec::new(), HashSet::default());
        store.scan_dots(&cut.difference(&self.translated), &mut |entry| {
            for (board, operation) in list_released_operations(entry) {
                self.origins.record_operation(board, &operation);
                if operation.may_need_translation() {
                    id_hashes.insert(hash_id(operation.item));
                    dots.extend(Some(entry.dot).filter(|dot| dots.last() != Some(dot)));
                }
            }
        })?;
        self.origins.find_shared_slots();
        self.translated.insert_all(cut);
        id_hashes.retain(|hash| self.origins.is_shared(*hash));
        let operation_count: u64 = id_hashes.iter().map(|hash| self.origins.count_operations(*hash)).sum();
        let pass_count = operation_count / MAX_OPERATION_COUNT + 1;
        let (dots, mut boards) = (DotSet::from_iter(dots), HashSet::default());
        for pass_index in 0..pass_count {
            let selected = id_hashes.iter().copied().filter(|hash| hash % pass_count == pass_index).collect();
            let shared = self.translate_shared_ids(store, &selected, write_offs)?;
            for ranges in dots.split_ranges(Dot::default(), BATCH_ENTRY_COUNT) {
                let mut entries = Vec::new();
                store.scan_entries(&ranges, &mut |entry| {
                    entries.extend(self.rewrite_entry(entry, (&selected, &shared), &mut boards));
                })?;
                store.put_entries(&entries)?;
            }
        }
        Ok(boards.into_iter().collect())
    }

    /// Reads all operations on the ids with `id_hashes`, and translates them.
    fn translate_shared_ids(
        &self,
        store: &dyn StoreReader,
        id_hashes: &HashSet<u64>,
        write_offs: WriteOffs<'_>,
    ) -> Result<SharedOperations, StoreError> {
        let (mut logs, mut translated) = (BTreeMap::<Vec<u8>, Vec<_>>::new(), SharedOperations::default());
        if id_hashes.is_empty() {
            return Ok(translated);
        }
        store.scan_dots(&self.translated, &mut |entry| {
            for (board, operation) in list_released_operations(entry) {
                if id_hashes.contains(&hash_id(operation.item)) {
                    let log = logs.entry(operation.item.to_vec()).or_default();
                    operation.write(&mut log.push_mut(((entry.stamp, entry.dot), board, Vec::new())).2);
                }
            }
        })?;
        let mut ancestry = Ancestry::new(store, write_offs.get_reissue);
        // Only the writers of releases before 0.4 have no ordinal.
        let may_lack_create = write_offs.dots.ranges().any(|range| !range.writer.has_ordinal());
        for mut log in logs.into_values() {
            log.sort_by_key(|(entry, ..)| *entry);
            translate_namesakes(&log, &mut ancestry, may_lack_create, |dot, board, operation| {
                operation.write(&mut translated.entry(dot).or_default().push_mut((board, Vec::new())).1);
            })?;
        }
        Ok(translated)
    }

    /// The translation of `entry`, unless that is equal. `shared` replaces its operations on the ids with `id_hashes`.
    fn rewrite_entry(
        &self,
        entry: EntryRef<'_>,
        (id_hashes, shared): (&HashSet<u64>, &SharedOperations),
        changed_boards: &mut HashSet<BoardId>,
    ) -> Option<Entry> {
        let (mut slices, mut has_changed) = (Vec::new(), false);
        for (board, slice) in entry.slices() {
            let replacements =
                shared.get(&entry.dot).into_iter().flatten().filter(|(other, _)| *other == board);
            let mut operations = Vec::from_iter(replacements.flat_map(|(_, bytes)| parse_slice(bytes)));
            for operation in parse_slice(slice) {
                if !(operation.is_from_earlier_release() && id_hashes.contains(&hash_id(operation.item))) {
                    operations.push(match self.origins.find_only_birth(board, &operation) {
                        Some(birth) => operation.assign_birth(birth),
                        None => operation,
                    });
                }
            }
            operations.sort_by_key(SliceOperation::key);
            let (_, translated) = slices.push_mut((board, Vec::with_capacity(slice.len())));
            operations.iter().for_each(|operation| operation.write(translated));
            if translated != slice {
                has_changed = true;
                changed_boards.insert(board);
            }
        }
        has_changed.then(|| entry.with_slices(slices.iter().map(|(board, slice)| (*board, &slice[..]))))
    }
}

/// Whether `boards` may have applied the translation of `entry` in its place.
pub(crate) fn has_untranslated_operation(entry: EntryRef<'_>, boards: &BoardMap) -> bool {
    list_released_operations(entry).any(|(board, operation)| {
        operation.may_need_translation()
            && boards.get(&board).is_some_and(|state| state.has_translated_slot(operation.item))
    })
}

fn list_released_operations(entry: EntryRef<'_>) -> impl Iterator<Item = (BoardId, SliceOperation<'_>)> {
    entry.slices().flat_map(|(board, slice)| {
        parse_slice(slice)
            .filter(SliceOperation::is_from_earlier_release)
            .map(move |operation| (board, operation))
    })
}

impl SliceOperation<'_> {
    /// Whether a release before 0.4 has created its item. The empty id is that of a board's properties.
    fn is_from_earlier_release(&self) -> bool {
        self.birth.is_from_earlier_release() && !self.item.is_empty()
    }

    /// Whether it shows by itself that its item is a supply.
    fn is_on_supply(&self) -> bool {
        match &self.effect {
            Effect::Create { counters, .. } => !counters.is_empty(),
            // This release's edit of a provisional task names an arrival.
            Effect::Update { deltas, .. } => {
                !deltas.is_empty()
                    || (self.birth == Birth::Unknown
                        && self.facts.is_some_and(|facts| facts.ended_move == Stamp::ZERO))
            }
            effect => matches!(effect, Effect::Delete { is_supply: true, .. }),
        }
    }

    /// Whether translation may change it. The create of a supply with an incarnation can have replaced a task.
    pub(crate) fn may_need_translation(&self) -> bool {
        let may_replace = matches!(self.effect, Effect::Create { .. }) && self.incarnation != Stamp::ZERO;
        self.birth.is_untranslated() && !self.item.is_empty() && (may_replace || !self.is_on_supply())
    }

    /// The same operation on the task with `birth`, without the registers by which earlier releases told tasks apart.
    fn assign_birth(mut self, birth: Birth) -> Self {
        if let Effect::MoveOut { content, .. }
        | Effect::MoveIn { content, .. }
        | Effect::Repair { content, .. } = &mut self.effect
        {
            content.fields.retain(|field| !is_identity_marker(field.name));
            content.absent.retain(|field| !is_identity_marker(field.name));
        }
        if let (Effect::Update { .. }, Some(facts)) = (&self.effect, &mut self.facts) {
            facts.ended_move = Stamp::ZERO;
        }
        Self { birth, incarnation: Stamp::ZERO, ..self }
    }
}
