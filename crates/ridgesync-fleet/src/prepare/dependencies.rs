//! Finds the dependencies of each entry in a fleet whose devices show every entry on their boards at once.

use std::rc::Rc;

use ridgesync_core::{Dot, Stamp};

/// Joining vector clocks takes most of the time of a large fleet, and every x86-64 processor has a SIMD maximum
/// for this type. A device gets one clock element for each `Count::MAX` entries.
type Count = i16;
const ENTRIES_PER_ELEMENT: usize = Count::MAX as usize;

/// The pending dependencies of every device.
pub(super) struct DependencyTracker {
    devices: Vec<Device>,
}

struct Device {
    /// The next entry's index in a sequence in which each clock element has `ENTRIES_PER_ELEMENT` entries.
    next_position: usize,
    last_entry: Option<Node>,
    /// The maximal entries among those that it has shown since its last commit.
    shown: Vec<Node>,
}

/// An entry that a later one may depend on.
#[derive(Clone)]
struct Node {
    /// The entry's element of every vector clock, and the count from which that includes the entry.
    element: u32,
    count: Count,
    header: Rc<Header>,
}

struct Header {
    dot: Dot,
    stamp: Stamp,
    /// The entry's causal past, itself included.
    vector_clock: Vec<Count>,
}

impl DependencyTracker {
    /// Each device commits at most its element of `entry_counts`, and has shown the entry `initial`.
    pub fn new(entry_counts: impl Iterator<Item = u32>, initial: Option<(Dot, Stamp)>) -> Self {
        let mut element_count = 1;
        let create_device = |entry_count: u32| {
            let next_position = element_count * ENTRIES_PER_ELEMENT;
            element_count += (entry_count as usize).div_ceil(ENTRIES_PER_ELEMENT);
            Device { next_position, last_entry: None, shown: Vec::new() }
        };
        let mut devices: Vec<Device> = entry_counts.map(create_device).collect();
        let initial = initial.map(|(dot, stamp)| Node::new(dot, stamp, 0, vec![0; element_count]));
        devices.iter_mut().for_each(|device| device.shown.extend(initial.clone()));
        Self { devices }
    }

    /// The entries that the next one of `device` directly follows, its own previous one included.
    pub fn list_parents(&self, device: usize) -> impl Iterator<Item = (Dot, Stamp)> {
        self.devices[device].list_parents().map(|node| (node.header.dot, node.header.stamp))
    }

    /// Records the next entry of `author`, which the devices `readers` show. They may repeat.
    pub fn record_entry(
        &mut self,
        author: usize,
        dot: Dot,
        stamp: Stamp,
        readers: impl Iterator<Item = usize>,
    ) {
        let device = &mut self.devices[author];
        let node = Node::new(dot, stamp, device.next_position, device.join_vector_clocks());
        device.next_position += 1;
        device.shown.clear();
        for reader in readers.filter(|&reader| reader != author) {
            let shown = &mut self.devices[reader].shown;
            if shown.last().is_none_or(|last| !Rc::ptr_eq(&last.header, &node.header)) {
                shown.retain(|other| !other.is_within(&node.header.vector_clock));
                shown.push(node.clone());
            }
        }
        self.devices[author].last_entry = Some(node);
    }
}

impl Device {
    fn list_parents(&self) -> impl Iterator<Item = &Node> {
        self.shown.iter().chain(&self.last_entry)
    }

    /// There is at least one parent: a device that can commit has shown the initial entry.
    fn join_vector_clocks(&self) -> Vec<Count> {
        let mut parents = self.list_parents();
        let mut joined = parents.next().map_or_else(Vec::new, |node| node.header.vector_clock.clone());
        for node in parents {
            if !node.is_within(&joined) {
                let pairs = joined.iter_mut().zip(&node.header.vector_clock);
                pairs.for_each(|(count, &other)| *count = other.max(*count));
            }
        }
        joined
    }
}

impl Node {
    /// `vector_clock` is the causal past without the entry itself.
    fn new(dot: Dot, stamp: Stamp, position: usize, mut vector_clock: Vec<Count>) -> Self {
        let (element, count) =
            (position / ENTRIES_PER_ELEMENT, (position % ENTRIES_PER_ELEMENT + 1) as Count);
        vector_clock[element] = count;
        Self { element: element as u32, count, header: Rc::new(Header { dot, stamp, vector_clock }) }
    }

    fn is_within(&self, vector_clock: &[Count]) -> bool {
        self.count <= vector_clock[self.element as usize]
    }
}

#[cfg(test)]
mod tests {
    use ridgesync_core::WriterId;

    use super::*;

    #[test]
    fn only_maximal_entries_are_parents_when_a_device_has_several_clock_elements() {
        let entry_count = ENTRIES_PER_ELEMENT as u32 + 2;
        let create_dot = |device, sequence| Dot::new(WriterId(device), sequence);
        let mut tracker = DependencyTracker::new([entry_count; 3].into_iter(), Some(Default::default()));
        for sequence in 1..=entry_count {
            tracker.record_entry(0, create_dot(0, sequence), Stamp(0), [1, 2].into_iter());
            let last_parent = tracker.list_parents(2).last();
            assert_eq!(last_parent, Some((create_dot(0, sequence), Stamp(0))));
            assert_eq!(tracker.list_parents(2).count(), if sequence == 1 { 1 } else { 2 });
            tracker.record_entry(1, create_dot(1, sequence), Stamp(0), [2].into_iter());
            assert!(tracker.list_parents(2).eq([(create_dot(1, sequence), Stamp(0))]));
        }
    }
}
