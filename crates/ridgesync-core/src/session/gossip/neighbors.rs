//! What relaying tablets tell each other about other tablets: their boards, and their join requests.

use crate::codec::{decode_dot_set, encode_dot_set};
use crate::session::upload::MIN_LONG_SPAN;
use crate::session::wire::Message;
use crate::state::{JoinRequest, MAX_REQUEST_COUNT, State};
use crate::{BoardSet, Context, DecodeError, Delivery, DotSet, Session};

/// Unless they have grown, the boards of neighbors are sent only to a peer that has not been met for this long.
const NEIGHBORS_INTERVAL_S: u64 = 4 * 3_600;

impl Session {
    pub(in crate::session) fn receive_neighbors(
        &mut self,
        [near, far]: &[Vec<u8>; 2],
    ) -> Result<(), DecodeError> {
        let near = BoardSet::from_dots(decode_dot_set(near, &DotSet::new())?)?;
        let far = BoardSet::from_dots(decode_dot_set(far, near.as_dots())?)?;
        self.deliveries.push(Delivery::Neighbors([BoardSet::default(), near, far]));
        Ok(())
    }

    pub(in crate::session) fn receive_join_requests(
        &mut self,
        mut requests: Vec<JoinRequest>,
    ) -> Result<(), DecodeError> {
        requests.truncate(MAX_REQUEST_COUNT);
        for request in &mut requests {
            // Deserialization does not check that the ranges are sorted.
            request.boards = BoardSet::from_dots(request.boards.as_dots().ranges().collect())?;
        }
        self.deliveries.push(Delivery::JoinRequests(requests));
        Ok(())
    }

    /// Tells a relaying tablet which boards this device's neighbors store.
    pub(in crate::session) fn send_neighbors(&mut self, context: &Context<'_>) {
        let state = &context.view.0;
        if !self.is_peer_relaying_tablet() || self.is_slow {
            return;
        }
        let near = state.neighborhood.get_boards(0);
        let boards = [near.clone(), state.neighborhood.get_boards(1).union(&near)];
        let is_informed = |(met_s, _): &(u64, bool)| {
            *met_s >= state.volatile.neighbors_learned_s
                && met_s.abs_diff(context.now.wall_s) < NEIGHBORS_INTERVAL_S
        };
        if self.gossip.sent_neighbors.is_none()
            && (boards[1].is_empty() || state.meetings.get(&self.config.peer).is_some_and(is_informed))
        {
            self.gossip.sent_neighbors = Some(boards);
        } else {
            self.send_new_neighbors(boards);
        }
    }

    /// After a long catch-up, tells a relaying tablet the boards of the others on its slow link to this archive.
    pub(in crate::session) fn send_link_boards(&mut self, state: &State) {
        let Some(boards) = state.volatile.link_boards.get(self.config.link_group) else { return };
        let (peer_scope, peer_cut) = (self.registration.get_peer_scope(), self.registration.get_peer_cut());
        if self.is_slow
            && self.is_peer_relaying_tablet()
            && !boards.is_subset(&peer_scope)
            && state.archived.difference(&peer_cut).count_dots() >= MIN_LONG_SPAN
        {
            self.send_new_neighbors([boards.clone(), boards.clone()]);
        }
    }

    fn send_new_neighbors(&mut self, boards: [BoardSet; 2]) {
        if self.gossip.sent_neighbors.as_ref() != Some(&boards) {
            let [near, far] = boards.each_ref().map(BoardSet::as_dots);
            self.send(Message::Neighbors([encode_dot_set(near, &DotSet::new()), encode_dot_set(far, near)]));
            self.gossip.sent_neighbors = Some(boards);
        }
    }

    pub(in crate::session) fn send_join_requests(&mut self, context: &Context<'_>) {
        let requests = &context.view.0.neighborhood.requests;
        if self.is_peer_relaying_tablet() && !requests.is_empty() {
            let list_others = || {
                requests
                    .values()
                    .map(|(request, _)| request)
                    .filter(|request| request.device != self.config.peer)
            };
            let versions: Vec<_> = list_others().map(|request| (request.device, request.version)).collect();
            if versions != self.gossip.sent_requests && !versions.is_empty() {
                self.send(Message::JoinRequests(list_others().cloned().collect()));
            }
            self.gossip.sent_requests = versions;
        }
    }
}
