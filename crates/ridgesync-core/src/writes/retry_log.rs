//! Finds, in a log without gaps, the write-backs that give each item the state that it has without the marked retries.
//!
//! The writes of retries and of write-backs are *void*. A target needs a write-back while a void write wins with another
//! value than the latest write that is not void. So a write-back that has beaten a late edit is itself written back.

use std::collections::{BTreeMap, BTreeSet};

use super::item_log::{ItemLog, LoggedVersion};
use super::write_back::{build_write_back, is_id_free};
use super::{Slices, WRITE_BACK_HASH, Write, WriteTarget, WrittenValue, list_new_writes};
use crate::items::{Birth, BoardMap, Effect, find_wall_s, parse_slice};
use crate::{Dot, Entry, EntryRef, Stamp};

/// The marked retries, and the other writes to their targets.
#[derive(Debug, Default)]
pub(crate) struct RetryLog {
    retries: Vec<Retry>,
    /// The retries, and the write-backs of their items.
    void_entries: BTreeMap<Dot, Entry>,
    /// By the id, and then by [`WriteTarget::to_item`].
    items: BTreeMap<Vec<u8>, BTreeMap<WriteTarget, ItemLog>>,
}

#[derive(Debug)]
struct Retry {
    dot: Dot,
    writes: Vec<Write>,
    /// The dot and the stamp of the first commit.
    first: (Dot, Stamp),
    first_stamps: BTreeMap<WriteTarget, Stamp>,
    /// Whether the author's clock also dates the first commit earlier, and was then behind no stamp.
    is_clock_consistent: bool,
    /// The items that it creates, and that the first commit does not.
    created_items: Vec<WriteTarget>,
}

/// For each target that needs a write-back, the void entry that wins and the expected value.
type Corrections<'a> = BTreeMap<WriteTarget, (Dot, &'a WrittenValue)>;

static DELETED: WrittenValue = WrittenValue::Location(None);

impl RetryLog {
    /// Adds `retry`, which repeats the request of `first`. Call it before [`RetryLog::observe_entry`].
    pub fn add_retry(&mut self, first: &Entry, retry: &Entry) {
        let [first_writes, writes] =
            [first, retry].map(|entry| list_new_writes(entry.stamp, entry.as_ref().slices()));
        let first_stamps: BTreeMap<_, _> =
            first_writes.into_iter().map(|(target, version)| (target, version.stamp)).collect();
        for (target, _) in &writes {
            let log = self.items.entry(target.id.clone()).or_default().entry(target.to_item()).or_default();
            log.versions.entry(target.field.clone()).or_default();
        }
        let mut created_items = Vec::new();
        for (board, slice) in retry.as_ref().slices() {
            let creates = parse_slice(slice).filter(|other| matches!(other.effect, Effect::Create { .. }));
            created_items.extend(creates.map(|create| WriteTarget::new(board, create.key(), None)));
        }
        created_items.retain(|item| !first_stamps.contains_key(item));
        let [first_s, retry_s] = [first, retry].map(|entry| find_wall_s(entry.as_ref()));
        self.retries.push(Retry {
            dot: retry.dot,
            writes,
            first: (first.dot, first.stamp),
            first_stamps,
            is_clock_consistent: (first.stamp.seconds()..=retry_s).contains(&first_s),
            created_items: created_items.iter().map(WriteTarget::to_item).collect(),
        });
        self.void_entries.insert(retry.dot, retry.clone());
    }

    pub fn is_empty(&self) -> bool {
        self.retries.is_empty()
    }

    /// Notes what the visible `entry` does to the items of the retries. Returns whether it names any.
    pub fn observe_entry(&mut self, entry: EntryRef<'_>) -> bool {
        let mut is_relevant = false;
        for (board, slice) in entry.slices() {
            for operation in parse_slice(slice) {
                let Some(logs) = self.items.get_mut(operation.item) else { continue };
                let item = WriteTarget::new(board, operation.key(), None).to_item();
                let Some(log) = logs.get_mut(&item) else { continue };
                if entry.request_hash() == Some(WRITE_BACK_HASH) {
                    self.void_entries.entry(entry.dot).or_insert_with(|| entry.to_entry());
                }
                log.add_operation(entry, board, &operation, self.void_entries.contains_key(&entry.dot));
                is_relevant = true;
            }
        }
        is_relevant
    }

