//! What each device must have received: flooding over only those meetings that surely have enough capacity.
//!
//! Entries flood in one direction while they are unarchived, and on unmetered links until they expire. All other
//! entries are due after a round trip (`round_trips`). Every estimate here errs towards too little delivery, so that a
//! device is never blamed for a short window.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use foldhash::HashMap;

use super::authorship::DiskEvent;
use super::contacts::{Contact, Occurrence, Schedule};
use super::deadlines::Deadlines;
use super::device::{DeviceResult, MAX_TRACED_DEVICE_COUNT};
use super::entries::Frontier;
use super::entry_set::EntrySet;
use super::findings::Findings;
use super::holdings::{Holdings, HoldingsEvent};
use super::round_trips::{ArchiveState, RoundTrips};
use super::run::Run;
use super::sizes::Sizes;
use crate::report::{LateDeliveries, Promise};
use crate::scenario::Device;

/// What an exchange costs before any entry: time, round trips, and bytes for each device and chain.
const SETUP_S: f64 = 2.0;
const SETUP_ROUND_TRIP_COUNT: f64 = 10.0;
const SETUP_BYTES_PER_DEVICE: usize = 10_000;
const SETUP_BYTES_PER_CHAIN: usize = 16;
/// A long contact is modelled as up to this many exchanges, at least `MIN_EXCHANGE_PERIOD_S` apart.
const MAX_EXCHANGE_COUNT: f64 = 6.0;
const MIN_EXCHANGE_PERIOD_S: f64 = 100.0;
/// A contact whose share of its link is at most this, a tenth of Wi-Fi, may be metered without being declared so.
const MAX_UPLINK_BYTES_PER_S: f64 = 250_000.0;

/// What has surely reached one device.
#[derive(Clone, Default)]
pub(super) struct Knowledge {
    pub holdings: Holdings,
    /// For each archive, the latest time of which a chain of relays has brought news.
    pub archive_times: HashMap<usize, f64>,
    /// For each archive, the latest time at which it met the device or answered it, and the time of that request.
    pub answer_times: HashMap<usize, (f64, f64)>,
    /// The start of the last exchange with any device.
    pub last_exchange_at: f64,
    round_trips: RoundTrips,
    /// The last disk loss, news of a write-off, or join of a board that has become active. An answer to an earlier
    /// request may be of no use.
    changed_at: f64,
    /// The boards that it has joined and that have not become active since, each with the time of the join.
    open_joins: Vec<(usize, f64)>,
    lost_disk_at: Option<f64>,
    /// Whether this archive has lost the set-up, which every entry follows and only archives store, and no archive that
    /// has it has had any contact since.
    lacks_set_up: bool,
    known_archived: EntrySet,
    /// When the device had news of the latest write-off that it knows of.
    pub write_off_known_at: Option<f64>,
    /// Of an archive: the part of its entries that is closed under happens-before.
    closed: Option<Frontier>,
}

/// What has surely reached each device at the end.
pub(super) struct FinalKnowledge {
    pub by_device: Vec<Knowledge>,
    /// By device: whether its relay budget holds the whole run.
    pub is_relay: Vec<bool>,
    /// Write-offs of entries that were due at their archive.
    pub findings: Findings,
    /// Absent for a fleet of more than [`MAX_TRACED_DEVICE_COUNT`] devices.
    pub late: Option<LateDeliveries>,
}

