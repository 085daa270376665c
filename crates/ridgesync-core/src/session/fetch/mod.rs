//! Asks the peer for what this device needs, and turns the responses into deliveries.
//!
//! All requests that do not depend on each other are open at once. The urgent streams and those of relay data each
//! have their own rounds. A round that a long response keeps open repeats its more urgent requests whenever there is news.

mod cancellation;
mod carried_snapshots;
mod crew;
mod deferral;
mod final_check;
mod history_wait;
mod labels;
mod needs;
mod neighborhood;
mod receiver;
mod relay_requests;
mod repeated_steps;
mod replacements;
mod requests;
mod slices;
mod snapshots;
mod steps;
mod transfer;
mod turns;

use std::collections::BTreeMap;

use self::cancellation::{exceeds_allowance, find_obsolete_boards, is_obsolete};
pub(super) use self::crew::CrewRole;
use self::deferral::Deferral;
use self::final_check::FinalCheck;
use self::history_wait::HistoryWait;
use self::needs::{
    ACTIVE, ARCHIVED, Asked, CARRIED_SNAPSHOTS, Demand, GAPS, MAX_REQUEST_COUNT, NAMES, NEIGHBORHOOD, REFILL,
};
use self::needs::{RELAY, RENAMES, REPLACEMENT, REPLACING_HISTORY, REPLACING_SNAPSHOTS, URGENT};
use self::needs::{RequestContext, Round, SNAPSHOTS, STREAMS, UNARCHIVED, UNCONFIRMED_NAMES};
use self::receiver::{OpenStream, Outcome};
use self::relay_requests::{create_relay_request, is_history_metered};
use self::repeated_steps::RepeatedSteps;
use self::replacements::request_replacements;
use self::requests::create_urgent_request;
use self::turns::{get_turn_kind, release_turn, take_turn};
use super::channel::{Channel, Inputs, Peer};
use super::config::SessionError;
use super::deltas::DeltaRequest;
use super::hub::TurnKind;
use super::streams::{CREW_BOARDS, CUSTODY, MAX_REPLICATED_COUNT, OFFERED_COPIES, Priority, UPLOAD};
use super::wire::deltas::DeltaOffer;
use super::wire::{CatchUp, Message, Purpose, Request, Response, Stream};
use crate::delivery::Download;
use crate::state::State;
use crate::{BoardSet, Delivery, DotSet, ProtocolPath};

/// The streams that bring new entries, and so are asked for again when there is news.
const RENEWED_STREAMS: [Stream; 3] = [ACTIVE, CREW_BOARDS, UNARCHIVED];

#[derive(Default)]
pub(super) struct Fetch {
    streams: BTreeMap<Stream, OpenStream>,
    /// The streams that have ended, until their deliveries are in the view.
    ended: Vec<(Stream, OpenStream)>,
    /// Set by the first request.
    is_peer_archive: bool,
    rounds: [Option<Round>; 3],
    /// Whether a round of each kind has ever had nothing left to ask for.
    has_finished: [bool; 3],
    /// Whether a response has brought the active boards all that the peer could send.
    has_caught_up: bool,
    /// Whether a later response for the active boards has begun, and the view lacks its rest or its continuation.
    has_backlog: bool,
    /// While a round waits for a turn, the stream that needs it, and when the round next checks that need.
    awaited_turns: [Option<(Stream, u64)>; 3],
    deferral: Deferral,
    /// Whether the last listing of the urgent round has left out deferred boards.
    is_deferring: bool,
    /// The peer's count of inventories with steps when it was last asked for the whole neighborhood.
    steps_count: u64,
    announced_scope: Option<BoardSet>,
    repeated_steps: RepeatedSteps,
    final_check: FinalCheck,
    history_wait: HistoryWait,
    /// The archived entries that the peer shows, and that its last response on the active boards did not reach. Once
    /// another session has brought some, the peer may be able to send the entries that follow them.
    unserved_dots: DotSet,
    /// The last [`Round::expected_cut`] that has been compared with the log.
    checked_cut: DotSet,
    /// The boards whose staged snapshots this session has asked to replace, when it may again, and the interval.
    refreshed_boards: BoardSet,
    refresh_ms: (u64, u64),
    /// When a live session may repeat its requests for history, and the peer's count of news at the last one.
    history_retry: Option<(u64, u64)>,
    /// Whether the request for offered copies waits for an attachment.
    postpones_offered_copies: bool,
    /// Whether an offer has arrived while the response to the previous one was open.
    is_offer_renewed: bool,
}

impl Fetch {
    pub fn has_finished(&self) -> bool {
        self.has_finished == [true; 3]
    }

