//! Routes each message to the component that handles it, and polls the components in order.

use std::collections::VecDeque;

use super::alerts::AlertExchange;
use super::announce::{
    Announce, CopyAssignments, DemandGossip, ForeignWriteGossip, NeighborGossip, RelayFloorGossip,
    ReportExchange, confirm_offered_copies, pin_copies,
};
use super::attachments::{Allowance, AttachmentExchange, settle_unread};
use super::channel::{Channel, Inputs, Peer};
use super::chunks::Reassembly;
use super::config::SessionError;
use super::epochs::EpochExchange;
use super::fallback::FallbackExchange;
use super::fetch::{CrewRole, Fetch};
use super::lexicons::LexiconExchange;
use super::lifecycle::{Lifecycle, LifecycleEvent};
use super::mover_names::MoverNames;
use super::notices::{NoticeExchange, poll_postponed_notices};
use super::opening::Opening;
use super::peer_messages::{
    observe_request, receive_inventory, record_copies, record_first_copies, record_peer_names,
    record_stored_entries,
};
use super::repair_demand::DemandTracker;
use super::serve::{OpenDownloads, Serve};
use super::sets::{Baseline, Encoding, WireSet};
use super::streams::UPLOAD;
use super::upload::{UploadReceiver, confirm_upload};
use super::wire::{self, Message, Phase, Purpose, Request, Stream};
use crate::delivery::Download;
use crate::state::{JoinRequest, RefillRequest};
use crate::store::StoreError;
use crate::{BoardSet, DecodeError, Delivery, DotSet, ProtocolPath, Time, View};

/// The peer keeps a set until this side acknowledges its removal, which it does after this many.
const MAX_RETIRED_SET_COUNT: usize = 4;

/// The parts of a session that change.
pub(super) struct Components {
    pub channel: Channel,
    pub peer: Peer,
    opening: Opening,
    alerts: AlertExchange,
    pub attachments: Option<AttachmentExchange>,
    /// The peer's statements about attachments, if this side has no store for them.
    unread_statement_count: u32,
    notices: NoticeExchange,
    lexicons: LexiconExchange,
    fallback: FallbackExchange,
    epochs: EpochExchange,
    pub crew: CrewRole,
    pub fetch: Fetch,
    /// The requests that wait for the leading part of an upload, and the view from which they were made.
    unsent_requests: Option<(View, VecDeque<(Stream, Request)>)>,
    /// The stream of a request for all other names, which waits for the rest of this device's directory.
    unsent_names_stream: Option<Stream>,
    pub serve: Serve,
    pub announce: Announce,
    gossip: NeighborGossip,
    demands: DemandGossip,
    floors: RelayFloorGossip,
    copies: CopyAssignments,
    foreign_writes: ForeignWriteGossip,
    /// The unshared boards at the first poll. An archive has their names when it sends `Synced`.
    offered_boards: Option<BoardSet>,
    pub reports: ReportExchange,
    pub movers: MoverNames,
    repair_demand: DemandTracker,
    reassembly: Reassembly,
    retired_set_count: usize,
    upload: UploadReceiver,
    has_confirmed_upload: bool,
    /// The monotonic time since which a session that only serves has had no request to answer.
    serving_idle_since_ms: Option<u64>,
    /// What the peer and the replica have been told.
    is_unsubscribed: bool,
    is_relay_paused: bool,
    download: Option<Download>,
    /// The wall time of the last `Met`, and the number of names that the peer had then.
    last_meeting: Option<(u64, u32)>,
}

impl Components {
    pub fn new(
        channel: Channel,
        opening: Opening,
        reassembly: Reassembly,
        alerts: AlertExchange,
        notices: NoticeExchange,
        lexicons: LexiconExchange,
    ) -> Self {
        Self {
            channel,
            peer: Peer::default(),
            opening,
            alerts,
            attachments: None,
            unread_statement_count: 0,
            notices,
            lexicons,
            fallback: FallbackExchange::default(),
            epochs: EpochExchange::default(),
            crew: CrewRole::default(),
            fetch: Fetch::default(),
            unsent_requests: None,
            unsent_names_stream: None,
            serve: Serve::default(),
            announce: Announce::default(),
            gossip: NeighborGossip::default(),
            demands: DemandGossip::default(),
            floors: RelayFloorGossip::default(),
            copies: CopyAssignments::default(),
            foreign_writes: ForeignWriteGossip::default(),
            offered_boards: None,
            reports: ReportExchange::default(),
            movers: MoverNames::default(),
            repair_demand: DemandTracker::default(),
            reassembly,
            retired_set_count: 0,
            upload: UploadReceiver::default(),
            has_confirmed_upload: false,
            serving_idle_since_ms: None,
            is_unsubscribed: false,
            is_relay_paused: false,
            download: None,
            last_meeting: None,
        }
    }