    /// The slices of the write-backs that are due. All visible entries must have been observed. For a dot and some entries,
    /// `select_outside_past` returns those that are not in its causal past, or `None` if that is unknown.
    ///
    /// The retries that share an item are undone together, or not at all.
    pub fn build_write_backs<E>(
        &self,
        boards: &BoardMap,
        mut select_outside_past: impl FnMut(Dot, &[(Dot, Stamp)]) -> Result<Option<Vec<Dot>>, E>,
    ) -> Result<Vec<Slices>, E> {
        let mut write_backs = Vec::new();
        'groups: for group in self.group_retries() {
            let corrections = self.find_corrections(&group).filter(|corrections| !corrections.is_empty());
            let Some(slices) = corrections.and_then(|corrections| self.build_slices(boards, &corrections))
            else {
                continue;
            };
            for retry in group {
                if !self.is_safe_to_undo(retry, &mut select_outside_past)? {
                    continue 'groups;
                }
            }
            write_backs.extend(slices);
        }
        Ok(write_backs)
    }

    fn get_log(&self, target: &WriteTarget) -> &ItemLog {
        &self.items[&target.id][&target.to_item()]
    }

    /// The void writes of `target`, and the versions that are neither those nor copies of them.
    fn partition_versions(&self, target: &WriteTarget) -> (Vec<&LoggedVersion>, Vec<&LoggedVersion>) {
        let (void, mut others): (Vec<_>, Vec<_>) = (self.get_log(target).list_versions(target))
            .partition(|version| version.entry.is_some_and(|(dot, _)| self.void_entries.contains_key(&dot)));
        others.retain(|other| other.entry.is_some() || void.iter().all(|write| write.stamp != other.stamp));
        (void, others)
    }

    /// The retries that have created an item, or that have a target where a void write wins, grouped by common items.
    fn group_retries(&self) -> Vec<Vec<&Retry>> {
        let has_void_winner = |(target, _): &Write| {
            let (void, others) = self.partition_versions(target);
            void.last().map(|write| write.stamp) >= others.last().map(|other| other.stamp)
        };
        let mut groups = Vec::<(BTreeSet<_>, Vec<&Retry>)>::new();
        for retry in &self.retries {
            if retry.created_items.is_empty() && !retry.writes.iter().any(has_void_winner) {
                continue;
            }
            let items = BTreeSet::from_iter(
                retry.writes.iter().map(|(target, _)| (&target.id, target.to_item().board)),
            );
            let mut merged = (items.clone(), vec![retry]);
            for (other_items, others) in groups.extract_if(.., |(other, _)| !other.is_disjoint(&items)) {
                merged.0.extend(other_items);
                merged.1.extend(others);
            }
            groups.push(merged);
        }
        groups.into_iter().map(|(_, retries)| retries).collect()
    }

    /// Returns `None` if an expected value is unknown, or if the retries of `group` stay.
    ///
    /// They stay if another transaction names an item that they have created. If that transaction arrives after the
    /// item's write-back, they all count again.
    fn find_corrections<'a>(&'a self, group: &[&'a Retry]) -> Option<Corrections<'a>> {
        let created_items = BTreeSet::from_iter(group.iter().flat_map(|retry| &retry.created_items));
        let used_items = Vec::from_iter(created_items.iter().filter(|item| self.get_log(item).is_used));
        let is_retry = |write: &&LoggedVersion| {
            write.entry.is_some_and(|(dot, _)| group.iter().any(|retry| retry.dot == dot))
        };
        let has_write_back = |item: &&&WriteTarget| {
            let (void, _) = self.partition_versions(item);
            let mut entries = void.iter().filter_map(|write| self.void_entries.get(&write.entry?.0));
            entries.any(|entry| entry.as_ref().request_hash() == Some(WRITE_BACK_HASH))
        };
        if !used_items.is_empty() && !used_items.iter().any(has_write_back) {
            return None;
        }
        let mut corrections = Corrections::new();
        for (target, _) in group.iter().flat_map(|retry| &retry.writes) {
            self.get_log(target).identifies_item(target).then_some(())?;
            let (void, mut counted) = self.partition_versions(target);
            counted.extend(void.iter().copied().filter(|write| !used_items.is_empty() && is_retry(write)));
            let latest = counted.into_iter().max_by_key(|version| {
                let value = version.value.as_ref();
                (version.stamp, version.entry.is_some(), value.and_then(WrittenValue::parse_field), value)
            });
            let void_stamp = void.last()?.stamp;
            let expected = match (latest, &target.field, created_items.contains(&target.to_item())) {
                (Some(version), ..) if version.stamp > void_stamp => continue,
                (_, None, true) if used_items.is_empty() => &DELETED,
                (Some(version), ..) => version.value.as_ref()?,
                (None, Some(_), true) => continue,
                (None, Some(_), false) => WrittenValue::get_null(),
                (None, None, _) => return None,
            };
            let winner = void
                .iter()
                .rfind(|write| write.stamp == void_stamp && write.value.as_ref() != Some(expected));
            if let Some(write) = winner {
                corrections.insert(write.qualify_target(target), (write.entry?.0, expected));
            }
        }
        Some(corrections)
    }

    /// One write-back for each entry of `corrections`, the latest entry's first.
    fn build_slices(&self, boards: &BoardMap, corrections: &Corrections<'_>) -> Option<Vec<Slices>> {
        let entries = corrections.values().map(|(dot, _)| (self.void_entries[dot].stamp, *dot));
        let build = |(_, dot): (Stamp, Dot)| {
            build_write_back(
                self.void_entries[&dot].as_ref(),
                |target| {
                    corrections.get(target).filter(|(winner, _)| *winner == dot).map(|(_, value)| *value)
                },
                |key, origin| is_id_free(boards, key, origin, |other| corrections.contains_key(other)),
            )
        };
        let write_backs: Option<Vec<Slices>> =
            BTreeSet::from_iter(entries).into_iter().rev().map(build).collect();
        write_backs.filter(|write_backs| write_backs.iter().all(|slices| !slices.is_empty()))
    }

    /// Whether the first commit alone beats every write that `retry` follows. Unless one of the two follows the other,
    /// only the author's clock says which is the retry, and causal order must not depend on that.
    fn is_safe_to_undo<E>(
        &self,
        retry: &Retry,
        select_outside_past: &mut impl FnMut(Dot, &[(Dot, Stamp)]) -> Result<Option<Vec<Dot>>, E>,
    ) -> Result<bool, E> {
        let (mut candidates, mut has_same_targets) = (vec![retry.first], true);
        for (target, written) in retry.writes.iter().filter(|(target, _)| target.get_name().is_some()) {
            let Some(&first_stamp) = retry.first_stamps.get(target) else {
                has_same_targets = false;
                continue;
            };
            let (_, others) = self.partition_versions(target);
            let between = others.iter().filter(|other| (first_stamp..written.stamp).contains(&other.stamp));
            candidates.extend(between.filter_map(|other| other.entry));
        }
        let Some(outside) = select_outside_past(retry.dot, &candidates)? else { return Ok(false) };
        Ok(!outside.contains(&retry.first.0)
            || (retry.is_clock_consistent && has_same_targets && outside.len() == candidates.len()))
    }
}

impl WriteTarget {
    /// The location of its item. It is the same on all boards for an item that may move.
    fn to_item(&self) -> Self {
        let may_move = self.birth == Birth::Unknown && !self.id.is_empty();
        Self { id: self.id.clone(), birth: self.birth, board: self.board.filter(|_| !may_move), field: None }
    }
}
