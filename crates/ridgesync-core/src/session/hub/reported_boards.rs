//! On an archive, the boards that each device has reported, from which it completes a relay's neighborhood.
//!
//! A relay can bring a tablet up to date only if it carries every one of that tablet's boards. Without this, a few boards
//! of a crew that it has not heard of block all the others (journal/decisions/neighborhood-completion.md).

use std::collections::BTreeMap;

use crate::state::State;
use crate::store::StoreReader;
use crate::store::peer_cache::CacheKey;
use crate::types::board_set::BoardFilter;
use crate::{BoardSet, DeviceId};

/// The stored profiles' boards, each with the hash of its profile.
#[derive(Debug, Default)]
pub struct ReportedBoards(BTreeMap<DeviceId, (u32, BoardSet)>);

impl ReportedBoards {
    /// The other boards of the devices that have at least half of theirs in `carried`. The devices that lack the smallest
    /// share go first, and the result is no larger than `carried`.
    ///
    /// A gateway gets those of every device with a board in `carried`. If one arrives during an outage, a gap on any of its
    /// boards holds back all edits of the camp.
    pub fn complete_boards(
        &mut self,
        carried: &BoardSet,
        is_gateway: bool,
        state: &State,
        store: &dyn StoreReader,
        wall_s: u64,
    ) -> BoardSet {
        self.load_profiles(state, store, wall_s);
        let (filter, mut candidates) = (BoardFilter::new(carried), Vec::new());
        if is_gateway {
            let sets = self.0.values().map(|(_, boards)| boards);
            let sharing = sets.filter(|boards| boards.iter().any(|board| filter.contains(board)));
            return BoardSet::union_all(sharing.cloned()).difference(carried);
        }
        for (_, boards) in self.0.values() {
            let (board_count, missing) =
                (boards.len(), boards.iter().filter(|board| !filter.contains(*board)));
            let missing_count = missing.take(board_count / 2 + 1).count();
            if (1..=board_count / 2).contains(&missing_count) {
                candidates.push((missing_count as f64 / board_count as f64, boards));
            }
        }
        candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (mut added, max_count) = (BoardSet::default(), carried.len());
        for (_, boards) in candidates {
            let extended = added.union(&boards.difference(carried));
            if extended.len() <= max_count {
                added = extended;
            }
        }
        added
    }

    fn load_profiles(&mut self, state: &State, store: &dyn StoreReader, wall_s: u64) {
        for (&device, stored) in state.freshness().reports() {
            let is_recent =
                stored.report.contact_s.abs_diff(wall_s) < state.settings().tuning.serve.report_lifetime_s;
            match stored.profile.as_ref().filter(|_| is_recent) {
                Some(profile) if self.0.get(&device).is_some_and(|(hash, _)| *hash == profile.hash) => {}
                Some(profile) => {
                    let boards = CacheKey::ReportedBoards(device).load_value(store).unwrap_or_default();
                    self.0.insert(device, (profile.hash, boards));
                }
                None => drop(self.0.remove(&device)),
            }
        }
    }
}