    pub fn receive_message(&mut self, mut message: Message, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        channel.share_table(peer, inputs.state);
        if matches!(message, Message::Hello(_)) == peer.hello.is_some() {
            return Err(SessionError::Unexpected { message: "Hello", circumstance: "twice, or not first" });
        }
        let was_known_uplink = channel.link.is_known_uplink();
        match message {
            Message::Hello(hello) => {
                channel.clocks.record_received(hello.time_s, inputs.now);
                Opening::receive_hello(hello, peer, channel)
            }
            Message::ClockSet { time_s } => channel.clocks.record_received(time_s, inputs.now),
            Message::PartialFrame { hash, length } => {
                peer.partial_frames.truncate(2);
                peer.partial_frames.push((hash, length));
            }
            Message::Ack(byte_count, working_ms) => {
                channel.link.record_peer_work(working_ms);
                if let Some(is_uplink) = channel.link.record_ack(byte_count, inputs.now.monotonic_ms) {
                    channel.send(Message::LinkMeasured { is_uplink });
                    self.opening.remember_class(is_uplink, inputs, channel);
                }
                inputs
                    .hub
                    .set_partial_measurement(inputs.config.peer, channel.link.find_partial_measurement());
                channel.sets.record_ack(channel.link.acked_bytes);
            }
            Message::AckRequest(_) => channel.link.is_ack_due = true,
            Message::LinkMeasured { is_uplink } => {
                channel.link.record_class(is_uplink);
                self.opening.remember_class(is_uplink, inputs, channel);
            }
            Message::Alerts(message) => self.alerts.receive_message(message, inputs, channel)?,
            Message::AlertScope(statement) if !statement.needs_base() => {
                self.alerts.receive_scope(statement, inputs, peer, channel)?
            }
            Message::Attachments(message) => match &mut self.attachments {
                Some(attachments) => attachments.receive_message(message, inputs, channel),
                None => settle_unread(&message, &mut self.unread_statement_count, channel),
            },
            Message::Fallback(message) => self.fallback.receive_message(message, inputs, channel)?,
            Message::Epochs(message) => self.epochs.handle_message(message, inputs, channel)?,
            Message::Lexicon(message) => self.lexicons.receive_message(message, inputs, channel)?,
            Message::Notices(notices) => self.notices.receive_notices(notices, channel),
            Message::NoticeChunk(chunk) => {
                if let Some(bytes) = self.reassembly.insert_chunk(None, chunk, &mut channel.deliveries)? {
                    self.notices.receive_batch(&bytes, channel)?
                }
            }
            Message::NoticeRanges(ranges) => self.notices.receive_ranges(ranges)?,
            Message::Base(base) => self.opening.receive_base(&base, inputs, channel)?,
            Message::BaseRejected(mismatch) => {
                self.opening.receive_rejection(mismatch.as_ref(), inputs, channel)?;
                channel.has_base_mismatch |= mismatch.is_some();
                self.alerts.repeat_scopes();
                (
                    self.fetch,
                    self.serve,
                    self.announce,
                    self.gossip,
                    self.demands,
                    self.floors,
                    channel.sent_dots,
                    channel.bounds,
                ) = Default::default();
                (self.is_unsubscribed, self.is_relay_paused, self.unsent_requests) = (false, false, None);
            }
            Message::DeviceNameRequest(devices) => self.movers.receive_request(devices),
            Message::DeviceNames(names) => self.movers.receive_names(&names, inputs, channel),
            // The dialer has sent it before it learned of the rejection.
            _ if !self.opening.has_sets => {}
            Message::Dots(code) => channel.sets.receive_dots(&code)?,
            Message::DotsPart(bytes) => {
                channel.deliveries.push(Delivery::KnownDots(channel.sets.receive_dots_part(&bytes)?))
            }
            Message::Boards(code) => channel.sets.receive_boards(&code)?,
            _ => {
                self.opening.confirm_base();
                self.retired_set_count += channel.sets.import_sets(&mut message)?;
                if self.retired_set_count >= MAX_RETIRED_SET_COUNT {
                    (self.retired_set_count, channel.link.is_ack_due) = (0, true);
                }
                let (bounds, first_index) =
                    (channel.observe_bounds(&message, inputs), channel.deliveries.len());
                self.route_message(message, inputs)?;
                self.channel.deliveries.extend(bounds);
                self.channel.deliver_bounds(first_index, inputs);
            }
        }
        // The earlier rounds have left out the history that a local link carries.
        self.peer.news_count += u64::from(was_known_uplink && !self.channel.link.is_uplink());
        Ok(())
    }

