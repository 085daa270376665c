//! The cuts that an archive has shown. It repairs in the same step, so in such a cut each task's board has all its stamps.
//!
//! A device needs one only while a stamp is ahead of its clock (journal/bugs/clocks.md#fast-clock-on-other-item).

use serde::{Deserialize, Serialize};

use super::State;
use crate::DotSet;

/// The largest such cut that was visible when the last one arrived, and that last one. Their union can have a conflict.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RepairedCuts(pub [DotSet; 2]);

impl State {
    /// The largest cut within `cut` that an archive is known to have shown.
    pub fn find_repaired_cut(&self, cut: &DotSet) -> Option<&DotSet> {
        let cuts =
            self.added.repaired_cuts.0.iter().filter(|known| !known.is_empty() && known.is_subset(cut));
        cuts.max_by_key(|known| known.count_dots())
    }

    /// The cut to name after a response that leads from `base` to `cut`, if a stamp is ahead of `wall_s`. A relay does not
    /// observe the stamps of the boards that it carries, so it passes on each cut that is new to the peer.
    pub fn select_repaired_cut(&self, [base, cut]: [&DotSet; 2], wall_s: u64) -> Option<DotSet> {
        let is_ahead = self.counters.clock.latest.seconds() > wall_s;
        match self.is_archive {
            true => (is_ahead && !self.predates_format_5()).then(|| self.visible.to_dots()),
            false => self.find_repaired_cut(cut).filter(|known| is_ahead || !known.is_subset(base)).cloned(),
        }
    }

    /// Whether it is news that an archive has shown `cut`.
    pub fn accepts_repaired_cut(&self, cut: &DotSet) -> bool {
        let is_outdated = self.find_repaired_cut(&self.visible).is_some_and(|shown| cut.is_subset(shown));
        !self.is_archive && !is_outdated && !self.added.repaired_cuts.0.contains(cut)
    }

    pub(super) fn learn_repaired_cut(&mut self, cut: DotSet) {
        let shown = self.find_repaired_cut(&self.visible).cloned().unwrap_or_default();
        self.added.repaired_cuts = RepairedCuts([shown, cut]);
    }
}