pub(super) fn compute_assured_knowledge(
    run: &Run,
    sizes: &Sizes,
    schedule: &Schedule,
    devices: &[DeviceResult],
) -> FinalKnowledge {
    let mut flood = AssuredFlood::new(run, sizes, schedule, devices);
    let mut backups = vec![None; devices.len()];
    let mut deadlines = (devices.len() <= MAX_TRACED_DEVICE_COUNT).then(|| Deadlines::new(devices.len()));
    for &(at, occurrence) in &schedule.occurrences {
        flood.advance(at);
        if let Occurrence::ContactStart(contact) | Occurrence::ContactEnd(contact) = occurrence {
            flood.offer_set_up(contact);
        }
        match occurrence {
            Occurrence::Commit { device, entry } => {
                flood.knowledge[device].holdings.add_written(entry);
                flood.committed_bytes += sizes.get_entry_bytes(entry);
            }
            Occurrence::Disk { device, event } => {
                flood.apply_events(device, at);
                let lacks_set_up = flood.is_archive(device);
                let knowledge = &mut flood.knowledge[device];
                event.apply(knowledge, &mut backups[device], || Knowledge {
                    lacks_set_up,
                    ..Knowledge::default()
                });
                if event != DiskEvent::Backup {
                    (knowledge.changed_at, knowledge.lost_disk_at) = (at, Some(at));
                    knowledge.holdings.undetected_damage = EntrySet::default();
                }
            }
            Occurrence::ContactStart(contact) if schedule.contacts[contact].is_assured => {
                flood.start_exchange(at, contact)
            }
            Occurrence::ContactEnd(contact) if schedule.contacts[contact].is_assured => {
                let Some(deadlines) = &mut deadlines else { continue };
                for &device in &schedule.contacts[contact].devices {
                    flood.apply_events(device, at);
                    if !flood.knowledge[device].can_have_set_up() {
                        continue;
                    }
                    deadlines.check_device(
                        run,
                        (device, at),
                        &flood.knowledge[device].holdings,
                        flood.is_relay[device],
                    );
                }
            }
            Occurrence::ContactStart(_) | Occurrence::ContactEnd(_) => {}
        }
    }
    (0..devices.len()).for_each(|device| flood.apply_events(device, f64::INFINITY));
    FinalKnowledge {
        by_device: flood.knowledge,
        is_relay: flood.is_relay,
        findings: flood.findings,
        late: deadlines.map(|deadlines| deadlines.late),
    }
}

/// What the devices of a contact offered when an exchange started.
#[derive(Default)]
struct Offer {
    start: f64,
    /// All that they must pass on, which an archive takes.
    entries: EntrySet,
    /// The part of `entries` that has not expired.
    unexpired: EntrySet,
    /// The part that a metered link carries unasked.
    unarchived: EntrySet,
    archive_states: Vec<Arc<ArchiveState>>,
    archive_times: HashMap<usize, f64>,
    known_archived: EntrySet,
    round_trips: RoundTrips,
    /// What each device that has room for it takes of `round_trips`.
    relayed: HashMap<usize, RoundTrips>,
    /// For a tablet, what the other tablets show that store all of its active boards.
    holder_answers: HashMap<usize, EntrySet>,
    /// Whether the contact is long enough for the answers too, and after them for `holder_answers`.
    has_answers: bool,
    has_holder_answers: bool,
}

type TimedEvents<'a> = &'a [(f64, HoldingsEvent)];

/// All that any archive has shown by some time.
#[derive(Clone)]
struct Archived<'a> {
    entries: EntrySet,
    /// The archives' events that `entries` does not reflect yet.
    events: Vec<TimedEvents<'a>>,
}

struct AssuredFlood<'a> {
    run: &'a Run<'a>,
    sizes: &'a Sizes,
    contacts: &'a [Contact],
    /// Each contact's share of its link.
    rates: Vec<f64>,
    is_relay: Vec<bool>,
    /// By device: the state of the boards of all tablets whose requests can reach it.
    state_bytes: Vec<usize>,
    knowledge: Vec<Knowledge>,
    /// The events of each device that its `knowledge` does not reflect yet.
    device_events: Vec<TimedEvents<'a>>,
    archived: Archived<'a>,
    /// What was archived one retention period ago.
    expired: Archived<'a>,
    committed_bytes: usize,
    last_write_off_at: Option<f64>,
    offers: HashMap<usize, Offer>,
    /// The contacts whose exchange ends, or whose next one starts, by the bits of that time.
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    findings: Findings,
}

impl<'a> AssuredFlood<'a> {
    fn new(run: &'a Run<'a>, sizes: &'a Sizes, schedule: &'a Schedule, results: &'a [DeviceResult]) -> Self {
        let devices = &run.scenario.devices;
        let is_relay = |device: &Device| {
            device.archive
                || device.relay_budget_bytes.is_none_or(|budget| budget > 4 * sizes.get_total_bytes() as u64)
        };
        let device_events: Vec<_> = results.iter().map(|result| &result.holdings_events[..]).collect();
        let archives = (0..devices.len()).filter(|&device| devices[device].archive);
        let archived = Archived {
            entries: EntrySet::default(),
            events: archives.map(|device| device_events[device]).collect(),
        };
        Self {
            run,
            sizes,
            contacts: &schedule.contacts,
            rates: compute_rates(run, &schedule.contacts),
            is_relay: devices.iter().map(is_relay).collect(),
            state_bytes: compute_state_bytes(run, sizes, &schedule.contacts),
            knowledge: vec![Knowledge::default(); devices.len()],
            device_events,
            expired: archived.clone(),
            archived,
            committed_bytes: 0,
            last_write_off_at: None,
            offers: HashMap::default(),
            timers: BinaryHeap::new(),
            findings: Findings::default(),
        }
    }