    /// Handles a message whose sets are filled in.
    fn route_message(&mut self, message: Message, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        match message {
            Message::Inventory(inventory) => {
                if self.serve.is_idle() {
                    peer.known_dots = peer.known_dots.union(&std::mem::take(&mut channel.sent_dots));
                }
                receive_inventory(inventory, inputs, peer, channel);
            }
            Message::Baseline(sets) => {
                channel.deliveries.extend(Baseline::from(&sets).store(
                    inputs.store,
                    inputs.config.peer,
                    None,
                ));
                self.crew.baseline = Some(sets);
            }
            Message::Demand(message) => self.demands.handle_message(message, inputs, peer, channel),
            Message::JoinRequest(request) => {
                let request = JoinRequest::from(request);
                self.gossip.record_join_request(&request, inputs);
                channel.deliveries.push(Delivery::JoinRequest(request));
            }
            Message::RefillRequest(wire::RefillRequest { archive, time_s, dots }) => {
                self.gossip.record_refill_request(archive, time_s);
                let (request, is_direct) =
                    (RefillRequest { time_s, dots: dots.set }, archive == inputs.config.peer);
                if inputs.state.relay().neighborhood().accepts_refill_request(archive, &request, is_direct) {
                    channel.deliveries.push(Delivery::RefillRequest(archive, request));
                }
            }
            Message::Claim(number, claim) => {
                // The end of the peer's download counts only after this device has fetched its share of it.
                let is_served = claim.as_ref().is_some_and(|claim| claim.phase == Phase::Served);
                peer.news_count += u64::from(is_served);
                inputs.hub.update_link(|link| {
                    (link.peer_claim, link.is_settled) = (claim, link.is_settled && !is_served)
                });
                peer.unconfirmed_claim_number = Some(number);
            }
            Message::AlertScope(statement) => self.alerts.receive_scope(statement, inputs, peer, channel)?,
            Message::ClaimSeen(number) => inputs.hub.update_link(|link| link.seen_claim_number = number),
            Message::Subscribed(is_subscribed) => peer.is_unsubscribed = !is_subscribed,
            Message::RelayPaused(is_paused) => peer.is_relay_paused = is_paused,
            Message::RelayFloor(entry_count) => self.floors.receive_floor(entry_count),
            Message::Push(frame) => self.announce.receive_push(&frame, channel)?,
            Message::Offers(message) => self.announce.handle_offer_message(message, inputs)?,
            Message::Receipt(bytes) => {
                let dots = decode_plain_dots(&bytes)?;
                record_first_copies(&dots, &DotSet::new(), inputs, channel);
                record_stored_entries(dots, inputs, channel);
            }
            Message::Copies(bytes) => {
                let dots = decode_plain_dots(&bytes)?.select_device(inputs.config.peer);
                peer.news_count += u64::from(!dots.is_subset(inputs.state.whole()));
                channel.deliveries.extend(pin_copies(dots, inputs));
            }
            Message::CopiesOffered(bytes) => {
                peer.offered_copies = decode_plain_dots(&bytes)?.select_device(inputs.config.peer);
                channel
                    .deliveries
                    .extend(pin_copies(peer.offered_copies.intersection(inputs.state.whole()), inputs));
                self.fetch.renew_offered_copies();
            }
            Message::CopiesStored(bytes) => {
                record_copies(&inputs.state.select_own_dots(&decode_plain_dots(&bytes)?), inputs, channel)
            }
            Message::StampFloor { .. } | Message::StampBounds { .. } => {}
            Message::BoundRows(message) => channel.receive_rows_message(message, inputs)?,
            Message::ForeignWrites { cut, added_boards } => {
                self.foreign_writes.receive_writes(cut.set, &added_boards, channel)
            }
            Message::NamesStored(boards) => record_peer_names(&boards, inputs, channel),
            Message::Report(report) => self.reports.receive_report(report, inputs, channel)?,
            Message::ReportsStored { count, without_profile } => {
                self.reports.receive_confirmation(count, &without_profile, inputs, channel)?
            }
            Message::Synced => {
                peer.is_synced = true;
                if let Some(boards) = self.offered_boards.as_ref().filter(|_| inputs.config.is_peer_archive) {
                    record_peer_names(boards, inputs, channel);
                }
            }
            Message::Request(stream, request) => {
                self.serving_idle_since_ms = None;
                observe_request(stream, &request, inputs, peer, channel);
                self.repair_demand.handle_request(&request, inputs, peer, channel);
                self.serve.receive_request((stream, *request), inputs, peer, channel)?;
            }
            Message::DeltaOffer(offer) => self.serve.delta_offer = Some(offer),
            Message::Cancel(stream) => self.serve.cancel_stream(stream, channel),
            Message::Response(stream, response) => {
                match self.reassembly.insert_response(stream, response, &mut channel.deliveries)? {
                    Some(response) if stream == UPLOAD => {
                        peer.is_uploading = !matches!(response, wire::Response::End { .. });
                        if !self.upload.receive_response(response, inputs, channel)? {
                            self.fetch.reject_upload(channel);
                        }
                    }
                    Some(response) => {
                        self.fetch.receive_response((stream, response), inputs, peer, channel)?
                    }
                    None => {}
                }
            }
            _ => unreachable!("receive_message handles the other messages"),
        }
        Ok(())
    }

