//! Bounds what a peer holds back, by leaving a large backlog on its own boards out of relay data.
//!
//! Whatever the peer can show, it gets in the response on its active boards. If this device lacks some of those
//! boards, archived entries on the others could only wait there. Unarchived entries, and steps on boards that
//! the peer does not store, are never withheld.

use crate::board_set::BoardFilter;
use crate::session::Context;
use crate::store::StoreError;
use crate::{BoardSet, Dot, DotRange, DotSet};

/// The most archived entries on the peer's active boards, and above its visible cut, that are relayed to it.
const MAX_BACKLOG_COUNT: u64 = 3_000;

/// The log is searched in parts of this many dots.
const SCAN_DOT_COUNT: u32 = 16_384;

/// What the peer shows once it has applied the last response on its active boards.
#[derive(Default)]
pub struct PeerReplica {
    pub active: BoardSet,
    pub visible: DotSet,
}

impl PeerReplica {
    /// `boards` without the peer's active ones, if their backlog is too large.
    pub fn restrict_boards(&self, boards: &BoardSet, context: &Context<'_>) -> Result<BoardSet, StoreError> {
        let others = boards.difference(&self.active);
        let is_allowed = others == *boards || self.find_large_backlog(context, MAX_BACKLOG_COUNT)?.is_empty();
        Ok(if is_allowed { boards.clone() } else { others })
    }

    /// `dots` without the backlog, if that is too large.
    pub fn restrict_entries(&self, dots: DotSet, context: &Context<'_>) -> Result<DotSet, StoreError> {
        if dots.intersection(&context.view.0.archived).is_subset(&self.visible) {
            return Ok(dots);
        }
        Ok(dots.difference(&self.find_large_backlog(context, u64::MAX)?))
    }

    /// The backlog with its writers' later archived entries, or nothing if it is within `MAX_BACKLOG_COUNT`.
    /// The search ends after more than `search_limit` entries of it.
    fn find_large_backlog(&self, context: &Context<'_>, search_limit: u64) -> Result<DotSet, StoreError> {
        let state = &context.view.0;
        let candidates = state.archived.difference(&self.visible);
        // An archive can serve every board, so the peer's next request makes its backlog visible.
        if state.is_archive || self.active.is_empty() || candidates.count_dots() <= MAX_BACKLOG_COUNT {
            return Ok(DotSet::new());
        }
        let (filter, mut backlog) = (BoardFilter::new(&self.active), Vec::new());
        for ranges in candidates.split_ranges(Dot::default(), SCAN_DOT_COUNT) {
            context.store.scan_entries(&ranges, &mut |entry| {
                if filter.is_touched_by(entry) {
                    backlog.push(DotRange { last: Dot::MAX_SEQUENCE, ..entry.dot.into() });
                }
            })?;
            if backlog.len() as u64 > search_limit {
                break;
            }
        }
        let is_large = backlog.len() as u64 > MAX_BACKLOG_COUNT;
        Ok(if is_large { candidates.intersection(&backlog.into_iter().collect()) } else { DotSet::new() })
    }
}
