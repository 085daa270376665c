//! What each device must have received: flooding over only those meetings that surely have enough capacity.
//!
//! Every estimate here errs towards too little delivery, so that a device is never blamed for a short window.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;

use super::Run;
use super::authorship::OwnEntry;
use super::contacts::{Contact, Occurrence, Schedule};
use super::entries::Frontier;
use super::lower_bound::join_frontier;
use crate::scenario::{Action, Fields, Scalar};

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
#[derive(Clone)]
pub(super) struct Knowledge {
    pub entries: Frontier,
    /// For each archive, the time at which it had the state that has reached this device.
    pub archive_times: HashMap<usize, f64>,
    /// For each archive, the start of the last exchange with it.
    pub direct_archive_times: HashMap<usize, f64>,
    /// The start of the last exchange with any device.
    pub last_exchange_at: f64,
}

/// The knowledge of each device at the end.
pub(super) fn compute_assured_knowledge(run: &Run, schedule: &Schedule) -> Vec<Knowledge> {
    let mut flood = AssuredFlood::new(run, schedule);
    let mut backups = vec![None; run.scenario.devices.len()];
    for &(at, occurrence) in &schedule.occurrences {
        flood.advance(at);
        match occurrence {
            Occurrence::Commit { device, entry } => {
                let end = &mut flood.knowledge[device].entries[run.entries.get(entry).chain as usize];
                *end = (*end).max(entry + 1);
            }
            Occurrence::Disk { device, event } => {
                event.apply(&mut flood.knowledge[device], &mut backups[device], || Knowledge::new(run))
            }
            Occurrence::ContactStart(contact) if schedule.contacts[contact].is_assured => {
                flood.start_exchange(at, contact)
            }
            Occurrence::ContactStart(_) | Occurrence::ContactEnd(_) => {}
        }
    }
    flood.knowledge
}

impl Knowledge {
    fn new(run: &Run) -> Self {
        let (archive_times, direct_archive_times) = Default::default();
        Self {
            entries: run.entries.create_empty_frontier(),
            archive_times,
            direct_archive_times,
            last_exchange_at: 0.0,
        }
    }
}

/// What the devices of a contact offered when an exchange started.
struct Offer {
    start: f64,
    /// By devices that relay everything, and by all.
    relayed: Frontier,
    all: Frontier,
    archive_times: HashMap<usize, f64>,
}

struct AssuredFlood<'a> {
    run: &'a Run<'a>,
    contacts: &'a [Contact],
    has_dropped_relay_data: &'a [bool],
    /// Each contact's share of its link.
    rates: Vec<f64>,
    /// The size of all entries below each index.
    cumulative_bytes: Vec<usize>,
    knowledge: Vec<Knowledge>,
    offers: HashMap<usize, Offer>,
    /// The contacts whose exchange ends, or whose next one starts, by the bits of that time.
    timers: BinaryHeap<Reverse<(u64, usize)>>,
}

impl<'a> AssuredFlood<'a> {
    fn new(run: &'a Run<'a>, schedule: &'a Schedule) -> Self {
        let mut cumulative_bytes = vec![0];
        for own in &run.entries.details {
            cumulative_bytes.push(cumulative_bytes[cumulative_bytes.len() - 1] + estimate_bytes(run, own));
        }
        Self {
            run,
            contacts: &schedule.contacts,
            has_dropped_relay_data: &schedule.has_dropped_relay_data,
            rates: compute_rates(run, &schedule.contacts),
            cumulative_bytes,
            knowledge: vec![Knowledge::new(run); run.scenario.devices.len()],
            offers: HashMap::default(),
            timers: BinaryHeap::new(),
        }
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
        let (mut relayed, mut archive_times) = (run.entries.create_empty_frontier(), HashMap::default());
        for &device in contact.devices.iter().filter(|&&device| self.is_relay(device)) {
            join_frontier(&mut relayed, &self.knowledge[device].entries);
            join_times(&mut archive_times, &self.knowledge[device].archive_times);
            archive_times.extend(run.scenario.devices[device].archive.then_some((device, at)));
        }
        let mut all = relayed.clone();
        for &device in contact.devices.iter().filter(|&&device| !self.is_relay(device)) {
            for (chain, _) in
                run.entries.chains.iter().enumerate().filter(|(_, chain)| chain.device == device)
            {
                all[chain] = all[chain].max(self.knowledge[device].entries[chain]);
            }
        }
        let count_bytes = |&device: &usize| {
            let lacking =
                all.iter().zip(&self.knowledge[device].entries).filter(|(end, known_end)| end > known_end);
            let sizes = lacking.map(|(&end, &known_end)| {
                self.cumulative_bytes[end as usize] - self.cumulative_bytes[known_end as usize]
            });
            sizes.sum::<usize>() + SETUP_BYTES_PER_DEVICE + SETUP_BYTES_PER_CHAIN * all.len()
        };
        // In a group, every peer may send a device the same entries.
        let bytes = contact.devices.iter().map(count_bytes).sum::<usize>() * (contact.devices.len() - 1);
        let round_trips_s = SETUP_ROUND_TRIP_COUNT * run.scenario.links[contact.link].rtt_ms / 1000.0;
        let end = at + SETUP_S + round_trips_s + bytes as f64 / self.rates[index];
        if end < contact.end {
            self.offers.insert(index, Offer { start: at, relayed, all, archive_times });
            self.timers.push(Reverse((end.to_bits(), index)));
        }
    }

    fn finish_exchange(&mut self, at: f64, index: usize, offer: &Offer) {
        let contact = &self.contacts[index];
        let archives = contact.devices.iter().filter(|&&device| self.run.scenario.devices[device].archive);
        for &device in &contact.devices {
            let offered = if self.is_relay(device) { &offer.all } else { &offer.relayed };
            let knowledge = &mut self.knowledge[device];
            join_frontier(&mut knowledge.entries, offered);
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

    /// Whether `device` keeps all that it receives. Any other passes on only what it wrote.
    fn is_relay(&self, device: usize) -> bool {
        if self.has_dropped_relay_data[device] {
            return false;
        }
        let (device, total_bytes) =
            (&self.run.scenario.devices[device], self.cumulative_bytes[self.cumulative_bytes.len() - 1]);
        device.archive || device.relay_budget_bytes.is_none_or(|budget| budget > 4 * total_bytes as u64)
    }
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
