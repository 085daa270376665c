//! Entries as boards apply them that exclude some void copies.

use std::borrow::Cow;

use smallvec::SmallVec;

use super::index::{CopyIndex, CopyWrite};
use super::redirection::RedirectionTarget;
use super::{ItemWrite, WriteKind};
use crate::entry::Exemption;
use crate::items::{Effect, ItemKey, SliceOperation, parse_slice};
use crate::{BoardId, Dot, DotSet, Entry, EntryRef, Stamp};

/// The void copies that a device's boards are computed without.
#[derive(Clone, Copy)]
pub(crate) struct Exclusion<'a> {
    index: &'a CopyIndex,
    dots: &'a DotSet,
}

impl<'a> Exclusion<'a> {
    pub fn new(index: &'a CopyIndex, dots: &'a DotSet) -> Self {
        Self { index, dots }
    }

    /// What `board` applies of its `slice` of `entry`.
    #[inline]
    pub fn filter_slice<'s>(self, entry: EntryRef<'_>, board: BoardId, slice: &'s [u8]) -> Cow<'s, [u8]> {
        if self.dots.is_empty() {
            return slice.into();
        }
        if self.dots.contains(entry.dot) {
            return Cow::default();
        }
        let collect_void_stamps =
            |operation: &SliceOperation<'_>, is_redirected: bool| -> SmallVec<[Stamp; 2]> {
                let writes = self.list_copyable_writes(board, operation);
                writes
                    .filter(|write| {
                        write.entry_stamp < entry.stamp && !entry.has_exemption(Exemption::new(write.dot))
                    })
                    // The versions of earlier redirected operations go to the same item.
                    .filter(|write| !(is_redirected && self.index.is_redirection(write.dot)))
                    .map(|write| write.item.stamp)
                    .collect()
            };
        let is_unchanged = |operation: SliceOperation<'_>| {
            collect_void_stamps(&operation, false).is_empty()
                && self.find_target(entry.dot, board, operation.key()).is_none()
        };
        if parse_slice(slice).all(is_unchanged) {
            return slice.into();
        }
        let mut filtered = Vec::with_capacity(slice.len());
        for mut operation in parse_slice(slice) {
            let target = self.find_target(entry.dot, board, operation.key());
            let mut void_stamps = collect_void_stamps(&operation, target.is_some());
            if let Some(target) = target {
                operation.redirect((target.birth, target.incarnation), entry.stamp, target.void_stamp);
                void_stamps.extend(collect_void_stamps(&operation, true));
                void_stamps.push(target.void_stamp);
            }
            if !void_stamps.is_empty() {
                operation.remove_void_versions(board, entry.stamp, &void_stamps);
            }
            operation.write(&mut filtered);
        }
        filtered.into()
    }

    /// Whether boards apply anything but the slices of `entry`.
    pub fn changes_entry(self, entry: EntryRef<'_>) -> bool {
        !self.dots.is_empty()
            && entry.slices().any(|(board, slice)| self.filter_slice(entry, board, slice) != slice)
    }

    /// `entry` as boards apply it, or `None` if that is the same.
    pub fn filter_entry(self, entry: EntryRef<'_>) -> Option<Entry> {
        self.changes_entry(entry).then(|| {
            let slices = entry.slices().map(|(board, slice)| (board, self.filter_slice(entry, board, slice)));
            entry.with_slices(Vec::from_iter(slices).iter().map(|(board, slice)| (*board, &**slice)))
        })
    }

    /// The exemptions of a new local entry with `slices`. Another write can have the stamp of a void one. Without them, each
    /// repair that carries it would be filtered, and written again. They also tell an edit of a void item from one of another
    /// item with its birth.
    pub fn list_exemptions(self, slices: &[(BoardId, Vec<u8>)]) -> impl Iterator<Item = Exemption> + use<> {
        let mut dots = std::collections::BTreeSet::new();
        for (board, slice) in slices.iter().filter(|_| !self.dots.is_empty()) {
            for operation in parse_slice(slice) {
                let creates = self
                    .list_writes(*board, operation.key())
                    .filter(|write| write.item.is_create() && self.index.may_create_other_items(write.dot));
                dots.extend(
                    self.list_copyable_writes(*board, &operation).chain(creates).map(|write| write.dot),
                );
            }
        }
        dots.into_iter().map(Exemption::new)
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

    /// The excluded writes that can have changed `operation`. An update takes nothing from its author's slot.
    fn list_copyable_writes(
        self,
        board: BoardId,
        operation: &SliceOperation<'_>,
    ) -> impl Iterator<Item = &'a CopyWrite> {
        let key = (!matches!(operation.effect, Effect::Update { .. })).then(|| operation.key());
        key.into_iter().flat_map(move |key| self.list_writes(board, key))
    }
}
