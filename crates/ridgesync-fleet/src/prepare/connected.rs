//! Commits a scenario's transactions as if all devices were always connected, without running them.

use std::collections::BTreeSet;

use ridgesync_core::items::{self, BoardMap, ItemKind, Slot, apply_entry, assign_dot, build_slices};
use ridgesync_core::{BoardId, DeviceId, Dot, Entry, Stamp, WriterId};

use super::dependencies::DependencyTracker;
use super::initial::{InitialBoards, derive_writer};
use crate::scenario::{Event, EventKind, Operation, ResolvedOperation, Scenario, Text, resolve_picks};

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
    /// How often in a day a device that commits takes a new writer, instead of `restart_count`. A run without a
    /// transaction has an empty entry. Default 0.
    pub restarts_per_day: f64,
    /// How many copies of the fleet run beside it. A copy's entries are empty, so only cuts show them. Default 0.
    pub copy_count: u32,
    /// The transactions before this time have been committed.
    time_s: f64,
    /// The restarts for `restarts_per_day` so far, which go through the devices in turn.
    played_restart_count: usize,
    board_ids: Vec<BoardId>,
    /// For each board, the ids of its shown tasks, ascending. Listing them for each pick would read every slot.
    task_ids: Vec<Vec<Text>>,
    start_wall_s: u64,
    devices: Vec<Author>,
    dependencies: DependencyTracker,
    /// For each board, its holders that commit at least once.
    readers: Vec<Vec<u32>>,
}