    /// Whether the active boards have had all that the peer could send.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Whether the active boards, which had caught up, are again behind what the peer has begun to send.
    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Whether the peer is sending entries for the active boards, in the first catch-up or later.
    pub fn is_receiving_backlog(&self) -> bool {
        let mut open = [ACTIVE, CUSTODY].into_iter().filter_map(|stream| self.streams.get(&stream));
        self.has_backlog || open.any(|open| open.has_data || open.has_announced_entries)
    }

    /// Whether a request for the active boards waits for the turn of another session.
    pub fn awaits_active_turn(&self) -> bool {
        self.awaited_turns[URGENT].is_some_and(|(stream, _)| matches!(stream, ACTIVE | CUSTODY))
    }

    /// Whether this side may send `Synced`. A tablet's final check follows the archive's last request.
    pub fn is_synced(&self, inputs: &Inputs<'_>, peer: &Peer) -> bool {
        self.has_finished()
            && (peer.is_synced || !FinalCheck::is_needed(inputs))
            && (peer.offered_copies.is_empty() || self.is_idle(RELAY))
    }

    /// Lists the needs for relay data again, since an offer of second copies can follow the end of their round.
    pub fn renew_offered_copies(&mut self) {
        if let Some(round) = &mut self.rounds[RELAY] {
            if !self.streams.contains_key(&OFFERED_COPIES) {
                round.asked.remove(&OFFERED_COPIES);
            }
            self.is_offer_renewed = self.streams.contains_key(&OFFERED_COPIES);
            round.is_listed = false;
        }
    }

    /// Sets whether the request for offered copies waits. Returns whether that ends its wait.
    pub fn postpone_offered_copies(&mut self, is_postponed: bool) -> bool {
        let is_released =
            std::mem::replace(&mut self.postpones_offered_copies, is_postponed) && !is_postponed;
        if is_released {
            self.renew_offered_copies();
        }
        is_released
    }

    /// What precedes the request on the open `stream`.
    pub fn get_delta_offer(&self, stream: Stream) -> Option<&DeltaOffer> {
        self.streams.get(&stream)?.delta.as_ref()?.get_offer()
    }

