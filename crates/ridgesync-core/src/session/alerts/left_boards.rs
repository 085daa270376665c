//! The boards whose alerts other tablets still list, although they do not show them. A closing or an assignment has removed those from
//! the neighborhood, which would end their delivery through a relay on an uplink.

use serde::{Deserialize, Serialize};

use crate::BoardSet;
use crate::session::channel::{Channel, Inputs};
use crate::store::peer_cache::CacheKey;

/// Boards are remembered for one to two periods after a tablet has named them.
const PERIOD_S: u64 = 4 * 86_400;

/// The value of [`CacheKey::LeftAlertBoards`].
#[derive(Default, Serialize, Deserialize)]
struct LeftBoards {
    period_index: u64,
    current: BoardSet,
    previous: BoardSet,
}

impl LeftBoards {
    fn load(inputs: &Inputs<'_>) -> Self {
        let stored: Self = CacheKey::LeftAlertBoards.load_value(inputs.store).unwrap_or_default();
        let period_index = inputs.now.wall_s / PERIOD_S;
        match period_index.abs_diff(stored.period_index) {
            0 => stored,
            1 => Self { period_index, current: BoardSet::default(), previous: stored.current },
            _ => Self { period_index, ..Self::default() },
        }
    }
}

pub(super) fn load_left_boards(inputs: &Inputs<'_>) -> BoardSet {
    let LeftBoards { current, previous, .. } = LeftBoards::load(inputs);
    current.union(&previous)
}

pub(super) fn record_left_boards(boards: &BoardSet, inputs: &Inputs<'_>, channel: &mut Channel) {
    let mut stored = LeftBoards::load(inputs);
    if !boards.is_subset(&stored.current) {
        stored.current = stored.current.union(boards);
        channel.deliveries.push(CacheKey::LeftAlertBoards.store_value(&stored));
    }
}