    fn is_archive(&self, device: usize) -> bool {
        self.run.scenario.devices[device].archive
    }

    /// Takes the set-up to reach every archive, if one that has it is in the contact with `index`.
    fn offer_set_up(&mut self, index: usize) {
        let has_set_up =
            |&device: &usize| self.is_archive(device) && self.knowledge[device].can_have_set_up();
        if self.contacts[index].devices.iter().any(has_set_up) {
            self.knowledge.iter_mut().for_each(|knowledge| knowledge.lacks_set_up = false);
        }
    }

    /// Whether the contact with `index` carries archived entries to `device` only on request.
    fn is_metered(&self, index: usize, device: usize) -> bool {
        let Device { archive, courier, .. } = self.run.scenario.devices[device];
        let is_declared = self.run.scenario.links[self.contacts[index].link].metered;
        (is_declared || self.rates[index] <= MAX_UPLINK_BYTES_PER_S) && !archive && !courier
    }

    /// Whether `device` downloads more than its own boards need on the contact with `index`. With `no_relay` a dialer does
    /// not, and each device dials the later ones of its contact.
    fn accepts_relay_data(&self, index: usize, device: usize) -> bool {
        let contact = &self.contacts[index];
        !self.run.scenario.links[contact.link].no_relay || contact.devices.last() == Some(&device)
    }

    /// Whether the budget of `device` holds its `state_bytes`, every entry that it does not know to be archived, and
    /// `extra_bytes`. Entries count twice, since the size of a move is a guess, and a quarter of a budget is reserved for
    /// them.
    fn has_room(&self, device: usize, extra_bytes: usize) -> bool {
        let count_needed_bytes = || {
            let archived_bytes = self.sizes.sum_entry_bytes(&self.knowledge[device].known_archived);
            let entry_bytes = 2 * (self.committed_bytes.saturating_sub(archived_bytes) + extra_bytes);
            let state_bytes = self.state_bytes[device];
            state_bytes + entry_bytes.max(state_bytes / 3)
        };
        self.is_relay[device]
            || self.run.scenario.devices[device].relay_budget_bytes >= Some(count_needed_bytes() as u64)
    }

    fn apply_events(&mut self, device: usize, now: f64) {
        let (run, is_archive) = (self.run, self.is_archive(device));
        let (knowledge, events) =
            (&mut self.knowledge[device], take_events(&mut self.device_events[device], now));
        for (at, event) in events {
            match event {
                HoldingsEvent::Joined(board) => knowledge.open_joins.push((*board, *at)),
                HoldingsEvent::ActiveBoardsChanged(boards) => {
                    let activated = knowledge.open_joins.extract_if(.., |(board, _)| boards.contains(*board));
                    knowledge.changed_at =
                        activated.fold(knowledge.changed_at, |latest, (_, at)| latest.max(at));
                }
                HoldingsEvent::DiskFailed => knowledge.round_trips = RoundTrips::default(),
                HoldingsEvent::WrittenOff(entries) => {
                    self.last_write_off_at = Some(*at);
                    let lost = entries.difference(&knowledge.holdings.collect_received());
                    for entry in entries.difference(&lost).ranges().flatten() {
                        self.findings.add(Promise::Saved, device, *at, || {
                            format!(
                                "named {} as missing, although meetings could bring it",
                                run.describe(entry)
                            )
                        });
                    }
                }
                _ => {}
            }
        }
        self.archived.advance(now);
        let evictable = if is_archive { &EntrySet::default() } else { &self.archived.entries };
        knowledge.holdings.apply_events(events.iter().map(|(_, event)| event), evictable);
    }