struct Author {
    boards: Vec<usize>,
    transaction_count: u32,
    /// The index of its current run among all its runs, and the entries that this run has.
    run_index: u32,
    entry_count: u32,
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
            run_index: 0,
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
        let boards = initial.build_boards();
        let list_task_ids = |board| boards[board].task_ids().map(Text::from).collect();
        Self {
            task_ids: initial.board_ids.iter().map(list_task_ids).collect(),
            boards,
            refused_count: 0,
            restart_count: 0,
            restarts_per_day: 0.0,
            copy_count: 0,
            time_s: 0.0,
            played_restart_count: 0,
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
                let dot = Dot::new(derive_writer(id, author.run_index), 1);
                author.run_index += 1;
                let stamp = Stamp::from_seconds(self.start_wall_s - u64::from(age_days) * DAY_S);
                entries.push(Entry::new(dot, stamp, Some(author.earlier_entry.replace(dot).as_slice()), []));
            }
        }
        self.add_copies(entries)
    }

    /// Commits the remaining transactions of `events` before `end_s`, except those of `absent_devices`. Returns their
    /// whole entries in causal order.
    pub fn commit_until(&mut self, events: &[Event], end_s: f64, absent_devices: &[usize]) -> Vec<Entry> {
        let start_s = std::mem::replace(&mut self.time_s, end_s);
        let [start, end] = [start_s, end_s].map(|time_s| events.partition_point(|event| event.at < time_s));
        let mut entries = Vec::new();
        for event in &events[start..end] {
            self.restart_devices(event.at, absent_devices, &mut entries);
            if let EventKind::Transaction { device, operations } = &event.kind
                && !absent_devices.contains(device)
            {
                entries.extend(self.commit(*device, event.at, operations));
            }
        }
        self.restart_devices(end_s, absent_devices, &mut entries);
        self.add_copies(entries)
    }

    /// Appends to `entries` those of the fleet's copies, each with the sequence number and the stamp of its original.
    fn add_copies(&self, mut entries: Vec<Entry>) -> Vec<Entry> {
        // The author of the initial boards follows the devices.
        let (original_count, device_count) = (entries.len(), self.devices.len() as u32 + 1);
        for copy_number in 1..=self.copy_count {
            for index in 0..original_count {
                let Entry { dot: Dot { writer, sequence }, stamp, .. } = entries[index];
                let device = DeviceId(writer.device().0 + copy_number * device_count);
                let writer = derive_writer(device, writer.ordinal() - WriterId::FIRST_ORDINAL);
                entries.push(Entry::new(Dot::new(writer, sequence), stamp, Some(&[]), []));
            }
        }
        entries
    }

    /// Plays the restarts before `end_s`, and adds the entries of the runs that had none to `entries`.
    fn restart_devices(&mut self, end_s: f64, absent_devices: &[usize], entries: &mut Vec<Entry>) {
        let interval_s = DAY_S as f64 / self.restarts_per_day / self.devices.len() as f64;
        while let at = (self.played_restart_count + 1) as f64 * interval_s
            && at < end_s
        {
            let device = self.played_restart_count % self.devices.len();
            self.played_restart_count += 1;
            if self.devices[device].transaction_count > 0 && !absent_devices.contains(&device) {
                if self.devices[device].entry_count == 0 {
                    entries.push(self.append_entry(
                        device,
                        self.compute_stamp(device, at),
                        &[],
                        &BTreeSet::new(),
                    ));
                }
                self.devices[device].restart();
            }
        }
    }

    fn compute_stamp(&self, device: usize, at: f64) -> Stamp {
        let wall_stamp = Stamp::from_seconds(self.start_wall_s + at as u64);
        self.dependencies
            .list_parents(device)
            .map(|(_, stamp)| stamp.successor())
            .fold(wall_stamp, Stamp::max)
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
        let resolved = resolve_picks(operations, |board| &self.task_ids[board]);
        let operations: Vec<items::Operation> =
            resolved.iter().map(|operation| operation.to_core(&self.board_ids)).collect();
        let stamp = self.compute_stamp(device, at);
        let Ok(slices) = build_slices(&self.boards, &operations, stamp) else {
            self.refused_count += usize::from(!operations.is_empty());
            return None;
        };
        let author = &mut self.devices[device];
        if author.entry_count >= author.transaction_count.div_ceil(self.restart_count.saturating_add(1))
            && self.restart_count > 0
        {
            author.restart();
        }
        let boards = resolved.iter().flat_map(|resolved| resolved.operation.boards()).collect();
        let entry = self.append_entry(device, stamp, &slices, &boards);
        resolved.iter().for_each(|operation| self.update_task_ids(operation));
        Some(entry)
    }

    /// Makes `task_ids` agree with the boards on the item of an applied operation.
    fn update_task_ids(&mut self, ResolvedOperation { operation, item, .. }: &ResolvedOperation<'_>) {
        for board in operation.boards() {
            let slot = self.boards[&self.board_ids[board]].get_slot(item.as_bytes());
            let task_ids = &mut self.task_ids[board];
            match (task_ids.binary_search(item), slot.and_then(Slot::shown_kind) == Some(ItemKind::Task)) {
                (Err(index), true) => task_ids.insert(index, item.clone()),
                (Ok(index), false) => drop(task_ids.remove(index)),
                _ => {}
            }
        }
    }

    /// Writes and applies the next entry of `device`, whose `slices` are on the boards with the indexes `boards`.
    fn append_entry(
        &mut self,
        device: usize,
        stamp: Stamp,
        slices: &[(BoardId, Vec<u8>)],
        boards: &BTreeSet<usize>,
    ) -> Entry {
        let author = &mut self.devices[device];
        author.entry_count += 1;
        let dot = Dot::new(derive_writer(DeviceId(device as u32), author.run_index), author.entry_count);
        let parents = self.dependencies.list_parents(device).map(|(parent, _)| parent);
        let mut dependencies: Vec<Dot> = parents.filter(|parent| parent.writer != dot.writer).collect();
        dependencies.extend(author.earlier_entry.take());
        dependencies.sort_unstable();
        let mut slices = slices.to_vec();
        assign_dot(&mut slices, stamp, dot);
        let entry = Entry::new(
            dot,
            stamp,
            Some(&dependencies),
            slices.iter().map(|(board, slice)| (*board, &slice[..])),
        );
        apply_entry(&mut self.boards, &entry);
        let readers = boards.iter().flat_map(|&board| &self.readers[board]).map(|&reader| reader as usize);
        self.dependencies.record_entry(device, dot, stamp, readers);
        entry
    }
}

impl Author {
    fn restart(&mut self) {
        (self.run_index, self.entry_count) = (self.run_index + 1, 0);
    }
}
