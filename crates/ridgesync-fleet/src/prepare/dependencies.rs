//! Finds the dependencies of each entry in a fleet whose devices show every entry on their boards at once.
//!
//! Only an entry that is still some device's parent is ever looked up in a causal past. So a past is a bit set over
//! those entries, which is several times smaller than a vector clock.

use fixedbitset::FixedBitSet;
use ridgesync_core::{Dot, Stamp};

/// The pending dependencies of every device.
pub(super) struct DependencyTracker {
    devices: Vec<Device>,
    nodes: Vec<Node>,
    /// The indexes of `nodes` that no device and no other node's past refers to.
    free_indexes: Vec<usize>,
}

/// Entries are indexes of `DependencyTracker::nodes`.
#[derive(Clone, Default)]
struct Device {
    last_entry: Option<usize>,
    /// The maximal entries among those that it has shown since its last commit.
    shown: Vec<usize>,
}

/// An entry that a later one may depend on.
#[derive(Default)]
struct Node {
    dot: Dot,
    stamp: Stamp,
    /// One bit for each node in the entry's causal past, itself included.
    past: FixedBitSet,
}

impl DependencyTracker {
    /// Each device has shown the entry `initial`.
    pub fn new(device_count: usize, initial: Option<(Dot, Stamp)>) -> Self {
        let mut tracker = Self { devices: Vec::new(), nodes: Vec::new(), free_indexes: Vec::new() };
        let shown = initial.map(|(dot, stamp)| tracker.add_node(dot, stamp, &[])).into_iter().collect();
        tracker.devices = vec![Device { last_entry: None, shown }; device_count];
        tracker
    }

    /// The entries that the next one of `device` directly follows, its own previous one included.
    pub fn list_parents(&self, device: usize) -> impl Iterator<Item = (Dot, Stamp)> {
        self.devices[device].list_parents().map(|index| (self.nodes[index].dot, self.nodes[index].stamp))
    }

    /// Records the next entry of `author`, which the devices `readers` show. They may repeat.
    pub fn record_entry(
        &mut self,
        author: usize,
        dot: Dot,
        stamp: Stamp,
        readers: impl Iterator<Item = usize>,
    ) {
        let parents: Vec<usize> = self.devices[author].list_parents().collect();
        let index = self.add_node(dot, stamp, &parents);
        self.devices[author].shown.clear();
        self.devices[author].last_entry = Some(index);
        let past = &self.nodes[index].past;
        for reader in readers.filter(|&reader| reader != author) {
            let shown = &mut self.devices[reader].shown;
            if shown.last() != Some(&index) {
                shown.retain(|&other| !past.contains(other));
                shown.push(index);
            }
        }
    }

    /// Returns the new node's index. A device must still refer to each of `parents`.
    fn add_node(&mut self, dot: Dot, stamp: Stamp, parents: &[usize]) -> usize {
        if self.free_indexes.is_empty() {
            self.collect_garbage();
        }
        let index = self.free_indexes.pop().expect("a collection leaves free nodes");
        let mut past = std::mem::take(&mut self.nodes[index].past);
        past.clear();
        past.grow(self.nodes.len());
        for &parent in parents {
            if !past.contains(parent) {
                past.union_with(&self.nodes[parent].past);
            }
        }
        past.insert(index);
        self.nodes[index] = Node { dot, stamp, past };
        index
    }

    /// Frees the nodes that no device refers to, and adds nodes until over a third of all are free.
    fn collect_garbage(&mut self) {
        let mut live = FixedBitSet::with_capacity(self.nodes.len());
        live.extend(self.devices.iter().flat_map(Device::list_parents));
        live.grow(live.count_ones(..) * 3 / 2 + 1);
        self.nodes.resize_with(live.len(), Node::default);
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if live.contains(index) {
                node.past.intersect_with(&live);
            } else {
                self.free_indexes.push(index);
            }
        }
    }
}

impl Device {
    fn list_parents(&self) -> impl Iterator<Item = usize> {
        self.shown.iter().copied().chain(self.last_entry)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn parents_equal_those_of_explicit_causal_pasts_while_nodes_are_reused() {
        const DEVICE_COUNT: usize = 100;
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut tracker = DependencyTracker::new(DEVICE_COUNT, Some(Default::default()));
        // An entry is identified by its stamp.
        let mut pasts = vec![BTreeSet::from([0])];
        let mut devices = vec![Device { last_entry: None, shown: vec![0] }; DEVICE_COUNT];
        for entry in 1..1500 {
            let [author, readers @ ..] = [(); 4].map(|()| random.random_range(0..DEVICE_COUNT));
            let expected: Vec<usize> = devices[author].list_parents().collect();
            let actual: Vec<_> =
                tracker.list_parents(author).map(|(_, stamp)| stamp.to_bits() as usize).collect();
            assert_eq!(actual, expected, "parents of entry {entry}");
            tracker.record_entry(author, Dot::default(), Stamp::from_bits(entry as u64), readers.into_iter());

            pasts.push(expected.iter().flat_map(|&parent| &pasts[parent]).copied().chain([entry]).collect());
            for reader in readers {
                devices[reader].shown.retain(|other| !pasts[entry].contains(other));
                devices[reader].shown.push(entry);
            }
            devices[author] = Device { last_entry: Some(entry), shown: Vec::new() };
        }
    }
}