    pub fn is_awaiting(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Whether any response other than those with names is open.
    pub fn is_awaiting_data(&self) -> bool {
        self.streams.keys().any(|stream| !matches!(*stream, NAMES | UNCONFIRMED_NAMES))
    }

    /// About how many entries the open responses of the class `Active` will still bring, if there are any such responses.
    pub fn count_awaited_entries(&self, inputs: &Inputs<'_>, channel: &Channel) -> Option<u64> {
        let streams = self.streams.iter().filter(|(stream, _)| stream.get_priority() == Priority::Active);
        let counts = streams.map(|(_, open)| match &open.request {
            Request::Entries(request) => request.dots.difference(inputs.state.whole()).count_dots(),
            _ => channel.progress.expected_entries.saturating_sub(channel.progress.entries_received),
        });
        counts.max()
    }

    pub fn is_awaiting_urgent(&self) -> bool {
        self.streams.keys().next().is_some_and(|stream| stream.is_urgent())
    }

    /// Whether each open urgent response only replaces complete snapshots of joining boards.
    pub fn is_replacing_join_snapshots(&self) -> bool {
        self.streams.iter().filter(|(stream, _)| stream.is_urgent()).all(|(_, open)| {
            let state = &open.view.0;
            matches!(&open.request, Request::Snapshots(request)
                if request.boards.is_subset(&state.joining().intersection(state.snapshots().get_complete_boards())))
        })
    }

    /// The open streams that have brought entries or slots, ascending.
    pub fn list_started_streams(&self) -> impl Iterator<Item = Stream> {
        self.streams.iter().filter(|(_, open)| open.has_data).map(|(stream, _)| *stream)
    }

    /// What repairs and joins must wait for.
    pub fn describe_download(&self, is_archive: bool) -> Download {
        match self.list_started_streams().next() {
            Some(ACTIVE) => Download::ActiveBoards,
            // The requested steps do not cover the boards that these streams would activate.
            Some(SNAPSHOTS | GAPS) if self.streams.contains_key(&ACTIVE) => Download::ActiveBoards,
            // Some upload is always open on a busy archive, and each of its views must have all repairs.
            Some(CUSTODY | UNARCHIVED) if is_archive && !self.is_peer_archive => Download::Idle,
            Some(stream) if is_archive || stream.is_urgent() => Download::Other,
            _ => Download::Idle,
        }
    }

    pub fn receive_response(
        &mut self,
        (stream, response): (Stream, Response),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        let open = self.streams.get_mut(&stream).ok_or(SessionError::UnexpectedResponse(stream.0))?;
        if stream == ACTIVE
            && matches!(response, Response::Stale(_))
            && self.history_wait.ignores_stale(inputs, peer)
        {
            return Ok(());
        }
        // Shares of repairs precede the header while the request waits.
        let is_last = matches!(response, Response::End { .. }) && !open.outcome.is_cancelled;
        let is_header = matches!(response, Response::Steps(_) | Response::Transfer(_) | Response::Delta(_));
        if stream == ACTIVE && (is_header || is_last) {
            let is_first = inputs.hub.lock_scheduler().start_response(inputs.hub.id, inputs.now.monotonic_ms);
            if is_header && !is_first {
                open.discard_response(stream, channel);
            }
        }
        let had_data = open.has_data;
        let (is_step, first_index) = (matches!(response, Response::Step(_)), channel.deliveries.len());
        open.receive_response((stream, response), inputs, peer, channel)?;
        if is_step {
            self.repeated_steps.filter_step(open, &mut channel.deliveries, first_index);
        }
        self.has_backlog |= self.has_caught_up
            && matches!(stream, ACTIVE | CUSTODY)
            && (open.has_data || open.has_announced_entries || open.outcome.is_stale);
        if stream == CUSTODY && inputs.state.role().is_archive() && inputs.config.is_peer_archive {
            withhold_entries(open, had_data, inputs, channel);
        }
        if open.outcome.has_more.is_some() {
            channel.link.end_response();
            // The steps that wait for any response to end do so also if this one began in the same call.
            if stream.is_urgent() && open.has_data && !inputs.state.role().is_archive() {
                channel.deliveries.push(Delivery::Download(inputs.config.peer, Download::Idle));
            }
            // A join that this peer has served does not wait for the catch-up of another session.
            let has_heads = matches!(
                &open.request,
                Request::CatchUp(CatchUp { purpose: Purpose::Active(active), .. }) if !active.required.is_empty()
            );
            if (has_heads || matches!(stream, SNAPSHOTS | GAPS)) && open.has_data {
                channel.deliveries.push(Delivery::JoinServed);
            }
            self.ended.extend(self.streams.remove_entry(&stream));
        }
        Ok(())
    }

    /// Hands over what the receivers have buffered. The deliveries from `first_index` on are those of the present input.
    pub fn deliver_buffered(&mut self, first_index: usize, channel: &mut Channel) {
        self.streams.values_mut().for_each(|open| open.deliver_buffered(&mut channel.deliveries));
        for open in self.streams.values_mut().chain(self.ended.iter_mut().map(|(_, open)| open)) {
            open.received.record_deliveries(&channel.deliveries[first_index..], &channel.received_dots);
        }
    }

    /// Ends the peer's upload, so that the next response on `CUSTODY` has its entries.
    pub fn reject_upload(&mut self, channel: &mut Channel) {
        match self.streams.get_mut(&CUSTODY) {
            Some(open) => open.cancel(CUSTODY, channel),
            None => channel.send(Message::Cancel(UPLOAD)),
        }
    }

    /// Whether the session may make urgent requests. If so, it holds the turn.
    pub fn take_urgent_turn(inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        take_turn(TurnKind::Active, inputs, channel)
    }

    /// Returns the requests that are due. The caller sends them.
    pub fn poll_requests(
        &mut self,
        inputs: &Inputs<'_>,
        (peer, crew): (&Peer, &mut CrewRole),
        channel: &mut Channel,
    ) -> Vec<(Stream, Request)> {
        for (stream, open) in std::mem::take(&mut self.ended) {
            self.conclude_stream(stream, &open, inputs, channel);
            if stream == ACTIVE && !inputs.config.is_peer_archive {
                self.unserved_dots = find_unserved_dots(&open, peer);
            }
        }
        self.cancel_streams(inputs, (peer, crew), channel);
        if !self.refreshed_boards.is_empty() && !channel.wait_until(self.refresh_ms.0, inputs.now) {
            self.refreshed_boards = BoardSet::default();
            self.rounds[URGENT].iter_mut().for_each(|round| round.news_count = u64::MAX);
        }
        if self.history_wait.poll_timeout(inputs, channel) {
            self.rounds[URGENT].iter_mut().for_each(|round| round.news_count = u64::MAX);
        }
        self.poll_history_retry(inputs, peer, channel);
        let mut requests = Vec::new();
        for index in [URGENT, RELAY, REPLACEMENT] {
            self.start_round(index, inputs, peer, channel);
            self.renew_round(index, inputs, peer);
            // Relay data would share the link with the first catch-up, which another archive is sending.
            let is_postponed = index != URGENT
                && !self.has_caught_up
                && self.is_peer_archive
                && channel.link.is_uplink()
                && self.awaited_turns[URGENT].is_some_and(|(stream, _)| stream == ACTIVE);
            if !is_postponed && self.rounds[index].as_ref().is_some_and(|round| !round.is_listed) {
                requests.extend(self.list_requests(index, inputs, (peer, crew), channel));
            }
            self.has_finished[index] |= self.is_idle(index);
            self.release_turns(index, inputs, channel);
        }
        self.has_backlog &= !self.is_idle(URGENT);
        if self.has_finished[URGENT] {
            self.has_caught_up = true;
            crew.finish_download(inputs);
        }
        if self.has_finished() && peer.is_synced && self.final_check.start_check(inputs, channel) {
            // An archive that the upload has refilled can now serve what it could not.
            for index in [URGENT, REPLACEMENT] {
                let round = self.rounds[index].as_mut().expect("the round has finished");
                (self.has_finished[index], round.is_listed, round.is_check_due) = (false, false, true);
                round.asked.retain(|stream, _| self.streams.contains_key(stream));
                (round.snapshot_boards, round.gap_scopes, self.refreshed_boards) = Default::default();
            }
            requests.extend(self.list_requests(URGENT, inputs, (peer, crew), channel));
        }
        if !channel.link.is_uplink() {
            self.publish_progress(inputs, peer);
        }
        requests
    }

    /// Lets the next round ask for history again, if the peer has had news since the last request and that is old enough.
    fn poll_history_retry(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        if let (Some((retry_ms, news_count)), Some(round)) =
            (self.history_retry, &mut self.rounds[REPLACEMENT])
            && inputs.config.is_live
            && news_count != peer.news_count
            && !channel.wait_until(retry_ms, inputs.now)
        {
            (self.history_retry, round.history_boards, round.news_count) =
                (None, BoardSet::default(), u64::MAX);
        }
    }

    /// Whether the round `index` has nothing open and nothing left to ask for.
    fn is_idle(&self, index: usize) -> bool {
        self.rounds[index].as_ref().is_some_and(|round| round.is_listed)
            && !self.has_open_stream(index)
            && (index == URGENT || self.has_finished[URGENT])
    }

    fn has_open_stream(&self, index: usize) -> bool {
        self.streams.keys().any(|stream| get_round_index(*stream) == index)
    }

    /// Starts the first round, or a further one if the last is over and there is a reason.
    fn start_round(&mut self, index: usize, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        let (state, is_idle) = (inputs.state, self.has_finished[index] && self.is_idle(index));
        // A meeting ends with its first rounds, or steady updates would keep it incomplete.
        let may_continue = inputs.config.is_live || !channel.lifecycle.is_complete() && index == URGENT;
        let previous = self.rounds[index].as_ref();
        if previous.is_some() && !(is_idle && may_continue) {
            return;
        }
        let demand = Demand::new(state, index);
        if index == URGENT && !self.unserved_dots.intersection(state.visible()).is_empty() {
            self.unserved_dots = self.unserved_dots.difference(state.visible());
        } else if previous
            .is_some_and(|round| (round.news_count, &round.demand) == (peer.news_count, &demand))
        {
            return;
        }
        let mut round = Round {
            news_count: peer.news_count,
            renewed_news_count: peer.news_count,
            renewed_demand: demand.clone(),
            demand,
            truncated_cut: previous.map(|round| round.truncated_cut.clone()).unwrap_or_default(),
            ..Round::default()
        };
        if index == RELAY {
            channel.trimmed_dots.retain(|_| previous.is_none());
            // On a local link the last stream brings the whole entries, so only steps make the neighborhood worth
            // asking for again.
            let has_steps = std::mem::replace(&mut self.steps_count, peer.steps_count) != peer.steps_count;
            if !has_steps && !channel.link.is_uplink() && state.budget().count_spare_relay_bytes() > 0 {
                round.served_boards = previous.map(|round| round.served_boards.clone()).unwrap_or_default();
                round.expected_cut =
                    previous.and(peer.inventory.as_ref()).map(|inventory| inventory.archived.set.clone());
            }
        }
        if let Some(previous) = previous.filter(|_| index == REPLACEMENT) {
            round.history_boards = previous.history_boards.intersection(&round.demand.needed_boards);
            // A staged snapshot that cannot be shown is replaced once in a session.
            let complete = state
                .snapshot_needs()
                .list_replacements()
                .intersection(state.snapshots().get_complete_boards());
            round.snapshot_boards = complete.difference(&state.find_premature_replacements());
        }
        self.rounds[index] = Some(round);
    }

    /// Lists the needs of a round again if they have changed while a long response, a turn or a deferral keeps it open.
    ///
    /// A response that has not begun does not count, so a short one is never overtaken, and the round ends.
    fn renew_round(&mut self, index: usize, inputs: &Inputs<'_>, peer: &Peer) {
        let waiting = self.awaited_turns[index]
            .map(|(stream, _)| stream)
            .into_iter()
            .chain(self.is_deferring.then_some(SNAPSHOTS));
        let last = self
            .list_started_streams()
            .chain(waiting)
            .filter(|stream| get_round_index(*stream) == index)
            .max();
        let (Some(last), Some(round)) =
            (last.filter(|last| *last != STREAMS[index][0]), &mut self.rounds[index])
        else {
            return;
        };
        let demand = Demand::new(inputs.state, index);
        if (round.renewed_news_count, &round.renewed_demand) != (peer.news_count, &demand) {
            (round.renewed_news_count, round.renewed_demand, round.is_listed) =
                (peer.news_count, demand, false);
        }
        for stream in RENEWED_STREAMS {
            // Stale boards take no steps.
            let is_renewed = stream < last
                && !self.streams.contains_key(&stream)
                && round.asked.get(&stream).is_some_and(|asked| asked.news_count != peer.news_count)
                && !(stream.is_urgent() && inputs.state.needs_rebase());
            if is_renewed {
                round.asked.remove(&stream);
                round.asked.entry(GAPS).and_modify(|asked| asked.count = 1);
                round.is_listed = false;
                if stream.is_urgent() {
                    round.served_boards = BoardSet::default();
                }
            }
        }
    }

    /// Releases the turns of the round `index` that it neither uses nor waits for.
    fn release_turns(&self, index: usize, inputs: &Inputs<'_>, channel: &mut Channel) {
        let awaited = self.awaited_turns[index].map(|(stream, _)| stream);
        let mut kept: Vec<TurnKind> =
            self.streams.keys().copied().chain(awaited).map(get_turn_kind).collect();
        for kind in STREAMS[index].iter().copied().map(get_turn_kind) {
            if !kept.contains(&kind) {
                release_turn(kind, self.has_open_stream(index), inputs, channel);
                kept.push(kind);
            }
        }
    }

    fn list_requests(
        &mut self,
        index: usize,
        inputs: &Inputs<'_>,
        (peer, crew): (&Peer, &CrewRole),
        channel: &mut Channel,
    ) -> Vec<(Stream, Request)> {
        // Each change of the state polls every session, so those that wait for the turn must not list their needs each time.
        if let Some((stream, listing_ms)) = self.awaited_turns[index]
            && channel.wait_until(listing_ms, inputs.now)
            && !take_turn(get_turn_kind(stream), inputs, channel)
        {
            return Vec::new();
        }
        // Nor must those that wait for the rest of the peer's directory, which follows all entries and snapshots.
        if let Some(listing_ms) = self.rounds[index].as_ref().and_then(|round| round.next_listing_ms)
            && peer.has_partial_directory()
            && channel.wait_until(listing_ms, inputs.now)
        {
            return Vec::new();
        }
        self.awaited_turns[index] = None;
        let followers = crew.list_followers(inputs);
        let mut deferred_boards = BoardSet::default();
        if index == URGENT {
            deferred_boards = self.deferral.poll_deferred_boards(inputs, channel);
            self.is_deferring = !deferred_boards.is_empty();
        }
        // The peer can limit what this device holds back only once a request has named its active boards.
        let has_named_boards = inputs.state.role().is_archive() || self.announced_scope.is_some();
        let takes_relay_data =
            has_named_boards && inputs.is_relaying() && !crew.is_relay_delegated(inputs, &channel.link);
        let takes_names =
            inputs.config.names || !inputs.state.active().is_subset(inputs.state.directory().boards());
        let takes_renames = inputs.config.names && !self.has_finished[RELAY];
        let takes_copies = has_named_boards && inputs.is_relaying() && !self.postpones_offered_copies;
        let is_allowed = |stream| match stream {
            RENAMES => takes_renames,
            UNCONFIRMED_NAMES => has_named_boards,
            // The offer is to this device, so its crew's leader does not download it.
            OFFERED_COPIES => takes_copies,
            _ => index != RELAY || takes_relay_data || (stream == NAMES && takes_names),
        };
        // The meeting does not wait for later urgent rounds, so their streams must not postpone the requests that it does wait for.
        let ignores_urgent = self.has_finished[URGENT] && !self.has_finished[index];
        let mut requests = Vec::new();
        for &stream in STREAMS[index].iter().filter(|stream| is_allowed(**stream)) {
            let open_streams: Vec<Stream> =
                self.streams.keys().copied().filter(|open| !(ignores_urgent && open.is_urgent())).collect();
            let context = RequestContext {
                inputs: *inputs,
                peer,
                link: &channel.link,
                round: self.rounds[index].as_ref().expect("the caller has started the round"),
                open_streams: &open_streams,
                crew: &followers,
                deferred_boards: &deferred_boards,
                refreshed_boards: &self.refreshed_boards,
                announced_scope: self.announced_scope.as_ref(),
            };
            let create_request = [create_urgent_request, create_relay_request, request_replacements][index];
            let Some(request) =
                (!context.is_open(stream)).then(|| create_request(stream, &context)).flatten()
            else {
                continue;
            };
            if !take_turn(get_turn_kind(stream), inputs, channel) {
                self.awaited_turns[index] =
                    Some((stream, inputs.now.monotonic_ms + inputs.get_tuning().turns.check_interval_ms));
                return requests;
            }
            let delta = DeltaRequest::new((stream, &request), !followers.is_empty(), inputs, channel);
            self.open_stream((stream, &request, delta), inputs, peer);
            requests.push((stream, request));
        }
        if index == RELAY && self.streams.is_empty() && self.reopen_unserved_boards(inputs.state) {
            return self.list_requests(index, inputs, (peer, crew), channel);
        }
        // Most needs follow from the peer's inventory.
        let round = self.rounds[index].as_mut().expect("the caller has started the round");
        let awaits_directory = index == RELAY && is_allowed(NAMES) && peer.has_partial_directory();
        round.is_listed = peer.inventory.is_some() && deferred_boards.is_empty() && !awaits_directory;
        round.next_listing_ms =
            awaits_directory.then(|| inputs.now.monotonic_ms + inputs.get_tuning().turns.check_interval_ms);
        requests
    }

    /// Makes the relay round ask for the boards on which [`ARCHIVED`] has left out new entries. That stream takes only spare
    /// bytes, whereas the neighborhood may evict. Returns whether there are such boards.
    fn reopen_unserved_boards(&mut self, state: &State) -> bool {
        let round = self.rounds[RELAY].as_mut().expect("the caller has started the round");
        let Some(cut) = round.expected_cut.take() else { return false };
        let missing = cut.difference(&self.checked_cut).difference(state.whole());
        self.checked_cut = cut;
        let unserved = state.log().coverage().find_uncovered_boards(&round.served_boards, &missing);
        round.served_boards = round.served_boards.difference(&unserved);
        !unserved.is_empty()
    }

    fn open_stream(
        &mut self,
        (stream, request, delta): (Stream, &Request, Option<DeltaRequest>),
        inputs: &Inputs<'_>,
        peer: &Peer,
    ) {
        let round = self.rounds[get_round_index(stream)].as_mut().expect("a round has made the request");
        let count = round.count_requests(stream) + 1;
        round.asked.insert(
            stream,
            Asked { request: request.clone(), count, news_count: peer.news_count, is_repeated: false },
        );
        let path = match request {
            Request::CatchUp(CatchUp { scope, purpose: Purpose::Active(active), .. }) => {
                (self.announced_scope, round.is_check_due) = (Some(scope.set.clone()), false);
                (!active.crew_scope.is_empty()).then_some(ProtocolPath::CrewScope)
            }
            Request::CatchUp(request) if stream == GAPS => {
                round.gap_scopes.push(request.scope.set.clone());
                None
            }
            Request::Snapshots(request) => {
                round.snapshot_boards = round.snapshot_boards.union(&request.boards);
                let replaced = request.boards.intersection(inputs.state.snapshots().get_complete_boards());
                if !replaced.is_subset(&self.refreshed_boards) {
                    let interval_ms = (4 * self.refresh_ms.1).clamp(
                        inputs.get_tuning().fetch.min_refresh_interval_ms,
                        inputs.get_tuning().fetch.max_refresh_interval_ms,
                    );
                    self.refresh_ms = (inputs.now.monotonic_ms + interval_ms, interval_ms);
                    self.refreshed_boards = self.refreshed_boards.union(&replaced);
                }
                (stream == CARRIED_SNAPSHOTS).then_some(ProtocolPath::SnapshotsCarried)
            }
            Request::Slices(request) => {
                round.history_boards = round.history_boards.union(&request.scope);
                self.history_retry = Some((
                    inputs.now.monotonic_ms + inputs.get_tuning().fetch.history_retry_ms,
                    peer.news_count,
                ));
                None
            }
            _ => (stream == REFILL).then_some(ProtocolPath::RefillCarried),
        };
        path.into_iter().for_each(|path| inputs.hub.count_path(path));
        self.is_peer_archive = inputs.config.is_peer_archive;
        self.streams.insert(stream, OpenStream::new(request.clone(), inputs.view.clone(), delta));
    }

    /// Cancels the streams that are obsolete or that another session serves, and those that the link no longer carries.
    fn cancel_streams(
        &mut self,
        inputs: &Inputs<'_>,
        (peer, crew): (&Peer, &CrewRole),
        channel: &mut Channel,
    ) {
        let now_ms = inputs.now.monotonic_ms;
        // Several streams can need one turn, which the first cancellation releases.
        let mut lost_kinds = Vec::from_iter(self.streams.keys().copied().map(get_turn_kind));
        lost_kinds.retain(|kind| inputs.hub.lock_scheduler().has_lost_turn(inputs.hub.id, *kind, now_ms));
        for (stream, open) in self.streams.iter_mut().filter(|(_, open)| !open.outcome.is_cancelled) {
            let is_from_tablet = !inputs.config.is_peer_archive && inputs.state.role().is_gateway();
            let is_unwanted = match *stream {
                ARCHIVED if is_history_metered(inputs, &channel.link) => true,
                ARCHIVED | NEIGHBORHOOD if exceeds_allowance(open, inputs, peer) => true,
                CARRIED_SNAPSHOTS if is_from_tablet => channel.link.is_known_uplink() && open.was_local,
                NAMES | RENAMES | UNCONFIRMED_NAMES | REPLACING_SNAPSHOTS | REPLACING_HISTORY => false,
                OFFERED_COPIES => !inputs.is_relaying(),
                stream if stream.is_urgent() => {
                    open.has_lost_transfer(inputs.state) || open.check_delta(inputs, channel)
                }
                _ => !inputs.is_relaying() || crew.is_relay_delegated(inputs, &channel.link),
            };
            open.was_local = !channel.link.is_uplink();
            let kind = get_turn_kind(*stream);
            if is_unwanted || lost_kinds.contains(&kind) {
                // The turn is free, so that a repeated request waits for the other session.
                inputs.hub.lock_scheduler().release_turn(inputs.hub.id, kind, now_ms);
            } else if is_obsolete(open, inputs.state, peer) {
                open.outcome.is_obsolete = true;
            } else {
                continue;
            }
            inputs.hub.count_path(ProtocolPath::StreamCancelled);
            open.cancel(*stream, channel);
        }
    }

    /// Records what the response on `stream` has achieved. The view has all of its deliveries.
    fn conclude_stream(
        &mut self,
        stream: Stream,
        open: &OpenStream,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        let (state, before) = (inputs.state, &open.view.0);
        let Outcome { has_more, is_cancelled, is_obsolete, is_stale, ref reached, .. } = open.outcome;
        if open.outcome.is_delta && reached.as_ref().is_some_and(|(cut, _)| !cut.is_subset(state.visible())) {
            inputs.hub.count_path(ProtocolPath::DeltaLost);
        }
        for round in self.rounds.iter_mut().flatten() {
            (round.is_listed, round.next_listing_ms) = (false, None);
        }
        let round = self.rounds[get_round_index(stream)].as_mut().expect("a round has made the request");
        round.truncated_cut.insert_all(&open.outcome.truncated_cut);
        let has_new_data = match &open.request {
            // Pieces that the replica has dropped again would be asked for without end.
            Request::Snapshots(request) => {
                let [bytes, earlier_bytes] =
                    [state, before].map(|state| state.snapshots().count_staged_bytes(&request.boards));
                bytes != earlier_bytes || state.counters().cursor() != before.counters().cursor()
            }
            _ => state.relay().update_count() != before.relay().update_count(),
        };
        let has_progress =
            has_new_data || state.whole() != before.whole() || state.visible() != before.visible();
        let is_continued = is_obsolete || (has_more == Some(true) && has_progress && !is_cancelled);
        let has_failed = match &open.request {
            _ if is_cancelled => true,
            Request::CatchUp(request) if stream == ACTIVE => {
                // Another session or a change of the boards has overtaken the response, or entries that it skipped
                // have been evicted.
                reached.as_ref().is_some_and(|(cut, _)| !cut.is_subset(state.visible()))
                    || (has_more == Some(true) && inputs.config.is_peer_archive)
                    || (is_stale && !state.needs_rebase() && !state.visible().is_subset(&request.from))
            }
            _ => false,
        };
        match (&open.request, reached) {
            (Request::Snapshots(request), _) if is_obsolete => {
                let remaining = request.boards.difference(&open.received.boards);
                let obsolete = find_obsolete_boards(open, state, &remaining);
                round.demand.remove_boards(&obsolete);
                let needed = remaining.difference(&obsolete);
                round.snapshot_boards = round.snapshot_boards.difference(&needed);
                self.refreshed_boards = self.refreshed_boards.difference(&needed);
            }
            (Request::Snapshots(request), _) if is_cancelled || is_continued => {
                round.snapshot_boards = round.snapshot_boards.difference(&request.boards);
            }
            // A refresh that has brought nothing has cost nothing, so a relay repeats it in its next round.
            (Request::Snapshots(request), _) if stream == CARRIED_SNAPSHOTS => {
                let unserved = request
                    .boards
                    .difference(&open.received.boards)
                    .difference(&state.snapshot_needs().list_needed_snapshots());
                self.refreshed_boards = self.refreshed_boards.difference(&unserved);
            }
            (Request::Slices(request), _) if is_cancelled || is_continued => {
                round.history_boards = round.history_boards.difference(&request.scope);
            }
            (Request::CatchUp(_), Some((_, scope))) if !has_failed && stream != GAPS => {
                round.served_boards = round.served_boards.union(scope);
            }
            _ => {}
        }
        // The meeting does not wait for the rest of a later round, so its response cannot replace the final check.
        if stream == ACTIVE && !self.has_finished[URGENT] {
            self.final_check.record_response(before, channel);
        }
        let asked = round.asked.get_mut(&stream).expect("the round has made the request");
        asked.count -= u32::from(is_continued);
        let is_renewed = stream == OFFERED_COPIES && std::mem::take(&mut self.is_offer_renewed);
        asked.is_repeated = is_continued || is_renewed || (has_failed && asked.count < MAX_REQUEST_COUNT);
        let is_repeated = asked.is_repeated;
        if matches!(stream, ACTIVE | CUSTODY) && !is_repeated && !state.needs_rebase() {
            self.has_backlog &= self.streams.contains_key(&ACTIVE) || self.streams.contains_key(&CUSTODY);
        }
        if stream == ACTIVE && !is_repeated && !state.needs_rebase() {
            self.has_caught_up = true;
            inputs.hub.lock_scheduler().is_dictionary_suspect = false;
        }
        // The meeting also brings the heads and the slices that these snapshots wait for.
        if stream == REPLACING_SNAPSHOTS && open.has_data {
            self.has_finished[URGENT] = false;
        }
        // Snapshots from any session can end the staleness at an older cut than the peer has.
        if before.needs_rebase() && !state.needs_rebase() && stream != ACTIVE && stream.is_urgent() {
            round.asked.entry(ACTIVE).and_modify(|asked| asked.is_repeated = asked.count < MAX_REQUEST_COUNT);
        }
    }

    /// Tells the sessions on uplinks how far this local one has come.
    fn publish_progress(&self, inputs: &Inputs<'_>, peer: &Peer) {
        let round = self.rounds[URGENT]
            .as_ref()
            .filter(|round| self.is_idle(URGENT) && round.news_count == peer.news_count);
        let is_settled = round.is_some() && !self.streams.contains_key(&UNARCHIVED);
        // A gateway takes snapshots from tablets as relay data.
        let asking_round = match inputs.state.role().is_gateway() {
            true => self.rounds[RELAY]
                .as_ref()
                .filter(|round| round.is_listed && !self.streams.contains_key(&CARRIED_SNAPSHOTS)),
            false => self.rounds[URGENT].as_ref().filter(|_| self.is_idle(URGENT)),
        };
        inputs.hub.update_link(|link| {
            link.is_settled = is_settled;
            if let Some(round) = asking_round {
                link.asked_boards = round.renewed_demand.needed_boards.clone();
            }
        });
    }
}

/// Makes this archive show another's response at its end, if that can have the other's repairs. They come last, so it would
/// otherwise repeat them all.
fn withhold_entries(open: &OpenStream, had_data: bool, inputs: &Inputs<'_>, channel: &mut Channel) {
    let Request::Entries(request) = &open.request else { return };
    if had_data && open.outcome.has_more.is_some() {
        channel.deliveries.push(Delivery::Withheld(inputs.config.peer, DotSet::new()));
    } else if open.has_data
        && !had_data
        && !channel.link.is_uplink()
        && request.dots.count_dots() <= MAX_REPLICATED_COUNT
        && !request.dots.select_device(inputs.config.peer).is_empty()
    {
        channel.deliveries.push(Delivery::Withheld(inputs.config.peer, request.dots.set.clone()));
    }
}

/// The archived entries that `peer` shows beyond both the request and the response of the `ended` stream.
fn find_unserved_dots(ended: &OpenStream, peer: &Peer) -> DotSet {
    let Some(inventory) = &peer.inventory else { return DotSet::new() };
    let missing = inventory.visible.intersection(&inventory.archived).difference(ended.view.0.visible());
    ended.outcome.reached.iter().fold(missing, |missing, (cut, _)| missing.difference(cut))
}

fn get_round_index(stream: Stream) -> usize {
    match stream {
        REPLACING_SNAPSHOTS | REPLACING_HISTORY => REPLACEMENT,
        _ if stream.is_urgent() => URGENT,
        _ => RELAY,
    }
}
