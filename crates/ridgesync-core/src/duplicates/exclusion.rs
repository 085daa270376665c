//! Entries as boards apply them that exclude some void copies.

use std::borrow::Cow;

use smallvec::SmallVec;

use super::index::{CopyIndex, CopyWrite};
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
        let collect_void_stamps = |operation: &SliceOperation<'_>| -> SmallVec<[Stamp; 2]> {
            let writes = self.list_copyable_writes(board, operation);
            writes
                .filter(|write| {
                    write.entry_stamp < entry.stamp && !entry.has_exemption(Exemption::new(write.dot))
                })
                .map(|write| write.item.stamp)
                .collect()
        };
        if parse_slice(slice).all(|operation| collect_void_stamps(&operation).is_empty()) {
            return slice.into();
        }
        let mut filtered = Vec::with_capacity(slice.len());
        for mut operation in parse_slice(slice) {
            let void_stamps = collect_void_stamps(&operation);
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
    /// repair that carries it would be filtered, and written again.
    pub fn list_exemptions(self, slices: &[(BoardId, Vec<u8>)]) -> impl Iterator<Item = Exemption> + use<> {
        let mut dots = std::collections::BTreeSet::new();
        for (board, slice) in slices.iter().filter(|_| !self.dots.is_empty()) {
            for operation in parse_slice(slice) {
                dots.extend(self.list_copyable_writes(*board, &operation).map(|write| write.dot));
            }
        }
        dots.into_iter().map(Exemption::new)
    }

    /// Whether an excluded copy writes the item of `key` on `board`.
    pub fn has_write(self, board: BoardId, key: ItemKey<'_>) -> bool {
        !self.dots.is_empty() && self.list_writes(board, key).next().is_some()
    }

    /// The greatest stamp with which an excluded copy brings the item of `key` to `board`, and the dot of that copy.
    pub fn find_arrival(self, board: BoardId, key: ItemKey<'_>) -> Option<(Stamp, Dot)> {
        let arrivals =
            self.list_writes(board, key).filter(|write| write.item.is_arrival && write.item.board == board);
        arrivals.map(|write| (write.item.stamp, write.dot)).max()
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
