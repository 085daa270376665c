//! The true causal past of each entry, against which every summary and every list of heads is checked.

use std::collections::BTreeMap;

use ridgesync_core::store::StoreReader;
use ridgesync_core::{BoardId, DeviceId, Dot, DotSet, MemoryStore, Replica, View};

#[derive(Default)]
pub struct CausalGraph {
    /// Each includes its own entry.
    pasts: BTreeMap<Dot, DotSet>,
    recorded: DotSet,
    dots_by_board: BTreeMap<BoardId, DotSet>,
}

impl CausalGraph {
    /// Records the entries that `device` has committed since the last call.
    pub fn record_entries(&mut self, device: DeviceId, replica: &Replica<MemoryStore>) {
        let dots = replica.view().visible_cut().select_device(device).difference(&self.recorded);
        let mut entries = Vec::new();
        replica.store().scan_dots(&dots, &mut |entry| entries.push(entry.to_entry())).unwrap();
        entries.sort_by_key(|entry| entry.stamp);
        for entry in entries {
            let predecessor =
                (entry.dot.sequence > 1).then(|| Dot::new(entry.dot.writer, entry.dot.sequence - 1));
            let own = DotSet::from_iter([entry.dot]);
            let past = self.collect_past(entry.as_ref().dependencies().chain(predecessor)).union(&own);
            self.pasts.insert(entry.dot, past);
            for (board, _) in entry.as_ref().slices() {
                self.dots_by_board.entry(board).or_default().insert_all(&own);
            }
        }
        self.recorded.insert_all(&dots);
    }

    pub fn check_heads(&self, view: &View, label: &str) {
        for (dominated, heads) in view.list_head_summaries() {
            let excess = dominated.difference(&self.collect_past(heads.last_dots()));
            assert!(excess.is_empty(), "{label}: the summary {heads:?} does not follow {excess:?}");
        }
        for (board, cut, heads) in view.list_board_heads() {
            let shown = self.dots_by_board.get(&board).map(|dots| dots.intersection(cut)).unwrap_or_default();
            let excess = shown.difference(&self.collect_past(heads.last_dots()));
            assert!(excess.is_empty(), "{label}: the heads {heads:?} do not follow {excess:?} on {board}");
        }
    }

    fn collect_past(&self, heads: impl Iterator<Item = Dot>) -> DotSet {
        heads.fold(DotSet::new(), |past, head| past.union(&self.pasts[&head]))
    }
}