    /// Completes the deliveries from `first_index` on, which one call of `receive` has made.
    pub fn finish_receiving(&mut self, first_index: usize, inputs: &Inputs<'_>) {
        self.serve.update_first_rank(inputs);
        let (channel, config) = (&mut self.channel, inputs.config);
        self.fetch.deliver_buffered(first_index, channel);
        self.reassembly.save_part(&mut channel.deliveries);
        self.movers.observe_deliveries(first_index, inputs, channel);
        self.announce.count_peer_steps(&channel.deliveries[first_index..]);
        let peer_s = channel.clocks.estimate_peer_s(inputs.now);
        for delivery in channel.deliveries[first_index..].iter_mut().filter(|_| !config.is_peer_archive) {
            let archive_time = match delivery {
                Delivery::ArchiveTime(archive_time, _) => Some(archive_time),
                Delivery::TransferStarted(transfer) => transfer.archive_time.as_mut(),
                _ => None,
            };
            archive_time
                .into_iter()
                .for_each(|archive_time| archive_time.check_relayed_time(inputs.now.wall_s, peer_s));
        }
        let has_deliveries = channel.deliveries.len() > first_index;
        // It precedes the entries, so that they are never stored without being pinned.
        if config.is_peer_archive && !inputs.state.role().is_archive() && has_deliveries {
            let dots = channel.received_dots.filter_devices(|device| device == config.peer);
            let offered = pin_copies(dots.intersection(&self.peer.offered_copies), inputs);
            let unarchived = (!dots.is_empty()).then_some(Delivery::Pinned(dots));
            channel.deliveries.splice(first_index..first_index, offered.into_iter().chain(unarchived));
        }
        let download = self.fetch.describe_download(inputs.state.role().is_archive());
        // The first report replaces that of an earlier session, which may have ended within a response.
        if (has_deliveries || self.download.is_some())
            && (self.download.replace(download) != Some(download)
                || (has_deliveries && download != Download::Idle))
        {
            channel.deliveries.push(Delivery::Download(config.peer, download));
        }
        inputs.hub.update_link(|link| {
            link.is_uplink = channel.link.is_uplink();
            super::announce::record_entry_source(link, &channel.received_dots);
        });
    }

