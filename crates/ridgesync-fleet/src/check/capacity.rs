//! What each device must have received: flooding over only those meetings that surely have enough capacity.
//!
//! Every estimate here errs towards too little delivery, so that a device is never blamed for a short window.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;

use super::Run;
use super::authorship::OwnEntry;
use super::contacts::{Contact, Occurrence, Schedule};
use super::device::DeviceResult;
use super::entry_set::EntrySet;
use super::holdings::{Holdings, HoldingsEvent};
use crate::scenario::{Action, Device, Fields, Scalar};

/// What an exchange costs before any entry: time, round trips, and bytes for each device and chain.
const SETUP_S: f64 = 2.0;
const SETUP_ROUND_TRIP_COUNT: f64 = 10.0;
const SETUP_BYTES_PER_DEVICE: usize = 10_000;
const SETUP_BYTES_PER_CHAIN: usize = 16;
/// Uncompressed sizes, several times those on the wire.
const BYTES_PER_ENTRY: usize = 40;
const BYTES_PER_OPERATION: usize = 24;
const BYTES_PER_MOVE: usize = 120;
const BYTES_PER_REPAIR: usize = 200;
/// A long contact is modelled as up to this many exchanges, at least `MIN_EXCHANGE_PERIOD_S` apart.
const MAX_EXCHANGE_COUNT: f64 = 6.0;
const MIN_EXCHANGE_PERIOD_S: f64 = 100.0;

/// What has surely reached one device.
#[derive(Clone, Default)]
pub(super) struct Knowledge {
    pub holdings: Holdings,
    /// For each archive, the time at which it had the state that has reached this device.
    pub archive_times: HashMap<usize, f64>,
    /// For each archive, the start of the last exchange with it.
    pub direct_archive_times: HashMap<usize, f64>,
    /// The start of the last exchange with any device.
    pub last_exchange_at: f64,
}

/// What has surely reached each device at the end.
pub(super) struct FinalKnowledge {
    pub by_device: Vec<Knowledge>,
    /// By device: whether its relay budget holds the whole run.
    pub is_relay: Vec<bool>,
}

pub(super) fn compute_assured_knowledge(
    run: &Run,
    schedule: &Schedule,
    devices: &[DeviceResult],
) -> FinalKnowledge {
    let mut flood = AssuredFlood::new(run, schedule, devices);
    let mut backups = vec![None; devices.len()];
    for &(at, occurrence) in &schedule.occurrences {
        flood.advance(at);
        match occurrence {
            Occurrence::Commit { device, entry } => flood.knowledge[device].holdings.add_written(entry),
            Occurrence::Disk { device, event } => {
                flood.apply_events(device, at);
                event.apply(&mut flood.knowledge[device], &mut backups[device], Knowledge::default)
            }
            Occurrence::ContactStart(contact) if schedule.contacts[contact].is_assured => {
                flood.start_exchange(at, contact)
            }
            Occurrence::ContactStart(_) | Occurrence::ContactEnd(_) => {}
        }
    }
    (0..devices.len()).for_each(|device| flood.apply_events(device, f64::INFINITY));
    FinalKnowledge { by_device: flood.knowledge, is_relay: flood.is_relay }
}

/// What the devices of a contact offered when an exchange started.
struct Offer {
    start: f64,
    entries: EntrySet,
    archive_times: HashMap<usize, f64>,
}

type TimedEvents<'a> = &'a [(f64, HoldingsEvent)];

struct AssuredFlood<'a> {
    run: &'a Run<'a>,
    contacts: &'a [Contact],
    /// Each contact's share of its link.
    rates: Vec<f64>,
    /// The size of all entries below each index.
    cumulative_bytes: Vec<usize>,
    is_relay: Vec<bool>,
    knowledge: Vec<Knowledge>,
    /// The events of each device that its `knowledge` does not reflect yet.
    device_events: Vec<TimedEvents<'a>>,
    /// All that any archive has shown, and the archives' events that it does not reflect yet.
    archived: Holdings,
    archive_events: Vec<TimedEvents<'a>>,
    offers: HashMap<usize, Offer>,
    /// The contacts whose exchange ends, or whose next one starts, by the bits of that time.
    timers: BinaryHeap<Reverse<(u64, usize)>>,
}

impl<'a> AssuredFlood<'a> {
    fn new(run: &'a Run<'a>, schedule: &'a Schedule, results: &'a [DeviceResult]) -> Self {
        let (mut cumulative_bytes, mut total_bytes) = (vec![0], 0);
        for own in &run.entries.details {
            total_bytes += estimate_bytes(run, own);
            cumulative_bytes.push(total_bytes);
        }
        let devices = &run.scenario.devices;
        let is_relay = |device: &Device| {
            device.archive || device.relay_budget_bytes.is_none_or(|budget| budget > 4 * total_bytes as u64)
        };
        let device_events: Vec<_> = results.iter().map(|result| &result.holdings_events[..]).collect();
        let archives = (0..devices.len()).filter(|&device| devices[device].archive);
        Self {
            run,
            contacts: &schedule.contacts,
            rates: compute_rates(run, &schedule.contacts),
            cumulative_bytes,
            is_relay: devices.iter().map(is_relay).collect(),
            knowledge: vec![Knowledge::default(); devices.len()],
            archived: Holdings::default(),
            archive_events: archives.map(|device| device_events[device]).collect(),
            device_events,
            offers: HashMap::default(),
            timers: BinaryHeap::new(),
        }
    }

