//! Commits a scenario's transactions as if all devices were always connected, without running them.

use ridgesync_core::items::{self, BoardMap, build_slices};
use ridgesync_core::{BoardId, DeviceId, Dot, Entry, Stamp, WriterId};

use super::InitialBoards;
use super::initial::{apply_entry, derive_nonce};
use crate::scenario::{Event, EventKind, Operation, Scenario, resolve_picks_on_boards};

/// A fleet in which every device shows each entry on its own boards at once.
///
/// Each device has one writer, whose [`DeviceId`] is the device's index, and keeps its boards of time 0.
pub struct ConnectedFleet<'a> {
    /// The state of every board.
    pub boards: BoardMap,
    /// The transactions that named a board outside their device's replica set, or that did not fit the items.
    pub refused_count: usize,
    events: &'a [Event],
    board_ids: Vec<BoardId>,
    start_wall_s: u64,
    devices: Vec<Author>,
    /// For each board, its holders that commit at least once.
    readers: Vec<Vec<u32>>,
    /// The causal graph. The first node is the last initial entry.
    nodes: Vec<Node>,
    search_count: u32,
}

struct Author {
    boards: Vec<usize>,
    last_node: Option<u32>,
    /// The nodes of the entries that it has shown since its last commit, ascending.
    shown_nodes: Vec<u32>,
    /// The last search for dependencies that followed this author's entries.
    search_mark: u32,
}

struct Node {
    dot: Dot,
    stamp: Stamp,
    /// The dependencies and the writer's previous entry.
    parents: Box<[u32]>,
    /// The last search for dependencies that reached this one.
    search_mark: u32,
}

impl<'a> ConnectedFleet<'a> {
    /// Starts at time 0.
    pub fn new(scenario: &'a Scenario, initial: &InitialBoards) -> Self {
        let last_entry = initial.entries.last();
        let (dot, stamp) = last_entry.map_or_else(Default::default, |entry| (entry.dot, entry.stamp));
        let create_author = |boards| {
            let shown_nodes = last_entry.map_or_else(Vec::new, |_| vec![0]);
            Author { boards, last_node: None, shown_nodes, search_mark: 0 }
        };
        let devices: Vec<Author> = scenario.list_initial_boards().into_iter().map(create_author).collect();
        let mut is_author = vec![false; devices.len()];
        for event in &scenario.events {
            if let EventKind::Transaction { device, .. } = event.kind {
                is_author[device] = true;
            }
        }
        let mut readers = vec![Vec::new(); scenario.boards.len()];
        for (index, device) in devices.iter().enumerate().filter(|(index, _)| is_author[*index]) {
            device.boards.iter().for_each(|&board| readers[board].push(index as u32));
        }
        Self {
            boards: initial.build_boards(),
            refused_count: 0,
            events: &scenario.events,
            board_ids: initial.board_ids.clone(),
            start_wall_s: initial.start_wall_s,
            devices,
            readers,
            search_count: 0,
            nodes: vec![Node { dot, stamp, parents: Box::default(), search_mark: 0 }],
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
        let (mut parents, last_node) = (self.find_dependencies(device), self.devices[device].last_node);
        let mut dependencies: Vec<Dot> = parents.iter().map(|&node| self.nodes[node as usize].dot).collect();
        dependencies.sort_unstable();
        parents.extend(last_node);
        let stamp = (parents.iter().map(|&node| Stamp(self.nodes[node as usize].stamp.0 + 1)))
            .fold(Stamp::from_seconds(self.start_wall_s + at as u64), Stamp::max);
        let Ok(slices) = build_slices(&self.boards, &operations, stamp) else {
            self.refused_count += usize::from(!operations.is_empty());
            return None;
        };
        let id = DeviceId(device as u32);
        let sequence = last_node.map_or(0, |node| self.nodes[node as usize].dot.sequence) + 1;
        let dot = Dot::new(WriterId::new(id, derive_nonce(id)), sequence);
        let entry = Entry::new(
            dot,
            stamp,
            Some(&dependencies),
            slices.iter().map(|(board, slice)| (*board, &slice[..])),
        );
        apply_entry(&mut self.boards, &entry);

        let node = self.nodes.len() as u32;
        self.nodes.push(Node { dot, stamp, parents: parents.into(), search_mark: 0 });
        for board in resolved.iter().flat_map(|resolved| resolved.operation.boards()) {
            for &reader in &self.readers[board] {
                let shown_nodes = &mut self.devices[reader as usize].shown_nodes;
                if shown_nodes.last() != Some(&node) {
                    shown_nodes.push(node);
                }
            }
        }
        self.devices[device].shown_nodes.clear();
        self.devices[device].last_node = Some(node);
        Some(entry)
    }

    /// Reduces what `device` has shown since its last commit to the entries that no other of them follows.
    ///
    /// The search follows only the entries of the authors that `device` has shown, which keeps its cost
    /// independent of the fleet's size. A path through other authors leaves a redundant dependency.
    fn find_dependencies(&mut self, device: usize) -> Vec<u32> {
        self.search_count += 1;
        let mark = self.search_count;
        let shown_nodes = std::mem::take(&mut self.devices[device].shown_nodes);
        for &node in &shown_nodes {
            let author = self.nodes[node as usize].dot.writer.device();
            if let Some(author) = self.devices.get_mut(author.0 as usize) {
                author.search_mark = mark;
            }
        }
        let (mut maximal_nodes, mut stack) = (Vec::new(), Vec::new());
        for &candidate in shown_nodes.iter().rev() {
            if self.nodes[candidate as usize].search_mark != mark {
                maximal_nodes.push(candidate);
                stack.push(candidate);
            }
            while let Some(index) = stack.pop() {
                let node = &mut self.nodes[index as usize];
                let author = self.devices.get(node.dot.writer.device().0 as usize);
                if std::mem::replace(&mut node.search_mark, mark) != mark
                    && author.is_some_and(|author| author.search_mark == mark)
                {
                    stack.extend(node.parents.iter().filter(|&&parent| parent >= shown_nodes[0]));
                }
            }
        }
        // Every entry follows the initial ones.
        maximal_nodes.retain(|&node| node != 0 || shown_nodes.len() == 1);
        self.devices[device].shown_nodes = shown_nodes;
        maximal_nodes
    }
}
