//! The entries that a tablet must keep although it does not show them.
//!
//! Custody covers only visible entries, and a rebuild restarts the visible cut. The tablet can still have the last copy of
//! an entry that its own entries, or those on its boards, depend on.

use std::collections::BTreeMap;

use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, EntryRef};

/// Collects the entries that are not relay data, and their causal past.
pub struct RequiredPast<'a> {
    state: &'a State,
    roots: Vec<Dot>,
    dependencies: BTreeMap<Dot, Vec<Dot>>,
}

impl RequiredPast<'_> {
    /// Adds `entry` to the graph.
    pub fn add_entry(&mut self, entry: EntryRef<'_>) {
        if self.state.budget().count_foreign_bytes(entry) == 0 {
            self.roots.push(entry.dot);
        }
        if entry.dependencies().next().is_some() {
            self.dependencies.insert(entry.dot, entry.dependencies().collect());
        }
    }

    /// The dots of those entries and of their past, as far as the graph has it.
    pub fn collect_dots(mut self) -> DotSet {
        let mut index = 0;
        while let Some(&dot) = self.roots.get(index) {
            let reached = self.dependencies.extract_if(Dot { sequence: 0, ..dot }..=dot, |_, _| true);
            self.roots.extend(reached.flat_map(|(_, dependencies)| dependencies));
            index += 1;
        }
        DotSet::from_prefixes(self.roots)
    }
}

impl State {
    pub fn read_required_past(&self, store: &dyn StoreReader) -> Result<RequiredPast<'_>, StoreError> {
        let mut past = RequiredPast { state: self, roots: Vec::new(), dependencies: BTreeMap::new() };
        store
            .scan_dots(&self.budget().collect_unarchived_relay_dots(), &mut |entry| past.add_entry(entry))?;
        Ok(past)
    }

    /// The whole entries that are not visible, less the unarchived ones in the [`RequiredPast`].
    pub fn find_optional_dots(&self, store: &dyn StoreReader) -> Result<DotSet, StoreError> {
        let required = self.read_required_past(store)?.collect_dots().difference(self.archived());
        Ok(self.whole().difference(self.visible()).difference(&required))
    }
}
