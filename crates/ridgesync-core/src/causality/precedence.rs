//! Whether given entries are in the causal past of another.

use foldhash::HashSet;

use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, Stamp};

/// The members of `candidates`, each a dot and its entry's stamp, that are not in the causal past of `head`. It is `None` if
/// `store` lacks a whole entry between them, or if that takes more than `remaining_count` entries, which it lowers.
pub(crate) fn select_outside_past(
    store: &dyn StoreReader,
    head: Dot,
    candidates: &[(Dot, Stamp)],
    remaining_count: &mut u64,
) -> Result<Option<Vec<Dot>>, StoreError> {
    let get_predecessor = |dot: Dot| (dot.sequence > 1).then(|| Dot::new(dot.writer, dot.sequence - 1));
    let (mut open, mut visited, mut unvisited) = (candidates.to_vec(), HashSet::default(), vec![head]);
    loop {
        open.retain(|(dot, _)| {
            !unvisited.iter().any(|other| other.writer == dot.writer && other.sequence >= dot.sequence)
        });
        let min_stamp = open.iter().map(|(_, stamp)| *stamp).min();
        let Some(min_stamp) = min_stamp.filter(|_| !unvisited.is_empty()) else {
            return Ok(Some(open.into_iter().map(|(dot, _)| dot).collect()));
        };
        let dots: DotSet = unvisited.drain(..).filter(|dot| visited.insert(*dot)).collect();
        let mut unknown_count = dots.count_dots();
        let Some(count) = remaining_count.checked_sub(unknown_count) else { return Ok(None) };
        *remaining_count = count;
        store.scan_dots(&dots, &mut |entry| {
            // The placeholder of a written-off entry has neither its stamp nor its dependencies.
            unknown_count -= u64::from(entry.is_whole() && entry.stamp != Stamp::default());
            if entry.is_whole() && entry.stamp > min_stamp {
                unvisited.extend(entry.dependencies().chain(get_predecessor(entry.dot)));
            }
        })?;
        if unknown_count > 0 {
            return Ok(None);
        }
    }
}
