//! Sends [`ForeignWrites`] after the archived entries that a peer has gained in the session.

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::Message;
use crate::state::ForeignWrites;
use crate::{BoardSet, Cut, Delivery, DotSet};

/// The set of boards cannot resume. So it is sent only if it takes at most this many bytes, and one more for each
/// `DOTS_PER_BYTE` entries that the peer has gained.
const MIN_LENGTH_LIMIT: u64 = 1 << 10;
const DOTS_PER_BYTE: u64 = 32;

#[derive(Default)]
pub struct ForeignWriteGossip {
    /// The number of archived entries that the peer showed at its first inventory, or in the cut that was last considered.
    dot_count: Option<u64>,
    /// The sizes of the sets that determined that cut.
    checked_counts: [u64; 3],
    sent_boards: BoardSet,
    next_ms: u64,
    received_boards: BoardSet,
}

impl ForeignWriteGossip {
    pub fn receive_writes(&mut self, dots: DotSet, added_boards: &BoardSet, channel: &mut Channel) {
        self.received_boards = self.received_boards.union(added_boards);
        channel
            .deliveries
            .push(Delivery::ForeignWrites(ForeignWrites { dots, boards: self.received_boards.clone() }));
    }

    pub fn poll_gossip(
        &mut self,
        is_serve_idle: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) {
        let Inputs { state, config, now, .. } = *inputs;
        let Some(inventory) = peer.inventory.as_ref().filter(|_| !config.is_peer_archive) else { return };
        let dot_count = self
            .dot_count
            .get_or_insert_with(|| inventory.visible.intersection(&inventory.archived).count_dots());
        if !is_serve_idle || now.monotonic_ms < self.next_ms {
            return;
        }
        let known = state.remote().foreign_writes();
        let counts = [&peer.visible, state.archived(), &known.dots].map(|dots| dots.count_dots());
        if std::mem::replace(&mut self.checked_counts, counts) == counts {
            return;
        }
        let cut = Cut::find_within(state.find_classified_dots().intersection(&peer.visible));
        let added_count = cut.count_dots().saturating_sub(*dot_count);
        if added_count == 0 {
            return;
        }
        *dot_count += added_count;
        if channel.lifecycle.is_complete() {
            self.next_ms = now.monotonic_ms + inputs.get_tuning().announce.foreign_writes_interval_ms;
        }
        let boards = known.boards.difference(&self.sent_boards);
        let length = boards.encode(&channel.known_directory, Encoding::Compact).len();
        if length as u64 <= MIN_LENGTH_LIMIT + added_count / DOTS_PER_BYTE {
            self.sent_boards = known.boards.clone();
            channel.send(Message::ForeignWrites { cut: cut.into(), added_boards: boards.into() });
        }
    }
}
