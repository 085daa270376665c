//! Commits a scenario's transactions as if all devices were always connected, without running them.

use std::collections::BTreeSet;
use std::rc::Rc;

use ridgesync_core::items::{self, BoardMap, apply_entry, build_slices};
use ridgesync_core::{BoardId, DeviceId, Dot, Entry, Stamp, WriterId};

use super::InitialBoards;
use super::initial::derive_nonce;
use crate::scenario::{Event, EventKind, Operation, Scenario, resolve_picks_on_boards};

/// A fleet in which every device shows each entry on its own boards at once.
///
/// A device's [`DeviceId`] is its index, and it keeps its boards of time 0.
pub struct ConnectedFleet<'a> {
    /// The state of every board.
    pub boards: BoardMap,
    /// The transactions that named a board outside their device's replica set, or that did not fit the items.
    pub refused_count: usize,
    /// How often a device takes a new writer, evenly over its transactions and at most once for each. Default 0.
    pub restart_count: u32,
    events: &'a [Event],
    board_ids: Vec<BoardId>,
    start_wall_s: u64,
    devices: Vec<Author>,
    /// For each board, its holders that commit at least once.
    readers: Vec<Vec<u32>>,
}

struct Author {
    boards: Vec<usize>,
    transaction_count: u32,
    last_entry: Option<Rc<Node>>,
    /// The maximal entries among those that it has shown since its last commit.
    dependencies: Vec<Rc<Node>>,
}

/// An entry that a later one may depend on.
struct Node {
    dot: Dot,
    stamp: Stamp,
    /// The entry's causal past, itself included, as a count of entries for each device.
    vector_clock: Vec<u32>,
    /// The author's element of `vector_clock`.
    ordinal: u32,
}

impl<'a> ConnectedFleet<'a> {
    /// Starts at time 0.
    pub fn new(scenario: &'a Scenario, initial: &InitialBoards) -> Self {
        let initial_dependency = initial.entries.last().map(|entry| {
            let mut vector_clock = vec![0; scenario.devices.len()];
            vector_clock.push(entry.dot.sequence);
            Rc::new(Node { dot: entry.dot, stamp: entry.stamp, vector_clock, ordinal: entry.dot.sequence })
        });
        let create_author = |boards| Author {
            boards,
            transaction_count: 0,
            last_entry: None,
            dependencies: Vec::from_iter(initial_dependency.clone()),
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
            events: &scenario.events,
            board_ids: initial.board_ids.clone(),
            start_wall_s: initial.start_wall_s,
            devices,
            readers,
        }
    }

    /// Commits the remaining transactions before `end_s`, except those of `absent_devices`. Returns their
    /// whole entries in causal order.
    pub fn commit_until(&mut self, end_s: f64, absent_devices: &[usize]) -> Vec<Entry> {
        let count = self.events.partition_point(|event| event.at < end_s);
        let events = self.events.split_off(..count).unwrap_or_default();
        let mut entries = Vec::new();
        for event in events {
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
        let author = &mut self.devices[device];
        let parents = || author.last_entry.iter().chain(&author.dependencies);
        let wall_stamp = Stamp::from_seconds(self.start_wall_s + at as u64);
        let stamp = parents().map(|node| Stamp(node.stamp.0 + 1)).fold(wall_stamp, Stamp::max);
        let Ok(slices) = build_slices(&self.boards, &operations, stamp) else {
            self.refused_count += usize::from(!operations.is_empty());
            return None;
        };
        let mut vector_clock = join_vector_clocks(parents());
        vector_clock[device] += 1;
        let (id, ordinal) = (DeviceId(device as u32), vector_clock[device]);
        let run_length = author.transaction_count.div_ceil(self.restart_count.saturating_add(1));
        let writer = WriterId::new(id, derive_nonce(id, (ordinal - 1) / run_length));
        let dot = Dot::new(writer, (ordinal - 1) % run_length + 1);
        let mut dependencies: Vec<Dot> =
            parents().map(|node| node.dot).filter(|dot| dot.writer != writer).collect();
        author.dependencies.clear();
        dependencies.sort_unstable();
        let slices = slices.iter().map(|(board, slice)| (*board, &slice[..]));
        let entry = Entry::new(dot, stamp, Some(&dependencies), slices);
        apply_entry(&mut self.boards, &entry);

        let node = Rc::new(Node { dot, stamp, vector_clock, ordinal });
        let is_concurrent =
            |other: &Rc<Node>| node.vector_clock[other.dot.writer.device().0 as usize] < other.ordinal;
        let boards: BTreeSet<usize> =
            resolved.iter().flat_map(|resolved| resolved.operation.boards()).collect();
        for &reader in boards.iter().flat_map(|&board| &self.readers[board]) {
            let dependencies = &mut self.devices[reader as usize].dependencies;
            if reader as usize != device && dependencies.last().is_none_or(|last| last.dot != dot) {
                dependencies.retain(is_concurrent);
                dependencies.push(node.clone());
            }
        }
        self.devices[device].last_entry = Some(node);
        Some(entry)
    }
}

/// There is at least one node: a device that can commit depends on the initial entries.
fn join_vector_clocks<'a>(mut nodes: impl Iterator<Item = &'a Rc<Node>>) -> Vec<u32> {
    let mut joined = nodes.next().map_or_else(Vec::new, |node| node.vector_clock.clone());
    for node in nodes {
        joined.iter_mut().zip(&node.vector_clock).for_each(|(joined, &other)| *joined = other.max(*joined));
    }
    joined
}
