//! Lets the meetings of one archive overlap in wall time (docs/internals/tools.md, "Forks").
//!
//! The archive's sessions on one channel belong to a simulated device of their own. It borrows the archive's
//! host until its peers' uploads have arrived, and continues on a fork of the replica. The archive later merges
//! what the fork has ingested.

use std::collections::BTreeMap;
use std::ops::Range;

use super::contact::Contact;
use super::schedule::Task;
use super::time::Micros;
use crate::scenario::{EventKind, Scenario};

/// A fork is merged before this many later ones have started, unless its contacts last longer. That bounds
/// the delay where an archive meets a whole fleet within minutes.
const MAX_UNMERGED_COUNT: usize = 64;

/// The sessions of `archive` on one channel.
#[derive(Debug, PartialEq)]
pub struct Fork {
    pub archive: usize,
    /// From the start of its first contact to the end of its last.
    pub interval: Range<Micros>,
    /// The other devices of the contacts that start with `interval`.
    pub first_peers: Vec<usize>,
    pub merge_at: Micros,
}

/// Replaces each archive in `contacts` by forks, whose device indexes follow those of `scenario`. An archive
/// that writes, has faults or meets another archive stays.
pub fn create_forks(scenario: &Scenario, contacts: &mut [Contact], reorder_window: Micros) -> Vec<Fork> {
    let is_forkable = find_forkable_archives(scenario, contacts);
    let mut forks: Vec<Fork> = Vec::new();
    let (mut fork_by_channel, mut last_fork_by_peer) = (BTreeMap::new(), BTreeMap::new());
    for Contact { interval, link, channel, devices, .. } in contacts {
        let Some(position) = devices.iter().position(|&device| is_forkable[device]) else { continue };
        let archive = devices[position];
        let index = *fork_by_channel.entry((*channel, archive)).or_insert_with(|| {
            forks.push(Fork { archive, interval: interval.clone(), first_peers: Vec::new(), merge_at: 0 });
            forks.len() - 1
        });
        forks[index].interval.end = forks[index].interval.end.max(interval.end);
        // Other links are those of visits, such as the final rounds. A later merge would reach into the next round, and
        // make the archive write repairs that no device receives.
        let merge_delay = if scenario.links[*link].shared { reorder_window } else { 0 };
        forks[index].merge_at = forks[index].interval.end + merge_delay;
        let mut due = Vec::from_iter(index.checked_sub(MAX_UNMERGED_COUNT));
        for &peer in devices.iter().filter(|&&device| device != archive) {
            let is_first = forks[index].interval.start == interval.start;
            forks[index].first_peers.extend(is_first.then_some(peer));
            due.extend(last_fork_by_peer.insert((peer, archive), index).filter(|&last| last != index));
        }
        for index in due {
            let fork = &mut forks[index];
            fork.merge_at = interval.start.clamp(fork.interval.end, fork.merge_at);
        }
        devices[position] = scenario.devices.len() + index;
    }
    forks
}

/// Makes the tasks that use an archive's host run in time order: each fork's first task, which borrows it, and
/// its last, which merges. Returns for each fork the task that waits for the return of the borrowed host.
pub fn order_fork_tasks(forks: &[Fork], device_count: usize, tasks: &mut [Task]) -> Vec<Option<usize>> {
    let mut uses_by_archive = BTreeMap::<usize, Vec<_>>::new();
    for (task_index, task) in tasks.iter().enumerate() {
        for index in task.list_forks(device_count) {
            let (fork, uses) = (&forks[index], uses_by_archive.entry(forks[index].archive).or_default());
            uses.extend(fork.is_last_task(task).then_some((fork.merge_at, false, task_index, index)));
            uses.extend(fork.is_first_task(task).then_some((task.start, true, task_index, index)));
        }
    }
    let mut waiting_tasks = vec![None; forks.len()];
    for (archive, mut uses) in uses_by_archive {
        uses.sort_unstable();
        // Of the forks that start in one task, only the first borrows the host.
        uses.dedup_by_key(|(_, _, task_index, _)| *task_index);
        // The archive has no contact, so its only task is the one with its own index.
        let next_tasks = uses.iter().skip(1).map(|(_, _, task_index, _)| *task_index).chain([archive]);
        for (&(_, is_borrowing, task_index, index), next_task) in uses.iter().zip(next_tasks) {
            if is_borrowing {
                waiting_tasks[index] = Some(next_task);
                tasks[next_task].awaited_release_count += 1;
            } else {
                tasks[task_index].successors.push(next_task);
            }
        }
    }
    waiting_tasks
}

impl Fork {
    /// Whether the fork's contacts start in `task`, which includes the fork.
    pub fn is_first_task(&self, task: &Task) -> bool {
        task.start == self.interval.start && !task.component.contacts.is_empty()
    }

    /// Whether the fork's contacts have ended before `task`, which includes the fork.
    pub fn is_last_task(&self, task: &Task) -> bool {
        task.start == self.interval.end
    }
}

fn find_forkable_archives(scenario: &Scenario, contacts: &[Contact]) -> Vec<bool> {
    let mut is_forkable: Vec<bool> = scenario.devices.iter().map(|device| device.archive).collect();
    for event in &scenario.events {
        if let EventKind::Transaction { device, .. } | EventKind::Fault { device, .. } = event.kind {
            is_forkable[device] = false;
        }
    }
    for contact in contacts {
        if contact.devices.iter().filter(|&&device| scenario.devices[device].archive).count() > 1 {
            contact.devices.iter().for_each(|&device| is_forkable[device] = false);
        }
    }
    is_forkable
}
