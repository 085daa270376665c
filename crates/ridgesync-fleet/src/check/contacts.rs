//! When devices could reach each other: the scenario's meetings, less outages and the time devices were down.

use std::ops::Range;

use super::authorship::{Authorship, DiskEvent};
use crate::scenario::{EventKind, Scenario};

/// A restart interrupts the device's meetings for at least this long.
const MIN_DOWNTIME_S: f64 = 0.001;

/// An uninterrupted part of a meeting.
pub(super) struct Contact {
    pub start: f64,
    pub end: f64,
    pub link: usize,
    /// At least two.
    pub devices: Vec<usize>,
    /// Whether it starts with its meeting, and meets no unscripted downtime. Others depend
    /// on reconnects or on a failing disk, so they count only for the lower bound.
    pub is_assured: bool,
}

/// Something that changes what devices know or can reach. At equal times, they come in this order.
#[derive(Clone, Copy)]
pub(super) enum Occurrence {
    ContactEnd(usize),
    Commit { device: usize, entry: u32 },
    Disk { device: usize, event: DiskEvent },
    ContactStart(usize),
}

/// The contacts, and all occurrences in order of time.
pub(super) struct Schedule {
    pub contacts: Vec<Contact>,
    pub occurrences: Vec<(f64, Occurrence)>,
}

impl Schedule {
    pub fn new(scenario: &Scenario, authorships: &[Authorship]) -> Self {
        let contacts = list_contacts(scenario, authorships);
        let ends =
            contacts.iter().enumerate().map(|(index, contact)| (contact.end, Occurrence::ContactEnd(index)));
        let mut occurrences: Vec<_> = ends.collect();
        let own_entries = authorships
            .iter()
            .enumerate()
            .flat_map(|(device, authorship)| authorship.entries.iter().map(move |own| (device, own)));
        occurrences.extend(
            (0..)
                .zip(own_entries)
                .map(|(entry, (device, own))| (own.at, Occurrence::Commit { device, entry })),
        );
        for (device, authorship) in authorships.iter().enumerate() {
            occurrences.extend(
                authorship.disk_events.iter().map(|&(at, event)| (at, Occurrence::Disk { device, event })),
            );
        }
        occurrences.extend(
            contacts
                .iter()
                .enumerate()
                .map(|(index, contact)| (contact.start, Occurrence::ContactStart(index))),
        );
        occurrences.sort_by(|left, right| left.0.total_cmp(&right.0));
        Self { contacts, occurrences }
    }
}

fn list_contacts(scenario: &Scenario, authorships: &[Authorship]) -> Vec<Contact> {
    let (outages, mut downtimes) = (scenario.list_outages(), scenario.list_downtimes());
    for (intervals, authorship) in downtimes.iter_mut().zip(authorships) {
        let losses = authorship.disk_events.iter().filter(|(_, event)| *event != DiskEvent::Backup);
        intervals.extend(losses.map(|&(at, _)| at..at));
        intervals
            .iter_mut()
            .for_each(|interval| interval.end = interval.end.max(interval.start + MIN_DOWNTIME_S));
    }

    let mut contacts = Vec::new();
    for event in &scenario.events {
        let EventKind::Meeting { duration_s, link, ref devices } = event.kind else { continue };
        let (start, end) = (event.at, (event.at + duration_s).min(scenario.duration_s));
        let interruptions = devices.iter().flat_map(|&device| &downtimes[device]).chain(&outages[link]);
        let mut bounds: Vec<f64> = interruptions
            .flat_map(|interval| [interval.start, interval.end])
            .filter(|&at| start < at && at < end)
            .collect();
        bounds.extend([start, end]);
        bounds.sort_by(f64::total_cmp);
        bounds.dedup();
        for part in bounds.windows(2) {
            let is_interrupted =
                |intervals: &[Range<f64>]| intervals.iter().any(|interval| interval.contains(&part[0]));
            let present: Vec<usize> =
                devices.iter().copied().filter(|&device| !is_interrupted(&downtimes[device])).collect();
            if present.len() >= 2 && !is_interrupted(&outages[link]) {
                let mut failures = present.iter().flat_map(|&device| &authorships[device].downtimes);
                let has_failure = failures.any(|&(from, to)| from < part[1] && part[0] <= to);
                contacts.push(Contact {
                    start: part[0],
                    end: part[1],
                    link,
                    is_assured: part[0] == start && !has_failure,
                    devices: present,
                });
            }
        }
    }
    contacts
}