    fn advance(&mut self, now: f64) {
        while let Some(&Reverse((at_bits, contact))) =
            self.timers.peek().filter(|timer| timer.0.0 <= now.to_bits())
        {
            self.timers.pop();
            match self.offers.remove(&contact) {
                Some(offer) => self.finish_exchange(f64::from_bits(at_bits), contact, &offer),
                None => self.start_exchange(f64::from_bits(at_bits), contact),
            }
        }
    }

    fn start_exchange(&mut self, at: f64, index: usize) {
        let contact = &self.contacts[index];
        contact.devices.iter().for_each(|&device| self.apply_events(device, at));
        self.expired.advance(at - self.run.retention_s);
        let mut offer = self.collect_entries(at, &contact.devices);
        self.collect_round_trips(&mut offer, &contact.devices);
        offer.holder_answers = self.collect_holder_answers(&contact.devices);

        // In a group, every peer may send a device the same data.
        let bytes_per_s = self.rates[index] / (contact.devices.len() - 1) as f64;
        let round_trips_s = SETUP_ROUND_TRIP_COUNT * self.run.scenario.links[contact.link].rtt_ms / 1000.0;
        let devices = || contact.devices.iter().copied();
        let entry_bytes: usize = devices().map(|device| self.count_entry_bytes(index, device, &offer)).sum();
        let entries_end = at + SETUP_S + round_trips_s + entry_bytes as f64 / bytes_per_s;
        if entries_end < contact.end {
            let answer_bytes: usize = devices().map(|device| self.count_answer_bytes(device, &offer)).sum();
            let answers_end = entries_end + answer_bytes as f64 / bytes_per_s;
            let count_board_bytes = |&tablet: &usize| self.sizes.sum_board_bytes([tablet].into_iter());
            let holder_bytes: usize = offer.holder_answers.keys().map(count_board_bytes).sum();
            let holders_end = answers_end + holder_bytes as f64 / bytes_per_s;
            (offer.has_answers, offer.has_holder_answers) =
                (answers_end < contact.end, holders_end < contact.end);
            let end =
                [holders_end, answers_end].into_iter().find(|&end| end < contact.end).unwrap_or(entries_end);
            self.offers.insert(index, offer);
            self.timers.push(Reverse((end.to_bits(), index)));
        }
    }

    fn collect_entries(&mut self, at: f64, devices: &[usize]) -> Offer {
        let (run, mut offer) = (self.run, Offer { start: at, ..Offer::default() });
        for &device in devices {
            let (is_archive, is_relay) = (self.is_archive(device), self.is_relay[device]);
            let knowledge = &mut self.knowledge[device];
            if is_archive {
                let received = knowledge.holdings.collect_received();
                let closed = knowledge.closed.take().unwrap_or_else(|| run.entries.create_empty_frontier());
                let closed = knowledge.holdings.extend_closed_frontier(
                    run,
                    closed,
                    &received.to_frontier(run.entries),
                );
                let entries = EntrySet::from_frontier(run.entries, knowledge.closed.insert(closed));
                knowledge.known_archived = knowledge.known_archived.union(&entries);
                knowledge.archive_times.insert(device, at);
                let written_off = knowledge.holdings.written_off.clone();
                offer.archive_states.push(Arc::new(ArchiveState {
                    archive: device,
                    at,
                    entries,
                    written_off,
                }));
                offer.entries = offer.entries.union(&received);
            } else {
                let retained = knowledge.holdings.collect_retained(
                    is_relay,
                    &self.archived.entries,
                    &self.expired.entries,
                );
                offer.unarchived = offer.unarchived.union(&retained.difference(&self.archived.entries));
                offer.entries = offer.entries.union(&retained);
            }
            offer.known_archived = offer.known_archived.union(&knowledge.known_archived);
            if is_relay {
                join_times(&mut offer.archive_times, &knowledge.archive_times);
            }
        }
        offer.unexpired = offer.entries.difference(&self.expired.entries);
        offer
    }

