//! Finds, in a log without gaps, the write-backs that give each item the state that it has without the marked retries.
//!
//! The writes of retries and of write-backs are *void*. A target needs a write-back while a void write wins with another
//! value than the latest write that is not void. So a write-back that has beaten a late edit is itself written back.
//! No write-back deletes an item that a retry has kept or created: a user may have edited it, or deleted its other copy.

use std::collections::{BTreeMap, BTreeSet};

use super::item_log::{ItemLog, LoggedVersion};
use super::write_back::{build_write_back, is_id_free};
use super::{Slices, WRITE_BACK_HASH, Write, WriteTarget, WrittenValue, list_created_items, list_new_writes};
use crate::items::{Birth, BoardMap, ItemKey, find_wall_s, parse_slice};
use crate::{BoardId, Dot, Entry, EntryRef, Stamp};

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
    /// Whether it creates an item that the first commit does not.
    has_new_item: bool,
}

/// For each target that needs a write-back, the void entry that wins and the expected value.
type Corrections<'a> = BTreeMap<WriteTarget, (Dot, &'a WrittenValue)>;

/// For each target where void writes win, those writes and the latest version that is not void.
type VoidWinners<'a> = BTreeMap<&'a WriteTarget, (Vec<&'a LoggedVersion>, Option<&'a LoggedVersion>)>;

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
        let has_new_item = list_created_items(retry.as_ref()).any(|item| !first_stamps.contains_key(&item));
        let [first_s, retry_s] = [first, retry].map(|entry| find_wall_s(entry.as_ref()));
        self.retries.push(Retry {
            dot: retry.dot,
            writes,
            first: (first.dot, first.stamp),
            first_stamps,
            is_clock_consistent: (first.stamp.seconds()..=retry_s).contains(&first_s),
            has_new_item,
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
                log.add_operation(entry, board, &operation);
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
        let targets = BTreeSet::from_iter(
            self.retries.iter().flat_map(|retry| &retry.writes).map(|(target, _)| target),
        );
        let winners: VoidWinners<'_> = targets
            .into_iter()
            .filter_map(|target| Some((target, self.find_void_winners(target)?)))
            .collect();
        let mut groups = Vec::new();
        for group in self.group_retries(&winners) {
            if let Some(corrections) = self.find_corrections(&group, &winners)
                && !corrections.is_empty()
                && self.is_safe_to_undo(group, &mut select_outside_past)?
            {
                groups.push(corrections);
            }
        }
        let mut write_backs = self.retain_buildable_groups(boards, &mut groups);
        // A write that has lost only to a write-back must win, also if the retries stay.
        let mut remaining = Corrections::new();
        for (&target, (_, latest)) in &winners {
            if latest.is_some_and(|version| self.beats_retries(target, version)) {
                self.add_correction(&mut remaining, target, &winners);
            }
        }
        remaining.retain(|target, _| !groups.iter().any(|corrections| corrections.contains_key(target)));
        write_backs.extend(self.build_slices(&remaining, |_, _| true).into_iter().flatten());
        Ok(write_backs)
    }

    /// Removes the `groups` that have no write-backs, and returns those of the others. A group may take an id that another frees.
    fn retain_buildable_groups(&self, boards: &BoardMap, groups: &mut Vec<Corrections<'_>>) -> Vec<Slices> {
        loop {
            let corrected = BTreeSet::from_iter(groups.iter().flat_map(Corrections::keys).cloned());
            let (group_count, mut write_backs) = (groups.len(), Vec::new());
            groups.retain(|corrections| {
                let slices = self.build_slices(corrections, |key, origin| {
                    is_id_free(boards, key, origin, |other| corrected.contains(other))
                });
                slices.map(|slices| write_backs.extend(slices)).is_some()
            });
            if groups.len() == group_count {
                return write_backs;
            }
        }
    }

    fn get_log(&self, target: &WriteTarget) -> &ItemLog {
        &self.items[&target.id][&target.to_item()]
    }

    fn is_void(&self, version: &LoggedVersion) -> bool {
        version.entry.is_some_and(|(dot, _)| self.void_entries.contains_key(&dot))
    }

    fn is_write_back(&self, version: &LoggedVersion) -> bool {
        let entry = version.entry.and_then(|(dot, _)| self.void_entries.get(&dot));
        entry.is_some_and(|entry| entry.as_ref().request_hash() == Some(WRITE_BACK_HASH))
    }

    /// Whether `version` is a write with a greater stamp than every retry has given `target`.
    fn beats_retries(&self, target: &WriteTarget, version: &LoggedVersion) -> bool {
        let versions = self.get_log(target).list_versions(target).rev();
        let mut later = versions.take_while(|other| other.stamp >= version.stamp);
        version.entry.is_some() && later.all(|other| !self.is_void(other) || self.is_write_back(other))
    }

    fn has_write_back(&self, retry: &Retry) -> bool {
        retry.writes.iter().any(|(target, written)| {
            let mut versions = self.get_log(target).list_versions(target);
            versions
                .any(|other| other.stamp == written.stamp.get_write_back_stamp() && self.is_write_back(other))
        })
    }

    /// The void writes with the greatest stamp of `target`, if there are any, and the latest version that is neither void
    /// nor a copy of a void write.
    fn find_void_winners(
        &self,
        target: &WriteTarget,
    ) -> Option<(Vec<&LoggedVersion>, Option<&LoggedVersion>)> {
        let mut versions = self.get_log(target).list_versions(target).rev().peekable();
        let mut winners = Vec::new();
        while let Some(stamp) = versions.peek().map(|version| version.stamp) {
            let (void, others): (Vec<_>, Vec<_>) =
                std::iter::from_fn(|| versions.next_if(|version| version.stamp == stamp))
                    .partition(|version| self.is_void(version));
            let latest = others
                .into_iter()
                .filter(|other| other.entry.is_some() || void.is_empty())
                .max_by_key(|version| {
                    let value = version.value.as_ref();
                    (version.entry.is_some(), value.and_then(WrittenValue::parse_field), value)
                });
            if winners.is_empty() {
                winners = void;
            }
            if latest.is_some() {
                return (!winners.is_empty()).then_some((winners, latest));
            }
        }
        Some((winners, None))
    }

    /// The retries that have created an item, or that have a target among `winners`, grouped by common items.
    fn group_retries(&self, winners: &VoidWinners<'_>) -> Vec<Vec<&Retry>> {
        let mut groups = Vec::<(BTreeSet<_>, Vec<&Retry>)>::new();
        for retry in &self.retries {
            if !retry.has_new_item && !retry.writes.iter().any(|(target, _)| winners.contains_key(target)) {
                continue;
            }
            let items = BTreeSet::from_iter(retry.writes.iter().map(|(target, _)| {
                // Tasks that were created on different boards are unrelated, whatever their ids.
                let first_board = target.birth.board().filter(|_| !target.birth.is_untranslated());
                (&target.id, target.to_item().board, first_board)
            }));
            let mut merged = (items.clone(), vec![retry]);
            for mut group in groups.extract_if(.., |(other, _)| !other.is_disjoint(&items)) {
                group.0.extend(merged.0);
                group.1.extend(merged.1);
                merged = group;
            }
            groups.push(merged);
        }
        groups.into_iter().map(|(_, retries)| retries).collect()
    }

    /// Returns `None` if a target cannot be corrected, or if a retry of `group` has created an item.
    fn find_corrections<'a>(&self, group: &[&Retry], winners: &VoidWinners<'a>) -> Option<Corrections<'a>> {
        if group.iter().any(|retry| retry.has_new_item) {
            return None;
        }
        let mut corrections = Corrections::new();
        for (target, _) in group.iter().flat_map(|retry| &retry.writes) {
            self.add_correction(&mut corrections, target, winners)?;
        }
        Some(corrections)
    }

    /// Adds the correction that `target` needs, if any. Returns `None` if the expected value is unknown, or is a delete that a
    /// retry has beaten.
    fn add_correction<'a>(
        &self,
        corrections: &mut Corrections<'a>,
        target: &WriteTarget,
        winners: &VoidWinners<'a>,
    ) -> Option<()> {
        self.get_log(target).identifies_item(target).then_some(())?;
        let Some((void, latest)) = winners.get(target) else { return Some(()) };
        let expected = match (latest, &target.field) {
            (Some(version), _) => version.value.as_ref()?,
            (None, Some(_)) => WrittenValue::get_null(),
            (None, None) => return None,
        };
        if let Some(write) = void.iter().find(|write| write.value.as_ref() != Some(expected)) {
            if *expected == WrittenValue::Location(None) && !self.beats_retries(target, (*latest)?) {
                return None;
            }
            corrections.insert(write.qualify_target(target), (write.entry?.0, expected));
        }
        Some(())
    }

    /// One write-back for each entry of `corrections`, the latest entry's first.
    fn build_slices(
        &self,
        corrections: &Corrections<'_>,
        can_return: impl Fn(ItemKey<'_>, BoardId) -> bool,
    ) -> Option<Vec<Slices>> {
        let entries = corrections.values().map(|(dot, _)| (self.void_entries[dot].stamp, *dot));
        let build = |(_, dot): (Stamp, Dot)| {
            build_write_back(
                self.void_entries[&dot].as_ref(),
                |target| {
                    corrections.get(target).filter(|(winner, _)| *winner == dot).map(|(_, value)| *value)
                },
                &can_return,
            )
        };
        let write_backs: Option<Vec<Slices>> =
            BTreeSet::from_iter(entries).into_iter().rev().map(build).collect();
        write_backs.filter(|write_backs| write_backs.iter().all(|slices| !slices.is_empty()))
    }

    /// Whether each first commit alone beats every write that its retry in `group` follows. Unless one of the two follows the
    /// other, only the author's clock says which is the retry, and causal order must not depend on that.
    fn is_safe_to_undo<E>(
        &self,
        mut group: Vec<&Retry>,
        select_outside_past: &mut impl FnMut(Dot, &[(Dot, Stamp)]) -> Result<Option<Vec<Dot>>, E>,
    ) -> Result<bool, E> {
        group.sort_by_key(|retry| retry.dot);
        for run in group.chunk_by(|left, right| left.dot.writer == right.dot.writer) {
            // The causal pasts of a writer's first and last retry bound those of the others, which saves most walks.
            let all =
                Vec::from_iter(BTreeSet::from_iter(run.iter().flat_map(|retry| self.list_candidates(retry))));
            let mut select = |head: Dot, candidates: &[_]| {
                select_outside_past(head, candidates).map(|dots| dots.map(BTreeSet::from_iter))
            };
            let (Some(outside_first), Some(outside_last)) =
                (select(run[0].dot, &all)?, select(run[run.len() - 1].dot, &all)?)
            else {
                return Ok(false);
            };
            for retry in run.iter().filter(|retry| outside_first.contains(&retry.first.0)) {
                let mut targets = retry
                    .writes
                    .iter()
                    .map(|(target, _)| target)
                    .filter(|target| target.get_name().is_some());
                let candidates = self.list_candidates(retry);
                // A late concurrent write does not revoke the decision to undo a retry.
                let is_plausible = targets.all(|target| retry.first_stamps.contains_key(target))
                    && (retry.is_clock_consistent
                        || self.has_write_back(retry)
                        || is_followed_by_peers(retry.first, &candidates, &mut select)?);
                let follows_none =
                    |outside: &BTreeSet<Dot>| candidates.iter().all(|(dot, _)| outside.contains(dot));
                let is_safe = (is_plausible && follows_none(&outside_last))
                    || select(retry.dot, &candidates)?.is_some_and(|outside| {
                        !outside.contains(&retry.first.0) || (is_plausible && follows_none(&outside))
                    });
                if !is_safe {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// The first commit of `retry`, and the entries with a write that is not void and lies between the two.
    fn list_candidates(&self, retry: &Retry) -> Vec<(Dot, Stamp)> {
        let mut candidates = vec![retry.first];
        for (target, written) in retry.writes.iter().filter(|(target, _)| target.get_name().is_some()) {
            let Some(&first_stamp) = retry.first_stamps.get(target) else { continue };
            let between = (self.get_log(target).list_versions(target))
                .filter(|other| (first_stamp..written.stamp).contains(&other.stamp) && !self.is_void(other));
            candidates.extend(between.filter_map(|other| other.entry));
        }
        candidates
    }
}

/// Whether each of `candidates` except `first` is from another device, and causally follows `first`. They are then later than
/// the request, whichever of its copies is the retry. An entry of the same device may be a retry that has no marker yet.
fn is_followed_by_peers<E>(
    first: (Dot, Stamp),
    candidates: &[(Dot, Stamp)],
    select_outside_past: &mut impl FnMut(Dot, &[(Dot, Stamp)]) -> Result<Option<BTreeSet<Dot>>, E>,
) -> Result<bool, E> {
    for dot in BTreeSet::from_iter(candidates.iter().map(|(dot, _)| *dot).filter(|dot| *dot != first.0)) {
        if dot.writer.device() == first.0.writer.device()
            || select_outside_past(dot, &[first])?.is_none_or(|outside| !outside.is_empty())
        {
            return Ok(false);
        }
    }
    Ok(true)
}

impl WriteTarget {
    /// The location of its item. It is the same on all boards for an item that may move.
    fn to_item(&self) -> Self {
        let may_move = self.birth == Birth::Unknown && !self.id.is_empty();
        Self { id: self.id.clone(), birth: self.birth, board: self.board.filter(|_| !may_move), field: None }
    }
}
