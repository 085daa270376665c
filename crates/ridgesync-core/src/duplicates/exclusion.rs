//! Entries as boards apply them that exclude some void copies and written-off entries.

use std::borrow::Cow;
use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::index::{CopyIndex, CopyWrite};
use super::redirection::RedirectionTarget;
use super::{ItemWrite, WriteKind};
use crate::entry::Exemption;
use crate::items::{Effect, ItemKey, SliceOperation, parse_slice};
use crate::{BoardId, Dot, DotSet, Entry, EntryRef, Stamp};

/// The void copies and the written-off entries that a device's boards are computed without.
#[derive(Clone, Copy)]
pub(crate) struct Exclusion<'a> {
    index: &'a CopyIndex,
    dots: &'a DotSet,
    write_offs: &'a DotSet,
    /// Those of `write_offs` that the boards show until they are replaced.
    shown_write_offs: &'a DotSet,
}

type CopyWrites<'a> = SmallVec<[&'a CopyWrite; 2]>;

impl<'a> Exclusion<'a> {
    pub fn new(
        index: &'a CopyIndex,
        dots: &'a DotSet,
        [write_offs, shown_write_offs]: [&'a DotSet; 2],
    ) -> Self {
        Self { index, dots, write_offs, shown_write_offs }
    }

    /// What `board` applies of its `slice` of `entry`.
    #[inline]
    pub fn filter_slice<'s>(self, entry: EntryRef<'_>, board: BoardId, slice: &'s [u8]) -> Cow<'s, [u8]> {
        if self.is_empty() {
            return slice.into();
        }
        if self.dots.contains(entry.dot) {
            return Cow::default();
        }
        let find_lost = |dot: Dot| {
            self.find_reissue(dot).filter(|reissue| !entry.has_exemption(Exemption::for_reissue(*reissue)))
        };
        let has_lost_version =
            |operation: &SliceOperation<'_>| operation.list_lost_sources(find_lost).next().is_some();
        let is_unchanged = |operation: SliceOperation<'_>| {
            self.collect_void_writes((entry, board), &operation, false).is_empty()
                && self.find_target(entry.dot, board, operation.key()).is_none()
                && !has_lost_version(&operation)
        };
        if parse_slice(slice).all(is_unchanged) {
            return slice.into();
        }
        let mut filtered = Vec::with_capacity(slice.len());
        for mut operation in parse_slice(slice) {
            let target = self.find_target(entry.dot, board, operation.key());
            let mut writes = self.collect_void_writes((entry, board), &operation, target.is_some());
            if let Some(target) = target {
                operation.redirect((target.birth, target.incarnation), entry.stamp, target.void_stamp);
                writes.extend(self.collect_void_writes((entry, board), &operation, true));
            }
            if !writes.is_empty() || target.is_some() {
                let create_stamp = target.map(|target| target.void_stamp);
                self.remove_void_versions(&mut operation, (board, entry.stamp), &writes, create_stamp);
            }
            if has_lost_version(&operation) {
                operation.remove_lost_versions(board, |dot| find_lost(dot).is_some());
            }
            operation.write(&mut filtered);
        }
        filtered.into()
    }

    /// Whether boards apply anything but the slices of `entry`.
    pub fn changes_entry(self, entry: EntryRef<'_>) -> bool {
        !self.is_empty()
            && entry.slices().any(|(board, slice)| self.filter_slice(entry, board, slice) != slice)
    }

    /// `entry` as boards apply it, or `None` if that is the same.
    pub fn filter_entry(self, entry: EntryRef<'_>) -> Option<Entry> {
        self.changes_entry(entry).then(|| {
            let slices = entry.slices().map(|(board, slice)| (board, self.filter_slice(entry, board, slice)));
            entry.with_slices(Vec::from_iter(slices).iter().map(|(board, slice)| (*board, &**slice)))
        })
    }

