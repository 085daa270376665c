//! The boards whose alerts tablets still list, although they do not show them. A closing or an assignment has removed those from
//! the neighborhood, which would end their delivery through a relay on an uplink.

use serde::{Deserialize, Serialize};

use super::receiver::Receiver;
use super::sender::Sender;
use super::{is_scarce, send_message};
use crate::BoardSet;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::wire::alerts::AlertMessage;
use crate::store::peer_cache::CacheKey;
use crate::types::serialization::compute_hash;

/// Boards are remembered for one to two periods after a peer has named them.
const PERIOD_S: u64 = 4 * 86_400;

/// A peer is told the same boards again after this time.
const RENEWAL_INTERVAL_S: u64 = 86_400;

/// The value of [`CacheKey::LeftAlertBoards`]. Index `n` has the boards of the tablets that are `n + 1` meetings away.
#[derive(Default, Serialize, Deserialize)]
struct LeftBoards {
    period_index: u64,
    current: [BoardSet; 3],
    previous: [BoardSet; 3],
}

impl LeftBoards {
    fn load(inputs: &Inputs<'_>) -> Self {
        let stored: Self = CacheKey::LeftAlertBoards.load_value(inputs.store).unwrap_or_default();
        let period_index = inputs.now.wall_s / PERIOD_S;
        match period_index.abs_diff(stored.period_index) {
            0 => stored,
            1 => Self { period_index, current: Default::default(), previous: stored.current },
            _ => Self { period_index, ..Self::default() },
        }
    }

    fn get_boards(&self, distance_index: usize) -> BoardSet {
        self.current[distance_index].union(&self.previous[distance_index])
    }
}

/// Tells a relay the left boards of this device, and on a local link those of its neighbors.
#[derive(Default)]
pub(super) struct LeftBoardGossip {
    /// This device's boards at the last check.
    checked_boards: Option<BoardSet>,
    /// The hash of the last message, until the peer has confirmed it.
    unconfirmed_hash: Option<u64>,
}

impl LeftBoardGossip {
    pub fn poll_boards(
        &mut self,
        (receiver, sender): (&mut Receiver, &mut Sender),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) {
        if inputs.config.is_peer_archive || inputs.state.role().is_archive() || !peer.is_relaying() {
            return;
        }
        if let Some(hash) = self.unconfirmed_hash.take_if(|_| !sender.has_unconfirmed()) {
            receiver.set_left_boards_hash(hash);
        }
        let own_boards = inputs.state.collect_left_alert_boards(false);
        if self
            .checked_boards
            .replace(own_boards.clone())
            .is_some_and(|checked| own_boards.is_subset(&checked))
        {
            return;
        }
        let stored =
            if is_scarce(inputs, channel) { LeftBoards::default() } else { LeftBoards::load(inputs) };
        let one_hop = stored.get_boards(0).difference(&own_boards);
        let two_hops = stored.get_boards(1).difference(&own_boards).difference(&one_hop);
        let boards = [own_boards, one_hop, two_hops];
        let hash = compute_hash(&(&boards, inputs.now.wall_s / RENEWAL_INTERVAL_S));
        if boards.iter().any(|boards| !boards.is_empty()) && hash != receiver.get_left_boards_hash() {
            self.unconfirmed_hash = Some(hash);
            sender.await_confirmation(0, None);
            send_message(AlertMessage::LeftBoards(boards), channel);
        }
    }
}

pub(super) fn load_left_boards(inputs: &Inputs<'_>) -> BoardSet {
    let LeftBoards { current, previous, .. } = LeftBoards::load(inputs);
    current.iter().chain(&previous).fold(BoardSet::default(), |all, boards| all.union(boards))
}

pub(super) fn record_left_boards(boards: &[BoardSet; 3], inputs: &Inputs<'_>, channel: &mut Channel) {
    let mut stored = LeftBoards::load(inputs);
    let current = std::array::from_fn(|index| stored.current[index].union(&boards[index]));
    if std::mem::replace(&mut stored.current, current) != stored.current {
        channel.deliveries.push(CacheKey::LeftAlertBoards.store_value(&stored));
    }
}