    fn collect_round_trips(&self, offer: &mut Offer, devices: &[usize]) {
        let round_trips = &mut offer.round_trips;
        for &device in devices {
            let knowledge = &self.knowledge[device];
            let own = match knowledge.lost_disk_at {
                _ if !self.is_archive(device) => RoundTrips::from_request(device, offer.start),
                Some(lost_at) => {
                    RoundTrips::from_refill_request(device, lost_at, offer.known_archived.clone())
                }
                None => continue,
            };
            *round_trips = round_trips.union(&knowledge.round_trips.union(&own));
        }
        offer.archive_states.iter().for_each(|state| round_trips.answer_requests(state));
        devices
            .iter()
            .for_each(|&device| round_trips.answer_refills(&self.knowledge[device].holdings.written));
        let refill_bytes = self.count_refill_bytes(round_trips);
        let relays =
            devices.iter().filter(|&&device| !self.is_archive(device) && self.has_room(device, refill_bytes));
        offer.relayed = relays
            .map(|&device| (device, round_trips.select_for_relay(&self.knowledge[device].round_trips)))
            .collect();
    }

    /// The room that the refills of `round_trips` can take. A relay keeps as much of each answer as fits, also of one that is
    /// not assured, so every requested entry counts until its archive has it.
    fn count_refill_bytes(&self, round_trips: &RoundTrips) -> usize {
        let lacking = round_trips.list_refill_requests().map(|(archive, requested)| {
            requested.difference(&self.knowledge[archive].holdings.collect_received())
        });
        let answered = round_trips.collect_refill_entries();
        self.sizes.sum_entry_bytes(&lacking.fold(answered, |all, entries| all.union(&entries)))
    }

    /// A tablet that stores all of another's active boards can answer it, whatever it has evicted and whatever the link.
    fn collect_holder_answers(&self, devices: &[usize]) -> HashMap<usize, EntrySet> {
        let tablets = || devices.iter().copied().filter(|&device| !self.is_archive(device));
        let collect_answer = |tablet: usize| {
            let holdings = &self.knowledge[tablet].holdings;
            let shown = tablets()
                .map(|peer| &self.knowledge[peer].holdings)
                .filter(|peer| holdings.active_boards.is_subset(&peer.active_boards))
                .fold(EntrySet::default(), |shown, peer| shown.union(&peer.shown));
            (!holdings.active_boards.is_clear() && !shown.is_subset(&holdings.shown))
                .then_some((tablet, shown))
        };
        tablets().filter_map(collect_answer).collect()
    }

    /// What `device` must download of the entries of `offer` on the contact with `index`.
    fn count_entry_bytes(&self, index: usize, device: usize, offer: &Offer) -> usize {
        let holdings = &self.knowledge[device].holdings;
        let received = holdings.collect_received();
        let count_lacking =
            |offered: &EntrySet, known: &EntrySet| self.sizes.sum_entry_bytes(&offered.difference(known));
        let count_own_bytes =
            |offered: &EntrySet| match count_lacking(offered, &holdings.collect_received_slices()) {
                0 => 0,
                bytes => bytes.min(self.sizes.sum_board_bytes([device].into_iter())),
            };
        let bytes = if self.is_archive(device) {
            count_lacking(&offer.entries, &received)
        } else if self.is_metered(index, device) {
            count_lacking(&offer.unarchived, &received)
                + count_own_bytes(&offer.entries.difference(&offer.unarchived))
        } else {
            count_lacking(&offer.unexpired, &received)
                + count_own_bytes(&offer.entries.difference(&offer.unexpired))
        };
        bytes + SETUP_BYTES_PER_DEVICE + SETUP_BYTES_PER_CHAIN * self.run.entries.chains.len()
    }

    /// What `device` must download of the answers of `offer`.
    fn count_answer_bytes(&self, device: usize, offer: &Offer) -> usize {
        let knowledge = &self.knowledge[device];
        if self.is_archive(device) {
            let refill =
                knowledge.lost_disk_at.and_then(|lost_at| offer.round_trips.find_refill(device, lost_at));
            let lacking = refill.map(|entries| entries.difference(&knowledge.holdings.collect_received()));
            return lacking.map_or(0, |entries| self.sizes.sum_entry_bytes(&entries));
        }
        let relayed = offer.relayed.get(&device);
        let is_new = |state: &ArchiveState| {
            knowledge.answer_times.get(&state.archive).is_none_or(|(at, _)| *at < state.at)
        };
        let has_own_answer = offer.archive_states.is_empty()
            && offer.round_trips.find_answer(device).is_some_and(|answer| is_new(&answer.state));
        let others = relayed
            .into_iter()
            .flat_map(RoundTrips::list_answered_tablets)
            .filter(|&tablet| tablet != device);
        self.sizes.sum_board_bytes(others.chain(has_own_answer.then_some(device)))
            + relayed.map_or(0, |relayed| self.sizes.sum_entry_bytes(&relayed.collect_refill_entries()))
    }

