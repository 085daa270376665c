//! Selects, among the entries outside a page of history, the few that decide which writes of the page lost.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::Birth;
use ridgesync_core::{Entry, Stamp};

use super::registers::{ItemChange, Register, collect_registers};

/// Why an entry is selected. Of the entries with one reason, those with the best stamp are kept.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// It has the next write of the register after the page's write with this stamp.
    NextWrite((Birth, Register), Stamp),
    /// It has the last move that carried this value, as JSON, with a stamp of the page. That decides a tie.
    LastMove((Birth, Register), Stamp, String),
    /// It has the last delete of the lineage, or with `false` its last create or move.
    LastLocation(Birth, bool),
}

pub(super) struct OverridingEntries {
    page_stamps: BTreeMap<(Birth, Register), BTreeSet<Stamp>>,
    /// Each with the stamp that they write.
    by_reason: BTreeMap<Reason, (Stamp, Vec<Entry>)>,
    /// Those that write a register with the same stamp as the page.
    ties: Vec<Entry>,
}

impl OverridingEntries {
    pub(super) fn new(page: &[ItemChange]) -> Self {
        let page_stamps = collect_registers(page).into_iter().map(|(key, writes)| {
            let stamps = writes.iter().map(|write| page[write.change_index].get_stamp(&key.1)).collect();
            (key, stamps)
        });
        Self { page_stamps: page_stamps.collect(), by_reason: BTreeMap::new(), ties: Vec::new() }
    }

    /// Considers `entry`, which `change` describes.
    pub(super) fn observe_entry(&mut self, entry: &Entry, change: ItemChange) {
        let mut select_entry = |reason, stamp, is_better: fn(&Stamp, &Stamp) -> bool| {
            let (best_stamp, entries) = self.by_reason.entry(reason).or_insert((stamp, Vec::new()));
            if is_better(&stamp, best_stamp) {
                (*best_stamp, *entries) = (stamp, Vec::new());
            }
            if stamp == *best_stamp {
                entries.push(entry.clone());
            }
        };
        for (key, field_stamp, value) in &change.moved_fields {
            if self.page_stamps.get(key).is_some_and(|stamps| stamps.contains(field_stamp)) {
                select_entry(
                    Reason::LastMove(key.clone(), *field_stamp, serde_json::json!(value).to_string()),
                    change.write_stamp,
                    Stamp::gt,
                );
            }
        }
        for (key, writes) in collect_registers(std::slice::from_ref(&change)) {
            let stamp = change.get_stamp(&key.1);
            if key.1 == Register::Location {
                select_entry(
                    Reason::LastLocation(key.0, writes.iter().any(|write| write.value.is_none())),
                    stamp,
                    Stamp::gt,
                );
            }
            match self.page_stamps.get(&key).and_then(|stamps| stamps.range(..=stamp).next_back()) {
                Some(&page_stamp) if page_stamp < stamp => {
                    select_entry(Reason::NextWrite(key, page_stamp), stamp, Stamp::lt)
                }
                Some(_) => self.ties.push(entry.clone()),
                None => {}
            }
        }
    }

    /// The selected entries, ascending by stamp.
    pub(super) fn into_entries(self) -> impl Iterator<Item = Entry> {
        let entries = self.by_reason.into_values().flat_map(|(_, entries)| entries).chain(self.ties);
        BTreeMap::from_iter(entries.map(|entry| ((entry.stamp, entry.dot), entry))).into_values()
    }
}
