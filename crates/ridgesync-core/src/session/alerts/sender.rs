//! Sends the records that the peer lacks.
//!
//! The *express* sends the latest ones at once, within a few budgets. Each *tier* then sends all of its records in the order
//! of the log, so that a cut meeting resumes at its last checkpoint.

use std::collections::VecDeque;

use super::selection::{Exchanged, Selection, create_full_scope, is_recent, select_records};
use super::{deliver_batch, is_scarce, is_upload, send_message};
use crate::alerts::{AlertBatch, AlertId, BatchBuilder, LogPosition, Record, Thread};
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::config::SessionError;
use crate::session::serve::Serve;
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::alerts::{
    AlertMessage, AlertPositions, Checkpoint, ScopeStatement, StatedScope, Tier,
};
use crate::{BoardSet, DecodeError, Scope};

/// The express's bytes for each [`Use`], in each session and for each change of the log. Only the first hold for a
/// tablet's upload ahead of the archive's `Hello`.
const EXPRESS_BUDGETS: Budgets = [4 << 10, 2 << 10, 1 << 10];
const EARLY_UPLOAD_BUDGETS: Budgets = [2 << 10, 0, 0];

/// The bytes of a session's batches, before compression, double from the first to the second. So a short window brings one.
const FIRST_BATCH_LENGTH: usize = 512;
const BATCH_LENGTH: usize = 4 << 10;

/// The tiers wait while this many bytes are unconfirmed, and the express at twice as many.
const WINDOW_LENGTH: usize = 12 << 10;

/// A tier plans this many records at a time.
const MAX_PLAN_LENGTH: usize = 4_096;

/// The most ids in one `Withheld`, and about the bytes of each.
const MAX_WITHHELD_COUNT: usize = 128;
const ID_LENGTH: usize = 9;

/// Multiplies the budgets, `BATCH_LENGTH`, the window and the plan on a link that is not scarce.
const LOCAL_FACTOR: usize = 16;

/// Why the express sends a record.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Use {
    /// The peer, or a crew mate for which it downloads, has one of its boards.
    Own,
    Carried,
    /// The peer may meet a device that it has not heard of, or is an archive that may have lost the record. In a small fleet that covers every record.
    Unknown,
}

type Budgets = [usize; 3];

#[derive(Clone, Default, PartialEq)]
enum PeerScope {
    #[default]
    Unknown,
    Requested,
    Paused,
    Known(Scope),
}

#[derive(Default)]
struct TierCursor {
    scope: PeerScope,
    /// The peer has the records up to here, or will on the arrival of those sent.
    position: u32,
    /// The same for a part of the scope, with a higher position.
    earlier: Option<(Scope, u32)>,
    restart_count: u32,
    /// The end of the log when the tier started or restarted.
    target: u32,
    /// The next records to send, and the position that the tier has after them.
    plan: VecDeque<(u32, AlertId)>,
    plan_end: u32,
}

/// A batch that the peer has not confirmed.
struct SentBatch {
    length: usize,
    /// Whether a dialer's meeting is incomplete without that.
    is_awaited: bool,
    /// The records, if the confirmation makes them archived.
    upload: Option<AlertBatch>,
    /// The sender's `withheld_position` before it.
    withheld_position: u32,
}

#[derive(Default)]
pub(super) struct Sender {
    has_sent_early_upload: bool,
    has_started: bool,
    /// Whether the peer's positions were those of another log.
    is_reset: bool,
    /// Whether the tiers have once reached their targets.
    has_reached_targets: bool,
    tiers: [TierCursor; 2],
    /// The express has considered the records up to here as they arrived, or will as part of the backlog.
    express_position: u32,
    /// The peer's express position at the start, until the tiers have sent the backlog.
    backlog_position: Option<u32>,
    /// The position after which the express has yet to search the backlog with the peer's own scope.
    unsearched_position: Option<u32>,
    /// An archive has been told the ids of the withheld alerts up to here.
    withheld_position: u32,
    /// What was known of the peer's boards when the express last searched the backlog.
    searched_scopes: Option<[PeerScope; 3]>,
    budgets: Budgets,
    renewal_ms: u64,
    exchanged: Exchanged,
    unconfirmed: VecDeque<SentBatch>,
    batch_count: u32,
    last_checkpoint: Checkpoint,
    is_checkpoint_due: bool,
}

