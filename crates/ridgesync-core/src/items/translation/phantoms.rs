//! Identifies *phantoms*: the items that translation has made of operations whose task's arrival is written off.
//!
//! An edit does not tell its task, but a later move of the same item carries the stamp and the values of a create.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;

use super::list_released_operations;
use super::task_history::list_values;
use crate::items::{Birth, Content, Effect, ValueRef};
use crate::{Entry, Stamp};

/// What clients have written on one task.
#[derive(Default)]
struct TaskWrites<'a> {
    /// The stamps of its creates. A phantom has none.
    created: BTreeSet<Stamp>,
    versions: HashSet<(&'a [u8], Stamp, ValueRef<'a>)>,
}

/// For each phantom with `id` that a move in `entries` identifies, the birth of its task. The first such move counts.
pub(super) fn identify_phantoms(id: &[u8], entries: &[Entry]) -> BTreeMap<Birth, Birth> {
    let (mut tasks, mut moves) = (BTreeMap::<Birth, TaskWrites<'_>>::new(), Vec::new());
    for entry in entries.iter().map(Entry::as_ref) {
        for (_, operation) in list_released_operations(entry) {
            if operation.item != id || !operation.birth.is_translated() {
                continue;
            }
            let (task, stamp) = (tasks.entry(operation.birth).or_default(), operation.get_stamp(entry.stamp));
            let written =
                list_values(entry.stamp, &operation).filter(|field| operation.has_written(field, stamp));
            task.versions.extend(written.map(|field| (field.name, field.stamp, field.value)));
            match operation.effect {
                Effect::Create { .. } if !operation.is_substitute_create() => _ = task.created.insert(stamp),
                Effect::MoveIn { content } => moves.push((operation.birth, content)),
                _ => {}
            }
        }
    }
    let mut identities = BTreeMap::new();
    for (phantom, content) in moves.iter().filter(|(birth, _)| tasks[birth].created.is_empty()) {
        let candidates = tasks.iter().filter_map(|(birth, task)| Some((task.count_values(content)?, *birth)));
        if let Some((_, birth)) = candidates.max() {
            identities.entry(*phantom).or_insert(birth);
        }
    }
    identities
}

impl TaskWrites<'_> {
    /// How many values of `content` it has had, unless `content` is from another create.
    fn count_values(&self, content: &Content<'_>) -> Option<usize> {
        let fields = content.fields.iter();
        let count = fields
            .clone()
            .filter(|field| self.versions.contains(&(field.name, field.stamp, field.value)))
            .count();
        // Two creates can have one stamp.
        let is_contradicted = count == 0 && fields.clone().any(|field| field.stamp == content.created);
        (self.created.contains(&content.created) && !is_contradicted).then_some(count)
    }
}
