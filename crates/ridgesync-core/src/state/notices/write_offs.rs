//! What a write-off means for the boards and the snapshots (journal/decisions/write-offs.md).
//!
//! A written-off dot is an empty entry on every device. A device that still holds the entry whole *reissues* it
//! under a dot that derives from the old one, so its content reaches every device once, as an ordinary entry.

use std::cell::LazyCell;

use imbl::OrdMap;

use super::Notices;
use crate::state::{SnapshotCut, State};
use crate::types::serialization::compute_hash;
use crate::{Dot, DotSet, Entry, EntryRef, Notice, SignedNotice, Stamp, WriterId};

/// After showing more reissues than this at once, a device commits an empty entry that follows them all. That entry is the
/// head of its boards in their place.
pub(crate) const MAX_REISSUE_HEAD_COUNT: usize = 8;

/// The entry that stands for the written-off `dot`. Its stamp is below its predecessor's, so steps do not send it.
pub(crate) fn create_placeholder(dot: Dot) -> Entry {
    Entry::new(dot, Stamp::default(), Some(&[]), [])
}

/// The dots under which every device reissues the written-off entries.
///
/// Such a dot has a hash of 32 bits. Of the written-off dots of one device that have equal hashes, all but the lowest take a
/// second hash.
pub(crate) struct ReissuedDots {
    rehashed: DotSet,
}

impl ReissuedDots {
    fn new(write_offs: &DotSet) -> Self {
        let mut taken = foldhash::HashSet::default();
        Self { rehashed: write_offs.iter().filter(|&dot| !taken.insert(hash_dot(dot, false))).collect() }
    }

    /// The dot of the reissue of the written-off `dot`.
    pub fn get_dot(&self, dot: Dot) -> Dot {
        hash_dot(dot, self.rehashed.contains(dot))
    }

    /// Like [`ReissuedDots::get_dot`], for each of `dots`.
    pub fn map_dots(&self, dots: &DotSet) -> DotSet {
        dots.iter().map(|dot| self.get_dot(dot)).collect()
    }

    /// The written-off `entry` under its new dot, unless it is trimmed, or is empty and stands for no heads. Some slices alone would show part of a
    /// transaction.
    pub fn reissue_entry(&self, entry: EntryRef<'_>) -> Option<Entry> {
        let has_effect =
            entry.slices().next().is_some() || entry.dependencies().count() > MAX_REISSUE_HEAD_COUNT;
        (entry.is_whole() && has_effect).then_some(())?;
        let dependencies = DotSet::from_prefixes(entry.dependencies().chain([entry.dot]));
        let header: Vec<Dot> = entry.list_tags().chain(dependencies.last_dots()).collect();
        Some(Entry::new(self.get_dot(entry.dot), entry.stamp, Some(&header), entry.slices()))
    }
}

fn hash_dot(dot: Dot, is_rehashed: bool) -> Dot {
    let hash = compute_hash(&(dot.writer.0, dot.sequence));
    let nonce = if is_rehashed { hash >> u32::BITS } else { hash };
    Dot::new(WriterId::new(dot.writer.device(), nonce as u32), 1)
}

/// The dots of the write-offs among `notices`.
pub(crate) fn collect_write_offs(notices: &OrdMap<Notice, SignedNotice>) -> DotSet {
    let get_range =
        |notice: &Notice| if let Notice::WriteOff { range } = notice { Some(*range) } else { None };
    notices.keys().filter_map(get_range).collect()
}

impl Notices {
    /// The dots of every write-off that has reached this device.
    pub fn collect_write_offs(&self) -> DotSet {
        collect_write_offs(&self.all)
    }

    /// It takes time in proportion to the number of written-off dots.
    pub fn compute_reissued_dots(&self) -> ReissuedDots {
        ReissuedDots::new(&self.collect_write_offs().union(&self.applied_write_offs))
    }

    /// A member of `dots` whose write-off would change the dot of an earlier write-off's reissue.
    pub fn find_reissue_collision(&self, dots: &DotSet) -> Option<Dot> {
        let write_offs = self.collect_write_offs();
        let rehashed = ReissuedDots::new(&write_offs.union(dots)).rehashed.intersection(&write_offs);
        let displaced = rehashed.difference(&self.compute_reissued_dots().rehashed).iter().next()?;
        dots.iter().find(|&dot| hash_dot(dot, false) == hash_dot(displaced, false))
    }

    /// Equal on devices that have applied the same write-offs, and 0 if there are none.
    pub fn compute_write_off_digest(&self) -> u32 {
        let hash_dot = |dot: Dot| compute_hash(&(dot.writer.0, dot.sequence)) as u32;
        let bounds = self.applied_write_offs.ranges().flat_map(|range| [range.first_dot(), range.last_dot()]);
        bounds.map(hash_dot).fold(0, u32::wrapping_add)
    }

    /// Whether the whole `entry` is the placeholder or the reissue for a write-off that has not arrived. The boards
    /// may still show the written-off entry, so it must not be stored yet.
    pub fn precedes_write_off(&self, entry: EntryRef<'_>) -> bool {
        let is_unknown = |dot: Dot| !self.applied_write_offs.contains(dot);
        let is_original =
            |dot: Dot| [false, true].map(|is_rehashed| hash_dot(dot, is_rehashed)).contains(&entry.dot);
        (entry.stamp == Stamp::default() && is_unknown(entry.dot))
            || (entry.dot.sequence == 1
                && entry.dependencies().any(|dot| is_original(dot) && is_unknown(dot)))
    }
}

