//! What a write-off means for the boards and the snapshots (journal/write-offs.md).
//!
//! A written-off dot is an empty entry on every device. A device that still holds the entry whole *reissues* it
//! under a dot that derives from the old one, so its content reaches every device once, as an ordinary entry.

use super::slice_batch::SliceBatch;
use super::{Origin, State};
use crate::board_set::BoardFilter;
use crate::items::BoardState;
use crate::serialization::compute_hash;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Change, Dot, DotSet, Entry, EntryRef, Notice, Stamp, WriterId};

/// An archive that rebuilds its boards holds the slices of this many in memory at a time.
const REBUILT_BOARD_COUNT: usize = 512;

/// The entry that stands for the written-off `dot`. Its stamp is below its predecessor's, so steps do not send it.
pub(crate) fn create_placeholder(dot: Dot) -> Entry {
    Entry::new(dot, Stamp::default(), Some(&[]), [])
}

/// The dot under which every device reissues the written-off `dot`.
pub(crate) fn derive_reissued_dot(dot: Dot) -> Dot {
    let nonce = compute_hash(&(dot.writer.0, dot.sequence)) as u32;
    Dot::new(WriterId::new(dot.writer.device(), nonce), 1)
}

/// The written-off `entry` under its derived dot, unless it is trimmed or empty. Some slices alone would show part
/// of a transaction.
pub(crate) fn reissue_entry(entry: EntryRef<'_>) -> Option<Entry> {
    entry.slices().next().filter(|_| entry.is_whole())?;
    let dependencies = DotSet::from_prefixes(entry.dependencies().chain([entry.dot]));
    let request = entry.request_hash().map(|hash| hash.to_header_dot());
    let header: Vec<Dot> = request.into_iter().chain(dependencies.last_dots()).collect();
    Some(Entry::new(derive_reissued_dot(entry.dot), entry.stamp, Some(&header), entry.slices()))
}

impl State {
    /// The dots of every write-off that has reached this device.
    pub fn collect_write_offs(&self) -> DotSet {
        let get_range =
            |notice: &Notice| if let Notice::WriteOff { range } = notice { Some(*range) } else { None };
        self.notices.keys().filter_map(get_range).collect()
    }

    /// Whether the active boards may differ from the slices of the visible cut. If so, they are no source of
    /// snapshots, dictionaries or differences.
    pub fn shows_written_off(&self) -> bool {
        !self.written_off.is_empty()
    }

    /// Equal on devices that have applied the same write-offs, and 0 if there are none.
    pub fn compute_write_off_digest(&self) -> u32 {
        let hash_dot = |dot: Dot| compute_hash(&(dot.writer.0, dot.sequence)) as u32;
        let bounds = self.applied_write_offs.ranges().flat_map(|range| [range.first_dot(), range.last_dot()]);
        bounds.map(hash_dot).fold(0, u32::wrapping_add)
    }

    /// Whether snapshots with `origin` count the same entries of their cut as empty as this device does.
    pub fn accepts_origin(&self, origin: &Origin) -> bool {
        origin.write_offs == self.applied_write_offs.intersection(&origin.cut)
    }

    /// Whether the whole `entry` is the placeholder or the reissue for a write-off that has not arrived. The boards
    /// may still show the written-off entry, so it must not be stored yet.
    pub fn precedes_write_off(&self, entry: EntryRef<'_>) -> bool {
        let is_unknown = |dot: Dot| !self.applied_write_offs.contains(dot);
        let is_original = |dot: Dot| derive_reissued_dot(dot) == entry.dot;
        (entry.stamp == Stamp::default() && is_unknown(entry.dot))
            || (entry.dot.sequence == 1
                && entry.dependencies().any(|dot| is_original(dot) && is_unknown(dot)))
    }

    /// The members of `unverified_write_offs` that an archive has reissued, so it had them after all.
    pub fn find_reissued_unverified(&self) -> DotSet {
        let is_reissued = |dot: &Dot| {
            let reissue = derive_reissued_dot(*dot);
            self.archived.contains(reissue) || self.whole.contains(reissue)
        };
        self.unverified_write_offs.iter().filter(is_reissued).collect()
    }

    /// The reissued entries whose content the active boards may already show under the written-off dot.
    pub(super) fn list_shown_reissues(&self) -> DotSet {
        self.written_off.iter().map(derive_reissued_dot).collect()
    }

    /// Accounts for the new write-offs `dots`. The log held `reissued` of them whole, and now holds their reissues.
    pub fn apply_write_offs(&mut self, dots: &DotSet, reissued: &DotSet) {
        self.applied_write_offs = self.applied_write_offs.union(dots);
        let mut shown = dots.intersection(&self.visible);
        // The boards stay as they are if the reissue becomes visible without being applied.
        let is_replaced = |dot: &Dot| {
            let reissue = derive_reissued_dot(*dot);
            !self.visible.contains(reissue) && !self.applied_write_offs.contains(reissue)
        };
        let replaced: DotSet = reissued.intersection(&shown).iter().filter(is_replaced).collect();
        if !replaced.is_empty() {
            let reissues: DotSet = replaced.iter().map(derive_reissued_dot).collect();
            self.visible = self.visible.extend(&reissues);
            // Heads can follow an entry only through a written-off one, whose dependencies now are the reissue's.
            self.dependencies = self.dependencies.union(&reissues);
            for board in self.active.clone().iter() {
                let heads = self.board_heads.entry(board).or_default();
                *heads = heads.union(&reissues);
                self.volatile.unsaved_boards.insert(board);
            }
            shown = shown.difference(&replaced);
        }
        self.mark_written_off(&shown);
        self.archive_visible_entries();
        self.known_cuts.iter_mut().for_each(|known| known.summary = None);
        let is_rejected =
            |piece: &super::Piece| !self.accepts_origin(&self.snapshots.origins[&piece.origin_id]);
        let staged = self.snapshots.staged.iter().filter(|(_, pieces)| pieces.iter().any(is_rejected));
        let retained = self.snapshots.retained.iter().filter(|(_, piece)| is_rejected(piece));
        let (staged, retained) =
            (staged.map(|(board, _)| *board).collect(), retained.map(|(board, _)| *board).collect());
        self.drop_snapshots(&staged, &retained);
    }

    /// Records that the active boards may show the content of the written-off `dots`.
    pub fn mark_written_off(&mut self, dots: &DotSet) {
        if !self.active.is_empty() {
            self.written_off = self.written_off.union(dots);
        }
    }

    /// Computes the active boards from the log, which must hold every visible entry whole.
    pub(super) fn rebuild_boards(&mut self, store: &dyn StoreReader) -> Result<Change, StoreError> {
        let boards: Vec<BoardId> = self.active.iter().collect();
        let mut all_heads = Vec::new();
        for group in boards.chunks(REBUILT_BOARD_COUNT) {
            let filter = BoardFilter::new(&group.iter().copied().collect::<BoardSet>());
            let batch = SliceBatch::read(store, &self.visible, &filter)?;
            for &board in group {
                let (mut slots, mut heads) = (BoardState::default(), DotSet::new());
                batch.apply_slices(board, &mut slots);
                batch.update_heads(board, &mut heads);
                all_heads.extend(heads.last_dots());
                self.boards.insert(board, slots);
                self.board_heads.insert(board, heads);
            }
        }
        self.dependencies = self.dependencies.union(&DotSet::from_prefixes(all_heads));
        self.written_off = DotSet::new();
        Ok(self.activate_boards(&self.active.clone()))
    }
}