    fn finish_exchange(&mut self, at: f64, index: usize, offer: &Offer) {
        let contact = &self.contacts[index];
        for &device in &contact.devices {
            self.apply_events(device, at);
            if self.is_archive(device) {
                self.accept_at_archive(device, offer);
            } else {
                self.learn_write_off(at, device, offer);
                self.accept_answers(index, device, offer);
                self.accept_entries(index, device, offer);
                self.accept_holder_answer(device, offer);
            }
            let knowledge = &mut self.knowledge[device];
            for state in &offer.archive_states {
                knowledge.add_answer(state, offer.start);
            }
            join_times(&mut knowledge.archive_times, &offer.archive_times);
            knowledge.known_archived = knowledge.known_archived.union(&offer.known_archived);
            knowledge.last_exchange_at = knowledge.last_exchange_at.max(offer.start);
        }
        let period_s = MIN_EXCHANGE_PERIOD_S.max((contact.end - contact.start) / MAX_EXCHANGE_COUNT);
        let next_start = at.max(offer.start + period_s);
        if next_start < contact.end {
            self.timers.push(Reverse((next_start.to_bits(), index)));
        }
    }

    fn accept_at_archive(&mut self, device: usize, offer: &Offer) {
        let knowledge = &mut self.knowledge[device];
        knowledge.holdings.add_offered(&offer.entries);
        let refill =
            knowledge.lost_disk_at.and_then(|lost_at| offer.round_trips.find_refill(device, lost_at));
        if let Some(entries) = refill.filter(|_| offer.has_answers) {
            knowledge.holdings.add_offered(entries);
        }
    }

    /// After a write-off a tablet needs snapshots, which it can request only once it has had news of that.
    fn learn_write_off(&mut self, at: f64, device: usize, offer: &Offer) {
        let (Some(written_off_at), knowledge) = (self.last_write_off_at, &mut self.knowledge[device]) else {
            return;
        };
        let answered_at = offer.round_trips.find_answer(device).map(|answer| answer.state.at);
        let has_news =
            offer.archive_times.values().copied().chain(answered_at).any(|at| at >= written_off_at);
        if has_news && knowledge.write_off_known_at.is_none_or(|known_at| known_at < written_off_at) {
            let known_at = if offer.archive_states.is_empty() { at } else { offer.start };
            (knowledge.changed_at, knowledge.write_off_known_at) = (known_at, Some(known_at));
        }
    }

    fn accept_answers(&mut self, index: usize, device: usize, offer: &Offer) {
        let relayed = offer.relayed.get(&device).filter(|_| self.accepts_relay_data(index, device));
        let knowledge = &mut self.knowledge[device];
        if let Some(relayed) = relayed {
            let relayed = if offer.has_answers { relayed } else { &relayed.remove_answers() };
            knowledge.round_trips = knowledge.round_trips.union(relayed);
        }
        let answer = offer.round_trips.find_answer(device).filter(|_| offer.has_answers);
        if let Some(answer) = answer.filter(|answer| answer.requested_at >= knowledge.changed_at) {
            knowledge.add_answer(&answer.state, answer.requested_at);
        }
    }

    fn accept_holder_answer(&mut self, device: usize, offer: &Offer) {
        let knowledge = &mut self.knowledge[device];
        if let Some(shown) = offer.holder_answers.get(&device)
            && offer.has_holder_answers
            && knowledge.changed_at < offer.start
        {
            knowledge.holdings.accept_own_transactions(self.run, shown);
        }
    }