impl State {
    /// Whether `dot` is written off, and no reissue is known to have taken its place.
    pub fn is_lost(&self, dot: Dot) -> bool {
        let counts = |reissue: Dot| {
            (self.archived().contains(reissue) || self.whole().contains(reissue)) && !self.is_lost(reissue)
        };
        self.notices.applied_write_offs().contains(dot)
            && ![false, true].into_iter().any(|is_rehashed| counts(hash_dot(dot, is_rehashed)))
    }

    /// Equal on devices that have applied the same write-offs, and whose boards exclude the same void copies in `cut`.
    pub fn compute_exclusion_digest(&self, cut: &DotSet) -> u32 {
        let excluded = self.get_copy_index().select_in_cut(self.replacements.excluded_dots(), cut);
        excluded
            .iter()
            .map(|dot| compute_hash(&(dot.sequence, dot.writer.0)) as u32)
            .fold(self.notices.compute_write_off_digest(), u32::wrapping_add)
    }

    /// Whether snapshots with `snapshot_cut` count the same entries of their cut as written off as this device does. They may also
    /// exclude known copies of requests, which [`State::accepts_piece`] checks.
    pub fn accepts_snapshot_cut(&self, snapshot_cut: &SnapshotCut) -> bool {
        let excluded = self.select_excluded(snapshot_cut);
        snapshot_cut.write_offs.difference(&excluded)
            == self.notices.applied_write_offs().intersection(&snapshot_cut.cut)
            && excluded.iter().all(|dot| self.get_copy_index().contains(dot))
    }

    /// The members of `unverified_write_offs` that an archive has reissued, so it had them after all.
    pub fn find_reissued_unverified(&self) -> DotSet {
        let reissued_dots = LazyCell::new(|| self.notices.compute_reissued_dots());
        let is_reissued = |dot: &Dot| {
            let reissue = reissued_dots.get_dot(*dot);
            self.archived().contains(reissue) || self.whole().contains(reissue)
        };
        self.notices.unverified_write_offs().iter().filter(is_reissued).collect()
    }

    /// The reissued entries whose content the active boards may already show under the written-off dot.
    pub(in crate::state) fn list_shown_reissues(&self) -> DotSet {
        let reissued_dots = LazyCell::new(|| self.notices.compute_reissued_dots());
        let (mut reissues, mut originals) = (DotSet::new(), self.replacements.get_written_off().clone());
        // A reissue can be written off in turn.
        while !originals.is_empty() {
            let added = reissued_dots.map_dots(&originals).difference(&reissues);
            reissues = reissues.union(&added);
            originals = added.intersection(self.notices.applied_write_offs());
        }
        reissues
    }

    /// Accounts for the new write-offs `dots`. The log held `reissued` of them whole, and now holds their reissues.
    /// Those that replace visible entries become visible, and the heads of every active board must then follow them.
    pub(super) fn apply_write_offs(&mut self, dots: &DotSet, reissued: &DotSet) {
        self.notices.applied_write_offs = self.notices.applied_write_offs().union(dots);
        let mut shown = dots.intersection(self.visible());
        let reissued_dots = self.notices.compute_reissued_dots();
        // The boards stay as they are if the reissue becomes visible without being applied.
        let is_replaced = |dot: &Dot| {
            let reissue = reissued_dots.get_dot(*dot);
            !self.visible().contains(reissue) && !self.notices.applied_write_offs().contains(reissue)
        };
        let replaced: DotSet = reissued.intersection(&shown).iter().filter(is_replaced).collect();
        if !replaced.is_empty() {
            self.snapshots.add_reissues_to_retained(&replaced, |dots| reissued_dots.map_dots(dots));
            self.visibility.show_reissues(&reissued_dots.map_dots(&replaced));
            shown = shown.difference(&replaced);
        }
        self.mark_written_off(&shown.union(&dots.intersection(self.visibility.detached_dots())));
        self.remove_unproven_updates();
        self.archive_visible_entries();
        self.remote.remove_summaries();
        self.reindex_copies();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, DotRange};

    #[test]
    fn written_off_dots_with_equal_hashes_get_different_reissues_or_are_refused() {
        let range = DotRange { writer: WriterId::new(DeviceId(1), 1), first: 1, last: 200_000 };
        let dots = DotSet::from_iter([range]);
        let reissued_dots = ReissuedDots::new(&dots);
        assert_eq!(reissued_dots.map_dots(&dots).count_dots(), dots.count_dots());

        let higher = reissued_dots.rehashed.iter().next().expect("no two of the dots have equal hashes");
        let (mut state, notice) = (State::default(), Notice::WriteOff { range: higher.into() });
        assert_eq!(state.notices.find_reissue_collision(&dots), None);
        state.notices.all.insert(notice.clone(), SignedNotice { notice, signature: Vec::new() });
        assert!(state.notices.find_reissue_collision(&dots).is_some_and(|lower| lower < higher));
    }
}