    pub fn poll_components(&mut self, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        if self.channel.lifecycle.is_serving_only() && self.has_unrecorded_gap(inputs) {
            return Err(StoreError::Full.into());
        }
        self.poll_offered_copies(inputs);
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        channel.share_table(peer, inputs.state);
        channel.link.local_link_count = inputs.hub.lock_scheduler().count_local_links();
        inputs.hub.lock_scheduler().is_gateway = inputs.state.role().is_gateway();
        self.offered_boards.get_or_insert_with(|| inputs.state.directory().unshared_boards().clone());
        channel.poll_buckets()?;
        if self.alerts.poll_records(&self.serve, inputs, peer, channel)
            || !self.notices.poll_notices(inputs, peer, channel)
        {
            return Ok(());
        }
        let due_news = peer.delayed_news_ms.take_if(|due_ms| !channel.wait_until(*due_ms, inputs.now));
        peer.news_count += u64::from(due_news.is_some());
        let may_fetch = self.crew.poll_start(inputs, peer, channel);
        // On an uplink the first sets are named as late as possible, when the least differs.
        if !self.opening.has_sets
            && inputs.config.is_dialer
            && may_fetch
            && (!channel.link.is_uplink() || Fetch::take_urgent_turn(inputs, channel))
        {
            self.opening.propose_base(self.crew.leader_baseline.take(), inputs, channel);
        }
        self.epochs.poll_transmit(inputs, channel);
        self.fallback.poll_statements(&self.crew, inputs, channel);
        self.alerts.poll_own_scope(self.opening.has_sets, inputs, channel);
        if self.opening.has_sets {
            if may_fetch && !channel.lifecycle.is_serving_only() && self.unsent_requests.is_none() {
                let requests = self.fetch.poll_requests(inputs, (peer, &mut self.crew), channel);
                self.unsent_requests = Some((inputs.view.clone(), requests.into()));
            }
            let is_arriving = self.fetch.describe_download(false) != Download::Idle;
            if !self.send_requests(inputs)?
                || self.repair_demand.poll_demand(is_arriving, inputs, &self.peer, &mut self.channel)
            {
                return Ok(());
            }
            self.alerts.poll_carried_scope(&self.crew, inputs, &mut self.channel);
            self.poll_announcements(inputs)?;
            if !self.fallback.poll_flows((&self.serve, &self.fetch), inputs, &self.peer, &mut self.channel) {
                self.poll_responses(inputs)?;
            }
            poll_postponed_notices(self.serve.is_catch_up_open(), inputs, &self.peer, &mut self.channel);
            self.poll_directory(inputs)?;
            self.poll_lexicons(inputs);
            self.movers.poll_names(self.fetch.has_finished(), inputs, &self.peer, &mut self.channel);
            self.reports.poll_reports(self.fetch.has_finished(), inputs, &self.peer, &mut self.channel);
        }
        if !self.channel.lifecycle.is_serving_only() {
            self.advance_lifecycle(inputs);
            self.report_meeting(inputs);
            self.poll_probe(inputs);
        } else if self.poll_attachments(inputs)
            && ((self.peer.is_synced && self.alerts.is_delivered()) || self.poll_serving_timeout(inputs))
        {
            return Err(StoreError::Full.into());
        }
        Ok(())
    }

    /// Seals the due epochs of an archive whose host leaves that to the sessions.
    pub fn run_sealer(&mut self, &Inputs { view, store, now, hub, .. }: &Inputs<'_>) {
        if let Some(deadline_ms) = hub.run_sealer((view, store, now), &mut self.channel.deliveries) {
            self.channel.wait_until(deadline_ms, now);
        }
    }

    /// Returns whether the meeting may end.
    fn poll_attachments(&mut self, inputs: &Inputs<'_>) -> bool {
        let (Some(attachments), channel) = (&mut self.attachments, &mut self.channel) else { return true };
        let allowance = Allowance {
            is_current: channel.lifecycle.is_current() || channel.lifecycle.is_serving_only(),
            is_link_idle: self.serve.is_idle(),
            is_relay_delegated: self.crew.is_relay_delegated(inputs, &channel.link),
        };
        attachments.poll_attachments(allowance, inputs, &self.peer, channel);
        let is_settled = attachments.is_settled();
        self.poll_offered_copies(inputs);
        is_settled
    }

    /// The peer sends attachments only while no stream is open, so offered copies wait for those that users have requested.
    fn poll_offered_copies(&mut self, inputs: &Inputs<'_>) {
        let is_postponed = !self.peer.offered_copies.is_empty()
            && self.attachments.as_ref().is_some_and(AttachmentExchange::awaits_own_requests);
        if self.fetch.postpone_offered_copies(is_postponed) {
            self.channel.wake_ms = inputs.now.monotonic_ms;
        }
    }

    /// Whether this is an archive that would date its boards as current, although the peer reports archived entries beyond them.
    fn has_unrecorded_gap(&self, inputs: &Inputs<'_>) -> bool {
        let state = inputs.state;
        state.role().is_archive()
            && self.peer.inventory.as_ref().is_some_and(|inventory| {
                !inventory.archived.difference(state.archived()).is_subset(state.visible())
            })
    }

