//! What one disk must hold and pass on, if the promises are kept.
//!
//! A *relay*, whose budget holds the whole run, keeps all that it is offered until it records a drop. Any
//! other device keeps what it wrote, and the unarchived causal past of what it shows (custody).

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::Run;
use super::entry_set::EntrySet;

/// A change of one device that its history shows.
pub(super) enum HoldingsEvent {
    /// It shows these entries, or entries that they happen before.
    Shown(Range<u32>),
    /// Relay data that a full disk was allowed to drop, or archived entries that an injected fault damaged.
    Removed(EntrySet),
    ActiveBoardsChanged(Box<FixedBitSet>),
}

#[derive(Clone, Default)]
pub(super) struct Holdings {
    /// What meetings of enough capacity have offered, less what was removed since.
    offered: EntrySet,
    written: EntrySet,
    /// What the device shows or must show, with its causal past.
    visible: EntrySet,
    active_boards: FixedBitSet,
}

impl Holdings {
    pub fn add_written(&mut self, entry: u32) {
        self.written = self.written.union(&std::iter::once(entry..entry + 1).collect());
    }

    pub fn apply_events<'a>(&mut self, events: impl Iterator<Item = &'a HoldingsEvent>) {
        let mut shown = Vec::new();
        for event in events {
            match event {
                HoldingsEvent::Shown(range) => shown.push(range.clone()),
                HoldingsEvent::Removed(removed) => {
                    self.offered = self.offered.difference(removed);
                    self.written = self.written.difference(removed);
                }
                HoldingsEvent::ActiveBoardsChanged(boards) => self.active_boards.clone_from(boards),
            }
        }
        if !shown.is_empty() {
            self.visible = self.visible.union(&shown.into_iter().collect());
        }
    }

    /// The entries that no meeting needs to carry to the device again.
    pub fn collect_received(&self) -> EntrySet {
        self.offered.union(&self.written.union(&self.visible))
    }

    /// The entries that the device must show if they are on its boards and their causal past is among them.
    pub fn collect_accepted(&self, is_relay: bool) -> EntrySet {
        if is_relay { self.collect_received() } else { self.written.union(&self.visible) }
    }

    /// The entries that the device must pass on. It may show those in `trimmed` without holding them whole.
    pub fn collect_retained(&self, is_relay: bool, trimmed: &EntrySet) -> EntrySet {
        let custody = self.written.union(&self.visible.difference(trimmed));
        if is_relay { self.offered.union(&custody) } else { custody }
    }

    /// Whatever its budget, a device takes the transactions on its active boards whose causal past is offered.
    pub fn accept_offer(&mut self, run: &Run, is_relay: bool, offer: &EntrySet) {
        self.offered = self.offered.union(offer);
        if is_relay {
            return;
        }
        let entries = run.entries;
        let mut visible = self.visible.to_frontier(entries);
        let available = self.visible.union(offer).to_frontier(entries);
        let closed = run.causality.find_closed_frontier(visible.clone(), &available);
        for entry in EntrySet::from_frontier(entries, &closed).difference(&self.visible).ranges().flatten() {
            if entries.get(entry).boards().any(|board| self.active_boards.contains(board)) {
                run.causality.extend_closure(entries, &mut visible, entry, |_| {});
            }
        }
        self.visible = EntrySet::from_frontier(entries, &visible);
    }
}
