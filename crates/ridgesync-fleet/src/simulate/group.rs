//! Plays one task in conservative time windows.
//!
//! Nothing that is sent in a window as long as a link's latency arrives in it. So the parts of a component
//! that only its slowest links connect run independently within each window, and each part is divided
//! again by its faster links, down to single devices.

use rayon::prelude::*;

use super::lock;
use super::schedule::{Component, split_component};
use super::time::{BATCH_INTERVAL, Micros, NEVER};
use super::world::World;

/// A group with more parts than this handles its events in batches, every `BATCH_INTERVAL`.
const MAX_EXACT_PART_COUNT: usize = 256;

enum Group {
    Device(usize),
    Network { parts: Vec<Group>, channels: Vec<usize>, latency: Micros },
}

impl World<'_> {
    /// Plays the events of `component` before `end`.
    pub fn run_component(&self, component: &Component, end: Micros) {
        let group = self.create_group(component);
        // Most of the fleet waits for the tasks of an archive without forks, so these get several threads each.
        let devices = &self.environment.scenario.devices;
        let has_archive =
            component.devices.iter().any(|&index| devices.get(index).is_some_and(|device| device.archive));
        if has_archive && self.environment.options.thread_count.get() > 1 {
            rayon::scope(|_| self.run_group(&group, 0, end, true));
        } else {
            self.run_group(&group, 0, end, false);
        }
    }

    fn create_group(&self, component: &Component) -> Group {
        let contacts = &self.environment.contacts;
        let Some(latency) = component.contacts.iter().map(|&index| contacts[index].latency).max() else {
            return Group::Device(component.devices[0]);
        };
        let (slowest, faster): (Vec<usize>, _) =
            component.contacts.iter().partition(|&&index| contacts[index].latency == latency);
        let mut channels: Vec<usize> = slowest.into_iter().map(|index| contacts[index].channel).collect();
        channels.sort_unstable();
        channels.dedup();
        let parts =
            split_component(&Component { devices: component.devices.clone(), contacts: faster }, contacts);
        Group::Network {
            parts: parts.iter().map(|part| self.create_group(part)).collect(),
            channels,
            latency,
        }
    }

    fn get_next_time(&self, group: &Group) -> Micros {
        match group {
            Group::Device(index) => lock(&self.devices[*index]).get_next_time(),
            Group::Network { parts, channels, .. } => {
                let channel_times =
                    channels.iter().map(|&index| lock(&self.environment.channels[index]).get_next_time());
                parts.iter().map(|part| self.get_next_time(part)).chain(channel_times).min().unwrap_or(NEVER)
            }
        }
    }

    /// Plays the events of `group` before `end`. Devices handle those before `earliest` at `earliest`.
    fn run_group(&self, group: &Group, earliest: Micros, end: Micros, is_parallel: bool) {
        let (parts, channels, latency) = match group {
            Group::Device(index) => {
                while !lock(&self.devices[*index]).run_until(earliest, end, is_parallel) {
                    self.detach_fork(*index);
                }
                return;
            }
            Group::Network { parts, channels, latency } => (parts, channels, *latency),
        };
        let is_batched = parts.len() > MAX_EXACT_PART_COUNT && latency < BATCH_INTERVAL;
        loop {
            let start = self.get_next_time(group);
            if start >= end {
                return;
            }
            let window_end = end.min(start.max(earliest) + if is_batched { BATCH_INTERVAL } else { latency });
            let earliest = if is_batched { window_end - 1 } else { earliest };
            let busy_parts: Vec<&Group> =
                parts.iter().filter(|part| self.get_next_time(part) < window_end).collect();
            let run_part = |part: &&Group| self.run_group(part, earliest, window_end, is_parallel);
            if is_parallel {
                busy_parts.par_iter().with_max_len(1).for_each(run_part);
            } else {
                busy_parts.iter().for_each(run_part);
            }
            for &index in channels {
                lock(&self.environment.channels[index]).run_until(window_end, |arrival, packet| {
                    lock(&self.devices[packet.flow.sender]).queue_acknowledgement(arrival, &packet);
                    lock(&self.devices[packet.flow.receiver]).queue_packet(arrival, packet);
                });
            }
        }
    }
}