impl Sender {
    pub fn new(withheld_position: u32) -> Self {
        Self { withheld_position, ..Self::default() }
    }

    /// The position up to which an archive has confirmed the ids of the withheld alerts.
    pub fn get_verified_position(&self) -> u32 {
        self.unconfirmed.front().map_or(self.withheld_position, |batch| batch.withheld_position)
    }

    /// A listener's records precede its `Synced`. A dialer's could still be in flight when it reports the meeting complete.
    pub fn is_settled(&self, inputs: &Inputs<'_>) -> bool {
        if inputs.config.is_dialer { self.is_confirmed() } else { self.has_reached_targets }
    }

    /// Whether the peer has confirmed the records that this side had at the session's start.
    pub fn is_confirmed(&self) -> bool {
        self.has_reached_targets && !self.unconfirmed.iter().any(|batch| batch.is_awaited)
    }

    pub fn has_unconfirmed(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn is_carried_tier_paused(&self) -> bool {
        self.tiers[Tier::Carried as usize].scope == PeerScope::Paused
    }

    /// Sends an archive the carried tier, as on a local link. The meeting is incomplete until it has confirmed that.
    pub fn resume_carried_tier(&mut self) {
        self.tiers[Tier::Carried as usize].scope = PeerScope::Known(create_full_scope());
        self.has_reached_targets = false;
    }

    pub fn record_received(&mut self, batch: &AlertBatch, inputs: &Inputs<'_>) {
        self.exchanged.insert_batch(batch, inputs);
        // Otherwise the next meeting would return these records.
        self.is_checkpoint_due = true;
    }

    pub fn receive_confirmation(
        &mut self,
        batch_count: u32,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        if batch_count as usize > self.unconfirmed.len() {
            let (message, circumstance) = ("a confirmation of alerts", "for records that were not sent");
            return Err(SessionError::Unexpected { message, circumstance });
        }
        for upload in self.unconfirmed.drain(..batch_count as usize).filter_map(|batch| batch.upload) {
            let upload = upload.mark_archived(inputs.config.peer);
            self.exchanged.insert_batch(&upload, inputs);
            self.is_checkpoint_due = true;
            deliver_batch(upload, channel);
        }
        Ok(())
    }

    pub fn receive_scope(
        &mut self,
        ScopeStatement { tier, scope, restart_count, earlier }: ScopeStatement,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), DecodeError> {
        self.start(inputs, peer, channel);
        let cursor = &mut self.tiers[tier as usize];
        cursor.scope = match scope {
            StatedScope::Paused => PeerScope::Paused,
            StatedScope::All => PeerScope::Known(create_full_scope()),
            StatedScope::Boards(boards) => PeerScope::Known(Scope::Only(boards.set)),
            StatedScope::Encoded(bytes) => PeerScope::Known(Scope::Only(BoardSet::decode(
                &bytes,
                &BoardSet::default(),
                Encoding::Compact,
            )?)),
        };
        let reference = match &cursor.scope {
            PeerScope::Known(Scope::Only(boards)) => boards.clone(),
            _ => BoardSet::default(),
        };
        let decode_earlier = |(position, bytes): (u32, Vec<u8>)| {
            BoardSet::decode(&bytes, &reference, Encoding::Compact)
                .map(|boards| (Scope::Only(boards), position))
        };
        cursor.earlier = earlier.filter(|_| !self.is_reset).map(decode_earlier).transpose()?;
        cursor.plan.clear();
        if std::mem::replace(&mut cursor.restart_count, restart_count) != restart_count {
            (cursor.position, cursor.target) = (0, inputs.state.alerts().get_end().position);
            if tier == Tier::Own {
                // The peer may have evicted a record of this session before it joined the board.
                self.exchanged.forget_records();
                self.has_reached_targets = false;
                self.backlog_position.get_or_insert(self.express_position);
                (self.unsearched_position, self.searched_scopes) = (Some(0), None);
                self.budgets[Use::Own as usize] =
                    get_size_factor(inputs, channel) * EXPRESS_BUDGETS[Use::Own as usize];
            }
        }
        Ok(())
    }

    /// Sends the express, or one batch of a tier. Returns whether it has.
    pub fn poll_records(
        &mut self,
        serve: &Serve,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        if peer.hello.is_none() {
            if is_upload(inputs) && !std::mem::replace(&mut self.has_sent_early_upload, true) {
                let (records, _) =
                    self.collect_express([0; 2], &BoardSet::default(), EARLY_UPLOAD_BUDGETS, inputs, peer);
                self.send_express(&records, inputs, channel);
            }
            return false;
        }
        self.start(inputs, peer, channel);
        let factor = get_size_factor(inputs, channel);
        if inputs.now.monotonic_ms >= self.renewal_ms {
            self.renewal_ms = inputs.now.monotonic_ms + inputs.get_tuning().alerts.renewal_interval_ms;
            (self.budgets, self.is_checkpoint_due) = (EXPRESS_BUDGETS.map(|length| factor * length), true);
        }
        let end = inputs.state.alerts().get_end().position;
        // A join gives new positions to the records that it adds to an upload.
        if is_upload(inputs) && self.express_position < end {
            self.tiers[Tier::Own as usize].scope = PeerScope::Known(inputs.state.get_own_alert_scope());
        }
        // Carried records yield to the catch-up that the peer asks for right after its inventory.
        let is_link_free = peer.inventory.is_some() && !serve.is_serving_urgent();
        let has_sent = self.poll_express(serve, factor, inputs, peer, channel)
            || self.poll_tier(Tier::Own, (true, factor), inputs, peer, channel)
            || self.poll_tier(Tier::Carried, (is_link_free, factor), inputs, peer, channel)
            || self.poll_withheld(is_link_free, inputs, peer, channel);
        if self.tiers[Tier::Own as usize].position >= self.express_position {
            self.unsearched_position = None;
        }
        self.send_checkpoint(has_sent, inputs, channel);
        let mut open_tiers = self.tiers.iter().filter(|cursor| cursor.scope != PeerScope::Paused);
        let is_verified = |position| !self.is_verifying(inputs) || self.withheld_position >= position;
        self.has_reached_targets |= open_tiers.clone().all(|cursor| cursor.position >= cursor.target)
            && is_verified(self.tiers[Tier::Carried as usize].target);
        if open_tiers.all(|cursor| cursor.position == end)
            && (!self.is_verifying(inputs) || self.withheld_position == end)
            && self.express_position == end
            && channel.deliveries.is_empty()
        {
            self.exchanged.forget_records();
            self.backlog_position = None;
        }
        has_sent
    }

    /// Continues from the positions in the peer's `Hello`.
    fn start(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        let Some(hello) = peer.hello.as_ref().filter(|_| !self.has_started) else { return };
        let (log, mut positions) = (inputs.state.alerts(), hello.alert_positions.unwrap_or_default());
        let position = positions.tiers.into_iter().fold(positions.express, u32::max);
        self.is_reset = !log.has_prefix(LogPosition { run: positions.run, position });
        if self.is_reset {
            send_message(AlertMessage::Reset, channel);
            positions = AlertPositions::default();
        }
        let end = log.get_end().position;
        (self.has_started, self.express_position, self.backlog_position) =
            (true, end, Some(positions.express));
        self.unsearched_position = Some(positions.express);
        self.last_checkpoint = Checkpoint { positions, restarts: [(0, false); 2] };
        self.tiers =
            positions.tiers.map(|position| TierCursor { position, target: end, ..TierCursor::default() });
        let [own, carried] = &mut self.tiers;
        if !inputs.config.is_peer_archive {
            carried.scope = if hello.relay { PeerScope::Unknown } else { PeerScope::Paused };
            return;
        }
        own.scope = PeerScope::Known(inputs.state.get_own_alert_scope());
        let is_paused = inputs.state.role().is_archive() || is_scarce(inputs, channel);
        carried.scope = if is_paused { PeerScope::Paused } else { PeerScope::Known(create_full_scope()) };
        // The confirmations of the last upload may have been cut off.
        let mut builder = BatchBuilder::new(log, &|_| true);
        for thread in log.list_threads(0).take_while(|_| !inputs.state.role().is_archive()) {
            let is_stored = |record: &&Record| record.archive.is_none() && record.position <= own.position;
            thread
                .list_records(0)
                .iter()
                .filter(is_stored)
                .for_each(|record| _ = builder.push_record(thread, *record));
        }
        if let Some(batch) =
            Some(builder.finish().mark_archived(inputs.config.peer)).filter(|batch| !batch.is_empty())
        {
            self.exchanged.insert_batch(&batch, inputs);
            deliver_batch(batch, channel);
        }
    }

    /// Sends the latest of the new records, and those of the backlog whenever more is known of the peer's boards.
    fn poll_express(
        &mut self,
        serve: &Serve,
        factor: usize,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        let end = inputs.state.alerts().get_end().position;
        let is_idle = self.express_position == end && self.backlog_position.is_none();
        if is_idle || self.count_unconfirmed_bytes() >= 2 * factor * WINDOW_LENGTH {
            return false;
        }
        let requested_boards = peer.subscribed_boards.union(serve.get_joining_boards());
        if self.express_position < end {
            let position = std::mem::replace(&mut self.express_position, end);
            let mut budgets = EXPRESS_BUDGETS.map(|length| factor * length);
            budgets[Use::Unknown as usize] = self.budgets[Use::Unknown as usize];
            let (records, budgets) =
                self.collect_express([position; 2], &requested_boards, budgets, inputs, peer);
            self.budgets[Use::Unknown as usize] = budgets[Use::Unknown as usize];
            if self.send_express(&records, inputs, channel) {
                return true;
            }
        }
        let [own, carried] = self.tiers.each_ref().map(|cursor| cursor.scope.clone());
        let scopes = Some([own, carried, PeerScope::Known(Scope::Only(requested_boards.clone()))]);
        let Some(position) = self.backlog_position.filter(|_| self.searched_scopes != scopes) else {
            return false;
        };
        let positions = [self.unsearched_position.unwrap_or(position), position];
        let records;
        (records, self.budgets) =
            self.collect_express(positions, &requested_boards, self.budgets, inputs, peer);
        if matches!(self.tiers[Tier::Own as usize].scope, PeerScope::Known(_)) {
            self.unsearched_position = None;
        }
        self.searched_scopes = scopes;
        self.send_express(&records, inputs, channel)
    }

    /// Returns whether there are any `records`.
    fn send_express(
        &mut self,
        records: &[(&Thread, Record)],
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> bool {
        let mut remaining = records.iter();
        while remaining.len() > 0 {
            let (is_named, length) =
                (|device| self.exchanged.is_named(device), self.get_batch_length(inputs, channel));
            let mut builder = BatchBuilder::new(inputs.state.alerts(), &is_named);
            while builder.estimate_length() < length
                && let Some(&(thread, record)) = remaining.next()
            {
                builder.push_record(thread, record);
            }
            self.send_batch(builder.finish(), inputs, channel);
            // After a cut, the next session leaves the rest to the tiers, which resume.
            if self.has_started {
                self.send_checkpoint(true, inputs, channel);
            }
        }
        !records.is_empty()
    }

    /// The youngest alerts after `position` and then the latest acknowledgements, as far as `budgets` last. Also returns
    /// what remains of those. `requested_boards` are those that the peer's requests have named. The records of the own tier
    /// count from `own_position`, which is not greater than `position`.
    fn collect_express<'a>(
        &self,
        [own_position, position]: [u32; 2],
        requested_boards: &BoardSet,
        mut budgets: Budgets,
        inputs: &Inputs<'a>,
        peer: &Peer,
    ) -> (Vec<(&'a Thread, Record)>, Budgets) {
        let (log, is_named) = (inputs.state.alerts(), |device| self.exchanged.is_named(device));
        let [own_scope, carried_scope] = self.tiers.each_ref().map(|cursor| match &cursor.scope {
            PeerScope::Known(scope) => scope.clone(),
            _ => Scope::Only(BoardSet::default()),
        });
        let requested_scope = Scope::Only(requested_boards.clone());
        let is_carrying = !self.is_carried_tier_paused();
        let (mut alerts, mut acks) = (Vec::new(), Vec::new());
        for thread in log.list_threads(own_position).rev() {
            let own = select_records(Tier::Own, &own_scope, thread, inputs, peer);
            let earlier = self.tiers[Tier::Own as usize].select_earlier(Tier::Own, thread, inputs, peer);
            let requested = select_records(Tier::Own, &requested_scope, thread, inputs, peer);
            let carried = select_records(Tier::Carried, &carried_scope, thread, inputs, peer);
            let is_spare = is_recent(thread, inputs)
                && (is_carrying || inputs.config.is_peer_archive && inputs.is_relaying());
            let find_use = move |record: Record| {
                if earlier.contains(record) {
                    None
                } else if own.contains(record) {
                    Some(Use::Own)
                } else if record.position <= position {
                    None
                } else if requested.contains(record) {
                    Some(Use::Own)
                } else if is_carrying && carried.contains(record) {
                    Some(Use::Carried)
                } else {
                    is_spare.then_some(Use::Unknown)
                }
            };
            let alert = thread.find_record(None).filter(|record| record.position > own_position);
            alerts.extend(alert.map(|record| (thread, record, find_use(record))));
            let records =
                thread.list_records(own_position).iter().rev().filter(|record| record.acknowledger.is_some());
            acks.push(records.map(move |record| (thread, *record, find_use(*record))));
        }
        alerts.sort_by_key(|(thread, ..)| std::cmp::Reverse(thread.get_recency()));
        let (mut builder, mut records) = (BatchBuilder::new(log, &is_named), Vec::new());
        for (thread, record, usage) in alerts.into_iter().chain(acks.into_iter().flatten()) {
            if let Some(budget) =
                usage.map(|usage| &mut budgets[usage as usize]).filter(|budget| **budget > 0)
                && !self.exchanged.contains(thread, record)
            {
                *budget = budget.saturating_sub(builder.push_record(thread, record));
                records.push((thread, record));
            }
        }
        (records, budgets)
    }

    /// Moves the tier past the records that the peer does not need, and sends the next batch if it `may_send`.
    fn poll_tier(
        &mut self,
        tier: Tier,
        (may_send, factor): (bool, usize),
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        let (log, has_room) =
            (inputs.state.alerts(), self.count_unconfirmed_bytes() < factor * WINDOW_LENGTH);
        let batch_length = self.get_batch_length(inputs, channel);
        let (cursor, exchanged) = (&mut self.tiers[tier as usize], &self.exchanged);
        let is_named = |device| exchanged.is_named(device);
        let mut builder = BatchBuilder::new(log, &is_named);
        while cursor.position < log.get_end().position && builder.estimate_length() < batch_length {
            if cursor.plan.is_empty() {
                let scope = match &cursor.scope {
                    PeerScope::Requested | PeerScope::Paused => break,
                    PeerScope::Unknown => create_full_scope(),
                    PeerScope::Known(scope) => scope.clone(),
                };
                cursor.plan_records(tier, &scope, (exchanged, factor * MAX_PLAN_LENGTH), inputs, peer);
                if cursor.scope == PeerScope::Unknown && !cursor.plan.is_empty() {
                    (cursor.scope, cursor.plan) = (PeerScope::Requested, VecDeque::new());
                    send_message(AlertMessage::ScopeRequest(tier), channel);
                    break;
                }
            }
            if let Some(&(position, id)) = cursor.plan.front() {
                // A record that has changed since has a later position.
                let find_record = |thread: &Thread| {
                    let record = *thread.list_records(position - 1).first()?;
                    (record.position == position && !exchanged.contains(thread, record)).then_some(record)
                };
                if let Some((thread, record)) =
                    log.get_thread(id).and_then(|thread| Some((thread, find_record(thread)?)))
                {
                    if !(may_send && has_room) {
                        break;
                    }
                    builder.push_record(thread, record);
                }
                cursor.plan.pop_front();
            }
            cursor.position = cursor.plan.front().map_or(cursor.plan_end, |(position, _)| position - 1);
        }
        let batch = builder.finish();
        self.send_batch(batch, inputs, channel)
    }

    /// Whether this side relays, and withholds the carried tier from an archive.
    fn is_verifying(&self, inputs: &Inputs<'_>) -> bool {
        is_upload(inputs) && inputs.is_relaying() && self.is_carried_tier_paused()
    }

    /// Names the next alerts that are withheld from an archive because it has confirmed them, if it `may_send`. An archive that has
    /// lost one asks for the carried tier. Returns whether it has sent any.
    fn poll_withheld(
        &mut self,
        may_send: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        let (log, [own, carried]) = (inputs.state.alerts(), &self.tiers);
        let PeerScope::Known(own_scope) = &own.scope else { return false };
        if !self.is_verifying(inputs) {
            return false;
        }
        let position = self.withheld_position.max(carried.position);
        let find_withheld = |thread: &Thread| {
            let alert = thread.find_record(None).filter(|alert| alert.position > position)?;
            let is_withheld = alert.archive == Some(inputs.config.peer)
                && is_recent(thread, inputs)
                && !select_records(Tier::Own, own_scope, thread, inputs, peer).contains(alert)
                && !self.exchanged.contains(thread, alert);
            is_withheld.then_some((alert.position, thread.id()))
        };
        let mut withheld = log.list_threads(position).filter_map(find_withheld).peekable();
        if withheld.peek().is_some() && !(may_send && self.count_unconfirmed_bytes() < WINDOW_LENGTH) {
            return false;
        }
        let mut withheld = Vec::from_iter(withheld);
        withheld.sort_unstable();
        let end =
            withheld.get(MAX_WITHHELD_COUNT).map_or(log.get_end().position, |(position, _)| position - 1);
        let ids = Vec::from_iter(withheld.into_iter().take(MAX_WITHHELD_COUNT).map(|(_, id)| id));
        let has_ids = !ids.is_empty();
        if has_ids {
            self.await_confirmation(ID_LENGTH * ids.len(), None);
            send_message(AlertMessage::Withheld(ids), channel);
        }
        self.withheld_position = end;
        has_ids
    }

    /// Counts a message that the peer confirms with `Stored`.
    pub fn await_confirmation(&mut self, length: usize, upload: Option<AlertBatch>) {
        let withheld_position = self.withheld_position;
        self.unconfirmed.push_back(SentBatch {
            length,
            is_awaited: !self.has_reached_targets,
            upload,
            withheld_position,
        });
    }

    /// Returns whether `batch` has any record.
    fn send_batch(&mut self, batch: AlertBatch, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        if batch.is_empty() {
            return false;
        }
        self.exchanged.insert_batch(&batch, inputs);
        self.batch_count = self.batch_count.saturating_add(1);
        let bytes = batch.encode();
        self.await_confirmation(bytes.len(), is_upload(inputs).then_some(batch));
        send_message(AlertMessage::Records(bytes), channel);
        true
    }

    fn send_checkpoint(&mut self, has_sent: bool, inputs: &Inputs<'_>, channel: &mut Channel) {
        let positions = AlertPositions {
            run: inputs.state.alerts().get_end().run,
            express: self.unsearched_position.unwrap_or(self.express_position),
            tiers: self.tiers.each_ref().map(|cursor| cursor.position),
        };
        let describe_restart = |cursor: &TierCursor| {
            (cursor.restart_count, cursor.restart_count > 0 && cursor.position >= cursor.target)
        };
        let checkpoint = Checkpoint { positions, restarts: self.tiers.each_ref().map(describe_restart) };
        // The records of other crews move the positions all the time.
        let is_due = std::mem::take(&mut self.is_checkpoint_due)
            || has_sent
            || checkpoint.restarts != self.last_checkpoint.restarts
            || !self.has_reached_targets
                && positions.tiers != self.last_checkpoint.positions.tiers
                && self
                    .tiers
                    .iter()
                    .all(|cursor| cursor.scope == PeerScope::Paused || cursor.position >= cursor.target);
        if is_due && checkpoint != self.last_checkpoint {
            self.last_checkpoint = checkpoint;
            send_message(AlertMessage::Checkpoint(checkpoint), channel);
        }
    }

    fn get_batch_length(&self, inputs: &Inputs<'_>, channel: &Channel) -> usize {
        (FIRST_BATCH_LENGTH << self.batch_count.min(16)).min(get_size_factor(inputs, channel) * BATCH_LENGTH)
    }

    fn count_unconfirmed_bytes(&self) -> usize {
        self.unconfirmed.iter().map(|batch| batch.length).sum()
    }
}

/// The records of a thread that the peer has from before its scope grew.
#[derive(Clone, Copy)]
struct EarlierRecords(Option<(Selection, u32)>);

impl EarlierRecords {
    fn contains(self, record: Record) -> bool {
        self.0.is_some_and(|(selection, end)| record.position <= end && selection.contains(record))
    }
}

impl TierCursor {
    fn select_earlier(
        &self,
        tier: Tier,
        thread: &Thread,
        inputs: &Inputs<'_>,
        peer: &Peer,
    ) -> EarlierRecords {
        let earlier = self.earlier.as_ref();
        EarlierRecords(earlier.map(|(scope, end)| (select_records(tier, scope, thread, inputs, peer), *end)))
    }

    /// Plans up to `max_count` of the next records of `scope` that the peer may lack.
    fn plan_records(
        &mut self,
        tier: Tier,
        scope: &Scope,
        (exchanged, max_count): (&Exchanged, usize),
        inputs: &Inputs<'_>,
        peer: &Peer,
    ) {
        let (log, mut plan) = (inputs.state.alerts(), Vec::new());
        for thread in log.list_threads(self.position) {
            let selection = select_records(tier, scope, thread, inputs, peer);
            if selection == Selection::None {
                continue;
            }
            let earlier = self.select_earlier(tier, thread, inputs, peer);
            let is_due = |record: &&Record| {
                selection.contains(**record)
                    && !earlier.contains(**record)
                    && !exchanged.contains(thread, **record)
            };
            let records = thread.list_records(self.position).iter().filter(is_due);
            plan.extend(records.map(|record| (record.position, thread.id())));
        }
        self.plan_end = log.get_end().position;
        if plan.len() > max_count {
            self.plan_end = plan.select_nth_unstable(max_count).1.0 - 1;
            plan.truncate(max_count);
            plan.shrink_to_fit();
        }
        plan.sort_unstable();
        self.plan = plan.into();
    }
}

fn get_size_factor(inputs: &Inputs<'_>, channel: &Channel) -> usize {
    if is_scarce(inputs, channel) { 1 } else { LOCAL_FACTOR }
}