    /// Returns whether a session that only serves has been idle for its timeout.
    fn poll_serving_timeout(&mut self, inputs: &Inputs<'_>) -> bool {
        if !self.serve.is_idle() {
            self.serving_idle_since_ms = None;
            return false;
        }
        let is_uplink = self.channel.link.is_uplink() || inputs.config.is_peer_archive;
        // A tablet always waits for an archive's `Synced`, and may have another archive to upload to.
        let timeout_ms = if is_uplink && !inputs.state.role().is_archive() {
            inputs.get_tuning().meeting.uplink_serving_idle_timeout_ms
        } else {
            inputs.get_tuning().meeting.serving_idle_timeout_ms
        };
        let start_ms = *self.serving_idle_since_ms.get_or_insert(inputs.now.monotonic_ms);
        !self.channel.wait_until(start_ms + timeout_ms, inputs.now)
    }

    /// Returns false after a part of the upload that precedes them, so that the link carries it while the next is encoded.
    fn send_requests(&mut self, inputs: &Inputs<'_>) -> Result<bool, StoreError> {
        let (Some((view, requests)), channel) = (&mut self.unsent_requests, &mut self.channel) else {
            return Ok(true);
        };
        let inputs = &Inputs { view, state: &view.0, ..*inputs };
        while let Some((stream, request)) = requests.pop_front() {
            if let Request::CatchUp(wire::CatchUp { from, purpose: Purpose::Active(_), .. }) = &request {
                match prepare_request(
                    (&mut self.serve, &mut self.announce),
                    from,
                    inputs,
                    &self.peer,
                    channel,
                ) {
                    Ok(true) => {}
                    Ok(false) => {
                        requests.push_front((stream, request));
                        return Ok(false);
                    }
                    // The request must follow in any case, since its stream counts as open.
                    Err(error) => channel.deliveries.push(report_damage(error)?),
                }
            }
            if request == Request::Names(None) && self.announce.has_partial_directory() {
                self.unsent_names_stream = Some(stream);
            } else {
                if let Some(offer) = self.fetch.get_delta_offer(stream) {
                    channel.send(Message::DeltaOffer(offer.clone()));
                }
                channel.send(Message::Request(stream, Box::new(request)));
            }
        }
        self.unsent_requests = None;
        Ok(true)
    }

    fn poll_announcements(&mut self, inputs: &Inputs<'_>) -> Result<(), StoreError> {
        let (channel, peer) = (&mut self.channel, &mut self.peer);
        self.announce.poll_announcements(&mut self.serve, inputs, peer, channel)?;
        // This precedes `Synced` and the end of the peer's final check, whichever session or call has brought the entries.
        if !channel.lifecycle.is_complete()
            && !peer.is_uploading
            && peer.confirm_dots(inputs.state.archived())
        {
            self.announce.send_inventory(false, inputs, channel)?;
        }
        self.demands.poll_transmit(inputs, peer, channel);
        self.gossip.poll_requests(inputs, peer, channel);
        // An assignment that cannot be recorded would be repeated for every peer.
        if !channel.lifecycle.is_serving_only() {
            self.floors.poll_floor(self.fetch.is_awaiting_urgent(), inputs, peer, channel);
            self.copies.poll_assignments(self.serve.is_idle(), inputs, peer, channel)?;
            confirm_offered_copies(inputs, peer, channel);
        }
        let claim = self.gossip.take_changed_claim(inputs, channel);
        for message in claim.into_iter().chain(peer.unconfirmed_claim_number.take().map(Message::ClaimSeen)) {
            // A leader needs its followers' cuts, and they need to know what it has got.
            self.announce.send_inventory(false, inputs, channel)?;
            channel.send(message);
        }
        let is_standby = inputs.is_standby();
        if std::mem::replace(&mut self.is_unsubscribed, is_standby) != is_standby {
            peer.news_count += u64::from(!is_standby);
            channel.send(Message::Subscribed(!is_standby));
        }
        let is_paused = self.opening.has_offered_relay && !inputs.is_relaying();
        if std::mem::replace(&mut self.is_relay_paused, is_paused) != is_paused {
            channel.send(Message::RelayPaused(is_paused));
        }
        Ok(())
    }