    fn accept_entries(&mut self, index: usize, device: usize, offer: &Offer) {
        let (is_relay, is_metered) = (self.is_relay[device], self.is_metered(index, device));
        let has_other_tablet = self.contacts[index].devices.len() > offer.archive_states.len() + 1;
        let (has_room, accepts_relay_data) =
            (self.has_room(device, 0), self.accepts_relay_data(index, device));
        let holdings = &mut self.knowledge[device].holdings;
        if !accepts_relay_data {
            // An archive's own answer has all that the archive offers.
            if has_other_tablet {
                offer.archive_states.iter().for_each(|state| holdings.add_answer(state));
                holdings.accept_own_transactions(self.run, &offer.unexpired);
            }
            return;
        }
        holdings.add_offered(if is_metered { &offer.unarchived } else { &offer.unexpired });
        if has_room && !is_relay {
            holdings.add_carried(&offer.unarchived);
        }
        if !is_relay || (is_metered && has_other_tablet) {
            offer.archive_states.iter().for_each(|state| holdings.add_answer(state));
            holdings.accept_own_transactions(self.run, &offer.unexpired);
        }
    }
}

impl Knowledge {
    /// If not, no transaction has a chain of meetings for its whole causal past.
    pub fn can_have_set_up(&self) -> bool {
        !self.lacks_set_up || self.holdings.shown != EntrySet::default()
    }

    fn add_answer(&mut self, state: &ArchiveState, requested_at: f64) {
        self.holdings.add_answer(state);
        let times = self.answer_times.entry(state.archive).or_default();
        *times = (times.0.max(state.at), times.1.max(requested_at));
        join_times(&mut self.archive_times, &HashMap::from_iter([(state.archive, state.at)]));
    }
}

impl Archived<'_> {
    fn advance(&mut self, now: f64) {
        let events = self.events.iter_mut().flat_map(|events| take_events(events, now));
        let shown: EntrySet = events
            .filter_map(
                |(_, event)| if let HoldingsEvent::Shown(range) = event { Some(range.clone()) } else { None },
            )
            .collect();
        if shown != EntrySet::default() {
            self.entries = self.entries.union(&shown);
        }
    }
}

/// Splits off the leading `events` up to the time `now`.
fn take_events<'a>(events: &mut TimedEvents<'a>, now: f64) -> TimedEvents<'a> {
    let due;
    (due, *events) = events.split_at(events.iter().take_while(|(at, _)| *at <= now).count());
    due
}

fn join_times(times: &mut HashMap<usize, f64>, other: &HashMap<usize, f64>) {
    for (&archive, &at) in other {
        times.entry(archive).and_modify(|known_at| *known_at = known_at.max(at)).or_insert(at);
    }
}

/// For each device, the state of the boards of the tablets that `contacts` connect it with, other than through an archive.
fn compute_state_bytes(run: &Run, sizes: &Sizes, contacts: &[Contact]) -> Vec<usize> {
    let devices = &run.scenario.devices;
    let mut neighbors = vec![Vec::new(); devices.len()];
    for contact in contacts {
        let members: Vec<usize> =
            contact.devices.iter().copied().filter(|&device| !devices[device].archive).collect();
        members.iter().for_each(|&device| neighbors[device].extend(&members));
    }
    let mut state_bytes = vec![None; devices.len()];
    for first in 0..devices.len() {
        let (mut component, mut pending) = (Vec::new(), vec![first]);
        while let Some(device) = pending.pop() {
            if state_bytes[device].is_none() {
                state_bytes[device] = Some(0);
                component.push(device);
                pending.extend(&neighbors[device]);
            }
        }
        let bytes = sizes.sum_state_bytes(component.iter().copied());
        component.into_iter().for_each(|device| state_bytes[device] = Some(bytes));
    }
    state_bytes.into_iter().flatten().collect()
}

/// A shared link is divided among all contacts that overlap at any time.
fn compute_rates(run: &Run, contacts: &[Contact]) -> Vec<f64> {
    let mut bounds_by_link = vec![[Vec::new(), Vec::new()]; run.scenario.links.len()];
    for contact in contacts {
        bounds_by_link[contact.link][0].push(contact.start);
        bounds_by_link[contact.link][1].push(contact.end);
    }
    bounds_by_link.iter_mut().flatten().for_each(|bounds| bounds.sort_by(f64::total_cmp));
    let compute_rate = |contact: &Contact| {
        let (link, [starts, ends]) = (&run.scenario.links[contact.link], &bounds_by_link[contact.link]);
        let overlap_count = starts.partition_point(|&start| start < contact.end)
            - ends.partition_point(|&end| end <= contact.start);
        link.bytes_per_s / if link.shared { overlap_count as f64 } else { 1.0 }
    };
    contacts.iter().map(compute_rate).collect()
}
