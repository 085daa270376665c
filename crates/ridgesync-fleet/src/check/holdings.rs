//! What one disk must hold and pass on, if the promises are kept.
//!
//! A *relay*, whose budget holds the whole run, keeps all that it is offered until that expires or it records a drop.
//! Any device keeps what it wrote, the unarchived causal past of what it shows (custody), and the unarchived entries
//! that it was offered while it had room for them.

use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;

use super::entries::Frontier;
use super::entry_set::EntrySet;
use super::round_trips::ArchiveState;
use super::run::Run;

/// A change of one device that its history shows.
pub(super) enum HoldingsEvent {
    /// It shows these entries, or entries that they happen before. After a write-off, the latter excludes the transactions
    /// that its active boards still lack, if they precede a written-off entry that the shown entry follows.
    Shown(Range<u32>),
    /// Relay data that a full disk was allowed to drop, or damaged entries that the device has found.
    Removed(EntrySet),
    /// Archived entries that an injected fault damaged.
    Damaged(EntrySet),
    ActiveBoardsChanged(Box<FixedBitSet>),
    /// It has joined a board, which its earlier requests do not name.
    Joined(usize),
    /// An injected disk fault has ended, during which it may have evicted any archived entry.
    DiskFailed,
    /// This archive has written off these entries.
    WrittenOff(EntrySet),
}

#[derive(Clone, Default)]
pub(super) struct Holdings {
    /// What meetings of enough capacity have offered, less what was removed since.
    offered: EntrySet,
    /// The part of `offered` that a device other than a relay had room for.
    carried: EntrySet,
    pub written: EntrySet,
    /// The damaged entries that the device has not found. It does not ask for them again, so no offer restores them.
    pub undetected_damage: EntrySet,
    /// What the device shows, with its causal past.
    pub shown: EntrySet,
    /// `shown`, and what the device must show, with its causal past.
    visible: EntrySet,
    /// What archives showed when they met the device or answered its requests. It gets only its boards' part.
    answered: EntrySet,
    /// What the device has written off, or an archive had when it met the device or answered its requests.
    pub written_off: EntrySet,
    pub active_boards: FixedBitSet,
    /// The transactions on `active_boards`, once they have been needed.
    own_transactions: Option<Arc<FixedBitSet>>,
}

impl Holdings {
    pub fn add_written(&mut self, entry: u32) {
        self.written = self.written.union(&std::iter::once(entry..entry + 1).collect());
    }

    pub fn add_offered(&mut self, entries: &EntrySet) {
        self.offered = self.offered.union(entries);
    }

    pub fn add_carried(&mut self, entries: &EntrySet) {
        self.carried = self.carried.union(entries);
    }

    pub fn add_answer(&mut self, state: &ArchiveState) {
        self.answered = self.answered.union(&state.entries);
        self.written_off = self.written_off.union(&state.written_off);
    }

    /// `archived` is all that any archive has shown.
    pub fn apply_events<'a>(&mut self, events: impl Iterator<Item = &'a HoldingsEvent>, archived: &EntrySet) {
        let mut shown = Vec::new();
        for event in events {
            match event {
                HoldingsEvent::Shown(range) => shown.push(range.clone()),
                HoldingsEvent::Removed(removed) | HoldingsEvent::Damaged(removed) => {
                    self.undetected_damage = match event {
                        HoldingsEvent::Damaged(_) => self.undetected_damage.union(removed),
                        _ => self.undetected_damage.difference(removed),
                    };
                    self.offered = self.offered.difference(removed);
                    self.carried = self.carried.difference(removed);
                    self.written = self.written.difference(removed);
                }
                HoldingsEvent::ActiveBoardsChanged(boards) => {
                    self.active_boards.clone_from(boards);
                    self.own_transactions = None;
                }
                HoldingsEvent::DiskFailed => self.offered = self.offered.difference(archived),
                HoldingsEvent::WrittenOff(entries) => {
                    self.add_offered(entries);
                    self.written_off = self.written_off.union(entries);
                }
                HoldingsEvent::Joined(_) => {}
            }
        }
        if !shown.is_empty() {
            self.shown = self.shown.union(&shown.into_iter().collect());
            self.visible = self.visible.union(&self.shown);
        }
    }

    /// The entries that no meeting needs to carry to the device again.
    pub fn collect_received(&self) -> EntrySet {
        self.offered.union(&self.written.union(&self.visible))
    }

    /// The entries whose slices on the device's own boards no meeting needs to carry to it again.
    pub fn collect_received_slices(&self) -> EntrySet {
        self.collect_received().union(&self.answered)
    }

    /// The entries that the device must show if they are on its boards and their causal past is among them.
    pub fn collect_accepted(&self, is_relay: bool) -> EntrySet {
        if is_relay {
            self.collect_received_slices()
        } else {
            self.written.union(&self.visible).union(&self.answered)
        }
    }

    /// The entries that the device must pass on. It may hold those in `archived` trimmed, and have dropped those in
    /// `expired`, unless it wrote them.
    pub fn collect_retained(&self, is_relay: bool, archived: &EntrySet, expired: &EntrySet) -> EntrySet {
        let custody = self.written.union(&self.visible.union(&self.carried).difference(archived));
        match is_relay {
            true => self.offered.difference(expired).difference(&self.undetected_damage).union(&custody),
            false => custody,
        }
    }

    /// Extends `closed` by the entries of `available` whose predecessors it has. After a write-off the device can show
    /// an entry without its causal past, for which the successors of that entry then do not wait. Nor does an
    /// entry that it knows to be written off.
    pub fn extend_closed_frontier(&self, run: &Run, mut closed: Frontier, available: &Frontier) -> Frontier {
        if run.write_off_past.is_some() {
            let shown = self.shown.to_frontier(run.entries);
            closed.iter_mut().zip(shown).for_each(|(end, shown_end)| *end = shown_end.max(*end));
        }
        run.causality.find_closed_frontier(closed, available, &self.written_off)
    }

    /// Whatever its budget and link, a device takes the transactions on its active boards whose causal past is offered,
    /// or is excused as in [`Holdings::extend_closed_frontier`].
    pub fn accept_own_transactions(&mut self, run: &Run, offer: &EntrySet) {
        let entries = run.entries;
        let own = self.own_transactions.get_or_insert_with(|| {
            let mut own = FixedBitSet::with_capacity(entries.all.len());
            let transactions = self.active_boards.ones().flat_map(|board| &entries.by_board[board]);
            transactions.for_each(|&entry| own.insert(entry as usize));
            Arc::new(own)
        });
        // The closure below reads the whole offer, so a device that already shows its part skips it.
        let (own, added) = (own.clone(), self.answered.union(offer).difference(&self.visible));
        if !added.ranges().any(|range| own.contains_any_in_range(range.start as usize..range.end as usize)) {
            return;
        }
        let mut visible = self.visible.to_frontier(entries);
        let available = self.visible.union(&added).to_frontier(entries);
        let closed = self.extend_closed_frontier(run, visible.clone(), &available);
        let closed = EntrySet::from_frontier(entries, &closed);
        for entry in closed.difference(&self.visible).ranges().flatten() {
            if own.contains(entry as usize) {
                run.causality.extend_closure(entries, &mut visible, entry, |_| {});
            }
        }
        // The past of a written-off entry can be outside `closed`.
        self.visible = self.visible.union(&EntrySet::from_frontier(entries, &visible).intersection(&closed));
    }
}
