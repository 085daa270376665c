//! The lower bound on delay: flooding with unlimited bandwidth and no latency on the same schedule.
//!
//! Devices that are connected, also through overlapping meetings, know the same entries at every instant.

use fixedbitset::FixedBitSet;

use super::contacts::{Occurrence, Schedule};
use super::entries::{Entries, Frontier, drain_range};
use crate::report::Distribution;

/// The flood's delay for the pairs in `delivered`, which has the set of entries for each device.
pub(super) fn compute_lower_bound(
    entries: &Entries,
    schedule: &Schedule,
    delivered: Vec<FixedBitSet>,
) -> Distribution {
    let device_count = delivered.len();
    let mut backups = vec![None; device_count];
    let mut flood = Flood {
        entries,
        schedule,
        knowledge: vec![entries.create_empty_frontier(); device_count],
        open_contacts: vec![Vec::new(); device_count],
        is_visited: vec![false; device_count],
        awaited: delivered,
        delays: Distribution::default(),
    };
    for &(at, occurrence) in &schedule.occurrences {
        match occurrence {
            Occurrence::Commit { entry, .. } if entries.get(entry).is_repair() => {}
            Occurrence::Commit { device, entry } => {
                flood.propagate_updates(at, device, &[(entries.get(entry).chain as usize, entry + 1)])
            }
            Occurrence::Disk { device, event } => {
                event.apply(&mut flood.knowledge[device], &mut backups[device], || {
                    entries.create_empty_frontier()
                });
            }
            Occurrence::ContactStart(contact) => flood.start_contact(at, contact),
            Occurrence::ContactEnd(contact) => {
                for &device in &schedule.contacts[contact].devices {
                    flood.open_contacts[device].retain(|&other| other != contact);
                }
            }
        }
    }
    flood.delays
}

struct Flood<'a> {
    entries: &'a Entries<'a>,
    schedule: &'a Schedule,
    knowledge: Vec<Frontier>,
    open_contacts: Vec<Vec<usize>>,
    /// All false between searches.
    is_visited: Vec<bool>,
    /// The measured entries that have not reached each device yet.
    awaited: Vec<FixedBitSet>,
    delays: Distribution,
}

impl Flood<'_> {
    fn start_contact(&mut self, at: f64, contact: usize) {
        let devices = &self.schedule.contacts[contact].devices;
        let mut union = self.knowledge[devices[0]].clone();
        devices[1..].iter().for_each(|&device| join_frontier(&mut union, &self.knowledge[device]));
        for &device in devices {
            let ends = union.iter().copied().enumerate().zip(&self.knowledge[device]);
            let updates: Vec<_> =
                ends.filter(|((_, end), known_end)| end > known_end).map(|(update, _)| update).collect();
            if !updates.is_empty() {
                self.propagate_updates(at, device, &updates);
            }
        }
        devices.iter().for_each(|&device| self.open_contacts[device].push(contact));
    }

    /// Gives `updates`, each a chain and its new end, to `origin` and every device connected to it.
    fn propagate_updates(&mut self, at: f64, origin: usize, updates: &[(usize, u32)]) {
        for device in self.list_component(origin) {
            for &(chain, end) in updates {
                let known_end = &mut self.knowledge[device][chain];
                if *known_end < end {
                    let add_delay = |entry| self.delays.add(at - self.entries.get(entry).at);
                    drain_range(&mut self.awaited[device], std::mem::replace(known_end, end)..end, add_delay);
                }
            }
        }
    }

    fn list_component(&mut self, origin: usize) -> Vec<usize> {
        let (mut component, mut next) = (vec![origin], 0);
        self.is_visited[origin] = true;
        while let Some(&device) = component.get(next) {
            let neighbors = self.open_contacts[device]
                .iter()
                .flat_map(|&contact| &self.schedule.contacts[contact].devices);
            component.extend(
                neighbors.filter(|&&neighbor| !std::mem::replace(&mut self.is_visited[neighbor], true)),
            );
            next += 1;
        }
        component.iter().for_each(|&device| self.is_visited[device] = false);
        component
    }
}

/// Adds the entries of `other` to `frontier`.
fn join_frontier(frontier: &mut Frontier, other: &Frontier) {
    frontier.iter_mut().zip(other).for_each(|(end, other_end)| *end = (*end).max(*other_end));
}
