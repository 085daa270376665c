//! Results that all sessions of one view share. On a stale gateway, each takes time for hundreds of cuts.

use std::sync::{Arc, OnceLock};

use crate::state::State;
use crate::{BoardSet, Cut};

#[derive(Debug, Default)]
pub(super) struct CachedResults {
    pub rebase_cut: OnceLock<Cut>,
    pub blocked_boards: OnceLock<BoardSet>,
    pub boards_without_custody: OnceLock<BoardSet>,
}

/// Only the immutable state of a view has results. A clone can be mutated, so it has none.
#[derive(Debug, Default)]
pub(super) struct ViewCache(Option<Box<CachedResults>>);

impl Clone for ViewCache {
    fn clone(&self) -> Self {
        Self(None)
    }
}

impl ViewCache {
    /// The result of `compute`, which a view keeps in the cell that `get_cell` selects.
    pub fn get_or_compute<T: Clone>(
        &self,
        get_cell: fn(&CachedResults) -> &OnceLock<T>,
        compute: impl FnOnce() -> T,
    ) -> T {
        match &self.0 {
            Some(results) => get_cell(results).get_or_init(compute).clone(),
            None => compute(),
        }
    }
}

impl State {
    /// A copy that caches the results of [`super::SnapshotNeeds`], and so must not be mutated.
    pub fn create_immutable_copy(&self) -> Arc<Self> {
        let mut state = self.clone();
        state.snapshots.view_cache = ViewCache(Some(Box::default()));
        Arc::new(state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BoardId, DeviceId};

    #[test]
    fn an_immutable_copy_computes_once_and_its_clone_every_time() {
        let get_boards = |state: &State, number| {
            let compute = || BoardSet::from_iter([BoardId::new(DeviceId(1), number)]);
            state.snapshots.view_cache.get_or_compute(|results| &results.blocked_boards, compute)
        };
        let copy = State::default().create_immutable_copy();
        assert_eq!(get_boards(&copy, 1), get_boards(&copy, 2));
        let clone = State::clone(&copy);
        assert_ne!(get_boards(&clone, 1), get_boards(&clone, 2));
    }
}