    fn poll_responses(&mut self, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let (channel, peer, config) = (&mut self.channel, &mut self.peer, inputs.config);
        // Of two devices at most one waits for the other's entries.
        let takes_uploads = inputs.state.role().is_archive()
            || (inputs.state.role().is_gateway() && !config.is_dialer && !config.is_peer_archive);
        let downloads = OpenDownloads {
            has_data: self.fetch.is_awaiting_data(),
            has_urgent: self.fetch.is_awaiting_urgent(),
            has_started: peer.is_uploading || self.fetch.list_started_streams().next().is_some(),
            upload_entry_count: takes_uploads
                .then(|| self.fetch.count_awaited_entries(inputs, channel))
                .flatten(),
        };
        if let Some(cut) = self.serve.poll_responses(inputs, (peer, downloads), channel)? {
            self.opening.renew_baseline(cut, inputs, peer, channel);
            // Announcements have waited for the response.
            channel.wake_ms = inputs.now.monotonic_ms;
        }
        self.foreign_writes.poll_gossip(self.serve.is_idle(), inputs, peer, channel);
        if std::mem::take(&mut channel.sets.has_sent_parts) {
            inputs.hub.count_path(ProtocolPath::SetInParts);
        }
        Ok(())
    }

    /// The rest of a long directory cannot resume, so it follows all entries and snapshots in both directions.
    fn poll_directory(&mut self, inputs: &Inputs<'_>) -> Result<(), StoreError> {
        let channel = &mut self.channel;
        let is_idle =
            channel.lifecycle.is_current() && self.serve.is_idle() && !self.fetch.is_awaiting_data();
        if is_idle && self.announce.has_partial_directory() {
            self.announce.complete_directory(inputs, channel)?;
        }
        if let Some(stream) = self.unsent_names_stream.take_if(|_| !self.announce.has_partial_directory()) {
            channel.send(Message::Request(stream, Box::new(Request::Names(None))));
        }
        self.opening.complete_baseline(inputs, &self.peer, channel);
        Ok(())
    }

    /// A meeting that is about to end, a full disk and an exceeded quota allow no request for a part.
    fn poll_lexicons(&mut self, inputs: &Inputs<'_>) {
        let lifecycle = self.channel.lifecycle;
        let may_request = (inputs.config.is_live
            || matches!(lifecycle, Lifecycle::CatchingUp | Lifecycle::Current))
            && !lifecycle.is_serving_only()
            && self.fetch.has_finished()
            && !self.is_relay_paused;
        self.lexicons.poll_lexicons(may_request, !self.serve.is_idle(), inputs, &mut self.channel);
    }

    fn poll_probe(&mut self, inputs: &Inputs<'_>) {
        let (channel, now_ms) = (&mut self.channel, inputs.now.monotonic_ms);
        let offset = channel.get_output_offset();
        let Some(probe) = channel.link.get_probe().filter(|_| inputs.config.is_dialer) else { return };
        match probe.get_due_ms(inputs.get_tuning().link.first_probe_interval_ms, now_ms) {
            Some(due_ms) if due_ms <= now_ms => {
                let padding = probe.start_request(offset, now_ms);
                channel.send(Message::AckRequest(padding));
            }
            Some(due_ms) => _ = channel.wait_until(due_ms, inputs.now),
            None => {}
        }
    }

    /// Applies each event of the life cycle whose condition holds.
    fn advance_lifecycle(&mut self, inputs: &Inputs<'_>) {
        let (channel, now) = (&mut self.channel, inputs.now);
        if self.fetch.has_caught_up() || self.crew.is_served_by_leader(inputs, &self.peer) {
            channel.lifecycle.apply_event(LifecycleEvent::BoardsCurrent);
        }
        let has_exchanges_settled = self.poll_attachments(inputs) && self.fallback.is_settled();
        let channel = &mut self.channel;
        let is_synced = self.fetch.is_synced(inputs, &self.peer)
            && has_exchanges_settled
            && self.reports.is_settled(inputs)
            && self.alerts.is_settled(inputs)
            && self.lexicons.is_settled()
            && channel.postponed_notices.is_empty()
            && self.repair_demand.is_settled()
            && self.movers.is_settled();
        if is_synced && self.serve.is_idle() {
            channel.send_remaining_rows(self.serve.count_served_streams(), inputs);
        }
        if is_synced
            && !channel.bounds.has_unsent_rows()
            && channel.lifecycle.apply_event(LifecycleEvent::RequestsFinished)
        {
            self.reassembly.remove_unused_part(&mut channel.deliveries);
            channel.send(Message::Synced);
        }
        if self.peer.is_synced && has_exchanges_settled {
            channel.lifecycle.apply_event(LifecycleEvent::PeerSynced);
        }
        let is_busy = !channel.lifecycle.is_complete()
            || self.fetch.is_awaiting()
            || !self.serve.is_idle()
            || !self.fallback.is_settled()
            || self.attachments.as_ref().is_some_and(AttachmentExchange::is_busy);
        channel.link.set_busy(is_busy, now.monotonic_ms);
    }