    /// The exemptions of a new local entry with `stamp` and `slices`, with which these boards apply it unchanged. Their number
    /// does not grow with that of the void copies.
    pub fn list_exemptions(self, stamp: Stamp, slices: &[(BoardId, Vec<u8>)]) -> BTreeSet<Exemption> {
        let mut exemptions = BTreeSet::new();
        for (board, slice) in slices.iter().filter(|_| !self.is_empty()) {
            for operation in parse_slice(slice) {
                let reissues = operation.list_lost_sources(|dot| self.find_reissue(dot));
                exemptions.extend(reissues.map(Exemption::for_reissue));
                let writes = self.collect_copyable_writes((*board, stamp), &operation);
                if operation.stated_count.is_some() && !writes.is_empty() {
                    exemptions.insert(compute_item_exemption(&writes));
                }
                let named = self.list_matching_writes(&operation, (*board, stamp), &writes);
                let named = named.into_iter().chain(self.list_ambiguous_arrivals(*board, operation.key()));
                exemptions.extend(named.map(|write| Exemption::new(write.dot)));
            }
        }
        exemptions
    }

    /// Whether an excluded copy or a redirected operation writes the item of `key` on `board`.
    pub fn has_write(self, board: BoardId, key: ItemKey<'_>) -> bool {
        !self.dots.is_empty()
            && (self.list_writes(board, key).next().is_some()
                || self.list_redirected_writes(key).next().is_some())
    }

    /// The stamps that the excluded copies, or the operations that are redirected from it, write to the item of `key` on `board`.
    pub fn list_void_stamps(self, board: BoardId, key: ItemKey<'_>) -> Vec<Stamp> {
        self.list_writes(board, key).map(|write| write.item.stamp).collect()
    }

    /// The greatest stamp with which an excluded copy brings the item of `key` to `board`, or a redirected operation shows
    /// that it was there.
    pub fn find_arrival(self, board: BoardId, key: ItemKey<'_>) -> Option<Stamp> {
        let copied = self.list_writes(board, key).filter(|write| !self.index.is_redirection(write.dot));
        let arrivals = copied.map(|write| &write.item).filter(|write| write.kind != WriteKind::Other);
        let writes = arrivals.chain(self.list_redirected_writes(key));
        writes.filter(|write| write.board == board).map(|write| write.stamp).max()
    }

    /// The create whose item gets the operation on `key` that the entry `dot` has on `board`, if that is another.
    fn find_target(self, dot: Dot, board: BoardId, key: ItemKey<'_>) -> Option<RedirectionTarget> {
        let redirections = self.index.list_redirections(key.id).filter(|(id, redirection, write)| {
            (redirection.dot, write.board, write.birth) == (dot, board, key.birth) && self.dots.contains(*id)
        });
        redirections
            .max_by_key(|(_, redirection, _)| redirection.get_rank())
            .map(|(_, redirection, _)| redirection.target)
    }

