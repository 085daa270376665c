//! The latest flushed cuts of an archive. Each has the repairs of all its conflicts, so a tablet that takes it writes none.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::state::State;
use crate::{DotSet, Time};

/// While none of the archive's own entries becomes archived, it keeps the oldest view and this many others.
const MAX_VIEW_COUNT: usize = 64;

/// What an archive showed at one instant.
#[derive(Debug)]
pub struct RecentView {
    pub visible: DotSet,
    /// The archive's own entries in `visible` that were not archived then.
    pub unarchived: DotSet,
    pub time: Time,
}

/// From the latest view that is archived, in the order of their cuts.
#[derive(Debug, Default)]
pub struct RecentViews(VecDeque<Arc<RecentView>>);

impl RecentViews {
    /// Returns the view of `state`.
    pub fn record_view(&mut self, state: &State, now: Time) -> Arc<RecentView> {
        let (visible, archived) = (state.visible().to_dots(), state.archived());
        let unarchived = state.select_own_dots(&visible).difference(archived);
        let view = Arc::new(RecentView { visible, unarchived, time: now });
        // A session can have an older state than the last caller. A recovery starts again from an earlier cut.
        match self.0.back() {
            Some(last) if !last.visible.is_subset(&view.visible) => {
                if view.unarchived.is_empty() {
                    self.0 = [view.clone()].into();
                }
            }
            Some(last) if last.visible == view.visible && !view.unarchived.is_empty() => {}
            _ => self.0.push_back(view.clone()),
        }
        while self.0.get(1).is_some_and(|next| next.unarchived.is_subset(archived)) {
            self.0.pop_front();
        }
        if self.0.len() > MAX_VIEW_COUNT + 1 {
            self.0.remove(MAX_VIEW_COUNT / 2);
        }
        view
    }

    /// The latest view within `state` for which `is_usable` holds.
    pub fn find_latest_view(
        &self,
        state: &State,
        is_usable: impl Fn(&RecentView) -> bool,
    ) -> Option<Arc<RecentView>> {
        self.0.iter().rfind(|view| is_usable(view) && view.visible.is_subset(state.visible())).cloned()
    }

    /// The monotonic time of the oldest view that is not archived in `state`.
    pub fn find_backlog_start_ms(&self, state: &State) -> Option<u64> {
        let view = self.0.iter().find(|view| !view.unarchived.is_subset(state.archived()))?;
        Some(view.time.monotonic_ms)
    }
}
