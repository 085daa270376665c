//! Finds the entries of a long upload that follow few of its bytes. They go first, so that one crew's bulk does not
//! delay another crew's edit.

use foldhash::HashMap;

use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet};

/// The limits of the classes. An entry's chain length is the most bytes on any path of dependencies that ends with it.
const MAX_CHAIN_LENGTHS: [usize; 3] = [1 << 10, 8 << 10, 64 << 10];

/// A shorter upload takes about a second, and compresses best in stamp order.
const MIN_UPLOAD_LENGTH: usize = 32 << 10;

/// For each of `MAX_CHAIN_LENGTHS`, the entries of `dots` whose chain within `dots` is no longer. Each set includes its
/// causal past in `dots`.
pub fn list_short_chains(dots: &DotSet, store: &dyn StoreReader) -> Result<Vec<DotSet>, StoreError> {
    let (mut headers, mut total_length) = (Vec::new(), 0);
    let mut writer_lengths = HashMap::default();
    if dots.count_ranges() > 1 {
        store.scan_dots(dots, &mut |entry| {
            let writer_length = writer_lengths.entry(entry.dot.writer).or_insert(0);
            *writer_length += entry.body.len();
            total_length += entry.body.len();
            if *writer_length <= MAX_CHAIN_LENGTHS[2] {
                let predecessor =
                    (entry.dot.sequence > 1).then(|| Dot { sequence: entry.dot.sequence - 1, ..entry.dot });
                let parents = entry.dependencies().chain(predecessor).filter(|dot| dots.contains(*dot));
                headers.push((entry.stamp, entry.dot, entry.body.len(), Vec::from_iter(parents)));
            }
        })?;
    }
    if total_length < MIN_UPLOAD_LENGTH {
        return Ok(Vec::new());
    }
    headers.sort_unstable();
    let mut chain_lengths: HashMap<Dot, usize> = HashMap::default();
    for (_, dot, length, parents) in headers {
        let longest =
            parents.iter().try_fold(0, |longest, parent| Some(*chain_lengths.get(parent)?.max(&longest)));
        chain_lengths.extend(longest.map(|longest| (dot, longest + length)));
    }
    let select_dots = |max_length: &usize| {
        chain_lengths.iter().filter(|(_, length)| *length <= max_length).map(|(dot, _)| *dot).collect()
    };
    Ok(MAX_CHAIN_LENGTHS.iter().map(select_dots).collect())
}