    /// The writes that boards apply to the item of `key` in place of a void one.
    fn list_redirected_writes(self, key: ItemKey<'_>) -> impl Iterator<Item = &'a ItemWrite> {
        let redirections = self.index.list_redirections(key.id);
        redirections
            .filter(move |(id, redirection, _)| {
                redirection.target.birth == key.birth && self.dots.contains(*id)
            })
            .map(|(.., write)| write)
    }

    fn list_writes(self, board: BoardId, key: ItemKey<'_>) -> impl Iterator<Item = &'a CopyWrite> {
        self.index.list_writes(board, key).filter(move |write| self.dots.contains(write.dot))
    }

    #[inline]
    fn is_empty(self) -> bool {
        self.dots.is_empty() && self.write_offs.is_empty()
    }

    /// If the boards exclude the written-off `dot`, the reissue that alone brings its versions back.
    fn find_reissue(self, dot: Dot) -> Option<Dot> {
        let is_excluded = |dot: &Dot| self.write_offs.contains(*dot) && !self.shown_write_offs.contains(*dot);
        let reissue =
            self.index.list_reissues(Some(dot).filter(is_excluded)?).find(|dot| !is_excluded(dot))?;
        (!self.shown_write_offs.contains(reissue)).then_some(reissue)
    }

    /// The excluded writes that can have changed `operation`, on a board and in an entry with a stamp. An update takes nothing
    /// from its author's slot.
    fn collect_copyable_writes(
        self,
        (board, entry_stamp): (BoardId, Stamp),
        operation: &SliceOperation<'_>,
    ) -> CopyWrites<'a> {
        if self.dots.is_empty() || matches!(operation.effect, Effect::Update { .. }) {
            return CopyWrites::new();
        }
        self.list_writes(board, operation.key()).filter(|write| write.entry_stamp < entry_stamp).collect()
    }

    /// Those of [`Exclusion::collect_copyable_writes`] for which `entry` has no exemption.
    fn collect_void_writes(
        self,
        (entry, board): (EntryRef<'_>, BoardId),
        operation: &SliceOperation<'_>,
        is_redirected: bool,
    ) -> CopyWrites<'a> {
        let mut writes = self.collect_copyable_writes((board, entry.stamp), operation);
        if writes.is_empty() || entry.has_exemption(compute_item_exemption(&writes)) {
            return CopyWrites::new();
        }
        // The versions of earlier redirected operations go to the same item.
        writes.retain(|write| {
            !(entry.has_exemption(Exemption::new(write.dot))
                || is_redirected && self.index.is_redirection(write.dot))
        });
        writes
    }

    /// Removes from `operation` the versions of `writes`, and of the void create with `create_stamp`.
    fn remove_void_versions(
        self,
        operation: &mut SliceOperation<'_>,
        position: (BoardId, Stamp),
        writes: &[&CopyWrite],
        create_stamp: Option<Stamp>,
    ) {
        let void_stamps = Vec::from_iter(writes.iter().map(|write| write.item.stamp).chain(create_stamp));
        operation.remove_void_versions(position, &void_stamps, |version| {
            Some(version) == create_stamp || writes.iter().any(|write| self.index.has_written(write, version))
        });
    }

    /// Those of `writes` that would remove something from the new `operation`: a version without a dot that has their stamp, one
    /// that a reissue has brought back, or a minimum version. Each repair with that would be filtered, and written again.
    fn list_matching_writes(
        self,
        operation: &SliceOperation<'_>,
        position: (BoardId, Stamp),
        writes: &[&'a CopyWrite],
    ) -> CopyWrites<'a> {
        let is_changed = |writes: &[&CopyWrite]| {
            let mut filtered = operation.clone();
            self.remove_void_versions(&mut filtered, position, writes, None);
            (&filtered.effect, filtered.facts) != (&operation.effect, operation.facts)
        };
        match !writes.is_empty() && is_changed(writes) {
            true => writes.iter().copied().filter(|write| is_changed(&[write])).collect(),
            false => CopyWrites::new(),
        }
    }

    /// The excluded creates and moves of `key`, if one of those copies has created another item than the copy that counts. Their
    /// exemptions tell an operation on that void item from one on another item with its birth.
    fn list_ambiguous_arrivals(self, board: BoardId, key: ItemKey<'_>) -> CopyWrites<'a> {
        let is_ambiguous =
            |write: &CopyWrite| write.item.is_create() && self.index.may_create_other_items(write.dot);
        match self.list_writes(board, key).any(is_ambiguous) {
            true => {
                self.list_writes(board, key).filter(|write| write.item.kind != WriteKind::Other).collect()
            }
            false => CopyWrites::new(),
        }
    }
}

fn compute_item_exemption(writes: &[&CopyWrite]) -> Exemption {
    let mut dots = Vec::from_iter(writes.iter().map(|write| write.dot));
    dots.sort_unstable();
    dots.dedup();
    Exemption::for_item(&dots)
}