    fn apply_events(&mut self, device: usize, now: f64) {
        self.knowledge[device].holdings.apply_events(take_events(&mut self.device_events[device], now));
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
        let (run, contact) = (self.run, &self.contacts[index]);
        self.archived.apply_events(self.archive_events.iter_mut().flat_map(|events| take_events(events, at)));
        let (archived, no_entries) = (self.archived.collect_received(), EntrySet::default());
        let mut offer = Offer { start: at, entries: EntrySet::default(), archive_times: HashMap::default() };
        for &device in &contact.devices {
            self.apply_events(device, at);
            let (knowledge, is_relay) = (&self.knowledge[device], self.is_relay[device]);
            let is_archive = run.scenario.devices[device].archive;
            let trimmed = if is_archive { &no_entries } else { &archived };
            offer.entries = offer.entries.union(&knowledge.holdings.collect_retained(is_relay, trimmed));
            if is_relay {
                join_times(&mut offer.archive_times, &knowledge.archive_times);
                offer.archive_times.extend(is_archive.then_some((device, at)));
            }
        }
        let count_bytes = |&device: &usize| {
            let lacking = offer.entries.difference(&self.knowledge[device].holdings.collect_received());
            let sizes = lacking.ranges().map(|range| {
                self.cumulative_bytes[range.end as usize] - self.cumulative_bytes[range.start as usize]
            });
            sizes.sum::<usize>() + SETUP_BYTES_PER_DEVICE + SETUP_BYTES_PER_CHAIN * run.entries.chains.len()
        };
        // In a group, every peer may send a device the same entries.
        let bytes = contact.devices.iter().map(count_bytes).sum::<usize>() * (contact.devices.len() - 1);
        let round_trips_s = SETUP_ROUND_TRIP_COUNT * run.scenario.links[contact.link].rtt_ms / 1000.0;
        let end = at + SETUP_S + round_trips_s + bytes as f64 / self.rates[index];
        if end < contact.end {
            self.offers.insert(index, offer);
            self.timers.push(Reverse((end.to_bits(), index)));
        }
    }

    fn finish_exchange(&mut self, at: f64, index: usize, offer: &Offer) {
        let (run, contact) = (self.run, &self.contacts[index]);
        let archives = contact.devices.iter().filter(|&&device| run.scenario.devices[device].archive);
        for &device in &contact.devices {
            self.apply_events(device, at);
            let knowledge = &mut self.knowledge[device];
            knowledge.holdings.accept_offer(run, self.is_relay[device], &offer.entries);
            join_times(&mut knowledge.archive_times, &offer.archive_times);
            knowledge.direct_archive_times.extend(archives.clone().map(|&archive| (archive, offer.start)));
            knowledge.last_exchange_at = knowledge.last_exchange_at.max(offer.start);
        }
        let period_s = MIN_EXCHANGE_PERIOD_S.max((contact.end - contact.start) / MAX_EXCHANGE_COUNT);
        let next_start = at.max(offer.start + period_s);
        if next_start < contact.end {
            self.timers.push(Reverse((next_start.to_bits(), index)));
        }
    }
}

/// Splits off the leading `events` up to the time `now`.
fn take_events<'a>(
    events: &mut TimedEvents<'a>,
    now: f64,
) -> impl Iterator<Item = &'a HoldingsEvent> + use<'a> {
    let due;
    (due, *events) = events.split_at(events.iter().take_while(|(at, _)| *at <= now).count());
    due.iter().map(|(_, event)| event)
}

fn join_times(times: &mut HashMap<usize, f64>, other: &HashMap<usize, f64>) {
    for (&archive, &at) in other {
        times.entry(archive).and_modify(|known_at| *known_at = known_at.max(at)).or_insert(at);
    }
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

fn estimate_bytes(run: &Run, own: &OwnEntry) -> usize {
    let count_field_bytes = |fields: &Fields| {
        let sizes = fields
            .iter()
            .map(|(name, value)| name.len() + if let Scalar::Text(text) = value { text.len() } else { 8 });
        sizes.sum::<usize>()
    };
    let sizes = own.operations.iter().map(|sent| {
        let payload_bytes = match &sent.operation.action {
            Action::Create { fields, .. } | Action::Set { fields } => count_field_bytes(fields),
            Action::Move { .. } => BYTES_PER_MOVE,
            Action::Add { .. } | Action::Delete => 0,
        };
        BYTES_PER_OPERATION + run.catalog.get_item_id(sent.item).len() + payload_bytes
    });
    if own.operations.is_empty() { BYTES_PER_REPAIR } else { BYTES_PER_ENTRY + sizes.sum::<usize>() }
}
