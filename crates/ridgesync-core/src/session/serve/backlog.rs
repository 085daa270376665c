//! Bounds what a peer holds back, by leaving a large backlog on its own boards out of relay data.
//!
//! Whatever the peer can show, it gets in the response on its active boards. If this device lacks some of those
//! boards, archived entries on the others could only wait there. Unarchived entries, and steps on boards that
//! the peer does not store, are never withheld.

use crate::session::channel::{Inputs, Peer};
use crate::store::StoreError;
use crate::types::board_set::BoardFilter;
use crate::{BoardSet, Dot, DotRange, DotSet, ProtocolPath};

/// The log is searched in parts of this many dots.
const SCAN_DOT_COUNT: u32 = 16_384;

/// The archived entries on the peer's active boards and above its visible cut.
pub struct Backlog<'a> {
    inputs: Inputs<'a>,
    peer: &'a Peer,
    /// The entries that either side knows to be archived.
    archived: DotSet,
    /// The most that the peer takes.
    limit: u64,
}

impl<'a> Backlog<'a> {
    pub fn new(inputs: Inputs<'a>, peer: &'a Peer, limit: u32) -> Self {
        let own = inputs.state.archived().to_dots();
        let archived = peer.inventory.iter().fold(own, |own, inventory| own.union(&inventory.archived));
        Self { inputs, peer, archived, limit: limit.into() }
    }

    /// `boards` without the peer's active ones, if the backlog is too large.
    pub fn restrict_boards(&self, boards: &BoardSet) -> Result<BoardSet, StoreError> {
        let others = boards.difference(&self.peer.active);
        let is_allowed = others == *boards || self.find_excess(self.limit)?.is_empty();
        Ok(if is_allowed { boards.clone() } else { others })
    }

    /// `dots` without the backlog, if that is too large.
    pub fn restrict_entries(&self, dots: DotSet) -> Result<DotSet, StoreError> {
        if dots.intersection(&self.archived).is_subset(&self.peer.visible) {
            return Ok(dots);
        }
        Ok(dots.difference(&self.find_excess(u64::MAX)?))
    }

    /// The backlog with its writers' later archived entries, or nothing if it is within the limit. The search ends
    /// after more than `search_limit` entries of it.
    fn find_excess(&self, search_limit: u64) -> Result<DotSet, StoreError> {
        let Inputs { state, store, hub, .. } = self.inputs;
        let candidates = self.archived.difference(&self.peer.visible);
        // An archive can serve every board, so the peer's next request makes its backlog visible.
        if state.role().is_archive() || self.peer.active.is_empty() || candidates.count_dots() <= self.limit {
            return Ok(DotSet::new());
        }
        let (filter, mut backlog) = (BoardFilter::new(&self.peer.active), Vec::new());
        for ranges in candidates.split_ranges(Dot::default(), SCAN_DOT_COUNT) {
            store.scan_entries(&ranges, &mut |entry| {
                if filter.is_touched_by(entry) {
                    backlog.push(DotRange { last: Dot::MAX_SEQUENCE, ..entry.dot.into() });
                }
            })?;
            if backlog.len() as u64 > search_limit {
                break;
            }
        }
        if backlog.len() as u64 <= self.limit {
            return Ok(DotSet::new());
        }
        hub.count_path(ProtocolPath::BacklogWithheld);
        Ok(candidates.intersection(&backlog.into_iter().collect()))
    }
}
