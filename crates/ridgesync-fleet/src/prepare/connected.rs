//! Commits a scenario's transactions as if all devices were always connected, without running them.

use std::collections::BTreeSet;

use ridgesync_core::items::{self, BoardMap, apply_entry, build_slices};
use ridgesync_core::{BoardId, DeviceId, Dot, Entry, Stamp};

use super::InitialBoards;
use super::dependencies::DependencyTracker;
use super::initial::derive_writer;
use crate::scenario::{Event, EventKind, Operation, Scenario, resolve_picks_on_boards};

const DAY_S: u64 = 86_400;

/// A fleet in which every device shows each entry on its own boards at once.
///
/// A device's [`DeviceId`] is its index, and it keeps its boards of time 0.
pub struct ConnectedFleet {
    /// The state of every board.
    pub boards: BoardMap,
    /// The transactions that named a board outside their device's replica set, or that did not fit the items.
    pub refused_count: usize,
    /// How often a device takes a new writer, evenly over its transactions and at most once for each. Default 0.
    pub restart_count: u32,
    /// The transactions before this time have been committed.
    time_s: f64,
    board_ids: Vec<BoardId>,
    start_wall_s: u64,
    devices: Vec<Author>,
    dependencies: DependencyTracker,
    /// For each board, its holders that commit at least once.
    readers: Vec<Vec<u32>>,
}

struct Author {
    boards: Vec<usize>,
    transaction_count: u32,
    entry_count: u32,
    earlier_run_count: u32,
    /// The last entry of its runs before time 0, until it commits again.
    earlier_entry: Option<Dot>,
}

impl ConnectedFleet {
    /// Starts at time 0.
    pub fn new(scenario: &Scenario, initial: &InitialBoards) -> Self {
        let create_author = |boards| Author {
            boards,
            transaction_count: 0,
            entry_count: 0,
            earlier_run_count: 0,
            earlier_entry: None,
        };
        let mut devices: Vec<Author> =
            scenario.list_initial_boards().into_iter().map(create_author).collect();
        for event in &scenario.events {
            if let EventKind::Transaction { device, .. } = event.kind {
                devices[device].transaction_count += 1;
            }
        }
        let mut readers = vec![Vec::new(); scenario.boards.len()];
        for (index, device) in devices.iter().enumerate().filter(|(_, device)| device.transaction_count > 0) {
            device.boards.iter().for_each(|&board| readers[board].push(index as u32));
        }
        Self {
            boards: initial.build_boards(),
            refused_count: 0,
            restart_count: 0,
            time_s: 0.0,
            board_ids: initial.board_ids.clone(),
            start_wall_s: initial.start_wall_s,
            dependencies: DependencyTracker::new(
                devices.len(),
                initial.entries.last().map(|entry| (entry.dot, entry.stamp)),
            ),
            devices,
            readers,
        }
    }

    /// Gives each device that commits `run_count` runs in the days before time 0, with one empty entry each.
    /// Returns those entries in causal order. It must precede [`ConnectedFleet::commit_until`].
    pub fn commit_earlier_runs(&mut self, run_count: u32) -> Vec<Entry> {
        let mut entries = Vec::new();
        let authors = (0..).map(DeviceId).zip(&mut self.devices);
        for (id, author) in authors.filter(|(_, author)| author.transaction_count > 0) {
            for age_days in (1..=run_count).rev() {
                let dot = Dot::new(derive_writer(id, author.earlier_run_count), 1);
                author.earlier_run_count += 1;
                let stamp = Stamp::from_seconds(self.start_wall_s - u64::from(age_days) * DAY_S);
                entries.push(Entry::new(dot, stamp, Some(author.earlier_entry.replace(dot).as_slice()), []));
            }
        }
        entries
    }

    /// Commits the remaining transactions of `events` before `end_s`, except those of `absent_devices`. Returns their
    /// whole entries in causal order.
    pub fn commit_until(&mut self, events: &[Event], end_s: f64, absent_devices: &[usize]) -> Vec<Entry> {
        let start_s = std::mem::replace(&mut self.time_s, end_s);
        let [start, end] = [start_s, end_s].map(|time_s| events.partition_point(|event| event.at < time_s));
        let mut entries = Vec::new();
        for event in &events[start..end] {
            if let EventKind::Transaction { device, operations } = &event.kind
                && !absent_devices.contains(device)
            {
                entries.extend(self.commit(*device, event.at, operations));
            }
        }
        entries
    }

    fn commit(&mut self, device: usize, at: f64, operations: &[Operation]) -> Option<Entry> {
        let author = &self.devices[device];
        if !operations
            .iter()
            .flat_map(Operation::boards)
            .all(|board| author.boards.binary_search(&board).is_ok())
        {
            self.refused_count += 1;
            return None;
        }
        let resolved = resolve_picks_on_boards(operations, &self.boards, &self.board_ids);
        let operations: Vec<items::Operation> =
            resolved.iter().map(|operation| operation.to_core(&self.board_ids)).collect();
        let parents = || self.dependencies.list_parents(device);
        let wall_stamp = Stamp::from_seconds(self.start_wall_s + at as u64);
        let stamp = parents().map(|(_, stamp)| Stamp(stamp.0 + 1)).fold(wall_stamp, Stamp::max);
        let Ok(slices) = build_slices(&self.boards, &operations, stamp) else {
            self.refused_count += usize::from(!operations.is_empty());
            return None;
        };
        let dot = self.devices[device].allocate_dot(DeviceId(device as u32), self.restart_count);
        let mut dependencies: Vec<Dot> =
            parents().map(|(parent, _)| parent).filter(|parent| parent.writer != dot.writer).collect();
        dependencies.extend(self.devices[device].earlier_entry.take());
        dependencies.sort_unstable();
        let slices = slices.iter().map(|(board, slice)| (*board, &slice[..]));
        let entry = Entry::new(dot, stamp, Some(&dependencies), slices);
        apply_entry(&mut self.boards, &entry);

        let boards: BTreeSet<usize> =
            resolved.iter().flat_map(|resolved| resolved.operation.boards()).collect();
        let readers = boards.iter().flat_map(|&board| &self.readers[board]).map(|&reader| reader as usize);
        self.dependencies.record_entry(device, dot, stamp, readers);
        Some(entry)
    }
}

impl Author {
    fn allocate_dot(&mut self, id: DeviceId, restart_count: u32) -> Dot {
        let run_length = self.transaction_count.div_ceil(restart_count.saturating_add(1));
        let (run_index, sequence) = (self.entry_count / run_length, self.entry_count % run_length + 1);
        self.entry_count += 1;
        Dot::new(derive_writer(id, self.earlier_run_count + run_index), sequence)
    }
}