    /// Tells the replica that the peer has been met.
    fn report_meeting(&mut self, inputs: &Inputs<'_>) {
        let (channel, Inputs { state, config, now, .. }) = (&mut self.channel, *inputs);
        if config.is_peer_archive
            && channel.lifecycle.is_current()
            && !self.serve.is_serving_urgent()
            && !std::mem::replace(&mut self.has_confirmed_upload, true)
        {
            confirm_upload(inputs, channel);
        }
        if config.is_peer_archive && state.role().is_archive() && channel.lifecycle.is_complete() {
            inputs.hub.record_archive_contact(config.peer, channel.link.get_last_received_ms());
        }
        let name_count = self.peer.inventory.as_ref().map_or(0, |inventory| inventory.name_count);
        let is_due = |(met_s, count): (u64, u32)| {
            met_s.abs_diff(now.wall_s) >= inputs.get_tuning().meeting.record_interval_s || count != name_count
        };
        // Blocked joins can fill every short meeting, and a tablet notices only at `Met` that it stays behind.
        let awaits_only_joins = || {
            !config.is_peer_archive
                && self.fetch.is_replacing_join_snapshots()
                && state.lacks_archived_entries()
        };
        if channel.lifecycle.is_current()
            && (!self.fetch.is_awaiting_urgent() || awaits_only_joins())
            && (self.last_meeting.is_none_or(is_due) || config.is_peer_archive && state.is_stale_gateway())
        {
            self.last_meeting = Some((now.wall_s, name_count));
            channel.deliveries.push(Delivery::Met { peer: config.peer, is_archive: config.is_peer_archive });
        }
    }

    /// Adds an acknowledgement if one is due.
    pub fn take_output(&mut self, now: Time) -> Option<Vec<u8>> {
        let channel = &mut self.channel;
        let is_keep_alive_due =
            channel.output.is_empty() && now.monotonic_ms >= channel.link.get_keep_alive_ms();
        if let Some(byte_count) = channel.link.take_ack(self.fetch.is_awaiting_urgent() && !is_keep_alive_due)
        {
            let working_ms = channel.link.take_unreported_work();
            channel.send(Message::Ack(byte_count, working_ms));
        } else if is_keep_alive_due {
            channel.output.extend(wire::KEEP_ALIVE_FRAME);
        }
        (!channel.output.is_empty()).then(|| {
            channel.link.record_write(
                channel.output.len(),
                std::mem::take(&mut channel.is_output_timed),
                now.monotonic_ms,
            );
            std::mem::take(&mut channel.output)
        })
    }
}

/// Sends what the peer needs before it plans a response on the active boards from the cut `from`. Returns false if it has
/// sent only a part of that, or waits for the peer to download rows, and must be called again.
fn prepare_request(
    (serve, announce): (&mut Serve, &mut Announce),
    from: &DotSet,
    inputs: &Inputs<'_>,
    peer: &Peer,
    channel: &mut Channel,
) -> Result<bool, StoreError> {
    let has_upload = inputs.config.is_peer_archive && !announce.has_sent_inventory();
    if has_upload && !serve.write_leading_upload(from, inputs, peer, channel)? {
        return Ok(false);
    }
    announce.send_inventory(false, inputs, channel).map(|()| announce.has_sent_inventory())
}

fn decode_plain_dots(bytes: &[u8]) -> Result<DotSet, DecodeError> {
    DotSet::decode(bytes, &DotSet::new(), Encoding::Plain)
}

/// The delivery that makes the replica forget damaged entries. Any other error ends the session.
fn report_damage(error: StoreError) -> Result<Delivery, StoreError> {
    match error {
        StoreError::DamagedEntries(range) => Ok(Delivery::Damaged(range)),
        _ => Err(error),
    }
}
