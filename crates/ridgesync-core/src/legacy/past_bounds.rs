//! Bounds the stamps in the causal past of a commit on a tablet whose trimmed entries are from an earlier release. Those
//! came without [bounds](crate::items::stamp_bounds), which only an upgraded archive can supply.

use foldhash::HashSet;

use crate::items::stamp_bounds::StampBounds;
use crate::items::{Effect, parse_slice};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, Stamp};

/// The most entries that one commit reads for each kind of bounds.
const MAX_SCANNED_COUNT: usize = 4_096;

/// The bounds for all tasks, if the log has each entry of the causal past that is ahead of `wall_s` whole, and a stamp for
/// each of their dependencies.
pub(crate) fn walk_future_entries(
    state: &State,
    store: &dyn StoreReader,
    wall_s: u64,
) -> Result<Option<StampBounds>, StoreError> {
    let archived = state.remote().archived_bounds();
    let (mut bounds, mut visited) = (archived.bounds.clone(), HashSet::default());
    let mut unvisited = Vec::from_iter(state.visibility().dependencies().last_dots());
    while !unvisited.is_empty() {
        let dots: DotSet =
            unvisited.drain(..).filter(|dot| !archived.cut.contains(*dot) && visited.insert(*dot)).collect();
        if visited.len() > MAX_SCANNED_COUNT {
            return Ok(None);
        }
        let mut unknown_count = dots.count_dots();
        store.scan_dots(&dots, &mut |entry| {
            let (Dot { writer, sequence }, is_ahead) = (entry.dot, entry.stamp.seconds() > wall_s);
            // The placeholder of a written-off entry has neither its stamp nor its dependencies.
            unknown_count -= u64::from(entry.stamp != Stamp::ZERO && (entry.is_whole() || !is_ahead));
            if !is_ahead {
                bounds.raise_floor(entry.stamp);
            } else if entry.is_whole() {
                bounds.add_entry(entry);
                unvisited.extend(
                    entry.dependencies().chain((sequence > 1).then(|| Dot::new(writer, sequence - 1))),
                );
            }
        })?;
        if unknown_count > 0 {
            return Ok(None);
        }
    }
    Ok(Some(bounds))
}

/// The bounds on the stamps that the slot of a shown task with a birth lacks, if the log has each visible entry outside the
/// repaired cut whole. In that cut, the board of each task has all its stamps.
pub(crate) fn scan_unrepaired_entries(
    state: &State,
    store: &dyn StoreReader,
) -> Result<Option<StampBounds>, StoreError> {
    let bounded = state.find_bounded_repaired_cut();
    let Some(cut) = bounded.or_else(|| state.remote().find_repaired_cut(state.visible())) else {
        return Ok(None);
    };
    let (dots, mut bounds) = (state.visible().difference(cut), StampBounds::default());
    if !dots.is_subset(state.whole()) || dots.count_dots() > MAX_SCANNED_COUNT as u64 {
        return Ok(None);
    }
    store.scan_dots(&dots, &mut |entry| {
        bounds.add_entry(entry);
        for operation in entry.slices().flat_map(|(_, slice)| parse_slice(slice)) {
            // Only this device's moves since its upgrade are known to follow the cut, and so to take the stamps along.
            let follows_cut =
                bounded.is_none() && entry.dot.writer.device() == state.device() && operation.facts.is_some();
            if matches!(operation.effect, Effect::MoveIn { .. } | Effect::Create { .. }) && !follows_cut {
                bounds.remove_upper_bound(operation.key());
            }
        }
    })?;
    Ok(Some(bounds))
}
